//! Limits the credits of the requests that an outage has left, so that new requests pass them.

use std::time::Duration;

use flushline_protocol::Timestamp;
use flushline_random::Random;

/// A younger request has waited only for the discovery of its leader.
const MIN_AGE: Duration = Duration::from_millis(30);
/// The window starts as this fraction of the initial credits.
const INITIAL_FRACTION: f64 = 0.25;
/// So a large backlog soon goes first again.
const DOUBLING_TIME: Duration = Duration::from_millis(400);
/// A process whose window would be less than one request starts late, in one of so many time slots.
const SLOT_TIME: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct BacklogWindow {
    /// The backlog consists of the requests that were scheduled before this time.
    pub(crate) end: Timestamp,
    /// When the window opens.
    pub(crate) start_time: Timestamp,
    initial_size: f64,
    pub(crate) used_count: u32,
}

impl BacklogWindow {
    /// `credit_count` is 0 if the leader has more client processes than initial credits.
    pub(crate) fn start_term(&mut self, now: Timestamp, credit_count: u32, random: &mut Random) {
        let size = f64::from(credit_count).max(INITIAL_FRACTION) * INITIAL_FRACTION;
        self.end = Timestamp(now.0.saturating_sub(MIN_AGE.as_nanos() as u64));
        self.start_time = now + SLOT_TIME * random.sample_below((1.0 / size).ceil() as u64) as u32;
        self.initial_size = size.max(1.0);
    }

    pub(crate) fn has_room(&self, now: Timestamp) -> bool {
        let growth = (now - self.start_time).div_duration_f64(DOUBLING_TIME);
        now >= self.start_time
            && f64::from(self.used_count + 1) <= self.initial_size * 2f64.powi(growth as i32)
    }
}
