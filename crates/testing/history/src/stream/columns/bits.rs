//! Splits an integer into its magnitude, which compresses well, and its low bits, which do not.

/// A smaller value is its own magnitude.
const MIN_SPLIT_VALUE: u64 = 16;
/// The low bits of `MIN_SPLIT_VALUE`. A magnitude holds the two highest bits of a value.
const MIN_LOW_BITS: u32 = MIN_SPLIT_VALUE.ilog2() - 1;

#[derive(Default)]
pub struct BitWriter {
    bytes: Vec<u8>,
    pending: u128,
    pending_bits: u32,
}

impl BitWriter {
    /// Appends the low bits of `value`, and returns its magnitude.
    #[inline]
    pub fn split_value(&mut self, value: u64) -> u8 {
        if value < MIN_SPLIT_VALUE {
            return value as u8;
        }
        let low_bits = value.ilog2() - 1;
        self.pending |= u128::from(value & ((1 << low_bits) - 1)) << self.pending_bits;
        self.pending_bits += low_bits;
        if self.pending_bits >= u64::BITS {
            self.bytes.extend((self.pending as u64).to_le_bytes());
            self.pending >>= u64::BITS;
            self.pending_bits -= u64::BITS;
        }
        (MIN_SPLIT_VALUE + u64::from(low_bits - MIN_LOW_BITS) * 2 + (value >> low_bits & 1)) as u8
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        [&self.bytes[..], &(self.pending as u64).to_le_bytes()].concat()
    }
}

pub struct BitReader<'a> {
    words: &'a [[u8; 8]],
    pending: u128,
    pending_bits: u32,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { words: bytes.as_chunks().0, pending: 0, pending_bits: 0 }
    }

    /// The inverse of [`BitWriter::split_value`], which consumes the first of `magnitudes`.
    #[inline]
    pub fn join_value(&mut self, magnitudes: &mut &[u8]) -> Option<u64> {
        let magnitude = u64::from(*magnitudes.split_off_first()?);
        let Some(code) = magnitude.checked_sub(MIN_SPLIT_VALUE) else { return Some(magnitude) };
        let low_bits = Some(code as u32 / 2 + MIN_LOW_BITS).filter(|&bits| bits < u64::BITS - 1)?;
        if self.pending_bits < low_bits {
            let word = u64::from_le_bytes(*self.words.split_off_first()?);
            self.pending |= u128::from(word) << self.pending_bits;
            self.pending_bits += u64::BITS;
        }
        let value = (2 + code % 2) << low_bits | self.pending as u64 & ((1 << low_bits) - 1);
        self.pending >>= low_bits;
        self.pending_bits -= low_bits;
        Some(value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_of_every_width_round_trip() {
        let values = (0..64).flat_map(|shift| [1 << shift, u64::MAX >> shift, 0xb5 << shift, 0]);
        let mut writer = BitWriter::default();
        let magnitudes = Vec::from_iter(values.clone().map(|value| writer.split_value(value)));
        let bytes = writer.to_bytes();
        let (mut reader, mut magnitudes) = (BitReader::new(&bytes), &magnitudes[..]);
        assert!(std::iter::from_fn(|| reader.join_value(&mut magnitudes)).eq(values));
    }
}
