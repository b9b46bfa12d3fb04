//! Checks the reads that the model has passed, on any number of threads.

use flushline_history::Completion;
use flushline_protocol::{LogPosition, Lsn, Success};

use super::batch::{ReadChunk, find_checked_position};
use super::own_writes::explain_missed_write;
use super::past_state::PastState;
use super::path_changes::is_unchanged;
use super::snapshots::StripeOutbox;
use super::versions::{ProvisionalWrite, ResolvedWrite};
use crate::Rule;
use crate::execution::Executor;
use crate::execution::results::{Mismatch, compare_replies, evaluate_on_states, to_completion};
use crate::execution::transactions::conflicts::{Access, AccessResults, Conflict};
use crate::execution::transactions::explain_conflict;
use crate::execution::verdicts::Verdicts;
use crate::model::{Footprint, Object, PREFETCH_CALL_COUNT};
use crate::request::Request;
use crate::workers::Workers;

/// The results for one chunk. They are merged in the order of the chunks, whichever thread had it.
pub(super) struct ChunkResults {
    pub verdicts: Verdicts,
    stripes: StripeOutbox,
    /// Of the reads after an open prepare, which may conflict with its transaction.
    pub accesses: AccessResults,
    /// The reads that follow a provisional mutation of their client which has yet to execute.
    pub overtaking_reads: Vec<(Box<Request>, Vec<Object>)>,
}

pub(super) struct ReadChecker<'a> {
    pub executor: &'a Executor,
    /// The highest LSN whose state the model has or had.
    pub end: Lsn,
    pub first_open_prepare: Option<Lsn>,
}

impl Executor {
    /// Call it after [`Self::audit_entries`] in each window.
    pub(in crate::execution) fn check_reads(&mut self, workers: &Workers) {
        let Some(end) = self.log.get_last_state() else { return };
        let mut chunks = std::mem::take(&mut self.reads.queued);
        let mut cached = self.cached_reads.take_queued();
        let first_open_prepare = self.conflicts.get_first_open_prepare();
        let checker = ReadChecker { executor: self, end, first_open_prepare };
        let mut ready = Vec::from_iter(chunks.iter_mut().filter(|chunk| chunk.min_lsn <= end));
        let results = workers.map_items(&mut ready, |chunk| checker.check_chunk(chunk));
        let cached_results = workers.map_items(&mut cached, |it| checker.check_cached_reads(it));
        results.into_iter().chain(cached_results).for_each(|results| self.merge_results(results));
        self.cached_reads.keep_unchecked(cached);
        chunks.retain(|chunk| !chunk.requests.is_empty());
        self.reads.queued = chunks;
        self.conflicts.end_window(workers);
        let lowest_position = self.reads.bounds.find_bound(self.reads.earliest_invocation).position;
        self.model.discard_past(lowest_position.lsn, workers);
    }

    fn merge_results(&mut self, mut results: ChunkResults) {
        self.verdicts.merge_verdicts(results.verdicts);
        self.stripes.events.append(&mut results.stripes.events);
        self.conflicts.merge_results(results.accesses);
        for (request, objects) in results.overtaking_reads {
            self.own_writes.add_read(request, objects);
        }
    }
}

impl ReadChecker<'_> {
    pub(super) fn build_results(&self) -> ChunkResults {
        ChunkResults {
            verdicts: self.executor.verdicts.to_empty(),
            stripes: StripeOutbox { shard: self.executor.stripes.shard, events: Vec::new() },
            accesses: AccessResults::default(),
            overtaking_reads: Vec::new(),
        }
    }

    /// Leaves in `chunk` the reads after `end`.
    fn check_chunk(&self, chunk: &mut ReadChunk) -> ChunkResults {
        let mut results = self.build_results();
        let mut footprint = Footprint::default();
        chunk.min_lsn = Lsn(u64::MAX);
        for requests in chunk.requests.chunks(PREFETCH_CALL_COUNT) {
            self.executor.model.state.prefetch_records(requests.iter());
        }
        chunk.requests.retain(|request| {
            let Some(position) = find_checked_position(request) else { return false };
            if position.lsn > self.end {
                chunk.min_lsn = chunk.min_lsn.min(position.lsn);
                return true;
            }
            self.check_read(request, position, &mut footprint, &mut results);
            false
        });
        results
    }

    fn check_read(
        &self,
        request: &Request,
        LogPosition { term, lsn }: LogPosition,
        footprint: &mut Footprint,
        results: &mut ChunkResults,
    ) {
        let (Executor { log, model, own_writes, conflicts, .. }, verdicts) =
            (self.executor, &mut results.verdicts);
        if log.find_term_start(lsn).0.term != term {
            return verdicts.report_unsaved_read(request);
        }
        let fences = &self.executor.sessions.fences;
        if !fences.is_empty() && request.call.operation.origin_shard() == model.state.shard {
            verdicts.report_mismatch(fences.check_request(request, lsn));
        }
        let state = PastState::new(model, lsn);
        match check_result(&state, request, footprint) {
            Ok(expected) => results.stripes.add_read(request, &expected),
            Err(mismatch) => verdicts.report_mismatch(mismatch),
        }
        // A provisional traverse takes effect with its mkdir, which may be saved after it returned.
        let earlier = log.find_latest_invocation(lsn).filter(|_| request.provisional.is_none());
        verdicts.check_real_time(request, earlier.unwrap_or_default());
        let time = request.completion.as_ref().map(|(time, _)| *time).unwrap_or_default();
        let access = Access { lsn, request: request.id, time };
        if footprint.reads.iter().any(|&object| state.may_have_changed(object)) {
            verdicts.report_mismatch(find_resolved_conflict(&state, request, access, footprint));
            verdicts.report_mismatch(find_missed_write(&state, request, footprint));
        }
        if own_writes.is_overtaken_by(request) {
            results.overtaking_reads.push((request.clone().into(), footprint.reads.clone()));
        }
        if self.first_open_prepare.is_some_and(|prepare| prepare <= lsn) {
            conflicts.check_access(access, footprint, &[], &mut results.accesses);
        }
    }
}

