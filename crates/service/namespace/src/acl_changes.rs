//! Sets, updates and inherits the ACLs of an inode. They are always in its own record.

use bytes::Bytes;
use flushline_faults::Mutant;
use flushline_protocol::{
    ACCESS_ACL_XATTR, ACL_FLAG, ACL_XATTRS, Attributes, DEFAULT_ACL_XATTR, Errno, FileKind, Inode,
    InodeId, LockMode, MAX_COPIED_ACL_BYTES, MAX_XATTR_BYTES, PROJECT_XATTR, Success,
};

use crate::acl::Acl;
use crate::context::{Context, StepResult, View};
use crate::overflow::count_stored_xattr_bytes;
use crate::permissions::{Caller, PERMISSION_MASK, SETGID, require};

impl<V: View> Context<'_, V> {
    pub fn execute_get_acls(&mut self, id: InodeId) -> StepResult<Success, V> {
        Ok(Success::Acls(Box::new((&self.read_inode(id, LockMode::Shared)?).into())))
    }

    /// Sets the ACL `name`, or removes it if `value` is empty.
    pub fn execute_set_acl(
        &mut self,
        id: InodeId,
        name: &[u8],
        value: &[u8],
    ) -> StepResult<Success, V> {
        let mut whole = self.read_whole_inode(id, LockMode::Exclusive)?;
        let inode = &mut whole.inode;
        require(inode.attributes.kind != FileKind::Symlink, Errno::EOPNOTSUPP)?;
        require(self.caller.is_owner_or_root(&inode.attributes), Errno::EPERM)?;
        require(value.len() <= MAX_XATTR_BYTES, Errno::E2BIG)?;
        self.caller.set_acl(inode, name, value)?;
        check_xattr_capacity(inode)?;
        self.rewrite_overflow(inode)?;
        Ok(Success::Attributes(self.touch_inode(whole)))
    }

    /// Applies the default ACL of `stripe` to the new `inode`, and returns whether there is one.
    #[cold]
    pub fn inherit_acl(&mut self, stripe: InodeId, inode: &mut Inode) -> StepResult<bool, V> {
        let Some(value) = self.find_system_xattr(stripe, DEFAULT_ACL_XATTR)? else {
            return Ok(false);
        };
        let (Some(mut acl), false) =
            (Acl::decode(value)?, inode.attributes.kind == FileKind::Symlink)
        else {
            return Ok(false);
        };
        if inode.attributes.kind == FileKind::Directory {
            store_acl(inode, DEFAULT_ACL_XATTR, Some(&acl));
        }
        acl.set_mode(acl.to_mode() & inode.attributes.mode);
        store_access_acl(inode, &acl);
        check_xattr_capacity(inode)?;
        Ok(true)
    }
}

impl Caller<'_> {
    /// Sets the ACL `name` of `inode`, or removes it if `value` is empty. It does not check the owner.
    pub fn set_acl(self, inode: &mut Inode, name: &[u8], value: &[u8]) -> Result<(), Errno> {
        require(inode.attributes.kind != FileKind::Symlink, Errno::EOPNOTSUPP)?;
        let name = if name == ACCESS_ACL_XATTR { ACCESS_ACL_XATTR } else { DEFAULT_ACL_XATTR };
        match Acl::decode(value)? {
            None => store_acl(inode, name, None),
            Some(acl) if name == ACCESS_ACL_XATTR => {
                store_access_acl(inode, &acl);
                if !self.is_member_or_root(inode.attributes.gid) {
                    inode.attributes.mode &= !SETGID;
                }
            }
            Some(acl) => {
                require(inode.attributes.kind == FileKind::Directory, Errno::EACCES)?;
                store_acl(inode, name, Some(&acl));
            }
        }
        Ok(())
    }
}

pub fn check_xattr_capacity(inode: &Inode) -> Result<(), Errno> {
    require(count_stored_xattr_bytes(inode) <= MAX_XATTR_BYTES, Errno::ENOSPC)?;
    require(inode.count_copied_acl_bytes() <= MAX_COPIED_ACL_BYTES, Errno::ENOSPC)
}

fn store_access_acl(inode: &mut Inode, acl: &Acl) {
    inode.attributes.mode = inode.attributes.mode & !PERMISSION_MASK | acl.to_mode();
    store_acl(inode, ACCESS_ACL_XATTR, Some(acl).filter(|acl| !acl.is_minimal()));
}

fn store_acl(inode: &mut Inode, name: &'static [u8], acl: Option<&Acl>) {
    match acl {
        Some(acl) => inode.xattrs.insert(Bytes::from_static(name), acl.encode()),
        None => inode.xattrs.remove(name),
    };
    update_acl_flag(inode);
}

fn update_acl_flag(inode: &mut Inode) {
    let has_acl = ACL_XATTRS.iter().any(|name| inode.xattrs.contains_key(*name));
    inode.attributes.mode = inode.attributes.unix_mode() | if has_acl { ACL_FLAG } else { 0 };
}

/// Sets the mode of `inode`, and the class entries of its access ACL.
pub fn change_mode(inode: &mut Inode, mode: u16) {
    inode.attributes.mode = mode | inode.attributes.mode & ACL_FLAG;
    if inode.attributes.has_acl()
        && !Mutant::ChmodKeepsAclMask.is_active()
        && let Some(value) = inode.xattrs.get_mut(ACCESS_ACL_XATTR)
        && let Ok(Some(mut acl)) = Acl::decode(value)
    {
        acl.set_mode(mode);
        *value = acl.encode();
    }
}

/// Whether each hidden stripe has a copy of its directory's extended attribute `name`.
pub fn is_copied_to_stripes(name: &[u8]) -> bool {
    ACL_XATTRS.contains(&name) || name == PROJECT_XATTR
}

/// Replaces the ACLs and the project of `stripe` by those in `xattrs`.
pub fn replace_copied_xattrs(stripe: &mut Inode, xattrs: &[(Bytes, Bytes)]) {
    stripe.xattrs.retain(|name, _| !is_copied_to_stripes(name));
    stripe.xattrs.extend(xattrs.iter().filter(|(name, _)| is_copied_to_stripes(name)).cloned());
    update_acl_flag(stripe);
}

/// Returns the hidden stripe with `attributes`, and with copies of the ACLs and the project of its `directory`.
pub fn build_hidden_stripe(attributes: Attributes, directory: &Inode) -> Inode {
    let mut stripe = Inode::from(attributes);
    if attributes.has_acl() && !Mutant::StripesLackAcls.is_active() {
        let acls = ACL_XATTRS.iter().filter_map(|name| directory.xattrs.get_key_value(*name));
        stripe.xattrs.extend(acls.map(|(name, value)| (name.clone(), value.clone())));
    }
    let project = directory.xattrs.get_key_value(PROJECT_XATTR);
    stripe.xattrs.extend(project.map(|(name, value)| (name.clone(), value.clone())));
    stripe
}
