//! The controller's copy of the cluster state, and its connections to the agents that it names.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flushline_protocol::{Era, ReplicaId, ShardId, Timestamp};
use flushline_transport::{ClusterDirectory, Identity, Rotation, Secrets, read_running_clock};

use super::Deployment;
use super::manifest::Manifest;
use crate::message::{
    ApplyState, BRIEF_TIMEOUT, CheckDiskSize, ClassifySecrets, Close, FinishRotation, GetState,
    GetStatus, IsRotating, MergeState, ReadStoredState, RestartAgent, StoreRotation,
};
use crate::{
    AgentError, ClusterState, MachineRecord, MachineStatus, Request, SecretsRole, state_files,
};

const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(60);
const REPLACEMENT_POLL_INTERVAL: Duration = Duration::from_millis(10);
const RECONNECT_INTERVAL: Duration = Duration::from_millis(50);

impl Deployment {
    /// Returns the state as of the last [`Self::refresh_state`].
    pub fn get_state(&self) -> Arc<ClusterState> {
        Arc::clone(&self.state.lock())
    }

    /// Merges the states of the agents that answer, and caches the result in the cluster directory.
    pub fn refresh_state(&self) -> Result<Arc<ClusterState>, AgentError> {
        self.merge_agent_states().map(|_| self.get_state())
    }

    /// Like [`Self::refresh_state`], and opens new connections to the agents that did not answer,
    /// since they may have restarted.
    pub fn refresh_state_and_reconnect(&self) -> Result<Arc<ClusterState>, AgentError> {
        let failed_agents = self.merge_agent_states()?;
        let state = self.get_state();
        failed_agents.into_iter().try_for_each(|agent| self.connect_agent(&state, agent))?;
        Ok(state)
    }

    /// Returns the agents that did not answer.
    pub(super) fn merge_agent_states(&self) -> Result<Vec<usize>, AgentError> {
        let request = GetState { known_digest: self.get_state().compute_digest() };
        let replies = self.call_briefly(request);
        replies.values().flatten().flatten().try_for_each(|state| self.merge_state(state))?;
        if replies.values().any(Result::is_ok) {
            self.cache_state();
        } else if replies.values().any(|reply| *reply == Err(AgentError::NotRunning)) {
            // These machines may have been removed, and know of those that run the cluster now.
            let agents = self.list_agents();
            self.merge_stored_states()?;
            if self.list_agents() != agents {
                return self.merge_agent_states();
            }
        }
        Ok(replies
            .into_iter()
            .filter(|(_, reply)| reply.is_err())
            .map(|(agent, _)| agent)
            .collect())
    }

    pub(super) fn cache_state(&self) {
        // The directory of a monitor may be read-only, and one of release 0.1.0 awaits its upgrade.
        let state = self.get_state();
        if self.config().cluster_id.is_some()
            && let Err(error) = state_files::store_state(&state, &self.directory)
                .and_then(|()| Manifest::update_machines(&self.directory, &state))
        {
            tracing::debug!(%error, "cannot cache the cluster state");
        }
    }

    /// Merges the states that the agents have stored, so it also works while the cluster is down.
    pub(super) fn merge_stored_states(&self) -> Result<(), AgentError> {
        let state = self.get_state();
        let replies = self.call_briefly(ReadStoredState {}).into_iter();
        replies
            .filter_map(|(machine, reply)| Some((machine, reply.ok()??)))
            .filter(|(machine, stored)| !state.is_stored_before_addition(stored, *machine))
            .try_for_each(|(_, stored)| self.merge_state(&stored))
    }

    /// Makes the members that this handle knows prevail over those of the history that each era abandons.
    /// It first merges no state, because a machine with that history may just have returned.
    pub fn publish_eras(
        &self,
        eras: impl IntoIterator<Item = (ShardId, Era)>,
    ) -> Result<(), AgentError> {
        let mut state = (*self.get_state()).clone();
        eras.into_iter().for_each(|(shard, era)| state.confirm_era(shard, era));
        if state != *self.get_state() {
            self.merge_state(&state)?;
            self.call_briefly(MergeState { state });
            self.cache_state();
        }
        Ok(())
    }

