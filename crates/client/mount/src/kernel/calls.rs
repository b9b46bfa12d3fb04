//! The state of one thread's system call.
//!
//! A path walk checks each directory's permissions with a getattr before it looks up a name there. Only a
//! rename looks up two names in a row: its source and its target.
//!
//! ```text
//!            lookup               lookup of another name
//! Walking ──────────► LookedUp ──────────────────────────► LookedUp, with expected checks
//!                        ▲  │ getattr                         │ getattr
//!                 lookup │  ▼                                 │
//!                      Checking ◄─────────────────────────────┘
//! ```
//!
//! A rename request leads back to `Walking`. No other request shows the end of a call.

use flushline_client::{Attributes, Child};
use fuser::INodeNo;

use super::acl_checks::AclCheck;
use super::lookups::RenameSource;
use super::moves::{DeferredCheck, DirectorySnapshot, RepeatedWalk};
use super::nodes::Location;
use crate::convert::to_node;

#[derive(Default)]
pub(super) struct Call {
    pub stage: Stage,
    pub retry: Option<Retry>,
    /// The reply to the latest getattr. The kernel checks the permission for the next lookup against it.
    pub checked_inode: Option<Attributes>,
    /// The latest getattr, until a getxattr of an access ACL follows it.
    pub acl_check: Option<AclCheck>,
    /// The directory of the latest getattr, if that belongs to `repeated_walk`.
    pub snapshot: Option<DirectorySnapshot>,
    /// What the latest lookup showed the kernel.
    pub last_lookup: Option<(Location, Option<Child>)>,
    /// For the next getattr, the latest first.
    pub deferred_checks: Vec<DeferredCheck>,
    pub repeated_walk: Option<RepeatedWalk>,
}

#[derive(Default)]
pub(super) enum Stage {
    #[default]
    Walking,
    /// No getattr has followed the successful lookup of `source`.
    LookedUp(PossibleRename),
    Checking(PossibleRename),
}

pub(super) struct PossibleRename {
    pub source: RenameSource,
    /// The inodes whose permissions the kernel checks before it sends a rename between directories, the
    /// next one last.
    pub expected_checks: Vec<INodeNo>,
}

/// What `ESTALE` means for the call. The kernel repeats a call once after that error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Retry {
    /// The thread may have resolved a stale `..`. Its next getattr must fail, unless a rename precedes it.
    Required,
    /// An open has failed.
    Open,
    /// A rename into the removed directory `new_parent` has failed.
    Rename {
        /// `None` once the repetition has checked its permissions, which precedes the check of `new_parent`.
        unchecked_parent: Option<INodeNo>,
        new_parent: INodeNo,
    },
}

impl Stage {
    /// Returns whether the getattr of `node` is expected as the check of a directory that is being moved.
    pub fn handle_getattr(&mut self, node: INodeNo) -> bool {
        let Some(mut rename) = self.take_rename() else { return false };
        let is_expected = rename.expected_checks.pop() == Some(node);
        if !is_expected {
            rename.expected_checks.clear();
        }
        let is_source = to_node(rename.source.inode) == node;
        *self = Self::Checking(rename);
        is_expected && is_source
    }

    /// Returns the source of the rename, if `location` is the target of one.
    pub fn handle_lookup(&mut self, location: &Location) -> Option<RenameSource> {
        let Self::LookedUp(PossibleRename { source, expected_checks }) = self else { return None };
        if source.location.parent != location.parent {
            *expected_checks = vec![to_node(source.inode), location.parent, source.location.parent];
        }
        // The kernel repeats a lookup whose result differs from its dentry.
        (source.location != *location).then(|| source.clone())
    }

    pub fn take_rename(&mut self) -> Option<PossibleRename> {
        match std::mem::take(self) {
            Self::Walking => None,
            Self::LookedUp(rename) | Self::Checking(rename) => Some(rename),
        }
    }
}
