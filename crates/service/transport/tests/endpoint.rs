use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;
use std::{fs, thread};

use flushline_protocol::ReplicaId;
use flushline_protocol::codec::{self, WIRE_VERSION};
use flushline_random::Random;
use flushline_transport::*;

const TIMEOUT: Duration = Duration::from_secs(30);

fn get_any_port() -> SocketAddr {
    "127.0.0.1:0".parse().unwrap()
}

fn open_listener(secrets: &Secrets) -> (Endpoint, SocketAddr) {
    let mut endpoint = Endpoint::new().unwrap();
    let address = endpoint.listen(get_any_port(), secrets.create_acceptor().unwrap()).unwrap();
    (endpoint, address)
}

fn encode_frame(message: &impl serde::Serialize) -> Vec<u8> {
    let payload = codec::encode(message);
    [&(payload.len() as u32).to_le_bytes()[..], &payload].concat()
}

fn encode_hello(version: u16, identity: Identity, token: &Token) -> Vec<u8> {
    encode_frame(&(b"FLSH", version.to_le_bytes(), identity, token, None::<()>))
}

/// Answers `(text, count)` with `text` repeated `count` times.
struct RepeatServer {
    address: SocketAddr,
    secrets: Secrets,
    close_reasons: Receiver<CloseReason>,
}

impl RepeatServer {
    fn start(tls: Option<TlsIdentity>) -> Self {
        let secrets = Secrets::generate(tls);
        let (mut endpoint, address) = open_listener(&secrets);
        let (sender, close_reasons) = mpsc::channel();
        thread::spawn(move || {
            loop {
                match endpoint.next_event() {
                    None => endpoint.wait(None).unwrap(),
                    Some(Event::Accepted { .. }) => {}
                    Some(Event::Closed { reason, .. }) => drop(sender.send(reason)),
                    Some(Event::Frame { connection, payload, .. }) => {
                        match codec::decode::<(String, u16)>(payload) {
                            Ok((text, count)) => {
                                endpoint.send(connection, &text.repeat(count.into()))
                            }
                            Err(error) => endpoint.reject(connection, error.to_string()),
                        }
                    }
                }
            }
        });
        Self { address, secrets, close_reasons }
    }

    fn call(&self, secrets: &Secrets, identity: Identity, text: &str) -> Result<String, CallError> {
        let connector = secrets.create_connector(identity).unwrap();
        BlockingConnection::new(self.address, &connector).unwrap().call(&(text, 1u16), TIMEOUT)
    }

    fn assert_serving(&self) {
        assert_eq!(self.call(&self.secrets, Identity::Client, "ping").unwrap(), "ping");
    }

    fn encode_client_hello(&self) -> Vec<u8> {
        encode_hello(WIRE_VERSION, Identity::Client, &self.secrets.client_token)
    }

    fn send_raw(&self, bytes: &[u8]) -> TcpStream {
        let mut stream = TcpStream::connect(self.address).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        stream.set_nodelay(true).unwrap();
        stream.write_all(bytes).unwrap();
        stream
    }
}

fn read_until_closed(mut stream: TcpStream) -> String {
    let mut bytes = Vec::new();
    if let Err(error) = stream.read_to_end(&mut bytes) {
        assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
    }
    String::from_utf8_lossy(&bytes).into_owned()
}

#[test]
fn frames_of_any_size_arrive_intact_with_and_without_tls() {
    for tls in [None, Some(TlsIdentity::generate().unwrap())] {
        let server = RepeatServer::start(tls);
        for length in [0, 1, 16_384, 65_531, 65_536, 10_000_000] {
            let text: String = ('a'..='w').cycle().take(length).collect();
            assert!(server.call(&server.secrets, Identity::Admin, &text).unwrap() == text);
        }
    }
}

#[test]
fn frames_that_arrive_byte_by_byte_are_reassembled() {
    let server = RepeatServer::start(None);
    let mut stream = server.send_raw(&[]);
    for byte in [server.encode_client_hello(), encode_frame(&("ab", 2u16))].concat() {
        stream.write_all(&[byte]).unwrap();
        thread::sleep(Duration::from_millis(1));
    }
    let mut reply = [0; 9];
    stream.read_exact(&mut reply).unwrap();
    assert_eq!(reply[..], encode_frame(&"abab"));
}

