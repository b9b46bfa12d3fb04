//! The requests that have arrived in datagrams and wait for the core.
//!
//! UDP has no backpressure, and the kernel's buffer may be small. So each iteration drains the socket
//! into this queue, which also shows how long each request has waited.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use flushline_protocol::{ClientMessage, ConnectionId, InputDelay, Timestamp, codec};
use flushline_transport::{ClientBudget, CloseReason, DatagramEvent, DatagramListener, read_clock};
use rustc_hash::FxHashMap;

use crate::io_threads::ClientInput;

const MAX_READS_PER_ITERATION: usize = 1024;
/// Further requests are dropped, and their clients repeat them.
const MAX_QUEUED_BYTES: usize = 16 << 20;
/// Closes are never dropped, so at this size the socket is not read.
const MAX_BYTES_WITH_CLOSES: usize = 2 * MAX_QUEUED_BYTES;
/// What a request counts in addition to its encoded size.
const ENTRY_BYTES: usize = size_of::<QueuedInput>();

struct QueuedInput {
    arrival_time: Timestamp,
    size_bytes: usize,
    input: ClientInput,
}

#[derive(Default)]
pub(crate) struct DatagramQueue {
    /// The socket may hold datagrams, which it does not report again.
    is_readable: bool,
    inputs: VecDeque<QueuedInput>,
    queued_bytes: usize,
    /// The queued messages of each channel. They count like the frames of one read of a connection.
    frame_counts: FxHashMap<ConnectionId, u32>,
}

impl DatagramQueue {
    pub fn has_input(&self) -> bool {
        self.is_readable || !self.inputs.is_empty()
    }

    /// `is_ready` says that the socket has reported new input.
    pub fn read_socket(&mut self, listener: &mut DatagramListener, is_ready: bool) {
        self.is_readable |= is_ready;
        if self.is_readable && self.queued_bytes < MAX_BYTES_WITH_CLOSES {
            let now = read_clock();
            self.is_readable = (0..MAX_READS_PER_ITERATION)
                .all(|_| listener.receive_datagram(|event| self.push_event(now, event)));
        }
    }

    pub fn push_event(&mut self, arrival_time: Timestamp, event: DatagramEvent<'_>) {
        let (input, size_bytes) = match event {
            DatagramEvent::Closed { channel } => {
                (ClientInput::Closed(channel, CloseReason::EndOfStream), ENTRY_BYTES)
            }
            DatagramEvent::Frame { .. } if self.queued_bytes >= MAX_QUEUED_BYTES => return,
            DatagramEvent::Frame { channel, payload } => {
                // The client falls back to its connection, where it learns what is invalid. Other
                // messages rely on a connection's address or flow control.
                let Ok(message @ ClientMessage::Request(_)) = codec::decode(payload) else {
                    return;
                };
                let frame_count = self.frame_counts.entry(channel).or_default();
                *frame_count += 1;
                let delay = InputDelay { frame_number: *frame_count, ..InputDelay::default() };
                (ClientInput::Message(channel, message, delay), ENTRY_BYTES + payload.len())
            }
        };
        self.queued_bytes += size_bytes;
        self.inputs.push_back(QueuedInput { arrival_time, size_bytes, input });
    }

    pub fn poll_input(&mut self, budget: &mut ClientBudget) -> Option<ClientInput> {
        let QueuedInput { arrival_time, size_bytes, mut input } =
            self.inputs.pop_front_if(|_| !budget.is_exhausted())?;
        self.queued_bytes -= size_bytes;
        budget.count_frame();
        if let ClientInput::Message(channel, _, delay) = &mut input {
            delay.duration = read_clock() - arrival_time;
            if let Entry::Occupied(mut count) = self.frame_counts.entry(*channel) {
                *count.get_mut() -= 1;
                if *count.get() == 0 {
                    count.remove();
                }
            }
        }
        Some(input)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use flushline_protocol::{Call, InodeId, Operation, ReplyMode, Request, RequestId, Sequence};
    use flushline_transport::Endpoint;

    use super::*;

    fn encode_request() -> Vec<u8> {
        let operation = Operation::Getattr { inode: InodeId::ROOT };
        codec::encode(&ClientMessage::Request(Request {
            id: RequestId { client: Default::default(), sequence: Sequence(1) },
            acknowledged_below: Sequence(1),
            after: None,
            sent_after: None,
            mode: ReplyMode::Sync,
            age_ms: 0,
            call: Call { caller: Default::default(), time: Default::default(), operation },
        }))
    }

    #[test]
    fn only_valid_requests_are_queued() {
        let (mut queue, channel) = (DatagramQueue::default(), ConnectionId(1));
        for payload in [&codec::encode(&ClientMessage::FindLeader), &encode_request()[..3]] {
            queue.push_event(Timestamp(0), DatagramEvent::Frame { channel, payload });
        }
        assert!(!queue.has_input());
    }

    #[test]
    fn a_queue_full_of_closes_postpones_reading_the_socket() {
        let (mut queue, channel) = (DatagramQueue::default(), ConnectionId(1));
        let address = ([127, 0, 0, 1], 0).into();
        let mut listener = DatagramListener::open(&Endpoint::new().unwrap(), address).unwrap();
        for _ in 0..MAX_BYTES_WITH_CLOSES.div_ceil(ENTRY_BYTES) {
            queue.push_event(Timestamp(0), DatagramEvent::Closed { channel });
        }
        queue.read_socket(&mut listener, true);
        assert!(queue.is_readable);
        queue.poll_input(&mut ClientBudget::new(false));
        queue.read_socket(&mut listener, false);
        assert!(!queue.is_readable);
    }

    #[test]
    fn a_full_queue_drops_requests_but_no_close_and_reports_their_delay() {
        let (mut queue, channel) = (DatagramQueue::default(), ConnectionId(1));
        let payload = &encode_request();
        let expected_count = MAX_QUEUED_BYTES.div_ceil(ENTRY_BYTES + payload.len());
        for _ in 0..expected_count + 10 {
            queue.push_event(Timestamp(0), DatagramEvent::Frame { channel, payload });
        }
        queue.push_event(Timestamp(0), DatagramEvent::Closed { channel });
        let mut poll_input = || queue.poll_input(&mut ClientBudget::new(false));
        for expected in 1..=expected_count as u32 {
            let Some(ClientInput::Message(_, _, delay)) = poll_input() else {
                panic!("{expected}")
            };
            assert!(delay.frame_number == expected && delay.duration > Duration::from_secs(1));
        }
        assert!(matches!(poll_input(), Some(ClientInput::Closed(..))));
        assert!(!queue.has_input() && queue.queued_bytes == 0 && queue.frame_counts.is_empty());
    }
}
