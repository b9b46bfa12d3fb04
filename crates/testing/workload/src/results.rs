//! What the clients of one named phase or group observed.

use std::time::Duration;

use flushline_client_core::Failure;
use serde::{Deserialize, Serialize};

/// A latency is rounded up by less than 1%.
const SIGNIFICANT_BITS: u32 = 8;
const BUCKETS_PER_DOUBLING: u64 = 1 << (SIGNIFICANT_BITS - 1);

/// An operation counts for the phase in which it was due.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadResults {
    pub counts: ResultCounts,
    /// The number of operations by the [bucket](find_bucket) of their latency. A refused one has none.
    latency_counts: Vec<u64>,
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
    /// From the start of the load until the last of those finished.
    #[serde(default)]
    pub last_finish_ms: u64,
}

impl LoadResults {
    pub(crate) fn record_result(&mut self, failure: Option<Failure>, latency: Duration) {
        use Failure::*;
        match failure {
            None => self.counts.succeeded += 1,
            Some(Errno(_) | Lost | Evicted) => self.counts.failed += 1,
            Some(TimedOut) => self.counts.timed_out += 1,
            Some(QueueFull | Contended | Unavailable | NoSuchShard) => {
                return self.counts.refused += 1;
            }
        }
        self.add_latencies(find_bucket(latency.as_micros() as u64), 1);
    }

    fn add_latencies(&mut self, bucket: usize, count: u64) {
        if bucket >= self.latency_counts.len() {
            self.latency_counts.resize(bucket + 1, 0);
        }
        self.latency_counts[bucket] += count;
    }

    pub fn merge(&mut self, other: Self) {
        self.counts.succeeded += other.counts.succeeded;
        self.counts.failed += other.counts.failed;
        self.counts.timed_out += other.counts.timed_out;
        self.counts.refused += other.counts.refused;
        self.counts.finished_workers += other.counts.finished_workers;
        self.counts.last_finish_ms = self.counts.last_finish_ms.max(other.counts.last_finish_ms);
        for (bucket, count) in other.latency_counts.into_iter().enumerate() {
            self.add_latencies(bucket, count);
        }
    }

    pub fn count_latencies(&self) -> u64 {
        self.latency_counts.iter().sum()
    }

    /// Uses the nearest rank. Returns zero if there is no latency.
    pub fn compute_percentile(&self, percent: u64) -> Duration {
        let mut remaining_count = (self.count_latencies() * percent).div_ceil(100);
        let bucket = self.latency_counts.iter().position(|&count| {
            remaining_count = remaining_count.saturating_sub(count);
            remaining_count == 0 && count > 0
        });
        Duration::from_micros(bucket.map_or(0, get_bucket_limit))
    }
}

fn find_bucket(latency_us: u64) -> usize {
    let shift = latency_us.next_power_of_two().ilog2().saturating_sub(SIGNIFICANT_BITS);
    (u64::from(shift) * BUCKETS_PER_DOUBLING + latency_us.div_ceil(1 << shift)) as usize
}

/// Returns the highest latency of `bucket`, in microseconds.
fn get_bucket_limit(bucket: usize) -> u64 {
    let shift = ((bucket as u64).saturating_sub(1) / BUCKETS_PER_DOUBLING).saturating_sub(1);
    (bucket as u64 - shift * BUCKETS_PER_DOUBLING) << shift
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_latency_has_the_first_bucket_whose_limit_is_not_below_it() {
        for latency_us in (1..5000).chain([1 << 24, (1 << 24) + 1, 30_000_000]) {
            let bucket = find_bucket(latency_us);
            assert!(
                (get_bucket_limit(bucket - 1) + 1..=get_bucket_limit(bucket)).contains(&latency_us)
            );
        }
    }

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
