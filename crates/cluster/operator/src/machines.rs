//! Adds, drains, moves and removes machines.
//!
//! Each procedure changes the cluster state and then waits. The agents do the work, so it continues
//! if the command ends.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use flushline_agent::{
    AgentEntry, AgentError, ClusterState, MachineRecord, MachineStatus, RebuildBlocker,
};
use flushline_protocol::ReplicaId;
use flushline_transport::read_running_clock;

use crate::status::fetch_statuses;
use crate::{MachineName, Operator};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

impl Operator<'_> {
    /// If the agent is already a machine of the cluster, ends its draining.
    pub fn add_machine(&self, entry: AgentEntry) -> Result<(), AgentError> {
        let state = self.get_inventory_state()?;
        let machines = Vec::from_iter((0..state.machines.len()).filter(|&index| {
            let machine = &state.machines[index];
            machine.agent.address == entry.address && machine.status != MachineStatus::Removed
        }));
        let machine = match machines[..] {
            [] => return self.add_new_machine(&state, entry),
            [machine] => machine,
            _ => self.select_machine(&MachineName::Agent(entry.clone()))?,
        };
        let known = &state.machines[machine].agent;
        if entry.domain.is_some() && entry.domain != known.domain
            || entry.first_server_port.is_some()
                && entry.first_server_port != known.first_server_port
        {
            let message =
                format!("{} is a machine with other settings; remove it first", known.address);
            return Err(AgentError::InvalidRequest(message));
        }
        self.activate_machine(machine)
    }

    fn add_new_machine(&self, state: &ClusterState, entry: AgentEntry) -> Result<(), AgentError> {
        if self.deployment.is_rotating() {
            let message = "a rotation is under way; run `cluster rotate-secrets --finish` first";
            return Err(AgentError::InvalidRequest(message.into()));
        }
        state.check_new_address(None, entry.address).map_err(AgentError::InvalidRequest)?;
        self.set_machine_status(self.deployment.add_agent(entry)?, MachineStatus::Active)
    }

    /// Ends the draining of `machine`.
    pub fn activate_machine(&self, machine: usize) -> Result<(), AgentError> {
        let state = self.require_current_machine(machine)?;
        // An interrupted addition or removal leaves a machine whose agent does not run the cluster.
        if state.list_hosted_replicas(machine).next().is_none() {
            self.deployment.start_empty_machine(machine)?;
        }
        self.set_machine_status(machine, MachineStatus::Active)
    }

    /// Returns once every replica of the machine has been rebuilt elsewhere, and its witnesses have left.
    pub fn drain_machine(&self, machine: usize) -> Result<(), AgentError> {
        self.require_current_machine(machine)?;
        self.set_machine_status(machine, MachineStatus::Draining)?;
        self.wait_for_drain(machine)
    }

    fn require_current_machine(&self, machine: usize) -> Result<Arc<ClusterState>, AgentError> {
        let state = self.deployment.get_state();
        let MachineRecord { status, agent, .. } = &state.machines[machine];
        if *status == MachineStatus::Removed {
            let message =
                format!("the machine at {} is removed; see `cluster machines`", agent.address);
            return Err(AgentError::InvalidRequest(message));
        }
        Ok(state)
    }

    fn wait_for_drain(&self, machine: usize) -> Result<(), AgentError> {
        self.wait_for_moves(|state| {
            self.start_unused_shards(state, machine)?;
            Ok(state.list_hosted_members(machine).count())
        })
    }

    /// Moves the members of unopened shards from removed machines. Their placement may be from
    /// machines that a forced decision has abandoned, or from an earlier release.
    pub fn drain_removed_machines(&self) -> Result<(), AgentError> {
        let state = self.deployment.get_state();
        let is_unopened = |replica: ReplicaId| replica.shard.0 >= state.topology.open_shard_count();
        let mut machines = (0..state.machines.len()).filter(|&machine| {
            state.machines[machine].status == MachineStatus::Removed
                && state.list_hosted_replicas(machine).any(is_unopened)
        });
        machines.try_for_each(|machine| self.wait_for_drain(machine))
    }

    /// A new shard waits for all its members, so it could never replace one on the lost `machine`.
    fn start_unused_shards(&self, state: &ClusterState, machine: usize) -> Result<(), AgentError> {
        let is_unopened =
            |replica: &ReplicaId| replica.shard.0 >= state.topology.open_shard_count();
        for leaving in state.list_hosted_replicas(machine).filter(is_unopened) {
            if state.topology.replica_count() > 1 {
                self.resume_unused_shard(leaving)?;
            } else if fetch_statuses(self.deployment, std::iter::once(leaving))?.is_empty() {
                self.deployment.move_unopened_shard(leaving, machine)?;
            }
        }
        Ok(())
    }

    /// Moves replicas until none could go to a machine that has at least two fewer. Returns the
    /// number of moves.
    pub fn rebalance_replicas(&self) -> Result<usize, AgentError> {
        // An interrupted call may have stored moves that it has not sent.
        self.deployment.publish_state()?;
        let mut move_count = 0;
        loop {
            self.wait_for_moves(|state| {
                Ok(state.topology.list_replicas().filter(|&(id, _)| state.is_leaving(id)).count())
            })?;
            let mut statuses = self.deployment.get_each_status();
            statuses.retain(|_, status| status.is_ok());
            let reachable = statuses.into_keys().collect();
            match self.deployment.commit_change(|state| Ok(request_moves(state, &reachable)))? {
                0 => return Ok(move_count),
                count => move_count += count,
            }
        }
    }

    /// The timeout starts again whenever the number of remaining replicas falls.
    fn wait_for_moves(
        &self,
        count_remaining: impl Fn(&ClusterState) -> Result<usize, AgentError>,
    ) -> Result<(), AgentError> {
        let (mut min_count, mut progress_time) = (usize::MAX, read_running_clock());
        loop {
            match count_remaining(&*self.deployment.refresh_state_and_reconnect()?)? {
                0 => return Ok(()),
                count if count < min_count => {
                    (min_count, progress_time) = (count, read_running_clock())
                }
                count if read_running_clock() - progress_time >= self.timeout => {
                    return Err(AgentError::Failed(format!(
                        "{count} replicas have not moved after {:?}. The agents continue; see \
                         `cluster status`, and repeat this command to wait again",
                        self.timeout
                    )));
                }
                _ => {}
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Drains the machine first. It need not be reachable, and may be removed already.
    pub fn remove_machine(&self, machine: usize) -> Result<(), AgentError> {
        if self.deployment.get_state().machines[machine].status == MachineStatus::Removed {
            // An earlier release may have left the removal on a minority, or members on the machine.
            self.deployment.commit_change(|_| Ok(()))?;
            return self.wait_for_drain(machine);
        }
        self.drain_machine(machine)?;
        // The machine may be the only one that knows of its last removal.
        self.deployment.publish_state()?;
        self.deployment.close_agent(machine);
        self.set_machine_status(machine, MachineStatus::Removed)
    }

    /// The machine's servers keep their ports and move to the IP address of `target`. If the cluster
    /// has another machine at that address, the two exchange their addresses.
    pub fn change_address(
        &self,
        address: SocketAddr,
        target: AgentEntry,
    ) -> Result<(), AgentError> {
        let (state, new_address) = (self.get_inventory_state()?, target.address);
        let (found, holder) =
            (self.deployment.identify_agent(new_address)?, state.find_machine(new_address).ok());
        let is_repeated = found.is_some() && found == holder;
        // After an exchange, `address` belongs to the other machine, which has then moved too.
        let is_repeated = is_repeated
            && state.find_machine(address).ok().is_none_or(|other| {
                found == Some(other)
                    || self.deployment.has_machine_moved(other)
                        && self.deployment.identify_agent(address) == Ok(Some(other))
            });
        let machine = state.find_machine(if is_repeated { new_address } else { address })?;
        if found.or(holder).is_some_and(|other| other != machine) {
            let message = format!(
                "the agent at {new_address} is another machine of the cluster; see `cluster machines`"
            );
            return Err(AgentError::InvalidRequest(message));
        }
        if found.is_none() && self.deployment.identify_agent(address) == Ok(Some(machine)) {
            let message = format!("another agent still runs at {address}; stop it or drain it");
            return Err(AgentError::InvalidRequest(message));
        }
        if found.is_none() && !self.deployment.is_rotating() {
            self.deployment.check_new_agent(new_address, machine)?;
        }
        if new_address.ip().is_loopback() {
            state
                .check_new_address(Some(machine), new_address)
                .map_err(AgentError::InvalidRequest)?;
        }
        self.deployment.change_state(|state| {
            if let Some(other) = holder.filter(|&other| other != machine) {
                state.move_machine(other, address);
            }
            state.machines[machine].agent.host_name = target.host_name;
            state.move_machine(machine, new_address);
            Ok(())
        })
    }

    fn set_machine_status(&self, machine: usize, status: MachineStatus) -> Result<(), AgentError> {
        let change = |state: &mut ClusterState| {
            let MachineRecord { status: previous, ref agent, .. } = state.machines[machine];
            let is_overtaken = match status {
                MachineStatus::Removed => {
                    previous == MachineStatus::Active
                        || state.list_hosted_replicas(machine).next().is_some()
                }
                _ => previous == MachineStatus::Removed,
            };
            if is_overtaken {
                let message = format!("another command has changed {} meanwhile", agent.address);
                return Err(AgentError::Failed(message));
            }
            state.set_machine_status(machine, status);
            if (previous, status) == (MachineStatus::Active, MachineStatus::Draining) {
                check_domain_count(state, machine)
            } else {
                Ok(())
            }
        };
        match status {
            MachineStatus::Draining => self.deployment.commit_departure(machine, change),
            _ => self.deployment.commit_change(change),
        }
    }

    pub(crate) fn get_inventory_state(&self) -> Result<Arc<ClusterState>, AgentError> {
        if self.deployment.has_private_agent() {
            let message =
                "this cluster was created without an inventory, so it stays on one machine";
            return Err(AgentError::InvalidRequest(message.into()));
        }
        Ok(self.deployment.get_state())
    }
}

fn check_domain_count(state: &ClusterState, drained: usize) -> Result<(), AgentError> {
    let machines = state.list_server_machines().map(|machine| &state.machines[machine]);
    let active = machines.filter(|machine| machine.status == MachineStatus::Active);
    let domains = BTreeSet::from_iter(active.map(|machine| machine.agent.get_domain()));
    if domains.len() < state.topology.replica_count().into() {
        let address = state.machines[drained].agent.address;
        let message = format!("cannot drain {address}: {}", RebuildBlocker::NoFailureDomain);
        return Err(AgentError::InvalidRequest(message));
    }
    Ok(())
}

/// Requests at most one move per shard, because each changes the domains that the shard may use.
fn request_moves(state: &mut ClusterState, reachable: &BTreeSet<usize>) -> usize {
    let machines = 0..state.machines.len();
    let mut counts =
        Vec::from_iter(machines.map(|machine| state.list_hosted_replicas(machine).count()));
    let mut move_count = 0;
    for shard in state.topology.config().list_shards() {
        let moves = state.topology.list_members(shard).filter_map(|replica| {
            let source = state.find_host(replica)?;
            let targets =
                state.list_eligible_machines(replica).filter(|machine| reachable.contains(machine));
            let target = targets.min_by_key(|&target| counts[target])?;
            Some((counts[source].checked_sub(counts[target] + 2)?, replica, source, target))
        });
        if let Some((_, replica, source, target)) = moves.max() {
            state.machines[target].requested_replicas.insert(replica);
            counts[source] -= 1;
            counts[target] += 1;
            move_count += 1;
        }
    }
    move_count
}
