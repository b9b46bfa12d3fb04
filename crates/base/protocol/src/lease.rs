//! Leases, which let a client answer reads from a cache. `docs/spec/leases.md` has the promise, and
//! `journal/leases.md` the protocol.

use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{self, DecodeError};
use crate::{
    Child, ClientId, InodeId, LogPosition, Name, PackedEntries, RequestId, ShardId, Term, Timestamp,
};

/// How long a holder may use its leases on a shard, from the `sent_at` of the latest grant.
pub const LEASE_DURATION: Duration = Duration::from_secs(2);

/// How long a leader waits for a holder after granting. The margin covers clock drift and two clock steps.
pub const LEADER_LEASE_DURATION: Duration = Duration::from_millis(2200);

/// A holder logs a handle for a file that has been open under a lease for this long.
pub const HANDLE_LOG_DELAY: Duration = Duration::from_secs(1);

/// The most `objects` of a [`LeaseRecall`].
pub const MAX_RECALLED_OBJECTS: usize = 256;

/// The most objects of a [`LeaseAction::Change`].
pub const MAX_SUSPENDED_OBJECTS: usize = 16;

/// The owner of the handles with which a leader keeps an unlinked file for the holders that may have it open.
pub const PIN_CLIENT: ClientId = ClientId(u64::MAX);

/// One cache, which all sessions of a process share. The client chooses it and never reuses it.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    derive_more::Display,
)]
pub struct HolderId(#[serde(with = "crate::decimal")] pub u64);

/// Orders the grants and recalls of one holder on one shard. The number 0 recalls all earlier terms.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LeaseStamp {
    pub term: Term,
    pub number: u64,
}

/// What one lease covers. For a striped directory, the id is that of a stripe.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LeaseObject {
    /// The mode, owner, extended attributes and symlink target, and all attributes of a non-directory.
    Inode(InodeId),
    /// The size, link count and times of a directory, and all its names, absent ones included.
    Contents(InodeId),
    /// One name of a directory whose `Contents` is not leased.
    Entry(InodeId, Name),
    Parent(InodeId),
    /// The right to open the inode without a handle.
    Existence(InodeId),
}

impl LeaseObject {
    /// The inode or the directory that the object belongs to.
    pub fn inode(&self) -> InodeId {
        let (Self::Inode(id)
        | Self::Contents(id)
        | Self::Entry(id, _)
        | Self::Parent(id)
        | Self::Existence(id)) = *self;
        id
    }

    pub fn shard(&self) -> ShardId {
        self.inode().shard()
    }
}

/// The argument of [`ReplyMode::Leased`](crate::ReplyMode::Leased).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseRequest {
    pub holder: HolderId,
    /// The holder has dropped what was recalled up to this stamp of the request's origin shard, and
    /// has saved a handle for each such file that it has open.
    pub acknowledged: LeaseStamp,
    /// The holder's clock before the first attempt of the request. The grant repeats it.
    pub sent_at: Timestamp,
    pub action: LeaseAction,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeaseAction {
    /// Asks for no grant. An `Open` that logs the handle of a leased open uses it too.
    Acknowledge,
    /// Ends all leases on the shard. The holder has no open without a handle, and never uses its id again.
    Return,
    /// Asks for a grant without records.
    Renew,
    /// On a read: asks for leases on what it observes.
    Acquire {
        /// A lookup also gets all names of a directory that fits in one page, and their inodes. A
        /// `readdir` always gets the inodes of its page.
        with_listing: bool,
        /// Adds `Existence` for the inode that the read names or finds, and for the files of a listing.
        with_existence: bool,
    },
    /// On a mutation: it need not recall these objects from the holder, on any shard.
    ///
    /// From before the first attempt until the definite result, the holder neither uses them nor
    /// accepts another grant's records for them. Afterwards it ignores such records if their
    /// `sent_at` precedes the result. It keeps an object only if this request's own grant leases it
    /// again and no other mutation has suspended it meanwhile. That grant has every changed name of a
    /// directory whose `Contents` it leases. `Existence` requires that no open relies on it.
    Change { suspended: Vec<LeaseObject> },
}

/// Adds leases, and renews all leases of `holder` on the shard. It precedes the reply to `request`,
/// unless it has to wait for a flush or a disk read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseGrant {
    pub holder: HolderId,
    pub request: RequestId,
    /// The holder ignores a grant with an earlier stamp than its own. At a later one it first drops
    /// all leases on the shard.
    pub stamp: LeaseStamp,
    pub sent_at: Timestamp,
    /// A saved entry whose state has the values of `records`, and of all other leases of `holder`.
    pub position: LogPosition,
    pub records: LeaseRecords,
}

/// Ends the leases on `objects`. It is repeated until the holder acknowledges `stamp`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseRecall {
    pub holder: HolderId,
    /// A holder with an earlier stamp drops all leases on the shard. If it equals `stamp`, the
    /// message thus recalls everything.
    pub previous: LeaseStamp,
    pub stamp: LeaseStamp,
    /// All objects that were recalled after `previous`.
    pub objects: Vec<LeaseObject>,
}

/// The state of a leader's lease table, for its status.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseCounts {
    /// The holders whose leases have not expired.
    pub holder_count: u64,
    pub object_count: u64,
    /// The changes that wait for a holder.
    pub waiter_count: u64,
    /// The leases that this leader has recalled.
    pub recall_count: u64,
}

/// The value of one or more leased objects.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeaseRecord {
    /// Leases `Inode`. `value` is the stored form, whose open count is not covered.
    Inode { id: InodeId, value: Bytes, with_contents: bool, with_existence: bool },
    /// Leases `Parent`.
    Parent { directory: InodeId, parent: InodeId },
    /// Leases `Entry`.
    Entry { directory: InodeId, name: Name, child: Child },
    /// One name under `Contents`, which an earlier record of the grant leases.
    Name { directory: InodeId, name: Name, child: Option<Child> },
    /// Like `Name`, for all names after `after` up to the last of `entries`, or with `is_last` to the end.
    Page { directory: InodeId, after: Option<Name>, entries: PackedEntries, is_last: bool },
}

/// Consecutive encoded [`LeaseRecord`]s, so that a leader repeats a listing by copying its bytes.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseRecords(pub Bytes);

impl LeaseRecords {
    /// The iterator ends after its first error.
    pub fn decode_records(&self) -> impl Iterator<Item = Result<LeaseRecord, DecodeError>> {
        let mut remainder = &self.0[..];
        std::iter::from_fn(move || {
            let input = Some(std::mem::take(&mut remainder)).filter(|input| !input.is_empty())?;
            Some(codec::decode_prefix(input).map(|(record, tail)| {
                remainder = tail;
                record
            }))
        })
    }
}

impl FromIterator<LeaseRecord> for LeaseRecords {
    fn from_iter<I: IntoIterator<Item = LeaseRecord>>(records: I) -> Self {
        let mut bytes = Vec::new();
        records.into_iter().for_each(|record| codec::encode_into(&record, &mut bytes));
        Self(bytes.into())
    }
}

impl fmt::Debug for LeaseRecords {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.decode_records()).finish()
    }
}
