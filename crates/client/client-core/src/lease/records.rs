//! The leased records of one shard. A cached read runs the leader's code on them.

use std::collections::BTreeMap;
use std::ops::Bound;

use flushline_namespace::View;
use flushline_namespace::value::{MalformedRecord, encode_child};
use flushline_protocol::{
    Child, EntryRef, InodeId, LeaseObject, LeaseRecord, LockMode, Name, Object, PackedEntries,
    codec,
};
use rustc_hash::FxHashMap;

use super::suspensions::Suspensions;

#[derive(Default)]
pub(super) struct Records(FxHashMap<InodeId, InodeRecords>);

#[derive(Default)]
struct InodeRecords {
    /// The stored form. Of a directory, the parts that belong to its contents are current only with those.
    value: Option<Box<[u8]>>,
    has_existence: bool,
    directory: Option<Box<DirectoryRecords>>,
}

#[derive(Default)]
struct DirectoryRecords {
    parent: Option<InodeId>,
    /// Present only together with the inode's value.
    contents: Option<Contents>,
    /// The names that have a lease of their own.
    entries: FxHashMap<Name, Child>,
}

#[derive(Default)]
struct Contents {
    /// It has `None` for an absent name only beyond `listed`.
    names: BTreeMap<Name, Option<Child>>,
    listed: ListedRange,
}

/// The start of a directory, of which the cache has every name.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord)]
enum ListedRange {
    #[default]
    Empty,
    Through(Name),
    All,
}

impl ListedRange {
    fn contains(&self, name: &Name) -> bool {
        match self {
            Self::Empty => false,
            Self::Through(last) => name <= last,
            Self::All => true,
        }
    }
}

impl Contents {
    fn find_name(&self, name: &Name) -> Option<Option<Child>> {
        self.names.get(name).copied().or_else(|| self.listed.contains(name).then_some(None))
    }

    fn set_name(&mut self, name: Name, child: Option<Child>) {
        if child.is_none() && self.listed.contains(&name) {
            self.names.remove(&name);
        } else {
            self.names.insert(name, child);
        }
    }

    fn add_page(&mut self, after: Option<&Name>, entries: &PackedEntries, is_last: bool) {
        let mut end = ListedRange::Empty;
        for entry in entries.iter() {
            let name = Name::from(entry.name);
            self.names.insert(name.clone(), Some(entry.child));
            end = ListedRange::Through(name);
        }
        if after.is_none_or(|after| self.listed.contains(after)) {
            let end = if is_last { ListedRange::All } else { end };
            self.listed = std::mem::take(&mut self.listed).max(end);
        }
    }

    /// Returns `None` if the page extends beyond the listed range.
    fn list_page(&self, after: Option<&Name>, limit: usize) -> Option<(PackedEntries, bool)> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        let mut entries = (self.names.range((start, Bound::Unbounded)))
            .take_while(|(name, _)| self.listed.contains(name))
            .filter_map(|(name, child)| Some(EntryRef { name: name.to_ref(), child: (*child)? }));
        let page = PackedEntries::from_iter(entries.by_ref().take(limit));
        let is_last = entries.next().is_none();
        (!is_last || self.listed == ListedRange::All).then_some((page, is_last))
    }
}

impl Records {
    pub fn has_inode(&self, id: InodeId) -> bool {
        self.0.get(&id).is_some_and(|inode| inode.value.is_some())
    }

    pub fn has_existence(&self, id: InodeId) -> bool {
        self.0.get(&id).is_some_and(|inode| inode.has_existence)
    }

    pub fn has_listing(&self, directory: InodeId) -> bool {
        self.get_contents(directory).is_some_and(|contents| contents.listed != ListedRange::Empty)
    }

    pub fn has_object(&self, object: &LeaseObject) -> bool {
        match *object {
            LeaseObject::Inode(id) => self.has_inode(id),
            LeaseObject::Contents(id) => self.get_contents(id).is_some(),
            LeaseObject::Entry(id, ref name) => self.get_entry(id, name).is_some(),
            LeaseObject::Parent(id) => self.get_parent(id).is_some(),
            LeaseObject::Existence(id) => self.has_existence(id),
        }
    }

    /// Returns what `name` last referred to, whatever is suspended.
    pub fn predict_child(&self, directory: InodeId, name: &Name) -> Option<Child> {
        self.get_entry(directory, name).or_else(|| self.get_contents(directory)?.find_name(name)?)
    }

    /// Adds those objects of `record` for which `accept_object` returns true. `leased_contents` collects the
    /// directories whose contents the records of one grant have brought. With `is_inode_suspended`, an own
    /// mutation may have changed the inode of `record`.
    pub fn add_record(
        &mut self,
        record: LeaseRecord,
        is_inode_suspended: bool,
        leased_contents: &mut Vec<InodeId>,
        mut accept_object: impl FnMut(LeaseObject) -> bool,
    ) {
        match record {
            LeaseRecord::Inode { id, value, with_contents, with_existence } => {
                if !accept_object(LeaseObject::Inode(id)) {
                    return;
                }
                let with_contents = with_contents && accept_object(LeaseObject::Contents(id));
                if is_inode_suspended && !with_contents {
                    self.remove_object(&LeaseObject::Contents(id));
                }
                // Without the contents, `value` may precede an own change of them.
                let keeps_value = !with_contents && self.get_contents(id).is_some();
                let inode = self.0.entry(id).or_default();
                if !keeps_value {
                    inode.value = Some(value[..].into());
                }
                if with_contents {
                    inode.directory.get_or_insert_default().contents.get_or_insert_default();
                    leased_contents.push(id);
                }
                inode.has_existence |= with_existence && accept_object(LeaseObject::Existence(id));
            }
            LeaseRecord::Parent { directory, parent } => {
                if accept_object(LeaseObject::Parent(directory)) {
                    self.get_or_insert_directory(directory).parent = Some(parent);
                }
            }
            LeaseRecord::Entry { directory, name, child } => {
                if accept_object(LeaseObject::Entry(directory, name.clone())) {
                    self.get_or_insert_directory(directory).entries.insert(name, child);
                }
            }
            LeaseRecord::Name { directory, name, child } => {
                if let Some(contents) = self.get_contents_mut(directory)
                    && leased_contents.contains(&directory)
                {
                    contents.set_name(name, child);
                }
            }
            LeaseRecord::Page { directory, after, entries, is_last } => {
                if let Some(contents) = self.get_contents_mut(directory)
                    && leased_contents.contains(&directory)
                {
                    contents.add_page(after.as_ref(), &entries, is_last);
                }
            }
        }
    }