#[test]
fn each_role_requires_its_own_token() {
    for tls in [None, Some(TlsIdentity::generate().unwrap())] {
        let server = RepeatServer::start(tls);
        let Secrets { client_token, peer_token, tls, .. } = server.secrets.clone();
        let admin_token = client_token.clone();
        let swapped =
            Secrets { client_token: peer_token, peer_token: client_token, admin_token, tls };
        for identity in [Identity::Client, Identity::Peer(ReplicaId::default()), Identity::Admin] {
            let error = server.call(&swapped, identity, "text").unwrap_err().to_string();
            assert!(error.contains("the token is not valid for role"), "{error}");
        }
    }
}

#[test]
fn tls_handshake_does_not_need_the_event_loop() {
    let secrets = Secrets::generate(Some(TlsIdentity::generate().unwrap()));
    let (_idle_endpoint, address) = open_listener(&secrets);
    let connector = Secrets::generate(secrets.tls).create_connector(Identity::Client).unwrap();
    let result = BlockingConnection::new(address, &connector).unwrap().call::<()>(&(), TIMEOUT);
    assert!(result.unwrap_err().to_string().contains("the token is not valid for role"));
}

#[test]
fn another_certificate_and_plaintext_are_refused() {
    let server = RepeatServer::start(Some(TlsIdentity::generate().unwrap()));
    let call_with =
        |tls| server.call(&Secrets { tls, ..server.secrets.clone() }, Identity::Client, "");
    let result = call_with(Some(TlsIdentity::generate().unwrap()));
    assert!(matches!(result, Err(CallError::Closed { reason: CloseReason::Tls(_), .. })));
    assert!(matches!(call_with(None), Err(CallError::Closed { .. })));
}

#[test]
fn invalid_frames_get_a_reason_and_close_only_their_connection() {
    let server = RepeatServer::start(None);
    let hello = server.encode_client_hello();
    for (bytes, expected) in [
        (encode_hello(999, Identity::Client, &server.secrets.client_token), "wire version 999"),
        (encode_frame(&"text"), "not a Flushline handshake"),
        (65u32.to_le_bytes().to_vec(), "exceeds the limit of 64 bytes"),
        ([&hello[..], &262_145u32.to_le_bytes()].concat(), "exceeds the limit of 262144 bytes"),
        ([hello.clone(), encode_frame(&200u8)].concat(), "malformed encoding"),
    ] {
        let actual = read_until_closed(server.send_raw(&bytes));
        assert!(actual.contains(expected), "expected {expected:?} in {actual:?}");
    }
    server.assert_serving();
}

#[test]
fn truncated_and_mutated_streams_never_stop_the_listener() {
    let server = RepeatServer::start(None);
    let original = [server.encode_client_hello(), encode_frame(&("text", 1u16)).repeat(3)].concat();
    let mut random = Random::new(1);
    for _ in 0..2000 {
        let mut bytes = original[..=random.sample_index(original.len())].to_vec();
        for _ in 0..random.sample_below(3) {
            let index = random.sample_index(bytes.len());
            bytes[index] = random.next_u64() as u8;
        }
        let stream = server.send_raw(&bytes);
        // The server may have reset the connection already.
        let _ = stream.shutdown(Shutdown::Write);
        read_until_closed(stream);
    }
    server.assert_serving();
}

#[test]
fn connection_without_a_handshake_times_out() {
    let server = RepeatServer::start(None);
    assert_eq!(read_until_closed(server.send_raw(&server.encode_client_hello()[..10])), "");
}

#[test]
fn client_that_never_reads_is_disconnected_while_others_are_served() {
    let server = RepeatServer::start(None);
    let mut stream = server.send_raw(&server.encode_client_hello());
    let megabyte_request = encode_frame(&("x".repeat(1024), 1024u16));
    for _ in 0..4 * (MAX_CLIENT_OUTPUT_BYTES >> 20) {
        // The write fails once the server has closed the connection.
        let _ = stream.write_all(&megabyte_request);
        server.assert_serving();
    }
    let mut reasons = server.close_reasons.try_iter();
    assert!(reasons.any(|reason| matches!(reason, CloseReason::OutputOverflow)));
}

