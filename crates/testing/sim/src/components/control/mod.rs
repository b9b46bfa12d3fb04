//! The agents of up to a dozen machines rebuild members, add shards and balance leaders.
//!
//! Each machine runs a real [`ControlCore`], and the shards are a [`Model`]. Calls take no time, and
//! some lose their reply. The campaigns cover delayed calls and real replicas.

mod balance;
mod events;
mod model;
mod rules;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use flushline_control::{
    ClusterSettings, ClusterState, ControlCall, ControlConfig, ControlCore, ControlReply,
};
use flushline_protocol::{
    AdminReply, AdminRequest, ClusterConfig, ClusterMap, MembershipChange, ReplicaId, Timestamp,
    Topology,
};
use flushline_random::Random;

pub use self::balance::simulate_balance;
use self::model::{LOG_BYTES, Model, REQUIRED_BYTES};
use self::rules::Obligation;

const STEP_INTERVAL: Duration = Duration::from_millis(500);
const STEP_COUNT: usize = 600;
const REPLY_LOSS_PROBABILITY: f64 = 0.03;

struct Agent {
    core: ControlCore,
    state: ClusterState,
    /// For each member, the machines that the last survey allows for its successor. `None` if the
    /// agent's state was outdated.
    allowed_targets: Option<BTreeMap<ReplicaId, Vec<usize>>>,
    reserved_machine: usize,
    /// Whether it had the true state when it planned its current calls. If not, they are not judged.
    is_informed: bool,
}

impl Agent {
    fn new(machine_index: usize, state: ClusterState, seed: u64) -> Self {
        let config = ControlConfig {
            machine_index,
            core_count: 1,
            log_bytes: LOG_BYTES,
            balances_leaders: true,
            publishes_removals: true,
            places_witnesses: false,
        };
        let core = ControlCore::new(config, seed);
        Self {
            core,
            state,
            allowed_targets: Some(BTreeMap::new()),
            reserved_machine: 0,
            is_informed: false,
        }
    }
}

struct Simulation {
    random: Random,
    model: Model,
    /// That a new machine cannot run servers.
    broken_machine_probability: f64,
    /// By machine.
    agents: Vec<Agent>,
    /// With the time since which each has held.
    obligations: BTreeMap<Obligation, Timestamp>,
}

pub fn simulate_agents(random: Random) -> Result<()> {
    let mut simulation = Simulation::new(random)?;
    let event_probability = simulation.random.sample_choice(&[0.02, 0.05, 0.15]);
    (0..STEP_COUNT).try_for_each(|_| {
        let result = simulation.run_step(event_probability);
        result.with_context(|| format!("after {:?}", simulation.model.now - Timestamp(0)))
    })
}

impl Simulation {
    fn new(mut random: Random) -> Result<Self> {
        let config = ClusterConfig { shards: 0, replicas: random.sample_choice(&[3, 3, 5]) };
        let topology = Topology { cluster_id: None, map: ClusterMap::without_addresses(config) };
        let settings = ClusterSettings::new(0);
        let catch_up_time = Duration::from_secs(random.sample_between(1, 30));
        let (now, machines, shards) = Default::default();
        let model = Model { now, machines, shards, settings, catch_up_time };
        let agents = vec![Agent::new(
            0,
            ClusterState {
                topology,
                machines: Vec::new(),
                settings,
                revision: Default::default(),
                job_limits: Default::default(),
            },
            0,
        )];
        let broken_machine_probability = random.sample_choice(&[0.1, 0.2, 0.9]);
        let mut simulation = Self {
            random,
            model,
            broken_machine_probability,
            agents,
            obligations: BTreeMap::new(),
        };
        for _ in 0..u64::from(config.replicas) + simulation.random.sample_below(6) {
            simulation.add_machine(0)?;
        }
        simulation.change_settings(0);
        simulation.add_shards(0)?;
        Ok(simulation)
    }

