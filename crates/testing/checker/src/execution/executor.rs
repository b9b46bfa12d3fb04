//! Re-executes the log of one shard.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use flushline_history::{Completion, EntryLabel};
use flushline_protocol::{
    Call, ClientId, InodeId, LogPosition, Lsn, Operation, OperationKind, RequestId, Timestamp,
    TransactionId,
};
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::accesses::{Access, AccessTable};
use super::join::OpenPrepare;
use super::notices::NoticeAudit;
use super::own_writes::OwnWriteAudit;
use super::reads::{LowerBound, Reads};
use super::results::{Mismatch, check_mutation, check_result};
use crate::audit::{Entry, ProvisionalSend};
use crate::model::{Effect, Footprint, Object, ShardState, evaluate_call};
use crate::request::{ProvisionalResult, Request};
use crate::rule::Findings;
use crate::spill::SpillTimer;
use crate::{Actor, Rule, Step};

/// How many executed mutations stay available to explanations.
const RECENT_EXECUTION_COUNT: usize = 1024;
/// How many earlier writes of the objects that it read explain a wrong result.
const EXPLAINED_WRITE_COUNT: usize = 2;

/// The latest invocation among the operations that precede some point of the witness order. Nothing
/// after that point can take effect earlier.
pub(super) type LatestInvocation = (Timestamp, RequestId);

struct Execution {
    entry: Entry,
    request: Box<Request>,
    writes: SmallVec<[Object; 3]>,
}

pub(crate) struct Executor {
    pub state: ShardState,
    pub findings: Findings,
    pub checked_counts: BTreeMap<OperationKind, u64>,
    pub cross_shard_count: u64,
    /// The last entry that changed a record.
    pub last_change: Lsn,
    pub is_stopped: bool,
    /// Whether the disk traces allow the shard to be low on space.
    pub may_be_full: bool,
    /// The entries that claim to fail their operation for lack of space.
    pub out_of_space_entries: FxHashSet<LogPosition>,
    clock_uncertainty: Duration,
    pub(super) executed: LogPosition,
    /// Entries up to here may execute.
    pub(super) limit: Lsn,
    /// The committed entries after `executed`.
    pub(super) entries: VecDeque<Entry>,
    /// Mutations with this origin shard that were invoked and have not executed.
    pub(super) mutations: FxHashMap<RequestId, Box<Request>>,
    reads: Reads,
    provisional_sends: BTreeMap<LogPosition, ProvisionalSend>,
    pub(super) prepares: FxHashMap<TransactionId, OpenPrepare>,
    pub(super) accesses: AccessTable,
    pub notices: NoticeAudit,
    own_writes: OwnWriteAudit,
    evicted_clients: FxHashSet<ClientId>,
    /// Up to `executed`. Reads at one position are unordered, so this leaves them out.
    pub(super) latest_entry_invocation: LatestInvocation,
    latest_read_invocation: LatestInvocation,
    recent_executions: VecDeque<Execution>,
    scratch_footprint: Footprint,
    spill_timer: SpillTimer,
}

impl Executor {
    pub fn new(state: ShardState, clock_uncertainty: Duration) -> Self {
        let spill = state.get_spill_context().clone();
        Self {
            state,
            findings: Findings::default(),
            checked_counts: BTreeMap::new(),
            cross_shard_count: 0,
            last_change: Lsn(0),
            is_stopped: false,
            may_be_full: false,
            out_of_space_entries: FxHashSet::default(),
            clock_uncertainty,
            executed: LogPosition::default(),
            limit: Lsn(0),
            entries: VecDeque::new(),
            mutations: FxHashMap::default(),
            reads: Reads::new(clock_uncertainty),
            provisional_sends: BTreeMap::new(),
            prepares: FxHashMap::default(),
            accesses: AccessTable::default(),
            notices: NoticeAudit::new(spill.clone(), clock_uncertainty),
            own_writes: OwnWriteAudit::default(),
            evicted_clients: FxHashSet::default(),
            latest_entry_invocation: LatestInvocation::default(),
            latest_read_invocation: LatestInvocation::default(),
            recent_executions: VecDeque::new(),
            scratch_footprint: Footprint::default(),
            spill_timer: SpillTimer::new(spill),
        }
    }

