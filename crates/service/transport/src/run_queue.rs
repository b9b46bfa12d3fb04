//! Derives a batch interval from how long the calling thread works, and how long it is runnable without a core.

use std::time::Duration;

use flushline_protocol::Timestamp;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// A shorter interval would save less than its timer costs, and becomes zero.
const MIN_INTERVAL: Duration = Duration::from_micros(400);
pub(crate) const MAX_INTERVAL: Duration = Duration::from_millis(100);
/// The interval settles where the thread waits for a core for a fraction of the time. That rises from the first
/// of these at an interval of zero to the second at `LONG_INTERVAL`, since short batches save the most per delay.
const TARGET_RUN_QUEUE_FRACTIONS: [f64; 2] = [0.03, 0.2];
pub(crate) const LONG_INTERVAL: Duration = Duration::from_millis(9);
/// With this share of the cores idle, the interval stays at `LONG_INTERVAL`. On a machine with few cores, a
/// thread also waits for the work that its own batch has started on others, and longer batches do not shorten that.
const SPARE_IDLE_FRACTION: f64 = 0.2;
/// With this many idle cores, the CPU time that a longer interval would save is of no use to anybody.
const AMPLE_IDLE_CORE_COUNT: f64 = 10.0;
const SHORT_INTERVAL: Duration = Duration::from_millis(2);
/// Work alone causes an interval just below `LONG_INTERVAL` at most, because longer batches would not reduce it.
const MAX_WEIGHTED_BUSY_FRACTION: f64 = 0.195;
/// The bounds of the factor by which a sample changes the interval.
const MIN_FACTOR: f64 = 0.8;
const MAX_FACTOR: f64 = 2.0;
/// The factor for a sample without a measurement.
const UNMEASURED_FACTOR: f64 = 0.9;
/// An operation waits for two polls of its client process, each of which costs only a wakeup.
const CLIENT_POLLS_PER_BATCH: u32 = 7;

/// Returns the total since the thread started, or zero if the kernel has no scheduler statistics.
pub fn read_run_queue_time() -> Duration {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    let nanoseconds = statistics.split(' ').nth(1).and_then(|field| field.parse().ok());
    Duration::from_nanos(nanoseconds.unwrap_or(0))
}

/// Returns the wait for a core that counts as much as working for `fraction` of the time. A thread that works
/// for less than 15% delays nothing, one at 20% gets an interval of 1 ms, and one at 40% gets 8 ms.
fn weigh_busy_fraction(fraction: f64) -> f64 {
    (1.2 * fraction * fraction).min(MAX_WEIGHTED_BUSY_FRACTION)
}

/// How long a thread lets input accumulate. That buys CPU time with latency, so it is zero unless the
/// thread is busy or waits for cores.
#[derive(Default)]
pub struct BatchInterval {
    interval: Duration,
    sample_start: Timestamp,
    /// The thread's total at `sample_start`.
    run_queue_time: Option<Duration>,
    /// Since `sample_start`.
    busy_time: Duration,
}

impl BatchInterval {
    pub fn get_server_interval(&self) -> Duration {
        self.interval
    }

    pub fn get_client_interval(&self) -> Duration {
        self.interval / CLIENT_POLLS_PER_BATCH
    }

    pub(crate) fn add_busy_time(&mut self, duration: Duration) {
        self.busy_time += duration;
    }

    /// Returns the duration of the current sample if [`Self::finish_sample`] is due. A sample always
    /// spans a batch, because one without input would end the batching.
    pub fn get_due_sample_duration(&self, now: Timestamp) -> Option<Duration> {
        let elapsed = now - self.sample_start;
        (elapsed >= SAMPLE_INTERVAL.max(self.interval * 3 / 2)).then_some(elapsed)
    }

    /// `run_queue_time` is the result of [`read_run_queue_time`], or `None` if batches would not help.
    pub fn finish_sample(&mut self, now: Timestamp, run_queue_time: Option<Duration>) {
        let elapsed = now - std::mem::replace(&mut self.sample_start, now);
        let previous_time = std::mem::replace(&mut self.run_queue_time, run_queue_time);
        let busy_fraction = std::mem::take(&mut self.busy_time).div_duration_f64(elapsed);
        let min_fraction = weigh_busy_fraction(busy_fraction);
        // The wakeups, and so the waits, are inversely proportional to the interval. The square root
        // damps the correction, because all threads of the machine make it at once.
        let factor = run_queue_time.zip(previous_time).map_or(UNMEASURED_FACTOR, |(end, start)| {
            let fraction = end.saturating_sub(start).div_duration_f64(elapsed).max(min_fraction);
            (fraction / self.get_target_fraction()).sqrt().clamp(MIN_FACTOR, MAX_FACTOR)
        });
        let interval = if factor > 1.0 {
            self.interval.max(MIN_INTERVAL).mul_f64(factor).min(MAX_INTERVAL)
        } else {
            self.interval.mul_f64(factor.powf(elapsed.div_duration_f64(SAMPLE_INTERVAL)))
        };
        self.interval = if interval < MIN_INTERVAL { Duration::ZERO } else { interval };
    }

