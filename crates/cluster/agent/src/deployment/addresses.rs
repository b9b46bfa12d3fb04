//! Finds the machines whose addresses have changed.

use std::net::SocketAddr;

use flushline_transport::BlockingConnection;

use super::Deployment;
use crate::AgentError;
use crate::inventory::resolve_new_address;
use crate::message::IdentifyMachine;

impl Deployment {
    /// Returns which machine the agent at `address` is, or `None` if it has only the cluster's secrets.
    pub fn identify_agent(&self, address: SocketAddr) -> Result<Option<usize>, AgentError> {
        let mut connection =
            BlockingConnection::new(address, &self.connector).map_err(AgentError::from_failure)?;
        let request = IdentifyMachine { state: (*self.get_state()).clone() };
        self.manifest
            .id
            .call_agent(&mut connection, None, request)
            .map_err(AgentError::from_failure)
    }

    /// Moves each machine to the current address of its host name, if the agents confirm the move.
    pub(super) fn resolve_host_names(&self) -> Result<(), AgentError> {
        let previous = self.get_state();
        let mut state = (*previous).clone();
        for machine in previous.list_server_machines() {
            let agent = &previous.machines[machine].agent;
            if let Some(address) = resolve_new_address(agent)
                && previous.check_new_address(Some(machine), address).is_ok()
                && self
                    .identify_agent(address)
                    .is_ok_and(|found| found.unwrap_or(machine) == machine)
                && self.identify_agent(agent.address) != Ok(Some(machine))
            {
                state.move_machine(machine, address);
            }
        }
        self.merge_state(&state)
    }
}
