//! A clock that stops while the process is not running.
//!
//! The node asks to run at least once per `max_step`. A longer gap means that it was descheduled,
//! and on a shared machine its peers probably were too, so the excess counts toward no timeout.

use std::time::Duration;

use flushline_protocol::{DecayingMaximum, Timestamp};

/// Bounds how long a single pause affects the timeouts.
const MAX_RECORDED_GAP: Duration = Duration::from_millis(300);

pub struct Clock {
    max_step: Duration,
    driver_time: Timestamp,
    running_time: Timestamp,
    longest_gap: DecayingMaximum,
    jitter: DecayingMaximum,
}

impl Clock {
    pub fn new(driver_time: Timestamp, max_step: Duration) -> Self {
        Self {
            max_step,
            driver_time,
            running_time: Timestamp(0),
            longest_gap: DecayingMaximum::default(),
            jitter: DecayingMaximum::default(),
        }
    }

    pub fn advance_to(&mut self, driver_time: Timestamp) {
        let gap = driver_time - self.driver_time;
        self.running_time = self.running_time + gap.min(self.max_step);
        self.driver_time = driver_time;
        self.record_gap(gap);
    }

    /// Records the time between two runs of this process, or two messages from its leader.
    pub fn record_gap(&mut self, gap: Duration) {
        self.longest_gap.add_sample(self.running_time, gap.min(MAX_RECORDED_GAP));
        self.record_jitter(gap.saturating_sub(self.max_step));
    }

    /// Records by how much a timer or a message was later than expected.
    pub fn record_jitter(&mut self, delay: Duration) {
        self.jitter.add_sample(self.running_time, delay.min(MAX_RECORDED_GAP));
    }

    pub fn longest_recent_gap(&self) -> Duration {
        self.longest_gap.get_value(self.running_time)
    }

    pub fn recent_jitter(&self) -> Duration {
        self.jitter.get_value(self.running_time)
    }

    /// Includes pauses, so it serves to measure latencies.
    pub fn driver_time(&self) -> Timestamp {
        self.driver_time
    }

    /// The running time, in which all deadlines of this crate are expressed.
    pub fn now(&self) -> Timestamp {
        self.running_time
    }

    /// Returns the driver's time at which the node must run in order to meet `deadline`.
    pub fn to_driver_deadline(&self, deadline: Option<Timestamp>) -> Timestamp {
        let remaining = deadline.map_or(self.max_step, |deadline| deadline - self.running_time);
        self.driver_time + remaining.min(self.max_step)
    }
}
