//! The events of a history.

use std::time::Duration;

use flushline_faults::ActionKind;
use flushline_protocol::{
    ClientEvent, Lsn, NamespaceRecord, RecordKey, ReplicaId, ReplicaStatus, ServerEvent, ShardId,
    Timestamp,
};
use serde::{Deserialize, Serialize};

/// Who recorded a stream. It displays as the stem of the stream's file names.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    derive_more::Display,
)]
pub enum Source {
    #[display("harness")]
    Harness,
    /// The simulated disk of a replica. A replica on a real file has no such stream.
    #[display("disk-{_0}")]
    Disk(ReplicaId),
    /// The successive processes of a replica.
    #[display("server-{_0}")]
    Server(ReplicaId),
    /// The clients of one load process.
    #[display("clients-{_0}")]
    Clients(u32),
    #[display("scan-{_0}")]
    Scan(ReplicaId),
    /// What an agent's audit of a replica's server and disk streams passes to the controller. Its
    /// records are the checker's own, not [`Event`]s.
    #[display("audit-{_0}")]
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
    /// What a successful read returns: computed from the bytes that the server receives, and
    /// recorded at the moment at which the disk selects them.
    ReadCompleted {
        sector: u64,
        checksums: Vec<u32>,
    },
    /// Replaces `Completed` for a flush that fails as on Linux, which marks the pages clean. No later
    /// flush covers the writes that this one would have covered, and reads may or may not return them.
    FlushFailedDroppingWrites {
        id: u64,
    },
    /// Follows `Replaced` if the new content names another replica as its owner.
    Foreign,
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
    FaultStarted {
        fault_id: u32,
        description: String,
        shards: Vec<ShardId>,
    },
    /// One step of a fault, such as `power-off`, for explanations and timelines.
    ActionApplied {
        fault_id: u32,
        replica: ReplicaId,
        action: ActionKind,
    },
    /// Every replica of the fault's shards has caught up.
    FaultEnded {
        fault_id: u32,
    },
    /// Taken after faults and load have ended and the cluster has had time to become idle.
    FinalStatus {
        replica: ReplicaId,
        #[serde(with = "crate::stored_status")]
        status: Box<ReplicaStatus>,
    },
    /// Across machines, a cause may appear up to `uncertainty` after its effect. The largest value
    /// in the stream applies to the whole history.
    ClocksCompared {
        uncertainty: Duration,
    },
    /// Some streams end early or are missing, for example because an agent was lost.
    RecordsLost {
        reason: String,
    },
    /// Precedes the first request of the backup with this number.
    BackupStarted {
        backup: u32,
    },
    /// The cut entry of each shard is saved. If a backup has several cuts, it contains the last.
    BackupCut {
        backup: u32,
        positions: Vec<flushline_protocol::LogPosition>,
    },
    BackupRestored {
        backup: u32,
        shards: Vec<crate::RestoredShard>,
    },
    /// The servers of `count` empty shards from `first` on start after this event.
    ShardsAdded {
        first: ShardId,
        count: u16,
    },
    /// Follows the `FinalStatus` of `replica`, if every client has closed its connections by then.
    SubscriptionsCounted {
        replica: ReplicaId,
        count: u64,
    },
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
        #[serde(with = "flushline_protocol::decimal")]
        digest: u64,
    },
    /// Counts the records of `InternalDigest`. It precedes `Finished`.
    InternalCounts(flushline_protocol::InternalRecordCounts),
}
