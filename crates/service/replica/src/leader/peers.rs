//! Messages from other shards, and the periodic exchange that retires decisions.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_faults::Mutant;
use flushline_protocol::{
    Decision, EntryLabel, LeaderHint, Proposal, ReplicaId, ShardId, TransactionMessage,
};

use super::Leader;
use crate::context::ReplicaContext;
use crate::gate::{Dependency, Message};
use crate::leader::exchanges::Exchange;
use crate::leader::locks::DecisionDelay;
use crate::leader::rules::proposals::get_transaction_id;
use crate::leader::rules::requests::build_reply_lock;
use crate::leader::rules::route::{find_deciding_shard, follows_route, list_next_shards};
use crate::leader::scheduler::tasks::{FetchTask, QuotaTask, StripeTask, Task};
use crate::leader::transaction::answers::{handle_fetched, handle_outdated};
use crate::leader::transaction::participant::Participant;
use crate::leader::wait::Wait;

/// A prepare without a decision after this long probably waits for a shard that is down.
const DECISION_OVERDUE_AGE: Duration = Duration::from_millis(100);

/// The same for a waiter that was overtaken before. It exceeds the restart of a whole shard.
const DECISION_LONG_OVERDUE_AGE: Duration = Duration::from_secs(5);

/// A decision that cannot retire after this long suggests that a participant has a new leader.
const RETIREMENT_OVERDUE_AGE: Duration = Duration::from_secs(2);

/// Whether `proposal` has visited the right shards, and this one is next or, for a wound, last.
fn is_valid_proposal(context: &ReplicaContext, proposal: &Proposal, is_wound: bool) -> bool {
    let receivers = if is_wound {
        smallvec::smallvec![find_deciding_shard(proposal)]
    } else {
        list_next_shards(proposal)
    };
    follows_route(proposal)
        && receivers.contains(&context.config.shard)
        && !(is_wound && proposal.prepares.is_empty())
        && proposal.locks.iter().all(|lock| lock.object.shard().0 < context.config.shard_count)
        && proposal.locks.contains(&build_reply_lock(&proposal.request))
}

/// A shard ignores these until an operator accepts its rollback. Its current disks may come back, so no
/// peer may learn anything that only the copy has. Their senders repeat them.
fn is_part_of_transaction(message: &TransactionMessage) -> bool {
    !matches!(
        message,
        TransactionMessage::QueryKnownLsn
            | TransactionMessage::KnownLsn(_)
            | TransactionMessage::TentativeKnownLsn(_)
            | TransactionMessage::GrantSaved(_)
            | TransactionMessage::StripeRequest(_)
    )
}

