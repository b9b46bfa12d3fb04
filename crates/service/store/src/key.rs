//! Keys that can usually be compared without following a pointer.

use std::cmp::Ordering;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Returns the length of the longest common prefix.
#[inline]
pub fn count_shared_bytes(left: &[u8], right: &[u8]) -> usize {
    let mut length = 0;
    for (left, right) in std::iter::zip(left.as_chunks().0, right.as_chunks().0) {
        let difference = u64::from_le_bytes(*left) ^ u64::from_le_bytes(*right);
        if difference != 0 {
            return length + difference.trailing_zeros() as usize / 8;
        }
        length += 8;
    }
    let bytes = std::iter::zip(&left[length..], &right[length..]);
    length + bytes.take_while(|(left, right)| left == right).count()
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
    #[inline]
    pub fn new(key: &[u8]) -> Self {
        let bytes: [u8; 20] = key
            .first_chunk()
            .copied()
            .unwrap_or_else(|| std::array::from_fn(|index| key.get(index).copied().unwrap_or(0)));
        let [high @ .., a, b, c, d] = bytes;
        Self(u128::from_be_bytes(high), u32::from_be_bytes([a, b, c, d]))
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
