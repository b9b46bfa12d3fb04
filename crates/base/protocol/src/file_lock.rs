//! Advisory locks on files. `docs/spec/file-locks.md` specifies them.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{ClientId, MAX_FILE_BYTES, Sequence};

/// The locks on one file are stored in this many records, by the id of their client.
pub const LOCK_BUCKET_COUNT: u64 = 64;
pub const MAX_LOCKS_PER_BUCKET: usize = 1024;
/// A test that waits returns its conflict once it has this age, or up to half a second later.
pub const MAX_LOCK_WAIT: Duration = Duration::from_secs(1);

/// Locks of different families never conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LockFamily {
    /// The locks of `fcntl`.
    Record,
    Flock,
}

/// The bytes `first..=last` of a file. They need not exist.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LockRange {
    pub family: LockFamily,
    pub first: u64,
    pub last: u64,
}

impl LockRange {
    pub const fn for_whole_file(family: LockFamily) -> Self {
        Self { family, first: 0, last: MAX_FILE_BYTES }
    }

    pub fn is_valid(self) -> bool {
        self.first <= self.last && self.last <= MAX_FILE_BYTES
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileLock {
    pub range: LockRange,
    pub is_exclusive: bool,
    /// The process that took it, on the machine of its client. The service only reports it.
    pub pid: u32,
}

/// A lock with the open handle to which it belongs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HeldFileLock {
    pub client: ClientId,
    pub handle: Sequence,
    pub lock: FileLock,
}
