//! Bounds the client input of one iteration, and with it the delay of a peer's message.

use std::time::Duration;

use flushline_protocol::Timestamp;

use crate::read_clock;

/// Includes the caller's time between frames. A count alone does not bound that: a `readdir` request
/// of 25 bytes can list 1,024 entries.
const MAX_TIME: Duration = Duration::from_millis(4);
/// Without this limit, all requests of a closed loop travel as one batch, and the leader, the
/// followers and the client take turns. Smaller batches overlap; each costs a few system calls.
pub(super) const MAX_FRAMES: usize = 128;
/// Sparse traffic is not a closed loop, so only the system calls count.
pub(super) const MAX_SPARSE_FRAMES: usize = 1024;
const MAX_BACKLOG_FRAMES: usize = 1024;
/// A backlog of this length is an overload. It is read faster than a leader executes it, so that it waits
/// where jobs take turns, and not in the sockets.
const MIN_OVERLOAD_FRAMES: usize = 4096;
const MAX_OVERLOAD_FRAMES: usize = 8192;
/// What a frame may have on average, unless the budget is small.
const BYTES_PER_FRAME: usize = 256;
const MIN_BYTES: usize = 64 << 10;

/// What one source of client input may still deliver in this iteration. The default is nothing.
#[derive(Clone, Copy, Default)]
pub struct ClientBudget {
    frame_count: usize,
    /// Set by the first check.
    deadline: Option<Timestamp>,
}

impl ClientBudget {
    pub fn new(is_sparse: bool) -> Self {
        let frame_count = if is_sparse { MAX_SPARSE_FRAMES } else { MAX_FRAMES };
        Self { frame_count, ..Self::default() }
    }

    /// After `iteration_count` consecutive iterations have left input unread, that input fills the pipeline.
    pub(super) fn extend_for_unread_input(&mut self, iteration_count: u32) {
        let doubling_count = (iteration_count / 2).min(MAX_BACKLOG_FRAMES.ilog2());
        self.extend_for_backlog(2 * (MAX_FRAMES << doubling_count));
    }

    pub(super) fn has_no_frames(self) -> bool {
        self.frame_count == 0
    }

    pub(super) fn get_max_bytes(self) -> usize {
        MIN_BYTES.max(BYTES_PER_FRAME * self.frame_count)
    }

    /// A long queue fills the pipeline with larger batches too, which need fewer system calls.
    pub fn extend_for_backlog(&mut self, queued_count: usize) {
        self.frame_count = self.frame_count.max(match queued_count {
            ..MIN_OVERLOAD_FRAMES => (queued_count / 2).min(MAX_BACKLOG_FRAMES),
            _ => queued_count.min(MAX_OVERLOAD_FRAMES),
        });
    }

    pub fn is_exhausted(&mut self) -> bool {
        if self.has_no_frames() {
            return true;
        }
        let now = read_clock();
        now >= *self.deadline.get_or_insert(now + MAX_TIME)
    }

    pub fn count_frames(&mut self, count: usize) {
        self.frame_count = self.frame_count.saturating_sub(count);
    }
}
