//! The order in which a `ServerCore` runs batches, queued requests and woken tasks.

use std::time::Duration;

use flushline_consensus::NodeConfig;
use flushline_dataset::{Dataset, NamespaceConfig};
use flushline_disk::{
    AtomicUnit, BlockDevice, DiskModel, Image, IoCommand, IoCompletion, IoRequest,
};
use flushline_protocol::*;
use flushline_replica::{Input, Output, ServerCore, ServerInput};
use flushline_store::StoreConfig;

use crate::fixture::{build_config, build_request};
use crate::{build_create, build_lookup};

const SHARD: ShardId = ShardId(0);
const ITERATION_TIME: Duration = Duration::from_millis(20);
const WOKEN_COUNT: u64 = 4000;

struct Server {
    now: Timestamp,
    core: ServerCore,
    disk: DiskModel,
    /// In the order of their replies.
    answered_clients: Vec<u64>,
    buffer_count: usize,
    /// Present while flushes do not complete.
    stalled_flushes: Option<Vec<IoRequest>>,
}

impl Server {
    fn start() -> Self {
        let store = StoreConfig::new(256 << 20, 512);
        let dataset = Dataset::new(&NamespaceConfig::with_files(0), 1, 1);
        let mut disk = DiskModel::new(Image::new(store.capacity_bytes), AtomicUnit::Bytes512);
        flushline_dataset::load_shard(&dataset, SHARD, &mut disk, store, Default::default())
            .unwrap();
        let config = build_config(SHARD, 1, NodeConfig::new(ReplicaIndex(0), 1, 1, store));
        let map = ClusterMap::without_addresses(ClusterConfig { shards: 1, replicas: 1 });
        let core = ServerCore::new(config, map.into(), Default::default(), Timestamp(0));
        let mut server = Self {
            now: Timestamp(0),
            core,
            disk,
            answered_clients: Vec::new(),
            buffer_count: 0,
            stalled_flushes: None,
        };
        server.run_iterations(50);
        server.send_request(
            2 * WOKEN_COUNT,
            Operation::GrantIds { shard: SHARD, count: MAX_GRANT_IDS },
        );
        server.run_iterations(5);
        assert_eq!(server.answered_clients.pop(), Some(2 * WOKEN_COUNT));
        server
    }

    /// The end of a backup's pause wakes one create of each client below `WOKEN_COUNT`.
    fn start_with_woken_tasks() -> Self {
        let mut server = Self::start();
        let pause = BackupRequest::Pause { timeout: Duration::from_secs(1) };
        server.send_admin_request(AdminRequest::Backup(pause));
        for client in 0..WOKEN_COUNT {
            server.send_request(
                client,
                build_create(InodeId::ROOT, &client.to_string(), 11 + client),
            );
        }
        server.run_iterations(20);
        server.send_admin_request(AdminRequest::Backup(BackupRequest::Resume));
        server
    }

    fn send_request(&mut self, client: u64, operation: Operation) {
        let message = ClientMessage::Request(build_request(client, 1, operation));
        let input = Input::Client { connection: ConnectionId(client), message };
        self.core.handle_input(self.now, input.into());
    }

    /// Client `n` sends the operation of the pair `(n, operation)`.
    fn send_batch(&mut self, connection: u64, calls: impl IntoIterator<Item = (u64, Operation)>) {
        let mut requests = RequestBatch::default();
        for (client, operation) in calls {
            let message = ClientMessage::Request(build_request(client, 1, operation));
            requests.push_payload(&codec::encode(&message));
        }
        let (connection, delay) = (ConnectionId(connection), InputDelay::default());
        self.core.handle_input(self.now, ServerInput::Requests { connection, requests, delay });
    }

    fn send_admin_request(&mut self, request: AdminRequest) {
        let input = Input::Admin { connection: ConnectionId(2 * WOKEN_COUNT), request };
        self.core.handle_input(self.now, input.into());
    }

