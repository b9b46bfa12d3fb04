//! Messages between the members of one shard. Any may be lost, repeated or reordered.
//!
//! `docs/spec/replication.md` gives the rules that connect them.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Configuration, EntryRange, Era, IntegrityMessage, LogPosition, Lsn, ReplicaIndex, Term,
    Timestamp,
};

/// Names one process of a member. Of two processes, only the one with the greater id counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProcessId {
    /// The start time, or one more than the ordinal of the process that this one supersedes.
    #[serde(with = "postcard::fixint::le")]
    pub ordinal: u64,
    #[serde(with = "postcard::fixint::le")]
    pub random: u32,
}

/// The latest process of each member that the sender of a message knows, its own included.
pub type ProcessList = Arc<[(ReplicaIndex, ProcessId)]>;

/// A random number that a response echoes. A replica replaces its nonce whenever it learns of a
/// restart, and then counts only the votes and acknowledgements that echo the new one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Nonce(#[serde(with = "postcard::fixint::le")] pub u64);

/// Numbers the requests of a leader's process to confirm its leadership, from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReadRound(pub u64);

#[derive(
    Clone, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr, strum::VariantNames,
)]
#[strum(serialize_all = "kebab-case")]
pub enum ConsensusMessage {
    /// Without entries, a heartbeat.
    Append(Append),
    /// Cumulative: the sender has flushed the leader's log up to `flushed`, and was still in `term`
    /// when it received `read_round`.
    AppendResponse {
        term: Term,
        nonce: Nonce,
        flushed: Lsn,
        read_round: ReadRound,
    },
    /// The sender's log differs from the leader's at `rejected`, and cannot match it beyond `hint`.
    AppendRejection {
        term: Term,
        rejected: Lsn,
        hint: LogPosition,
    },
    /// `term` is the term that the sender would enter.
    PreVoteRequest(VoteRequest),
    PreVoteResponse(VoteResponse),
    VoteRequest(VoteRequest),
    VoteResponse(VoteResponse),
    /// The leader asks the receiver to start an election at once.
    TimeoutNow {
        term: Term,
    },
    /// The sender has restarted. `nonce` identifies its process.
    RestartQuery {
        nonce: Nonce,
    },
    RestartResponse(RestartResponse),
    /// Rejects an append: the sender has no data, or its history may not be that of the leader.
    SnapshotRequest {
        term: Term,
        /// False if an append with `is_repairing` might still continue the sender's log.
        is_final: bool,
    },
    SnapshotChunk(SnapshotChunk),
    /// Without `progress`, the sender needs no more chunks. It asserts nothing about the disk.
    SnapshotResponse {
        term: Term,
        transfer_number: u64,
        progress: Option<SnapshotProgress>,
    },
    /// The era is that of the sender's last applied entry.
    Integrity(Box<IntegrityMessage>, Era),
    /// Answers a message from an earlier process than the one in this message's [`ProcessList`].
    Superseded,
    /// The shard has committed the removal of the receiver. The era is as in `Integrity`.
    Removed(Era),
    HealthReport(Box<HealthReport>),
    RecordRequest(RecordRequest),
    /// The highest values that a witness has durably recorded.
    RecordResponse {
        term: Term,
        nonce: Nonce,
        position: LogPosition,
        frontier: LogPosition,
        /// That of the request.
        read_round: ReadRound,
    },
    /// The sender has flushed the leader's log up to `flushed`, and acknowledges that after one more write.
    /// Meanwhile the leader may ask a witness to record it.
    FlushReport {
        term: Term,
        flushed: Lsn,
    },
}

/// A leader or a candidate asks a witness to raise its term and position.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordRequest {
    pub term: Term,
    pub nonce: Nonce,
    /// An entry of `term` that a quorum of replicas has flushed, or 0:0.
    pub position: LogPosition,
    /// A committed entry of `term`, or 0:0.
    pub frontier: LogPosition,
    /// The last one up to `position`, unless that is 0:0.
    pub configuration: Box<Configuration>,
    pub read_round: ReadRound,
}

