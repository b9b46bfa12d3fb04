//! Keeps a machine that did not run a process from being taken for a service that did not answer.
//!
//! Only rules that rest on a timeout are affected. A safety violation stands whatever the scheduling.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_checker::{Rule, Violation};
use flushline_protocol::Timestamp;
use serde::{Deserialize, Serialize};

use crate::{Campaign, IDLE_TIMEOUT};

/// A timeout proves nothing if processes of one machine were starved for more than this fraction of it.
const MAX_STARVED_FRACTION: f64 = 0.125;

/// A period in which a process was stopped from outside or spent most of its time waiting for a core,
/// or in which an agent was disconnected from the controller.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Starvation {
    pub start: Timestamp,
    pub end: Timestamp,
    /// The index of the agent on whose machine it happened; `None` for the controller.
    pub agent: Option<usize>,
    /// The first of the affected processes.
    pub process: String,
}

impl Starvation {
    /// `periods` belong to one machine, are ordered by time, and have no overlaps before or after the call.
    pub fn merge_into(mut self, periods: &mut Vec<Self>) {
        let first = periods.partition_point(|period| period.end < self.start);
        let end = periods.partition_point(|period| period.start <= self.end);
        for mut other in periods.drain(first..end) {
            if other.start < self.start {
                std::mem::swap(&mut self, &mut other);
            }
            self.end = self.end.max(other.end);
        }
        periods.insert(first, self);
    }
}

/// Sums `measure_period` for each machine, and returns the largest sum with its longest period. A sum
/// over all machines would excuse every timeout of a large cluster.
pub(super) fn find_most_starved_machine(
    periods: &[Starvation],
    measure_period: impl Fn(&Starvation) -> Duration,
) -> Option<(Duration, &Starvation)> {
    let mut machines = BTreeMap::new();
    for period in periods {
        let (total, longest) = machines.entry(period.agent).or_insert((Duration::ZERO, period));
        *total += measure_period(period);
        if measure_period(period) > measure_period(longest) {
            *longest = period;
        }
    }
    machines.into_values().max_by_key(|(total, _)| *total)
}

/// Removes those of `violations` that `periods` of starvation may have caused, and returns the reason
/// for each.
pub fn dismiss_starved_violations(
    campaign: &Campaign,
    periods: &[Starvation],
    violations: &mut Vec<Violation>,
) -> Vec<String> {
    let mut reasons = Vec::new();
    violations.retain_mut(|violation| {
        let Some(timeout) = get_expired_timeout(campaign, violation) else { return true };
        let Some((starved_time, period)) = find_starvation(periods, violation.time, timeout) else {
            return true;
        };
        // `violation` stands for every occurrence of its rule, but explains only the first.
        if let Some(last_time) = violation.last_time
            && find_starvation(periods, last_time, timeout).is_none()
        {
            let delay = last_time - violation.time;
            violation.message +=
                &format!("; starvation may explain this, but not the last occurrence {delay:.1?} later");
            return true;
        }
        reasons.push(format!(
            "{} cannot be judged, because processes such as {} were disconnected, stopped or starved \
             of CPU time for {starved_time:.1?} of the preceding {timeout:?}: {}",
            violation.rule, period.process, violation.message
        ));
        false
    });
    reasons
}

/// Returns `None` if `violation` does not rest on a timeout.
fn get_expired_timeout(campaign: &Campaign, violation: &Violation) -> Option<Duration> {
    violation.timeout.or(match violation.rule {
        Rule::UnexplainedTimeout | Rule::NoResult => {
            Some(Duration::from_secs_f64(campaign.load.operation_deadline_s))
        }
        Rule::RecoveryTimeout | Rule::ScenarioTimeout => {
            Some(Duration::from_secs_f64(campaign.schedule.recovery_timeout_s))
        }
        Rule::NotIdle => Some(IDLE_TIMEOUT),
        _ => None,
    })
}

/// Returns the starved time and the longest period of a machine, if they may explain that `timeout`
/// expired at `time`.
fn find_starvation(
    periods: &[Starvation],
    time: Timestamp,
    timeout: Duration,
) -> Option<(Duration, &Starvation)> {
    let get_overlap =
        |period: &Starvation| (time - period.start).min(timeout).saturating_sub(time - period.end);
    find_most_starved_machine(periods, get_overlap)
        .filter(|&(total, _)| total > timeout.mul_f64(MAX_STARVED_FRACTION))
}
