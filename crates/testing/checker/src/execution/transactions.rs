//! Joins the logs at cross-shard transactions.
//!
//! A transaction is evaluated at its decision, while every other participant stands somewhere
//! between its prepare and its resolution. That is sound because each participant then verifies
//! that nothing in that interval conflicts with the transaction. No executor changes another: each
//! participant passes a [`Vote`] to the deciding shard, and gets a [`Commit`] back.

use std::collections::VecDeque;

use flushline_history::{Completion, EntryLabel};
use flushline_protocol::{Lsn, Prepare, RequestId, ShardId, TransactionId};
use smallvec::SmallVec;

use super::Executor;
use super::accesses::Conflict;
use super::mutations::{check_mutation, check_position};
use super::results::Mismatch;
use super::shard_model::ShardModel;
use super::verdicts::LatestInvocation;
use crate::audit::Entry;
use crate::model::Footprint;
use crate::request::Request;
use crate::{Actor, Rule, Step};

/// What a participant gives to the deciding shard.
pub(super) struct Vote<'a> {
    model: &'a ShardModel,
    prepare: &'a OpenPrepare,
    later_entries: &'a VecDeque<Entry>,
    /// From the origin shard.
    request: Option<Box<Request>>,
}

/// What the deciding shard returns to a participant.
pub(super) struct Commit {
    /// The entry that holds the decision.
    decision: (ShardId, Lsn),
    request: Box<Request>,
    expected: Completion,
    /// The participant's part.
    footprint: Footprint,
    latest_invocation: LatestInvocation,
}

pub(super) struct OpenPrepare {
    entry: Entry,
    latest_invocation: LatestInvocation,
    commit: Option<Commit>,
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
        let latest_invocation = self.log.latest_invocation;
        self.prepares.insert(transaction, OpenPrepare { entry, latest_invocation, commit: None });
    }

    /// Returns `None` unless one of `prepares` is open on this shard.
    pub(super) fn cast_vote(
        &mut self,
        transaction: TransactionId,
        id: RequestId,
        prepares: &[Prepare],
    ) -> Option<Vote<'_>> {
        let Self { model, log, mutations, .. } = self;
        let prepare = self.prepares.get(&transaction)?;
        let is_named = prepares
            .contains(&Prepare { shard: model.state.shard, position: prepare.entry.position });
        is_named.then(|| Vote {
            model,
            prepare,
            later_entries: &log.entries,
            request: mutations.unexecuted.remove(&id),
        })
    }

    /// Executes the mutation `id`, and returns a commit for each of `votes` unless that fails.
    pub(super) fn execute_mutation(
        &mut self,
        entry: Entry,
        id: RequestId,
        votes: &mut [Vote],
        footprint: &mut Footprint,
    ) -> Option<Vec<Commit>> {
        let foreign =
            votes.iter_mut().find_map(|vote| Some((vote.request.take()?, &vote.prepare.entry)));
        let origin_term = foreign.as_ref().map_or(&entry, |origin| origin.1).position.term;
        let request =
            foreign.map(|origin| origin.0).or_else(|| self.mutations.unexecuted.remove(&id));
        let result = check_mutation(
            &votes.iter().map(|vote| vote.model).chain([&self.model]).collect::<SmallVec<[_; 4]>>(),
            (&entry, self.log.out_of_space.remove(&entry.position)),
            (id, request),
            votes.iter().flat_map(|vote| vote.later_entries).chain(&self.log.entries),
            footprint,
        );
        // A write since a prepare makes the model evaluate other values than the servers did.
        let find_write = |&Vote { model, prepare, .. }: &Vote| {
            let conflict = model.accesses.find_conflict(prepare.get_lsn(), footprint)?;
            conflict
                .is_write
                .then(|| explain_conflict(model, id, [&prepare.entry, &entry], &conflict))
        };
        let result =
            result.map_err(|mismatch| votes.iter().find_map(find_write).unwrap_or(mismatch));
        let (request, expected) = self.verdicts.stop_on_error(result)?;
        // The replay of a mutation may span shards although its first execution did not.
        if !votes.is_empty()
            && request.provisional.as_ref().is_some_and(|reply| reply.position.term >= origin_term)
        {
            let predicate = "spans shards but got a provisional reply".into();
            self.verdicts.report_mismatch(Mismatch::new(
                Rule::EarlyProvisionalReply,
                &request,
                predicate,
            ));
        }
        if matches!(entry.label, EntryLabel::Executed(_))
            && self.sessions.evicted_clients.contains_key(&id.client)
        {
            let predicate = "executed after its client's eviction".into();
            self.verdicts.report_mismatch(
                Mismatch::new(Rule::UnexpectedExecution, &request, predicate)
                    .with_steps([entry.to_step()]),
            );
        }
        for vote in &*votes {
            self.log.order_after(vote.prepare.latest_invocation);
            self.cuts.require_entry((vote.model.state.shard, vote.prepare.get_lsn()));
        }
        self.cuts.add_mutation(&entry, &request);
        self.verdicts.check_real_time(&request, self.log.latest_invocation);
        self.log.order_after((request.invoked, id));
        self.verdicts.counts.cross_shard += u64::from(!votes.is_empty());
        let commits = votes.iter().map(|vote| Commit {
            decision: (entry.replica.shard, entry.position.lsn),
            request: request.clone(),
            expected: expected.clone(),
            footprint: footprint.take_part(vote.model.state.shard),
            latest_invocation: self.log.latest_invocation,
        });
        let commits = commits.collect();
        self.await_outcome(&request, &expected);
        self.apply_footprint(entry, None, request, footprint);
        Some(commits)
    }

    pub(super) fn handle_commit(&mut self, transaction: TransactionId, commit: Commit) {
        self.await_outcome(&commit.request, &commit.expected);
        self.prepares.get_mut(&transaction).expect("the shard has voted").commit = Some(commit);
    }

    fn await_outcome(&mut self, request: &Request, expected: &Completion) {
        if request.call.operation.origin_shard() == self.model.state.shard {
            self.mutations.defer_if_pending(request, expected);
        }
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
        self.apply_footprint(entry, Some(prepare.position.lsn), request, &mut footprint);
    }
}

fn explain_conflict(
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
