//! Limits the retries to a shard that refuses requests.
//!
//! Unlimited, the retries of many clients occupy the leader with refusals, and an overload outlasts
//! its cause. So each result pays for one retry, and the oldest request gets it.

use std::collections::BTreeSet;
use std::time::Duration;

use flushline_protocol::{RequestId, Timestamp};

/// For how long after a refusal retries are limited.
const LIMIT_INTERVAL: Duration = Duration::from_secs(1);
/// Retries may exceed the shard's results by this many.
const MAX_EXCESS_RETRIES: u32 = 16;

#[derive(Default)]
pub(crate) struct RetryBudget {
    last_refusal: Option<Timestamp>,
    excess_retry_count: u32,
    /// The pending requests whose retry was denied, with their scheduled times.
    waiters: BTreeSet<(Timestamp, RequestId)>,
}

impl RetryBudget {
    pub(crate) fn handle_refusal(&mut self, now: Timestamp) {
        self.last_refusal = Some(now);
    }

    pub(crate) fn handle_result(&mut self) {
        self.excess_retry_count = self.excess_retry_count.saturating_sub(1);
    }

    /// Returns whether request `id` may be sent to the same leader again, and then counts that retry.
    /// Otherwise the request waits for [`Self::pop_waiter`].
    pub(crate) fn admit_retry(
        &mut self,
        now: Timestamp,
        scheduled_time: Timestamp,
        id: RequestId,
    ) -> bool {
        if self.last_refusal.is_none_or(|time| now - time >= LIMIT_INTERVAL) {
            return true;
        }
        if self.excess_retry_count == MAX_EXCESS_RETRIES {
            self.waiters.insert((scheduled_time, id));
            return false;
        }
        self.excess_retry_count += 1;
        true
    }

    /// Returns the oldest waiting request, if the budget has room for its retry.
    pub(crate) fn pop_waiter(&mut self) -> Option<RequestId> {
        let has_room = self.excess_retry_count < MAX_EXCESS_RETRIES;
        has_room.then(|| self.waiters.pop_first())?.map(|(_, id)| id)
    }

    pub(crate) fn remove_waiter(&mut self, scheduled_time: Timestamp, id: RequestId) {
        self.waiters.remove(&(scheduled_time, id));
    }
}
