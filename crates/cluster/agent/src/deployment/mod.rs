//! The controller's handle on a cluster. It routes each request to the agents that it concerns.

mod additions;
mod addresses;
mod changes;
pub(crate) mod client_nodes;
mod disk_upgrade;
mod evictions;
mod growth;
mod lifecycle;
mod links;
mod manifest;
mod opening_record;
mod removed_disks;
mod restore;
mod servers;
mod synchronization;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use flushline_protocol::{ReplicaId, ShardId, Timestamp};
use flushline_transport::{ClusterDirectory, Connector, Identity, read_running_clock};
use parking_lot::Mutex;

pub(crate) use self::links::AgentLinks;
pub use self::links::PendingReply;
pub(crate) use self::manifest::Manifest;
pub use self::opening_record::OpeningRecord;
pub use self::removed_disks::RemovedDisk;
use crate::message::{
    ConfirmErasure, CountCores, GetStatus, ReadClock, ReplaceDisk, RestartServer, SetPollInterval,
    Subscribe,
};
use crate::process::ChildProcess;
use crate::{
    AgentEntry, AgentError, AgentStatus, ClusterState, DeploymentConfig, Request, RestartMode,
    ServerObservation,
};

/// The number of agents that a controller can poll at its shortest intervals.
const AGENTS_PER_POLL_INTERVAL: usize = 200;
const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(10);

/// Every method blocks until the agents have answered, and may be called from any thread. Dropping
/// the handle that started a cluster ends the cluster, unless it was detached.
pub struct Deployment {
    directory: ClusterDirectory,
    manifest: Manifest,
    state: Mutex<Arc<ClusterState>>,
    /// The agents without which the cluster was resumed, and why.
    absent_agents: BTreeMap<usize, AgentError>,
    identity: Identity,
    links: AgentLinks,
    connector: Connector,
    private_agent: Option<ChildProcess>,
    is_detached: bool,
}

impl Deployment {
    pub fn config(&self) -> &DeploymentConfig {
        &self.manifest.config
    }

    pub fn directory(&self) -> &ClusterDirectory {
        &self.directory
    }

    /// The agents that [`Self::resume`] could not use.
    pub fn absent_agents(&self) -> &BTreeMap<usize, AgentError> {
        &self.absent_agents
    }

    /// The agents with which the cluster was created. Other methods name an agent by its index in
    /// [`ClusterState::machines`], which starts with these.
    pub fn agents(&self) -> &[AgentEntry] {
        &self.manifest.agents
    }

    /// Whether the only agent is started on demand, on this machine and in the cluster directory.
    pub fn has_private_agent(&self) -> bool {
        self.manifest.has_private_agent
    }

    /// Passes the statuses and exits of all servers to `subscriber`. A status that predates a
    /// request comes before that request returns. `subscriber` is dropped if an agent becomes
    /// unreachable; any call to all agents then returns the reason.
    pub fn observe_servers(
        &self,
        subscriber: impl Fn(ServerObservation) + Send + 'static,
    ) -> Result<(), AgentError> {
        self.links.subscribe(Box::new(subscriber));
        self.call_all(Subscribe {}).map(drop)
    }

    /// Reopens the connection to `agent` whenever it fails.
    pub fn expect_restarts(&self, agent: usize) {
        self.links.enable_reconnection(agent);
    }

    pub fn start_clock_read(&self, agent: usize) -> PendingReply<Timestamp> {
        self.start_call(agent, ReadClock {})
    }

    /// Returns the number of cores of each agent, or 1 for one that does not answer at once.
    pub fn count_cores(&self) -> Vec<usize> {
        let replies = self.call_briefly(CountCores {});
        let get_count = |agent| replies.get(&agent).and_then(|reply| reply.clone().ok());
        (0..self.agents().len()).map(|agent| get_count(agent).unwrap_or(1)).collect()
    }

    /// Lengthens `interval` for a large deployment, so that polling every agent with it takes a
    /// bounded share of the controller's network.
    pub fn scale_poll_interval(&self, interval: Duration) -> Duration {
        interval * self.manifest.agents.len().div_ceil(AGENTS_PER_POLL_INTERVAL) as u32
    }

