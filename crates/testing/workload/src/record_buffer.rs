//! The records of a client core, in the encoding of its history stream.

use flushline_history::{Event, encode_cached_read};
use flushline_protocol::{Call, ClientEvent, Completion, RequestId, codec};

/// A queue of events. Each is encoded at once, while its values are in the CPU cache.
#[derive(Default)]
pub struct RecordBuffer {
    /// The encodings of [`Event::Client`].
    bytes: Vec<u8>,
    /// The events before this offset were removed.
    start: usize,
    event_count: usize,
    has_cached_reads: bool,
}

impl RecordBuffer {
    pub fn event_count(&self) -> usize {
        self.event_count
    }

    /// Returns the encoding of each event as an [`Event`].
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[self.start..]
    }

    /// If so, a driver must store the events with the time that it has passed to the workload, because a lease
    /// may have ended since.
    pub fn has_cached_reads(&self) -> bool {
        self.has_cached_reads
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        (self.start, self.event_count, self.has_cached_reads) = (0, 0, false);
    }

    #[inline]
    pub(crate) fn push_event(&mut self, event: ClientEvent) {
        self.encode_event(&Event::Client(event));
    }

    /// Returns the call of `event`, which must be `Invoked`. That saves a clone.
    #[inline]
    pub(crate) fn push_invocation(&mut self, event: ClientEvent) -> Call {
        let event = Event::Client(event);
        self.encode_event(&event);
        let Event::Client(ClientEvent::Invoked { call, .. }) = event else {
            panic!("event is not an invocation")
        };
        call
    }

    #[inline]
    pub(crate) fn push_cached_read(&mut self, id: RequestId, call: &Call, completion: &Completion) {
        encode_cached_read(id, call, completion, &mut self.bytes);
        (self.event_count, self.has_cached_reads) = (self.event_count + 1, true);
    }

    fn encode_event(&mut self, event: &Event) {
        codec::encode_into(event, &mut self.bytes);
        self.event_count += 1;
    }

    pub(crate) fn pop_event(&mut self) -> Option<ClientEvent> {
        self.event_count = self.event_count.checked_sub(1)?;
        let Ok((Event::Client(event), remainder)) = codec::decode_prefix(self.as_bytes()) else {
            unreachable!("the buffer has encoded a client event")
        };
        self.start = self.bytes.len() - remainder.len();
        if self.event_count == 0 {
            self.clear();
        }
        Some(event)
    }
}
