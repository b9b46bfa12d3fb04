//! Keeps a machine that did not run a process from being taken for a service that did not answer.
//!
//! Only rules that rest on a timeout are affected. A safety violation stands whatever the scheduling.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use flushline_checker::{Expiry, Rule, Violation};
use flushline_protocol::{SESSION_RELEASE_TIMEOUT, ShardId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{Campaign, IDLE_TIMEOUT};

/// A timeout proves nothing if processes of one machine were starved for more than this fraction of it.
const MAX_STARVED_FRACTION: f64 = 0.125;

/// A period in which a process was stopped from outside or spent most of its time waiting for a core,
/// or in which an agent was disconnected from the controller or from another agent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Starvation {
    pub start: Timestamp,
    pub end: Timestamp,
    /// The index of the agent on whose machine it happened; `None` for the controller.
    pub agent: Option<usize>,
    /// Present if only the link from `agent` to the agent with this index failed.
    #[serde(default)]
    pub peer: Option<usize>,
    /// The first of the affected processes.
    pub process: String,
}

/// What the machine of one agent ran at any time of a run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineContents {
    pub shards: BTreeSet<ShardId>,
    pub load_processes: BTreeSet<u32>,
}

impl Starvation {
    /// `periods` belong to one machine or link, are ordered by time, and have no overlaps before or after the call.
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

/// Sums `measure_period` for each machine and link, and returns the largest sum with its longest
/// period. A sum over all machines would excuse every timeout of a large cluster.
pub(super) fn find_most_starved_machine<'a>(
    periods: impl IntoIterator<Item = &'a Starvation>,
    measure_period: impl Fn(&Starvation) -> Duration,
) -> Option<(Duration, &'a Starvation)> {
    let mut machines = BTreeMap::new();
    for period in periods {
        let (total, longest) =
            machines.entry((period.agent, period.peer)).or_insert((Duration::ZERO, period));
        *total += measure_period(period);
        if measure_period(period) > measure_period(longest) {
            *longest = period;
        }
    }
    machines.into_values().max_by_key(|(total, _)| *total)
}

/// Removes those of `violations` that `periods` of starvation may have caused, and returns the reason
/// for each. `machines` is indexed by agent, and is empty if all processes shared one machine.
pub fn filter_starved_violations(
    campaign: &Campaign,
    periods: &[Starvation],
    machines: &[MachineContents],
    violations: &mut Vec<Violation>,
) -> Vec<String> {
    let mut reasons = Vec::new();
    violations.retain_mut(|violation| {
        let Some(timeout) = get_expired_timeout(campaign, violation) else { return true };
        let find_cause = |expiry: Option<&Expiry>| {
            let is_needed = |agent: Option<usize>| {
                // Only the controller observes external faults, so it may have missed the cause.
                (agent.is_none() && campaign.schedule.external_faults)
                    || is_machine_needed(machines, agent, violation.rule, expiry)
            };
            let periods = periods.iter().filter(|period| {
                is_needed(period.agent) && period.peer.is_none_or(|peer| is_needed(Some(peer)))
            });
            find_starvation(periods, expiry.map_or(violation.time, |expiry| expiry.time), timeout)
        };
        let Some((starved_time, period)) = find_cause(violation.expiries.first()) else {
            return true;
        };
        // `violation` stands for every occurrence of its rule, but explains only the first.
        if let Some(expiry) = violation.expiries.iter().find(|expiry| find_cause(Some(expiry)).is_none()) {
            violation.message += &format!(
                "; starvation may explain this, but not an occurrence in load process {} {:.1?} later",
                expiry.load_process,
                expiry.time - violation.time
            );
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

/// Whether the machine of `agent`, or the controller's for `None`, can have delayed `expiry` or, without
/// one, what `rule` waits for.
fn is_machine_needed(
    machines: &[MachineContents],
    agent: Option<usize>,
    rule: Rule,
    expiry: Option<&Expiry>,
) -> bool {
    match (agent.and_then(|agent| machines.get(agent)), expiry) {
        (Some(MachineContents { shards, load_processes }), Some(expiry)) => {
            load_processes.contains(&expiry.load_process)
                || expiry.shard.map_or(!shards.is_empty(), |shard| shards.contains(&shard))
        }
        // The clients of a scenario run in the controller.
        (None, Some(expiry)) => {
            machines.iter().all(|machine| !machine.load_processes.contains(&expiry.load_process))
        }
        (Some(machine), None) => rule != Rule::RecoveryTimeout || !machine.shards.is_empty(),
        (None, None) => true,
    }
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
        Rule::UnjustifiedEviction if !violation.expiries.is_empty() => {
            Some(SESSION_RELEASE_TIMEOUT)
        }
        _ => None,
    })
}

/// Returns the starved time and the longest period of a machine, if they may explain that `timeout`
/// expired at `time`.
fn find_starvation<'a>(
    periods: impl Iterator<Item = &'a Starvation>,
    time: Timestamp,
    timeout: Duration,
) -> Option<(Duration, &'a Starvation)> {
    let get_overlap =
        |period: &Starvation| (time - period.start).min(timeout).saturating_sub(time - period.end);
    find_most_starved_machine(periods, get_overlap)
        .filter(|&(total, _)| total > timeout.mul_f64(MAX_STARVED_FRACTION))
}
