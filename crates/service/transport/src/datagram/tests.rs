use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::time::Duration;

use flushline_protocol::{ConnectionId, DatagramSessionId, codec};
use nix::sys::socket::setsockopt;
use nix::sys::socket::sockopt::TcpMaxSeg;

use super::*;
use crate::connection::{Connection, Origin};
use crate::{Endpoint, Event, Identity, Secrets, TlsIdentity};

/// A listener with one session. The test carries the client's datagrams, so it can alter them.
struct Fixture {
    server: Endpoint,
    listener: DatagramListener,
    parent: ConnectionId,
    address: SocketAddr,
    session: DatagramSession,
    socket: UdpSocket,
}

impl Fixture {
    fn new(uses_tls: bool) -> Self {
        let secrets = Secrets::generate(uses_tls.then(|| TlsIdentity::generate().unwrap()));
        let (mut server, mut client) = (Endpoint::new().unwrap(), Endpoint::new().unwrap());
        let acceptor = secrets.create_acceptor().unwrap();
        let mut address = server.listen(([127, 0, 0, 1], 0).into(), acceptor).unwrap();
        let mut listener = DatagramListener::open(&server, address).unwrap();
        let connection =
            client.connect(address, &secrets.create_connector(Identity::Client).unwrap());
        let parent = loop {
            client.wait(Some(Duration::from_millis(1))).unwrap();
            assert!(client.next_event().is_none());
            server.wait(Some(Duration::from_millis(1))).unwrap();
            if let Some(Event::Accepted { connection, .. }) = server.next_event() {
                break connection;
            }
        };
        let offer = listener.open_session(&mut server, parent).unwrap();
        address.set_port(offer.udp_port);
        let session = client.create_datagram_session(connection, offer.session).unwrap();
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.set_nonblocking(true).unwrap();
        Self { server, listener, parent, address, session, socket }
    }

    fn seal_texts(&mut self, kind: DatagramKind, texts: &[&str]) -> Vec<u8> {
        let (mut payload, mut datagram) = (Payload::default(), Vec::new());
        assert!(texts.iter().all(|text| payload.append_message(&self.session, text)));
        self.session.seal_datagram(kind, &mut payload, &mut datagram);
        datagram
    }

    /// Returns the listener's events: a channel with a text, or with `None` if it closed.
    fn deliver_datagram(&mut self, datagram: &[u8]) -> Vec<(ConnectionId, Option<String>)> {
        self.socket.send_to(datagram, self.address).unwrap();
        let mut events = Vec::new();
        while !self.listener.receive_datagrams(|event| {
            events.push(match event {
                DatagramEvent::Frame { channel, payload } => (channel, codec::decode(payload).ok()),
                DatagramEvent::Closed { channel } => (channel, None),
            })
        }) {}
        events
    }

    fn open_channel(&mut self) -> ConnectionId {
        let datagram = self.seal_texts(DatagramKind::Frames, &["first"]);
        self.deliver_datagram(&datagram)[0].0
    }

    /// Returns the texts of each datagram that the listener has queued.
    fn receive_replies(&mut self) -> Vec<Vec<String>> {
        self.listener.take_batches().for_each(|(_, batch)| batch.send_datagrams());
        let (mut buffer, mut replies) = (vec![0; 1 << 16], Vec::new());
        while let Ok(length) = self.socket.recv(&mut buffer) {
            assert!(length <= MAX_DATAGRAM_BYTES);
            let (_, frames) = self.session.open_datagram(&mut buffer[..length]).unwrap();
            replies.push(frames.map(|payload| codec::decode(payload).unwrap()).collect());
        }
        replies
    }
}

