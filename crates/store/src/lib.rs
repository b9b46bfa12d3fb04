//! A write-ahead log and an LSM tree on a block device.
#![allow(unused)]

mod batch;
mod config;
mod encoding;
mod store;
mod types;

pub use batch::{WriteBatch, WriteBatchBuilder};
pub use config::{MAX_ENTRY_BYTES, StoreConfig};
pub use store::*;
pub use types::*;
