//! Messages between a client and a replica.

use std::time::Duration;

use flushline_faults::{Limit, LimitName};
use serde::{Deserialize, Serialize};

use crate::{
    BadLink, Call, Child, ClientEnvelope, ClientId, ClusterMap, CreditGrant, Errno, InodeId,
    LogPosition, Lsn, MemberRecord, Name, ReplicaId, ReplicaIndex, RequestId, Sequence, ShardId,
    Success, Term,
};

/// The most mutations of one client whose reply records a shard keeps unacknowledged.
pub const MAX_UNACKNOWLEDGED_MUTATIONS: Limit<usize> =
    Limit::new(LimitName::UnacknowledgedMutations, 4096);

/// A client that holds open handles on a shard and sends it nothing for this long is evicted.
pub const SESSION_TIMEOUT: Duration = Duration::from_secs(60);

/// A shard deletes the reply records of a client that has sent it nothing for this long.
pub const SESSION_RELEASE_TIMEOUT: Duration = Duration::from_secs(120);

/// A shard forgets that a silent client's session timed out once this many later ones have.
pub const RETAINED_EVICTIONS: u64 = 16_384;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a box would cost an allocation per request")]
pub enum ClientMessage {
    Request(Request),
    /// Answered with [`ServerMessage::Leader`] at once, and again whenever the replica is elected.
    FindLeader,
    /// The first message of a connection: an id that all connections of the process share. Injected
    /// link faults select clients by it.
    Identify(ClientId),
    Relay(ClientEnvelope),
    /// For `cluster status`. The server fills in the client's address.
    ReportLink(BadLink),
    /// Answered with [`ServerMessage::Members`] by a replica of any shard, if there are changes.
    FindMembers(ShardId),
    /// Answered by the server's transport with [`ServerMessage::Datagrams`].
    OpenDatagrams,
    /// Answered with [`ServerMessage::ClusterMap`] by any replica.
    GetClusterMap {
        query_number: u64,
    },
}

/// A client encodes it with a borrowed call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request<C = Call> {
    pub id: RequestId,
    /// The request counts toward this job's share of the leader.
    pub job: crate::JobTag,
    /// The client will never again send this shard, or name in `after`, a mutation with a smaller
    /// sequence number. The shard releases their reply records and rejects late copies.
    pub acknowledged_below: Sequence,
    /// The same for later mutations, while a few old ones keep `acknowledged_below` from advancing.
    pub selective_acknowledgement: Option<Box<SelectiveAcknowledgement>>,
    /// The client's latest provisional mutation on this shard that it does not know to be saved.
    /// The request executes only after that one has succeeded.
    pub after: Option<Sequence>,
    /// For a mutation, an LSN of this shard that was saved before any attempt named it, so that every
    /// execution has a higher one. All attempts name the same. One that names none never executes.
    pub sent_after: Option<Lsn>,
    pub mode: ReplyMode,
    /// The time since the call was invoked, by its senders' monotonic clocks. It orders lock queues.
    pub age_ms: u64,
    pub call: C,
}

/// The most `exceptions` of a [`SelectiveAcknowledgement`].
pub const MAX_ACKNOWLEDGEMENT_EXCEPTIONS: usize = 256;

/// Acknowledges the mutations with a smaller sequence number than `below`, other than `exceptions`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SelectiveAcknowledgement {
    pub below: Sequence,
    /// In ascending order.
    pub exceptions: Vec<Sequence>,
}

impl SelectiveAcknowledgement {
    pub fn is_valid(&self) -> bool {
        self.exceptions.len() <= MAX_ACKNOWLEDGEMENT_EXCEPTIONS && self.exceptions.is_sorted()
    }

    pub fn contains(&self, sequence: Sequence) -> bool {
        sequence < self.below && self.exceptions.binary_search(&sequence).is_err()
    }

