//! Path walks that do not wait for the size, link count and times of the directories on the path.
//!
//! Those are in doubt while a transaction in the directory waits for a stopped shard. A walk needs
//! only the permissions, but the kernel sends the same getattr for a permission check as for
//! `stat`. The caller's kernel stack tells them apart. If the stack is unreadable, a getattr fetches
//! all attributes, which is always correct but may wait.

use std::pin::pin;
use std::time::SystemTime;

use flushline_client::{Attributes, Error, FileKind, Permissions, to_file_time};
use fuser::INodeNo;
use futures_util::FutureExt;
use futures_util::future::{OptionFuture, try_join};

use crate::nodes::Location;
use crate::state::{MountState, ignore_missing};
use crate::threads::ThreadId;

impl MountState {
    /// Returns the attributes for the reply to a lookup. Of a directory, only the permissions are
    /// current unless the kernel caches the reply.
    pub async fn lookup_attributes(
        &self,
        thread: ThreadId,
        location: &Location,
    ) -> Result<Attributes, Error> {
        let (client, parent) = (self.get_root_client(), self.get_inode(location.parent));
        if self.is_caching() {
            return client.lookup_attributes(parent, location.name.clone()).await;
        }
        // The name probably still refers to the same directory, so one round trip suffices.
        let expected = self.lock_tables().nodes.find_directory(location);
        let prefetch = pin!(OptionFuture::from(expected.map(|id| client.get_permissions(id))));
        let lookup = pin!(client.lookup_entry(parent, location.name.clone()));
        let (prefetch, lookup) = (start_future(prefetch), start_future(lookup));
        let is_walking = expected.is_some() && thread.is_walking_path();

        let child = match lookup.await? {
            (_, Some(attributes)) => return Ok(attributes),
            (child, None) => child,
        };
        let to_attributes = |permissions| self.fill_attributes(INodeNo(child.id.0), permissions);
        let result = match child.kind {
            _ if expected == Some(child.id) => {
                prefetch.await.expect("the directory was expected").map(to_attributes)
            }
            FileKind::Directory => client.get_permissions(child.id).await.map(to_attributes),
            _ => client.getattr(child.id).await,
        };
        let Some(attributes) = ignore_missing(result)? else {
            return client.lookup_attributes(parent, location.name.clone()).await;
        };
        if is_walking && child.kind == FileKind::Directory {
            self.lock_tables().walked_directories.insert(thread, attributes);
        }
        Ok(attributes)
    }

    /// Returns the attributes for the reply to a getattr.
    pub async fn get_attributes(
        &self,
        thread: ThreadId,
        node: INodeNo,
    ) -> Result<Attributes, Error> {
        let (walked, inode, is_directory) = {
            let tables = &mut *self.lock_tables();
            tables.rename_sources.remove(thread);
            let is_directory = node == INodeNo::ROOT || tables.nodes.get_location(node).is_some();
            (tables.walked_directories.remove(thread), tables.nodes.get_inode(node), is_directory)
        };
        if let Some(attributes) = walked.filter(|attributes| attributes.id == inode) {
            return Ok(attributes);
        }
        let fetch = async {
            if is_directory && !self.is_caching() && thread.is_checking_permissions() {
                let result = self.get_root_client().get_permissions(inode).await;
                if let Some(permissions) = ignore_missing(result)? {
                    return Ok(self.fill_attributes(node, permissions));
                }
            }
            self.fetch_attributes(node).await
        };
        Ok(try_join(fetch, self.refresh_location(thread, node)).await?.0)
    }

    /// Completes `permissions` with the last known attributes, or those of a new directory.
    fn fill_attributes(&self, node: INodeNo, permissions: Permissions) -> Attributes {
        let Permissions { id, kind, mode, uid, gid } = permissions;
        if let Ok(attributes) = self.update_node(node, |node| node.last_attributes) {
            return Attributes { mode, uid, gid, ..attributes };
        }
        let [atime, mtime, ctime] = [to_file_time(SystemTime::now()); 3];
        Attributes {
            id,
            kind,
            mode,
            uid,
            gid,
            link_count: 2,
            size: 0,
            device: 0,
            atime,
            mtime,
            ctime,
        }
    }
}

/// Polls `future` once, so that it sends its request now.
fn start_future<F: Future + Unpin>(mut future: F) -> impl Future<Output = F::Output> {
    match (&mut future).now_or_never() {
        Some(output) => std::future::ready(output).left_future(),
        None => future.right_future(),
    }
}
