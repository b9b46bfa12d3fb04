//! Requests that need the admin token.

use std::time::Duration;

use bytes::Bytes;
use flushline_faults::CrashPoint;
use serde::{Deserialize, Serialize};

use crate::{
    BadLink, ClientId, ClusterMap, Configuration, IntegrityStatus, LatencyHistogram, LogPosition,
    Lsn, Membership, MembershipChange, NamespaceRecord, NetworkRule, RecordKey, ReplicaIndex,
    RequestId, ShardId, Term, TransactionId, Verification,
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
    GetCounters,
    /// Reads a page of the applied entries after `after` that this replica's log still retains.
    ReadLabels {
        after: Lsn,
    },
    /// Hashes the applied records that `Scan` leaves out: counters, handles, sessions and
    /// transactions.
    DigestInternalRecords,
    /// Starts a checkpoint of all applied entries. `Done` does not wait for it.
    Checkpoint,
    /// Starts to verify and hash everything that this replica stores, or reports the progress of
    /// this connection's verification.
    Verify,
    /// For the serving leader. `Done` means that this request's change is committed. After a refusal
    /// that names a lost leadership, or without a reply, the change may still commit.
    ChangeMembership(MembershipChange),
    /// Accepted even by a frozen replica.
    MergeClusterMap(ClusterMap),
    /// Makes a leader that has detected a [`Rollback`] serve again.
    AcceptRollback,
    Backup(crate::BackupRequest),
    GetClusterMap,
    /// Makes a leader in the era `after` campaign in a later one. `Done` does not wait for that.
    StartEra {
        after: crate::Era,
    },
    Salvage(crate::SalvageRequest),
    /// For the serving leader. `Done` means that all corrections are saved.
    Correct(crate::CorrectionBatch),
    /// Exempts the running replica from the restart rule once. `Done` does not wait for a leader.
    ForceStart(ForcedStart),
    /// For the serving leader. Reads a page of the clients from `start` on that an operator has evicted.
    ListEvictions {
        start: ClientId,
    },
    /// For the serving leader. Registers these consumers of the changelog, and lists all that the shard has.
    AddConsumers(Vec<crate::Name>),
    /// Returns the load since this connection's previous such request. The first one starts the sampling,
    /// which lasts until the connection closes.
    SampleLoad,
    /// Replaces the limits of this process.
    SetJobLimits(Vec<crate::JobLimit>),
    Nodes(crate::NodeRequest),
    /// For the serving leader. Makes calls ask for allowances of these quotas, and lists all that the shard defines.
    AddQuotas(Vec<crate::QuotaId>),
    /// Answers for a removed witness, from its disk. See [`LogStatus::unchecked_witnesses`].
    ReportWitness {
        witness: ReplicaIndex,
        frontier: LogPosition,
    },
}

