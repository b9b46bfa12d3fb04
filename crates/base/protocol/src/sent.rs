//! Summaries of outgoing messages. Drivers derive them from the messages themselves.

use crate::{
    Append, ClientId, ConsensusClaim, ConsensusMessage, EncodeOutcome, InodeId, LogPosition, Lsn,
    Nonce, PeerMessage, ProcessId, ReadRound, RecordRequest, ReplicaId, ReplicaIndex, RequestId,
    RestartResponse, ServerMessage, ShardId, SnapshotId, StripeResponse, StripeResult, Term,
    TransactionId, TransactionMessage, VoteRequest,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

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
        stamp: Stamp,
        term: Term,
        read_round: ReadRound,
        frontier: Lsn,
    },
    /// Every prepare of the sender below `lsn` is resolved, as of `position`. Only stored histories have it.
    PreparesResolved {
        lsn: Lsn,
        position: LogPosition,
    },
    /// Every participant has saved the outcome of `transaction`.
    Retired {
        to: ShardId,
        transaction: TransactionId,
    },
    /// The position of a [`ServerEvent::FactsSent`](crate::ServerEvent::FactsSent).
    Facts {
        position: LogPosition,
    },
    VoteRequest {
        stamp: Stamp,
        term: Term,
        last: LogPosition,
    },
    /// Claims a [`ConsensusClaim::FlushedState`].
    RestartResponse {
        stamp: Stamp,
        term: Term,
        position: LogPosition,
    },
    /// Answers a [`Received::StripeRead`](crate::Received::StripeRead).
    StripeContents {
        stripe: InodeId,
        snapshot: SnapshotId,
        position: LogPosition,
    },
    RestartQuery {
        nonce: Fingerprint,
    },
    /// The origin asks for values that `request` reads on another shard.
    Fetch {
        to: ShardId,
        request: RequestId,
    },
    /// Like `PreparesResolved`, for the prepares that `to` decides.
    PreparesResolvedFor {
        to: ShardId,
        lsn: Lsn,
        position: LogPosition,
    },
    /// See [`RecordRequest`].
    RecordRequest {
        stamp: Stamp,
        term: Term,
        position: LogPosition,
    },
    /// The grant for a read needs a read round like its reply. That for a mutation needs none, because
    /// `position` is at or after the mutation's entry.
    LeaseGrant {
        holder: crate::HolderId,
        sent_at: crate::Timestamp,
        position: LogPosition,
    },
    LeaseRecall {
        holder: crate::HolderId,
    },
    /// The grant, the return or the demand of a quota's allowance.
    Allowance {
        position: LogPosition,
    },
}

/// What a consensus message shows of the restarts that its sender knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub to: ReplicaIndex,
    /// The latest process of the receiver that the sender knows.
    pub process: Option<Fingerprint>,
    /// The nonce that the answer must echo, if there is an answer.
    pub nonce: Option<Fingerprint>,
}

/// Stands for a [`Nonce`] or a [`ProcessId`] in a history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint(pub u32);

impl From<Nonce> for Fingerprint {
    fn from(nonce: Nonce) -> Self {
        Self(xxh3_64(&nonce.0.to_le_bytes()) as u32)
    }
}

