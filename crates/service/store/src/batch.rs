//! A list of blind writes, held in its encoded form because it is also the payload of a log entry.

use std::convert::Infallible;

use bytes::Bytes;

use crate::MalformedData;
use crate::encoding::{read_varints, write_varint, write_varints};

/// Puts and deletes that apply atomically and in order. The empty batch encodes as no bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WriteBatch(Bytes);

impl WriteBatch {
    /// Validates `payload` without copying it.
    pub fn decode(payload: Bytes) -> Result<Self, MalformedData> {
        if Self::is_valid(&payload) { Ok(Self(payload)) } else { Err(MalformedData("write batch")) }
    }

    #[inline]
    pub fn is_valid(mut encoded: &[u8]) -> bool {
        while !encoded.is_empty() {
            if read_write(&mut encoded).is_none() {
                return false;
            }
        }
        true
    }

    pub fn as_bytes(&self) -> &Bytes {
        &self.0
    }

    pub fn iter(&self) -> impl Iterator<Item = Write<'_>> {
        iter_writes(&self.0)
    }
}

/// A key with its value, or with `None` for a delete.
pub type Write<'a> = (&'a [u8], Option<&'a [u8]>);

/// Ends at the first malformed write.
#[inline]
pub fn iter_writes(mut input: &[u8]) -> impl Iterator<Item = Write<'_>> + Clone {
    std::iter::from_fn(move || read_write(&mut input))
}

#[inline(always)]
pub fn read_write<'a>(input: &mut &'a [u8]) -> Option<Write<'a>> {
    let [key_length, value_tag] = read_varints(input)?;
    let key = input.split_off(..key_length)?;
    let value = input.split_off(..value_tag.saturating_sub(1))?;
    Some((key, (value_tag > 0).then_some(value)))
}

#[inline(always)]
pub fn append_write(output: &mut Vec<u8>, key: &[u8], value: Option<&[u8]>) {
    write_varints(output, [key.len(), value.map_or(0, |value| value.len() + 1)]);
    output.extend_from_slice(key);
    if let Some(value) = value {
        output.extend_from_slice(value);
    }
}

#[derive(Clone, Debug, Default)]
pub struct WriteBatchBuilder {
    data: Vec<u8>,
    /// The offset in `data` of the last write.
    last_offset: usize,
    /// The offsets of the writes that `mark_update` has followed, in ascending order.
    update_offsets: Vec<usize>,
}

impl WriteBatchBuilder {
    pub fn with_capacity(capacity_bytes: usize) -> Self {
        Self { data: Vec::with_capacity(capacity_bytes), ..Self::default() }
    }

    #[inline]
    pub fn put(&mut self, key: &[u8], value: &[u8]) {
        self.push(key, Some(value));
    }

    pub fn delete(&mut self, key: &[u8]) {
        self.push(key, None);
    }

    /// Adds a put, or a delete if `value` is `None`.
    #[inline]
    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.last_offset = self.data.len();
        append_write(&mut self.data, key, value);
    }

    /// Adds a put of the bytes that `encode_value` appends to its argument, and returns their length.
    #[inline]
    pub fn put_with(&mut self, key: &[u8], encode_value: impl FnOnce(&mut Vec<u8>)) -> usize {
        let Ok(length) = self.push_with(key, |buffer| {
            encode_value(buffer);
            Ok::<_, Infallible>(true)
        });
        length
    }

    /// Like [`Self::put_with`]. If `encode_value` returns false, it adds a delete. An error adds nothing.
    #[inline]
    pub fn push_with<E>(
        &mut self,
        key: &[u8],
        encode_value: impl FnOnce(&mut Vec<u8>) -> Result<bool, E>,
    ) -> Result<usize, E> {
        let previous_offset = self.last_offset;
        self.push(key, None);
        let (value_offset, tag_offset) = (self.data.len(), self.data.len() - key.len() - 1);
        match encode_value(&mut self.data) {
            Ok(true) => {}
            Ok(false) => {
                self.data.truncate(value_offset);
                return Ok(0);
            }
            Err(error) => {
                self.data.truncate(std::mem::replace(&mut self.last_offset, previous_offset));
                return Err(error);
            }
        }
        let length = self.data.len() - value_offset;
        if length + 1 < 0x80 {
            self.data[tag_offset] = length as u8 + 1;
        } else {
            let mut tag = Vec::new();
            write_varint(&mut tag, length + 1);
            self.data.splice(tag_offset..=tag_offset, tag);
        }
        Ok(length)
    }

    /// Declares that the last write is an *update*: it changes only a part of its record, on which some
    /// readers do not depend. See [`crate::Version::base_lsn`]. The mark is not stored.
    #[inline]
    pub fn mark_update(&mut self) {
        self.update_offsets.push(self.last_offset);
    }

    #[inline]
    pub(crate) fn is_update(&self, offset: usize) -> bool {
        self.update_offsets.binary_search(&offset).is_ok()
    }

    pub fn is_empty(&self) -> bool {
        self.data.is_empty()
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.data
    }

    pub fn clear(&mut self) {
        self.data.clear();
        self.update_offsets.clear();
    }

    pub fn finish(self) -> WriteBatch {
        WriteBatch(self.data.into())
    }
}

#[test]
fn values_that_are_encoded_in_place_equal_copied_ones() {
    let (mut copied, mut in_place) = (WriteBatchBuilder::default(), WriteBatchBuilder::default());
    for length in [0, 1, 126, 127, 128, 20_000] {
        let (key, value) = (vec![1; length % 200], vec![2; length]);
        let encode_value = |buffer: &mut Vec<u8>, result| {
            buffer.extend_from_slice(&value);
            result
        };
        copied.put(&key, &value);
        copied.delete(&key);
        for (result, expected) in [(Ok(true), Ok(length)), (Err(()), Err(())), (Ok(false), Ok(0))] {
            assert_eq!(in_place.push_with(&key, |buffer| encode_value(buffer, result)), expected);
        }
    }
    assert_eq!(in_place.as_bytes(), copied.as_bytes());
}
