//! Joins the logs at cross-shard transactions.
//!
//! A transaction is evaluated at its decision, while every other participant stands somewhere
//! between its prepare and its resolution. That is sound because each participant then verifies
//! that nothing in that interval conflicts with the transaction.

use flushline_history::EntryLabel;
use flushline_protocol::{Lsn, Prepare, RequestId, TransactionId};
use smallvec::SmallVec;

use super::Executor;
use super::accesses::Conflict;
use super::executor::LatestInvocation;
use super::results::{Mismatch, check_mutation, check_position};
use super::schedule::schedule_decisions;
use crate::audit::Entry;
use crate::model::Footprint;
use crate::request::Request;
use crate::workers::Workers;
use crate::{Actor, Rule, Step};

pub(super) struct OpenPrepare {
    entry: Entry,
    latest_invocation: LatestInvocation,
    /// This shard's part, once the decision to commit has been evaluated.
    part: Option<(Box<Request>, Footprint)>,
}

impl OpenPrepare {
    pub fn is_committed(&self) -> bool {
        self.part.is_some()
    }

    pub fn get_lsn(&self) -> Lsn {
        self.entry.position.lsn
    }
}

/// Executes everything that is ready.
pub(crate) fn advance_executors(executors: &mut [&mut Executor], workers: &Workers) {
    loop {
        workers.run_barriers(
            executors,
            &schedule_decisions(executors),
            Executor::execute_entries,
            |participants| _ = evaluate_decisions(participants),
        );
        // The schedule is bounded, and does not foresee which entries lack an outcome.
        if evaluate_decisions(executors) == 0 {
            break;
        }
    }
    if executors.iter().any(|executor| executor.is_stopped) {
        executors.iter_mut().for_each(|executor| executor.stop_execution());
    }
}

/// Evaluates the next entry of each of `executors`, which are in shard order, if it is a decision
/// that is ready and needs no shard but these. Returns the number of such decisions.
fn evaluate_decisions(executors: &mut [&mut Executor]) -> usize {
    (0..executors.len()).filter_map(|index| evaluate_decision(executors, index)).count()
}

fn evaluate_decision(executors: &mut [&mut Executor], index: usize) -> Option<()> {
    let EntryLabel::Decided { transaction, request: id, ref prepares, is_executed: true } =
        executors[index].peek_entry()?.label
    else {
        return None;
    };
    let mut indexes: SmallVec<[usize; 4]> = SmallVec::from_elem(index, 1);
    let mut is_prepared = true;
    for &Prepare { shard, position } in prepares {
        let participant_index =
            executors.binary_search_by_key(&shard, |executor| executor.state.shard).ok()?;
        let participant = &executors[participant_index];
        if participant.executed.lsn < position.lsn || participant.is_stopped {
            return None;
        }
        let prepare = participant.prepares.get(&transaction);
        is_prepared &= prepare.is_some_and(|prepare| prepare.entry.position == position);
        indexes.push(participant_index);
    }
    if indexes.iter().any(|&index| executors[index].awaits_outcome(id)) {
        return None;
    }
    let entry = executors[index].take_entry()?;
    if is_prepared {
        commit_transaction(executors, &indexes, entry, transaction, id);
    } else {
        // The transaction audit reports the missing prepare.
        executors[index].is_stopped = true;
    }
    Some(())
}

