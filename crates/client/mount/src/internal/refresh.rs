//! Keeps the kernel's copy of an inode's permissions and size current.
//!
//! The reply to a slow thread can hide a change from a call that began after the change. A request that
//! finds a change therefore waits until the mount has made two `fstat` calls on the inode. After the first,
//! the kernel discards the replies to all earlier requests. It then applies the reply to the second, or
//! one to a request that began after the first.

use std::fs::File;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use flushline_client::{Attributes, FileKind};
use fuser::INodeNo;
use tokio::sync::OwnedMutexGuard;

use crate::callers::threads::ThreadId;
use crate::convert::to_node;
use crate::internal::Purpose;
use crate::internal::lock_waits::LOCK_TIMEOUT;
use crate::kernel::{AttributeReply, PendingUnlink};
use crate::requests::inherit_caller;
use crate::state::MountState;

/// Longer than a failover. The caller may not need the shards and locks on the way to the inode.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReplyKind {
    Lookup,
    Getattr,
}

/// Its drop stands for the reply to the unlink.
pub(crate) struct UnlinkGuard(MountState, INodeNo);

impl Drop for UnlinkGuard {
    fn drop(&mut self) {
        _ = self.0.update_node(self.1, |node| {
            if let Some(unlink) = &mut node.attribute_copy.pending_unlink {
                unlink.reply_time = Some(Instant::now());
            }
        });
    }
}

impl MountState {
    /// Returns what a reply to `thread` must contain for the recorded `attributes`.
    pub async fn prepare_reply(
        &self,
        thread: ThreadId,
        attributes: Attributes,
        kind: ReplyKind,
    ) -> Attributes {
        let (node, purpose) = (to_node(attributes.id), self.get_purpose(thread));
        let is_internal = matches!(purpose, Some(Purpose::RefreshAttributes(_)));
        // A walk to the directory would wait for this lookup. A getattr precedes its permission check.
        let needs_own_lookup = kind == ReplyKind::Lookup
            && attributes.kind == FileKind::Directory
            && !self.can_open_nodes();
        if purpose != Some(Purpose::RefreshAttributes(node)) {
            _ = self.update_node(node, |node| node.attribute_copy.add_reader(thread));
        }
        // The lock keeps `expire_attributes` from discarding the replies of a refresh.
        let guard = if is_internal || needs_own_lookup {
            None
        } else {
            self.refresh_kernel_attributes(thread, node).await
        };
        let is_racing = self.is_unlink_pending(thread, node) && attributes.link_count > 0;
        let is_visible = !is_internal && kind == ReplyKind::Getattr;
        let reply = self.update_node(node, |node| {
            // A change that was recorded after a successful refresh is newer than `attributes`.
            is_racing.then(|| node.attribute_copy.decide_racing_reply(is_visible, guard.is_some()))
        });
        match reply.ok().flatten() {
            None | Some(AttributeReply::Unchanged) => attributes,
            Some(AttributeReply::WithExtraLink) => {
                Attributes { link_count: attributes.link_count + 1, ..attributes }
            }
            Some(AttributeReply::Discarded) => {
                self.expire_attributes(node);
                attributes
            }
        }
    }

    /// Makes the kernel's link count of `node` exact, because only a count of 0 gives `IN_DELETE_SELF`.
    /// `thread` must hold the inode's lock, which proves that the kernel has counted all other unlinks.
    /// `is_unlinked` says that the service has already removed the link of `thread`.
    pub async fn remove_extra_link(&self, thread: ThreadId, node: INodeNo, is_unlinked: bool) {
        let has_extra_link = self.update_node(node, |node| node.attribute_copy.has_extra_link);
        if has_extra_link.unwrap_or(false) {
            let _guard = is_unlinked.then(|| self.begin_unlink(thread, node));
            self.force_kernel_refresh(thread, node).await;
            _ = self.update_node(node, |node| node.attribute_copy.has_extra_link = false);
        }
    }

    /// Like [`Self::begin_unlink`], for a `thread` that is known to hold the lock of `node`.
    pub async fn begin_locked_unlink(&self, thread: ThreadId, node: INodeNo) -> UnlinkGuard {
        _ = self.update_node(node, |node| node.attribute_copy.pending_unlink = None);
        self.remove_extra_link(thread, node, false).await;
        self.begin_unlink(thread, node)
    }

    /// Must precede the request that removes a link of the non-directory `node` for `thread`.
    pub fn begin_unlink(&self, thread: ThreadId, node: INodeNo) -> UnlinkGuard {
        let reply_token = (self.lock_tables().requests.iter())
            .filter(|(_, request)| request.thread == thread)
            .max_by_key(|(id, _)| id.0)
            .map_or_else(Weak::new, |(_, request)| request.reply_token.clone());
        _ = self.update_node(node, |node| {
            node.attribute_copy.pending_unlink =
                Some(PendingUnlink { thread, reply_token, reply_time: None });
        });
        UnlinkGuard(self.clone(), node)
    }