impl Leader {
    pub fn handle_transaction_message(
        &mut self,
        context: &mut ReplicaContext,
        from: ReplicaId,
        message: TransactionMessage,
    ) {
        self.extra_task_count += 1;
        let has_restarted = matches!(message, TransactionMessage::QueryKnownLsn);
        self.exchanges.verify_sender(context, from, has_restarted);
        self.exchanges.record_message(from.shard, context.now);
        self.scheduler.wake_waiters(Wait::Pong(from.shard));
        let (is_overloaded, detector) =
            (self.is_overloaded(context), &mut self.state.rollback_detector);
        let is_wound = matches!(message, TransactionMessage::Wound(_));
        match message {
            // The origin repeats these. Later steps are always accepted, because they free locks.
            TransactionMessage::Fetch { .. } | TransactionMessage::Begin(..) if is_overloaded => {}
            TransactionMessage::Retired(_) | TransactionMessage::QueryResolved
                if !detector.is_checked(from.shard) => {}
            _ if is_part_of_transaction(&message) && detector.find_rollback().is_some() => {}
            TransactionMessage::Ping => {
                let answer = TransactionMessage::Pong.into();
                let dependency = Dependency::Entry(self.state.get_overdue_lsn());
                context.gate.send_when_saved(dependency, Message::Transaction(from, answer));
            }
            TransactionMessage::Pong => {}
            TransactionMessage::Quota(message) => self
                .scheduler
                .spawn_task(Task::Quota(QuotaTask::Message(from.shard, message).into())),
            TransactionMessage::Withdraw { request, attempt } => {
                self.scheduler.withdraw_begin(request, attempt)
            }
            TransactionMessage::StripeRequest(request) => {
                let task = StripeTask::new(Some(from), request, context.now);
                self.scheduler.spawn_task(Task::Stripe(task))
            }
            TransactionMessage::StripeResponse(response) => {
                self.handle_stripe_response(context, response)
            }
            TransactionMessage::QueryKnownLsn if !context.node.is_serving() => {}
            TransactionMessage::QueryKnownLsn => detector.answer_check(context, from),
            TransactionMessage::GrantSaved(lsn) => {
                detector.record_peer_lsn(from.shard, lsn);
                self.scheduler.spawn_task(Task::StorePeerLsn(from))
            }
            TransactionMessage::KnownLsn(lsn) => {
                if self.exchanges.get_destination(Exchange::GrantReport) == Some(from.shard)
                    && Some(lsn) >= detector.last_grant
                {
                    self.exchanges.end_exchange(Exchange::GrantReport);
                }
                self.scheduler.spawn_task(Task::FinishPeerCheck(from.shard, lsn))
            }
            TransactionMessage::TentativeKnownLsn(lsn) => {
                if detector.record_tentative_answer(from.shard, lsn) {
                    self.scheduler.spawn_task(Task::FinishPeerCheck(from.shard, lsn))
                }
            }
            TransactionMessage::Fetch { .. }
            | TransactionMessage::Fetched { .. }
            | TransactionMessage::Outdated { .. } => {
                self.handle_prediction_message(context, from, message)
            }
            TransactionMessage::Begin(proposal, _)
            | TransactionMessage::Vote(proposal)
            | TransactionMessage::Wound(proposal) => {
                self.handle_proposal_message(context, from, proposal, is_wound)
            }
            TransactionMessage::Decision(Decision { transaction: id, .. })
            | TransactionMessage::Retired(id)
                if self.transactions.awaits_other_shard(id, from.shard) => {}
            TransactionMessage::Decision(decision) => {
                detector.record_peer_lsn(from.shard, decision.position.lsn);
                if self.transactions.prepared.contains_key(&decision.transaction) {
                    self.as_participant(context)
                        .handle_decision(decision.transaction, Some(decision))
                } else {
                    self.as_participant(context).handle_early_abort(&decision)
                }
            }
            TransactionMessage::Retired(id) => {
                self.as_participant(context).handle_decision(id, None)
            }
            TransactionMessage::QueryResolved => self.report_resolutions(context, from),
            TransactionMessage::ResolvedBelow { lsn, position } => {
                detector.record_peer_lsn(from.shard, position.lsn);
                self.transactions.advance_resolved(from.shard, lsn)
            }
        }
        self.run_spawned_tasks(context);
    }

    fn handle_prediction_message(
        &mut self,
        context: &ReplicaContext,
        from: ReplicaId,
        message: TransactionMessage,
    ) {
        match message {
            TransactionMessage::Fetch {
                request,
                objects,
                is_retry,
                retried_locks,
                replacement,
            } => self.scheduler.spawn_task(Task::Fetch(FetchTask {
                from,
                request,
                objects,
                is_retry,
                retried_locks,
                replacement,
                arrival_time: context.now,
            })),
            TransactionMessage::Fetched {
                request,
                facts,
                access_count,
                is_contended,
                turn,
                ..
            } => handle_fetched(
                context,
                &mut self.scheduler,
                &mut self.exchanges,
                request,
                facts,
                (access_count, is_contended),
                turn,
            ),
            TransactionMessage::Outdated { request, attempt, lacks_space } => handle_outdated(
                &mut self.scheduler,
                &mut self.exchanges,
                request,
                attempt,
                lacks_space,
            ),
            _ => unreachable!("message is not part of a prediction"),
        }
    }

