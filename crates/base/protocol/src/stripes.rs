//! Striped directories: their ids, and the messages of a read over all their stripes.
//!
//! The id of a striped directory contains its layout, so routing a name needs no lookup and no cache.
//! The 52 bits of the number of a stripe are:
//!
//! | Bits | Value |
//! |---|---|
//! | 51 | 1 |
//! | 50 to 12 | Those of a granted number that is a multiple of [`STRIPED_ID_ALIGNMENT`] |
//! | 11 to 6 | The stripe count minus 1 |
//! | 5 to 0 | The index of the stripe |
//!
//! Stripe 0 is the directory itself, and stripe `i` is on the `i`th shard after it.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Attributes, InodeId, LogPosition, MAX_SHARD_COUNT, Name, PackedEntries, RequestId, ShardId,
    Success, Term,
};

const INDEX_BITS: u32 = 6;
const INDEX_MASK: u64 = (1 << INDEX_BITS) - 1;
/// The difference between the ids of consecutive stripes.
const STRIPE_ID_STEP: u64 = (1 << InodeId::NUMBER_BITS) + 1;

pub const MAX_STRIPE_COUNT: u16 = 1 << INDEX_BITS;
pub const STRIPED_ID_ALIGNMENT: u64 = 1 << (2 * INDEX_BITS);

impl InodeId {
    /// Shards grant only lower numbers. This bit marks a stripe.
    pub const GRANTED_NUMBER_LIMIT: u64 = 1 << (Self::NUMBER_BITS - 1);

    /// Returns the id of the directory with `stripe_count` stripes that this granted id stands for.
    /// Returns `None` if the id is not aligned, or if `stripe_count` is not from 2 to
    /// [`MAX_STRIPE_COUNT`] or needs a shard that no id can name.
    pub fn to_striped(self, stripe_count: u16) -> Option<Self> {
        let is_valid = (2..=MAX_STRIPE_COUNT).contains(&stripe_count)
            && self.shard().0 + stripe_count <= MAX_SHARD_COUNT
            && self.number() < Self::GRANTED_NUMBER_LIMIT
            && self.number().is_multiple_of(STRIPED_ID_ALIGNMENT);
        is_valid.then(|| {
            Self(self.0 | Self::GRANTED_NUMBER_LIMIT | u64::from(stripe_count - 1) << INDEX_BITS)
        })
    }

    /// The inverse of [`Self::to_striped`]. Any other id is returned unchanged.
    pub fn to_granted(self) -> Self {
        let layout_bits = Self::GRANTED_NUMBER_LIMIT | (STRIPED_ID_ALIGNMENT - 1);
        if self.is_striped() { Self(self.0 & !layout_bits) } else { self }
    }

    /// Returns the index of this stripe and the stripe count, or 0 and 1 for any other id.
    #[inline]
    fn decode_layout(self) -> (u16, u16) {
        if self.0 & Self::GRANTED_NUMBER_LIMIT == 0 {
            return (0, 1);
        }
        let (index, count) = (self.0 & INDEX_MASK, (self.0 >> INDEX_BITS & INDEX_MASK) + 1);
        let (index, count) = (index as u16, count as u16);
        let first_shard = self.shard().0.checked_sub(index);
        let is_valid =
            index < count && first_shard.is_some_and(|first| first + count <= MAX_SHARD_COUNT);
        if is_valid { (index, count) } else { (0, 1) }
    }

    /// Whether this is the id of a striped directory, and so of its stripe 0.
    #[inline]
    pub fn is_striped(self) -> bool {
        self.stripe_count() > 1
    }

    /// 1 unless this is the id of a striped directory.
    #[inline]
    pub fn stripe_count(self) -> u16 {
        if let (0, count) = self.decode_layout() { count } else { 1 }
    }

    /// Positive exactly for a hidden stripe, to which no entry refers.
    #[inline]
    pub fn stripe_index(self) -> u16 {
        self.decode_layout().0
    }

    /// Returns the directory of a hidden stripe. Any other id is returned unchanged.
    #[inline]
    pub fn to_directory(self) -> Self {
        Self(self.0 - u64::from(self.stripe_index()) * STRIPE_ID_STEP)
    }

    /// # Panics
    /// If `index` is not below [`Self::stripe_count`].
    #[inline]
    pub fn get_stripe(self, index: u16) -> Self {
        assert!(index < self.stripe_count(), "directory {self} has no stripe {index}");
        Self(self.0 + u64::from(index) * STRIPE_ID_STEP)
    }

    pub fn last_stripe(self) -> Self {
        self.get_stripe(self.stripe_count() - 1)
    }

    /// Yields the stripes in shard order. A directory that is not striped is its only stripe.
    pub fn iter_stripes(self) -> impl Iterator<Item = Self> + Clone {
        (0..self.stripe_count()).map(move |index| self.get_stripe(index))
    }

