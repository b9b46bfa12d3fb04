//! What a driver passes to a replica and takes from it.

use flushline_device::{IoCompletion, IoRequest};
use flushline_protocol::{
    AdminReply, AdminRequest, ClientMessage, ConnectionId, PeerMessage, ReplicaId, ServerEvent,
    ServerMessage, TransactionMessage,
};

use crate::{Attempt, ReplyBuffer};

/// A message from another shard, after its sender.
pub(crate) type ShardMessage = (ReplicaId, Box<TransactionMessage>);

#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub enum Input {
    Client {
        connection: ConnectionId,
        message: ClientMessage,
    },
    Admin {
        connection: ConnectionId,
        request: AdminRequest,
    },
    /// A client or admin connection closed. Its waiters and subscriptions end.
    ConnectionClosed(ConnectionId),
    Peer {
        from: ReplicaId,
        message: PeerMessage,
    },
    /// A connection to or from this peer was reset or refused, which suggests that it exited.
    PeerReset(ReplicaId),
    Disk(IoCompletion),
    /// Like `Client`, for a request whose arrival time is known.
    Request(Attempt),
}

/// The driver must act on outputs in order. It drops those for connections that have closed.
#[derive(Debug, serde::Serialize)]
pub enum Output {
    Replies(ReplyBuffer),
    /// Any message other than a reply.
    Client {
        connection: ConnectionId,
        message: ServerMessage,
    },
    /// The client has sent a request that cannot be decoded. The driver closes its connection.
    InvalidRequest {
        connection: ConnectionId,
        reason: String,
    },
    Admin {
        connection: ConnectionId,
        reply: AdminReply,
    },
    Peer {
        to: ReplicaId,
        message: PeerMessage,
    },
    Disk(IoRequest),
    /// An event for the history. Only emitted with [`ReplicaConfig::is_test`](crate::ReplicaConfig).
    Event(ServerEvent),
    /// The replica cannot continue. The driver exits, and a new process recovers from the disk.
    Fatal(#[serde(skip)] flushline_consensus::NodeError),
    /// The driver runs it off the core's thread, and then passes
    /// [`MergeCompleted`](crate::ServerInput::MergeCompleted). A replay need not run it.
    Merge(#[serde(skip)] flushline_store::MergeStep),
    /// See [`flushline_consensus::NodeOutput::RecordStart`].
    RecordStart(flushline_store::StartId),
}
