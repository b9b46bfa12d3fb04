//! The messages between a controller and an agent. They require the admin token.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use flushline_campaign::{Action, Observation, Trigger};
use flushline_disk::Strategy;
use flushline_history::{Source, StreamCursor};
use flushline_load_process::{LoadProcessConfig, LoadRequest};
use flushline_protocol::{NetworkRule, ReplicaId, ShardId, Timestamp};
use flushline_transport::{FileError, Topology};
use serde::{Deserialize, Serialize};

use crate::{DeploymentConfig, ProcessStatistics};

pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);

/// Random, so that a controller cannot affect a later deployment on the same agent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DeploymentId(pub u64);

#[derive(Serialize, Deserialize)]
pub(crate) struct AgentCall {
    pub call_id: u64,
    pub deployment: DeploymentId,
    pub request: AgentRequest,
}

/// Requests run concurrently. A reply is `()` unless the comment names its type.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum AgentRequest {
    /// Returns a `Timestamp`.
    ReadClock,
    /// Begins the deployment, unless it has begun, and reserves a port for each replica: the given
    /// one if it is free. Returns `Vec<(ReplicaId, SocketAddr)>`.
    Open {
        config: Box<DeploymentConfig>,
        replicas: Vec<(ReplicaId, SocketAddr)>,
    },
    /// Ends the deployment and its processes, as the close of the opening connection also does.
    Close,
    /// Lets the deployment outlive its connection. The agent then restarts servers that exit,
    /// and resumes those on real files after its own restart.
    Detach,
    /// Sends an [`AgentMessage::Observation`] on this connection for each status and exit.
    Subscribe,
    SetPollInterval {
        shard: ShardId,
        interval: Duration,
    },
    Work(WorkRequest),
}

impl From<WorkRequest> for AgentRequest {
    fn from(request: WorkRequest) -> Self {
        Self::Work(request)
    }
}