#[test]
fn peer_input_precedes_a_bounded_amount_of_client_input() {
    const CLIENT_COUNT: usize = 40;
    let secrets = Secrets::generate(None);
    let (mut server, address) = open_listener(&secrets);
    let mut sender = Endpoint::new().unwrap();
    let peer = Identity::Peer(ReplicaId::default());
    let connections: Vec<_> = std::iter::repeat_n(Identity::Client, CLIENT_COUNT)
        .chain([peer])
        .map(|identity| sender.connect(address, &secrets.create_connector(identity).unwrap()))
        .collect();
    let mut accepted_count = 0;
    while accepted_count < connections.len() {
        sender.wait(Some(Duration::ZERO)).unwrap();
        server.wait(Some(Duration::from_millis(1))).unwrap();
        accepted_count += std::iter::from_fn(|| server.next_event().map(drop)).count();
    }
    connections.iter().for_each(|&connection| sender.send(connection, &"x".repeat(16 << 10)));
    sender.flush();
    thread::sleep(Duration::from_millis(100));

    let mut senders = Vec::new();
    while senders.len() < connections.len() {
        server.wait(Some(TIMEOUT)).unwrap();
        let earlier_count = senders.len();
        while let Some(Event::Frame { identity, .. }) = server.next_event() {
            senders.extend(identity);
        }
        assert!((1..=5).contains(&(senders.len() - earlier_count)));
    }
    assert_eq!(senders[0], peer);
}

#[test]
fn slow_requests_end_the_iteration_and_keep_their_order() {
    let secrets = Secrets::generate(None);
    let (mut server, address) = open_listener(&secrets);
    let mut bytes = encode_hello(WIRE_VERSION, Identity::Client, &secrets.client_token);
    bytes.extend((0..20u8).flat_map(|index| encode_frame(&index)));
    TcpStream::connect(address).unwrap().write_all(&bytes).unwrap();
    let mut received = Vec::new();
    while received.len() < 20 {
        server.wait(Some(TIMEOUT)).unwrap();
        let earlier_count = received.len();
        while let Some(event) = server.next_event() {
            if let Event::Frame { payload, .. } = event {
                received.push(payload[0]);
                thread::sleep(Duration::from_millis(3));
            }
        }
        assert!(received.len() - earlier_count <= 2);
    }
    assert!(received.into_iter().eq(0..20));
}

#[test]
fn paced_messages_all_leave_without_further_input() {
    const CONNECTION_COUNT: u32 = 50;
    let server = RepeatServer::start(None);
    let mut client = Endpoint::new().unwrap();
    client.enable_pacing(64);
    let connector = server.secrets.create_connector(Identity::Client).unwrap();
    let connections: Vec<_> =
        (0..CONNECTION_COUNT).map(|_| client.connect(server.address, &connector)).collect();
    // The first requests leave with the handshakes.
    for min_time in [Duration::ZERO, Duration::from_millis(15)] {
        let (start_time, mut reply_count) = (read_clock(), 0);
        connections.iter().for_each(|&connection| client.send(connection, &("text", 1u16)));
        while reply_count < CONNECTION_COUNT {
            client.wait(Some(TIMEOUT)).unwrap();
            while let Some(Event::Frame { .. }) = client.next_event() {
                reply_count += 1;
            }
            assert!(read_clock() - start_time < TIMEOUT);
        }
        assert!(read_clock() - start_time >= min_time);
    }
}

#[test]
fn reserved_port_refuses_connections_between_its_listeners() {
    let reservation = PortReservation::new(get_any_port()).unwrap();
    let address = reservation.address();
    for tls in [None, Some(TlsIdentity::generate().unwrap()), None] {
        let secrets = Secrets::generate(tls);
        assert!(PortReservation::new(address).is_err());
        assert!(TcpStream::connect(address).is_err());
        let mut endpoint = Endpoint::new().unwrap();
        endpoint.listen(address, secrets.create_acceptor().unwrap()).unwrap();
        TcpStream::connect(address).unwrap();
    }
}

