//! When each shard was under an injected fault.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use flushline_faults::ActionKind;
use flushline_protocol::{ReplicaId, ShardId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::partition::END_OF_TIME;
use crate::{Actor, Step};

/// How long after the end of a fault clients may still be retrying, and timers still firing.
pub(crate) const AFTERMATH: Duration = Duration::from_secs(2);
/// How many fault actions an explanation shows.
const EXPLAINED_ACTION_COUNT: usize = 4;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum FaultEvent {
    Started {
        id: u32,
        description: String,
        shards: Vec<ShardId>,
    },
    Ended(u32),
    Action(u32, ReplicaId, ActionKind),
    ServiceStarted(ShardId),
    /// The leader has been stopped, or has stepped down.
    ServiceStopped(ShardId),
    /// The pause of the leader has ended, and it has no successor.
    LeaderResumed(ShardId),
}

#[derive(Clone)]
struct Fault {
    id: u32,
    description: String,
    shards: Vec<ShardId>,
    start: Timestamp,
    end: Timestamp,
}

#[derive(Clone, Default)]
pub(crate) struct FaultTimeline {
    /// In the order of their starts. A fault in progress ends at the greatest timestamp.
    faults: Vec<Fault>,
    /// The latest end among the faults of each shard.
    ends: Vec<Option<Timestamp>>,
    /// The maximum of `ends`.
    latest_end: Option<Timestamp>,
    /// When a leader started to serve or was thawed, in that order.
    service_starts: Vec<(Timestamp, ShardId)>,
    actions: Vec<(Timestamp, u32, ReplicaId, ActionKind)>,
    /// The start of each outage that has not ended. It is one only if a leader stops or starts to serve.
    outage_starts: BTreeMap<ShardId, Timestamp>,
    leaderless_shards: BTreeSet<ShardId>,
    /// From the first action that stopped a replica until a leader served again, ordered by their ends.
    outages: Vec<(Range<Timestamp>, ShardId)>,
}

impl FaultTimeline {
    pub fn new(shard_count: u16) -> Self {
        Self { ends: vec![None; shard_count.into()], ..Self::default() }
    }

    pub fn apply_event(&mut self, time: Timestamp, event: FaultEvent) {
        match event {
            FaultEvent::Started { id, description, shards } => {
                self.start_fault(time, id, description, shards)
            }
            FaultEvent::Ended(id) => self.end_fault(time, id),
            FaultEvent::Action(id, replica, action) => self.add_action(time, id, replica, action),
            FaultEvent::ServiceStarted(shard) => self.add_service_start(time, shard),
            FaultEvent::ServiceStopped(shard) => _ = self.leaderless_shards.insert(shard),
            FaultEvent::LeaderResumed(shard) => _ = self.leaderless_shards.remove(&shard),
        }
    }

    fn start_fault(
        &mut self,
        start: Timestamp,
        id: u32,
        description: String,
        shards: Vec<ShardId>,
    ) {
        self.faults.push(Fault { id, description, shards, start, end: Timestamp(u64::MAX) });
        self.update_ends(self.faults.len() - 1);
    }

    fn end_fault(&mut self, end: Timestamp, id: u32) {
        if let Some(index) = self.faults.iter().rposition(|fault| fault.id == id) {
            self.faults[index].end = end;
            self.update_ends(index);
            let is_faulted =
                |shard: &ShardId| self.ends.get(usize::from(shard.0)) > Some(&Some(end));
            self.outage_starts.retain(|shard, _| is_faulted(shard));
        }
    }

    fn update_ends(&mut self, fault_index: usize) {
        for shard in &self.faults[fault_index].shards {
            let faults = self.faults.iter().filter(|fault| fault.shards.contains(shard));
            if let Some(end) = self.ends.get_mut(usize::from(shard.0)) {
                *end = faults.map(|fault| fault.end).max();
            }
        }
        self.latest_end = self.ends.iter().flatten().copied().max();
    }

    /// Returns `None` before the first fault.
    pub fn get_latest_end(&self) -> Option<Timestamp> {
        self.latest_end
    }

    fn add_service_start(&mut self, time: Timestamp, shard: ShardId) {
        self.service_starts.push((time, shard));
        self.leaderless_shards.remove(&shard);
        self.outages.extend(self.outage_starts.remove(&shard).map(|start| (start..time, shard)));
    }

    /// Yields the outages of the shards that `is_needed` which last beyond `since`, the latest end first.
    pub fn iter_outages(
        &self,
        since: Timestamp,
        is_needed: impl Fn(ShardId) -> bool,
    ) -> impl Iterator<Item = Range<Timestamp>> {
        let open = (self.leaderless_shards.iter())
            .filter_map(|shard| Some((*self.outage_starts.get(shard)?..END_OF_TIME, *shard)));
        let recent = self.outages.iter().rev().take_while(move |(outage, _)| outage.end > since);
        let outages = open.chain(recent.cloned());
        outages.filter(move |(_, shard)| is_needed(*shard)).map(|(outage, _)| outage)
    }

    /// Yields the parts of `period` in which no shard that `is_needed` had an outage, the latest first.
    fn iter_uptimes(
        &self,
        period: Range<Timestamp>,
        is_needed: impl Fn(ShardId) -> bool,
    ) -> impl Iterator<Item = Duration> {
        let Range { start, mut end } = period;
        self.iter_outages(start, is_needed).chain(std::iter::once(start..start)).map(
            move |outage| {
                let uptime = end - outage.end.min(end);
                end = end.min(outage.start.max(start));
                uptime
            },
        )
    }

    /// Returns the part of `period` in which some shard that `is_needed` had an outage.
    #[inline]
    pub fn sum_outages(
        &self,
        period: Range<Timestamp>,
        is_needed: impl Fn(ShardId) -> bool,
    ) -> Duration {
        if self.leaderless_shards.is_empty()
            && self.outages.last().is_none_or(|(outage, _)| outage.end <= period.start)
        {
            return Duration::ZERO;
        }
        period.end - period.start - self.iter_uptimes(period, is_needed).sum::<Duration>()
    }

    /// Returns the longest part of `period` in which all shards that `is_needed` were available together.
    pub fn find_longest_uptime(
        &self,
        period: Range<Timestamp>,
        is_needed: impl Fn(ShardId) -> bool,
    ) -> Duration {
        self.iter_uptimes(period, is_needed).max().unwrap_or_default()
    }

    /// Returns the first time after `since` at which a leader of `shard` started to serve again.
    pub fn find_service_start(&self, shard: ShardId, since: Timestamp) -> Option<Timestamp> {
        let later_starts = self.service_starts.iter().rev().take_while(|start| start.0 > since);
        later_starts.filter(|start| start.1 == shard).map(|start| start.0).min()
    }

    fn add_action(
        &mut self,
        time: Timestamp,
        fault_id: u32,
        replica: ReplicaId,
        action: ActionKind,
    ) {
        use ActionKind::{Freeze, Isolate, Kill, Pause, PowerOff, StallFlush, Unreachable};
        self.actions.push((time, fault_id, replica, action));
        if matches!(action, PowerOff | Kill | Freeze | Pause | Isolate | StallFlush | Unreachable) {
            self.outage_starts.entry(replica.shard).or_insert(time);
        }
    }

    /// Whether `shard` was under a fault at any time from `since` until now.
    pub fn was_faulted(&self, shard: ShardId, since: Timestamp) -> bool {
        self.ends.get(usize::from(shard.0)).is_some_and(|&end| end >= Some(since))
    }

    /// Returns the latest fault that can explain an election on `shard` at `time`, which is now.
    pub fn find_cause(&self, shard: ShardId, time: Timestamp) -> Option<u32> {
        let is_cause = |fault: &&Fault| fault.shards.contains(&shard) && fault.end >= time;
        self.faults.iter().rfind(is_cause).map(|fault| fault.id)
    }

    /// Returns the longest part of `period` that no fault of `shard`, or of any shard, disturbed.
    pub fn find_longest_availability(
        &self,
        shard: Option<ShardId>,
        period: Range<Timestamp>,
    ) -> Duration {
        let is_relevant = |fault: &&Fault| shard.is_none_or(|shard| fault.shards.contains(&shard));
        let (mut longest, mut available_since) = (Duration::ZERO, period.start);
        for fault in self.faults.iter().filter(is_relevant) {
            longest = longest.max(fault.start - available_since);
            available_since = available_since.max(fault.end + AFTERMATH);
        }
        longest.max(period.end - available_since)
    }

    /// Shows the last actions on `shard` of the faults that overlap `period`.
    pub fn explain_actions(&self, shard: ShardId, period: RangeInclusive<Timestamp>) -> Vec<Step> {
        let steps = self.actions.iter().rev().filter_map(|(time, fault_id, replica, action)| {
            let is_relevant = replica.shard == shard && time <= period.end();
            let mut faults = self.faults.iter().filter(|_| is_relevant);
            let fault =
                faults.rfind(|fault| fault.id == *fault_id && fault.end >= *period.start())?;
            let text = format!("{action} (fault {fault_id}: {})", fault.description);
            Some(Step::new(*time, Actor::Harness, text).with_peer(Actor::Server(*replica)))
        });
        let mut steps: Vec<_> = steps.take(EXPLAINED_ACTION_COUNT).collect();
        steps.reverse();
        steps
    }
}

#[cfg(test)]
mod tests {
    use flushline_protocol::ReplicaIndex;

    use super::*;

    #[test]
    fn overlapping_outages_count_once_and_a_stopped_follower_is_no_outage() {
        let mut faults = FaultTimeline::new(3);
        let stop_replica = |faults: &mut FaultTimeline, time, id, shard| {
            let replica = ReplicaId { shard: ShardId(shard), index: ReplicaIndex(0) };
            faults.start_fault(Timestamp(time), id, String::new(), vec![replica.shard]);
            faults.add_action(Timestamp(time), id, replica, ActionKind::PowerOff);
        };
        stop_replica(&mut faults, 5, 1, 0);
        faults.end_fault(Timestamp(8), 1);
        for (time, shard) in [(10, 0), (20, 1), (25, 2)] {
            stop_replica(&mut faults, time, u32::from(shard) + 2, shard);
        }
        for (time, shard) in [(30, 0), (50, 1), (90, 2)] {
            faults.add_service_start(Timestamp(time), ShardId(shard));
        }
        let sum_outages = |start, shard_count| {
            let period = Timestamp(start)..Timestamp(100);
            faults.sum_outages(period, |shard| shard.0 < shard_count).as_nanos()
        };
        assert_eq!([sum_outages(0, 1), sum_outages(0, 2), sum_outages(40, 2)], [20, 40, 10]);
        let find_uptime = |start, shard_count| {
            let period = Timestamp(start)..Timestamp(100);
            faults.find_longest_uptime(period, |shard| shard.0 < shard_count).as_nanos()
        };
        assert_eq!([find_uptime(0, 1), find_uptime(0, 2), find_uptime(22, 3)], [70, 50, 10]);
    }

    /// VERDICT-72.
    #[test]
    fn outage_counts_before_its_end_once_the_leader_has_stopped() {
        let mut faults = FaultTimeline::new(1);
        let replica = ReplicaId { shard: ShardId(0), index: ReplicaIndex(0) };
        faults.start_fault(Timestamp(10), 1, String::new(), vec![replica.shard]);
        faults.add_action(Timestamp(10), 1, replica, ActionKind::PowerOff);
        let sum_outages =
            |faults: &FaultTimeline| faults.sum_outages(Timestamp(4)..Timestamp(50), |_| true);
        assert_eq!(sum_outages(&faults), Duration::ZERO);
        faults.apply_event(Timestamp(20), FaultEvent::ServiceStopped(replica.shard));
        assert_eq!(sum_outages(&faults).as_nanos(), 40);
        faults.add_service_start(Timestamp(30), replica.shard);
        assert_eq!(sum_outages(&faults).as_nanos(), 20);
    }
}
