//! The state of one shard: the initial namespace under an overlay of every change.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use flushline_history::InitialNamespace;
use flushline_protocol::{
    Child, DirectoryEntry, Inode, InodeId, Name, NamespaceRecord, RecordKey, RequestId, ShardId,
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Effect, Object};

/// In the overlay maps, `None` marks a deleted record of the initial namespace.
pub(crate) struct ShardState {
    pub shard: ShardId,
    pub initial: Arc<dyn InitialNamespace>,
    pub inodes: FxHashMap<InodeId, Option<Inode>>,
    pub entries: FxHashMap<InodeId, BTreeMap<Name, Option<Child>>>,
    /// The same as `entries`. A search by name would miss the cache at every comparison.
    entries_by_hash: FxHashMap<Object, Option<Child>>,
    pub parents: FxHashMap<InodeId, Option<InodeId>>,
    /// A handle is named by the request that opened it.
    pub handles: FxHashSet<(InodeId, RequestId)>,
    pub inode_count: u64,
    pub next_number: u64,
}

impl ShardState {
    pub fn new(shard: ShardId, initial: Arc<dyn InitialNamespace>) -> Self {
        Self {
            shard,
            inodes: FxHashMap::default(),
            entries: FxHashMap::default(),
            entries_by_hash: FxHashMap::default(),
            parents: FxHashMap::default(),
            handles: FxHashSet::default(),
            inode_count: initial.count_inodes(shard),
            next_number: initial.get_next_number(shard),
            initial,
        }
    }

    pub fn get_inode(&self, id: InodeId) -> Option<Inode> {
        self.inodes.get(&id).map_or_else(|| self.initial.get_inode(id), Clone::clone)
    }

    pub fn get_entry(&self, parent: InodeId, name: &Name) -> Option<Child> {
        let changed = self.entries_by_hash.get(&Object::from_entry(parent, name));
        changed.map_or_else(|| self.initial.get_entry(parent, name), Clone::clone)
    }

    pub fn get_parent(&self, directory: InodeId) -> Option<InodeId> {
        let changed = self.parents.get(&directory);
        changed.map_or_else(|| self.initial.get_parent(directory), Clone::clone)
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

    /// Returns the key of every record that may differ from the initial namespace.
    pub fn list_written_keys(&self) -> impl Iterator<Item = RecordKey> {
        let entries = self.entries.iter().flat_map(|(&parent, entries)| {
            entries.keys().map(move |name| RecordKey::Entry(parent, name.clone()))
        });
        entries
            .chain(self.inodes.keys().copied().map(RecordKey::Inode))
            .chain(self.parents.keys().copied().map(RecordKey::Parent))
    }

    /// Returns up to `limit` entries with names greater than `after`, in byte order.
    pub fn list_entries(
        &self,
        directory: InodeId,
        after: Option<&Name>,
        limit: usize,
    ) -> Vec<DirectoryEntry> {
        let Some(changes) = self.entries.get(&directory) else {
            return self.initial.list_entries(directory, after, limit);
        };
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        let mut initial = self.iterate_initial_entries(directory, after, limit).peekable();
        let mut page = Vec::with_capacity(limit);
        for (name, child) in changes.range::<Name, _>((start, Bound::Unbounded)) {
            let preceding = std::iter::from_fn(|| initial.next_if(|entry| entry.name < *name));
            page.extend(preceding.take(limit - page.len()));
            if page.len() == limit {
                return page;
            }
            initial.next_if(|entry| entry.name == *name);
            page.extend(child.map(|child| DirectoryEntry { name: name.clone(), child }));
        }
        page.extend(initial.take(limit - page.len()));
        page
    }

    fn iterate_initial_entries(
        &self,
        directory: InodeId,
        after: Option<&Name>,
        chunk_size: usize,
    ) -> impl Iterator<Item = DirectoryEntry> {
        let mut cursor = Some(after.cloned());
        let chunks = std::iter::from_fn(move || {
            let chunk = self.initial.list_entries(directory, cursor.take()?.as_ref(), chunk_size);
            cursor = chunk.get(chunk_size - 1).map(|last| Some(last.name.clone()));
            Some(chunk)
        });
        chunks.flatten()
    }

    pub fn apply_effect(&mut self, effect: Effect) {
        match effect {
            Effect::SetEntry { parent, name, child } => {
                let entries = self.entries.entry(parent).or_default();
                let object = Object::from_entry(parent, &name);
                if child.is_some() || self.initial.get_entry(parent, &name).is_some() {
                    entries.insert(name, child);
                    self.entries_by_hash.insert(object, child);
                } else {
                    entries.remove(&name);
                    self.entries_by_hash.remove(&object);
                }
                if entries.is_empty() {
                    self.entries.remove(&parent);
                }
            }
            Effect::SetInode { id, inode } => {
                self.inode_count += u64::from(inode.is_some());
                let previous = if inode.is_some() || self.initial.get_inode(id).is_some() {
                    self.inodes.insert(id, inode)
                } else {
                    self.inodes.remove(&id)
                };
                let previous = previous.unwrap_or_else(|| self.initial.get_inode(id));
                self.inode_count -= u64::from(previous.is_some());
            }
            Effect::UpdateContents { directory, time, size_change, link_change } => {
                let slot = self.inodes.entry(directory);
                // The directory is absent only after a conflict, which the caller reports.
                if let Some(inode) = slot.or_insert_with(|| self.initial.get_inode(directory)) {
                    let attributes = &mut inode.attributes;
                    attributes.size = attributes.size.wrapping_add_signed(size_change);
                    attributes.link_count = attributes.link_count.wrapping_add_signed(link_change);
                    if time >= attributes.ctime {
                        (attributes.mtime, attributes.ctime) = (time, time);
                    }
                }
            }
            Effect::SetParent { directory, parent: None }
                if self.initial.get_parent(directory).is_none() =>
            {
                self.parents.remove(&directory);
            }
            Effect::SetParent { directory, parent } => {
                self.parents.insert(directory, parent);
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
