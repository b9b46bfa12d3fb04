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
    changes: ChangeCounts,
}

/// Counts the differences between the successive states of an inode. The counts wrap.
#[derive(Clone, Copy, Default)]
pub(super) struct ChangeCounts {
    mode: u32,
    /// The changes of the mode from or to a state with an ACL.
    mask: u32,
    group: u32,
}

impl ChangeCounts {
    pub fn record_change(&mut self, old: Permissions, new: Permissions) {
        let has_new_mode = (old.mode ^ new.mode) & 0o777 != 0;
        let has_acl = (old.mode | new.mode) & ACL_FLAG != 0;
        self.mode = self.mode.wrapping_add(has_new_mode.into());
        self.mask = self.mask.wrapping_add((has_new_mode && has_acl).into());
        self.group = self.group.wrapping_add((old.gid != new.gid).into());
    }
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
        let changes = node.map(|node| node.changes).unwrap_or_default();
        self.get_call(thread).acl_check =
            Some(AclCheck { permissions: attributes.into(), is_creation_check, changes });
    }

    /// Returns `None` if a getxattr of the access ACL of `node` by `thread`, which has the user id `uid`, is
    /// no part of a permission check.
    pub fn take_acl_check(
        &mut self,
        thread: ThreadId,
        uid: Option<u32>,
        node: INodeNo,
    ) -> Option<AclCheck> {
        let node = self.nodes.get_node(node)?;
        let (last, changes) = (Permissions::from(node.last_attributes), node.changes);
        let check = match self.can_follow_walks(thread) {
            true => self.get_call(thread).acl_check.take()?,
            // Its getattr may precede any change of a mask.
            false => AclCheck {
                permissions: last,
                is_creation_check: false,
                changes: ChangeCounts { mask: 0, ..changes },
            },
        };
        let is_owner = uid == Some(check.permissions.uid) && uid == Some(last.uid);
        (check.permissions.id == last.id && !is_owner).then_some(check)
    }

    /// Whether the kernel may use a mode for `check` that belongs to another ACL or group than the state `present` has.
    pub fn may_use_other_mode(&mut self, check: &AclCheck, present: Permissions) -> bool {
        let Some(node) = self.nodes.get_node(to_node(present.id)) else { return false };
        let mut changes = node.changes;
        changes.record_change(check.permissions, present);
        changes.record_change(node.last_attributes.into(), present);
        changes.mask != check.changes.mask
            || changes.mode != check.changes.mode && changes.group != check.changes.group
    }
}
