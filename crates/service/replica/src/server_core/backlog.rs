//! The batches that have arrived and are not decoded yet.
//!
//! A busy leader always has a short queue, whose order does not matter. Only requests that wait longer
//! move to the [admission queue](super::admission), which ranks them and drops their duplicates.

use std::collections::VecDeque;
use std::time::Duration;

use flushline_protocol::{ConnectionId, RequestBatch, Timestamp};

use super::admission::{MAX_QUEUED_BYTES, compute_queued_bytes};

/// Below the delay at which credits shrink, and far below a client's retransmission timeout.
const MAX_DELAY: Duration = Duration::from_millis(50);

pub struct ReceivedBatch {
    pub connection: ConnectionId,
    pub requests: RequestBatch,
    /// That of the next request in `requests`.
    pub offset: usize,
    /// When it reached the socket.
    pub arrival_time: Timestamp,
    /// When it reached the core.
    pub queue_time: Timestamp,
}

impl ReceivedBatch {
    fn compute_size(&self) -> usize {
        compute_queued_bytes(self.requests.request_count(), self.requests.size_bytes())
    }
}

#[derive(Default)]
pub struct Backlog {
    batches: VecDeque<ReceivedBatch>,
    /// What `batches` would take in the admission queue, so that its limit holds for both queues.
    size_bytes: usize,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    /// Whether the oldest batch must leave now, even if it cannot execute.
    pub fn is_overdue(&self, now: Timestamp) -> bool {
        self.size_bytes > MAX_QUEUED_BYTES.get()
            || self.batches.front().is_some_and(|oldest| now - oldest.queue_time > MAX_DELAY)
    }

    pub fn push_back(&mut self, batch: ReceivedBatch) {
        self.size_bytes += batch.compute_size();
        self.batches.push_back(batch);
    }

    pub fn push_front(&mut self, batch: ReceivedBatch) {
        self.size_bytes += batch.compute_size();
        self.batches.push_front(batch);
    }

    pub fn pop_front(&mut self) -> Option<ReceivedBatch> {
        self.batches.pop_front().inspect(|batch| self.size_bytes -= batch.compute_size())
    }

    pub fn handle_connection_closed(&mut self, connection: ConnectionId) {
        self.batches.retain(|batch| {
            let is_closed = batch.connection == connection;
            self.size_bytes -= if is_closed { batch.compute_size() } else { 0 };
            !is_closed
        });
    }
}
