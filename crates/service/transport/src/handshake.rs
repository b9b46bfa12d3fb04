//! The first frame of a connection. Success has no answer, so requests follow it without waiting.

use std::sync::{Arc, RwLock};
use std::time::Duration;

use flushline_protocol::ReplicaId;
use flushline_protocol::codec::{self, WIRE_VERSION};
use serde::{Deserialize, Serialize};

use crate::{Secrets, TlsError, Token, frame, tls};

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
}

/// What is needed to open connections. Cheap to clone.
#[derive(Clone)]
pub struct Connector {
    identity: Identity,
    token: Token,
    pub(crate) tls: Option<Arc<rustls::ClientConfig>>,
}

impl Connector {
    /// With a PEM `certificate`, connections use TLS and trust only that certificate.
    pub fn new(
        identity: Identity,
        token: Token,
        certificate: Option<&str>,
    ) -> Result<Self, TlsError> {
        Ok(Self { identity, token, tls: certificate.map(tls::create_client_config).transpose()? })
    }

    pub(crate) fn append_hello(&self, buffer: &mut Vec<u8>) {
        let hello = (MAGIC, WIRE_VERSION.to_le_bytes(), self.identity, &self.token);
        frame::append_message(&hello, buffer);
    }
}

/// What is needed to accept connections. Clones share their secrets.
#[derive(Clone)]
pub struct Acceptor {
    keys: Arc<RwLock<AcceptorKeys>>,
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
    #[error("wire version {0} is not supported; expected {WIRE_VERSION}")]
    UnsupportedVersion(u16),
    #[error("the token is not valid for role {0:?}")]
    InvalidToken(Identity),
}

impl Acceptor {
    pub(crate) fn new(generations: Vec<Secrets>) -> Result<Self, TlsError> {
        let identities: Vec<_> =
            generations.iter().filter_map(|secrets| secrets.tls.as_ref()).collect();
        let tls =
            (!identities.is_empty()).then(|| tls::create_server_config(&identities)).transpose()?;
        Ok(Self { keys: Arc::new(RwLock::new(AcceptorKeys { generations, tls })) })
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
        if version != WIRE_VERSION {
            return Err(HandshakeError::UnsupportedVersion(version));
        }
        let (identity, token): (Identity, Token) =
            codec::decode(fields).map_err(|_| HandshakeError::Malformed)?;
        let is_valid =
            self.read_keys().generations.iter().any(|secrets| token == secrets.get_token(identity));
        is_valid.then_some(identity).ok_or(HandshakeError::InvalidToken(identity))
    }
}
