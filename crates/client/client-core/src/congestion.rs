//! Detects an overload that causes no refusal: a long queue in the network or in this process.
//!
//! Single results are slow for many reasons, such as locks or lost messages. Only a standing queue
//! makes all of them slow. The limit that follows is this core's own share of the shard's results,
//! so the total queue is bounded however many cores there are.

use std::time::Duration;

use flushline_protocol::Timestamp;

/// The first retransmission timeout. Beyond it, every request is sent at least twice.
const MAX_LATENCY: Duration = Duration::from_millis(400);
/// For how long, and in how many results, the latency must be above that.
const MIN_DURATION: Duration = Duration::from_millis(500);
const MIN_RESULT_COUNT: usize = 8;

#[derive(Default)]
pub(crate) struct CongestionDetector {
    first_slow_time: Timestamp,
    /// The consecutive slow results.
    slow_count: usize,
}

impl CongestionDetector {
    /// If the shard is congested, returns how many operations it completes in [`MIN_DURATION`].
    pub(crate) fn handle_result(&mut self, now: Timestamp, latency: Duration) -> Option<usize> {
        if self.slow_count == 0 {
            self.first_slow_time = now;
        }
        self.slow_count = if latency > MAX_LATENCY { self.slow_count + 1 } else { 0 };
        let duration = now - self.first_slow_time;
        (duration >= MIN_DURATION && self.slow_count >= MIN_RESULT_COUNT).then(|| {
            let result_count = std::mem::take(&mut self.slow_count) as f64;
            MIN_RESULT_COUNT.max((result_count * MIN_DURATION.div_duration_f64(duration)) as usize)
        })
    }
}
