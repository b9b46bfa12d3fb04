//! The sessions whose requests waited for a shard's leader, and the rate at which they resume.
//!
//! Sent at once, the backlog of an outage would occupy this core's thread and then the new leader
//! for hundreds of milliseconds, and every new request would queue behind it. So few sessions resume
//! at a time, and each answer admits the next. `journal/nightly-cost.md` has the measurements.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use flushline_protocol::{ClientId, Timestamp};

const MIN_WINDOW_SIZE: usize = 4;
/// The window grows with the backlog, so that all sessions resume within this many round trips.
const MAX_ROUND_TRIP_COUNT: usize = 100;
/// A session without an answer leaves the window after this long, since it may wait for a lock.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(20);
pub(crate) const MAX_RESUME_TIME: Duration =
    ANSWER_TIMEOUT.saturating_mul(MAX_ROUND_TRIP_COUNT as u32);

#[derive(Default)]
pub(crate) struct Backlog {
    deferred_sessions: BTreeSet<ClientId>,
    /// The resumed sessions that have no answer yet, in the order of their deadlines.
    window: VecDeque<(Timestamp, ClientId)>,
    window_size: usize,
    /// The time of this backlog's entry in the timer queue.
    pub(crate) timer: Option<Timestamp>,
}

impl Backlog {
    pub(crate) fn defer_session(&mut self, client: ClientId) {
        self.deferred_sessions.insert(client);
        let required_size = self.deferred_sessions.len().div_ceil(MAX_ROUND_TRIP_COUNT);
        self.window_size = self.window_size.max(required_size).max(MIN_WINDOW_SIZE);
    }

    pub(crate) fn is_deferred(&self, client: ClientId) -> bool {
        self.deferred_sessions.contains(&client)
    }

    /// Empties the backlog, and returns the sessions that had not resumed.
    pub(crate) fn take_sessions(&mut self) -> BTreeSet<ClientId> {
        self.window.clear();
        self.window_size = 0;
        std::mem::take(&mut self.deferred_sessions)
    }

    pub(crate) fn handle_answer(&mut self, client: ClientId) {
        self.window.retain(|&(_, other)| other != client);
    }

    /// Returns a session that must send its requests now.
    pub(crate) fn admit_session(&mut self, now: Timestamp) -> Option<ClientId> {
        self.window.retain(|&(deadline, _)| deadline > now);
        if self.window.len() >= self.window_size {
            return None;
        }
        let client = self.deferred_sessions.pop_first()?;
        self.window.push_back((now + ANSWER_TIMEOUT, client));
        Some(client)
    }

    /// Returns when the next session is admitted, unless an answer arrives before.
    pub(crate) fn next_deadline(&self) -> Option<Timestamp> {
        let oldest = self.window.front().filter(|_| !self.deferred_sessions.is_empty());
        oldest.map(|&(deadline, _)| deadline)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_backlog(session_count: usize) -> Backlog {
        let mut backlog = Backlog::default();
        (0..session_count as u64).for_each(|number| backlog.defer_session(ClientId(number)));
        backlog
    }

    fn count_admissions(backlog: &mut Backlog, now: Timestamp) -> usize {
        std::iter::from_fn(|| backlog.admit_session(now)).count()
    }

    #[test]
    fn only_an_answer_to_a_resumed_session_admits_the_next() {
        let (mut backlog, now) = (create_backlog(100), Timestamp(0));
        assert_eq!(count_admissions(&mut backlog, now), MIN_WINDOW_SIZE);
        backlog.handle_answer(ClientId(99));
        assert_eq!(count_admissions(&mut backlog, now), 0);
        backlog.handle_answer(ClientId(0));
        assert_eq!(count_admissions(&mut backlog, now), 1);
    }

    #[test]
    fn all_sessions_resume_in_bounded_time_without_answers() {
        let (mut backlog, mut now) = (create_backlog(10_000), Timestamp(0));
        let mut admission_count = count_admissions(&mut backlog, now);
        while let Some(deadline) = backlog.next_deadline() {
            now = deadline;
            admission_count += count_admissions(&mut backlog, now);
        }
        assert_eq!(admission_count, 10_000);
        assert!(now - Timestamp(0) < MAX_RESUME_TIME);
    }
}