    pub fn add_entry(&mut self, entry: Entry) {
        self.entries.push_back(entry);
    }

    /// `entry` was applied by a replica that was leading.
    pub fn add_read_bound(&mut self, entry: &Entry) {
        let &Entry { position, replica: leader, time, .. } = entry;
        self.reads.add_bound(LowerBound { position, leader, time });
    }

    pub fn add_provisional_send(&mut self, position: LogPosition, send: ProvisionalSend) {
        self.provisional_sends.entry(position).or_insert(send);
    }

    pub fn add_invocation(&mut self, request: Box<Request>) {
        if request.call.operation.is_mutation() {
            self.mutations.insert(request.id, request);
        } else {
            self.notices.add_invocation(&request);
            self.reads.invoke_read(request);
        }
    }

    pub fn add_provisional_result(&mut self, id: RequestId, result: Box<ProvisionalResult>) {
        if let Some(request) = self.mutations.get_mut(&id) {
            self.own_writes.add_provisional(result.time, id);
            request.provisional = Some(result);
        }
    }

    pub fn add_completion(&mut self, time: Timestamp, id: RequestId, completion: Completion) {
        if let Some((mut request, bound)) = self.reads.take_pending(id) {
            request.completion = Some((time, completion));
            self.notices.add_completion(&request, bound.position.lsn);
            self.queue_read(request, bound);
        } else if completion == Completion::NotSent || self.is_stopped {
            self.mutations.remove(&id);
        } else if let Some(request) = self.mutations.get_mut(&id) {
            if completion == Completion::Lost {
                *self.checked_counts.entry(request.call.operation.kind()).or_default() += 1;
            }
            request.completion = Some((time, completion));
            if request.get_acknowledgement().is_none() {
                self.own_writes.remove_provisional(request, &[]);
            }
        }
    }

    pub fn assign_id(&mut self, id: RequestId, inode: InodeId) {
        let request = self.mutations.get_mut(&id);
        if let Some(placeholder) = request.and_then(|request| request.call.operation.new_id_mut()) {
            *placeholder = inode;
        }
    }

    pub fn find_request(&self, id: RequestId) -> Option<&Request> {
        self.mutations.get(&id).map(Box::as_ref).or_else(|| self.reads.find_pending(id))
    }

    /// Whether the state includes every committed entry and every committed transaction.
    pub fn is_drained(&self) -> bool {
        self.entries.is_empty()
            && !self.is_stopped
            && !self.prepares.values().any(OpenPrepare::is_committed)
    }

    fn queue_read(&mut self, request: Box<Request>, bound: LowerBound) {
        let Some((time, position)) = request.get_acknowledgement() else { return };
        // An fsync observes nothing, and the send-time audit covers its position.
        if self.is_stopped || request.call.operation.kind() == OperationKind::Fsync {
            return;
        }
        if position.lsn >= bound.position.lsn {
            self.reads.queue_completed(position.lsn, request);
        } else {
            self.findings.report_violation(Rule::StaleRead, time, self.state.shard, || {
                let mut evidence = request.explain_exchange();
                let text = format!("has saved {} as the leader", bound.position);
                evidence.push(Step::new(bound.time, Actor::Server(bound.leader), text));
                let message = format!(
                    "{} read the state at {position}, although {} was saved before it was invoked",
                    request.describe_call(),
                    bound.position
                );
                (message, evidence)
            });
        }
    }

    /// `now` is the time of the latest record, or `None` after the last one.
    pub fn update_limit(&mut self, now: Option<Timestamp>) {
        self.limit = now.map_or(Lsn(u64::MAX), |now| self.reads.find_lowest_position(now));
    }

