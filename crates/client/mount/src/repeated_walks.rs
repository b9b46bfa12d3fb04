//! Protects a system call that has used up the kernel's single retry after `ESTALE`.
//!
//! A second moved directory on its path could fail it, and the mount does not know that path. So before
//! the walk leaves a directory below the first moved one, the mount relocates all its moved children.

use flushline_client::{Error, FileKind};
use fuser::INodeNo;

use crate::convert::{to_inode, to_node};
use crate::state::{MountState, Tables};
use crate::threads::ThreadId;

/// Ends a walk whose thread never returns to its start, because the kernel reports no end of a call.
const MAX_LISTING_COUNT: u8 = 32;

#[derive(Clone, Copy)]
pub(crate) struct RepeatedWalk {
    start: INodeNo,
    moved_directory: INodeNo,
    listing_count: u8,
}

impl Tables {
    /// Follows the getattr of `node`, before which the mount has relocated `moved_directory`, if any.
    /// Returns whether the children of `node` must be relocated.
    pub fn advance_repeated_walk(
        &mut self,
        thread: ThreadId,
        node: INodeNo,
        moved_directory: Option<INodeNo>,
    ) -> bool {
        // Had the kernel accepted the lookup of that directory, it would ask for its attributes next.
        if let Some(moved_directory) = moved_directory.filter(|&moved| moved != node) {
            let walk = RepeatedWalk { start: node, moved_directory, listing_count: 0 };
            self.repeated_walks.insert(thread, walk);
            return false;
        }
        let walk = self.repeated_walks.remove(&thread);
        let Some(mut walk) =
            walk.filter(|walk| walk.start != node && walk.listing_count < MAX_LISTING_COUNT)
        else {
            return false;
        };
        let is_below = self.nodes.is_ancestor_of(walk.moved_directory, node);
        walk.listing_count += u8::from(is_below);
        self.repeated_walks.insert(thread, walk);
        is_below
    }
}

impl MountState {
    pub async fn relocate_children(&self, thread: ThreadId, parent: INodeNo) -> Result<(), Error> {
        let mut listing = self.get_root_client().list_directory(to_inode(parent));
        while let Some(entries) = listing.read_page().await? {
            let directories =
                entries.iter().filter(|entry| entry.child.kind == FileKind::Directory);
            for node in Vec::from_iter(directories.map(|entry| to_node(entry.child.id))) {
                if self.lock_tables().nodes.get_parent(node).is_some_and(|old| old != parent) {
                    // If the walk needs this directory, its own lookup tries again.
                    _ = self.relocate_during_request(thread, node, parent).await;
                }
            }
        }
        Ok(())
    }
}
