//! The encoded requests that wait for the driver, in one batch for each route.

use flushline_protocol::{Call, ClientMessage, Operation, Request, codec};
use rustc_hash::FxHashMap;
use serde::Serialize;

use crate::Route;

/// A larger buffer is freed after its batch.
const MAX_RETAINED_BYTES: usize = 256 << 10;

/// Has the encoding of [`ClientMessage::Request`], but borrows the call.
#[derive(Serialize)]
enum BorrowedMessage<'a> {
    Request(Request<&'a Call>),
}

/// What decides the [transport](crate::TransportSelector) of a batch.
#[derive(Clone, Copy, Debug, Default)]
pub struct BatchSummary {
    pub request_count: u32,
    pub max_age_ms: u64,
    /// Whether the batch has to use the TCP connection of its route.
    pub needs_connection: bool,
}

impl BatchSummary {
    #[inline]
    pub fn add_request(&mut self, age_ms: u64, operation: &Operation) {
        self.request_count += 1;
        self.max_age_ms = self.max_age_ms.max(age_ms);
        // Notices take the path of their subscription, and nothing limits their rate.
        self.needs_connection |=
            matches!(operation, Operation::Watch { .. } | Operation::Unwatch { .. });
    }
}

/// Messages for one route. They must leave in their order and on one transport, which a replay needs.
#[derive(Default)]
pub struct RequestBatch {
    pub route: Route,
    pub summary: BatchSummary,
    bytes: Vec<u8>,
    /// The end of each message in `bytes`.
    ends: Vec<usize>,
}

impl RequestBatch {
    fn new(route: Route) -> Self {
        Self { route, ..Self::default() }
    }

    /// Returns the encoding of each [`ClientMessage`].
    pub fn iter_payloads(&self) -> impl Iterator<Item = &[u8]> {
        self.ends
            .iter()
            .scan(0, |start, &end| Some(&self.bytes[std::mem::replace(start, end)..end]))
    }

    /// Replaces each message by the result of `wrap` for its encoding, and the route by `route`.
    pub(crate) fn wrap_messages(&mut self, route: Route, wrap: impl Fn(&[u8]) -> ClientMessage) {
        let direct = std::mem::replace(self, Self::new(route));
        self.summary = BatchSummary { needs_connection: true, ..direct.summary };
        self.bytes.reserve(2 * direct.bytes.len());
        direct.iter_payloads().for_each(|payload| self.append_message(&wrap(payload)));
    }

    fn append_message(&mut self, message: &impl Serialize) {
        codec::encode_into(message, &mut self.bytes);
        self.ends.push(self.bytes.len());
    }

    fn reset(&mut self, route: Route) {
        if self.bytes.capacity() > MAX_RETAINED_BYTES {
            (self.bytes, self.ends) = Default::default();
        }
        (self.route, self.summary) = (route, BatchSummary::default());
        self.bytes.clear();
        self.ends.clear();
    }
}

#[derive(Default)]
pub(crate) struct Outbox {
    /// Those from `taken_count` up to `used_count` are open. The others only keep their buffers.
    batches: Vec<RequestBatch>,
    taken_count: usize,
    used_count: usize,
    /// Of the open batches.
    indexes: FxHashMap<Route, usize>,
}

impl Outbox {
    #[inline]
    pub fn append_request(&mut self, route: Route, request: Request<&Call>) {
        let batch = self.open_batch(route);
        batch.summary.add_request(request.age_ms, &request.call.operation);
        batch.append_message(&BorrowedMessage::Request(request));
    }

    fn open_batch(&mut self, route: Route) -> &mut RequestBatch {
        let index = *self.indexes.entry(route).or_insert_with(|| {
            match self.batches.get_mut(self.used_count) {
                Some(batch) => batch.reset(route),
                None => self.batches.push(RequestBatch::new(route)),
            }
            self.used_count += 1;
            self.used_count - 1
        });
        &mut self.batches[index]
    }

    /// Exchanges `batch` for the oldest open one. Returns false if there is none.
    pub fn take_batch(&mut self, batch: &mut RequestBatch) -> bool {
        if self.taken_count == self.used_count {
            (self.taken_count, self.used_count) = (0, 0);
            return false;
        }
        std::mem::swap(batch, &mut self.batches[self.taken_count]);
        self.taken_count += 1;
        self.indexes.remove(&batch.route);
        true
    }
}
