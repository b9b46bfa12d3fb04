//! Setattr.

use flushline_protocol::{
    AttributeChanges, Attributes, CAPABILITY_XATTR, Errno, FileKind, FileTime, Inode, InodeId,
    LockMode, MAX_FILE_BYTES, Object, Operation, Success, TimeChange,
};

use crate::acl_changes::change_mode;
use crate::context::{Context, StepResult, View};
use crate::data::truncate_file;
use crate::permissions::{Caller, GROUP_EXECUTE, MODE_MASK, SETGID, SETUID, WRITE, require};

impl<V: View> Context<'_, V> {
    pub fn execute_setattr(
        &mut self,
        id: InodeId,
        changes: &AttributeChanges,
    ) -> StepResult<Success, V> {
        let is_time_change = id.is_striped() && changes.sets_only_times();
        let mut whole = if is_time_change {
            self.view.lock_object(Object::Inode(id), LockMode::Exclusive);
            self.read_whole_inode(id, LockMode::Shared)?
        } else {
            self.read_whole_inode(id, LockMode::Exclusive)?
        };
        check_changes(self.caller, &whole.inode, changes)?;
        apply_changes(self.caller, &mut whole.inode, changes, self.time);
        if changes.mode.is_some() && whole.inode.attributes.has_acl() {
            self.rewrite_overflow(&whole.inode)?;
        }
        let attributes =
            if is_time_change { self.touch_first_stripe(whole) } else { self.touch_inode(whole) };
        Ok(Success::Attributes(attributes))
    }

    /// These calls trust their sender to have the file open for writing, which a node with root squash could
    /// abuse on root's files. As with NFS, the owner needs no permission.
    #[cold]
    pub fn check_squashed_writer(&mut self, operation: &Operation) -> StepResult<(), V> {
        if let Operation::Ftruncate { inode, .. }
        | Operation::ReportSize { inode, .. }
        | Operation::RemoveCapability { inode, is_open: true, .. } = *operation
        {
            let inode = self.read_inode(inode, LockMode::Exclusive)?;
            if !self.caller.is_owner_or_root(&inode.attributes) {
                self.caller.check_inode_access(&inode, WRITE)?;
            }
        }
        Ok(())
    }

    pub fn execute_ftruncate(&mut self, id: InodeId, size: u64) -> StepResult<Success, V> {
        let mut inode = self.read_inode(id, LockMode::Exclusive)?;
        check_size(&inode.attributes, size)?;
        let changes = AttributeChanges { size: Some(size), ..AttributeChanges::default() };
        apply_changes(self.caller, &mut inode, &changes, self.time);
        Ok(Success::Attributes(self.touch_inode(inode.into())))
    }

    pub fn execute_remove_capability(
        &mut self,
        id: InodeId,
        changes: &AttributeChanges,
        is_open: bool,
        is_chown: bool,
    ) -> StepResult<Success, V> {
        let mut inode = self.read_inode(id, LockMode::Exclusive)?;
        let (caller, attributes) = (self.caller, &inode.attributes);
        require(attributes.kind != FileKind::Directory, Errno::EISDIR)?;
        if let Some(size) = changes.size {
            check_size(attributes, size)?;
        } else if !caller.is_owner_or_root(attributes) {
            require(caller.check_inode_access(&inode, WRITE).is_ok(), Errno::EPERM)?;
        }
        let size = changes.size.filter(|_| !is_open);
        check_changes(caller, &inode, &AttributeChanges { size, ..*changes })?;
        if is_chown && clear_set_id_bits(attributes.mode) != attributes.mode {
            require(caller.is_owner_or_root(attributes), Errno::EPERM)?;
            inode.attributes.mode = clear_set_id_bits(attributes.mode);
        }
        apply_changes(caller, &mut inode, changes, self.time);
        self.change_xattr(&mut inode, CAPABILITY_XATTR, None)?;
        if changes.mode.is_some() && inode.attributes.has_acl() {
            self.rewrite_overflow(&inode)?;
        }
        Ok(Success::Attributes(self.touch_inode(inode.into())))
    }
}

pub fn check_size(attributes: &Attributes, size: u64) -> Result<(), Errno> {
    require(attributes.kind != FileKind::Directory, Errno::EISDIR)?;
    require(attributes.kind == FileKind::File, Errno::EINVAL)?;
    require(size <= MAX_FILE_BYTES, Errno::EFBIG)
}

fn check_changes(caller: Caller, inode: &Inode, changes: &AttributeChanges) -> Result<(), Errno> {
    let attributes = &inode.attributes;
    let is_owner = caller.is_owner_or_root(attributes);
    if let Some(size) = changes.size {
        check_size(attributes, size)?;
        caller.check_inode_access(inode, WRITE)?;
    }
    if let Some(uid) = changes.uid {
        require(caller.is_root() || (is_owner && uid == attributes.uid), Errno::EPERM)?;
    }
    if let Some(gid) = changes.gid {
        require(
            is_owner && (gid == attributes.gid || caller.is_member_or_root(gid)),
            Errno::EPERM,
        )?;
    }
    if changes.mode.is_some() {
        require(is_owner, Errno::EPERM)?;
        require(attributes.kind != FileKind::Symlink, Errno::EOPNOTSUPP)?;
    }
    match (changes.atime, changes.mtime) {
        _ if is_owner => Ok(()),
        (None, None) => Ok(()),
        (Some(TimeChange::To(_)), _) | (_, Some(TimeChange::To(_))) => Err(Errno::EPERM),
        _ => caller.check_inode_access(inode, WRITE),
    }
}

/// Without `GROUP_EXECUTE`, setgid grants nothing and stays.
fn clear_set_id_bits(mode: u16) -> u16 {
    mode & !(SETUID | if mode & GROUP_EXECUTE != 0 { SETGID } else { 0 })
}

fn apply_changes(caller: Caller, inode: &mut Inode, changes: &AttributeChanges, now: FileTime) {
    let attributes = &mut inode.attributes;
    let is_chown =
        (changes.uid.is_some() || changes.gid.is_some()) && attributes.kind != FileKind::Directory;
    if is_chown || (changes.size.is_some() && !caller.is_root()) {
        attributes.mode = clear_set_id_bits(attributes.mode);
    }
    attributes.uid = changes.uid.unwrap_or(attributes.uid);
    attributes.gid = changes.gid.unwrap_or(attributes.gid);
    if let Some(size) = changes.size {
        attributes.mtime = now;
        truncate_file(inode, size);
    }
    if let Some(mode) = changes.mode {
        let is_member = caller.is_member_or_root(inode.attributes.gid);
        change_mode(inode, mode & if is_member { MODE_MASK } else { MODE_MASK & !SETGID });
    }
    let attributes = &mut inode.attributes;
    let resolve_time = |change| match change {
        TimeChange::Now => now,
        TimeChange::To(time) => time,
    };
    attributes.atime = changes.atime.map_or(attributes.atime, resolve_time);
    attributes.mtime = changes.mtime.map_or(attributes.mtime, resolve_time);
}
