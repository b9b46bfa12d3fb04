//! Waits until the kernel has applied the reply to a setattr or a link.
//!
//! It applies those replies even if they are older than its copy of the inode, so a caller that is
//! preempted before that can bring back an old mode. The kernel does not report the step, but until then
//! the caller holds the inode's lock, and neither sleeps nor uses a whole clock tick.

use std::fs::File;
use std::io;
use std::time::{Duration, Instant};

use flushline_client::Attributes;
use fuser::{INodeNo, RequestId};
use rustix::fs::{AtFlags, Timespec, Timestamps, UTIME_NOW, utimensat};

use crate::callers::threads::ThreadId;
use crate::convert::to_node;
use crate::internal::lock_waits::LOCK_TIMEOUT;
use crate::kernel::{ForcedReply, has_relevant_change};
use crate::state::MountState;

const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// A counter of clock ticks that has advanced this far spans at least one whole tick.
const MIN_ELAPSED_TICKS: u64 = 2;
/// Counts from the reply. It ends the wait if `/proc` hides the reply's caller and the waiting caller holds
/// the inode's lock.
const APPLY_TIMEOUT: Duration = Duration::from_secs(10);

impl MountState {
    /// Must precede the operation of the setattr or link `request` on `node`.
    pub fn begin_forced_reply(&self, request: RequestId, node: INodeNo) {
        let tables = &mut *self.lock_tables();
        if let Some((request, node)) =
            tables.requests.get(&request).zip(tables.kernel.nodes.get_node(node))
        {
            let (thread, reply_token) = (request.thread, request.reply_token.clone());
            node.attribute_copy.add_reader(thread);
            node.forced_reply = Some(ForcedReply { thread, reply_token, success: None });
        }
    }

    /// Records `attributes` as the reply to the latest setattr or link of their inode.
    pub fn finish_forced_reply(&self, attributes: Attributes) -> Attributes {
        let nodes = &mut self.lock_tables().kernel.nodes;
        let reply =
            nodes.get_node(to_node(attributes.id)).and_then(|node| node.forced_reply.as_mut());
        let thread = reply.map_or(ThreadId::UNKNOWN, |reply| {
            reply.success = Some((attributes, Instant::now()));
            reply.thread
        });
        nodes.record_own_change(thread, attributes);
        attributes
    }

    /// Returns once the kernel has applied the forced replies for `node` that have begun so far.
    pub async fn wait_for_forced_reply(&self, waiter: ThreadId, node: INodeNo) {
        let get_latest = || self.update_node(node, |node| node.forced_reply.clone()).ok().flatten();
        let Some(ForcedReply { thread, reply_token, .. }) = get_latest() else { return };
        let get_reply = || get_latest().filter(|latest| latest.reply_token.ptr_eq(&reply_token));
        while reply_token.strong_count() > 0 && get_reply().is_some() {
            self.sleep_for(POLL_INTERVAL).await;
        }
        let Some((attributes, reply_time)) = get_reply().and_then(|reply| reply.success) else {
            return;
        };
        let is_outdated =
            self.update_node(node, |node| has_relevant_change(&attributes, &node.last_attributes));
        let is_over = || {
            get_reply().is_none()
                || reply_time.elapsed() >= APPLY_TIMEOUT
                || thread.is_descheduled()
        };
        if !is_outdated.unwrap_or(false) || is_over() {
            return;
        }
        let poll_reply = async {
            while !is_over() {
                self.sleep_for(POLL_INTERVAL).await;
            }
        };
        let mut wait = self.begin_lock_wait(waiter, APPLY_TIMEOUT);
        tokio::select! {
            _ = self.run_on_node(node, &mut wait, APPLY_TIMEOUT, lock_inode) => {}
            () = poll_reply => {}
            () = self.wait_for_cpu_tick(thread) => {}
        }
    }

    /// Makes the kernel send a setattr for `node` under the inode's lock, which the caller must not hold.
    pub async fn send_internal_setattr(&self, node: INodeNo) -> io::Result<()> {
        let timeout = self.get_operation_timeout();
        let mut wait = self.begin_lock_wait(ThreadId::UNKNOWN, timeout);
        self.run_on_node(node, &mut wait, timeout, lock_inode).await
    }

    /// Returns once `thread` has used a whole clock tick. This is the last resort if the waiting caller holds
    /// the inode's lock, so it reads nothing before `LOCK_TIMEOUT` (OTHER-30).
    async fn wait_for_cpu_tick(&self, thread: ThreadId) {
        self.sleep_for(LOCK_TIMEOUT).await;
        let mut initial_ticks = None;
        while (thread.read_cpu_ticks())
            .is_none_or(|ticks| ticks < *initial_ticks.get_or_insert(ticks) + MIN_ELAPSED_TICKS)
        {
            self.sleep_for(POLL_INTERVAL).await;
        }
    }
}

/// Takes and releases the lock of `file`, with a setattr that changes nothing.
fn lock_inode(file: &File) -> io::Result<()> {
    let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
    let times = Timestamps { last_access: now, last_modification: now };
    Ok(utimensat(file, "", &times, AtFlags::EMPTY_PATH)?)
}