    fn run_step(&mut self, event_probability: f64) -> Result<()> {
        let machines = Vec::from_iter(self.model.list_running_machines());
        let hosts = machines.iter().filter(|&&machine| self.model.machines[machine].runs_servers);
        let running = hosts.flat_map(|&host| &self.agents[host].state.machines[host].replicas);
        self.model.now = self.model.now + STEP_INTERVAL;
        self.model.advance_shards(&running.copied().collect(), &mut self.random);
        machines.iter().try_for_each(|&machine| self.advance_agent(machine))?;
        let is_converged = machines.iter().all(|&machine| self.has_true_state(machine));
        self.check_obligations(is_converged)?;
        if is_converged && self.random.sample_bool(event_probability) {
            self.inject_event()?;
        }
        Ok(())
    }

    fn has_true_state(&self, machine: usize) -> bool {
        let (model, state) = (&self.model, &self.agents[machine].state);
        let has_true_addresses = |record: &flushline_control::MachineRecord| {
            record.replicas.iter().all(|&replica| {
                let (shard, address) =
                    (model.get_shard(replica), state.topology.get_address(replica));
                address == shard.membership.contains(replica.index).then_some(record.agent.address)
                    // Only the agent of a leader publishes a removal.
                    || shard.leader.is_none()
            })
        };
        state.settings == model.settings
            && state.machines.iter().eq(model.machines.iter().map(|machine| &machine.record))
            && state.machines.iter().all(has_true_addresses)
    }

    fn check_obligations(&mut self, is_converged: bool) -> Result<()> {
        let mut current = BTreeSet::from_iter((!is_converged).then_some(Obligation::SpreadState));
        for shard in &self.model.shards {
            if let Some(host) = self.model.find_leader_host(shard) {
                let Agent { core, state, .. } = &self.agents[host];
                let is_reported =
                    core.list_blocked_rebuilds().iter().any(|rebuild| rebuild.0.shard == shard.id);
                let obligations = self.model.list_obligations(shard, state, is_reported);
                current.extend(obligations.filter(|_| is_converged));
            }
        }
        self.obligations.retain(|obligation, _| current.contains(obligation));
        for obligation in current {
            let age =
                self.model.now - *self.obligations.entry(obligation).or_insert(self.model.now);
            let is_timely = age <= self.model.get_timeout(obligation);
            ensure!(is_timely, "the agents do not {obligation} within {age:?}");
        }
        Ok(())
    }

    fn advance_agent(&mut self, machine: usize) -> Result<()> {
        let (model, Agent { core, state, .. }) = (&self.model, &mut self.agents[machine]);
        let get_status = |replica| Some((replica, Arc::new(model.get_status(replica)?)));
        let statuses = model.list_members_on(machine).filter_map(get_status).collect();
        let mut calls = VecDeque::from(core.advance(model.now, state, &statuses));
        self.agents[machine].is_informed = !calls.is_empty() && self.has_true_state(machine);
        while let Some(call) = calls.pop_front() {
            let is_periodic = matches!(
                call,
                ControlCall::FetchState { .. }
                    | ControlCall::PushState { .. }
                    | ControlCall::FetchLoad { .. }
            );
            let is_lost = !is_periodic && self.random.sample_bool(REPLY_LOSS_PROBABILITY);
            if is_lost {
                self.obligations.retain(|obligation, _| *obligation == Obligation::SpreadState);
            }
            let reply = self.execute_call(machine, &call, is_lost)?.filter(|_| !is_lost);
            let Agent { core, state, .. } = &mut self.agents[machine];
            calls.extend(core.handle_reply(self.model.now, state, call, reply));
        }
        Ok(())
    }