    /// Executes until an entry is beyond `end`, or has to wait for records or another shard.
    pub(super) fn execute_entries(&mut self, end: Lsn) {
        let mut footprint = std::mem::take(&mut self.scratch_footprint);
        while !self.is_stopped {
            for request in self.reads.take_completed(self.executed.lsn).unwrap_or_default() {
                self.check_read(request, &mut footprint);
            }
            let Some(entry) = self.take_ready_entry(end) else { break };
            match entry.label {
                EntryLabel::Executed(id) => self.execute_mutation(entry, id, &mut footprint),
                EntryLabel::Prepared { transaction, .. } => self.open_prepare(entry, transaction),
                EntryLabel::Resolved { transaction, is_executed } => {
                    self.resolve_prepare(entry, transaction, is_executed);
                }
                EntryLabel::Evicted(client) => drop(self.evicted_clients.insert(client)),
                EntryLabel::HandleReclaimed { inode, client, handle: sequence } => {
                    self.reclaim_handle(
                        entry,
                        inode,
                        RequestId { client, sequence },
                        &mut footprint,
                    );
                }
                EntryLabel::Internal
                | EntryLabel::Released(_)
                | EntryLabel::Lost(_)
                | EntryLabel::Decided { .. } => {}
            }
        }
        self.scratch_footprint = footprint;
        self.is_stopped |= self.state.get_spill_context().has_error();
        if !self.is_stopped {
            self.notices.check_observations(self.executed.lsn, &mut self.findings);
        }
    }

    fn take_ready_entry(&mut self, end: Lsn) -> Option<Entry> {
        let is_ready = match self.peek_entry().filter(|entry| entry.position.lsn <= end)?.label {
            EntryLabel::Executed(id) => !self.awaits_outcome(id),
            EntryLabel::Decided { is_executed, .. } => !is_executed,
            EntryLabel::Resolved { transaction, is_executed: true } => {
                self.prepares.get(&transaction).is_none_or(OpenPrepare::is_committed)
            }
            _ => true,
        };
        if is_ready { self.take_entry() } else { None }
    }

    pub(super) fn peek_entry(&self) -> Option<&Entry> {
        self.entries.front().filter(|entry| entry.position.lsn <= self.limit && !self.is_stopped)
    }

    pub(super) fn take_entry(&mut self) -> Option<Entry> {
        self.order_after(self.latest_read_invocation);
        self.entries.pop_front().inspect(|entry| self.executed = entry.position)
    }

    pub(super) fn awaits_outcome(&self, id: RequestId) -> bool {
        self.mutations.get(&id).is_some_and(|request| request.completion.is_none())
    }

    pub(super) fn order_after(&mut self, invocation: LatestInvocation) {
        self.latest_entry_invocation = self.latest_entry_invocation.max(invocation);
    }

    fn check_read(&mut self, request: Box<Request>, footprint: &mut Footprint) {
        let Some((time, position)) = request.get_acknowledgement() else { return };
        if position != self.executed {
            return self.report_unsaved_position(Rule::UnsavedPosition, &request);
        }
        if let Err(mismatch) = check_result(&[self], &request, false, footprint) {
            self.report_mismatch(mismatch);
        }
        self.check_real_time(&request);
        self.latest_read_invocation =
            self.latest_read_invocation.max((request.invoked, request.id));
        if !self.prepares.is_empty() {
            let access = Access { lsn: position.lsn, request: request.id, time };
            self.accesses.record_reads(access, footprint);
        }
        self.own_writes.add_read(request, &footprint.reads);
    }

    /// The last check of an operation with a result.
    pub(super) fn check_real_time(&mut self, request: &Request) {
        let Some((completed, _)) = request.get_acknowledgement() else { return };
        *self.checked_counts.entry(request.call.operation.kind()).or_default() += 1;
        let (invoked, predecessor) = self.latest_entry_invocation;
        if completed + self.clock_uncertainty < invoked {
            self.findings.report_violation(Rule::RealTimeOrder, invoked, self.state.shard, || {
                let mut evidence = request.explain_exchange();
                let text = format!("invokes {predecessor}");
                evidence.push(Step::new(invoked, Actor::Client(predecessor.client), text));
                let message = format!(
                    "{} completed before {predecessor} was invoked, but the logs order it later",
                    request.describe_call()
                );
                (message, evidence)
            });
        }
    }

