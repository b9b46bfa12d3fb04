//! Extended attributes.

use bytes::Bytes;
use flushline_protocol::{
    ACL_XATTRS, Effect, Errno, FileKind, Inode, InodeId, LAYOUT_XATTR, LockMode, MAX_XATTR_BYTES,
    MAX_XATTR_NAME_BYTES, Object, PROJECT_XATTR, Success, XattrMode,
};

use crate::context::{Context, StepResult, View};
use crate::data::add_layout;
use crate::overflow::{
    OverflowRecord, XattrMap, XattrPair, build_stub, collect_pairs, count_stored_xattr_bytes,
    decode_pairs, encode_pairs, find_overflow_bytes, is_always_inline, needs_overflow,
};
use crate::permissions::{READ, STICKY, WRITE, require};
use crate::projects::decode_project;
use crate::stripes::WholeInode;

const USER_PREFIX: &[u8] = b"user.";
const TRUSTED_PREFIX: &[u8] = b"trusted.";
const SECURITY_PREFIX: &[u8] = b"security.";

fn check_name(name: &[u8]) -> Result<(), Errno> {
    require((1..=MAX_XATTR_NAME_BYTES).contains(&name.len()), Errno::ERANGE)?;
    let prefixes = [USER_PREFIX, TRUSTED_PREFIX, SECURITY_PREFIX];
    let has_prefix = prefixes.iter().any(|prefix| name.starts_with(prefix));
    require(
        has_prefix || is_acl(name) || name == LAYOUT_XATTR || name == PROJECT_XATTR,
        Errno::EOPNOTSUPP,
    )?;
    require(!name.contains(&0), Errno::EINVAL)
}

fn list_inline_pairs(xattrs: &XattrMap) -> Vec<XattrPair<'_>> {
    xattrs.iter().map(|(name, value)| (&name[..], &value[..])).collect()
}

fn count_bytes<'a>(pairs: impl Iterator<Item = XattrPair<'a>>) -> usize {
    pairs.map(|(name, value)| name.len() + value.len()).sum()
}

/// Extended attributes as the record of their inode and its overflow record have them.
#[derive(Default)]
struct StoredXattrs {
    inline: XattrMap,
    overflow: Option<Bytes>,
}

impl StoredXattrs {
    fn new(pairs: &[XattrPair]) -> Self {
        let (fixed, movable): (Vec<_>, Vec<_>) =
            pairs.iter().partition(|(name, _)| is_always_inline(name));
        let byte_count = count_bytes(movable.iter().copied());
        if !needs_overflow(byte_count) {
            return Self { inline: collect_pairs(pairs), overflow: None };
        }
        let mut inline = build_stub(byte_count);
        inline.append(&mut collect_pairs(&fixed));
        Self { inline, overflow: Some(encode_pairs(&movable)) }
    }
}

fn is_acl(name: &[u8]) -> bool {
    ACL_XATTRS.contains(&name)
}

