//! Joins the logs at cross-shard transactions.
//!
//! Each member evaluates a transaction on its own model and the votes of the others: the deciding
//! shard at its decision, and a participant somewhere between its prepare and its resolution. That is
//! sound because each participant then verifies that nothing in that interval conflicts with the
//! transaction. The origin shard also compares the result with what the client was told.

mod access_log;
pub(super) mod conflicts;
pub(super) mod guess;
pub(super) mod lookahead;
pub(super) mod votes;

use flushline_history::Completion;
use flushline_protocol::{Lsn, RequestId, ShardId, TransactionId};

use self::conflicts::Conflict;
use self::votes::{Transaction, Vote};
use super::Executor;
use super::changelog::ForeignPart;
use super::mutations::{check_mutation, check_position};
use super::results::{Mismatch, evaluate_request};
use super::shard_model::ShardModel;
use super::verdicts::LatestInvocation;
use crate::audit::Entry;
use crate::model::{Effect, Footprint, StateView};
use crate::request::Request;
use crate::workers::Workers;
use crate::{Actor, Rule, Step};

/// An evaluated transaction.
pub(super) struct Commit {
    /// The entry that holds the decision.
    decision: (ShardId, Lsn),
    request: Box<Request>,
    /// This shard's part.
    pub footprint: Footprint,
    pub latest_invocation: LatestInvocation,
    has_succeeded: bool,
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

/// A transaction whose outcome is computed, but not yet judged.
struct Evaluation {
    transaction: Box<Transaction>,
    own_vote: Vote,
    is_origin: bool,
    /// Only the origin has a mismatch.
    result: Result<(Box<Request>, Completion), Option<Mismatch>>,
    /// This shard's part.
    footprint: Footprint,
    has_effects: bool,
    /// Those on the other shards. Only a shard with a changelog keeps them.
    foreign_effects: Vec<Effect>,
}

impl Executor {
    pub(super) fn open_prepare(&mut self, entry: Entry, transaction: TransactionId) {
        let (lsn, latest_invocation) = (entry.position.lsn, self.log.latest_invocation);
        self.conflicts.open_prepare(lsn);
        let commit = self.evaluate_transaction(&entry).and_then(|evaluation| {
            self.conflicts.add_footprint(lsn, &evaluation.footprint);
            self.judge_transaction(&entry, evaluation)
        });
        let prepare = OpenPrepare { entry, latest_invocation, commit };
        // The transaction audit reports a prepare that is replaced.
        if let Some(forgotten) = self.prepares.insert(transaction, prepare) {
            self.close_prepare(&forgotten);
        }
    }

    fn close_prepare(&mut self, prepare: &OpenPrepare) -> Option<Conflict> {
        let footprint = prepare.commit.as_ref().map(|commit| &commit.footprint);
        self.conflicts.close_prepare(prepare.get_lsn(), footprint)
    }

    /// Evaluates the prepares of earlier windows that have got their votes.
    pub(super) fn commit_open_prepares(&mut self, workers: &Workers) {
        let prepares = self.prepares.iter().map(|(&id, prepare)| (prepare.get_lsn(), id));
        let mut prepares =
            Vec::from_iter(prepares.filter(|it| self.lookahead.transactions.contains_key(&it.0)));
        prepares.sort_unstable();
        let evaluations = Vec::from_iter(prepares.into_iter().filter_map(|(lsn, id)| {
            let entry = self.prepares[&id].entry.clone();
            let evaluation = self.evaluate_transaction(&entry)?;
            self.conflicts.add_footprint(lsn, &evaluation.footprint);
            Some((id, entry, evaluation))
        }));
        let Some((_, first, _)) = evaluations.first() else { return };
        self.conflicts.search_log(first.position.lsn, workers);
        for (id, entry, evaluation) in evaluations {
            let Some(commit) = self.judge_transaction(&entry, evaluation) else { break };
            self.prepares.get_mut(&id).expect("the prepare was just listed").commit = Some(commit);
        }
    }

    pub(super) fn execute_decision(&mut self, entry: Entry) {
        let members = &self.lookahead.transactions[&entry.position.lsn].members;
        let prepares = members.iter().filter(|member| member.0 != entry.replica.shard);
        prepares.for_each(|&prepare| self.cuts.require_entry(prepare));
        let is_cross_shard = members.len() > 1;
        let evaluation = self.evaluate_transaction(&entry);
        if let Some(Evaluation {
            transaction,
            result: Ok((request, _)),
            footprint,
            has_effects: true,
            foreign_effects,
            ..
        }) = &evaluation
            && self.model.changelog.has_consumers()
        {
            let prepares =
                transaction.members.iter().filter(|member| member.0 != entry.replica.shard);
            let (predecessors, votes) = (prepares.copied().collect(), &transaction.votes[..]);
            let foreign =
                ForeignPart { predecessors, effects: foreign_effects, votes, is_resolution: false };
            self.model.changelog.add_entry(
                &entry,
                request,
                (&footprint.effects, &self.model.state),
                foreign,
            );
        }
        let Some(commit) = evaluation.and_then(|it| self.judge_transaction(&entry, it)) else {
            return;
        };
        self.verdicts.cross_shard_count += u64::from(is_cross_shard);
        self.cuts.add_mutation(&entry, &commit.request);
        self.log.order_after(commit.latest_invocation);
        self.apply_footprint(entry, None, commit.request, &commit.footprint);
    }

