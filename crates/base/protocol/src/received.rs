//! Summaries of the inputs on which the audit of a replica's outputs relies. Drivers derive them from
//! the messages themselves.

use serde::{Deserialize, Serialize};

use crate::{
    AdminRequest, ClientId, ClientMessage, ConsensusMessage, LogPosition, Lsn, Operation,
    PeerMessage, ReadRound, ReplicaId, ReplicaIndex, RequestId, RestartResponse, Term, VoteRequest,
    VoteResponse,
};

/// An input at the moment before the replica handles it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Received {
    /// A request that observes the namespace and takes no log entry.
    Read(RequestId),
    Acknowledgement {
        from: ReplicaIndex,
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
        term: Term,
    },
    EvictionRequest(ClientId),
    /// `configuration` is the position of the sender's last configuration entry.
    RestartResponse {
        from: ReplicaIndex,
        term: Term,
        position: LogPosition,
        configuration: LogPosition,
    },
}

impl Received {
    pub fn from_client_message(message: &ClientMessage) -> Option<Self> {
        let ClientMessage::Request(request) = message else { return None };
        let operation = &request.call.operation;
        let observes_nothing =
            matches!(operation, Operation::Fsync { .. } | Operation::Unwatch { .. });
        (!operation.is_mutation() && !observes_nothing).then_some(Self::Read(request.id))
    }

    pub fn from_peer_message(sender: ReplicaId, message: &PeerMessage) -> Option<Self> {
        let PeerMessage::Consensus(message, _) = message else { return None };
        let from = sender.index;
        match *message {
            ConsensusMessage::Append(ref append) => Some(Self::Frontier(append.frontier)),
            ConsensusMessage::AppendResponse { term, flushed: lsn, read_round, .. } => {
                Some(Self::Acknowledgement { from, term, lsn, read_round })
            }
            ConsensusMessage::VoteRequest(VoteRequest { term, last, .. }) => {
                Some(Self::VoteRequest { from, term, last })
            }
            ConsensusMessage::RestartResponse(RestartResponse {
                term,
                position,
                ref configuration,
                ..
            }) => Some(Self::RestartResponse {
                from,
                term,
                position,
                configuration: configuration.position,
            }),
            ConsensusMessage::VoteResponse(VoteResponse { term, is_granted: true, .. }) => {
                Some(Self::Vote { from, term })
            }
            _ => None,
        }
    }

    pub fn from_admin_request(request: &AdminRequest) -> Option<Self> {
        match *request {
            AdminRequest::EvictClient(client) => Some(Self::EvictionRequest(client)),
            _ => None,
        }
    }
}
