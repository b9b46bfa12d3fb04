//! The attributes in the replies to a path walk.
//!
//! The kernel sends the same getattr for the permission check of a walk as for `stat`. Both therefore
//! wait while a directory's size, link count and times depend on a stopped shard.

use std::pin::pin;

use flushline_client::{Attributes, Client, Errno, Error, Failure, Permissions};
use fuser::INodeNo;
use futures_util::FutureExt;
use futures_util::future::OptionFuture;

use crate::aliases::get_internal_attributes;
use crate::convert::{to_inode, to_node};
use crate::kernel_attributes::ReplyKind;
use crate::nodes::Location;
use crate::state::{MountState, ignore_missing};
use crate::threads::ThreadId;

impl MountState {
    /// Returns the attributes for the reply to a lookup. Of a directory that the kernel already has,
    /// only the permissions are current unless it caches the reply. A `stat` sends a getattr next.
    pub async fn lookup_attributes(
        &self,
        client: &Client,
        location: &Location,
    ) -> Result<Attributes, Error> {
        let parent = to_inode(location.parent);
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
        let last_attributes = self.update_node(to_node(child.id), |node| node.last_attributes);
        let result = match last_attributes {
            Ok(last_attributes) if expected == Some(child.id) => {
                let permissions = permissions.await.expect("the directory was expected");
                permissions.map(|Permissions { mode, uid, gid, .. }| Attributes {
                    mode,
                    uid,
                    gid,
                    ..last_attributes
                })
            }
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
        if let Some(attributes) = get_internal_attributes(node) {
            return Ok(Some(attributes));
        }
        if node == INodeNo::ROOT
            && let Some(attributes) = self.get_root_for_refresh(thread)
        {
            return Ok(Some(attributes));
        }
        if self.is_removed_rename_parent(thread, node) {
            self.lock_tables().record_getattr(thread, node);
            return Err(Errno::ENOENT.into());
        }
        let creator =
            self.update_node(node, |node| node.creator.take_if(|creator| *creator == thread));
        let attributes = match self.resolve_attributes(thread, node).await {
            Ok(None) => return Ok(None),
            Ok(Some(attributes)) => self.record_attributes(attributes),
            // This is the permission check of an `open` that has created the file, so it must not fail.
            Err(error) if matches!(creator, Ok(Some(_))) => {
                self.handle_error(&error);
                if self.is_caching() || thread == ThreadId::UNKNOWN {
                    // It may also be a later call, which must not get the attributes of the create.
                    return Err(Failure::TimedOut.into());
                }
                self.update_node(node, |node| node.last_attributes)?
            }
            Err(Error::Errno(Errno::ENOENT)) => return Ok(None),
            Err(error) => return Err(error),
        };
        if node == INodeNo::ROOT {
            self.disable_data_calls(thread).await;
        }
        if self.can_follow_walks(thread) {
            self.lock_tables().last_getattrs.insert(thread, attributes);
        }
        Ok(Some(self.prepare_reply(thread, attributes, ReplyKind::Getattr).await))
    }

    async fn resolve_attributes(
        &self,
        thread: ThreadId,
        node: INodeNo,
    ) -> Result<Option<Attributes>, Error> {
        let is_rename_source = self.lock_tables().record_getattr(thread, node);
        if self.lock_tables().skipped_relocations.remove(&thread).is_some() {
            return Ok(None);
        }
        let moved_directory = self.run_deferred_checks(thread).await;
        self.yield_to_moving_lookups(thread).await;
        let listing_scope = self.advance_repeated_walk(thread, node, moved_directory);
        let is_directory =
            node == INodeNo::ROOT || self.lock_tables().nodes.get_location(node).is_some();
        let fetch = pin!(self.fetch_attributes(node));
        let fetch = start_future(fetch);
        if is_directory {
            let parent = self.get_root_client().lookup_parent(to_inode(node)).await;
            let has_right_parent = match ignore_missing(parent)? {
                Some(parent) => {
                    self.update_parent(thread, node, to_node(parent), is_rename_source).await?
                }
                // No lookup can move the dentry of a removed directory, and a stale `..` could leave a chroot.
                None => {
                    let parent = to_node(self.fetch_last_parent(node).await?);
                    self.lock_tables().nodes.is_child_of(node, parent)
                }
            };
            if !has_right_parent {
                return Ok(None);
            }
        }
        let attributes = fetch.await?;
        // A rename holds the locks that a move needs.
        if let Some(scope) = listing_scope.filter(|_| is_directory && !is_rename_source) {
            self.prepare_repeated_lookup(thread, node, scope).await;
            // That can take long, and the server does not repeat every permission check.
            return self.fetch_attributes(node).await.map(Some);
        }
        Ok(Some(attributes))
    }
}

/// Polls `future` once, so that it sends its request now.
fn start_future<F: Future + Unpin>(mut future: F) -> impl Future<Output = F::Output> {
    match (&mut future).now_or_never() {
        Some(output) => std::future::ready(output).left_future(),
        None => future.right_future(),
    }
}
