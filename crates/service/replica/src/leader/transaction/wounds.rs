//! Aborts a transaction that blocks other calls while it waits for a lock or for a failed participant.
//!
//! Only the deciding shard may abort, and it needs no vote for that. So a lock outlasts its wound only
//! while the deciding shard is down. Timers choose when to ask, never the outcome.

use std::time::Duration;

use flushline_faults::Mutant;
use flushline_protocol::{
    Decision, Lock, Proposal, RequestId, Route, ShardId, TransactionId, TransactionMessage,
};

use super::answers::resume_request;
use super::participant::Participant;
use super::records::PreparedTransaction;
use crate::gate::Dependency;
use crate::leader::exchanges::Exchange;
use crate::leader::locks::{LockDuration, LockSet, have_conflict};
use crate::leader::rules::route::{
    count_remaining_stages, find_deciding_shard, list_next_shards, list_participants,
};
use crate::leader::rules::striped_calls::{DELAYED_AGE_MS, find_time_change};
use crate::leader::scheduler::tasks::Task;
use crate::leader::wait::{Stop, TaskId, TaskResult, Wait};

/// How long a prepare may block others for each remaining stage. Each further attempt gets that much
/// more, so that a transaction on slow disks or links finishes.
const STAGE_TIMEOUT: Duration = Duration::from_millis(100);

/// On the default route, a prepare that blocks only other transactions gets this many timeouts.
const QUEUE_TIMEOUT_FACTOR: u32 = 10;

/// A prepare that waits for a middle participant is wounded once it has this age for each attempt, and
/// this many entries follow it.
const MAX_RETENTION_AGE: Duration = Duration::from_secs(5);
const MAX_RETENTION_ENTRIES: u64 = 1024;

/// Added to the age of a delayed time change at its first prepare.
const PRIORITY_AGE_MS: u64 = 3_600_000;

/// Lets a delayed time change go ahead of other calls on its later participants. A whole backlog is
/// prepared at once, and one older rename would otherwise wound each of its transactions in turn.
pub fn prioritize_time_change(vote: &mut Proposal) {
    if begins_delayed_time_change(vote, vote.request.age_ms) {
        vote.request.age_ms = vote.request.age_ms.saturating_add(PRIORITY_AGE_MS);
    }
}

pub fn begins_delayed_time_change(proposal: &Proposal, age_ms: u64) -> bool {
    proposal.prepares.is_empty()
        && age_ms >= DELAYED_AGE_MS
        && find_time_change(&proposal.request).is_some()
}

fn is_younger(prepared: &PreparedTransaction, task_id: TaskId) -> bool {
    let request = &prepared.proposal.request;
    prepared.task > task_id
        && (request.age_ms < PRIORITY_AGE_MS || find_time_change(request).is_none())
}

/// Whether `route` locks busy shards in no order, so that only the ages of calls may resolve its deadlocks.
fn is_unordered(route: Route) -> bool {
    route.is_parallel || route.first_shard.is_some()
}

