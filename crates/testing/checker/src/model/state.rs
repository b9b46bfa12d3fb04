//! The state of one shard: the initial namespace under two overlays of changes, the cold one on disk
//! and the hot one in memory.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use flushline_history::InitialNamespace;
use flushline_protocol::{
    Attributes, Child, DirectoryEntry, Inode, InodeId, Name, NamespaceRecord, RecordKey, RequestId,
    ShardId,
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::cold_records::ColdRecords;
use super::pages::{build_page, iterate_pages};
use super::{Effect, Object, StateDigest};
use crate::spill::{ColdTable, SpillContext};

/// An [`Inode`] in half the space, since few have more than attributes.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub(crate) enum CompactInode {
    Plain(Attributes),
    Extended(Box<Inode>),
}

impl From<Inode> for CompactInode {
    fn from(inode: Inode) -> Self {
        let Inode { attributes, open_count, symlink_target, xattrs } = &inode;
        if *open_count == 0 && symlink_target.is_empty() && xattrs.is_empty() {
            Self::Plain(*attributes)
        } else {
            Self::Extended(inode.into())
        }
    }
}

impl CompactInode {
    pub fn to_inode(&self) -> Inode {
        match self {
            Self::Plain(attributes) => Inode::from(*attributes),
            Self::Extended(inode) => Inode::clone(inode),
        }
    }

    /// Applies an `UpdateContents`.
    pub(super) fn update_contents(&mut self, effect: &Effect) {
        effect.update_contents(match self {
            Self::Plain(attributes) => attributes,
            Self::Extended(inode) => &mut inode.attributes,
        });
        if effect.is_counted_import() {
            let mut stripe = self.to_inode();
            super::stripes::increment_import_count(&mut stripe);
            *self = stripe.into();
        }
    }
}

/// The records that changed since the last spill. `None` marks a deleted one.
#[derive(Default)]
pub(super) struct HotRecords {
    pub inodes: FxHashMap<InodeId, Option<CompactInode>>,
    pub entries: FxHashMap<InodeId, BTreeMap<Name, Option<Child>>>,
    /// The same as `entries`. A search by name would miss the cache at every comparison.
    pub entries_by_hash: FxHashMap<Object, Option<Child>>,
    pub parents: FxHashMap<InodeId, Option<InodeId>>,
}

