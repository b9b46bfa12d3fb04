//! The state of one shard: the initial namespace under two overlays of changes, the cold one on disk
//! and the hot one in memory.

use std::collections::hash_map::Entry;
use std::hash::Hash;
use std::ops::ControlFlow;
use std::sync::Arc;

use flushline_history::{EntryVisitor, InitialNamespace};
use flushline_protocol::{
    Attributes, Child, DirectoryEntry, FileKind, HeldFileLock, Inode, InodeId, Name, NameRef,
    NamespaceRecord, RecordKey, RequestId, ShardId,
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::cold_records::ColdRecords;
use super::name_index::NameIndex;
use super::{CompactInode, Effect, EntryHash, EntryKey, StateDigest, visit_changed_entries};
use crate::spill::{ColdTable, SpillContext};
use crate::workers::Workers;

/// An optional child and a flag, in the space of a child.
#[derive(Clone, Copy)]
pub(super) struct HotEntry {
    id: InodeId,
    kind: Option<FileKind>,
    /// Whether the entry existed at the last spill.
    is_spilled: bool,
}

impl HotEntry {
    fn new(child: Option<Child>, is_spilled: bool) -> Self {
        Self {
            id: child.map(|it| it.id).unwrap_or_default(),
            kind: child.map(|it| it.kind),
            is_spilled,
        }
    }

    pub fn get_child(&self) -> Option<Child> {
        Some(Child { id: self.id, kind: self.kind? })
    }
}

/// The records that changed since the last spill. A deleted one is `None` if it existed at that spill.
#[derive(Default)]
pub(super) struct HotRecords {
    pub inodes: FxHashMap<InodeId, Option<CompactInode>>,
    pub entries: FxHashMap<EntryHash, HotEntry>,
    /// The same as `entries`, for listings.
    pub names: NameIndex,
    pub parents: FxHashMap<InodeId, Option<InodeId>>,
}

/// The value that the record of an effect had.
pub(crate) enum Replaced {
    Entry(Option<Child>),
    Inode(Option<CompactInode>),
    Parent(Option<InodeId>),
    /// The effect changes no record.
    Nothing,
}

/// Sets `key` in a table of [`HotRecords`], and returns its previous value.
#[inline]
fn replace_value<K: Eq + Hash, V>(
    table: &mut FxHashMap<K, Option<V>>,
    key: K,
    value: Option<V>,
    get_spilled: impl Fn() -> Option<V>,
) -> Option<V> {
    match table.entry(key) {
        Entry::Occupied(slot) if value.is_none() && get_spilled().is_none() => slot.remove(),
        Entry::Occupied(mut slot) => slot.insert(value),
        Entry::Vacant(slot) => {
            let spilled = get_spilled();
            if value.is_some() || spilled.is_some() {
                slot.insert(value);
            }
            spilled
        }
    }
}

pub(crate) struct ShardState {
    pub shard: ShardId,
    pub initial: Arc<dyn InitialNamespace>,
    cold: ColdRecords,
    pub(super) hot: HotRecords,
    /// A handle is named by the request that opened it.
    pub handles: FxHashSet<(InodeId, RequestId)>,
    pub(super) locks: FxHashMap<InodeId, Vec<HeldFileLock>>,
    /// Whether any inode has had a project. Otherwise a create saves a read.
    pub(super) has_projects: bool,
    pub inode_count: u64,
    pub next_number: u64,
    /// Present from the start on the nodes of a distributed check, which have no idle cores to compute it.
    pub digest: Option<StateDigest>,
}

impl ShardState {
    pub fn new(shard: ShardId, initial: Arc<dyn InitialNamespace>, spill: SpillContext) -> Self {
        Self {
            shard,
            cold: ColdRecords(ColdTable::new(spill)),
            hot: HotRecords::default(),
            handles: FxHashSet::default(),
            locks: FxHashMap::default(),
            has_projects: false,
            inode_count: initial.count_inodes(shard),
            next_number: initial.get_next_number(shard),
            digest: None,
            initial,
        }
    }

    pub fn get_spill_context(&self) -> &SpillContext {
        &self.cold.0.context
    }

    pub fn get_inode(&self, id: InodeId) -> Option<Inode> {
        self.get_compact_inode(id).as_ref().map(CompactInode::to_inode)
    }

    #[inline]
    pub fn get_compact_inode(&self, id: InodeId) -> Option<CompactInode> {
        let hot = self.hot.inodes.get(&id).cloned();
        hot.unwrap_or_else(|| self.cold.get_spilled_inode(id, &*self.initial))
    }

    #[inline]
    pub fn get_attributes(&self, id: InodeId) -> Option<Attributes> {
        match self.hot.inodes.get(&id) {
            Some(inode) => Some(*inode.as_ref()?.get_attributes()),
            None if !self.cold.0.has_database() => self.initial.get_attributes(id),
            None => Some(*self.cold.get_spilled_inode(id, &*self.initial)?.get_attributes()),
        }
    }

    pub fn get_entry(&self, parent: InodeId, name: &Name) -> Option<Child> {
        self.find_child(EntryKey::new(parent, name))
    }

    #[inline]
    pub fn find_child(&self, key: EntryKey) -> Option<Child> {
        let hot = self.hot.entries.get(&key.to_hash()).map(HotEntry::get_child);
        hot.unwrap_or_else(|| self.cold.get_spilled_entry(key, &*self.initial))
    }

    pub fn get_parent(&self, directory: InodeId) -> Option<InodeId> {
        let hot = self.hot.parents.get(&directory).copied();
        let changed = hot.or_else(|| self.cold.get_parent(directory));
        changed.unwrap_or_else(|| self.initial.get_parent(directory))
    }

    pub fn get_record(&self, key: &RecordKey) -> Option<NamespaceRecord> {
        Some(match *key {
            RecordKey::Entry(parent, ref name) => {
                let child = self.get_entry(parent, name)?;
                NamespaceRecord::Entry {
                    parent,
                    entry: DirectoryEntry { name: name.clone(), child },
                }
            }
            RecordKey::Inode(id) => NamespaceRecord::Inode(self.get_inode(id)?),
            RecordKey::Parent(directory) => {
                NamespaceRecord::Parent { directory, parent: self.get_parent(directory)? }
            }
        })
    }

    /// Yields each entry that may differ from the initial namespace, with its directory.
    pub fn iterate_written_entries(&self) -> impl Iterator<Item = (InodeId, Name, Option<Child>)> {
        let hot = self.hot.names.iterate_entries();
        let hot = hot.map(|(parent, name, child)| (parent, name.into(), child));
        hot.chain(self.cold.iterate_entries().filter(|(parent, name, _)| {
            !self.hot.entries.contains_key(&EntryKey::new(*parent, name).to_hash())
        }))
    }

    /// The same for inodes.
    pub fn iterate_written_inodes(&self) -> impl Iterator<Item = InodeId> {
        let cold = self.cold.iterate_inode_ids().filter(|id| !self.hot.inodes.contains_key(id));
        self.hot.inodes.keys().copied().chain(cold)
    }

    /// The same for parent pointers, by their directories.
    pub fn iterate_written_parents(&self) -> impl Iterator<Item = InodeId> {
        let cold = self.cold.iterate_parent_ids().filter(|id| !self.hot.parents.contains_key(id));
        self.hot.parents.keys().copied().chain(cold)
    }

    /// Yields the key of each record that `is_relevant` and differs from the initial namespace.
    pub fn iterate_changed_keys(
        &self,
        is_relevant: impl Fn(&RecordKey) -> bool,
    ) -> impl Iterator<Item = RecordKey> {
        let initial = self.build_initial_state();
        self.iterate_written_keys()
            .filter(move |key| is_relevant(key) && self.get_record(key) != initial.get_record(key))
    }

    pub(super) fn iterate_written_keys(&self) -> impl Iterator<Item = RecordKey> {
        self.iterate_written_entries()
            .map(|(parent, name, _)| RecordKey::Entry(parent, name))
            .chain(self.iterate_written_inodes().map(RecordKey::Inode))
            .chain(self.iterate_written_parents().map(RecordKey::Parent))
    }

    pub fn build_initial_state(&self) -> Self {
        Self::new(self.shard, self.initial.clone(), self.get_spill_context().clone())
    }

    /// Visits the entries with names greater than `after`, in byte order.
    pub fn visit_entries(
        &self,
        directory: InodeId,
        after: Option<&Name>,
        visit: EntryVisitor,
    ) -> ControlFlow<()> {
        let visit_initial =
            |visit: EntryVisitor| self.initial.visit_entries(directory, after, visit);
        let visit_spilled = |visit: EntryVisitor| {
            if !self.cold.0.has_database() {
                return visit_initial(visit);
            }
            let changes = self.cold.iterate_directory(directory, after);
            visit_changed_entries(visit_initial, (changes, Name::to_ref), visit)
        };
        fn copy_name<'a>(name: &'a NameRef) -> NameRef<'a> {
            *name
        }
        match self.hot.names.iterate_directory(directory, after.map(Name::to_ref)) {
            Some(changes) => visit_changed_entries(visit_spilled, (changes, copy_name), visit),
            None => visit_spilled(visit),
        }
    }

    #[cfg(test)]
    pub fn list_entries(
        &self,
        directory: InodeId,
        after: Option<&Name>,
        limit: usize,
    ) -> Vec<DirectoryEntry> {
        flushline_history::collect_entries(limit, |visit| {
            self.visit_entries(directory, after, visit)
        })
    }

    /// Moves the hot records to disk, and frees their tables.
    pub fn spill_records(&mut self) {
        self.index_names(&Workers::default());
        self.cold.write_records(std::mem::take(&mut self.hot), &*self.initial);
    }

    /// Call it between [`Self::replace_record`] and any listing or iteration of the entries.
    pub fn index_names(&mut self, workers: &Workers) {
        self.hot.names.apply_changes(workers);
    }

    #[cfg(test)]
    pub fn apply_effect(&mut self, effect: Effect) {
        self.replace_record(&effect);
        self.index_names(&Workers::default());
    }

    #[inline]
    pub fn replace_record(&mut self, effect: &Effect) -> Replaced {
        let replaced = self.store_effect(effect);
        if self.digest.is_some() {
            self.update_digest(effect, &replaced);
        }
        replaced
    }

    fn store_effect(&mut self, effect: &Effect) -> Replaced {
        let (hot, cold, initial) = (&mut self.hot, &self.cold, &*self.initial);
        match *effect {
            Effect::SetEntry { parent, ref name, child } => {
                let key = EntryKey::new(parent, name);
                let slot = hot.entries.entry(key.to_hash());
                let previous = match &slot {
                    Entry::Occupied(slot) => *slot.get(),
                    Entry::Vacant(_) => {
                        let spilled = cold.get_spilled_entry(key, initial);
                        HotEntry::new(spilled, spilled.is_some())
                    }
                };
                if child.is_some() || previous.is_spilled {
                    slot.insert_entry(HotEntry::new(child, previous.is_spilled));
                    hot.names.insert_entry(parent, name.to_ref(), child);
                } else if let Entry::Occupied(slot) = slot {
                    slot.remove();
                    hot.names.remove_entry(parent, name.to_ref());
                }
                return Replaced::Entry(previous.get_child());
            }
            Effect::SetInode { id, ref inode } => {
                let get_spilled = || cold.get_spilled_inode(id, initial);
                let previous = replace_value(&mut hot.inodes, id, inode.clone(), get_spilled);
                self.has_projects |= inode.as_ref().is_some_and(|it| it.get_project().is_some());
                self.inode_count += u64::from(inode.is_some());
                self.inode_count -= u64::from(previous.is_some());
                return Replaced::Inode(previous);
            }
            Effect::UpdateContents { directory, .. } => {
                let slot = hot.inodes.entry(directory);
                let inode = slot.or_insert_with(|| cold.get_spilled_inode(directory, initial));
                let previous = inode.clone();
                // The directory is absent only after a conflict, which the caller reports.
                inode.iter_mut().for_each(|inode| inode.update_contents(effect));
                return Replaced::Inode(previous);
            }
            Effect::SetParent { directory, parent } => {
                let get_spilled =
                    || cold.get_parent(directory).unwrap_or_else(|| initial.get_parent(directory));
                return Replaced::Parent(replace_value(
                    &mut hot.parents,
                    directory,
                    parent,
                    get_spilled,
                ));
            }
            Effect::SetHandle { inode, handle, is_open: true } => {
                _ = self.handles.insert((inode, handle))
            }
            Effect::SetHandle { inode, handle, is_open: false } => {
                _ = self.handles.remove(&(inode, handle))
            }
            Effect::SetNextNumber { number, .. } => self.next_number = number,
            Effect::SetLocks { inode, ref locks } if locks.is_empty() => {
                _ = self.locks.remove(&inode)
            }
            Effect::SetLocks { inode, ref locks } => _ = self.locks.insert(inode, locks.clone()),
        }
        Replaced::Nothing
    }
}

