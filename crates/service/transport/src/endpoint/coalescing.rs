//! Decides when an endpoint polls at a fixed interval instead of waking for each message.
//!
//! Thousands of mostly idle sessions never form a batch by themselves, so each message pays for a
//! wakeup, and on a leader for its own read round or append. A session that sends again as soon
//! as it has its reply would lose throughput to any delay, so only sparse traffic is coalesced.
//! `journal/nightly-cost.md` has the measurements.

use std::hash::BuildHasher;
use std::time::Duration;

use flushline_protocol::{ClientId, ConnectionId, Timestamp};
use rustc_hash::FxBuildHasher;

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// For an endpoint without a listener, which is on no hop between servers.
pub(super) const CLIENT_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// Clients are read less often than peers and the disk: each batch of requests costs a read round, an
/// append and three flushes, and an operation waits for this interval once but for a poll at each hop.
const CLIENT_READ_INTERVAL: Duration = Duration::from_millis(3);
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
    fn insert_session(&mut self, connection: ConnectionId, client: ClientId) {
        let hash = FxBuildHasher.hash_one((connection, client)) as u16;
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
    sample_start: Timestamp,
    /// The sessions with input in this sample.
    sessions: SessionSet,
    input_count: u32,
}

impl Coalescer {
    pub fn start_iteration(&mut self, now: Timestamp) {
        self.iteration_start = now;
        let elapsed = now - self.sample_start;
        if elapsed >= SAMPLE_INTERVAL {
            // Below one message per interval, a delay would form no batch.
            let session_count = self.sessions.take_count();
            self.is_active =
                POLL_INTERVAL * session_count >= elapsed && 2 * session_count > self.input_count;
            (self.sample_start, self.input_count) = (now, 0);
        }
    }

    /// Returns whether this iteration reads clients. `has_backlog` says that the last one read only
    /// some of them.
    pub fn admit_clients(&mut self, has_backlog: bool) -> bool {
        let is_due = !self.is_active
            || has_backlog
            || self.iteration_start - self.last_client_time >= CLIENT_READ_INTERVAL;
        if is_due {
            self.last_client_time = self.iteration_start;
        }
        is_due
    }

    pub fn is_active(&self) -> bool {
        self.is_active
    }

    pub fn record_input(&mut self, connection: ConnectionId, client: ClientId) {
        self.input_count += 1;
        self.sessions.insert_session(connection, client);
    }

    /// Returns how long to sleep before the next poll.
    pub fn compute_delay(&self, now: Timestamp, interval: Duration) -> Duration {
        if self.is_active { self.iteration_start + interval - now } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads `session_count` sessions of one connection in turn for one second.
    /// Returns the final delay.
    fn simulate_reads(coalescer: &mut Coalescer, session_count: u64, read_count: u32) -> Duration {
        let mut now = coalescer.iteration_start;
        for index in 0..u64::from(read_count) {
            now = now + Duration::from_secs(1) / read_count;
            coalescer.start_iteration(now);
            coalescer.record_input(ConnectionId(1), ClientId(index % session_count));
        }
        coalescer.compute_delay(now, POLL_INTERVAL)
    }

    #[test]
    fn only_frequent_reads_of_mostly_idle_sessions_are_delayed() {
        let mut coalescer = Coalescer::default();
        for (session_count, read_count) in [(1, 5000), (500, 100_000), (4000, 500)] {
            assert_eq!(simulate_reads(&mut coalescer, 4000, 5000), POLL_INTERVAL);
            let delay = simulate_reads(&mut coalescer, session_count, read_count);
            assert_eq!(delay, Duration::ZERO, "session_count {session_count}");
        }
    }

    #[test]
    fn the_session_count_is_within_a_tenth_on_shared_and_own_connections() {
        let mut sessions = SessionSet::default();
        for connection_count in [1, 10, 4000] {
            for number in 0..4000 {
                sessions.insert_session(ConnectionId(number % connection_count), ClientId(number));
            }
            let count = sessions.take_count();
            assert!((3600..=4000).contains(&count), "{count} on {connection_count} connections");
        }
    }

    #[test]
    fn clients_wait_for_their_interval_only_under_sparse_traffic_without_a_backlog() {
        let count_admissions = |coalescer: &mut Coalescer, has_backlog| {
            let is_admitted = |_: &u32| {
                coalescer.iteration_start = coalescer.iteration_start + CLIENT_READ_INTERVAL / 2;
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
    fn a_long_iteration_is_followed_by_no_delay() {
        let mut coalescer = Coalescer::default();
        simulate_reads(&mut coalescer, 4000, 5000);
        let now = coalescer.iteration_start + 2 * POLL_INTERVAL;
        assert_eq!(coalescer.compute_delay(now, POLL_INTERVAL), Duration::ZERO);
    }
}