    /// Like [`Self::commit_change`], but it needs no agent and is not ordered with other commands. It is
    /// stored here, and the agents that miss it learn it from the others or from the next `cluster up`.
    pub fn change_state<T>(
        &self,
        change: impl FnOnce(&mut ClusterState) -> Result<T, AgentError>,
    ) -> Result<T, AgentError> {
        let (state, output) =
            state_files::store_change(&*self.refresh_state()?, &self.directory, change)?;
        self.merge_state(&state)?;
        self.call_briefly(MergeState { state });
        Ok(output)
    }

    /// Makes the agents of a campaign replace `replaced` on its machine. Returns once the successor runs.
    pub fn start_replacement(&self, replaced: ReplicaId) -> Result<(), AgentError> {
        let (agent, deadline) =
            (self.find_agent(replaced)?, read_running_clock() + REPLACEMENT_TIMEOUT);
        let newest_member = self.change_state(|state| {
            state.request_in_place_rebuild(replaced);
            Ok(state.topology.list_members(replaced.shard).last())
        })?;
        while read_running_clock() < deadline {
            let mut servers = self.call_agent(agent, GetStatus {})?.servers;
            servers
                .retain(|server| server.replica.shard == replaced.shard && server.start_count > 0);
            // The indexes of witnesses are above those of all replicas.
            let state = self.refresh_state()?;
            let members = state.topology.list_members(replaced.shard);
            let mut successors = members.filter(|&member| Some(member) > newest_member);
            if successors.any(|member| servers.iter().any(|server| server.replica == member)) {
                return Ok(());
            }
            std::thread::sleep(REPLACEMENT_POLL_INTERVAL);
        }
        Err(AgentError::Failed(format!(
            "{replaced} has no successor after {REPLACEMENT_TIMEOUT:?}"
        )))
    }

    /// Fails unless every server machine can create a disk file of `capacity_bytes`.
    pub fn check_disk_size(&self, capacity_bytes: u64) -> Result<(), AgentError> {
        self.call_server_machines(CheckDiskSize { capacity_bytes })
    }

    /// Ends the deployment on `agent`, if it answers. It first deletes the disks of removed members.
    pub fn close_agent(&self, agent: usize) {
        let request = ApplyState { state: (*self.get_state()).clone() };
        self.start_call(agent, request).wait_until(read_running_clock() + BRIEF_TIMEOUT);
        self.start_call(agent, Close {}).wait_until(read_running_clock() + BRIEF_TIMEOUT);
    }

    /// Returns once `agent` runs the executable that is installed on its machine. The result is the
    /// path of that executable, if the agent ran it before too.
    pub fn restart_agent(
        &self,
        agent: usize,
        timeout: Duration,
    ) -> Result<Option<String>, AgentError> {
        let previous = self.call_agent(agent, GetStatus {})?.start_time;
        let unchanged_path = self.call_agent(agent, RestartAgent {})?;
        self.wait_for_agent(agent, Some(previous), timeout).map(|()| unchanged_path)
    }

    /// Reconnects until `agent` answers with a start time other than `previous_start_time`.
    pub fn wait_for_agent(
        &self,
        agent: usize,
        previous_start_time: Option<Timestamp>,
        timeout: Duration,
    ) -> Result<(), AgentError> {
        let deadline = read_running_clock() + timeout;
        loop {
            match self.call_agent(agent, GetStatus {}) {
                Ok(status) if Some(status.start_time) != previous_start_time => return Ok(()),
                _ if read_running_clock() < deadline => {}
                result => {
                    return result.and(Err(AgentError::Failed("the agent did not restart".into())));
                }
            }
            std::thread::sleep(RECONNECT_INTERVAL);
            self.connect_agent(&self.get_state(), agent)?;
        }
    }

    /// Whether an agent that answers has a rotation under way.
    pub fn is_rotating(&self) -> bool {
        self.call_briefly(IsRotating {}).values().any(|reply| *reply == Ok(true))
    }

