//! The fixture: an event loop that drives the nodes of one shard and feeds the oracle.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::time::Duration;

use flushline_consensus::{MembershipError, Node, NodeConfig, NodeError, NodeOutput, ReadRound};
use flushline_disk::{AtomicUnit, Image};
use flushline_drive::{Drive, DriveConfig, DriveFault, Latency};
use flushline_faults::{CrashPoint, LimitName};
use flushline_protocol::{
    ConsensusClaim, ConsensusMessage, LogPosition, MembershipChange, ProcessList, ReplicaIndex,
    Role, Term, Timestamp,
};
use flushline_random::Random;
use flushline_store::{BulkLoader, StoreConfig};

use crate::oracle::{Oracle, Records, build_batch};

const CAPACITY_BYTES: u64 = 16 << 20;
const WAIT_TIMEOUT: Duration = Duration::from_secs(10);

pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Runs `function` with at most `chunk_count` snapshot chunks in flight, so that a transfer lasts long enough
/// to be disturbed.
pub fn limit_snapshot_window<T>(chunk_count: u16, function: impl FnOnce() -> T) -> T {
    let limits = [(LimitName::SnapshotWindowChunks, chunk_count.try_into().unwrap())].into();
    LimitName::shrink_during(&limits, function)
}

pub struct Replica {
    pub config: NodeConfig,
    pub node: Option<Node>,
    pub drive: Drive,
    /// A paused process receives its inputs when it resumes.
    pub paused_until: Timestamp,
    /// The replica loses power when it reaches this point.
    pub armed_point: Option<CrashPoint>,
    pub fatal_error: Option<NodeError>,
    /// For each unconfirmed read: its round, and whether a later term had begun at its arrival.
    reads: Vec<(ReadRound, bool)>,
}

/// The indexes of the sender and the receiver in `Cluster::replicas`, and the content.
type Packet = (usize, usize, (ConsensusMessage, ProcessList));

pub struct Network {
    pub latency: Latency,
    pub loss_probability: f64,
    /// By replica: the probability of another loss for each message that it sends or receives.
    pub replica_losses: BTreeMap<usize, f64>,
    pub duplicate_probability: f64,
    /// Returns the delayed message, if any, that arrives on the same link just before its argument.
    pub build_stale_message: fn(&ConsensusMessage) -> Option<ConsensusMessage>,
    pub is_dropped: fn(&ConsensusMessage) -> bool,
    pub blocked_links: BTreeSet<(usize, usize)>,
    /// By sender: added to the latency.
    pub send_delays: BTreeMap<usize, Duration>,
    pub sent_counts: BTreeMap<&'static str, u64>,
    /// By arrival time and a tie-breaker.
    in_flight: BTreeMap<(Timestamp, u64), Packet>,
    message_count: u64,
}

pub struct Cluster {
    pub now: Timestamp,
    pub random: Random,
    pub replicas: Vec<Replica>,
    pub network: Network,
    pub oracle: Oracle,
    config: NodeConfig,
    witnesses: BTreeSet<ReplicaIndex>,
    pub initial_image: Image,
    /// At this interval, every serving node gets one proposal and one read.
    pub load_interval: Option<Duration>,
    pub confirmed_read_count: u64,
    load_deadline: Timestamp,
    proposal_count: u64,
}

impl Network {
    fn schedule_arrival(&mut self, time: Timestamp, packet: Packet) {
        self.message_count += 1;
        self.in_flight.insert((time, self.message_count), packet);
    }
}

