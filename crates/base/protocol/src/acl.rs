//! The names and limits of POSIX ACLs, which `docs/spec/acls.md` specifies.

use crate::{Attributes, Inode};

pub const ACCESS_ACL_XATTR: &[u8] = b"system.posix_acl_access";
pub const DEFAULT_ACL_XATTR: &[u8] = b"system.posix_acl_default";
pub const ACL_XATTRS: [&[u8]; 2] = [ACCESS_ACL_XATTR, DEFAULT_ACL_XATTR];
/// Set in the mode of an inode exactly while it has an access ACL or a default ACL.
pub const ACL_FLAG: u16 = 0o100000;
/// The limit on [`Inode::count_copied_acl_bytes`]. It keeps a transaction over all stripes within a log entry.
pub const MAX_COPIED_ACL_BYTES: usize = 24 << 10;

impl Attributes {
    /// Whether the inode has an access ACL or a default ACL.
    pub fn has_acl(&self) -> bool {
        self.mode & ACL_FLAG != 0
    }

    /// The mode as `chmod` takes it.
    pub fn unix_mode(&self) -> u16 {
        self.mode & !ACL_FLAG
    }
}

impl Inode {
    /// Counts the ACL values on the hidden stripes of this directory.
    pub fn count_copied_acl_bytes(&self) -> usize {
        let values = ACL_XATTRS.iter().filter_map(|name| self.xattrs.get(*name));
        values.map(|value| value.len()).sum::<usize>()
            * usize::from(self.attributes.id.stripe_count() - 1)
    }
}
