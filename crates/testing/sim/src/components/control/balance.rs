//! Agents on machines of several sizes balance shards whose loads are noisy and change once.
//!
//! The shards are a model in which a transfer always succeeds and a requested replica moves after a delay.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use flushline_control::{
    AgentEntry, Capacity, ClusterSettings, ClusterState, ControlCall, ControlConfig, ControlCore,
    ControlReply, MachineRecord,
};
use flushline_protocol::{
    AdminRequest, ClusterConfig, ClusterMap, LogStatus, Membership, ReplicaId, ReplicaIndex,
    ReplicaStatus, Role, ShardId, Term, Timestamp, Topology,
};
use flushline_random::Random;

const STEP_INTERVAL: Duration = Duration::from_secs(1);
/// Within this many steps the leaders settle, and after them nothing moves for `QUIET_STEP_COUNT`.
const LEADER_STEP_COUNT: u32 = 150;
const QUIET_STEP_COUNT: u32 = 100;
/// The same for a placement that needs a replica to move.
const REPLICA_STEP_COUNT: u32 = 500;
const MIN_LEADERSHIP_TIME: Duration = Duration::from_secs(29);
/// In units of cost per second.
const HOT_LOAD: u64 = 1_000_000;
const IDLE_LOAD: u64 = 1000;

struct Shard {
    leader: ReplicaId,
    term: Term,
    election_time: Timestamp,
    load: u64,
    total_cost: u64,
}

struct Simulation {
    now: Timestamp,
    random: Random,
    /// All agents share it, because the simulation of the agents covers gossip.
    state: ClusterState,
    cores: Vec<ControlCore>,
    shards: Vec<Shard>,
    move_count: u32,
}

pub fn simulate_balance(mut random: Random) -> Result<()> {
    match random.sample_bool(0.5) {
        true => simulate_hot_shards(random),
        false => simulate_large_machine(random),
    }
}

/// Two shards whose preferred leaders share a machine become hot, and then idle.
fn simulate_hot_shards(mut random: Random) -> Result<()> {
    let (first, second_load) =
        (random.sample_index(3), random.sample_between(HOT_LOAD / 2, HOT_LOAD));
    let mut simulation = Simulation::new(&[4; 3], random);
    simulation.shards[first].load = 20 * HOT_LOAD;
    simulation.shards[first + 3].load = 20 * HOT_LOAD;
    simulation.run_steps(2)?;
    simulation.shards.iter_mut().for_each(|shard| shard.load = IDLE_LOAD);
    simulation.run_steps(60)?;
    ensure!(simulation.move_count == 0, "a burst of 2 s moves a leader");

    (simulation.shards[first].load, simulation.shards[first + 3].load) = (HOT_LOAD, second_load);
    simulation.settle_placement(LEADER_STEP_COUNT)?;
    let hosts = [first, first + 3].map(|shard| simulation.find_leader_host(shard));
    ensure!(hosts[0] != hosts[1], "two hot leaders stay on machine {}", hosts[0]);

    simulation.shards.iter_mut().for_each(|shard| shard.load = IDLE_LOAD);
    simulation.run_steps(60)?;
    let topology = &simulation.state.topology;
    let is_preferred = |it: &Shard| it.leader == topology.get_preferred_leader(it.leader.shard);
    ensure!(simulation.shards.iter().all(is_preferred), "an idle shard keeps another leader");
    Ok(())
}

/// The large machine has a replica of the hot shard, or none.
fn simulate_large_machine(mut random: Random) -> Result<()> {
    let (mut core_counts, large_machine) = ([2; 4], random.sample_index(4));
    core_counts[large_machine] = 8;
    let hot_shard = random.sample_index(6);
    let mut simulation = Simulation::new(&core_counts, random);
    simulation.shards[hot_shard].load = HOT_LOAD;
    simulation.settle_placement(if large_machine < 3 {
        LEADER_STEP_COUNT
    } else {
        REPLICA_STEP_COUNT
    })?;
    let host = simulation.find_leader_host(hot_shard);
    ensure!(host == large_machine, "the hot leader is on machine {host}, not on {large_machine}");
    ensure!(simulation.move_count <= 2, "{} leaders and replicas move", simulation.move_count);
    Ok(())
}

