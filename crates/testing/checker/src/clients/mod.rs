//! The checks of the clients' streams.
//!
//! The load processes are divided among lanes, which run in parallel. What remains sequential is
//! proportional to the transactions, lock waits and timeouts, not to the operations.

mod faulted_mutations;
mod fsync;
mod ids;
mod input;
mod lane;
mod liveness;
mod operation;
mod order;
mod overload;
mod paths;
mod session;
mod stripes;

use std::collections::BTreeMap;

use flushline_history::Completion;
use flushline_protocol::{
    ClientId, LogPosition, RequestId, SESSION_RELEASE_TIMEOUT, ShardId, Term, Timestamp,
};
use rustc_hash::FxHashMap;

pub(crate) use self::input::{ClientInput, Invocation};
use self::lane::{Lane, LaneEvent};
use self::liveness::LivenessAudit;
use self::operation::PendingOperation;
use crate::faults::FaultTimeline;
use crate::measure::LatencyTimeline;
use crate::merge::{Batch, merge_batches, take_batch};
use crate::rule::Findings;
use crate::shard::ShardInput;
use crate::workers::Workers;
use crate::{Config, FaultCoverage, Measurements, Rule};

/// Independent of the number of threads, so that the report is too.
const MAX_LANE_COUNT: u32 = 16;

/// A live client learned of its eviction.
pub(crate) struct Eviction {
    pub time: Timestamp,
    /// Whether a fault or a stall can have kept its requests from a shard.
    pub was_disturbed: bool,
}

#[derive(Default)]
pub(crate) struct Clients {
    shard_count: u16,
    lanes: Vec<Lane>,
    lane_indexes: FxHashMap<ClientId, usize>,
    liveness: LivenessAudit,
    timeline: LatencyTimeline,
    pub evictions: BTreeMap<ClientId, Eviction>,
    pub fault_coverage: BTreeMap<u32, FaultCoverage>,
    pub findings: Findings,
}

impl Clients {
    pub fn new(&Config { shard_count, hop_time, .. }: &Config) -> Self {
        let liveness = LivenessAudit { hop_time, ..Default::default() };
        Self { shard_count, liveness, ..Self::default() }
    }

    /// Adds the next window of the load process `process_index`.
    pub fn add_batch(&mut self, process_index: u32, batch: Batch<ClientInput>) {
        let index = (process_index % MAX_LANE_COUNT) as usize;
        self.lanes.resize_with(self.lanes.len().max(index + 1), || Lane::new(self.shard_count));
        self.lanes[index].batches.push(batch);
    }

    /// `now` precedes the window.
    pub fn start_window(&mut self, now: Timestamp, workers: &Workers) {
        workers.map_items(&mut self.lanes, Lane::start_window);
        for (index, lane) in self.lanes.iter_mut().enumerate() {
            self.lane_indexes.extend(lane.new_clients.drain(..).map(|client| (client, index)));
        }
        self.timeline.close_intervals(now, self.lanes.iter_mut().map(|lane| &mut lane.latency));
    }

    /// Handles the window's events before `end`. `acknowledge_term` gets the shard and the term of
    /// at least the first mutation that is acknowledged in each term.
    pub fn advance_to(
        &mut self,
        end: Timestamp,
        faults: &FaultTimeline,
        workers: &Workers,
        mut acknowledge_term: impl FnMut(Timestamp, ShardId, Term),
    ) {
        let mut events = workers.map_items(&mut self.lanes, |lane| {
            lane.advance_to(end, faults);
            std::mem::take(&mut lane.events)
        });
        let Self { liveness, findings, .. } = self;
        self.lanes
            .iter_mut()
            .for_each(|lane| findings.merge_findings(std::mem::take(&mut lane.findings)));
        merge_batches(&mut events, |time, event| match event {
            LaneEvent::Acknowledged(shard, term) => acknowledge_term(time, shard, term),
            LaneEvent::Expired(operation) => {
                if operation.invocation.is_mutation && operation.has_waited_for_lock {
                    liveness.backlog.add_timeout(operation.invocation.id, operation.invoked.time);
                }
                liveness.check_operation(
                    Rule::UnexplainedTimeout,
                    &operation,
                    time,
                    faults,
                    findings,
                );
            }
            LaneEvent::WaiterKilled(fault_id) => {
                self.fault_coverage.entry(fault_id).or_default().killed_waiters += 1
            }
            LaneEvent::Starved => liveness.last_starved = Some(time),
            LaneEvent::Evicted(client) => {
                let disturbance = liveness.last_starved.max(faults.get_latest_end());
                let was_disturbed =
                    disturbance.is_some_and(|end| time - end < SESSION_RELEASE_TIMEOUT);
                self.evictions.entry(client).or_insert(Eviction { time, was_disturbed });
            }
        });
    }

