//! The events of a history.

use std::time::Duration;

use flushline_faults::CrashPoint;
use flushline_protocol::{
    Call, ClientId, DirectoryEntry, Durability, InodeId, LogPosition, Lsn, NamespaceRecord, Notice,
    OperationResult, Prepare, RecordKey, ReplicaId, ReplicaIndex, ReplicaStatus, RequestId,
    Sequence, ShardId, Success, Term, Timestamp, TransactionId,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Who recorded a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Source {
    Harness,
    /// The simulated disk of a replica. A replica on a real file has no such stream.
    Disk(ReplicaId),
    /// The successive processes of a replica.
    Server(ReplicaId),
    /// The clients of one load process.
    Clients(u32),
    Scan(ReplicaId),
    /// What an agent's audit of a replica's server and disk streams passes to the controller. Its
    /// records are the checker's own, not [`Event`]s.
    Audit(ReplicaId),
}

/// An output is timestamped before it leaves and an input after it arrives, so on one clock a cause
/// is never later than its effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub time: Timestamp,
    pub event: Event,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    Client(ClientEvent),
    Server(ServerEvent),
    Disk(DiskEvent),
    Harness(HarnessEvent),
    Scan(ScanEvent),
}

/// What an application asked of its client, and what the client reported. Id grants, which the
/// client issues by itself, are operations too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClientEvent {
    /// Recorded once, before the first attempt is sent.
    Invoked {
        id: RequestId,
        call: Call,
        durability: Durability,
        /// How long before this record the operation was due. Its latency starts there.
        schedule_delay: Duration,
    },
    /// At most once per operation. `position` may be lost, and a replay may take another.
    Provisional {
        id: RequestId,
        position: LogPosition,
        success: Success,
    },
    /// Once per operation, unless the client dies. For a provisional operation, this is the
    /// confirmation that it is saved or the report that it is lost.
    Completed {
        id: RequestId,
        completion: Completion,
    },
    /// Covers every operation of this client whose `Provisional` event precedes it.
    FsyncInvoked {
        id: RequestId,
        schedule_delay: Duration,
    },
    /// `unsaved` names the covered operations that were lost or whose outcome is unknown, and that
    /// no earlier fsync has named. The fsync succeeded if it is empty.
    FsyncCompleted {
        id: RequestId,
        unsaved: Vec<Sequence>,
    },
    NoticeReceived(Notice),
    /// The client stopped without resolving its operations. Each may still execute.
    Died(ClientId),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Completion {
    /// `position` is that of the reply, on the operation's origin shard.
    Finished { position: LogPosition, result: OperationResult },
    /// A successful readdir, whose entries would dominate the size of the history.
    Listed { position: LogPosition, page: PageDigest },
    /// Must have no effect.
    Lost,
    /// Rejected before any attempt was sent. Must have no effect.
    NotSent,
    /// The deadline passed. A mutation may take effect, even later.
    TimedOut,
    /// The client was evicted. A mutation may have taken effect before the eviction.
    Evicted,
}

