//! Follows each client's operations in the order of its own stream.

use std::collections::VecDeque;
use std::time::Duration;

use flushline_protocol::{
    ClientId, InodeId, Lsn, OperationKind, RequestId, Sequence, ShardId, Term, Timestamp,
};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::faulted_mutations::FaultedMutations;
use super::ids::FreeIds;
use super::input::{ClientInput, CompletionSummary, Invocation};

use super::liveness::MAX_SERVICE_TIME;
use super::operation::{Moment, PendingOperation};

use super::process::LoadProcess;
use super::session::Session;
use crate::describe::describe_inode;
use crate::faults::FaultTimeline;
use crate::measure::LatencyRecorder;
use crate::merge::{Batch, merge_batches};
use crate::request::HistoryVersion;
use crate::rule::Findings;
use crate::shard::ShardInput;
use crate::{OperationCounts, Rule};

/// A load process that invokes operations this late is starved, and may cause timeouts itself.
const MAX_SCHEDULE_DELAY: Duration = Duration::from_secs(1);

/// An operation that ends unsent within this time was refused, and did not reach its deadline.
const MAX_REFUSAL_DELAY: Duration = Duration::from_millis(1);

/// The few events that concern more than one lane.
#[derive(Serialize, Deserialize)]
pub(super) enum LaneEvent {
    /// The lane's first acknowledgement of a mutation in this term.
    Acknowledged(ShardId, Term),
    /// An operation ended without an answer.
    Expired(Box<PendingOperation>),
    /// An operation was refused after a long wait, during which its shard served a backlog.
    RefusedLate(Box<PendingOperation>),
    /// A client died while its fsync waited for a shard of this fault.
    WaiterKilled(u32),
    /// The load process with this index was stopped or behind its schedule.
    Starved(u32),
    /// With the index of the load process.
    Evicted(ClientId, u32),
}

#[derive(Default)]
pub(super) struct ShardOutbox {
    pub inputs: Batch<ShardInput>,
    /// The most reply records that the lane's clients can have on the shard.
    pub max_reply_count: u64,
    acknowledged_term: Term,
    /// The highest LSN in a saved reply.
    saved_lsn: Lsn,
    last_grant: Timestamp,
}

/// The clients of some load processes.
#[derive(Default)]
pub(super) struct Lane {
    /// The current window, by load process.
    pub batches: Vec<Batch<ClientInput>>,
    /// The rest of the current window.
    inputs: VecDeque<(Timestamp, ClientInput)>,
    /// Includes those operations of `inputs` that the servers' events name.
    pub pending: FxHashMap<RequestId, Box<PendingOperation>>,
    sessions: FxHashMap<ClientId, Session>,
    free_ids: FreeIds,
    /// The number of the first of `inputs`. The completion of a refusal takes the next number.
    next_number: u64,
    pub faulted_mutations: FaultedMutations,

    pub events: Batch<LaneEvent>,
    /// Indexed by shard.
    pub outboxes: Vec<ShardOutbox>,
    /// Of the current window.
    pub counts: OperationCounts,
    processes: FxHashMap<u32, LoadProcess>,
    pub latency: LatencyRecorder,
    pub findings: Findings,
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
    let covered =
        operations.filter(|operation| operation.provisional.is_some_and(|reply| reply < invoked));
    covered.filter_map(|mutation| faults.find_cause(mutation.invocation.shard, time)).max()
}

/// A session fails its unsent mutations just before the operation that reports its eviction.
fn is_eviction_next(
    inputs: &VecDeque<(Timestamp, ClientInput)>,
    client: ClientId,
    time: Timestamp,
) -> bool {
    let mut inputs = inputs.iter().take_while(|(next, _)| *next - time < MAX_REFUSAL_DELAY);
    inputs.any(|(_, input)| {
        matches!(input, ClientInput::Completed(id, CompletionSummary::Evicted) if id.client == client)
    })
}

impl Lane {
    pub fn new(shard_count: u16) -> Self {
        Self {
            outboxes: (0..shard_count).map(|_| ShardOutbox::default()).collect(),
            ..Self::default()
        }
    }

    /// Adds to `pending` those of `named_ids` that the window invokes.
    pub fn start_window(&mut self, named_ids: &[RequestId]) {
        let mut batches = std::mem::take(&mut self.batches);
        match &mut batches[..] {
            [batch] => self.inputs = std::mem::take(batch).into(),
            batches => merge_batches(batches, |time, input| self.inputs.push_back((time, input))),
        }
        let mut ids =
            FxHashSet::from_iter(named_ids.iter().filter(|id| !self.pending.contains_key(id)));
        for (&(time, ref input), number) in self.inputs.iter().zip((self.next_number..).step_by(2))
        {
            if let Some(invocation) = input.get_invocation()
                && ids.remove(&invocation.id)
            {
                self.pending.insert(
                    invocation.id,
                    PendingOperation::new(*invocation, Moment { number, time }).into(),
                );
            }
        }
    }

