//! Mutations that span shards.

pub mod answers;
mod availability;
mod fetch;
pub mod participant;
pub mod records;
mod rename_targets;
mod votes;
mod wounds;