/// The parameters that all replicas of one resumption share.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForcedStart {
    /// Above the era of every running replica.
    pub era: crate::Era,
    /// The end of the most advanced running log. The replica supports no candidate behind it.
    pub min_position: LogPosition,
    /// The members in the cluster map, or none during a rebuild. They replace the membership of a log
    /// that ends before one of them was promoted.
    pub members: std::collections::BTreeSet<ReplicaIndex>,
    /// The members whose disks are [stale copies](LogStatus::is_stale_copy_of). Each is formatted once
    /// another member has verified its own disk.
    pub stale_copies: std::collections::BTreeSet<ReplicaIndex>,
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
    /// Replaces the rules of the process driver's network filter.
    SetNetworkRules(Vec<NetworkRule>),
    /// Moves the clock of the replica's timers forward by this much.
    JumpClock(Duration),
    /// Changes nothing. Refused unless a rule with this id has affected a message of this process.
    ConfirmNetworkRule(u64),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminReply {
    Done,
    Refused(String),
    Status(Box<ReplicaStatus>),
    Records { applied: Lsn, records: Vec<NamespaceRecord>, is_last: bool },
    Counters(Box<ServerCounters>),
    Labels(Box<LabelPage>),
    Digest { applied: Lsn, digest: u64, counts: crate::InternalRecordCounts },
    Verification(Verification),
    Backup(crate::BackupReply),
    ClusterMap(Box<ClusterMap>),
    Salvage(crate::SalvageReply),
    Evictions(EvictionPage),
    Consumers(Vec<crate::Name>),
    Load(Box<crate::LoadSample>),
    Nodes(Vec<crate::ClientNode>),
    Quotas(Vec<crate::QuotaId>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EvictionPage {
    pub clients: Vec<ClientId>,
    /// `None` on the last page.
    pub next_start: Option<ClientId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LabelPage {
    /// Differs between the processes of a replica.
    pub process_id: u64,
    pub status: ReplicaStatus,
    /// The encoded labels of consecutive entries.
    pub labels: Vec<(LogPosition, Bytes)>,
}

/// What a server process has done since it started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerCounters {
    pub read_request_count: u64,
    pub mutation_request_count: u64,
    pub reply_count: u64,
    pub refusal_count: u64,
    /// The part of `refusal_count` that a full queue caused.
    pub overload_count: u64,
    pub sent_peer_message_count: u64,
    /// Pings, and messages forwarded for others.
    pub relay_message_count: u64,
    pub disk_read_bytes: u64,
    pub disk_written_bytes: u64,
    pub flush_count: u64,
    pub loop_iteration_count: u64,
    /// The longest time between the end of one wait for input and the start of the next.
    pub max_loop_iteration: Duration,
    pub open_connection_count: u64,
    /// The part of `open_connection_count` that leads to other servers.
    pub peer_connection_count: u64,
    /// From the arrival of a request to its final reply.
    pub read_latency: LatencyHistogram,
    pub mutation_latency: LatencyHistogram,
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
    /// Its disk is not its own. It leaves the disk untouched, and only answers restart queries.
    Foreign,
    /// The shard has committed the removal of this member.
    Removed,
    /// It holds no data, and records the shard's term and position.
    Witness,
}

/// The state of consensus and storage on one replica.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct LogStatus {
    pub role: Role,
    pub term: Term,
    pub leader: Option<ReplicaIndex>,
    /// The last entry of the local log; on a leader, the executed LSN.
    pub appended: Lsn,
    pub flushed: Lsn,
    /// The durable frontier, as far as this replica has applied it.
    pub frontier: LogPosition,
    /// The peers whose answer, or whose log, the restart rule still needs.
    pub awaited_replicas: Vec<ReplicaIndex>,
    pub capacity_bytes: u64,
    pub used_bytes: u64,
    pub compaction_backlog_bytes: u64,
    pub integrity: IntegrityStatus,
    /// Whether the log has reached the end of its ring, and has begun to overwrite old entries.
    pub has_wrapped_log: bool,
    /// Of the snapshot that the replica is receiving.
    pub installed_chunk_count: u64,
    /// The end of the flushed log.
    pub flushed_position: LogPosition,
    /// As of the last completed change that this replica has applied.
    pub membership: Membership,
    /// On a leader, every other member.
    pub followers: Vec<FollowerStatus>,
    /// This replica is much slower than a peer, or has recently handed over for its health.
    pub is_unfit_to_lead: bool,
    /// False while the disk is being recovered, and if it is damaged, unreadable or foreign.
    pub is_disk_open: bool,
    /// Whether the disk is open and has entries or bulk-loaded records.
    pub has_data: bool,
    /// The last one in the log, by which the replica counts votes. After a restart, `membership`
    /// is only that of the last checkpoint.
    pub latest_configuration: Box<Configuration>,
    /// Whether the disk matches its start record, or has since caught up with a shard that serves.
    pub is_disk_current: bool,
    /// The log has no later entry that clients can observe. Only a status with details has it.
    pub last_operation_position: LogPosition,
    /// On a leader, the witnesses that have not answered since the shard restarted, even if they were removed
    /// since. Each may know of a rollback.
    pub unchecked_witnesses: Vec<ReplicaIndex>,
    /// The part of `used_bytes` that holds the log's archive, which a snapshot omits.
    pub archived_bytes: u64,
}

impl LogStatus {
    /// Returns the space that a copy of this replica occupies on a new member.
    pub fn compute_copy_bytes(&self) -> u64 {
        self.used_bytes.saturating_sub(self.archived_bytes)
    }

    /// See [`crate::LogSummary::is_stale_copy_of`].
    pub fn is_stale_copy_of(&self, other: &Self) -> bool {
        let [own_summary, other_summary] = [self, other].map(|log| crate::LogSummary {
            end: log.flushed_position,
            last_operation: log.last_operation_position,
            is_disk_current: log.is_disk_current,
        });
        self.has_data && other.has_data && own_summary.is_stale_copy_of(other_summary)
    }
}

/// What a leader knows about another member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FollowerStatus {
    pub index: ReplicaIndex,
    /// The time since its last response, or since the election if there has been none.
    pub silence_ms: u64,
    pub acknowledged: Lsn,
    /// The time since it first ended a snapshot transfer, if it has acknowledged nothing since. Otherwise 0.
    pub failed_snapshot_ms: u64,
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
    /// Decisions that a participant may still need.
    pub decision_count: u64,
    /// Clients from which this leader got a request within [`SESSION_RELEASE_TIMEOUT`](crate::SESSION_RELEASE_TIMEOUT).
    pub session_count: u64,
    pub subscription_count: u64,
    pub rollback: Option<Rollback>,
    /// The shards without whose answers this leader does not serve, because its disks may be copies.
    pub awaited_shards: Vec<ShardId>,
    pub lock_waits: Vec<LockWait>,
    pub in_doubt: Vec<InDoubtTransaction>,
    /// How often this process has reached each crash point.
    pub crash_point_counts: Vec<(CrashPoint, u64)>,
    pub bad_links: Vec<BadLink>,
    pub leases: crate::LeaseCounts,
    /// The cost of the requests that this process has admitted, in quarters of a lookup.
    pub load_cost: u64,
}

impl std::fmt::Display for ReplicaStatus {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { is_serving, is_frozen, waiter_count, lock_count, in_doubt_count, .. } = self;
        let LogStatus { role, term, appended, flushed, frontier, .. } = self.log;
        let awaited: Vec<_> = self.log.awaited_replicas.iter().map(|index| index.0).collect();
        write!(
            formatter,
            "{role} in term {term}, serving {is_serving}, frozen {is_frozen}, appended {appended}, \
             flushed {flushed}, frontier {frontier}, awaits replicas {awaited:?}, {waiter_count} \
             waiters, {lock_count} locks, {in_doubt_count} in doubt"
        )
    }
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

/// Shows that a shard restarted without entries that it had saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error(
    "the shard was restored from an older copy: its log resumed at LSN {restart_lsn}, but a member of \
     shard {peer} has seen LSN {known_lsn} (see `cluster accept-rollback`)"
)]
pub struct Rollback {
    /// The shard itself if one of its witnesses has seen `known_lsn`.
    pub peer: ShardId,
    pub known_lsn: Lsn,
    pub restart_lsn: Lsn,
}
