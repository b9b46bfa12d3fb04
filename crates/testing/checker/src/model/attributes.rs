//! Setattr and extended attributes.

use bytes::Bytes;
use flushline_protocol::Errno::*;
use flushline_protocol::{
    AttributeChanges, Attributes, CAPABILITY_XATTR, FileKind, Inode, InodeId, LAYOUT_XATTR,
    MAX_FILE_BYTES, MAX_XATTR_BYTES, MAX_XATTR_NAME_BYTES, PROJECT_XATTR, Success, TimeChange,
    XattrMode,
};

use super::acls::{is_acl_name, update_class_entries};
use super::data::count_truncation;
use super::evaluation::{
    Checked, Evaluation, READ, SETGID, SETUID, STICKY, WRITE, require_condition,
};
use crate::request::HistoryVersion;

const GROUP_EXECUTE: u16 = 0o010;
const USER_PREFIX: &[u8] = b"user.";
const TRUSTED_PREFIX: &[u8] = b"trusted.";
const SECURITY_PREFIX: &[u8] = b"security.";

pub(super) fn check_xattr_name(name: &[u8]) -> Checked<()> {
    require_condition((1..=MAX_XATTR_NAME_BYTES).contains(&name.len()), ERANGE)?;
    let prefixes = [USER_PREFIX, TRUSTED_PREFIX, SECURITY_PREFIX];
    let is_system_name = name == LAYOUT_XATTR || name == PROJECT_XATTR || is_acl_name(name);
    require_condition(
        is_system_name || prefixes.iter().any(|prefix| name.starts_with(prefix)),
        EOPNOTSUPP,
    )?;
    require_condition(!name.contains(&0), EINVAL)
}

pub(super) fn count_xattr_bytes(inode: &Inode) -> usize {
    inode.xattrs.iter().map(|(name, value)| name.len() + value.len()).sum()
}

