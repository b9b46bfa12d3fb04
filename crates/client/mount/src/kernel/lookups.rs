//! Lookups, and the renames and removals that the kernel applies to their results.

use flushline_client::{Attributes, Child, FileKind, InodeId};
use fuser::INodeNo;

use super::calls::{PossibleRename, Retry, Stage};
use super::{Kernel, Location, Node};
use crate::callers::threads::ThreadId;
use crate::convert::{to_inode, to_node};

/// The first successful lookup in a sequence of a thread's lookups.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct RenameSource {
    pub location: Location,
    pub inode: InodeId,
}

impl Kernel {
    /// Returns the source of the rename, if `location` is the target of one.
    pub fn begin_lookup(&mut self, thread: ThreadId, location: &Location) -> Option<RenameSource> {
        self.get_call(thread).stage.handle_lookup(location)
    }

    /// The kernel refuses a rename if, by its dentries, one operand is an ancestor of the other. Returns the
    /// directories between them.
    pub fn list_directories_between(
        &self,
        source: &RenameSource,
        target: &Location,
    ) -> Vec<INodeNo> {
        let nodes = &self.nodes;
        let target_pair = nodes.find_directory(target).zip(Some(source.location.parent));
        [(to_node(source.inode), target.parent)]
            .into_iter()
            .chain(target_pair)
            .filter(|&(operand, descendant)| nodes.is_ancestor_of(operand, descendant))
            .flat_map(|(operand, descendant)| {
                nodes.list_ancestors(descendant).take_while(move |node| *node != operand)
            })
            .collect()
    }

    /// The kernel would refuse the move of `source` into its removed descendant `new_parent` with `EINVAL`.
    /// After `ESTALE`, the permission check of `new_parent` in the repeated call gives `ENOENT` instead.
    pub fn repeat_rename(&mut self, thread: ThreadId, source: &RenameSource, new_parent: INodeNo) {
        let unchecked_parent = Some(source.location.parent);
        self.get_call(thread).retry = Some(Retry::Rename { unchecked_parent, new_parent });
    }

    /// Whether `node` at `location` is the source of a rename into a removed directory, and has its dentry
    /// in another parent. `ENOENT` then drops no dentry, whereas a move would use up the kernel's retry.
    ///
    /// Only the source of a rename is looked up directly after the permission check of another directory.
    pub fn is_moved_source_of_failing_rename(
        &mut self,
        thread: ThreadId,
        location: &Location,
        node: INodeNo,
    ) -> bool {
        self.nodes.has_other_parent(node, location.parent)
            && self.get_call(thread).checked_inode.is_some_and(|checked| {
                checked.link_count == 0 && to_node(checked.id) != location.parent
            })
    }

    /// Counts the reply that shows `attributes` at `location`, and returns their node. Returns `None` if the
    /// kernel must resolve the path again instead.
    pub fn accept_lookup(
        &mut self,
        thread: ThreadId,
        location: Location,
        attributes: Attributes,
        is_rename_target: bool,
    ) -> Option<&mut Node> {
        let (node, parent) = (to_node(attributes.id), location.parent);
        if attributes.kind == FileKind::Directory {
            self.check_location_later(thread, node, parent);
        }
        // The kernel would fail with `ELOOP`, which it does not retry.
        if self.nodes.has_other_parent(node, parent) && self.nodes.is_ancestor_of(node, parent) {
            self.relocate_before_retry(thread, node, parent);
            return None;
        }
        if !is_rename_target && self.can_follow_walks(thread) {
            let source = RenameSource { location: location.clone(), inode: attributes.id };
            let rename = PossibleRename { source, expected_checks: Vec::new() };
            self.get_call(thread).stage = Stage::LookedUp(rename);
        }
        let node = self.nodes.add_lookup(location, attributes);
        node.attribute_copy.add_reader(thread);
        Some(node)
    }

    /// Follows a lookup that has returned `child`, or else `ESTALE`.
    pub fn finish_lookup(&mut self, thread: ThreadId, location: Location, child: Option<Child>) {
        if self.can_follow_walks(thread) {
            self.get_call(thread).last_lookup = Some((location, child));
        }
    }

    /// Follows a lookup that has failed, which ends a repeated rename before it reaches its new parent.
    pub fn fail_lookup(&mut self, thread: ThreadId, location: Location, is_absent: bool) {
        if is_absent {
            self.nodes.record_absence(&location);
        }
        self.get_call(thread).retry.take_if(|retry| matches!(retry, Retry::Rename { .. }));
        self.finish_lookup(thread, location, None);
    }

    /// Returns the inode that the kernel has locked at `location` for the removal or the rename of `thread`.
    /// Of an anonymous lookup, only a directory is known.
    pub fn take_locked_child(&mut self, thread: ThreadId, location: &Location) -> Option<Child> {
        let lookup =
            self.get_call(thread).last_lookup.take().filter(|lookup| lookup.0 == *location);
        let find_directory = || {
            let id = to_inode(self.nodes.find_directory(location)?);
            Some(Child { id, kind: FileKind::Directory })
        };
        let child = lookup.map_or_else(find_directory, |lookup| lookup.1)?;
        // The request proves that the kernel has moved the dentry here.
        if self.nodes.get_location(to_node(child.id)) == Some(location) {
            self.nodes.get_node(to_node(child.id))?.is_location_uncertain = false;
        }
        Some(child)
    }

    pub fn begin_rename(&mut self, thread: ThreadId) {
        self.get_call(thread).retry.take_if(|retry| *retry == Retry::Required);
    }

    /// `moved` is the inode that the service has moved, if it has.
    pub fn finish_rename(
        &mut self,
        thread: ThreadId,
        from: &Location,
        to: Location,
        moved: Option<InodeId>,
    ) {
        if from.parent != to.parent {
            self.record_rename_lock(thread);
        }
        let Some(moved) = moved else { return };
        // The kernel moves the dentry that it looked up, even if the name has since been replaced.
        let source = self.get_call(thread).stage.take_rename().map(|rename| rename.source);
        let inode =
            source.filter(|source| source.location == *from).map_or(moved, |source| source.inode);
        self.nodes.set_location(to_node(inode), to);
    }
}
