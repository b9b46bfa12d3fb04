//! Tells a workload that cannot follow its schedule from one that catches up after a pause.
//!
//! The first would go on offering its arrivals long after they were due, and so prolong an overload.

use std::time::Duration;

use flushline_protocol::Timestamp;

const MAX_LAG: Duration = Duration::from_secs(1);
/// Within this time, a greater lag must shrink.
const OBSERVATION_TIME: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct ScheduleLagMonitor {
    /// The start of the current observation, and the lag then.
    observation: Option<(Timestamp, Duration)>,
}

impl ScheduleLagMonitor {
    /// Returns whether the arrivals that are due must be dropped.
    pub(crate) fn record_lag(&mut self, now: Timestamp, lag: Duration) -> bool {
        if lag <= MAX_LAG {
            self.observation = None;
            return false;
        }
        self.observation.get_or_insert((now, lag));
        let finished = self.observation.take_if(|(start, _)| now - *start >= OBSERVATION_TIME);
        finished.is_some_and(|(_, earlier_lag)| lag >= earlier_lag)
    }
}

#[test]
fn arrivals_are_dropped_only_if_a_great_lag_grows() {
    for (lags_ms, expected) in [([100, 900], false), ([9000, 8000], false), ([1100, 1200], true)] {
        let mut monitor = ScheduleLagMonitor::default();
        let [first, second] = lags_ms.map(Duration::from_millis);
        assert!(!monitor.record_lag(Timestamp(0), first));
        assert_eq!(monitor.record_lag(Timestamp(0) + OBSERVATION_TIME, second), expected);
    }
}
