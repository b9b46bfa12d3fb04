//! Messages from other shards, and the periodic exchange that retires decisions.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_faults::Mutant;
use flushline_protocol::{
    EntryLabel, LeaderHint, Lock, LockMode, Object, Proposal, ReplicaId, RequestId, ShardId,
    TransactionMessage,
};

use super::Leader;
use super::locks::Lateness;
use super::requests::build_reply_lock;
use super::tasks::{Task, TaskResult, Wait};
use super::transactions::list_participants;
use crate::gate::{Dependency, Message};
use crate::host::Host;

/// A prepare without a decision after this long probably waits for a shard that is down.
const DECISION_OVERDUE_AGE: Duration = Duration::from_millis(100);

/// The same for a waiter that was overtaken before. It exceeds the restart of a whole shard.
const DECISION_LONG_OVERDUE_AGE: Duration = Duration::from_secs(5);

/// A decision that cannot retire after this long suggests that a participant has a new leader.
const RETIREMENT_OVERDUE_AGE: Duration = Duration::from_secs(2);

/// Whether `proposal` has visited the right shards, and this one is next.
fn is_valid_proposal(host: &Host, proposal: &Proposal) -> bool {
    let participants = list_participants(proposal);
    let visited = proposal.prepares.iter().map(|prepare| prepare.shard).chain([host.config.shard]);
    participants.len() >= 2
        && participants.starts_with(&visited.collect::<Vec<_>>())
        && participants.iter().all(|shard| shard.0 < host.config.shard_count)
        && proposal.locks.contains(&build_reply_lock(&proposal.request))
}

impl Leader {
    pub fn handle_transaction_message(
        &mut self,
        host: &mut Host,
        from: ReplicaId,
        message: TransactionMessage,
    ) {
        self.router.verify_sender(host, from);
        match message {
            // The origin repeats these. Later steps are always accepted, because they free locks.
            TransactionMessage::Fetch { .. } | TransactionMessage::Begin(_)
                if self.is_overloaded(host) => {}
            TransactionMessage::Fetch { request, objects } => {
                self.spawn_task(host, Task::Fetch { from, request, objects })
            }
            TransactionMessage::Fetched { request, facts } => self.handle_fetched(request, facts),
            TransactionMessage::Begin(proposal) | TransactionMessage::Vote(proposal) => {
                if is_valid_proposal(host, &proposal) {
                    self.admit_proposal(host, proposal);
                } else {
                    tracing::warn!(%from, request = %proposal.request.id, "dropped an invalid proposal");
                }
            }
            TransactionMessage::Decision(decision) => {
                self.handle_decision(host, decision.transaction, Some(decision))
            }
            TransactionMessage::Retired(id) => self.handle_decision(host, id, None),
            TransactionMessage::QueryResolved => {
                let position = host.node.executed_position();
                let lsn = self
                    .transactions
                    .find_oldest_prepare()
                    .unwrap_or(host.node.next_position().lsn);
                let answer =
                    Box::new(TransactionMessage::ResolvedBelow { lsn, position: *position });
                host.gate.send_when_saved(position.into(), Message::Transaction(from, answer));
            }
            TransactionMessage::ResolvedBelow { lsn, .. } => {
                self.transactions.advance_resolved(from.shard, lsn)
            }
        }
    }

    pub fn handle_leader_hint(&mut self, host: &mut Host, shard: ShardId, hint: LeaderHint) {
        if self.router.update_hint(host, shard, hint) {
            for decision in self.transactions.decided.values().map(|decided| &decided.decision) {
                if self
                    .transactions
                    .iter_unresolved(decision)
                    .any(|participant| participant == shard)
                {
                    self.router.send_once(
                        host,
                        shard,
                        Dependency::Entry(decision.position.lsn),
                        TransactionMessage::Decision(decision.clone()),
                    );
                }
            }
        }
    }

    pub fn handle_peer_reset(&mut self, peer: ReplicaId) {
        self.router.handle_peer_reset(peer);
    }

    pub(super) fn run_fetch(
        &self,
        host: &mut Host,
        from: ReplicaId,
        request: RequestId,
        objects: &[Object],
    ) -> TaskResult {
        let reads: Vec<_> = objects
            .iter()
            .map(|object| Lock { object: object.clone(), mode: LockMode::Shared })
            .collect();
        let answer = Box::new(TransactionMessage::Fetched {
            request,
            facts: self.read_facts(host, &reads)?,
        });
        host.gate.send_when_saved(
            self.overlay.find_dependency(&reads),
            Message::Transaction(from, answer),
        );
        Ok(())
    }

    /// Lets the tasks that wait for an overdue transaction give up their other queue positions.
    pub(super) fn mark_overdue_prepares(&mut self, host: &mut Host) {
        let overdue_age = DECISION_OVERDUE_AGE + host.config.batching_delay;
        let overdue = self
            .transactions
            .prepared
            .iter()
            .filter(|(_, prepared)| host.now - prepared.prepared_at >= overdue_age);
        let overdue = overdue.map(|(id, it)| (*id, it.task, host.now - it.prepared_at));
        for (id, task, age) in overdue.collect::<Vec<_>>() {
            let lateness = if age < DECISION_LONG_OVERDUE_AGE {
                Lateness::Overdue
            } else {
                Lateness::LongOverdue
            };
            if Mutant::AbortOnTimeout.is_active() {
                self.handle_decision(host, id, None);
            } else if self.locks.set_lateness(task, lateness) {
                self.tasks.wake_waiters(Wait::LockRelease(task));
            }
        }
    }

    /// Deletes the decisions that all participants have saved, and asks about the others.
    pub(super) fn retire_decisions(&mut self, host: &mut Host) {
        while let ids = self.transactions.list_retirable()
            && !ids.is_empty()
            && let Ok(mut draft) = self.draft_entry(host, &[])
        {
            self.transactions.record_retirement(&mut draft, &ids);
            self.append_entry(host, &EntryLabel::Internal, draft);
        }
        let mut is_overdue_by_shard = BTreeMap::<ShardId, bool>::new();
        for decided in self.transactions.decided.values() {
            for shard in self.transactions.iter_unresolved(&decided.decision) {
                *is_overdue_by_shard.entry(shard).or_default() |=
                    host.now - decided.decided_at >= RETIREMENT_OVERDUE_AGE;
            }
        }
        for (shard, is_overdue) in is_overdue_by_shard {
            self.router.send_once(host, shard, Dependency::None, TransactionMessage::QueryResolved);
            if is_overdue {
                self.router.probe_shard(host, shard);
            }
        }
    }
}
