//! Follows each client's operations in the order of its own stream, and routes them to their shards.

mod faulted_mutations;
mod fsync;
mod ids;
mod input;
mod operation;
mod order;
mod overload;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use flushline_history::Completion;
use flushline_protocol::{
    ClientId, InodeId, LogPosition, OperationKind, RequestId, Sequence, ShardId, Success, Term,
    Timestamp,
};
use rustc_hash::FxHashMap;

use self::faulted_mutations::FaultedMutations;
use self::fsync::FsyncAudit;
use self::ids::FreeIds;
pub(crate) use self::input::ClientInput;
use self::input::{CompletionSummary, Invocation};
use self::operation::{Moment, PendingOperation};
use self::order::OrderAudit;
use self::overload::Backlog;
use crate::describe::describe_inode;
use crate::faults::FaultTimeline;
use crate::measure::LatencyRecorder;
use crate::request::HistoryVersion;
use crate::rule::Findings;
use crate::shard::ShardInput;
use crate::{FaultCoverage, OperationCounts, Rule};

/// An operation must finish within a period of this length that no fault disturbs.
const MAX_SERVICE_TIME: Duration = Duration::from_secs(3);
/// The flushes of a call that is aborted a few times, and of the lock holders in between.
const MAX_SERVICE_HOPS: u32 = 30;
/// A load process that invokes operations this late is starved, and may cause timeouts itself.
const MAX_SCHEDULE_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Session {
    pending_fsyncs: BTreeSet<Sequence>,
    /// The origins of the provisional mutations that timed out.
    unresolved: BTreeMap<Sequence, ShardId>,
    order: OrderAudit,
    fsyncs: FsyncAudit,
    /// When the last faulted mutation ended for which later ones may have had to wait.
    blocked_until: Option<Timestamp>,
    /// Where a provisional mutation last ended. An fsync that returns has waited for that shard.
    last_settled_shard: ShardId,
}

impl Session {
    fn add_completion(
        &mut self,
        operation: &PendingOperation,
        now: Moment,
        completion: CompletionSummary,
        findings: &mut Findings,
    ) {
        self.pending_fsyncs.remove(&operation.invocation.id.sequence);
        self.order.add_completion(operation, now, completion, findings);
        if operation.provisional.is_some() {
            self.fsyncs.add_outcome(
                operation.invocation.id,
                now.time,
                completion,
                operation.invocation.version,
            );
            if completion == CompletionSummary::TimedOut {
                self.unresolved
                    .insert(operation.invocation.id.sequence, operation.invocation.shard);
            }
            self.last_settled_shard = operation.invocation.shard;
        }
        let blocks_successors =
            operation.invocation.is_async || operation.invocation.kind == OperationKind::GrantIds;
        if operation.is_faulted && operation.invocation.is_mutation && blocks_successors {
            self.blocked_until = Some(now.time);
        }
    }
}

/// Returns a fault on the shard of a mutation that an fsync covers, among one client's `pending`.
fn find_fault_blocking_fsync(
    pending: &[PendingOperation],
    time: Timestamp,
    faults: &FaultTimeline,
) -> Option<u32> {
    let operations = pending.iter();
    let fsyncs =
        operations.clone().filter(|operation| operation.invocation.kind == OperationKind::Fsync);
    let invoked = fsyncs.map(|fsync| fsync.invoked).max()?;
    let covered = operations.filter(|it| it.provisional.is_some_and(|reply| reply < invoked));
    covered.filter_map(|mutation| faults.find_cause(mutation.invocation.shard, time)).max()
}

#[derive(Default)]
pub(crate) struct Clients {
    /// Not part of `sessions`, so that a read touches one small table.
    pending: FxHashMap<RequestId, PendingOperation>,
    sessions: FxHashMap<ClientId, Session>,
    free_ids: FreeIds,
    event_count: u64,
    last_starved: Option<Timestamp>,
    backlog: Backlog,
    hop_time: Duration,
    faulted_mutations: FaultedMutations,
    pub counts: OperationCounts,
    pub latency: LatencyRecorder,
    pub fault_coverage: BTreeMap<u32, FaultCoverage>,
    pub findings: Findings,
}

impl Clients {
    pub fn new(hop_time: Duration) -> Self {
        Self { hop_time, ..Self::default() }
    }

