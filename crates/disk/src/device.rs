//! The block device contract. Offsets and lengths are bytes, and multiples of the atomic unit.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Chosen by the submitter; unique among its commands in flight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct IoId(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IoCommand {
    /// May be served from the cache, so it proves nothing about durability.
    Read { offset: u64, length: u32 },
    /// Must not overlap another write in flight. With `fua`, it is durable at completion.
    Write { offset: u64, data: Bytes, fua: bool },
    /// On success, makes durable the writes that completed before it was submitted.
    Flush,
}

/// A submitted command. Commands in flight together complete in any order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IoRequest {
    pub id: IoId,
    pub command: IoCommand,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IoCompletion {
    pub id: IoId,
    /// The data of a read; empty for other commands.
    pub result: Result<Bytes, IoError>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum IoError {
    #[error("the device has no space left")]
    NoSpace,
    #[error("the device failed: {0}")]
    Failed(String),
    /// The command is unaligned, out of range, or overlaps a write in flight.
    #[error("invalid command: {0}")]
    InvalidCommand(String),
}

/// A device that completes one command at a time, for offline tools and worker threads.
pub trait BlockDevice {
    fn capacity_bytes(&self) -> u64;

    fn execute_command(&mut self, command: IoCommand) -> Result<Bytes, IoError>;
}
