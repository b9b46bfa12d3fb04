//! Mutations that span shards.

pub mod availability;
pub mod contention;
mod fetch;
pub mod origin;
pub mod participant;
mod prepare_size;
pub mod records;
pub mod rename_targets;
pub mod route;
mod votes;
mod wounds;
