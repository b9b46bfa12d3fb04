//! POSIX ACLs, as `docs/spec/acls.md` specifies them.

use bytes::Bytes;
use flushline_protocol::Errno::*;
use flushline_protocol::{
    ACCESS_ACL_XATTR, ACL_FLAG, ACL_XATTRS, Attributes, DEFAULT_ACL_XATTR, FileKind, Inode,
    InodeId, MAX_COPIED_ACL_BYTES, MAX_XATTR_BYTES,
};

use super::attributes::count_xattr_bytes;
use super::evaluation::{Checked, Evaluation, SETGID, require_condition};

const VERSION: u32 = 2;
const NO_ID: u32 = u32::MAX;
const OWNER: u16 = 0x01;
const USER: u16 = 0x02;
const OWNING_GROUP: u16 = 0x04;
const GROUP: u16 = 0x08;
const MASK: u16 = 0x10;
const OTHERS: u16 = 0x20;

#[derive(Clone, Copy)]
struct AclEntry {
    tag: u16,
    permissions: u16,
    id: u32,
}

/// The entries of a valid ACL, in the order of their tags.
#[derive(Clone)]
struct Acl(Vec<AclEntry>);

impl Acl {
    /// Returns `None` for an empty value.
    fn parse_value(value: &[u8]) -> Checked<Option<Self>> {
        if value.is_empty() {
            return Ok(None);
        }
        let (version, rest) = value.split_first_chunk().ok_or(EINVAL)?;
        require_condition(u32::from_le_bytes(*version) == VERSION, EOPNOTSUPP)?;
        let (chunks, []) = rest.as_chunks::<8>() else { return Err(EINVAL.into()) };
        let entries = Vec::from_iter(chunks.iter().map(|&chunk| {
            let word = u64::from_le_bytes(chunk);
            let tag = word as u16;
            let id = if matches!(tag, USER | GROUP) { (word >> 32) as u32 } else { NO_ID };
            AclEntry { tag, permissions: (word >> 16) as u16, id }
        }));
        if entries.is_empty() {
            return Ok(None);
        }
        let count_tag = |tag| entries.iter().filter(|entry| entry.tag == tag).count();
        let named_count = count_tag(USER) + count_tag(GROUP);
        let is_valid = entries.is_sorted_by_key(|entry| entry.tag)
            && [OWNER, OWNING_GROUP, OTHERS].map(count_tag) == [1; 3]
            && (usize::from(named_count > 0)..=1).contains(&count_tag(MASK))
            && entries.len() == 3 + named_count + count_tag(MASK)
            && entries.iter().all(|entry| entry.permissions <= 7)
            && entries.iter().filter(|entry| entry.id != NO_ID).count() == named_count;
        require_condition(is_valid, EINVAL).map(|()| Some(Self(entries)))
    }

    fn find_stored(inode: &Inode, name: &[u8]) -> Option<Self> {
        Self::parse_value(inode.xattrs.get(name)?).ok()?
    }

    fn to_value(&self) -> Bytes {
        let encode_entry = |entry: &AclEntry| {
            (u64::from(entry.tag) | u64::from(entry.permissions) << 16 | u64::from(entry.id) << 32)
                .to_le_bytes()
        };
        VERSION.to_le_bytes().into_iter().chain(self.0.iter().flat_map(encode_entry)).collect()
    }

    /// Returns the index of each class entry, with the shift of its bits in a mode. The entry before that of
    /// the others is the mask or, without one, the owning group.
    fn list_class_entries(&self) -> [(usize, u16); 3] {
        [(0, 6), (self.0.len() - 2, 3), (self.0.len() - 1, 0)]
    }

    fn get_class_bits(&self) -> u16 {
        self.list_class_entries()
            .map(|(index, shift)| self.0[index].permissions << shift)
            .iter()
            .sum()
    }

    fn set_class_bits(&mut self, mode: u16) {
        for (index, shift) in self.list_class_entries() {
            self.0[index].permissions = (mode >> shift) & 7;
        }
    }
}

pub(super) fn is_acl_name(name: &[u8]) -> bool {
    ACL_XATTRS.contains(&name)
}

/// Counts the ACL values on the hidden stripes of `inode`.
pub(super) fn count_copied_acl_bytes(inode: &Inode) -> usize {
    let bytes: usize = iterate_acls(inode).map(|(_, value)| value.len()).sum();
    bytes * (usize::from(inode.attributes.id.stripe_count()) - 1)
}

pub(crate) fn iterate_acls(inode: &Inode) -> impl Iterator<Item = (&Bytes, &Bytes)> {
    inode.xattrs.iter().filter(|(name, _)| is_acl_name(name))
}

pub(super) fn check_xattr_size(inode: &Inode) -> Checked<()> {
    let fits = count_xattr_bytes(inode) <= MAX_XATTR_BYTES
        && count_copied_acl_bytes(inode) <= MAX_COPIED_ACL_BYTES;
    require_condition(fits, ENOSPC)
}

