//! Summaries of the inputs on which the audit of a replica's outputs relies. Drivers derive them from
//! the messages themselves.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    AdminRequest, ClientId, ConsensusMessage, Fingerprint, InodeId, IntegrityMessage, LogPosition,
    Lsn, Operation, PeerMessage, ReadRound, ReplicaId, ReplicaIndex, Request, RequestId,
    RestartResponse, ServerFault, SnapshotId, StripeRequest, StripeStep, Term, TransactionMessage,
    VoteRequest, VoteResponse,
};

/// An input at the moment before the replica handles it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Received {
    /// A request that observes the namespace and takes no log entry.
    Read(RequestId),
    Acknowledgement {
        from: ReplicaIndex,
        nonce: Fingerprint,
        term: Term,
        lsn: Lsn,
        read_round: ReadRound,
    },
    /// A leader says that its log is saved up to here.
    Frontier(Lsn),
    VoteRequest {
        from: ReplicaIndex,
        term: Term,
        last: LogPosition,
    },
    Vote {
        from: ReplicaIndex,
        nonce: Fingerprint,
        term: Term,
    },
    EvictionRequest(ClientId),
    /// `configuration` is the position of the sender's last configuration entry.
    RestartResponse {
        from: ReplicaIndex,
        nonce: Fingerprint,
        term: Term,
        position: LogPosition,
        configuration: LogPosition,
    },
    StripeRead {
        stripe: InodeId,
        snapshot: SnapshotId,
    },
    /// The sender has verified its disk, so that the replica may erase its own.
    Verification {
        from: ReplicaIndex,
    },
    /// An injected fault moves the clock of the replica's timers forward.
    ClockJump(Duration),
    /// An operator has forced this process to start its shard. It follows `Started` directly.
    ForcedStart,
    /// A witness has durably recorded `term` and `position`.
    PositionRecorded {
        from: ReplicaIndex,
        nonce: Fingerprint,
        term: Term,
        position: LogPosition,
    },
    /// Lets the leader ask a witness to record `lsn`, but counts toward no commit.
    FlushReport {
        from: ReplicaIndex,
        term: Term,
        lsn: Lsn,
    },
    /// A request that a [`Sent::LeaseGrant`](crate::Sent::LeaseGrant) with these values may follow.
    LeaseRequest {
        holder: crate::HolderId,
        sent_at: crate::Timestamp,
        /// Present if it also stands for a `Read`.
        read: Option<RequestId>,
    },
    FenceRequest(crate::ClientNodeId),
}

impl Received {
    #[inline]
    pub fn from_request(request: &Request) -> Option<Self> {
        let operation = &request.call.operation;
        let observes_nothing =
            matches!(operation, Operation::Fsync { .. } | Operation::Unwatch { .. });
        let read = (!operation.is_mutation() && !observes_nothing).then_some(request.id);
        if let crate::ReplyMode::Leased(lease) = &request.mode {
            return Some(Self::LeaseRequest { holder: lease.holder, sent_at: lease.sent_at, read });
        }
        read.map(Self::Read)
    }

    pub fn from_peer_message(sender: ReplicaId, message: &PeerMessage) -> Option<Self> {
        match message {
            PeerMessage::Consensus(message, _) => {
                Self::from_consensus_message(sender.index, message)
            }
            PeerMessage::Transaction(message) => match **message {
                TransactionMessage::StripeRequest(StripeRequest {
                    stripe,
                    snapshot,
                    step: StripeStep::Read { .. },
                    ..
                }) => Some(Self::StripeRead { stripe, snapshot }),
                _ => None,
            },
            _ => None,
        }
    }

    fn from_consensus_message(from: ReplicaIndex, message: &ConsensusMessage) -> Option<Self> {
        match *message {
            ConsensusMessage::Append(ref append) => Some(Self::Frontier(append.frontier)),
            ConsensusMessage::AppendResponse { term, flushed: lsn, read_round, nonce } => {
                Some(Self::Acknowledgement { from, nonce: nonce.into(), term, lsn, read_round })
            }
            ConsensusMessage::VoteRequest(VoteRequest { term, last, .. }) => {
                Some(Self::VoteRequest { from, term, last })
            }
            ConsensusMessage::RestartResponse(RestartResponse {
                nonce,
                term,
                position,
                ref configuration,
                ..
            }) => Some(Self::RestartResponse {
                from,
                nonce: nonce.into(),
                term,
                position,
                configuration: configuration.position,
            }),
            ConsensusMessage::VoteResponse(VoteResponse {
                term, nonce, is_granted: true, ..
            }) => Some(Self::Vote { from, nonce: nonce.into(), term }),
            ConsensusMessage::RecordResponse { term, nonce, position, .. } => {
                Some(Self::PositionRecorded { from, nonce: nonce.into(), term, position })
            }
            ConsensusMessage::FlushReport { term, flushed: lsn } => {
                Some(Self::FlushReport { from, term, lsn })
            }
            ConsensusMessage::SnapshotChunk(ref chunk) => Some(Self::Frontier(chunk.position.lsn)),
            ConsensusMessage::Integrity(ref message, _) => {
                matches!(**message, IntegrityMessage::VerificationResponse(_))
                    .then_some(Self::Verification { from })
            }
            _ => None,
        }
    }

    pub fn from_admin_request(request: &AdminRequest) -> Option<Self> {
        match *request {
            AdminRequest::EvictClient(client) => Some(Self::EvictionRequest(client)),
            AdminRequest::Nodes(crate::NodeRequest::Fence(node)) => Some(Self::FenceRequest(node)),
            AdminRequest::InjectFault(ServerFault::JumpClock(forward)) => {
                Some(Self::ClockJump(forward))
            }
            _ => None,
        }
    }
}