impl Simulation {
    /// Six shards start with replica `n` on machine `n`.
    fn new(core_counts: &[usize], mut random: Random) -> Self {
        let config = ClusterConfig { shards: 6, replicas: 3 };
        let build_record = |index| MachineRecord {
            replicas: config.list_replicas().filter(|id| id.index.0 == index).collect(),
            ..MachineRecord::new(AgentEntry::new(([127, 0, 0, index], 1).into()))
        };
        let state = ClusterState {
            topology: Topology { cluster_id: None, map: ClusterMap::without_addresses(config) },
            machines: (0..core_counts.len() as u8).map(build_record).collect(),
            settings: ClusterSettings::new(0),
            revision: Default::default(),
            job_limits: Default::default(),
        };
        let build_core = |(machine_index, &core_count)| {
            let config = ControlConfig {
                machine_index,
                core_count,
                log_bytes: 0,
                balances_leaders: true,
                publishes_removals: false,
                places_witnesses: false,
            };
            ControlCore::new(config, random.next_u64())
        };
        let cores = core_counts.iter().enumerate().map(build_core).collect();
        let build_shard = |shard| Shard {
            leader: state.topology.get_preferred_leader(shard),
            term: Term(1),
            election_time: Timestamp(0),
            load: IDLE_LOAD,
            total_cost: 0,
        };
        let shards = config.list_shards().map(build_shard).collect();
        let mut simulation =
            Self { now: Timestamp(0), random, state, cores, shards, move_count: 0 };
        simulation.run_steps(40).expect("an idle cluster has no rule");
        simulation
    }

    fn find_leader_host(&self, shard: usize) -> usize {
        self.state.find_host(self.shards[shard].leader).expect("every member has a host")
    }

    fn settle_placement(&mut self, step_count: u32) -> Result<()> {
        self.run_steps(step_count)?;
        let move_count = self.move_count;
        self.run_steps(QUIET_STEP_COUNT)?;
        ensure!(self.move_count == move_count, "leaders keep moving under a steady load");
        Ok(())
    }

    fn run_steps(&mut self, step_count: u32) -> Result<()> {
        for _ in 0..step_count {
            self.now = self.now + STEP_INTERVAL;
            for shard in &mut self.shards {
                shard.total_cost += shard.load * self.random.sample_between(85, 115) / 100;
            }
            (0..self.cores.len()).try_for_each(|machine| self.advance_agent(machine))?;
            self.move_requested_replicas();
        }
        Ok(())
    }

    fn move_requested_replicas(&mut self) {
        for target in 0..self.cores.len() {
            for replaced in std::mem::take(&mut self.state.machines[target].requested_replicas) {
                let last = self.state.topology.list_members(replaced.shard).last();
                let successor = ReplicaId {
                    index: ReplicaIndex(last.map_or(0, |id| id.index.0 + 1)),
                    ..replaced
                };
                self.state.machines[target].replicas.insert(successor);
                self.state.topology.map.set_address(successor, ([0; 4], 0).into());
                self.state.topology.map.remove_member(replaced);
                self.move_count += 1;
            }
        }
    }

    fn get_status(&self, replica: ReplicaId) -> ReplicaStatus {
        let Shard { leader, term, total_cost, .. } = self.shards[usize::from(replica.shard.0)];
        let role = if replica == leader { Role::Leader } else { Role::Follower };
        let voters = self.state.topology.list_members(replica.shard).map(|id| id.index).collect();
        let membership = Membership { voters, ..Membership::new(3) };
        let log =
            LogStatus { role, term, leader: Some(leader.index), membership, ..Default::default() };
        ReplicaStatus {
            log,
            is_serving: replica == leader,
            load_cost: total_cost,
            ..Default::default()
        }
    }

    fn advance_agent(&mut self, machine: usize) -> Result<()> {
        let replicas = self.state.list_hosted_replicas(machine);
        let statuses = BTreeMap::from_iter(replicas.map(|id| (id, Arc::new(self.get_status(id)))));
        let mut calls =
            VecDeque::from(self.cores[machine].advance(self.now, &mut self.state, &statuses));
        while let Some(call) = calls.pop_front() {
            let reply = match call {
                ControlCall::FetchLoad { machine } => {
                    let capacity = Capacity { free_bytes: 1, rebuild_count: 0, replica_count: 0 };
                    Some(ControlReply::Load(
                        self.cores[machine].get_machine_load().clone(),
                        capacity,
                    ))
                }
                ControlCall::Admin {
                    replica,
                    request: AdminRequest::TransferLeadership { to },
                } => {
                    let result = self.transfer_leadership(replica, to);
                    result.with_context(|| format!("after {:?}", self.now - Timestamp(0)))?;
                    None
                }
                _ => continue,
            };
            calls.extend(self.cores[machine].handle_reply(self.now, &mut self.state, call, reply));
        }
        Ok(())
    }

    fn transfer_leadership(&mut self, from: ReplicaId, index: ReplicaIndex) -> Result<()> {
        let (id @ ShardId(number), now) = (from.shard, self.now);
        let shard = &mut self.shards[usize::from(number)];
        if shard.leader == from {
            let duration = now - std::mem::replace(&mut shard.election_time, now);
            ensure!(duration >= MIN_LEADERSHIP_TIME, "a leader of shard {id} lasts {duration:?}");
            (shard.leader.index, shard.term.0) = (index, shard.term.0 + 1);
            self.move_count += 1;
        }
        Ok(())
    }
}

#[test]
fn leaders_and_replicas_move_to_less_busy_machines() {
    (0..100).for_each(|seed| simulate_balance(Random::new(seed)).context(seed).unwrap());
}
