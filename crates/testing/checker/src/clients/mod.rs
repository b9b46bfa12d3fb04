//! The checks of the clients' streams.
//!
//! Each load process has a lane. The lanes run in parallel on the nodes that record them.
//! What remains for the coordinator is proportional to the transactions, lock waits and timeouts, not
//! to the operations.

mod dispatcher;
mod faulted_mutations;
mod fsync;
mod ids;
mod input;
mod lane;
mod lanes;
mod liveness;
mod operation;
mod order;
mod overload;
mod paths;
mod pending_reads;
mod process;
mod session;
mod stripes;

use std::collections::BTreeMap;

use flushline_protocol::{
    ClientId, LogPosition, RequestId, SESSION_RELEASE_TIMEOUT, ShardId, Term, Timestamp,
};
use rustc_hash::{FxHashMap, FxHashSet};

pub(crate) use self::dispatcher::Dispatcher;
pub(crate) use self::input::Invocation;
use self::lane::LaneEvent;
pub(crate) use self::lanes::{LaneReport, LaneSummary, Lanes, OperationState};
use self::liveness::LivenessAudit;
pub use self::liveness::UNSTABLE_HOP_TIME;
pub(crate) use self::operation::PendingOperation;
use crate::faults::{FaultEvent, FaultTimeline};
use crate::measure::{LatencyRecorder, LatencyTimeline};
use crate::merge::{Batch, merge_batches};
use crate::rule::Findings;
use crate::{Config, FaultCoverage, Measurements, OperationCounts, Rule};

/// The router and the lanes each finish a window by themselves. Their events are merged afterwards.
enum Event {
    Lane(LaneEvent),
    Fault(FaultEvent),
    SpuriousElection(ShardId),
    /// Of a pending call that waited for a lock, and was invoked at this time.
    Decided(Timestamp),
    /// Of a call that is no longer pending.
    DecidedLate(RequestId),
}

/// A live client learned of its eviction.
pub(crate) struct Eviction {
    pub time: Timestamp,
    pub load_process: u32,
    /// Whether a fault or a stall can have kept its requests from a shard.
    pub was_disturbed: bool,
}

#[derive(Default)]
pub(crate) struct Clients {
    /// Those that the servers' events of this window name.
    operations: FxHashMap<RequestId, Box<PendingOperation>>,
    faulted_mutations: FxHashSet<RequestId>,
    router_events: Batch<Event>,
    lane_events: Vec<Batch<Event>>,
    /// As of the latest merged event.
    faults: FaultTimeline,
    counts: OperationCounts,
    recorders: Vec<LatencyRecorder>,
    /// Indexed by shard.
    max_reply_counts: Vec<u64>,
    liveness: LivenessAudit,
    timeline: LatencyTimeline,
    pub evictions: BTreeMap<ClientId, Eviction>,
    pub fault_coverage: BTreeMap<u32, FaultCoverage>,
    pub findings: Findings,
}

impl Clients {
    pub fn new(
        &Config {
            shard_count,
            hop_time,
            max_backlog_time,
            has_lock_records,
            has_early_refusals,
            ..
        }: &Config,
    ) -> Self {
        let liveness = LivenessAudit {
            hop_time,
            max_backlog_time,
            has_lock_records,
            has_early_refusals,
            ..Default::default()
        };
        let (faults, max_reply_counts) =
            (FaultTimeline::new(shard_count), vec![0; shard_count.into()]);
        Self { faults, max_reply_counts, liveness, ..Self::default() }
    }

    pub fn add_operations(&mut self, states: Vec<OperationState>) {
        for state in states {
            match state {
                OperationState::Pending(it) => _ = self.operations.insert(it.invocation.id, it),
                OperationState::Faulted(id) => _ = self.faulted_mutations.insert(id),
            }
        }
    }

    /// Yields the operations that the servers' events may have changed.
    pub fn take_operations(&mut self) -> impl Iterator<Item = Box<PendingOperation>> {
        self.faulted_mutations.clear();
        self.operations.drain().map(|(_, operation)| operation)
    }

    pub fn add_fault_event(&mut self, time: Timestamp, event: FaultEvent) {
        self.router_events.push((time, Event::Fault(event)));
    }

    pub fn add_report(&mut self, report: LaneReport) {
        let events = report.events.into_iter().map(|(time, event)| (time, Event::Lane(event)));
        self.lane_events.push(events.collect());
        self.findings.merge_findings(report.findings);
        self.timeline.add_intervals(report.intervals);
        self.counts.add_counts(&report.counts);
    }

    /// Call it after all reports of the window that ends at `now`. `acknowledge_term` gets the shard
    /// and the term of at least the first mutation that is acknowledged in each term.
    pub fn finish_window(
        &mut self,
        now: Timestamp,
        mut acknowledge_term: impl FnMut(Timestamp, ShardId, Term),
    ) {
        self.timeline.close_intervals(now);
        let mut events = vec![std::mem::take(&mut self.router_events)];
        events.append(&mut self.lane_events);
        merge_batches(&mut events, |time, event| match event {
            Event::Lane(event) => self.handle_lane_event(time, event, &mut acknowledge_term),
            Event::Fault(event) => self.faults.apply_event(time, event),
            Event::SpuriousElection(shard) => {
                _ = self.liveness.last_spurious_elections.insert(shard, time)
            }
            Event::Decided(invoked) => self.liveness.backlog.add_decision(invoked, time),
            Event::DecidedLate(id) => {
                if let Some(invoked) = self.liveness.backlog.take_timeout(id) {
                    self.liveness.backlog.add_decision(invoked, time);
                }
            }
        });
    }

