//! Decides when a server uses I/O threads. They add two wakeups to each batch, so they pay only
//! while the core thread is the bottleneck and they take no core from another process.
//!
//! Reader threads add no latency, so they also run on a busy machine. There they give a saturated leader
//! more than one thread's share, without which the backlog of its outage would not shrink.

use std::time::Duration;

use flushline_protocol::Timestamp;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// While the threads are parked, a sample also ends after this many requests. A new leader of a busy shard would
/// otherwise fall far behind before they start.
const SAMPLE_REQUEST_COUNT: u64 = 2048;
/// The threads start when the core thread works for more than this fraction of a sample.
const START_BUSY_FRACTION: f64 = 0.6;
/// Far lower, because the threads take most of the work with them.
const STOP_BUSY_FRACTION: f64 = 0.15;
/// Under sparse traffic the threads take only the sending of datagrams, so they stop earlier. They
/// also start only after this many consecutive samples, which the backlog of a failover does not fill.
const SPARSE_STOP_BUSY_FRACTION: f64 = 0.4;
const SPARSE_START_SAMPLE_COUNT: u32 = 6;
/// The fractions of a sample for which the core thread may wait for a core.
const START_RUN_QUEUE_FRACTION: f64 = 0.1;
const STOP_RUN_QUEUE_FRACTION: f64 = 0.25;
/// With fewer requests per iteration, the clients are bound by latency, which a thread would add to.
const MIN_REQUESTS_PER_ITERATION: u64 = 4;
/// The readers run after a sample in which the core thread has had a core for more than this fraction.
const READER_RUNNING_FRACTION: f64 = 0.7;
/// For how long every sample must speak against the threads before they stop.
const STOP_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Sample {
    start: Timestamp,
    busy_time: Duration,
    iteration_count: u64,
    request_count: u64,
    /// The thread's total at `start`. An idle server does not read it.
    run_queue_time: Option<Duration>,
}

#[derive(Default)]
pub(crate) struct OffloadPolicy {
    sample: Sample,
    /// The consecutive samples that spoke for the threads.
    busy_sample_count: u32,
    /// Present while the threads should run.
    stop_time: Option<Timestamp>,
    /// Of the last sample.
    is_saturated: bool,
}

impl OffloadPolicy {
    pub fn count_requests(&mut self, request_count: usize) {
        self.sample.request_count += request_count as u64;
    }

    pub fn needs_readers(&self) -> bool {
        self.is_saturated || self.stop_time.is_some()
    }

    /// Returns whether the threads should run after an iteration that took `busy_time`.
    pub fn record_iteration(
        &mut self,
        now: Timestamp,
        busy_time: Duration,
        is_sparse: bool,
        read_run_queue_time: impl FnOnce() -> Duration,
    ) -> bool {
        self.sample.busy_time += busy_time;
        self.sample.iteration_count += 1;
        let is_full = self.stop_time.is_none() && self.sample.request_count >= SAMPLE_REQUEST_COUNT;
        if is_full || now - self.sample.start >= SAMPLE_INTERVAL {
            let is_busy = self.finish_sample(now, is_sparse, read_run_queue_time);
            self.busy_sample_count =
                if is_busy { self.busy_sample_count.saturating_add(1) } else { 0 };
            let is_start_delayed = is_sparse && self.stop_time.is_none();
            if self.busy_sample_count
                >= if is_start_delayed { SPARSE_START_SAMPLE_COUNT } else { 1 }
            {
                self.stop_time = Some(now + STOP_DELAY);
            }
            self.stop_time.take_if(|time| *time <= now);
        }
        self.stop_time.is_some()
    }

