//! Infers the faults that the harness did not inject.
//!
//! An outage of a shard starts when it stops being healthy, as it does when a replica does not
//! answer or has a new process. It ends when every replica has caught up.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use flushline_faults::ActionKind;
use flushline_history::HarnessEvent;
use flushline_protocol::{ReplicaId, ShardId, Term, Timestamp};

use super::{FaultRecord, Placement, Scheduler, SchedulerOutput};

/// How long an outage stays open for a new leader to save a mutation, which verifies the failover.
const MUTATION_TIMEOUT: Duration = Duration::from_secs(1);
const DESCRIPTION: &str = "external outage";

#[derive(Default)]
pub(super) struct OutageTracker {
    machines: Vec<Vec<ReplicaId>>,
    restart_counts: BTreeMap<ReplicaId, u64>,
    /// The leader of each shard when it was last outside an outage.
    leaders: BTreeMap<ShardId, (ReplicaId, Term)>,
    outages: BTreeMap<ShardId, Outage>,
}

#[derive(Default)]
struct Outage {
    /// Its targets are the replicas that restarted or did not answer.
    record: FaultRecord,
    unreachable: BTreeSet<ReplicaId>,
    restarted: BTreeSet<ReplicaId>,
    max_unreachable_count: usize,
    unreachable_periods: Vec<Range<Timestamp>>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct OutageWithoutRestart {
    pub shard: ShardId,
    /// From the start of the load, like `end_s`.
    pub start_s: f64,
    pub end_s: f64,
    /// When any replica did not answer.
    pub unreachable_periods: Vec<Range<Timestamp>>,
}

impl OutageTracker {
    pub fn new(placement: &Placement) -> Self {
        let mut machines = placement.machines.clone();
        // Nothing observes the restarts of a witness.
        machines
            .iter_mut()
            .for_each(|members| members.retain(|id| !placement.witnesses.contains(id)));
        Self { machines, ..Self::default() }
    }

    pub fn has_outage(&self) -> bool {
        !self.outages.is_empty()
    }

    pub fn mark_reachable(&mut self, replica: ReplicaId) {
        if let Some(outage) = self.outages.get_mut(&replica.shard) {
            outage.unreachable.remove(&replica);
        }
    }

    /// A machine has restarted as often as all its servers have.
    fn count_machine_restarts(&self) -> u64 {
        let get_count = |replica| self.restart_counts.get(replica).copied().unwrap_or(0);
        self.machines.iter().filter_map(|replicas| replicas.iter().map(get_count).min()).sum()
    }
}

impl FaultRecord {
    pub fn is_external(&self) -> bool {
        self.description == DESCRIPTION
    }
}

impl Scheduler {
    pub(super) fn handle_unreachable(&mut self, now: Timestamp, replica: ReplicaId) {
        let outage = self.add_outage_target(now, replica);
        match outage.unreachable_periods.last_mut().filter(|_| !outage.unreachable.is_empty()) {
            Some(period) => period.end = now,
            None => outage.unreachable_periods.push(now..now),
        }
        let is_new = outage.unreachable.insert(replica);
        outage.max_unreachable_count = outage.max_unreachable_count.max(outage.unreachable.len());
        if is_new {
            self.record_outage_action(replica, ActionKind::Unreachable);
        }
    }

    pub(super) fn handle_restart(&mut self, now: Timestamp, replica: ReplicaId) {
        self.add_outage_target(now, replica).restarted.insert(replica);
        *self.outages.restart_counts.entry(replica).or_default() += 1;
        self.report.machine_restart_count = self.outages.count_machine_restarts();
        self.record_outage_action(replica, ActionKind::Restarted);
    }

    pub(super) fn advance_outages(&mut self) {
        for shard in self.cluster.list_shards() {
            let monitor = self.context.monitor.get_shard(shard);
            let Some((leader, status)) = monitor.find_leader().filter(|_| monitor.is_healthy)
            else {
                // Without a known leader, the first statuses have yet to arrive.
                if self.outages.leaders.contains_key(&shard) {
                    self.open_outage(self.now, shard);
                }
                continue;
            };
            if status.has_saved_mutation || self.now - monitor.stable_since >= MUTATION_TIMEOUT {
                let (term, has_saved_mutation) = (status.log.term, status.has_saved_mutation);
                let previous = self.outages.leaders.insert(shard, (leader, term));
                let replaced = previous.filter(|previous| has_saved_mutation && previous.1 < term);
                self.close_outage(shard, replaced.map(|(leader, _)| leader));
            }
        }
    }

    fn add_outage_target(&mut self, now: Timestamp, replica: ReplicaId) -> &mut Outage {
        let monitor = self.context.monitor.get_shard_mut(replica.shard);
        monitor.start_recovery(now);
        // The recovery timeout runs only while every replica answers.
        monitor.stable_since = now;
        let outage = self.open_outage(now, replica.shard);
        if !outage.record.targets.contains(&replica) {
            outage.record.targets.push(replica);
        }
        outage
    }

    fn open_outage(&mut self, now: Timestamp, shard: ShardId) -> &mut Outage {
        self.outages.outages.entry(shard).or_insert_with(|| {
            self.started_fault_count += 1;
            let id = self.started_fault_count;
            self.context.outputs.push_back(SchedulerOutput::Record(HarnessEvent::FaultStarted {
                fault_id: id,
                description: DESCRIPTION.into(),
                shards: vec![shard],
            }));
            let (description, start_s) =
                (DESCRIPTION.into(), (now - self.report.load_start_time).as_secs_f64());
            let record = FaultRecord { id, description, start_s, ..FaultRecord::default() };
            Outage { record, ..Outage::default() }
        })
    }

    fn record_outage_action(&mut self, replica: ReplicaId, action: ActionKind) {
        let fault_id = self.outages.outages[&replica.shard].record.id;
        let event = HarnessEvent::ActionApplied { fault_id, replica, action };
        self.context.outputs.push_back(SchedulerOutput::Record(event));
    }

    fn close_outage(&mut self, shard: ShardId, replaced_leader: Option<ReplicaId>) {
        let Some(outage) = self.outages.outages.remove(&shard) else { return };
        let mut record = outage.record;
        record.end_s = (self.now - self.report.load_start_time).as_secs_f64();
        record.failover_count =
            replaced_leader.is_some_and(|leader| record.targets.contains(&leader)).into();
        let is_whole_shard = outage.max_unreachable_count.min(outage.restarted.len())
            == usize::from(self.cluster.replicas);
        let event = HarnessEvent::FaultEnded { fault_id: record.id };
        self.context.outputs.push_back(SchedulerOutput::Record(event));
        self.report.whole_shard_outage_count += u64::from(is_whole_shard);
        if outage.restarted.is_empty() {
            let (start_s, end_s) = (record.start_s, record.end_s);
            let unreachable_periods = outage.unreachable_periods;
            let outage = OutageWithoutRestart { shard, start_s, end_s, unreachable_periods };
            self.report.outages_without_restart.push(outage);
        }
        self.report.failover_count += record.failover_count;
        self.report.faults.push(record);
    }
}
