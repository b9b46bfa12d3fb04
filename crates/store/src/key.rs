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
pub struct KeyPrefix([u32; 5]);

impl KeyPrefix {
    pub fn new(key: &[u8]) -> Self {
        let mut words = [[0; 4]; 5];
        let length = key.len().min(size_of::<Self>());
        words.as_flattened_mut()[..length].copy_from_slice(&key[..length]);
        Self(words.map(u32::from_be_bytes))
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
    pub fn is_below(&self, key: &[u8], prefix: KeyPrefix) -> bool {
        (self.prefix, &*self.bytes) < (prefix, key)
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