    /// Returns whether the sample speaks for the threads.
    fn finish_sample(
        &mut self,
        now: Timestamp,
        is_sparse: bool,
        read_run_queue_time: impl FnOnce() -> Duration,
    ) -> bool {
        let sample =
            std::mem::replace(&mut self.sample, Sample { start: now, ..Sample::default() });
        let elapsed = now - sample.start;
        let busy_fraction = sample.busy_time.div_duration_f64(elapsed);
        let stop_fraction = if is_sparse { SPARSE_STOP_BUSY_FRACTION } else { STOP_BUSY_FRACTION };
        let was_saturated = std::mem::take(&mut self.is_saturated);
        if busy_fraction < stop_fraction || sample.request_count == 0 {
            return false;
        }
        let total = *self.sample.run_queue_time.insert(read_run_queue_time());
        let Some(previous_total) = sample.run_queue_time else { return false };
        let run_queue_fraction = total.saturating_sub(previous_total).div_duration_f64(elapsed);
        // The readers take about a third of the work.
        let min_fraction = READER_RUNNING_FRACTION * if was_saturated { 0.7 } else { 1.0 };
        self.is_saturated = busy_fraction - run_queue_fraction > min_fraction;
        if self.stop_time.is_some() {
            return run_queue_fraction < STOP_RUN_QUEUE_FRACTION;
        }
        busy_fraction > START_BUSY_FRACTION
            && run_queue_fraction < START_RUN_QUEUE_FRACTION
            && sample.request_count >= MIN_REQUESTS_PER_ITERATION * sample.iteration_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_run_only_for_a_busy_thread_with_batches_and_spare_cores() {
        check_phases(
            false,
            1200,
            &[
                (0.4, 0.0, 20, false),
                (0.7, 0.3, 20, false),
                (0.9, 0.0, 1, false),
                (0.9, 0.0, 20, true),
                (0.3, 0.2, 1, true),
                (0.1, 0.0, 20, false),
                (0.9, 0.0, 20, true),
                (0.6, 0.4, 20, false),
            ],
        );
    }

    #[test]
    fn sparse_traffic_gets_threads_only_while_it_keeps_the_thread_busy() {
        check_phases(
            true,
            200,
            &[(0.9, 0.0, 20, false), (0.2, 0.0, 20, false), (0.9, 0.0, 20, false)],
        );
        check_phases(
            true,
            1200,
            &[(0.9, 0.0, 20, true), (0.5, 0.0, 20, true), (0.3, 0.0, 20, false)],
        );
    }

    #[test]
    fn readers_run_for_a_saturated_thread_even_if_it_waits_for_cores() {
        let (mut policy, mut now) = (OffloadPolicy::default(), Timestamp(0));
        let mut run_queue_time = Duration::ZERO;
        for phase @ (busy_fraction, run_queue_fraction, expected) in
            [(0.8, 0.2, false), (1.0, 0.2, true), (0.8, 0.2, true), (1.0, 0.7, false)]
        {
            for _ in 0..3 {
                now = now + SAMPLE_INTERVAL;
                run_queue_time += SAMPLE_INTERVAL.mul_f64(run_queue_fraction);
                policy.count_requests(100);
                let busy_time = SAMPLE_INTERVAL.mul_f64(busy_fraction);
                assert!(!policy.record_iteration(now, busy_time, false, || run_queue_time));
            }
            assert_eq!(policy.needs_readers(), expected, "phase {phase:?}");
        }
    }

    fn check_phases(is_sparse: bool, iteration_count: u32, phases: &[(f64, f64, u32, bool)]) {
        const ITERATION_TIME: Duration = Duration::from_millis(1);
        let (mut policy, mut now) = (OffloadPolicy::default(), Timestamp(0));
        let (mut run_queue_time, mut uses_threads) = (Duration::ZERO, false);
        for phase @ &(busy_fraction, run_queue_fraction, request_count, expected) in phases {
            for _ in 0..iteration_count {
                now = now + ITERATION_TIME;
                run_queue_time += ITERATION_TIME.mul_f64(run_queue_fraction);
                (0..request_count).for_each(|_| policy.count_requests(1));
                let busy_time = ITERATION_TIME.mul_f64(busy_fraction);
                uses_threads =
                    policy.record_iteration(now, busy_time, is_sparse, || run_queue_time);
            }
            assert_eq!(uses_threads, expected, "phase {phase:?}");
        }
    }
}
