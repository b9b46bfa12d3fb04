//! Tells a workload that cannot follow its schedule from one that catches up after a pause.
//!
//! The first would go on offering its arrivals long after they were due, and so prolong an overload.

use std::time::Duration;

use flushline_protocol::Timestamp;

const MAX_LATENESS: Duration = Duration::from_secs(1);
/// Within this time, a greater lateness must shrink.
const OBSERVATION_TIME: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct LatenessMonitor {
    /// The start of the current observation, and the lateness then.
    observation: Option<(Timestamp, Duration)>,
}

impl LatenessMonitor {
    /// Returns whether the arrivals that are due must be dropped.
    pub(crate) fn record_lateness(&mut self, now: Timestamp, lateness: Duration) -> bool {
        if lateness <= MAX_LATENESS {
            self.observation = None;
            return false;
        }
        self.observation.get_or_insert((now, lateness));
        let finished = self.observation.take_if(|(start, _)| now - *start >= OBSERVATION_TIME);
        finished.is_some_and(|(_, earlier_lateness)| lateness >= earlier_lateness)
    }
}

#[test]
fn arrivals_are_dropped_only_if_a_great_lateness_grows() {
    for (latenesses_ms, expected) in
        [([100, 900], false), ([9000, 8000], false), ([1100, 1200], true)]
    {
        let mut monitor = LatenessMonitor::default();
        let [first, second] = latenesses_ms.map(Duration::from_millis);
        assert!(!monitor.record_lateness(Timestamp(0), first));
        assert_eq!(monitor.record_lateness(Timestamp(0) + OBSERVATION_TIME, second), expected);
    }
}
