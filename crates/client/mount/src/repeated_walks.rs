//! Protects a system call that has used up the kernel's single retry after `ESTALE`.
//!
//! Another moved directory on its path could fail it, and the mount does not know that path. So before
//! the walk leaves a directory, the mount relocates all its moved children. If a directory arrives there
//! even later, the lookup reports the earlier absence of its name, which needs no move.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use flushline_client::{Error, FileKind, InodeId, Name, Permissions};
use fuser::INodeNo;
use rustc_hash::FxBuildHasher;

use crate::convert::{to_inode, to_node};
use crate::nodes::Location;
use crate::relocation::MovedDirectory;
use crate::state::MountState;
use crate::threads::ThreadId;

/// Ends a walk whose thread never returns to its start, because the kernel reports no end of a call.
const MAX_DIRECTORY_COUNT: usize = 32;
/// How often one directory is listed while each listing has a moved child.
const MAX_LISTING_COUNT: usize = 8;
/// Limits the memory of a [`DirectorySnapshot`].
const MAX_SUBDIRECTORY_COUNT: usize = 256;
/// Longer than a failover. A listing waits for entries that are in doubt, which the walk may not need, and
/// the caller may hold a lock that a move needs.
const LISTING_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) struct RepeatedWalk {
    start: INodeNo,
    moved_directory: INodeNo,
    /// Whether the getattr of `start` may instead be the check of an `rmdir` or a rename, which holds the
    /// lock that a move into `start` needs. Only `moved_directory` and its descendants are then listed.
    may_hold_lock: bool,
    /// A second getattr of one of them may come from a caller that holds its lock.
    listed_directories: Vec<INodeNo>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ListingScope {
    /// For a part of the path that the first attempt has probably passed.
    FirstPage,
    AllPages,
}

/// The state of a directory during the permission check that precedes a thread's lookup in it.
#[derive(Clone)]
pub(crate) struct DirectorySnapshot {
    permissions: Permissions,
    /// Each with the hash of its name.
    subdirectories: Arc<[(u64, InodeId)]>,
}

impl MountState {
    /// Follows the getattr of `node`. The kernel may have repeated the call because of `moved_directory`.
    /// Returns which children of `node` must be relocated.
    pub fn advance_repeated_walk(
        &self,
        thread: ThreadId,
        node: INodeNo,
        moved_directory: Option<MovedDirectory>,
    ) -> Option<ListingScope> {
        let tables = &mut *self.lock_tables();
        let walk = tables.repeated_walks.remove(&thread);
        // Had the kernel accepted the lookup of that directory, it would ask for its attributes next.
        let mut walk = match moved_directory.filter(|moved| moved.node != node) {
            Some(moved) => RepeatedWalk {
                start: node,
                moved_directory: moved.node,
                may_hold_lock: moved.lookup_parents.contains(&node),
                listed_directories: Vec::new(),
            },
            None => walk.filter(|walk| {
                walk.start != node && walk.listed_directories.len() < MAX_DIRECTORY_COUNT
            })?,
        };
        let scope = if walk.listed_directories.contains(&node) {
            None
        } else if tables.nodes.is_ancestor_of(walk.moved_directory, node) {
            Some(ListingScope::AllPages)
        } else {
            (self.can_follow_walks(thread) && !walk.may_hold_lock)
                .then_some(ListingScope::FirstPage)
        };
        walk.listed_directories.extend(scope.map(|_| node));
        tables.repeated_walks.insert(thread, walk);
        scope
    }

    /// Spares the next lookup of `thread` in `parent` a move. After a failure, that lookup tries it.
    pub async fn prepare_repeated_lookup(
        &self,
        thread: ThreadId,
        parent: INodeNo,
        scope: ListingScope,
    ) {
        let is_relocating = &AtomicBool::new(false);
        let relocate_all = async {
            for _ in 0..MAX_LISTING_COUNT {
                if self.relocate_children(thread, parent, scope, is_relocating).await? == 0 {
                    break;
                }
            }
            Ok::<_, Error>(())
        };
        // No move can succeed during a rename, which waits only for shards.
        let wait_for_timeout = async {
            let mut elapsed_time = Duration::ZERO;
            while elapsed_time < LISTING_TIMEOUT {
                self.sleep_for(POLL_INTERVAL).await;
                if !(is_relocating.load(Ordering::Relaxed)
                    && self.lock_tables().is_rename_pending())
                {
                    elapsed_time += POLL_INTERVAL;
                }
            }
        };
        tokio::select! {
            _ = relocate_all => {}
            () = wait_for_timeout => {}
        }
    }

    /// Returns the number of children that it has relocated, and records a snapshot of `parent`.
    async fn relocate_children(
        &self,
        thread: ThreadId,
        parent: INodeNo,
        scope: ListingScope,
        is_relocating: &AtomicBool,
    ) -> Result<usize, Error> {
        let client = self.get_root_client();
        let permissions = client.get_permissions(to_inode(parent)).await?;
        let mut listing = client.list_directory(to_inode(parent));
        let (mut subdirectories, mut page_count, mut relocated_count) = (Vec::new(), 0, 0);
        while let Some(entries) = listing.read_page().await? {
            page_count += 1;
            if scope == ListingScope::FirstPage && page_count > 1 {
                return Ok(relocated_count);
            }
            for entry in entries.iter().filter(|entry| entry.child.kind == FileKind::Directory) {
                if subdirectories.len() <= MAX_SUBDIRECTORY_COUNT {
                    subdirectories.push((hash_name(&entry.name), entry.child.id));
                }
                let node = to_node(entry.child.id);
                if self.lock_tables().nodes.may_need_move(node, parent) {
                    is_relocating.store(true, Ordering::Relaxed);
                    let result = self.relocate_during_request(thread, node, parent).await;
                    is_relocating.store(false, Ordering::Relaxed);
                    relocated_count += usize::from(result.is_ok());
                }
            }
        }
        if subdirectories.len() <= MAX_SUBDIRECTORY_COUNT && self.can_follow_walks(thread) {
            let snapshot = DirectorySnapshot { permissions, subdirectories: subdirectories.into() };
            self.lock_tables().directory_snapshots.insert(thread, snapshot);
        }
        Ok(relocated_count)
    }

    /// Whether the dentry of `child` at `location` needs a move, and that name was absent at some instant
    /// since the snapshot of `thread`. The permissions of the parent must be as they were then.
    pub async fn was_absent_since_snapshot(
        &self,
        thread: ThreadId,
        location: &Location,
        child: InodeId,
    ) -> Result<bool, Error> {
        let (parent, snapshot) = {
            let tables = &mut *self.lock_tables();
            if !tables.nodes.may_need_move(to_node(child), location.parent) {
                return Ok(false);
            }
            (to_inode(location.parent), tables.directory_snapshots.get(&thread))
        };
        let Some(snapshot) = snapshot.filter(|snapshot| snapshot.permissions.id == parent) else {
            return Ok(false);
        };
        // A directory gets a name that is never absent only by replacing another one, which deletes that.
        let name_hash = hash_name(&location.name);
        for &(hash, id) in snapshot.subdirectories.iter() {
            if hash == name_hash && (id == child || !self.is_live_directory(id).await?) {
                return Ok(false);
            }
        }
        Ok(self.get_root_client().get_permissions(parent).await? == snapshot.permissions)
    }
}

fn hash_name(name: &Name) -> u64 {
    FxBuildHasher.hash_one(name.as_bytes())
}
