//! Joins the logs at cross-shard transactions.
//!
//! Each member evaluates a transaction on its own model and the votes of the others: the deciding
//! shard at its decision, and a participant somewhere between its prepare and its resolution. That is
//! sound because each participant then verifies that nothing in that interval conflicts with the
//! transaction. The origin shard also compares the result with what the client was told.

pub(super) mod guess;
pub(super) mod lookahead;
pub(super) mod votes;

use flushline_protocol::{Lsn, RequestId, ShardId, TransactionId};

use self::votes::{Transaction, Vote};
use super::Executor;
use super::mutations::accesses::Conflict;
use super::mutations::{check_mutation, check_position};
use super::results::{Mismatch, evaluate_request};
use super::shard_model::ShardModel;
use super::verdicts::LatestInvocation;
use crate::audit::Entry;
use crate::model::{Footprint, StateView};
use crate::request::Request;
use crate::{Actor, Rule, Step};

/// An evaluated transaction.
pub(super) struct Commit {
    /// The entry that holds the decision.
    decision: (ShardId, Lsn),
    request: Box<Request>,
    /// This shard's part.
    pub footprint: Footprint,
    pub latest_invocation: LatestInvocation,
}

pub(super) struct OpenPrepare {
    pub entry: Entry,
    pub latest_invocation: LatestInvocation,
    pub commit: Option<Commit>,
}

impl OpenPrepare {
    pub fn is_committed(&self) -> bool {
        self.commit.is_some()
    }

    pub fn get_lsn(&self) -> Lsn {
        self.entry.position.lsn
    }
}

impl Executor {
    pub(super) fn open_prepare(&mut self, entry: Entry, transaction: TransactionId) {
        let (latest_invocation, commit) =
            (self.log.latest_invocation, self.evaluate_transaction(&entry));
        self.prepares.insert(transaction, OpenPrepare { entry, latest_invocation, commit });
    }

    pub(super) fn commit_open_prepares(&mut self) {
        let prepares = self.prepares.iter().map(|(&id, prepare)| (prepare.get_lsn(), id));
        let mut prepares = Vec::from_iter(prepares);
        prepares.sort_unstable();
        for (_, id) in prepares {
            let mut prepare = self.prepares.remove(&id).expect("the prepare was just listed");
            prepare.commit = self.evaluate_transaction(&prepare.entry).or(prepare.commit);
            self.prepares.insert(id, prepare);
        }
    }

    pub(super) fn execute_decision(&mut self, entry: Entry) {
        let members = &self.lookahead.transactions[&entry.position.lsn].members;
        let prepares = members.iter().filter(|member| member.0 != entry.replica.shard);
        prepares.for_each(|&prepare| self.cuts.require_entry(prepare));
        let is_cross_shard = members.len() > 1;
        let Some(mut commit) = self.evaluate_transaction(&entry) else { return };
        self.verdicts.counts.cross_shard += u64::from(is_cross_shard);
        self.cuts.add_mutation(&entry, &commit.request);
        self.log.order_after(commit.latest_invocation);
        self.apply_footprint(entry, None, commit.request, &mut commit.footprint);
    }

    /// Returns `None` if the transaction that `entry` prepares or decides lacks a vote, or if
    /// re-execution stops.
    fn evaluate_transaction(&mut self, entry: &Entry) -> Option<Commit> {
        let (lsn, transactions) = (entry.position.lsn, &mut self.lookahead.transactions);
        transactions
            .get(&lsn)
            .filter(|transaction| transaction.has_all_votes() && !self.verdicts.is_stopped)?;
        let mut transaction = transactions.remove(&lsn)?;
        let vote = transaction.own_vote.take()?;
        // The other members rely on these values.
        let is_confirmed = vote.values.iter().all(|value| self.model.state.has_value(value));
        let mut footprint = Footprint::default();
        let request = is_confirmed
            .then(|| self.check_transaction(entry, &mut transaction, &vote, &mut footprint));
        let Some(request) = request.flatten() else {
            self.verdicts.is_stopped = true;
            return None;
        };
        let latest_invocation = transaction.join_votes(vote.order).latest_invocation;
        Some(Commit {
            decision: (transaction.decision.replica.shard, transaction.decision.position.lsn),
            footprint: footprint.into_part(vote.shard),
            latest_invocation: latest_invocation.max((request.invoked, request.id)),
            request,
        })
    }

