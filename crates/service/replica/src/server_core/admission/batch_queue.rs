//! Batches in the order of their arrival. Once they wait long, their duplicates are dropped.

use std::collections::VecDeque;
use std::time::Duration;

use flushline_protocol::{ConnectionId, JobTag, Request, RequestBatch, RequestId, Timestamp};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::fair_set::Queue;
use crate::Attempt;

/// Below a client's retransmission timeout, and above the delay at which credits hold an overload. An index
/// at that delay would take an eighth of the leader's time for cheap reads.
const MAX_UNINDEXED_DELAY: Duration = Duration::from_millis(300);
/// A client that still waits for a request has repeated it within this time.
const REQUEST_LIFETIME: Duration = Duration::from_secs(5);
/// An empty queue with room for more batches frees its memory.
const MAX_IDLE_CAPACITY: usize = 16;

const ATTEMPT_BYTES: usize = size_of::<Attempt>() + size_of::<Request>();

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
    pub fn is_empty(&self) -> bool {
        self.offset >= self.requests.size_bytes()
    }

    /// Returns the memory that it takes once it is decoded.
    pub(super) fn compute_size(&self) -> usize {
        self.requests.request_count() * ATTEMPT_BYTES + self.requests.size_bytes()
    }

    /// Returns what the request `encoded` adds to [`Self::compute_size`].
    pub(super) fn compute_request_size(encoded: &[u8]) -> usize {
        ATTEMPT_BYTES + size_of::<u32>() + encoded.len()
    }

    /// Returns a batch of the same origin without requests.
    pub(super) fn copy_origin(&self) -> Self {
        Self { requests: RequestBatch::default(), offset: 0, ..*self }
    }

    /// Yields the encodings of the remaining requests.
    pub(super) fn iter_encoded(&self) -> impl Iterator<Item = &[u8]> {
        let mut offset = self.offset;
        std::iter::from_fn(move || self.requests.read_encoded(&mut offset))
    }

    /// Keeps the requests for which `predicate` holds, and those without a valid id.
    fn retain_requests(&mut self, mut predicate: impl FnMut(RequestId) -> bool) {
        let ids = self.iter_encoded().map(RequestBatch::read_id);
        let flags = SmallVec::<[_; 128]>::from_iter(ids.map(|id| id.is_none_or(&mut predicate)));
        if flags.contains(&false) {
            let mut retained = self.copy_origin();
            for is_kept in flags {
                self.requests
                    .move_request(&mut self.offset, is_kept.then_some(&mut retained.requests));
            }
            *self = retained;
        }
    }

    /// Yields the job of each remaining request. Replays, and requests that are invalid, have none.
    pub(super) fn iter_jobs(&self) -> impl Iterator<Item = Option<JobTag>> {
        self.requests.iter_headers(self.offset).map(|header| header?.job)
    }
}

#[derive(Default)]
pub(super) struct BatchQueue {
    batches: VecDeque<ReceivedBatch>,
    size_bytes: usize,
    /// Either empty, or it has every queued request with the time of its latest copy.
    copy_times: FxHashMap<(ConnectionId, RequestId), Timestamp>,
}

impl Queue for BatchQueue {
    fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }
}

impl BatchQueue {
    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn get_oldest_time(&self) -> Option<Timestamp> {
        self.batches.front().map(|batch| batch.queue_time)
    }

    pub fn push_batch(&mut self, batch: ReceivedBatch) {
        self.drop_duplicates(batch.queue_time);
        self.append_batch(batch, !self.copy_times.is_empty());
    }

    /// Returns the oldest batch. The caller must pass it to [`Self::return_batch`], with its offset then.
    pub fn take_batch(&mut self, now: Timestamp) -> Option<ReceivedBatch> {
        self.drop_duplicates(now);
        let mut batch = self.batches.pop_front()?;
        self.size_bytes -= batch.compute_size();
        if now - batch.queue_time >= REQUEST_LIFETIME {
            let connection = batch.connection;
            batch.retain_requests(|id| {
                let is_alive = now - self.copy_times[&(connection, id)] < REQUEST_LIFETIME;
                is_alive || self.copy_times.remove(&(connection, id)).is_none()
            });
        }
        Some(batch)
    }

    /// The requests of `batch` from `start_offset` up to its own offset have left the queue.
    pub fn return_batch(&mut self, batch: ReceivedBatch, mut start_offset: usize) {
        while !self.copy_times.is_empty()
            && start_offset < batch.offset
            && let Some(encoded) = batch.requests.read_encoded(&mut start_offset)
        {
            if let Some(id) = RequestBatch::read_id(encoded) {
                self.copy_times.remove(&(batch.connection, id));
            }
        }
        if !batch.is_empty() {
            self.size_bytes += batch.compute_size();
            self.batches.push_front(batch);
        } else if self.batches.is_empty()
            && self.batches.capacity().max(self.copy_times.capacity()) > MAX_IDLE_CAPACITY
        {
            *self = Self::default();
        }
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.batches.retain(|batch| batch.connection != connection);
        self.copy_times.retain(|key, _| key.0 != connection);
        self.size_bytes = self.batches.iter().map(ReceivedBatch::compute_size).sum();
    }

    fn drop_duplicates(&mut self, now: Timestamp) {
        let delay = self.get_oldest_time().map_or(Duration::ZERO, |time| now - time);
        if delay < MAX_UNINDEXED_DELAY / 2 && !self.copy_times.is_empty() {
            self.copy_times = FxHashMap::default();
        } else if delay > MAX_UNINDEXED_DELAY && self.copy_times.is_empty() {
            self.size_bytes = 0;
            for batch in std::mem::take(&mut self.batches) {
                self.append_batch(batch, true);
            }
        }
    }

    /// The first copy keeps its position, as if the network had lost the later one.
    fn append_batch(&mut self, mut batch: ReceivedBatch, is_indexed: bool) {
        if is_indexed {
            let ReceivedBatch { connection, queue_time, .. } = batch;
            batch.retain_requests(|id| {
                self.copy_times.insert((connection, id), queue_time).is_none()
            });
        }
        if !batch.is_empty() {
            self.size_bytes += batch.compute_size();
            self.batches.push_back(batch);
        }
    }
}
