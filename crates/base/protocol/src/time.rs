//! Time as a value, so that state machines need no clock.

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Nanoseconds on a monotonic clock, real or virtual.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Timestamp(pub u64);

impl Add<Duration> for Timestamp {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_nanos().try_into().unwrap_or(u64::MAX)))
    }
}

impl Sub for Timestamp {
    type Output = Duration;

    /// Saturates at zero.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

/// How long a message has waited for its server. The server grants credits by it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputDelay {
    /// For how long the connection has had unread input without a pause.
    pub duration: Duration,
    /// Unused, but part of the format of recorded inputs.
    reserved: u32,
}

impl From<Duration> for InputDelay {
    fn from(duration: Duration) -> Self {
        Self { duration, reserved: 0 }
    }
}

/// The longest recent duration. It halves at a fixed interval.
#[derive(Clone, Copy, Debug, Default)]
pub struct DecayingMaximum {
    sample: Duration,
    sample_time: Timestamp,
}

impl DecayingMaximum {
    const HALF_LIFE_S: u64 = 5;

    pub fn add_sample(&mut self, now: Timestamp, sample: Duration) {
        if sample >= self.get_value(now) {
            *self = Self { sample, sample_time: now };
        }
    }

    pub fn get_value(&self, now: Timestamp) -> Duration {
        self.sample / (1 << ((now - self.sample_time).as_secs() / Self::HALF_LIFE_S).min(31))
    }
}

/// Nanoseconds since the Unix epoch, as stored in an inode.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct FileTime(#[serde(deserialize_with = "crate::decimal::deserialize")] pub i64);

/// A clock that stops while its process does not run, so that no timeout counts a pause.
///
/// A state machine asks to run at a deadline. If it runs much later, it was paused, and the
/// input that would have prevented a timeout may still be unread.
#[derive(Clone, Copy, Debug, Default)]
pub struct RunningClock {
    driver_time: Timestamp,
    running_time: Timestamp,
}

impl RunningClock {
    /// A delay up to this long counts as running time.
    const MAX_SCHEDULING_DELAY: Duration = Duration::from_millis(300);

    /// The running time starts at `driver_time`.
    pub fn new(driver_time: Timestamp) -> Self {
        Self { driver_time, running_time: driver_time }
    }

    /// Returns the clock at `driver_time`. `get_deadline` returns the driver time at which the state
    /// machine asked to run. Without one, no timeout is pending and all of the time counts.
    #[must_use]
    pub fn advance_to(
        self,
        driver_time: Timestamp,
        get_deadline: impl FnOnce() -> Option<Timestamp>,
    ) -> Self {
        let mut elapsed = driver_time - self.driver_time;
        if elapsed > Self::MAX_SCHEDULING_DELAY
            && let Some(deadline) = get_deadline()
        {
            let delay = driver_time - deadline.max(self.driver_time);
            elapsed -= delay.saturating_sub(Self::MAX_SCHEDULING_DELAY);
        }
        Self {
            driver_time: driver_time.max(self.driver_time),
            running_time: self.running_time + elapsed,
        }
    }

    pub fn running_time(&self) -> Timestamp {
        self.running_time
    }

    /// Adds `duration` to the running time, for fault injection.
    pub fn jump_forward(&mut self, duration: Duration) {
        self.running_time = self.running_time + duration;
    }

    pub fn driver_time(&self) -> Timestamp {
        self.driver_time
    }

    /// A `running_time` in the past gives the present.
    pub fn to_driver_time(&self, running_time: Timestamp) -> Timestamp {
        self.driver_time + (running_time - self.running_time)
    }
}