    /// Returns the shard and the term of the mutation, if `event` acknowledges one as saved.
    pub fn handle_event(
        &mut self,
        time: Timestamp,
        event: ClientInput,
        faults: &FaultTimeline,
        mut route: impl FnMut(ShardId, ShardInput),
    ) -> Option<(ShardId, Term)> {
        self.event_count += 1;
        let now = Moment { number: self.event_count, time };
        match event {
            ClientInput::Invoked { invocation, request } => {
                route(invocation.shard, ShardInput::Invoked(request));
                self.start_operation(PendingOperation::new(invocation, now));
            }
            ClientInput::Provisional { id, result } => {
                if let Some(shard) = self.accept_provisional(now, id, faults) {
                    route(shard, ShardInput::Provisional(id, result));
                } else {
                    self.report_unmatched(id);
                }
            }
            ClientInput::Completed { id, summary, completion } => {
                if let Some(operation) = self.complete_operation(now, id, summary, faults) {
                    if operation.invocation.kind == OperationKind::GrantIds
                        && let Completion::Finished {
                            result: Ok(Success::Granted { first, count }),
                            ..
                        } = *completion
                    {
                        self.free_ids.add_range(first, count);
                    }
                    let position =
                        summary.get_position().filter(|_| operation.invocation.is_mutation);
                    route(operation.invocation.shard, ShardInput::Completed(id, completion));
                    return Some((operation.invocation.shard, position?.term));
                }
                self.report_unmatched(id);
            }
            ClientInput::FsyncInvoked(invocation) => {
                self.start_operation(PendingOperation::new(invocation, now));
            }
            ClientInput::FsyncCompleted { id, unsaved } => {
                if self.complete_fsync(time, id, &unsaved, faults).is_none() {
                    self.report_unmatched(id);
                }
            }
            ClientInput::NoticeReceived(notice) => {
                route(notice.directory.shard(), ShardInput::Notice(notice))
            }
            ClientInput::IdAssigned(id, inode) => match self.assign_id(time, id, inode) {
                Some(shard) => route(shard, ShardInput::IdAssigned(id, inode)),
                None => self.report_unmatched(id),
            },
            ClientInput::Watch(client, directory, interruption) => {
                route(directory.shard(), ShardInput::Watch(client, directory, interruption))
            }
            ClientInput::Resolved(id, completion) => {
                let session = self.sessions.entry(id.client).or_default();
                let summary = CompletionSummary::new(&completion);
                session.fsyncs.add_outcome(id, time, summary, HistoryVersion::Current);
                match session.unresolved.remove(&id.sequence) {
                    Some(shard) => route(shard, ShardInput::Completed(id, completion)),
                    None => self.report_unmatched(id),
                }
            }
            ClientInput::Stalled(duration) => {
                if duration > MAX_SCHEDULE_DELAY {
                    self.last_starved = Some(time);
                }
            }
            ClientInput::Died(client) => {
                self.counts.dead_clients += 1;
                self.sessions.remove(&client);
                let pending = self.pending.extract_if(|id, _| id.client == client);
                let pending: Vec<_> = pending.map(|(_, operation)| operation).collect();
                if let Some(fault_id) = find_fault_blocking_fsync(&pending, time, faults) {
                    self.fault_coverage.entry(fault_id).or_default().killed_waiters += 1;
                }
                for Invocation { id, shard, .. } in pending.iter().map(|it| it.invocation) {
                    route(shard, ShardInput::Completed(id, Completion::TimedOut.into()));
                }
            }
        }
        None
    }

    fn report_unmatched(&mut self, id: RequestId) {
        self.findings.report_gap(format!("the events of {id} are repeated or lack an invocation"));
    }

    fn start_operation(&mut self, mut operation: PendingOperation) {
        self.counts.invoked += 1;
        if operation.invoked.time - operation.invocation.scheduled > MAX_SCHEDULE_DELAY
            && !operation.invocation.is_mutation
        {
            // A mutation can also be late because it waited for an id grant.
            self.last_starved = Some(operation.invoked.time);
        }
        if operation.uses_session() {
            let session = self.sessions.entry(operation.invocation.id.client).or_default();
            session.order.add_invocation(&mut operation);
            if operation.invocation.kind == OperationKind::Fsync {
                session.pending_fsyncs.insert(operation.invocation.id.sequence);
            }
        }
        if let Some(repeated) = self.pending.insert(operation.invocation.id, operation) {
            self.report_unmatched(repeated.invocation.id);
        }
    }

    /// Returns the origin shard of the operation.
    fn assign_id(&mut self, time: Timestamp, id: RequestId, inode: InodeId) -> Option<ShardId> {
        let operation = self.pending.get_mut(&id)?;
        operation.invocation.other_shard = inode.shard();
        if !self.free_ids.take_id(inode) {
            self.findings.report_violation(Rule::ReusedId, time, inode.shard(), || {
                let text = format!("is sent with the id {}", describe_inode(inode));
                let message = format!("{operation} {text}, which is not granted or already used");
                (
                    message,
                    vec![operation.explain_invocation(), operation.explain_event(time, &text)],
                )
            });
        }
        Some(operation.invocation.shard)
    }