    fn report_resolutions(&mut self, context: &mut ReplicaContext, to: ReplicaId) {
        let (position, next) = (*context.node.executed_position(), context.node.next_position());
        let lsn = self.transactions.find_oldest_prepare(to.shard).unwrap_or(next.lsn);
        let answer = Box::new(TransactionMessage::ResolvedBelow { lsn, position });
        context.send_when_all_saved(Message::Transaction(to, answer));
        self.as_participant(context).wound_prepares_that_retain_decisions(to.shard);
    }

    fn handle_proposal_message(
        &mut self,
        context: &mut ReplicaContext,
        from: ReplicaId,
        proposal: Proposal,
        is_wound: bool,
    ) {
        if !is_valid_proposal(context, &proposal, is_wound) {
            tracing::warn!(%from, request = %proposal.request.id, "dropped an invalid proposal");
            return;
        }
        for prepare in &proposal.prepares {
            self.state.rollback_detector.record_peer_lsn(prepare.shard, prepare.position.lsn);
        }
        match get_transaction_id(&proposal).filter(|_| is_wound) {
            Some(id) => self.scheduler.spawn_task(Task::Abort(id, proposal)),
            None => self.as_participant(context).handle_proposal(proposal),
        }
    }

    pub fn handle_leader_hint(
        &mut self,
        context: &mut ReplicaContext,
        shard: ShardId,
        hint: LeaderHint,
    ) {
        if self.exchanges.update_hint(context, shard, hint) {
            for decision in self.transactions.decided.values().map(|decided| &decided.decision) {
                if self.transactions.iter_unresolved(decision).any(|other| other == shard) {
                    self.exchanges.send_decision(context, shard, decision);
                }
            }
        }
    }
}

impl Participant<'_> {
    /// Lets the tasks that wait for an overdue transaction give up their other queue positions.
    pub fn mark_overdue_prepares(&mut self) {
        let overdue_age = DECISION_OVERDUE_AGE + self.context.config.relay_delay;
        let prepares = self.transactions.prepared.iter();
        let ages = prepares.map(|(id, it)| (*id, it.task, self.context.now - it.prepared_at));
        for (id, task, age) in ages.filter(|(.., age)| *age >= overdue_age).collect::<Vec<_>>() {
            let decision_delay = if age < DECISION_LONG_OVERDUE_AGE {
                DecisionDelay::Overdue
            } else {
                DecisionDelay::LongOverdue
            };
            if Mutant::AbortOnTimeout.is_active() {
                self.handle_decision(id, None);
            } else if self.scheduler.locks.set_decision_delay(task, decision_delay) {
                self.scheduler.wake_waiters(Wait::LockRelease(task));
            }
        }
    }

    /// Deletes the decisions that all participants have saved, and asks about the others.
    pub fn retire_decisions(&mut self) {
        while let ids = self.transactions.list_retirable()
            && !ids.is_empty()
            && let Ok(mut draft) = self.state.draft_entry(self.context, &[])
        {
            self.transactions.record_retirement(&mut draft, &ids);
            self.state.append_entry(self.context, &EntryLabel::Internal, draft);
        }
        let mut is_overdue_by_shard = BTreeMap::<ShardId, bool>::new();
        for decided in self.transactions.decided.values() {
            for shard in self.transactions.iter_unresolved(&decided.decision) {
                *is_overdue_by_shard.entry(shard).or_default() |=
                    self.context.now - decided.decided_at >= RETIREMENT_OVERDUE_AGE;
            }
        }
        for (shard, is_overdue) in is_overdue_by_shard {
            let query = TransactionMessage::QueryResolved;
            self.exchanges.send_once(self.context, shard, Dependency::None, query);
            if is_overdue {
                self.exchanges.probe_shard(self.context, shard);
            }
        }
    }
}