    /// Returns the stripe of this directory that holds the entry `name`. The hash is part of the disk
    /// format.
    #[inline]
    pub fn find_stripe(self, name: &Name) -> Self {
        match self.stripe_count() {
            1 => self,
            count => self.get_stripe((xxh3_64(name.as_bytes()) % u64::from(count)) as u16),
        }
    }

    pub fn has_stripe_on(self, shard: ShardId) -> bool {
        shard.0.checked_sub(self.shard().0).is_some_and(|index| index < self.stripe_count())
    }
}

/// The result of a getattr or readdir that read every stripe of its directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StripedRead {
    pub success: Success,
    /// For each stripe, the entry of its shard after which it was read.
    pub positions: Vec<LogPosition>,
}

/// One attempt at a snapshot of all stripes of a directory. A later attempt has a greater id.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct SnapshotId {
    /// That of the coordinator, the leader of the shard of stripe 0.
    pub term: Term,
    pub number: u64,
}

/// One acquisition of a stripe's lock. A delayed request can lock the stripe again for the same
/// snapshot, so only this id shows that the lock was held without interruption.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StripeLockId {
    /// That of the leader that holds the lock.
    pub term: Term,
    pub number: u64,
}

/// From the coordinator of a snapshot to the leader of the shard of `stripe`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StripeRequest {
    pub stripe: InodeId,
    pub snapshot: SnapshotId,
    /// The oldest read that waits for the snapshot, which names it in reports of lock waits.
    pub reader: RequestId,
    pub step: StripeStep,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StripeStep {
    /// Waits until the stripe could be locked, without locking it.
    Probe,
    /// Share-locks the stripe, in memory, for at most `timeout_ms`.
    Lock { may_wait: bool, timeout_ms: u32 },
    /// Reads the locked stripe, with one page for each query, and unlocks it.
    Read { lock: StripeLockId, queries: Vec<PageQuery> },
    /// Has no response.
    Unlock,
    /// Like `Probe`, but first fences the directory: until the read, or for at most `timeout_ms`, this
    /// shard begins no transaction on its entries.
    Drain { timeout_ms: u32 },
}

/// Up to `limit` entries with names greater than `after`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PageQuery {
    pub after: Option<Name>,
    pub limit: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StripeResponse {
    pub stripe: InodeId,
    pub snapshot: SnapshotId,
    pub result: StripeResult,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StripeResult {
    Probed,
    Locked(StripeLockId),
    /// The lock would have had to wait.
    Busy,
    /// Sent like the reply to a read: once its position is saved and the leadership is confirmed.
    Read(StripeContents),
    /// The lock had expired, or had ended with a leadership, before the read.
    LockLost,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StripeContents {
    pub position: LogPosition,
    /// `None` if the stripe does not exist.
    pub attributes: Option<Attributes>,
    pub pages: Vec<PackedEntries>,
    pub import_count: i64,
    /// Of stripe 0, if the directory has one.
    pub access_acl: Option<bytes::Bytes>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_stripe_leads_back_to_its_directory() {
        let granted = InodeId::new(ShardId(3), 5 * STRIPED_ID_ALIGNMENT);
        for stripe_count in 2..=MAX_STRIPE_COUNT {
            let directory = granted.to_striped(stripe_count).unwrap();
            assert_eq!((directory.stripe_count(), directory.to_granted()), (stripe_count, granted));
            for (index, stripe) in (0..).zip(directory.iter_stripes()) {
                assert_eq!((stripe.shard(), stripe.stripe_index()), (ShardId(3 + index), index));
                assert_eq!((stripe.to_directory(), stripe.is_striped()), (directory, index == 0));
            }
        }
    }

    #[test]
    fn invalid_layouts_have_no_id() {
        for (shard, number, stripe_count) in [(0, 1, 2), (0, 0, 1), (0, 0, 65), (4095, 0, 2)] {
            assert_eq!(InodeId::new(ShardId(shard), number).to_striped(stripe_count), None);
        }
        for shard in [0, MAX_SHARD_COUNT - 1].map(ShardId) {
            for layout in 0..STRIPED_ID_ALIGNMENT {
                let id = InodeId::new(shard, InodeId::GRANTED_NUMBER_LIMIT | layout);
                assert!(id.to_directory().iter_stripes().any(|stripe| stripe == id));
            }
        }
    }

    #[test]
    fn the_stripe_of_a_name_is_pinned() {
        let directory = InodeId::new(ShardId(0), STRIPED_ID_ALIGNMENT).to_striped(60).unwrap();
        let find_index = |name| directory.find_stripe(&Name::new(name).unwrap()).stripe_index();
        assert_eq!(
            ["a", "b", "c", "d", "e", "f", "g", "h"].map(find_index),
            [19, 35, 51, 34, 24, 30, 15, 22]
        );
    }
}
