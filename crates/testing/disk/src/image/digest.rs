//! The image digest is derived from the sum of the chunks' XXH3-128 hashes, so replacing a chunk
//! updates it in constant time. It detects accidents; it does not resist an adversary.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::chunk::CHUNK_BYTES;

static ZERO_CHUNK: [u8; CHUNK_BYTES] = [0; CHUNK_BYTES];

/// Displayed and serialized as 32 hexadecimal digits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
#[derive(derive_more::Debug, derive_more::Display)]
#[display("{_0:032x}")]
#[debug("{self}")]
pub struct ImageDigest(pub u128);

impl ImageDigest {
    pub(super) fn new(capacity_bytes: u64, hash_sum: u128) -> Self {
        Self(xxh3_128_with_seed(&hash_sum.to_le_bytes(), capacity_bytes))
    }
}

/// A chunk of zeros hashes to 0, so holes need no reading.
pub fn hash_chunk(index: u64, data: &[u8]) -> u128 {
    if data == ZERO_CHUNK { 0 } else { xxh3_128_with_seed(data, index) }
}

impl From<ImageDigest> for String {
    fn from(digest: ImageDigest) -> String {
        digest.to_string()
    }
}

impl TryFrom<String> for ImageDigest {
    type Error = std::num::ParseIntError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        u128::from_str_radix(&text, 16).map(Self)
    }
}
