//! The steps of a path resolution, and its record in a history.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Attributes, Child, ClientId, Credentials, Errno, InodeId, Permissions, Sequence};

/// One resolution follows at most this many symlinks, as on Linux.
pub const MAX_SYMLINK_COUNT: u32 = 40;

/// The result of traverse and traverse_parent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Traversal {
    /// Those of the directory that was searched.
    pub permissions: Permissions,
    /// `None` if the name does not exist.
    pub child: Option<Child>,
    /// As in [`Success::Found`](crate::Success::Found).
    pub attributes: Option<Attributes>,
    /// If true, `child` and `permissions` were the same in every state from the request's `since`
    /// to the reply's position. False promises nothing.
    pub is_unchanged: bool,
}

impl From<Attributes> for Permissions {
    #[inline]
    fn from(Attributes { id, kind, mode, uid, gid, .. }: Attributes) -> Self {
        Self { id, kind, mode, uid, gid }
    }
}

/// Names a path resolution in a history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ResolutionId {
    pub client: ClientId,
    pub number: u64,
}

/// The arguments of a path resolution.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PathCall {
    pub caller: Credentials,
    /// The directory at which `path` starts, unless it begins with a slash.
    pub start: InodeId,
    pub path: Bytes,
    pub follows_final_symlink: bool,
    /// Whether the result must have attributes, as that of `stat`.
    pub needs_attributes: bool,
}

/// The inode that a path leads to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PathTarget {
    pub child: Child,
    /// Present exactly if the call needs them.
    pub attributes: Option<Attributes>,
}

/// A definite result of a path resolution, and the witness with which the checker verifies it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PathCompletion {
    pub result: Result<PathTarget, Errno>,
    /// The client's requests from which `result` follows, in the order of the walk.
    pub steps: Vec<Sequence>,
}
