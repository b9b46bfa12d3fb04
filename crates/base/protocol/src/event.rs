//! What clients and servers report about themselves, for a history.

use std::time::Duration;

use bytes::Bytes;
use flushline_faults::CrashPoint;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    Call, ClientId, Durability, InodeId, LogPosition, Lsn, Notice, OperationResult, PackedEntries,
    Prepare, ReplicaIndex, RequestId, Sequence, Success, Term, TransactionId,
};

/// What an application asked of its client, and what the client returned. The requests that a client
/// issues by itself, such as id grants, are operations too.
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
    /// Precedes every other event of an application's session. Histories without it also lack the
    /// following variants.
    SessionOpened(ClientId),
    /// The first attempt of `id` has `inode` instead of the placeholder in its call.
    IdAssigned {
        id: RequestId,
        inode: InodeId,
    },
    /// The application was told that it may have missed notices.
    WatchGap {
        client: ClientId,
        directory: InodeId,
    },
    WatchEnded {
        client: ClientId,
        directory: InodeId,
    },
    /// The process of the stream's clients did not run for this long before the record.
    Stalled(Duration),
    /// The shard's answer to a provisional operation that had completed as `TimedOut`.
    Resolved {
        id: RequestId,
        completion: Completion,
    },
    /// Precedes every request of the resolution.
    PathInvoked {
        id: crate::ResolutionId,
        call: Box<crate::PathCall>,
    },
    /// Once per resolution, unless the client dies. `None` if a step got no definite result.
    PathCompleted {
        id: crate::ResolutionId,
        completion: Option<Box<crate::PathCompletion>>,
    },
    /// Precedes the success of a read of all stripes of a directory, with its position on each.
    StripesRead {
        id: RequestId,
        positions: Vec<LogPosition>,
    },
    /// Stands for an `Invoked` and an immediate [`Completion::Refused`]. `shard` is the origin.
    Refused {
        id: RequestId,
        kind: crate::OperationKind,
        shard: crate::ShardId,
        schedule_delay_ms: u32,
    },
    /// The first attempt of an operation without a result that is sent at an age of one second or more.
    SentLate(RequestId),
    /// Replaces `SessionOpened` if a setattr of a striped directory's times writes only stripe 0.
    SessionStarted(ClientId),
    /// Replaces `SessionStarted` if stripes count imports, and their ctimes never decrease.
    SessionCreated(ClientId),
    /// Stands for a `Completed` at `position` that repeats the success of the operation's `Provisional`.
    Saved {
        id: RequestId,
        position: LogPosition,
    },
    /// A read or an open that the client answered from its leases. Its time is that at which the client read
    /// its clock. The position of `completion` is saved, and precedes no grant that the result is derived from.
    CachedRead {
        id: RequestId,
        call: Box<Call>,
        completion: Box<Completion>,
    },
    /// The application closes the handle that the `CachedRead` of `id` has opened.
    CachedClose {
        id: RequestId,
    },
    /// Like `Died`, for the session in which a cache sends its own requests.
    HolderDied(ClientId),
    /// Replaces `SessionCreated` if only its owner may change the `user.` attributes of a sticky directory.
    SessionEstablished(ClientId),
}

/// The handle of [`EntryLabel::InodePinned`].
pub const PIN_HANDLE: RequestId = RequestId { client: crate::PIN_CLIENT, sequence: Sequence(0) };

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
    /// Like `NotSent`, because the client had a backlog. Release 0.2.0 recorded this as `NotSent`.
    Refused,
    /// Like `Lost`, because the shard had a backlog of transactions.
    RefusedByShard,
}

impl Completion {
    pub fn from_result(position: LogPosition, result: &OperationResult) -> Self {
        match result {
            Ok(success) => Self::from_success(position, success),
            Err(_) => Self::Finished { position, result: result.clone() },
        }
    }