/// Returns the outcome of `request` on `state`, if its replies agree with that.
pub(super) fn check_result(
    state: &PastState,
    request: &Request,
    footprint: &mut Footprint,
) -> Result<Completion, Mismatch> {
    let mut result = evaluate_on_states(&[state], request, footprint)?;
    if let Ok(Success::Traversed(traversal)) = &mut result {
        let changes = footprint.reads.iter().map(|&object| state.find_path_change(object));
        traversal.is_unchanged = is_unchanged(&request.call.operation, traversal, changes);
    }
    let (expected, model) = (to_completion(request, result), state.model);
    compare_replies(request, &expected)
        .and_then(|()| model.deleted_inodes.check_reply(request))
        .and_then(|()| model.changelog.check_reply(request, state.lsn))
        .map_err(|it| {
            it.with_steps(model.executions.explain_writers_through(state.lsn, &footprint.reads))
        })?;
    Ok(expected)
}

/// Searches the transactions that were in doubt at `access` and are resolved now for one that writes what
/// `request` read.
pub(super) fn find_resolved_conflict(
    state: &PastState,
    request: &Request,
    access: Access,
    footprint: &Footprint,
) -> Option<Mismatch> {
    let is_read = |object, write: &ResolvedWrite| match (object, &footprint.page) {
        (Object::Contents(_), Some(page)) => {
            write.name.as_ref().is_some_and(|it| page.has_name(it))
        }
        _ => true,
    };
    for changes in state.iterate_windows() {
        let end = Lsn(access.lsn.0.saturating_add(changes.max_in_doubt_length));
        for &object in &footprint.reads {
            let writes = changes.resolved_writes.iterate_after(object, access.lsn);
            let Some((lsn, write)) = writes
                .take_while(|&(lsn, _)| lsn <= end)
                .find(|(_, write)| write.prepare <= access.lsn && is_read(object, write))
            else {
                continue;
            };
            let execution = state.model.executions.find_execution(lsn);
            let Some((execution, prepare)) =
                execution.and_then(|it| Some((it, it.prepare.as_ref()?)))
            else {
                let id = write.request;
                let predicate =
                    format!("conflicts with the transaction of {id}, which was in doubt");
                return Some(Mismatch::new(Rule::InDoubtConflict, request, predicate));
            };
            let conflict = Conflict { object, access, is_write: false };
            let interval = [&**prepare, &execution.entry];
            let mismatch = explain_conflict(state.model, write.request, interval, &conflict);
            return Some(mismatch.with_steps([execution.request.explain_invocation()]));
        }
    }
    None
}

/// Searches the executed mutations after `state` for a provisional one that `request` had to observe.
pub(super) fn find_missed_write(
    state: &PastState,
    request: &Request,
    footprint: &Footprint,
) -> Option<Mismatch> {
    let is_missed = |(_, write): &(Lsn, &ProvisionalWrite)| {
        write.replied < request.invoked
            && write.objects.iter().any(|it| footprint.reads.contains(it))
    };
    let (lsn, write) = state.iterate_windows().find_map(|changes| {
        changes.provisional_writes.iterate_after(request.id.client, state.lsn).find(is_missed)
    })?;
    Some(match state.model.executions.find_execution(lsn) {
        Some(execution) => explain_missed_write(request, &execution.request),
        None => {
            let id = write.request;
            let predicate = format!("does not observe its client's earlier provisional {id}");
            Mismatch::new(Rule::ClientOrder, request, predicate)
        }
    })
}