impl Evaluation<'_> {
    pub fn setattr(&mut self, id: InodeId, changes: &AttributeChanges) -> Checked {
        let inode = self.read_inode(id)?;
        self.check_changes(&inode.attributes, changes)?;
        self.apply_changes(inode, changes)
    }

    pub fn ftruncate(&mut self, id: InodeId, size: u64) -> Checked {
        let inode = self.read_inode(id)?;
        check_size(&inode.attributes, size)?;
        self.apply_changes(inode, &AttributeChanges { size: Some(size), ..Default::default() })
    }

    pub fn remove_capability(
        &mut self,
        id: InodeId,
        changes: &AttributeChanges,
        is_open: bool,
        is_chown: bool,
    ) -> Checked {
        let mut inode = self.read_inode(id)?;
        let attributes = &inode.attributes;
        require_condition(attributes.kind != FileKind::Directory, EISDIR)?;
        match changes.size {
            Some(size) => check_size(attributes, size)?,
            None if self.caller.uid == attributes.uid => {}
            None => require_condition(self.check_access(attributes, WRITE).is_ok(), EPERM)?,
        }
        let size = if is_open { None } else { changes.size };
        self.check_changes(attributes, &AttributeChanges { size, ..*changes })?;
        if is_chown {
            let (old_mode, attributes) = (attributes.mode, &mut inode.attributes);
            clear_set_id_bits(attributes);
            let is_owner = self.is_root() || self.caller.uid == attributes.uid;
            require_condition(is_owner || attributes.mode == old_mode, EPERM)?;
        }
        inode.xattrs.remove(CAPABILITY_XATTR);
        self.apply_changes(inode, changes)
    }

    fn apply_changes(&mut self, mut inode: Inode, changes: &AttributeChanges) -> Checked {
        let attributes = &mut inode.attributes;
        self.merge_stripes(attributes)?;

        let changes_owner = changes.uid.is_some() || changes.gid.is_some();
        if (changes_owner && attributes.kind != FileKind::Directory)
            || (changes.size.is_some() && !self.is_root())
        {
            clear_set_id_bits(attributes);
        }
        attributes.uid = changes.uid.unwrap_or(attributes.uid);
        attributes.gid = changes.gid.unwrap_or(attributes.gid);
        if let Some(size) = changes.size {
            (attributes.size, attributes.mtime) = (size, self.time);
        }
        if let Some(mode) = changes.mode {
            attributes.mode = mode & 0o7777;
            if !self.is_root_or_member(attributes.gid) {
                attributes.mode &= !SETGID;
            }
        }
        let resolve_time = |change| match change {
            TimeChange::Now => self.time,
            TimeChange::To(time) => time,
        };
        attributes.atime = changes.atime.map_or(attributes.atime, resolve_time);
        attributes.mtime = changes.mtime.map_or(attributes.mtime, resolve_time);
        if let Some(size) = changes.size {
            count_truncation(&mut inode, size);
        }
        if changes.mode.is_some() {
            update_class_entries(&mut inode);
        }
        if changes.sets_only_times() { self.touch_times(inode) } else { self.touch_inode(inode) }
    }

    fn check_changes(&self, attributes: &Attributes, changes: &AttributeChanges) -> Checked<()> {
        let is_owner = self.is_root() || self.caller.uid == attributes.uid;
        if let Some(size) = changes.size {
            check_size(attributes, size)?;
            self.check_access(attributes, WRITE)?;
        }
        if let Some(uid) = changes.uid {
            require_condition(self.is_root() || (is_owner && uid == attributes.uid), EPERM)?;
        }
        if let Some(gid) = changes.gid {
            let is_permitted_group = gid == attributes.gid || self.is_root_or_member(gid);
            require_condition(is_owner && is_permitted_group, EPERM)?;
        }
        if changes.mode.is_some() {
            require_condition(is_owner, EPERM)?;
            require_condition(attributes.kind != FileKind::Symlink, EOPNOTSUPP)?;
        }
        let times = [changes.atime, changes.mtime];
        if !is_owner && times != [None, None] {
            let is_explicit = times.iter().any(|time| matches!(time, Some(TimeChange::To(_))));
            require_condition(!is_explicit, EPERM)?;
            self.check_access(attributes, WRITE)?;
        }
        Ok(())
    }

    pub fn getxattr(&mut self, id: InodeId, name: &Bytes) -> Checked {
        let mut inode = self.read_xattr_inode(id, name)?;
        if name.starts_with(USER_PREFIX) {
            self.check_access(&inode.attributes, READ)?;
        }
        require_condition(self.is_root() || !name.starts_with(TRUSTED_PREFIX), ENODATA)?;
        Ok(Success::Bytes(inode.xattrs.remove(name).ok_or(ENODATA)?))
    }

    pub fn setxattr(
        &mut self,
        id: InodeId,
        name: &Bytes,
        value: &Bytes,
        mode: XattrMode,
    ) -> Checked {
        if is_acl_name(name) {
            return self.set_acl(id, name, value);
        }
        let mut inode = self.read_writable_xattr_inode(id, name)?;
        require_condition(value.len() <= MAX_XATTR_BYTES, E2BIG)?;
        require_condition(
            name != PROJECT_XATTR || super::projects::is_valid_project(value),
            EINVAL,
        )?;
        let previous = inode.xattrs.insert(name.clone(), value.clone());
        require_condition(mode != XattrMode::Create || previous.is_none(), EEXIST)?;
        require_condition(mode != XattrMode::Replace || previous.is_some(), ENODATA)?;
        require_condition(
            name == PROJECT_XATTR || count_xattr_bytes(&inode) <= MAX_XATTR_BYTES,
            ENOSPC,
        )?;
        self.merge_stripes(&mut inode.attributes)?;
        self.touch_inode(inode)
    }

    pub fn removexattr(&mut self, id: InodeId, name: &Bytes) -> Checked {
        if is_acl_name(name) {
            return self.set_acl(id, name, &[]);
        }
        let mut inode = self.read_writable_xattr_inode(id, name)?;
        inode.xattrs.remove(name).ok_or(ENODATA)?;
        self.merge_stripes(&mut inode.attributes)?;
        self.touch_inode(inode)
    }

    fn read_xattr_inode(&mut self, id: InodeId, name: &[u8]) -> Checked<Inode> {
        check_xattr_name(name)?;
        self.read_inode(id)
    }

    fn read_writable_xattr_inode(&mut self, id: InodeId, name: &[u8]) -> Checked<Inode> {
        let inode = self.read_xattr_inode(id, name)?;
        self.check_xattr_namespace(inode.attributes.kind, name)?;
        if name.starts_with(USER_PREFIX) {
            let Attributes { kind, mode, uid, .. } = inode.attributes;
            if kind == FileKind::Directory
                && mode & STICKY != 0
                && self.version > HistoryVersion::Fourth
            {
                require_condition(self.is_root() || self.caller.uid == uid, EPERM)?;
            }
            self.check_access(&inode.attributes, WRITE)?;
        }
        Ok(inode)
    }

    /// Checks that the caller may change attributes with the prefix of `name` on inodes of `kind`.
    pub fn check_xattr_namespace(&self, kind: FileKind, name: &[u8]) -> Checked<()> {
        let has_user_xattrs = matches!(kind, FileKind::File | FileKind::Directory);
        require_condition(name != LAYOUT_XATTR || kind == FileKind::File, EPERM)?;
        require_condition(
            if name.starts_with(USER_PREFIX) { has_user_xattrs } else { self.is_root() },
            EPERM,
        )
    }
}

fn clear_set_id_bits(attributes: &mut Attributes) {
    attributes.mode &= !SETUID;
    if attributes.mode & GROUP_EXECUTE != 0 {
        attributes.mode &= !SETGID;
    }
}

pub(super) fn check_size(attributes: &Attributes, size: u64) -> Checked<()> {
    require_condition(attributes.kind != FileKind::Directory, EISDIR)?;
    require_condition(attributes.kind == FileKind::File, EINVAL)?;
    require_condition(size <= MAX_FILE_BYTES, EFBIG)
}
