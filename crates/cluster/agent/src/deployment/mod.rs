//! The controller's handle on a cluster. It routes each request to the agents that it concerns.

mod actions;
mod clocks;
mod download;
mod lifecycle;
mod links;
mod manifest;
mod servers;

use std::collections::BTreeMap;
use std::sync::mpsc::Receiver;
use std::time::Duration;

pub use actions::ActionOutcome;
use flushline_campaign::{Observation, Placement};
use flushline_history::RunDirectory;
use flushline_load_process::{LoadProcessConfig, LoadRequest, LoadStatus};
use flushline_protocol::{ReplicaId, ShardId};
use flushline_transport::{Connector, Topology};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;

use self::links::{AgentLinks, PendingReply};
use self::manifest::Manifest;
use crate::inventory::AgentRole;
use crate::message::{AgentRequest, WorkRequest};
use crate::process::ChildProcess;
use crate::{AgentError, AgentStatus, DeploymentConfig, RestartMode};

/// The number of agents that a controller can poll at its shortest intervals.
const AGENTS_PER_POLL_INTERVAL: usize = 200;

/// Every method blocks until the agents have answered, and may be called from any thread. Dropping
/// the handle that started a cluster ends the cluster, unless it was detached.
pub struct Deployment {
    directory: RunDirectory,
    manifest: Manifest,
    topology: Topology,
    links: AgentLinks,
    connector: Connector,
    private_agent: Option<ChildProcess>,
    is_detached: bool,
    /// By agent.
    clocks: Mutex<Vec<clocks::ClockEstimate>>,
    mirrors: Mutex<Vec<download::Mirrors>>,
}

impl Deployment {
    pub fn config(&self) -> &DeploymentConfig {
        &self.manifest.config
    }

    pub fn topology(&self) -> &Topology {
        &self.topology
    }

