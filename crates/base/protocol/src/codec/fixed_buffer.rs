//! Encodes a few integers on the stack. A `Vec` loads and stores its length and capacity for each of them.

use super::encoder::encode_zigzag;
use super::varint::encode_varint;

/// A push panics unless 10 bytes are free.
#[derive(Clone, Copy)]
pub struct FixedBuffer<const N: usize> {
    bytes: [u8; N],
    length: usize,
}

impl<const N: usize> Default for FixedBuffer<N> {
    #[inline(always)]
    fn default() -> Self {
        Self { bytes: [0; N], length: 0 }
    }
}

impl<const N: usize> FixedBuffer<N> {
    #[inline(always)]
    pub fn clear(&mut self) {
        self.length = 0;
    }

    #[inline(always)]
    fn push_padded<const M: usize>(&mut self, bytes: [u8; M], length: usize) {
        self.bytes[self.length..self.length + M].copy_from_slice(&bytes);
        self.length += length;
    }

    /// For a `value` that is usually below 2^14.
    #[inline(always)]
    pub fn push_short_varint(&mut self, value: u64) {
        if value < 0x80 {
            self.push_padded([value as u8], 1);
        } else if value < 1 << 14 {
            self.push_padded([value as u8 | 0x80, (value >> 7) as u8], 2);
        } else {
            self.push_varint(value);
        }
    }

    #[inline(always)]
    pub fn push_varint(&mut self, value: u64) {
        let (bytes, length) = encode_varint(value);
        self.push_padded(bytes, length);
    }

    #[inline(always)]
    pub fn push_signed_varint(&mut self, value: i64) {
        self.push_varint(encode_zigzag(value));
    }

    #[inline(always)]
    pub fn push_fixint(&mut self, value: i64) {
        self.push_padded(value.to_le_bytes(), size_of::<i64>());
    }

    /// Returns the content with its padding, whose copy needs no call of `memcpy`, and the content's length.
    #[inline(always)]
    pub fn as_padded(&self) -> (&[u8; N], usize) {
        (&self.bytes, self.length)
    }

    #[inline(always)]
    pub fn as_slice(&self) -> &[u8] {
        &self.bytes[..self.length]
    }

    #[inline(always)]
    pub fn append_to(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(self.as_slice());
    }
}

#[test]
fn integers_have_the_encoding_of_the_codec() {
    for value in (0..64).flat_map(|shift| [(1u64 << shift) - 1, 1 << shift, u64::MAX >> shift]) {
        let (mut buffer, signed) = (FixedBuffer::<40>::default(), value as i64);
        buffer.push_short_varint(value);
        buffer.push_varint(value);
        buffer.push_signed_varint(signed);
        buffer.push_fixint(signed);
        assert_eq!(buffer.as_slice(), super::encode(&(value, value, signed, signed.to_le_bytes())));
    }
}
