//! The executed state: the store, overlaid with the entries above the durable frontier.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::ops::ControlFlow;

use flushline_consensus::SavedPosition;
use flushline_faults::Mutant;
use flushline_namespace::key::Key;
use flushline_namespace::value::decode_entry;
use flushline_protocol::{
    ClientId, InodeId, Lock, LockMode, LogPosition, Lsn, Name, Object, PackedEntries, codec,
};
use flushline_store::{CacheMiss, Store, WriteBatch};
use rustc_hash::FxBuildHasher;
use serde::de::DeserializeOwned;
use smallvec::SmallVec;

use super::indexed_queue::IndexedQueue;
use super::unsaved_writes::UnsavedWrites;
use crate::leader::scheduler::tasks::TaskResult;

/// Shows that a call observed no unsaved state other than its own client's provisional
/// mutations, which that client replays if they are lost.
pub struct IndependenceProof(());

/// Stands for an object in dependency tracking. A collision only adds a needless dependency.
pub struct ObjectHash(pub u64);

pub type ObjectHashes = SmallVec<[ObjectHash; 4]>;

impl ObjectHash {
    pub fn new(object: &Object) -> Self {
        Self(FxBuildHasher.hash_one(object))
    }

    /// Stands for the existence of `directory`, which only its mkdir changes.
    pub fn for_creation(directory: InodeId) -> Self {
        Self(FxBuildHasher.hash_one(directory))
    }
}

struct UnsavedChange {
    lsn: Lsn,
    /// Present if every unsaved change of the object got a provisional reply to this client.
    replaying_client: Option<ClientId>,
}

#[derive(Default)]
pub struct Overlay {
    writes: UnsavedWrites,
    changes: IndexedQueue<UnsavedChange>,
    /// One for each batch of `writes`.
    lsns: VecDeque<Lsn>,
}

impl Overlay {
    pub fn is_empty(&self) -> bool {
        self.lsns.is_empty()
    }

    /// Adds the entry at `lsn`, which writes `batch` and changes `objects`.
    pub fn push_entry(
        &mut self,
        lsn: Lsn,
        batch: WriteBatch,
        objects: ObjectHashes,
        replaying_client: Option<ClientId>,
    ) {
        self.writes.push_batch(batch);
        for object in objects {
            let replaying_client = replaying_client.filter(|_| {
                self.find_last_change(&object)
                    .is_none_or(|last| last.replaying_client == replaying_client)
            });
            self.changes.push_back(object.0, UnsavedChange { lsn, replaying_client }, |_| true);
        }
        self.lsns.push_back(lsn);
    }

    /// Removes the entries that the store has applied.
    pub fn advance_frontier(&mut self, frontier: Lsn) {
        while self.lsns.pop_front_if(|lsn| *lsn <= frontier).is_some() {
            self.writes.pop_batch();
        }
        self.changes.pop_front_while(|change| change.lsn <= frontier);
    }

    fn find_last_change(&self, object: &ObjectHash) -> Option<&UnsavedChange> {
        self.changes.find_newest(object.0, |_| true)
    }

    /// A commutative update observes nothing, so it depends on nothing.
    fn iter_observed_changes(&self, locks: &[Lock]) -> impl Iterator<Item = &UnsavedChange> {
        let observed = locks.iter().filter(|lock| lock.mode != LockMode::Update);
        observed.filter_map(|lock| self.find_last_change(&ObjectHash::new(&lock.object)))
    }

    /// Returns the later of `frontier` and the last entry that an execution with `locks` observed.
    pub fn find_read_position(&self, frontier: SavedPosition, locks: &[Lock]) -> LogPosition {
        let lsns = self.iter_observed_changes(locks).map(|change| change.lsn);
        LogPosition { lsn: lsns.fold(frontier.lsn, Lsn::max), ..*frontier }
    }

    /// Returns the LSN of the mkdir of `directory`, if that is unsaved.
    pub fn find_creation(&self, directory: InodeId) -> Option<Lsn> {
        self.find_last_change(&ObjectHash::for_creation(directory)).map(|change| change.lsn)
    }

    pub fn prove_independence(
        &self,
        client: ClientId,
        locks: &[Lock],
    ) -> Option<IndependenceProof> {
        let is_independent =
            self.iter_observed_changes(locks).all(|change| change.replaying_client == Some(client));
        (is_independent || Mutant::EarlyLockRelease.is_active()).then_some(IndependenceProof(()))
    }

    pub fn get<'a>(
        &'a self,
        store: &'a mut Store,
        key: &[u8],
    ) -> Result<Option<&'a [u8]>, CacheMiss> {
        self.writes.find_value(key).map_or_else(|| store.get_borrowed(key), Ok)
    }

    pub fn read_record<T: DeserializeOwned>(
        &self,
        store: &mut Store,
        key: &[u8],
    ) -> TaskResult<Option<T>> {
        Ok(self.get(store, key)?.map(codec::decode).transpose()?)
    }

    /// Returns up to `limit` entries of `directory` with names greater than `after`, and the name
    /// that follows them.
    pub fn list_entries(
        &mut self,
        store: &mut Store,
        directory: InodeId,
        after: Option<&Name>,
        limit: usize,
    ) -> TaskResult<(PackedEntries, Option<Name>)> {
        let prefix = Key::for_directory(directory);
        let start =
            after.map_or(prefix.clone(), |name| Key::for_entry(directory, name).into_successor());
        let (mut entries, mut next_name) = (PackedEntries::with_capacity(limit), None);
        self.scan(store, &prefix, &start, |key, value| {
            let entry = decode_entry(key, value)?;
            if entries.len() == limit {
                next_name = Some(entry.name.into());
                return Ok(ControlFlow::Break(()));
            }
            entries.push(entry);
            Ok(ControlFlow::Continue(()))
        })?;
        Ok((entries, next_name))
    }

    /// Visits in order the records from `start` on whose keys begin with `prefix`.
    pub fn scan(
        &mut self,
        store: &mut Store,
        prefix: &[u8],
        start: &[u8],
        mut visit: impl FnMut(&[u8], &[u8]) -> TaskResult<ControlFlow<()>>,
    ) -> TaskResult {
        let end = find_prefix_end(prefix);
        let mut unsaved = self.writes.iter_range(start, &end).peekable();
        let mut result = Ok(ControlFlow::Continue(()));
        let mut emit = |key: &[u8], value: Option<&[u8]>| {
            if let (Some(value), Ok(ControlFlow::Continue(()))) = (value, result) {
                result = visit(key, value);
            }
            result.unwrap_or(ControlFlow::Break(()))
        };
        store.scan(start, Some(&end), |stored_key, stored_value| {
            while let Some((key, value)) = unsaved.next_if(|(key, _)| *key < stored_key) {
                emit(key, value)?;
            }
            let replacement = unsaved.next_if(|(key, _)| *key == stored_key);
            emit(stored_key, replacement.map_or(Some(stored_value), |(_, value)| value))
        })?;
        let _ = unsaved.try_for_each(|(key, value)| emit(key, value));
        result.map(drop)
    }
}

/// Returns the smallest key above all keys that begin with `prefix`.
fn find_prefix_end(prefix: &[u8]) -> Vec<u8> {
    let index =
        prefix.iter().rposition(|byte| *byte < u8::MAX).expect("no table has the number 255");
    [&prefix[..index], &[prefix[index] + 1]].concat()
}
