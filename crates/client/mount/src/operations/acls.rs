//! Reads of ACLs, by a program or by a permission check of the kernel.
//!
//! The kernel would cache each reply for all threads and without a timeout, so the mount expires the inode before it
//! replies. Each check and each `getxattr` then gets its own reply, from a state during the call.

use bytes::Bytes;
use flushline_client::{Acl, EncodedAcls, Errno, Error, Permissions};
use flushline_protocol::{ACCESS_ACL_XATTR, ACL_FLAG, ACL_XATTRS};
use fuser::INodeNo;

use crate::callers::RequestCaller;
use crate::convert::to_inode;
use crate::internal::Purpose;
use crate::kernel::AclCheck;
use crate::state::{MountState, ignore_missing};

/// For a permission check of an inode whose owner or group keeps changing.
const MAX_CHECK_ATTEMPTS: usize = 32;
const GROUP_MASK: u16 = libc::S_IRWXG as u16;

impl MountState {
    /// Fails if the extended attribute `name` is an ACL, and this mount refuses to change those.
    pub fn check_acl_support(&self, name: &[u8]) -> Result<(), Errno> {
        if ACL_XATTRS.contains(&name) && !self.has_acls() { Err(Errno::EOPNOTSUPP) } else { Ok(()) }
    }

    /// Returns the reply to a getxattr of the ACL `name`, for which the kernel has `capacity` bytes.
    pub async fn get_acl(
        &self,
        caller: RequestCaller,
        node: INodeNo,
        name: Bytes,
        capacity: u32,
    ) -> Result<Bytes, Error> {
        let thread = caller.thread;
        // The check then uses the mode and the capabilities. A refresh must not wait for the shards of the root.
        if matches!(self.get_purpose(thread), Some(Purpose::RefreshAttributes(_)))
            && (self.can_open_nodes()
                || !self.update_node(node, |node| node.last_attributes.has_acl())?)
        {
            return Err(Errno::EAGAIN.into());
        }
        let check = (name == ACCESS_ACL_XATTR)
            .then(|| self.lock_tables().kernel.take_acl_check(thread, caller.uid, node));
        let Some(check) = check.flatten() else {
            // It is never refused, because overlayfs reads an ACL for its own check without a getattr.
            let result = self.get_xattr(&self.get_root_client(), node, name).await;
            self.prevent_acl_caching(thread, node, false).await;
            return result;
        };
        let value = self.get_acl_for_check(caller, node, &check).await?;
        if value.is_empty() {
            return Err(Errno::ENODATA.into());
        }
        // Only after this error does the kernel consider capabilities.
        if value.len() > capacity as usize && capacity > 0 && caller.may_override_permissions()? {
            return Err(Errno::EACCES.into());
        }
        Ok(value)
    }

    /// Returns the access ACL of `node`, or 0 bytes, so that `check` has the result of one state.
    async fn get_acl_for_check(
        &self,
        caller: RequestCaller,
        node: INodeNo,
        check: &AclCheck,
    ) -> Result<Bytes, Error> {
        let get_recorded = || self.update_node(node, |node| node.last_attributes.into());
        for attempt in 0..MAX_CHECK_ATTEMPTS {
            let applied = get_recorded()?;
            // It can wait for a change, so it precedes the read.
            self.prevent_acl_caching(caller.thread, node, attempt > 0).await;
            let (permissions, mut value) = self.read_checked_state(node, check).await?;
            // Linux ignores an ACL whose mask is empty.
            if (value.is_empty() || permissions.mode & GROUP_MASK == 0)
                && self.lock_tables().kernel.may_use_other_mode(check, permissions)
                && !caller.overrides_all_permissions()?
            {
                // It means the same as no ACL, but the kernel uses it instead of its mode.
                value = Acl::from_mode(permissions.mode).encode();
            }
            // The kernel applies an ACL to the owner and the group of its copy, which is `applied` or a later state.
            let has_same_class = |copy: Permissions| {
                Ok::<_, Error>(
                    (copy.uid, copy.gid) == (permissions.uid, permissions.gid)
                        || caller.has_same_class(copy, permissions)?,
                )
            };
            if value.is_empty()
                || self.get_purpose(caller.thread).is_some()
                || has_same_class(applied)? && has_same_class(get_recorded()?)?
            {
                return Ok(value);
            }
        }
        // It becomes `ESTALE`, after which the kernel repeats a call by path.
        Err(Errno::ENOENT.into())
    }

    /// Returns the permissions and the access ACL of one state of `node`.
    async fn read_checked_state(
        &self,
        node: INodeNo,
        check: &AclCheck,
    ) -> Result<(Permissions, Bytes), Error> {
        // The getattr of a permission check is part of the same call. The option accepts an older state for `fgetxattr`.
        if !self.has_acls()
            && check.permissions.mode & ACL_FLAG == 0
            && !self.lock_tables().kernel.may_use_other_mode(check, check.permissions)
        {
            return Ok((check.permissions, Bytes::new()));
        }
        let acls = match ignore_missing(self.get_root_client().get_acls(to_inode(node)).await) {
            Ok(Some(acls)) => acls,
            Ok(None) => {
                self.update_deleted_inode(node, |deleted| EncodedAcls::from(&deleted.inode)).await?
            }
            // The `open` has created its file, so it must not fail. Its check demands no permission.
            Err(error) if check.is_creation_check => {
                self.handle_error(&error);
                return Ok((check.permissions, Bytes::new()));
            }
            Err(error) => return Err(error),
        };
        Ok((acls.permissions, acls.access))
    }
}
