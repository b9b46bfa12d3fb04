//! The sessions whose requests waited for a shard's leader, and the rate at which they resume.
//!
//! Sent at once, the backlog of an outage would occupy the new leader for hundreds of milliseconds.
//! Every new request would queue behind it, and the leader would refuse the rest. So only a fixed
//! share of the sessions is unanswered at a time. However many processes resume, the leader's queue
//! then holds that share of the whole backlog, and drains at the leader's own speed.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use flushline_protocol::{ClientId, Timestamp};

const MIN_WINDOW_SIZE: usize = 4;
/// The window grows with the backlog, so that all sessions resume within this many round trips.
const MAX_ROUND_COUNT: usize = 16;
/// A session leaves the window once it has waited this much longer than a new request does, since
/// its requests may be lost or wait for locks.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(80);
/// A leader refuses what has queued for longer, so a higher latency has another cause.
const MAX_LATENCY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Backlog {
    deferred_sessions: BTreeSet<ClientId>,
    /// Ordered by the time of each session's oldest request, so repeated outages starve none.
    resume_order: BTreeSet<(Timestamp, ClientId)>,
    /// The resumed sessions that have had no answer, with the times at which they resumed.
    window: VecDeque<(Timestamp, ClientId)>,
    window_size: usize,
    /// The scheduled time of the newest answered request, or else the start of the resumption.
    newest_request_time: Timestamp,
    /// The latency of that request.
    latency: Duration,
    /// The time of this backlog's entry in the timer queue.
    pub(crate) timer: Option<Timestamp>,
}

impl Backlog {
    /// Remembers `client` while the shard has no confirmed leader.
    pub(crate) fn defer_session(&mut self, client: ClientId) {
        self.deferred_sessions.insert(client);
    }

    /// Gives `client` its turn. `request_time` is the scheduled time of its oldest request.
    pub(crate) fn queue_session(&mut self, client: ClientId, request_time: Timestamp) {
        self.defer_session(client);
        self.resume_order.insert((request_time, client));
        let required_size = self.resume_order.len().div_ceil(MAX_ROUND_COUNT);
        self.window_size = self.window_size.max(required_size).max(MIN_WINDOW_SIZE);
    }

    pub(crate) fn is_deferred(&self, client: ClientId) -> bool {
        self.deferred_sessions.contains(&client)
    }

    /// Empties the backlog, and returns the sessions that had not resumed.
    pub(crate) fn take_sessions(&mut self, now: Timestamp) -> BTreeSet<ClientId> {
        let empty = Self { timer: self.timer, newest_request_time: now, ..Self::default() };
        std::mem::replace(self, empty).deferred_sessions
    }

    /// Notes that the leader has answered a request that was scheduled at `request_time`.
    pub(crate) fn record_latency(&mut self, now: Timestamp, request_time: Timestamp) {
        if request_time >= self.newest_request_time {
            self.newest_request_time = request_time;
            self.latency = (now - request_time).min(MAX_LATENCY);
        }
    }

    /// Returns whether the leader's answer to `client` has made room in the window.
    pub(crate) fn handle_answer(&mut self, client: ClientId) -> bool {
        let index = self.window.iter().position(|&(_, other)| other == client);
        index.and_then(|index| self.window.remove(index)).is_some()
    }

    /// Returns a session that must send its requests now.
    pub(crate) fn admit_session(&mut self, now: Timestamp) -> Option<ClientId> {
        while self.next_deadline().is_some_and(|deadline| deadline <= now) {
            self.window.pop_front();
        }
        if self.window.len() >= self.window_size {
            return None;
        }
        let (_, client) = self.resume_order.pop_first()?;
        self.deferred_sessions.remove(&client);
        self.window.push_back((now, client));
        if self.resume_order.is_empty() {
            self.window.clear();
        }
        Some(client)
    }

    pub(crate) fn next_deadline(&self) -> Option<Timestamp> {
        self.window.front().map(|&(time, _)| time + self.latency + ANSWER_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SESSION_COUNT: u64 = 160;
    const WINDOW_SIZE: usize = SESSION_COUNT as usize / MAX_ROUND_COUNT;

    /// The session with the highest id has the oldest request.
    fn build_backlog() -> Backlog {
        let mut backlog = Backlog::default();
        for number in 1..=SESSION_COUNT {
            backlog.queue_session(ClientId(number), Timestamp(SESSION_COUNT - number));
        }
        backlog
    }

    fn admit_sessions(backlog: &mut Backlog, now: Timestamp) -> Vec<ClientId> {
        std::iter::from_fn(|| backlog.admit_session(now)).collect()
    }

    #[test]
    fn each_answer_admits_the_session_with_the_oldest_request() {
        let (mut backlog, now) = (build_backlog(), Timestamp(SESSION_COUNT));
        let clients = admit_sessions(&mut backlog, now);
        assert_eq!((clients.len(), clients[0]), (WINDOW_SIZE, ClientId(SESSION_COUNT)));
        assert!(!backlog.handle_answer(ClientId(1)));
        assert!(backlog.handle_answer(clients[3]) && !backlog.handle_answer(clients[3]));
        let expected_client = ClientId(SESSION_COUNT - WINDOW_SIZE as u64);
        assert_eq!(admit_sessions(&mut backlog, now), [expected_client]);
    }

    #[test]
    fn a_slow_leader_gets_more_time_for_the_window() {
        let (mut backlog, start) = (build_backlog(), Timestamp(SESSION_COUNT));
        admit_sessions(&mut backlog, start);
        backlog.record_latency(start + ANSWER_TIMEOUT / 2, start);
        assert_eq!(admit_sessions(&mut backlog, start + ANSWER_TIMEOUT), []);
        assert_eq!(admit_sessions(&mut backlog, start + ANSWER_TIMEOUT * 3 / 2).len(), WINDOW_SIZE);
    }

    #[test]
    fn all_sessions_resume_in_bounded_time_without_answers() {
        let mut backlog = build_backlog();
        let mut resumed_count = admit_sessions(&mut backlog, Timestamp(0)).len();
        while let Some(now) = backlog.next_deadline() {
            assert!(now - Timestamp(0) < ANSWER_TIMEOUT * MAX_ROUND_COUNT as u32);
            resumed_count += admit_sessions(&mut backlog, now).len();
        }
        assert_eq!(resumed_count as u64, SESSION_COUNT);
    }
}
