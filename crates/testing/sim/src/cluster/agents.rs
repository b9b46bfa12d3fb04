//! Runs a [`ControlCore`] for each simulated agent, from the first replacement, growth or loss of a
//! machine onward.
//!
//! After the loss of a machine, the agents are those of the campaign's placement. Otherwise agent N hosts
//! replica N of each original shard. Calls between agents are delayed, and some lose their reply. A power loss of a server restarts its agent, which keeps only its cluster state.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use flushline_campaign::{Campaign, Placement, PlacementConfig};
use flushline_control::{
    AgentEntry, Capacity, ClusterSettings, ClusterState, ControlCall, ControlConfig, ControlCore,
    ControlReply, MachineRecord,
};
use flushline_protocol::{
    AdminReply, AdminRequest, ClusterMap, ConnectionId, MembershipChange, ReplicaId, Topology,
};
use flushline_replica::Input;

use super::{Cluster, Event};

/// The simulated network needs no addresses.
pub const NO_ADDRESS: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0));
/// A server learns of added shards up to this late, as one does whose machine has just returned.
pub const MAX_DELIVERY_DELAY: Duration = Duration::from_millis(500);
const ADVANCE_INTERVAL: Duration = Duration::from_millis(50);
const MAX_CALL_DELAY: Duration = Duration::from_millis(2);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
const REPLY_LOSS_PROBABILITY: f64 = 0.02;

pub enum AgentEvent {
    Timer { agent: usize },
    CallArrival(ConnectionId),
    Reply(ConnectionId, Option<Box<ControlReply>>),
    MapDelivery(ReplicaId, Arc<ClusterMap>),
}

#[derive(Default)]
pub struct Agents {
    placement: PlacementConfig,
    lost_agent: Option<usize>,
    cores: Vec<ControlCore>,
    states: Vec<ClusterState>,
    /// The unanswered calls, each with its caller.
    calls: BTreeMap<ConnectionId, (usize, ControlCall)>,
}

impl Agents {
    pub fn new(campaign: &Campaign) -> Self {
        Self { placement: campaign.placement, ..Self::default() }
    }
}

fn create_machine_record(index: usize, members: impl Iterator<Item = ReplicaId>) -> MachineRecord {
    let agent = AgentEntry::new((Ipv4Addr::from_bits(index as u32), 0).into());
    MachineRecord { replicas: members.collect(), ..MachineRecord::new(agent) }
}

impl<T> Cluster<T> {
    /// No agent may have started yet.
    pub(super) fn lose_machine(&mut self, member: ReplicaId, rebuild_delay_s: NonZeroU32) {
        let Placement { machines, domains, .. } =
            Placement::new(self.config, self.agents.placement);
        self.agents.lost_agent = machines.iter().position(|members| members.contains(&member));
        let records = machines.iter().enumerate().map(|(index, members)| {
            let mut record = create_machine_record(index, members.iter().copied());
            let domain = domains.iter().position(|domain| domain.contains(&members[0]));
            record.agent.domain = domain.map(|domain| domain.to_string());
            record
        });
        let settings = ClusterSettings {
            rebuild_delay_s,
            max_witnesses: self.agents.placement.get_max_witnesses(),
            ..ClusterSettings::new(self.store_config.capacity_bytes)
        };
        self.start_agents(records.collect(), settings);
    }

    /// Returns the merged states of all agents, as an operator's command does.
    pub(super) fn fetch_cluster_state(&mut self) -> ClusterState {
        if self.agents.states.is_empty() {
            let machines = (0..self.config.replicas).map(|index| {
                let replicas = self.config.list_replicas().filter(|id| id.index.0 == index);
                create_machine_record(index.into(), replicas)
            });
            self.start_agents(
                machines.collect(),
                ClusterSettings::new(self.store_config.capacity_bytes),
            );
        }
        let mut state = self.agents.states[0].clone();
        self.agents.states.iter().for_each(|other| _ = state.merge(other));
        state
    }

    pub(super) fn distribute_state(&mut self, state: &ClusterState) {
        for agent in state.list_server_machines() {
            self.merge_agent_state(agent, state);
            self.advance_agent(agent);
        }
    }

