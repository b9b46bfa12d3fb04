//! Decides when an endpoint polls at an interval instead of waking for each message.
//!
//! Thousands of mostly idle sessions never form a batch by themselves, so each message pays for a
//! wakeup, and on a leader for its own read round or append. A session that sends again as soon
//! as it has its reply would lose throughput to any delay, so only sparse traffic is coalesced.
//! Even that is delayed only while the thread waits for cores, or is that of a busy server.

use std::hash::{BuildHasher, Hash};
use std::time::Duration;

use flushline_protocol::Timestamp;
use rustc_hash::FxBuildHasher;

use super::budget::MAX_SPARSE_FRAMES;
use crate::idle_time::IdleMonitor;
use crate::run_queue::{BatchInterval, LONG_INTERVAL};

/// Other shards are polled twice per batch, because a transaction waits for a poll at each hop. An
/// interval above `LONG_INTERVAL` has up to this many such polls.
const MAX_PEER_POLLS_PER_BATCH: u32 = 8;
/// With fewer sessions than one per this time, batches would save too little to be worth their delay.
const MAX_SESSION_GAP: Duration = Duration::from_millis(1);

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
    /// Whether the average active session had fewer than two messages in the last sample.
    is_sparse: bool,
    iteration_start: Timestamp,
    last_client_time: Timestamp,
    /// Whether a delay has been interrupted since `last_client_time`.
    is_interrupted: bool,
    batches: BatchInterval,
    /// The sessions with input in this sample.
    sessions: SessionSet,
    input_count: u32,
}

impl Coalescer {
    pub fn start_iteration(&mut self, now: Timestamp, read_run_queue_time: impl Fn() -> Duration) {
        self.iteration_start = now;
        let Some(elapsed) = self.batches.get_due_sample_duration(now) else { return };
        let session_count = self.sessions.take_count();
        let input_count = std::mem::take(&mut self.input_count);
        self.is_sparse =
            MAX_SESSION_GAP * session_count >= elapsed && 2 * session_count > input_count;
        self.batches.finish_sample(now, self.is_sparse.then(read_run_queue_time));
        // A longer interval would collect more than one iteration reads.
        if input_count > MAX_SPARSE_FRAMES as u32 {
            self.batches.shorten_interval(elapsed * MAX_SPARSE_FRAMES as u32 / input_count);
        }
    }

    /// Call it after [`Self::start_iteration`].
    pub fn limit_interval(&mut self, monitor: &mut IdleMonitor) {
        self.batches.limit_interval(|| monitor.measure_idle_fraction());
        self.batches.use_idle_cores(|| monitor.measure_idle_cores());
    }

    /// Returns whether this iteration reads clients. `has_backlog` says that the last one read only
    /// some of them.
    pub fn admit_clients(&mut self, has_backlog: bool) -> bool {
        let is_due = !self.is_active()
            || has_backlog
            || self.iteration_start - self.last_client_time >= self.batches.get_server_interval();
        if is_due {
            (self.last_client_time, self.is_interrupted) = (self.iteration_start, false);
        }
        is_due
    }

    /// Whether a follower's answer or a disk completion ends the delay. With long batches only
    /// the first one after a batch does, for which all the reads of that batch wait.
    pub fn is_delay_interruptible(&self) -> bool {
        self.batches.get_server_interval() <= LONG_INTERVAL || !self.is_interrupted
    }

    pub fn add_busy_time(&mut self, duration: Duration) {
        self.batches.add_busy_time(duration);
    }

    pub fn record_interruption(&mut self) {
        self.is_interrupted = true;
    }

    pub fn is_sparse(&self) -> bool {
        self.is_sparse
    }

    pub fn is_active(&self) -> bool {
        self.is_sparse && !self.batches.get_server_interval().is_zero()
    }

    pub fn record_input(&mut self, session: impl Hash) {
        self.input_count += 1;
        self.sessions.insert_session(session);
    }

