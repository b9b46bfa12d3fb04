//! The attributes in the replies to a path walk.
//!
//! The kernel sends the same getattr for the permission check of a walk as for `stat`. Both therefore
//! wait while a directory's size, link count and times depend on a stopped shard.

use std::pin::pin;

use flushline_client::{Attributes, Errno, Error, Failure};
use fuser::INodeNo;

use super::start_future;
use crate::callers::threads::ThreadId;
use crate::convert::{to_inode, to_node};
use crate::internal::aliases::get_internal_attributes;
use crate::internal::refresh::ReplyKind;
use crate::kernel::{Getattr, GetattrStart};
use crate::state::{MountState, ignore_missing};

impl MountState {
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
        let mut getattr = match self.lock_tables().kernel.begin_getattr(thread, node) {
            GetattrStart::Fetch(getattr) => getattr,
            GetattrStart::Stale => return Ok(None),
            GetattrStart::Removed => return Err(Errno::ENOENT.into()),
        };
        let attributes = match self.resolve_attributes(thread, node, &mut getattr).await {
            Ok(None) => return Ok(None),
            Ok(Some(attributes)) => self.record_attributes(attributes),
            // The `open` has created its file, so it must not fail.
            Err(error) if getattr.is_creation_check => {
                self.handle_error(&error);
                if !self.lock_tables().kernel.can_follow_walks(thread) {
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
        {
            let kernel = &mut self.lock_tables().kernel;
            kernel.finish_getattr(thread, attributes);
            kernel.begin_acl_check(thread, attributes, getattr.is_creation_check);
        }
        Ok(Some(self.prepare_reply(thread, attributes, ReplyKind::Getattr).await))
    }

    async fn resolve_attributes(
        &self,
        thread: ThreadId,
        node: INodeNo,
        getattr: &mut Getattr,
    ) -> Result<Option<Attributes>, Error> {
        self.run_deferred_checks(thread, &mut getattr.deferred_checks).await;
        self.yield_to_moving_lookups(thread).await;
        let listing_scope = self.lock_tables().kernel.advance_repeated_walk(thread, node, getattr);
        let fetch = pin!(self.fetch_attributes(node));
        let fetch = start_future(fetch);
        if getattr.is_directory
            && node != INodeNo::ROOT
            && !self.update_parent(thread, node, getattr).await?
        {
            return Ok(None);
        }
        let attributes = fetch.await?;
        if let Some(scope) = listing_scope {
            Box::pin(self.prepare_repeated_lookup(thread, node, scope)).await;
            // That can take long, and the server does not repeat every permission check.
            return self.fetch_attributes(node).await.map(Some);
        }
        Ok(Some(attributes))
    }

    /// Makes `..` of the directory `node` lead to its present parent. Returns false if the system call must
    /// fail with `ESTALE` instead.
    async fn update_parent(
        &self,
        thread: ThreadId,
        node: INodeNo,
        getattr: &Getattr,
    ) -> Result<bool, Error> {
        let parent = self.lookup_parent(to_inode(node)).await;
        let Some(parent) = ignore_missing(parent)?.map(to_node) else {
            // No lookup can move the dentry of a removed directory, and a stale `..` could leave a chroot.
            let parent = to_node(self.fetch_last_parent(node).await?);
            return Ok(self.lock_tables().kernel.nodes.is_child_of(node, parent));
        };
        if self.get_purpose(thread).is_some()
            || !self.lock_tables().kernel.check_parent(thread, node, parent, getattr)
        {
            return Ok(true);
        }
        Box::pin(self.relocate_for_getattr(thread, node, parent)).await
    }
}
