//! The contract for data servers, which `docs/spec/data.md` specifies.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Attributes, FileKind, FileTime, Name};

/// The extended attribute that says where a file's data is. The service does not interpret it.
pub const LAYOUT_XATTR: &[u8] = b"system.layout";
/// The unit of a block count.
pub const DATA_BLOCK_BYTES: u64 = 4096;

/// With the id of a mount's data directory, it is both the layout of its files and the name of its consumer.
pub const DATA_DIRECTORY_PREFIX: &str = "data-directory-";
/// A mount relies on a lock or on its node's credential for this long after it has sent a request that was answered.
pub const MAX_UNCONFIRMED_DURATION: Duration = Duration::from_secs(10);
/// In a cluster with a data directory, a revoked lock or credential passes on only after this long. The margin
/// covers clock drift, and a system call that has already begun.
pub const REVOCATION_DELAY: Duration = Duration::from_secs(MAX_UNCONFIRMED_DURATION.as_secs() + 2);

/// Whether the changelog's consumer `name` is that of a data directory.
pub fn is_data_consumer(name: &Name) -> bool {
    name.as_bytes().starts_with(DATA_DIRECTORY_PREFIX.as_bytes())
}

/// A writer's measurement of a file's data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SizeReport {
    /// The count that the writer knew before it measured, or 0 if it knew none.
    pub truncation_count: u64,
    pub size: u64,
    /// In units of [`DATA_BLOCK_BYTES`].
    pub block_count: u32,
    /// The time of the last write.
    pub mtime: FileTime,
}

/// A file after a [`SizeReport`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReportedSize {
    pub attributes: Attributes,
    pub truncation_count: u64,
    /// If false, the writer must measure again, and report with `truncation_count`.
    pub is_applied: bool,
}

/// Rounds up, and saturates at 16 TiB.
pub fn to_block_count(byte_count: u64) -> u32 {
    byte_count.div_ceil(DATA_BLOCK_BYTES).try_into().unwrap_or(u32::MAX)
}

impl Attributes {
    /// The blocks of [`DATA_BLOCK_BYTES`] that writers have reported for a regular file; otherwise 0.
    pub fn block_count(&self) -> u32 {
        if self.kind == FileKind::File { self.device } else { 0 }
    }

    /// The device number of a device file; otherwise 0.
    pub fn device_number(&self) -> u32 {
        if self.kind == FileKind::File { 0 } else { self.device }
    }
}
