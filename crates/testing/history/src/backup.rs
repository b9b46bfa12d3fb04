//! What the harness records about the restore of a backup.

use flushline_protocol::{FileKind, FileTime, InternalRecordCounts, NamespaceRecord, codec};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// The content of the disk that a restore wrote for one shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoredShard {
    /// The wrapping sum of [`hash_record`] over its namespace records, minus that sum over the
    /// shard's initial records.
    #[serde(with = "flushline_protocol::decimal")]
    pub digest_change: u64,
    /// Of namespace records.
    pub record_count: u64,
    /// The two stored counters.
    pub next_number: u64,
    pub inode_count: u64,
    pub internal: InternalRecordCounts,
}

/// Omits the mtime and ctime of a directory, which depend on the order in which a shard applies
/// independent transactions.
pub fn hash_record(record: &NamespaceRecord) -> u64 {
    xxh3_64(&match record {
        NamespaceRecord::Inode(inode) if inode.attributes.kind == FileKind::Directory => {
            let mut inode = inode.clone();
            (inode.attributes.mtime, inode.attributes.ctime) = (FileTime(0), FileTime(0));
            codec::encode(&NamespaceRecord::Inode(inode))
        }
        _ => codec::encode(record),
    })
}