    pub fn from_success(position: LogPosition, success: &Success) -> Self {
        match success {
            Success::Page { entries, is_last } => {
                Self::Listed { position, page: PageDigest::new(entries, *is_last) }
            }
            _ => Self::Finished { position, result: Ok(success.clone()) },
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageDigest {
    pub entry_count: u32,
    pub is_last: bool,
    /// Covers every name, id and kind, in order.
    #[serde(with = "crate::decimal")]
    pub digest: u64,
}

impl PageDigest {
    pub fn new(entries: &PackedEntries, is_last: bool) -> Self {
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
    /// `Received::Acknowledgement` without its read round. Only stored histories have it.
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
    /// From here on this process counts quorums with this configuration, the last in its log. Until
    /// its first such event, a process uses that of a new shard.
    ConfigurationAdopted(Box<crate::Configuration>),
    /// Recorded by the driver before the replica handles the input.
    Received(crate::Received),
    /// Recorded by the driver for a `Fetched` or `Begin` message: the sender's own unlocked values in
    /// it. They are audited like a read: `position` is saved, and its state has these values.
    FactsSent {
        position: LogPosition,
        /// With the child of an entry, the parent of a directory or the id of an inode, if it exists.
        facts: Vec<(crate::RecordKey, Option<InodeId>)>,
    },
    /// A peer has other records than this replica at the applied position `lsn`.
    RecordsDiffer {
        lsn: crate::Lsn,
    },
    /// Recorded by the driver: the next output breaks a rule of the membership, or else of elections,
    /// that needs more of the messages than the history has.
    AuditFailed {
        is_membership: bool,
        description: Box<str>,
    },
    /// Stands for an `Applied` event for each of its entries.
    AppliedRange(AppliedRange),
    /// Stands for a [`Received::Read`](crate::Received::Read) for each of these.
    ReadsReceived(Vec<RequestId>),
    /// Stands for a [`Sent::Reply`](crate::Sent::Reply) for each of these.
    RepliesSent(Vec<(RequestId, LogPosition, crate::ReplyClass)>),
    /// Like [`Self::OutOfSpace`], for `EDQUOT`.
    OverQuota {
        position: LogPosition,
    },
}

/// Consecutive entries of one term.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppliedRange {
    pub first: LogPosition,
    /// The encoding of each label as a byte string, so that a replica need not decode it.
    labels: Bytes,
}

impl AppliedRange {
    /// Each of `labels` is an argument of [`EntryLabel::from_bytes`].
    pub fn new<'a>(first: LogPosition, labels: impl Iterator<Item = &'a [u8]>) -> Self {
        let mut bytes = Vec::with_capacity(16 * labels.size_hint().0.max(1));
        for label in labels {
            crate::codec::encode_into(&label.len(), &mut bytes);
            bytes.extend_from_slice(label);
        }
        Self { first, labels: bytes.into() }
    }

    pub fn from_entry(position: LogPosition, label: &EntryLabel) -> Self {
        Self::new(position, [&crate::codec::encode(label)[..]].into_iter())
    }

    /// Returns the encodings of all labels.
    pub fn as_bytes(&self) -> &[u8] {
        &self.labels
    }

    /// Returns `None` for an empty range.
    pub fn find_last_position(&self) -> Option<LogPosition> {
        Some(self.iterate_labels().last()?.0)
    }

    pub fn iterate_entries(&self) -> impl Iterator<Item = (LogPosition, EntryLabel)> {
        self.iterate_labels().map(|(position, label)| (position, EntryLabel::from_bytes(label)))
    }

    /// Like [`Self::iterate_entries`], with the argument of [`EntryLabel::from_bytes`].
    pub fn iterate_labels(&self) -> impl Iterator<Item = (LogPosition, &[u8])> {
        let mut input = &self.labels[..];
        (self.first.lsn.0..u64::MAX).map_while(move |lsn| {
            let label;
            (label, input) = crate::codec::decode_prefix(input).ok()?;
            Some((LogPosition { lsn: Lsn(lsn), ..self.first }, label))
        })
    }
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
    /// Deletes the reply records of an idle client, which may go on using its id.
    Released(ClientId),
    /// Raises the shard's next inode number by this count.
    IdsSkipped(u64),
    /// Changes nothing. Every replica keeps a snapshot of its state here, for a backup.
    BackupCut,
    /// Opens the inode with [`PIN_HANDLE`], until its `HandleReclaimed`.
    InodePinned(InodeId),
    /// Rejects every client of the node from here on.
    NodeFenced(crate::ClientNodeId),
    /// Registers on an added shard a consumer of the changelog that it lacked.
    ConsumerAdded(crate::Name),
}

impl EntryLabel {
    /// The entries that consensus appends by itself have an empty label.
    pub fn from_bytes(label: &[u8]) -> Self {
        Self::decode_with_error(label).0
    }

    /// Also returns the `ENOSPC` or `EDQUOT` with which the entry fails its mutation. That follows the
    /// label, because neither results from the namespace.
    pub fn decode_with_error(label: &[u8]) -> (Self, Option<crate::Errno>) {
        crate::codec::decode_extended(label).unwrap_or((Self::Internal, None))
    }
}

/// The stored records of one replica that exist only for a session or a transaction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InternalRecordCounts {
    /// Reply records, including the acknowledged ones that still take space.
    pub reply_count: u64,
    pub handle_count: u64,
    pub prepare_count: u64,
    pub decision_count: u64,
}