impl Cluster {
    /// Starts the replicas on identical bulk-loaded disks.
    pub fn new(seed: u64, replica_count: u8, initial_record_count: u32) -> Self {
        let store = StoreConfig::tiny(CAPACITY_BYTES, 512);
        let mut oracle = Oracle::default();
        let keys = (0..initial_record_count).map(|number| format!("initial{number}").into_bytes());
        oracle.records = keys.map(|key| (key, vec![7; 40])).collect();
        let mut image = Image::new(CAPACITY_BYTES);

        let mut loader = BulkLoader::new(&mut image, store, Default::default(), Default::default());
        oracle.records.iter().for_each(|(key, value)| loader.add_record(key, value).unwrap());
        loader.finish().unwrap();
        let mut cluster = Self {
            now: Timestamp(0),
            replicas: Vec::new(),
            random: Random::new(seed),
            config: NodeConfig::new(ReplicaIndex(0), replica_count, seed, store),
            witnesses: BTreeSet::new(),
            initial_image: image.clone(),
            network: Network {
                latency: Latency::from_millis(0.2, 0.2),
                loss_probability: 0.0,
                replica_losses: BTreeMap::new(),
                duplicate_probability: 0.0,
                build_stale_message: |_| None,
                is_dropped: |_| false,
                blocked_links: BTreeSet::new(),
                send_delays: BTreeMap::new(),
                sent_counts: BTreeMap::new(),
                in_flight: BTreeMap::new(),
                message_count: 0,
            },
            oracle,
            load_interval: Some(millis(10)),
            confirmed_read_count: 0,
            load_deadline: Timestamp(0),
            proposal_count: 0,
        };
        for index in 0..replica_count {
            cluster.add_replica(ReplicaIndex(index), image.clone());
        }
        cluster
    }

    /// Starts a process of `member` on a new machine. Returns its index in `replicas`.
    pub fn add_replica(&mut self, member: ReplicaIndex, image: Image) -> usize {
        let drive_config = DriveConfig {
            atomic_unit: AtomicUnit::Bytes512,
            flush_latency: Latency::from_millis(1.0, 8.0),
            transfer_latency: Latency::from_millis(0.05, 0.3),
            seed: self.random.next_u64(),
        };
        self.replicas.push(Replica {
            config: NodeConfig {
                index: member,
                is_witness: self.witnesses.contains(&member),
                ..self.config
            },
            node: None,
            drive: Drive::new(drive_config, image),
            paused_until: Timestamp(0),
            armed_point: None,
            fatal_error: None,
            reads: Vec::new(),
        });
        self.start_replica(self.replicas.len() - 1);
        self.replicas.len() - 1
    }

    pub fn add_blank_replica(&mut self, member: ReplicaIndex) -> usize {
        self.add_replica(member, Image::new(CAPACITY_BYTES))
    }

    /// Asks the leader for a new member, and starts that on a blank disk.
    pub fn add_learner(&mut self, replaces: Option<usize>) -> Result<(), MembershipError> {
        let leader = self.find_leader().ok_or(MembershipError::NotServing)?;
        let member = self.get_node(leader).get_status().membership.next_index().unwrap();
        let replaces = replaces.map(|index| self.replicas[index].config.index);
        self.get_node(leader)
            .change_membership(MembershipChange::AddLearner { member, replaces })?;
        // The machine exists if an earlier attempt did not commit.
        if self.replicas.iter().all(|replica| replica.config.index != member) {
            self.add_blank_replica(member);
        }
        Ok(())
    }

    /// Like [`Self::add_learner`].
    pub fn add_witness(&mut self) -> Result<(), MembershipError> {
        let leader = self.find_leader().ok_or(MembershipError::NotServing)?;
        let member = self.get_node(leader).get_status().membership.next_witness_index().unwrap();
        self.get_node(leader).change_membership(MembershipChange::AddWitness(member))?;
        if self.witnesses.insert(member) {
            self.add_blank_replica(member);
        }
        Ok(())
    }

    /// Returns once the leader has applied their inclusion.
    pub fn add_voting_witnesses(&mut self, witness_count: usize) {
        self.wait_until("the witnesses vote", |cluster| {
            let Some(leader) = cluster.find_leader() else { return false };
            let status = cluster.get_node(leader).get_status();
            if status.membership.iter_witnesses().count() < witness_count {
                _ = cluster.add_witness();
            }
            status.membership.witnesses.len() == witness_count
        });
    }

    /// Returns a bulk-loaded cluster in which replica 0 has served for a while.
    pub fn start_serving(seed: u64, replica_count: u8) -> Self {
        let mut cluster = Self::new(seed, replica_count, 300);
        let leader = cluster.wait_for_leader();
        cluster.run_for(millis(100));
        if leader != 0 {
            let now = cluster.now;
            cluster.get_node(leader).transfer_leadership(now, ReplicaIndex(0)).unwrap();
            assert_eq!(cluster.wait_for_leader(), 0);
        }
        let duration = Duration::from_micros(cluster.random.sample_between(100_000, 200_000));
        cluster.run_for(duration);
        cluster
    }