/// `indexes` starts with the deciding shard.
fn commit_transaction(
    executors: &mut [&mut Executor],
    indexes: &[usize],
    entry: Entry,
    transaction: TransactionId,
    id: RequestId,
) {
    let participants: SmallVec<[&Executor; 4]> =
        indexes.iter().map(|&index| &*executors[index]).collect();
    let mut footprint = Footprint::default();
    let result = check_mutation(&participants, &entry, id, &mut footprint).map_err(|mismatch| {
        // A write since a prepare makes the model evaluate other values than the servers did.
        let conflict = participants[1..].iter().find_map(|participant| {
            let prepare = &participant.prepares[&transaction].entry;
            let conflict = participant.accesses.find_conflict(prepare.position.lsn, &footprint)?;
            conflict
                .is_write
                .then(|| participant.explain_conflict(id, [prepare, &entry], &conflict))
        });
        conflict.unwrap_or(mismatch)
    });
    let prepares = participants[1..].iter().map(|participant| &participant.prepares[&transaction]);
    let latest_invocation = prepares.map(|prepare| prepare.latest_invocation).max();
    let origin = participants.iter().find(|participant| participant.mutations.contains_key(&id));
    let origin_term = origin.map(|origin| {
        origin.prepares.get(&transaction).map_or(&entry, |prepare| &prepare.entry).position.term
    });
    drop(participants);
    let request = indexes.iter().find_map(|&index| executors[index].mutations.remove(&id));
    let decider = &mut *executors[indexes[0]];
    if let Err(mismatch) = result {
        decider.is_stopped = true;
        return decider.report_mismatch(mismatch);
    }
    let request = request.expect("check_mutation found the request");
    // The replay of a mutation may span shards although its first execution did not.
    if request.provisional.as_ref().is_some_and(|reply| Some(reply.position.term) >= origin_term) {
        let message =
            format!("{} spans shards but got a provisional reply", request.describe_call());
        let evidence = request.explain_exchange();
        decider.report_mismatch(Mismatch { rule: Rule::EarlyProvisionalReply, message, evidence });
    }
    decider.order_after(latest_invocation.unwrap_or_default());
    decider.check_real_time(&request);
    decider.order_after((request.invoked, id));
    decider.cross_shard_count += u64::from(indexes.len() > 1);
    let latest_invocation = decider.latest_entry_invocation;
    for &index in &indexes[1..] {
        let participant = &mut *executors[index];
        let prepare = participant.prepares.get_mut(&transaction).expect("the caller found it");
        prepare.latest_invocation = latest_invocation;
        prepare.part = Some((request.clone(), footprint.take_part(participant.state.shard)));
    }
    executors[indexes[0]].apply_footprint(entry, request, &mut footprint);
}

impl Executor {
    pub(super) fn open_prepare(&mut self, entry: Entry, transaction: TransactionId) {
        let latest_invocation = self.latest_entry_invocation;
        self.prepares.insert(transaction, OpenPrepare { entry, latest_invocation, part: None });
    }

    pub(super) fn resolve_prepare(
        &mut self,
        entry: Entry,
        transaction: TransactionId,
        is_executed: bool,
    ) {
        let prepare = self.prepares.remove(&transaction);
        // The transaction audit reports an outcome that differs from the decision.
        self.is_stopped |= is_executed != prepare.as_ref().is_some_and(OpenPrepare::is_committed);
        let Some(OpenPrepare { entry: prepare, latest_invocation, part: Some(part) }) = prepare
        else {
            return;
        };
        let (request, mut footprint) = part;
        if let Some(conflict) = self.accesses.find_conflict(prepare.position.lsn, &footprint) {
            self.is_stopped |= conflict.is_write;
            let mut mismatch = self.explain_conflict(request.id, [&prepare, &entry], &conflict);
            mismatch.evidence.push(request.explain_invocation());
            self.report_mismatch(mismatch);
        }
        if is_executed && let Err(mismatch) = check_position(&request, &entry) {
            self.report_mismatch(mismatch);
        }
        self.order_after(latest_invocation);
        self.apply_footprint(entry, request, &mut footprint);
    }

    fn explain_conflict(
        &self,
        id: RequestId,
        interval: [&Entry; 2],
        conflict: &Conflict,
    ) -> Mismatch {
        let Conflict { object, access, is_write } = *conflict;
        let action =
            format!("{} {} {object}", access.request, if is_write { "wrote" } else { "read" });
        let message = format!(
            "{action} at LSN {}, in conflict with the transaction of {id}, which had been in doubt \
             on s{} since {}",
            access.lsn, self.state.shard, interval[0].position
        );
        let mut evidence = self.explain_execution(access.request);
        evidence.push(Step::new(access.time, Actor::Shard(self.state.shard), action));
        evidence.extend(interval.map(Entry::to_step));
        Mismatch { rule: Rule::InDoubtConflict, message, evidence }
    }
}