    fn execute_mutation(&mut self, entry: Entry, id: RequestId, footprint: &mut Footprint) {
        if let Err(mismatch) = check_mutation(&[self], &entry, id, footprint) {
            self.is_stopped = true;
            return self.report_mismatch(mismatch);
        }
        let request = self.mutations.remove(&id).expect("check_mutation found the request");
        if self.evicted_clients.contains(&id.client) {
            let message =
                format!("{} executed after its client's eviction", request.describe_call());
            let evidence = vec![request.explain_invocation(), entry.to_step()];
            self.report_mismatch(Mismatch { rule: Rule::UnexpectedExecution, message, evidence });
        }
        self.check_real_time(&request);
        self.order_after((request.invoked, id));
        self.apply_footprint(entry, request, footprint);
    }

    /// A reclaim is the close that the evicted client did not send.
    fn reclaim_handle(
        &mut self,
        entry: Entry,
        inode: InodeId,
        id: RequestId,
        footprint: &mut Footprint,
    ) {
        let operation = Operation::Close { inode, handle: id.sequence };
        let call = Call { caller: Default::default(), time: Default::default(), operation };
        let request = Request {
            version: Default::default(),
            id,
            call,
            invoked: entry.time,
            provisional: None,
            completion: None,
        };
        let result = evaluate_call(&[&self.state], &request, footprint);
        if !matches!(result, Ok(Ok(_))) || !self.evicted_clients.contains(&id.client) {
            let message = format!("handle {id} was reclaimed, but no evicted client held it");
            let evidence = vec![entry.to_step()];
            self.is_stopped = true;
            return self.report_mismatch(Mismatch { rule: Rule::LinkCount, message, evidence });
        }
        self.apply_footprint(entry, Box::new(request), footprint);
    }

    /// Applies this shard's part of a mutation, and drains the effects of `footprint`.
    pub(super) fn apply_footprint(
        &mut self,
        entry: Entry,
        request: Box<Request>,
        footprint: &mut Footprint,
    ) {
        let access = Access { lsn: entry.position.lsn, request: request.id, time: entry.time };
        self.out_of_space_entries.remove(&entry.position);
        let is_saved_decision = matches!(entry.label, EntryLabel::Resolved { .. });
        let dependency = (!is_saved_decision).then(|| self.check_dependency(&request, footprint));
        let writes: SmallVec<_> = footprint.list_writes().collect();
        self.accesses.record_writes(access, dependency, &writes);
        if !self.prepares.is_empty() {
            self.accesses.record_reads(access, footprint);
        }
        if let Some(mismatch) = self.own_writes.remove_provisional(&request, &writes) {
            self.report_mismatch(mismatch);
        }
        if !writes.is_empty() {
            self.last_change = access.lsn;
        }
        for effect in footprint.effects.drain(..) {
            if let Effect::SetEntry { parent, name, child } = &effect {
                self.notices.add_change(entry.position, request.invoked, *parent, name, *child);
            }
            self.state.apply_effect(effect);
        }
        if self.spill_timer.poll_deadline(entry.time) {
            self.state.spill_records();
            self.notices.spill_changes();
        }
        if self.recent_executions.len() == RECENT_EXECUTION_COUNT {
            self.recent_executions.pop_front();
        }
        self.recent_executions.push_back(Execution { entry, request, writes });
        if self.accesses.needs_pruning() {
            let prepares = self.prepares.values().map(OpenPrepare::get_lsn);
            let frontiers = self.provisional_sends.values().take(1).map(|send| send.frontier);
            self.accesses.prune_before(prepares.chain(frontiers).fold(access.lsn, Ord::min));
        }
    }

