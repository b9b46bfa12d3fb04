//! The import operation: many entries with given attributes in one atomic step.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use flushline_faults::Mutant;
use flushline_protocol::LockMode::{Exclusive, Shared, Update};
use flushline_protocol::{
    Attributes, Child, Effect, Errno, FileKind, FileTime, ImportedEntry, ImportedInode, Inode,
    InodeId, LAYOUT_XATTR, MAX_FILE_BYTES, MAX_IMPORT_BYTES, MAX_IMPORT_ENTRIES, Object,
    PROJECT_XATTR, ShardId, Success,
};

use crate::acl_changes::check_xattr_capacity;
use crate::context::{Context, StepResult, View, check_directory};
use crate::entries::{add_link, check_target};
use crate::overflow::count_stored_xattr_bytes;
use crate::permissions::require;
use crate::projects::{get_project, set_project};
use crate::stripes::{advance_ctime, count_import};
use crate::value::decode_child;

/// What an import has collected from its entries so far.
#[derive(Default)]
struct Batch {
    /// By the stripe of a parent.
    additions: BTreeMap<InodeId, Additions>,
    linked_inodes: BTreeMap<InodeId, Inode>,
    new_ids: Vec<InodeId>,
    counted_ids: BTreeSet<InodeId>,
    variable_bytes: usize,
    /// A single entry cannot be split, and needs no more space than a mkdir that inherits the largest ACLs.
    has_single_entry: bool,
}

#[derive(Default)]
struct Additions {
    entry_count: u32,
    subdirectory_count: u32,
    project: Option<InodeId>,
}

impl Batch {
    fn add_variable_bytes(&mut self, inode: &Inode) -> Result<(), Errno> {
        if self.counted_ids.insert(inode.attributes.id)
            || Mutant::ImportCountsInodeTwice.is_active()
        {
            self.variable_bytes += inode.count_variable_bytes();
            self.variable_bytes += count_stored_xattr_bytes(inode);
            self.variable_bytes -= inode.count_xattr_bytes();
            if inode.attributes.kind == FileKind::Directory {
                // This is the import count of a stripe.
                self.variable_bytes -= inode.symlink_target.len();
            }
        }
        require(self.has_single_entry || self.variable_bytes <= MAX_IMPORT_BYTES, Errno::E2BIG)
    }
}