    /// Adds the mutations that `other` acknowledges.
    pub fn merge(&mut self, other: &Self) {
        let (earlier, later) =
            if other.below > self.below { (&*self, other) } else { (other, &*self) };
        let exceptions =
            later.exceptions.iter().copied().filter(|&sequence| !earlier.contains(sequence));
        *self = Self { below: later.below, exceptions: exceptions.collect() };
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplyMode {
    /// Reply once the result is saved.
    Sync,
    /// Also reply at execution, if that is safe. Only the leader of `term` accepts the request, so
    /// a delayed copy cannot execute in a later term without the validation of a replay.
    Provisional { term: Term },
    /// Repeats a mutation that got a provisional reply. It is lost unless it gives `expected`.
    Replay { expected: Box<Success> },
    /// Records a mutation as lost, because one on which it depends is.
    Cancel,
    /// Like `Sync`, for a read whose result goes to these clients. It is refused if the shard has
    /// evicted one of them, and such an eviction ends a subscription that it starts.
    OnBehalfOf(Box<[ClientId]>),
    /// Like `Sync`, from a process that caches under leases.
    Leased(Box<crate::LeaseRequest>),
}

/// When a mutation returns to the application.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Durability {
    /// Once it is saved.
    #[default]
    Sync,
    /// Possibly before it is saved; `fsync` confirms it or reports it lost.
    Async,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ServerMessage {
    Reply(Reply),
    Refusal {
        id: RequestId,
        reason: Refusal,
        grant: CreditGrant,
    },
    Notices(NoticeBatch),
    Leader(LeaderHint),
    Relay(ClientEnvelope),
    /// The [changes](crate::ClusterMap::list_changes) of one shard. A connection that has sent
    /// `FindLeader` gets those of the replica's own shard without asking.
    Members(Vec<(ReplicaId, MemberRecord)>),
    Datagrams(DatagramOffer),
    /// Once shards were added, it precedes each answer to `FindLeader`, and follows each change.
    OpenShardCount(u16),
    ClusterMap {
        query_number: u64,
        map: Box<ClusterMap>,
    },
    /// Precedes a leader's claim: the credits with which the client starts in that leader's term.
    InitialCredits(u32),
    LeaseGrant(Box<crate::LeaseGrant>),
    LeaseRecall(Box<crate::LeaseRecall>),
}

/// Lets the client of a connection send datagrams until that connection closes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatagramOffer {
    pub session: DatagramSessionId,
    /// A client that has connected to another port reaches the server through a proxy.
    pub tcp_port: u16,
    pub udp_port: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DatagramSessionId(pub [u8; 8]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reply {
    pub id: RequestId,
    /// For a mutation, the entry of the origin shard that holds its reply record. A read returns
    /// the state after this entry. For fsync, the entry of the request that it waited for.
    pub position: LogPosition,
    pub outcome: Outcome,
    pub grant: CreditGrant,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// Executed but not saved. A second reply follows on the same connection once it is saved.
    Provisional(Success),
    Succeeded(Success),
    Failed(Errno),
    /// A replay conflicted, or the request named by `after` was lost. The mutation has no effect,
    /// now or later.
    Lost,
    /// A read of all stripes of a directory succeeded. It is never stored.
    StripedRead(Box<crate::StripedRead>),
    /// The mutation has waited too long behind other transactions. It has no effect, now or later.
    Refused,
}

impl From<Result<Success, Errno>> for Outcome {
    fn from(result: Result<Success, Errno>) -> Self {
        result.map_or_else(Self::Failed, Self::Succeeded)
    }
}

/// Why an attempt got no result. It says nothing about other attempts with the same id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// Not executed: this replica is not serving, or not in the term that the request names.
    NotLeader(LeaderHint),
    /// Not executed: a queue is full. Retry after a delay.
    Overloaded,
    /// Not executed: the request named by `after` has not executed, or is lost. Replay that first.
    PredecessorMissing,
    /// Not executed: the client has already acknowledged this sequence number.
    Acknowledged,
    /// Not executed: the shard has evicted the client.
    Evicted,
    /// Not executed: the request belongs to another shard.
    WrongShard,
    /// The outcome is unknown, because leadership or the time to wait ended. Retry the same id.
    Interrupted,
    /// Not executed: the mutation has no `sent_after`. Retry with this LSN.
    PositionRequired(Lsn),
    /// Not executed: the request needs this shard, which the replica's map lacks.
    UnknownShard(ShardId),
    /// No result yet: the replica holds the request, and will answer it.
    Parked,
    /// Not executed: the mutation is so old that the shard may have released its reply record. The
    /// position is the shard's durable frontier.
    Expired(LogPosition),
    /// Not executed: the shard has evicted this client of [`ReplyMode::OnBehalfOf`].
    OwnerEvicted(ClientId),
    /// Not executed: the shard has fenced the [node](ClientId::node) of the client.
    Fenced,
}

/// What a replica knows of its shard's leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderHint {
    pub term: Term,
    pub leader: Option<ReplicaIndex>,
}

/// Consecutive notices of one subscription. The fields are those of [`Notice`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NoticeBatch {
    pub client: ClientId,
    pub since: LogPosition,
    pub first_number: u64,
    pub directory: InodeId,
    pub changes: Vec<EntryChange>,
}

/// Since the entry at `position`, `name` refers to `child`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryChange {
    pub position: LogPosition,
    pub name: Name,
    pub child: Option<Child>,
}

impl NoticeBatch {
    pub fn into_notices(self) -> impl Iterator<Item = Notice> {
        let Self { client, since, first_number, directory, changes } = self;
        changes.into_iter().zip(first_number..=u64::MAX).map(move |(change, number)| {
            let EntryChange { position, name, child } = change;
            Notice { client, since, number, position, directory, name, child }
        })
    }
}

/// Reports a saved change of one entry to a subscriber of its directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    pub client: ClientId,
    /// Names the subscription, as in `Success::Watching`. A delayed request can replace one at any time.
    pub since: LogPosition,
    /// Counts the notices of this subscription from 1, so that the client can detect a gap.
    pub number: u64,
    /// The entry that applied the change on the shard that stores `name`.
    pub position: LogPosition,
    /// On the wire, the stripe of `name`. The client replaces it by the directory.
    pub directory: InodeId,
    pub name: Name,
    /// What `name` now refers to; `None` if it was removed.
    pub child: Option<Child>,
}
