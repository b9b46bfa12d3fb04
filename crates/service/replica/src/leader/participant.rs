//! The three steps of a transaction that write to the log: prepare, decide and resolve.
//!
//! Invariants:
//! - A participant never adds a shard to a proposal, so a transaction has one deciding shard.
//! - That shard decides a transaction id once. It answers later votes from the stored decision, or
//!   as retired.
//! - An operation executes only on values that are locked on their shard, or read in the same step.

use bytes::Bytes;
use flushline_faults::CrashPoint::{
    TransactionApplyExecuted, TransactionApplySaved, TransactionDecisionExecuted,
    TransactionDecisionSaved, TransactionDecisionSent, TransactionPrepareExecuted,
    TransactionPrepareSaved, TransactionVoteSent,
};
use flushline_faults::Mutant;
use flushline_namespace::Execution;
use flushline_protocol::{
    Decision, EntryLabel, Fact, Lock, Object, Prepare, Proposal, ServerEvent, TransactionId,
    TransactionMessage,
};

use super::Leader;
use super::locks::{LockDuration, LockSet, is_covered, merge_lock};
use super::requests::{build_reply_lock, is_for_other_term};
use super::router::Exchange;
use super::tasks::{Stop, Task, TaskId, TaskResult, Wait};
use super::transactions::{
    ProposalKey, find_deciding_shard, get_transaction_id, list_participants,
};
use crate::gate::{Dependency, Message};
use crate::host::Host;

/// A shard that is low on space starts no transaction while it has this many prepares with the same
/// deciding shard. They and their decisions take space even if the call fails.
const MAX_PREPARES_ON_FULL_SHARD: usize = 64;

/// A younger call may use only half of those prepares, so that it cannot starve the waiting ones.
const MIN_PRIORITY_AGE_MS: u64 = 100;

pub fn list_local_locks(host: &Host, locks: &[Lock]) -> Vec<Lock> {
    locks.iter().filter(|lock| lock.object.shard() == host.config.shard).cloned().collect()
}

fn is_origin(host: &Host, proposal: &Proposal) -> bool {
    proposal.request.call.operation.origin_shard() == host.config.shard
}

impl Leader {
    /// Starts work on `proposal`, unless this shard is already working on a copy of it.
    pub(super) fn admit_proposal(&mut self, host: &mut Host, proposal: Proposal) {
        let key = ProposalKey::new(&proposal, host.config.shard);
        if self.active_proposals.insert(key, host.now).is_none() {
            self.spawn_task(host, Task::Participate(proposal));
        }
    }

    pub(super) fn run_participant(
        &mut self,
        host: &mut Host,
        task_id: TaskId,
        proposal: &mut Proposal,
    ) -> TaskResult {
        let shard = host.config.shard;
        let participants = list_participants(proposal);
        let is_last = participants.last() == Some(&shard);
        let id = get_transaction_id(proposal);
        let request = &proposal.request;
        let is_settled = is_origin(host, proposal)
            && (is_for_other_term(host, request)
                || self
                    .sessions
                    .load(host, &mut self.overlay, request.id.client)?
                    .is_settled(request.id.sequence));
        match id {
            Some(id) if is_last => self.decide_transaction(host, task_id, id, proposal, is_settled),
            None if is_settled => {
                self.resume_request(request.id);
                Ok(())
            }
            None if self.lacks_prepare_space(host, task_id, proposal) => {
                Err(Stop::Wait(Wait::Tick))
            }
            _ => {
                // The state may have changed since the prediction. Correcting the lock set here
                // saves an abort, unless the correction concerns an earlier or a new shard.
                for lock in
                    self.evaluate_call(host, request.id, &request.call, &proposal.facts)?.locks
                {
                    if participants[proposal.prepares.len()..].contains(&lock.object.shard()) {
                        merge_lock(&mut proposal.locks, lock);
                    }
                }
                self.prepare_transaction(host, task_id, proposal, is_settled)
            }
        }
    }

    fn lacks_prepare_space(&self, host: &Host, task_id: TaskId, proposal: &Proposal) -> bool {
        if !host.node.store().is_low_on_space() {
            return false;
        }
        let is_young = task_id.compute_age_ms(host.now) < MIN_PRIORITY_AGE_MS;
        let limit = MAX_PREPARES_ON_FULL_SHARD / if is_young { 2 } else { 1 };
        let deciding_shard = find_deciding_shard(proposal);
        let prepares = self.transactions.prepared.values();
        prepares
            .filter(|other| find_deciding_shard(&other.proposal) == deciding_shard)
            .nth(limit - 1)
            .is_some()
    }

