//! Finds the machines whose addresses have changed.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use flushline_transport::BlockingConnection;

use super::Deployment;
use crate::inventory::resolve_new_address;
use crate::message::{CheckOpen, ClassifyStoredSecrets, GetState, IdentifyMachine, IsRotating};
use crate::service::build_stale_rotation_error;
use crate::{AgentError, Request, SecretsRole};

impl Deployment {
    /// Returns which machine the agent at `address` is, or `None` if it has only the cluster's secrets.
    pub fn identify_agent(&self, address: SocketAddr) -> Result<Option<usize>, AgentError> {
        self.call_address(address, IdentifyMachine { state: (*self.get_state()).clone() })
    }

    /// Fails if the agent at `address` runs another cluster or has a rotation under way.
    pub fn check_new_agent(
        &self,
        address: SocketAddr,
        machine_index: usize,
    ) -> Result<(), AgentError> {
        let mut state = (*self.get_state()).clone();
        state.move_machine(machine_index, address);
        self.call_address(address, CheckOpen { machine_index, state })
    }

    /// Returns an error for each agent whose rotation is not the cluster's. Such an agent left before
    /// the end of that rotation, and would accept the revoked secrets.
    pub(super) fn find_stale_rotations(&self) -> BTreeMap<usize, AgentError> {
        let agents = self.list_secret_holders();
        let replies = self.start_calls(agents.iter().map(|&agent| (agent, IsRotating {})));
        let rotating = agents
            .iter()
            .zip(replies)
            .filter_map(|(&agent, reply)| (reply.wait() == Ok(true)).then_some(agent));
        let (rotating, state) = (Vec::from_iter(rotating), self.get_state());
        let is_member = |&agent: &usize| {
            self.call_agent(agent, IdentifyMachine { state: (*state).clone() }) == Ok(Some(agent))
        };
        // The rotation of an inventory's agent cannot be that of a cluster which has never started.
        let is_new_cluster =
            !self.has_private_agent() && matches!(Self::load_config(&self.directory), Ok(None));
        let stale_agents = if rotating.is_empty() || rotating == agents && !is_new_cluster {
            Vec::new()
        } else if rotating.iter().any(is_member) {
            self.list_agents_behind_rotation(&agents)
        } else {
            rotating
        };
        let build_error =
            |agent: usize| build_stale_rotation_error(state.machines[agent].agent.address);
        stale_agents.into_iter().map(|agent| (agent, build_error(agent))).collect()
    }

    /// Lists the idle `agents` that have not finished a rotation which most of the others have. They may
    /// have got the disks of a member since.
    fn list_agents_behind_rotation(&self, agents: &[usize]) -> Vec<usize> {
        let Ok(secrets) = self.directory.load_secrets() else { return Vec::new() };
        let request = ClassifyStoredSecrets { secrets };
        let calls = self.start_calls(agents.iter().map(|&agent| (agent, request.clone())));
        let replies =
            agents.iter().zip(calls).filter_map(|(&agent, call)| Some((agent, call.wait().ok()?)));
        let (finished, others): (Vec<_>, Vec<_>) =
            replies.partition(|(_, (role, _))| *role == SecretsRole::Sole);
        let is_behind = |(role, is_running): (SecretsRole, bool)| {
            matches!(role, SecretsRole::Accepted | SecretsRole::Active)
                && !is_running
                && finished.len() >= others.len()
        };
        others.iter().filter(|(_, reply)| is_behind(*reply)).map(|(agent, _)| *agent).collect()
    }

    fn call_address<R: Request>(
        &self,
        address: SocketAddr,
        request: R,
    ) -> Result<R::Reply, AgentError> {
        let mut connection =
            BlockingConnection::new(address, &self.connector).map_err(AgentError::from_failure)?;
        self.manifest
            .id
            .call_agent(&mut connection, None, request)
            .map_err(AgentError::from_failure)
    }

    /// Refreshes the state. If no agent answers at its known address, it asks at the current addresses of
    /// the host names. Only the agents' states move a machine, so the monitor token suffices.
    pub(super) fn find_running_agents(&self) -> Result<(), AgentError> {
        if self.merge_agent_states()?.len() < self.list_agents().len() {
            return Ok(());
        }
        let (mut resolved, mut moved_agents) = ((*self.get_state()).clone(), Vec::new());
        for agent in self.list_agents() {
            if let Some(address) = resolve_new_address(&resolved.machines[agent].agent) {
                resolved.machines[agent].agent.address = address;
                self.connect_agent(&resolved, agent)?;
                moved_agents.push(agent);
            }
        }
        if moved_agents.is_empty() {
            return Ok(());
        }
        let replies =
            self.call_briefly(GetState { known_digest: self.get_state().compute_digest() });
        moved_agents
            .into_iter()
            .try_for_each(|agent| self.connect_agent(&self.get_state(), agent))?;
        replies.values().flatten().flatten().try_for_each(|state| self.merge_state(state))?;
        self.refresh_state().map(drop)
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
