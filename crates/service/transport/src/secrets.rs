//! Role tokens and TLS keys. None of these types implements `Debug`, so none can reach a log.

use rustix::rand::{GetRandomFlags, getrandom};
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

use crate::{Acceptor, Connector, Identity, TlsError};

#[derive(Clone, Serialize, Deserialize)]
pub struct Token(pub(crate) [u8; 32]);

impl Token {
    pub fn generate() -> Self {
        let mut bytes = [0; 32];
        let length = getrandom(&mut bytes, GetRandomFlags::empty());
        assert_eq!(length, Ok(bytes.len()), "getrandom returns up to 256 bytes in one call");
        Self(bytes)
    }

    pub fn parse_hex(text: &str) -> Option<Self> {
        hex::FromHex::from_hex(text.trim()).ok().map(Self)
    }
}

impl PartialEq for Token {
    /// Takes constant time.
    fn eq(&self, other: &Self) -> bool {
        self.0.ct_eq(&other.0).into()
    }
}

/// A self-signed certificate that all listeners of a cluster present, and its key, both in PEM.
#[derive(Clone, Serialize, Deserialize)]
pub struct TlsIdentity {
    pub certificate: String,
    pub private_key: String,
}

/// Everything that a listener needs to authenticate connections.
#[derive(Clone, Serialize, Deserialize)]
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
        let certificate = self.tls.as_ref().map(|tls| tls.certificate.as_str());
        Connector::new(identity, self.get_token(identity).clone(), certificate)
    }

    pub fn create_acceptor(&self) -> Result<Acceptor, TlsError> {
        let tls = self.tls.as_ref().map(crate::tls::create_server_config).transpose()?;
        Ok(Acceptor { secrets: self.clone(), tls })
    }

    pub(crate) fn get_token(&self, identity: Identity) -> &Token {
        match identity {
            Identity::Client => &self.client_token,
            Identity::Peer(_) => &self.peer_token,
            Identity::Admin => &self.admin_token,
        }
    }
}
