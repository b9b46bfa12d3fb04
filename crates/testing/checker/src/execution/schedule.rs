//! Plans where the participants of each transaction synchronize.
//!
//! A participant may stand anywhere between its prepare and its resolution. The plan simulates all
//! shards advancing one entry per tick, and stops each participant where it then is when the deciding
//! shard reaches the decision, so that they rarely wait long. It depends only on the logs, which
//! keeps the report independent of the threads.

use flushline_history::EntryLabel;
use flushline_protocol::{Lsn, Prepare};
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use super::Executor;
use super::transactions::OpenPrepare;
use crate::workers::{Barrier, Workers};

/// Bounds the planning that is wasted if a shard turns out to wait for an operation's outcome.
const MAX_TICK_COUNT: usize = 2048;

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
    if executors.iter().any(|executor| executor.verdicts.is_stopped) {
        executors.iter_mut().for_each(|executor| executor.stop_execution());
    }
}

/// Evaluates the next entry of each of `executors`, which are in shard order, if it is a decision
/// that is ready and needs no shard but these. Returns the number of such decisions.
fn evaluate_decisions(executors: &mut [&mut Executor]) -> usize {
    (0..executors.len()).filter_map(|index| evaluate_decision(executors, index)).count()
}

fn evaluate_decision(executors: &mut [&mut Executor], index: usize) -> Option<()> {
    let log = &executors[index].log;
    let EntryLabel::Decided { transaction, request: id, ref prepares, is_executed: true } =
        log.peek_entry()?.label
    else {
        return None;
    };
    let is_ready = |executor: &Executor| {
        !executor.verdicts.is_stopped && (log.is_overdue() || !executor.awaits_outcome(id))
    };
    let is_reached = |prepare: &Prepare| {
        let index =
            executors.binary_search_by_key(&prepare.shard, |executor| executor.model.state.shard);
        index.is_ok_and(|index| {
            executors[index].log.executed.lsn >= prepare.position.lsn && is_ready(executors[index])
        })
    };
    if !is_ready(executors[index]) || !prepares.iter().all(is_reached) {
        return None;
    }
    let prepares = SmallVec::<[_; 3]>::from_slice(prepares);
    let (earlier, [decider, later @ ..]) = executors.split_at_mut(index) else { return None };
    let is_participant = |executor: &&mut &mut Executor| {
        prepares.iter().any(|prepare| prepare.shard == executor.model.state.shard)
    };
    let mut participants: SmallVec<[_; 3]> =
        earlier.iter_mut().chain(later).filter(is_participant).collect();
    let votes = participants
        .iter_mut()
        .filter_map(|executor| executor.cast_vote(transaction, id, &prepares));
    let (entry, mut votes) = (decider.log.take_entry()?, Vec::from_iter(votes));
    if votes.len() < prepares.len() {
        // The transaction audit reports the missing prepare.
        decider.verdicts.is_stopped = true;
        return None;
    }
    let commits = decider.execute_mutation(entry, id, &mut votes, &mut Default::default())?;
    for (participant, commit) in participants.into_iter().zip(commits) {
        participant.handle_commit(transaction, commit);
    }
    Some(())
}

/// Returns a barrier for each decision, with the LSN that each participant executes before it, and
/// then one for the remaining entries of each shard.
fn schedule_decisions(executors: &[&mut Executor]) -> Vec<Barrier<Lsn>> {
    let mut lsns: Vec<_> = executors.iter().map(|executor| executor.log.executed.lsn).collect();
    let mut logs: Vec<_> = executors
        .iter()
        .map(|executor| {
            executor
                .log
                .entries
                .iter()
                .take_while(|entry| entry.position.lsn <= executor.log.limit)
                .peekable()
        })
        .collect();
    let (mut barriers, mut decided) = (Vec::new(), FxHashSet::default());
    for _ in 0..MAX_TICK_COUNT {
        let mut has_advanced = false;
        for (index, log) in logs.iter_mut().enumerate() {
            let is_reached = |prepare: &Prepare| {
                lsns.get(usize::from(prepare.shard.0)) >= Some(&prepare.position.lsn)
            };
            let entry = log.next_if(|entry| match &entry.label {
                EntryLabel::Decided { prepares, is_executed: true, .. } => {
                    prepares.iter().all(is_reached)
                }
                EntryLabel::Resolved { transaction, is_executed: true } => {
                    decided.remove(transaction)
                        || executors[index]
                            .prepares
                            .get(transaction)
                            .is_some_and(OpenPrepare::is_committed)
                }
                _ => true,
            });
            let Some(entry) = entry else { continue };
            if let EntryLabel::Decided { transaction, prepares, is_executed: true, .. } =
                &entry.label
            {
                let members = prepares.iter().map(|prepare| usize::from(prepare.shard.0));
                let mut barrier: Barrier<_> =
                    members.chain([index]).map(|member| (member, lsns[member])).collect();
                barrier.sort_unstable();
                barrier.dedup();
                barriers.push(barrier);
                decided.insert(*transaction);
            }
            (lsns[index], has_advanced) = (entry.position.lsn, true);
        }
        if !has_advanced {
            break;
        }
    }
    barriers
        .extend((0..executors.len()).map(|index| Barrier::from_elem((index, Lsn(u64::MAX)), 1)));
    barriers
}
