//! Envelopes, in which messages travel through other servers.

use std::net::IpAddr;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{ReplicaId, Timestamp, codec};

/// The relays between a sender and its destination, in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RelayPath {
    #[default]
    Direct,
    One(ReplicaId),
    Two(ReplicaId, ReplicaId),
}

impl RelayPath {
    pub fn from_relay(relay: Option<ReplicaId>) -> Self {
        relay.map_or(Self::Direct, Self::One)
    }

    pub fn iter_relays(self) -> impl Iterator<Item = ReplicaId> + Clone {
        let relays = match self {
            Self::Direct => [None, None],
            Self::One(relay) => [Some(relay), None],
            Self::Two(first, second) => [Some(first), Some(second)],
        };
        relays.into_iter().flatten()
    }

    pub fn reverse(self) -> Self {
        match self {
            Self::Two(first, second) => Self::Two(second, first),
            path => path,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RelayPayload {
    /// An encoded message. Relays do not decode it, and decoding an envelope cannot recurse.
    Message(Bytes),
    /// Tests a path in both directions. `is_search` says that the sender is missing an answer, which
    /// may have been lost on the receiver's own path to the sender.
    Ping { is_search: bool, time: Timestamp },
    /// Returns on the path of the ping, with its time.
    Pong(Timestamp),
    /// The client's connection to its first relay has closed.
    Close,
    /// A busy sender asks whether it may bypass its relays. `sender_id` is the same on every path.
    QueryDirectLink { sender_id: u64 },
    /// The answer, if the destination has the capacity.
    OfferDirectLink,
}

impl RelayPayload {
    pub fn encode_message(message: &impl Serialize) -> Self {
        Self::Message(codec::encode(message).into())
    }

    /// Returns `None` unless the payload is a well-formed `T`.
    pub fn decode_message<T: DeserializeOwned>(&self) -> Option<T> {
        let Self::Message(bytes) = self else { return None };
        codec::decode(bytes).ok()
    }
}

/// Between a client and its first relay, in either direction. A client cannot name a source.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientEnvelope {
    /// The server at the far end. For a direct ping, it is the connection's own server.
    pub server: ReplicaId,
    pub second_relay: Option<ReplicaId>,
    pub payload: RelayPayload,
}

/// Names a client's connection to a relay. It differs between the processes of that relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RelayToken(pub u64);

/// Whose traffic an envelope carries, and thereby the type of its message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EnvelopeKind {
    Peer,
    /// From a client of the envelope's source.
    FromClient(RelayToken),
    /// To a client of the envelope's destination.
    ToClient(RelayToken),
}

/// Between servers. It names all its hops, so a relay needs no state to forward it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Envelope {
    pub source: ReplicaId,
    pub path: RelayPath,
    pub destination: ReplicaId,
    pub kind: EnvelopeKind,
    pub payload: RelayPayload,
}

impl Envelope {
    /// Returns the server after `server`. It is `None` if `server` is the last hop or no hop, or
    /// occurs twice, so that no envelope can circulate.
    pub fn find_next_hop(&self, server: ReplicaId) -> Option<ReplicaId> {
        let hops = [self.source].into_iter().chain(self.path.iter_relays());
        let mut later = hops.chain([self.destination]).skip_while(|&hop| hop != server).skip(1);
        later.clone().next().filter(|_| later.all(|hop| hop != server))
    }

    /// Returns an envelope that travels the same path backwards.
    pub fn build_answer(&self, payload: RelayPayload) -> Self {
        let kind = match self.kind {
            EnvelopeKind::Peer => EnvelopeKind::Peer,
            EnvelopeKind::FromClient(token) => EnvelopeKind::ToClient(token),
            EnvelopeKind::ToClient(token) => EnvelopeKind::FromClient(token),
        };
        let (source, destination) = (self.destination, self.source);
        Self { source, path: self.path.reverse(), destination, kind, payload }
    }
}

/// A path on which pings get no answer. The cause may also be that `destination` is down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BadLink {
    /// The machine of the client that reported it, as the server sees it. Without one, the path
    /// starts at the reporting server.
    pub client: Option<IpAddr>,
    pub destination: ReplicaId,
    pub path: RelayPath,
    /// The path in use instead.
    pub detour: Option<RelayPath>,
}