/// A request that may block, and so runs on its own thread.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum WorkRequest {
    /// Returns the replicas that have a disk file: `Vec<ReplicaId>`.
    ListDisks,
    /// Creates each disk that does not exist, and starts the drives. A real file gets the initial
    /// namespace only if `is_new_cluster`.
    PrepareDisks {
        is_new_cluster: bool,
    },
    /// Starts the servers that have no process. A changed topology restarts the others.
    StartServers(Topology),
    /// Ends all processes, finishes their streams and saves the drives of a detached deployment.
    StopServers,
    RestartServer {
        replica: ReplicaId,
        mode: RestartMode,
    },
    /// Returns an [`AgentStatus`].
    GetStatus,
    /// Any action on servers but a power loss. Returns `(ActionResult, Timestamp)`.
    ApplyAction(Action),
    /// The first phase of a power loss. Returns an `ActionResult`.
    WithholdCompletions {
        replicas: Vec<ReplicaId>,
        trigger: Trigger,
    },
    /// The second phase. Returns the time of the stop and the crashes: `(Timestamp, Vec<CrashSummary>)`.
    CutPower {
        targets: Vec<CrashTarget>,
        strategy: Option<Strategy>,
    },
    StartLoad(Box<LoadProcessConfig>),
    /// Returns a `LoadStatus`.
    CallLoad {
        index: u32,
        request: LoadRequest,
    },
    /// Records the final scan of every replica.
    ScanReplicas,
    /// Makes each later `ReadHistory` audit the new records of the replicas first.
    StartAudits(flushline_checker::Config),
    /// Returns a `Vec<HistoryChunk>` with one element per stream. A missing cursor is the start.
    ReadHistory {
        cursors: BTreeMap<Source, StreamCursor>,
        /// All processes have stopped. Until then, audited streams stay on the agent.
        is_final: bool,
    },
    /// Returns the names of the files: `Vec<String>`.
    ListFiles(FileGroup),
    /// Skips holes, and returns the next data and its offset: `(u64, Bytes)`. At the end it returns
    /// the length of the file and no bytes.
    ReadFile {
        group: FileGroup,
        name: String,
        offset: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestartMode {
    KeepDisk,
    /// The replica rebuilds from its peers.
    EraseDisk,
    /// The replica joins without answers from all its peers, which can lose saved operations.
    OverrideRestartRule,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct CrashTarget {
    pub replica: ReplicaId,
    pub crash_id: u64,
    pub seed: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum FileGroup {
    Logs,
    Crashes,
    Images,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct HistoryChunk {
    pub source: Source,
    /// The time of each record and the length of its event.
    pub records: Vec<(Timestamp, usize)>,
    /// The controller copies the events without decoding them.
    pub events: Bytes,
    pub cursor: StreamCursor,
    pub watermark: Timestamp,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum AgentMessage {
    /// `result` holds the encoding of the request's reply type.
    Reply {
        call_id: u64,
        result: Result<Bytes, AgentError>,
    },
    Observation(Observation),
    /// `has_progressed`: a bulk load or a scan has advanced since the previous heartbeat.
    Heartbeat {
        has_progressed: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum AgentError {
    /// The user asked for something that this deployment cannot do.
    #[error("{0}")]
    InvalidRequest(String),
    #[error("the cluster is not running; `flushline cluster up` starts it")]
    NotRunning,
    #[error("the agent at {address} is unreachable: {reason}")]
    Unreachable { address: SocketAddr, reason: String },
    #[error("{0}")]
    Failed(String),
}

impl From<FileError> for AgentError {
    fn from(error: FileError) -> Self {
        Self::InvalidRequest(error.to_string())
    }
}

impl AgentError {
    pub(crate) fn from_failure(error: impl Into<anyhow::Error>) -> Self {
        error.into().downcast().unwrap_or_else(|error| Self::Failed(format!("{error:#}")))
    }
}

/// The processes of one agent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AgentStatus {
    pub pid: u32,
    /// Of the agent itself, which includes the simulated drives.
    pub statistics: ProcessStatistics,
    pub servers: Vec<ServerProcessStatus>,
    pub load_processes: Vec<ProcessStatistics>,
    pub network_rules: Vec<NetworkRule>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ServerProcessStatus {
    pub replica: ReplicaId,
    pub state: ServerState,
    pub pid: Option<u32>,
    pub start_count: u32,
    /// Why a process of this replica last ended by itself.
    pub last_exit: Option<String>,
    /// The CPU time and the maxima cover all processes of the replica.
    pub statistics: ProcessStatistics,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum ServerState {
    /// Not started yet, or killed on request.
    #[default]
    Stopped,
    Running,
    Paused,
    PoweredOff,
    /// Ended by itself, or by a signal from outside.
    Exited,
}

#[cfg(test)]
mod tests {
    use flushline_protocol::codec;
    use flushline_random::fuzz_decoder;

    use super::*;

    #[test]
    fn agent_messages_survive_mutations() {
        let campaign = flushline_campaign::Campaign::parse_text("empty", "", &[]).unwrap();
        let config = Box::new(DeploymentConfig::from_campaign(&campaign));
        fuzz_decoder(&codec::encode(&config), |data| {
            codec::decode::<DeploymentConfig>(&data).is_ok()
        });
        let action = Action::SetNetworkRules(vec![NetworkRule::default()]);
        let request = WorkRequest::ApplyAction(action).into();
        let call = AgentCall { call_id: 1, deployment: DeploymentId(2), request };
        fuzz_decoder(&codec::encode(&call), |data| codec::decode::<AgentCall>(&data).is_ok());
        let status = Observation::Status { replica: ReplicaId::default(), status: Box::default() };
        let message = codec::encode(&AgentMessage::Observation(status));
        fuzz_decoder(&message, |data| codec::decode::<AgentMessage>(&data).is_ok());
    }
}
