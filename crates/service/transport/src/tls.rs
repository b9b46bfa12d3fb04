//! TLS 1.3 with one pinned certificate per cluster. It authenticates the listener; the role token
//! authenticates the opener. During a rotation a listener has two certificates, so the opener names
//! its pinned one by a fingerprint in the ALPN extension.
//!
//! A failover causes thousands of handshakes at once, so they use Ed25519 and X25519 and
//! not the libraries' much slower default, P-384. Most of them resume a session, which needs no
//! signature.

mod tickets;

use std::io::{BufRead, Write};
use std::sync::Arc;

use flushline_protocol::DatagramSessionId;
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, NoServerSessionStorage, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{
    ClientConfig, ClientConnection, RootCertStore, ServerConfig, ServerConnection, Side, quic,
};

use self::tickets::TicketCipher;
use crate::{CloseReason, TlsIdentity};

/// The certificate is pinned, so it need not name the machines.
const SERVER_NAME: &str = "flushline";
const EXPORTER_LABEL: &[u8] = b"EXPORTER-flushline-datagram";

#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    #[error("invalid PEM: {0}")]
    Pem(#[from] pem::Error),
    #[error("invalid certificate or key: {0}")]
    Config(#[from] rustls::Error),
    #[error("cannot generate a certificate: {0}")]
    Generation(#[from] rcgen::Error),
}

impl TlsIdentity {
    pub fn generate() -> Result<Self, TlsError> {
        let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ED25519)?;
        let certificate =
            rcgen::CertificateParams::new([SERVER_NAME.to_owned()])?.self_signed(&key)?;
        Ok(Self { certificate: certificate.pem(), private_key: key.serialize_pem() })
    }
}

#[expect(deprecated, reason = "ring lacks post-quantum key exchange, but needs only a C compiler")]
fn create_provider() -> Arc<CryptoProvider> {
    let kx_groups = vec![ring::kx_group::X25519];
    // As strong as X25519. The default suite needs SHA-384, for which few CPUs have instructions.
    let mut cipher_suites = ring::DEFAULT_CIPHER_SUITES.to_vec();
    cipher_suites.sort_by_key(|suite| *suite != ring::cipher_suite::TLS13_AES_128_GCM_SHA256);
    Arc::new(CryptoProvider { kx_groups, cipher_suites, ..ring::default_provider() })
}

pub(crate) fn create_client_config(certificate: &str) -> Result<Arc<ClientConfig>, TlsError> {
    let mut roots = RootCertStore::empty();
    let certificate = CertificateDer::from_pem_slice(certificate.as_bytes())?;
    let fingerprint = blake3::hash(&certificate);
    roots.add(certificate)?;
    let builder = ClientConfig::builder_with_provider(create_provider());
    let builder = builder.with_safe_default_protocol_versions()?;
    let mut config = builder.with_root_certificates(roots).with_no_client_auth();
    config.alpn_protocols = vec![fingerprint.as_bytes().into()];
    Ok(Arc::new(config))
}

/// Certificates and their fingerprints. The first is the default.
#[derive(Debug)]
struct CertificateResolver(Vec<(blake3::Hash, Arc<CertifiedKey>)>);

impl ResolvesServerCert for CertificateResolver {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let pinned = hello.alpn().and_then(|mut protocols| protocols.next()).unwrap_or_default();
        let entry = self.0.iter().find(|(fingerprint, _)| fingerprint == pinned);
        entry.or(self.0.first()).map(|(_, key)| Arc::clone(key))
    }
}

pub(crate) fn create_server_config(
    identities: &[&TlsIdentity],
) -> Result<Arc<ServerConfig>, TlsError> {
    let mut resolver = CertificateResolver(Vec::new());
    for identity in identities {
        let certificate = CertificateDer::from_pem_slice(identity.certificate.as_bytes())?;
        let key = PrivateKeyDer::from_pem_slice(identity.private_key.as_bytes())?;
        let fingerprint = blake3::hash(&certificate);
        let key = CertifiedKey::from_der(vec![certificate], key, &create_provider())?;
        resolver.0.push((fingerprint, Arc::new(key)));
    }
    let builder = ServerConfig::builder_with_provider(create_provider());
    let builder = builder.with_safe_default_protocol_versions()?;
    let mut config = builder.with_no_client_auth().with_cert_resolver(Arc::new(resolver));
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    // During a rotation, the key of one certificate must not open the tickets of the other.
    if let [identity] = identities {
        config.ticketer = Arc::new(TicketCipher::new(identity));
        config.send_tls13_tickets = 1;
    }
    Ok(Arc::new(config))
}

/// A listener accepts few bytes before the hello, and can decrypt only a whole record.
const MAX_FIRST_RECORD_BYTES: usize = 1024;

enum SessionState {
    /// A connection attempt that is refused must cost no key generation and no ticket.
    Connecting(Arc<ClientConfig>),
    Started(Box<rustls::Connection>),
}

impl SessionState {
    fn get_or_start(&mut self) -> Result<&mut rustls::Connection, rustls::Error> {
        match self {
            Self::Started(session) => Ok(session),
            Self::Connecting(config) => {
                let name = SERVER_NAME.try_into().expect("SERVER_NAME is a DNS name");
                let session = ClientConnection::new(Arc::clone(config), name)?;
                *self = Self::Started(Box::new(session.into()));
                self.get_or_start()
            }
        }
    }
}

