//! What the mount knows of the kernel: its inodes and dentries, and the stage of each thread's system call.
//!
//! FUSE does not say which system call a request belongs to, whether that call is being repeated, or which
//! locks its caller holds. [`Kernel`] infers all that from the order of each thread's requests. It is a state
//! machine without I/O or a clock: its inputs are requests and the service's results, and its outputs say
//! what the mount must do before it replies.
//!
//! | Module | Inputs |
//! |---|---|
//! | `getattrs` | The permission checks of a walk, and `stat` |
//! | `acl_checks` | The getxattr that completes a permission check |
//! | `lookups` | Lookups, and the renames and removals that follow them |
//! | `moves` | Directories that another client has moved |
//! | `attribute_copy` | Replies that the kernel may apply out of order |

mod acl_checks;
mod attribute_copy;
mod calls;
mod getattrs;
mod lookups;
mod moves;
mod nodes;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;

use flushline_client_core::RecentMap;
use fuser::INodeNo;

pub(crate) use self::acl_checks::AclCheck;
pub(crate) use self::attribute_copy::{AttributeReply, PendingUnlink, has_relevant_change};
use self::calls::{Call, Retry};
pub(crate) use self::getattrs::{Getattr, GetattrStart};
pub(crate) use self::lookups::RenameSource;
use self::moves::Renamer;
pub(crate) use self::moves::{
    DeferredChecks, Destination, DirectorySnapshot, ListingScope, Relocation,
};
pub(crate) use self::nodes::{ForcedReply, Location, Node, NodeTable};
use crate::callers::threads::ThreadId;

/// The kernel does not report that a thread has exited, so its state lasts only until at least this many
/// other threads have sent a request.
const MIN_RETAINED_THREADS: usize = 16_384;

#[derive(Default)]
pub(crate) struct Kernel {
    pub nodes: NodeTable,
    calls: RecentMap<ThreadId, Call, MIN_RETAINED_THREADS>,
    /// The latest first.
    renamers: VecDeque<Renamer>,
    /// A directory whose dentry the mount is still trying to move, and its new parent.
    refused_move: Option<(INodeNo, INodeNo)>,
}

impl Kernel {
    /// Whether the mount sees each step of the path walks of `thread`.
    pub fn can_follow_walks(&self, thread: ThreadId) -> bool {
        thread != ThreadId::UNKNOWN
    }

    /// For an open that has lost a race. Returns false if `thread` may have used up the kernel's single
    /// retry after `ESTALE`.
    pub fn begin_open_retry(&mut self, thread: ThreadId) -> bool {
        self.get_call(thread).retry.replace(Retry::Open) != Some(Retry::Open)
    }

    pub fn finish_open(&mut self, thread: ThreadId) {
        self.get_call(thread).retry.take_if(|retry| *retry == Retry::Open);
    }

    fn get_call(&mut self, thread: ThreadId) -> &mut Call {
        self.calls.get_or_insert_default(thread)
    }
}
