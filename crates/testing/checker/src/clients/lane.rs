//! Follows the operations of one load process in the order of its own stream.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use flushline_history::Completion;
use flushline_protocol::cpu_cache::prefetch_value;
use flushline_protocol::{
    ClientId, InodeId, Lsn, OperationKind, RequestId, Sequence, ShardId, Term, Timestamp,
};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::OperationState;
use super::faulted_mutations::FaultedMutations;
use super::ids::FreeIds;
use super::input::{ClientInput, CompletionSummary, Invocation, Slot};
use super::liveness::MAX_SERVICE_TIME;
use super::operation::{Moment, PendingOperation};
use super::process::LoadProcess;
use super::session::{ReplyWindow, Session};
use crate::describe::describe_inode;
use crate::faults::FaultTimeline;
use crate::measure::LatencyRecorder;
use crate::merge::Batch;
use crate::request::HistoryVersion;
use crate::rule::Findings;
use crate::shard::ShardInput;
use crate::{OperationCounts, Rule};

/// The operation of an input is prefetched this many inputs earlier, and its session half as many.
const PREFETCH_DISTANCE: usize = 16;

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
    RefusedByShard(Box<PendingOperation>),
    /// A client died while its fsync waited for a shard of this fault.
    WaiterKilled(u32),
    /// The load process with this index was stopped or behind its schedule.
    Starved(u32),
    /// With the index of the load process.
    Evicted(ClientId, u32),
}

/// What the lanes of one group produce together.
#[derive(Default)]
pub(super) struct LaneOutputs {
    pub events: Batch<LaneEvent>,
    /// Of the current window.
    pub counts: OperationCounts,
    pub latency: LatencyRecorder,
    pub findings: Findings,
}

pub(super) struct Lane {
    pub process: LoadProcess,
    /// The rest of the current window.
    inputs: VecDeque<(Timestamp, ClientInput)>,
    /// The number of the first of `inputs`.
    next_number: u64,
    /// Indexed by slot. An element is outdated unless its slot has one of `pending_ids`.
    operations: Vec<PendingOperation>,
    pending_ids: Vec<Option<RequestId>>,
    /// Indexed by [`Invocation::session_index`].
    sessions: Vec<Session>,
    /// For each session, one for each of the contacts of `process`.
    reply_windows: Vec<ReplyWindow>,
    free_ids: FreeIds,
    faulted_mutations: FaultedMutations,
    /// The operations that the servers' events of the current window name.
    pub named_ids: FxHashSet<RequestId>,
    /// The slots of those that were pending before the window.
    lent_slots: FxHashMap<RequestId, Slot>,
    #[expect(clippy::vec_box, reason = "the router returns them in boxes")]
    pub returned_operations: Vec<Box<PendingOperation>>,
    /// Those of `returned_operations` that `inputs` has yet to invoke.
    named_operations: FxHashMap<RequestId, PendingOperation>,
    /// The mutations that ended unsent, with the time of that. A session fails those just before the
    /// operation that reports its eviction, which may be in the next window.
    suspect_failures: Vec<(Timestamp, PendingOperation)>,
    pub outboxes: BTreeMap<ShardId, Batch<ShardInput>>,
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

fn report_refusal(
    time: Timestamp,
    operation: &PendingOperation,
    may_be_full: bool,
    findings: &mut Findings,
) {
    let step = operation.explain_event(time, "is refused");
    let reason = if may_be_full {
        "although its process had no other operation pending"
    } else {
        "although no provisional mutation that it depends on has timed out"
    };
    findings.report_step(Rule::UnjustifiedRefusal, operation.invocation.shard, step, reason, []);
}

impl Lane {
    pub fn new(process_index: u32, shard_count: u16) -> Self {
        let (inputs, operations, pending_ids, sessions, reply_windows) = Default::default();
        let (free_ids, faulted_mutations, named_ids, lent_slots) = Default::default();
        let (returned_operations, named_operations, outboxes) = Default::default();
        Self {
            process: LoadProcess::new(process_index, shard_count),
            inputs,
            next_number: 0,
            operations,
            pending_ids,
            sessions,
            reply_windows,
            free_ids,
            faulted_mutations,
            named_ids,
            lent_slots,
            returned_operations,
            named_operations,
            suspect_failures: Vec::new(),
            outboxes,
        }
    }

