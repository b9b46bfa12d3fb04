//! The stored form of file locks, and the tests that wait for a release.
//!
//! A file's locks are in at most [`LOCK_BUCKET_COUNT`] records. So thousands of shared holders keep each write
//! small, and handles that come and go leave no growing range of tombstones. The record of a handle is not
//! empty once that has taken a lock, so any other close reads nothing more.

use std::collections::BTreeSet;

use flushline_faults::Mutant;
use flushline_namespace::key::{Key, Table};
use flushline_protocol::{ClientId, HeldFileLock, InodeId, LOCK_BUCKET_COUNT, Object, Sequence};
use flushline_store::Store;

use super::draft::DraftEntry;
use crate::leader::executed_records::{read_record, read_value};
use crate::leader::wait::TaskResult;

/// The value of a handle that may have locks.
pub const LOCKING_HANDLE: u8 = 1;

pub fn build_handle_key(inode: InodeId, client: ClientId, handle: Sequence) -> Key {
    Key::for_object(&Object::Handle { inode, client, handle }).expect("a handle is stored")
}

pub fn build_bucket_key(inode: InodeId, client: ClientId) -> Key {
    Key::from_parts(Table::FileLock, inode.0, &[(client.0 % LOCK_BUCKET_COUNT) as u8])
}

impl DraftEntry {
    /// Replaces the locks on `inode` in the bucket of `client`.
    pub fn write_file_locks(&mut self, inode: InodeId, client: ClientId, locks: &[HeldFileLock]) {
        match (locks, build_bucket_key(inode, client)) {
            ([], key) => self.delete(&key),
            (_, key) => _ = self.put(&key, &locks),
        }
        self.unlocked_inode = Some(inode);
    }

    /// Removes the locks of `handle`, which is about to be closed.
    pub(super) fn release_file_locks(
        &mut self,
        store: &mut Store,
        inode: InodeId,
        client: ClientId,
        handle: Sequence,
    ) -> TaskResult {
        let value = read_value(store, &build_handle_key(inode, client, handle))?;
        if value.is_some_and(|value| !value.is_empty()) && !Mutant::CloseKeepsFileLocks.is_active()
        {
            let mut locks: Vec<HeldFileLock> =
                read_record(store, &build_bucket_key(inode, client))?.unwrap_or_default();
            locks.retain(|held| (held.client, held.handle) != (client, handle));
            self.write_file_locks(inode, client, &locks);
        }
        Ok(())
    }
}

/// The files for whose locks a test waits.
#[derive(Default)]
pub struct FileLockWaits {
    waiting: BTreeSet<InodeId>,
    /// Their tests are due to run again.
    pub changed: Vec<InodeId>,
}

impl FileLockWaits {
    pub fn add_waiter(&mut self, inode: InodeId) {
        self.waiting.insert(inode);
    }

    pub(super) fn record_change(&mut self, inode: InodeId) {
        self.changed.extend(self.waiting.take(&inode));
    }

    /// Lets every test check its age.
    pub fn expire_waits(&mut self) {
        self.changed.extend(std::mem::take(&mut self.waiting));
    }
}
