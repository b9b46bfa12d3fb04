//! The format and the protection of datagrams. `docs/spec/formats.md` specifies the bytes.

use std::net::IpAddr;

use flushline_protocol::DatagramSessionId;
use rustls::quic::Keys;
use serde::Serialize;

use super::replay_window::ReplayWindow;
use crate::connection::Connection;
use crate::{CloseReason, frame, socket};

/// Applies where the path allows more, so that a few large replies cannot fill a socket's buffer.
pub const MAX_DATAGRAM_BYTES: usize = 16 << 10;
/// The session id, the packet number and the kind.
const HEADER_BYTES: usize = 17;
const TAG_BYTES: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::FromRepr)]
#[repr(u8)]
pub enum DatagramKind {
    Frames,
    /// From a client. The listener answers with `Frames` that holds no frame.
    Ping,
    /// From a client whose socket is about to close.
    Close,
}

/// Whole frames that wait for a datagram.
#[derive(Default)]
pub struct Payload(pub(super) Vec<u8>);

impl Payload {
    /// Returns false, and changes nothing, if `message` does not fit in a datagram of `session`.
    pub fn append_message(&mut self, session: &DatagramSession, message: &impl Serialize) -> bool {
        let previous_length = self.0.len();
        frame::append_message(message, &mut self.0);
        let is_within_limit = self.0.len() <= session.max_payload_bytes;
        if !is_within_limit {
            self.0.truncate(previous_length);
        }
        is_within_limit
    }

    /// Like [`Self::append_message`], for a message that is already encoded.
    pub fn append_encoded(&mut self, session: &DatagramSession, message: &[u8]) -> bool {
        let is_within_limit =
            self.0.len() + frame::HEADER_BYTES + message.len() <= session.max_payload_bytes;
        if is_within_limit {
            frame::append_payload(message, &mut self.0);
        }
        is_within_limit
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// One side of a session.
pub struct DatagramSession {
    id: DatagramSessionId,
    /// `None` without TLS. The connection is then on loopback, and the random `id` is the credential.
    keys: Option<Keys>,
    sent_count: u64,
    received_numbers: Box<ReplayWindow>,
    max_payload_bytes: usize,
    local_ip: IpAddr,
    remote_ip: IpAddr,
}

impl DatagramSession {
    pub(crate) fn new(id: DatagramSessionId, connection: &Connection) -> Result<Self, CloseReason> {
        let stream = &connection.stream;
        // A path that lost only large datagrams would still pass pings, and TCP would never take over.
        let path_bytes = socket::get_max_segment_bytes(stream)?;
        Ok(Self {
            id,
            keys: connection.tls.as_ref().map(|tls| tls.export_packet_keys(id)).transpose()?,
            sent_count: 0,
            received_numbers: Box::default(),
            max_payload_bytes: path_bytes
                .min(MAX_DATAGRAM_BYTES)
                .saturating_sub(HEADER_BYTES + TAG_BYTES),
            local_ip: stream.local_addr()?.ip(),
            remote_ip: stream.peer_addr()?.ip(),
        })
    }

    /// Returns the session that `datagram` names, without authenticating it.
    pub fn parse_id(datagram: &[u8]) -> Option<DatagramSessionId> {
        datagram.first_chunk().copied().map(DatagramSessionId)
    }

    pub fn id(&self) -> DatagramSessionId {
        self.id
    }

    pub fn local_ip(&self) -> IpAddr {
        self.local_ip
    }

    pub fn remote_ip(&self) -> IpAddr {
        self.remote_ip
    }

    /// Appends a datagram to `output`, and empties `payload`.
    pub(super) fn seal_datagram(
        &mut self,
        kind: DatagramKind,
        payload: &mut Payload,
        output: &mut Vec<u8>,
    ) {
        let (start, number) = (output.len(), self.sent_count);
        self.sent_count += 1;
        output.extend(self.id.0);
        output.extend(number.to_le_bytes());
        output.push(kind as u8);
        output.append(&mut payload.0);
        if let Some(keys) = &self.keys {
            let (header, plaintext) = output[start..].split_at_mut(HEADER_BYTES);
            let tag = keys.local.packet.encrypt_in_place(number, header, plaintext);
            output.extend(tag.expect("the payload is within the cipher's limit").as_ref());
        }
    }

    /// Returns the kind and the payloads of the frames, or `None` for a datagram that is malformed,
    /// not authentic or a copy.
    pub fn open_datagram<'a>(
        &mut self,
        datagram: &'a mut [u8],
    ) -> Option<(DatagramKind, impl Iterator<Item = &'a [u8]> + use<'a>)> {
        let (header, body) = datagram.split_first_chunk_mut::<HEADER_BYTES>()?;
        let (number, kind) = header.strip_prefix(&self.id.0)?.split_first_chunk()?;
        let (number, kind) = (u64::from_le_bytes(*number), DatagramKind::from_repr(kind[0])?);
        let mut payload: &[u8] = match &self.keys {
            Some(keys) => keys.remote.packet.decrypt_in_place(number, header, body).ok()?,
            None => body,
        };
        let frames = std::iter::from_fn(move || {
            let frame = frame::parse_frame(payload, MAX_DATAGRAM_BYTES).ok()??;
            payload = &payload[frame::HEADER_BYTES + frame.payload.len()..];
            Some(frame.payload)
        });
        self.received_numbers.admit_number(number).then_some((kind, frames))
    }
}