    /// `faults` must not change before `end`.
    pub fn advance_to(&mut self, end: Timestamp, faults: &FaultTimeline) {
        while let Some((time, input)) = self.inputs.pop_front_if(|(time, _)| *time < end) {
            self.next_number += 2;
            self.handle_input(Moment { number: self.next_number - 2, time }, input, faults);
        }
    }

    /// Drops the input if an operation names a shard that does not exist. No server can execute it.
    pub fn route_input(&mut self, time: Timestamp, shard: ShardId, input: ShardInput) {
        if let Some(outbox) = self.outboxes.get_mut(usize::from(shard.0)) {
            outbox.inputs.push((time, input));
        }
    }

    fn handle_input(&mut self, now: Moment, event: ClientInput, faults: &FaultTimeline) {
        let time = now.time;
        match event {
            ClientInput::Invoked(invocation) => _ = self.start_operation(now, invocation),
            ClientInput::TraversedProvisionally(id, position) => {
                let summary = CompletionSummary::Replied(position, None);
                if self.complete_operation(now, id, summary, faults).is_none() {
                    self.report_unmatched(id);
                }
            }
            ClientInput::Provisional(id) => {
                if self.accept_provisional(now, id, faults).is_none() {
                    self.report_unmatched(id);
                }
            }
            ClientInput::Completed(id, summary) => self.handle_completion(now, id, summary, faults),
            ClientInput::IdsGranted { shard, first, count } => {
                if let Some(outbox) = self.outboxes.get_mut(usize::from(shard.0)) {
                    self.free_ids.add_range(first, count);
                    outbox.last_grant = time;
                }
            }
            ClientInput::Refused(invocation) => {
                if self.start_operation(now, invocation) {
                    let next = Moment { number: now.number + 1, time };
                    self.complete_operation(
                        next,
                        invocation.id,
                        CompletionSummary::Refused,
                        faults,
                    );
                }
            }
            ClientInput::FsyncCompleted { id, unsaved } => {
                if self.complete_fsync(time, id, &unsaved, faults).is_none() {
                    self.report_unmatched(id);
                }
            }
            ClientInput::IdAssigned(id, inode) => {
                if self.assign_id(time, id, inode).is_none() {
                    self.report_unmatched(id);
                }
            }
            ClientInput::Resolved(id, completion) => {
                let session = self.sessions.entry(id.client).or_default();
                let summary = CompletionSummary::new(&completion);
                session.fsyncs.add_outcome(id, time, summary, HistoryVersion::Current);
                self.processes.values_mut().for_each(|process| _ = process.unresolved.remove(&id));
                match session.unresolved.remove(&id.sequence) {
                    Some(shard) => {
                        self.route_input(time, shard, ShardInput::Completed(id, completion))
                    }
                    None => self.report_unmatched(id),
                }
            }
            // Up to this attempt, a backlog excuses the operation as it does one that is never sent.
            ClientInput::SentLate(id) => {
                if let Some(operation) = self.pending.get_mut(&id)
                    && let Some(process) = self.processes.get(&operation.invocation.process_index)
                {
                    let result_time = process.get_last_delayed_result(operation.invocation.shard);
                    operation.ready = operation.ready.max(result_time);
                    operation.first_attempt.add_event(time - operation.invocation.scheduled);
                }
            }
            ClientInput::Stalled { duration, process_index } => {
                let event = LaneEvent::Starved(process_index);
                self.events.extend((duration > MAX_SCHEDULE_DELAY).then_some((time, event)));
            }
            ClientInput::Died(client) => self.remove_client(now, client, faults),
        }
    }

    fn handle_completion(
        &mut self,
        now: Moment,
        id: RequestId,
        summary: CompletionSummary,
        faults: &FaultTimeline,
    ) {
        let Some(Invocation { is_mutation, shard, .. }) =
            self.complete_operation(now, id, summary, faults)
        else {
            return self.report_unmatched(id);
        };
        let outbox = self.outboxes.get_mut(usize::from(shard.0));
        let Some((outbox, position)) = outbox.zip(summary.get_position()) else { return };
        outbox.saved_lsn = outbox.saved_lsn.max(position.lsn);
        if is_mutation && position.term > outbox.acknowledged_term {
            outbox.acknowledged_term = position.term;
            self.events.push((now.time, LaneEvent::Acknowledged(shard, position.term)));
        }
    }

