//! Client sessions: their reply records, and how they end.

pub mod eviction;
mod eviction_list;
pub mod release;
pub mod replies;
