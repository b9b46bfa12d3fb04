//! A simulated cluster: replicas, drives, client cores and the network between them.
//!
//! Everything that happens is a function of the campaign, its seed and the calls made. The cluster
//! knows nothing of workloads or fault schedules.

mod aborts;
mod agents;
mod backup;
mod backup_audit;
mod clients;
pub(crate) mod consensus_audit;
mod cpu;
mod datagrams;
mod fabric;
mod faults;
mod final_state;
mod growth;
mod integrity;
mod machine;
mod members;
mod network;
mod probe;
mod stale_copies;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use flushline_campaign::{
    ActionId, ActionResult, Campaign, ClusterConfig, ClusterEvent, LatencyConfig, RunResults,
};
use flushline_consensus::NodeConfig;
use flushline_dataset::Dataset;
use flushline_dataset::load_shard;
use flushline_disk::{AtomicUnit, Image};
use flushline_drive::{DriveConfig, Latency};
use flushline_history::{Event as HistoryEvent, HarnessEvent, RunDirectory, Source};
use flushline_protocol::{
    AdminReply, AdminRequest, CURSOR_SHARD, ClusterMap, ConnectionId, Name, QUOTA_SHARD, QuotaId,
    ReplicaId, ReplicaIndex, ReplicaStatus, ServerMessage, ShardId, Timestamp,
};
use flushline_random::{Random, derive_seed};
use flushline_replica::{Input, ReplicaConfig};
use flushline_store::StoreConfig;

pub(crate) use self::clients::ClientClock;
use self::clients::ClientProcess;
use self::cpu::Cpu;
use self::faults::PendingPowerLoss;
use self::machine::{Machine, Process};
use self::network::{Network, NetworkEvent, Packet};
use crate::SimulationError;
use crate::queue::EventQueue;
use crate::recorder::Recorder;

const SEED_LABEL: u64 = u64::from_le_bytes(*b"simulate");
/// The time that an iteration takes when its next deadline has already passed.
const MIN_STEP: Duration = Duration::from_micros(5);
/// Of reads and of writes into the cache.
const TRANSFER_LATENCY: Latency =
    Latency { median: Duration::from_micros(50), p99: Duration::from_micros(800) };
const ADMIN_TIMEOUT: Duration = Duration::from_secs(5);

#[allow(clippy::large_enum_variant, reason = "a box would cost an allocation per request")]
enum Event {
    Arrival(Packet),
    /// The arrivals that follow at this time belong to one iteration of the replica.
    BatchStart(ReplicaId),
    Network(NetworkEvent),
    MachineTimer(ReplicaId),
    ClientTimer(usize),
    Backup(backup::BackupEvent),
    TriggerTimeout(ActionId),
    Agent(agents::AgentEvent),
    GrowthTimer(Box<growth::RunningGrowth>),
    GrowthEnd(ActionId),
}

/// `T` is the context that the caller attaches to each operation.
pub struct Cluster<T> {
    config: ClusterConfig,
    map: Arc<ClusterMap>,
    dataset: Arc<Dataset>,
    queue: EventQueue<Event>,
    random: Random,
    network: Network,
    /// By shard, including removed members.
    machines: Vec<BTreeMap<ReplicaIndex, Machine>>,
    store_config: StoreConfig,
    agents: agents::Agents,
    drive_config: DriveConfig,
    cpu: Cpu,
    abort_counter: aborts::AbortCounter,
    clients: Vec<ClientProcess<T>>,
    are_clients_stopped: bool,
    pending_power_losses: Vec<PendingPowerLoss>,
    /// Each admin request has its own connection. Their ids count down from the maximum.
    admin_request_count: u64,
    admin_reply: Option<(ConnectionId, AdminReply)>,
    consumer_copy: growth::ListCopy<Name>,
    quota_copy: growth::ListCopy<QuotaId>,
    pub(crate) backups: backup::Backups,
    pub(crate) recorder: Recorder,
    events: VecDeque<ClusterEvent<T>>,
    /// If present, it collects what servers send to clients.
    pub(crate) server_messages: Option<Vec<ServerMessage>>,
}

