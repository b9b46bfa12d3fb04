//! The three steps of a transaction that write to the log: prepare, decide and resolve.
//!
//! Invariants:
//! - No shard is added to a proposal after its first prepare, so a transaction has one deciding shard.
//! - That shard decides a transaction id once. It answers later votes from the stored decision, or
//!   as retired.
//! - An operation executes only on values that are locked on their shard, or read in the same step.

use std::ops::ControlFlow;

use bytes::Bytes;
use flushline_consensus::ProposalPriority;
use flushline_faults::CrashPoint::{
    TransactionApplyExecuted, TransactionApplySaved, TransactionDecisionExecuted,
    TransactionDecisionSaved, TransactionDecisionSent, TransactionPrepareExecuted,
    TransactionPrepareSaved, TransactionVoteSent,
};
use flushline_faults::{Limit, LimitName, Mutant};
use flushline_namespace::Execution;
use flushline_namespace::key::{Key, Table};
use flushline_protocol::{
    Decision, EntryLabel, Errno, Fact, Object, Outcome, Prepare, Proposal, RequestId, ServerEvent,
    ShardId, TransactionId, TransactionMessage,
};

use super::answers::resume_request;
use super::records::Transactions;
use super::wounds::{begins_delayed_time_change, prioritize_time_change};
use crate::context::{ReplicaContext, get_priority};
use crate::gate::Dependency;
use crate::leader::exchanges::{Exchange, Exchanges};
use crate::leader::leases::LeaseManager;
use crate::leader::locks::LockDuration::{Instant, UntilResolved, UntilResolvedWithPriority};
use crate::leader::locks::{is_covered, merge_lock};
use crate::leader::quotas::{QuotaManager, update_reservations};
use crate::leader::rules::prepare_size::is_vote_oversized;
use crate::leader::rules::proposals::{ProposalKey, get_transaction_id, list_local_locks};
use crate::leader::rules::requests::{
    build_reply_lock, fail_for_space, has_conflict, is_for_other_term,
};
use crate::leader::rules::route::{
    find_deciding_shard, list_later_shards, list_next_shards, list_participants,
};
use crate::leader::rules::striped_calls::{DELAYED_AGE_MS, changes_all_stripes};
use crate::leader::scheduler::Scheduler;
use crate::leader::scheduler::tasks::{AvailabilityChecks, Task};
use crate::leader::state::ExecutedState;
use crate::leader::state::changelog::EffectSource;
use crate::leader::state::evaluation::evaluate_call;
use crate::leader::state::sessions::Session;
use crate::leader::wait::{Stop, TaskId, TaskResult, Wait};

/// A shard that is low on space starts no transaction while it has this many prepares with the same
/// deciding shard. They and their decisions take space even if the call fails.
const MAX_PREPARES_ON_FULL_SHARD: usize = 64;

/// Nor does it start one while those prepares exceed their deciding shard's share of this fraction of
/// the reserve. A prepare stores each inode that its call reads, with up to 16 KiB of extended attributes.
const PREPARE_RESERVE_DIVISOR: u64 = 8;
/// This many prepares are allowed at any size, so that every call can make progress.
const MIN_PREPARES_ON_FULL_SHARD: usize = 2;

/// A younger call may use only half of each of those limits, so that it cannot starve the waiting ones.
const MIN_PRIORITY_AGE_MS: u64 = 100;

fn is_origin(context: &ReplicaContext, proposal: &Proposal) -> bool {
    proposal.request.call.operation.origin_shard() == context.config.shard
}

/// The fact with which `shard` votes to abort the transaction of `request`.
fn build_abort_fact(shard: ShardId, request: RequestId) -> Fact {
    Fact { object: Object::Reply(shard, request), value: Some(Bytes::new()) }
}

/// Loads the session on the origin. The cache may have dropped it, and with it the acknowledgement of
/// the request, which frees a reply slot.
fn load_requester<'a>(
    context: &mut ReplicaContext,
    state: &'a mut ExecutedState,
    proposal: &Proposal,
) -> TaskResult<&'a mut Session> {
    let session = state.load_session(context, proposal.request.id.client)?;
    session.acknowledge(proposal.request.acknowledged_below, None);
    Ok(session)
}

