//! The sessions whose requests waited for a shard's leader, and the rate at which they resume.
//!
//! Sent at once, the backlog of an outage would occupy this core's thread and then the new leader
//! for hundreds of milliseconds, and every new request would queue behind it. So sessions resume in
//! steps. The steps follow a timer and not the answers, whose latency says nothing about the leader's
//! capacity.

use std::collections::BTreeSet;
use std::time::Duration;

use flushline_protocol::{ClientId, Timestamp};

const MIN_STEP_SIZE: usize = 4;
/// The step size grows with the backlog, so that all sessions resume within this many steps.
const MAX_STEP_COUNT: usize = 100;
const STEP_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(crate) struct Backlog {
    deferred_sessions: BTreeSet<ClientId>,
    /// Sessions resume round-robin from here, so repeated interruptions starve none.
    next_session: ClientId,
    step_size: usize,
    next_step_time: Timestamp,
    /// The time of this backlog's entry in the timer queue.
    pub(crate) timer: Option<Timestamp>,
}

impl Backlog {
    pub(crate) fn defer_session(&mut self, client: ClientId) {
        self.deferred_sessions.insert(client);
        let required_size = self.deferred_sessions.len().div_ceil(MAX_STEP_COUNT);
        self.step_size = self.step_size.max(required_size).max(MIN_STEP_SIZE);
    }

    pub(crate) fn is_deferred(&self, client: ClientId) -> bool {
        self.deferred_sessions.contains(&client)
    }

    /// Empties the backlog, makes a step due, and returns the sessions that had not resumed.
    pub(crate) fn take_sessions(&mut self, now: Timestamp) -> BTreeSet<ClientId> {
        (self.step_size, self.next_step_time) = (0, now);
        std::mem::take(&mut self.deferred_sessions)
    }

    /// Returns the sessions that must send their requests now.
    pub(crate) fn admit_sessions(&mut self, now: Timestamp) -> Vec<ClientId> {
        if self.next_deadline().is_none_or(|deadline| now < deadline) {
            return Vec::new();
        }
        // A thread that is more than a step late is saturated, and does not catch up.
        self.next_step_time = (self.next_step_time + STEP_INTERVAL).max(now + STEP_INTERVAL / 8);
        (0..self.step_size).map_while(|_| self.pop_session()).collect()
    }

    pub(crate) fn next_deadline(&self) -> Option<Timestamp> {
        (!self.deferred_sessions.is_empty()).then_some(self.next_step_time)
    }

    fn pop_session(&mut self) -> Option<ClientId> {
        let sessions = &mut self.deferred_sessions;
        let client = *sessions.range(self.next_session..).next().or(sessions.first())?;
        sessions.remove(&client);
        self.next_session = sessions.range(client..).next().copied().unwrap_or_default();
        Some(client)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_sessions_resume_in_equal_steps_and_in_bounded_time() {
        let mut backlog = Backlog::default();
        (0..10_000).for_each(|number| backlog.defer_session(ClientId(number)));
        while let Some(now) = backlog.next_deadline() {
            assert_eq!(backlog.admit_sessions(now).len(), 10_000 / MAX_STEP_COUNT);
            assert_eq!(backlog.admit_sessions(now), []);
            assert!(now - Timestamp(0) < STEP_INTERVAL * MAX_STEP_COUNT as u32);
        }
    }

    #[test]
    fn an_interruption_after_each_step_starves_no_session() {
        let (mut backlog, mut resumed) = (Backlog::default(), BTreeSet::new());
        for _ in 0..40 / MIN_STEP_SIZE {
            backlog.take_sessions(Timestamp(0));
            (0..40).for_each(|number| backlog.defer_session(ClientId(number)));
            resumed.extend(backlog.admit_sessions(Timestamp(0)));
        }
        assert_eq!(resumed.len(), 40);
    }
}
