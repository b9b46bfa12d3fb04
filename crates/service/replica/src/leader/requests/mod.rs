//! Client requests, from admission to the reply.

mod changelog;
mod direct;
mod file_locks;
mod origin;
mod quotas;
mod reads;

use flushline_faults::{CrashPoint, Mutant};
use flushline_namespace::Execution;
use flushline_protocol::{
    ClientId, EntryLabel, Errno, Lock, Operation, Outcome, Refusal, ReplyMode, Request, RequestId,
    Sequence, Success,
};

use self::reads::{run_read, send_read_reply, wait_for_range};
use crate::attempt::Attempt;
use crate::context::{ReplicaContext, get_priority};
use crate::gate::{CrashScope, Dependency, Message, Reply};
use crate::leader::exchanges::Exchanges;
use crate::leader::leases::LeaseManager;
use crate::leader::locks::LockDuration::Instant;
use crate::leader::locks::LockSet;
use crate::leader::quotas::QuotaManager;
use crate::leader::rules::requests::{
    build_reply_lock, fail_for_space, has_conflict, refuse_request,
};
use crate::leader::scheduler::Scheduler;
use crate::leader::scheduler::prediction::Prediction;
use crate::leader::snapshot_reads::SnapshotRead;
use crate::leader::state::ExecutedState;
use crate::leader::state::changelog::EffectSource;
use crate::leader::state::evaluation::{evaluate_attempt, evaluate_call, evaluate_prediction};
use crate::leader::state::sessions::Session;
use crate::leader::unsaved_entries::TimeChanges;
use crate::leader::wait::{Stop, TaskId, TaskResult, Wait};

/// Returns the clients besides its sender to which the result of `request` goes.
pub fn list_owners(request: &Request) -> &[ClientId] {
    match &request.mode {
        ReplyMode::OnBehalfOf(owners) => owners,
        _ => &[],
    }
}

/// Whether the mutation `sequence` of `session` has executed before the snapshot of `read`, and is not lost.
fn is_predecessor_included(session: &Session, sequence: Sequence, read: SnapshotRead) -> bool {
    // No reply has left since the snapshot, so the client has acknowledged no later entry.
    session.is_acknowledged(sequence)
        || session.get_reply(sequence).is_some_and(|record| {
            read.includes_entry(record.position.lsn) && record.outcome != Outcome::Lost
        })
}

/// A shard's role for the requests that clients send to it.
pub struct RequestExecutor<'a> {
    pub context: &'a mut ReplicaContext,
    pub state: &'a mut ExecutedState,
    pub scheduler: &'a mut Scheduler,
    pub exchanges: &'a mut Exchanges,
}

