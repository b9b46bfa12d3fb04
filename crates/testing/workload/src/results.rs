//! What the clients of one named phase or group observed.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_client_core::Failure;
use serde::{Deserialize, Serialize};

/// A latency is rounded up by less than 1%.
const SIGNIFICANT_BITS: u32 = 8;

/// An operation counts for the phase in which it was due.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadResults {
    pub counts: ResultCounts,
    /// The number of operations by their latency in microseconds. A refused one has none.
    latency_counts: BTreeMap<u64, u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultCounts {
    pub succeeded: u64,
    /// With an errno, or because of a lost mutation or an eviction.
    pub failed: u64,
    pub timed_out: u64,
    /// The client or the workload did not send them.
    pub refused: u64,
    pub finished_workers: u64,
}

impl LoadResults {
    pub(crate) fn record_result(&mut self, failure: Option<Failure>, latency: Duration) {
        use Failure::*;
        match failure {
            None => self.counts.succeeded += 1,
            Some(Errno(_) | Lost | Evicted) => self.counts.failed += 1,
            Some(TimedOut) => self.counts.timed_out += 1,
            Some(QueueFull | Unavailable | NoSuchShard) => return self.counts.refused += 1,
        }
        let latency_us = latency.as_micros() as u64;
        let precision_us = (latency_us.next_power_of_two() >> SIGNIFICANT_BITS).max(1);
        *self.latency_counts.entry(latency_us.next_multiple_of(precision_us)).or_default() += 1;
    }

    pub fn merge(&mut self, other: Self) {
        self.counts.succeeded += other.counts.succeeded;
        self.counts.failed += other.counts.failed;
        self.counts.timed_out += other.counts.timed_out;
        self.counts.refused += other.counts.refused;
        self.counts.finished_workers += other.counts.finished_workers;
        for (latency_us, count) in other.latency_counts {
            *self.latency_counts.entry(latency_us).or_default() += count;
        }
    }

    pub fn count_latencies(&self) -> u64 {
        self.latency_counts.values().sum()
    }

    /// Uses the nearest rank. Returns zero if there is no latency.
    pub fn compute_percentile(&self, percent: u64) -> Duration {
        let mut remaining_count = (self.count_latencies() * percent).div_ceil(100);
        let bucket = self.latency_counts.iter().find(|&(_, &count)| {
            remaining_count = remaining_count.saturating_sub(count);
            remaining_count == 0
        });
        Duration::from_micros(bucket.map_or(0, |(&latency_us, _)| latency_us))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_percentiles_are_rounded_up_by_less_than_one_percent() {
        let [mut odd, mut even] = [(); 2].map(|()| LoadResults::default());
        for milliseconds in 1..=1000 {
            let results = if milliseconds % 2 == 1 { &mut odd } else { &mut even };
            results.record_result(None, Duration::from_millis(milliseconds));
            results.record_result(Some(Failure::QueueFull), Duration::ZERO);
        }
        odd.merge(even);
        assert_eq!((odd.counts.succeeded, odd.counts.refused), (1000, 1000));
        for percent in [1, 50, 99, 100] {
            let ratio = odd.compute_percentile(percent).as_secs_f64() / (percent as f64 / 100.0);
            assert!((1.0..1.01).contains(&ratio), "p{percent} is {ratio} times its exact value");
        }
    }
}