/// Works on memory only, so that a TLS connection needs no more system calls than a plain one.
pub(crate) struct TlsSession {
    state: SessionState,
    /// Records that have not been written to the socket.
    pub ciphertext: Vec<u8>,
    has_sent_hello: bool,
}

impl TlsSession {
    pub fn create_client(config: Arc<ClientConfig>) -> Box<Self> {
        let state = SessionState::Connecting(config);
        Box::new(Self { state, ciphertext: Vec::new(), has_sent_hello: false })
    }

    pub fn start_server(config: Arc<ServerConfig>) -> Result<Box<Self>, CloseReason> {
        let state = SessionState::Started(Box::new(ServerConnection::new(config)?.into()));
        Ok(Box::new(Self { state, ciphertext: Vec::new(), has_sent_hello: true }))
    }

    /// Returns QUIC's packet protection (RFC 9001), keyed by the TLS exporter (RFC 8446). It uses
    /// ChaCha20-Poly1305, because AES-GCM would need a new key every 8 million packets.
    pub fn export_packet_keys(&self, id: DatagramSessionId) -> Result<quic::Keys, rustls::Error> {
        let SessionState::Started(session) = &self.state else {
            return Err(rustls::Error::HandshakeNotComplete);
        };
        let secret = session.export_keying_material([0; 32], EXPORTER_LABEL, Some(&id.0))?;
        let side = match **session {
            rustls::Connection::Client(_) => Side::Client,
            rustls::Connection::Server(_) => Side::Server,
        };
        let suite = ring::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256.tls13();
        let suite = suite.and_then(|suite| suite.quic_suite()).expect("the suite supports QUIC");
        Ok(suite.keys(&secret, side, quic::Version::V1))
    }

    /// Whether the next output starts the handshake.
    pub fn is_connecting(&self) -> bool {
        matches!(self.state, SessionState::Connecting(_))
    }

    pub fn has_output(&self) -> bool {
        matches!(&self.state, SessionState::Started(session) if session.wants_write())
    }

    pub fn decrypt_input(
        &mut self,
        mut ciphertext: &[u8],
        plaintext: &mut Vec<u8>,
    ) -> Result<(), CloseReason> {
        while !ciphertext.is_empty() {
            let session = self.state.get_or_start()?;
            if session.read_tls(&mut ciphertext)? == 0 {
                return Err(CloseReason::EndOfStream);
            }
            session.process_new_packets()?;
            let mut reader = session.reader();
            while let Ok(chunk @ [_, ..]) = reader.fill_buf() {
                plaintext.extend_from_slice(chunk);
                let length = chunk.len();
                reader.consume(length);
            }
        }
        Ok(())
    }

    /// Leaves `plaintext` untouched until the TLS handshake is complete.
    pub fn encrypt_output(&mut self, plaintext: &mut Vec<u8>) -> Result<(), CloseReason> {
        let session = self.state.get_or_start()?;
        if !session.is_handshaking() {
            session.set_buffer_limit(None);
            if !self.has_sent_hello && !plaintext.is_empty() {
                self.has_sent_hello = true;
                let length = plaintext.len().min(MAX_FIRST_RECORD_BYTES);
                session.writer().write_all(plaintext.drain(..length).as_slice())?;
            }
            session.writer().write_all(&std::mem::take(plaintext))?;
        }
        while session.wants_write() {
            session.write_tls(&mut self.ciphertext)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rustls::HandshakeKind::{self, Full, Resumed};

    use super::*;

    /// Each call has a new server configuration, like a restarted process.
    fn run_handshake(
        config: &Arc<ClientConfig>,
        identities: &[&TlsIdentity],
    ) -> Result<HandshakeKind, CloseReason> {
        let mut sender = TlsSession::create_client(Arc::clone(config));
        let mut receiver = TlsSession::start_server(create_server_config(identities).unwrap())?;
        for _ in 0..4 {
            sender.encrypt_output(&mut Vec::new())?;
            receiver.decrypt_input(&std::mem::take(&mut sender.ciphertext), &mut Vec::new())?;
            std::mem::swap(&mut sender, &mut receiver);
        }
        let session = sender.state.get_or_start()?;
        assert!(session.negotiated_key_exchange_group().is_some(), "no forward secrecy");
        Ok(session.handshake_kind().unwrap())
    }

    #[test]
    fn a_session_resumes_after_a_restart_and_after_refused_connections() {
        let identity = TlsIdentity::generate().unwrap();
        let config = create_client_config(&identity.certificate).unwrap();
        for expected in [Full, Resumed, Resumed] {
            assert_eq!(run_handshake(&config, &[&identity]).unwrap(), expected);
            drop(TlsSession::create_client(Arc::clone(&config)));
        }
    }

    #[test]
    fn a_ticket_does_not_authenticate_a_listener_with_another_key() {
        let [identity, other] = [(); 2].map(|()| TlsIdentity::generate().unwrap());
        let config = create_client_config(&identity.certificate).unwrap();
        run_handshake(&config, &[&identity]).unwrap();
        assert!(matches!(run_handshake(&config, &[&other]), Err(CloseReason::Tls(_))));
    }

    #[test]
    fn no_ticket_is_accepted_or_issued_during_a_rotation() {
        let [old, new] = [(); 2].map(|()| TlsIdentity::generate().unwrap());
        let config = create_client_config(&old.certificate).unwrap();
        for identities in [&[&old][..], &[&old, &new], &[&old]] {
            assert_eq!(run_handshake(&config, identities).unwrap(), Full);
        }
    }
}
