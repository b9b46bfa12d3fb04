//! A driver against a scripted leader on real sockets.

use flushline_protocol::{
    Call, ClusterConfig, Durability, Errno, InodeId, LeaderHint, MemberRecord, Operation, Outcome,
    Reply, Term,
};
use flushline_transport::Identity;
use flushline_transport::{
    DatagramEvent, DatagramListener, Secrets, TlsIdentity, get_channel_parent,
};

use super::*;

const TIMEOUT: Duration = Duration::from_secs(25);
const CLIENT: ClientId = ClientId(1);
const GROUP: ConnectionGroup = ConnectionGroup(1);
const GETATTR: Operation = Operation::Getattr { inode: InodeId::ROOT };

struct Fixture {
    driver: Driver<()>,
    server: Endpoint,
    listener: DatagramListener,
    /// How many of the next datagrams to the leader are lost.
    lost_datagram_count: usize,
    /// The connection or channel of each request that has arrived.
    request_paths: Vec<ConnectionId>,
    closed_channels: Vec<ConnectionId>,
    probe_count: usize,
    /// What the leader answers to a query.
    map: ClusterMap,
}

impl Fixture {
    fn new(lost_datagram_count: usize) -> Self {
        let secrets = Secrets::generate(Some(TlsIdentity::generate().unwrap()));
        let mut server = Endpoint::new().unwrap();
        let acceptor = secrets.create_acceptor().unwrap();
        let acceptor = acceptor.with_destination(&Topology::default(), ReplicaId::default());
        let address = server.listen(([127, 0, 0, 1], 0).into(), acceptor).unwrap();
        let map = ClusterMap::new(ClusterConfig { shards: 1, replicas: 1 }, |_| address);
        let cluster = Cluster {
            topology: Topology { cluster_id: None, map: map.clone() },
            connector: secrets.create_connector(Identity::Client).unwrap(),
            directory: None,
        };
        let mut driver = Driver::new(cluster.create_config(), cluster).unwrap();
        driver.core_mut().open_session(CLIENT, GROUP);
        Self {
            listener: DatagramListener::open(&server, address).unwrap(),
            driver,
            server,
            lost_datagram_count,
            request_paths: Vec::new(),
            closed_channels: Vec::new(),
            probe_count: 0,
            map,
        }
    }

    fn with_channel() -> Self {
        let mut fixture = Self::new(0);
        assert!((0..10).any(|_| is_channel(fixture.call(GETATTR, 1))));
        fixture
    }

    fn poll_server(&mut self) {
        self.server.wait(Some(Duration::ZERO)).unwrap();
        let mut messages = Vec::new();
        while self.listener.receive_datagrams(|event| match event {
            _ if self.lost_datagram_count > 0 => {}
            DatagramEvent::Frame { channel, payload } => {
                messages.push((channel, codec::decode(payload).unwrap()))
            }
            DatagramEvent::Closed { channel } => self.closed_channels.push(channel),
        }) {
            if let Some(count) = self.lost_datagram_count.checked_sub(1) {
                self.lost_datagram_count = count;
                // The answer to a ping.
                self.listener.take_batches().for_each(drop);
            }
        }
        while let Some(event) = self.server.next_event() {
            if let Event::Frame { connection, payload, .. } = event {
                messages.push((connection, codec::decode(payload).unwrap()));
            }
        }
        messages.into_iter().for_each(|(id, message)| self.answer_message(id, message));
        self.listener.take_batches().for_each(|(_, batch)| batch.send_datagrams());
        self.server.flush();
    }

    fn answer_message(&mut self, id: ConnectionId, message: ClientMessage) {
        let answer = match message {
            ClientMessage::OpenDatagrams => {
                ServerMessage::Datagrams(self.listener.open_session(&mut self.server, id).unwrap())
            }
            ClientMessage::FindLeader => {
                self.probe_count += 1;
                self.server.send(id, &ServerMessage::InitialCredits(1024));
                ServerMessage::Leader(LeaderHint {
                    term: Term(1),
                    leader: Some(Default::default()),
                })
            }
            ClientMessage::GetClusterMap { query_number } => {
                ServerMessage::ClusterMap { query_number, map: self.map.clone().into() }
            }
            ClientMessage::Request(request) => {
                self.request_paths.push(id);
                let (position, outcome) = (Default::default(), Outcome::Failed(Errno::ENOENT));
                ServerMessage::Reply(Reply {
                    id: request.id,
                    position,
                    outcome,
                    grant: Default::default(),
                })
            }
            _ => return,
        };
        if let Some(connection) = self.listener.send_message(id, &answer) {
            self.server.send(connection, &answer);
        }
    }

    /// `is_done` also gets the number of operations that have returned.
    fn run_until(&mut self, is_done: impl Fn(&Self, usize) -> bool) {
        let (start_time, mut result_count) = (read_clock(), 0);
        while !is_done(self, result_count) {
            assert!(read_clock() - start_time < TIMEOUT);
            let result = self.driver.poll(Some(Duration::from_millis(1)), |_, _, output| {
                if let Output::Returned { result, .. } = output {
                    assert_eq!(result, Err(Errno::ENOENT.into()));
                    result_count += 1;
                }
            });
            result.unwrap();
            self.poll_server();
        }
    }

