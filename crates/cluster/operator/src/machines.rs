//! Adds, drains, moves and removes machines.
//!
//! Each procedure changes the cluster state and then waits. The agents do the work, so it continues
//! if the command ends.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use flushline_agent::{AgentEntry, AgentError, ClusterState, MachineStatus, RebuildBlocker};

use crate::Operator;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

impl Operator<'_> {
    /// If the agent is already a machine of the cluster, ends its draining.
    pub fn add_machine(&self, entry: AgentEntry) -> Result<(), AgentError> {
        let state = self.get_inventory_state()?;
        let Ok(machine) = state.find_machine(entry.address) else {
            return self.deployment.add_agent(entry);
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
        self.set_machine_status(machine, MachineStatus::Active)
    }

    /// Returns once every replica of the machine has been rebuilt elsewhere.
    pub fn drain_machine(&self, address: SocketAddr) -> Result<(), AgentError> {
        let machine = self.get_inventory_state()?.find_machine(address)?;
        self.set_machine_status(machine, MachineStatus::Draining)?;
        let start = Instant::now();
        loop {
            let remaining_count =
                self.deployment.refresh_state()?.list_hosted_replicas(machine).count();
            if remaining_count == 0 {
                return Ok(());
            }
            if start.elapsed() >= self.timeout {
                return Err(AgentError::Failed(format!(
                    "{address} still has {remaining_count} replicas after {:?}. The draining \
                     continues; `cluster status` shows it, and `cluster add-machine` ends it",
                    self.timeout
                )));
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Drains the machine first. It need not be reachable, and its disk files stay on it.
    pub fn remove_machine(&self, address: SocketAddr) -> Result<(), AgentError> {
        self.drain_machine(address)?;
        let machine = self.deployment.get_state().find_machine(address)?;
        // The machine may be the only one that knows of its last removal.
        self.deployment.change_state(|_| Ok(()))?;
        self.deployment.close_agent(machine);
        self.set_machine_status(machine, MachineStatus::Removed)
    }

    /// The machine's servers keep their ports and move to the IP address of `new_address`.
    pub fn change_address(
        &self,
        address: SocketAddr,
        new_address: SocketAddr,
    ) -> Result<(), AgentError> {
        let machine = self.get_inventory_state()?.find_machine(address)?;
        self.deployment.change_state(|state| {
            if state.find_machine(new_address).is_ok() {
                let message = format!("the cluster already has an agent at {new_address}");
                return Err(AgentError::InvalidRequest(message));
            }
            for replica in Vec::from_iter(state.list_hosted_replicas(machine)) {
                if let Some(previous) = state.topology.get_address(replica) {
                    state
                        .topology
                        .map
                        .set_address(replica, (new_address.ip(), previous.port()).into());
                }
            }
            state.machines[machine].agent.address = new_address;
            state.machines[machine].version += 1;
            Ok(())
        })
    }

    fn set_machine_status(&self, machine: usize, status: MachineStatus) -> Result<(), AgentError> {
        self.deployment.change_state(|state| {
            state.machines[machine].status = status;
            state.machines[machine].version += 1;
            if status == MachineStatus::Draining {
                check_domain_count(state, machine)
            } else {
                Ok(())
            }
        })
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