#[cfg(test)]
mod tests {
    use flushline_dataset::{Dataset, NamespaceConfig};
    use flushline_protocol::FileKind;
    use flushline_random::Random;

    use super::*;
    use crate::SpillConfig;

    const EFFECT_COUNT_PER_SPILL: usize = 20;

    #[test]
    fn spills_change_no_record_and_bound_the_hot_ones() {
        let initial = Arc::new(Dataset::new(&NamespaceConfig::with_files(1000), 1, 0));
        let [mut expected, mut actual] = [(); 2].map(|()| {
            ShardState::new(ShardId(0), initial.clone(), SpillContext::new(SpillConfig::new(None)))
        });
        let ids: Vec<_> = (1..40).chain(5000..5040).map(InodeId).collect();
        let directory =
            *ids.iter().max_by_key(|&&id| initial.list_entries(id, None, 30).len()).unwrap();
        let initial_entries = initial.list_entries(directory, None, 30);
        assert!(initial_entries.len() > 3);
        let new_names = [&[1][..], b"m", &[u8::MAX; 255]].map(|name| Name::new(name).unwrap());
        let names: Vec<_> =
            initial_entries.into_iter().map(|entry| entry.name).chain(new_names).collect();
        let mut random = Random::new(1);
        for index in 0..3000 {
            let id = ids[random.sample_index(ids.len())];
            let name = names[random.sample_index(names.len())].clone();
            let exists = random.sample_below(2) == 0;
            let mut inode = initial.get_inode(InodeId::ROOT).unwrap();
            inode.attributes.size = index as u64;
            let child = exists.then_some(Child { id, kind: FileKind::File });
            let time = Default::default();
            let effect = match random.sample_below(4) {
                0 => Effect::SetEntry { parent: directory, name: name.clone(), child },
                1 => Effect::SetInode { id, inode: exists.then(|| inode.into()) },
                2 => Effect::SetParent { directory: id, parent: exists.then_some(directory) },
                _ => Effect::UpdateContents {
                    directory: id,
                    time,
                    size_change: 1,
                    link_change: 0,
                    keeps_mtime: false,
                },
            };
            expected.apply_effect(effect.clone());
            actual.apply_effect(effect);
            if index % EFFECT_COUNT_PER_SPILL == 0 {
                actual.spill_records();
            }

            let HotRecords { inodes, entries, parents, .. } = &actual.hot;
            assert!(inodes.len() + entries.len() + parents.len() < EFFECT_COUNT_PER_SPILL);
            assert_eq!(actual.inode_count, expected.inode_count);
            let limit = 1 + random.sample_index(8);
            for after in [None, Some(&name)] {
                let page = actual.list_entries(directory, after, limit);
                assert_eq!(page, expected.list_entries(directory, after, limit));
            }
            assert_eq!(list_differences(&actual), list_differences(&expected));
        }
    }

