//! The first frame of a connection. Success has no answer, so requests follow it without waiting.

use std::sync::{Arc, RwLock};
use std::time::Duration;

use flushline_protocol::codec::{self, get_wire_versions};
use flushline_protocol::{ClientNodeId, ClusterId, ReplicaId, ReplicaIndex, ShardId};
use serde::{Deserialize, Serialize};

use crate::{CloseReason, Secrets, TlsError, Token, Topology, frame, tls};

/// A connection that has not authenticated by then is closed.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
pub(crate) const MAX_HELLO_BYTES: usize = 64;
const MAGIC: [u8; 4] = *b"FLSH";

/// The role that the opener of a connection has proved with its token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Identity {
    Client,
    Peer(ReplicaId),
    Admin,
    /// May read statuses and counters, and nothing of the namespace.
    Monitor,
    /// A client whose messages must pass [`ClientNodeId::check_message`].
    Node(ClientNodeId),
}

impl Identity {
    #[inline]
    pub fn is_client(self) -> bool {
        matches!(self, Self::Client | Self::Node(_))
    }
}

const WRONG_DESTINATION_PREFIX: &str = "this address belongs to ";

/// The server that the opener of a connection expects. Clusters can share their secrets, and an
/// address can pass to another server, so neither identifies it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Destination {
    /// `None` for a client whose `topology.toml` is from release 0.1.0.
    cluster: Option<ClusterId>,
    replica: ReplicaId,
}

impl std::fmt::Display for Destination {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}", self.replica)?;
        self.cluster.map_or(Ok(()), |cluster| write!(formatter, " of cluster {cluster}"))
    }
}

impl CloseReason {
    /// If the connection was rejected by another server of the cluster of `topology`, returns that.
    pub fn find_actual_replica(&self, topology: &Topology) -> Option<ReplicaId> {
        let Self::Rejected(text) = self else { return None };
        let (actual, _) = text.strip_prefix(WRONG_DESTINATION_PREFIX)?.split_once(',')?;
        let (shard, index) = actual.split(' ').next()?.strip_prefix('s')?.split_once('r')?;
        let (shard, index) = (ShardId(shard.parse().ok()?), ReplicaIndex(index.parse().ok()?));
        let replica = ReplicaId { shard, index };
        let expected = Destination { cluster: topology.cluster_id, replica }.to_string();
        (actual == expected || topology.cluster_id.is_none()).then_some(replica)
    }
}

/// What is needed to open connections. Cheap to clone.
#[derive(Clone)]
pub struct Connector {
    identity: Identity,
    token: Token,
    destination: Option<Destination>,
    pub(crate) tls: Option<Arc<rustls::ClientConfig>>,
}

impl Connector {
    /// With a PEM `certificate`, connections use TLS and trust only that certificate.
    pub fn new(
        identity: Identity,
        token: Token,
        certificate: Option<&str>,
    ) -> Result<Self, TlsError> {
        Ok(Self {
            identity,
            token,
            destination: None,
            tls: certificate.map(tls::create_client_config).transpose()?,
        })
    }

    /// Returns a connector whose connections only `replica` of the cluster of `topology` accepts.
    pub fn with_destination(&self, topology: &Topology, replica: ReplicaId) -> Self {
        let destination = Some(Destination { cluster: topology.cluster_id, replica });
        Self { destination, ..self.clone() }
    }

    /// Returns `None` unless this is the connector of a client node.
    pub fn node(&self) -> Option<ClientNodeId> {
        if let Identity::Node(node) = self.identity { Some(node) } else { None }
    }

    pub fn has_same_credentials(&self, other: &Self) -> bool {
        let [own_fingerprint, other_fingerprint] =
            [self, other].map(|connector| connector.tls.as_ref().map(|tls| &tls.alpn_protocols));
        self.token == other.token && own_fingerprint == other_fingerprint
    }

    pub(crate) fn append_hello(&self, buffer: &mut Vec<u8>) {
        let version = get_wire_versions().sent.to_le_bytes();
        let hello = (MAGIC, version, self.identity, &self.token, self.destination);
        frame::append_message(&hello, buffer);
    }
}

/// What is needed to accept connections. Clones share their secrets.
#[derive(Clone)]
pub struct Acceptor {
    keys: Arc<RwLock<AcceptorKeys>>,
    /// `None` on a listener that is not a server.
    destination: Option<Destination>,
}

#[derive(Clone)]
struct AcceptorKeys {
    /// Two during a rotation.
    generations: Vec<Secrets>,
    tls: Option<Arc<rustls::ServerConfig>>,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum HandshakeError {
    #[error("the first frame is not a Flushline handshake")]
    Malformed,
    #[error("wire version {version} is not supported; expected {}", get_wire_versions().sent)]
    UnsupportedVersion { version: u16 },
    #[error("the token is not valid for role {0:?}")]
    InvalidToken(Identity),
    #[error("{WRONG_DESTINATION_PREFIX}{actual}, not to {expected}")]
    WrongDestination { expected: Destination, actual: Destination },
}

impl Acceptor {
    pub(crate) fn new(generations: Vec<Secrets>) -> Result<Self, TlsError> {
        let identities: Vec<_> =
            generations.iter().filter_map(|secrets| secrets.tls.as_ref()).collect();
        let tls =
            (!identities.is_empty()).then(|| tls::create_server_config(&identities)).transpose()?;
        Ok(Self {
            keys: Arc::new(RwLock::new(AcceptorKeys { generations, tls })),
            destination: None,
        })
    }

    /// Refuses connections that are meant for another server than `replica` of `topology`.
    pub fn with_destination(self, topology: &Topology, replica: ReplicaId) -> Self {
        Self { destination: Some(Destination { cluster: topology.cluster_id, replica }), ..self }
    }

    /// Applies the secrets of `other` to later handshakes.
    pub fn replace_secrets(&self, other: &Self) {
        let keys = other.read_keys().clone();
        *self.keys.write().expect("no holder of the lock panics") = keys;
    }

    pub(crate) fn get_tls_config(&self) -> Option<Arc<rustls::ServerConfig>> {
        self.read_keys().tls.clone()
    }

    fn read_keys(&self) -> std::sync::RwLockReadGuard<'_, AcceptorKeys> {
        self.keys.read().expect("no holder of the lock panics")
    }

    pub(crate) fn verify_hello(&self, payload: &[u8]) -> Result<Identity, HandshakeError> {
        let fields = payload.strip_prefix(&MAGIC).and_then(<[u8]>::split_first_chunk);
        let (version, fields) = fields.ok_or(HandshakeError::Malformed)?;
        let version = u16::from_le_bytes(*version);
        if !get_wire_versions().list_accepted().contains(&version) {
            return Err(HandshakeError::UnsupportedVersion { version });
        }
        let (identity, token, destination): (Identity, Token, Option<Destination>) =
            codec::decode(fields).map_err(|_| HandshakeError::Malformed)?;
        let is_valid = self.read_keys().generations.iter().any(|secrets| match identity {
            Identity::Node(node) => self
                .destination
                .is_some_and(|server| token == secrets.derive_node_token(server.cluster, node)),
            _ => token == secrets.get_token(identity),
        });
        match destination.zip(self.destination) {
            _ if !is_valid => Err(HandshakeError::InvalidToken(identity)),
            Some((expected, actual))
                if expected.replica != actual.replica
                    || expected.cluster.is_some_and(|id| Some(id) != actual.cluster) =>
            {
                Err(HandshakeError::WrongDestination { expected, actual })
            }
            _ => Ok(identity),
        }
    }
}
