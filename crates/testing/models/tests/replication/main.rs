//! Bounded models of the rules in `docs/replication.md`.

mod eras;
mod membership;
mod restart_rule;
mod resumption;