    /// `inputs` is the next window, in which `new_session_count` clients first appear.
    pub fn add_inputs(&mut self, new_session_count: usize, inputs: Batch<ClientInput>) {
        self.sessions.resize_with(self.sessions.len() + new_session_count, Session::default);
        let window_count = self.sessions.len() * self.process.contacts.len();
        self.reply_windows.resize(window_count, ReplyWindow::default());
        self.inputs = inputs.into();
    }

    /// Adds to `states` what it knows of `named_ids`, including the operations that the window invokes.
    pub fn lend_operations(&mut self, states: &mut Vec<OperationState>) {
        let ids = &mut self.named_ids;
        if ids.is_empty() {
            return;
        }
        for (id, slot) in self.pending_ids.iter().zip((0..).map(Slot)) {
            if let Some(id) = id.filter(|id| ids.remove(id)) {
                states.push(OperationState::Pending(self.operations[slot.to_index()].into()));
                self.lent_slots.insert(id, slot);
            }
        }
        for (&mut (time, ref mut input), number) in self.inputs.iter_mut().zip(self.next_number..) {
            if let ClientInput::Invoked { invocation, is_named, .. } = input
                && ids.remove(&invocation.id)
            {
                *is_named = true;
                let operation = PendingOperation::new(*invocation, Moment { number, time });
                states.push(OperationState::Pending(operation.into()));
            }
        }
        let faulted_ids = ids.drain().filter(|&id| self.faulted_mutations.contains(id));
        states.extend(faulted_ids.map(OperationState::Faulted));
    }

    /// `faults` must not change before `end`.
    pub fn advance_to(
        &mut self,
        end: Timestamp,
        faults: &FaultTimeline,
        outputs: &mut LaneOutputs,
    ) {
        for operation in self.returned_operations.drain(..) {
            match self.lent_slots.remove(&operation.invocation.id) {
                Some(slot) => self.operations[slot.to_index()] = *operation,
                None => _ = self.named_operations.insert(operation.invocation.id, *operation),
            }
        }
        if let Some(&(time, _)) = self.inputs.front() {
            self.check_suspect_failures(time, &mut outputs.findings);
        }
        while let Some((time, input)) = self.inputs.pop_front_if(|(time, _)| *time < end) {
            self.prefetch_state();
            self.next_number += 1;
            self.handle_input(
                Moment { number: self.next_number - 1, time },
                input,
                faults,
                outputs,
            );
        }
    }

    #[inline]
    fn prefetch_state(&self) {
        let find_slot = |distance| self.inputs.get(distance)?.1.get_slot().map(Slot::to_index);
        if let Some(index) = find_slot(PREFETCH_DISTANCE).filter(|&it| it < self.operations.len()) {
            prefetch_value(&self.operations[index]);
            prefetch_value(&self.pending_ids[index]);
        }
        let invocation = match self.inputs.get(PREFETCH_DISTANCE / 2) {
            Some((_, ClientInput::Invoked { invocation, .. })) => invocation,
            Some((_, ClientInput::Completed(slot, _) | ClientInput::Provisional(slot)))
                if let Some(operation) = self.operations.get(slot.to_index()) =>
            {
                &operation.invocation
            }
            _ => return,
        };
        prefetch_value(&self.reply_windows[self.find_reply_window(invocation)]);
        if invocation.is_ordered() {
            prefetch_value(&self.sessions[invocation.session_index as usize]);
        }
    }

    /// Returns an index into `reply_windows`.
    #[inline]
    fn find_reply_window(&self, invocation: &Invocation) -> usize {
        invocation.session_index as usize * self.process.contacts.len()
            + self.process.to_index(invocation.shard)
    }

    /// Drops the input if an operation names a shard that does not exist. No server can execute it.
    fn route_input(&mut self, time: Timestamp, shard: ShardId, input: ShardInput) {
        if self.process.has_shard(shard) {
            self.outboxes.entry(shard).or_default().push((time, input));
        }
    }

