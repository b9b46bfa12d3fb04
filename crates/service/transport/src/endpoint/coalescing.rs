//! Decides when an endpoint polls at an interval instead of waking for each message.
//!
//! Thousands of mostly idle sessions never form a batch by themselves, so each message pays for a
//! wakeup, and on a leader for its own read round or append. A session that sends again as soon
//! as it has its reply would lose throughput to any delay, so only sparse traffic is coalesced.
//! A longer interval buys CPU time with latency, so it grows only while CPU time is scarce.

use std::hash::{BuildHasher, Hash};
use std::time::Duration;

use flushline_protocol::Timestamp;
use rustc_hash::FxBuildHasher;

/// The bounds of the interval at which a server reads its clients. Each batch of requests costs a read
/// round, an append and two flushes.
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(9);
const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(100);
/// Other shards are polled more often, because a transaction waits for a poll at each hop.
const MIN_PEER_POLL_INTERVAL: Duration = Duration::from_micros(4500);
const MAX_PEER_POLLS_PER_BATCH: u32 = 8;
/// For an endpoint without a listener, where an operation waits for two polls. Each costs only a wakeup.
const CLIENT_POLLS_PER_BATCH: u32 = 7;
/// With fewer sessions than one per this time, batches would save too little to be worth their delay.
const MAX_SESSION_GAP: Duration = Duration::from_millis(1);
/// Batches grow while the thread waits for a core for more than this fraction of the time.
const MAX_RUN_QUEUE_FRACTION: f64 = 0.2;
/// The factors by which a contended sample, and any other `SAMPLE_INTERVAL`, change the batch interval.
const INTERVAL_GROWTH: f64 = 1.3;
const INTERVAL_DECAY: f64 = 0.9;
/// Traffic is sparse if the average active session has fewer than two messages in this time.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);

/// One bit per hash value. A thread reads few enough messages in a sample that collisions are rare.
struct SessionSet(Vec<u64>);

impl Default for SessionSet {
    fn default() -> Self {
        Self(vec![0; (usize::from(u16::MAX) + 1) / 64])
    }
}

impl SessionSet {
    fn insert_session(&mut self, session: impl Hash) {
        let hash = FxBuildHasher.hash_one(session) as u16;
        self.0[usize::from(hash / 64)] |= 1 << (hash % 64);
    }

    /// Empties the set.
    fn take_count(&mut self) -> u32 {
        self.0.iter_mut().map(|word| std::mem::take(word).count_ones()).sum()
    }
}

#[derive(Default)]
pub(super) struct Coalescer {
    is_active: bool,
    iteration_start: Timestamp,
    last_client_time: Timestamp,
    /// Whether a delay has been interrupted since `last_client_time`.
    is_interrupted: bool,
    /// The batch interval less its minimum.
    extra_interval: Duration,
    sample_start: Timestamp,
    /// The thread's total at `sample_start`, if traffic was sparse then.
    run_queue_time: Option<Duration>,
    /// The sessions with input in this sample.
    sessions: SessionSet,
    input_count: u32,
}

impl Coalescer {
    pub fn start_iteration(&mut self, now: Timestamp, read_run_queue_time: impl Fn() -> Duration) {
        self.iteration_start = now;
        let elapsed = now - self.sample_start;
        if elapsed < self.get_sample_interval() {
            return;
        }
        let session_count = self.sessions.take_count();
        self.is_active =
            MAX_SESSION_GAP * session_count >= elapsed && 2 * session_count > self.input_count;
        (self.sample_start, self.input_count) = (now, 0);

        let total = self.is_active.then(read_run_queue_time);
        let previous_total = std::mem::replace(&mut self.run_queue_time, total);
        let is_contended = total.zip(previous_total).is_some_and(|(total, previous_total)| {
            total > previous_total + elapsed.mul_f64(MAX_RUN_QUEUE_FRACTION)
        });
        let decay = INTERVAL_DECAY.powf(elapsed.div_duration_f64(SAMPLE_INTERVAL));
        let factor = if is_contended { INTERVAL_GROWTH } else { decay };
        let interval = self.get_batch_interval().mul_f64(factor).min(MAX_BATCH_INTERVAL);
        self.extra_interval = interval.saturating_sub(MIN_BATCH_INTERVAL);
    }

    /// Returns whether this iteration reads clients. `has_backlog` says that the last one read only
    /// some of them.
    pub fn admit_clients(&mut self, has_backlog: bool) -> bool {
        let is_due = !self.is_active
            || has_backlog
            || self.iteration_start - self.last_client_time >= self.get_batch_interval();
        if is_due {
            (self.last_client_time, self.is_interrupted) = (self.iteration_start, false);
        }
        is_due
    }

    /// Whether a follower's answer or a disk completion ends the delay. While CPU time is scarce only
    /// the first one after a batch does, for which all the reads of that batch wait.
    pub fn is_delay_interruptible(&self) -> bool {
        self.extra_interval.is_zero() || !self.is_interrupted
    }

    pub fn record_interruption(&mut self) {
        self.is_interrupted = true;
    }

    pub fn is_active(&self) -> bool {
        self.is_active
    }

    pub fn record_input(&mut self, session: impl Hash) {
        self.input_count += 1;
        self.sessions.insert_session(session);
    }

