//! Chooses the objects of a grant, and encodes their records. It changes nothing.

use bytes::Bytes;
use flushline_lease::{LeaseTable, ListingKey};
use flushline_namespace::key::Key;
use flushline_namespace::value::{decode_attributes, decode_child};
use flushline_protocol::{
    Child, FileKind, FileTime, HolderId, InodeId, LEASE_DURATION, LeaseObject, LeaseRecord, Lock,
    LockMode, Lsn, Name, Object, ShardId, codec,
};
use flushline_store::Store;

use crate::leader::executed_records::list_entries;
use crate::leader::locks::LockDuration::Instant;
use crate::leader::locks::{LockSet, LockTable};
use crate::leader::wait::{TaskId, TaskResult};

/// A listing gets no further inode once the records of its inodes have this size.
const MAX_LISTED_INODE_BYTES: usize = 128 << 10;

/// The optional parts of an inode's lease.
#[derive(Clone, Copy, Default)]
pub struct InodeOptions {
    pub with_existence: bool,
    pub with_parent: bool,
    /// The holder has just changed the inode, so its age says nothing about other writers.
    pub is_own_change: bool,
}

/// What a grant has of a leased inode.
#[derive(Clone, Copy)]
pub struct LeasedInode {
    pub with_contents: bool,
    pub size: u64,
}

/// The encoded records of a grant, with their objects.
#[derive(Default)]
pub struct GrantParts {
    pub bytes: Vec<u8>,
    pub objects: Vec<LeaseObject>,
    /// The last unsaved entry that wrote one of the values.
    pub lsn: Lsn,
    /// Whether another holder would have been refused one of `objects`.
    pub is_private: bool,
}

pub struct GrantBuilder<'a> {
    pub shard: ShardId,
    pub store: &'a mut Store,
    pub table: &'a LeaseTable,
    pub locks: &'a LockTable,
    pub holder: HolderId,
    /// The holder's wall clock, which gives the age of a ctime.
    pub time: FileTime,
    pub parts: GrantParts,
}

