//! `linearizability` of the reads that a client answers from its leases.
//!
//! No change executes while a client may still use a lease on what it writes. So a cached result is that of
//! every saved state from its grants to the moment at which the client read its clock. The checker takes the
//! latest state that is certain to be among those, and judges the read there as if the shard had answered it.

use std::ops::Range;

use flushline_protocol::{LogPosition, Lsn};

use super::bounds::LowerBounds;
use super::cached_batch::{CachedRead, CachedReadBatch};
use super::checks::{
    ChunkResults, ReadChecker, check_result, find_missed_write, find_resolved_conflict,
};
use super::past_state::PastState;
use crate::Rule;
use crate::execution::Executor;
use crate::execution::results::Mismatch;
use crate::execution::transactions::conflicts::Access;
use crate::execution::verdicts::Verdicts;
use crate::model::{Footprint, Object};

#[derive(Default)]
pub(crate) struct CachedReads {
    /// Those of the current window, until its bounds are complete.
    arrived: Vec<CachedReadBatch>,
    /// Their instants have the positions at which their reads are checked.
    queued: Vec<CachedReadBatch>,
    /// For each forced start, the last entry that it kept and the last one that it abandoned.
    abandoned_ranges: Vec<[LogPosition; 2]>,
}

/// Abandoned entries change nothing, so each has the state of the last entry that was kept.
fn replace_abandoned_positions(batch: &mut CachedReadBatch, [end, last]: [LogPosition; 2]) {
    for (_, position) in batch.instants.iter_mut().filter(|it| it.1 > end && it.1 <= last) {
        *position = end;
    }
}

impl CachedReads {
    pub fn add_batch(&mut self, batch: CachedReadBatch) {
        self.arrived.push(batch);
    }

    /// A forced start has abandoned the entries after `end`, up to `last`.
    pub fn abandon_entries(&mut self, end: LogPosition, last: LogPosition) {
        self.abandoned_ranges.push([end, last]);
        self.queued.iter_mut().for_each(|batch| replace_abandoned_positions(batch, [end, last]));
    }

    /// `bounds` must be complete for the window.
    pub(super) fn queue_batches(&mut self, bounds: &LowerBounds, is_stopped: bool) {
        for mut batch in self.arrived.drain(..).filter(|_| !is_stopped) {
            for &range in &self.abandoned_ranges {
                replace_abandoned_positions(&mut batch, range);
            }
            for (time, position) in &mut batch.instants {
                *position = bounds.find_bound(*time).position.max(*position);
            }
            self.queued.push(batch);
        }
    }

    pub fn take_queued(&mut self) -> Vec<CachedReadBatch> {
        std::mem::take(&mut self.queued)
    }

    pub(super) fn keep_unchecked(&mut self, mut batches: Vec<CachedReadBatch>) {
        batches.retain(|batch| !batch.reads.is_empty());
        self.queued = batches;
    }

    /// Reports the reads whose positions the whole log lacks.
    pub fn check_remainder(&mut self, verdicts: &mut Verdicts) {
        for batch in self.take_queued() {
            batch
                .reads
                .iter()
                .for_each(|it| verdicts.report_unsaved_read(&batch.build_request(it)));
        }
    }
}

/// The latest evaluation of an answer that had the expected result.
#[derive(Clone)]
struct Evaluation {
    lsn: Lsn,
    /// Indexes into the objects that the evaluations of the batch have read.
    objects: Range<usize>,
}

impl ReadChecker<'_> {
    /// Leaves in `batch` the reads after `end`. It evaluates an answer again only if its objects may have changed.
    pub(super) fn check_cached_reads(&self, batch: &mut CachedReadBatch) -> ChunkResults {
        let (Executor { model, own_writes, .. }, mut results) =
            (self.executor, self.build_results());
        let get_instant = |read: &CachedRead| batch.instants[read.instant_index as usize];
        let ready_count =
            batch.reads.iter().take_while(|it| get_instant(it).1.lsn <= self.end).count();
        let mut evaluations = vec![None::<Evaluation>; batch.answers.len()];
        let (mut objects, mut footprint) = (Vec::<Object>::new(), Footprint::default());
        for read in &batch.reads[..ready_count] {
            let ((time, position), index) = (get_instant(read), read.answer_index as usize);
            let kind = batch.answers[index].call.operation.kind();
            results.verdicts.count_operations(kind, read.count.into());
            let (fences, build_request) =
                (&self.executor.sessions.fences, || batch.build_request(read));
            results
                .verdicts
                .report_mismatch(fences.check_cached_read((read.id.client, time), build_request));
            if self.executor.log.find_term_start(position.lsn).0.term != position.term {
                results.verdicts.report_unsaved_read(&batch.build_request(read));
                continue;
            }
            let is_unchanged = evaluations[index].as_ref().is_some_and(|earlier| {
                let may_change = |&it: &Object| model.versions.may_change_after(it, earlier.lsn);
                earlier.lsn <= position.lsn
                    && !objects[earlier.objects.clone()].iter().any(may_change)
            });
            if is_unchanged
                && self.first_open_prepare.is_none_or(|prepare| prepare > position.lsn)
                && !own_writes.has_unexecuted_mutation(read.id.client, time)
            {
                continue;
            }
            if self.check_cached_read(batch, read, &mut footprint, &mut results) && !is_unchanged {
                let start = objects.len();
                objects.extend(&footprint.reads);
                evaluations[index] =
                    Some(Evaluation { lsn: position.lsn, objects: start..objects.len() });
            }
        }
        batch.reads.drain(..ready_count);
        results
    }

    /// Returns whether `read` has the expected result, and fills `footprint`.
    fn check_cached_read(
        &self,
        batch: &CachedReadBatch,
        read: &CachedRead,
        footprint: &mut Footprint,
        results: &mut ChunkResults,
    ) -> bool {
        let (Executor { model, own_writes, conflicts, .. }, verdicts) =
            (self.executor, &mut results.verdicts);
        let (time, LogPosition { lsn, .. }) = batch.instants[read.instant_index as usize];
        let (request, state) = (batch.build_request(read), PastState::new(model, lsn));
        if let Err(Mismatch { message, evidence, .. }) = check_result(&state, &request, footprint) {
            let message =
                format!("from its client's cache, {message} at LSN {lsn}, which was saved");
            verdicts.report_mismatch(Mismatch { rule: Rule::StaleCachedRead, message, evidence });
            return false;
        }
        let access = Access { lsn, request: read.id, time };
        if footprint.reads.iter().any(|&object| state.may_have_changed(object)) {
            verdicts.report_mismatch(find_resolved_conflict(&state, &request, access, footprint));
            verdicts.report_mismatch(find_missed_write(&state, &request, footprint));
        }
        if self.first_open_prepare.is_some_and(|prepare| prepare <= lsn) {
            conflicts.check_access(access, footprint, &[], &mut results.accesses);
        }
        if own_writes.is_overtaken_by(&request) {
            results.overtaking_reads.push((request.into(), footprint.reads.clone()));
        }
        true
    }
}
