//! Tells a request that waits in the queue of a slow link from one that was dropped.
//!
//! A link keeps the order of its messages, and a leader answers or acknowledges each request soon. So
//! while late answers arrive and none is to a later request, a copy would only lengthen the queue.

use std::time::Duration;

use flushline_protocol::Timestamp;

/// An answer that takes longer is late. The answers to requests that are sent within this time of each
/// other can have any order.
const REORDER_TIME: Duration = Duration::from_millis(300);
/// An answer that spends longer outside the leader's queue lowers the credits.
pub(crate) const MAX_LINK_DELAY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct LinkQueue {
    /// The latest first attempt that has an answer.
    answered_send_time: Timestamp,
    late_answer_time: Option<Timestamp>,
}

impl LinkQueue {
    /// The request had its first unanswered attempt at `send_time`, and its latest at `attempt_time`. A prompt
    /// answer to the latter is not late, since the others may have been dropped. If not, a duplicate follows.
    pub(crate) fn record_answer(
        &mut self,
        now: Timestamp,
        send_time: Timestamp,
        attempt_time: Timestamp,
    ) {
        self.answered_send_time = self.answered_send_time.max(send_time);
        if now - attempt_time > REORDER_TIME {
            self.late_answer_time = Some(now);
        }
    }

    /// Notes a second result of one request, which shows that the first was late.
    pub(crate) fn record_duplicate(&mut self, now: Timestamp) {
        self.late_answer_time = Some(now);
    }

    /// Returns the time of the last answer that an attempt from `send_time` may be queued behind.
    pub(crate) fn get_progress_time(&self, send_time: Timestamp) -> Option<Timestamp> {
        self.late_answer_time.filter(|_| self.answered_send_time < send_time + REORDER_TIME)
    }
}