    fn remove_client(&mut self, now: Moment, client: ClientId, faults: &FaultTimeline) {
        let time = now.time;
        self.counts.dead_clients += 1;
        self.sessions.remove(&client);

        let pending =
            self.pending.extract_if(|id, operation| id.client == client && operation.invoked < now);
        let pending: Vec<_> = pending.map(|(_, operation)| *operation).collect();
        if let Some(fault_id) = find_fault_blocking_fsync(&pending, time, faults) {
            self.events.push((time, LaneEvent::WaiterKilled(fault_id)));
        }
        self.processes.values_mut().for_each(|process| process.remove_client(client));
        for Invocation { shard, process_index, .. } in pending.iter().map(|it| it.invocation) {
            let process = self.processes.entry(process_index).or_default();
            process.pending_count = process.pending_count.saturating_sub(1);
            process.add_failure(shard, time);
        }
    }

    fn report_unmatched(&mut self, id: RequestId) {
        self.findings.report_gap(format!("the events of {id} are repeated or lack an invocation"));
    }

    /// Returns false if an operation with the same id is pending.
    fn start_operation(&mut self, now: Moment, invocation: Invocation) -> bool {
        let (Invocation { id, is_mutation, shard, scheduled, .. }, time) = (invocation, now.time);
        let operation =
            self.pending.entry(id).or_insert_with(|| PendingOperation::new(invocation, now).into());
        if operation.invoked != now {
            self.report_unmatched(id);
            return false;
        }
        self.counts.invoked += 1;
        self.processes.entry(invocation.process_index).or_default().pending_count += 1;
        // In the first version, a mutation is also late if it waited for an id grant.
        if time - scheduled > MAX_SCHEDULE_DELAY && !is_mutation {
            self.events.push((time, LaneEvent::Starved(invocation.process_index)));
        }
        let session = self.sessions.entry(id.client).or_default();
        if is_mutation {
            session.order.add_invocation(operation);
        }
        if session.add_invocation(&invocation)
            && let Some(outbox) = self.outboxes.get_mut(usize::from(shard.0))
        {
            outbox.max_reply_count += 1;
        }
        true
    }

    /// Returns `None` if `id` is not pending.
    fn assign_id(&mut self, time: Timestamp, id: RequestId, inode: InodeId) -> Option<()> {
        let operation = self.pending.get_mut(&id)?;
        operation.invocation.other_shard = inode.shard();
        (operation.invocation.lacks_id, operation.ready) = (false, time);
        operation.first_attempt.add_event(time - operation.invocation.scheduled);
        if !self.free_ids.take_id(inode.to_granted()) {
            self.findings.report_violation(Rule::ReusedId, time, inode.shard(), || {
                let text = format!("is sent with the id {}", describe_inode(inode));
                let message = format!("{operation} {text}, which is not granted or already used");
                (
                    message,
                    vec![operation.explain_invocation(), operation.explain_event(time, &text)],
                )
            });
        }
        Some(())
    }

    fn accept_provisional(
        &mut self,
        now: Moment,
        id: RequestId,
        faults: &FaultTimeline,
    ) -> Option<()> {
        let operation =
            self.pending.get_mut(&id).filter(|operation| operation.provisional.is_none())?;
        let session = self.sessions.entry(id.client).or_default();
        operation.provisional = Some(now);
        operation.update_exposure(session.blocked_until, faults);
        self.latency.record_result(
            operation,
            now.time,
            session.blocked_until,
            |shard| session.needs_shard(operation, shard),
            faults,
        );
        session.order.add_provisional(operation, now);
        session.fsyncs.add_unsaved(id, now, false);
        let is_grant = operation.invocation.kind == OperationKind::GrantIds;
        if is_grant
            || operation.invocation.kind == OperationKind::Import
            || !operation.invocation.is_async
            || !operation.invocation.is_mutation
        {
            let rule = if is_grant { Rule::EarlyGrant } else { Rule::EarlyReply };
            self.findings.report_violation(rule, now.time, operation.invocation.shard, || {
                let reply = operation.explain_event(now.time, "returns provisionally");
                let message =
                    format!("{operation} must wait until it is saved, but returned provisionally");
                (message, vec![operation.explain_invocation(), reply])
            });
        }
        Some(())
    }

