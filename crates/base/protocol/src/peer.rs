//! Messages between replicas, and the parts of a cross-shard transaction.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Child, ClientId, ConsensusMessage, Envelope, FileTime, Inode, InodeId, LeaderHint, LogPosition,
    Lsn, Name, Outcome, Request, RequestId, Sequence, ShardId, TransactionId,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PeerMessage {
    /// Within a shard.
    Consensus(ConsensusMessage, crate::ProcessList),
    /// Between the leaders of different shards. Any of these may be lost, repeated or reordered.
    Transaction(Box<TransactionMessage>),
    FindLeader,
    /// Answers `FindLeader`, or a transaction message that reached a replica that is not serving.
    /// The replica sends it again when it is next elected.
    Leader(LeaderHint),
    Relay(Box<Envelope>),
    /// How many transaction messages the sender's process has had from the receiver.
    Receipt {
        received_count: u64,
        is_answer: bool,
    },
    QueryReceipt,
}

#[derive(
    Clone, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr, strum::VariantNames,
)]
#[strum(serialize_all = "kebab-case")]
pub enum TransactionMessage {
    /// Asks for unlocked values from which the origin shard predicts the lock set.
    Fetch {
        request: RequestId,
        objects: Vec<Object>,
        /// An attempt has aborted, so the answer waits while one of `objects` has an overdue holder.
        is_retry: bool,
        /// The locks of that attempt on `objects`. The answer also waits for an overdue holder of these.
        retried_locks: Vec<Lock>,
        /// The call is a rename of a file onto the entry among `objects`.
        replacement: Option<Replacement>,
    },
    Fetched {
        request: RequestId,
        facts: Vec<Fact>,
        /// A saved entry of the sender whose state has these values.
        position: LogPosition,
        /// About how many calls have named the objects in the last second.
        access_count: u32,
        /// The object is a file on which transactions would queue, unless its shard decides them.
        is_contended: bool,
        turn: Option<Turn>,
    },
    /// From the origin shard to the first participant. The position is as in `Fetched`.
    Begin(Proposal, LogPosition),
    /// From a participant to the next ones: its prepare, the last of `prepares`, is saved.
    Vote(Proposal),
    /// From the last participant to the others.
    Decision(Decision),
    /// The transaction was decided and every participant saved the outcome, so a prepare that
    /// still names it came from a repeated vote.
    Retired(TransactionId),
    QueryResolved,
    /// Every prepare of the sender below `lsn` that the receiver decides is resolved, as of the sender's
    /// saved entry `position`.
    ResolvedBelow {
        lsn: Lsn,
        position: LogPosition,
    },
    /// From a shard that has restarted as a whole.
    QueryKnownLsn,
    /// The sender has saved an id grant, or the first mutation of its term, at this LSN. Answered with
    /// `KnownLsn` once that is stored.
    GrantSaved(Lsn),
    /// The last saved LSN of the receiver that the sender has seen.
    KnownLsn(Lsn),
    /// Asks whether the receiver's shard has a serving leader.
    Ping,
    Pong,
    StripeRequest(crate::StripeRequest),
    StripeResponse(crate::StripeResponse),
    /// Asks the deciding shard to abort the transaction unless it has decided. The sender's prepare, the
    /// last of `prepares`, is saved and blocks other calls.
    Wound(Proposal),
    /// Answers a begin without preparing it. The origin predicts again.
    Outdated {
        request: RequestId,
        attempt: u32,
        /// The rename would fail with `ENOSPC`, which the origin cannot predict.
        lacks_space: bool,
    },
    /// Like `KnownLsn`, from a shard that may have lost entries itself, and so may have seen a later LSN.
    TentativeKnownLsn(Lsn),
    /// The origin has refused the request, so its begin need not wait any longer.
    Withdraw {
        request: RequestId,
        attempt: u32,
    },
    Quota(crate::QuotaMessage),
}

/// Asks for a turn in the group of the renames onto one name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replacement {
    pub moved: Child,
    /// As in the proposal that follows.
    pub attempt: u32,
    /// About how many calls have named the source in the last second.
    pub access_count: u32,
}

/// The position of a rename in the group of its target.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Turn {
    First,
    /// The rename will replace this file, which the previous member moves. The target's shard must decide.
    After(Child),
}

/// A unit of locking and of dependency tracking.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Object {
    Entry(InodeId, Name),
    /// An inode; for a directory, without the parts that belong to `Contents`.
    Inode(InodeId),
    /// The set of names in a directory, with its size, link count, mtime and ctime.
    Contents(InodeId),
    Parent(InodeId),
    Handle {
        inode: InodeId,
        client: ClientId,
        handle: Sequence,
    },
    /// The next inode number that a shard will grant.
    NextNumber(ShardId),
    /// The reply record of a request on its origin shard.
    Reply(ShardId, RequestId),
    /// The extended attributes that do not fit in the record of an inode. A change also writes that record.
    Xattrs(InodeId),
    /// Names the fact with what a participant has charged to quotas. It is neither stored nor locked.
    Charges(ShardId),
}

