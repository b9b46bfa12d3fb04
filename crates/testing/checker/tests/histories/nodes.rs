//! Checks a history with one node for each shard, each replica and each load process.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Condvar, Mutex};
use std::time::Duration;

use bytes::Bytes;
use flushline_checker::{Channel, CheckReport, Config, Layout, Link, LinkError, Node, NodeId};
use flushline_history::{ClockMap, InitialNamespace, Record, RunDirectory, Source, StreamWriter};
use flushline_protocol::Timestamp;

const CLOCK_OFFSET_NS_PER_NODE: u64 = 7_000_000_000;
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(120);

/// By receiver and sender, with one item per exchange.
type Queues = BTreeMap<(NodeId, NodeId), VecDeque<Option<Bytes>>>;

/// The counter is that of the coordinator's exchanges.
struct MemoryLink(NodeId, Arc<(Mutex<Queues>, Condvar, AtomicUsize)>);

/// A window that has just been routed. The count includes the shards' exchanges of the previous one.
#[allow(dead_code, reason = "the tests of two crates use different fields")]
pub struct CheckedWindow {
    pub end: Timestamp,
    pub exchange_count: usize,
    pub directories: Vec<RunDirectory>,
}

impl Link for MemoryLink {
    fn exchange_batches(
        &mut self,
        members: &BTreeSet<NodeId>,
        batches: Vec<(NodeId, Bytes)>,
    ) -> Result<Vec<Bytes>, LinkError> {
        let (node, (queues, arrival, exchange_count)) = (self.0, &*self.1);
        exchange_count.fetch_add(usize::from(node == NodeId::COORDINATOR), Ordering::Relaxed);
        let peers = [NodeId::COORDINATOR].into_iter().chain(members.iter().copied());
        let (mut batches, mut queues) = (BTreeMap::from_iter(batches), queues.lock().unwrap());
        for peer in peers.clone() {
            queues.entry((peer, node)).or_default().push_back(batches.remove(&peer));
        }
        assert_eq!(batches, BTreeMap::new(), "batches for nodes outside `members`");
        arrival.notify_all();
        let lacks_batch = |queues: &mut Queues| {
            peers.clone().any(|peer| queues.entry((node, peer)).or_default().is_empty())
        };
        queues = arrival.wait_timeout_while(queues, EXCHANGE_TIMEOUT, lacks_batch).unwrap().0;
        Ok(peers.filter_map(|peer| queues.get_mut(&(node, peer))?.pop_front().unwrap()).collect())
    }
}

/// Each node has its own clock.
pub fn check_records_on_nodes(
    records: &[(Source, Record)],
    config: &Config,
    initial: Arc<dyn InitialNamespace>,
    window: Duration,
    mut after_window: impl FnMut(CheckedWindow) + Send,
) -> CheckReport {
    let guard = tempfile::tempdir().unwrap();
    let get_directory = |node: NodeId| RunDirectory::new(guard.path().join(node.0.to_string()));
    let get_offset_ns = |node: NodeId| u64::from(node.0) * CLOCK_OFFSET_NS_PER_NODE;
    let shard_nodes = Vec::from_iter((1..=config.shard_count.into()).map(NodeId));
    let mut layout =
        Layout { nodes: shard_nodes.iter().copied().collect(), shard_nodes, ..Layout::default() };
    let (mut hosts, mut writers) =
        (BTreeMap::from([(Source::Harness, NodeId::COORDINATOR)]), BTreeMap::new());
    for &(source, ref record) in records {
        let key = match source {
            Source::Disk(replica) | Source::Scan(replica) => Source::Server(replica),
            _ => source,
        };
        let node = *hosts.entry(key).or_insert(NodeId(layout.nodes.len() as u32 + 1));
        layout.nodes.extend((source != Source::Harness).then_some(node));
        layout.lane_nodes.extend(matches!(source, Source::Clients(_)).then_some(node));
        let open_writer = || StreamWriter::open(&get_directory(node), source).unwrap();
        let writer = writers.entry(source).or_insert_with(open_writer);
        writer.append(Timestamp(record.time.0 + get_offset_ns(node)), &record.event).unwrap();
    }
    let channels = Channel::ALL.map(|_| Arc::<(_, _, AtomicUsize)>::default());
    let build_node = |id| {
        let links = (id, layout.clone(), channels.clone().map(|queues| MemoryLink(id, queues)));
        Node::new(config.clone(), initial.clone(), links, 2, get_directory(id), || true)
    };
    let coordinate_windows = || {
        // Skips the windows without records.
        let find_next_end = |start: Timestamp| {
            let index = records.partition_point(|(_, record)| record.time < start);
            let time = records.get(index).map_or(start, |(_, record)| record.time);
            Timestamp(time.0 - time.0 % window.as_nanos() as u64) + window
        };
        let (mut coordinator, mut end) =
            (build_node(NodeId::COORDINATOR), find_next_end(Timestamp(0)));
        let get_clock =
            |node| ClockMap { samples: vec![(Timestamp(0), -(get_offset_ns(node) as i64))] };
        while coordinator.check_window(end, get_clock).unwrap() {
            let directories = layout.nodes.iter().copied().map(get_directory).collect();
            let exchange_count =
                channels.iter().map(|channel| channel.2.swap(0, Ordering::Relaxed)).sum();
            after_window(CheckedWindow { end, exchange_count, directories });
            end = find_next_end(end);
        }
        coordinator.finish().unwrap()
    };
    std::thread::scope(|scope| {
        for node in layout.nodes.iter().copied().map(build_node) {
            scope.spawn(|| node.serve_coordinator().unwrap());
        }
        // On a thread of a pool, the coordinator would run other tests while it waits.
        scope.spawn(coordinate_windows).join().unwrap()
    })
}