#[test]
fn reordered_datagrams_arrive_and_copies_do_not() {
    for uses_tls in [false, true] {
        let mut fixture = Fixture::new(uses_tls);
        let channel = fixture.open_channel();
        let first = fixture.seal_texts(DatagramKind::Frames, &["a", "b"]);
        let second = fixture.seal_texts(DatagramKind::Frames, &["c"]);
        let events =
            [&second, &first, &second, &first].map(|datagram| fixture.deliver_datagram(datagram));
        assert_eq!(events.concat(), ["c", "a", "b"].map(|text| (channel, Some(text.into()))));
    }
}

#[test]
fn with_tls_a_datagram_is_encrypted_and_any_change_drops_it() {
    let mut fixture = Fixture::new(true);
    let datagram = fixture.seal_texts(DatagramKind::Frames, &["file-name"]);
    assert!(!datagram.windows(9).any(|bytes| bytes == b"file-name"));
    for index in 0..datagram.len() {
        let mut altered = datagram.clone();
        altered[index] ^= 1;
        assert_eq!(fixture.deliver_datagram(&altered), [], "index {index}");
        assert_eq!(fixture.deliver_datagram(&datagram[..index]), [], "length {index}");
    }
    assert!(fixture.receive_replies().is_empty());
    assert!(fixture.session.open_datagram(&mut datagram.clone()).is_none(), "it was reflected");
    assert_eq!(fixture.deliver_datagram(&datagram).len(), 1);
}

#[test]
fn only_the_address_of_an_open_connection_can_use_its_session() {
    let mut fixture = Fixture::new(false);
    let channel = fixture.open_channel();
    let foreign_datagram = Fixture::new(false).seal_texts(DatagramKind::Frames, &["a"]);
    assert_eq!(fixture.deliver_datagram(&foreign_datagram), []);

    let datagram = fixture.seal_texts(DatagramKind::Frames, &["a"]);
    let socket = std::mem::replace(&mut fixture.socket, UdpSocket::bind("127.0.0.2:0").unwrap());
    assert_eq!(fixture.deliver_datagram(&datagram), []);
    fixture.socket = socket;

    assert_eq!(fixture.listener.open_session(&mut fixture.server, fixture.parent), None);
    assert_eq!(fixture.listener.close_session(fixture.parent), [channel]);
    assert_eq!(fixture.deliver_datagram(&datagram), []);
}

#[test]
fn replies_share_datagrams_and_an_oversized_one_takes_the_connection() {
    let mut fixture = Fixture::new(true);
    let channel = fixture.open_channel();
    let [small, large, oversized] = [1, 10_000, MAX_DATAGRAM_BYTES].map(|count| "x".repeat(count));
    let streams = [&small, &large, &large, &oversized, &small]
        .map(|text| fixture.listener.send_message(channel, text));
    assert_eq!(streams, [None, None, None, Some(fixture.parent), None]);
    let expected = [vec![small.clone(), large.clone()], vec![large], vec![small]];
    assert!(fixture.receive_replies() == expected);
}

#[test]
fn a_ping_is_answered_and_a_close_ends_the_channel() {
    let mut fixture = Fixture::new(true);
    let channel = fixture.open_channel();
    let [ping, close] =
        [DatagramKind::Ping, DatagramKind::Close].map(|kind| fixture.seal_texts(kind, &[]));
    assert_eq!(fixture.deliver_datagram(&ping), []);
    assert_eq!(fixture.receive_replies(), [Vec::<String>::new()]);
    assert!(fixture.listener.is_open(channel));
    assert_eq!(fixture.deliver_datagram(&close), [(channel, None)]);
    assert!(!fixture.listener.is_open(channel));
}

#[test]
fn a_datagram_is_no_larger_than_a_clamped_tcp_segment() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    setsockopt(&listener, TcpMaxSeg, &1000).unwrap();
    let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let connection = Connection::new(mio::net::TcpStream::from_std(stream), None, Origin::Outgoing);
    let session = DatagramSession::new(DatagramSessionId([0; _]), &connection).unwrap();
    let fits = |length| Payload::default().append_message(&session, &"x".repeat(length));
    assert_eq!([900, 1000].map(fits), [true, false]);
}