    /// Fills `footprint`. Returns the request, unless the model cannot reproduce the transaction.
    fn check_transaction(
        &mut self,
        entry: &Entry,
        transaction: &mut Transaction,
        own_vote: &Vote,
        footprint: &mut Footprint,
    ) -> Option<Box<Request>> {
        let invocation = transaction.request.take();
        let Transaction { request_id: id, ref decision, ref votes, ref members, .. } = *transaction;
        let claims_no_space = votes.iter().chain([own_vote]).any(|vote| vote.claims_no_space);
        let origin = match &invocation {
            Some(request) => request.call.operation.origin_shard(),
            None if members.iter().any(|member| member.0 == transaction.id.shard) => {
                transaction.id.shard
            }
            None => decision.replica.shard,
        };
        let result = if origin == own_vote.shard {
            let decisions = self.lookahead.transactions.values().map(|other| &other.decision);
            check_mutation(
                (&self.model, votes),
                (decision, claims_no_space),
                (id, invocation.and_then(|_| self.mutations.unexecuted.remove(&id))),
                self.log.entries.iter().chain(decisions),
                footprint,
            )
            .map_err(Some)
        } else {
            // The origin reports a mismatch.
            let request = invocation?;
            let result = evaluate_request(&self.model, votes, &request, claims_no_space, footprint);
            result.map(|expected| (request, expected)).map_err(|_| None)
        };
        // A write since the prepare makes the model evaluate other values than the servers did.
        let conflict = self.model.accesses.find_conflict(entry.position.lsn, footprint);
        if let Some(conflict) = conflict.filter(|conflict| conflict.is_write) {
            let mismatch = explain_conflict(&self.model, id, [entry, decision], &conflict);
            self.verdicts.report_mismatch(mismatch);
            return None;
        }
        let (request, expected) =
            result.map_err(|mismatch| self.verdicts.report_mismatch(mismatch)).ok()?;
        if origin == own_vote.shard {
            // The replay of a mutation may span shards although its first execution did not.
            let reply = request.provisional.as_ref().filter(|_| !votes.is_empty());
            if reply.is_some_and(|reply| reply.position.term >= entry.position.term) {
                let predicate = "spans shards but got a provisional reply".into();
                let mismatch = Mismatch::new(Rule::EarlyProvisionalReply, &request, predicate);
                self.verdicts.report_mismatch(mismatch);
            }
            let order = transaction.join_votes(own_vote.order);
            self.verdicts.check_real_time(&request, order.latest_invocation);
            self.mutations.defer_if_pending(&request, &expected);
        }
        Some(request)
    }

    pub(super) fn resolve_prepare(
        &mut self,
        entry: Entry,
        transaction: TransactionId,
        is_executed: bool,
    ) {
        let prepare = self.prepares.remove(&transaction);
        if let Some(prepare) = &prepare {
            let commit = prepare
                .commit
                .as_ref()
                .map(|commit| (commit.decision, &commit.footprint.effects[..]));
            self.cuts.resolve_prepare(prepare.get_lsn(), commit, &self.model.state);
        }
        // The transaction audit reports an outcome that differs from the decision.
        self.verdicts.is_stopped |=
            is_executed != prepare.as_ref().is_some_and(OpenPrepare::is_committed);
        let Some(OpenPrepare { entry: prepare, commit: Some(commit), .. }) = prepare else {
            return;
        };
        let Commit { request, mut footprint, latest_invocation, .. } = commit;
        if let Some(conflict) = self.model.accesses.find_conflict(prepare.position.lsn, &footprint)
        {
            self.verdicts.is_stopped |= conflict.is_write;
            let mismatch = explain_conflict(&self.model, request.id, [&prepare, &entry], &conflict);
            self.verdicts.report_mismatch(mismatch.with_steps([request.explain_invocation()]));
        }
        self.verdicts
            .report_mismatch(check_position(&request, &entry).err().filter(|_| is_executed));
        self.log.order_after(latest_invocation);
        self.apply_footprint(entry, Some(prepare.into()), request, &mut footprint);
    }
}

pub(super) fn explain_conflict(
    model: &ShardModel,
    id: RequestId,
    interval: [&Entry; 2],
    conflict: &Conflict,
) -> Mismatch {
    let Conflict { object, access, is_write } = *conflict;
    let action = format!("{} {} {object}", access.request, if is_write { "wrote" } else { "read" });
    let message = format!(
        "{action} at LSN {}, in conflict with the transaction of {id}, which had been in doubt \
             on s{} since {}",
        access.lsn, model.state.shard, interval[0].position
    );
    let mut evidence = model.explain_execution(access.request);
    evidence.push(Step::new(access.time, Actor::Shard(model.state.shard), action));
    evidence.extend(interval.map(Entry::to_step));
    Mismatch { rule: Rule::InDoubtConflict, message, evidence }
}
