//! The payload of a log entry: a little-endian `u16` label length, the label and the write batch.
//! An empty payload has an empty label and no writes. So has a configuration entry, which consists
//! of the label length `u16::MAX` and the encoded memberships, and an invalidation, which consists of
//! the label length below that and an encoded [`Invalidation`].

use bytes::{Buf, Bytes, BytesMut};
use flushline_protocol::{Configuration, Invalidation, LogPosition, Membership, codec};
use flushline_store::{MAX_ENTRY_BYTES, WriteBatch, WriteBatchBuilder};

use crate::validation::is_valid_configuration;

const CONFIGURATION_MARKER: [u8; 2] = u16::MAX.to_le_bytes();
const INVALIDATION_MARKER: [u8; 2] = (u16::MAX - 1).to_le_bytes();

/// The largest sum of the lengths of a proposal's label and encoded batch.
pub const MAX_PROPOSAL_BYTES: usize = MAX_ENTRY_BYTES - size_of::<u16>();

/// Consecutive payloads share an allocation of this size, and the log frees them together.
const PAYLOAD_BUFFER_BYTES: usize = 16 << 10;

/// Splits the result off `buffer`.
pub fn encode_payload(buffer: &mut BytesMut, label: &[u8], batch: &WriteBatchBuilder) -> Bytes {
    let length = label.len() + batch.as_bytes().len();
    assert!(length <= MAX_PROPOSAL_BYTES, "a proposal of {length} bytes exceeds the limit");
    let label_length = label.len() as u16;
    assert!(label.len() < (u16::MAX - 1).into(), "a label of {} bytes is too long", label.len());
    if buffer.capacity() < size_of::<u16>() + length {
        *buffer = BytesMut::with_capacity(PAYLOAD_BUFFER_BYTES);
    }
    for part in [&label_length.to_le_bytes(), label, batch.as_bytes()] {
        buffer.extend_from_slice(part);
    }
    buffer.split().freeze()
}

/// Returns the label and the batch, or `None` if `payload` is malformed.
pub fn decode_payload(mut payload: Bytes) -> Option<(Bytes, WriteBatch)> {
    if payload.is_empty() {
        return Some(Default::default());
    }
    if payload.starts_with(&CONFIGURATION_MARKER) {
        return decode_configuration(LogPosition::default(), &payload).map(|_| Default::default());
    }
    if payload.starts_with(&INVALIDATION_MARKER) {
        return decode_invalidation(&payload).map(|_| Default::default());
    }
    let label_length = usize::from(payload.try_get_u16_le().ok()?);
    if !(label_length..=MAX_PROPOSAL_BYTES).contains(&payload.len()) {
        return None;
    }
    let label = payload.split_to(label_length);
    Some((label, WriteBatch::decode(payload).ok()?))
}

pub fn encode_configuration(membership: &Membership, next: Option<&Membership>) -> Bytes {
    codec::encode(&(CONFIGURATION_MARKER, membership, next)).into()
}

/// Returns `None` unless `payload` is that of a valid configuration entry.
pub fn decode_configuration(position: LogPosition, payload: &[u8]) -> Option<Configuration> {
    let (membership, next) = codec::decode(payload.strip_prefix(&CONFIGURATION_MARKER)?).ok()?;
    Some(Configuration { position, membership, next }).filter(is_valid_configuration)
}

/// Returns `None` if `invalidation` does not fit in an entry.
pub fn encode_invalidation(invalidation: &Invalidation) -> Option<Bytes> {
    let payload = codec::encode(&(INVALIDATION_MARKER, invalidation));
    (payload.len() <= MAX_ENTRY_BYTES).then(|| payload.into())
}

pub fn decode_invalidation(payload: &[u8]) -> Option<Invalidation> {
    codec::decode(payload.strip_prefix(&INVALIDATION_MARKER)?).ok()
}
