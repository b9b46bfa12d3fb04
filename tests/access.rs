//! Tokens and malformed messages, against a real server and its agent.

mod common;

use std::fs;
use std::time::{Duration, Instant};

use common::{TIMEOUT, TestCluster};
use flushline_protocol::*;
use flushline_random::Random;
use flushline_transport::{
    BlockingConnection, CallError, CloseReason, ClusterDirectory, Connector, DatagramKind,
    DatagramSession, DatagramSocket, Endpoint, Event, Identity, MAX_DATAGRAM_BYTES, Payload,
};
use serde::ser::{Serialize, SerializeTuple, Serializer};
use serde_json::json;

/// Encodes as exactly these bytes.
struct RawPayload(Vec<u8>);

impl Serialize for RawPayload {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut tuple = serializer.serialize_tuple(self.0.len())?;
        self.0.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }
}

fn connect_with(cluster: &TestCluster, connector: &Connector) -> BlockingConnection {
    let topology = ClusterDirectory::new(cluster.path()).load_topology().unwrap();
    BlockingConnection::new(topology.get_address(Default::default()).unwrap(), connector).unwrap()
}

fn connect_as(cluster: &TestCluster, identity: Identity) -> BlockingConnection {
    connect_with(cluster, &ClusterDirectory::new(cluster.path()).load_connector(identity).unwrap())
}

fn build_request(client: u64, operation: Operation) -> ClientMessage {
    ClientMessage::Request(Request {
        id: RequestId { client: ClientId(client), sequence: Sequence(1) },
        job: Default::default(),
        acknowledged_below: Sequence(1),
        selective_acknowledgement: None,
        after: None,
        mode: ReplyMode::Sync,
        sent_after: Some(Default::default()),
        age_ms: 0,
        call: Call { caller: Credentials::default(), time: FileTime(1), operation },
    })
}

#[track_caller]
fn get_rejection(connection: &mut BlockingConnection, message: &impl Serialize) -> String {
    match connection.call::<()>(message, TIMEOUT) {
        Err(CallError::Closed { reason: CloseReason::Rejected(reason), .. }) => reason,
        result => panic!("expected a rejection, received {result:?}"),
    }
}

#[test]
fn client_token_cannot_join_administer_or_reach_the_agent() {
    let cluster = TestCluster::start("--shards 2 --replicas 1 --disk simulated");
    let token = ClusterDirectory::new(cluster.path()).load_secrets().unwrap().client_token;
    let freeze = AdminRequest::InjectFault(ServerFault::Freeze);
    let peer = Identity::Peer(ReplicaId { shard: ShardId(1), index: ReplicaIndex(0) });
    for (identity, expected) in [
        (peer, "token is not valid"),
        (Identity::Admin, "token is not valid"),
        (Identity::Client, "invalid message"),
    ] {
        let mut connection =
            connect_with(&cluster, &Connector::new(identity, token.clone(), None).unwrap());
        assert!(get_rejection(&mut connection, &freeze).contains(expected));
    }

    let copy = tempfile::tempdir().unwrap();
    fs::copy(cluster.path().join("topology.toml"), copy.path().join("topology.toml")).unwrap();
    fs::write(copy.path().join("client.token"), "0".repeat(64)).unwrap();
    let output = common::build_command("fs mkdir /a --cluster").arg(copy.path()).output().unwrap();
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("token"));

    let admin_token_path = cluster.path().join("admin.token");
    let admin_token = fs::read(&admin_token_path).unwrap();
    fs::copy(cluster.path().join("client.token"), &admin_token_path).unwrap();
    let output = cluster.build_command("fault kill --shard 0 --replica 0").output().unwrap();
    fs::write(admin_token_path, admin_token).unwrap();
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("token"));
    assert_eq!(cluster.list_names("/"), json!([]));
}

#[test]
fn monitor_token_reads_statuses_and_nothing_else() {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    let mut connection = connect_as(&cluster, Identity::Monitor);
    let reply = connection.call(&MonitorRequest::GetStatus, TIMEOUT).unwrap();
    assert!(matches!(reply, AdminReply::Status(status) if status.is_serving));
    for request in
        [AdminRequest::Scan { after: None, limit: 1 }, AdminRequest::EvictClient(ClientId(1))]
    {
        assert!(get_rejection(&mut connection, &request).contains("invalid message"));
    }
    let credentials =
        ClusterDirectory::new(cluster.path()).load_credentials(Identity::Monitor).unwrap();
    for identity in [Identity::Client, Identity::Admin, Identity::Peer(ReplicaId::default())] {
        let mut connection =
            connect_with(&cluster, &credentials.create_connector(identity).unwrap());
        assert!(get_rejection(&mut connection, &()).contains("token is not valid"));
    }
}