    fn prepare_transaction(
        &mut self,
        host: &mut Host,
        task_id: TaskId,
        proposal: &Proposal,
        is_settled: bool,
    ) -> TaskResult {
        let (shard, request) = (host.config.shard, proposal.request.id);
        let locks = list_local_locks(host, &proposal.locks);
        self.acquire_locks(
            host,
            task_id,
            request,
            LockSet::new(&locks),
            LockDuration::UntilResolved,
        )?;
        let facts = self.read_facts(host, &locks)?;
        let mut draft = self.draft_entry(host, &[])?;

        let mut vote = proposal.clone();
        vote.request.age_ms = task_id.compute_age_ms(host.now);
        vote.facts.retain(|fact| fact.object.shard() != shard);
        vote.facts.extend(facts);
        if is_settled {
            vote.facts
                .push(Fact { object: Object::Reply(shard, request), value: Some(Bytes::new()) });
        }
        vote.lacks_space |= host.lacks_space(&proposal.request.call.operation);
        vote.prepares.push(Prepare { shard, position: draft.position });
        let transaction = get_transaction_id(&vote).expect("the vote has a prepare");
        self.transactions.record_prepare(&mut draft, transaction, vote, task_id, host.now);
        self.append_entry(host, &EntryLabel::Prepared { transaction, request }, draft);
        self.hold_locks_and_vote(host, transaction);
        let scope = host.gate.outbox.get_crash_scope(proposal);
        host.gate.outbox.reach_crash_point(TransactionPrepareExecuted, scope);
        Ok(())
    }

    /// Activates a prepare that this leader has appended or has found in the store.
    pub(super) fn hold_locks_and_vote(&mut self, host: &mut Host, id: TransactionId) {
        let prepared = &self.transactions.prepared[&id];
        let proposal = &prepared.proposal;
        let entry = Dependency::Entry(prepared.own_prepare().position.lsn);
        if self.locks.hold(
            prepared.task,
            proposal.request.id,
            &list_local_locks(host, &proposal.locks),
        ) {
            host.record_event(ServerEvent::LockWaitEnded { waiter: proposal.request.id });
        }
        self.active_proposals.insert(ProposalKey::new(proposal, host.config.shard), host.now);

        let next_shard = list_participants(proposal)[proposal.prepares.len()];
        let mutant = if proposal.prepares.len() == 1 {
            Mutant::EarlyVote
        } else {
            Mutant::HopChecksExecutedLsn
        };
        let dependency = entry.drop_if_active(mutant);
        let scope = host.gate.outbox.get_crash_scope(proposal);
        host.gate.send_when_saved(entry, Message::CrashPoint(TransactionPrepareSaved, scope));
        self.router.send_until_answered(
            host,
            Exchange::Vote(id),
            next_shard,
            dependency,
            TransactionMessage::Vote(proposal.clone()),
        );
        host.gate.send_when_saved(dependency, Message::CrashPoint(TransactionVoteSent, scope));
    }

