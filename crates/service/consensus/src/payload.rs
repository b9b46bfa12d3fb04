//! The payload of a log entry: a little-endian `u16` label length, the label and the write batch.
//! An empty payload has an empty label and no writes.

use bytes::{Buf, Bytes, BytesMut};
use flushline_store::{MAX_ENTRY_BYTES, WriteBatch, WriteBatchBuilder};

/// The largest sum of the lengths of a proposal's label and encoded batch.
pub const MAX_PROPOSAL_BYTES: usize = MAX_ENTRY_BYTES - size_of::<u16>();

/// Consecutive payloads share an allocation of this size, and the log frees them together.
const PAYLOAD_BUFFER_BYTES: usize = 16 << 10;

/// Splits the result off `buffer`.
pub fn encode_payload(buffer: &mut BytesMut, label: &[u8], batch: &WriteBatchBuilder) -> Bytes {
    let length = label.len() + batch.as_bytes().len();
    assert!(length <= MAX_PROPOSAL_BYTES, "a proposal of {length} bytes exceeds the limit");
    let label_length = u16::try_from(label.len()).expect("a label is shorter than 64 KiB");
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
    let label_length = usize::from(payload.try_get_u16_le().ok()?);
    if !(label_length..=MAX_PROPOSAL_BYTES).contains(&payload.len()) {
        return None;
    }
    let label = payload.split_to(label_length);
    Some((label, WriteBatch::decode(payload).ok()?))
}