    pub fn take_outboxes(&mut self) -> impl Iterator<Item = (ShardId, Batch<ShardInput>)> {
        let outboxes = self.lanes.iter_mut().flat_map(|lane| lane.outboxes.iter_mut().zip(0..));
        outboxes.map(|(outbox, shard)| (ShardId(shard), take_batch(&mut outbox.inputs)))
    }

    fn find_lane(&self, id: RequestId) -> Option<&Lane> {
        Some(&self.lanes[*self.lane_indexes.get(&id.client)?])
    }

    fn find_pending(&mut self, id: RequestId) -> Option<&mut PendingOperation> {
        self.lanes[*self.lane_indexes.get(&id.client)?].pending.get_mut(&id)
    }

    /// Whether `id` is pending, and its arguments name `shard`.
    pub fn is_pending_on(&self, id: RequestId, shard: ShardId) -> bool {
        let operation = self.find_lane(id).and_then(|lane| lane.pending.get(&id));
        operation.is_some_and(|operation| {
            [operation.invocation.shard, operation.invocation.other_shard].contains(&shard)
        })
    }

    /// `shards` take part in the transaction of `id`.
    pub fn add_participants(
        &mut self,
        id: RequestId,
        shards: [ShardId; 2],
        faults: &FaultTimeline,
    ) {
        if let Some(operation) = self.find_pending(id) {
            shards.into_iter().for_each(|shard| operation.add_participant(shard, faults));
        }
    }

    pub fn add_spurious_election(&mut self, time: Timestamp) {
        self.liveness.last_spurious_election = Some(time);
    }

    /// Counts only calls that waited for a lock, and no repetition of a decision.
    pub fn add_decision(&mut self, time: Timestamp, id: RequestId, position: LogPosition) {
        let invoked = match self.find_pending(id) {
            Some(operation) => (operation.decision.replace(position) != Some(position)
                && operation.has_waited_for_lock)
                .then_some(operation.invoked.time),
            None => self.liveness.backlog.take_timeout(id),
        };
        if let Some(invoked) = invoked {
            self.liveness.backlog.add_decision(invoked, time);
        }
    }

    /// Call it when the wait starts and when it ends, since a fault may hit `blocker` in between.
    pub fn add_lock_wait(&mut self, waiter: RequestId, blocker: RequestId, faults: &FaultTimeline) {
        let is_faulted = match self.find_pending(blocker) {
            Some(blocker) => {
                blocker.update_exposure(None, faults);
                blocker.is_faulted
            }
            None => {
                self.find_lane(blocker).is_some_and(|lane| lane.faulted_mutations.contains(blocker))
            }
        };
        if let Some(waiter) = self.find_pending(waiter) {
            waiter.has_waited_for_lock = true;
            waiter.is_faulted |= is_faulted;
        }
    }

    /// Ends the operations that were pending when the load ended at `load_end`. Clients renew their
    /// subscriptions until they stop, so a recent read among them is normal.
    pub fn abandon_operations(
        &mut self,
        now: Timestamp,
        load_end: Timestamp,
        faults: &FaultTimeline,
    ) {
        for lane in &mut self.lanes {
            let mut operations: Vec<_> = std::mem::take(&mut lane.pending).into_values().collect();
            operations.sort_by_key(|operation| operation.invoked.number);
            if let Some(operation) =
                operations.iter().find(|operation| operation.invocation.is_mutation)
            {
                self.findings.report_gap(format!("the history ends while {operation} is pending"));
            }
            for operation in operations {
                let Invocation { id, shard, .. } = operation.invocation;
                lane.route_input(
                    now,
                    shard,
                    ShardInput::Completed(id, Completion::TimedOut.into()),
                );
                self.liveness.check_operation(
                    Rule::NoResult,
                    &operation,
                    load_end,
                    faults,
                    &mut self.findings,
                );
            }
        }
    }

    pub fn get_max_reply_count(&self, shard: ShardId) -> u64 {
        self.lanes.iter().map(|lane| lane.outboxes[usize::from(shard.0)].max_reply_count).sum()
    }

    pub fn count_checked_fsyncs(&self) -> u64 {
        self.lanes.iter().flat_map(|lane| lane.counts.by_kind.values()).sum()
    }

    pub fn take_measurements(&mut self) -> Measurements {
        let recorders = self.lanes.iter_mut().map(|lane| std::mem::take(&mut lane.latency));
        let mut measurements =
            std::mem::take(&mut self.timeline).into_measurements(recorders.collect());
        self.lanes.iter().for_each(|lane| measurements.operations.add_counts(&lane.counts));
        Measurements { fault_coverage: std::mem::take(&mut self.fault_coverage), ..measurements }
    }
}