    fn execute_io(&mut self, request: IoRequest) {
        if let (IoCommand::Flush, Some(stalled)) = (&request.command, &mut self.stalled_flushes) {
            return stalled.push(request);
        }
        let result = self.disk.execute_command(request.command);
        let input = Input::Disk(IoCompletion { id: request.id, result });
        self.core.handle_input(self.now, input.into());
    }

    fn run_iterations(&mut self, iteration_count: usize) {
        for _ in 0..iteration_count {
            self.now = self.now + ITERATION_TIME;
            self.core.handle_input(self.now, ServerInput::Advance);
            while let Some(output) = self.core.poll_output() {
                match output {
                    Output::Replies(replies) => {
                        self.buffer_count += 1;
                        for message in replies.decode_messages() {
                            let ServerMessage::Reply(reply) = message else {
                                panic!("{message:?}")
                            };
                            self.answered_clients.push(reply.id.client.0)
                        }
                    }
                    Output::Disk(request) => self.execute_io(request),
                    _ => {}
                }
            }
        }
    }
}

#[test]
fn new_requests_overtake_woken_tasks_for_only_100_ms() {
    let mut server = Server::start_with_woken_tasks();
    for client in WOKEN_COUNT..WOKEN_COUNT + 50 {
        server.send_request(client, build_lookup(InodeId::ROOT, "missing"));
        server.run_iterations(1);
    }
    server.run_iterations(5);
    let clients = server.answered_clients;
    assert_eq!(clients.len() as u64, WOKEN_COUNT + 50);
    // This create runs in the 24th iteration. The last ones would also be overtaken during their flush.
    let earlier_clients = clients.iter().take_while(|client| **client != 3000);
    let overtaking_count = earlier_clients.filter(|client| **client >= WOKEN_COUNT).count();
    assert!((5..=7).contains(&overtaking_count), "{overtaking_count}");
}

#[test]
fn woken_tasks_of_a_frozen_leader_delay_no_request() {
    let mut server = Server::start_with_woken_tasks();
    server.run_iterations(1);
    server.send_admin_request(AdminRequest::InjectFault(ServerFault::Freeze));
    server.run_iterations(10);
    server.send_request(WOKEN_COUNT, Operation::Fsync { shard: SHARD });
    server.run_iterations(1);
    assert_eq!(server.core.get_status(false).parked_fsync_count, 1);
}

#[test]
fn only_replies_that_depend_on_a_batch_wait_for_its_flush() {
    let mut server = Server::start();
    (server.stalled_flushes, server.buffer_count) = (Some(Vec::new()), 0);
    let [created, missing] = ["a", "missing"].map(|name| build_lookup(InodeId::ROOT, name));
    let [first, second] =
        [("a", 11), ("b", 12)].map(|(name, id)| build_create(InodeId::ROOT, name, id));
    server.send_batch(1, (1..).zip([first, missing.clone(), created, second, missing]));
    server.run_iterations(3);
    assert_eq!((&server.answered_clients[..], server.buffer_count), (&[2, 5][..], 1));
    for flush in server.stalled_flushes.take().unwrap() {
        server.execute_io(flush);
    }
    server.run_iterations(3);
    assert_eq!((&server.answered_clients[2..], server.buffer_count), (&[3, 1, 4][..], 3));
}

/// An iteration admits 256 lookups, so the last of these wait for over 300 ms.
#[test]
fn long_backlog_keeps_its_order_and_drops_duplicates_and_closed_connections() {
    let mut server = Server::start();
    let build_lookups = |clients: std::ops::Range<u64>| {
        clients.map(|client| (client, build_lookup(InodeId::ROOT, "missing")))
    };
    for (connection, clients) in [(1, 0..5000), (2, 6000..6100), (1, 4900..5100)] {
        server.send_batch(connection, build_lookups(clients));
    }
    server.core.handle_input(server.now, Input::ConnectionClosed(ConnectionId(2)).into());
    server.run_iterations(27);
    assert_eq!(server.answered_clients, Vec::from_iter(0..5100));
}
