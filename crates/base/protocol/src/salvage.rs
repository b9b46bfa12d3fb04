//! Requests with which an operator discards records that have no good copy, and then corrects the
//! namespace around them. `docs/spec/integrity.md` describes both steps.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Child, FileTime, InodeId, KeyRange, LogPosition, Lsn, Name, ReplicaIndex, ShardId};

/// A store key and its value.
pub type StoredRecord = (Vec<u8>, Vec<u8>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SalvageRequest {
    ListDamage,
    /// Reads a prefix of the range, without the records that a damaged block may have replaced.
    ReadSurvivors(KeyRange),
    /// Does one step of a repair of `keys` from the replica's own survivors. `Done` means that `keys`
    /// needs no further step. Each of `replacements` is stored if its key cannot be read, and no
    /// entry has written it since `watch_start`, which is from [`SalvageReply::WatchStarted`].
    Discard {
        keys: KeyRange,
        replacements: Vec<StoredRecord>,
        watch_start: LogPosition,
    },
    /// For a leader that has marked the range as lost. The reply does not wait for the entry to be saved.
    Invalidate(Invalidation),
    /// Records which keys of the ranges are written from now on. It ends an earlier watch.
    WatchWrites(Vec<KeyRange>),
    /// Exempts the replica from an [`Invalidation`] of this damaged range. `Done` means that the mark is
    /// durable.
    MarkLost(KeyRange),
    /// Reads those records in a prefix of the range whose last write is an applied entry of the retained log.
    ReadLoggedRecords(KeyRange),
}

/// A log entry. Each of `members` that applies it replaces its records in `keys` by those of a peer,
/// unless it has marked them as lost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invalidation {
    pub keys: KeyRange,
    pub members: Vec<ReplicaIndex>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SalvageReply {
    /// The ranges are disjoint.
    Damage {
        applied: Lsn,
        ranges: Vec<KeyRange>,
    },
    Survivors(SurvivorPage),
    Appended(LogPosition),
    WatchStarted(LogPosition),
    /// The replica does not know the writes since `watch_start`, or has found further damage since. It
    /// discards nothing.
    WatchEnded,
    /// A part of the range is not damaged on this replica.
    NotLost,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SurvivorPage {
    pub keys: KeyRange,
    pub records: Vec<StoredRecord>,
}

/// It is refused unless the shard has executed nothing but lease records since `scanned`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CorrectionBatch {
    pub scanned: Lsn,
    pub time: FileTime,
    pub corrections: Vec<Correction>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Correction {
    SetLinkCount(InodeId, u32),
    SetSize(InodeId, u64),
    SetParent(InodeId, Option<InodeId>),
    /// Sets the mode, uid and gid of a directory or a stripe, and creates it if it does not exist.
    PutDirectory(InodeId, (u16, u32, u32)),
    /// Also updates the counts of `parent`, which is the stripe of `name`.
    SetEntry {
        parent: InodeId,
        name: Name,
        child: Option<Child>,
    },
    /// Sets the count that `statfs` reports.
    SetInodeCount(ShardId, u64),
    /// Like [`Self::PutDirectory`] for a hidden stripe, whose ACLs and project it also replaces.
    PutStripe(InodeId, SharedAttributes),
}

/// What every stripe of a directory has a copy of.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SharedAttributes {
    /// The mode without [`ACL_FLAG`](crate::ACL_FLAG), the uid and the gid.
    pub permissions: (u16, u32, u32),
    /// The ACLs and the project, in the order of their names.
    pub xattrs: Vec<(Bytes, Bytes)>,
}

impl Correction {
    /// Returns the inode whose shard stores the corrected records.
    pub fn owner(&self) -> InodeId {
        match *self {
            Self::SetLinkCount(id, _)
            | Self::SetSize(id, _)
            | Self::SetParent(id, _)
            | Self::PutDirectory(id, _)
            | Self::PutStripe(id, _)
            | Self::SetEntry { parent: id, .. } => id,
            Self::SetInodeCount(shard, _) => InodeId::new(shard, 0),
        }
    }
}