    /// Removes the pending operations that `is_selected`, and returns them in the order of their invocations.
    fn remove_operations(
        &mut self,
        is_selected: impl Fn(RequestId) -> bool,
    ) -> Vec<PendingOperation> {
        let slots = self.pending_ids.iter_mut().zip(&self.operations);
        let mut removed =
            Vec::from_iter(slots.filter_map(|(id, operation)| {
                id.take_if(|id| is_selected(*id)).map(|_| *operation)
            }));
        removed.sort_by_key(|operation| operation.invoked.number);
        self.process.pending_count -= removed.len() as u64;
        removed
    }

    /// Tells the shards that the pending operations time out at `now`, and returns them.
    pub fn abandon_operations(&mut self, now: Timestamp) -> Vec<PendingOperation> {
        let pending = self.remove_operations(|_| true);
        for Invocation { id, shard, .. } in pending.iter().map(|operation| operation.invocation) {
            self.route_input(now, shard, ShardInput::Completed(id, Completion::TimedOut.into()));
        }
        pending
    }

    #[inline]
    fn handle_input(
        &mut self,
        now: Moment,
        input: ClientInput,
        faults: &FaultTimeline,
        outputs: &mut LaneOutputs,
    ) {
        let time = now.time;
        match input {
            ClientInput::Invoked { slot, is_named, invocation } => {
                self.start_operation(now, slot, invocation, is_named, outputs)
            }
            ClientInput::TraversedProvisionally(slot, position) => {
                let summary = CompletionSummary::Replied(position, None);
                self.complete_operation(now, slot, summary, faults, outputs);
            }
            ClientInput::Provisional(slot) => self.accept_provisional(now, slot, faults, outputs),
            ClientInput::Completed(slot, summary) => {
                self.complete_operation(now, slot, summary, faults, outputs);
                let Invocation { is_mutation, shard, .. } =
                    self.operations[slot.to_index()].invocation;
                if let Some(position) =
                    summary.get_position().filter(|_| self.process.has_shard(shard))
                {
                    let contact = self.process.get_contact(shard);
                    contact.saved_lsn = contact.saved_lsn.max(position.lsn);
                    if position.term > contact.acknowledged_term && is_mutation {
                        contact.acknowledged_term = position.term;
                        outputs.events.push((time, LaneEvent::Acknowledged(shard, position.term)));
                    }
                }
            }
            ClientInput::IdsGranted { shard, first, count } => {
                if self.process.has_shard(shard) {
                    self.free_ids.add_range(first, count);
                    self.process.last_grant = time;
                }
            }
            ClientInput::FsyncCompleted(slot, unsaved) => {
                self.complete_fsync(time, slot, &unsaved, faults, outputs)
            }
            ClientInput::IdAssigned(slot, inode) => {
                self.assign_id(time, slot, inode, &mut outputs.findings)
            }
            ClientInput::Resolved(id, session_index, completion) => {
                let session = &mut self.sessions[session_index as usize];
                let summary = CompletionSummary::new(&completion);
                session.fsyncs.add_outcome(id, time, summary, HistoryVersion::Current);
                self.process.unresolved.remove(&id);
                match session.unresolved.remove(&id.sequence) {
                    Some(mutation @ (shard, _)) => {
                        session.add_unresolved_wait(time, mutation, faults);
                        self.route_input(time, shard, ShardInput::Completed(id, completion))
                    }
                    None => outputs.findings.report_unmatched(id),
                }
            }
            // Up to this attempt, a backlog excuses the operation as it does one that is never sent.
            ClientInput::SentLate(slot) => {
                let operation = &mut self.operations[slot.to_index()];
                let contact = self.process.get_contact(operation.invocation.shard);
                operation.ready = operation.ready.max(contact.last_delayed_result);
                operation.first_attempt.add_event(time - operation.invocation.scheduled);
            }
            ClientInput::Stalled(duration) => {
                let event = LaneEvent::Starved(self.process.index);
                outputs.events.extend((duration > MAX_SCHEDULE_DELAY).then_some((time, event)));
            }
            ClientInput::Died(client, session_index) => {
                if let Some(index) = session_index {
                    self.remove_client(time, client, index as usize, faults, outputs);
                }
            }
        }
    }

