//! What a check returns.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_faults::{ActionKind, CrashPoint, Promise};
use flushline_protocol::{
    ClientId, Errno, LogPosition, OperationKind, ReplicaId, RequestId, ShardId, Term, Timestamp,
};
use serde::{Deserialize, Serialize};

use crate::Rule;

pub const TIMELINE_INTERVAL: Duration = Duration::from_millis(250);

/// The history passes only if `violations` and `gaps` are both empty.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CheckReport {
    /// One per broken rule, earliest first.
    pub violations: Vec<Violation>,
    /// Why the history is incomplete, if it is.
    pub gaps: Vec<String>,
    pub measurements: Measurements,
    /// How often each crash point froze a replica.
    pub fired_crash_points: BTreeMap<CrashPoint, u64>,
}

#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    derive_more::Add,
    derive_more::Sum,
    Serialize,
    Deserialize,
)]
pub struct Progress {
    pub checked_count: u64,
    pub violation_count: u64,
}

/// The first occurrence of a broken rule.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    pub promise: Promise,
    pub rule: Rule,
    pub message: String,
    pub time: Timestamp,
    pub shard: Option<ShardId>,
    /// How often the rule was broken in the whole history.
    pub occurrence_count: u64,
    /// In causal order.
    pub evidence: Vec<Step>,
    /// The latest earlier crash on `shard` or, if the rule concerns one disk, of that disk.
    pub crash: Option<CrashSummary>,
    /// The limit that expired at `time`, if a scenario line had its own.
    #[serde(default)]
    pub timeout: Option<Duration>,
    /// A sample of the occurrences, in the order of time, if each of them is an expired timeout.
    #[serde(default)]
    pub expiries: Vec<Expiry>,
}

/// When a timeout of a client expired, and what its progress depended on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expiry {
    pub time: Timestamp,
    pub load_process: u32,
    /// The only shard that was needed, or `None` if any may have been.
    pub shard: Option<ShardId>,
}

impl Violation {
    /// A single occurrence without a shard, evidence or a crash.
    pub fn new(rule: Rule, time: Timestamp, message: String) -> Self {
        Self {
            promise: rule.promise(),
            rule,
            message,
            time,
            shard: None,
            occurrence_count: 1,
            evidence: Vec::new(),
            crash: None,
            timeout: None,
            expiries: Vec::new(),
        }
    }
}

/// One event of an explanation. With a `peer`, it is a message from `actor` to that peer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    pub time: Timestamp,
    pub actor: Actor,
    pub peer: Option<Actor>,
    pub text: String,
}

impl Step {
    pub fn new(time: Timestamp, actor: Actor, text: impl Into<String>) -> Self {
        Self { time, actor, peer: None, text: text.into() }
    }

    pub fn with_peer(self, peer: Actor) -> Self {
        Self { peer: Some(peer), ..self }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Actor {
    Client(ClientId),
    /// A shard's committed log, or whichever replica leads it.
    Shard(ShardId),
    Server(ReplicaId),
    Disk(ReplicaId),
    Harness,
}

impl std::fmt::Display for Actor {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.pad(&match self {
            Self::Client(client) => format!("c{client}"),
            Self::Shard(shard) => format!("s{shard}"),
            Self::Server(replica) => replica.to_string(),
            Self::Disk(replica) => format!("{replica} disk"),
            Self::Harness => "harness".to_owned(),
        })
    }
}

/// One power loss of one disk, as the checker derived it from the disk's trace.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CrashSummary {
    pub crash_id: u64,
    pub replica: ReplicaId,
    pub time: Timestamp,
    /// Writes that were submitted, and neither durable nor replaced by a durable write.
    pub pending_write_count: u64,
    /// Pending writes that share a sector with an earlier pending write.
    pub overwrite_count: u64,
    /// Pending writes with a sector that fell back to an earlier version.
    pub lost_write_count: u64,
    /// The pending writes in submission order, run-length encoded.
    pub write_outcomes: Vec<(WriteOutcome, u64)>,
    pub is_reachable: bool,
    /// The torn and the lost writes, in submission order.
    #[serde(default)]
    pub lost_writes: Vec<LostWrite>,
}

/// A pending write of which some or all sectors fell back to an earlier version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostWrite {
    pub first_sector: u64,
    pub sector_count: u64,
    pub lost_sector_count: u64,
    /// The end of the log in the write's last frame, if it is a log write.
    pub log_end: Option<LogPosition>,
}