#[test]
fn production_cluster_refuses_faults() {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    cluster.assert_fails("fault freeze --shard 0 --replica 0", 2, "--allow-faults");
    let mut connection = connect_as(&cluster, Identity::Admin);
    let partition = vec![NetworkRule { loss_percent: 100, ..NetworkRule::default() }];
    for fault in [
        ServerFault::Freeze,
        ServerFault::SetNetworkRules(partition),
        ServerFault::JumpClock(TIMEOUT),
    ] {
        let reply = connection.call(&AdminRequest::InjectFault(fault), TIMEOUT).unwrap();
        assert!(matches!(reply, AdminReply::Refused(_)), "{reply:?}");
    }
}

#[test]
fn evicted_client_stays_rejected_after_a_restart() {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    cluster.run("cluster evict --client 7");
    cluster.run("cluster rolling-restart");
    let mut connection = connect_as(&cluster, Identity::Client);
    for (client, is_evicted) in [(7, true), (8, false)] {
        let request = build_request(client, Operation::GrantIds { shard: ShardId(0), count: 1 });
        let reply = connection.call(&request, TIMEOUT).unwrap();
        assert_eq!(
            matches!(reply, ServerMessage::Refusal { reason: Refusal::Evicted, .. }),
            is_evicted
        );
    }
}

/// Returns the connector of a new node, and a client id of that node.
fn add_node(cluster: &TestCluster, name: &str, options: &str) -> (Connector, u64) {
    let directory = tempfile::tempdir().unwrap();
    cluster.run(&format!("cluster add-client {name} {} {options}", directory.path().display()));
    let connector = ClusterDirectory::new(directory.path()).load_client_connector().unwrap();
    let client = ClientId(1).with_node(connector.node());
    (connector, client.0)
}

fn wrap_for_relay(message: &ClientMessage) -> ClientMessage {
    let server = ReplicaId { shard: ShardId(1), index: ReplicaIndex(0) };
    let payload = RelayPayload::encode_message(message);
    ClientMessage::Relay(ClientEnvelope { server, second_relay: None, payload })
}

#[test]
fn node_token_is_valid_for_no_other_node_restriction_or_role() {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    let directory = ClusterDirectory::new(cluster.path());
    let node = add_node(&cluster, "a", "--read-only").0.node().unwrap();
    let cluster_id = directory.load_topology().unwrap().cluster_id;
    let token = directory.load_secrets().unwrap().derive_node_token(cluster_id, node);
    let connect =
        |identity| connect_with(&cluster, &Connector::new(identity, token.clone(), None).unwrap());
    connect(Identity::Node(node))
        .call::<ServerMessage>(&ClientMessage::FindLeader, TIMEOUT)
        .unwrap();
    let nodes = [(node.number() + 1, node.access()), (node.number(), NodeAccess::default())]
        .map(|(number, access)| Identity::Node(ClientNodeId::new(number, access).unwrap()));
    let roles =
        [Identity::Client, Identity::Admin, Identity::Monitor, Identity::Peer(Default::default())];
    for identity in nodes.into_iter().chain(roles) {
        assert!(get_rejection(&mut connect(identity), &()).contains("token is not valid"));
    }
}

#[test]
fn server_enforces_the_restrictions_of_a_node_directly_and_as_a_relay() {
    let cluster = TestCluster::start("--shards 2 --replicas 1");
    let [(read_only, reader), (squashed, user)] = [("a", "--read-only"), ("b", "--root-squash")]
        .map(|(name, flag)| add_node(&cluster, name, flag));
    let getattr = Operation::Getattr { inode: InodeId::ROOT };
    let unlink = Operation::Unlink { parent: InodeId::ROOT, name: Name::new("a").unwrap() };
    for (connector, request, expected) in [
        (&read_only, build_request(reader, unlink), "read-only"),
        (&read_only, build_request(user, getattr.clone()), "does not belong"),
        (&read_only, build_request(1, getattr.clone()), "does not belong"),
        (&squashed, build_request(user, getattr), "root squash"),
    ] {
        for message in [wrap_for_relay(&request), request] {
            let reason = get_rejection(&mut connect_with(&cluster, connector), &message);
            assert!(reason.contains(expected), "{reason}");
        }
    }
}

