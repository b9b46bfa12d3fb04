//! The changelog: what a shard stores about its changes and their consumers. `docs/spec/changelog.md`
//! specifies it.

use std::ops::Deref;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::codec::{self, DecodeError};
use crate::{
    Attributes, Child, ClusterId, Era, FileTime, InodeId, LogPosition, Lsn, MAX_SHARD_COUNT, Name,
    OperationKind, RequestId, ShardId,
};

pub const MAX_CONSUMER_COUNT: usize = 32;
/// A page ends with the entry that reaches this size, or a smaller one that the request names.
pub const MAX_CHANGELOG_PAGE_BYTES: u32 = 256 << 10;
/// The shard that stores the whole cursor of each consumer, so that an acknowledgement is atomic.
pub const CURSOR_SHARD: ShardId = ShardId(0);

/// The point after a saved log entry of one shard. Within an era, a saved LSN is never reused.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ChangelogPosition {
    pub era: Era,
    pub lsn: Lsn,
}

impl From<LogPosition> for ChangelogPosition {
    fn from(position: LogPosition) -> Self {
        Self { era: position.term.era(), lsn: position.lsn }
    }
}

/// How far a consumer has read one shard. The default stands for its registration there.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ShardCursor {
    pub position: ChangelogPosition,
    /// The records that it has read of the first changelog entry after `position`.
    pub record_count: u32,
}

/// How far a consumer has read, by shard. It may lack the shards that were added later.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChangelogCursor(pub Vec<ShardCursor>);

impl ChangelogCursor {
    /// Advances `self` on each shard on which `other` is ahead.
    pub fn merge(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), ShardCursor::default());
        for (own, other) in self.0.iter_mut().zip(&other.0) {
            *own = (*own).max(*other);
        }
    }

    /// Returns hexadecimal digits whose checksum is valid only for `cluster`.
    pub fn format_text(&self, cluster: ClusterId) -> String {
        let mut bytes = codec::encode(self);
        bytes.extend(compute_checksum(&bytes, cluster));
        hex::encode(bytes)
    }

    /// Returns `None` unless `text` is a result of [`Self::format_text`] for `cluster`.
    pub fn parse_text(text: &str, cluster: ClusterId) -> Option<Self> {
        let bytes = hex::decode(text).ok()?;
        let (payload, checksum) = bytes.split_last_chunk()?;
        let cursor: Self = codec::decode(payload).ok()?;
        (*checksum == compute_checksum(payload, cluster) && cursor.is_valid()).then_some(cursor)
    }

    pub fn is_valid(&self) -> bool {
        self.0.len() <= usize::from(MAX_SHARD_COUNT)
    }
}

fn compute_checksum(payload: &[u8], cluster: ClusterId) -> [u8; 4] {
    (xxh3_64_with_seed(payload, cluster.0) as u32).to_le_bytes()
}

/// The stored record of a consumer on one shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Consumer {
    /// It needs no entry up to here. Initially, that is its registration.
    pub acknowledged: ChangelogPosition,
    /// The shard may not have recorded the changes up to here for this consumer.
    pub lost_through: ChangelogPosition,
    /// Empty except on [`CURSOR_SHARD`].
    pub cursor: ChangelogCursor,
}

/// The consumers of one shard, and the space that its changelog takes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChangelogStatus {
    pub consumers: Vec<(Name, Consumer)>,
    pub retained_bytes: u64,
    /// The limit on `retained_bytes`, beyond which the shard deletes its oldest entries.
    pub max_bytes: u64,
}

/// All changelog entries of one shard with an LSN in `after.lsn + 1..=through`, in the era of `after`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChangelogPage {
    /// The position of the request, unless the consumer has acknowledged a later one or `has_gap` is set.
    pub after: ChangelogPosition,
    /// Whether entries up to `after` that the consumer has not read are unavailable.
    pub has_gap: bool,
    pub through: Lsn,
    /// The shard's durable frontier.
    pub frontier: Lsn,
    /// The encodings of consecutive pairs of an [`Lsn`] and a [`ChangelogEntry`].
    pub entries: Bytes,
}

impl ChangelogPage {
    pub fn decode_entries(&self) -> Result<Vec<(Lsn, ChangelogEntry)>, DecodeError> {
        let (mut entries, mut input) = (Vec::new(), &self.entries[..]);
        while !input.is_empty() {
            let entry;
            (entry, input) = codec::decode_prefix(input)?;
            entries.push(entry);
        }
        Ok(entries)
    }
}

/// What one log entry adds to the changelog. A leader encodes it with borrowed changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangelogEntry<C = Vec<Change>> {
    /// `None` for the resolution of a transaction, and for what a shard does by itself.
    pub call: Option<CallSummary>,
    /// Log entries of other shards that precede this one: the prepares of a decision, or the decision
    /// of a resolution.
    pub predecessors: Vec<(ShardId, ChangelogPosition)>,
    pub changes: C,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallSummary {
    pub id: RequestId,
    pub kind: OperationKind,
    pub uid: u32,
    pub time: FileTime,
}

/// A change of one object. The decision of a transaction has those of all shards, except for
/// [`Self::Contents`] and [`Self::Freed`], which only the object's own shard records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change<N = Name> {
    /// `parent` is the directory, also if the entry is stored in one of its hidden stripes.
    Entry {
        parent: InodeId,
        name: N,
        child: Option<Child>,
    },
    Created(InodeState),
    Updated(InodeState),
    /// A directory or a stripe after a change of its entries.
    Contents(InodeState),
    /// An inode of another shard has lost its last link and has no handle.
    Deleted(InodeId),
    /// The last state of an inode that has neither links nor handles. It is never a hidden stripe.
    Freed(InodeState),
}

/// An inode or a stripe after a change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InodeState {
    /// For a stripe, these are in the stored form of `docs/spec/stripes.md`.
    pub attributes: Attributes,
    /// For a stripe, its import count.
    pub symlink_target: Bytes,
    /// All names with their values, in the order of the names. `None` only if they have not changed.
    pub xattrs: Option<Vec<(Bytes, Bytes)>>,
}

impl Deref for InodeState {
    type Target = Attributes;

    fn deref(&self) -> &Attributes {
        &self.attributes
    }
}

#[test]
fn cursor_text_is_valid_only_unchanged_and_for_its_cluster() {
    let position = ChangelogPosition { era: Era(1), lsn: Lsn(70_000) };
    let cursor =
        ChangelogCursor(vec![ShardCursor { position, record_count: 3 }, Default::default()]);
    let text = cursor.format_text(ClusterId(5));
    assert_eq!(ChangelogCursor::parse_text(&text, ClusterId(5)), Some(cursor));
    assert_eq!(ChangelogCursor::parse_text(&text, ClusterId(6)), None);
    for invalid in ["", "7", "xy", &text[2..], &text.replacen("03", "04", 1)] {
        assert_eq!(ChangelogCursor::parse_text(invalid, ClusterId(5)), None, "{invalid}");
    }
}