    /// Whether the kernel may decrement the link count of `node` after it has applied a reply to `thread`.
    pub fn is_unlink_pending(&self, thread: ThreadId, node: INodeNo) -> bool {
        let is_pending = || {
            self.update_node(node, |node| {
                node.attribute_copy.has_pending_unlink(Instant::now(), thread)
            })
            .unwrap_or(false)
        };
        is_pending() && {
            self.clear_applied_unlink(node);
            is_pending()
        }
    }

    /// The caller of an unlink does not sleep between the reply and the decrement of the link count.
    fn clear_applied_unlink(&self, node: INodeNo) {
        let unlink = self.update_node(node, |node| node.attribute_copy.pending_unlink.clone());
        if let Ok(Some(PendingUnlink { thread, reply_token, .. })) = unlink
            && reply_token.strong_count() == 0
            && thread.is_descheduled()
        {
            _ = self.update_node(node, |node| {
                let pending_unlink = &mut node.attribute_copy.pending_unlink;
                pending_unlink.take_if(|unlink| unlink.reply_token.ptr_eq(&reply_token));
            });
        }
    }

    /// Updates the kernel's copy of `node` without a reply. `thread` must hold the inode's lock.
    pub async fn force_kernel_refresh(&self, thread: ThreadId, node: INodeNo) {
        _ = self.update_node(node, |node| {
            node.forced_reply = None;
            node.attribute_copy.add_reader(ThreadId::UNKNOWN);
        });
        self.replace_needs_refresh(node, true);
        self.refresh_kernel_attributes(thread, node).await;
    }

    /// Updates the kernel's size of the file `node`. An append and `copy_file_range` use it without a getattr.
    pub async fn refresh_kernel_size(&self, node: INodeNo) {
        self.replace_needs_refresh(node, true);
        self.refresh_kernel_attributes(ThreadId::UNKNOWN, node).await;
    }

    /// Keeps the kernel from caching the reply to the pending request of `thread` for an ACL of `node`. With
    /// `is_outdated`, it first updates the kernel's copy of the inode.
    pub async fn prevent_acl_caching(&self, thread: ThreadId, node: INodeNo, is_outdated: bool) {
        // The thread of a refresh works under the lock, and has no other request pending.
        let _guard = if self.get_purpose(thread) == Some(Purpose::RefreshAttributes(node)) {
            None
        } else {
            _ = self.update_node(node, |node| {
                node.attribute_copy.prepare_expiry(thread);
                node.attribute_copy.needs_refresh |= is_outdated;
            });
            self.refresh_kernel_attributes(thread, node).await
        };
        self.expire_attributes(node);
    }

    /// Returns the recorded attributes of the root if `thread` only opens the mountpoint to refresh
    /// another inode, which must not wait for the shards of the root.
    pub fn get_root_for_refresh(&self, thread: ThreadId) -> Option<Attributes> {
        let Purpose::RefreshAttributes(node) = self.get_purpose(thread)? else { return None };
        let tables = &mut *self.lock_tables();
        let root = tables.kernel.nodes.get_node(INodeNo::ROOT).filter(|_| node != INodeNo::ROOT)?;
        root.attribute_copy.add_reader(thread);
        Some(root.last_attributes)
    }

    /// Returns a lock that prevents another refresh, or `None` if the refresh has failed.
    async fn refresh_kernel_attributes(
        &self,
        thread: ThreadId,
        node: INodeNo,
    ) -> Option<OwnedMutexGuard<()>> {
        let lock = self.update_node(node, |node| Arc::clone(&node.refresh_lock));
        let lock = lock.ok()?;
        let guard = match Arc::clone(&lock).try_lock_owned() {
            Ok(guard) => guard,
            Err(_) => {
                self.mark_kernel_wait(thread);
                lock.lock_owned().await
            }
        };
        if !self.replace_needs_refresh(node, false) {
            return Some(guard);
        }
        // A task of its own keeps the lock if the request is aborted.
        let state = self.clone();
        let task = self.get_runtime().spawn(inherit_caller(async move {
            state.mark_kernel_wait(thread);
            state.wait_for_forced_reply(thread, node).await;
            let stat_twice = |file: &File| file.metadata().and_then(|_| file.metadata()).map(drop);
            let mut wait = state.begin_lock_wait(thread, LOCK_TIMEOUT);
            if let Err(error) = state.run_on_node(node, &mut wait, LOOKUP_TIMEOUT, stat_twice).await
            {
                tracing::debug!(inode = node.0, %error, "cannot refresh the kernel's attributes");
                // After a wait for a stopped shard, every further request would wait as long.
                if error.kind() != std::io::ErrorKind::TimedOut || state.can_open_nodes() {
                    state.replace_needs_refresh(node, true);
                }
                return None;
            }
            Some(guard)
        }));
        task.await.ok().flatten()
    }

    pub fn replace_needs_refresh(&self, node: INodeNo, value: bool) -> bool {
        self.update_node(node, |node| {
            std::mem::replace(&mut node.attribute_copy.needs_refresh, value)
        })
        .unwrap_or(false)
    }
}
