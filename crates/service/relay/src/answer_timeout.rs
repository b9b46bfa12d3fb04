//! How long a sender waits for the answer to a query or a ping.

use std::time::Duration;

use flushline_protocol::{DecayingMaximum, Timestamp};

pub const MIN_ANSWER_TIMEOUT: Duration = Duration::from_millis(80);
const MAX_ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

/// Follows the round trips to one server, so that a slow server does not count as unreachable.
#[derive(Default)]
pub struct AnswerTimeout {
    round_trip: DecayingMaximum,
}

impl AnswerTimeout {
    pub fn add_round_trip(&mut self, now: Timestamp, round_trip: Duration) {
        self.round_trip.add_sample(now, round_trip.min(MAX_ANSWER_TIMEOUT / 2));
    }

    /// The timeout grows with `attempt_index`. `relay_delay` is the least allowance for the round trip.
    pub fn compute_deadline(
        &self,
        now: Timestamp,
        attempt_index: u32,
        relay_delay: Duration,
    ) -> Timestamp {
        let allowance = relay_delay.max(2 * self.round_trip.get_value(now));
        now + (MIN_ANSWER_TIMEOUT * (1 << attempt_index.min(8)) + allowance).min(MAX_ANSWER_TIMEOUT)
    }
}
