//! Failures of machines, and the commands of an operator.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::num::NonZeroU32;

use anyhow::{Context, Result, ensure};
use flushline_control::{
    AgentEntry, ClusterState, Growth, GrowthStep, MachineRecord, MachineStatus,
};
use flushline_protocol::ShardId;

use super::model::{Machine, REQUIRED_BYTES, Shard};
use super::{Agent, Simulation};

const MAX_SHARD_COUNT: usize = 6;

impl Simulation {
    /// Requires that the running agents agree, so that no failure takes the only copy of a change.
    pub(super) fn inject_event(&mut self) -> Result<()> {
        let running = Vec::from_iter(self.model.list_running_machines());
        let (agent, machine_count) = (self.random.sample_choice(&running), self.agents.len());
        let target = self.random.sample_index(machine_count);
        let is_empty = self.model.list_members_on(target).count() == 0;
        // Gossip selects peers at random, so its timeout holds only if half of them answer.
        let may_stop = target != agent && 2 * running.len() > machine_count + 2;
        let machine = &mut self.model.machines[target];
        match self.random.sample_below(12) {
            _ if machine.record.status == MachineStatus::Removed => {}
            0..8 if !machine.is_running => {
                machine.is_running = true;
                self.agents[target] = self.create_agent(target, self.agents[target].state.clone());
            }
            _ if machine.record.status == MachineStatus::Draining && is_empty && may_stop => {
                machine.is_running = false;
                self.set_status(agent, target, MachineStatus::Removed);
            }
            _ if machine.record.status == MachineStatus::Draining => {
                self.set_status(agent, target, MachineStatus::Active)
            }
            0..4 if may_stop => machine.is_running = false,
            0..6 => machine.runs_servers ^= true,
            6 => self.add_machine(agent)?,
            7 => self.change_address(agent, target)?,
            8 => self.set_status(agent, target, MachineStatus::Draining),
            9 => self.request_move(agent, target),
            10 if running.len() == machine_count && self.model.shards.len() < MAX_SHARD_COUNT => {
                self.add_shards(agent)?
            }
            _ => self.change_settings(agent),
        }
        Ok(())
    }

    fn set_status(&mut self, agent: usize, target: usize, status: MachineStatus) {
        let record = &mut self.model.machines[target].record;
        (record.status, record.version) = (status, record.version + 1);
        self.agents[agent].state.machines[target] = record.clone();
    }

    pub(super) fn change_settings(&mut self, agent: usize) {
        let mut sample_count =
            |max| NonZeroU32::MIN.saturating_add(self.random.sample_below(max) as u32);
        let settings = &mut self.model.settings;
        settings.version += 1;
        (settings.rebuild_delay_s, settings.max_concurrent_rebuilds) =
            (sample_count(25), sample_count(3));
        self.agents[agent].state.settings = *settings;
    }

    /// As `cluster rebalance` does, for a replica of `source`.
    fn request_move(&mut self, agent: usize, source: usize) {
        let Some(replica) = self.model.list_members_on(source).next() else { return };
        if let Some(&target) = self.model.list_eligible_machines(replica).last() {
            let record = &mut self.model.machines[target].record;
            record.requested_replicas.insert(replica);
            self.agents[agent].state.machines[target] = record.clone();
        }
    }

    /// Returns an unused address, and checks that a loopback address is refused instead.
    fn sample_address(&mut self, agent: usize, machine: Option<usize>) -> Result<SocketAddr> {
        let address = SocketAddr::from((u128::from(self.random.next_u64()).to_le_bytes(), 7400));
        let is_accepted =
            |address| self.agents[agent].state.check_new_address(machine, address).is_ok();
        ensure!(is_accepted(address), "the address {address} is refused");
        ensure!(
            self.model.machines.is_empty() || !is_accepted(([127, 0, 0, 1], 7400).into()),
            "a loopback address is accepted beside other addresses"
        );
        Ok(address)
    }

    pub(super) fn add_machine(&mut self, agent: usize) -> Result<()> {
        let (address, index) = (self.sample_address(agent, None)?, self.model.machines.len());
        let (random, state) = (&mut self.random, &mut self.agents[agent].state);
        let is_required = index < state.topology.replica_count().into();
        let rack = (!is_required && random.sample_bool(0.4)).then(|| random.sample_index(2));
        let domain = rack.unwrap_or(index);
        let domain_name = (domain < 2).then(|| format!("rack{domain}"));
        let record =
            MachineRecord::new(AgentEntry { domain: domain_name, ..AgentEntry::new(address) });
        state.machines.push(record.clone());
        self.model.machines.push(Machine {
            record,
            domain,
            is_running: true,
            runs_servers: is_required || !random.sample_bool(self.broken_machine_probability),
            has_stalled_disk: random.sample_bool(0.1),
            is_unfit_to_lead: random.sample_bool(0.1),
            free_bytes: REQUIRED_BYTES - 1 + random.sample_below(5),
        });
        let state = state.clone();
        let new_agent = self.create_agent(index, state);
        self.agents.truncate(index);
        self.agents.push(new_agent);
        Ok(())
    }

    fn create_agent(&mut self, machine: usize, state: ClusterState) -> Agent {
        Agent::new(machine, state, self.random.next_u64())
    }

    fn change_address(&mut self, agent: usize, target: usize) -> Result<()> {
        let address = self.sample_address(agent, Some(target))?;
        let (state, record) =
            (&mut self.agents[agent].state, &mut self.model.machines[target].record);
        state.move_machine(state.find_machine(record.agent.address)?, address);
        (record.agent.address, record.version) = (address, record.version + 1);
        Ok(())
    }

    pub(super) fn add_shards(&mut self, agent: usize) -> Result<()> {
        let (model, state) = (&mut self.model, &mut self.agents[agent].state);
        let (first, replica_count) = (model.shards.len() as u16, state.topology.replica_count());
        let shards = first..first + self.random.sample_between(1, 4) as u16;
        let active =
            model.machines.iter().filter(|machine| machine.record.status == MachineStatus::Active);
        let domains = BTreeSet::from_iter(active.map(|machine| machine.domain));
        let (mut growth, first_step) = match Growth::start(state, shards.end, true) {
            Err(_) if domains.len() < replica_count.into() => return Ok(()),
            result => result?,
        };
        let (mut next_step, mut serving_shards) = (Some(first_step), 0..0);
        while let Some(step) = next_step {
            match &step {
                GrowthStep::Prepare { hosts } => growth.addresses.extend(
                    hosts.iter().map(|(&id, &host)| (id, state.machines[host].agent.address)),
                ),
                GrowthStep::Commit { state: next, .. } | GrowthStep::Open { state: next } => {
                    state.merge(next);
                }
                GrowthStep::AwaitLeaders { shards } => serving_shards = shards.clone(),
                GrowthStep::Distribute => {}
            }
            next_step = growth.plan_next_step(step, state.clone());
        }
        ensure!(
            serving_shards == shards && state.topology.open_shard_count() == shards.end,
            "the shards {shards:?} are not opened after their elections"
        );
        for shard in shards.map(ShardId) {
            model
                .check_added_shard(shard, state)
                .with_context(|| format!("added shard {shard}"))?;
            model.shards.push(Shard::new(shard, replica_count));
            for (machine, record) in model.machines.iter_mut().zip(&state.machines) {
                machine
                    .record
                    .replicas
                    .extend(record.replicas.iter().filter(|id| id.shard == shard));
            }
        }
        Ok(())
    }
}
