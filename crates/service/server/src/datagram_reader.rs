//! Reads the requests that arrive in datagrams.
//!
//! UDP has no backpressure, and the kernel's buffer may be small. So each iteration that reads clients
//! drains the socket, and whatever the core cannot execute yet waits in its admission queue.

use flushline_protocol::RequestBatch;
use flushline_transport::{CloseReason, DatagramEvent, DatagramListener};

use crate::client_input::{ClientInput, InputQueue};

/// Far more than an iteration executes. Otherwise an overload would queue in the kernel, where the
/// admission queue cannot measure it.
const MAX_INPUTS_PER_ITERATION: usize = 16_384;

#[derive(Default)]
pub(crate) struct DatagramReader {
    /// The socket may hold datagrams, which it does not report again.
    pub is_readable: bool,
    inputs: InputQueue,
}

impl DatagramReader {
    pub fn has_input(&self) -> bool {
        self.is_readable || !self.inputs.is_empty()
    }

    pub fn read_socket(&mut self, listener: &mut DatagramListener) {
        for _ in 0..MAX_INPUTS_PER_ITERATION {
            if !self.is_readable || self.inputs.frame_count() >= MAX_INPUTS_PER_ITERATION {
                break;
            }
            self.is_readable = listener.receive_datagrams(|event| self.push_event(event));
        }
    }

    pub fn push_event(&mut self, event: DatagramEvent<'_>) {
        match event {
            DatagramEvent::Closed { channel } => {
                self.inputs.push_close(channel, CloseReason::EndOfStream)
            }
            DatagramEvent::Frame { channel, payload } if RequestBatch::is_request(payload) => {
                self.inputs.push_frame(channel, payload).expect("a request is not decoded here")
            }
            // Other messages rely on a connection's address or flow control.
            DatagramEvent::Frame { .. } => {}
        }
    }

    pub fn poll_input(&mut self) -> Option<ClientInput> {
        self.inputs.pop_input()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use flushline_protocol::{
        Call, ClientMessage, ConnectionId, InodeId, Operation, ReplyMode, Request, RequestId,
        Sequence, codec,
    };
    use flushline_replica::MAX_EXTENDED_ITERATION_COST;
    use flushline_transport::{
        DatagramKind, DatagramSocket, Endpoint, Event, Identity, Payload, Secrets,
    };

    use super::*;

    fn build_request() -> ClientMessage {
        let operation = Operation::Getattr { inode: InodeId::ROOT };
        ClientMessage::Request(Request {
            id: RequestId { client: Default::default(), sequence: Sequence(1) },
            job: Default::default(),
            acknowledged_below: Sequence(1),
            selective_acknowledgement: None,
            after: None,
            sent_after: None,
            mode: ReplyMode::Sync,
            age_ms: 0,
            call: Call { caller: Default::default(), time: Default::default(), operation },
        })
    }

    #[test]
    fn only_requests_are_queued() {
        let (mut reader, channel) = (DatagramReader::default(), ConnectionId(1));
        for payload in [&codec::encode(&ClientMessage::FindLeader), &[][..]] {
            reader.push_event(DatagramEvent::Frame { channel, payload });
        }
        assert!(!reader.has_input());
    }

    /// Only the requests that an iteration reads but cannot execute show an overload to the admission queue.
    #[test]
    fn an_iteration_reads_more_requests_than_it_can_execute() {
        let secrets = Secrets::generate(None);
        let (mut server, mut client) = (Endpoint::new().unwrap(), Endpoint::new().unwrap());
        let acceptor = secrets.create_acceptor().unwrap();
        let address = server.listen(([127, 0, 0, 1], 0).into(), acceptor).unwrap();
        let mut listener = DatagramListener::open(&server, address).unwrap();
        let connection =
            client.connect(address, &secrets.create_connector(Identity::Client).unwrap());
        let offer = loop {
            client.wait(Some(Duration::from_millis(1))).unwrap();
            assert!(client.next_event().is_none());
            server.wait(Some(Duration::from_millis(1))).unwrap();
            if let Some(Event::Accepted { connection, .. }) = server.next_event() {
                break listener.open_session(&mut server, connection).unwrap();
            }
        };
        let mut session = client.create_datagram_session(connection, offer.session).unwrap();
        let socket = DatagramSocket::open(&client, session.local_ip(), 0).unwrap();
        let mut sent_count = 0;
        while sent_count < 2 * MAX_EXTENDED_ITERATION_COST {
            let mut payload = Payload::default();
            while payload.append_message(&session, &build_request()) {
                sent_count += 1;
            }
            socket.send_datagram(&mut session, offer.udp_port, DatagramKind::Frames, &mut payload);
        }

        let mut reader = DatagramReader { is_readable: true, ..DatagramReader::default() };
        reader.read_socket(&mut listener);
        let inputs = std::iter::from_fn(|| reader.poll_input());
        assert_eq!(inputs.map(|input| input.count_frames()).sum::<usize>(), sent_count);
    }
}