/// What every member tells every other about ten times a second, and more often on request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HealthReport {
    /// Counts the sender's reports, so that a gap reveals a lost message.
    pub number: u64,
    /// On the sender's clock.
    pub sent_time: Timestamp,
    /// The `sent_time` of the receiver's last report, plus the time since that report arrived.
    pub echoed_time: Option<Timestamp>,
    pub latencies: Latencies,
    /// The longest unexpected delay that the sender has recently observed.
    pub jitter: Duration,
    /// Whether the sender considers itself fit to lead.
    pub is_fit: bool,
    /// Of the receiver's recent reports.
    pub inbound_loss: MessageLoss,
    /// Of both directions of the worst link in the sender's nearest quorum.
    pub quorum_loss: Option<MessageLoss>,
    pub cpu: Option<CpuPressure>,
    /// The sender suspects its links, and needs more samples to compare them with those of its peers.
    pub requests_frequent_reports: bool,
    /// The sender suspects its disk, and needs samples from peers that have nothing to read.
    pub requests_read_probes: bool,
    pub long_stalls: LongStalls,
}

/// Describes the reads of the last few seconds that took far longer than a transfer of the leadership.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LongStalls {
    /// One began while the replica led.
    pub has_leader_stall: bool,
    /// One began while it did not, or a slow read is still pending.
    pub has_follower_stall: bool,
}

/// Consecutive lost messages count as one gap, so that a short partition is no lossy link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MessageLoss {
    pub received_count: u16,
    pub gap_count: u16,
}

/// What the operating system says about the CPU time of a server's main thread.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CpuPressure {
    /// Equal for processes that compete for the same cores under the same quota.
    pub domain: u64,
    /// The share of the time in which the thread was runnable, but did not run.
    pub wait_percent: u8,
    /// The CPU time of all threads of the process, as a share of one core.
    pub used_percent: u16,
    /// The idle time of all cores that the thread may use, as a share of one core.
    pub idle_percent: Option<u16>,
    /// The time for which a hypervisor did not run those cores although they had work, as a share of one core.
    /// It is the mean of the last few samples.
    pub stolen_percent: u16,
    /// The same time as a share of all the time for which those cores had work.
    pub stolen_demand_percent: u8,
}

/// Each is `None` without enough recent samples.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Latencies {
    /// The round trip to the slowest voter of the nearest quorum.
    pub quorum: Option<Duration>,
    /// How late the process runs its timers.
    pub scheduling: Option<Duration>,
    pub flush: Option<Duration>,
    pub read: Option<Duration>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Append {
    pub term: Term,
    pub nonce: Nonce,
    /// The position before the first of `entries`.
    pub previous: LogPosition,
    pub entries: Vec<EntryRange>,
    pub frontier: Lsn,
    pub read_round: ReadRound,
    /// The leader has damage, of which the receiver may hold the last good copy.
    pub is_repairing: bool,
    /// The shard does not run on an older copy of its disks, or has begun an era since.
    pub is_history_current: bool,
    /// Present if the leader's log may be that of an older copy: it has no operation after this position.
    pub last_operation: Option<LogPosition>,
    /// Of the entries up to `previous`, until the receiver has acknowledged any.
    pub samples: Vec<EntrySample>,
    /// A member may lack the entries above this LSN. The receiver keeps them, in case it becomes the leader.
    pub retained_lsn: Option<Lsn>,
}

/// Reveals two logs that have different entries at one position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntrySample {
    pub position: LogPosition,
    /// The sum of the payload hashes after the next sample of the list, which is older, and up to
    /// `position`. The last sample hashes one entry.
    pub hash: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoteRequest {
    pub term: Term,
    pub nonce: Nonce,
    pub last: LogPosition,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoteResponse {
    pub term: Term,
    pub nonce: Nonce,
    pub is_granted: bool,
    /// An operator has forced the sender to start, so excluded members count in this election.
    pub is_forced: bool,
}

/// The flushed state of a replica that has discarded the querier's votes and acknowledgements.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestartResponse {
    pub nonce: Nonce,
    pub term: Term,
    pub position: LogPosition,
    /// False if the disk has neither log entries nor bulk-loaded records.
    pub has_data: bool,
    /// The disk is known to be old or empty, and the sender has not caught up yet.
    pub has_lost_data: bool,
    /// The disk is known to be no older copy.
    pub is_disk_current: bool,
    /// The last one that the sender has flushed or applied.
    pub configuration: Box<Configuration>,
    /// From a leader: the acknowledgement that it discarded. A querier behind it has an old disk.
    pub acknowledged: Option<Lsn>,
    /// Of the entries up to `position`.
    pub samples: Vec<EntrySample>,
    /// From a witness: the committed entry that it has recorded. Otherwise 0:0.
    pub frontier: LogPosition,
    /// The log has no operation after this position.
    pub last_operation: LogPosition,
}

