//! The sequential namespace model, written from `docs/spec/semantics.md` alone.
//!
//! Evaluating a call changes nothing. It returns the result and a [`Footprint`], from which the
//! checker derives dependencies and conflicts. An evaluation reads an object only if the result
//! depends on it, so a correct server observes at least the same objects.

mod acls;
mod attributes;
mod cold_records;
mod compact_inode;
mod data;
mod digest;
mod entries;
mod evaluation;
mod file_locks;
mod import;
mod name_index;
mod overlay;
mod pages;
mod prefetch;
mod projects;
mod restored;
mod state;
mod stripes;
mod times;
mod view;

use std::fmt;

use flushline_protocol::{
    Attributes, Child, HeldFileLock, InodeId, Name, RecordKey, RequestId, ShardId,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

pub(crate) use self::acls::iterate_acls;
pub(crate) use self::compact_inode::CompactInode;
pub(crate) use self::digest::{StateDigest, count_contents, count_names};
pub(crate) use self::evaluation::{ForeignShard, SETGID, evaluate_call};
pub(crate) use self::overlay::OverlayChanges;
pub(crate) use self::pages::visit_changed_entries;
pub(crate) use self::prefetch::{PREFETCH_CALL_COUNT, prefetch_allocations};
pub(crate) use self::restored::RestoredChange;
pub(crate) use self::state::{Replaced, ShardState};
pub(crate) use self::stripes::{is_stripe, merge_stripe_results};
use self::times::CallTime;
pub(crate) use self::view::{Excerpt, StateView};

/// A unit of dependency and conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Object {
    Entry {
        parent: InodeId,
        name_hash: u64,
    },
    Inode(InodeId),
    /// The names in a directory, with its size, link count, mtime and ctime. Whoever accesses them
    /// also reads the directory's `Inode`.
    Contents(InodeId),
    Parent(InodeId),
}

/// Names a directory entry. Its hash is computed once for all tables.
#[derive(Clone, Copy)]
pub(crate) struct EntryKey<'a> {
    pub parent: InodeId,
    pub name: &'a Name,
    name_hash: u64,
}

/// Stands for an [`EntryKey`] in a table.
type EntryHash = (InodeId, u64);

impl<'a> EntryKey<'a> {
    #[inline]
    pub fn new(parent: InodeId, name: &'a Name) -> Self {
        Self { parent, name, name_hash: xxh3_64(name.as_bytes()) }
    }

    pub fn to_object(self) -> Object {
        Object::Entry { parent: self.parent, name_hash: self.name_hash }
    }

    fn to_hash(self) -> EntryHash {
        (self.parent, self.name_hash)
    }
}

impl Object {
    pub fn from_entry(parent: InodeId, name: &Name) -> Self {
        EntryKey::new(parent, name).to_object()
    }

    pub fn shard(self) -> ShardId {
        let (Self::Entry { parent: id, .. }
        | Self::Inode(id)
        | Self::Contents(id)
        | Self::Parent(id)) = self;
        id.shard()
    }
}

impl fmt::Display for Object {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (prefix, id) = match *self {
            Self::Entry { parent, .. } => ("an entry of", parent),
            Self::Inode(id) => ("inode", id),
            Self::Contents(id) => ("the contents of", id),
            Self::Parent(id) => ("the parent pointer of", id),
        };
        write!(formatter, "{prefix} {}", crate::describe::describe_inode(id))
    }
}

/// One change to one shard. A value of `None` deletes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Effect {
    SetEntry {
        parent: InodeId,
        name: Name,
        child: Option<Child>,
    },
    SetInode {
        id: InodeId,
        inode: Option<CompactInode>,
    },
    UpdateContents {
        directory: InodeId,
        time: CallTime,
        size_change: i64,
        link_change: i32,
        /// The change count of a stripe then stays too.
        keeps_mtime: bool,
    },
    SetParent {
        directory: InodeId,
        parent: Option<InodeId>,
    },
    SetHandle {
        inode: InodeId,
        handle: RequestId,
        is_open: bool,
    },
    SetNextNumber {
        shard: ShardId,
        number: u64,
    },
    /// All locks on a file. No other record and no transaction depends on them.
    SetLocks {
        inode: InodeId,
        locks: Vec<HeldFileLock>,
    },
}

