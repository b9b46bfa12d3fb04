//! Protects a system call that has used up the kernel's single retry after `ESTALE`.
//!
//! Another moved directory on its path could fail it, and the mount does not know that path. So before
//! the walk leaves a directory, the mount relocates all its moved children. If a directory arrives there
//! even later, the lookup reports the earlier absence of its name, which needs no move.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use flushline_client::{Error, FileKind, InodeId};
use fuser::INodeNo;

use crate::callers::threads::ThreadId;
use crate::convert::{to_inode, to_node};
use crate::kernel::{DirectorySnapshot, ListingScope, Location};
use crate::state::MountState;

/// How often one directory is listed while each listing has a moved child.
const MAX_LISTING_COUNT: usize = 8;
/// Limits the memory of a [`DirectorySnapshot`].
const MAX_SUBDIRECTORY_COUNT: usize = 256;
/// Longer than a failover. A listing waits for entries that are in doubt, which the walk may not need, and
/// the caller may hold a lock that a move needs.
const LISTING_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl MountState {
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
                    subdirectories
                        .push((DirectorySnapshot::hash_name(&entry.name), entry.child.id));
                }
                let node = to_node(entry.child.id);
                if self.lock_tables().kernel.nodes.may_need_move(node, parent) {
                    is_relocating.store(true, Ordering::Relaxed);
                    let result = self.relocate_during_request(thread, node, parent).await;
                    is_relocating.store(false, Ordering::Relaxed);
                    relocated_count += usize::from(result.is_ok());
                }
            }
        }
        if subdirectories.len() <= MAX_SUBDIRECTORY_COUNT {
            let snapshot = DirectorySnapshot { permissions, subdirectories: subdirectories.into() };
            self.lock_tables().kernel.record_snapshot(thread, snapshot);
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
        let snapshot = self.lock_tables().kernel.find_snapshot(thread, location.parent, child);
        let Some(snapshot) = snapshot else { return Ok(false) };
        // A directory gets a name that is never absent only by replacing another one, which deletes that.
        let name_hash = DirectorySnapshot::hash_name(&location.name);
        for &(hash, id) in snapshot.subdirectories.iter() {
            if hash == name_hash
                && (id == child || !self.is_live_directory(&self.get_root_client(), id).await?)
            {
                return Ok(false);
            }
        }
        Ok(self.get_root_client().get_permissions(to_inode(location.parent)).await?
            == snapshot.permissions)
    }
}