    pub fn get_node(&mut self, index: usize) -> &mut Node {
        self.replicas[index].node.as_mut().expect("the replica is running")
    }

    pub fn get_sent_count(&self, type_name: &str) -> u64 {
        self.network.sent_counts.get(type_name).copied().unwrap_or(0)
    }

    /// Does nothing if the replica is running.
    pub fn start_replica(&mut self, index: usize) {
        let replica = &mut self.replicas[index];
        replica.drive.power_on();
        replica.config.seed = self.random.next_u64();
        replica.node.get_or_insert_with(|| Node::new(replica.config, self.now));
        self.run_replica(index);
    }

    pub fn start_all(&mut self) {
        (0..self.replicas.len()).for_each(|index| self.start_replica(index));
    }

    pub fn power_off(&mut self, index: usize) {
        self.stop_node(index);
        self.replicas[index].drive.power_off(0, self.random.next_u64(), None).unwrap();
    }

    /// Ends the process, which its peers notice.
    pub fn kill_process(&mut self, index: usize) {
        self.stop_node(index);
        self.replicas[index].drive.fence_process();
        let member = self.replicas[index].config.index;
        for node in self.replicas.iter_mut().filter_map(|replica| replica.node.as_mut()) {
            node.handle_peer_reset(self.now, member);
        }
    }

    fn stop_node(&mut self, index: usize) {
        let replica = &mut self.replicas[index];
        (replica.node, replica.paused_until) = (None, Timestamp(0));
        replica.reads.clear();
    }

    pub fn apply_disk_fault(&mut self, index: usize, fault: DriveFault) {
        self.replicas[index].drive.apply_fault(fault).unwrap();
    }

    pub fn isolate_replica(&mut self, index: usize) {
        let links = (0..self.replicas.len()).flat_map(|peer| [(index, peer), (peer, index)]);
        self.network.blocked_links.extend(links);
    }

    /// Returns the replica that serves in the latest term.
    pub fn find_leader(&self) -> Option<usize> {
        let (&term, &index) = self.oracle.serving_terms.last_key_value()?;
        let node = self.replicas[index].node.as_ref()?;
        (node.is_serving() && node.term() == term).then_some(index)
    }

    pub fn wait_for_leader(&mut self) -> usize {
        self.wait_until("a leader serves", |cluster| cluster.find_leader().is_some());
        self.find_leader().unwrap()
    }

    /// Returns the virtual time that passed.
    pub fn wait_until(
        &mut self,
        description: &str,
        mut condition: impl FnMut(&mut Self) -> bool,
    ) -> Duration {
        let start = self.now;
        while !condition(self) {
            if self.now - start > WAIT_TIMEOUT {
                let nodes = self.replicas.iter().map(|replica| replica.node.as_ref());
                let statuses: Vec<_> = nodes.map(|node| node.map(Node::get_status)).collect();
                panic!("timed out waiting until {description}: {statuses:?}");
            }
            self.run_for(millis(1));
        }
        self.now - start
    }

    pub fn check_progress(&mut self) {
        let (start_lsn, read_count) = (self.oracle.applied_lsn().0, self.confirmed_read_count);
        self.load_interval.get_or_insert(millis(10));
        self.wait_until("new entries are applied and reads confirmed", |cluster| {
            cluster.oracle.applied_lsn().0 > start_lsn + 5
                && cluster.confirmed_read_count > read_count
        });
    }

    /// Requires progress under load, and then that every member holds exactly the applied writes.
    pub fn check_convergence(&mut self) {
        self.check_progress();
        let load_interval = self.load_interval.take();
        for index in 0..self.replicas.len() {
            self.wait_until("every member votes and has caught up", |cluster| {
                let Some(leader) = cluster.find_leader() else { return false };
                let membership = cluster.get_node(leader).get_status().membership;
                let member = cluster.replicas[index].config.index;
                if !membership.voters.contains(&member) {
                    return !membership.contains(member) || membership.witnesses.contains(&member);
                }
                let Some(records) = cluster.scan_current_records(index) else { return false };
                assert!(
                    records == cluster.oracle.records,
                    "safety: replica {index} has other records"
                );
                true
            });
        }
        self.load_interval = load_interval;
    }