impl<T> Cluster<T> {
    /// Loads `dataset` and starts every member. Of the resolved `campaign` it uses the seed and the
    /// sections `[cluster]`, `[placement]`, `[disk]`, `[store]`, `[network]` and `[cpu]`.
    /// `output_directory` must exist.
    pub fn new(
        campaign: &Campaign,
        dataset: Arc<Dataset>,
        output_directory: Option<RunDirectory>,
    ) -> Result<Self, SimulationError> {
        if let Some(directory) = &output_directory {
            std::fs::write(directory.campaign_path(), campaign.to_toml())?;
        }
        let mut random = Random::new(derive_seed(campaign.seed, SEED_LABEL));
        let mut cluster = Self {
            config: campaign.cluster,
            map: Arc::new(ClusterMap::without_addresses(campaign.cluster)),
            queue: EventQueue::new(),
            network: Network::new(campaign, &mut random),
            machines: Vec::new(),
            store_config: campaign.build_store_config(),
            agents: agents::Agents::new(campaign),
            drive_config: build_drive_config(campaign),
            random,
            cpu: Cpu::new(campaign.cpu),
            abort_counter: Default::default(),
            clients: Vec::new(),
            are_clients_stopped: false,
            pending_power_losses: Vec::new(),
            admin_request_count: 0,
            admin_reply: None,
            consumer_copy: growth::ListCopy::new(CURSOR_SHARD, AdminRequest::AddConsumers),
            quota_copy: growth::ListCopy::new(QUOTA_SHARD, AdminRequest::AddQuotas),
            backups: backup::Backups::new(campaign, dataset.clone()),
            recorder: Recorder::new(campaign, dataset.clone(), output_directory),
            dataset,
            events: VecDeque::new(),
            server_messages: None,
        };
        for shard in campaign.cluster.list_shards() {
            cluster.add_shard_machines(&cluster.dataset.clone(), shard)?;
        }
        let witnesses = campaign.list_witnesses();
        witnesses.iter().for_each(|&witness| cluster.add_witness_machine(witness));
        for member in campaign.cluster.list_replicas().chain(witnesses) {
            cluster.start_process(member, Vec::new());
        }
        Ok(cluster)
    }

    pub fn now(&self) -> Timestamp {
        self.queue.now()
    }

    /// Runs until the next event for the caller. Returns `None` once the clock reaches `deadline`.
    pub fn run_until(&mut self, deadline: Timestamp) -> Option<ClusterEvent<T>> {
        while self.events.is_empty() && self.run_next_event(deadline) {}
        self.events.pop_front()
    }

    pub(crate) fn has_queued_event(&self) -> bool {
        !self.events.is_empty()
    }

    /// Takes no time and has no effect. A process that is paused or not running has no status.
    pub fn get_status(&self, replica: ReplicaId, with_details: bool) -> Option<ReplicaStatus> {
        let process =
            self.get_machine(replica).process.as_ref().filter(|process| !process.is_paused)?;
        Some(process.core.get_status(with_details))
    }

    /// Runs until the reply, or returns `None` after a timeout. Events that occur meanwhile wait
    /// for [`Self::run_until`].
    pub fn call_admin(&mut self, replica: ReplicaId, request: AdminRequest) -> Option<AdminReply> {
        self.get_process_mut(replica)?;
        let deadline = self.now() + ADMIN_TIMEOUT;
        let connection = self.send_admin_request(replica, request);
        loop {
            let reply = self.admin_reply.take_if(|(id, _)| *id == connection);
            if reply.is_some() || !self.run_next_event(deadline) {
                return reply.map(|(_, reply)| reply);
            }
        }
    }

    pub fn record_harness_event(&mut self, event: HarnessEvent) {
        self.recorder.record_event(self.now(), Source::Harness, HistoryEvent::Harness(event));
    }

    /// Returns the check, the crashes, the fired crash points, the trace digest and any errors.
    pub fn finish(self) -> RunResults {
        let mut results = self.recorder.finish();
        results.schedule.violations.extend(self.backups.violation);
        results
    }

    /// A message to any other replica is lost, as it is in a process that lacks the address.
    fn has_machine(&self, replica: ReplicaId) -> bool {
        let members = self.machines.get(usize::from(replica.shard.0));
        members.is_some_and(|members| members.contains_key(&replica.index))
    }

    fn get_machine(&self, replica: ReplicaId) -> &Machine {
        &self.machines[usize::from(replica.shard.0)][&replica.index]
    }

    fn get_machine_mut(&mut self, replica: ReplicaId) -> &mut Machine {
        find_machine_mut(&mut self.machines, replica)
    }

    fn get_process_mut(&mut self, replica: ReplicaId) -> Option<&mut Process> {
        self.get_machine_mut(replica).process.as_deref_mut()
    }

    fn open_admin_connection(&mut self) -> ConnectionId {
        self.admin_request_count += 1;
        ConnectionId(self.admin_request_count.wrapping_neg())
    }

    /// The request bypasses the network and takes effect at once, unless the process is paused.
    fn send_admin_request(&mut self, replica: ReplicaId, request: AdminRequest) -> ConnectionId {
        let connection = self.open_admin_connection();
        self.get_process_mut(replica).expect("the process runs").busy_until = self.now();
        self.deliver_input(replica, Input::Admin { connection, request });
        connection
    }