/// Whether none, some or all sectors of a pending write fell back to an earlier version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum WriteOutcome {
    Kept,
    Torn,
    Lost,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Measurements {
    pub record_count: u64,
    pub operations: OperationCounts,
    /// From the scheduled time of each operation to its first result, provisional or final.
    pub latency: Latency,
    /// `latency` without the time in which a shard that the operation names had an outage.
    #[serde(default)]
    pub net_latency: Latency,
    /// For each operation on all stripes, the longest part of it in which they were available together.
    #[serde(default)]
    pub stripe_wait: Latency,
    /// `latency` for operations that needed no faulted shard: directly, through lock waits or
    /// through client order.
    pub healthy_latency: Latency,
    /// The part of `healthy_latency` that overlapped a fault on another shard.
    pub healthy_latency_during_faults: Latency,
    /// The operations that overlapped neither a fault nor the backlog after one. Those before the
    /// first fault are left out too, because they open connections and fill caches.
    pub fault_free_latency: Latency,
    /// For each fsync that waited through an election or a thaw: the time from then to its result.
    pub fsync_recovery: Latency,
    /// By origin shard.
    #[serde(default)]
    pub shard_latencies: BTreeMap<ShardId, ShardLatency>,
    /// Those with the highest `latency`, `net_latency` and `healthy_latency`, slowest first.
    #[serde(default)]
    pub slowest_operations: Vec<SlowOperation>,
    /// By fault id.
    pub fault_coverage: BTreeMap<u32, FaultCoverage>,
    /// `latency` for each [`TIMELINE_INTERVAL`] in which an operation ended, by its start. Its
    /// `operation_count` leaves out the operations that ended without a result.
    pub timeline: Vec<(Timestamp, Latency)>,
    pub stalls: Vec<Stall>,
    /// Every leader after the first of its shard.
    pub leader_changes: Vec<LeaderChange>,
    /// The longest path of simultaneous wait-for edges on distinct shards.
    pub lock_chain_depth: u32,
    pub crashes: Vec<CrashSummary>,
    /// How often a replica froze, on command or at a crash point.
    #[serde(default)]
    pub freeze_count: u64,
    #[serde(default)]
    pub backups: BackupCounts,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupCounts {
    /// The backups that restored to a consistent cut.
    pub verified: u64,
    /// Those of `verified` at whose cut a transaction was in doubt, and later committed.
    pub with_in_doubt_transaction: u64,
}

/// The conditions on the shards of one fault.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FaultCoverage {
    /// Clients that died while their fsync waited for one of the shards.
    pub killed_waiters: u64,
    /// Disks that were corrupted, or replaced with an empty or an old image.
    pub damaged_disks: u64,
    pub dropped_messages: u64,
    pub delayed_messages: u64,
    pub clock_jumps: u64,
    /// The deepest lock chain with an operation on one of the shards, at the instant of an action.
    pub lock_chain_depth: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Latency {
    pub operation_count: u64,
    pub p50: Duration,
    pub p99: Duration,
    pub max: Duration,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardLatency {
    pub all: Latency,
    pub healthy: Latency,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlowOperation {
    pub id: RequestId,
    pub kind: OperationKind,
    /// The origin. An fsync has none.
    pub shard: Option<ShardId>,
    pub scheduled: Timestamp,
    pub latency: Duration,
    /// Absent in the report of an earlier release.
    #[serde(default)]
    pub net_latency: Option<Duration>,
    /// It timed out, or was lost or evicted.
    #[serde(default)]
    pub lacks_result: bool,
    /// Whether it counts toward the healthy latency.
    pub is_healthy: bool,
    /// Divides `latency`.
    pub waits: BTreeMap<WaitCause, Duration>,
}

/// What an operation waited for. An instant to which several causes apply belongs to the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[derive(strum::Display)]
#[strum(serialize_all = "lowercase")]
pub enum WaitCause {
    /// The load process invoked it after its scheduled time.
    Load,
    /// A shard that it needed had no serving leader.
    Outage,
    /// From the start of its first wait for a lock to the end of its last.
    Lock,
    /// From the first to the last message of its transactions between shards.
    Transaction,
    /// Its client held it back for an inode id, a credit or an earlier mutation.
    Client,
    /// Any other time after an outage of a shard that it needed.
    Backlog,
    /// The rest: the network, the leader's queue, execution, disk reads and flushes.
    Service,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperationCounts {
    pub invoked: u64,
    /// Operations with a final result, which may be an errno.
    pub completed: u64,
    /// Operations whose definite outcome was compared with the model.
    pub checked: u64,
    /// Those of `completed` that a client answered from its leases. They have no part in any latency.
    #[serde(default)]
    pub cached: u64,
    pub lost: u64,
    /// Those of `lost` that had a provisional reply.
    pub provisional_lost: u64,
    pub timed_out: u64,
    /// Rejected by the client without being sent.
    pub refused: u64,
    /// Operations that ended without a result, in any way.
    pub failed: u64,
    pub dead_clients: u64,
    pub cross_shard: u64,
    /// Renames with a result whose directories are on different shards.
    pub cross_shard_renames: u64,
    pub errnos: BTreeMap<OperationKind, BTreeMap<Errno, u64>>,
    /// Divides `checked`.
    pub by_kind: BTreeMap<OperationKind, u64>,
}

impl OperationCounts {
    pub(crate) fn add_cached_results(
        &mut self,
        kind: OperationKind,
        errno: Option<Errno>,
        count: u64,
    ) {
        self.invoked += count;
        self.completed += count;
        self.cached += count;
        if let Some(errno) = errno {
            *self.errnos.entry(kind).or_default().entry(errno).or_default() += count;
        }
    }

    pub(crate) fn add_counts(&mut self, other: &Self) {
        self.invoked += other.invoked;
        self.completed += other.completed;
        self.cached += other.cached;
        self.lost += other.lost;
        self.provisional_lost += other.provisional_lost;
        self.timed_out += other.timed_out;
        self.refused += other.refused;
        self.failed += other.failed;
        self.dead_clients += other.dead_clients;
        self.cross_shard += other.cross_shard;
        self.cross_shard_renames += other.cross_shard_renames;
        for (&kind, errnos) in &other.errnos {
            for (&errno, count) in errnos {
                *self.errnos.entry(kind).or_default().entry(errno).or_default() += count;
            }
        }
        for (&kind, count) in &other.by_kind {
            *self.by_kind.entry(kind).or_default() += count;
            self.checked += count;
        }
    }
}

/// From the action that stopped a shard's leader until a client received the sync reply of a
/// mutation that was executed in a later term.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stall {
    pub fault_id: u32,
    pub shard: ShardId,
    /// The name of the action, such as `power-off` or `kill`.
    pub action: ActionKind,
    pub start: Timestamp,
    pub duration: Duration,
    /// Whether a majority of the replicas kept running throughout.
    pub is_quorum_intact: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderChange {
    pub time: Timestamp,
    pub leader: ReplicaId,
    pub term: Term,
    /// The fault that explains it. Without one, the election is spurious.
    pub fault_id: Option<u32>,
}