impl Object {
    #[inline]
    pub fn shard(&self) -> ShardId {
        match self {
            Self::Entry(inode, _)
            | Self::Inode(inode)
            | Self::Contents(inode)
            | Self::Parent(inode)
            | Self::Xattrs(inode)
            | Self::Handle { inode, .. } => inode.shard(),
            Self::NextNumber(shard) | Self::Reply(shard, _) | Self::Charges(shard) => *shard,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockMode {
    Shared,
    /// A commutative update: compatible with other updates, but not with readers.
    Update,
    Exclusive,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lock {
    pub object: Object,
    pub mode: LockMode,
}

/// The stored value of an object; `None` if it does not exist.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fact {
    pub object: Object,
    pub value: Option<Bytes>,
}

/// The log entry in which a participant prepared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Prepare {
    pub shard: ShardId,
    pub position: LogPosition,
}

/// How a proposal visits its participants. The default is one at a time, in ascending order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    /// The participant that comes last instead of the highest one.
    pub deciding_shard: Option<ShardId>,
    /// The participants between the first and the last one prepare at the same time.
    pub is_parallel: bool,
    /// The participant that comes first instead of the lowest one. It may change the other participants.
    pub first_shard: Option<ShardId>,
}

/// A transaction on its way through the shards of `locks`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    pub request: Request,
    /// Counts the origin's aborted proposals for this request, to tell a new one from a repeat.
    pub attempt: u32,
    pub locks: Vec<Lock>,
    /// Locked values for the shards in `prepares`; predictions for the others.
    pub facts: Vec<Fact>,
    pub prepares: Vec<Prepare>,
    /// The operation would add a record to a shard in `prepares` that is low on space.
    pub lacks_space: bool,
    pub route: Route,
}

impl Proposal {
    /// Unless the route names it, that is the highest participant other than its `first_shard`.
    pub fn find_deciding_shard(&self) -> ShardId {
        let shards = self.locks.iter().map(|lock| lock.object.shard());
        let later_shards = shards.filter(|&shard| Some(shard) != self.route.first_shard);
        self.route.deciding_shard.or_else(|| later_shards.max()).unwrap_or_default()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decision {
    pub transaction: TransactionId,
    pub request: RequestId,
    /// The last participant's entry that holds the decision.
    pub position: LogPosition,
    /// The prepares that the decision applies to. Any other prepare with this id aborts.
    pub prepares: Vec<Prepare>,
    /// `None` aborts the attempt without a result, for example because its lock set was outdated.
    pub outcome: Option<Outcome>,
    pub effects: Vec<Effect>,
}

/// One change to the state of one shard. A value of `None` deletes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Effect {
    SetEntry {
        parent: InodeId,
        name: Name,
        child: Option<Child>,
    },
    CreateInode(Inode),
    UpdateInode(Inode),
    DeleteInode(InodeId),
    /// May be applied in any order with other `UpdateContents`, which affects only the times.
    UpdateContents {
        directory: InodeId,
        time: FileTime,
        size_change: i8,
        link_change: i8,
    },
    SetParent {
        directory: InodeId,
        parent: Option<InodeId>,
    },
    SetHandle {
        inode: InodeId,
        client: ClientId,
        handle: Sequence,
        is_open: bool,
    },
    SetNextNumber {
        shard: ShardId,
        number: u64,
    },
    /// Like `UpdateContents`, for an import: the directory keeps its mtime.
    AddEntries {
        directory: InodeId,
        time: FileTime,
        entry_count: u32,
        subdirectory_count: u32,
    },
    /// `value` is the stored form of an [`Object::Xattrs`].
    SetXattrs {
        inode: InodeId,
        value: Option<Bytes>,
    },
}

impl Effect {
    /// The shard of the object that the effect changes.
    #[inline]
    pub fn shard(&self) -> ShardId {
        match self {
            Self::SetEntry { parent, .. } => parent.shard(),
            _ => self.to_object().shard(),
        }
    }

    /// Returns the object that the effect changes.
    #[inline]
    pub fn to_object(&self) -> Object {
        match *self {
            Self::SetEntry { parent, ref name, .. } => Object::Entry(parent, name.clone()),
            Self::CreateInode(ref inode) | Self::UpdateInode(ref inode) => {
                Object::Inode(inode.attributes.id)
            }
            Self::DeleteInode(id) => Object::Inode(id),
            Self::UpdateContents { directory, .. } | Self::AddEntries { directory, .. } => {
                Object::Contents(directory)
            }
            Self::SetParent { directory, .. } => Object::Parent(directory),
            Self::SetHandle { inode, client, handle, .. } => {
                Object::Handle { inode, client, handle }
            }
            Self::SetNextNumber { shard, .. } => Object::NextNumber(shard),
            Self::SetXattrs { inode, .. } => Object::Xattrs(inode),
        }
    }
}