    fn handle_lane_event(
        &mut self,
        time: Timestamp,
        event: LaneEvent,
        acknowledge_term: impl FnOnce(Timestamp, ShardId, Term),
    ) {
        let Self { liveness, findings, faults, .. } = self;
        match event {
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
            LaneEvent::RefusedLate(operation) => {
                liveness.check_late_refusal(&operation, time, faults, findings)
            }
            LaneEvent::RefusedByShard(operation) => {
                liveness.check_shard_refusal(&operation, time, findings)
            }
            LaneEvent::WaiterKilled(fault_id) => {
                self.fault_coverage.entry(fault_id).or_default().killed_waiters += 1
            }
            LaneEvent::Starved(process) => _ = liveness.last_starvations.insert(process, time),
            LaneEvent::Evicted(client, load_process) => {
                let last_starved = liveness.last_starvations.get(&load_process).copied();
                let disturbance = last_starved.max(faults.get_latest_end());
                let was_disturbed =
                    disturbance.is_some_and(|end| time - end < SESSION_RELEASE_TIMEOUT);
                self.evictions.entry(client).or_insert(Eviction {
                    time,
                    load_process,
                    was_disturbed,
                });
            }
        }
    }

    /// Whether `id` is pending, and its arguments name `shard`.
    pub fn is_pending_on(&self, id: RequestId, shard: ShardId) -> bool {
        let operation = self.operations.get(&id);
        operation.is_some_and(|operation| {
            [operation.invocation.shard, operation.invocation.other_shard].contains(&shard)
        })
    }

    /// `shards` take part in the transaction of `id`.
    pub fn add_participants(
        &mut self,
        time: Timestamp,
        id: RequestId,
        shards: [ShardId; 2],
        faults: &FaultTimeline,
    ) {
        if let Some(operation) = self.operations.get_mut(&id) {
            shards.into_iter().for_each(|shard| operation.add_participant(shard, faults));
            operation.transaction_messages.add_event(time - operation.invocation.scheduled);
        }
    }

    pub fn add_spurious_election(&mut self, time: Timestamp, shard: ShardId) {
        self.router_events.push((time, Event::SpuriousElection(shard)));
    }

    /// Counts only calls that waited for a lock, and no repetition of a decision.
    pub fn add_decision(&mut self, time: Timestamp, id: RequestId, position: LogPosition) {
        let event = match self.operations.get_mut(&id) {
            Some(operation) => (operation.decision.replace(position) != Some(position)
                && operation.has_waited_for_lock)
                .then_some(Event::Decided(operation.invoked.time)),
            None => Some(Event::DecidedLate(id)),
        };
        self.router_events.extend(event.map(|event| (time, event)));
    }

    /// Call it when the wait starts and when it ends, since a fault may hit `blocker` in between.
    pub fn add_lock_wait(
        &mut self,
        time: Timestamp,
        waiter: RequestId,
        blocker: RequestId,
        faults: &FaultTimeline,
    ) {
        let is_faulted = match self.operations.get_mut(&blocker) {
            Some(blocker) => {
                blocker.update_exposure(None, faults);
                blocker.is_faulted
            }
            None => self.faulted_mutations.contains(&blocker),
        };
        if let Some(waiter) = self.operations.get_mut(&waiter) {
            waiter.has_waited_for_lock = true;
            waiter.lock_waits.add_event(time - waiter.invocation.scheduled);
            waiter.is_faulted |= is_faulted;
        }
    }

    /// Judges the operations that were pending when the load ended at `load_end`. Clients renew their
    /// subscriptions until they stop, so a recent read among them is normal.
    pub fn add_summary(&mut self, summary: LaneSummary, load_end: Timestamp) {
        let Self { liveness, findings, faults, .. } = self;
        findings.merge_findings(summary.findings);
        if let Some(operation) =
            summary.pending.iter().find(|operation| operation.invocation.is_mutation)
        {
            findings.report_gap(format!("the history ends while {operation} is pending"));
        }
        for operation in &summary.pending {
            liveness.check_operation(Rule::NoResult, operation, load_end, faults, findings);
        }
        for (total, count) in self.max_reply_counts.iter_mut().zip(summary.max_reply_counts) {
            *total += count;
        }
        self.recorders.push(summary.latency);
    }

    pub fn get_max_reply_count(&self, shard: ShardId) -> u64 {
        self.max_reply_counts[usize::from(shard.0)]
    }

    pub fn count_checked_fsyncs(&self) -> u64 {
        self.counts.checked
    }

    pub fn take_measurements(&mut self) -> Measurements {
        Measurements {
            operations: std::mem::take(&mut self.counts),
            fault_coverage: std::mem::take(&mut self.fault_coverage),
            ..std::mem::take(&mut self.timeline).into_measurements(&self.recorders)
        }
    }
}
