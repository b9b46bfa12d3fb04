//! Getattrs. The kernel sends the same one for the permission check of a walk as for `stat`.

use flushline_client::{Attributes, Permissions};
use fuser::INodeNo;

use super::calls::Retry;
use super::{DeferredChecks, Kernel};
use crate::callers::threads::ThreadId;

pub(crate) enum GetattrStart {
    Fetch(Getattr),
    /// The kernel must resolve the path again.
    Stale,
    /// The call is the repetition of a rename into this removed directory.
    Removed,
}

pub(crate) struct Getattr {
    /// Whether it is the permission check of an `open` that has created the file.
    pub is_creation_check: bool,
    /// Whether it is the check of a directory that the caller is moving, and so holds the rename lock for.
    pub is_rename_source: bool,
    pub is_directory: bool,
    pub deferred_checks: DeferredChecks,
}

impl Kernel {
    pub fn begin_getattr(&mut self, thread: ThreadId, node: INodeNo) -> GetattrStart {
        let is_creation_check = self.nodes.get_node(node).is_some_and(|node| {
            node.getattr_count = node.getattr_count.wrapping_add(1);
            node.creator.take_if(|creator| *creator == thread).is_some()
        });
        let call = self.get_call(thread);
        (call.checked_inode, call.snapshot) = (None, None);
        let is_rename_source = call.stage.handle_getattr(node);
        match &mut call.retry {
            Some(Retry::Required) => {
                call.retry = None;
                return GetattrStart::Stale;
            }
            Some(Retry::Rename { unchecked_parent: None, new_parent }) if *new_parent == node => {
                call.retry = None;
                return GetattrStart::Removed;
            }
            Some(Retry::Rename { unchecked_parent, .. }) => {
                unchecked_parent.take_if(|parent| *parent == node);
            }
            Some(Retry::Open) | None => {}
        }
        GetattrStart::Fetch(Getattr {
            is_creation_check,
            is_rename_source,
            is_directory: node == INodeNo::ROOT || self.nodes.get_location(node).is_some(),
            deferred_checks: self.take_deferred_checks(thread),
        })
    }

    /// Returns whether the dentry of the directory `node` must move to `parent` before the reply.
    pub fn check_parent(
        &mut self,
        thread: ThreadId,
        node: INodeNo,
        parent: INodeNo,
        getattr: &Getattr,
    ) -> bool {
        let is_outdated = !self.nodes.is_child_of(node, parent);
        // A rename does not resolve `..`, and holds the locks that the move needs.
        if is_outdated && getattr.is_rename_source {
            self.get_call(thread).retry = Some(Retry::Required);
        }
        is_outdated && !getattr.is_rename_source
    }

    pub fn finish_getattr(&mut self, thread: ThreadId, attributes: Attributes) {
        if self.can_follow_walks(thread) {
            self.get_call(thread).checked_inode = Some(attributes);
        }
    }

    /// Whether the kernel has just checked `thread` against other permissions of the same inode. The lookup
    /// of a rename's source follows the check of another directory, but the service checks the rename.
    pub fn has_checked_other_permissions(
        &mut self,
        thread: ThreadId,
        present: Permissions,
    ) -> bool {
        let checked = self.get_call(thread).checked_inode;
        checked.is_some_and(|checked| checked.id == present.id && present != checked.into())
    }
}