impl RequestExecutor<'_> {
    /// Answers the request from its session or from `snapshot_read` if possible, and otherwise executes it.
    pub fn run_request(
        &mut self,
        task_id: TaskId,
        attempt: &mut Attempt,
        prediction: &mut Option<Box<Prediction>>,
        snapshot_read: Option<SnapshotRead>,
    ) -> TaskResult {
        let Request { id, after, ref call, .. } = *attempt.request;
        if self.state.rollback_detector.find_rollback().is_some() {
            // The clients are alive, and must keep their sessions until the operator has decided.
            for &client in list_owners(&attempt.request).iter().chain([&id.client]) {
                self.state.load_session(self.context, client)?.active_at = self.context.now;
            }
            return refuse_request(self.context, attempt, Refusal::Interrupted);
        }
        if let Some(owner) = self.find_evicted_owner(&attempt.request)? {
            let reason = Refusal::OwnerEvicted(owner);
            self.context.send_when_all_saved(Message::Refusal(attempt.requester(), reason));
            return Ok(());
        }
        let session_count = self.state.sessions.cached_count();
        let session = self.state.load_session(self.context, id.client)?;
        session.active_at = self.context.now;
        // A busy leader leaves that to the next mutation, which loads the reply records anyway.
        if snapshot_read.is_none() || after.is_some() {
            session.acknowledge(
                attempt.request.acknowledged_below,
                attempt.request.selective_acknowledgement.as_deref(),
            );
        }
        if session.is_rejected() {
            let reason = if session.is_fenced { Refusal::Fenced } else { Refusal::Evicted };
            self.context.send_when_all_saved(Message::Refusal(attempt.requester(), reason));
            return Ok(());
        }
        if let Some(read) = snapshot_read
            && after.is_none_or(|sequence| is_predecessor_included(session, sequence, read))
        {
            if read.is_unblocked(&self.scheduler.locks, task_id) {
                let reply =
                    Reply { to: &*attempt, position: read.position(), outcome: &read.outcome() };
                send_read_reply(self.context, reply);
                return Ok(());
            } else if let Some(range) = read.name_range() {
                wait_for_range(self.context, self.scheduler, (task_id, id), range)?;
            }
        }
        let is_mutation = call.operation.is_mutation();
        if is_mutation {
            if let Some(record) = session.get_reply(id.sequence) {
                let reply =
                    Reply { to: attempt, position: record.position, outcome: &record.outcome };
                let (gate, dependency) =
                    (&mut self.context.gate, Dependency::Entry(record.position.lsn));
                // The copies of a request that has waited for its transaction have only renewed its task.
                match prediction {
                    Some(_) => gate.reply_when_saved(dependency, reply),
                    None => gate.reply_once_when_saved(dependency, reply),
                }
                return Ok(());
            } else if session.is_acknowledged(id.sequence) && !Mutant::LateCopyExecutes.is_active()
            {
                return refuse_request(self.context, attempt, Refusal::Acknowledged);
            } else if attempt.request.sent_after.is_none() {
                // The frontier of a deposed leader may be below its successor's release watermark.
                let reason = Refusal::PositionRequired(self.context.node.frontier().lsn);
                let round = self.context.node.request_read_round();
                let refusal = Message::Refusal(attempt.requester(), reason);
                self.context.gate.send_when_confirmed_and_saved(round, Dependency::None, refusal);
                return Ok(());
            } else if session.is_too_old(&attempt.request) {
                let reason = Refusal::Expired(*self.context.node.frontier());
                self.context.send_when_all_saved(Message::Refusal(attempt.requester(), reason));
                return Ok(());
            } else if !session.has_capacity_for(self.context, &attempt.request, session_count)
                && !prediction.as_ref().is_some_and(|it| it.is_proposed())
            {
                return refuse_request(self.context, attempt, Refusal::Overloaded);
            }
        }

        let must_succeed =
            is_mutation && session.lacks_reserve_for(self.context, &attempt.request, session_count);
        let (mut predecessor, mut is_lost) = (None, false);
        if let Some(sequence) = after.filter(|sequence| !session.is_acknowledged(*sequence)) {
            if let Some(record) = session.get_reply(sequence) {
                (predecessor, is_lost) = (Some(record.position), record.outcome == Outcome::Lost);
            } else if let Some(parked) =
                self.scheduler.parked_requests.get(&RequestId { sequence, ..id })
            {
                return Err(Stop::Wait(Wait::Completion(*parked)));
            } else {
                return refuse_request(self.context, attempt, Refusal::PredecessorMissing);
            }
        }

        if is_lost {
            return self.answer_after_loss(task_id, attempt);
        }
        self.run_operation(task_id, attempt, prediction, predecessor, must_succeed)
    }

    /// `predecessor` is the entry of the mutation that the request names in `after`.
    #[inline(always)]
    fn run_operation(
        &mut self,
        task_id: TaskId,
        attempt: &mut Attempt,
        prediction: &mut Option<Box<Prediction>>,
        predecessor: Option<flushline_protocol::LogPosition>,
        must_succeed: bool,
    ) -> TaskResult {
        let Request { id, ref call, .. } = *attempt.request;
        let is_mutation = call.operation.is_mutation();
        let dependency = predecessor.map_or(Dependency::None, |entry| Dependency::Entry(entry.lsn));
        match (&call.operation, predecessor) {
            (Operation::Fsync { .. }, Some(position)) => {
                let reply =
                    Reply { to: attempt, position, outcome: &Outcome::Succeeded(Success::Done) };
                self.context.gate.reply_once_when_saved(dependency, reply);
                Ok(())
            }
            (&Operation::Watch { directory }, _) => {
                run_read(self.context, self.state, self.scheduler, task_id, attempt)?;
                let owner = list_owners(&attempt.request).first().copied();
                self.state.watches.set_owner(directory, id.client, owner);
                Ok(())
            }
            (operation, _)
                if operation.kind().is_direct()
                    && !(is_mutation && attempt.request.mode == ReplyMode::Cancel) =>
            {
                self.run_direct_request(task_id, attempt)
            }
            _ if !is_mutation => {
                run_read(self.context, self.state, self.scheduler, task_id, attempt)
            }
            _ if attempt.request.mode == ReplyMode::Cancel => {
                self.log_mutation(task_id, attempt, Vec::new(), None)
            }
            (Operation::GrantIds { .. }, _) => {
                self.state.prepare_grant(self.context)?;
                self.run_mutation(task_id, attempt, prediction, dependency, must_succeed)
            }
            _ => self.run_mutation(task_id, attempt, prediction, dependency, must_succeed),
        }
    }

    #[inline]
    fn as_lease_manager(&mut self) -> LeaseManager<'_> {
        LeaseManager::new(self.context, self.state, self.scheduler)
    }

    #[inline]
    fn as_quota_manager(&mut self) -> QuotaManager<'_> {
        let Self { context, state, scheduler, exchanges } = self;
        QuotaManager { context, state, scheduler, exchanges }
    }

    #[inline]
    fn find_evicted_owner(&mut self, request: &Request) -> TaskResult<Option<ClientId>> {
        for &owner in list_owners(request) {
            let session = self.state.load_session(self.context, owner)?;
            session.active_at = self.context.now;
            if session.is_rejected() {
                return Ok(Some(owner));
            }
        }
        Ok(None)
    }

    /// Only the client knows whether a request depends on its lost predecessor, so it has to send it
    /// again. A replay that conflicts by itself is lost at once, which saves a flush for each.
    fn answer_after_loss(&mut self, task_id: TaskId, attempt: &Attempt) -> TaskResult {
        let request = &attempt.request;
        if matches!(request.mode, ReplyMode::Replay { .. })
            && let Ok(execution) =
                evaluate_call(self.context, request.id, &request.call, &[])?.execution
            && has_conflict(request, &execution)
        {
            return self.log_mutation(task_id, attempt, Vec::new(), None);
        }
        refuse_request(self.context, attempt, Refusal::PredecessorMissing)
    }

    /// With `must_succeed`, a failure is refused as overloaded: it frees nothing for its reply record.
    fn run_mutation(
        &mut self,
        task_id: TaskId,
        attempt: &mut Attempt,
        prediction: &mut Option<Box<Prediction>>,
        predecessor: Dependency,
        must_succeed: bool,
    ) -> TaskResult {
        let request = &attempt.request;
        let evaluation = match prediction {
            None => evaluate_attempt(self.context, &self.scheduler.locks, task_id, request)?,
            Some(prediction) if prediction.is_refused => return self.log_refusal(task_id, attempt),
            Some(prediction) if prediction.is_awaiting_message() => {
                return Err(Stop::Wait(Wait::Message));
            }
            Some(prediction) => evaluate_prediction(self.context, request, prediction.facts())?,
        };
        if must_succeed && evaluation.execution.as_ref().is_ok_and(|it| it.result.is_err()) {
            return refuse_request(self.context, attempt, Refusal::Overloaded);
        }
        let is_local = evaluation.is_local(self.context.config.shard);
        let is_lost =
            evaluation.execution.as_ref().is_ok_and(|execution| has_conflict(request, execution));
        if !is_local && !is_lost {
            attempt.request.age_ms = task_id.compute_age_ms(self.context.now);
            return self.start_transaction(
                task_id,
                attempt,
                prediction.get_or_insert_default(),
                evaluation,
                predecessor,
            );
        }
        self.log_mutation(
            task_id,
            attempt,
            evaluation.locks,
            evaluation.execution.ok().filter(|_| !is_lost),
        )
    }

    /// Like a cancellation, this takes the reply lock, so it precedes every transaction that this shard has not prepared.
    fn log_refusal(&mut self, task_id: TaskId, attempt: &Attempt) -> TaskResult {
        let (id, locks) = (attempt.request.id, [build_reply_lock(&attempt.request)]);
        let locks =
            LockSet::new(if Mutant::RefusalIgnoresPrepare.is_active() { &[] } else { &locks });
        self.scheduler.acquire_locks(self.context, task_id, id, locks, Instant)?;
        let mut draft = self.state.draft_entry(self.context, &[])?;
        self.state.sessions.record_reply(
            self.context,
            &mut draft,
            id,
            Outcome::Refused,
            &mut Vec::new(),
        );
        let position = self.state.append_entry(self.context, &EntryLabel::Lost(id), draft);
        let reply = Reply { to: attempt, position: *position, outcome: &Outcome::Refused };
        self.context.gate.reply_when_saved(
            Dependency::from(position).drop_if_active(Mutant::EarlySyncReply),
            reply,
        );
        Ok(())
    }

    /// Appends a single-shard mutation with its reply record. Without `execution` it is lost.
    fn log_mutation(
        &mut self,
        task_id: TaskId,
        attempt: &Attempt,
        mut locks: Vec<Lock>,
        mut execution: Option<Execution>,
    ) -> TaskResult {
        let id = attempt.request.id;
        let table = &self.scheduler.locks;
        if table.object_count() > 0 {
            let lock = build_reply_lock(&attempt.request);
            // A waiter takes a queue position for each of its locks.
            if !locks.is_empty() || table.has_conflicting_holder(&lock.object, lock.mode) {
                locks.push(lock);
            }
        }
        self.scheduler.acquire_locks(self.context, task_id, id, LockSet::new(&locks), Instant)?;
        let is_out_of_space = self.context.lacks_space(&attempt.request.call.operation)
            && !self.as_lease_manager().is_leased_open(&attempt.request)
            && fail_for_space(&attempt.request, &mut execution);
        self.as_quota_manager().admit_execution(task_id, &attempt.request, &mut execution)?;
        let effects = execution.as_ref().map_or(&[][..], |execution| &execution.effects);
        self.as_lease_manager().recall_for_effects(task_id, Some(&attempt.request), effects)?;
        let provisional = match (&attempt.request.mode, &execution) {
            // No read waits for a mutation without effects, although its replay could have some.
            (ReplyMode::Provisional { .. }, Some(execution))
                if !effects.is_empty()
                    && self.as_quota_manager().is_admission_independent(id.client, effects)? =>
            {
                execution.to_provisional(&attempt.request.call.operation)
            }
            _ => None,
        };
        let (label, outcome, effects) = match execution {
            Some(Execution { result, effects }) => {
                (EntryLabel::Executed(id), result.into(), effects)
            }
            None => (EntryLabel::Lost(id), Outcome::Lost, Vec::new()),
        };
        let priority = get_priority(&attempt.request.call.operation);
        let source = EffectSource::Call(&attempt.request);
        let (store, operation) = (self.context.node.store_mut(), &attempt.request.call.operation);
        // After a provisional reply, which a replay has had too, all reads of that client must follow the entry.
        let mut replaced_lsn = TimeChanges::find_replaced_lsn(store, operation, &effects)
            .filter(|_| !matches!(attempt.request.mode, ReplyMode::Replay { .. }));
        let mut draft = self.state.draft_entry_for(self.context, &effects, priority, source)?;
        if is_out_of_space {
            draft.mark_out_of_space(self.context);
        } else if matches!(outcome, Outcome::Failed(Errno::EDQUOT)) {
            draft.mark_over_quota(self.context);
        }
        let is_grant = matches!(outcome, Outcome::Succeeded(Success::Granted { .. }));
        let mut buffer = std::mem::take(&mut self.state.outcome_buffer);
        let outcome =
            self.state.sessions.record_reply(self.context, &mut draft, id, outcome, &mut buffer);
        if let Some(success) = provisional
            && !is_grant
            && let Some(proof) = self.state.unsaved_entries.prove_independence(
                self.context.node.store(),
                id.client,
                &locks,
            )
        {
            (draft.replaying_client, replaced_lsn) = (Some(id.client), None);
            self.context.gate.send_provisional(proof, attempt, draft.position, success);
        }
        let position = self.state.append_entry(self.context, &label, draft);
        if let Some(replaced_lsn) = replaced_lsn {
            self.state.unsaved_entries.time_changes.record_change(position.lsn, replaced_lsn);
        }
        let scope = CrashScope::default();
        let mutant = if is_grant { Mutant::EarlyIdGrant } else { Mutant::EarlySyncReply };
        let mut dependency = Dependency::from(position).drop_if_active(mutant);
        if matches!(attempt.request.mode, ReplyMode::Leased(_)) {
            dependency =
                dependency.max(self.as_lease_manager().grant_for_change(attempt, &effects));
        }
        if is_grant {
            self.context.reach_crash_point(position.into(), CrashPoint::GrantSaved, scope);
        }
        self.context.gate.reply_when_saved(
            dependency,
            Reply { to: attempt, position: *position, outcome: &outcome },
        );
        self.state.outcome_buffer = buffer;
        if is_grant {
            self.context.reach_crash_point(Dependency::None, CrashPoint::GrantExecuted, scope);
            self.state.rollback_detector.last_grant = Some(position.lsn);
            self.state.rollback_detector.report_last_grant(self.context, self.exchanges);
        }
        Ok(())
    }
}
