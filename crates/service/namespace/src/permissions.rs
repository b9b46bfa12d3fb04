//! Unix permission checks.

use flushline_protocol::{ACCESS_ACL_XATTR, ACL_FLAG, Credentials, Errno, Inode, Permissions};

use crate::acl::{AclTag, iter_entries};

pub const READ: u16 = 4;
pub const WRITE: u16 = 2;
pub const EXECUTE: u16 = 1;
/// For adding or removing a name. One entry of an ACL must have both.
pub const WRITE_AND_SEARCH: u16 = WRITE | EXECUTE;

pub const MODE_MASK: u16 = 0o7777;
pub const PERMISSION_MASK: u16 = 0o777;
const GROUP_MASK: u16 = 0o070;
pub const SETUID: u16 = 0o4000;
pub const SETGID: u16 = 0o2000;
pub const STICKY: u16 = 0o1000;
pub const GROUP_EXECUTE: u16 = 0o010;

/// Fails with `errno` unless `condition` holds.
pub fn require(condition: bool, errno: Errno) -> Result<(), Errno> {
    if condition { Ok(()) } else { Err(errno) }
}

#[derive(Clone, Copy)]
pub struct Caller<'a>(pub &'a Credentials);

impl Caller<'_> {
    pub fn is_root(self) -> bool {
        self.0.uid == 0
    }

    pub fn is_owner_or_root(self, inode: &(impl Copy + Into<Permissions>)) -> bool {
        self.is_root() || self.0.uid == (*inode).into().uid
    }

    pub fn is_member_or_root(self, gid: u32) -> bool {
        self.is_root() || self.0.gid == gid || self.0.groups.contains(&gid)
    }

    /// Whether an ACL of `inode` may decide this caller's access. As on Linux, an empty mask disables it.
    #[inline]
    pub fn needs_acl(self, inode: &Permissions) -> bool {
        inode.mode & ACL_FLAG != 0 && inode.mode & GROUP_MASK != 0 && !self.is_owner_or_root(inode)
    }

    pub fn check_inode_access(self, inode: &Inode, bits: u16) -> Result<(), Errno> {
        let access_acl = inode.xattrs.get(ACCESS_ACL_XATTR).map(|value| &value[..]);
        self.check_access(&inode.attributes.into(), access_acl, bits)
    }

    /// `access_acl` may be omitted unless the caller [needs](Self::needs_acl) it.
    #[inline]
    pub fn check_access(
        self,
        inode: &Permissions,
        access_acl: Option<&[u8]>,
        bits: u16,
    ) -> Result<(), Errno> {
        let Permissions { mode, uid, gid, .. } = *inode;
        if let Some(acl) = access_acl.filter(|_| self.needs_acl(inode)) {
            return require(self.is_granted_by_acl(acl, gid, bits), Errno::EACCES);
        }
        let class_shift = if self.0.uid == uid {
            6
        } else if self.is_member_or_root(gid) {
            3
        } else {
            0
        };
        require(self.is_root() || (mode >> class_shift) & bits == bits, Errno::EACCES)
    }

    fn is_granted_by_acl(self, acl: &[u8], owning_gid: u32, bits: u16) -> bool {
        // What the named user's entry says, and else whether any entry of the caller's groups grants `bits`.
        let (mut by_user, mut by_group) = (None, None);
        for entry in iter_entries(acl) {
            let has_bits = entry.permissions & bits == bits;
            let mut add_group = |gid| {
                if self.is_member_or_root(gid) {
                    *by_group.get_or_insert(false) |= has_bits;
                }
            };
            match entry.tag {
                AclTag::User(uid) if uid == self.0.uid => _ = by_user.get_or_insert(has_bits),
                AclTag::OwningGroup => add_group(owning_gid),
                AclTag::Group(gid) => add_group(gid),
                AclTag::Mask if !has_bits && by_user.or(by_group).is_some() => return false,
                AclTag::Other => return by_user.or(by_group).unwrap_or(has_bits),
                AclTag::Owner | AclTag::User(_) | AclTag::Mask => {}
            }
        }
        false
    }
}