    /// Returns how long to sleep before the next poll.
    pub fn compute_delay(&self, now: Timestamp, is_server: bool) -> Duration {
        let interval = self.batches.get_server_interval();
        if !self.is_active() {
            Duration::ZERO
        } else if is_server {
            let peer_interval =
                (interval / MAX_PEER_POLLS_PER_BATCH).max(interval.min(LONG_INTERVAL) / 2);
            (self.iteration_start + peer_interval).min(self.last_client_time + interval) - now
        } else {
            self.iteration_start + self.batches.get_client_interval() - now
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::run_queue::MAX_INTERVAL;

    /// Reads `session_count` sessions of one connection in turn for one second, while the thread waits
    /// for a core for `run_queue_fraction` of the time. Returns the final delay.
    fn simulate_reads(
        coalescer: &mut Coalescer,
        session_count: u64,
        read_count: u32,
        run_queue_fraction: f64,
    ) -> Duration {
        let mut now = coalescer.iteration_start;
        for index in 0..u64::from(read_count) {
            now = now + Duration::from_secs(1) / read_count;
            coalescer.start_iteration(now, || (now - Timestamp(0)).mul_f64(run_queue_fraction));
            coalescer.record_input(index % session_count);
        }
        coalescer.compute_delay(now, false)
    }

    #[test]
    fn a_thread_with_idle_cores_never_delays_input() {
        let mut coalescer = Coalescer::default();
        assert_eq!(simulate_reads(&mut coalescer, 4000, 5000, 0.01), Duration::ZERO);
        assert!(coalescer.is_sparse());
        assert_eq!(coalescer.compute_delay(coalescer.iteration_start, true), Duration::ZERO);
        assert!((0..2).all(|_| coalescer.admit_clients(false)));
    }

    #[test]
    fn only_frequent_reads_of_mostly_idle_sessions_are_delayed() {
        let mut coalescer = Coalescer::default();
        for (session_count, read_count) in [(1, 5000), (500, 100_000), (4000, 500)] {
            assert_ne!(simulate_reads(&mut coalescer, 4000, 5000, 0.5), Duration::ZERO);
            let delay = simulate_reads(&mut coalescer, session_count, read_count, 0.5);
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
                coalescer.iteration_start = coalescer.iteration_start + MAX_INTERVAL / 2;
                coalescer.admit_clients(has_backlog)
            };
            (0..10).filter(is_admitted).count()
        };
        let mut coalescer = Coalescer::default();
        assert_eq!(count_admissions(&mut coalescer, false), 10);
        simulate_reads(&mut coalescer, 4000, 5000, 0.5);
        assert_eq!(count_admissions(&mut coalescer, false), 5);
        assert_eq!(count_admissions(&mut coalescer, true), 10);
    }

    #[test]
    fn the_longest_batches_stay_sparse_and_shrink_soon_after_the_contention() {
        const STEP: Duration = Duration::from_millis(1);
        let (mut coalescer, mut total) = (Coalescer::default(), Duration::ZERO);
        let mut read_count = 0;
        for (fraction, duration_ms, expected) in
            [(0.5, 3000, MAX_INTERVAL), (0.0, 1500, Duration::ZERO)]
        {
            for _ in 0..duration_ms {
                total += STEP.mul_f64(fraction);
                coalescer.start_iteration(coalescer.iteration_start + STEP, || total);
                let elapsed_ms = coalescer.iteration_start.0 / 1_000_000;
                assert!(coalescer.is_sparse() || elapsed_ms < 100, "after {elapsed_ms} ms");
                if coalescer.admit_clients(false) {
                    // Five requests arrive in each millisecond.
                    let first = std::mem::replace(&mut read_count, 5 * elapsed_ms);
                    (first..read_count).for_each(|number| coalescer.record_input(number % 4000));
                }
            }
            assert_eq!(coalescer.batches.get_server_interval(), expected, "fraction {fraction}");
        }
    }

    #[test]
    fn a_long_iteration_is_followed_by_no_delay() {
        let mut coalescer = Coalescer::default();
        simulate_reads(&mut coalescer, 4000, 5000, 0.5);
        let now = coalescer.iteration_start + 2 * coalescer.batches.get_client_interval();
        assert_eq!(coalescer.compute_delay(now, false), Duration::ZERO);
    }
}
