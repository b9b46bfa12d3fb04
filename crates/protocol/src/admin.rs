//! Requests that need the admin token.

use flushline_faults::CrashPoint;
use serde::{Deserialize, Serialize};

use crate::{
    ClientId, LogPosition, Lsn, NamespaceRecord, RecordKey, ReplicaIndex, RequestId, ShardId, Term,
    TransactionId,
};

pub const MAX_SCAN_RECORDS: u32 = 8192;

/// Each request gets one [`AdminReply`]. Send the next on a connection only after that reply.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminRequest {
    /// `with_details` fills the lists of lock waits and in-doubt transactions.
    GetStatus {
        with_details: bool,
    },
    /// Reads up to `limit` records after the key `after` from this replica's applied state.
    Scan {
        after: Option<RecordKey>,
        limit: u32,
    },
    TransferLeadership {
        to: ReplicaIndex,
    },
    EvictClient(ClientId),
    /// Refused unless the server was started for testing.
    InjectFault(ServerFault),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ServerFault {
    Freeze,
    Thaw,
    /// The replica freezes at the first of these points that it reaches. An empty list disarms.
    ArmCrashPoints(Vec<CrashPoint>),
    /// Like `ArmCrashPoints`, but only for the steps of transactions that involve `participant`.
    ArmTransactionCrashPoints {
        crash_points: Vec<CrashPoint>,
        participant: ShardId,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminReply {
    Done,
    Refused(String),
    Status(Box<ReplicaStatus>),
    Records { applied: Lsn, records: Vec<NamespaceRecord>, is_last: bool },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum Role {
    /// Reading its disk.
    #[default]
    Recovering,
    /// Waiting for its peers' flushed positions, as the restart rule requires.
    Restarting,
    /// Catching up without a vote, because its disk was old, empty or corrupt.
    Learner,
    Follower,
    Candidate,
    Leader,
}

/// The state of consensus and storage on one replica.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogStatus {
    pub role: Role,
    pub term: Term,
    pub leader: Option<ReplicaIndex>,
    /// The last entry of the local log; on a leader, the executed LSN.
    pub appended: Lsn,
    pub flushed: Lsn,
    /// The durable frontier, as far as this replica has applied it.
    pub frontier: LogPosition,
    /// The peers whose answer the restart rule still needs.
    pub awaited_replicas: Vec<ReplicaIndex>,
    pub capacity_bytes: u64,
    pub used_bytes: u64,
    pub compaction_backlog_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub log: LogStatus,
    /// Whether this replica leads and accepts requests.
    pub is_serving: bool,
    /// Whether a client's mutation that this leader executed in its current term is saved.
    pub has_saved_mutation: bool,
    pub is_frozen: bool,
    /// Requests and messages that are parked for any reason.
    pub waiter_count: u64,
    /// Clients that have an fsync parked by a freeze.
    pub parked_fsync_count: u64,
    pub lock_count: u64,
    pub in_doubt_count: u64,
    pub lock_waits: Vec<LockWait>,
    pub in_doubt: Vec<InDoubtTransaction>,
    /// How often this process has reached each crash point.
    pub crash_point_counts: Vec<(CrashPoint, u64)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockWait {
    pub waiter: RequestId,
    pub blocker: RequestId,
    pub object: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InDoubtTransaction {
    pub id: TransactionId,
    pub request: RequestId,
    pub deciding_shard: ShardId,
    pub age_ms: u64,
}
