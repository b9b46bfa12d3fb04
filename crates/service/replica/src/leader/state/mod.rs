//! The executed state of a shard.

mod access_counts;
pub mod changelog;
pub mod client_nodes;
mod deleted_inodes;
pub mod draft;
mod entry;
pub mod evaluation;
pub mod file_locks;
mod indexed_queue;
mod path_versions;
pub mod quotas;
mod rename_turns;
pub mod revocations;
pub mod rollback;
pub mod sessions;
mod watches;

use std::cell::Cell;

use bytes::Bytes;
use flushline_namespace::key::Key;
use flushline_namespace::value::decode_record;
use flushline_protocol::{ClientId, Fact, Lock, Lsn};

use self::access_counts::AccessCounts;
use self::changelog::Changelog;
use self::deleted_inodes::DeletedInodes;
use self::draft::DraftEntry;
use self::file_locks::FileLockWaits;
use self::path_versions::PathVersions;
use self::rollback::RollbackDetector;
use self::sessions::{Session, Sessions};
use self::watches::Watches;
use crate::context::ReplicaContext;
use crate::leader::executed_records::read_value;
use crate::leader::stripes::Stripes;
use crate::leader::unsaved_entries::UnsavedEntries;
use crate::leader::wait::TaskResult;

/// The store as it will be once every appended entry is saved.
#[derive(Default)]
pub struct ExecutedState {
    pub access_counts: AccessCounts,
    pub changelog: Changelog,
    pub deleted_inodes: DeletedInodes,
    pub leases: flushline_lease::LeaseTable,
    pub file_lock_waits: FileLockWaits,
    pub unsaved_entries: UnsavedEntries,
    pub path_versions: PathVersions,
    pub quotas: quotas::Quotas,
    pub revocations: revocations::Revocations,
    pub sessions: Sessions,
    pub stripes: Stripes,
    pub watches: Watches,
    pub rollback_detector: RollbackDetector,
    /// The first entry in which this leader executed a client's mutation.
    pub first_mutation: Option<Lsn>,
    /// The latest prepare of an aborted transaction. While it is not saved, this shard's flushes are
    /// slower than a wound.
    pub last_aborted_prepare: Lsn,
    /// The latest consecutive entries that have only lease records: the LSN before them, and their last.
    pub lease_entries: Option<(Lsn, Lsn)>,
    /// The last executed entry at each of the last two cleanups, oldest first.
    pub cleanup_lsns: [Lsn; 2],
    /// Passed from each entry to the next, so that its buffers stay allocated and in the CPU cache.
    spare_draft: Cell<Option<Box<DraftEntry>>>,
    /// A reused buffer.
    pub outcome_buffer: Vec<u8>,
}

impl ExecutedState {
    /// Returns the last entry that a healthy shard would have saved by now. It delays the messages
    /// with which a transaction starts, so that none takes locks elsewhere while flushes stall here.
    pub fn get_overdue_lsn(&self) -> Lsn {
        self.last_aborted_prepare.max(self.cleanup_lsns[0])
    }

    /// Returns the last executed entry that may have more than lease records.
    pub fn find_last_change(&self, context: &ReplicaContext) -> Lsn {
        let executed = context.node.executed_position().lsn;
        match self.lease_entries {
            Some((previous, last)) if last == executed => previous,
            _ => executed,
        }
    }

    pub fn load_session(
        &mut self,
        context: &mut ReplicaContext,
        client: ClientId,
    ) -> TaskResult<&mut Session> {
        self.sessions.load(context, client)
    }

    /// Returns the values of those objects of `locks` that are stored under a key.
    pub fn read_facts(
        &self,
        context: &mut ReplicaContext,
        locks: &[Lock],
    ) -> TaskResult<Vec<Fact>> {
        let keys = locks
            .iter()
            .filter_map(|lock| Some((lock.object.clone(), Key::for_object(&lock.object)?)));
        keys.map(|(object, key)| {
            let value = read_value(context.node.store_mut(), &key)?;
            // Only this shard can repair the record if it is malformed.
            value.map(|value| decode_record(&key, value)).transpose()?;
            Ok(Fact { object, value: value.map(Bytes::copy_from_slice) })
        })
        .collect()
    }
}
