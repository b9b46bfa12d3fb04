//! Reads the executed state, and finds the unsaved entries that a result depends on.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::ops::ControlFlow;

use flushline_consensus::Node;
use flushline_faults::Mutant;
use flushline_namespace::key::Key;
use flushline_namespace::value::decode_entry;
use flushline_protocol::{
    ClientId, InodeId, Lock, LockMode, LogPosition, Lsn, Name, Object, PackedEntries, codec,
};
use flushline_store::{CacheMiss, Store};
use rustc_hash::FxBuildHasher;
use serde::de::DeserializeOwned;
use smallvec::SmallVec;

use crate::leader::scheduler::tasks::TaskResult;

/// Shows that a call observed no unsaved state other than its own client's provisional
/// mutations, which that client replays if they are lost.
pub struct IndependenceProof(());

/// Stands for an object where a collision only causes needless work.
pub struct ObjectHash(pub u64);

pub type ObjectHashes = SmallVec<[ObjectHash; 4]>;

impl ObjectHash {
    pub fn new(object: &Object) -> Self {
        Self(FxBuildHasher.hash_one(object))
    }
}

/// What the store's unsaved versions do not tell about their entries. Both lists are ordered by LSN.
#[derive(Default)]
pub struct Overlay {
    /// The entries that got a provisional reply, each with its client.
    provisional_entries: VecDeque<(Lsn, ClientId)>,
    created_directories: VecDeque<(Lsn, InodeId)>,
}

/// Yields the unsaved entries that have changed the object of `lock`, newest first. A commutative
/// update observes nothing, so it depends on nothing.
fn iter_changes<'a>(store: &'a Store, lock: &Lock) -> impl Iterator<Item = Lsn> + use<'a> {
    let lsns = match lock.object {
        _ if lock.mode == LockMode::Update || !store.has_unsaved_versions() => None,
        Object::Contents(directory) => {
            Some(store.iter_unsaved_lsns(&Key::for_inode(directory), false))
        }
        ref object => Key::for_object(object).map(|key| store.iter_unsaved_lsns(&key, true)),
    };
    lsns.into_iter().flatten()
}

impl Overlay {
    pub fn record_provisional_entry(&mut self, lsn: Lsn, client: ClientId) {
        self.provisional_entries.push_back((lsn, client));
    }

    pub fn record_created_directory(&mut self, lsn: Lsn, directory: InodeId) {
        self.created_directories.push_back((lsn, directory));
    }

    /// Forgets the entries that the store has applied.
    pub fn advance_frontier(&mut self, frontier: Lsn) {
        while self.provisional_entries.pop_front_if(|(lsn, _)| *lsn <= frontier).is_some() {}
        while self.created_directories.pop_front_if(|(lsn, _)| *lsn <= frontier).is_some() {}
    }

    /// Returns the later of the frontier and the last entry that an execution with `locks` observed.
    pub fn find_read_position(&self, node: &Node, locks: &[Lock]) -> LogPosition {
        let frontier = node.frontier();
        let lsns = locks.iter().filter_map(|lock| iter_changes(node.store(), lock).next());
        LogPosition { lsn: lsns.fold(frontier.lsn, Lsn::max), ..*frontier }
    }

    /// Whether the entry at `lsn` is unsaved and creates `directory`.
    pub fn is_created_by(&self, directory: InodeId, lsn: Lsn) -> bool {
        let index = self.created_directories.partition_point(|(other, _)| *other < lsn);
        let later = self.created_directories.range(index..);
        later.take_while(|(other, _)| *other == lsn).any(|(_, created)| *created == directory)
    }

    pub fn prove_independence(
        &self,
        store: &Store,
        client: ClientId,
        locks: &[Lock],
    ) -> Option<IndependenceProof> {
        let entries = &self.provisional_entries;
        let is_replayed = |lsn| entries.binary_search(&(lsn, client)).is_ok();
        let is_independent = locks.iter().all(|lock| iter_changes(store, lock).all(is_replayed));
        (is_independent || Mutant::EarlyLockRelease.is_active()).then_some(IndependenceProof(()))
    }

    #[inline]
    pub fn get<'a>(&self, store: &'a mut Store, key: &[u8]) -> Result<Option<&'a [u8]>, CacheMiss> {
        Ok(store.get_executed(key)?.value)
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
        let mut result = Ok(ControlFlow::Continue(()));
        store.scan_executed(start, Some(&find_prefix_end(prefix)), |key, value| {
            result = visit(key, value);
            result.unwrap_or(ControlFlow::Break(()))
        })?;
        result.map(drop)
    }
}

/// Returns the smallest key above all keys that begin with `prefix`.
fn find_prefix_end(prefix: &[u8]) -> Vec<u8> {
    let index =
        prefix.iter().rposition(|byte| *byte < u8::MAX).expect("no table has the number 255");
    [&prefix[..index], &[prefix[index] + 1]].concat()
}
