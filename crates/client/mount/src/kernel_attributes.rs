//! Keeps the kernel's copy of an inode's permissions and size current.
//!
//! The kernel checks permissions and computes `SEEK_END` from that copy, not from a reply. It
//! discards a reply if it has applied another one since the request began, even an older one. So
//! the reply to a slow thread can hide a change from a call that began after the change.
//!
//! A request that finds a change therefore waits until the mount has made two `fstat` calls on the
//! inode. After the first, the kernel discards the replies to all earlier requests. It then applies
//! the reply to the second, or one to a request that began after the first.
//!
//! The kernel also decrements its link count after an unlink, and refuses a `link` at 0. It must not
//! apply a reply before that whose count already lacks the removed link.

use std::fs::File;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use flushline_client::{Attributes, FileKind};
use fuser::INodeNo;
use tokio::sync::{Mutex, OwnedMutexGuard};

use crate::convert::to_node;
use crate::internal_calls::Purpose;
use crate::lock_waits::LOCK_TIMEOUT;
use crate::state::MountState;
use crate::threads::ThreadId;

/// The kernel does not report that it has applied the reply to an unlink. This covers the time for
/// which the caller may wait for a core.
const UNLINK_APPLY_TIMEOUT: Duration = Duration::from_secs(10);
/// Longer than a failover. The caller may not need the shards and locks on the way to the inode.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReplyKind {
    Lookup,
    Getattr,
}

/// An unlink or a replacing rename that the kernel may not have counted yet. It holds the inode's lock
/// until then, so there is at most one.
#[derive(Clone)]
struct PendingUnlink {
    thread: ThreadId,
    /// Has no strong reference once the reply is sent.
    reply_token: Weak<()>,
    reply_time: Option<Instant>,
}

/// Its drop stands for the reply to the unlink.
pub(crate) struct UnlinkGuard(MountState, INodeNo);

impl Drop for UnlinkGuard {
    fn drop(&mut self) {
        _ = self.0.update_node(self.1, |node| {
            if let Some(unlink) = &mut node.kernel_attributes.pending_unlink {
                unlink.reply_time = Some(Instant::now());
            }
        });
    }
}

/// The threads that have requested an inode's attributes. The replies to one thread cannot race.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Readers {
    #[default]
    None,
    One(ThreadId),
    Several,
}

#[derive(Default)]
pub(crate) struct KernelAttributes {
    readers: Readers,
    /// Whether replies have differed since the last refresh began.
    needs_refresh: bool,
    refresh_lock: Arc<Mutex<()>>,
    pending_unlink: Option<PendingUnlink>,
    /// Whether the kernel may count a link that it had already subtracted.
    has_extra_link: bool,
}

impl KernelAttributes {
    pub fn add_reader(&mut self, thread: ThreadId) {
        let is_only_reader = [Readers::None, Readers::One(thread)].contains(&self.readers);
        if is_only_reader && thread != ThreadId::UNKNOWN {
            (self.readers, self.needs_refresh) = (Readers::One(thread), false);
        } else {
            self.readers = Readers::Several;
        }
    }

    /// Whether the kernel may decrement the link count after it has applied a reply to `thread`.
    fn has_pending_unlink(&mut self, thread: ThreadId) -> bool {
        self.pending_unlink.take_if(|unlink| {
            (unlink.thread == thread && thread != ThreadId::UNKNOWN)
                || unlink.reply_time.is_some_and(|time| time.elapsed() > UNLINK_APPLY_TIMEOUT)
        });
        self.pending_unlink.is_some()
    }

    pub fn record_change(&mut self, old: &Attributes, new: &Attributes) {
        self.needs_refresh |= has_relevant_change(old, new);
    }
}

