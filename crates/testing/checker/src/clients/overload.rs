//! Tells an overloaded lock from starvation and from a leaked lock.
//!
//! Only transactions hold locks, and lock queues serve the oldest call first. So while transactions
//! of older waiters are decided, the service is working through a backlog. A starved call is
//! overtaken by younger ones, and nothing is decided ahead of a call behind a leaked lock.

use std::collections::VecDeque;
use std::time::Duration;

use flushline_protocol::{RequestId, Timestamp};
use rustc_hash::FxHashMap;

/// A call that is decided sooner after its invocation is no evidence of a backlog.
pub(super) const MIN_BACKLOG_DELAY: Duration = Duration::from_secs(1);
const MAX_DECISION_COUNT: usize = 1 << 16;
const TIMED_OUT_GENERATION_SIZE: usize = 1 << 18;

#[derive(Default)]
pub(super) struct Backlog {
    /// The times of the invocation and of the decision. Both ascend.
    decisions: VecDeque<(Timestamp, Timestamp)>,
    /// The invocation times of timed-out mutations, which may still be decided, in two generations.
    timed_out: [FxHashMap<RequestId, Timestamp>; 2],
}

impl Backlog {
    pub fn add_timeout(&mut self, id: RequestId, invoked: Timestamp) {
        if self.timed_out[0].len() == TIMED_OUT_GENERATION_SIZE {
            self.timed_out.swap(0, 1);
            self.timed_out[0].clear();
        }
        self.timed_out[0].insert(id, invoked);
    }

    /// Returns the invocation time that [`Self::add_timeout`] recorded.
    pub fn take_timeout(&mut self, id: RequestId) -> Option<Timestamp> {
        self.timed_out.iter_mut().find_map(|generation| generation.remove(&id))
    }

    pub fn add_decision(&mut self, invoked: Timestamp, now: Timestamp) {
        if now - invoked >= MIN_BACKLOG_DELAY {
            self.decisions.truncate(self.count_older_decisions(invoked));
            if self.decisions.len() == MAX_DECISION_COUNT {
                self.decisions.pop_front();
            }
            self.decisions.push_back((invoked, now));
        }
    }

    /// Returns the time of the last decision of a call that was invoked before `invoked`.
    pub fn find_last_older_decision(&self, invoked: Timestamp) -> Option<Timestamp> {
        Some(self.decisions[self.count_older_decisions(invoked).checked_sub(1)?].1)
    }

    fn count_older_decisions(&self, invoked: Timestamp) -> usize {
        self.decisions.partition_point(|decision| decision.0 < invoked)
    }
}
