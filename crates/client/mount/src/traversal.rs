//! Path walks that do not wait for the size, link count and times of the directories on the path.
//!
//! Those are in doubt while a transaction in the directory waits for a stopped shard. A walk needs
//! only the permissions, but the kernel sends the same getattr for a permission check as for
//! `stat`. The caller's kernel stack tells them apart. If the stack is unreadable, a getattr fetches
//! all attributes, which is always correct but may wait.

use std::pin::pin;
use std::time::SystemTime;

use flushline_client::{Attributes, Error, FileKind, InodeId, Permissions, to_file_time};
use fuser::INodeNo;
use futures_util::FutureExt;
use futures_util::future::{OptionFuture, try_join};

use crate::nodes::Location;
use crate::prediction::WalkPosition;
use crate::state::{MountState, ignore_missing};
use crate::system_call::KernelStack;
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
        let found = self.lookup_prefetched(thread, location).await?;
        // The name probably still refers to the same directory, so one round trip suffices.
        let expected =
            found.is_none().then(|| self.lock_tables().nodes.find_directory(location)).flatten();
        let prefetch = pin!(OptionFuture::from(expected.map(|id| client.get_permissions(id))));
        let prefetch = start_future(prefetch);
        let found = match found {
            Some(found) => found,
            None => client.lookup_entry(parent, location.name.clone()).await?,
        };
        let child = match found {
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
        match ignore_missing(result)? {
            Some(attributes) => Ok(attributes),
            None => client.lookup_attributes(parent, location.name.clone()).await,
        }
    }

    /// Returns the attributes for the reply to a getattr.
    pub async fn get_attributes(
        &self,
        thread: ThreadId,
        node: INodeNo,
    ) -> Result<Attributes, Error> {
        let (mut walk, inode, is_directory) = {
            let tables = &mut *self.lock_tables();
            tables.rename_sources.remove(&thread);
            let is_directory = node == INodeNo::ROOT || tables.nodes.get_location(node).is_some();
            (tables.walks.remove(&thread), tables.nodes.get_inode(node), is_directory)
        };
        if let Some(current) = &mut walk
            && let Some(attributes) = self.getattr_prefetched(thread, current, inode).await?
            && let Some(walk) = walk.take()
        {
            self.keep_walk(thread, walk);
            return Ok(self.record_attributes(node, attributes));
        }
        let needs_stack = is_directory && !self.is_caching();
        let stack = if needs_stack { KernelStack::read(thread) } else { KernelStack::default() };
        if let Some(walk) = walk.filter(|walk| walk.is_preparing_mutation(thread, &stack))
            && let permissions = walk.get_permissions()
            && permissions.id == inode
            && self.has_permissions(permissions)
        {
            self.keep_walk(thread, walk);
            return Ok(self.fill_attributes(node, permissions));
        }
        let fetch = async {
            if stack.is_checking_permissions()
                && let Some(permissions) = self.fetch_permissions(thread, &stack, inode).await?
            {
                return Ok(self.record_attributes(node, self.fill_attributes(node, permissions)));
            }
            self.fetch_attributes(node).await
        };
        Ok(try_join(fetch, self.refresh_location(thread, node)).await?.0)
    }

    /// If `thread` is about to search `directory`, this also prefetches the rest of its walk.
    async fn fetch_permissions(
        &self,
        thread: ThreadId,
        stack: &KernelStack,
        directory: InodeId,
    ) -> Result<Option<Permissions>, Error> {
        let position = WalkPosition::Start { is_mount_root: directory == InodeId::ROOT };
        let Some(walk) = self.start_walk(thread, stack, directory, position).await? else {
            return ignore_missing(self.get_root_client().get_permissions(directory).await);
        };
        let permissions = walk.get_permissions();
        self.keep_walk(thread, walk);
        Ok(Some(permissions))
    }

    /// Completes `permissions` with the last known attributes, or those of a new directory.
    pub fn fill_attributes(&self, node: INodeNo, permissions: Permissions) -> Attributes {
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
