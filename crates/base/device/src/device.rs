//! The block device contract. Offsets and lengths are bytes, and multiples of the atomic unit.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The largest read or write.
pub const MAX_TRANSFER_BYTES: u64 = 256 << 20;

/// The size of a sector: the aligned unit that a power loss never tears.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u64", into = "u64")]
pub enum AtomicUnit {
    #[default]
    Bytes512 = 512,
    Bytes4096 = 4096,
}

#[derive(Debug, thiserror::Error)]
#[error("the atomic unit is {0} bytes; accepted values are 512 and 4096")]
pub struct InvalidAtomicUnit(u64);

impl AtomicUnit {
    pub const fn bytes(self) -> u64 {
        self as u64
    }
}

impl TryFrom<u64> for AtomicUnit {
    type Error = InvalidAtomicUnit;

    fn try_from(bytes: u64) -> Result<Self, InvalidAtomicUnit> {
        match bytes {
            512 => Ok(Self::Bytes512),
            4096 => Ok(Self::Bytes4096),
            _ => Err(InvalidAtomicUnit(bytes)),
        }
    }
}

impl From<AtomicUnit> for u64 {
    fn from(unit: AtomicUnit) -> u64 {
        unit.bytes()
    }
}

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
    /// Allocates a sparse device's space below `end_offset`, so that no write there lacks space.
    Reserve { end_offset: u64 },
    /// A read that bypasses the host's page cache, so that it shows damage to the medium.
    DirectRead { offset: u64, length: u32 },
    /// Returns a sparse device's space from `start_offset` on, whose content becomes undefined. It affects no
    /// write without `fua` that is submitted later.
    Release { start_offset: u64 },
}

impl IoCommand {
    /// Rejects an empty, oversized, unaligned or out-of-range transfer.
    pub fn validate(&self, unit: AtomicUnit, capacity_bytes: u64) -> Result<(), IoError> {
        let (offset, length) = match self {
            Self::Read { offset, length } | Self::DirectRead { offset, length } => {
                (*offset, u64::from(*length))
            }
            Self::Write { offset, data, .. } => (*offset, data.len() as u64),
            Self::Flush | Self::Reserve { .. } | Self::Release { .. } => return Ok(()),
        };
        let reason = if !(1..=MAX_TRANSFER_BYTES).contains(&length) {
            format!("length must be between 1 and {MAX_TRANSFER_BYTES}")
        } else if !(offset | length).is_multiple_of(unit.bytes()) {
            format!("both must be multiples of {}", unit.bytes())
        } else if offset.saturating_add(length) > capacity_bytes {
            format!("the range exceeds the capacity of {capacity_bytes} bytes")
        } else {
            return Ok(());
        };
        Err(IoError::InvalidCommand(format!("offset {offset}, length {length}: {reason}")))
    }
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

impl From<std::io::Error> for IoError {
    fn from(error: std::io::Error) -> Self {
        match error.kind() {
            std::io::ErrorKind::StorageFull | std::io::ErrorKind::QuotaExceeded => Self::NoSpace,
            _ => Self::Failed(error.to_string()),
        }
    }
}

/// A device that completes one command at a time, for offline tools and worker threads.
pub trait BlockDevice {
    fn capacity_bytes(&self) -> u64;

    fn execute_command(&mut self, command: IoCommand) -> Result<Bytes, IoError>;
}