    /// Call it after [`Self::finish_sample`].
    pub(crate) fn limit_interval(&mut self, measure_idle_fraction: impl FnOnce() -> f64) {
        if self.interval > LONG_INTERVAL && measure_idle_fraction() >= SPARE_IDLE_FRACTION {
            self.interval = LONG_INTERVAL;
        }
    }

    /// Like [`Self::limit_interval`], for a large machine.
    pub(crate) fn use_idle_cores(&mut self, measure_idle_cores: impl FnOnce() -> f64) {
        if self.interval > SHORT_INTERVAL && measure_idle_cores() >= AMPLE_IDLE_CORE_COUNT {
            self.interval = SHORT_INTERVAL;
        }
    }

    pub(crate) fn shorten_interval(&mut self, max_interval: Duration) {
        self.interval = self.interval.min(max_interval);
    }

    fn get_target_fraction(&self) -> f64 {
        let [min, max] = TARGET_RUN_QUEUE_FRACTIONS;
        min + (max - min) * self.interval.div_duration_f64(LONG_INTERVAL).min(1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs 40 samples, in which the thread waits for the fraction that `compute_fraction` returns
    /// for the current interval.
    fn run_samples(batches: &mut BatchInterval, compute_fraction: impl Fn(Duration) -> f64) {
        for _ in 0..40 {
            let elapsed = SAMPLE_INTERVAL.max(batches.interval * 3 / 2);
            let wait_time = elapsed.mul_f64(compute_fraction(batches.interval));
            let total = batches.run_queue_time.unwrap_or_default() + wait_time;
            batches.finish_sample(batches.sample_start + elapsed, Some(total));
        }
    }

    #[test]
    fn batches_grow_only_while_the_thread_waits_for_a_core() {
        let mut batches = BatchInterval::default();
        for (fraction, expected) in
            [(0.01, Duration::ZERO), (0.5, MAX_INTERVAL), (0.01, Duration::ZERO)]
        {
            run_samples(&mut batches, |_| fraction);
            assert_eq!(batches.get_server_interval(), expected, "fraction {fraction}");
        }
    }

    #[test]
    fn batches_are_long_only_if_the_cores_are_nearly_full() {
        for (idle_fraction, expected) in [(0.05, MAX_INTERVAL), (0.3, LONG_INTERVAL)] {
            let mut batches = BatchInterval::default();
            run_samples(&mut batches, |_| 0.4);
            batches.limit_interval(|| idle_fraction);
            assert_eq!(batches.get_server_interval(), expected);
        }
    }

    #[test]
    fn batches_are_short_while_many_cores_are_idle() {
        for (idle_core_count, expected) in [(3.0, MAX_INTERVAL), (15.0, SHORT_INTERVAL)] {
            let mut batches = BatchInterval::default();
            run_samples(&mut batches, |_| 0.4);
            batches.use_idle_cores(|| idle_core_count);
            assert_eq!(batches.get_server_interval(), expected);
        }
    }

    #[test]
    fn work_without_a_wait_for_cores_causes_a_bounded_interval() {
        let mut batches = BatchInterval::default();
        for (busy_fraction, expected_ms) in [(0.14, 0.0), (0.2, 0.95), (1.0, 8.7), (0.14, 0.0)] {
            for _ in 0..100 {
                batches.add_busy_time(SAMPLE_INTERVAL.mul_f64(busy_fraction));
                batches.finish_sample(batches.sample_start + SAMPLE_INTERVAL, Some(Duration::ZERO));
            }
            let interval_ms = 1000.0 * batches.get_server_interval().as_secs_f64();
            assert!((interval_ms - expected_ms).abs() < 0.1, "{busy_fraction}: {interval_ms} ms");
        }
    }

    #[test]
    fn the_interval_settles_at_its_target_for_any_wait_per_batch() {
        let mut batches = BatchInterval::default();
        for wait_time in [300, 3000, 150].map(Duration::from_micros) {
            run_samples(&mut batches, |interval| wait_time.div_duration_f64(interval).min(0.9));
            let fraction = wait_time.div_duration_f64(batches.get_server_interval());
            assert!((fraction - batches.get_target_fraction()).abs() < 0.01, "fraction {fraction}");
        }
    }
}
