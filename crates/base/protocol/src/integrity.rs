//! Messages with which the replicas of a shard compare and repair their stored records.
//!
//! They describe committed state only, so they are valid in any term. Any may be lost, repeated or
//! reordered. `docs/spec/integrity.md` gives the rules that connect them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Lsn, Nonce};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IntegrityMessage {
    RangeRequest(RangeRequest),
    RangeContent(RangeContent),
    /// From the leader, it also asks the receiver for its own digest.
    RangeDigest(RangeDigest),
    /// The sender intends to erase its disk, and asks the receiver to verify its own in full.
    VerificationRequest(Nonce),
    /// The sender has data, has read all of it since the request arrived, and has no damage left.
    VerificationResponse(Nonce),
    /// Repeated for as long as the sender's tree reaches into the reserve of its disk.
    LowOnSpace {
        used_reserve_percent: u64,
    },
}

/// Asks for the records of a prefix of `keys`, as of an applied position of at least `min_lsn`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeRequest {
    pub keys: KeyRange,
    pub min_lsn: Lsn,
}

/// Every record in `keys` as of `lsn`. Any other key of the range is absent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeContent {
    pub keys: KeyRange,
    pub lsn: Lsn,
    /// A block in the store's format, with its checksum.
    pub data: Bytes,
}

/// The hash of every record in `keys` as of `lsn`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeDigest {
    pub keys: KeyRange,
    pub lsn: Lsn,
    #[serde(with = "crate::decimal")]
    pub digest: u64,
}

/// The store keys from `start` up to, but excluding, `end`. The default is every key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRange {
    pub start: Vec<u8>,
    pub end: KeyBound,
}

/// The exclusive end of a [`KeyRange`].
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum KeyBound {
    Before(Vec<u8>),
    #[default]
    Unbounded,
}

impl KeyBound {
    /// Returns the bound of a range whose last key is `key`.
    pub fn after(key: &[u8]) -> Self {
        Self::Before([key, &[0]].concat())
    }

    pub fn as_key(&self) -> Option<&[u8]> {
        if let Self::Before(key) = self { Some(key) } else { None }
    }

    pub fn is_above(&self, key: &[u8]) -> bool {
        self.as_key().is_none_or(|end| key < end)
    }
}

impl KeyRange {
    pub fn for_key(key: &[u8]) -> Self {
        Self { start: key.to_vec(), end: KeyBound::after(key) }
    }

    pub fn is_empty(&self) -> bool {
        !self.end.is_above(&self.start)
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        *self.start <= *key && self.end.is_above(key)
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.end.is_above(&other.start) && other.end.is_above(&self.start)
    }

    pub fn intersect(&self, other: &Self) -> Option<Self> {
        let (start, end) = ((&self.start).max(&other.start), (&self.end).min(&other.end));
        Some(Self { start: start.clone(), end: end.clone() }).filter(|keys| !keys.is_empty())
    }
}

/// What a replica's process has found out about its stored data.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IntegrityStatus {
    /// Completed reads of everything stored.
    pub scrub_count: u64,
    pub scrubbed_bytes: u64,
    /// Key ranges whose digest a quorum confirmed.
    pub compared_range_count: u64,
    /// Key ranges and disk structures that are known to be damaged now.
    pub damaged_count: u64,
    /// Key ranges and disk structures that were repaired.
    pub repaired_count: u64,
    /// The records that repairs have taken from peers.
    pub fetched_bytes: u64,
    /// The disk or the filesystem under it is nearly full, so the shard refuses growth.
    pub is_low_on_space: bool,
}

/// The progress of [`crate::AdminRequest::Verify`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verification {
    /// Changes for as long as the verification makes progress.
    pub progress_bytes: u64,
    pub damaged_count: u64,
    /// The repairs since the verification began.
    pub repaired_count: u64,
    /// Present once everything was read and all damage is repaired. The verification then ends.
    pub result: Option<StateDigest>,
}

/// The hash of a replica's records as of `applied`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateDigest {
    pub applied: Lsn,
    #[serde(with = "crate::decimal")]
    pub digest: u64,
}
