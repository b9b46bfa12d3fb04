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
    let directory = ClusterDirectory::new(cluster.path());
    let address = directory.load_topology().unwrap().get_address(Default::default()).unwrap();
    let mut endpoint = Endpoint::new().unwrap();
    let connection =
        endpoint.connect(address, &directory.load_connector(Identity::Client).unwrap());
    endpoint.send(connection, &ClientMessage::OpenDatagrams);
    endpoint.flush();
    let deadline = Instant::now() + TIMEOUT;
    let wait_for_input = |endpoint: &mut Endpoint| {
        assert!(Instant::now() < deadline, "the server did not answer");
        endpoint.wait(Some(Duration::from_millis(100))).unwrap();
    };
    let offer = loop {
        wait_for_input(&mut endpoint);
        if let Some(Event::Frame { payload, .. }) = endpoint.next_event()
            && let Ok(ServerMessage::Datagrams(offer)) = codec::decode(payload)
        {
            break offer;
        }
    };
    let mut session = endpoint.create_datagram_session(connection, offer.session).unwrap();
    let socket = DatagramSocket::open(&endpoint, session.local_ip(), 0).unwrap();
    let encode_request =
        |client| codec::encode(&build_request(client, Operation::Getattr { inode: InodeId::ROOT }));
    let send_payload = |session: &mut DatagramSession, message: &[u8]| {
        let mut payload = Payload::default();
        assert!(payload.append_encoded(session, message));
        socket.send_datagram(session, offer.udp_port, DatagramKind::Frames, &mut payload);
    };
    let truncated = encode_request(1);
    (1..truncated.len()).for_each(|length| send_payload(&mut session, &truncated[..length]));

    // A datagram may be dropped with the invalid one before it, so the request is repeated as by a client.
    let mut buffer = vec![0; MAX_DATAGRAM_BYTES];
    let answer = loop {
        send_payload(&mut session, &encode_request(2));
        wait_for_input(&mut endpoint);
        assert!(!matches!(endpoint.next_event(), Some(Event::Closed { .. })));
        if let Some(datagram) = socket.receive_datagram(&mut buffer) {
            let (_, mut frames) = session.open_datagram(datagram).unwrap();
            break codec::decode::<ServerMessage>(frames.next().unwrap()).unwrap();
        }
    };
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
