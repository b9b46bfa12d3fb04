//! The chunks of a snapshot that the receiver has not consumed yet: how many may be in flight, and which
//! to repeat.
//!
//! The window grows while round trips stay near their minimum, and shrinks when chunks queue up, because
//! that queue delays every other message on the link. A chunk is repeated soon after a later one has arrived.
//! A timeout repeats one chunk only, whose arrival then reveals the other losses.

use std::collections::VecDeque;
use std::time::Duration;

use flushline_faults::{Limit, LimitName};
use flushline_protocol::{SnapshotChunk, SnapshotProgress, Timestamp};

/// The number of chunks that are sent but not yet consumed by the receiver's store.
pub const MAX_WINDOW_CHUNKS: Limit<u64> = Limit::new(LimitName::SnapshotWindowChunks, 128);
/// Jitter looks like a queue, so only a queue of more than the minimum timeout gives a smaller window.
const INITIAL_WINDOW_CHUNKS: u64 = 8;
const MIN_WINDOW_CHUNKS: u64 = 2;
/// In minimum timeouts: the longest wait for a response.
const MAX_TIMEOUT_FACTOR: u32 = 8;
/// Each consumed chunk shortens that wait by this fraction.
const TIMEOUT_DECAY_DIVISOR: u32 = 8;
/// An overtaken chunk is repeated after half a round trip, within these bounds.
const MIN_REORDER_TIME: Duration = Duration::from_millis(5);
const MAX_REORDER_TIME: Duration = Duration::from_millis(100);
/// A longer delay of the sender was a pause, which says nothing about the present round trips.
const MAX_OWN_DELAY: Duration = Duration::from_millis(30);

struct SentChunk {
    chunk: SnapshotChunk,
    send_time: Timestamp,
    is_received: bool,
    /// When it counts as lost, because a later transmission has arrived.
    loss_time: Option<Timestamp>,
}

pub struct ChunkWindow {
    chunks: VecDeque<SentChunk>,
    max_in_flight_count: u64,
    transmission_count: u64,
    min_round_trip: Duration,
    round_trip: Duration,
    min_timeout: Duration,
    timeout: Duration,
    /// The last response, new chunk or timeout.
    timer_start: Timestamp,
    last_response_time: Timestamp,
}

impl ChunkWindow {
    pub fn new(now: Timestamp, min_timeout: Duration) -> Self {
        Self {
            chunks: VecDeque::new(),
            max_in_flight_count: INITIAL_WINDOW_CHUNKS,
            transmission_count: 0,
            min_round_trip: Duration::MAX,
            round_trip: Duration::ZERO,
            min_timeout,
            timeout: min_timeout,
            timer_start: now,
            last_response_time: now,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    pub fn has_space(&self) -> bool {
        (self.chunks.len() as u64) < MAX_WINDOW_CHUNKS.get()
            && self.count_in_flight() < self.max_in_flight_count
    }

    fn count_in_flight(&self) -> u64 {
        self.chunks.iter().filter(|sent| !sent.is_received).count() as u64
    }

    /// Returns `chunk` as it must be sent.
    pub fn push_chunk(&mut self, now: Timestamp, chunk: SnapshotChunk) -> SnapshotChunk {
        self.timer_start = now;
        self.chunks.push_back(SentChunk {
            chunk,
            send_time: now,
            is_received: false,
            loss_time: None,
        });
        self.transmit_chunk(now, self.chunks.len() - 1)
    }

    fn transmit_chunk(&mut self, now: Timestamp, offset: usize) -> SnapshotChunk {
        self.transmission_count += 1;
        let sent = &mut self.chunks[offset];
        (sent.chunk.transmission_number, sent.send_time, sent.loss_time) =
            (self.transmission_count, now, None);
        sent.chunk.clone()
    }

    /// Returns whether a chunk has newly arrived or been consumed. `own_delay` is the time for which this process
    /// may have been busy with other work, after it sent a chunk and again before it read the response.
    pub fn handle_progress(
        &mut self,
        now: Timestamp,
        progress: &SnapshotProgress,
        own_delay: Duration,
    ) -> bool {
        let latest = self.chunks.iter().find(|sent| {
            sent.chunk.transmission_number == progress.transmission_number && !sent.is_received
        });
        let round_trip = latest.map(|sent| now - sent.send_time);
        let (chunk_count, in_flight_count) = (self.chunks.len(), self.count_in_flight());
        // On a slow link the window is still in the queue, so the timeout follows the responses' interval.
        let interval = now - std::mem::replace(&mut self.last_response_time, now);
        while self.chunks.pop_front_if(|sent| sent.chunk.index < progress.next_index).is_some() {
            self.timeout -= self.timeout / TIMEOUT_DECAY_DIVISOR;
        }
        self.set_timeout(now, self.timeout.max(2 * interval));
        self.round_trip = round_trip.unwrap_or(self.round_trip);
        let loss_time = now + (self.round_trip / 2).clamp(MIN_REORDER_TIME, MAX_REORDER_TIME);
        for sent in &mut self.chunks {
            sent.is_received |= progress.buffered_indexes.binary_search(&sent.chunk.index).is_ok();
            if sent.is_received {
                sent.loss_time = None;
            } else if sent.chunk.transmission_number < progress.transmission_number {
                sent.loss_time.get_or_insert(loss_time);
            }
        }
        let arrived_count = in_flight_count - self.count_in_flight();
        if round_trip.is_some() {
            self.resize_window(arrived_count, own_delay);
        }
        arrived_count > 0 || self.chunks.len() < chunk_count
    }

    fn resize_window(&mut self, arrived_count: u64, own_delay: Duration) {
        self.min_round_trip = self.min_round_trip.min(self.round_trip);
        let queue_time = self.round_trip - self.min_round_trip;
        let tolerance = self.min_round_trip / 2 + 2 * own_delay.min(MAX_OWN_DELAY);
        let target_count = if queue_time <= tolerance {
            MAX_WINDOW_CHUNKS.get()
        } else if queue_time <= self.min_timeout {
            INITIAL_WINDOW_CHUNKS
        } else {
            MIN_WINDOW_CHUNKS
        };
        let count = self.max_in_flight_count;
        self.max_in_flight_count =
            target_count.clamp(count.saturating_sub(arrived_count), count + arrived_count);
    }

    fn set_timeout(&mut self, now: Timestamp, timeout: Duration) {
        self.timeout = timeout.clamp(self.min_timeout, MAX_TIMEOUT_FACTOR * self.min_timeout);
        self.timer_start = now;
    }

    /// Returns the next chunk that must be sent again. If all have arrived, that only asks for a response.
    pub fn poll_retransmission(&mut self, now: Timestamp) -> Option<SnapshotChunk> {
        let is_lost = |sent: &SentChunk| sent.loss_time.is_some_and(|time| now >= time);
        if let Some(offset) = self.chunks.iter().position(is_lost) {
            return Some(self.transmit_chunk(now, offset));
        }
        if self.chunks.is_empty() || now - self.timer_start < self.timeout {
            return None;
        }
        self.set_timeout(now, 2 * self.timeout);
        let offset = self.chunks.iter().position(|sent| !sent.is_received);
        Some(self.transmit_chunk(now, offset.unwrap_or(0)))
    }
}
