//! Adds, drains, moves and removes machines.
//!
//! Each procedure changes the cluster state and then waits. The agents do the work, so it continues
//! if the command ends.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use flushline_agent::{
    AgentEntry, AgentError, ClusterState, Deployment, MachineRecord, MachineStatus, RebuildBlocker,
    resolve_agent,
};
use flushline_protocol::ReplicaId;
use flushline_transport::read_running_clock;

use crate::Operator;
use crate::status::fetch_statuses;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

impl Operator<'_> {
    /// If the agent is already a machine of the cluster, ends its draining.
    pub fn add_machine(&self, entry: AgentEntry) -> Result<(), AgentError> {
        let state = self.get_inventory_state()?;
        let Ok(machine) = state.find_machine(entry.address) else {
            if self.deployment.is_rotating() {
                let message =
                    "a rotation is under way; run `cluster rotate-secrets --finish` first";
                return Err(AgentError::InvalidRequest(message.into()));
            }
            state.check_new_address(None, entry.address).map_err(AgentError::InvalidRequest)?;
            return self.deployment.add_agent(entry);
        };
        let is_shared = list_machines_at(&state, entry.address).len() > 1;
        let machine = match is_shared || entry.host_name.is_some() {
            true => self.select_machine(&entry)?,
            false => machine,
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
        // An interrupted addition or removal leaves a machine whose agent does not run the cluster.
        if state.list_hosted_replicas(machine).next().is_none() {
            self.deployment.start_empty_machine(machine)?;
        }
        self.set_machine_status(machine, MachineStatus::Active)
    }

    /// Returns once every replica of the machine has been rebuilt elsewhere.
    pub fn drain_machine(&self, agent: &AgentEntry) -> Result<(), AgentError> {
        self.move_replicas_from(self.select_machine(agent)?)
    }

    fn move_replicas_from(&self, machine: usize) -> Result<(), AgentError> {
        self.set_machine_status(machine, MachineStatus::Draining)?;
        self.wait_for_drain(machine)
    }

    fn wait_for_drain(&self, machine: usize) -> Result<(), AgentError> {
        self.wait_for_moves(|state| {
            self.start_unused_shards(state, machine)?;
            Ok(state.list_hosted_replicas(machine).count())
        })
    }

    /// Moves the members of unopened shards from removed machines. The first machine may have committed
    /// their placement while it was cut off from the majority that made the removal.
    pub fn vacate_removed_machines(&self) -> Result<(), AgentError> {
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

    /// A machine may have taken over the address of a lost one. Its host name then names the former,
    /// and the bare address the latter.
    fn select_machine(&self, agent: &AgentEntry) -> Result<usize, AgentError> {
        let state = self.get_inventory_state()?;
        let mut machines = list_machines_at(&state, agent.address);
        if machines.len() < 2 {
            let machine = state.find_machine(agent.address)?;
            return check_unambiguous_selection(self.deployment, &state, machine, agent)
                .map(|()| machine);
        }
        if agent.host_name.is_some() {
            machines.retain(|&index| state.machines[index].agent.host_name == agent.host_name);
        } else {
            let holder = self.deployment.identify_agent(agent.address)?;
            machines.retain(|&index| Some(index) != holder);
        }
        match machines[..] {
            [machine] => Ok(machine),
            _ => Err(AgentError::InvalidRequest(format!(
                "several machines have the address {}; name one by its host name",
                agent.address
            ))),
        }
    }

    /// Gives `agent` the address of the machine that the cluster knows by its host name, unless the name
    /// may mean another one. The IP address of an unresolved name is unspecified.
    pub fn locate_machine(&self, agent: AgentEntry) -> Result<AgentEntry, AgentError> {
        apply_stored_address(&*self.get_inventory_state()?, agent)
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
    pub fn remove_machine(&self, agent: &AgentEntry) -> Result<(), AgentError> {
        let (state, address) = (self.get_inventory_state()?, agent.address);
        let is_known = state.machines.iter().any(|machine| machine.agent.address == address);
        if is_known && state.find_machine(address).is_err() {
            if Deployment::abort_additions(&mut (*state).clone(), address) {
                self.deployment
                    .commit_change(|state| Ok(Deployment::abort_additions(state, address)))?;
                // The lock's majority may have had the confirmation.
                return self.remove_machine(agent);
            }
            self.deployment.publish_state()?;
            // An abandoned `add-shards` can leave members on a removed machine.
            let mut machines = 0..state.machines.len();
            return machines.try_for_each(|machine| {
                match state.machines[machine].agent.address == address {
                    true => self.wait_for_drain(machine),
                    false => Ok(()),
                }
            });
        }
        let machine = self.select_machine(agent)?;
        self.move_replicas_from(machine)?;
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
                    || self.deployment.has_machine_changed(other)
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
            Deployment::abort_additions(state, new_address);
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
            state.machines[machine].status = status;
            state.machines[machine].version += 1;
            if status == MachineStatus::Draining {
                check_domain_count(state, machine)
            } else {
                Ok(())
            }
        };
        match (self.deployment.get_state().machines[machine].status, status) {
            (_, MachineStatus::Draining) => self.deployment.commit_departure(machine, change),
            (MachineStatus::Draining, MachineStatus::Active) => {
                self.deployment.commit_return(machine, change)
            }
            // A removal is final, so it must not rest on the outdated state of a minority.
            _ => self.deployment.commit_change(change),
        }
    }

    fn get_inventory_state(&self) -> Result<Arc<ClusterState>, AgentError> {
        if self.deployment.has_private_agent() {
            let message =
                "this cluster was created without an inventory, so it stays on one machine";
            return Err(AgentError::InvalidRequest(message.into()));
        }
        Ok(self.deployment.get_state())
    }
}

/// Omits the removed machines.
fn list_machines_at(state: &ClusterState, address: SocketAddr) -> Vec<usize> {
    Vec::from_iter((0..state.machines.len()).filter(|&index| {
        let machine = &state.machines[index];
        machine.agent.address == address && machine.status != MachineStatus::Removed
    }))
}

fn has_same_name(first: &AgentEntry, second: &AgentEntry) -> bool {
    first.host_name.is_some()
        && first.host_name == second.host_name
        && first.address.port() == second.address.port()
}

/// Removed machines count too, so that the repetition of a removal selects no second machine.
fn apply_stored_address(state: &ClusterState, agent: AgentEntry) -> Result<AgentEntry, AgentError> {
    let Some(name) = &agent.host_name else { return Ok(agent) };
    let is_resolved = state.machines.iter().any(|machine| {
        machine.agent.address == agent.address
            && machine.agent.host_name.as_ref().is_none_or(|other| other == name)
    });
    let named = state.machines.iter().filter(|machine| has_same_name(&machine.agent, &agent));
    match Vec::from_iter(named)[..] {
        [machine] if !is_resolved && machine.status != MachineStatus::Removed => {
            Ok(AgentEntry { address: machine.agent.address, ..agent })
        }
        _ if agent.address.ip().is_unspecified() => Err(AgentError::InvalidRequest(format!(
            "expected a resolvable HOST:PORT, or the host name of exactly one machine, not {name}:{}",
            agent.address.port()
        ))),
        _ => Ok(agent),
    }
}

/// Whether the host name of `known`, as an argument, now leads to its address.
fn is_selected_by_name(state: &ClusterState, known: &AgentEntry, name: &str) -> bool {
    let port = known.address.port();
    let address = resolve_agent(&format!("{name}:{port}"))
        .map_or(([0; 4], port).into(), |agent| agent.address);
    apply_stored_address(state, AgentEntry { address, ..known.clone() })
        .is_ok_and(|agent| agent.address == known.address)
}

/// Fails if `agent` may name another machine than `selected`, which has its address now. That is
/// the case when the removal of a lost machine is repeated after `selected` took over its address.
fn check_unambiguous_selection(
    deployment: &Deployment,
    state: &ClusterState,
    selected: usize,
    agent: &AgentEntry,
) -> Result<(), AgentError> {
    let host_name = &state.machines[selected].agent.host_name;
    let mut others = state.machines.iter().filter(|other| other.agent.host_name != *host_name);
    let is_ambiguous = others
        .any(|other| other.agent.address == agent.address || has_same_name(&other.agent, agent));
    let Some(name) = host_name.as_ref().filter(|_| is_ambiguous && agent.host_name != *host_name)
    else {
        return Ok(());
    };
    let advice = if agent.host_name.is_some()
        || is_selected_by_name(state, &state.machines[selected].agent, name)
    {
        format!("pass {name}:{}", agent.address.port())
    } else if deployment.identify_agent(agent.address) == Ok(Some(selected)) {
        "make its name resolve to that address and pass the name, or stop its agent".to_owned()
    } else {
        // Only the address can select a lost machine whose name leads to another one.
        return Ok(());
    };
    Err(AgentError::InvalidRequest(format!(
        "{} may name an earlier machine instead of {name}, so nothing was changed; to select {name}, {advice}",
        agent.address
    )))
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