impl Completion {
    pub fn from_result(position: LogPosition, result: &OperationResult) -> Self {
        match result {
            Ok(Success::Page { entries, is_last }) => {
                Self::Listed { position, page: PageDigest::new(entries, *is_last) }
            }
            _ => Self::Finished { position, result: result.clone() },
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageDigest {
    pub entry_count: u32,
    pub is_last: bool,
    /// Covers every name, id and kind, in order.
    pub digest: u64,
}

impl PageDigest {
    pub fn new(entries: &[DirectoryEntry], is_last: bool) -> Self {
        let digest = entries.iter().fold(0, |digest: u64, entry| {
            xxh3_64_with_seed(entry.name.as_bytes(), digest ^ entry.child.id.0)
                .wrapping_mul(2 * entry.child.kind as u64 + 1)
        });
        Self { entry_count: entries.len() as u32, is_last, digest }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ServerEvent {
    /// A new process: not frozen, with no waiters and no acknowledgements received.
    Started,
    /// Recorded by the driver for every message to a client or a peer.
    Sent(crate::Sent),
    /// Recorded by the driver before the replica handles the message.
    AcknowledgementReceived {
        from: ReplicaIndex,
        term: Term,
        lsn: Lsn,
    },
    /// The order witness, which the checker verifies and does not trust. Every replica reports each
    /// entry that it applies, before any output that relies on the entry being saved. It repeats
    /// entries after a restart, and skips those that it receives in a snapshot.
    Applied {
        position: LogPosition,
        entry: EntryLabel,
    },
    Frozen {
        crash_point: Option<CrashPoint>,
    },
    Thawed,
    StartedLeading {
        term: Term,
    },
    StoppedLeading,
    /// `waiter` queued for a lock behind `blocker`. The wait also ends with the leadership.
    LockWaitStarted {
        waiter: RequestId,
        blocker: RequestId,
    },
    LockWaitEnded {
        waiter: RequestId,
    },
    /// The replica is about to format its intact disk, because a snapshot does not fit beside its
    /// data. It rejoins as after an empty disk.
    FormattingForSpace,
    /// The entry that the leader appends at `position` fails its operation with `ENOSPC`, because a
    /// shard is low on space. The checker needs this for a client that never learns the result.
    OutOfSpace {
        position: LogPosition,
    },
    /// What the network rules that now end did to the messages of this shard and its clients.
    MessagesFiltered {
        dropped_count: u32,
        delayed_count: u32,
    },
    ClockJumped,
}

/// What a log entry claims to be. It carries no arguments or results: those come from the clients.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum EntryLabel {
    /// Changes nothing that a client can observe.
    Internal,
    /// A mutation executed on this shard alone, with success or an errno.
    Executed(RequestId),
    /// A mutation was recorded as lost.
    Lost(RequestId),
    /// This shard holds the transaction's locks from here until its `Resolved` entry.
    Prepared {
        transaction: TransactionId,
        request: RequestId,
    },
    /// The last participant's entry. If `is_executed`, the operation takes effect here, with
    /// success or an errno, atomically on this shard and those of `prepares`.
    Decided {
        transaction: TransactionId,
        request: RequestId,
        prepares: Vec<Prepare>,
        is_executed: bool,
    },
    /// Ends this shard's latest prepare of `transaction`; if `is_executed`, applies its part. A
    /// repeated vote can prepare a resolved transaction again; that prepare ends unexecuted.
    Resolved {
        transaction: TransactionId,
        is_executed: bool,
    },
    Evicted(ClientId),
    /// Closes a handle of an evicted client.
    HandleReclaimed {
        inode: InodeId,
        client: ClientId,
        handle: Sequence,
    },
}

impl EntryLabel {
    /// The entries that consensus appends by itself have an empty label.
    pub fn from_bytes(label: &[u8]) -> Self {
        flushline_protocol::codec::decode(label).unwrap_or(Self::Internal)
    }
}

/// The writes and flushes of a simulated disk, in the order in which it saw them. Ids are positive
/// and unique within the stream. Sectors are atomic units, and checksums are their CRC-32C.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskEvent {
    WriteSubmitted {
        id: u64,
        sector: u64,
        checksums: Vec<u32>,
        fua: bool,
        mark: Option<crate::LogMark>,
    },
    FlushSubmitted {
        id: u64,
    },
    /// Recorded before the server can learn of the completion.
    Completed {
        id: u64,
        is_success: bool,
    },
    /// The crashed image, for every sector written since the previous power loss or replacement.
    PowerLost {
        crash_id: u64,
        sectors: Vec<SectorState>,
    },
    /// A labelled fault replaced the whole content with an empty or an old image.
    Replaced,
    /// A labelled fault damaged a sector. Its content is unspecified until it is durably rewritten.
    Corrupted {
        sector: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SectorState {
    pub sector: u64,
    /// The write that the sector is claimed to hold; 0 for its content at the last power-on.
    pub write_id: u64,
    /// Computed from the bytes of the crashed image.
    pub checksum: u32,
    /// Present if `write_id` is 0: computed from the bytes of the image at the last power-on.
    pub initial_checksum: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HarnessEvent {
    /// `shards` may be unavailable from now until the matching `FaultEnded`.
    FaultStarted { fault_id: u32, description: String, shards: Vec<ShardId> },
    /// One step of a fault, such as `power-off`, for explanations and timelines.
    ActionApplied { fault_id: u32, replica: ReplicaId, action: String },
    /// Every replica of the fault's shards has caught up.
    FaultEnded { fault_id: u32 },
    /// Taken after faults and load have ended and the cluster has had time to become idle.
    FinalStatus { replica: ReplicaId, status: Box<ReplicaStatus> },
    /// Across machines, a cause may appear up to `uncertainty` after its effect. The largest value
    /// in the stream applies to the whole history.
    ClocksCompared { uncertainty: Duration },
    /// Some streams end early or are missing, for example because an agent was lost.
    RecordsLost { reason: String },
}

/// The final scan reads every record of an idle replica, and reports how they differ from the
/// initial namespace.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScanEvent {
    /// A record that the initial namespace lacks, or has with another value.
    Changed(NamespaceRecord),
    /// A record of the initial namespace that the replica lacks.
    Missing(RecordKey),
    Finished {
        applied: Lsn,
        record_count: u64,
    },
    /// Covers the records outside the namespace. It precedes `Finished`.
    InternalDigest {
        applied: Lsn,
        digest: u64,
    },
}
