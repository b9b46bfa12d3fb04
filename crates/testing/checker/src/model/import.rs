//! The operation that adds a batch of entries with given attributes.

use std::collections::BTreeMap;

use flushline_protocol::Errno::*;
use flushline_protocol::{
    Attributes, Child, DATA_BLOCK_BYTES, FileKind, ImportedEntry, ImportedInode, Inode, InodeId,
    LAYOUT_XATTR, MAX_FILE_BYTES, MAX_IMPORT_BYTES, MAX_IMPORT_ENTRIES, PROJECT_XATTR, ShardId,
    Success,
};
use rustc_hash::FxHashSet;

use super::acls::{apply_acl_value, check_xattr_size, count_copied_acl_bytes, is_acl_name};
use super::attributes::{check_xattr_name, count_xattr_bytes};
use super::data::start_truncation_count;
use super::entries::{add_link, check_symlink_target};
use super::evaluation::{Checked, Evaluation, reject_hidden_stripe, require_condition};
use super::projects::{count_project_bytes, get_project, set_project};
use super::{CallTime, Effect};

const BYTES_PER_HIDDEN_STRIPE: usize = 128;

fn count_variable_bytes(inode: &Inode) -> usize {
    let hidden_count = usize::from(inode.attributes.id.stripe_count()) - 1;
    count_xattr_bytes(inode)
        + count_copied_acl_bytes(inode)
        + inode.symlink_target.len()
        + hidden_count * BYTES_PER_HIDDEN_STRIPE
}

/// What the entries so far have read and changed.
#[derive(Default)]
struct Batch {
    counted_inodes: FxHashSet<InodeId>,
    variable_bytes: usize,
    has_single_entry: bool,
    created: BTreeMap<InodeId, Inode>,
    linked: BTreeMap<InodeId, Inode>,
    /// The entries and the subdirectories that each stripe gains.
    additions: BTreeMap<InodeId, (i64, i32)>,
}

impl Batch {
    fn count_inode(&mut self, inode: &Inode) -> Checked<()> {
        if self.counted_inodes.insert(inode.attributes.id) {
            let is_directory = inode.attributes.kind == FileKind::Directory;
            let import_count_bytes = if is_directory { inode.symlink_target.len() } else { 0 };
            self.variable_bytes +=
                count_variable_bytes(inode) - import_count_bytes - count_project_bytes(inode);
        }
        require_condition(self.has_single_entry || self.variable_bytes <= MAX_IMPORT_BYTES, E2BIG)
    }
}

fn check_arguments(shard: ShardId, entries: &[ImportedEntry]) -> Checked<()> {
    let mut names = FxHashSet::default();
    let are_names_valid = entries.iter().all(|ImportedEntry { parent, name, .. }| {
        parent.find_stripe(name).shard() == shard && names.insert((parent, name))
    });
    require_condition(
        (1..=MAX_IMPORT_ENTRIES).contains(&entries.len()) && are_names_valid,
        EINVAL,
    )?;
    let sizes = entries.iter().filter_map(|entry| entry.inode.as_new()).map(count_variable_bytes);
    require_condition(sizes.sum::<usize>() <= MAX_IMPORT_BYTES, E2BIG)
}