    pub fn remove_object(&mut self, object: &LeaseObject) {
        let Some(inode) = self.0.get_mut(&object.inode()) else { return };
        match object {
            LeaseObject::Inode(_) => inode.value = None,
            LeaseObject::Existence(_) => inode.has_existence = false,
            _ => {}
        }
        if let Some(directory) = &mut inode.directory {
            match object {
                LeaseObject::Inode(_) | LeaseObject::Contents(_) => directory.contents = None,
                LeaseObject::Entry(_, name) => _ = directory.entries.remove(name),
                LeaseObject::Parent(_) => directory.parent = None,
                LeaseObject::Existence(_) => {}
            }
        }
        inode.directory.take_if(|directory| {
            directory.parent.is_none()
                && directory.contents.is_none()
                && directory.entries.is_empty()
        });
        if inode.value.is_none() && !inode.has_existence && inode.directory.is_none() {
            self.0.remove(&object.inode());
        }
    }

    fn get_directory(&self, id: InodeId) -> Option<&DirectoryRecords> {
        self.0.get(&id)?.directory.as_deref()
    }

    fn get_or_insert_directory(&mut self, id: InodeId) -> &mut DirectoryRecords {
        self.0.entry(id).or_default().directory.get_or_insert_default()
    }

    fn get_parent(&self, directory: InodeId) -> Option<InodeId> {
        self.get_directory(directory)?.parent
    }

    fn get_entry(&self, directory: InodeId, name: &Name) -> Option<Child> {
        self.get_directory(directory)?.entries.get(name).copied()
    }

    fn get_contents(&self, directory: InodeId) -> Option<&Contents> {
        self.get_directory(directory)?.contents.as_ref()
    }

    fn get_contents_mut(&mut self, directory: InodeId) -> Option<&mut Contents> {
        self.0.get_mut(&directory)?.directory.as_mut()?.contents.as_mut()
    }
}

/// The call observes something that has no lease.
pub(super) struct CacheMiss;

impl From<MalformedRecord> for CacheMiss {
    fn from(_: MalformedRecord) -> Self {
        Self
    }
}

pub(super) struct CacheView<'a> {
    pub records: &'a Records,
    pub suspensions: &'a Suspensions,
    /// Holds the latest value that had to be encoded.
    pub buffer: &'a mut Vec<u8>,
    /// Whether the call has locked contents that have no lease. Its result then does not count.
    pub lacks_contents: bool,
}

impl<'a> CacheView<'a> {
    fn get_contents(&self, directory: InodeId) -> Option<&'a Contents> {
        let is_suspended = self.suspensions.contains(|| LeaseObject::Contents(directory));
        self.records.get_contents(directory).filter(|_| !is_suspended)
    }
}

impl View for CacheView<'_> {
    type Interrupt = CacheMiss;

    fn lock_object(&mut self, object: Object, _: LockMode) {
        if let Object::Contents(directory) = object {
            self.lacks_contents |= self.get_contents(directory).is_none();
        }
    }

    fn read_object(&mut self, object: Object, mode: LockMode) -> Result<Option<&[u8]>, CacheMiss> {
        match object {
            Object::Inode(id) if !self.suspensions.contains(|| LeaseObject::Inode(id)) => {
                let value = self.records.0.get(&id).and_then(|inode| inode.value.as_deref());
                value.map(Some).ok_or(CacheMiss)
            }
            Object::Parent(id) if !self.suspensions.contains(|| LeaseObject::Parent(id)) => {
                self.buffer.clear();
                codec::encode_into(&self.records.get_parent(id).ok_or(CacheMiss)?, self.buffer);
                Ok(Some(self.buffer))
            }
            Object::Entry(parent, name) => self.read_entry(parent, &name, mode),
            _ => Err(CacheMiss),
        }
    }

    fn read_entry(
        &mut self,
        parent: InodeId,
        name: &Name,
        _: LockMode,
    ) -> Result<Option<&[u8]>, CacheMiss> {
        let find_entry = || {
            let is_suspended =
                self.suspensions.contains(|| LeaseObject::Entry(parent, name.clone()));
            self.records.get_entry(parent, name).filter(|_| !is_suspended).map(Some)
        };
        let listed = self.get_contents(parent).and_then(|contents| contents.find_name(name));
        let Some(child) = listed.or_else(find_entry).ok_or(CacheMiss)? else { return Ok(None) };
        self.buffer.clear();
        encode_child(parent, child, self.buffer);
        Ok(Some(self.buffer))
    }

    fn list_entries(
        &mut self,
        directory: InodeId,
        after: Option<&Name>,
        limit: usize,
    ) -> Result<(PackedEntries, bool), CacheMiss> {
        self.get_contents(directory)
            .and_then(|contents| contents.list_page(after, limit))
            .ok_or(CacheMiss)
    }
}