impl GrantBuilder<'_> {
    /// Whether no transaction has locked `object`, and no change has waited for it lately.
    fn is_available(&self, object: &LeaseObject) -> bool {
        let is_locked = || {
            let object = match object.clone() {
                LeaseObject::Inode(id) | LeaseObject::Existence(id) => Object::Inode(id),
                LeaseObject::Contents(id) => Object::Contents(id),
                LeaseObject::Entry(directory, name) => Object::Entry(directory, name),
                LeaseObject::Parent(id) => Object::Parent(id),
            };
            let locks = [Lock { object, mode: LockMode::Shared }];
            self.locks.find_blocker(TaskId::MAX, LockSet::new(&locks), Instant).is_some()
        };
        object.shard() == self.shard
            && !self.table.is_in_backoff(object)
            && (self.locks.object_count() == 0 || !is_locked())
            && (!self.table.is_full() || self.table.has_lease(self.holder, object))
    }

    /// Whether `object`, which last changed at `ctime`, will probably not be recalled soon.
    fn is_stable(&mut self, object: &LeaseObject, ctime: FileTime) -> bool {
        if u128::from(self.time.0.abs_diff(ctime.0)) >= LEASE_DURATION.as_nanos() {
            return true;
        }
        let is_own = self.table.has_lease(self.holder, object)
            || matches!(*object, LeaseObject::Contents(id) if self.table.is_sole_writer(self.holder, id));
        self.parts.is_private |= is_own;
        is_own
    }

    fn push_record(&mut self, record: &LeaseRecord) {
        codec::encode_into(record, &mut self.parts.bytes);
    }

    /// Returns `None` if the inode gets no lease.
    pub fn add_inode(
        &mut self,
        id: InodeId,
        options: InodeOptions,
    ) -> TaskResult<Option<LeasedInode>> {
        let [inode, contents, existence] =
            [LeaseObject::Inode(id), LeaseObject::Contents(id), LeaseObject::Existence(id)];
        if !self.is_available(&inode) {
            return Ok(None);
        }
        let version = self.store.get_executed(&Key::for_inode(id))?;
        let (lsn, Some(value)) = (version.lsn, version.value.map(Bytes::copy_from_slice)) else {
            return Ok(None);
        };
        let attributes = decode_attributes(id, &value)?;
        let is_directory = attributes.kind == FileKind::Directory;
        if attributes.link_count == 0
            || !(is_directory || options.is_own_change || self.is_stable(&inode, attributes.ctime))
        {
            return Ok(None);
        }
        let is_stripe = id.to_directory().is_striped();
        let with_contents = is_directory
            && !is_stripe
            && self.is_available(&contents)
            && self.is_stable(&contents, attributes.ctime);
        let with_existence =
            options.with_existence && id.stripe_index() == 0 && self.is_available(&existence);
        self.push_record(&LeaseRecord::Inode { id, value, with_contents, with_existence });
        self.parts.lsn = self.parts.lsn.max(lsn);
        self.parts.objects.push(inode);
        self.parts.objects.extend(with_contents.then_some(contents));
        self.parts.objects.extend(with_existence.then_some(existence));
        if is_directory && options.with_parent && id.stripe_index() == 0 {
            self.add_parent(id)?;
        }
        Ok(Some(LeasedInode { with_contents, size: attributes.size }))
    }

    fn add_parent(&mut self, directory: InodeId) -> TaskResult {
        let object = LeaseObject::Parent(directory);
        if self.is_available(&object) {
            let version = self.store.get_executed(&Key::for_parent(directory))?;
            if let Some(parent) = version.value.map(codec::decode).transpose()? {
                self.parts.lsn = self.parts.lsn.max(version.lsn);
                self.push_record(&LeaseRecord::Parent { directory, parent });
                self.parts.objects.push(object);
            }
        }
        Ok(())
    }

    pub fn read_child(
        &mut self,
        directory: InodeId,
        name: &Name,
    ) -> TaskResult<(Option<Child>, Lsn)> {
        let version = self.store.get_executed(&Key::for_entry(directory, name))?;
        Ok((version.value.map(|value| decode_child(directory, value)).transpose()?, version.lsn))
    }

    /// Adds `name` under the contents of `directory`, or without those as an entry if a path can go on
    /// from it. Returns its child.
    pub fn add_name(
        &mut self,
        directory: InodeId,
        name: &Name,
        has_contents: bool,
    ) -> TaskResult<Option<Child>> {
        let (child, lsn) = self.read_child(directory, name)?;
        let (name, entry) = (name.clone(), LeaseObject::Entry(directory, name.clone()));
        if has_contents {
            self.push_record(&LeaseRecord::Name { directory, name, child });
        } else if let Some(child @ Child { kind: FileKind::Directory | FileKind::Symlink, .. }) =
            child
            && self.is_available(&entry)
        {
            self.push_record(&LeaseRecord::Entry { directory, name, child });
            self.parts.lsn = self.parts.lsn.max(lsn);
            self.parts.objects.push(entry);
        }
        Ok(child)
    }

    /// Adds the absence of all names under the contents of a new `directory`.
    pub fn add_empty_page(&mut self, directory: InodeId) {
        let entries = Default::default();
        self.push_record(&LeaseRecord::Page { directory, after: None, entries, is_last: true });
    }

    /// Adds a page under the contents of its directory, and the inodes of its entries. Returns the ids
    /// of the leased ones. It starts the disk reads of all inodes before it waits for one.
    pub fn add_page(&mut self, key: &ListingKey) -> TaskResult<Vec<InodeId>> {
        let ListingKey { directory, ref after, limit, with_existence } = *key;
        let (entries, next_name) =
            list_entries(self.store, directory, after.as_ref(), limit as usize)?;
        let children = Vec::from_iter(entries.iter().map(|entry| entry.child));
        let (after, is_last) = (after.clone(), next_name.is_none());
        self.push_record(&LeaseRecord::Page { directory, after, entries, is_last });
        let max_bytes = self.parts.bytes.len() + MAX_LISTED_INODE_BYTES;
        let (mut ids, mut first_stop) = (Vec::new(), None);
        for child in children {
            if self.parts.bytes.len() >= max_bytes {
                break;
            }
            let with_existence = with_existence && child.kind == FileKind::File;
            let options = InodeOptions { with_existence, with_parent: true, is_own_change: false };
            match self.add_inode(child.id, options) {
                Ok(leased) => ids.extend(leased.map(|_| child.id)),
                Err(stop) => _ = first_stop.get_or_insert(stop),
            }
        }
        first_stop.map_or(Ok(ids), Err)
    }
}
