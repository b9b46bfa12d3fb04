//! TLS session tickets that every server of a cluster accepts, also after a restart.

use std::sync::Mutex;

use rustls::NamedGroup;
use rustls::client::{ClientSessionStore, Tls12ClientSessionValue, Tls13ClientSessionValue};
use rustls::pki_types::ServerName;
use rustls::quic::PacketKey;
use rustls::server::ProducesTickets;

use crate::secrets::generate_random_bytes;

const TICKET_LIFETIME_S: u32 = 3600;
const MAX_STORED_TICKETS: usize = 1 << 16;

pub(crate) struct ClusterTicketer(pub Box<dyn PacketKey>);

impl std::fmt::Debug for ClusterTicketer {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("ClusterTicketer").finish_non_exhaustive()
    }
}

impl ProducesTickets for ClusterTicketer {
    fn enabled(&self) -> bool {
        true
    }

    fn lifetime(&self) -> u32 {
        TICKET_LIFETIME_S
    }

    fn encrypt(&self, plaintext: &[u8]) -> Option<Vec<u8>> {
        let (nonce, mut body) = (generate_random_bytes(), plaintext.to_vec());
        let tag = self.0.encrypt_in_place(u64::from_le_bytes(nonce), &[], &mut body).ok()?;
        Some([&nonce[..], &body, tag.as_ref()].concat())
    }

    fn decrypt(&self, ticket: &[u8]) -> Option<Vec<u8>> {
        let (nonce, body) = ticket.split_first_chunk()?;
        let (nonce, mut body) = (u64::from_le_bytes(*nonce), body.to_vec());
        self.0.decrypt_in_place(nonce, &[], &mut body).ok().map(<[u8]>::to_vec)
    }
}

/// The library's store keeps eight tickets, and a failover needs one for each connection.
#[derive(Debug, Default)]
pub(crate) struct TicketStore(Mutex<Vec<Tls13ClientSessionValue>>);

impl ClientSessionStore for TicketStore {
    fn set_kx_hint(&self, _: ServerName<'static>, _: NamedGroup) {}

    fn kx_hint(&self, _: &ServerName<'_>) -> Option<NamedGroup> {
        None
    }

    fn set_tls12_session(&self, _: ServerName<'static>, _: Tls12ClientSessionValue) {}

    fn tls12_session(&self, _: &ServerName<'_>) -> Option<Tls12ClientSessionValue> {
        None
    }

    fn remove_tls12_session(&self, _: &ServerName<'static>) {}

    fn insert_tls13_ticket(&self, _: ServerName<'static>, ticket: Tls13ClientSessionValue) {
        let mut tickets = self.0.lock().expect("no holder of the lock panics");
        tickets.truncate(MAX_STORED_TICKETS - 1);
        tickets.push(ticket);
    }

    fn take_tls13_ticket(&self, _: &ServerName<'static>) -> Option<Tls13ClientSessionValue> {
        self.0.lock().expect("no holder of the lock panics").pop()
    }
}
