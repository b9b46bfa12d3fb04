//! The order in which a `ServerCore` runs new requests and woken tasks.

use std::time::Duration;

use flushline_consensus::NodeConfig;
use flushline_dataset::{Dataset, NamespaceConfig};
use flushline_disk::{AtomicUnit, BlockDevice, DiskModel, Image, IoCompletion};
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
}

impl Server {
    /// The end of a backup's pause wakes one create of each client below `WOKEN_COUNT`.
    fn start_with_woken_tasks() -> Self {
        let store = StoreConfig::new(256 << 20, 512);
        let dataset = Dataset::new(&NamespaceConfig::with_files(0), 1, 1);
        let mut disk = DiskModel::new(Image::new(store.capacity_bytes), AtomicUnit::Bytes512);
        flushline_dataset::load_shard(&dataset, SHARD, &mut disk, store, Default::default())
            .unwrap();
        let config = build_config(SHARD, 1, NodeConfig::new(ReplicaIndex(0), 1, 1, store));
        let map = ClusterMap::without_addresses(ClusterConfig { shards: 1, replicas: 1 });
        let core = ServerCore::new(config, map.into(), Default::default(), Timestamp(0));
        let mut server = Self { now: Timestamp(0), core, disk, answered_clients: Vec::new() };
        server.run_iterations(50);
        server.send_request(
            2 * WOKEN_COUNT,
            Operation::GrantIds { shard: SHARD, count: MAX_GRANT_IDS },
        );
        server.run_iterations(5);
        assert_eq!(server.answered_clients.pop(), Some(2 * WOKEN_COUNT));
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

    fn send_admin_request(&mut self, request: AdminRequest) {
        let input = Input::Admin { connection: ConnectionId(2 * WOKEN_COUNT), request };
        self.core.handle_input(self.now, input.into());
    }

    fn run_iterations(&mut self, iteration_count: usize) {
        for _ in 0..iteration_count {
            self.now = self.now + ITERATION_TIME;
            self.core.handle_input(self.now, ServerInput::Advance);
            while let Some(output) = self.core.poll_output() {
                match output {
                    Output::Replies(replies) => {
                        for message in replies.decode_messages() {
                            let ServerMessage::Reply(reply) = message else {
                                panic!("{message:?}")
                            };
                            self.answered_clients.push(reply.id.client.0)
                        }
                    }
                    Output::Disk(request) => {
                        let result = self.disk.execute_command(request.command);
                        let input = Input::Disk(IoCompletion { id: request.id, result });
                        self.core.handle_input(self.now, input.into());
                    }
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
