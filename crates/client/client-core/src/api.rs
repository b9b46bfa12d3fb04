//! The configuration and the outputs of a [`ClientCore`](crate::ClientCore).

use std::time::Duration;

use flushline_protocol::{
    ClientEvent, ClientId, ClientMessage, Errno, InodeId, LogPosition, MAX_SHARD_COUNT,
    MAX_STRIPE_COUNT, Notice, Operation, ReplicaId, RequestId, Sequence, ShardId, Success,
};
use flushline_relay::RelayConfig;

use crate::LeasePolicy;

/// [`ClientCore::handle_replies`](crate::ClientCore::handle_replies) and
/// [`prefetch_sessions`](crate::ClientCore::prefetch_sessions) work best with this many inputs. Their state then fits
/// in the CPU's first cache.
pub const PREFETCH_GROUP_SIZE: usize = 24;

/// As the `id` of a create, symlink or mkdir: the core takes a granted id. A file goes to the shard
/// of its entry. For a directory, the core's [`DirectoryPlacer`](crate::DirectoryPlacer) keeps subtrees together
/// and avoids unavailable shards.
pub const AUTOMATIC_ID: InodeId = InodeId(u64::MAX);

/// Returns the `id` for a mkdir that makes the core take a granted id of `shard`.
pub const fn select_shard(shard: ShardId) -> InodeId {
    InodeId::new(shard, 0)
}

/// In the id of a striped directory, this first shard makes the core choose one.
const AUTOMATIC_SHARD: ShardId = ShardId(MAX_SHARD_COUNT - MAX_STRIPE_COUNT);

/// Like [`AUTOMATIC_ID`], for a mkdir of a directory with `stripe_count` stripes. Returns `None` unless
/// that is from 1 to [`MAX_STRIPE_COUNT`]. To choose the first shard, apply [`InodeId::to_striped`] to
/// the result of [`select_shard`] instead, or to a granted id if that gives this same placeholder.
pub fn select_stripes(stripe_count: u16) -> Option<InodeId> {
    match stripe_count {
        1 => Some(AUTOMATIC_ID),
        _ => select_shard(AUTOMATIC_SHARD).to_striped(stripe_count),
    }
}

/// Whether the core replaces `id` in a create, symlink or mkdir by a granted id.
pub fn is_placeholder(id: InodeId) -> bool {
    id == AUTOMATIC_ID || id.to_granted().number() == 0
}

#[derive(Clone, Debug)]
pub struct Config {
    /// The open shards. The core raises it when it learns of added ones.
    pub shard_count: u16,
    /// Replicas per shard.
    pub replica_count: u8,
    /// The session in which the core requests inode ids and what it needs to place directories. Like every client id, it must be unique
    /// in the cluster. It also seeds the jitter of retries.
    pub grant_client: ClientId,
    /// The time from submission after which an operation that is not saved fails.
    pub operation_timeout: Duration,
    /// How long batching in the transport may delay a result. Probes and retransmissions wait that
    /// much longer, or they would take more packets than the batching saves.
    pub relay_delay: Duration,
    pub relay: RelayConfig,
    /// The limit on unresolved operations of all sessions; see [`Failure::QueueFull`]. Its last eighth is
    /// reserved for the shards that are available.
    pub max_pending_operations: usize,
    /// The number of inode ids per grant, unless more operations wait for one. The next grant is
    /// requested when half are left.
    pub ids_per_grant: u32,
    /// `Cluster::create_config` of the client library turns leases on.
    pub lease_policy: LeasePolicy,
    /// Whether to emit [`Output::Record`], [`Output::ErrorPosition`], [`Output::IdSent`] and [`Output::SentLate`].
    pub is_recording: bool,
    /// The job of the calls, until [`set_job`](crate::ClientCore::set_job) changes it. If it is empty, each uid is a job.
    pub job: flushline_protocol::JobTag,
}

impl Config {
    pub const DEFAULT_OPERATION_TIMEOUT: Duration = Duration::from_secs(30);