    /// Returns `None` if the transaction that `entry` prepares or decides lacks a vote, or if
    /// re-execution stops.
    fn evaluate_transaction(&mut self, entry: &Entry) -> Option<Evaluation> {
        let (lsn, transactions) = (entry.position.lsn, &mut self.lookahead.transactions);
        transactions
            .get(&lsn)
            .filter(|transaction| transaction.has_all_votes() && !self.verdicts.is_stopped)?;
        let mut transaction = transactions.remove(&lsn)?;
        let own_vote = transaction.own_vote.take()?;
        // The other members rely on these values.
        if !own_vote.values.iter().all(|value| self.model.state.has_value(value)) {
            self.verdicts.is_stopped = true;
            return None;
        }
        let invocation = transaction.request.take();
        let Transaction { request_id: id, ref decision, ref votes, ref members, .. } = *transaction;
        let claimed_error = votes.iter().chain([&own_vote]).find_map(|vote| vote.claimed_error);
        let origin = match &invocation {
            Some(request) => request.call.operation.origin_shard(),
            None if members.iter().any(|member| member.0 == transaction.id.shard) => {
                transaction.id.shard
            }
            None => decision.replica.shard,
        };
        let (is_origin, mut footprint) = (origin == own_vote.shard, Footprint::default());
        let result = if is_origin {
            let decisions = self.lookahead.transactions.values().map(|other| &other.decision);
            check_mutation(
                (&self.model, votes),
                (decision, claimed_error),
                (id, invocation.and_then(|_| self.mutations.unexecuted.remove(&id))),
                self.log.entries.iter().chain(decisions),
                &mut footprint,
            )
            .map_err(Some)
        } else {
            invocation.ok_or(None).and_then(|request| {
                let result =
                    evaluate_request(&self.model, votes, &request, claimed_error, &mut footprint);
                result.map(|expected| (request, expected)).map_err(|_| None)
            })
        };
        let (has_effects, mut foreign_effects) = (!footprint.effects.is_empty(), Vec::new());
        if self.model.changelog.has_consumers() {
            foreign_effects.extend(
                footprint.effects.extract_if(.., |effect| effect.shard() != own_vote.shard),
            );
        }
        let footprint = footprint.into_part(own_vote.shard);
        Some(Evaluation {
            transaction,
            own_vote,
            is_origin,
            result,
            footprint,
            has_effects,
            foreign_effects,
        })
    }

    /// Stops re-execution and returns `None` if the model cannot reproduce the transaction.
    fn judge_transaction(&mut self, entry: &Entry, evaluation: Evaluation) -> Option<Commit> {
        let Evaluation { transaction, own_vote, is_origin, mut result, footprint, .. } = evaluation;
        let Transaction { request_id: id, ref decision, ref votes, .. } = *transaction;
        // A write since the prepare makes the model evaluate other values than the servers did.
        if let Some(conflict) =
            self.conflicts.get_conflict(entry.position.lsn).filter(|it| it.is_write)
        {
            result = Err(Some(explain_conflict(&self.model, id, [entry, decision], &conflict)));
        }
        self.verdicts.is_stopped |= result.is_err();
        let (request, expected) =
            result.map_err(|mismatch| self.verdicts.report_mismatch(mismatch)).ok()?;
        let latest_invocation = transaction.join_votes(own_vote.order).latest_invocation;
        if is_origin {
            // The replay of a mutation may span shards although its first execution did not.
            let reply = request.provisional.as_ref().filter(|_| !votes.is_empty());
            if reply.is_some_and(|reply| reply.position.term >= entry.position.term) {
                let predicate = "spans shards but got a provisional reply".into();
                let mismatch = Mismatch::new(Rule::EarlyProvisionalReply, &request, predicate);
                self.verdicts.report_mismatch(mismatch);
            }
            let mismatch = self.sessions.fences.check_request(&request, entry.position.lsn);
            self.verdicts.report_mismatch(mismatch.map(|it| it.with_steps([entry.to_step()])));
            self.verdicts.check_real_time(&request, latest_invocation);
            self.mutations.defer_if_pending(&request, &expected);
        }
        Some(Commit {
            decision: (decision.replica.shard, decision.position.lsn),
            footprint,
            latest_invocation: latest_invocation.max((request.invoked, request.id)),
            request,
            has_succeeded: matches!(expected, Completion::Finished { result: Ok(_), .. }),
        })
    }

    pub(super) fn resolve_prepare(
        &mut self,
        entry: Entry,
        transaction: TransactionId,
        is_executed: bool,
    ) {
        let prepare = self.prepares.remove(&transaction);
        let conflict = prepare.as_ref().and_then(|prepare| self.close_prepare(prepare));
        if let Some(prepare) = &prepare {
            if prepare.commit.as_ref().is_none_or(|commit| !commit.has_succeeded) {
                self.model.quotas.add_failed_prepare(prepare.latest_invocation.0, &entry);
            }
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
        let Commit { decision, request, footprint, latest_invocation, has_succeeded } = commit;
        if has_succeeded && self.model.changelog.has_consumers() {
            let foreign = ForeignPart {
                predecessors: vec![decision],
                is_resolution: true,
                ..Default::default()
            };
            self.model.changelog.add_entry(
                &entry,
                &request,
                (&footprint.effects, &self.model.state),
                foreign,
            );
        }
        if let Some(conflict) = conflict {
            self.verdicts.is_stopped |= conflict.is_write;
            let mismatch = explain_conflict(&self.model, request.id, [&prepare, &entry], &conflict);
            self.verdicts.report_mismatch(mismatch.with_steps([request.explain_invocation()]));
        }
        self.verdicts
            .report_mismatch(check_position(&request, &entry).err().filter(|_| is_executed));
        self.log.order_after(latest_invocation);
        self.apply_footprint(entry, Some(prepare.into()), request, &footprint);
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
    let mut evidence = model.executions.explain_execution(access.request);
    evidence.push(Step::new(access.time, Actor::Shard(model.state.shard), action));
    evidence.extend(interval.map(Entry::to_step));
    Mismatch { rule: Rule::InDoubtConflict, message, evidence }
}