    /// Judges the provisional reply of the entry being executed, if one was sent. Returns the last
    /// write of another client on which the entry depends.
    fn check_dependency(&mut self, request: &Request, footprint: &Footprint) -> Access {
        let send = self.provisional_sends.remove(&self.executed);
        while self
            .provisional_sends
            .first_key_value()
            .is_some_and(|(&lost, _)| lost < self.executed)
        {
            self.provisional_sends.pop_first();
        }
        let Some((source, object)) = self.accesses.find_dependency(request.id.client, footprint)
        else {
            return Access::default();
        };
        if let Some(ProvisionalSend { time, replica, frontier }) = send
            && source.lsn > frontier
        {
            let Access { lsn, request: other, .. } = source;
            let own = self.accesses.find_last_writer(object).filter(|&writer| writer != other);
            let path = own.map_or(object.to_string(), |own| format!("{object} and {own}"));
            let message = format!(
                "{replica} replied provisionally to {}, which depends through {path} on {other} at \
                 LSN {lsn}, while a quorum had flushed the log only to LSN {frontier}",
                request.describe_call()
            );
            let text = format!("the provisional reply to {}; saved to LSN {frontier}", request.id);
            let reply = Step::new(time, Actor::Server(replica), text);
            let mut evidence = self.explain_execution(other);
            evidence.extend(own.into_iter().flat_map(|own| self.explain_execution(own)));
            evidence.push(request.explain_invocation());
            evidence.push(reply.with_peer(Actor::Client(request.id.client)));
            self.report_mismatch(Mismatch { rule: Rule::EarlyProvisionalReply, message, evidence });
        }
        source
    }

    pub(super) fn report_mismatch(&mut self, mismatch: Mismatch) {
        if self.state.get_spill_context().has_error() {
            return;
        }
        let (rule, time, shard) = (mismatch.rule, mismatch.get_time(), self.state.shard);
        self.findings.report_violation(rule, time, shard, || (mismatch.message, mismatch.evidence));
    }

    fn report_unsaved_position(&mut self, rule: Rule, request: &Request) {
        let Some((time, position)) = request.get_acknowledgement() else { return };
        self.findings.report_violation(rule, time, self.state.shard, || {
            let message = format!(
                "{} was acknowledged at {position}, but the committed log lacks that entry",
                request.describe_call()
            );
            (message, request.explain_exchange())
        });
    }

    /// Reports the acknowledged operations that the whole log did not account for.
    pub fn check_remainder(&mut self) {
        let mut mutations: Vec<_> = self.mutations.drain().map(|(_, request)| request).collect();
        mutations.sort_by_key(|request| request.get_acknowledgement());
        for request in mutations {
            self.report_unsaved_position(Rule::MissingOperation, &request);
        }
        while let Some(reads) = self.reads.take_completed(Lsn(u64::MAX)) {
            for request in reads {
                self.report_unsaved_position(Rule::UnsavedPosition, &request);
            }
        }
        self.notices.check_observations(Lsn(u64::MAX), &mut self.findings);
    }

    /// Ends re-execution, and discards what was queued for it.
    pub(super) fn stop_execution(&mut self) {
        self.is_stopped = true;
        self.entries.clear();
        self.provisional_sends.clear();
        self.mutations.retain(|_, request| request.completion.is_none());
        self.notices =
            NoticeAudit::new(self.state.get_spill_context().clone(), self.clock_uncertainty);
        self.own_writes = OwnWriteAudit::default();
        while self.reads.take_completed(Lsn(u64::MAX)).is_some() {}
    }

    pub(super) fn explain_execution(&self, id: RequestId) -> Vec<Step> {
        self.explain_recent_executions(1, |execution| execution.request.id == id)
    }

    pub(crate) fn explain_writers(&self, objects: &[Object]) -> Vec<Step> {
        self.explain_recent_executions(EXPLAINED_WRITE_COUNT, |execution| {
            execution.writes.iter().any(|object| objects.contains(object))
        })
    }

    fn explain_recent_executions(
        &self,
        count: usize,
        is_match: impl Fn(&&Execution) -> bool,
    ) -> Vec<Step> {
        let executions = self.recent_executions.iter().rev().filter(is_match).take(count);
        executions
            .flat_map(|execution| {
                [execution.request.explain_invocation(), execution.entry.to_step()]
            })
            .collect()
    }
}
