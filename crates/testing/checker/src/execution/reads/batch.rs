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
    #[serde(skip)]
    expected_count: usize,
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

    /// Leaves an empty batch that expects as many reads.
    pub fn take_reads(&mut self) -> Self {
        let expected_count = self.chunks.iter().map(|chunk| chunk.requests.len()).sum();
        std::mem::replace(self, Self { expected_count, ..Self::default() })
    }

    /// `request` has its completion.
    #[inline]
    pub fn add_read(&mut self, request: Request) {
        if self.chunks.last().is_none_or(|chunk| chunk.requests.len() == MAX_CHUNK_READ_COUNT) {
            let count = self.expected_count * 5 / 4 + self.chunks.len() * MAX_CHUNK_READ_COUNT;
            let requests = Vec::with_capacity(count.min(MAX_CHUNK_READ_COUNT));
            self.chunks.push(ReadChunk { requests, min_lsn: Lsn(u64::MAX) });
        }
        let chunk = self.chunks.last_mut().expect("a chunk has room");
        if let Some(position) = find_checked_position(&request) {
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
        chunk.requests.push(request);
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
            batch.add_read(request);
        }
        selected
    }
}
