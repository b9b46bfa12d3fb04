//! Joins the magnitude of an integer with its low bits, which are stored apart.

/// A smaller value is its own magnitude.
const MIN_SPLIT_VALUE: u64 = 16;
/// The low bits of `MIN_SPLIT_VALUE`. A magnitude holds the two highest bits of a value.
const MIN_LOW_BITS: u32 = MIN_SPLIT_VALUE.ilog2() - 1;

pub struct BitReader<'a> {
    words: &'a [[u8; 8]],
    pending: u128,
    pending_bits: u32,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { words: bytes.as_chunks().0, pending: 0, pending_bits: 0 }
    }

    /// Consumes the first of `magnitudes`.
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