    /// Sets how often the statuses of `shard` are streamed, initially 100 ms. Does not block.
    pub fn set_poll_interval(&self, shard: ShardId, interval: Duration) {
        let state = self.get_state();
        let members = state.topology.list_all_members(shard);
        for agent in BTreeSet::from_iter(members.filter_map(|member| state.find_host(member))) {
            // The subscription reports an unreachable agent.
            let _ = self.start_call(agent, SetPollInterval { shard, interval });
        }
    }

    /// Returns the status of each agent.
    pub fn get_status(&self) -> Result<Vec<AgentStatus>, AgentError> {
        self.call_all(GetStatus {})
    }

    /// Like [`Self::get_status`], but one agent's failure does not hide the others.
    pub fn get_each_status(&self) -> BTreeMap<usize, Result<AgentStatus, AgentError>> {
        self.call_briefly(GetStatus {})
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
        self.call_agent(self.find_agent(replica)?, RestartServer { replica, mode })
    }

    /// Restarts `replica` on a blank disk, if its shard permits that within `timeout`.
    pub fn replace_disk(&self, replica: ReplicaId, timeout: Duration) -> Result<(), AgentError> {
        let agent = self.find_agent(replica)?;
        let reply = self.start_call(agent, ReplaceDisk { replica, timeout });
        loop {
            if let Some(result) = reply.wait_until(read_running_clock() + CONFIRMATION_INTERVAL) {
                return result;
            }
            // A failure of the connection also ends `reply`.
            let _ = self.call_agent(agent, ConfirmErasure {});
        }
    }

    pub fn find_agent(&self, replica: ReplicaId) -> Result<usize, AgentError> {
        let state = self.get_state();
        let agent = state.topology.get_address(replica).and(state.find_host(replica));
        agent.ok_or_else(|| self.reject_replica(replica))
    }

    fn reject_replica(&self, replica: ReplicaId) -> AgentError {
        let topology = &self.get_state().topology;
        let members: Vec<_> =
            topology.list_members(replica.shard).map(|id| id.to_string()).collect();
        AgentError::InvalidRequest(if members.is_empty() {
            let shard_count = topology.shard_count();
            format!("no replica {replica}: the cluster has {shard_count} shards, numbered from 0")
        } else {
            format!("no replica {replica}: its shard has the members {}", members.join(", "))
        })
    }

    pub fn start_call<R: Request>(&self, agent: usize, request: R) -> PendingReply<R::Reply> {
        self.links.start_call(agent, request)
    }

    pub fn call_agent<R: Request>(&self, agent: usize, request: R) -> Result<R::Reply, AgentError> {
        self.start_call(agent, request).wait()
    }

    /// Sends each request to the paired agent, all at once.
    pub fn call_many<R: Request>(
        &self,
        calls: impl IntoIterator<Item = (usize, R)>,
    ) -> Result<Vec<R::Reply>, AgentError> {
        self.start_calls(calls).into_iter().map(PendingReply::wait).collect()
    }

    pub fn call_all<R: Request>(&self, request: R) -> Result<Vec<R::Reply>, AgentError> {
        self.broadcast_request(request).into_iter().map(PendingReply::wait).collect()
    }

    pub fn call_each<R: Request>(&self, request: R) -> Vec<Result<R::Reply, AgentError>> {
        self.broadcast_request(request).into_iter().map(PendingReply::wait).collect()
    }

    fn broadcast_request<R: Request>(&self, request: R) -> Vec<PendingReply<R::Reply>> {
        self.start_calls(self.list_agents().into_iter().map(|agent| (agent, request.clone())))
    }

    fn start_calls<R: Request>(
        &self,
        calls: impl IntoIterator<Item = (usize, R)>,
    ) -> Vec<PendingReply<R::Reply>> {
        calls.into_iter().map(|(agent, request)| self.start_call(agent, request)).collect()
    }
}