impl Evaluation<'_> {
    pub fn import(&mut self, shard: ShardId, entries: &[ImportedEntry]) -> Checked {
        check_arguments(shard, entries)?;
        let mut batch = Batch { has_single_entry: entries.len() == 1, ..Batch::default() };
        let (mut existing, mut directories) = (Vec::new(), Vec::new());
        for (index, ImportedEntry { parent, name, inode }) in (0..).zip(entries) {
            reject_hidden_stripe(*parent)?;
            let stripe = self.read_directory_stripe(parent.find_stripe(name), 0)?;
            require_condition(self.is_root() || self.caller.uid == stripe.uid, EPERM)?;
            batch.count_inode(&self.read_stripe(stripe.id)?)?;
            if let Some(child) = self.read_entry(*parent, name)? {
                existing.push((index, child));
                continue;
            }
            let child =
                Child { id: inode.id(), kind: self.add_inode(stripe.id, inode, &mut batch)? };
            let (entry_count, subdirectory_count) = batch.additions.entry(stripe.id).or_default();
            let effects = &mut self.footprint.effects;
            *entry_count += 1;
            effects.push(Effect::SetEntry {
                parent: stripe.id,
                name: name.clone(),
                child: Some(child),
            });
            if child.kind == FileKind::Directory {
                *subdirectory_count += 1;
                directories.push(child.id);
                effects.push(Effect::SetParent { directory: child.id, parent: Some(*parent) });
            }
        }
        batch.created.into_values().try_for_each(|inode| self.return_inode(inode).map(drop))?;
        batch.linked.into_values().try_for_each(|inode| self.touch_inode(inode).map(drop))?;
        let time = CallTime(self.time, self.version);
        for (directory, (size_change, link_change)) in batch.additions {
            self.footprint.effects.push(Effect::UpdateContents {
                directory,
                time,
                size_change,
                link_change,
                keeps_mtime: true,
            });
        }
        Ok(Success::Imported { existing, directories })
    }

    fn add_inode(
        &mut self,
        stripe: InodeId,
        inode: &ImportedInode,
        batch: &mut Batch,
    ) -> Checked<FileKind> {
        let id = inode.id();
        let Some(given) = inode.as_new() else {
            let inode = self.read_inode(id)?;
            batch.count_inode(&inode)?;
            let inode = batch.linked.entry(id).or_insert(inode);
            add_link(&mut inode.attributes)?;
            return self.check_project(stripe, get_project(inode)).map(|()| inode.attributes.kind);
        };
        let kind = given.attributes.kind;
        require_condition(kind == FileKind::Directory || id.shard() == stripe.shard(), EINVAL)?;
        require_condition(!batch.created.contains_key(&id), EINVAL)?;
        let mut inode = self.build_imported_inode(given)?;
        set_project(&mut inode, self.find_project(stripe)?);
        batch.count_inode(&inode)?;
        self.check_fresh(Child { id, kind })?;
        batch.created.insert(id, inode);
        Ok(kind)
    }

    fn build_imported_inode(&self, given: &Inode) -> Checked<Inode> {
        let Attributes { kind, mode, uid, gid, size, device, .. } = given.attributes;
        let is_owner = self.caller.uid == uid && self.is_root_or_member(gid);
        require_condition(self.is_root() || is_owner, EPERM)?;
        let mut inode = Inode::from(Attributes {
            mode: mode & 0o7777,
            link_count: 1,
            size: 0,
            device: 0,
            ctime: self.time,
            ..given.attributes
        });
        let attributes = &mut inode.attributes;
        match kind {
            FileKind::File => attributes.size = size,
            FileKind::Directory => attributes.link_count = 2,
            FileKind::Symlink => {
                check_symlink_target(&given.symlink_target)?;
                (attributes.mode, attributes.size) = (0o777, given.symlink_target.len() as u64);
                inode.symlink_target = given.symlink_target.clone();
            }
            FileKind::CharacterDevice | FileKind::BlockDevice => attributes.device = device,
            FileKind::Fifo | FileKind::Socket => {}
        }
        require_condition(attributes.size <= MAX_FILE_BYTES, EFBIG)?;
        for (name, value) in given.xattrs.iter().filter(|(name, _)| *name != PROJECT_XATTR) {
            check_xattr_name(name)?;
            if is_acl_name(name) {
                require_condition(kind != FileKind::Symlink, EOPNOTSUPP)?;
                apply_acl_value(&mut inode, name, value)?;
                continue;
            } else if name == LAYOUT_XATTR {
                require_condition(kind == FileKind::File, EPERM)?;
            } else {
                self.check_xattr_namespace(kind, name)?;
            }
            inode.xattrs.insert(name.clone(), value.clone());
        }
        check_xattr_size(&inode)?;
        let covers_size = kind == FileKind::File
            && u64::from(device) == size.div_ceil(DATA_BLOCK_BYTES).min(u32::MAX.into());
        if start_truncation_count(&mut inode) || covers_size {
            inode.attributes.device = device;
        }
        Ok(inode)
    }
}