impl<V: View> Context<'_, V> {
    pub fn execute_import(
        &mut self,
        shard: ShardId,
        entries: &[ImportedEntry],
    ) -> StepResult<Success, V> {
        check_entry_keys(shard, entries)?;
        let mut batch = Batch { has_single_entry: entries.len() == 1, ..Batch::default() };
        let (mut existing, mut directories) = (Vec::new(), Vec::new());
        for (index, entry @ ImportedEntry { parent, name, inode }) in (0..).zip(entries) {
            let stripe = parent.find_stripe(name);
            require(parent.stripe_index() == 0, Errno::ENOENT)?;
            self.check_import_parent(&mut batch, stripe)?;
            if let Some(value) = self.read_object(Object::Entry(stripe, name.clone()), Exclusive)? {
                existing.push((index, decode_child(stripe, value)?));
                continue;
            }
            let project = batch.additions[&stripe].project;
            let child = match inode {
                ImportedInode::New(inode) => {
                    self.import_inode(&mut batch, entry, inode, project)?
                }
                ImportedInode::Link(id) => self.import_link(&mut batch, *id, project)?,
            };
            let additions = batch.additions.entry(stripe).or_default();
            additions.entry_count += 1;
            if child.kind == FileKind::Directory {
                additions.subdirectory_count += 1;
                directories.push(child.id);
            }
            self.effects.push(Effect::SetEntry {
                parent: stripe,
                name: name.clone(),
                child: Some(child),
            });
        }
        for inode in batch.linked_inodes.into_values() {
            self.touch_inode(inode.into());
        }
        for (directory, Additions { entry_count, subdirectory_count, .. }) in batch.additions {
            if entry_count > 0 {
                self.view.lock_object(Object::Contents(directory), Update);
                let time = self.time;
                self.effects.push(Effect::AddEntries {
                    directory,
                    time,
                    entry_count,
                    subdirectory_count,
                });
            }
        }
        Ok(Success::Imported { existing, directories })
    }

    /// Only the owner may choose a directory's mtime, and the owner could also make it writable.
    fn check_import_parent(&mut self, batch: &mut Batch, stripe: InodeId) -> StepResult<(), V> {
        let Entry::Vacant(additions) = batch.additions.entry(stripe) else { return Ok(()) };
        let mut directory = self.read_stored_inode(stripe, Shared)?.ok_or(Errno::ENOENT)?;
        additions.insert(Additions { project: get_project(&directory), ..Additions::default() });
        // The client sizes its batches without knowing of projects.
        directory.xattrs.remove(PROJECT_XATTR);
        check_directory(directory.attributes.into(), directory.attributes.link_count)?;
        require(self.caller.is_owner_or_root(&directory.attributes), Errno::EPERM)?;
        Ok(batch.add_variable_bytes(&directory)?)
    }

    fn import_inode(
        &mut self,
        batch: &mut Batch,
        entry: &ImportedEntry,
        given: &Inode,
        project: Option<InodeId>,
    ) -> StepResult<Child, V> {
        let Attributes { id, kind, .. } = given.attributes;
        let is_local = id.shard() == entry.parent.find_stripe(&entry.name).shard();
        require(is_local || kind == FileKind::Directory, Errno::EINVAL)?;
        require(!batch.new_ids.contains(&id), Errno::EINVAL)?;
        batch.new_ids.push(id);
        let mut inode = self.build_imported_inode(given)?;
        batch.add_variable_bytes(&inode)?;
        set_project(&mut inode, project);
        self.check_fresh(Child { id, kind })?;
        if kind == FileKind::Directory {
            self.write_parent(id, Some(entry.parent));
            self.create_stripes(&inode);
        }
        self.create_inode(inode);
        Ok(Child { id, kind })
    }

    fn build_imported_inode(&self, given: &Inode) -> Result<Inode, Errno> {
        let Attributes { id, kind, mode, uid, gid, size, device, atime, mtime, .. } =
            given.attributes;
        let is_own = self.caller.is_owner_or_root(&given.attributes);
        require(is_own && self.caller.is_member_or_root(gid), Errno::EPERM)?;
        let mut inode = self.build_inode(id, kind, mode);
        let attributes = &mut inode.attributes;
        *attributes = Attributes { uid, gid, atime, mtime, ..*attributes };
        match kind {
            FileKind::File => {
                require(size <= MAX_FILE_BYTES, Errno::EFBIG)?;
                attributes.size = size;
                if given.xattrs.contains_key(LAYOUT_XATTR)
                    || device == flushline_protocol::to_block_count(size)
                {
                    attributes.device = device;
                }
            }
            FileKind::Symlink => {
                check_target(&given.symlink_target)?;
                (attributes.mode, attributes.size) = (0o777, given.symlink_target.len() as u64);
                inode.symlink_target = given.symlink_target.clone();
            }
            FileKind::CharacterDevice | FileKind::BlockDevice => attributes.device = device,
            FileKind::Directory | FileKind::Fifo | FileKind::Socket => {}
        }
        for (name, value) in &given.xattrs {
            self.add_new_xattr(&mut inode, name, value)?;
        }
        check_xattr_capacity(&inode)?;
        Ok(inode)
    }

    fn import_link(
        &mut self,
        batch: &mut Batch,
        id: InodeId,
        project: Option<InodeId>,
    ) -> StepResult<Child, V> {
        let mut inode = match batch.linked_inodes.remove(&id) {
            Some(_) if Mutant::ImportCountsOneLink.is_active() => self.read_inode(id, Exclusive)?,
            Some(inode) => inode,
            None => {
                let mut inode = self.read_inode(id, Exclusive)?;
                let own_project = inode.xattrs.remove_entry(PROJECT_XATTR);
                batch.add_variable_bytes(&inode)?;
                inode.xattrs.extend(own_project);
                inode
            }
        };
        let child = add_link(&mut inode)?;
        require(get_project(&inode) == project, Errno::EXDEV)?;
        batch.linked_inodes.insert(id, inode);
        Ok(child)
    }
}

fn check_entry_keys(shard: ShardId, entries: &[ImportedEntry]) -> Result<(), Errno> {
    require((1..=MAX_IMPORT_ENTRIES).contains(&entries.len()), Errno::EINVAL)?;
    let mut keys = Vec::from_iter(entries.iter().map(|entry| (entry.parent, &entry.name)));
    keys.sort_unstable();
    let is_local = keys.iter().all(|(parent, name)| parent.find_stripe(name).shard() == shard);
    require(is_local && keys.windows(2).all(|pair| pair[0] != pair[1]), Errno::EINVAL)?;
    // A prepare stores the whole call, with its skipped entries and ignored fields.
    let inodes = entries.iter().filter_map(|entry| entry.inode.as_new());
    require(
        inodes.map(Inode::count_variable_bytes).sum::<usize>() <= MAX_IMPORT_BYTES,
        Errno::E2BIG,
    )
}

/// Lists the objects outside `shard` that the new directories among `entries` need.
pub fn list_remote_objects(shard: ShardId, entries: &[ImportedEntry]) -> Vec<Object> {
    let mut objects = Vec::new();
    for id in entries.iter().filter_map(|entry| Some(entry.inode.as_new()?.attributes.id)) {
        objects.push(Object::NextNumber(id.shard()));
        objects.extend(id.iter_stripes().map(Object::Inode));
    }
    objects.retain(|object| object.shard() != shard);
    objects.sort_unstable();
    objects.dedup();
    objects
}

/// Applies an [`Effect::AddEntries`] to the `inode` of its directory.
pub fn add_entries(inode: &mut Inode, time: FileTime, entry_count: u32, subdirectory_count: u32) {
    count_import(inode);
    let directory = &mut inode.attributes;
    directory.size = directory.size.saturating_add(entry_count.into());
    directory.link_count = directory.link_count.saturating_add(subdirectory_count);
    advance_ctime(directory, time);
    if Mutant::ImportChangesMtime.is_active() {
        directory.mtime = directory.ctime;
    }
}
