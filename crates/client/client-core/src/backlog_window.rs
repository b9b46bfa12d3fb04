//! Limits the credits of the requests that an outage has left, so that new requests pass them.
//!
//! The window grows with the answers of a leader that has spare capacity, so the backlog drains as fast as
//! the leader can serve it. It also has a minimum that grows with time, so that no load can starve the backlog.

use std::time::Duration;

use flushline_protocol::{CreditGrant, Timestamp};
use flushline_random::Random;

/// A younger request has waited only for the discovery of its leader.
const MIN_AGE: Duration = Duration::from_millis(30);
/// The window starts as this fraction of the initial credits.
const INITIAL_FRACTION: f64 = 0.25;
/// So a large backlog soon goes first again.
const DOUBLING_TIME: Duration = Duration::from_millis(400);
/// An idle leader doubles the window in each round trip. A leader stays busy only if its queue is as long as the rest
/// of a round trip, so the window keeps its size at that queue delay, within these bounds. Each has its grant.
const MIN_NEUTRAL_DELAY: (Duration, f64) = (Duration::from_millis(11), 80.0);
const MAX_NEUTRAL_DELAY: (Duration, f64) = (Duration::from_millis(50), 33.0);
/// A process whose window would be less than one request starts late, in one of so many time slots.
const SLOT_TIME: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct BacklogWindow {
    /// The backlog consists of the requests that were scheduled before this time.
    pub(crate) end: Timestamp,
    /// When the window opens.
    pub(crate) start_time: Timestamp,
    initial_size: f64,
    granted_size: f64,
    pub(crate) used_count: u32,
}

impl BacklogWindow {
    /// `credit_count` is 0 if the leader has more client processes than initial credits.
    pub(crate) fn start_term(&mut self, now: Timestamp, credit_count: u32, random: &mut Random) {
        let size = f64::from(credit_count).max(INITIAL_FRACTION) * INITIAL_FRACTION;
        self.end = Timestamp(now.0.saturating_sub(MIN_AGE.as_nanos() as u64));
        self.start_time = now + SLOT_TIME * random.sample_below((1.0 / size).ceil() as u64) as u32;
        self.initial_size = size.max(1.0);
        self.granted_size = self.initial_size;
    }

    /// `grant` is that of an answer to a request of the backlog, and `round_trip` the smoothed time to an answer.
    pub(crate) fn apply_grant(&mut self, grant: CreditGrant, round_trip: Duration) {
        let [(min_delay, max_percent), (max_delay, min_percent)] =
            [MIN_NEUTRAL_DELAY, MAX_NEUTRAL_DELAY];
        let queue_delay = Duration::from_millis(grant.queue_delay_ms.into());
        let neutral_delay = round_trip.saturating_sub(queue_delay).clamp(min_delay, max_delay);
        let fraction = (neutral_delay - min_delay).div_duration_f64(max_delay - min_delay);
        let neutral_percent = max_percent - fraction * (max_percent - min_percent);
        let change =
            (f64::from(grant.change_percent) - neutral_percent) / (100.0 - neutral_percent);
        self.granted_size = (self.granted_size + change.clamp(-0.5, 1.0)).max(self.initial_size);
    }

    pub(crate) fn has_room(&self, now: Timestamp) -> bool {
        let growth = (now - self.start_time).div_duration_f64(DOUBLING_TIME);
        now >= self.start_time
            && f64::from(self.used_count + 1)
                <= self.granted_size.max(self.initial_size * 2f64.powi(growth as i32))
    }
}
