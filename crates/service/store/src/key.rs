//! Keys that can usually be compared without following a pointer.

use std::cmp::Ordering;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Returns the length of the longest common prefix.
#[inline]
pub fn count_shared_bytes(left: &[u8], right: &[u8]) -> usize {
    let max_length = left.len().min(right.len());
    if max_length < 8 {
        return std::iter::zip(left, right).take_while(|(left, right)| left == right).count();
    }
    let (left, right) = (&left[..max_length], &right[..max_length]);
    let mut offset = 0;
    loop {
        // The last word overlaps its predecessor.
        offset = offset.min(max_length - 8);
        let load =
            |key: &[u8]| u64::from_le_bytes(*key[offset..].first_chunk().expect("8 bytes remain"));
        let difference = load(left) ^ load(right);
        if difference != 0 || offset == max_length - 8 {
            return offset + difference.trailing_zeros() as usize / 8;
        }
        offset += 8;
    }
}

/// Equals `left.cmp(right)`. That calls `memcmp`, whose masked vector load is very slow on the
/// dangling pointer of an empty slice.
#[inline]
pub fn compare_keys(left: &[u8], right: &[u8]) -> Ordering {
    let length = count_shared_bytes(left, right);
    left.get(length).cmp(&right.get(length))
}

/// The first 20 bytes of a key, padded with zeros. Most comparisons need no more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[repr(Rust, packed(4))]
pub struct KeyPrefix(u128, u32);

impl KeyPrefix {
    pub const MAX: Self = Self(u128::MAX, u32::MAX);

    #[inline(always)]
    pub fn new(key: &[u8]) -> Self {
        let Some(first) = key.first_chunk() else {
            let bytes = std::array::from_fn(|index| key.get(index).copied().unwrap_or(0));
            return Self(u128::from(u64::from_be_bytes(bytes)) << 64, 0);
        };
        // Each load ends at or before the key's end, and the shift removes the bytes that it repeats.
        let load_up_to = |end: usize| {
            let length = key.len().min(end);
            let word =
                u64::from_be_bytes(*key[..length].last_chunk().expect("the key has 8 bytes"));
            word.unbounded_shl(8 * (end - length) as u32)
        };
        let high = u128::from(u64::from_be_bytes(*first)) << 64 | u128::from(load_up_to(16));
        Self(high, load_up_to(20) as u32)
    }

    #[inline(always)]
    pub fn get_first_byte(self) -> u8 {
        (self.0 >> 120) as u8
    }

    /// The last 8 bytes.
    #[inline(always)]
    pub fn get_last_word(self) -> u64 {
        (self.0 as u64) << 32 | u64::from(self.1)
    }

    /// The first 16 bytes.
    #[inline(always)]
    pub fn to_u128(self) -> u128 {
        self.0
    }

    /// Orders two keys, and calls `break_tie` only if their prefixes are equal. It has no other
    /// branch, because a binary search would mispredict it half of the time.
    #[inline(always)]
    pub fn is_below(self, other: Self, break_tie: impl FnOnce() -> bool) -> bool {
        let (Self(high, low), Self(other_high, other_low)) = (self, other);
        if (high ^ other_high) | u128::from(low ^ other_low) == 0 {
            return break_tie();
        }
        high.borrowing_sub(other_high, low < other_low).1
    }
}

/// An owned key with its prefix inline.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Bytes", into = "Bytes")]
pub struct PrefixedKey {
    prefix: KeyPrefix,
    bytes: Bytes,
}

impl PrefixedKey {
    /// `prefix` must be that of `key`.
    #[inline]
    pub fn is_below(&self, key: &[u8], prefix: KeyPrefix) -> bool {
        self.prefix.is_below(prefix, || *self.bytes < *key)
    }

    #[inline(always)]
    pub fn prefix(&self) -> KeyPrefix {
        self.prefix
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn to_vec(&self) -> Vec<u8> {
        self.bytes.to_vec()
    }
}

impl From<Bytes> for PrefixedKey {
    fn from(bytes: Bytes) -> Self {
        Self { prefix: KeyPrefix::new(&bytes), bytes }
    }
}

impl From<PrefixedKey> for Bytes {
    fn from(key: PrefixedKey) -> Self {
        key.bytes
    }
}

#[test]
fn prefix_is_the_padded_start_of_the_key() {
    for length in 0..24 {
        let mut bytes = Vec::from_iter(1..=length);
        let prefix = KeyPrefix::new(&bytes);
        bytes.resize(24, 0);
        let high = u128::from_be_bytes(*bytes.first_chunk().unwrap());
        assert_eq!(
            prefix,
            KeyPrefix(high, u32::from_be_bytes(*bytes[16..].first_chunk().unwrap()))
        );
    }
}