    fn accept_provisional(
        &mut self,
        now: Moment,
        id: RequestId,
        faults: &FaultTimeline,
    ) -> Option<ShardId> {
        let operation =
            self.pending.get_mut(&id).filter(|operation| operation.provisional.is_none())?;
        let session = self.sessions.entry(id.client).or_default();
        operation.provisional = Some(now);
        operation.update_exposure(session.blocked_until, faults);
        self.latency.record_result(
            operation.invocation.scheduled,
            now.time,
            !operation.is_faulted,
            faults,
        );
        session.order.add_provisional(operation, now);
        session.fsyncs.add_provisional(id, now);
        let is_grant = operation.invocation.kind == OperationKind::GrantIds;
        if is_grant || !operation.invocation.is_async || !operation.invocation.is_mutation {
            let rule = if is_grant { Rule::EarlyGrant } else { Rule::EarlyReply };
            self.findings.report_violation(rule, now.time, operation.invocation.shard, || {
                let reply = operation.explain_event(now.time, "returns provisionally");
                let message =
                    format!("{operation} must wait until it is saved, but returned provisionally");
                (message, vec![operation.explain_invocation(), reply])
            });
        }
        Some(operation.invocation.shard)
    }

    fn complete_operation(
        &mut self,
        now: Moment,
        id: RequestId,
        completion: CompletionSummary,
        faults: &FaultTimeline,
    ) -> Option<PendingOperation> {
        let mut operation = self.pending.remove(&id)?;
        if operation.uses_session() {
            let session = self.sessions.entry(id.client).or_default();
            operation.update_exposure(session.blocked_until, faults);
            session.add_completion(&operation, now, completion, &mut self.findings);
        } else {
            operation.update_exposure(None, faults);
        }
        if operation.provisional.is_none() && completion != CompletionSummary::NotSent {
            self.latency.record_result(
                operation.invocation.scheduled,
                now.time,
                !operation.is_faulted,
                faults,
            );
        }
        if operation.is_faulted && operation.invocation.is_mutation {
            self.faulted_mutations.add_mutation(id, now.time);
        }
        self.counts.completed += u64::from(completion != CompletionSummary::NotSent);
        self.counts.failed += u64::from(completion.get_position().is_none());
        match completion {
            CompletionSummary::NotSent => self.counts.refused += 1,
            CompletionSummary::Replied(_, errno) => {
                let Invocation { kind, shard, other_shard, .. } = operation.invocation;
                self.counts.cross_shard_renames +=
                    u64::from(kind == OperationKind::Rename && shard != other_shard);
                if let Some(errno) = errno {
                    *self.counts.errnos.entry(kind).or_default().entry(errno).or_default() += 1;
                }
            }
            CompletionSummary::Lost => {
                self.counts.lost += 1;
                self.counts.provisional_lost += u64::from(operation.provisional.is_some());
            }
            CompletionSummary::TimedOut => {
                self.counts.timed_out += 1;
                if operation.invocation.is_mutation && operation.has_waited_for_lock {
                    self.backlog.add_timeout(id, operation.invoked.time);
                }
                self.check_liveness(Rule::UnexplainedTimeout, &operation, now.time, faults);
            }
            _ => {}
        }
        Some(operation)
    }

    fn complete_fsync(
        &mut self,
        time: Timestamp,
        id: RequestId,
        unsaved: &[Sequence],
        faults: &FaultTimeline,
    ) -> Option<()> {
        let session = self.sessions.get_mut(&id.client)?;
        let mut fsync = self.pending.remove(&id)?;
        let latest_fsync = *session.pending_fsyncs.last()?;
        session.pending_fsyncs.remove(&id.sequence);
        session.fsyncs.check_fsync(&fsync, time, unsaved, latest_fsync, &mut self.findings);
        fsync.update_exposure(session.blocked_until, faults);
        self.latency.record_result(fsync.invocation.scheduled, time, !fsync.is_faulted, faults);
        if let Some(start) =
            faults.find_service_start(session.last_settled_shard, fsync.invoked.time)
        {
            self.latency.record_fsync_recovery(time - start);
        }
        self.counts.completed += 1;
        *self.counts.by_kind.entry(OperationKind::Fsync).or_default() += 1;
        Some(())
    }

