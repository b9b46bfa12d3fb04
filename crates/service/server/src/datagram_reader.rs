//! Reads the requests that arrive in datagrams.
//!
//! UDP has no backpressure, and the kernel's buffer may be small. So each iteration that reads clients
//! drains the socket, and whatever the core cannot execute yet waits in its admission queue.

use std::collections::VecDeque;

use flushline_protocol::{ClientMessage, InputDelay, codec};
use flushline_transport::{CloseReason, DatagramEvent, DatagramListener};

use crate::io_threads::ClientInput;

/// Far more than an iteration executes. Otherwise an overload would queue in the kernel, where the
/// admission queue cannot measure it.
const MAX_INPUTS_PER_ITERATION: usize = 16_384;

#[derive(Default)]
pub(crate) struct DatagramReader {
    /// The socket may hold datagrams, which it does not report again.
    pub is_readable: bool,
    inputs: VecDeque<ClientInput>,
}

impl DatagramReader {
    pub fn has_input(&self) -> bool {
        self.is_readable || !self.inputs.is_empty()
    }

    pub fn read_socket(&mut self, listener: &mut DatagramListener) {
        for _ in 0..MAX_INPUTS_PER_ITERATION {
            if !self.is_readable || self.inputs.len() >= MAX_INPUTS_PER_ITERATION {
                break;
            }
            self.is_readable = listener.receive_datagram(|event| self.push_event(event));
        }
    }

    pub fn push_event(&mut self, event: DatagramEvent<'_>) {
        self.inputs.push_back(match event {
            DatagramEvent::Closed { channel } => {
                ClientInput::Closed(channel, CloseReason::EndOfStream)
            }
            DatagramEvent::Frame { channel, payload } => {
                // The client falls back to its connection, where it learns what is invalid. Other
                // messages rely on a connection's address or flow control.
                let Ok(message @ ClientMessage::Request(_)) = codec::decode(payload) else {
                    return;
                };
                ClientInput::Message(channel, message, InputDelay::default())
            }
        });
    }

    pub fn poll_input(&mut self) -> Option<ClientInput> {
        self.inputs.pop_front()
    }
}

#[cfg(test)]
mod tests {

    use flushline_protocol::{
        Call, ConnectionId, InodeId, Operation, ReplyMode, Request, RequestId, Sequence,
    };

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
        let (mut reader, channel) = (DatagramReader::default(), ConnectionId(1));
        for payload in [&codec::encode(&ClientMessage::FindLeader), &encode_request()[..3]] {
            reader.push_event(DatagramEvent::Frame { channel, payload });
        }
        assert!(!reader.has_input());
    }
}
