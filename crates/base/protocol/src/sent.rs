//! Summaries of outgoing messages. Drivers derive them from the messages themselves.

use crate::{
    ClientId, ConsensusClaim, ConsensusMessage, LogPosition, Lsn, Outcome, PeerMessage, ReadRound,
    ReplicaId, ReplicaIndex, RequestId, ServerMessage, ShardId, StripeResult, Success, Term,
    TransactionId, TransactionMessage, VoteRequest,
};
use serde::{Deserialize, Serialize};

/// A message at the moment before it left a replica. Positions are in the sender's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sent {
    Reply {
        id: RequestId,
        position: LogPosition,
        class: ReplyClass,
    },
    Refusal,
    Notice {
        client: ClientId,
        position: LogPosition,
    },
    Consensus {
        to: ReplicaIndex,
        claim: ConsensusClaim,
    },
    Vote {
        to: ShardId,
        request: RequestId,
        position: LogPosition,
    },
    Decision {
        to: ShardId,
        request: RequestId,
        position: LogPosition,
    },
    /// `PreparesResolved` without its bound. Only stored histories have it.
    ResolvedBelow {
        position: LogPosition,
    },
    /// A query or a hint, on which no result depends.
    Advisory,
    /// Claims leadership of `term`, and asks for the confirmation of `read_round`.
    Append {
        to: ReplicaIndex,
        term: Term,
        read_round: ReadRound,
    },
    /// Every prepare of the sender below `lsn` is resolved, as of `position`.
    PreparesResolved {
        lsn: Lsn,
        position: LogPosition,
    },
    /// Every participant has saved the outcome of `transaction`.
    Retired {
        to: ShardId,
        transaction: TransactionId,
    },
    /// The position of a [`ServerEvent::FactsSent`](crate::ServerEvent::FactsSent), or of the
    /// contents of a stripe.
    Facts {
        position: LogPosition,
    },
    VoteRequest {
        to: ReplicaIndex,
        term: Term,
        last: LogPosition,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplyClass {
    Provisional,
    Succeeded,
    IdGrant,
    Failed,
    Lost,
}

impl Sent {
    pub fn from_server_message(message: &ServerMessage) -> Self {
        match message {
            ServerMessage::Reply(reply) => {
                let class = match reply.outcome {
                    Outcome::Provisional(_) => ReplyClass::Provisional,
                    Outcome::Succeeded(Success::Granted { .. }) => ReplyClass::IdGrant,
                    Outcome::Succeeded(_) | Outcome::StripedRead(_) => ReplyClass::Succeeded,
                    Outcome::Failed(_) => ReplyClass::Failed,
                    Outcome::Lost => ReplyClass::Lost,
                };
                Self::Reply { id: reply.id, position: reply.position, class }
            }
            ServerMessage::Refusal { .. } => Self::Refusal,
            ServerMessage::Notice(notice) => {
                Self::Notice { client: notice.client, position: notice.position }
            }
            ServerMessage::Leader(_)
            | ServerMessage::Members(_)
            | ServerMessage::Datagrams(_)
            | ServerMessage::OpenShardCount(_)
            | ServerMessage::ClusterMap { .. }
            | ServerMessage::Relay(_) => Self::Advisory,
        }
    }

    pub fn from_peer_message(to: ReplicaId, message: &PeerMessage) -> Self {
        match message {
            PeerMessage::Consensus(ConsensusMessage::VoteRequest(request), _) => {
                let VoteRequest { term, last, .. } = *request;
                Self::VoteRequest { to: to.index, term, last }
            }
            PeerMessage::Consensus(ConsensusMessage::Append(append), _) => {
                Self::Append { to: to.index, term: append.term, read_round: append.read_round }
            }
            PeerMessage::Consensus(message, _) => {
                Self::Consensus { to: to.index, claim: message.to_claim() }
            }
            PeerMessage::Transaction(message) => Self::from_transaction_message(to.shard, message),
            PeerMessage::FindLeader
            | PeerMessage::Leader(_)
            | PeerMessage::Relay(_)
            | PeerMessage::Receipt { .. }
            | PeerMessage::QueryReceipt => Self::Advisory,
        }
    }

    fn from_transaction_message(to: ShardId, message: &TransactionMessage) -> Self {
        match message {
            TransactionMessage::Vote(proposal) => {
                let prepare = proposal.prepares.last().expect("a vote names its sender's prepare");
                Self::Vote { to, request: proposal.request.id, position: prepare.position }
            }
            TransactionMessage::Decision(decision) => {
                Self::Decision { to, request: decision.request, position: decision.position }
            }
            &TransactionMessage::ResolvedBelow { lsn, position } => {
                Self::PreparesResolved { lsn, position }
            }
            &TransactionMessage::Retired(transaction) => Self::Retired { to, transaction },
            TransactionMessage::StripeResponse(response) => match &response.result {
                StripeResult::Read(contents) => Self::Facts { position: contents.position },
                _ => Self::Advisory,
            },
            TransactionMessage::Fetch { .. }
            | TransactionMessage::StripeRequest(_)
            | TransactionMessage::Fetched { .. }
            | TransactionMessage::Begin(..)
            | TransactionMessage::GrantSaved(_)
            | TransactionMessage::Ping
            | TransactionMessage::Pong
            | TransactionMessage::QueryKnownLsn
            | TransactionMessage::KnownLsn(_)
            | TransactionMessage::QueryResolved => Self::Advisory,
        }
    }
}