impl RestartResponse {
    pub fn summarize_disk(&self) -> LogSummary {
        let Self { position: end, last_operation, is_disk_current, .. } = *self;
        LogSummary { end, last_operation, is_disk_current }
    }
}

/// What orders an older copy and a current disk. An *operation* is an entry that clients can observe, and a
/// copy gains none before it has begun an era.
#[derive(Clone, Copy, Debug)]
pub struct LogSummary {
    pub end: LogPosition,
    pub last_operation: LogPosition,
    pub is_disk_current: bool,
}

impl LogSummary {
    /// Whether this disk is a copy that lacks operations of `other`, and still has the more advanced log,
    /// because it has taken part in elections since it was restored.
    pub fn is_stale_copy_of(self, other: Self) -> bool {
        !self.is_disk_current
            && self.last_operation < other.last_operation
            && self.end > other.end
            // A later era shows that an operator has selected the copy.
            && self.end.term.era() == other.end.term.era()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotChunk {
    pub term: Term,
    /// Increases with each snapshot that the leader of `term` starts to send.
    pub transfer_number: u64,
    pub position: LogPosition,
    /// As of `position`.
    pub configuration: Box<Configuration>,
    /// An estimate of the disk space that the whole snapshot needs.
    pub size_bytes: u64,
    pub index: u64,
    /// Counts the chunks that the transfer has sent, repeated ones included.
    pub transmission_number: u64,
    pub data: Bytes,
    pub is_last: bool,
    /// The sender has no good copy of these keys, so the snapshot may lack some of their records.
    pub damaged_ranges: Vec<crate::KeyRange>,
    /// Of the entries up to `position`, which the receiver's log will lack.
    pub samples: Vec<EntrySample>,
    /// The snapshot has no operation after this position.
    pub last_operation: LogPosition,
    /// False if the leader's log may be that of an older copy.
    pub is_trusted: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotProgress {
    /// The store has consumed the chunks below this index.
    pub next_index: u64,
    /// The later chunks that have arrived, ascending.
    pub buffered_indexes: Vec<u64>,
    /// The highest that has arrived.
    pub transmission_number: u64,
}

impl ConsensusMessage {
    /// The names that [`Self::type_name`] returns.
    pub const TYPE_NAMES: &[&str] = <Self as strum::VariantNames>::VARIANTS;

    /// The kebab-case name by which a fault filter selects the message.
    pub fn type_name(&self) -> &'static str {
        self.into()
    }

    /// What the message asserts about its sender's disk.
    pub fn to_claim(&self) -> ConsensusClaim {
        match *self {
            Self::Append(Append { term, .. })
            | Self::SnapshotChunk(SnapshotChunk { term, .. })
            | Self::TimeoutNow { term } => ConsensusClaim::Leadership { term },
            Self::AppendResponse { term, flushed, .. } | Self::FlushReport { term, flushed } => {
                ConsensusClaim::Acknowledgement { term, lsn: flushed }
            }
            Self::VoteResponse(VoteResponse { term, is_granted: true, .. }) => {
                ConsensusClaim::Vote { term }
            }
            Self::RestartResponse(RestartResponse { term, position, .. })
            | Self::RecordResponse { term, position, .. } => {
                ConsensusClaim::FlushedState { term, position }
            }
            Self::AppendRejection { .. }
            | Self::PreVoteRequest(_)
            | Self::PreVoteResponse(_)
            | Self::VoteRequest(_)
            | Self::VoteResponse(_)
            | Self::RestartQuery { .. }
            | Self::Integrity(..)
            | Self::HealthReport(_)
            | Self::RecordRequest(_)
            | Self::Superseded
            | Self::Removed(_)
            | Self::SnapshotRequest { .. }
            | Self::SnapshotResponse { .. } => ConsensusClaim::Nothing,
        }
    }
}

/// The part of a [`ConsensusMessage`] that the checker audits against the sender's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ConsensusClaim {
    /// The sender has flushed the log of the leader of `term` up to `lsn`.
    Acknowledgement { term: Term, lsn: Lsn },
    /// The sender has flushed its vote for the receiver in `term`.
    Vote { term: Term },
    /// An append or heartbeat: the sender has flushed `term`, in which it leads.
    Leadership { term: Term },
    /// The sender has flushed `term`, and a log or a witness's record up to `position`.
    FlushedState { term: Term, position: LogPosition },
    /// Asserts nothing about the disk.
    Nothing,
}