#[test]
fn cluster_directory_keeps_secrets_in_private_files() {
    let guard = tempfile::tempdir().unwrap();
    let directory = ClusterDirectory::new(guard.path());
    let server = RepeatServer::start(Some(TlsIdentity::generate().unwrap()));
    directory.store_secrets(&server.secrets).unwrap();
    for entry in fs::read_dir(guard.path()).unwrap() {
        assert_eq!(entry.unwrap().metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
    let token_path = guard.path().join("client.token");
    let token = fs::read_to_string(&token_path).unwrap();
    fs::write(&token_path, format!("\u{feff}{}\r\n\r\n", token.trim())).unwrap();
    server.call(&directory.load_secrets().unwrap(), Identity::Client, "").unwrap();

    fs::write(&token_path, "").unwrap();
    let error = directory.load_connector(Identity::Client).err().unwrap().to_string();
    assert!(error.ends_with("client.token: expected 64 hexadecimal digits"), "{error}");
}

#[test]
fn listener_with_the_same_secrets_refuses_a_connection_meant_for_another_server() {
    use flushline_protocol::{ClusterId, ReplicaId, ReplicaIndex, ShardId};
    use flushline_transport::Topology;

    let build_topology =
        |id: Option<u64>| Topology { cluster_id: id.map(ClusterId), ..Default::default() };
    let (secrets, mut endpoint) = (Secrets::generate(None), Endpoint::new().unwrap());
    let acceptor = secrets.create_acceptor().unwrap();
    let acceptor = acceptor.with_destination(&build_topology(Some(1)), ReplicaId::default());
    let address = endpoint.listen(get_any_port(), acceptor).unwrap();
    let connector = secrets.create_connector(Identity::Client).unwrap();
    for (cluster_id, shard, index, expected) in [
        (Some(1), 0, 0, true),
        (None, 0, 0, true),
        (Some(2), 0, 0, false),
        (Some(1), 1, 0, false),
        (None, 0, 1, false),
    ] {
        let replica = ReplicaId { shard: ShardId(shard), index: ReplicaIndex(index) };
        endpoint
            .connect(address, &connector.with_destination(&build_topology(cluster_id), replica));
        let is_accepted = loop {
            endpoint.flush();
            endpoint.wait(Some(TIMEOUT)).unwrap();
            match endpoint.next_event() {
                Some(Event::Accepted { .. }) => break true,
                Some(Event::Closed { reason, .. }) => {
                    assert!(
                        reason.to_string().contains("this address belongs to s0r0"),
                        "{reason}"
                    );
                    break false;
                }
                _ => {}
            }
        };
        assert_eq!(is_accepted, expected, "{replica} of cluster {cluster_id:?}");
    }
}

#[test]
fn a_large_first_request_arrives_over_tls_in_small_segments() {
    let server = RepeatServer::start(Some(TlsIdentity::generate().unwrap()));
    let proxy = std::net::TcpListener::bind(get_any_port()).unwrap();
    let (address, mut upstream) = (proxy.local_addr().unwrap(), server.send_raw(&[]));
    thread::spawn(move || {
        let (mut downstream, _) = proxy.accept().unwrap();
        let [mut reader, mut writer] =
            [&upstream, &downstream].map(|stream| stream.try_clone().unwrap());
        thread::spawn(move || std::io::copy(&mut reader, &mut writer));
        let mut segment = [0; 1448];
        while let Ok(length @ 1..) = downstream.read(&mut segment)
            && upstream.write_all(&segment[..length]).is_ok()
        {
            thread::sleep(Duration::from_millis(5));
        }
    });
    let connector = server.secrets.create_connector(Identity::Admin).unwrap();
    let (mut connection, text) =
        (BlockingConnection::new(address, &connector).unwrap(), "x".repeat(16_000));
    assert!(connection.call::<String>(&(&text, 1u16), TIMEOUT).unwrap() == text);
}
