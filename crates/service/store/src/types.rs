//! The values that cross the store's interface.

use bytes::Bytes;
use flushline_device::{IoError, IoRequest};
use flushline_faults::CrashPoint;
use flushline_protocol::{LogPosition, Lsn, ReplicaIndex, Term};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    pub position: LogPosition,
    pub payload: Bytes,
}

/// The newest write of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Version<'a> {
    pub value: Option<&'a [u8]>,
    /// The entry that has written it, or 0 if that is applied.
    pub lsn: Lsn,
    /// The same for the newest write that is not an [update](crate::WriteBatchBuilder::mark_update).
    pub base_lsn: Lsn,
}

impl<'a> Version<'a> {
    pub fn from_saved(value: Option<&'a [u8]>) -> Self {
        Self { value, lsn: Lsn(0), base_lsn: Lsn(0) }
    }
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct HardState {
    pub term: Term,
    pub vote: Option<ReplicaIndex>,
}

/// Counts the changes to the log since [`StoreOutput::Opened`]. Each entry is one. They become durable in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LogVersion(pub u64);

/// The state of the log that a completed flush covers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FlushedState {
    pub version: LogVersion,
    pub hard_state: HardState,
    pub last: LogPosition,
}

/// Identifies a disk read. Several callers may wait for the same token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReadToken(pub u64);

impl ReadToken {
    /// The data is damaged. The token becomes ready whenever a repair ends. A [`crate::Snapshot`]
    /// is never repaired, and must be dropped.
    pub const REPAIR: Self = Self(0);
    /// The call has done its share of work. The token becomes ready in the next `advance`.
    pub const NEXT_ROUND: Self = Self(u64::MAX);
}

/// A block is not in memory. Repeat the call after [`StoreOutput::ReadReady`] with this token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a block is not cached; waiting for read {}", .0.0)]
pub struct CacheMiss(pub ReadToken);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StoreOutput {
    Io(IoRequest),
    /// Every earlier output precedes this protocol step, and every later output follows it.
    CrashPoint(CrashPoint),
    /// Recovery or formatting finished, and the whole state of the store is flushed.
    Opened,
    Flushed(FlushedState),
    ReadReady(ReadToken),
    /// The store submits no more I/O until [`crate::Store::format`] or a restart.
    Failed(StoreError),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    #[error("the disk is not formatted")]
    Unformatted,
    #[error("the disk is not this replica's: {0}")]
    Foreign(crate::ForeignContent),
    #[error("the {structure} at byte offset {offset} is corrupt")]
    Corrupt { structure: &'static str, offset: u64 },
    #[error("the disk has format version {found}; this build supports version {supported}")]
    UnsupportedVersion { found: u32, supported: u32 },
    #[error("the disk has no free range of {required_bytes} bytes")]
    NoSpace { required_bytes: u64 },
    #[error(transparent)]
    Io(#[from] IoError),
}

impl StoreError {
    /// Whether the disk may hold somebody else's data, so that the store never writes to it.
    pub fn forbids_format(&self) -> bool {
        matches!(self, Self::Foreign(_) | Self::UnsupportedVersion { .. })
    }
}

/// Bytes from a peer or a caller do not have the required format. The store remains usable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed {0}")]
pub struct MalformedData(pub &'static str);
