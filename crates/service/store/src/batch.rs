//! A list of blind writes, held in its encoded form because it is also the payload of a log entry.

use bytes::Bytes;

use crate::MalformedData;
use crate::encoding::{read_varints, write_value_tag, write_varint};

/// Puts and deletes that apply atomically and in order. The empty batch encodes as no bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WriteBatch(Bytes);

impl WriteBatch {
    /// Validates `payload` without copying it.
    pub fn decode(payload: Bytes) -> Result<Self, MalformedData> {
        let mut input = &payload[..];
        while !input.is_empty() {
            read_write(&mut input).ok_or(MalformedData("write batch"))?;
        }
        Ok(Self(payload))
    }

    pub fn as_bytes(&self) -> &Bytes {
        &self.0
    }

    /// Yields each key with its value, or with `None` for a delete.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        let mut input = &self.0[..];
        std::iter::from_fn(move || read_write(&mut input))
    }

    /// Yields each key with the offset of its write.
    pub fn iter_key_offsets(&self) -> impl Iterator<Item = (&[u8], usize)> {
        let mut input = &self.0[..];
        std::iter::from_fn(move || {
            let offset = self.0.len() - input.len();
            Some((read_write(&mut input)?.0, offset))
        })
    }

    /// Returns the key and the value at an `offset` from [`Self::iter_key_offsets`].
    #[inline]
    pub fn get_write(&self, offset: usize) -> (&[u8], Option<&[u8]>) {
        read_write(&mut &self.0[offset..]).expect("offset is not the start of a write")
    }
}

#[inline(always)]
fn read_write<'a>(input: &mut &'a [u8]) -> Option<(&'a [u8], Option<&'a [u8]>)> {
    let [key_length, value_tag] = read_varints(input)?;
    let key = input.split_off(..key_length)?;
    let value = input.split_off(..value_tag.saturating_sub(1))?;
    Some((key, (value_tag > 0).then_some(value)))
}

#[derive(Clone, Debug, Default)]
pub struct WriteBatchBuilder(Vec<u8>);

impl WriteBatchBuilder {
    pub fn with_capacity(capacity_bytes: usize) -> Self {
        Self(Vec::with_capacity(capacity_bytes))
    }

    pub fn put(&mut self, key: &[u8], value: &[u8]) {
        self.push(key, Some(value));
    }

    pub fn delete(&mut self, key: &[u8]) {
        self.push(key, None);
    }

    /// Adds a put, or a delete if `value` is `None`.
    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>) {
        write_varint(&mut self.0, key.len());
        write_value_tag(&mut self.0, value);
        self.0.extend_from_slice(key);
        self.0.extend_from_slice(value.unwrap_or_default());
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }

    pub fn finish(self) -> WriteBatch {
        WriteBatch(self.0.into())
    }
}