    /// `liveness`: reports `operation`, which has no result at `time`, unless a fault explains that.
    fn check_liveness(
        &mut self,
        rule: Rule,
        operation: &PendingOperation,
        time: Timestamp,
        faults: &FaultTimeline,
    ) {
        // Only a read that met no lock is known to have needed no shard but its own.
        let is_isolated = !operation.invocation.is_mutation && !operation.has_waited_for_lock;
        // The client's timeout runs from here, also while it waits for an id grant.
        let start = operation.invocation.scheduled;
        let available = faults.find_longest_availability(
            is_isolated.then_some(operation.invocation.shard),
            start..time,
        );
        let (required, predicate) = match rule {
            Rule::UnexplainedTimeout => (MAX_SERVICE_TIME.min(time - start), "timed out"),
            _ => (MAX_SERVICE_TIME, "was still pending"),
        };
        if available >= required && self.last_starved >= Some(start) {
            self.findings.report_gap(format!(
                "operations timed out while the load ran more than {MAX_SCHEDULE_DELAY:?} behind its \
                 schedule, so liveness cannot be judged"
            ));
        } else if available >= required
            && !is_isolated
            && self.is_overloaded(operation, time, required, faults)
        {
            self.findings.report_gap(
                "operations timed out while older transactions were still being decided: the load \
                 exceeds what its contended locks can serve, so liveness cannot be judged"
                    .to_owned(),
            );
        } else if available >= required {
            self.findings.report_violation(rule, time, operation.invocation.shard, || {
                let message = format!(
                    "{operation} {predicate} after {:.1?}, although no fault affected it for \
                     {available:.1?}",
                    time - start
                );
                (
                    message,
                    vec![operation.explain_invocation(), operation.explain_event(time, predicate)],
                )
            });
        }
    }

    /// Whether `operation` had less than `required` of its own after the calls ahead of it, or less
    /// than slow disks and networks need.
    fn is_overloaded(
        &self,
        operation: &PendingOperation,
        time: Timestamp,
        required: Duration,
        faults: &FaultTimeline,
    ) -> bool {
        let decision_time = self.backlog.find_last_older_decision(operation.invoked.time);
        let start = decision_time
            .or(operation.has_waited_for_lock.then_some(operation.invocation.scheduled));
        let slow_time = Some(MAX_SERVICE_HOPS * self.hop_time).filter(|it| *it > MAX_SERVICE_TIME);
        start.is_some_and(|start| {
            faults.find_longest_availability(None, start..time) < slow_time.unwrap_or(required)
        })
    }

    /// Whether `id` is pending, and its arguments name `shard`.
    pub fn is_pending_on(&self, id: RequestId, shard: ShardId) -> bool {
        let operation = self.pending.get(&id);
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
        if let Some(operation) = self.pending.get_mut(&id) {
            let since = operation.invocation.scheduled;
            operation.is_faulted |= shards.iter().any(|&shard| faults.was_faulted(shard, since));
        }
    }

    /// Counts only calls that waited for a lock, and no repetition of a decision.
    pub fn add_decision(&mut self, time: Timestamp, id: RequestId, position: LogPosition) {
        let invoked = match self.pending.get_mut(&id) {
            Some(operation) => (operation.decision.replace(position) != Some(position)
                && operation.has_waited_for_lock)
                .then_some(operation.invoked.time),
            None => self.backlog.take_timeout(id),
        };
        if let Some(invoked) = invoked {
            self.backlog.add_decision(invoked, time);
        }
    }

    /// Call it when the wait starts and when it ends, since a fault may hit `blocker` in between.
    pub fn add_lock_wait(&mut self, waiter: RequestId, blocker: RequestId, faults: &FaultTimeline) {
        let is_faulted = match self.pending.get_mut(&blocker) {
            Some(blocker) => {
                blocker.update_exposure(None, faults);
                blocker.is_faulted
            }
            None => self.faulted_mutations.contains(blocker),
        };
        if let Some(waiter) = self.pending.get_mut(&waiter) {
            waiter.has_waited_for_lock = true;
            waiter.is_faulted |= is_faulted;
        }
    }

    /// Ends the operations that are still pending. Clients renew their subscriptions until they
    /// stop, so a recent read among them is normal.
    pub fn abandon_operations(
        &mut self,
        end: Timestamp,
        faults: &FaultTimeline,
        mut route: impl FnMut(ShardId, ShardInput),
    ) {
        let mut operations: Vec<_> = std::mem::take(&mut self.pending).into_values().collect();
        operations.sort_by_key(|operation| operation.invoked.number);
        if let Some(operation) =
            operations.iter().find(|operation| operation.invocation.is_mutation)
        {
            self.findings.report_gap(format!("the history ends while {operation} is pending"));
        }
        for operation in operations {
            route(
                operation.invocation.shard,
                ShardInput::Completed(operation.invocation.id, Completion::TimedOut.into()),
            );
            self.check_liveness(Rule::NoResult, &operation, end, faults);
        }
    }
}