    /// Returns how long to sleep before the next poll.
    pub fn compute_delay(&self, now: Timestamp, is_server: bool) -> Duration {
        let interval = self.get_batch_interval();
        if !self.is_active {
            Duration::ZERO
        } else if is_server {
            let peer_interval = (interval / MAX_PEER_POLLS_PER_BATCH).max(MIN_PEER_POLL_INTERVAL);
            (self.iteration_start + peer_interval).min(self.last_client_time + interval) - now
        } else {
            self.iteration_start + interval / CLIENT_POLLS_PER_BATCH - now
        }
    }

    /// A sample that falls between two batches would have no input, and end the batching.
    fn get_sample_interval(&self) -> Duration {
        SAMPLE_INTERVAL.max(self.get_batch_interval() * 3 / 2)
    }

    fn get_batch_interval(&self) -> Duration {
        MIN_BATCH_INTERVAL + self.extra_interval
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const IDLE_CLIENT_DELAY: Duration =
        MIN_BATCH_INTERVAL.checked_div(CLIENT_POLLS_PER_BATCH).unwrap();

    /// Reads `session_count` sessions of one connection in turn for one second.
    /// Returns the final delay.
    fn simulate_reads(coalescer: &mut Coalescer, session_count: u64, read_count: u32) -> Duration {
        let mut now = coalescer.iteration_start;
        for index in 0..u64::from(read_count) {
            now = now + Duration::from_secs(1) / read_count;
            coalescer.start_iteration(now, || Duration::ZERO);
            coalescer.record_input(index % session_count);
        }
        coalescer.compute_delay(now, false)
    }

    #[test]
    fn only_frequent_reads_of_mostly_idle_sessions_are_delayed() {
        let mut coalescer = Coalescer::default();
        for (session_count, read_count) in [(1, 5000), (500, 100_000), (4000, 500)] {
            assert_eq!(simulate_reads(&mut coalescer, 4000, 5000), IDLE_CLIENT_DELAY);
            let delay = simulate_reads(&mut coalescer, session_count, read_count);
            assert_eq!(delay, Duration::ZERO, "session_count {session_count}");
        }
    }

    #[test]
    fn the_session_count_is_within_a_tenth_on_shared_and_own_connections() {
        let mut sessions = SessionSet::default();
        for connection_count in [1, 10, 4000] {
            for number in 0..4000 {
                sessions.insert_session((number % connection_count, number));
            }
            let count = sessions.take_count();
            assert!((3600..=4000).contains(&count), "{count} on {connection_count} connections");
        }
    }

    #[test]
    fn clients_wait_for_their_interval_only_under_sparse_traffic_without_a_backlog() {
        let count_admissions = |coalescer: &mut Coalescer, has_backlog| {
            let is_admitted = |_: &u32| {
                coalescer.iteration_start = coalescer.iteration_start + MIN_BATCH_INTERVAL / 2;
                coalescer.admit_clients(has_backlog)
            };
            (0..10).filter(is_admitted).count()
        };
        let mut coalescer = Coalescer::default();
        assert_eq!(count_admissions(&mut coalescer, false), 10);
        simulate_reads(&mut coalescer, 4000, 5000);
        assert_eq!(count_admissions(&mut coalescer, false), 5);
        assert_eq!(count_admissions(&mut coalescer, true), 10);
    }

    #[test]
    fn batches_grow_only_while_the_thread_waits_for_a_core() {
        let (mut coalescer, mut total) = (Coalescer::default(), Duration::ZERO);
        for (fraction, expected) in
            [(0.1, MIN_BATCH_INTERVAL), (0.5, MAX_BATCH_INTERVAL), (0.1, MIN_BATCH_INTERVAL)]
        {
            for _ in 0..40 {
                let interval = coalescer.get_sample_interval();
                (0..300).for_each(|id| coalescer.record_input(id));
                total += interval.mul_f64(fraction);
                coalescer.start_iteration(coalescer.sample_start + interval, || total);
            }
            assert_eq!(coalescer.get_batch_interval(), expected, "fraction {fraction}");
        }
    }

    #[test]
    fn the_longest_batches_stay_sparse_and_shrink_soon_after_the_contention() {
        const STEP: Duration = Duration::from_millis(1);
        let (mut coalescer, mut total) = (Coalescer::default(), Duration::ZERO);
        let mut read_count = 0;
        for (fraction, duration_ms, expected) in
            [(0.5, 3000, MAX_BATCH_INTERVAL), (0.0, 1500, MIN_BATCH_INTERVAL)]
        {
            for _ in 0..duration_ms {
                total += STEP.mul_f64(fraction);
                coalescer.start_iteration(coalescer.iteration_start + STEP, || total);
                let elapsed_ms = coalescer.iteration_start.0 / 1_000_000;
                assert!(coalescer.is_active() || elapsed_ms < 100, "after {elapsed_ms} ms");
                if coalescer.admit_clients(false) {
                    // Five requests arrive in each millisecond.
                    let first = std::mem::replace(&mut read_count, 5 * elapsed_ms);
                    (first..read_count).for_each(|number| coalescer.record_input(number % 4000));
                }
            }
            assert_eq!(coalescer.get_batch_interval(), expected, "fraction {fraction}");
        }
    }

    #[test]
    fn a_long_iteration_is_followed_by_no_delay() {
        let mut coalescer = Coalescer::default();
        simulate_reads(&mut coalescer, 4000, 5000);
        let now = coalescer.iteration_start + 2 * IDLE_CLIENT_DELAY;
        assert_eq!(coalescer.compute_delay(now, false), Duration::ZERO);
    }
}
