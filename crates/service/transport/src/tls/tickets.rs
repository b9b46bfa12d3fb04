//! Session tickets that every listener of a cluster accepts, also after a restart.
//!
//! Their key is derived from the certificate's, so it grants nothing beyond that: a ticket
//! authenticates only the listener. A resumed handshake still exchanges new keys, which keeps
//! forward secrecy, and carries no early data.

use std::fmt;

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use rustls::server::ProducesTickets;

use crate::TlsIdentity;
use crate::secrets::generate_random_bytes;

/// A ticket starts with a random salt. That gives it a key of its own, so the nonce can be constant.
const SALT_BYTES: usize = 24;
const LIFETIME_S: u32 = 24 * 3600;

pub(super) struct TicketCipher {
    root_key: [u8; 32],
}

impl TicketCipher {
    pub fn new(identity: &TlsIdentity) -> Self {
        let private_key = identity.private_key.as_bytes();
        Self { root_key: blake3::derive_key("flushline session tickets", private_key) }
    }

    fn derive_ticket_key(&self, salt: &[u8; SALT_BYTES]) -> (LessSafeKey, Nonce) {
        let bytes = blake3::keyed_hash(&self.root_key, salt);
        let key = UnboundKey::new(&CHACHA20_POLY1305, bytes.as_bytes()).expect("it has 32 bytes");
        (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; NONCE_LEN]))
    }
}

impl fmt::Debug for TicketCipher {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("TicketCipher").finish_non_exhaustive()
    }
}

impl ProducesTickets for TicketCipher {
    fn enabled(&self) -> bool {
        true
    }

    fn lifetime(&self) -> u32 {
        LIFETIME_S
    }

    fn encrypt(&self, plaintext: &[u8]) -> Option<Vec<u8>> {
        let (salt, mut body) = (generate_random_bytes(), plaintext.to_vec());
        let (key, nonce) = self.derive_ticket_key(&salt);
        key.seal_in_place_append_tag(nonce, Aad::empty(), &mut body).ok()?;
        Some([&salt[..], &body].concat())
    }

    fn decrypt(&self, ticket: &[u8]) -> Option<Vec<u8>> {
        let (salt, body) = ticket.split_first_chunk()?;
        let (key, nonce) = self.derive_ticket_key(salt);
        Some(key.open_in_place(nonce, Aad::empty(), &mut body.to_vec()).ok()?.to_vec())
    }
}

#[test]
fn a_truncated_or_changed_ticket_is_rejected() {
    let cipher = TicketCipher::new(&TlsIdentity::generate().unwrap());
    let ticket = cipher.encrypt(b"state").unwrap();
    assert_eq!(cipher.decrypt(&ticket).unwrap(), b"state");
    for index in 0..ticket.len() {
        let mut changed = ticket.clone();
        changed[index] ^= 1;
        assert_eq!([cipher.decrypt(&changed), cipher.decrypt(&ticket[..index])], [None, None]);
    }
}
