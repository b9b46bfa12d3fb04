//! Seeded command latencies.

use std::time::Duration;

use flushline_random::Random;
use serde::{Deserialize, Serialize};

/// The 99th percentile of the standard normal distribution.
const NORMAL_P99: f64 = 2.326_347_874;
/// An unbounded sample would be a stall that no fault explains.
const MAX_P99_MULTIPLE: u32 = 10;

/// A truncated log-normal distribution. It is constant if `p99` does not exceed `median`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Latency {
    pub median: Duration,
    pub p99: Duration,
}

impl Latency {
    pub const ZERO: Self = Self { median: Duration::ZERO, p99: Duration::ZERO };

    pub fn from_millis(median: f64, p99: f64) -> Self {
        let to_duration = |millis: f64| Duration::from_secs_f64(millis / 1e3);
        Self { median: to_duration(median), p99: to_duration(p99) }
    }

    pub fn sample_duration(&self, random: &mut Random) -> Duration {
        if self.p99 <= self.median || self.median.is_zero() {
            return self.median;
        }
        // The Box-Muller transform.
        let radius = (-2.0 * (1.0 - random.sample_fraction()).ln()).sqrt();
        let normal = radius * (std::f64::consts::TAU * random.sample_fraction()).cos();
        let factor = self.p99.div_duration_f64(self.median).powf(normal / NORMAL_P99);
        Duration::from_nanos((self.median.as_nanos() as f64 * factor) as u64)
            .min(MAX_P99_MULTIPLE * self.p99)
    }
}
