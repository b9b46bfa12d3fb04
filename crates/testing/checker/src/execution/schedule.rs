//! Plans where the participants of each transaction synchronize.
//!
//! A participant may stand anywhere between its prepare and its resolution. The plan simulates all
//! shards advancing one entry per tick, and stops each participant where it then is when the deciding
//! shard reaches the decision, so that they rarely wait long. It depends only on the logs, which
//! keeps the report independent of the threads.

use flushline_history::EntryLabel;
use flushline_protocol::{Lsn, Prepare};
use rustc_hash::FxHashSet;

use super::Executor;
use super::join::OpenPrepare;
use crate::workers::Barrier;

/// Bounds the planning that is wasted if a shard turns out to wait for an operation's outcome.
const MAX_TICK_COUNT: usize = 2048;

/// Returns a barrier for each decision, with the LSN that each participant executes before it, and
/// then one for the remaining entries of each shard.
pub(super) fn schedule_decisions(executors: &[&mut Executor]) -> Vec<Barrier<Lsn>> {
    let mut lsns: Vec<_> = executors.iter().map(|executor| executor.executed.lsn).collect();
    let mut logs: Vec<_> = executors
        .iter()
        .map(|executor| {
            executor
                .entries
                .iter()
                .take_while(|entry| entry.position.lsn <= executor.limit)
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