    /// Returns `None` if all replicas are on this machine.
    pub fn get_placement(&self) -> Option<Placement> {
        let (mut machines, mut domains) =
            (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        for (replica, &agent) in
            self.config().cluster.list_replicas().zip(&self.manifest.assignment)
        {
            machines.entry(agent).or_default().push(replica);
            domains.entry(self.manifest.agents[agent].get_domain()).or_default().push(replica);
        }
        (!self.manifest.has_private_agent).then(|| Placement {
            machines: machines.into_values().collect(),
            domains: domains.into_values().collect(),
        })
    }

    /// Streams the statuses and exits of all servers. A status that predates an action is queued
    /// before that action returns. The receiver disconnects if an agent becomes unreachable; any
    /// call to all agents then returns the reason.
    pub fn subscribe(&self) -> Result<Receiver<Observation>, AgentError> {
        let receiver = self.links.subscribe();
        self.call_all::<()>(&AgentRequest::Subscribe)?;
        Ok(receiver)
    }

    /// Lengthens `interval` for a large deployment, so that polling every agent with it takes a
    /// bounded share of the controller's network.
    pub fn scale_poll_interval(&self, interval: Duration) -> Duration {
        interval * self.manifest.agents.len().div_ceil(AGENTS_PER_POLL_INTERVAL) as u32
    }

    /// Sets how often the statuses of `shard` are streamed, initially 100 ms. Does not block.
    pub fn set_poll_interval(&self, shard: ShardId, interval: Duration) {
        let replicas = self.config().cluster.list_shard_replicas(shard);
        let mut agents: Vec<_> = replicas.flat_map(|replica| self.find_agent(replica)).collect();
        agents.dedup();
        for agent in agents {
            // The subscription reports an unreachable agent.
            let _ = self.links.start_call(agent, AgentRequest::SetPollInterval { shard, interval });
        }
    }

    /// Returns the status of each agent.
    pub fn get_status(&self) -> Result<Vec<AgentStatus>, AgentError> {
        self.get_each_status().into_iter().collect()
    }

    /// Like [`Self::get_status`], but one agent's failure does not hide the others.
    pub fn get_each_status(&self) -> Vec<Result<AgentStatus, AgentError>> {
        self.call_each(&WorkRequest::GetStatus.into())
    }

    /// Returns whether a bulk load or a scan has advanced since the last call. Does not block.
    pub fn take_progress(&self) -> bool {
        self.links.take_progress()
    }

    pub fn check_replica(&self, replica: ReplicaId) -> Result<(), AgentError> {
        self.find_agent(replica).map(drop)
    }

    /// Replaces the process of `replica`. Unlike a fault, this is allowed on any cluster.
    pub fn restart_server(&self, replica: ReplicaId, mode: RestartMode) -> Result<(), AgentError> {
        self.call_agent(self.find_agent(replica)?, WorkRequest::RestartServer { replica, mode })
    }

    /// Load processes go to the agents with the role `load` in turn, by `config.share.index`.
    pub fn start_load(&self, config: LoadProcessConfig) -> Result<(), AgentError> {
        self.call_agent(
            self.find_load_agent(config.share.index)?,
            WorkRequest::StartLoad(config.into()),
        )
    }

    /// Sends each request to the load process with the paired index, all at once.
    pub fn call_loads(
        &self,
        requests: impl IntoIterator<Item = (u32, LoadRequest)>,
    ) -> Result<Vec<LoadStatus>, AgentError> {
        let build_call = |(index, request)| {
            Ok((self.find_load_agent(index)?, WorkRequest::CallLoad { index, request }.into()))
        };
        self.call_many(
            requests.into_iter().map(build_call).collect::<Result<Vec<_>, AgentError>>()?,
        )
    }

    /// Records the final scan of every replica, each on its own machine.
    pub fn scan_replicas(&self) -> Result<(), AgentError> {
        self.call_each(&WorkRequest::ScanReplicas.into()).into_iter().collect()
    }

    fn find_agent(&self, replica: ReplicaId) -> Result<usize, AgentError> {
        let cluster = self.config().cluster;
        let agent = self.manifest.assignment.get(cluster.to_flat_index(replica));
        let agent = agent.filter(|_| replica.index.0 < cluster.replicas);
        agent.copied().ok_or_else(|| self.reject_replica(replica))
    }

    fn reject_replica(&self, replica: ReplicaId) -> AgentError {
        let cluster = self.config().cluster;
        AgentError::InvalidRequest(format!(
            "no replica {replica}: the cluster has {} shards of {} replicas, numbered from 0",
            cluster.shards, cluster.replicas
        ))
    }

    fn find_load_agent(&self, load_index: u32) -> Result<usize, AgentError> {
        let agents = &self.manifest.agents;
        let load_agents =
            (0..agents.len()).filter(|&agent| agents[agent].roles.contains(&AgentRole::Load));
        let message = "the inventory has no agent with the role `load`";
        load_agents
            .cycle()
            .nth(load_index as usize)
            .ok_or(AgentError::InvalidRequest(message.into()))
    }

    fn call_agent<T: DeserializeOwned>(
        &self,
        agent: usize,
        request: WorkRequest,
    ) -> Result<T, AgentError> {
        self.links.start_call(agent, request.into()).wait()
    }

    fn call_many<T: DeserializeOwned>(
        &self,
        calls: impl IntoIterator<Item = (usize, AgentRequest)>,
    ) -> Result<Vec<T>, AgentError> {
        self.start_calls(calls).into_iter().map(PendingReply::wait).collect()
    }

    fn call_all<T: DeserializeOwned>(&self, request: &AgentRequest) -> Result<Vec<T>, AgentError> {
        self.broadcast_request(request).into_iter().map(PendingReply::wait).collect()
    }

    fn call_each<T: DeserializeOwned>(&self, request: &AgentRequest) -> Vec<Result<T, AgentError>> {
        self.broadcast_request(request).into_iter().map(PendingReply::wait).collect()
    }

    fn broadcast_request(&self, request: &AgentRequest) -> Vec<PendingReply> {
        self.start_calls((0..self.manifest.agents.len()).map(|agent| (agent, request.clone())))
    }

    fn start_calls(
        &self,
        calls: impl IntoIterator<Item = (usize, AgentRequest)>,
    ) -> Vec<PendingReply> {
        calls.into_iter().map(|(agent, request)| self.links.start_call(agent, request)).collect()
    }
}