    /// Returns what `secrets` are to each agent that has the cluster's secrets.
    pub fn classify_secrets(&self, secrets: &Secrets) -> Result<Vec<SecretsRole>, AgentError> {
        let request = ClassifySecrets { secrets: secrets.clone() };
        self.call_many(self.list_secret_holders().into_iter().map(|agent| (agent, request.clone())))
    }

    /// Calls one agent at a time, so that of two concurrent rotations one reaches no agent.
    pub fn distribute_rotation(&self, rotation: &Rotation) -> Result<(), AgentError> {
        let request = StoreRotation { rotation: Box::new(rotation.clone()) };
        let mut agents = self.list_secret_holders().into_iter();
        agents.try_for_each(|agent| self.call_agent(agent, request.clone()))
    }

    pub fn distribute_final_secrets(&self, secrets: &Secrets) -> Result<(), AgentError> {
        let request = FinishRotation { secrets: secrets.clone() };
        let agents = self.list_secret_holders().into_iter();
        self.call_many(agents.map(|agent| (agent, request.clone()))).map(drop)
    }

    /// Includes the load machines that have no secrets of their own.
    pub(super) fn list_secret_holders(&self) -> Vec<usize> {
        let (mut agents, state) = (self.list_agents(), self.get_state());
        agents.retain(|&agent| state.machines[agent].agent.secrets.is_none());
        agents
    }

    pub(super) fn call_server_machines(&self, request: impl Request) -> Result<(), AgentError> {
        let state = self.get_state();
        self.call_many(state.list_server_machines().map(|agent| (agent, request.clone()))).map(drop)
    }

    pub(super) fn merge_state(&self, other: &ClusterState) -> Result<(), AgentError> {
        let mut state = self.state.lock();
        let describe_link = |machine: &MachineRecord| {
            (machine.id, machine.agent.address, machine.status == MachineStatus::Removed)
        };
        let previous = Vec::from_iter(state.machines.iter().map(describe_link));
        Arc::make_mut(&mut state).merge(other);
        // A removed machine keeps its connection, through which `close_agent` reaches it.
        let needs_connection = |&agent: &usize| {
            let (id, address, is_removed) = describe_link(&state.machines[agent]);
            previous.get(agent).is_none_or(|&(previous_id, previous_address, was_removed)| {
                (id, address) != (previous_id, previous_address) || was_removed && !is_removed
            })
        };
        let agents = 0..state.machines.len();
        agents.filter(needs_connection).try_for_each(|agent| self.connect_agent(&state, agent))
    }

    pub(super) fn connect_agent(
        &self,
        state: &ClusterState,
        agent: usize,
    ) -> Result<(), AgentError> {
        let entry = &state.machines[agent].agent;
        let connector = match &entry.secrets {
            _ if !self.is_contacted(state, agent) => None,
            Some(path) => Some(ClusterDirectory::new(path).load_connector(Identity::Admin)?),
            None => Some(self.connector.clone()),
        };
        self.links.connect_agent(agent, entry.address, connector);
        Ok(())
    }

    /// Lists the agents that a broadcast goes to.
    pub(super) fn list_agents(&self) -> Vec<usize> {
        let state = self.get_state();
        (0..state.machines.len()).filter(|&agent| self.is_contacted(&state, agent)).collect()
    }

    fn is_contacted(&self, state: &ClusterState, agent: usize) -> bool {
        let machine = &state.machines[agent];
        machine.status != MachineStatus::Removed
            && !self.absent_agents.contains_key(&agent)
            && (machine.agent.secrets.is_none() || self.identity == Identity::Admin)
    }

    pub(super) fn call_briefly<R: Request>(
        &self,
        request: R,
    ) -> BTreeMap<usize, Result<R::Reply, AgentError>> {
        let deadline = read_running_clock() + BRIEF_TIMEOUT;
        let replies = self.list_agents().into_iter().zip(self.broadcast_request(request));
        let build_error = |agent: usize| {
            let address = self.get_state().machines[agent].agent.address;
            Err(AgentError::Unreachable {
                address,
                reason: format!("no reply within {BRIEF_TIMEOUT:?}"),
            })
        };
        replies
            .map(|(agent, reply)| {
                (agent, reply.wait_until(deadline).unwrap_or_else(|| build_error(agent)))
            })
            .collect()
    }
}
