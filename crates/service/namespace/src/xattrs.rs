//! Extended attributes.

use bytes::Bytes;
use flushline_protocol::{
    Errno, FileKind, Inode, InodeId, LockMode, MAX_XATTR_BYTES, MAX_XATTR_NAME_BYTES, Success,
    XattrMode,
};

use crate::context::{Context, StepResult, View};
use crate::permissions::{READ, WRITE, require};
use crate::stripes::WholeInode;

const USER_PREFIX: &[u8] = b"user.";
const TRUSTED_PREFIX: &[u8] = b"trusted.";
const SECURITY_PREFIX: &[u8] = b"security.";

fn check_name(name: &[u8]) -> Result<(), Errno> {
    require((1..=MAX_XATTR_NAME_BYTES).contains(&name.len()), Errno::ERANGE)?;
    let prefixes = [USER_PREFIX, TRUSTED_PREFIX, SECURITY_PREFIX];
    require(prefixes.iter().any(|prefix| name.starts_with(prefix)), Errno::EOPNOTSUPP)?;
    require(!name.contains(&0), Errno::EINVAL)
}

impl<V: View> Context<'_, V> {
    pub fn execute_getxattr(&mut self, id: InodeId, name: &Bytes) -> StepResult<Success, V> {
        check_name(name)?;
        let mut inode = self.read_inode(id, LockMode::Shared)?;
        if name.starts_with(USER_PREFIX) {
            self.caller.check_access(&inode.attributes, READ)?;
        }
        require(self.caller.is_root() || !name.starts_with(TRUSTED_PREFIX), Errno::ENODATA)?;
        Ok(Success::Bytes(inode.xattrs.remove(name).ok_or(Errno::ENODATA)?))
    }

    pub fn execute_setxattr(
        &mut self,
        id: InodeId,
        name: &Bytes,
        value: &Bytes,
        mode: XattrMode,
    ) -> StepResult<Success, V> {
        let mut whole = self.read_inode_to_change_xattr(id, name)?;
        require(value.len() <= MAX_XATTR_BYTES, Errno::E2BIG)?;
        match whole.inode.xattrs.insert(name.clone(), value.clone()) {
            Some(_) => require(mode != XattrMode::Create, Errno::EEXIST)?,
            None => require(mode != XattrMode::Replace, Errno::ENODATA)?,
        }
        require(whole.inode.count_xattr_bytes() <= MAX_XATTR_BYTES, Errno::ENOSPC)?;
        Ok(Success::Attributes(self.touch_inode(whole)))
    }

    pub fn execute_removexattr(&mut self, id: InodeId, name: &Bytes) -> StepResult<Success, V> {
        let mut whole = self.read_inode_to_change_xattr(id, name)?;
        whole.inode.xattrs.remove(name).ok_or(Errno::ENODATA)?;
        Ok(Success::Attributes(self.touch_inode(whole)))
    }

    /// Checks the extended attributes of an `inode` that the caller creates with them.
    pub fn check_new_xattrs(&self, inode: &Inode) -> Result<(), Errno> {
        let takes_user_xattrs =
            matches!(inode.attributes.kind, FileKind::File | FileKind::Directory);
        for name in inode.xattrs.keys() {
            check_name(name)?;
            let is_user_xattr = name.starts_with(USER_PREFIX);
            require(
                if is_user_xattr { takes_user_xattrs } else { self.caller.is_root() },
                Errno::EPERM,
            )?;
        }
        require(inode.count_xattr_bytes() <= MAX_XATTR_BYTES, Errno::ENOSPC)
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
            require(
                matches!(inode.attributes.kind, FileKind::File | FileKind::Directory),
                Errno::EPERM,
            )?;
            self.caller.check_access(&inode.attributes, WRITE)?;
        } else {
            require(self.caller.is_root(), Errno::EPERM)?;
        }
        Ok(whole)
    }
}