impl From<ProcessId> for Fingerprint {
    fn from(id: ProcessId) -> Self {
        Self(xxh3_64(&id.ordinal.to_le_bytes()) as u32 ^ id.random)
    }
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
                let class = reply.outcome.get_class();
                Self::Reply { id: reply.id, position: reply.position, class }
            }
            ServerMessage::Refusal { .. } => Self::Refusal,
            ServerMessage::Notices(batch) => {
                let position = batch.changes.iter().map(|change| change.position).max();
                Self::Notice { client: batch.client, position: position.unwrap_or_default() }
            }
            ServerMessage::LeaseGrant(grant) => {
                let crate::LeaseGrant { holder, sent_at, position, .. } = **grant;
                Self::LeaseGrant { holder, sent_at, position }
            }
            ServerMessage::LeaseRecall(recall) => Self::LeaseRecall { holder: recall.holder },
            ServerMessage::Leader(_)
            | ServerMessage::InitialCredits(_)
            | ServerMessage::Members(_)
            | ServerMessage::Datagrams(_)
            | ServerMessage::OpenShardCount(_)
            | ServerMessage::ClusterMap { .. }
            | ServerMessage::Relay(_) => Self::Advisory,
        }
    }

    pub fn from_peer_message(to: ReplicaId, message: &PeerMessage) -> Self {
        match message {
            PeerMessage::Consensus(message, processes) => {
                Self::from_consensus_message(to.index, message, processes)
            }
            PeerMessage::Transaction(message) => Self::from_transaction_message(to.shard, message),
            PeerMessage::FindLeader
            | PeerMessage::Leader(_)
            | PeerMessage::Relay(_)
            | PeerMessage::Receipt { .. }
            | PeerMessage::QueryReceipt => Self::Advisory,
        }
    }

    fn from_consensus_message(
        to: ReplicaIndex,
        message: &ConsensusMessage,
        processes: &[(ReplicaIndex, ProcessId)],
    ) -> Self {
        let build_stamp = |nonce: Option<Nonce>| {
            let process = processes.iter().find(|item| item.0 == to).map(|item| item.1.into());
            Stamp { to, process, nonce: nonce.map(Fingerprint::from) }
        };
        match *message {
            ConsensusMessage::VoteRequest(VoteRequest { term, nonce, last }) => {
                Self::VoteRequest { stamp: build_stamp(Some(nonce)), term, last }
            }
            ConsensusMessage::Append(Append { term, nonce, read_round, frontier, .. }) => {
                Self::Append { stamp: build_stamp(Some(nonce)), term, read_round, frontier }
            }
            ConsensusMessage::RestartResponse(RestartResponse { term, position, .. }) => {
                Self::RestartResponse { stamp: build_stamp(None), term, position }
            }
            ConsensusMessage::RecordRequest(RecordRequest { term, nonce, position, .. }) => {
                Self::RecordRequest { stamp: build_stamp(Some(nonce)), term, position }
            }
            ConsensusMessage::RestartQuery { nonce } => Self::RestartQuery { nonce: nonce.into() },
            _ => Self::Consensus { to, claim: message.to_claim() },
        }
    }

    fn from_transaction_message(to: ShardId, message: &TransactionMessage) -> Self {
        match message {
            TransactionMessage::Vote(proposal) | TransactionMessage::Wound(proposal) => {
                let prepare = proposal.prepares.last().expect("a vote names its sender's prepare");
                Self::Vote { to, request: proposal.request.id, position: prepare.position }
            }
            TransactionMessage::Decision(decision) => {
                Self::Decision { to, request: decision.request, position: decision.position }
            }
            &TransactionMessage::ResolvedBelow { lsn, position } => {
                Self::PreparesResolvedFor { to, lsn, position }
            }
            &TransactionMessage::Retired(transaction) => Self::Retired { to, transaction },
            TransactionMessage::StripeResponse(StripeResponse { stripe, snapshot, result }) => {
                match result {
                    StripeResult::Read(contents) => Self::StripeContents {
                        stripe: *stripe,
                        snapshot: *snapshot,
                        position: contents.position,
                    },
                    _ => Self::Advisory,
                }
            }
            TransactionMessage::Quota(message) => Self::Allowance { position: message.position() },
            &TransactionMessage::Fetch { request, .. } => Self::Fetch { to, request },
            TransactionMessage::StripeRequest(_)
            | TransactionMessage::Fetched { .. }
            | TransactionMessage::Begin(..)
            | TransactionMessage::GrantSaved(_)
            | TransactionMessage::Outdated { .. }
            | TransactionMessage::Withdraw { .. }
            | TransactionMessage::Ping
            | TransactionMessage::Pong
            | TransactionMessage::QueryKnownLsn
            | TransactionMessage::KnownLsn(_)
            | TransactionMessage::TentativeKnownLsn(_)
            | TransactionMessage::QueryResolved => Self::Advisory,
        }
    }
}