    /// Returns `None` unless the replica holds all applied entries during the whole scan, and that ends in time.
    fn scan_current_records(&mut self, index: usize) -> Option<Records> {
        let (applied, mut records) = (self.oracle.applied_lsn(), Records::new());
        let position = LogPosition { term: self.oracle.latest_term(), lsn: applied };
        let deadline = self.now + WAIT_TIMEOUT;
        while *self.get_node(index).frontier() == position
            && self.oracle.applied_lsn() == applied
            && self.now <= deadline
        {
            let start =
                records.last_key_value().map_or(vec![], |(key, _)| [key, &[0][..]].concat());
            let result = self.get_node(index).store_mut().scan(&start, None, |key, value| {
                records.insert(key.to_vec(), value.to_vec());
                ControlFlow::Continue(())
            });
            if result.is_ok() {
                return Some(records);
            }
            self.run_replica(index);
            self.run_for(Duration::from_micros(200));
        }
        None
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        let mut steps_without_time = 0;
        loop {
            let arrival = self.network.in_flight.keys().next().map(|(time, _)| *time);
            let deadlines = self.replicas.iter().filter_map(Replica::next_deadline);
            let load_deadline = self.load_interval.map(|_| self.load_deadline);
            let next = deadlines.chain(arrival).chain(load_deadline).min();
            let Some(next) = next.filter(|next| *next <= end) else { break };
            steps_without_time = if next > self.now { 0 } else { steps_without_time + 1 };
            assert!(steps_without_time < 10_000, "a node's deadline never moves");
            self.now = self.now.max(next);
            self.run_due_events();
        }
        self.now = end;
    }

    fn run_due_events(&mut self) {
        while let Some(entry) = self.network.in_flight.first_entry()
            && entry.key().0 <= self.now
        {
            let (from, to, message) = entry.remove();
            let sender = self.replicas[from].config.index;
            let replica = &mut self.replicas[to];
            if replica.paused_until > self.now {
                self.network.schedule_arrival(replica.paused_until, (from, to, message));
            } else if let Some(node) = &mut replica.node {
                if let Some(stale_message) = (self.network.build_stale_message)(&message.0) {
                    node.handle_message(self.now, sender, stale_message, &message.1);
                }
                node.handle_message(self.now, sender, message.0, &message.1);
                self.run_replica(to);
            }
        }
        if let Some(interval) = self.load_interval.filter(|_| self.now >= self.load_deadline) {
            self.load_deadline = self.now + interval;
            (0..self.replicas.len()).for_each(|index| self.submit_load(index));
        }
        for index in 0..self.replicas.len() {
            if self.replicas[index].next_deadline().is_some_and(|deadline| deadline <= self.now) {
                self.run_replica(index);
            }
        }
    }

    fn submit_load(&mut self, index: usize) {
        if self.replicas[index].node.as_ref().is_some_and(Node::has_capacity) {
            self.submit_write(index);
            self.submit_read(index);
        }
    }

    pub fn submit_write(&mut self, index: usize) {
        let node = self.replicas[index].node.as_mut().unwrap();
        self.proposal_count += 1;
        let (number, expected) = (self.proposal_count, node.next_position());
        assert_eq!(*node.propose(&number.to_le_bytes(), &build_batch(number)), expected);
    }

    pub fn submit_read(&mut self, index: usize) {
        let is_deposed = self.get_node(index).term() < self.oracle.latest_term();
        let round = self.get_node(index).request_read_round();
        self.replicas[index].reads.push((round, is_deposed));
    }

    fn run_replica(&mut self, index: usize) {
        self.replicas[index].advance(self.now);
        while let Some(output) = self.replicas[index].node.as_mut().and_then(Node::poll_output) {
            self.handle_output(index, output);
        }
    }

