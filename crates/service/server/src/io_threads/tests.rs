use flushline_protocol::{
    ClientId, ClientMessage, LeaderHint, ServerMessage, Term, Timestamp, codec,
};
use flushline_transport::{Event, Identity, Secrets, TlsIdentity};

use super::*;

const TIMEOUT: Duration = Duration::from_secs(60);
const CONNECTION_COUNT: usize = 5;

/// A server that answers `Identify(n)` with a hint of term `n`, and its clients.
struct Fixture {
    server: Endpoint,
    threads: IoThreads,
    client: Endpoint,
    /// For each connection of `client`.
    reply_counts: FxHashMap<ConnectionId, u64>,
    request_count: u64,
    answer_count: u64,
    close_count: usize,
    start_time: Timestamp,
}

impl Fixture {
    fn new(tls: Option<TlsIdentity>) -> Self {
        let secrets = Secrets::generate(tls);
        let (mut server, mut client) = (Endpoint::new().unwrap(), Endpoint::new().unwrap());
        let acceptor = secrets.create_acceptor().unwrap();
        let address = server.listen(([127, 0, 0, 1], 0).into(), acceptor).unwrap();
        let connector = secrets.create_connector(Identity::Client).unwrap();
        let connections = (0..CONNECTION_COUNT).map(|_| (client.connect(address, &connector), 0));
        Self {
            reply_counts: connections.collect(),
            threads: IoThreads::new(2),
            server,
            client,
            request_count: 0,
            answer_count: 0,
            close_count: 0,
            start_time: read_clock(),
        }
    }

    fn send_requests(&mut self, count: u64) {
        for number in self.request_count..self.request_count + count {
            let message = ClientMessage::Identify(ClientId(number));
            self.reply_counts.keys().for_each(|&id| self.client.send(id, &message));
        }
        self.request_count += count;
        self.client.flush();
    }

    fn answer_request(&mut self, connection: ConnectionId, message: &ClientMessage) {
        let ClientMessage::Identify(ClientId(number)) = message else { panic!("{message:?}") };
        let reply = ServerMessage::Leader(LeaderHint { term: Term(*number), leader: None });
        self.threads.send_output(&mut self.server, connection, ClientOutput::Message(reply.into()));
        self.answer_count += 1;
    }

    fn poll_server(&mut self) {
        assert!(read_clock() - self.start_time < TIMEOUT);
        self.server.wait(Some(Duration::from_millis(1))).unwrap();
        let mut budget = self.server.get_client_budget();
        while let Some(input) = self.threads.poll_input(&mut budget) {
            match input {
                ClientInput::Message(id, message, _) => self.answer_request(id, &message),
                ClientInput::Requests(..) | ClientInput::Peer(..) => {
                    panic!("the clients send no request")
                }
                ClientInput::Closed(..) => self.close_count += 1,
            }
        }
        while let Some(event) = self.server.next_event() {
            if let Event::Frame { connection, payload, .. } = event {
                let message = codec::decode(payload).unwrap();
                self.answer_request(connection, &message);
                self.threads.offer_connection(connection);
            }
        }
        self.threads.flush(&mut self.server);
    }

    /// Asserts that the replies arrive in order. Returns whether all have arrived.
    fn poll_client(&mut self) -> bool {
        self.client.wait(Some(Duration::ZERO)).unwrap();
        while let Some(event) = self.client.next_event() {
            let Event::Frame { connection, payload, .. } = event else { panic!("{event:?}") };
            let count = self.reply_counts.get_mut(&connection).unwrap();
            let expected = ServerMessage::Leader(LeaderHint { term: Term(*count), leader: None });
            assert_eq!(codec::decode::<ServerMessage>(payload).unwrap(), expected);
            *count += 1;
        }
        self.reply_counts.values().all(|&count| count == self.request_count)
    }

    fn wait_for_replies(&mut self) {
        while !self.poll_client() {
            self.poll_server();
        }
    }

    fn migrate_all_connections(&mut self) {
        self.threads.start_threads(&self.server).unwrap();
        self.send_requests(1);
        self.wait_for_replies();
        assert_eq!(self.threads.connection_count(), CONNECTION_COUNT);
        assert_eq!(self.server.connection_count(), 0);
    }
}

#[test]
fn messages_keep_their_order_while_connections_move_in_both_directions() {
    for tls in [None, Some(TlsIdentity::generate().unwrap())] {
        let mut fixture = Fixture::new(tls);
        fixture.migrate_all_connections();
        for round in 0..200 {
            match round % 5 {
                0 => fixture.threads.start_threads(&fixture.server).unwrap(),
                3 => fixture.threads.stop_threads(&mut fixture.server).unwrap(),
                _ => {}
            }
            fixture.send_requests(300);
            fixture.poll_server();
            fixture.poll_client();
        }
        fixture.wait_for_replies();
        assert_eq!(fixture.server.connection_count(), CONNECTION_COUNT);
    }
}

#[test]
fn no_reply_is_left_in_a_thread_after_waiting_for_writes() {
    let mut fixture = Fixture::new(None);
    fixture.migrate_all_connections();
    for _ in 0..100 {
        fixture.send_requests(1);
        while fixture.answer_count < fixture.request_count * CONNECTION_COUNT as u64 {
            fixture.poll_server();
        }
        fixture.threads.wait_for_writes();
        // A write to a loopback socket is readable when it returns.
        assert!(fixture.poll_client());
    }
}

#[test]
fn a_thread_reports_closed_connections_and_rejects_invalid_messages() {
    let mut fixture = Fixture::new(None);
    fixture.migrate_all_connections();
    let connections = fixture.client.list_connections();
    fixture.client.close(connections[0]);
    fixture.client.send(connections[1], &u8::MAX);
    fixture.client.flush();
    while fixture.close_count < 2 {
        fixture.poll_server();
    }
    assert_eq!(fixture.threads.connection_count(), CONNECTION_COUNT - 2);
}
