//! Permission checks that read an access ACL.
//!
//! Unless the caller owns an inode, a check is a getattr and then a getxattr. Between them the kernel takes the mode
//! from its copy of the inode, which any thread's reply may have replaced. If the getxattr returns an ACL, that
//! decides together with the copy's owner and group. Otherwise that mode does.

use flushline_client::{Attributes, Permissions};
use flushline_protocol::ACL_FLAG;
use fuser::INodeNo;

use super::Kernel;
use crate::callers::threads::ThreadId;
use crate::convert::to_node;

/// A getattr that the getxattr of a permission check may follow. `fstat` and `fgetxattr` send the same requests.
#[derive(Clone, Copy)]
pub(crate) struct AclCheck {
    /// The reply to the getattr.
    pub permissions: Permissions,
    /// Whether it is the check of an `open` that has created the file.
    pub is_creation_check: bool,
    acl_change_count: u32,
}

/// Whether the mode of one of two states can grant what neither does, if it is used with the other's ACL or group.
pub(super) fn can_mix_states(first: Permissions, second: Permissions) -> bool {
    (first.mode ^ second.mode) & 0o777 != 0
        && ((first.mode | second.mode) & ACL_FLAG != 0 || first.gid != second.gid)
}

impl Kernel {
    /// `attributes` must be recorded, and are the reply to a getattr of `thread`.
    pub fn begin_acl_check(
        &mut self,
        thread: ThreadId,
        attributes: Attributes,
        is_creation_check: bool,
    ) {
        let node = self.nodes.get_node(to_node(attributes.id));
        let acl_change_count = node.map_or(0, |node| node.acl_change_count);
        self.get_call(thread).acl_check =
            Some(AclCheck { permissions: attributes.into(), is_creation_check, acl_change_count });
    }

    /// Returns `None` if a getxattr of the access ACL of `node` by `thread`, which has the user id `uid`, is
    /// no part of a permission check.
    pub fn take_acl_check(
        &mut self,
        thread: ThreadId,
        uid: Option<u32>,
        node: INodeNo,
    ) -> Option<AclCheck> {
        let last = Permissions::from(self.nodes.get_node(node)?.last_attributes);
        let check = match self.can_follow_walks(thread) {
            true => self.get_call(thread).acl_check.take()?,
            false => AclCheck { permissions: last, is_creation_check: false, acl_change_count: 0 },
        };
        let is_owner = uid == Some(check.permissions.uid) && uid == Some(last.uid);
        (check.permissions.id == last.id && !is_owner).then_some(check)
    }

    /// Whether the kernel may use a mode for `check` that must not be combined with the state `present`.
    pub fn may_use_other_mode(&mut self, check: &AclCheck, present: Permissions) -> bool {
        can_mix_states(check.permissions, present)
            || self.nodes.get_node(to_node(present.id)).is_some_and(|node| {
                node.acl_change_count != check.acl_change_count
                    || can_mix_states(node.last_attributes.into(), present)
            })
    }
}
