//! Role tokens and TLS keys. Their `Debug` forms omit the secrets, so none can reach a log.

use std::fmt;

use flushline_protocol::{ClientNodeId, ClusterId, codec};
use rustix::rand::{GetRandomFlags, getrandom};
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

use crate::{Acceptor, Connector, Identity, TlsError};

#[derive(Clone, Serialize, Deserialize)]
pub struct Token(pub(crate) [u8; 32]);

pub(crate) fn generate_random_bytes<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    let length = getrandom(&mut bytes, GetRandomFlags::empty());
    assert_eq!(length, Ok(N), "getrandom returns up to 256 bytes in one call");
    bytes
}

impl Token {
    pub fn generate() -> Self {
        Self(generate_random_bytes())
    }

    pub fn parse_hex(text: &str) -> Option<Self> {
        hex::FromHex::from_hex(text.trim()).ok().map(Self)
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Token").finish_non_exhaustive()
    }
}

impl PartialEq for Token {
    /// Takes constant time.
    fn eq(&self, other: &Self) -> bool {
        self.0.ct_eq(&other.0).into()
    }
}

/// A self-signed certificate that all listeners of a cluster present, and its key, both in PEM.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct TlsIdentity {
    pub certificate: String,
    pub private_key: String,
}

impl fmt::Debug for TlsIdentity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("TlsIdentity").finish_non_exhaustive()
    }
}

/// What one role needs to open connections.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Credentials {
    pub token: Token,
    pub certificate: Option<String>,
}

impl Credentials {
    pub fn create_connector(&self, identity: Identity) -> Result<Connector, TlsError> {
        Connector::new(identity, self.token.clone(), self.certificate.as_deref())
    }
}

/// Everything that a listener needs to authenticate connections.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Secrets {
    pub client_token: Token,
    pub peer_token: Token,
    pub admin_token: Token,
    /// If present, every connection uses TLS. Otherwise only loopback addresses are allowed.
    pub tls: Option<TlsIdentity>,
}

impl Secrets {
    pub fn generate(tls: Option<TlsIdentity>) -> Self {
        let [client_token, peer_token, admin_token] = std::array::from_fn(|_| Token::generate());
        Self { client_token, peer_token, admin_token, tls }
    }

    pub fn create_connector(&self, identity: Identity) -> Result<Connector, TlsError> {
        self.get_credentials(identity).create_connector(identity)
    }

    pub fn create_acceptor(&self) -> Result<Acceptor, TlsError> {
        Acceptor::new(vec![self.clone()])
    }

    pub fn get_credentials(&self, identity: Identity) -> Credentials {
        let certificate = self.tls.as_ref().map(|tls| tls.certificate.clone());
        Credentials { token: self.get_token(identity), certificate }
    }

    /// The token of `node` is valid in no other cluster, even if that shares these secrets.
    pub fn derive_node_token(&self, cluster: Option<ClusterId>, node: ClientNodeId) -> Token {
        let key = blake3::derive_key("flushline node token", &self.admin_token.0);
        Token(blake3::keyed_hash(&key, &codec::encode(&(cluster, node))).into())
    }

    /// # Panics
    /// For a node, whose token comes from [`Self::derive_node_token`].
    pub fn get_token(&self, identity: Identity) -> Token {
        match identity {
            Identity::Client => self.client_token.clone(),
            Identity::Node(_) => panic!("the token of a node depends on its cluster"),
            Identity::Peer(_) => self.peer_token.clone(),
            Identity::Admin => self.admin_token.clone(),
            // Derived one-way, so that secrets from before this role existed need no new file.
            Identity::Monitor => {
                Token(blake3::derive_key("flushline monitor token", &self.admin_token.0))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn debug_form_does_not_depend_on_the_secrets() {
        let format_secrets = || format!("{:?}", Secrets::generate(TlsIdentity::generate().ok()));
        assert!(format_secrets().contains("TlsIdentity"));
        assert_eq!(format_secrets(), format_secrets());
    }
}
