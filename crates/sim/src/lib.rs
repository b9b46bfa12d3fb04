//! Deterministic driver for a whole cluster.
