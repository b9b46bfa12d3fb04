//! A record with a valid checksum and no meaning is repaired from a peer.

use std::collections::VecDeque;
use std::time::Duration;

use flushline_consensus::NodeConfig;
use flushline_dataset::{Dataset, NamespaceConfig, load_shard};
use flushline_disk::{BlockDevice, Image, IoCompletion};
use flushline_namespace::key::{Key, Table};
use flushline_protocol::*;
use flushline_replica::{Input, Output, Replica};
use flushline_store::{BlockingStore, BulkLoader, StoreConfig};

use crate::fixture::{build_config, build_request};

const SHARD: ShardId = ShardId(0);

fn load_image(store: StoreConfig, malformed_key: Option<&Key>) -> Image {
    let (mut intact, mut image) =
        (Image::new(store.capacity_bytes), Image::new(store.capacity_bytes));
    let dataset = Dataset::new(&NamespaceConfig::with_files(0), 1, 1);
    load_shard(&dataset, SHARD, &mut intact, store, Default::default()).unwrap();
    let mut records = std::collections::BTreeMap::new();
    let mut intact = BlockingStore::open(intact, store).unwrap();
    intact.scan_all(|key, value| _ = records.insert(key.to_vec(), value.to_vec())).unwrap();
    records.extend(malformed_key.map(|key| (key.to_vec(), vec![0xff])));
    let mut loader = BulkLoader::new(&mut image, store, Default::default(), SHARD);
    records.iter().for_each(|(key, value)| loader.add_record(key, value).unwrap());
    loader.finish().unwrap();
    image
}

/// Returns the answer of the leader, replica 0, to a read of the root, and its repair count.
fn read_root(malformed_key: &Key, malformed_count: u8) -> (ServerMessage, u64) {
    let (store, mut now) = (StoreConfig::tiny(16 << 20, 512), Timestamp(0));
    let mut replicas = [0, 1, 2].map(|index| {
        let config = build_config(SHARD, 1, NodeConfig::new(ReplicaIndex(index), 3, 1, store));
        let image = load_image(store, (index < malformed_count).then_some(malformed_key));
        (Replica::new(config, now), image)
    });
    let mut request = Some(build_request(1, 1, Operation::Getattr { inode: InodeId::ROOT }));
    let mut inputs = VecDeque::new();
    for _ in 0..2000 {
        now = now + Duration::from_millis(1);
        if let Some(request) = request.take_if(|_| replicas[0].0.get_status(false).is_serving) {
            let message = ClientMessage::Request(request);
            inputs.push_back((0, Input::Client { connection: ConnectionId(1), message }));
        }
        inputs
            .drain(..)
            .for_each(|(index, input): (usize, _)| replicas[index].0.handle_input(now, input));
        for (index, (replica, image)) in replicas.iter_mut().enumerate() {
            let from = ReplicaId { shard: SHARD, index: ReplicaIndex(index as u8) };
            replica.advance(now);
            while let Some(output) = replica.poll_output() {
                match output {
                    Output::Disk(request) => {
                        let result = image.execute_command(request.command);
                        inputs.push_back((
                            index,
                            Input::Disk(IoCompletion { id: request.id, result }),
                        ));
                    }
                    Output::Peer { to, message } => {
                        inputs.push_back((to.index.0.into(), Input::Peer { from, message }))
                    }
                    Output::Replies(replies) => {
                        let message = replies.decode_messages().next().unwrap();
                        return (message, replica.get_status(false).log.integrity.repaired_count);
                    }
                    Output::Client { message, .. } => {
                        return (message, replica.get_status(false).log.integrity.repaired_count);
                    }
                    _ => {}
                }
            }
        }
    }
    panic!("no answer: {}", replicas[0].0.get_status(false));
}

#[test]
fn leader_repairs_a_record_that_a_request_or_its_start_needs() {
    for key in [Key::for_inode(InodeId::ROOT), Key::new(Table::Prepare).with_integer(1)] {
        let (answer, repaired_count) = read_root(&key, 1);
        let is_success = matches!(&answer, ServerMessage::Reply(reply) if matches!(reply.outcome, Outcome::Succeeded(_)));
        assert!(is_success && repaired_count > 0, "{key:?}: {answer:?}");
    }
}

#[test]
fn request_is_interrupted_if_every_copy_is_malformed() {
    let (answer, _) = read_root(&Key::for_inode(InodeId::ROOT), 3);
    assert!(matches!(answer, ServerMessage::Refusal { reason: Refusal::Interrupted, .. }));
}
