//! A clock that stops while the process is not running.
//!
//! The node asks to run at least once per `max_step`. A longer gap means that it was descheduled,
//! and on a shared machine its peers probably were too, so the excess counts toward no timeout.

use std::time::Duration;

use flushline_protocol::Timestamp;

/// The longest recorded gap halves at this interval.
const GAP_HALF_LIFE: Duration = Duration::from_secs(5);
/// Bounds how long a single pause affects the timeouts.
const MAX_RECORDED_GAP: Duration = Duration::from_millis(300);

pub struct Clock {
    max_step: Duration,
    driver_time: Timestamp,
    running_time: Timestamp,
    longest_gap: Duration,
    gap_expiry: Timestamp,
}

impl Clock {
    pub fn new(driver_time: Timestamp, max_step: Duration) -> Self {
        Self {
            max_step,
            driver_time,
            running_time: Timestamp(0),
            longest_gap: Duration::ZERO,
            gap_expiry: Timestamp(0),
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
        if self.running_time >= self.gap_expiry {
            self.longest_gap /= 2;
        } else if gap < self.longest_gap {
            return;
        }
        self.longest_gap = self.longest_gap.max(gap.min(MAX_RECORDED_GAP));
        self.gap_expiry = self.running_time + GAP_HALF_LIFE;
    }

    pub fn longest_recent_gap(&self) -> Duration {
        self.longest_gap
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