    pub fn new(shard_count: u16, replica_count: u8, grant_client: ClientId) -> Self {
        Self {
            shard_count,
            replica_count,
            grant_client,
            operation_timeout: Self::DEFAULT_OPERATION_TIMEOUT,
            relay_delay: RelayConfig::default().get_relay_delay(shard_count),
            relay: RelayConfig::default(),
            max_pending_operations: 1 << 17,
            ids_per_grant: 1 << 14,
            lease_policy: LeasePolicy::Never,
            is_recording: false,
            job: Default::default(),
        }
    }
}

/// Sessions of one group share one connection per replica, and one lease cache. The core uses the default group, 0, for
/// leader discovery and id grants; sessions may use it too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionGroup(pub u32);

/// One connection. The driver opens it at the first message, and again after it breaks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Route {
    pub group: ConnectionGroup,
    pub replica: ReplicaId,
}

/// `T` is the context that the caller attaches to each operation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output<T> {
    /// A message other than a request. Requests leave in [batches](crate::ClientCore::take_batch).
    Send {
        route: Route,
        message: Box<ClientMessage>,
    },
    /// To be recorded before any later output takes effect. The core emits it only for the requests
    /// that it issues by itself.
    Record(ClientEvent),
    /// The position of the reply whose [`Failure::Errno`] is returned next.
    ErrorPosition(LogPosition),
    /// The first attempt of `id`, which is about to leave, has `inode` instead of a placeholder.
    IdSent {
        id: RequestId,
        inode: InodeId,
    },
    /// The first attempt of an operation without a result that leaves at an age of one second or more.
    SentLate(RequestId),
    /// An operation returns to the application, exactly once.
    Returned {
        id: RequestId,
        context: T,
        result: Result<Response, Failure>,
    },
    /// An operation that returned with `is_saved: false` is now saved, lost or of unknown outcome.
    Settled {
        id: RequestId,
        operation: Operation,
        result: Result<LogPosition, Failure>,
    },
    /// The shard has answered an operation that had returned or settled as [`Failure::TimedOut`]. If that had returned
    /// provisionally, a success repeats what it returned.
    Resolved {
        id: RequestId,
        result: Result<Response, Failure>,
    },
    /// The fsync succeeded if `unsaved` is empty.
    FsyncReturned {
        id: RequestId,
        context: T,
        unsaved: Vec<UnsavedOperation>,
    },
    Watch {
        client: ClientId,
        directory: InodeId,
        event: WatchEvent,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Response {
    pub success: Success,
    /// The position of the reply, on the operation's origin shard.
    pub position: LogPosition,
    /// False for a provisional reply, which [`Output::Settled`] follows.
    pub is_saved: bool,
}

/// Why an operation did not succeed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    #[error(transparent)]
    Errno(#[from] Errno),
    #[error("the mutation, or a provisional one before it, was lost in a failover")]
    Lost,
    #[error("not executed: too many operations are pending; retry after a delay")]
    QueueFull,
    #[error(
        "not executed: too many transactions are waiting for the same objects; retry after a delay"
    )]
    Contended,
    #[error("not executed: a shard was unavailable until the timeout")]
    Unavailable,
    #[error("not executed: the operation names a shard that does not exist")]
    NoSuchShard,
    #[error("the outcome is unknown: no result arrived before the timeout")]
    TimedOut,
    /// Every later operation of the session fails in the same way without being sent, except for closes.
    /// A mutation that is so old that its reply record may be released fails in this way too, but
    /// leaves the session usable.
    #[error("the outcome is unknown: the session was evicted")]
    Evicted,
}

/// A mutation that returned provisionally or with an unknown outcome, and is not known to be saved.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnsavedOperation {
    pub sequence: Sequence,
    pub operation: Operation,
    pub failure: Failure,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WatchEvent {
    Changed(Notice),
    /// Notices may have been missed. The subscription is active again, so list the directory now.
    Gap,
    /// The subscription could not be renewed, for example because the directory was removed.
    Ended(Failure),
}
