//! The messages between a controller and an agent. Agents also send them to each other.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use flushline_control::register::{ParticipantId, RegisterReply, RegisterRequest};
use flushline_control::{Capacity, StateDigest};
use flushline_faults::ProcessExit;
use flushline_protocol::{LogPosition, ReplicaId, ReplicaStatus, ShardId, Timestamp, codec};
use flushline_store::upgrade::DiskSummary;
use flushline_transport::{
    BlockingConnection, Credentials, FileError, Rotation, Secrets, read_running_clock,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{ClusterState, ProcessStatistics, RebuildBlocker};

/// A machine that is lost must not delay a command, a scrape or a rebuild for long.
pub(crate) const BRIEF_TIMEOUT: Duration = Duration::from_secs(2);
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// A link to an agent that carries nothing for this long is lost. An outage of 15 s must not end a
/// run, and TCP's exponential backoff can double the silence that it causes.
pub(crate) const SILENCE_TIMEOUT: Duration = Duration::from_secs(32);

/// Random, so that a controller cannot affect a later deployment on the same agent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DeploymentId(pub u64);

impl DeploymentId {
    /// For a request that takes less than [`BRIEF_TIMEOUT`].
    pub fn call_agent<R: Request>(
        self,
        connection: &mut BlockingConnection,
        machine_index: Option<usize>,
        request: R,
    ) -> anyhow::Result<R::Reply> {
        let deadline = read_running_clock() + BRIEF_TIMEOUT;
        let call =
            AgentCall { call_id: 0, deployment: self, machine_index, request: request.into() };
        connection.send_request(&call);
        loop {
            let message = connection.receive_reply(deadline - read_running_clock())?;
            if let AgentMessage::Reply { result, .. } = message {
                return Ok(codec::decode(&result?)?);
            }
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct AgentCall {
    pub call_id: u64,
    pub deployment: DeploymentId,
    /// Another machine of the deployment refuses the call. It may have this one's former address.
    pub machine_index: Option<usize>,
    pub request: AgentRequest,
}

/// Requests run concurrently.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AgentRequest {
    Control(ControlRequest),
    Work(WorkRequest),
    /// An encoded request for the deployment's [`Extension`](crate::Extension). It may block.
    Extension(Bytes),
}

impl AgentRequest {
    pub(crate) fn is_opening(&self) -> bool {
        matches!(self, Self::Control(ControlRequest::Open(_) | ControlRequest::CheckOpen(_)))
    }

    /// Any machine may answer these, or machines that have exchanged addresses could not tell of it.
    pub(crate) fn is_state_exchange(&self) -> bool {
        matches!(
            self,
            Self::Control(ControlRequest::GetState(_)) | Self::Work(WorkRequest::MergeState(_))
        )
    }

    /// Whether the monitor token suffices. Every other request needs the admin token.
    pub(crate) fn is_read_only(&self) -> bool {
        matches!(
            self,
            Self::Control(ControlRequest::GetState(_) | ControlRequest::ReadStoredState(_))
                | Self::Work(WorkRequest::GetStatus(_))
        )
    }
}

/// Ties a request to the type of its reply, for the caller and for the agent.
pub trait Request: Clone + Into<AgentRequest> {
    type Reply: Serialize + DeserializeOwned;

    /// Returns the encoded result of `handler`.
    fn answer_with(
        self,
        handler: impl FnOnce(Self) -> anyhow::Result<Self::Reply>,
    ) -> anyhow::Result<Bytes> {
        Ok(codec::encode(&handler(self)?).into())
    }
}

/// Defines a struct for each request, and the enum `$group` of them, which `$wrap` converts to an
/// [`AgentRequest`].
#[macro_export]
macro_rules! define_requests {
    (
        $(#[$group_attribute:meta])* $group:ident => $wrap:expr;
        $($(#[$attribute:meta])* $name:ident { $($field:ident: $type:ty),* } -> $reply:ty;)*
    ) => {
        $(#[$group_attribute])*
        #[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
        pub enum $group {
            $($name($name),)*
        }
        $(
            $(#[$attribute])*
            #[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
            pub struct $name {
                $(pub $field: $type,)*
            }

            impl $crate::Request for $name {
                type Reply = $reply;
            }

            impl From<$name> for $crate::AgentRequest {
                fn from(request: $name) -> Self {
                    $wrap($group::$name(request))
                }
            }
        )*
    };
}

pub(crate) type ServerAddresses = Vec<(ReplicaId, SocketAddr)>;

define_requests! {
    /// A request that the event loop answers at once.
    ControlRequest => AgentRequest::Control;
    ReadClock {} -> Timestamp;
    /// Begins the deployment, unless it has begun. Returns the agent's state, unless it is `state`. A
    /// machine without the role `server` gets no secret but `client`.
    Open { config_json: String, machine_index: usize, state: ClusterState, client: Credentials }
        -> Option<ClusterState>;
    /// Returns `None` if the agent's state has `known_digest`.
    GetState { known_digest: StateDigest } -> Option<ClusterState>;
    /// Takes effect in the agent at once, and in each server when it next starts. Refused unless the
    /// agent has this rotation, or only its old secrets. One that has only the new secrets in use ignores it.
    StoreRotation { rotation: Box<Rotation> } -> ();
    /// Also closes the agent's other connections, which may have presented an old token. Refused
    /// unless the agent uses `secrets` as its new or only ones.
    FinishRotation { secrets: Secrets } -> ();
    /// Replaces the agent's process and its servers by those of the installed executable.
    /// Returns the path of that executable if the agent runs it already.
    RestartAgent {} -> Option<String>;
    /// Ends the deployment and its processes, as the close of the opening connection also does.
    Close {} -> ();
    /// Lets the deployment outlive its connection. The agent then restarts servers that exit,
    /// and resumes those on real files after its own restart.
    Detach {} -> ();
    /// Sends a [`ServerObservation`] on this connection for each status and exit.
    Subscribe {} -> ();
    SetPollInterval { shard: ShardId, interval: Duration } -> ();
    /// Returns the agent's index in `state`, or `None` if it neither runs the cluster nor has its disks.
    IdentifyMachine { state: ClusterState } -> Option<usize>;
    ClassifySecrets { secrets: Secrets } -> SecretsRole;
    /// Fails if the agent would refuse an [`Open`] with these arguments, or has a rotation under way.
    /// Writes nothing.
    CheckOpen { machine_index: usize, state: ClusterState } -> ();
    IsRotating {} -> bool;
    /// Answered also by an agent that does not run the cluster.
    ReadStoredState {} -> Option<ClusterState>;
    /// Like [`ClassifySecrets`], also for an idle agent. The flag says whether it runs the cluster.
    ClassifyStoredSecrets { secrets: Secrets } -> (SecretsRole, bool);
    /// Confirms this connection's [`ReplaceDisk`]. The caller sends one at a time until that returns.
    ConfirmErasure {} -> ();
    /// Returns how many cores the agent and its processes may use. Answered also by an idle agent.
    CountCores {} -> usize;
}

define_requests! {
    /// A request that may block, and so runs on its own thread.
    WorkRequest => AgentRequest::Work;
    /// Reserves a port for each replica of the machine: that in the map if it is free.
    ReservePorts { state: ClusterState } -> ServerAddresses;
    /// Returns the current and removed members that have a disk file.
    ListDisks {} -> Vec<ReplicaId>;
    /// Creates each disk that does not exist. It gets the initial namespace only if
    /// `is_new_cluster`.
    PrepareDisks { is_new_cluster: bool } -> ();
    /// Reads a disk of release 0.1.0. Returns `None` for one that is missing or blank.
    InspectDisk { replica: ReplicaId } -> Option<DiskSummary>;
    UpgradeDisk { replica: ReplicaId } -> ();
    /// Starts the servers that have no process.
    StartServers { state: ClusterState, is_new_cluster: bool } -> ();
    MergeState { state: ClusterState } -> ();
    MeasureCapacity {} -> Capacity;
    /// Returns the address that `replica` will have if its shard adds it.
    ReserveReplica { replica: ReplicaId, required_bytes: u64 } -> Result<SocketAddr, RebuildBlocker>;
    StopServers {} -> ();
    RestartServer { replica: ReplicaId, mode: RestartMode } -> ();
    GetStatus {} -> AgentStatus;
    /// Starts to write the disks of one shard of a new cluster from the file that `summary` describes.
    BeginRestore { summary: flushline_backup::ShardSummary } -> ();
    /// Passes the next part of that file. An empty `chunk` ends it, and waits for the disks.
    ContinueRestore { shard: ShardId, chunk: Bytes } -> ();
    /// Gives the restored disks their final names.
    CommitRestores {} -> ();
    /// Formats a disk and reserves a port for each of `replicas`, whose shards follow those of `state`.
    PrepareShards { state: ClusterState, replicas: Vec<ReplicaId> } -> ServerAddresses;
    /// Returns once `state` is stored, its new replicas run, and every running server has its map.
    ApplyState { state: ClusterState } -> ();
    /// Fails unless the machine can create a disk file of this size.
    CheckDiskSize { capacity_bytes: u64 } -> ();
    /// Returns the agent's state, and the id of its acceptor if that is blank.
    ReadRegister {} -> (ClusterState, Option<ParticipantId>);
    /// Fails unless the acceptor is durable.
    CallRegister { request: Box<RegisterRequest<ClusterState>> } -> RegisterReply<ClusterState>;
    /// Restarts `replica` on a blank disk, if its shard permits that within `timeout`, and
    /// [`ConfirmErasure`] follows the permission.
    ReplaceDisk { replica: ReplicaId, timeout: Duration } -> ();
    /// Reads the disk file of a current or removed member. Returns `None` if it is blank.
    ReadLogEnd { replica: ReplicaId } -> Option<LogPosition>;
    /// Returns the next data of a removed member's disk, or `None` at its end.
    ReadDiskChunk { replica: ReplicaId, offset: u64 } -> Option<DiskChunk>;
    /// Writes to a copy beside the disk of `replica`.
    WriteDiskChunk { replica: ReplicaId, chunk: DiskChunk } -> ();
    /// Restarts `replica` on that copy, unless its own disk has entries.
    InstallDiskCopy { replica: ReplicaId, source: ReplicaId, log_end: LogPosition } -> ();
    /// Returns the address that `witness` will have if its shard adds it.
    ReserveWitness { witness: ReplicaId } -> SocketAddr;
    MeasureLoad {} -> (flushline_control::MachineLoad, Capacity);
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiskChunk {
    /// Of the whole disk.
    pub capacity_bytes: u64,
    pub offset: u64,
    pub data: Bytes,
}

/// What a set of secrets is to an agent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SecretsRole {
    /// The agent has no rotation, and accepts only these.
    Sole,
    /// Its rotation replaces them.
    Old,
    /// Its rotation introduces them, but it does not open connections with them yet.
    Accepted,
    /// Its rotation introduces them, and it opens connections with them.
    Active,
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestartMode {
    KeepDisk,
    /// The replica rebuilds from its peers.
    EraseDisk,
    /// The replica joins without answers from all its peers, which can lose saved operations.
    OverrideRestartRule,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ServerObservation {
    Status {
        replica: ReplicaId,
        status: Box<ReplicaStatus>,
    },
    /// The process ended by itself, or by a signal from outside.
    Exited {
        replica: ReplicaId,
        exit: ProcessExit,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum AgentMessage {
    /// `result` holds the encoding of the request's reply type.
    Reply {
        call_id: u64,
        result: Result<Bytes, AgentError>,
    },
    Observation(ServerObservation),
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

impl From<flushline_control::InvalidRequest> for AgentError {
    fn from(error: flushline_control::InvalidRequest) -> Self {
        Self::InvalidRequest(error.0)
    }
}

impl AgentError {
    pub fn from_failure(error: impl Into<anyhow::Error>) -> Self {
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
    /// Members that should be replaced, of the shards that this machine leads.
    pub blocked_rebuilds: Vec<(ReplicaId, RebuildBlocker)>,
    /// Differs after each restart of the agent.
    pub start_time: Timestamp,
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
    use flushline_protocol::golden::assert_golden_encodings;
    use flushline_random::fuzz_decoder;

    use super::*;

    /// The lines change only with `WIRE_VERSION`, because an upgrade mixes two releases' agents.
    #[test]
    fn calls_have_their_golden_bytes() {
        assert_golden_encodings::<AgentCall>(include_str!("../tests/golden/call.txt"));
    }

    #[test]
    fn messages_have_their_golden_bytes() {
        assert_golden_encodings::<AgentMessage>(include_str!("../tests/golden/message.txt"));
    }

    #[test]
    fn replies_have_their_golden_bytes() {
        type Reply<R> = <R as Request>::Reply;
        assert_golden_encodings::<(
            Reply<ReadClock>,
            Reply<Open>,
            Reply<GetState>,
            Reply<ReservePorts>,
            Reply<ListDisks>,
            Reply<InspectDisk>,
            Reply<MeasureCapacity>,
            Reply<ReserveReplica>,
            Reply<GetStatus>,
            Reply<ClassifySecrets>,
            Reply<ReadLogEnd>,
            Reply<ReadDiskChunk>,
        )>(include_str!("../tests/golden/replies.txt"));
    }

    #[test]
    fn register_answers_have_their_golden_bytes() {
        let golden = include_str!("../tests/golden/register_replies.txt");
        assert_golden_encodings::<RegisterReply<u8>>(golden);
    }

    #[test]
    fn agent_messages_survive_mutations() {
        let machines = vec![crate::MachineRecord::new(crate::AgentEntry::new(([1; 4], 1).into()))];
        let settings = crate::ClusterSettings::new(1);
        let request = MergeState {
            state: ClusterState {
                topology: Default::default(),
                machines,
                settings,
                revision: Default::default(),
                job_limits: Default::default(),
            },
        }
        .into();
        let call =
            AgentCall { call_id: 1, deployment: DeploymentId(2), machine_index: Some(3), request };
        fuzz_decoder(&codec::encode(&call), |data| codec::decode::<AgentCall>(&data).is_ok());
        let status =
            ServerObservation::Status { replica: ReplicaId::default(), status: Box::default() };
        let message = codec::encode(&AgentMessage::Observation(status));
        fuzz_decoder(&message, |data| codec::decode::<AgentMessage>(&data).is_ok());
    }
}