    #[test]
    fn deletion_leaves_a_tombstone_only_for_a_spilled_record() {
        let initial = Arc::new(Dataset::new(&NamespaceConfig::with_files(10), 1, 0));
        let inode = initial.get_inode(InodeId::ROOT).unwrap();
        let mut state =
            ShardState::new(ShardId(0), initial, SpillContext::new(SpillConfig::new(None)));
        let set_records = |state: &mut ShardState, number: u64, exists: bool| {
            let (parent, id) = (InodeId::ROOT, InodeId(number));
            let name = Name::new(number.to_string()).unwrap();
            let child = exists.then_some(Child { id, kind: FileKind::Directory });
            state.apply_effect(Effect::SetEntry { parent, name, child });
            state
                .apply_effect(Effect::SetInode { id, inode: exists.then(|| inode.clone().into()) });
            state.apply_effect(Effect::SetParent {
                directory: id,
                parent: exists.then_some(parent),
            });
        };
        let count_hot_records = |ShardState { hot, .. }: &ShardState| {
            let entry_count = hot.names.iterate_entries().count();
            [entry_count, hot.entries.len(), hot.inodes.len(), hot.parents.len()]
        };
        let (cold_number, hot_number) = (5000, 5001);
        set_records(&mut state, cold_number, true);
        state.spill_records();

        set_records(&mut state, hot_number, true);
        set_records(&mut state, hot_number, false);
        assert_eq!(count_hot_records(&state), [0; 4]);

        set_records(&mut state, cold_number, false);
        assert_eq!(count_hot_records(&state), [1; 4]);
        assert_eq!(list_differences(&state), []);
    }

    /// Returns the records that differ from the initial namespace.
    fn list_differences(state: &ShardState) -> Vec<(RecordKey, Option<NamespaceRecord>)> {
        let mut keys: Vec<_> = state.iterate_changed_keys(|_| true).collect();
        keys.sort();
        keys.into_iter().map(|key| (key.clone(), state.get_record(&key))).collect()
    }
}