    fn handle_output(&mut self, index: usize, output: NodeOutput) {
        let replica = &mut self.replicas[index];
        match output {
            NodeOutput::Disk(request) => replica.drive.submit(self.now, request),
            NodeOutput::Message { to, message, processes } => {
                check_claim(self.get_node(index), to, &message);
                *self.network.sent_counts.entry(message.type_name()).or_default() += 1;
                for receiver in 0..self.replicas.len() {
                    if self.replicas[receiver].config.index == to
                        && !(self.network.is_dropped)(&message)
                    {
                        self.send_packet((index, receiver, (message.clone(), processes.clone())));
                    }
                }
            }
            NodeOutput::Applied(entries) => entries.iter().for_each(|(position, label)| {
                self.oracle.check_applied(position, bytes::Bytes::copy_from_slice(label))
            }),
            NodeOutput::StartedServing { term } => {
                let witnesses = (0..=u8::MAX).map(ReplicaIndex).collect();
                replica.node.as_mut().unwrap().set_checked_witnesses(witnesses);
                self.oracle.check_started_serving(term, index)
            }
            NodeOutput::StoppedServing => replica.reads.clear(),
            NodeOutput::ReadRoundConfirmed(confirmed) => {
                for (_, is_deposed) in
                    replica.reads.extract_if(.., |(round, _)| *round <= confirmed)
                {
                    assert!(!is_deposed, "safety: a deposed leader confirmed a read");
                    self.confirmed_read_count += 1;
                }
            }
            NodeOutput::CrashPoint(point) => {
                if replica.armed_point.take_if(|armed| *armed == point).is_some() {
                    self.power_off(index);
                }
            }
            NodeOutput::Fatal(error) => {
                replica.fatal_error = Some(error);
                self.kill_process(index);
            }
            NodeOutput::RecordsDiffer(lsn) => {
                assert!(self.oracle.allows_divergence, "safety: the replicas differ at {lsn}")
            }
            NodeOutput::RecordStart(id) => {
                replica.config.start_record = flushline_store::StartRecord::Valid(id)
            }
            NodeOutput::BlockLoaded(_)
            | NodeOutput::ConfigurationAdopted(_)
            | NodeOutput::MembershipChanged
            | NodeOutput::FormattingForSpace => {}
        }
    }

    fn send_packet(&mut self, (from, to, message): Packet) {
        let network = &mut self.network;
        if network.blocked_links.contains(&(from, to)) {
            return;
        }
        if self.random.sample_bool(network.duplicate_probability) {
            // Late enough to outlive the processes of both sender and receiver.
            let delay = Latency::from_millis(30.0, 3000.0).sample_duration(&mut self.random);
            network.schedule_arrival(self.now + delay, (from, to, message.clone()));
        }
        let replica_losses =
            [from, to].into_iter().filter_map(|index| network.replica_losses.get(&index));
        if !self.random.sample_bool(network.loss_probability + replica_losses.sum::<f64>()) {
            let delay = network.latency.sample_duration(&mut self.random)
                + network.send_delays.get(&from).copied().unwrap_or_default();
            network.schedule_arrival(self.now + delay, (from, to, message));
        }
    }
}

impl Replica {
    pub fn advance(&mut self, now: Timestamp) {
        let Some(node) = self.node.as_mut().filter(|_| self.paused_until <= now) else { return };
        self.drive.advance(now);
        while self.drive.poll_event().is_some() {}
        while let Some(completion) = self.drive.poll_completion() {
            node.handle_io(now, completion);
        }
        node.advance(now);
    }

    fn next_deadline(&self) -> Option<Timestamp> {
        let deadline = self.node.as_ref()?.next_deadline();
        Some(self.drive.next_deadline().unwrap_or(deadline).min(deadline).max(self.paused_until))
    }
}

/// Compares a message with the sender's flushed state, unless that is already of a later term.
fn check_claim(sender: &Node, to: ReplicaIndex, message: &ConsensusMessage) {
    let claim = message.to_claim();
    if !sender.is_store_open() {
        if let ConsensusClaim::FlushedState { term, position } = claim {
            let status = sender.get_status();
            let is_durable = status.term >= term && status.flushed_position >= position;
            assert!(
                is_durable || status.role != Role::Witness,
                "safety: {claim:?} is not recorded"
            );
        }
        return;
    }
    let flushed = match message {
        ConsensusMessage::FlushReport { .. } => sender.store().unmarked_flushed_state(),
        _ => sender.store().flushed_state(),
    };
    let (term, is_covered) = match claim {
        ConsensusClaim::Acknowledgement { term, lsn } => (term, lsn <= flushed.last.lsn),
        ConsensusClaim::Vote { term } => (term, flushed.hard_state.vote == Some(to)),
        ConsensusClaim::Leadership { term } | ConsensusClaim::FlushedState { term, .. } => {
            (term, true)
        }
        ConsensusClaim::Nothing => (Term(0), true),
    };
    assert!(
        (flushed.hard_state.term, is_covered) >= (term, true),
        "safety: {claim:?} is not flushed"
    );
}