    fn complete_operation(
        &mut self,
        now: Moment,
        id: RequestId,
        completion: CompletionSummary,
        faults: &FaultTimeline,
    ) -> Option<Invocation> {
        let mut operation = self.pending.remove(&id).filter(|operation| operation.invoked < now)?;
        let session = self.sessions.get_mut(&id.client)?;
        let blocked_until = session.blocked_until;
        operation.update_exposure(blocked_until, faults);
        session.add_completion(&operation, now, completion, &mut self.findings);
        operation.ready = operation.ready.max(session.last_delayed_result);
        let is_refused = completion == CompletionSummary::Refused;
        let is_unsent = is_refused || completion == CompletionSummary::NotSent;
        let mut is_behind_backlog = false;
        if is_unsent {
            operation.ready = operation.ready.max(session.last_provisional_timeout);
        }
        let has_result = completion.get_position().is_some();
        let Invocation { shard, process_index, .. } = operation.invocation;
        let process = self.processes.entry(process_index).or_default();
        process.pending_count = process.pending_count.saturating_sub(1);
        let is_shard_serving =
            is_refused && process.has_result_since(shard, operation.invoked.time);
        if is_unsent && let Some(outbox) = self.outboxes.get(usize::from(shard.0)) {
            let result_time = process.get_last_delayed_result(shard);
            is_behind_backlog = is_refused && result_time > operation.invoked.time;
            operation.ready = operation.ready.max(result_time);
            // Earlier versions may record a refusal as `NotSent` too.
            let may_be_full = is_refused || operation.invocation.version < HistoryVersion::Current;
            let is_justified = may_be_full && process.may_have_backlog()
                || !is_refused && session.may_fail_dependent(&operation)
                || !is_refused
                    && operation.invocation.is_mutation
                    && is_eviction_next(&self.inputs, id.client, now.time);
            // A client knows a shard once that has answered.
            if !is_justified
                && outbox.saved_lsn > Lsn(0)
                && now.time - operation.invoked.time < MAX_REFUSAL_DELAY
            {
                let step = operation.explain_event(now.time, "is refused");
                let reason = if may_be_full {
                    "although its process had no other operation pending"
                } else {
                    "although no provisional mutation that it depends on has timed out"
                };
                self.findings.report_step(Rule::UnjustifiedRefusal, shard, step, reason, []);
            }
        }
        if has_result {
            process.add_result(shard, operation.invoked.time, now.time);
        } else if !is_refused {
            process.add_failure(shard, now.time);
            process.unresolved.extend(session.unresolved.contains_key(&id.sequence).then_some(id));
        }
        if operation.provisional.is_none() && !is_unsent {
            self.latency.record_result(
                &operation,
                now.time,
                blocked_until,
                |shard| session.needs_shard(&operation, shard),
                faults,
            );
            self.latency.count_failures(u64::from(!has_result));
        }
        if operation.is_faulted && operation.invocation.is_mutation {
            self.faulted_mutations.add_mutation(id, now.time);
        }
        self.counts.completed += u64::from(has_result);
        self.counts.failed += u64::from(!has_result);
        match completion {
            CompletionSummary::NotSent | CompletionSummary::Refused => self.counts.refused += 1,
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
            CompletionSummary::TimedOut => self.counts.timed_out += 1,
            CompletionSummary::Evicted if operation.invocation.version == HistoryVersion::First => {
            }
            CompletionSummary::Evicted => {
                self.events.push((now.time, LaneEvent::Evicted(id.client, process_index)))
            }
        }
        // A client refuses an operation at once or behind a backlog that the shard is serving. It gives
        // up at the deadline if it cannot send it.
        let min_delay = if is_shard_serving { MAX_SERVICE_TIME } else { MAX_SCHEDULE_DELAY };
        let is_late = now.time - operation.invoked.time > min_delay;
        if completion == CompletionSummary::TimedOut || is_unsent && is_late {
            if operation.invocation.lacks_id {
                let grants = self.outboxes.iter().map(|outbox| outbox.last_grant);
                operation.ready = grants.fold(operation.ready, Ord::max);
            }
            let build_event =
                if is_behind_backlog { LaneEvent::RefusedLate } else { LaneEvent::Expired };
            self.events.push((now.time, build_event(operation.clone())));
        }
        Some(operation.invocation)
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
        self.latency.record_result(
            &fsync,
            time,
            session.blocked_until,
            |shard| session.needs_shard(&fsync, shard),
            faults,
        );
        if let Some(start) = faults
            .find_service_start(session.last_settled_shard, fsync.invoked.time)
            .filter(|&start| start <= time)
        {
            self.latency.record_fsync_recovery(time - start);
        }
        self.counts.completed += 1;
        let process = self.processes.entry(fsync.invocation.process_index).or_default();
        process.pending_count = process.pending_count.saturating_sub(1);
        *self.counts.by_kind.entry(OperationKind::Fsync).or_default() += 1;
        Some(())
    }
}