    fn decide_transaction(
        &mut self,
        host: &mut Host,
        task_id: TaskId,
        transaction: TransactionId,
        proposal: &Proposal,
        is_settled: bool,
    ) -> TaskResult {
        let Proposal { request, prepares, facts, .. } = proposal;
        if self.answer_repeated_vote(host, transaction, prepares) {
            return Ok(());
        }
        let mut evaluation = self.evaluate_call(host, request.id, &request.call, facts)?;
        evaluation.locks.push(build_reply_lock(request));
        let (local_locks, remote_locks): (Vec<_>, Vec<_>) =
            evaluation.locks.into_iter().partition(|lock| lock.object.shard() == host.config.shard);
        let local_locks = LockSet::new(&local_locks);
        self.acquire_locks(host, task_id, request.id, local_locks, LockDuration::Instant)?;

        let may_execute = !is_settled
            && !facts.iter().any(|fact| matches!(fact.object, Object::Reply(..)))
            && remote_locks.iter().all(|lock| is_covered(&proposal.locks, lock));
        let mut execution = evaluation.execution.ok().filter(|_| may_execute);
        let is_out_of_space = (proposal.lacks_space || host.lacks_space(&request.call.operation))
            && execution.as_mut().is_some_and(Execution::fail_for_space);
        let (outcome, mut effects) = match execution {
            Some(execution) => (Some(execution.result.into()), execution.effects),
            None => (None, Vec::new()),
        };
        let mut draft = self.draft_entry(host, &effects)?;
        if is_out_of_space {
            host.record_event(ServerEvent::OutOfSpace { position: draft.position });
        }
        effects.retain(|effect| effect.to_object().shard() != host.config.shard);
        let decision = Decision {
            transaction,
            request: request.id,
            position: draft.position,
            prepares: prepares.clone(),
            outcome,
            effects,
        };
        if let Some(outcome) = decision.outcome.as_ref().filter(|_| is_origin(host, proposal)) {
            self.sessions.record_reply(host, &mut draft, request.id, outcome.clone());
        }
        self.transactions.record_decision(&mut draft, decision.clone(), host.now);
        let is_executed = decision.outcome.is_some();
        let label = EntryLabel::Decided {
            transaction,
            request: request.id,
            prepares: prepares.clone(),
            is_executed,
        };
        let entry = Dependency::from(self.append_entry(host, &label, draft));

        let scope = host.gate.outbox.get_crash_scope(proposal);
        host.gate.send_when_saved(entry, Message::CrashPoint(TransactionDecisionSaved, scope));
        let dependency = entry.drop_if_active(Mutant::EarlyDecision);
        for prepare in prepares {
            self.router.send_once(
                host,
                prepare.shard,
                dependency,
                TransactionMessage::Decision(decision.clone()),
            );
            host.gate
                .send_when_saved(dependency, Message::CrashPoint(TransactionDecisionSent, scope));
        }
        host.gate.outbox.reach_crash_point(TransactionDecisionExecuted, scope);
        self.resume_request(request.id);
        Ok(())
    }

    /// Returns false if the transaction `id` has never been decided.
    fn answer_repeated_vote(
        &mut self,
        host: &mut Host,
        id: TransactionId,
        prepares: &[Prepare],
    ) -> bool {
        let (dependency, answer) = match self.transactions.decided.get(&id) {
            Some(decided) => (
                Dependency::Entry(decided.decision.position.lsn),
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
                (host.node.executed_position().into(), TransactionMessage::Retired(id))
            }
            None => return false,
        };
        for prepare in prepares {
            self.router.send_once(host, prepare.shard, dependency, answer.clone());
            // The last answer may have gone to a dead replica. An early participant never writes
            // to this shard, so nothing else would reveal its leader.
            self.router.probe_shard(host, prepare.shard);
        }
        true
    }

    /// Starts to resolve this shard's prepare of `id`, if it has one.
    pub(super) fn handle_decision(
        &mut self,
        host: &mut Host,
        id: TransactionId,
        decision: Option<Decision>,
    ) {
        if let Some(prepared) = self.transactions.prepared.get_mut(&id)
            && !std::mem::replace(&mut prepared.is_resolving, true)
        {
            let decision =
                decision.filter(|decision| decision.prepares.contains(&prepared.own_prepare()));
            self.spawn_task(host, Task::Resolve(id, decision));
        }
    }

    pub(super) fn resolve_transaction(
        &mut self,
        host: &mut Host,
        transaction: TransactionId,
        decision: Option<&Decision>,
    ) -> TaskResult {
        let proposal = &self.transactions.prepared[&transaction].proposal;
        let (request, is_origin) = (proposal.request.id, is_origin(host, proposal));
        let scope = host.gate.outbox.get_crash_scope(proposal);
        let outcome = decision.and_then(|decision| decision.outcome.as_ref());
        let mut draft =
            self.draft_entry(host, decision.map_or(&[], |decision| &decision.effects))?;
        if let Some(outcome) = outcome.filter(|_| is_origin) {
            self.sessions.load(host, &mut self.overlay, request.client)?;
            self.sessions.record_reply(host, &mut draft, request, outcome.clone());
        }
        let prepared = self.transactions.record_resolution(&mut draft, transaction);
        let label = EntryLabel::Resolved { transaction, is_executed: outcome.is_some() };
        let entry = Dependency::from(self.append_entry(host, &label, draft));
        host.gate.outbox.reach_crash_point(TransactionApplyExecuted, scope);

        // The locks are free at once. Whatever observes the effects depends on this entry, so the
        // gate holds back its reply or vote.
        self.locks.release(prepared.task);
        self.tasks.wake_waiters(Wait::LockRelease(prepared.task));
        self.router.end_exchange(Exchange::Vote(transaction));
        self.active_proposals.remove(&ProposalKey::new(&prepared.proposal, host.config.shard));
        if is_origin {
            host.gate.send_when_saved(entry, Message::CrashPoint(TransactionApplySaved, scope));
            self.resume_request(request);
        }
        Ok(())
    }
}
