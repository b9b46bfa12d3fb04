//! The phases of a benchmark, and the operation that each one repeats.

use serde::Serialize;

/// In the order of execution.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    strum::Display,
    strum::EnumIter,
    strum::EnumString,
    strum::IntoStaticStr,
)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum Phase {
    Create,
    Lookup,
    Getattr,
    /// Of a directory with 100 entries.
    Readdir,
    /// One listing of all created files, always through the client. Each entry counts as an operation.
    List,
    /// Of one shard by id, and of all shards by path.
    Statfs,
    Setattr,
    Setxattr,
    Getxattr,
    Listxattr,
    Removexattr,
    OpenClose,
    Unlink,
    Symlink,
    Readlink,
    /// With the default placement, so mostly cross-shard.
    Mkdir,
    Rmdir,
    PrepareFiles,
    Link,
    /// Within a directory.
    Rename,
    /// Of a file, to a directory on the next shard.
    CrossShardRename,
    PrepareDirectories,
    /// To a directory on the next shard.
    DirectoryMove,
}

/// A set of inodes, one per index, that one phase creates and others use.
#[derive(Clone, Copy, strum::EnumCount)]
pub(crate) enum InodeSet {
    Files,
    Symlinks,
    Directories,
    MovedFiles,
    MovedDirectories,
}

impl Phase {
    /// False for a phase that only prepares another.
    pub fn is_measurable(self) -> bool {
        !matches!(self, Self::PrepareFiles | Self::PrepareDirectories)
    }

    pub(crate) fn get_prerequisite(self) -> Option<Self> {
        use Phase::*;
        match self {
            Create | Readdir | Statfs | Symlink | Mkdir | PrepareFiles | PrepareDirectories => None,
            Lookup | Getattr | List | Setattr | Setxattr | OpenClose | Unlink => Some(Create),
            Getxattr | Listxattr | Removexattr => Some(Setxattr),
            Readlink => Some(Symlink),
            Rmdir => Some(Mkdir),
            Link | CrossShardRename => Some(PrepareFiles),
            Rename => Some(Link),
            DirectoryMove => Some(PrepareDirectories),
        }
    }

    pub(crate) fn get_inode_set(self) -> InodeSet {
        use Phase::*;
        match self {
            Symlink | Readlink => InodeSet::Symlinks,
            Mkdir | Rmdir => InodeSet::Directories,
            PrepareFiles | Link | Rename | CrossShardRename => InodeSet::MovedFiles,
            PrepareDirectories | DirectoryMove => InodeSet::MovedDirectories,
            _ => InodeSet::Files,
        }
    }

    pub(crate) fn creates_inode(self) -> bool {
        use Phase::*;
        matches!(self, Create | Symlink | Mkdir | PrepareFiles | PrepareDirectories)
    }

    /// Returns how one operation changes the entry counts of its source and destination directory.
    pub(crate) fn get_size_changes(self) -> [i64; 2] {
        match self {
            _ if self.creates_inode() || self == Self::Link => [1, 0],
            Self::Unlink | Self::Rmdir => [-1, 0],
            Self::CrossShardRename | Self::DirectoryMove => [-1, 1],
            _ => [0, 0],
        }
    }
}
