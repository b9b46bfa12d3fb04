//! How client sessions end.

pub mod eviction;
mod eviction_list;
pub mod release;
