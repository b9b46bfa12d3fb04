//! Keeps an outage that the service caused itself from being taken for an external fault.

use std::ops::Range;
use std::time::Duration;

use flushline_protocol::{ShardId, Timestamp};

use super::RunResults;
use crate::{Campaign, Starvation};

/// A probe fails up to this long after its link.
pub const MAX_PROBE_DELAY: Duration = Duration::from_secs(1);

/// Returns a gap if operations timed out, and outages without a restart filled over half of their deadline
/// before any link of their shard failed. It is no violation, because a probe can miss a fault of the network.
pub(super) fn find_unexplained_outage(campaign: &Campaign, results: &RunResults) -> Option<String> {
    if results.check.measurements.operations.timed_out == 0 {
        return None;
    }
    let outages = Vec::from_iter(
        (results.schedule.outages_without_restart.iter())
            .map(|(shard, outage)| (shard, find_unexplained_prefix(results, *shard, outage)))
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

/// Returns the part of `outage` before a machine of `shard` became unreachable for another one or for the load.
fn find_unexplained_prefix(
    results: &RunResults,
    shard: ShardId,
    outage: &Range<f64>,
) -> Range<f64> {
    let to_load_time_s = |time: Timestamp| (time - results.schedule.load_start_time).as_secs_f64();
    let get_machine = |agent: Option<usize>| results.machines.get(agent?);
    let is_needed = |link: &&Starvation| {
        get_machine(link.peer).is_some_and(|peer| peer.shards.contains(&shard))
            && get_machine(link.agent).is_some_and(|machine| {
                machine.shards.contains(&shard) || !machine.load_processes.is_empty()
            })
    };
    let failure_times = (results.link_outages.iter().filter(is_needed))
        .filter(|link| outage.start <= to_load_time_s(link.end))
        .map(|link| to_load_time_s(link.start))
        .filter(|&start_s| start_s <= outage.end)
        .map(|start_s| start_s - MAX_PROBE_DELAY.as_secs_f64());
    outage.start..failure_times.fold(outage.end, f64::min)
}