/// Whether `new` differs from `old` in a field that the kernel uses from its copy.
pub(crate) fn has_relevant_change(old: &Attributes, new: &Attributes) -> bool {
    (old.mode, old.uid, old.gid) != (new.mode, new.uid, new.gid)
        || (new.kind == FileKind::File && old.size != new.size)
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
        if !self.is_caching() && purpose != Some(Purpose::RefreshAttributes(node)) {
            _ = self.update_node(node, |node| node.kernel_attributes.add_reader(thread));
        }
        // With caching, the reply itself brings a change, unless the kernel must discard it.
        let has_pending_unlink = || {
            self.clear_applied_unlink(node);
            self.update_node(node, |node| node.kernel_attributes.has_pending_unlink(thread))
                .unwrap_or(false)
        };
        // The lock keeps `expire_attributes` from discarding the replies of a refresh.
        let guard =
            if is_internal || needs_own_lookup || (self.is_caching() && !has_pending_unlink()) {
                None
            } else {
                self.refresh_kernel_attributes(thread, node).await
            };
        self.clear_applied_unlink(node);
        let is_visible = !is_internal && (kind == ReplyKind::Getattr || self.is_caching());
        let Ok((has_pending_unlink, has_changed)) = self.update_node(node, |node| {
            let kernel = &mut node.kernel_attributes;
            // A change that was recorded after a successful refresh is newer than `attributes`.
            let has_changed = kernel.needs_refresh && guard.is_none();
            let has_pending_unlink = kernel.has_pending_unlink(thread) && attributes.link_count > 0;
            kernel.needs_refresh &= !self.is_caching() || has_pending_unlink;
            kernel.has_extra_link |= has_pending_unlink && !is_visible;
            (has_pending_unlink, has_changed)
        }) else {
            return attributes;
        };
        if !has_pending_unlink {
            return attributes;
        }
        if !is_visible {
            return Attributes { link_count: attributes.link_count + 1, ..attributes };
        }
        // The caller still gets a reply that the kernel discards, but a permission check does not.
        if !has_changed {
            self.expire_attributes(node);
        }
        attributes
    }

    /// Makes the kernel's link count of `node` exact, because only a count of 0 gives `IN_DELETE_SELF`.
    /// `thread` must hold the inode's lock, which proves that the kernel has counted all other unlinks.
    /// `is_unlinked` says that the service has already removed the link of `thread`.
    pub async fn remove_extra_link(&self, thread: ThreadId, node: INodeNo, is_unlinked: bool) {
        let has_extra_link = self.update_node(node, |node| node.kernel_attributes.has_extra_link);
        if has_extra_link.unwrap_or(false) {
            let _guard = is_unlinked.then(|| self.begin_unlink(thread, node));
            self.force_kernel_refresh(thread, node).await;
            _ = self.update_node(node, |node| node.kernel_attributes.has_extra_link = false);
        }
    }

    /// Like [`Self::begin_unlink`], for a `thread` that is known to hold the lock of `node`.
    pub async fn begin_locked_unlink(&self, thread: ThreadId, node: INodeNo) -> UnlinkGuard {
        _ = self.update_node(node, |node| node.kernel_attributes.pending_unlink = None);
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
            node.kernel_attributes.pending_unlink =
                Some(PendingUnlink { thread, reply_token, reply_time: None });
        });
        UnlinkGuard(self.clone(), node)
    }

    /// Whether the kernel may yet decrement the link count of `node`.
    pub fn is_unlink_pending(&self, node: INodeNo) -> bool {
        self.clear_applied_unlink(node);
        self.update_node(node, |node| node.kernel_attributes.has_pending_unlink(ThreadId::UNKNOWN))
            .unwrap_or(false)
    }

    /// The caller of an unlink does not sleep between the reply and the decrement of the link count.
    fn clear_applied_unlink(&self, node: INodeNo) {
        let unlink = self.update_node(node, |node| node.kernel_attributes.pending_unlink.clone());
        if let Ok(Some(PendingUnlink { thread, reply_token, .. })) = unlink
            && reply_token.strong_count() == 0
            && thread.is_descheduled()
        {
            _ = self.update_node(node, |node| {
                let pending_unlink = &mut node.kernel_attributes.pending_unlink;
                pending_unlink.take_if(|unlink| unlink.reply_token.ptr_eq(&reply_token));
            });
        }
    }

    /// Updates the kernel's copy of `node` without a reply. `thread` must hold the inode's lock.
    pub async fn force_kernel_refresh(&self, thread: ThreadId, node: INodeNo) {
        if self.is_caching() {
            self.expire_attributes(node);
        }
        _ = self.update_node(node, |node| {
            node.forced_reply = None;
            node.kernel_attributes.add_reader(ThreadId::UNKNOWN);
        });
        self.replace_needs_refresh(node, true);
        self.refresh_kernel_attributes(thread, node).await;
    }

    /// Returns the recorded attributes of the root if `thread` only opens the mountpoint to refresh
    /// another inode, which must not wait for the shards of the root.
    pub fn get_root_for_refresh(&self, thread: ThreadId) -> Option<Attributes> {
        let Purpose::RefreshAttributes(node) = self.get_purpose(thread)? else { return None };
        let tables = &mut *self.lock_tables();
        let root = tables
            .nodes
            .get_node(INodeNo::ROOT)
            .filter(|_| node != INodeNo::ROOT && !self.is_caching())?;
        root.kernel_attributes.add_reader(thread);
        Some(root.last_attributes)
    }

    /// Returns a lock that prevents another refresh, or `None` if the refresh has failed.
    async fn refresh_kernel_attributes(
        &self,
        thread: ThreadId,
        node: INodeNo,
    ) -> Option<OwnedMutexGuard<()>> {
        let lock = self.update_node(node, |node| Arc::clone(&node.kernel_attributes.refresh_lock));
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
        let task = self.get_runtime().spawn(async move {
            state.mark_kernel_wait(thread);
            state.wait_for_forced_reply(thread, node).await;
            if state.is_caching() {
                state.expire_attributes(node);
            }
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
        });
        task.await.ok().flatten()
    }

    pub fn replace_needs_refresh(&self, node: INodeNo, value: bool) -> bool {
        self.update_node(node, |node| {
            std::mem::replace(&mut node.kernel_attributes.needs_refresh, value)
        })
        .unwrap_or(false)
    }
}
