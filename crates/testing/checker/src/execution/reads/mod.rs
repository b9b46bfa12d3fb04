//! Queues the completed reads of one shard until the model has reached their positions.

pub(super) mod batch;
pub(super) mod bounds;
pub(super) mod cached;
pub(super) mod cached_batch;
mod change_filter;
mod checks;
pub(super) mod deleted_inodes;
pub(super) mod own_writes;
mod past_state;
pub(super) mod path_changes;
pub(super) mod snapshots;
mod version_log;
pub(super) mod versions;

use std::collections::VecDeque;
use std::time::Duration;

use flushline_history::Completion;
use flushline_protocol::{LogPosition, Lsn, RequestId, Timestamp};

use self::batch::{ReadBatch, ReadChunk, ReadSummary, find_checked_position};
use self::bounds::LowerBounds;
use super::Executor;
use crate::request::Request;

#[derive(Default)]
pub(super) struct Reads {
    pub bounds: LowerBounds,
    /// Those of the current window, until its bounds are complete.
    arrived: Vec<ReadBatch>,
    queued: Vec<ReadChunk>,
    /// Of `queued`, from the executed entry on, in the order of their LSNs.
    pub summaries: VecDeque<ReadSummary>,
    /// No read that completes after the current window is invoked before this time.
    earliest_invocation: Timestamp,
}

impl Reads {
    pub fn new(clock_uncertainty: Duration) -> Self {
        Self { bounds: LowerBounds::new(clock_uncertainty), ..Self::default() }
    }

    pub fn add_batch(&mut self, batch: ReadBatch) {
        self.arrived.push(batch);
    }

    /// Searches the reads that completed in the current window.
    pub fn find_read(&self, id: RequestId) -> Option<&Request> {
        self.arrived.iter().flat_map(ReadBatch::iterate_reads).find(|request| request.id == id)
    }

    /// Removes every queued read.
    pub fn take_queued(&mut self) -> impl Iterator<Item = Request> + use<> {
        self.summaries.clear();
        let requests = std::mem::take(&mut self.queued).into_iter().flat_map(|it| it.requests);
        requests.filter(|request| find_checked_position(request).is_some())
    }

    /// Gives the queued reads whose position `is_abandoned` the position `end`.
    pub fn move_reads(&mut self, end: LogPosition, is_abandoned: impl Fn(LogPosition) -> bool) {
        let mut batch = ReadBatch::default();
        for mut request in self.take_queued() {
            if let Some((
                _,
                Completion::Finished { position, .. } | Completion::Listed { position, .. },
            )) = &mut request.completion
                && position.lsn > end.lsn
                && is_abandoned(*position)
            {
                *position = end;
            }
            batch.add_read(request);
        }
        self.queued = batch.chunks;
        self.add_summaries(batch.summaries, Lsn(0));
    }

    fn add_summaries(&mut self, summaries: Vec<ReadSummary>, executed: Lsn) {
        self.summaries.extend(summaries.into_iter().filter(|it| it.position.lsn >= executed));
        self.summaries.make_contiguous().sort_by_key(|summary| summary.position.lsn);
    }
}

/// Returns one summary for each position.
fn merge_summaries(batches: &[ReadBatch]) -> Vec<ReadSummary> {
    let mut summaries = Vec::from_iter(batches.iter().flat_map(|it| &it.summaries).copied());
    summaries.sort_by_key(|summary| summary.position);
    summaries.dedup_by(|next, kept| {
        let is_equal = next.position == kept.position;
        if is_equal {
            kept.invocation = kept.invocation.max(next.invocation);
        }
        is_equal
    });
    summaries
}

impl Executor {
    /// Queues the reads of the window that ends at `now`.
    pub(super) fn queue_window_reads(&mut self, now: Timestamp) {
        let batches = std::mem::take(&mut self.reads.arrived);
        let pending = batches.iter().filter_map(|batch| batch.earliest_pending);
        self.reads.earliest_invocation = pending.fold(now, Ord::min);
        self.queue_reads(batches);
        self.cached_reads.queue_batches(&self.reads.bounds, self.verdicts.is_stopped);
        self.reads.bounds.discard_before(self.reads.earliest_invocation);
    }

    /// Queues the reads of the current window that completed before `end`.
    pub(super) fn queue_reads_before(&mut self, end: Timestamp) {
        let is_early = |read: &Request| read.completion.as_ref().is_some_and(|it| it.0 < end);
        let batches = self.reads.arrived.iter_mut().map(|batch| batch.extract_reads(is_early));
        let batches = batches.collect();
        self.queue_reads(batches);
    }

    /// It visits each read only if one may be stale, or if a client uses handles.
    fn queue_reads(&mut self, mut batches: Vec<ReadBatch>) {
        let Self { model, reads, sessions, verdicts, .. } = self;
        if verdicts.is_stopped {
            return;
        }
        let mut summaries = merge_summaries(&batches);
        let may_be_stale = |&ReadSummary { position, invocation }: &ReadSummary| {
            let bound = reads.bounds.find_bound(invocation.0).position;
            position.lsn < bound.lsn || position.term < bound.term
        };
        if summaries.iter().any(may_be_stale) {
            for batch in &mut batches {
                batch.extract_reads(|request| {
                    let Some(position) = find_checked_position(request) else { return false };
                    let bound = reads.bounds.find_bound(request.invoked);
                    let result = bound.check_position(request, position);
                    result.map_err(|mismatch| verdicts.report_mismatch(mismatch)).is_err()
                });
            }
            summaries = merge_summaries(&batches);
        }
        for batch in batches {
            sessions.add_version(batch.version);
            if model.quotas.is_started() {
                model.quotas.add_reads(batch.iterate_reads());
            }
            if sessions.has_handle_users() {
                for request in batch.iterate_reads() {
                    if let Some((time, _)) = request.completion
                        && sessions.bound_arrival(request.id.client, time)
                        && let Some(position) = find_checked_position(request)
                    {
                        let invocation = (request.invoked, request.id);
                        summaries.push(ReadSummary { position, invocation });
                    }
                }
            }
            reads.queued.extend(batch.chunks.into_iter().filter(|it| it.min_lsn < Lsn(u64::MAX)));
        }
        reads.add_summaries(summaries, self.log.executed.lsn);
    }
}
