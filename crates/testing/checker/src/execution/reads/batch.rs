//! The reads that one load process sends to one shard in a window.

use flushline_protocol::{LogPosition, Lsn, OperationKind, Timestamp};
use serde::{Deserialize, Serialize};

use crate::execution::verdicts::LatestInvocation;
use crate::request::{HistoryVersion, Request};

const MAX_CHUNK_READ_COUNT: usize = 128;

/// The unit of work of a thread that checks reads.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadChunk {
    /// Only those with a [`find_checked_position`] count.
    pub requests: Vec<Request>,
    /// The lowest LSN of those positions.
    pub min_lsn: Lsn,
}

/// The latest invocation among some reads at `position`. The serial pass needs nothing else of them.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ReadSummary {
    pub position: LogPosition,
    pub invocation: LatestInvocation,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ReadBatch {
    pub(super) chunks: Vec<ReadChunk>,
    /// One for each run of completions with equal positions.
    pub(super) summaries: Vec<ReadSummary>,
    pub(super) version: HistoryVersion,
    /// No read that is pending after the window was invoked before this time.
    pub earliest_pending: Option<Timestamp>,
}

/// Returns the position at which the model must reproduce `request`. An fsync observes nothing, and the
/// send-time audit covers its position.
pub(super) fn find_checked_position(request: &Request) -> Option<LogPosition> {
    let (_, position) = request.get_acknowledgement()?;
    (request.call.operation.kind() != OperationKind::Fsync).then_some(position)
}

impl ReadBatch {
    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty() && self.earliest_pending.is_none()
    }

    /// Returns the index of `request`.
    #[inline]
    pub fn add_read(&mut self, request: Request) -> usize {
        if self.chunks.last().is_none_or(|chunk| chunk.requests.len() == MAX_CHUNK_READ_COUNT) {
            let capacity = if self.chunks.is_empty() { 0 } else { MAX_CHUNK_READ_COUNT };
            let requests = Vec::with_capacity(capacity);
            self.chunks.push(ReadChunk { requests, min_lsn: Lsn(u64::MAX) });
        }
        let chunk_index = self.chunks.len() - 1;
        let requests = &mut self.chunks[chunk_index].requests;
        requests.push(request);
        chunk_index * MAX_CHUNK_READ_COUNT + requests.len() - 1
    }

    pub fn get_read_mut(&mut self, index: usize) -> &mut Request {
        &mut self.chunks[index / MAX_CHUNK_READ_COUNT].requests[index % MAX_CHUNK_READ_COUNT]
    }

    /// Call it once the read at `index` has its completion.
    pub fn summarize_read(&mut self, index: usize) {
        let chunk = &mut self.chunks[index / MAX_CHUNK_READ_COUNT];
        let request = &chunk.requests[index % MAX_CHUNK_READ_COUNT];
        let Some(position) = find_checked_position(request) else { return };
        chunk.min_lsn = chunk.min_lsn.min(position.lsn);
        self.version = self.version.max(request.version);
        let invocation = (request.invoked, request.id);
        match self.summaries.last_mut() {
            Some(last) if last.position == position => {
                last.invocation = last.invocation.max(invocation)
            }
            _ => self.summaries.push(ReadSummary { position, invocation }),
        }
    }

    pub fn add_completed_read(&mut self, request: Request) {
        let index = self.add_read(request);
        self.summarize_read(index);
    }

    pub(super) fn iterate_reads(&self) -> impl Iterator<Item = &Request> {
        self.chunks.iter().flat_map(|chunk| &chunk.requests)
    }

    /// Removes the reads for which `is_selected` holds, and returns them.
    pub(super) fn extract_reads(&mut self, mut is_selected: impl FnMut(&Request) -> bool) -> Self {
        let (mut selected, chunks) = (Self::default(), std::mem::take(&mut self.chunks));
        self.summaries.clear();
        for request in chunks.into_iter().flat_map(|chunk| chunk.requests) {
            let batch = if is_selected(&request) { &mut selected } else { &mut *self };
            batch.add_completed_read(request);
        }
        selected
    }
}