    fn send_packet(&mut self, packet: Packet) {
        self.recorder.trace_value(self.now(), &packet);
        self.network.send_packet(&mut self.queue, packet);
    }

    /// Returns false if no event is due by `deadline`.
    fn run_next_event(&mut self, deadline: Timestamp) -> bool {
        let Some(event) = self.queue.pop_event(deadline) else { return false };
        let now = self.now();
        match event {
            Event::ClientTimer(_)
            | Event::Arrival(Packet::ToClient { .. } | Packet::ClientReset(_))
                if self.are_clients_stopped => {}
            Event::Arrival(packet) => self.handle_arrival(packet),
            Event::BatchStart(replica) => {
                if let Some(process) = self.get_process_mut(replica) {
                    process.busy_until = process.busy_until.max(now + MIN_STEP);
                }
            }
            Event::Network(event) => self.network.handle_event(&mut self.queue, event),
            Event::MachineTimer(replica) => {
                if self.get_machine_mut(replica).timer.take_expiry(now) {
                    self.run_machine(replica);
                }
            }
            Event::ClientTimer(core_index) => self.handle_client_timer(core_index),
            Event::Agent(event) => self.handle_agent_event(event),
            Event::GrowthTimer(growth) => self.advance_growth(*growth),
            Event::GrowthEnd(id) => self.finish_action(id, ActionResult::Applied),
            Event::Backup(event) => self.handle_backup_event(event),
            Event::TriggerTimeout(id) => self.handle_trigger_timeout(id),
        }
        true
    }

    /// A machine without power is silent; one without the process answers with a reset.
    fn handle_arrival(&mut self, packet: Packet) {
        match packet {
            Packet::ToServer { connection: id, message } => {
                self.detect_consumers(&message);
                let connection = self.network.get_connection(id);
                let machine = self.get_machine(connection.route.replica);
                if machine.is_running(connection.process_number) {
                    let input = Input::Client { connection: id, message };
                    self.deliver_input(connection.route.replica, input);
                } else if machine.drive.get_status().is_powered {
                    self.send_packet(Packet::ClientReset(id));
                }
            }
            Packet::Peer { from, to, message } => {
                self.detect_quotas(&message);
                let machine = self.get_machine(to);
                if machine.process.is_some() {
                    self.deliver_input(to, Input::Peer { from, message });
                } else if machine.drive.get_status().is_powered {
                    self.send_packet(Packet::PeerReset { from: to, to: from });
                }
            }
            Packet::PeerReset { from, to } => {
                if self.get_machine(to).process.is_some() {
                    self.deliver_input(to, Input::PeerReset(from));
                }
            }
            Packet::ToClient { connection, message } => self.deliver_to_client(connection, message),
            Packet::ClientReset(id) => self.disconnect_client(id),
            Packet::ClientClose(id) => {
                let replica = self.network.get_connection(id).route.replica;
                let process_number = self.network.close_server_end(id);
                if self.get_machine(replica).is_running(process_number) {
                    self.deliver_input(replica, Input::ConnectionClosed(id));
                }
            }
        }
    }
}

fn find_machine_mut(
    machines: &mut [BTreeMap<ReplicaIndex, Machine>],
    member: ReplicaId,
) -> &mut Machine {
    machines[usize::from(member.shard.0)].get_mut(&member.index).expect("the member has a machine")
}

fn to_latency(config: LatencyConfig) -> Latency {
    Latency::from_millis(config.median, config.p99)
}

impl<T> Cluster<T> {
    /// `shard` must follow the last one that has machines.
    fn add_shard_machines(
        &mut self,
        dataset: &Dataset,
        shard: ShardId,
    ) -> Result<(), SimulationError> {
        let ClusterConfig { shards: shard_count, replicas: replica_count } = self.config;
        let store = self.store_config;
        self.machines.push(BTreeMap::new());
        let mut image = Image::new(store.capacity_bytes);
        load_shard(dataset, shard, &mut image, store, Default::default())?;
        for replica in self.config.list_shard_replicas(shard) {
            let node = NodeConfig {
                preferred_leader: shard.get_preferred_leader(replica_count),
                ..NodeConfig::new(replica.index, replica_count, 0, store)
            };
            let (relay_delay, is_test) = (Duration::ZERO, true);
            let config = ReplicaConfig { shard, shard_count, relay_delay, is_test, node };
            self.add_machine(config, image.clone());
        }
        Ok(())
    }
}

fn build_drive_config(campaign: &Campaign) -> DriveConfig {
    DriveConfig {
        atomic_unit: AtomicUnit::try_from(u64::from(campaign.build_store_config().sector_bytes))
            .expect("the campaign is valid"),
        flush_latency: to_latency(campaign.disk.flush_latency_ms),
        transfer_latency: TRANSFER_LATENCY,
        seed: 0,
    }
}
