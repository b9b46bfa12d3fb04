//! Measures the CPU cost of replication: three nodes on one thread, with disks in memory, messages
//! passed through the codec, and no latency.
#![expect(clippy::disallowed_methods, reason = "a benchmark reads the clock")]

use std::time::Instant;

use flushline_consensus::{Node, NodeConfig, NodeOutput};
use flushline_disk::{BlockDevice, Image, IoCompletion};
use flushline_protocol::{ReplicaIndex, Timestamp, codec};
use flushline_random::derive_seed;
use flushline_store::{BulkLoader, StoreConfig, WriteBatchBuilder};

const CAPACITY_BYTES: u64 = 4 << 30;
const OPERATION_COUNT: u64 = 1 << 19;

struct Shard {
    replicas: Vec<(Node, Image)>,
    message_count: u64,
}

impl Shard {
    /// Time stands still, so only the preferred replica 0 campaigns.
    fn start() -> Self {
        let (store, mut image) =
            (StoreConfig::new(CAPACITY_BYTES, 512), Image::new(CAPACITY_BYTES));
        let mut loader = BulkLoader::new(&mut image, store, Default::default(), Default::default());
        loader.add_record(b"key", b"value").unwrap();
        loader.finish().unwrap();
        let create_replica = |index| {
            let config = NodeConfig::new(ReplicaIndex(index), 3, 1, store);
            (Node::new(config, Timestamp(0)), image.clone())
        };
        let mut shard = Self { replicas: (0..3).map(create_replica).collect(), message_count: 0 };
        shard.run_until(Node::is_serving);
        shard
    }

    fn leader(&mut self) -> &mut Node {
        &mut self.replicas[0].0
    }

    fn run_until(&mut self, leader_condition: impl Fn(&Node) -> bool) {
        while !leader_condition(self.leader()) {
            (0..self.replicas.len()).for_each(|index| self.run_replica(index));
        }
    }

    fn run_replica(&mut self, index: usize) {
        self.replicas[index].0.advance(Timestamp(0));
        while let (node, image) = &mut self.replicas[index]
            && let Some(output) = node.poll_output()
        {
            match output {
                NodeOutput::Disk(request) => {
                    let result = image.execute_command(request.command);
                    node.handle_io(Timestamp(0), IoCompletion { id: request.id, result });
                }
                NodeOutput::Message { to, message, processes } => {
                    self.message_count += 1;
                    let (message, processes) =
                        codec::decode(&codec::encode(&(message, processes))).unwrap();
                    let receiver = &mut self.replicas[usize::from(to.0)].0;
                    receiver.handle_message(
                        Timestamp(0),
                        ReplicaIndex(index as u8),
                        message,
                        &processes,
                    );
                }
                NodeOutput::Fatal(error) => panic!("replica {index} failed: {error}"),
                _ => {}
            }
        }
    }
}

fn measure_operation(name: &str, operation: impl Fn(&mut Shard, u64)) {
    let mut shard = Shard::start();
    let start = Instant::now();
    (1..=OPERATION_COUNT).for_each(|number| operation(&mut shard, number));
    let micros = start.elapsed().as_secs_f64() * 1e6 / OPERATION_COUNT as f64;
    let messages = shard.message_count as f64 / OPERATION_COUNT as f64;
    println!("{name}: {micros:.2} µs, {messages:.2} messages");
}

fn main() {
    for batch_size in [1, 64] {
        measure_operation(&format!("entry in a batch of {batch_size}"), |shard, number| {
            let mut builder = WriteBatchBuilder::with_capacity(256);
            builder.put(&derive_seed(0, number).to_be_bytes(), &[1; 200]);
            let position = shard.leader().propose(&number.to_le_bytes(), &builder);
            if number % batch_size == 0 {
                shard.run_until(|leader| *leader.frontier() == *position);
            }
        });
    }
    measure_operation("read round", |shard, _| {
        let round = shard.leader().request_read_round();
        shard.run_until(|leader| leader.confirmed_read_round() >= round);
    });
}