    fn remove_client(
        &mut self,
        time: Timestamp,
        client: ClientId,
        session_index: usize,
        faults: &FaultTimeline,
        outputs: &mut LaneOutputs,
    ) {
        self.sessions[session_index] = Session::default();
        let window_count = self.process.contacts.len();
        self.reply_windows[session_index * window_count..][..window_count].fill(Default::default());
        let pending = self.remove_operations(|id| id.client == client);
        if let Some(fault_id) = find_fault_blocking_fsync(&pending, time, faults) {
            outputs.events.push((time, LaneEvent::WaiterKilled(fault_id)));
        }
        self.process.unresolved.retain(|id| id.client != client);
        for operation in pending {
            self.process.get_contact(operation.invocation.shard).add_failure(time);
        }
    }

    #[inline]
    fn start_operation(
        &mut self,
        now: Moment,
        slot: Slot,
        invocation: Invocation,
        is_named: bool,
        outputs: &mut LaneOutputs,
    ) {
        let Invocation { id, kind, is_mutation, shard, scheduled, .. } = invocation;
        if slot.to_index() >= self.operations.len() {
            self.operations.resize(slot.to_index() + 1, PendingOperation::new(invocation, now));
            self.pending_ids.resize(slot.to_index() + 1, None);
        }
        let window_index = self.find_reply_window(&invocation);
        let operation = &mut self.operations[slot.to_index()];
        match is_named.then(|| self.named_operations.remove(&id)).flatten() {
            Some(named) => *operation = named,
            None => *operation = PendingOperation::new(invocation, now),
        }
        self.pending_ids[slot.to_index()] = Some(id);
        outputs.counts.invoked += 1;
        self.process.pending_count += 1;
        // In the first version, a mutation is also late if it waited for an id grant.
        if now.time > scheduled + MAX_SCHEDULE_DELAY && !is_mutation {
            outputs.events.push((now.time, LaneEvent::Starved(self.process.index)));
        }
        let session = &mut self.sessions[invocation.session_index as usize];
        if kind == OperationKind::Fsync {
            session.pending_fsyncs.insert(id.sequence);
            return;
        }
        if is_mutation {
            session.order.add_invocation(operation);
        }
        let has_grown = self.reply_windows[window_index].add_invocation(is_mutation);
        self.process.get_contact(shard).max_reply_count += u64::from(has_grown);
    }

    fn assign_id(&mut self, time: Timestamp, slot: Slot, inode: InodeId, findings: &mut Findings) {
        let operation = &mut self.operations[slot.to_index()];
        operation.invocation.other_shard = inode.shard();
        (operation.invocation.lacks_id, operation.ready) = (false, time);
        operation.first_attempt.add_event(time - operation.invocation.scheduled);
        if !self.free_ids.take_id(inode.to_granted()) {
            findings.report_violation(Rule::ReusedId, time, inode.shard(), || {
                let text = format!("is sent with the id {}", describe_inode(inode));
                let message = format!("{operation} {text}, which is not granted or already used");
                (
                    message,
                    vec![operation.explain_invocation(), operation.explain_event(time, &text)],
                )
            });
        }
    }

    fn accept_provisional(
        &mut self,
        now: Moment,
        slot: Slot,
        faults: &FaultTimeline,
        outputs: &mut LaneOutputs,
    ) {
        let operation = &mut self.operations[slot.to_index()];
        let Invocation { id, kind, is_async, is_mutation, shard, .. } = operation.invocation;
        let session = &mut self.sessions[operation.invocation.session_index as usize];
        operation.provisional = Some(now);
        let blocked_until = session.get_blocked_until(operation);
        operation.update_exposure(blocked_until, faults);
        let is_needed = |shard| session.needs_shard(operation, shard);
        outputs.latency.record_result(operation, now.time, blocked_until, is_needed, faults);
        session.order.add_provisional(operation, now);
        session.fsyncs.add_unsaved(id, now, false);
        let is_grant = kind == OperationKind::GrantIds;
        if is_grant
            || kind == OperationKind::Import
            || kind.is_file_lock()
            || !is_async
            || !is_mutation
        {
            let rule = if is_grant { Rule::EarlyGrant } else { Rule::EarlyReply };
            outputs.findings.report_violation(rule, now.time, shard, || {
                let reply = operation.explain_event(now.time, "returns provisionally");
                let message =
                    format!("{operation} must wait until it is saved, but returned provisionally");
                (message, vec![operation.explain_invocation(), reply])
            });
        }
    }

