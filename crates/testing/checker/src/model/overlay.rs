//! Tentative changes on the state of a shard, which can be read as of any of their LSNs.

use std::hash::Hash;

use flushline_protocol::{Child, InodeId, Lsn, RequestId, ShardId};
use rustc_hash::FxHashMap;

use super::{CompactInode, Effect, EntryHash, EntryKey, ShardState, StateView};

struct Version<V> {
    lsn: Lsn,
    /// The index of the previous version of the same key.
    previous_index: Option<u32>,
    value: V,
}

struct VersionedMap<K, V> {
    latest_indexes: FxHashMap<K, u32>,
    versions: Vec<Version<V>>,
}

impl<K, V> Default for VersionedMap<K, V> {
    fn default() -> Self {
        Self { latest_indexes: FxHashMap::default(), versions: Vec::new() }
    }
}

impl<K: Eq + Hash, V: Clone> VersionedMap<K, V> {
    fn reserve(&mut self, count: usize) {
        self.latest_indexes.reserve(count);
        self.versions.reserve(count);
    }

    #[inline]
    fn insert(&mut self, key: K, lsn: Lsn, value: V) {
        let previous_index = self.latest_indexes.insert(key, self.versions.len() as u32);
        self.versions.push(Version { lsn, previous_index, value });
    }

    #[inline]
    fn get_before(&self, key: &K, end: Lsn) -> Option<V> {
        let mut version = &self.versions[*self.latest_indexes.get(key)? as usize];
        while version.lsn >= end {
            version = &self.versions[version.previous_index? as usize];
        }
        Some(version.value.clone())
    }
}

#[derive(Default)]
pub(crate) struct OverlayChanges {
    inodes: VersionedMap<InodeId, Option<CompactInode>>,
    entries: VersionedMap<EntryHash, Option<Child>>,
    parents: VersionedMap<InodeId, Option<InodeId>>,
    handles: VersionedMap<(InodeId, RequestId), bool>,
    next_number: VersionedMap<(), u64>,
}

impl OverlayChanges {
    /// It has room for about `mutation_count` mutations.
    pub fn new(mutation_count: usize) -> Self {
        let mut changes = Self::default();
        changes.inodes.reserve(mutation_count);
        changes.inodes.versions.reserve(2 * mutation_count);
        changes.entries.reserve(mutation_count);
        changes
    }

    /// Adds `effect` on `state` at `lsn`, which must not decrease.
    pub fn apply_effect(&mut self, state: &ShardState, lsn: Lsn, effect: &Effect) {
        match *effect {
            Effect::SetEntry { parent, ref name, child } => {
                self.entries.insert(EntryKey::new(parent, name).to_hash(), lsn, child)
            }
            Effect::SetInode { id, ref inode } => self.inodes.insert(id, lsn, inode.clone()),
            Effect::UpdateContents { directory, .. } => {
                let mut inode = self.view_all(state).get_inode(directory);
                inode.iter_mut().for_each(|inode| inode.update_contents(effect));
                self.inodes.insert(directory, lsn, inode);
            }
            Effect::SetParent { directory, parent } => self.parents.insert(directory, lsn, parent),
            Effect::SetHandle { inode, handle, is_open } => {
                self.handles.insert((inode, handle), lsn, is_open)
            }
            Effect::SetNextNumber { number, .. } => self.next_number.insert((), lsn, number),
            Effect::SetLocks { .. } => {}
        }
    }

    pub fn view_all<'a>(&'a self, state: &'a ShardState) -> Overlay<'a> {
        self.view_before(state, Lsn(u64::MAX))
    }

    pub fn view_before<'a>(&'a self, state: &'a ShardState, end: Lsn) -> Overlay<'a> {
        Overlay { state, changes: self, end }
    }
}

/// `state` with those of `changes` that precede `end`.
pub(crate) struct Overlay<'a> {
    state: &'a ShardState,
    changes: &'a OverlayChanges,
    end: Lsn,
}

impl StateView for Overlay<'_> {
    fn get_shard(&self) -> ShardId {
        self.state.shard
    }

    fn get_inode(&self, id: InodeId) -> Option<CompactInode> {
        let changed = self.changes.inodes.get_before(&id, self.end);
        changed.unwrap_or_else(|| self.state.get_compact_inode(id))
    }

    fn get_entry(&self, key: EntryKey) -> Option<Child> {
        let changed = self.changes.entries.get_before(&key.to_hash(), self.end);
        changed.unwrap_or_else(|| self.state.find_child(key))
    }

    fn get_parent(&self, directory: InodeId) -> Option<InodeId> {
        let changed = self.changes.parents.get_before(&directory, self.end);
        changed.unwrap_or_else(|| self.state.get_parent(directory))
    }

    fn get_next_number(&self) -> u64 {
        self.changes.next_number.get_before(&(), self.end).unwrap_or(self.state.next_number)
    }

    fn has_handle(&self, inode: InodeId, handle: RequestId) -> bool {
        let changed = self.changes.handles.get_before(&(inode, handle), self.end);
        changed.unwrap_or_else(|| self.state.has_handle(inode, handle))
    }
}

#[test]
fn read_returns_the_last_version_before_its_end() {
    let mut map = VersionedMap::default();
    for (key, lsn, value) in [(1, 2, 'a'), (2, 3, 'x'), (1, 4, 'b'), (1, 4, 'c')] {
        map.insert(key, Lsn(lsn), value);
    }
    let values = [2, 3, 4, 5].map(|end| map.get_before(&1, Lsn(end)));
    assert_eq!(values, [None, Some('a'), Some('a'), Some('c')]);
}