/// A shard's role in the transactions that lock its objects.
pub struct Participant<'a> {
    pub context: &'a mut ReplicaContext,
    pub state: &'a mut ExecutedState,
    pub scheduler: &'a mut Scheduler,
    pub exchanges: &'a mut Exchanges,
    pub transactions: &'a mut Transactions,
}

impl Participant<'_> {
    pub fn run_participant(
        &mut self,
        task_id: TaskId,
        proposal: &Proposal,
        checks: &mut AvailabilityChecks,
    ) -> TaskResult {
        let shard = self.context.config.shard;
        let is_last = find_deciding_shard(proposal) == shard;
        let id = get_transaction_id(proposal);
        let request = &proposal.request;
        let is_settled = is_origin(self.context, proposal)
            && (is_for_other_term(self.context, request)
                || load_requester(self.context, self.state, proposal)?.is_settled(request));
        match id {
            Some(id) if is_last => self.decide_transaction(task_id, id, proposal, is_settled),
            None if is_settled => {
                resume_request(self.scheduler, self.exchanges, request.id);
                Ok(())
            }
            None if self.lacks_prepare_space(task_id, proposal) => Err(Stop::Wait(Wait::Tick)),
            None if proposal.route.first_shard.is_some() => {
                self.prepare_target(task_id, proposal, checks)
            }
            _ => {
                // The state may have changed since the prediction. Correcting the lock set here
                // saves an abort, unless the correction concerns an earlier or a new shard.
                let later_shards = list_later_shards(proposal);
                let (call, facts) = (&request.call, &proposal.facts);
                let locks = evaluate_call(self.context, request.id, call, facts)?.locks;
                // Of concurrent mkdirs of one name, only the first needs to visit all stripes.
                if id.is_none()
                    && is_origin(self.context, proposal)
                    && changes_all_stripes(&proposal.locks)
                    && locks.iter().all(|lock| lock.object.shard() == shard)
                {
                    resume_request(self.scheduler, self.exchanges, request.id);
                    return Ok(());
                }
                // `proposal` stays as it arrived, so a task that waits accumulates no obsolete locks.
                let mut vote = proposal.clone();
                for lock in locks {
                    if lock.object.shard() == shard || later_shards.contains(&lock.object.shard()) {
                        merge_lock(&mut vote.locks, lock);
                    }
                }
                self.prepare_transaction(task_id, proposal, vote, checks, is_settled)
            }
        }
    }

    pub(super) fn as_lease_manager(&mut self) -> LeaseManager<'_> {
        LeaseManager::new(self.context, self.state, self.scheduler)
    }

    #[inline]
    fn as_quota_manager(&mut self) -> QuotaManager<'_> {
        let Self { context, state, scheduler, exchanges, .. } = self;
        QuotaManager { context, state, scheduler, exchanges }
    }

    fn wait_for_peer_checks(&self, proposal: &Proposal) -> TaskResult {
        self.wait_for_checks_of(proposal.locks.iter().map(|lock| lock.object.shard()))
    }

    pub(super) fn wait_for_checks_of(
        &self,
        mut peers: impl Iterator<Item = ShardId>,
    ) -> TaskResult {
        let detector = &self.state.rollback_detector;
        let is_checked =
            peers.all(|peer| detector.is_checked(peer)) && detector.find_rollback().is_none();
        if is_checked { Ok(()) } else { Err(Stop::Wait(Wait::PeerCheck)) }
    }

    fn lacks_prepare_space(&self, task_id: TaskId, proposal: &Proposal) -> bool {
        if !self.context.node.is_low_on_space() {
            return false;
        }
        let is_young = task_id.compute_age_ms(self.context.now) < MIN_PRIORITY_AGE_MS;
        let divisor = if is_young { 2 } else { 1 };
        let peer_count = u64::from(self.context.config.shard_count - 1).max(1);
        let max_bytes =
            self.context.node.store().reserved_bytes() / PREPARE_RESERVE_DIVISOR / peer_count;
        let deciding_shard = find_deciding_shard(proposal);
        let (prepare_count, prepare_bytes) = (self.transactions.prepared.values())
            .filter(|other| find_deciding_shard(&other.proposal) == deciding_shard)
            .take(MAX_PREPARES_ON_FULL_SHARD)
            .fold((0, 0), |(count, bytes), other| (count + 1, bytes + other.record_bytes));
        prepare_count >= MAX_PREPARES_ON_FULL_SHARD / divisor
            || prepare_count >= MIN_PREPARES_ON_FULL_SHARD / divisor
                && prepare_bytes >= max_bytes as usize / divisor
                && !Mutant::PreparesExhaustReserve.is_active()
    }

    /// `vote` is `proposal` with the corrected lock set.
    pub(super) fn prepare_transaction(
        &mut self,
        task_id: TaskId,
        proposal: &Proposal,
        mut vote: Proposal,
        checks: &mut AvailabilityChecks,
        is_settled: bool,
    ) -> TaskResult {
        self.wait_for_peer_checks(proposal)?;
        self.state.stripes.fences.wait_until_unfenced(self.context.now, task_id, &vote)?;
        let (shard, request) = (self.context.config.shard, proposal.request.id);
        let locks = list_local_locks(self.context, &vote.locks);
        // In the order of their ages, the time changes and the renames of a backlog would run in turn.
        let has_priority =
            begins_delayed_time_change(&vote, task_id.compute_age_ms(self.context.now));
        let duration = if has_priority { UntilResolvedWithPriority } else { UntilResolved };
        self.acquire_or_wound(task_id, &vote, &locks, duration).inspect_err(|_| {
            // It gets that priority while it waits.
            if !has_priority && begins_delayed_time_change(&vote, DELAYED_AGE_MS) {
                self.scheduler.wake_at_tick(task_id);
            }
        })?;
        self.wait_for_later_participants(task_id, &vote, checks)?;
        let quota_fact = self.as_quota_manager().admit_prepare(task_id, &vote)?;
        self.as_lease_manager().recall_for_locks(&vote.request, &locks)?;
        let mut facts = self.state.read_facts(self.context, &locks)?;
        facts.extend(quota_fact);
        let priority = get_priority(&vote.request.call.operation);
        let mut draft = self.state.draft_entry_with(self.context, &[], priority)?;

        vote.request.age_ms = task_id.compute_age_ms(self.context.now);
        prioritize_time_change(&mut vote);
        vote.facts.retain(|fact| fact.object.shard() != shard);
        vote.facts.extend(facts);
        if is_settled {
            vote.facts.push(build_abort_fact(shard, request));
        }
        vote.lacks_space |= self.context.lacks_space(&proposal.request.call.operation);
        vote.prepares.push(Prepare { shard, position: draft.position });
        if is_vote_oversized(self.context, &vote) {
            // An abort needs no values. The origin then predicts from the current ones.
            vote.locks.clone_from(&proposal.locks);
            vote.facts = vec![build_abort_fact(shard, request)];
            if is_vote_oversized(self.context, &vote) {
                tracing::error!(%request, "dropped a proposal that exceeds the size of a log entry");
                return Ok(());
            }
        }
        let transaction = get_transaction_id(&vote).expect("the vote has a prepare");
        self.transactions.record_prepare(&mut draft, transaction, vote, task_id, self.context.now);
        self.state.append_entry(
            self.context,
            &EntryLabel::Prepared { transaction, request },
            draft,
        );
        self.hold_locks_and_vote(transaction);
        let scope = self.context.gate.outbox.get_crash_scope(proposal);
        self.context.reach_crash_point(Dependency::None, TransactionPrepareExecuted, scope);
        Ok(())
    }

    /// Activates a prepare that this leader has appended or has found in the store.
    pub fn hold_locks_and_vote(&mut self, id: TransactionId) {
        let (shard, prepared) = (self.context.config.shard, &self.transactions.prepared[&id]);
        let proposal = &prepared.proposal;
        let entry = Dependency::Entry(prepared.own_prepare().position.lsn);
        let locks = list_local_locks(self.context, &proposal.locks);
        update_reservations(&mut self.state.quotas, shard, proposal, true);
        self.state.watches.add_prepare(prepared.own_prepare().position.lsn, &locks);
        if self.scheduler.locks.hold(prepared.task, proposal.request.id, &locks) {
            self.context.record_event(ServerEvent::LockWaitEnded { waiter: proposal.request.id });
        }
        self.scheduler.active_proposals.insert(ProposalKey::new(proposal, shard), self.context.now);

        let is_first = proposal.prepares.len() == 1;
        let mutant = if is_first { Mutant::EarlyVote } else { Mutant::HopChecksExecutedLsn };
        let dependency = entry.drop_if_active(mutant);
        let scope = self.context.gate.outbox.get_crash_scope(proposal);
        self.context.reach_crash_point(entry, TransactionPrepareSaved, scope);
        for next_shard in list_next_shards(proposal) {
            let (exchange, vote) =
                (Exchange::Vote(id, next_shard), TransactionMessage::Vote(proposal.clone()));
            self.exchanges.send_until_answered(
                self.context,
                exchange,
                next_shard,
                dependency,
                vote,
            );
        }
        self.context.reach_crash_point(dependency, TransactionVoteSent, scope);
    }

    fn decide_transaction(
        &mut self,
        task_id: TaskId,
        transaction: TransactionId,
        proposal: &Proposal,
        is_settled: bool,
    ) -> TaskResult {
        let Proposal { request, prepares, facts, .. } = proposal;
        if self.answer_repeated_vote(transaction, prepares) {
            return Ok(());
        }
        self.wait_for_peer_checks(proposal)?;
        self.scheduler.wait_for_turn(task_id, proposal)?;
        let mut evaluation = evaluate_call(self.context, request.id, &request.call, facts)?;
        evaluation.locks.push(build_reply_lock(request));
        let shard = self.context.config.shard;
        let mut local_locks = evaluation.locks;
        let mut remote_locks = local_locks.extract_if(.., |lock| lock.object.shard() != shard);
        let has_remote_locks = remote_locks.all(|lock| is_covered(&proposal.locks, &lock));
        remote_locks.for_each(drop);
        self.acquire_or_wound(task_id, proposal, &local_locks, Instant)?;

        let may_execute = !is_settled
            && !facts.iter().any(|fact| matches!(fact.object, Object::Reply(..)))
            && has_remote_locks;
        let mut execution = evaluation
            .execution
            .ok()
            .filter(|execution| may_execute && !has_conflict(request, execution));
        let is_out_of_space = (proposal.lacks_space
            || self.context.lacks_space(&request.call.operation))
            && fail_for_space(request, &mut execution);
        self.as_quota_manager().admit_decision(task_id, proposal, &mut execution)?;
        let effects = execution.as_ref().map_or(&[][..], |execution| &execution.effects);
        self.as_lease_manager().recall_for_effects(task_id, Some(request), effects)?;
        self.append_decision(transaction, proposal, execution, is_out_of_space)
    }

    /// Without `execution` the decision is an abort.
    pub(super) fn append_decision(
        &mut self,
        transaction: TransactionId,
        proposal: &Proposal,
        execution: Option<Execution>,
        is_out_of_space: bool,
    ) -> TaskResult {
        let (Proposal { request, prepares, .. }, shard) = (proposal, self.context.config.shard);
        let (outcome, mut effects) = match execution {
            Some(execution) => (Some(execution.result.into()), execution.effects),
            None => (None, Vec::new()),
        };
        // The other participants hold locks until they learn the decision.
        let source = EffectSource::Decision(request, prepares);
        let mut draft =
            self.state.draft_entry_for(self.context, &effects, ProposalPriority::High, source)?;
        if is_out_of_space {
            draft.mark_out_of_space(self.context);
        } else if matches!(outcome, Some(Outcome::Failed(Errno::EDQUOT))) {
            draft.mark_over_quota(self.context);
        }
        effects.retain(|effect| effect.shard() != shard);
        let decision = Decision {
            transaction,
            request: request.id,
            position: draft.position,
            prepares: prepares.clone(),
            outcome,
            effects,
        };
        if let Some(outcome) =
            decision.outcome.as_ref().filter(|_| is_origin(self.context, proposal))
        {
            self.state.sessions.record_reply(
                self.context,
                &mut draft,
                request.id,
                outcome.clone(),
                &mut Vec::new(),
            );
        }
        self.transactions.record_decision(&mut draft, decision.clone(), self.context.now);
        self.scheduler.finish_group_member(self.context.now, proposal, decision.outcome.as_ref());
        let is_executed = decision.outcome.is_some();
        let request = request.id;
        let label =
            EntryLabel::Decided { transaction, request, prepares: prepares.clone(), is_executed };
        let entry = Dependency::from(self.state.append_entry(self.context, &label, draft));

        let scope = self.context.gate.outbox.get_crash_scope(proposal);
        self.context.reach_crash_point(entry, TransactionDecisionSaved, scope);
        let dependency = entry.drop_if_active(Mutant::EarlyDecision);
        for other in list_participants(proposal).into_iter().filter(|&other| other != shard) {
            if !self.may_send_decision(&decision, other) {
                continue;
            }
            let message = TransactionMessage::Decision(decision.clone());
            self.exchanges.send_once(self.context, other, dependency, message);
            self.context.reach_crash_point(dependency, TransactionDecisionSent, scope);
        }
        self.context.reach_crash_point(Dependency::None, TransactionDecisionExecuted, scope);
        resume_request(self.scheduler, self.exchanges, request);
        Ok(())
    }

    /// A decision reveals its LSN, which would fail the pending check of `peer`. A wound waits only for
    /// the checks of the shards in its prepares, so any other one learns the abort after its check.
    fn may_send_decision(&self, decision: &Decision, peer: ShardId) -> bool {
        self.state.rollback_detector.is_checked(peer)
            || decision.prepares.iter().any(|prepare| prepare.shard == peer)
    }

    /// Returns false if the transaction `id` has never been decided.
    pub(super) fn answer_repeated_vote(&mut self, id: TransactionId, prepares: &[Prepare]) -> bool {
        let (dependency, answer) = match self.transactions.decided.get(&id) {
            // The decision may precede the end of a check, whose repetition it would fail.
            Some(decided) => (
                Dependency::Entry(
                    decided.decision.position.lsn.max(self.state.rollback_detector.last_check_lsn),
                ),
                TransactionMessage::Decision(decided.decision.clone()),
            ),
            None if Mutant::UnsavedRetirement.is_active()
                && self.transactions.is_resolved(id.shard, id.lsn) =>
            {
                (Dependency::None, TransactionMessage::Retired(id))
            }
            // A deposed leader lacks its successor's decisions. Only a saved bound proves that this
            // log held the decision: it was appended after the decision was saved.
            None if self.transactions.is_retired(id) => {
                (self.context.node.executed_position().into(), TransactionMessage::Retired(id))
            }
            None => return false,
        };
        for prepare in prepares {
            if let TransactionMessage::Decision(decision) = &answer
                && !self.may_send_decision(decision, prepare.shard)
            {
                continue;
            }
            self.exchanges.send_once(self.context, prepare.shard, dependency, answer.clone());
            // The last answer may have gone to a dead replica. An early participant never writes
            // to this shard, so nothing else would reveal its leader.
            self.exchanges.probe_shard(self.context, prepare.shard);
        }
        true
    }

    /// Starts to resolve this shard's prepare of `id`, if it has one.
    pub fn handle_decision(&mut self, id: TransactionId, decision: Option<Decision>) {
        if let Some(prepared) = self.transactions.prepared.get_mut(&id)
            && !std::mem::replace(&mut prepared.is_resolving, true)
        {
            let decision =
                decision.filter(|decision| decision.prepares.contains(&prepared.own_prepare()));
            self.scheduler.spawn_task(Task::Resolve(id, decision));
        }
    }

    pub fn resolve_transaction(
        &mut self,
        transaction: TransactionId,
        decision: Option<&Decision>,
    ) -> TaskResult {
        let proposal = &self.transactions.prepared[&transaction].proposal;
        let (request, is_origin) = (proposal.request.id, is_origin(self.context, proposal));
        let scope = self.context.gate.outbox.get_crash_scope(proposal);
        let outcome = decision.and_then(|decision| decision.outcome.as_ref());
        let effects = decision.map_or(&[][..], |decision| &decision.effects);
        let source = match decision.filter(|_| matches!(outcome, Some(Outcome::Succeeded(_)))) {
            Some(decision) => {
                EffectSource::Resolution(find_deciding_shard(proposal), decision.position)
            }
            None => EffectSource::Internal,
        };
        let mut draft =
            self.state.draft_entry_for(self.context, effects, ProposalPriority::High, source)?;
        if let Some(outcome) = outcome.filter(|_| is_origin) {
            load_requester(self.context, self.state, proposal)?;
            self.state.sessions.record_reply(
                self.context,
                &mut draft,
                request,
                outcome.clone(),
                &mut Vec::new(),
            );
        }
        let prepared = self.transactions.record_resolution(&mut draft, transaction);
        let prepare = prepared.own_prepare().position.lsn;
        draft.first_lsn = prepare;
        let shard = self.context.config.shard;
        update_reservations(&mut self.state.quotas, shard, &prepared.proposal, false);
        if outcome.is_none() {
            self.state.last_aborted_prepare = self.state.last_aborted_prepare.max(prepare);
        }
        let label = EntryLabel::Resolved { transaction, is_executed: outcome.is_some() };
        let entry = Dependency::from(self.state.append_entry(self.context, &label, draft));
        self.context.reach_crash_point(Dependency::None, TransactionApplyExecuted, scope);
        let locks = &prepared.proposal.locks;
        self.state.watches.remove_prepare(entry, prepare, locks);

        // The locks are free at once. Whatever observes the effects depends on this entry, so the
        // gate holds back its reply or vote.
        self.scheduler.locks.release(prepared.task);
        self.scheduler.wake_waiters(Wait::LockRelease(prepared.task));
        self.scheduler.wake_waiters(Wait::Resolution(prepared.task));
        for next_shard in list_next_shards(&prepared.proposal) {
            self.exchanges.end_exchange(Exchange::Vote(transaction, next_shard));
        }
        self.exchanges.end_exchange(Exchange::Wound(transaction));
        let key = ProposalKey::new(&prepared.proposal, self.context.config.shard);
        self.scheduler.active_proposals.remove(&key);
        self.scheduler.finish_group_member(self.context.now, &prepared.proposal, outcome);
        if prepared.proposal.route.first_shard == Some(self.context.config.shard)
            && matches!(outcome, Some(Outcome::Failed(_)))
        {
            self.reject_waiting_renames(&prepared.proposal);
        }
        if is_origin {
            self.context.reach_crash_point(entry, TransactionApplySaved, scope);
            resume_request(self.scheduler, self.exchanges, request);
        }
        Ok(())
    }

    pub fn load_transactions(&mut self, cursor: &mut Key) -> TaskResult {
        const MAX_STEP_RECORDS: Limit<usize> = Limit::new(LimitName::StepRecords, 1024);
        let (mut result, mut record_count, end) = (Ok(()), 0, [Table::ResolvedBelow as u8 + 1]);
        self.context.node.store_mut().scan(&cursor.clone(), Some(&end), |key, value| {
            let task_id = self.scheduler.allocate_id();
            result = self.transactions.load_record(key, value, task_id, self.context.now);
            if result.is_err() {
                return ControlFlow::Break(());
            }
            *cursor = Key::from(key).into_successor();
            record_count += 1;
            let is_step_full = record_count == MAX_STEP_RECORDS.get();
            if is_step_full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        result?;
        if record_count == MAX_STEP_RECORDS.get() {
            return Err(self.context.node.store_mut().request_next_round().into());
        }
        if Mutant::PrepareLostAtTruncation.is_active() {
            let truncated = self.context.node.store().log().base_position().lsn;
            self.transactions
                .prepared
                .retain(|_, prepared| prepared.own_prepare().position.lsn > truncated);
        }
        for id in self.transactions.prepared.keys().copied().collect::<Vec<_>>() {
            self.hold_locks_and_vote(id);
        }
        Ok(())
    }
}
