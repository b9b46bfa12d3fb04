//! The payload of a log entry: a little-endian `u16` label length, the label and the write batch.
//! An empty payload has an empty label and no writes. So has a configuration entry, which consists
//! of the label length `u16::MAX` and the encoded memberships, and an invalidation, which consists of
//! the label length below that and an encoded [`Invalidation`].

use bytes::Bytes;
use flushline_protocol::{Configuration, Invalidation, LogPosition, Membership, codec};
use flushline_store::{MAX_ENTRY_BYTES, WriteBatch, WriteBatchBuilder};

use crate::validation::is_valid_configuration;

const CONFIGURATION_MARKER: [u8; 2] = u16::MAX.to_le_bytes();
const INVALIDATION_MARKER: [u8; 2] = (u16::MAX - 1).to_le_bytes();

/// The largest sum of the lengths of a proposal's label and encoded batch.
pub const MAX_PROPOSAL_BYTES: usize = MAX_ENTRY_BYTES - size_of::<u16>();

/// Returns the bytes that precede `label` in the payload of a proposal.
pub fn encode_label_length(label: &[u8], batch: &WriteBatchBuilder) -> [u8; 2] {
    let length = label.len() + batch.as_bytes().len();
    assert!(length <= MAX_PROPOSAL_BYTES, "a proposal of {length} bytes exceeds the limit");
    assert!(label.len() < (u16::MAX - 1).into(), "a label of {} bytes is too long", label.len());
    (label.len() as u16).to_le_bytes()
}

/// Whether `payload` has the marker of a configuration or an invalidation.
#[inline]
pub fn is_special(payload: &[u8]) -> bool {
    matches!(payload.first_chunk(), Some(&CONFIGURATION_MARKER | &INVALIDATION_MARKER))
}

/// Returns the label and the encoded batch, which is not validated.
#[inline]
pub fn split_payload(payload: &[u8]) -> Option<(&[u8], &[u8])> {
    if payload.is_empty() || is_special(payload) {
        return split_unlabeled_payload(payload);
    }
    let (label_length, rest) = payload.split_first_chunk()?;
    rest.split_at_checked(u16::from_le_bytes(*label_length).into())
}

#[cold]
fn split_unlabeled_payload(payload: &[u8]) -> Option<(&[u8], &[u8])> {
    let is_valid = payload.is_empty()
        || decode_configuration(LogPosition::default(), payload).is_some()
        || decode_invalidation(payload).is_some();
    is_valid.then_some((&[], &[]))
}

#[inline]
pub fn is_valid_payload(payload: &[u8]) -> bool {
    split_payload(payload).is_some_and(|(_, batch)| WriteBatch::is_valid(batch))
}

pub fn has_label(payload: &[u8]) -> bool {
    split_payload(payload).is_some_and(|(label, _)| !label.is_empty())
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
