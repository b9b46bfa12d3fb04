//! The objects of the namespace.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{FileTime, InodeId, Name};

/// The most hard links to a file. Subdirectories are not limited by it.
pub const MAX_LINK_COUNT: u32 = 65_000;
pub const MAX_FILE_BYTES: u64 = i64::MAX as u64;
pub const MAX_SYMLINK_BYTES: usize = 4095;
pub const MAX_XATTR_NAME_BYTES: usize = 255;
/// The extended attribute that gives an executable its capabilities on Linux.
pub const CAPABILITY_XATTR: &[u8] = b"security.capability";
/// The limit on the names and values of all extended attributes of one inode together.
pub const MAX_XATTR_BYTES: usize = 16 * 1024;
/// The most ancestors of its destination that a directory move examines.
pub const MAX_DIRECTORY_DEPTH: usize = 2048;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, strum::Display, strum::FromRepr,
)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
#[repr(u8)]
pub enum FileKind {
    File,
    Directory,
    Symlink,
    Fifo,
    Socket,
    CharacterDevice,
    BlockDevice,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Attributes {
    pub id: InodeId,
    pub kind: FileKind,
    /// Permission, setuid, setgid and sticky bits, and [`ACL_FLAG`](crate::ACL_FLAG).
    pub mode: u16,
    pub uid: u32,
    pub gid: u32,
    /// For a directory, 2 plus the number of its subdirectories.
    pub link_count: u32,
    /// For a directory, the number of entries; for a symlink, the length of its target.
    pub size: u64,
    /// The device number of a device file, or the [block count](Self::block_count) of a regular file.
    pub device: u32,
    pub atime: FileTime,
    pub mtime: FileTime,
    pub ctime: FileTime,
}

/// The attributes that decide access to an inode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Permissions {
    pub id: InodeId,
    pub kind: FileKind,
    pub mode: u16,
    pub uid: u32,
    pub gid: u32,
}

/// Everything that is stored under an inode id.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Inode {
    pub attributes: Attributes,
    /// Open handles. The inode exists until this and its link count are both 0.
    pub open_count: u32,
    pub symlink_target: Bytes,
    #[serde(serialize_with = "serialize_pairs", deserialize_with = "deserialize_pairs")]
    pub xattrs: BTreeMap<Bytes, Bytes>,
}

/// JSON has no maps with bytes as keys. In postcard, a map and its pairs have the same encoding.
pub(crate) fn serialize_pairs<S: Serializer>(
    map: &BTreeMap<Bytes, Bytes>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(map)
}

pub(crate) fn deserialize_pairs<'a, D: Deserializer<'a>>(
    deserializer: D,
) -> Result<BTreeMap<Bytes, Bytes>, D::Error> {
    Vec::<(Bytes, Bytes)>::deserialize(deserializer).map(BTreeMap::from_iter)
}

impl From<Attributes> for Inode {
    fn from(attributes: Attributes) -> Self {
        Self { attributes, open_count: 0, symlink_target: Bytes::new(), xattrs: BTreeMap::new() }
    }
}

/// The inode that a directory entry refers to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Child {
    pub id: InodeId,
    pub kind: FileKind,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DirectoryEntry {
    pub name: Name,
    pub child: Child,
}

/// The key of a [`NamespaceRecord`]. A shard stores and scans its records in this order.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum RecordKey {
    Entry(InodeId, Name),
    Inode(InodeId),
    Parent(InodeId),
}

/// A stored record, as the bulk loader writes it and a scan returns it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum NamespaceRecord {
    /// Stored on the shard of `parent`.
    Entry {
        parent: InodeId,
        entry: DirectoryEntry,
    },
    Inode(Inode),
    /// Stored on the shard of `directory`. The root is its own parent.
    Parent {
        directory: InodeId,
        parent: InodeId,
    },
}

impl NamespaceRecord {
    pub fn to_key(&self) -> RecordKey {
        match self {
            Self::Entry { parent, entry } => RecordKey::Entry(*parent, entry.name.clone()),
            Self::Inode(inode) => RecordKey::Inode(inode.attributes.id),
            Self::Parent { directory, .. } => RecordKey::Parent(*directory),
        }
    }
}

pub fn parse_mode(text: &str) -> Result<u16, &'static str> {
    let mode = u16::from_str_radix(text, 8).ok().filter(|mode| *mode <= 0o7777);
    mode.ok_or("expected an octal mode from 0 to 7777")
}