impl Effect {
    /// A handle changes together with its inode, and only saved replies reveal the next number.
    pub fn to_object(&self) -> Option<Object> {
        match self {
            Self::SetEntry { parent, name, .. } => Some(Object::from_entry(*parent, name)),
            Self::SetInode { id, .. } => Some(Object::Inode(*id)),
            Self::UpdateContents { directory, .. } => Some(Object::Contents(*directory)),
            Self::SetParent { directory, .. } => Some(Object::Parent(*directory)),
            Self::SetHandle { .. } | Self::SetNextNumber { .. } | Self::SetLocks { .. } => None,
        }
    }

    pub fn to_key(&self) -> Option<RecordKey> {
        match *self {
            Self::SetEntry { parent, ref name, .. } => Some(RecordKey::Entry(parent, name.clone())),
            Self::SetInode { id, .. } | Self::UpdateContents { directory: id, .. } => {
                Some(RecordKey::Inode(id))
            }
            Self::SetParent { directory, .. } => Some(RecordKey::Parent(directory)),
            Self::SetHandle { .. } | Self::SetNextNumber { .. } | Self::SetLocks { .. } => None,
        }
    }

    /// Whether this `UpdateContents` also adds 1 to the import count of a stripe.
    fn is_counted_import(&self) -> bool {
        matches!(*self, Self::UpdateContents { directory, time, keeps_mtime: true, .. }
            if is_stripe(directory) && time.1 >= crate::request::HistoryVersion::Fourth)
    }

    /// Applies an `UpdateContents` to the `attributes` of its directory.
    fn update_contents(&self, attributes: &mut Attributes) {
        let Self::UpdateContents { directory, time, size_change, link_change, keeps_mtime } = *self
        else {
            return;
        };
        attributes.size = attributes.size.wrapping_add_signed(size_change);
        attributes.link_count = attributes.link_count.wrapping_add_signed(link_change);
        if is_stripe(directory) && !keeps_mtime {
            attributes.device = attributes.device.checked_add(1).unwrap_or(1);
        }
        let ctime = match is_stripe(directory) {
            true => time.compute_next_stripe_ctime(attributes.ctime),
            false => time.compute_next_ctime(attributes.ctime),
        };
        if let Some(time) = ctime {
            attributes.mtime = if keeps_mtime { attributes.mtime } else { time };
            attributes.ctime = time;
        }
    }

    pub fn shard(&self) -> ShardId {
        match self {
            Self::SetEntry { parent: id, .. }
            | Self::SetInode { id, .. }
            | Self::UpdateContents { directory: id, .. }
            | Self::SetParent { directory: id, .. }
            | Self::SetLocks { inode: id, .. }
            | Self::SetHandle { inode: id, .. } => id.shard(),
            Self::SetNextNumber { shard, .. } => *shard,
        }
    }
}

/// The names on which the result of a readdir depends.
#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub(crate) struct PageRange {
    pub directory: InodeId,
    after: Option<Name>,
    /// The first name beyond the page, which shows that it is not the last one.
    next_name: Option<Name>,
}

impl PageRange {
    pub fn has_name(&self, name: &Name) -> bool {
        Some(name) > self.after.as_ref()
            && self.next_name.as_ref().is_none_or(|next_name| name <= next_name)
    }
}

/// What an operation read and what it changes.
#[derive(Debug, Default)]
pub(crate) struct Footprint {
    pub reads: Vec<Object>,
    /// Narrows the read of `Contents`, for conflicts but not for dependencies.
    pub page: Option<PageRange>,
    pub effects: Vec<Effect>,
    /// What a call that fails with `EDQUOT` would have changed on all shards.
    pub refused_changes: Option<crate::quotas::UsageChanges>,
}

impl Footprint {
    /// Returns the part of a mutation's footprint that belongs to `shard`.
    pub fn into_part(mut self, shard: ShardId) -> Self {
        self.reads.retain(|object| object.shard() == shard);
        self.effects.retain(|effect| effect.shard() == shard);
        self
    }
}
