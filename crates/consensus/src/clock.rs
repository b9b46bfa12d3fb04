//! A clock that stops while the process is not running.
//!
//! The node asks to run at least once per `max_step`. A longer gap means that it was descheduled,
//! and on a shared machine its peers probably were too, so the excess counts toward no timeout.

use std::time::Duration;

use flushline_protocol::Timestamp;

pub struct Clock {
    max_step: Duration,
    driver_time: Timestamp,
    running_time: Timestamp,
}

impl Clock {
    pub fn new(driver_time: Timestamp, max_step: Duration) -> Self {
        Self { max_step, driver_time, running_time: Timestamp(0) }
    }

    pub fn advance_to(&mut self, driver_time: Timestamp) {
        self.running_time = self.running_time + (driver_time - self.driver_time).min(self.max_step);
        self.driver_time = driver_time;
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
