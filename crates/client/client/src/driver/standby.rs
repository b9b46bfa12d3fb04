//! Schedules the reopening of broken connections before a request needs them.
//!
//! A restarted server then gets its clients' handshakes spread over seconds while it is a follower,
//! instead of all at once when it is elected.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use flushline_client_core::Route;
use flushline_protocol::Timestamp;
use rustc_hash::FxHashMap;

/// The bounds of the longest delay of an attempt, which doubles with each failure. The shortest is
/// half of it.
const INITIAL_DELAY: Duration = Duration::from_secs(3);
const MAX_DELAY: Duration = Duration::from_secs(60);

struct Attempt {
    time: Timestamp,
    max_delay: Duration,
}

#[derive(Default)]
pub(super) struct StandbySchedule {
    attempts: FxHashMap<Route, Attempt>,
    queue: BTreeSet<(Timestamp, Route)>,
}

impl StandbySchedule {
    pub fn schedule_attempt(&mut self, now: Timestamp, route: Route) {
        let max_delay = match self.attempts.get(&route) {
            Some(attempt) if self.queue.contains(&(attempt.time, route)) => return,
            Some(attempt) => (attempt.max_delay * 2).min(MAX_DELAY),
            None => INITIAL_DELAY,
        };
        let jitter = RandomState::new().hash_one(route) as f64 / u64::MAX as f64;
        let time = now + max_delay.mul_f64((1.0 + jitter) / 2.0);
        self.attempts.insert(route, Attempt { time, max_delay });
        self.queue.insert((time, route));
    }

    /// Call it when the connection of `route` works, or is no longer wanted.
    pub fn cancel_attempts(&mut self, route: Route) {
        if let Some(attempt) = self.attempts.remove(&route) {
            self.queue.remove(&(attempt.time, route));
        }
    }

    pub fn next_deadline(&self) -> Option<Timestamp> {
        self.queue.first().map(|&(time, _)| time)
    }

    pub fn pop_due(&mut self, now: Timestamp) -> Option<Route> {
        self.next_deadline().filter(|&time| time <= now)?;
        self.queue.pop_first().map(|(_, route)| route)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_failed_attempts_lengthen_the_delay_and_a_success_resets_it() {
        let route = Route { group: Default::default(), replica: Default::default() };
        let (mut schedule, mut now) = (StandbySchedule::default(), Timestamp(0));
        for max_delays_s in [&[3, 6, 12, 24, 48, 60, 60][..], &[3]] {
            for max_delay in max_delays_s.iter().copied().map(Duration::from_secs) {
                // During an outage, probes fail too.
                (0..10).for_each(|_| schedule.schedule_attempt(now, route));
                let time = schedule.next_deadline().unwrap();
                assert!((max_delay / 2..=max_delay).contains(&(time - now)), "{max_delay:?}");
                let due_routes = [now, time, time].map(|time| schedule.pop_due(time));
                assert_eq!(due_routes, [None, Some(route), None]);
                now = time;
            }
            schedule.schedule_attempt(now, route);
            schedule.cancel_attempts(route);
            assert_eq!(schedule.next_deadline(), None);
        }
    }
}
