//! Waits until the kernel has applied the reply to a setattr or a link.
//!
//! It applies those replies even if they are older than its copy of the inode, so a caller that is
//! preempted before that can bring back an old mode. The kernel does not report the step, but the
//! caller neither sleeps nor uses a whole clock tick between its wakeup and that step.

use std::sync::Weak;
use std::time::Duration;

use fuser::{INodeNo, RequestId};

use crate::state::MountState;
use crate::threads::ThreadId;

const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// A counter of clock ticks that has advanced this far spans at least one whole tick.
const MIN_ELAPSED_TICKS: u64 = 2;

/// The latest setattr or link of an inode. Its caller holds the inode's lock, so the kernel has applied
/// all earlier ones.
#[derive(Clone)]
pub(crate) struct ForcedReply {
    thread: ThreadId,
    /// Has no strong reference once the reply is sent.
    reply_token: Weak<()>,
}

impl MountState {
    /// Must precede the operation of the setattr or link `request` on `node`.
    pub fn begin_forced_reply(&self, request: RequestId, node: INodeNo) {
        let tables = &mut *self.lock_tables();
        if let Some((request, node)) =
            tables.requests.get(&request).zip(tables.nodes.get_node(node))
        {
            let (thread, reply_token) = (request.thread, request.reply_token.clone());
            node.kernel_attributes.add_reader(thread);
            node.forced_reply = Some(ForcedReply { thread, reply_token });
        }
    }

    /// Returns once the kernel has applied the forced replies for `node` that have begun so far.
    pub async fn wait_for_forced_reply(&self, node: INodeNo) {
        let get_latest = || self.update_node(node, |node| node.forced_reply.clone()).ok().flatten();
        let Some(ForcedReply { thread, reply_token }) = get_latest() else { return };
        let mut first_tick_count = None;
        while get_latest().is_some_and(|latest| latest.reply_token.ptr_eq(&reply_token)) {
            if reply_token.strong_count() == 0 {
                let Some(tick_count) = thread.read_ticks_if_runnable() else { return };
                if tick_count >= *first_tick_count.get_or_insert(tick_count) + MIN_ELAPSED_TICKS {
                    return;
                }
            }
            self.sleep_for(POLL_INTERVAL).await;
        }
    }
}
