//! Mutations that span shards.

pub mod availability;
pub mod origin;
pub mod participant;
pub mod records;
