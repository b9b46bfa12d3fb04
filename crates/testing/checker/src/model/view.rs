//! What an evaluation can read: a shard's state, or an excerpt of it.

use std::borrow::Cow;
use std::cell::{Cell, RefCell};

use flushline_history::EntryVisitor;
use flushline_protocol::{Attributes, Child, HeldFileLock, InodeId, Name, RequestId, ShardId};

use super::{CompactInode, Effect, EntryKey, ShardState};

pub(crate) trait StateView {
    fn get_shard(&self) -> ShardId;
    fn get_inode(&self, id: InodeId) -> Option<CompactInode>;
    fn get_entry(&self, key: EntryKey) -> Option<Child>;
    fn get_parent(&self, directory: InodeId) -> Option<InodeId>;
    fn get_next_number(&self) -> u64;
    fn has_handle(&self, inode: InodeId, handle: RequestId) -> bool;

    fn get_attributes(&self, id: InodeId) -> Option<Attributes> {
        Some(*self.get_inode(id)?.get_attributes())
    }

    /// Like [`Self::get_attributes`], but what an update of the contents changes may be of a later state.
    fn get_permissions(&self, id: InodeId) -> Option<Attributes> {
        self.get_attributes(id)
    }

    fn get_project(&self, id: InodeId) -> Option<InodeId> {
        self.get_inode(id)?.get_project()
    }

    /// The views of transactions have none, because no vote depends on a lock.
    fn get_locks(&self, _inode: InodeId) -> &[HeldFileLock] {
        &[]
    }

    /// Only the views on which reads are evaluated count and list records.
    fn count_inodes(&self) -> Option<u64> {
        None
    }

    /// Like [`ShardState::visit_entries`].
    fn visit_entries(
        &self,
        _directory: InodeId,
        _after: Option<&Name>,
        _visit: EntryVisitor,
    ) -> Option<()> {
        None
    }

    /// Whether the record that `value` sets has that value already.
    fn has_value(&self, value: &Effect) -> bool {
        match *value {
            Effect::SetEntry { parent, ref name, child } => {
                self.get_entry(EntryKey::new(parent, name)) == child
            }
            Effect::SetInode { id, ref inode } => self.get_inode(id) == *inode,
            Effect::SetParent { directory, parent } => self.get_parent(directory) == parent,
            Effect::SetHandle { inode, handle, is_open } => {
                self.has_handle(inode, handle) == is_open
            }
            Effect::SetNextNumber { number, .. } => self.get_next_number() == number,
            Effect::UpdateContents { .. } | Effect::SetLocks { .. } => false,
        }
    }
}

impl StateView for ShardState {
    fn get_shard(&self) -> ShardId {
        self.shard
    }

    fn get_inode(&self, id: InodeId) -> Option<CompactInode> {
        self.get_compact_inode(id)
    }

    fn get_attributes(&self, id: InodeId) -> Option<Attributes> {
        self.get_attributes(id)
    }

    fn get_project(&self, id: InodeId) -> Option<InodeId> {
        self.has_projects.then(|| self.get_compact_inode(id)?.get_project())?
    }

    fn get_entry(&self, key: EntryKey) -> Option<Child> {
        self.find_child(key)
    }

    fn get_parent(&self, directory: InodeId) -> Option<InodeId> {
        self.get_parent(directory)
    }

    fn get_next_number(&self) -> u64 {
        self.next_number
    }

    fn has_handle(&self, inode: InodeId, handle: RequestId) -> bool {
        self.handles.contains(&(inode, handle))
    }

    fn get_locks(&self, inode: InodeId) -> &[HeldFileLock] {
        self.locks.get(&inode).map_or(&[], Vec::as_slice)
    }
}

const TYPICAL_VALUE_COUNT: usize = 3;

/// Some records of a shard, each as the effect that would set it to its value.
pub(crate) struct Excerpt<'a> {
    shard: ShardId,
    values: RefCell<Cow<'a, [Effect]>>,
    /// Supplies the records that `values` lacks, which are then added to it.
    source: Option<&'a dyn StateView>,
    has_miss: Cell<bool>,
}

impl<'a> Excerpt<'a> {
    pub fn from_values(shard: ShardId, values: &'a [Effect]) -> Self {
        Self { shard, values: RefCell::new(values.into()), source: None, has_miss: false.into() }
    }

    pub fn with_source(self, source: &'a dyn StateView) -> Self {
        Self { source: Some(source), ..self }
    }

    /// Whether a record was read that the initial `values` lack.
    pub fn has_miss(&self) -> bool {
        self.has_miss.get()
    }

    pub fn into_values(self) -> Vec<Effect> {
        self.values.into_inner().into_owned()
    }

    fn read_value<T: Default>(
        &self,
        extract_value: impl Fn(&Effect) -> Option<T>,
        read_source: impl FnOnce(&dyn StateView) -> Effect,
    ) -> T {
        let mut values = self.values.borrow_mut();
        let known = values.iter().find_map(&extract_value);
        self.has_miss.set(self.has_miss.get() || known.is_none());
        let value = known.or_else(|| {
            let value = read_source(self.source?);
            if values.is_empty() {
                *values = Vec::with_capacity(TYPICAL_VALUE_COUNT).into();
            }
            values.to_mut().push(value);
            extract_value(values.last()?)
        });
        value.unwrap_or_default()
    }
}

impl StateView for Excerpt<'_> {
    fn get_shard(&self) -> ShardId {
        self.shard
    }

    fn get_inode(&self, id: InodeId) -> Option<CompactInode> {
        self.read_value(
            |value| match value {
                Effect::SetInode { id: key, inode } if *key == id => Some(inode.clone()),
                _ => None,
            },
            |source| Effect::SetInode { id, inode: source.get_inode(id) },
        )
    }

    fn get_entry(&self, key: EntryKey) -> Option<Child> {
        self.read_value(
            |value| match value {
                Effect::SetEntry { parent, name, child }
                    if (*parent, name) == (key.parent, key.name) =>
                {
                    Some(*child)
                }
                _ => None,
            },
            |source| Effect::SetEntry {
                parent: key.parent,
                name: key.name.clone(),
                child: source.get_entry(key),
            },
        )
    }

    fn get_parent(&self, directory: InodeId) -> Option<InodeId> {
        self.read_value(
            |value| match *value {
                Effect::SetParent { directory: key, parent } if key == directory => Some(parent),
                _ => None,
            },
            |source| Effect::SetParent { directory, parent: source.get_parent(directory) },
        )
    }

    fn get_next_number(&self) -> u64 {
        self.read_value(
            |value| match *value {
                Effect::SetNextNumber { number, .. } => Some(number),
                _ => None,
            },
            |source| Effect::SetNextNumber { shard: self.shard, number: source.get_next_number() },
        )
    }

    fn has_handle(&self, inode: InodeId, handle: RequestId) -> bool {
        let key = (inode, handle);
        self.read_value(
            |value| match *value {
                Effect::SetHandle { inode, handle, is_open } if (inode, handle) == key => {
                    Some(is_open)
                }
                _ => None,
            },
            |source| Effect::SetHandle { inode, handle, is_open: source.has_handle(inode, handle) },
        )
    }
}
