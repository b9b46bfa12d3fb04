//! A frame is a little-endian `u32` payload length followed by the payload.

use flushline_protocol::codec;
use serde::Serialize;

use crate::CloseReason;

/// The largest payload that a client may send.
pub const MAX_CLIENT_FRAME_BYTES: usize = 256 << 10;
/// The largest payload of any other authenticated sender. Memory is allocated as the bytes arrive.
pub const MAX_FRAME_BYTES: usize = 256 << 20;

pub(crate) const HEADER_BYTES: usize = 4;
/// Set in the header of the only frame that answers a failed handshake. Its payload is UTF-8.
const REJECTION_FLAG: u32 = 1 << 31;

pub(crate) struct Frame<'a> {
    pub payload: &'a [u8],
    pub is_rejection: bool,
}

pub(crate) fn append_message<T: Serialize + ?Sized>(message: &T, buffer: &mut Vec<u8>) {
    append_frame(buffer, |buffer| codec::encode_into(message, buffer));
}

#[inline]
pub(crate) fn append_frame(buffer: &mut Vec<u8>, encode_payload: impl FnOnce(&mut Vec<u8>)) {
    let header_offset = buffer.len();
    buffer.extend([0; HEADER_BYTES]);
    encode_payload(buffer);
    let length = (buffer.len() - header_offset - HEADER_BYTES) as u32;
    buffer[header_offset..][..HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
}

/// Like [`append_message`], for a message that is already encoded.
pub(crate) fn append_payload(payload: &[u8], buffer: &mut Vec<u8>) {
    buffer.extend_from_slice(&(payload.len() as u32).to_le_bytes());
    buffer.extend_from_slice(payload);
}

pub(crate) fn append_rejection(reason: &str, buffer: &mut Vec<u8>) {
    buffer.extend((reason.len() as u32 | REJECTION_FLAG).to_le_bytes());
    buffer.extend(reason.as_bytes());
}

/// Returns the frame at the start of `bytes`, or `None` if it is incomplete.
pub(crate) fn parse_frame(bytes: &[u8], limit: usize) -> Result<Option<Frame<'_>>, CloseReason> {
    let Some((header, remainder)) = bytes.split_first_chunk() else { return Ok(None) };
    let header = u32::from_le_bytes(*header);
    let length = (header & !REJECTION_FLAG) as usize;
    if length > limit {
        return Err(CloseReason::FrameTooLarge { length, limit });
    }
    let is_rejection = header & REJECTION_FLAG != 0;
    Ok(remainder.get(..length).map(|payload| Frame { payload, is_rejection }))
}
