//! POSIX ACLs, which `docs/spec/acls.md` specifies, and the umask that a default ACL replaces.

use std::collections::BTreeMap;

use flushline_namespace::Acl;
use flushline_protocol::{
    ACCESS_ACL_XATTR, DEFAULT_ACL_XATTR, EncodedAcls, Errno, InodeId, Operation, Success, XattrMode,
};

use crate::operations::execute_typed;
use crate::{ChangedInode, Client, Error, Mutation, Result};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AclKind {
    /// Decides who may use the inode.
    Access,
    /// The new entries of a directory inherit it.
    Default,
}

impl AclKind {
    fn to_xattr_name(self) -> &'static [u8] {
        match self {
            Self::Access => ACCESS_ACL_XATTR,
            Self::Default => DEFAULT_ACL_XATTR,
        }
    }
}

/// Access control lists.
impl Client {
    /// Returns `None` if `inode` has no such ACL. Its mode alone then decides access.
    pub async fn get_acl(&self, inode: InodeId, kind: AclKind) -> Result<Option<Acl>> {
        match self.getxattr(inode, kind.to_xattr_name()).await {
            Err(Error::Errno(Errno::ENODATA)) => Ok(None),
            value => Ok(Acl::decode(&value?)?),
        }
    }

    /// Returns the mode, the owner and both ACLs of one state of `inode`. Separate reads can return the
    /// mask of an ACL as the permissions of the owning group.
    pub async fn get_acls(&self, inode: InodeId) -> Result<EncodedAcls> {
        Ok(execute_typed!(self, Operation::GetAcls { inode }, Success::Acls(acls) => *acls).value)
    }

    /// Replaces an ACL, or without `acl` removes it. An access ACL also sets the permission bits.
    pub async fn set_acl(
        &self,
        inode: InodeId,
        kind: AclKind,
        acl: Option<&Acl>,
    ) -> Result<Mutation<ChangedInode>> {
        let value = acl.map(Acl::encode).unwrap_or_default();
        self.setxattr(inode, kind.to_xattr_name(), value, XattrMode::CreateOrReplace).await
    }
}

/// Adds `umask` to a create or a mkdir. Only the server knows whether a default ACL replaces it.
pub(crate) fn add_umask(mut operation: Operation, umask: u16) -> Operation {
    match operation {
        Operation::Create { parent, name, id, kind, mode, device } if mode & umask != 0 => {
            let xattrs = BTreeMap::new();
            Operation::CreateWithXattrs { parent, name, id, kind, mode, device, umask, xattrs }
        }
        Operation::Mkdir { parent, name, id, mode } if mode & umask != 0 => {
            Operation::MkdirWithUmask { parent, name, id, mode, umask }
        }
        Operation::CreateWithXattrs { umask: ref mut given_umask, .. } => {
            *given_umask |= umask;
            operation
        }
        _ => operation,
    }
}
