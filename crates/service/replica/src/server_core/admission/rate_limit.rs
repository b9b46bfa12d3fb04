//! The token bucket of a job whose rate an operator has limited.

use std::num::NonZeroU32;
use std::time::Duration;

use flushline_protocol::Timestamp;

/// An idle job saves up the requests of this time, and at least one.
const BURST_TIME: Duration = Duration::from_millis(100);
/// A job without tokens waits at least this long, so that its requests still run in batches.
const MIN_PAUSE: Duration = Duration::from_millis(2);

pub(super) struct RateLimit {
    interval: Duration,
    /// The bucket has one token for each `interval` since this time.
    empty_time: Timestamp,
}

impl RateLimit {
    pub fn new(operations_per_s: NonZeroU32, previous: Option<&Self>) -> Self {
        let interval =
            Duration::from_nanos(1_000_000_000u64.div_ceil(operations_per_s.get().into()));
        Self { interval, empty_time: previous.map_or(Timestamp(0), |limit| limit.empty_time) }
    }

    pub fn count_tokens(&mut self, now: Timestamp) -> usize {
        let max_age_ns = BURST_TIME.max(self.interval).as_nanos() as u64;
        self.empty_time = self.empty_time.max(Timestamp(now.0.saturating_sub(max_age_ns)));
        ((now - self.empty_time).as_nanos() / self.interval.as_nanos()) as usize
    }

    pub fn take_tokens(&mut self, count: usize) {
        self.empty_time = self.empty_time + self.interval * count as u32;
    }

    /// For a bucket without a token.
    pub fn get_resume_time(&self) -> Timestamp {
        self.empty_time + self.interval.max(MIN_PAUSE)
    }
}