impl Participant<'_> {
    /// Queues the task if `locks` are taken. If that wait may complete a deadlock, it wounds at once.
    pub(super) fn acquire_or_wound(
        &mut self,
        task_id: TaskId,
        proposal: &Proposal,
        locks: &[Lock],
        duration: LockDuration,
    ) -> TaskResult {
        let (request, set) = (proposal.request.id, LockSet::new(locks));
        let result = self.scheduler.acquire_locks(self.context, task_id, request, set, duration);
        match result {
            // Without a prepare, the transaction holds nothing.
            _ if proposal.prepares.is_empty() => {}
            // Such a route would lose to new calls at every attempt.
            Err(_) if is_unordered(proposal.route) => self.wound_prepares_if(|_, other| {
                is_younger(other, task_id) && have_conflict(locks, &other.proposal.locks)
            }),
            Err(Stop::Wait(Wait::LockRelease(blocker))) => {
                if let Some((id, other)) = self.transactions.find_prepare_by_task(blocker)
                    && match is_unordered(other.proposal.route) {
                        true => is_younger(other, task_id),
                        false => find_deciding_shard(&other.proposal) < self.context.config.shard,
                    }
                {
                    self.send_wound(id);
                }
            }
            _ => {}
        }
        result
    }

    pub fn wound_blocking_prepares(&mut self) {
        self.wound_prepares_if(Self::needs_wound);
    }

    /// `deciding_shard` retires no decision on a prepare that follows an unresolved one, so the outage of a
    /// middle participant would fill its memory and its disk.
    pub fn wound_prepares_that_retain_decisions(&mut self, deciding_shard: ShardId) {
        let (now, next_lsn) = (self.context.now, self.context.node.next_position().lsn);
        self.wound_prepares_if(|_, prepared @ PreparedTransaction { proposal, .. }| {
            let max_age = MAX_RETENTION_AGE.saturating_mul(proposal.attempt.saturating_add(1));
            now - prepared.prepared_at >= max_age
                && next_lsn.0 - prepared.own_prepare().position.lsn.0 >= MAX_RETENTION_ENTRIES
                && find_deciding_shard(proposal) == deciding_shard
                && list_participants(proposal).len() > 2
        });
    }

    fn needs_wound(&self, prepared: &PreparedTransaction) -> bool {
        let waits = [Wait::LockRelease(prepared.task), Wait::Resolution(prepared.task)];
        let mut waiters =
            waits.into_iter().flat_map(|it| self.scheduler.iter_waiters(it)).peekable();
        // Time changes share their locks. A task waits for one holder, so their wounds would follow in turn.
        if waiters.peek().is_none() && find_time_change(&prepared.proposal.request).is_none() {
            return false;
        }
        let proposal = &prepared.proposal;
        let factor = (count_remaining_stages(proposal) as u32).saturating_add(proposal.attempt);
        let timeout = (STAGE_TIMEOUT + self.context.config.relay_delay).saturating_mul(factor);
        let age = self.context.now - prepared.prepared_at;
        if age < timeout {
            return false;
        }
        // Transactions in ascending order cannot deadlock, and early aborts would only shuffle their
        // queue. But the head of that queue may wait for a shard that the others do not need.
        // The same holds for the renames that wait for their target, as long as they hold no lock.
        let is_target_first = proposal.route.first_shard.is_some();
        proposal.route != Route::default() && !is_target_first
            || age >= timeout.saturating_mul(QUEUE_TIMEOUT_FACTOR)
            || waiters.any(|task| match task {
                Task::Participate(waiter, _) => is_target_first && !waiter.prepares.is_empty(),
                _ => matches!(task, Task::Request(_) | Task::Stripe(_)),
            })
    }

    fn wound_prepares_if(&mut self, predicate: impl Fn(&Self, &PreparedTransaction) -> bool) {
        let prepares = self.transactions.prepared.iter();
        let ids = prepares.filter(|(_, prepared)| predicate(self, prepared)).map(|(&id, _)| id);
        Vec::from_iter(ids).into_iter().for_each(|id| self.send_wound(id));
    }

    /// Replaces the votes for the cancelled `request` by a wound. The deciding shard would otherwise
    /// execute it at the end of its outage.
    pub fn withdraw_votes(&mut self, request: RequestId) {
        let prepares = self.transactions.prepared.iter();
        let ids = prepares.filter(|(_, prepared)| prepared.proposal.request.id == request);
        for id in Vec::from_iter(ids.map(|(&id, _)| id)) {
            for shard in list_next_shards(&self.transactions.prepared[&id].proposal) {
                self.exchanges.end_exchange(Exchange::Vote(id, shard));
            }
            self.send_wound(id);
        }
    }

    fn send_wound(&mut self, id: TransactionId) {
        let (exchange, prepared) = (Exchange::Wound(id), &self.transactions.prepared[&id]);
        if self.exchanges.get_destination(exchange).is_none() && !Mutant::NoWound.is_active() {
            // The receiver takes the prepare as saved, and would report its loss as a rollback.
            let dependency = Dependency::Entry(prepared.own_prepare().position.lsn)
                .drop_if_active(Mutant::EarlyWound);
            let shard = find_deciding_shard(&prepared.proposal);
            let wound = TransactionMessage::Wound(prepared.proposal.clone());
            self.exchanges.send_until_answered(self.context, exchange, shard, dependency, wound);
        }
    }

    /// Runs on the deciding shard. `proposal` has only the prepares up to that of the wound's sender.
    pub fn abort_transaction(&mut self, id: TransactionId, proposal: &Proposal) -> TaskResult {
        if self.answer_repeated_vote(id, &proposal.prepares) {
            return Ok(());
        }
        self.wait_for_checks_of(proposal.prepares.iter().map(|prepare| prepare.shard))?;
        self.append_decision(id, proposal, None, false)?;
        self.scheduler.cancel_vote(self.context, id);
        Ok(())
    }

    /// Handles the `decision` of a transaction that this shard has not prepared.
    pub fn handle_early_abort(&mut self, decision: &Decision) {
        self.scheduler.cancel_vote(self.context, decision.transaction);
        if decision.prepares.iter().all(|prepare| prepare.shard != self.context.config.shard) {
            resume_request(self.scheduler, self.exchanges, decision.request);
        }
    }
}
