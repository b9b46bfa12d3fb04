//! What a node reports to its caller.

use flushline_device::IoRequest;
use flushline_faults::CrashPoint;
use flushline_protocol::{
    Configuration, ConsensusMessage, EntryLabel, EntryRange, LogPosition, Lsn, ProcessList,
    ReadRound, ReplicaIndex, Term,
};
use flushline_store::{ReadToken, StartId, StoreError};

use crate::SavedPosition;
use crate::payload::split_payload;

/// Consecutive entries of one term.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AppliedEntries(pub(crate) EntryRange);

impl AppliedEntries {
    pub fn last_position(&self) -> SavedPosition {
        SavedPosition(self.0.last_position())
    }

    /// Yields the position and the label of each entry. The label is empty for the entries that the
    /// node appends by itself, which it may also do while serving.
    pub fn iter(&self) -> impl Iterator<Item = (LogPosition, &[u8])> {
        self.0
            .iter()
            .map(|(position, payload)| (position, split_payload(payload).unwrap_or_default().0))
    }

    /// Whether this is the cut of a backup, which is always applied alone.
    pub fn is_backup_cut(&self) -> bool {
        self.iter().next().is_some_and(|(_, label)| EntryLabel::is_backup_cut(label))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum NodeOutput {
    Disk(IoRequest),
    Message {
        to: ReplicaIndex,
        message: ConsensusMessage,
        processes: ProcessList,
    },
    /// A quorum has flushed the entries, and the store shows their writes as saved.
    Applied(AppliedEntries),
    /// The node leads and has applied its whole log. At most once per term.
    StartedServing {
        term: Term,
    },
    /// Proposals that are not yet applied may or may not survive. Unconfirmed rounds are void.
    StoppedServing,
    /// Covers all earlier rounds that were requested since `StartedServing`.
    ReadRoundConfirmed(ReadRound),
    /// A store read that missed the cache with this token can run again.
    BlockLoaded(ReadToken),
    /// Every earlier output precedes this protocol step, and every later output follows it.
    CrashPoint(CrashPoint),
    /// An intact disk is about to be formatted, because a snapshot does not fit beside its tree.
    FormattingForSpace,
    /// A peer has other records than this replica at this applied position.
    RecordsDiffer(Lsn),
    /// Every later output relies on quorums of this configuration.
    ConfigurationAdopted(Box<Configuration>),
    /// The second entry of a membership change is applied.
    MembershipChanged,
    /// The driver stores the id durably outside the disk, before it acts on any later output.
    /// The default id matches no disk.
    RecordStart(StartId),
    /// The last output. The process must exit.
    Fatal(NodeError),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NodeError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("log entry {0} has a malformed payload")]
    MalformedEntry(LogPosition),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TransferError {
    #[error("this replica is not the serving leader")]
    NotServing,
    #[error("the shard has no replica {0}")]
    UnknownReplica(ReplicaIndex),
    #[error("replica {0} is unreachable or still catching up")]
    TargetNotReady(ReplicaIndex),
}