#[test]
fn fence_covers_open_connections_datagrams_and_a_relay() {
    let cluster = TestCluster::start("--shards 2 --replicas 1");
    let (connector, client) = add_node(&cluster, "a", "");
    let build_statfs =
        |client, shard| build_request(client, Operation::Statfs { shard: ShardId(shard) });
    let mut connection = connect_with(&cluster, &connector);
    // A repeated request can get a second answer, so each round has its own session.
    let [before, after] = [(); 2].map(|()| DatagramClient::open(&cluster, &connector));
    let mut call_on_each_route = |mut datagrams: DatagramClient| {
        let direct = call_until_answered(&mut connection, &build_statfs(client, 0));
        let relayed =
            call_until_answered(&mut connection, &wrap_for_relay(&build_statfs(client, 1)));
        // The server ignores this one, so the next answer is for the client of the node.
        datagrams.send_payload(&codec::encode(&build_statfs(1, 0)));
        [direct, relayed, datagrams.call(&build_statfs(client, 0))]
    };
    for answer in call_on_each_route(before) {
        assert!(
            matches!(&answer, ServerMessage::Reply(it) if it.id.client.0 == client),
            "{answer:?}"
        );
    }
    cluster.run("cluster fence a");
    for answer in call_on_each_route(after) {
        assert!(
            matches!(answer, ServerMessage::Refusal { reason: Refusal::Fenced, .. }),
            "{answer:?}"
        );
    }
}

fn is_parked(message: &ServerMessage) -> bool {
    matches!(message, ServerMessage::Refusal { reason: Refusal::Parked, .. })
}

/// Returns the final answer to `message`, without its envelope.
fn call_until_answered(
    connection: &mut BlockingConnection,
    message: &ClientMessage,
) -> ServerMessage {
    connection.send_request(message);
    let mut answers = std::iter::repeat_with(|| match connection.receive_reply(TIMEOUT).unwrap() {
        ServerMessage::Relay(envelope) => envelope.payload.decode_message().unwrap(),
        answer => answer,
    });
    answers.find(|answer| !is_parked(answer)).unwrap()
}

/// A datagram session with the first server of a cluster.
struct DatagramClient {
    endpoint: Endpoint,
    session: DatagramSession,
    socket: DatagramSocket,
    port: u16,
}

fn wait_for_input(endpoint: &mut Endpoint, deadline: Instant) {
    assert!(Instant::now() < deadline, "the server did not answer");
    endpoint.wait(Some(Duration::from_millis(100))).unwrap();
}

impl DatagramClient {
    fn open(cluster: &TestCluster, connector: &Connector) -> Self {
        let topology = ClusterDirectory::new(cluster.path()).load_topology().unwrap();
        let (mut endpoint, deadline) = (Endpoint::new().unwrap(), Instant::now() + TIMEOUT);
        let connection =
            endpoint.connect(topology.get_address(Default::default()).unwrap(), connector);
        endpoint.send(connection, &ClientMessage::OpenDatagrams);
        endpoint.flush();
        let offer = loop {
            wait_for_input(&mut endpoint, deadline);
            if let Some(Event::Frame { payload, .. }) = endpoint.next_event()
                && let Ok(ServerMessage::Datagrams(offer)) = codec::decode(payload)
            {
                break offer;
            }
        };
        let session = endpoint.create_datagram_session(connection, offer.session).unwrap();
        let socket = DatagramSocket::open(&endpoint, session.local_ip(), 0).unwrap();
        Self { endpoint, session, socket, port: offer.udp_port }
    }

    fn send_payload(&mut self, message: &[u8]) {
        let mut payload = Payload::default();
        assert!(payload.append_encoded(&self.session, message));
        self.socket.send_datagram(&mut self.session, self.port, DatagramKind::Frames, &mut payload);
    }

    /// A datagram may be dropped with an invalid one before it, so `request` is repeated as by a client.
    fn call(&mut self, request: &ClientMessage) -> ServerMessage {
        let (mut buffer, deadline) = (vec![0; MAX_DATAGRAM_BYTES], Instant::now() + TIMEOUT);
        loop {
            self.send_payload(&codec::encode(request));
            wait_for_input(&mut self.endpoint, deadline);
            assert!(!matches!(self.endpoint.next_event(), Some(Event::Closed { .. })));
            if let Some(datagram) = self.socket.receive_datagram(&mut buffer) {
                let (_, frames) = self.session.open_datagram(datagram).unwrap();
                let mut answers = frames.map(|frame| codec::decode(frame).unwrap());
                if let Some(answer) = answers.find(|answer| !is_parked(answer)) {
                    return answer;
                }
            }
        }
    }
}