pub(crate) struct ShardState {
    pub shard: ShardId,
    pub initial: Arc<dyn InitialNamespace>,
    cold: ColdRecords,
    pub(super) hot: HotRecords,
    /// A handle is named by the request that opened it.
    pub handles: FxHashSet<(InodeId, RequestId)>,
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
        let changed = self
            .hot
            .inodes
            .get(&id)
            .map(|inode| inode.as_ref().map(CompactInode::to_inode))
            .or_else(|| self.cold.get_inode(id));
        changed.unwrap_or_else(|| self.initial.get_inode(id))
    }

    pub fn get_compact_inode(&self, id: InodeId) -> Option<CompactInode> {
        self.hot.inodes.get(&id).cloned().unwrap_or_else(|| {
            self.cold
                .get_inode(id)
                .unwrap_or_else(|| self.initial.get_inode(id))
                .map(CompactInode::from)
        })
    }

    pub fn get_entry(&self, parent: InodeId, name: &Name) -> Option<Child> {
        let hot = self.hot.entries_by_hash.get(&Object::from_entry(parent, name)).copied();
        let changed = hot.or_else(|| self.cold.get_entry(parent, name));
        changed.unwrap_or_else(|| self.initial.get_entry(parent, name))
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
        let hot = self.hot.entries.iter().flat_map(|(&parent, entries)| {
            entries.iter().map(move |(name, &child)| (parent, name.clone(), child))
        });
        hot.chain(self.cold.iterate_entries().filter(|(parent, name, _)| {
            !self.hot.entries_by_hash.contains_key(&Object::from_entry(*parent, name))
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

    /// Returns up to `limit` entries with names greater than `after`, in byte order.
    pub fn list_entries(
        &self,
        directory: InodeId,
        after: Option<&Name>,
        limit: usize,
    ) -> Vec<DirectoryEntry> {
        let list_spilled =
            |after: Option<&Name>| self.list_spilled_entries(directory, after, limit);
        let Some(hot) = self.hot.entries.get(&directory) else { return list_spilled(after) };
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        let changes = hot.range::<Name, _>((start, Bound::Unbounded));
        let changes = changes.map(|(name, &child)| (name, child));
        build_page(iterate_pages(after, limit, list_spilled), changes, limit)
    }

    /// Like [`Self::list_entries`] at the last spill.
    fn list_spilled_entries(
        &self,
        directory: InodeId,
        after: Option<&Name>,
        limit: usize,
    ) -> Vec<DirectoryEntry> {
        let list_initial =
            |after: Option<&Name>| self.initial.list_entries(directory, after, limit);
        if !self.cold.0.has_database() {
            return list_initial(after);
        }
        let changes = self.cold.iterate_directory(directory, after);
        build_page(iterate_pages(after, limit, list_initial), changes, limit)
    }

    /// Moves the hot records to disk, and frees their tables.
    pub fn spill_records(&mut self) {
        self.cold.write_records(std::mem::take(&mut self.hot), &*self.initial);
    }

    pub fn apply_effect(&mut self, effect: Effect) {
        let Some((mut digest, key)) =
            self.digest.and_then(|digest| Some((digest, effect.to_key()?)))
        else {
            return self.store_effect(effect);
        };
        let old = self.get_record(&key);
        self.store_effect(effect);
        digest.replace_record(old, self.get_record(&key));
        self.digest = Some(digest);
    }

    fn store_effect(&mut self, effect: Effect) {
        // A deletion leaves a tombstone only if the record existed at the last spill.
        let (hot, cold, initial) = (&mut self.hot, &self.cold, &self.initial);
        let get_spilled_entry = |parent, name: &Name| {
            cold.get_entry(parent, name).unwrap_or_else(|| initial.get_entry(parent, name))
        };
        let get_spilled_inode = |id| cold.get_inode(id).unwrap_or_else(|| initial.get_inode(id));
        let get_spilled_parent = |id| cold.get_parent(id).unwrap_or_else(|| initial.get_parent(id));
        match effect {
            Effect::SetEntry { parent, name, child } => {
                let entries = hot.entries.entry(parent).or_default();
                let object = Object::from_entry(parent, &name);
                if child.is_some() || get_spilled_entry(parent, &name).is_some() {
                    entries.insert(name, child);
                    hot.entries_by_hash.insert(object, child);
                } else {
                    entries.remove(&name);
                    hot.entries_by_hash.remove(&object);
                }
                if entries.is_empty() {
                    hot.entries.remove(&parent);
                }
            }
            Effect::SetInode { id, inode } => {
                self.inode_count += u64::from(inode.is_some());
                let previous = if inode.is_some() || get_spilled_inode(id).is_some() {
                    hot.inodes.insert(id, inode.map(CompactInode::from))
                } else {
                    hot.inodes.remove(&id)
                };
                let existed = previous
                    .map_or_else(|| get_spilled_inode(id).is_some(), |inode| inode.is_some());
                self.inode_count -= u64::from(existed);
            }
            Effect::UpdateContents { directory, .. } => {
                let slot = hot.inodes.entry(directory);
                // The directory is absent only after a conflict, which the caller reports.
                if let Some(inode) =
                    slot.or_insert_with(|| get_spilled_inode(directory).map(CompactInode::from))
                {
                    inode.update_contents(&effect);
                }
            }
            Effect::SetParent { directory, parent } => {
                if parent.is_some() || get_spilled_parent(directory).is_some() {
                    hot.parents.insert(directory, parent);
                } else {
                    hot.parents.remove(&directory);
                }
            }
            Effect::SetHandle { inode, handle, is_open: true } => {
                self.handles.insert((inode, handle));
            }
            Effect::SetHandle { inode, handle, is_open: false } => {
                self.handles.remove(&(inode, handle));
            }
            Effect::SetNextNumber { number, .. } => self.next_number = number,
        }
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
                1 => Effect::SetInode { id, inode: exists.then_some(inode) },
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

            let HotRecords { inodes, entries_by_hash, parents, .. } = &actual.hot;
            assert!(inodes.len() + entries_by_hash.len() + parents.len() < EFFECT_COUNT_PER_SPILL);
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
            state.apply_effect(Effect::SetInode { id, inode: exists.then(|| inode.clone()) });
            state.apply_effect(Effect::SetParent {
                directory: id,
                parent: exists.then_some(parent),
            });
        };
        let count_hot_records = |ShardState { hot, .. }: &ShardState| {
            let entry_count = hot.entries.values().map(BTreeMap::len).sum();
            [entry_count, hot.entries_by_hash.len(), hot.inodes.len(), hot.parents.len()]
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
