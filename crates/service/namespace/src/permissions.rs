//! Unix permission checks.

use flushline_protocol::{Credentials, Errno, Permissions};

pub const READ: u16 = 4;
pub const WRITE: u16 = 2;
pub const EXECUTE: u16 = 1;

pub const MODE_MASK: u16 = 0o7777;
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

    #[inline]
    pub fn check_access(
        self,
        inode: &(impl Copy + Into<Permissions>),
        bits: u16,
    ) -> Result<(), Errno> {
        let Permissions { mode, uid, gid, .. } = (*inode).into();
        let class_shift = if self.0.uid == uid {
            6
        } else if self.is_member_or_root(gid) {
            3
        } else {
            0
        };
        require(self.is_root() || (mode >> class_shift) & bits == bits, Errno::EACCES)
    }
}
