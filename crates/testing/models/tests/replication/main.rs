//! Bounded models of the rules in `docs/replication.md`.

mod membership;
mod restart_rule;