#[test]
fn invalid_name_is_rejected() {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    let operation = Operation::Lookup { parent: InodeId::ROOT, name: Name::new("ab").unwrap() };
    let mut payload = codec::encode(&build_request(1, operation));
    *payload.last_mut().unwrap() = b'/';
    let reason = get_rejection(&mut connect_as(&cluster, Identity::Client), &RawPayload(payload));
    assert!(reason.starts_with("invalid message"), "{reason}");
}

#[test]
fn truncated_request_in_a_datagram_is_ignored() {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    let connector = ClusterDirectory::new(cluster.path()).load_connector(Identity::Client).unwrap();
    let mut client = DatagramClient::open(&cluster, &connector);
    let build_getattr = |client| build_request(client, Operation::Getattr { inode: InodeId::ROOT });
    let truncated = codec::encode(&build_getattr(1));
    (1..truncated.len()).for_each(|length| client.send_payload(&truncated[..length]));
    let answer = client.call(&build_getattr(2));
    assert!(
        matches!(&answer, ServerMessage::Reply(reply) if reply.id.client == ClientId(2)),
        "{answer:?}"
    );
}

fn list_sample_operations(random: &mut Random) -> Vec<Operation> {
    let mut sample_inode =
        || InodeId::new(ShardId(random.sample_below(2) as u16), random.sample_below(6));
    let (parent, inode, id, shard) = (InodeId::ROOT, sample_inode(), sample_inode(), ShardId(0));
    let mut sample_name = || Name::new([b'a' + random.sample_below(3) as u8]).unwrap();
    let changes = AttributeChanges { size: Some(1), mode: Some(0o700), ..Default::default() };
    vec![
        Operation::GrantIds { shard, count: 10 },
        Operation::Create {
            parent,
            name: sample_name(),
            id,
            kind: FileKind::File,
            mode: 0o644,
            device: 0,
        },
        Operation::Mkdir { parent, name: sample_name(), id, mode: 0o755 },
        Operation::Symlink { parent, name: sample_name(), id, target: "target".into() },
        Operation::Link { parent, name: sample_name(), inode },
        Operation::Rename {
            parent,
            name: sample_name(),
            new_parent: inode,
            new_name: sample_name(),
            no_replace: false,
        },
        Operation::Unlink { parent, name: sample_name() },
        Operation::Rmdir { parent, name: sample_name() },
        Operation::Setattr { inode, changes },
        Operation::Setxattr {
            inode,
            name: "user.a".into(),
            value: "b".into(),
            mode: XattrMode::Create,
        },
        Operation::Readdir { directory: inode, after: Some(sample_name()), limit: 1 },
        Operation::Open { inode, access: 4 },
        Operation::Close { inode, handle: Sequence(1) },
        Operation::Watch { directory: inode },
        Operation::Fsync { shard },
    ]
}

#[test]
fn mutated_requests_never_end_a_server() {
    let cluster = TestCluster::start("--shards 2 --replicas 1 --disk simulated");
    let mut connection = connect_as(&cluster, Identity::Client);
    let mut random = Random::new(1);
    for client in 0..20_000 {
        let mut operations = list_sample_operations(&mut random);
        let operation = operations.swap_remove(random.sample_index(operations.len()));
        let mut payload = codec::encode(&build_request(client / 2, operation));
        for _ in 0..random.sample_below(3) {
            let values = [0, 1, random.sample_below(32), u32::MAX.into(), u64::MAX, u64::MAX - 1];
            let index = random.sample_index(payload.len());
            payload
                .splice(index..=index, codec::encode(&values[random.sample_index(values.len())]));
        }
        connection.send_request(&RawPayload(payload.clone()));
        // Its answer shows that the server has handled the request, which may itself have none yet.
        connection.send_request(&ClientMessage::FindLeader);
        loop {
            match connection.receive_reply(TIMEOUT) {
                Ok(ServerMessage::Leader(_))
                | Err(CallError::Closed { reason: CloseReason::Rejected(_), .. }) => break,
                Ok(_) => {}
                Err(error) => {
                    panic!("{error} after {:?}", codec::decode::<ClientMessage>(&payload))
                }
            }
        }
    }
    cluster.run("fsck");
    for shard in 0..2 {
        assert_eq!(cluster.get_replica_status(shard, 0)["start_count"], 1);
    }
}