/// Stores or removes the ACL `name`. An access ACL sets the permission bits.
fn store_acl(inode: &mut Inode, name: &[u8], mut acl: Option<Acl>) {
    if let Some(access) = acl.as_ref().filter(|_| name == ACCESS_ACL_XATTR) {
        inode.attributes.mode = inode.attributes.mode & !0o777 | access.get_class_bits();
        acl.take_if(|acl| acl.0.len() == 3);
    }
    match acl {
        Some(acl) => inode.xattrs.insert(Bytes::copy_from_slice(name), acl.to_value()),
        None => inode.xattrs.remove(name),
    };
    let flag = if iterate_acls(inode).next().is_some() { ACL_FLAG } else { 0 };
    inode.attributes.mode = inode.attributes.mode & !ACL_FLAG | flag;
}

/// Call it after the mode of `inode` was replaced.
pub(super) fn update_class_entries(inode: &mut Inode) {
    let mut acl = Acl::find_stored(inode, ACCESS_ACL_XATTR);
    acl.iter_mut().for_each(|acl| acl.set_class_bits(inode.attributes.mode));
    store_acl(inode, ACCESS_ACL_XATTR, acl);
}

/// Applies the default ACL of `directory` to the new `inode`, or else `umask`.
pub(super) fn inherit_permissions(directory: Option<&Inode>, inode: &mut Inode, umask: u16) {
    let Some(default) =
        directory.and_then(|directory| Acl::find_stored(directory, DEFAULT_ACL_XATTR))
    else {
        return inode.attributes.mode &= !(umask & 0o777);
    };
    let mut access = default.clone();
    access.set_class_bits(inode.attributes.mode & default.get_class_bits());
    store_acl(inode, ACCESS_ACL_XATTR, Some(access));
    if inode.attributes.kind == FileKind::Directory {
        store_acl(inode, DEFAULT_ACL_XATTR, Some(default));
    }
}

/// Checks and stores a given `value`. Returns whether that has set the permission bits.
pub(super) fn apply_acl_value(inode: &mut Inode, name: &[u8], value: &[u8]) -> Checked<bool> {
    let (acl, is_access) = (Acl::parse_value(value)?, name == ACCESS_ACL_XATTR);
    require_condition(
        is_access || acl.is_none() || inode.attributes.kind == FileKind::Directory,
        EACCES,
    )?;
    let sets_mode = is_access && acl.is_some();
    store_acl(inode, name, acl);
    Ok(sets_mode)
}

impl Evaluation<'_> {
    /// An empty `value` removes the ACL.
    pub fn set_acl(&mut self, id: InodeId, name: &[u8], value: &[u8]) -> Checked {
        let mut inode = self.read_inode(id)?;
        require_condition(inode.attributes.kind != FileKind::Symlink, EOPNOTSUPP)?;
        require_condition(self.is_root() || self.caller.uid == inode.attributes.uid, EPERM)?;
        require_condition(value.len() <= MAX_XATTR_BYTES, E2BIG)?;
        if apply_acl_value(&mut inode, name, value)?
            && !self.is_root_or_member(inode.attributes.gid)
        {
            inode.attributes.mode &= !SETGID;
        }
        check_xattr_size(&inode)?;
        let mode = inode.attributes.mode;
        self.merge_stripes(&mut inode.attributes)?;
        inode.attributes.mode = mode;
        self.touch_inode(inode)
    }

    /// Returns the stored inode or stripe with `attributes` if that has an ACL. The caller has read it.
    pub fn find_acl_inode(&self, attributes: &Attributes) -> Option<Inode> {
        let state = self
            .get_state(attributes.id.shard())
            .ok()
            .filter(|_| attributes.mode & ACL_FLAG != 0)?;
        Some(state.get_inode(attributes.id)?.to_inode())
    }

    /// Returns `None` if the mode decides. The caller is neither root nor the owner.
    pub fn check_access_acl(&self, attributes: &Attributes, bits: u16) -> Option<bool> {
        let inode = self.find_acl_inode(attributes).filter(|_| attributes.mode & 0o070 != 0)?;
        let Acl(entries) = Acl::find_stored(&inode, ACCESS_ACL_XATTR)?;
        let mask =
            entries.iter().find(|entry| entry.tag == MASK).map_or(7, |entry| entry.permissions);
        let is_granted = |entry: &AclEntry| entry.permissions & mask & bits == bits;
        if let Some(user) =
            entries.iter().find(|entry| (entry.tag, entry.id) == (USER, self.caller.uid))
        {
            return Some(is_granted(user));
        }
        let groups = entries.iter().filter(|entry| match entry.tag {
            OWNING_GROUP => self.is_root_or_member(attributes.gid),
            GROUP => self.is_root_or_member(entry.id),
            _ => false,
        });
        groups.map(is_granted).max().or(Some(entries.last()?.permissions & bits == bits))
    }
}
