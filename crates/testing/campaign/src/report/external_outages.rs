//! Keeps an outage that the service caused itself from being taken for an external fault.

use std::ops::Range;
use std::time::Duration;

use flushline_protocol::Timestamp;

use super::RunResults;
use crate::{Campaign, OutageWithoutRestart, Starvation};

/// A probe fails up to this long after its link.
pub const MAX_PROBE_DELAY: Duration = Duration::from_secs(1);
/// After a link's last failed probe, a poll of a healthy replica can still fail for this long.
const MAX_RECONNECTION_TIME: Duration = Duration::from_secs(3);

/// Returns a gap if operations timed out, and outages without a restart filled over half of their deadline
/// while the links of their shard worked. It is no violation, because a probe can miss a fault of the network.
pub(super) fn find_unexplained_outage(campaign: &Campaign, results: &RunResults) -> Option<String> {
    if results.check.measurements.operations.timed_out == 0 {
        return None;
    }
    let outages = Vec::from_iter(
        (results.schedule.outages_without_restart.iter())
            .flat_map(|outage| {
                list_unexplained_parts(results, outage).into_iter().map(|part| (outage.shard, part))
            })
            .filter(|(_, outage)| !outage.is_empty()),
    );
    let deadline_s = campaign.load.operation_deadline_s;
    outages.iter().find_map(|(shard, first)| {
        let period = first.start..first.start + deadline_s;
        let duration_s: f64 = (outages.iter())
            .filter(|(other_shard, outage)| other_shard == shard && period.contains(&outage.start))
            .map(|(_, outage)| outage.end - outage.start)
            .sum();
        (2.0 * duration_s > deadline_s).then(|| {
            format!(
                "shard {shard} had an outage for {duration_s:.1} s from {:.1} s on, although none of its \
                 servers restarted and no link failed to one of them, so the service may have caused the timeouts",
                first.start
            )
        })
    })
}

/// Returns the parts of `outage` in which the machines of its shard were reachable for each other and for the
/// load. After a link's failure the shard may be recovering, so only a replica that does not answer counts.
fn list_unexplained_parts(results: &RunResults, outage: &OutageWithoutRestart) -> Vec<Range<f64>> {
    let shard = outage.shard;
    let to_load_time_s = |time: Timestamp| (time - results.schedule.load_start_time).as_secs_f64();
    let get_machine = |agent: Option<usize>| results.machines.get(agent?);
    let is_needed = |link: &&Starvation| {
        get_machine(link.peer).is_some_and(|peer| peer.shards.contains(&shard))
            && get_machine(link.agent).is_some_and(|machine| {
                machine.shards.contains(&shard) || !machine.load_processes.is_empty()
            })
    };
    let mut failures =
        Vec::from_iter(results.link_outages.iter().filter(is_needed).filter(|link| {
            outage.start_s <= to_load_time_s(link.end) && to_load_time_s(link.start) <= outage.end_s
        }));
    failures.sort_by_key(|link| link.start);
    let get_failure_s =
        |link: &Starvation| to_load_time_s(link.start) - MAX_PROBE_DELAY.as_secs_f64();
    let Some(first) = failures.first() else {
        return vec![Range { start: outage.start_s, end: outage.end_s }];
    };
    let mut parts = vec![Range { start: outage.start_s, end: get_failure_s(first) }];
    let mut return_s = outage.start_s;
    for (index, link) in failures.iter().enumerate() {
        return_s = return_s.max(to_load_time_s(link.end + MAX_RECONNECTION_TIME));
        let failure_s = failures.get(index + 1).map_or(outage.end_s, |next| get_failure_s(next));
        parts.extend(outage.unreachable_periods.iter().map(|period| {
            return_s.max(to_load_time_s(period.start))..failure_s.min(to_load_time_s(period.end))
        }));
    }
    parts
}
