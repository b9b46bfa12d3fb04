//! Keeps the kernel's copy of an inode's permissions and size current.
//!
//! The kernel checks permissions and computes `SEEK_END` from that copy, not from a reply. It
//! discards a reply if it has applied another one since the request began, even an older one. So
//! the reply to a slow thread can hide a change from a call that began after the change.
//!
//! A request that finds a change therefore waits until the mount has made two `fstat` calls on the
//! inode. After the first, the kernel discards the replies to all earlier requests. It then applies
//! the reply to the second, or one to a request that began after the first.

use std::path::Path;
use std::sync::Arc;

use flushline_client::{Attributes, FileKind};
use fuser::INodeNo;
use tokio::sync::Mutex;

use crate::internal_calls::{Purpose, open_node};
use crate::state::MountState;
use crate::threads::ThreadId;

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

    pub fn record_change(&mut self, old: &Attributes, new: &Attributes) {
        self.needs_refresh |= (old.mode, old.uid, old.gid) != (new.mode, new.uid, new.gid)
            || (new.kind == FileKind::File && old.size != new.size);
    }
}

impl MountState {
    /// Must precede a reply to `thread` with the recorded attributes of `node`.
    pub async fn refresh_kernel_attributes(&self, thread: ThreadId, node: INodeNo) {
        let purpose = Purpose::RefreshAttributes(node);
        if self.is_caching() || !self.can_open_nodes() || self.get_purpose(thread) == Some(purpose)
        {
            return;
        }
        let Ok(lock) = self.update_node(node, |node| {
            node.kernel_attributes.add_reader(thread);
            Arc::clone(&node.kernel_attributes.refresh_lock)
        }) else {
            return;
        };
        let guard = lock.lock_owned().await;
        if !self.replace_needs_refresh(node, false) {
            return;
        }
        // A task of its own keeps the lock if the request is aborted.
        let state = self.clone();
        let task = self.get_runtime().spawn(async move {
            let stat_twice = move |mountpoint: &Path| {
                let file = open_node(mountpoint, node)?;
                file.metadata().and_then(|_| file.metadata())
            };
            if let Err(error) = state.run_internal_call(purpose, stat_twice).await {
                tracing::debug!(inode = node.0, %error, "cannot refresh the kernel's attributes");
                state.replace_needs_refresh(node, true);
            }
            drop(guard);
        });
        _ = task.await;
    }

    fn replace_needs_refresh(&self, node: INodeNo, value: bool) -> bool {
        self.update_node(node, |node| {
            std::mem::replace(&mut node.kernel_attributes.needs_refresh, value)
        })
        .unwrap_or(false)
    }
}
