//! Backup and restore, without I/O.
//!
//! A [`Coordinator`] takes a consistent cut of a running cluster and emits the bytes of one file per
//! shard. [`restore_shard`] turns such a file into a disk of a new cluster. `cluster backup` and the
//! simulator drive the same code. `docs/spec/backup.md` has the promise, the protocol and the format.

mod coordinator;
mod manifest;
mod restore;
mod restore_quotas;
mod shard_file;

pub use coordinator::{AttemptError, Coordinator, Output};
pub use manifest::{FORMAT_VERSION, Manifest, ManifestError, ShardSummary};
pub use restore::{
    RestoreError, SKIPPED_INODE_NUMBERS, compute_first_inode_number, compute_restore_capacity,
    restore_shard, skip_inode_numbers,
};
pub use shard_file::{ShardFileError, ShardFileWriter, verify_shard_file};