    /// The agent starts its new members, and passes a changed map to its servers.
    pub(super) fn merge_agent_state(&mut self, agent: usize, other: &ClusterState) {
        let state = &mut self.agents.states[agent];
        let previous = state.topology.map.clone();
        if state == other || !state.merge(other) || state.topology.map == previous {
            return;
        }
        let map = Arc::new(state.topology.map.clone());
        let replicas = Vec::from_iter(state.list_hosted_members(agent));
        Arc::make_mut(&mut self.map).merge(&map);
        let has_grown = { previous }.merge_added_shards(&map);
        // A new member is polled before its own agent has started it.
        for member in map.config().list_shards().flat_map(|shard| map.list_all_members(shard)) {
            match self.has_machine(member) {
                true => {}
                false if map.is_witness(member) => self.add_witness_machine(member),
                false => self.add_successor_machine(member),
            }
        }
        // A witness of a campaign that rebuilds only in place has no agent.
        let witnesses = map.config().list_shards().flat_map(|shard| map.list_witnesses(shard));
        let witnesses = witnesses.filter(|_| agent == 0 && self.agents.lost_agent.is_none());
        for replica in Vec::from_iter(replicas.into_iter().chain(witnesses)) {
            let machine = self.get_machine(replica);
            if machine.process_number == 0 && machine.drive.get_status().is_powered {
                self.start_process(replica, Vec::new());
            }
            let max_delay = if has_grown { MAX_DELIVERY_DELAY } else { MAX_CALL_DELAY };
            self.schedule_agent_event(max_delay, AgentEvent::MapDelivery(replica, map.clone()));
        }
    }

    pub(super) fn restart_agent_of(&mut self, replica: ReplicaId) {
        if let Some(agent) = self.agents.states.iter().find_map(|state| state.find_host(replica)) {
            self.agents.cores[agent] = self.create_control_core(agent);
            self.agents.calls.retain(|_, (caller, _)| *caller != agent);
        }
    }

    pub(super) fn is_agent_call(&self, connection: ConnectionId) -> bool {
        self.agents.calls.contains_key(&connection)
    }

    pub(super) fn answer_agent_call(&mut self, connection: ConnectionId, reply: AdminReply) {
        self.send_agent_reply(connection, Some(ControlReply::Admin(reply)));
    }

    pub(super) fn handle_agent_event(&mut self, event: AgentEvent) {
        match event {
            AgentEvent::Timer { agent } => {
                self.advance_agent(agent);
                self.queue.push_event(self.now() + ADVANCE_INTERVAL, Event::Agent(event));
            }
            AgentEvent::CallArrival(connection) => self.execute_agent_call(connection),
            AgentEvent::Reply(connection, reply) => {
                let Some((agent, call)) = self.agents.calls.remove(&connection) else { return };
                let (now, reply) = (self.now(), reply.map(|reply| *reply));
                self.call_control_core(agent, |core, state| {
                    core.handle_reply(now, state, call, reply)
                });
            }
            AgentEvent::MapDelivery(replica, map) => {
                if self.get_process_mut(replica).is_some() {
                    self.send_admin_request(replica, AdminRequest::MergeClusterMap((*map).clone()));
                }
            }
        }
    }

    fn start_agents(&mut self, machines: Vec<MachineRecord>, settings: ClusterSettings) {
        let state = ClusterState {
            revision: Default::default(),
            job_limits: Default::default(),
            topology: Topology { cluster_id: None, map: (*self.map).clone() },
            machines,
            settings,
        };
        for agent in state.list_server_machines() {
            let core = self.create_control_core(agent);
            self.agents.cores.push(core);
            self.agents.states.push(state.clone());
            if self.agents.lost_agent != Some(agent) {
                self.schedule_agent_event(ADVANCE_INTERVAL, AgentEvent::Timer { agent });
            }
        }
    }

    fn create_control_core(&mut self, machine_index: usize) -> ControlCore {
        let log_bytes = self.store_config.log_bytes;
        let config = ControlConfig {
            machine_index,
            core_count: 1,
            log_bytes,
            balances_leaders: false,
            publishes_removals: true,
            places_witnesses: self.agents.lost_agent.is_some(),
        };
        ControlCore::new(config, self.random.next_u64())
    }

