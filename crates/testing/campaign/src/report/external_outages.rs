//! Keeps an outage that the service caused itself from being taken for an external fault.

use std::ops::Range;

use flushline_protocol::Timestamp;

use crate::{Campaign, ScheduleReport};

/// Returns a gap if outages without a restart and without one of `link_outages` filled over half of an
/// operation's deadline. It is no violation, because a probe can miss a fault of the network.
pub(super) fn find_unexplained_outage(
    campaign: &Campaign,
    schedule: &ScheduleReport,
    link_outages: &[Range<Timestamp>],
) -> Option<String> {
    let to_load_time_s = |time: Timestamp| (time - schedule.load_start_time).as_secs_f64();
    let outages = Vec::from_iter(schedule.outages_without_restart.iter().filter(|(_, outage)| {
        let overlaps = |link: &Range<Timestamp>| {
            to_load_time_s(link.start) <= outage.end && outage.start <= to_load_time_s(link.end)
        };
        !link_outages.iter().any(overlaps)
    }));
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
                 servers restarted and no link failed, so the service may have caused the timeouts",
                first.start
            )
        })
    })
}