    /// Submits `operation` `count` times, and returns the one path that the requests took.
    fn call(&mut self, operation: Operation, count: usize) -> ConnectionId {
        self.request_paths.clear();
        let call = Call { caller: Default::default(), time: Default::default(), operation };
        for call in std::iter::repeat_n(call, count) {
            self.driver.core_mut().submit(read_clock(), CLIENT, call, Durability::Sync, ());
        }
        self.run_until(|_, result_count| result_count == count);
        assert!(self.request_paths[..count].iter().all(|&path| path == self.request_paths[0]));
        self.request_paths[0]
    }
}

fn is_channel(id: ConnectionId) -> bool {
    get_channel_parent(id).is_some()
}

#[test]
fn sparse_requests_need_no_connection_of_their_own_and_survive_a_loss() {
    let mut fixture = Fixture::with_channel();
    fixture.lost_datagram_count = 1;
    let channel = fixture.call(GETATTR, 3);
    assert!(is_channel(channel) && fixture.lost_datagram_count == 0);
    assert_eq!(fixture.server.connection_count(), 1);
    fixture.driver.close_group(GROUP);
    fixture.run_until(|fixture, _| fixture.closed_channels == [channel]);
}

#[test]
fn subscriptions_and_bursts_take_tcp() {
    let mut fixture = Fixture::with_channel();
    assert!(!is_channel(fixture.call(Operation::Watch { directory: InodeId::ROOT }, 1)));
    assert!(!is_channel(fixture.call(GETATTR, 100)));
}

#[test]
fn requests_take_tcp_while_udp_is_blocked() {
    for mut fixture in [Fixture::new(usize::MAX), Fixture::with_channel()] {
        fixture.lost_datagram_count = usize::MAX;
        assert!((0..3).all(|_| !is_channel(fixture.call(GETATTR, 1))));
        fixture.lost_datagram_count = 0;
        let start_time = read_clock();
        while !is_channel(fixture.call(GETATTR, 1)) {
            assert!(read_clock() - start_time < TIMEOUT);
            std::thread::sleep(Duration::from_millis(20));
        }
    }
}

#[test]
fn a_client_behind_a_proxy_sends_no_datagram() {
    let mut fixture = Fixture::new(1);
    // This listener names another TCP port than the one to which the client connects.
    fixture.listener = DatagramListener::open(&fixture.server, ([127, 0, 0, 1], 0).into()).unwrap();
    assert!((0..10).all(|_| !is_channel(fixture.call(GETATTR, 1))));
    assert_eq!(fixture.lost_datagram_count, 1);
}

#[test]
fn an_idle_client_reopens_a_broken_connection() {
    let mut fixture = Fixture::with_channel();
    fixture.server.close(fixture.server.list_connections()[0]);
    fixture.run_until(|fixture, _| fixture.server.connection_count() == 1);
    assert!((0..10).any(|_| is_channel(fixture.call(GETATTR, 1))));
}

/// HANG-20: only a probe makes a server announce the changes of its shard's members.
#[test]
fn an_idle_client_subscribes_a_reopened_connection() {
    let mut fixture = Fixture::with_channel();
    fixture.server.close(fixture.server.list_connections()[0]);
    fixture.run_until(|fixture, _| fixture.driver.connections.is_empty());
    fixture.probe_count = 0;
    fixture.run_until(|fixture, _| fixture.probe_count > 0);
}

#[test]
fn a_reopened_connection_uses_datagrams_without_a_ping() {
    let mut fixture = Fixture::with_channel();
    fixture.server.close(fixture.server.list_connections()[0]);
    fixture.run_until(|fixture, _| fixture.driver.connections.is_empty());
    // The first call reopens the connection, and a ping would be lost.
    fixture.lost_datagram_count = 1;
    fixture.call(GETATTR, 1);
    assert!(is_channel(fixture.call(GETATTR, 1)));
}

/// HANG-21: no server has the address that the client's map gives it.
#[test]
fn a_server_at_the_old_address_of_another_supplies_the_map() {
    let mut fixture = Fixture::new(0);
    let (leader, mut cluster) = (ReplicaId::default(), fixture.driver.cluster.clone());
    let address = fixture.map.get_address(leader).unwrap();
    let silent_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let silent_address = silent_listener.local_addr().unwrap();
    let get_old_address = |replica| if replica == leader { silent_address } else { address };
    let config = ClusterConfig { shards: 1, replicas: 3 };
    cluster.topology.map = ClusterMap::new(config, get_old_address);
    fixture.map = cluster.topology.map.clone();
    fixture.map.merge_record(
        leader,
        MemberRecord {
            version: 1,
            ..MemberRecord::new(Default::default(), Default::default(), address)
        },
    );
    fixture.driver = Driver::new(cluster.create_config(), cluster).unwrap();
    fixture.driver.core_mut().open_session(CLIENT, GROUP);
    fixture.call(GETATTR, 1);
}