    fn advance_agent(&mut self, agent: usize) {
        let statuses =
            self.agents.states[agent].list_hosted_replicas(agent).filter_map(|replica| {
                let status = self.get_status(replica, false).filter(|status| !status.is_frozen)?;
                Some((replica, Arc::new(status)))
            });
        let (now, statuses) = (self.now(), statuses.collect());
        self.call_control_core(agent, |core, state| core.advance(now, state, &statuses));
    }

    fn call_control_core(
        &mut self,
        agent: usize,
        function: impl FnOnce(&mut ControlCore, &mut ClusterState) -> Vec<ControlCall>,
    ) {
        let mut state = self.agents.states[agent].clone();
        for call in function(&mut self.agents.cores[agent], &mut state) {
            let connection = self.open_admin_connection();
            self.agents.calls.insert(connection, (agent, call));
            self.schedule_agent_event(MAX_CALL_DELAY, AgentEvent::CallArrival(connection));
            self.queue.push_event(
                self.now() + CALL_TIMEOUT,
                Event::Agent(AgentEvent::Reply(connection, None)),
            );
        }
        self.merge_agent_state(agent, &state);
    }

    fn execute_agent_call(&mut self, connection: ConnectionId) {
        let Some((caller, call)) = self.agents.calls.get(&connection).cloned() else { return };
        let reply = match call {
            ControlCall::FetchState { machine, .. } | ControlCall::PushState { machine }
                if self.agents.lost_agent == Some(machine) =>
            {
                return;
            }
            ControlCall::FetchState { machine, known_digest } => {
                let state = &self.agents.states[machine];
                (state.compute_digest() != known_digest).then(|| ControlReply::State(state.clone()))
            }
            ControlCall::PushState { machine } => {
                self.merge_agent_state(machine, &self.agents.states[caller].clone());
                None
            }
            ControlCall::FetchLoad { .. } => unreachable!("the agents balance no leader"),
            ControlCall::SurveyMachines => {
                Some(ControlReply::Capacities(self.measure_capacities()))
            }
            ControlCall::ReserveReplica { .. } | ControlCall::ReserveWitness { .. } => {
                Some(ControlReply::Reservation(Ok(NO_ADDRESS)))
            }
            ControlCall::Admin { replica, .. } if self.get_machine(replica).process.is_none() => {
                None
            }
            ControlCall::Admin { replica, request } => {
                if let AdminRequest::ChangeMembership(MembershipChange::AddLearner {
                    member,
                    replaces: Some(replaced),
                }) = request
                {
                    let [replaced, successor] =
                        [replaced, member].map(|index| ReplicaId { index, ..replica });
                    self.network.fabric.replace_member(replaced, successor);
                }
                return self.deliver_input(replica, Input::Admin { connection, request });
            }
        };
        self.send_agent_reply(connection, reply);
    }

    /// Every machine has ample space.
    fn measure_capacities(&self) -> BTreeMap<usize, Capacity> {
        let states = self.agents.states.iter().enumerate();
        let capacities = states.map(|(agent, state)| {
            let replica_count = state.list_hosted_replicas(agent).count();
            (agent, Capacity { free_bytes: u64::MAX, rebuild_count: 0, replica_count })
        });
        capacities.filter(|&(agent, _)| self.agents.lost_agent != Some(agent)).collect()
    }

    fn send_agent_reply(&mut self, connection: ConnectionId, reply: Option<ControlReply>) {
        if !self.random.sample_bool(REPLY_LOSS_PROBABILITY) {
            self.schedule_agent_event(
                MAX_CALL_DELAY,
                AgentEvent::Reply(connection, reply.map(Box::new)),
            );
        }
    }

    fn schedule_agent_event(&mut self, max_delay: Duration, event: AgentEvent) {
        let delay = max_delay.mul_f64(self.random.sample_fraction().powi(2));
        self.queue.push_event(self.now() + delay, Event::Agent(event));
    }
}