    fn execute_call(
        &mut self,
        caller: usize,
        call: &ControlCall,
        is_reply_lost: bool,
    ) -> Result<Option<ControlReply>> {
        Ok(match *call {
            ControlCall::FetchState { machine, .. }
            | ControlCall::PushState { machine }
            | ControlCall::FetchLoad { machine }
            | ControlCall::ReserveReplica { machine, .. }
                if !self.model.machines[machine].is_running =>
            {
                None
            }
            ControlCall::FetchState { machine, known_digest } => {
                let state = &self.agents[machine].state;
                (state.compute_digest() != known_digest).then(|| ControlReply::State(state.clone()))
            }
            ControlCall::PushState { machine } => {
                let state = self.agents[caller].state.clone();
                self.agents[machine].state.merge(&state);
                None
            }
            ControlCall::FetchLoad { machine } => Some(ControlReply::Load(
                self.agents[machine].core.get_machine_load().clone(),
                self.model.measure_capacities()[&machine],
            )),
            ControlCall::SurveyMachines => {
                let members = self.agents[caller].state.topology.list_replicas().map(|(id, _)| id);
                let model = &self.model;
                let led = members
                    .filter(|&id| model.find_leader_host(model.get_shard(id)) == Some(caller));
                let targets = led.map(|member| (member, model.list_best_targets(member)));
                self.agents[caller].allowed_targets =
                    self.agents[caller].is_informed.then(|| targets.collect());
                Some(ControlReply::Capacities(model.measure_capacities()))
            }
            ControlCall::ReserveReplica { machine, required_bytes, .. } => {
                ensure!(
                    required_bytes == REQUIRED_BYTES,
                    "a rebuild reserves {required_bytes} bytes"
                );
                self.agents[caller].reserved_machine = machine;
                let capacity = self.model.measure_capacities()[&machine];
                let result = capacity.check_room(&self.agents[machine].state, required_bytes);
                let address = self.model.machines[machine].record.agent.address;
                Some(ControlReply::Reservation(result.map(|()| address)))
            }
            ControlCall::ReserveWitness { .. } => unreachable!("the agents place no witness"),
            ControlCall::Admin { replica, ref request } => self
                .execute_admin_request(caller, replica, request, is_reply_lost)?
                .map(ControlReply::Admin),
        })
    }

    fn execute_admin_request(
        &mut self,
        caller: usize,
        replica: ReplicaId,
        request: &AdminRequest,
        is_reply_lost: bool,
    ) -> Result<Option<AdminReply>> {
        let Some(status) = self.model.get_status(replica) else { return Ok(None) };
        let shard_index = usize::from(replica.shard.0);
        let (model, agent) = (&mut self.model, &self.agents[caller]);
        let to_replica = |index| ReplicaId { index, ..replica };
        match *request {
            AdminRequest::GetStatus { .. } => return Ok(Some(AdminReply::Status(status.into()))),
            _ if !status.is_serving => return Ok(None),
            AdminRequest::TransferLeadership { to } => {
                model.check_transfer(to_replica(to), &agent.state)?;
                model.transfer_leadership(to_replica(to));
            }
            AdminRequest::ChangeMembership(MembershipChange::Remove(learner)) => {
                if agent.is_informed {
                    model.check_cancellation(to_replica(learner))?;
                }
                let host = model.find_host(to_replica(learner));
                let shard = &mut model.shards[shard_index];
                shard.membership.learners.remove(&learner).context("an agent removes a voter")?;
                shard.cancelled_hosts.push(host);
                shard.total_cancellation_count += 1;
            }
            AdminRequest::ChangeMembership(MembershipChange::AddLearner {
                member,
                replaces: Some(index),
            }) if Some(member) == status.log.membership.next_index() => {
                let (replaced, target) = (to_replica(index), agent.reserved_machine);
                ensure!(status.log.membership.learners.is_empty(), "a shard has two rebuilds");
                if let Some(allowed) = agent.allowed_targets.as_ref().filter(|_| agent.is_informed)
                {
                    ensure!(model.needs_replacement(replaced), "{replaced} is replaced too early");
                    let allowed = allowed.get(&replaced).cloned().unwrap_or_default();
                    ensure!(
                        allowed.contains(&target),
                        "{replaced} is rebuilt on machine {target}, instead of one of {allowed:?}"
                    );
                }
                let membership = &mut model.shards[shard_index].membership;
                membership.learners.insert(member, Some(index));
                membership.index_count += 1;
                if !is_reply_lost {
                    model.machines[target].record.replicas.insert(to_replica(member));
                }
            }
            _ => return Ok(None),
        }
        Ok(Some(AdminReply::Done))
    }
}
