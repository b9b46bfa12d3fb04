//! The attributes in the replies to a path walk.
//!
//! A directory's size, link count and times are in doubt while a transaction in it waits for a
//! stopped shard. A walk needs only the permissions, but the kernel sends the same getattr for a
//! permission check as for `stat`. After a timeout the mount reports those attributes as unknown, so
//! that one stopped shard does not block every path through the directory.

use std::pin::pin;
use std::time::{Duration, SystemTime};

use flushline_client::{
    Attributes, Error, Failure, FileKind, InodeId, Permissions, spawn_detached, to_file_time,
};
use fuser::INodeNo;
use futures_util::FutureExt;
use futures_util::future::OptionFuture;

use crate::convert::{to_inode, to_node};
use crate::nodes::Location;
use crate::state::{MountState, ignore_missing};
use crate::threads::ThreadId;

/// Longer than a failover, after which the attributes are known again.
const IN_DOUBT_TIMEOUT: Duration = Duration::from_secs(3);
/// What `find` and `fts` take to mean that a directory's subdirectories are not counted.
const UNKNOWN_LINK_COUNT: u32 = 1;

impl MountState {
    /// Returns the attributes for the reply to a lookup. Of a directory, only the permissions are
    /// current unless the kernel caches the reply.
    pub async fn lookup_attributes(&self, location: &Location) -> Result<Attributes, Error> {
        let (client, parent) = (self.get_root_client(), to_inode(location.parent));
        if self.is_caching() {
            return client.lookup_attributes(parent, location.name.clone()).await;
        }
        // The name probably still refers to the same directory, so one round trip suffices.
        let expected = self.lock_tables().nodes.find_directory(location).map(to_inode);
        let permissions = pin!(OptionFuture::from(expected.map(|id| client.get_permissions(id))));
        let permissions = start_future(permissions);
        let child = match client.lookup_entry(parent, location.name.clone()).await? {
            (_, Some(attributes)) => return Ok(attributes),
            (child, None) => child,
        };
        let to_attributes = |permissions| self.fill_attributes(permissions);
        let result = match child.kind {
            _ if expected == Some(child.id) => {
                permissions.await.expect("the directory was expected").map(to_attributes)
            }
            FileKind::Directory => client.get_permissions(child.id).await.map(to_attributes),
            _ => client.getattr(child.id).await,
        };
        match ignore_missing(result)? {
            Some(attributes) => Ok(attributes),
            None => client.lookup_attributes(parent, location.name.clone()).await,
        }
    }

    /// Returns the attributes for the reply to a getattr, or `None` if the kernel must resolve the
    /// path again.
    pub async fn get_attributes(
        &self,
        thread: ThreadId,
        node: INodeNo,
    ) -> Result<Option<Attributes>, Error> {
        let is_rename_source = self.lock_tables().record_getattr(thread, node);
        if self.lock_tables().skipped_relocations.remove(&thread).is_some() {
            return Ok(None);
        }
        let moved_directory = self.run_deferred_checks(thread).await;
        if self.lock_tables().advance_repeated_walk(thread, node, moved_directory) {
            // A listing waits for entries that are in doubt, which the walk may not need.
            tokio::select! {
                _ = self.relocate_children(node) => {}
                () = self.sleep_for(IN_DOUBT_TIMEOUT) => {}
            }
        }
        let is_directory =
            node == INodeNo::ROOT || self.lock_tables().nodes.get_location(node).is_some();
        let attributes = if is_directory {
            let fetch = pin!(self.fetch_attributes(node));
            let is_in_doubt = self.lock_tables().in_doubt_directories.contains(&node);
            let fetch = (!is_in_doubt).then(|| start_future(fetch));
            let parent = self.get_root_client().lookup_parent(to_inode(node)).await;
            let has_right_parent = match ignore_missing(parent)? {
                Some(parent) => {
                    self.update_parent(thread, node, to_node(parent), is_rename_source).await
                }
                None => self.is_location_final(node).await?,
            };
            if !has_right_parent {
                return Ok(None);
            }
            self.wait_for_directory_attributes(node, fetch).await?
        } else {
            self.fetch_attributes(node).await?
        };
        self.refresh_kernel_attributes(thread, node).await;
        Ok(Some(attributes))
    }

    /// The shard of `node` has just answered another request, so a slow `fetch` waits for other shards.
    async fn wait_for_directory_attributes(
        &self,
        node: INodeNo,
        fetch: Option<impl Future<Output = Result<Attributes, Error>>>,
    ) -> Result<Attributes, Error> {
        if let Some(fetch) = fetch {
            tokio::select! {
                biased;
                result = fetch => if !is_timeout(&result) { return result },
                () = self.sleep_for(IN_DOUBT_TIMEOUT) => {}
            }
            if self.lock_tables().in_doubt_directories.insert(node) {
                spawn_detached(self.clone().wait_until_resolved(to_inode(node)));
            }
        }
        let permissions = self.get_root_client().get_permissions(to_inode(node)).await;
        match ignore_missing(permissions)? {
            Some(permissions) if self.lock_tables().in_doubt_directories.contains(&node) => {
                Ok(self.record_attributes(to_unknown_attributes(permissions)))
            }
            _ => self.fetch_attributes(node).await,
        }
    }

    async fn wait_until_resolved(self, directory: InodeId) {
        tracing::warn!(%directory, "a directory's size, link count and times wait for a stopped shard");
        while is_timeout(&self.get_root_client().getattr(directory).await) {}
        self.lock_tables().in_doubt_directories.remove(&to_node(directory));
    }

    /// Completes `permissions` with the last known attributes.
    fn fill_attributes(&self, permissions: Permissions) -> Attributes {
        let Permissions { id, mode, uid, gid, .. } = permissions;
        self.update_node(to_node(id), |node| Attributes { mode, uid, gid, ..node.last_attributes })
            .unwrap_or_else(|_| to_unknown_attributes(permissions))
    }
}

fn is_timeout<T>(result: &Result<T, Error>) -> bool {
    matches!(result, Err(Error::Failed(Failure::TimedOut | Failure::Unavailable)))
}

/// The times are the present, so that no program takes the directory for unchanged.
fn to_unknown_attributes(Permissions { id, kind, mode, uid, gid }: Permissions) -> Attributes {
    let [atime, mtime, ctime] = [to_file_time(SystemTime::now()); 3];
    let link_count = UNKNOWN_LINK_COUNT;
    Attributes { id, kind, mode, uid, gid, link_count, size: 0, device: 0, atime, mtime, ctime }
}

/// Polls `future` once, so that it sends its request now.
fn start_future<F: Future + Unpin>(mut future: F) -> impl Future<Output = F::Output> {
    match (&mut future).now_or_never() {
        Some(output) => std::future::ready(output).left_future(),
        None => future.right_future(),
    }
}
