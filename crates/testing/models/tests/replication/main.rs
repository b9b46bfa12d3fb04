//! Bounded models of the rules in `docs/spec/replication.md`.

mod copies;
mod duplicate_process;
mod eras;
mod membership;
mod register;
mod restart_rule;
mod resumption;
mod roles;
mod safety;
mod witnesses;
