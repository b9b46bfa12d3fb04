//! The credits that one shard's leader has granted, and the requests that wait for one.
//!
//! A request holds a credit from its first attempt on a leader until its first result. There is always
//! at least one credit, and its holder is retransmitted, so no lost message can stop a client.

use std::collections::BTreeSet;
use std::time::Duration;

use flushline_protocol::{CreditGrant, RequestId, Timestamp};

/// Credits grow only up to this multiple of those in use, which bounds the next burst.
const MAX_UNUSED_FACTOR: f64 = 4.0;
/// Requests that have waited for credits for this long without a pause form a standing queue.
const MAX_BURST_TIME: Duration = Duration::from_millis(400);
/// A standing queue may grow by the results of this time, and by `MIN_QUEUE_GROWTH`.
const QUEUE_GROWTH_TIME: Duration = Duration::from_secs(1);
const MIN_QUEUE_GROWTH: usize = 64;

/// The scheduled time of a request, which orders the queue, and its id.
pub(crate) type QueueEntry = (Timestamp, RequestId);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CreditState {
    None,
    Queued,
    Held,
}

#[derive(Default)]
pub(crate) struct Credits {
    /// What the latest announcement has granted for the start of a term.
    pub(crate) initial_count: u32,
    granted_count: f64,
    used_count: u32,
    queue: BTreeSet<QueueEntry>,
    /// When a result last found the queue empty.
    queue_start: Timestamp,
    /// The longest time without a result since `queue_start`.
    longest_silence: Duration,
    /// When the queue was last seen empty, or the shard unavailable.
    burst_start: Timestamp,
    /// The pending operations at the end of that burst.
    burst_size: usize,
    /// No burst starts before this time, which each refusal postpones.
    overload_end: Timestamp,
    /// The results of about the `QUEUE_GROWTH_TIME` before `last_result_time`.
    recent_result_count: f64,
    last_result_time: Timestamp,
}

impl Credits {
    pub(crate) fn start_term(&mut self) {
        self.granted_count = self.initial_count.max(1).into();
    }

    /// Returns whether the request has a credit. Otherwise it is queued.
    pub(crate) fn acquire_credit(&mut self, state: &mut CreditState, entry: QueueEntry) -> bool {
        if *state == CreditState::None && self.queue.is_empty() && self.has_free_credit() {
            self.used_count += 1;
            *state = CreditState::Held;
        } else if *state == CreditState::None {
            self.queue_request(state, entry);
        }
        *state == CreditState::Held
    }

    pub(crate) fn queue_request(&mut self, state: &mut CreditState, entry: QueueEntry) {
        self.release_credit(state, entry);
        self.queue.insert(entry);
        *state = CreditState::Queued;
    }

    /// Also removes the request from the queue.
    pub(crate) fn release_credit(&mut self, state: &mut CreditState, entry: QueueEntry) {
        match std::mem::replace(state, CreditState::None) {
            CreditState::None => {}
            CreditState::Queued => _ = self.queue.remove(&entry),
            CreditState::Held => self.used_count -= 1,
        }
    }

    pub(crate) fn can_pop_request(&self) -> bool {
        !self.queue.is_empty() && self.has_free_credit()
    }

    /// Gives a free credit to the oldest queued request, whose state the caller sets to `Held`.
    pub(crate) fn pop_request(&mut self) -> Option<RequestId> {
        let (_, id) = self.has_free_credit().then(|| self.queue.pop_first())??;
        self.used_count += 1;
        Some(id)
    }

    /// Each round trip adds one credit to the grants, so that competing clients converge on equal shares.
    pub(crate) fn apply_grant(&mut self, grant: CreditGrant) {
        let change = f64::from(grant.change_percent) / 100.0 + 1.0 / self.granted_count;
        if change < 0.0 || self.granted_count < MAX_UNUSED_FACTOR * f64::from(self.used_count) {
            self.granted_count = (self.granted_count + change).max(1.0);
        }
    }

    /// Returns how long a request from `scheduled_time` has queued, less the longest outage.
    pub(crate) fn get_wait_time(&self, now: Timestamp, scheduled_time: Timestamp) -> Duration {
        let silence = self.longest_silence.max(now - self.last_result_time);
        (now - scheduled_time.max(self.queue_start)).saturating_sub(silence)
    }

    pub(crate) fn count_result(&mut self, now: Timestamp) {
        let elapsed = now - std::mem::replace(&mut self.last_result_time, now);
        self.longest_silence = self.longest_silence.max(elapsed);
        if self.queue.is_empty() {
            (self.queue_start, self.longest_silence) = (now, Duration::ZERO);
        }
        self.recent_result_count /= 1.0 + elapsed.div_duration_f64(QUEUE_GROWTH_TIME);
        self.recent_result_count += 1.0;
    }

    /// Returns false if operations keep arriving faster than an available shard serves them. Neither a
    /// burst, nor the backlog of an outage, nor a fixed number of callers makes `pending_count` grow so.
    pub(crate) fn admit_operation(
        &mut self,
        now: Timestamp,
        pending_count: usize,
        is_available: bool,
    ) -> bool {
        // Otherwise each election during an overload would raise the limit.
        let is_overloaded = now < self.overload_end;
        if !is_overloaded && (self.queue.is_empty() || !is_available) {
            self.burst_start = now;
        }
        if now - self.burst_start < MAX_BURST_TIME {
            self.burst_size = pending_count;
        }
        let limit = self.burst_size + self.recent_result_count as usize + MIN_QUEUE_GROWTH;
        if pending_count >= limit {
            self.overload_end = now + QUEUE_GROWTH_TIME;
        }
        pending_count < limit
    }

    fn has_free_credit(&self) -> bool {
        f64::from(self.used_count + 1) <= self.granted_count
    }
}