impl<V: View> Context<'_, V> {
    pub fn execute_getxattr(&mut self, id: InodeId, name: &Bytes) -> StepResult<Success, V> {
        check_name(name)?;
        let inode = self.read_inode(id, LockMode::Shared)?;
        if name.starts_with(USER_PREFIX) {
            self.caller.check_inode_access(&inode, READ)?;
        }
        require(self.caller.is_root() || !name.starts_with(TRUSTED_PREFIX), Errno::ENODATA)?;
        Ok(Success::Bytes(self.find_xattr(&inode, name)?.ok_or(Errno::ENODATA)?))
    }

    pub fn execute_listxattr(&mut self, id: InodeId) -> StepResult<Success, V> {
        let inode = self.read_inode(id, LockMode::Shared)?;
        self.visit_xattrs(&inode, |pairs| {
            Success::XattrNames(
                pairs.iter().map(|(name, _)| Bytes::copy_from_slice(name)).collect(),
            )
        })
    }

    pub fn execute_setxattr(
        &mut self,
        id: InodeId,
        name: &Bytes,
        value: &Bytes,
        mode: XattrMode,
    ) -> StepResult<Success, V> {
        if is_acl(name) {
            return self.execute_set_acl(id, name, value);
        }
        let mut whole = self.read_inode_to_change_xattr(id, name)?;
        require(value.len() <= MAX_XATTR_BYTES, Errno::E2BIG)?;
        require(name != PROJECT_XATTR || decode_project(value).is_some(), Errno::EINVAL)?;
        match self.change_xattr(&mut whole.inode, name, Some(value))? {
            true => require(mode != XattrMode::Create, Errno::EEXIST)?,
            false => require(mode != XattrMode::Replace, Errno::ENODATA)?,
        }
        // Otherwise the owner of one file could keep its tree from becoming a project.
        let has_space =
            name == PROJECT_XATTR || count_stored_xattr_bytes(&whole.inode) <= MAX_XATTR_BYTES;
        require(has_space, Errno::ENOSPC)?;
        Ok(Success::Attributes(self.touch_inode(whole)))
    }

    pub fn execute_removexattr(&mut self, id: InodeId, name: &Bytes) -> StepResult<Success, V> {
        if is_acl(name) {
            return self.execute_set_acl(id, name, &[]);
        }
        let mut whole = self.read_inode_to_change_xattr(id, name)?;
        require(self.change_xattr(&mut whole.inode, name, None)?, Errno::ENODATA)?;
        Ok(Success::Attributes(self.touch_inode(whole)))
    }

    /// Passes the names and values of the stored `inode` to `visit`, in the order of the names.
    pub fn visit_xattrs<T>(
        &mut self,
        inode: &Inode,
        visit: impl FnOnce(&[XattrPair]) -> T,
    ) -> StepResult<T, V> {
        if find_overflow_bytes(inode).is_none() {
            return Ok(visit(&list_inline_pairs(&inode.xattrs)));
        }
        let value = self.read_object(Object::Xattrs(inode.attributes.id), LockMode::Shared)?;
        let mut pairs = value.map_or(Ok(Vec::new()), decode_pairs)?;
        if inode.xattrs.len() > 1 {
            pairs.extend(&list_inline_pairs(&inode.xattrs)[1..]);
            pairs.sort();
        }
        Ok(visit(&pairs))
    }

    pub fn find_xattr(&mut self, inode: &Inode, name: &[u8]) -> StepResult<Option<Bytes>, V> {
        if is_always_inline(name) {
            return Ok(inode.xattrs.get(name).cloned());
        }
        if is_always_inline(name) || find_overflow_bytes(inode).is_none() {
            return Ok(inode.xattrs.get(name).cloned());
        }
        let value = self.read_object(Object::Xattrs(inode.attributes.id), LockMode::Shared)?;
        let found = value.map(|value| OverflowRecord::new(value)?.find_value(name)).transpose()?;
        Ok(found.flatten().map(Bytes::copy_from_slice))
    }

    /// Sets the attribute `name` of the exclusively locked `inode`, or without `value` removes it. Returns
    /// whether it existed. A call may do so only once, and must then write `inode`.
    pub fn change_xattr(
        &mut self,
        inode: &mut Inode,
        name: &[u8],
        value: Option<&[u8]>,
    ) -> StepResult<bool, V> {
        let (has_existed, changed) = self.visit_xattrs(inode, |pairs| {
            let result = pairs.binary_search_by_key(&name, |pair| pair.0);
            let (start, end) =
                result.map_or_else(|index| (index, index), |index| (index, index + 1));
            let new_pair = value.map(|value| (name, value));
            let build_xattrs = || {
                StoredXattrs::new(&[&pairs[..start], new_pair.as_slice(), &pairs[end..]].concat())
            };
            (result.is_ok(), (result.is_ok() || value.is_some()).then(build_xattrs))
        })?;
        if let Some(xattrs) = changed {
            self.replace_xattrs(inode, xattrs);
        }
        Ok(has_existed)
    }

    /// Moves the inline attributes of `inode` to an overflow record if they exceed the limit.
    pub(crate) fn move_large_xattrs(&mut self, inode: &mut Inode) {
        let pairs = inode.xattrs.iter().map(|(name, value)| (&name[..], &value[..]));
        if find_overflow_bytes(inode).is_none()
            && needs_overflow(count_bytes(pairs.filter(|(name, _)| !is_always_inline(name))))
        {
            let xattrs = StoredXattrs::new(&list_inline_pairs(&inode.xattrs));
            self.replace_xattrs(inode, xattrs);
        }
    }

    /// Follows a change of an ACL. The changelog takes an unchanged overflow record for unchanged attributes.
    pub(crate) fn rewrite_overflow(&mut self, inode: &Inode) -> StepResult<(), V> {
        let id = inode.attributes.id;
        let is_written =
            self.effects.iter().any(|effect| matches!(effect, Effect::SetXattrs { .. }));
        if find_overflow_bytes(inode).is_some() && !is_written {
            let value = self.read_object(Object::Xattrs(id), LockMode::Shared)?;
            let value = value.map(Bytes::copy_from_slice);
            self.effects.push(Effect::SetXattrs { inode: id, value });
        }
        Ok(())
    }

    pub(crate) fn remove_xattrs(&mut self, inode: &mut Inode) {
        self.replace_xattrs(inode, StoredXattrs::default());
    }

    /// The lock on `inode` covers its overflow record.
    fn replace_xattrs(&mut self, inode: &mut Inode, xattrs: StoredXattrs) {
        if xattrs.overflow.is_some() || find_overflow_bytes(inode).is_some() {
            let (inode, value) = (inode.attributes.id, xattrs.overflow);
            self.effects.push(Effect::SetXattrs { inode, value });
        }
        inode.xattrs = xattrs.inline;
    }

    /// Adds an extended attribute to an `inode` that the caller creates.
    pub fn add_new_xattr(
        &self,
        inode: &mut Inode,
        name: &Bytes,
        value: &Bytes,
    ) -> Result<(), Errno> {
        check_name(name)?;
        let kind = inode.attributes.kind;
        if is_acl(name) {
            return self.caller.set_acl(inode, name, value);
        } else if name == LAYOUT_XATTR {
            require(kind == FileKind::File, Errno::EPERM)?;
            add_layout(inode, value);
            return Ok(());
        } else if name == PROJECT_XATTR {
            // It may come from another directory or cluster. The inode inherits its own.
            return Ok(());
        }
        let is_permitted = match name.starts_with(USER_PREFIX) {
            true => matches!(kind, FileKind::File | FileKind::Directory),
            false => self.caller.is_root(),
        };
        require(is_permitted, Errno::EPERM)?;
        inode.xattrs.insert(name.clone(), value.clone());
        Ok(())
    }

    fn read_inode_to_change_xattr(
        &mut self,
        id: InodeId,
        name: &[u8],
    ) -> StepResult<WholeInode, V> {
        check_name(name)?;
        let whole = self.read_whole_inode(id, LockMode::Exclusive)?;
        let inode = &whole.inode;
        if name.starts_with(USER_PREFIX) {
            let attributes = &inode.attributes;
            let is_permitted = match attributes.kind {
                FileKind::File => true,
                FileKind::Directory => {
                    attributes.mode & STICKY == 0 || self.caller.is_owner_or_root(attributes)
                }
                _ => false,
            };
            require(is_permitted, Errno::EPERM)?;
            self.caller.check_inode_access(inode, WRITE)?;
        } else {
            require(self.caller.is_root(), Errno::EPERM)?;
            require(name != LAYOUT_XATTR || inode.attributes.kind == FileKind::File, Errno::EPERM)?;
        }
        Ok(whole)
    }
}