    #[inline]
    fn complete_operation(
        &mut self,
        now: Moment,
        slot: Slot,
        completion: CompletionSummary,
        faults: &FaultTimeline,
        outputs: &mut LaneOutputs,
    ) {
        self.pending_ids[slot.to_index()] = None;
        self.process.pending_count -= 1;
        let window_index = self.find_reply_window(&self.operations[slot.to_index()].invocation);
        let operation = &mut self.operations[slot.to_index()];
        let Invocation { id, kind, is_mutation, shard, other_shard, .. } = operation.invocation;
        let session = &mut self.sessions[operation.invocation.session_index as usize];
        let blocked_until = session.get_blocked_until(operation);
        operation.update_exposure(blocked_until, faults);
        // A mutation that timed out may be sent for ever, so it stays pending.
        if kind != OperationKind::Fsync
            && !(is_mutation && completion == CompletionSummary::TimedOut)
        {
            self.reply_windows[window_index].remove_request();
        }
        session.add_completion(operation, now, completion, &mut outputs.findings);
        if operation.provisional.is_none() && !completion.is_unsent() {
            operation.lacks_result = completion.get_position().is_none();
            let is_needed = |shard| session.needs_shard(operation, shard);
            outputs.latency.record_result(operation, now.time, blocked_until, is_needed, faults);
        }
        if operation.is_faulted && is_mutation {
            self.faulted_mutations.add_mutation(id, now.time);
        }
        let CompletionSummary::Replied(_, errno) = completion else {
            return self.fail_operation(now.time, slot, completion, faults, outputs);
        };
        self.process.get_contact(shard).add_result(operation.invoked.time, now.time);
        let counts = &mut outputs.counts;
        counts.completed += 1;
        counts.cross_shard_renames +=
            u64::from(kind == OperationKind::Rename && shard != other_shard);
        if let Some(errno) = errno {
            *counts.errnos.entry(kind).or_default().entry(errno).or_default() += 1;
        }
    }

    /// The operation in `slot` has ended without a result.
    fn fail_operation(
        &mut self,
        time: Timestamp,
        slot: Slot,
        completion: CompletionSummary,
        faults: &FaultTimeline,
        outputs: &mut LaneOutputs,
    ) {
        let (mut operation, counts) = (self.operations[slot.to_index()], &mut outputs.counts);
        let Invocation { id, shard, version, lacks_id, .. } = operation.invocation;
        counts.failed += 1;
        if completion == CompletionSummary::Evicted {
            self.suspect_failures.retain(|(failure_time, other)| {
                other.invocation.id.client != id.client || time - *failure_time >= MAX_REFUSAL_DELAY
            });
        }
        match completion {
            CompletionSummary::NotSent | CompletionSummary::Refused => counts.refused += 1,
            CompletionSummary::RefusedByShard => {
                counts.refused += 1;
                outputs.events.push((time, LaneEvent::RefusedByShard(operation.into())));
            }
            CompletionSummary::Lost => {
                counts.lost += 1;
                counts.provisional_lost += u64::from(operation.provisional.is_some());
            }
            CompletionSummary::TimedOut => counts.timed_out += 1,
            CompletionSummary::Evicted if version > HistoryVersion::First => {
                outputs.events.push((time, LaneEvent::Evicted(id.client, self.process.index)))
            }
            CompletionSummary::Evicted | CompletionSummary::Replied(..) => {}
        }
        let session = &self.sessions[operation.invocation.session_index as usize];
        let is_unresolved = session.unresolved.contains_key(&id.sequence);
        let contact = self.process.get_contact(shard).clone();
        let is_refused = completion == CompletionSummary::Refused;
        operation.ready = operation.ready.max(session.last_delayed_result);
        if completion.is_unsent() {
            operation.ready = operation
                .ready
                .max(session.last_provisional_timeout)
                .max(contact.last_delayed_result);
            // A client knows a shard once that has answered.
            if contact.saved_lsn > Lsn(0) && time - operation.invoked.time < MAX_REFUSAL_DELAY {
                self.check_refusal(time, &operation, is_refused, faults, &mut outputs.findings);
            }
        }
        if !is_refused {
            self.process.get_contact(shard).add_failure(time);
            self.process.unresolved.extend(is_unresolved.then_some(id));
        }
        // A client refuses an operation at once or behind a backlog that the shard is serving. It gives
        // up at the deadline if it cannot send it.
        let is_shard_serving = is_refused && contact.last_result > operation.invoked.time;
        let min_delay = if is_shard_serving { MAX_SERVICE_TIME } else { MAX_SCHEDULE_DELAY };
        let is_late = time - operation.invoked.time > min_delay;
        if completion == CompletionSummary::TimedOut || completion.is_unsent() && is_late {
            if lacks_id {
                operation.ready = operation.ready.max(self.process.last_grant);
            }
            let is_behind_backlog =
                is_refused && contact.last_delayed_result > operation.invoked.time;
            let build_event =
                if is_behind_backlog { LaneEvent::RefusedLate } else { LaneEvent::Expired };
            outputs.events.push((time, build_event(operation.into())));
        }
    }

