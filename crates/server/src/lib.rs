//! Process driver for a replica.
