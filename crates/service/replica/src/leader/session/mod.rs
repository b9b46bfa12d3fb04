//! Client sessions: their reply records, and how they end.

pub mod eviction;
pub mod release;
pub mod replies;