    /// `operation` has ended unsent at once, although its shard is known.
    fn check_refusal(
        &mut self,
        time: Timestamp,
        operation: &PendingOperation,
        is_refused: bool,
        faults: &FaultTimeline,
        findings: &mut Findings,
    ) {
        let Invocation { version, is_mutation, session_index, .. } = operation.invocation;
        // Earlier versions may record a refusal as `NotSent` too.
        let may_be_full = is_refused || version < HistoryVersion::Fourth;
        let is_justified = may_be_full && self.process.may_have_backlog(time, faults)
            || !is_refused && self.sessions[session_index as usize].may_fail_dependent(operation);
        if !is_justified && !is_refused && is_mutation {
            self.suspect_failures.push((time, *operation));
        } else if !is_justified {
            report_refusal(time, operation, may_be_full, findings);
        }
    }

    /// Reports the `suspect_failures` that no eviction has followed in time. All inputs before `now` are handled.
    pub fn check_suspect_failures(&mut self, now: Timestamp, findings: &mut Findings) {
        let is_due = |(time, _): &mut (Timestamp, _)| now - *time >= MAX_REFUSAL_DELAY;
        for (time, operation) in self.suspect_failures.extract_if(.., is_due) {
            let may_be_full = operation.invocation.version < HistoryVersion::Fourth;
            report_refusal(time, &operation, may_be_full, findings);
        }
    }

    fn complete_fsync(
        &mut self,
        time: Timestamp,
        slot: Slot,
        unsaved: &[Sequence],
        faults: &FaultTimeline,
        outputs: &mut LaneOutputs,
    ) {
        self.pending_ids[slot.to_index()] = None;
        self.process.pending_count -= 1;
        let fsync = &mut self.operations[slot.to_index()];
        let session = &mut self.sessions[fsync.invocation.session_index as usize];
        let latest_fsync = *session.pending_fsyncs.last().expect("`fsync` is pending");
        for mutation in Vec::from_iter(session.unresolved.values().copied()) {
            session.add_unresolved_wait(time, mutation, faults);
        }
        session.pending_fsyncs.remove(&fsync.invocation.id.sequence);
        session.fsyncs.check_fsync(fsync, time, unsaved, latest_fsync, &mut outputs.findings);
        let blocked_until = session.get_blocked_until(fsync);
        fsync.update_exposure(blocked_until, faults);
        let is_needed = |shard| session.needs_shard(fsync, shard);
        outputs.latency.record_result(fsync, time, blocked_until, is_needed, faults);
        if let Some(start) = faults
            .find_service_start(session.last_settled_shard, fsync.invoked.time)
            .filter(|&start| start <= time)
        {
            outputs.latency.record_fsync_recovery(time - start);
        }
        outputs.counts.completed += 1;
        *outputs.counts.by_kind.entry(OperationKind::Fsync).or_default() += 1;
    }
}
