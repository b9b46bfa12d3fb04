//! Decides when the dentry of a directory that another client has moved needs a relocation.
//!
//! The kernel moves a dentry only when a lookup returns the directory under another parent. That lookup
//! fails with `ESTALE` if a lock is taken, and the kernel then repeats the system call once. The first
//! getattr of the repetition holds no lock, so the mount relocates the dentry there.

use std::hash::BuildHasher;
use std::sync::Arc;

use flushline_client::{Attributes, InodeId, Name, Permissions};
use fuser::INodeNo;
use rustc_hash::FxBuildHasher;

use super::{Getattr, Kernel, Location};
use crate::callers::threads::ThreadId;
use crate::convert::{to_inode, to_node};

const MAX_DEFERRED_CHECKS: usize = 4;
const MAX_RENAMER_COUNT: usize = 64;
/// Ends a repeated walk whose thread never returns to its start.
const MAX_LISTED_DIRECTORIES: usize = 32;

/// Where a relocation moves a dentry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Destination {
    Current,
    /// That of the latest lookup. Its repetition then needs no move, even if another client has moved
    /// the directory away and back.
    LastLookup,
}

/// The move that is needed unless the kernel has `node` under `parent`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Relocation {
    pub node: INodeNo,
    pub parent: INodeNo,
    pub destination: Destination,
}

pub(super) struct DeferredCheck {
    relocation: Relocation,
    cause: CheckCause,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum CheckCause {
    /// A lookup of the thread that needed no move when it was answered.
    Lookup,
    /// A request of the thread that may have failed with `ESTALE`.
    PossibleRetry,
    /// A move of another thread that waits for the rename lock.
    Yield,
}

/// The checks that one request runs, and what they have shown so far.
#[derive(Default)]
pub(crate) struct DeferredChecks {
    remaining: std::vec::IntoIter<DeferredCheck>,
    /// A directory for whose move the kernel may be repeating the call, even if another thread has
    /// relocated it since.
    moved_directory: Option<INodeNo>,
    /// The parents in the thread's lookups since its previous getattr. If the kernel has accepted those
    /// lookups, the thread may hold their locks.
    lookup_parents: Vec<INodeNo>,
}

/// A call that has used up the kernel's retry.
pub(super) struct RepeatedWalk {
    start: INodeNo,
    moved_directory: INodeNo,
    /// Whether the getattr of `start` may instead be the check of an `rmdir` or a rename, which holds the
    /// lock that a move into `start` needs. Only `moved_directory` and its descendants are then listed.
    may_hold_lock: bool,
    /// A second getattr of one of them may come from a caller that holds its lock.
    listed_directories: Vec<INodeNo>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ListingScope {
    /// For a part of the path that the first attempt has probably passed.
    FirstPage,
    AllPages,
}

/// The state of a directory during the permission check that precedes a thread's lookup in it.
#[derive(Clone)]
pub(crate) struct DirectorySnapshot {
    pub permissions: Permissions,
    /// Each with the hash of its name.
    pub subdirectories: Arc<[(u64, InodeId)]>,
}

impl DirectorySnapshot {
    pub fn hash_name(name: &Name) -> u64 {
        FxBuildHasher.hash_one(name.as_bytes())
    }
}

/// A thread that has renamed between directories.
pub(super) struct Renamer {
    thread: ThreadId,
    /// Whether it has begun a path walk since then.
    has_continued: bool,
}

impl Renamer {
    fn may_block(&self, waiter: ThreadId) -> bool {
        self.has_continued && self.thread != waiter
    }
}

/// Deferred checks.
impl Kernel {
    /// Accompanies a lookup that shows `thread` the directory `node` in `parent`. The kernel may refuse that
    /// reply, or apply it after a newer one.
    pub(super) fn check_location_later(
        &mut self,
        thread: ThreadId,
        node: INodeNo,
        parent: INodeNo,
    ) {
        let needs_move = self.nodes.may_need_move(node, parent);
        let cause = if needs_move { CheckCause::PossibleRetry } else { CheckCause::Lookup };
        self.defer_check(
            thread,
            Relocation { node, parent, destination: Destination::LastLookup },
            cause,
        );
    }

    /// Must accompany an `ESTALE` for the dentry of `node`, which belongs in `parent`.
    pub fn relocate_before_retry(&mut self, thread: ThreadId, node: INodeNo, parent: INodeNo) {
        let relocation = Relocation { node, parent, destination: Destination::Current };
        self.defer_check(thread, relocation, CheckCause::PossibleRetry);
    }

    fn defer_check(&mut self, thread: ThreadId, relocation: Relocation, cause: CheckCause) {
        let checks = &mut self.get_call(thread).deferred_checks;
        checks.truncate(MAX_DEFERRED_CHECKS - 1);
        checks.insert(0, DeferredCheck { relocation, cause });
    }

    pub fn take_deferred_checks(&mut self, thread: ThreadId) -> DeferredChecks {
        let remaining = std::mem::take(&mut self.get_call(thread).deferred_checks).into_iter();
        DeferredChecks { remaining, ..DeferredChecks::default() }
    }

    /// Runs `checks` up to the next one that needs a relocation.
    pub fn find_next_relocation(&mut self, checks: &mut DeferredChecks) -> Option<Relocation> {
        for DeferredCheck { relocation, cause } in &mut checks.remaining {
            let Relocation { node, parent, destination } = relocation;
            let needs_move = self.nodes.may_need_move(node, parent);
            if cause == CheckCause::PossibleRetry || (cause == CheckCause::Lookup && needs_move) {
                checks.moved_directory.get_or_insert(node);
            }
            if destination == Destination::LastLookup && cause != CheckCause::Yield {
                checks.lookup_parents.push(parent);
            }
            if self.nodes.is_child_of(node, parent) {
                continue;
            }
            if let Some(node) = self.nodes.get_node(node) {
                node.is_location_uncertain = true;
            }
            if destination == Destination::Current || self.nodes.get_parent(node) == Some(parent) {
                return Some(relocation);
            }
        }
        None
    }

    /// Counts the reply to a relocation that looks up the latest `location` of `node`, and returns it.
    pub fn repeat_last_lookup(&mut self, node: INodeNo, location: &Location) -> Option<Attributes> {
        let attributes = self.nodes.get_node(node)?.last_attributes;
        (self.nodes.get_location(node) == Some(location))
            .then(|| self.nodes.add_lookup(location.clone(), attributes).last_attributes)
    }

    /// An internal call has found the dentry of `node` in `parent`. Returns whether that is the parent of its
    /// latest lookup.
    pub fn confirm_parent(&mut self, node: INodeNo, parent: INodeNo) -> bool {
        let is_confirmed = self.nodes.get_parent(node) == Some(parent);
        if let Some(node) = self.nodes.get_node(node) {
            node.is_location_uncertain &= !is_confirmed;
        }
        is_confirmed
    }
}

/// Repeated walks.
impl Kernel {
    /// Follows the deferred checks of the `getattr` of `node`. Returns which children of `node` must be
    /// relocated, because the call may have used up its retry.
    pub fn advance_repeated_walk(
        &mut self,
        thread: ThreadId,
        node: INodeNo,
        getattr: &Getattr,
    ) -> Option<ListingScope> {
        let (walk, checks) = (self.get_call(thread).repeated_walk.take(), &getattr.deferred_checks);
        // Had the kernel accepted the lookup of that directory, it would ask for its attributes next.
        let mut walk = match checks.moved_directory.filter(|moved| *moved != node) {
            Some(moved_directory) => RepeatedWalk {
                start: node,
                moved_directory,
                may_hold_lock: checks.lookup_parents.contains(&node),
                listed_directories: Vec::new(),
            },
            None => walk.filter(|walk| {
                walk.start != node && walk.listed_directories.len() < MAX_LISTED_DIRECTORIES
            })?,
        };
        let scope = if walk.listed_directories.contains(&node) {
            None
        } else if self.nodes.is_ancestor_of(walk.moved_directory, node) {
            Some(ListingScope::AllPages)
        } else {
            (self.can_follow_walks(thread) && !walk.may_hold_lock)
                .then_some(ListingScope::FirstPage)
        };
        walk.listed_directories.extend(scope.map(|_| node));
        self.get_call(thread).repeated_walk = Some(walk);
        // A rename holds the locks that a move needs.
        scope.filter(|_| getattr.is_directory && !getattr.is_rename_source)
    }

    pub fn record_snapshot(&mut self, thread: ThreadId, snapshot: DirectorySnapshot) {
        if self.can_follow_walks(thread) {
            self.get_call(thread).snapshot = Some(snapshot);
        }
    }

    /// Returns the thread's snapshot of `parent`, if showing `child` there would need a move.
    pub fn find_snapshot(
        &mut self,
        thread: ThreadId,
        parent: INodeNo,
        child: InodeId,
    ) -> Option<DirectorySnapshot> {
        let needs_move = self.nodes.may_need_move(to_node(child), parent);
        let snapshot = self.get_call(thread).snapshot.as_ref();
        snapshot
            .filter(|snapshot| needs_move && snapshot.permissions.id == to_inode(parent))
            .cloned()
    }
}

/// The rename lock, which a move needs.
impl Kernel {
    /// Keeps `thread`, which has renamed between directories, from taking the lock again while a move fails
    /// to get it.
    pub(super) fn record_rename_lock(&mut self, thread: ThreadId) {
        self.renamers.retain(|renamer| renamer.thread != thread);
        if thread != ThreadId::UNKNOWN {
            self.renamers.truncate(MAX_RENAMER_COUNT - 1);
            self.renamers.push_front(Renamer { thread, has_continued: false });
        }
        if let Some((node, parent)) = self.refused_move {
            let relocation = Relocation { node, parent, destination: Destination::LastLookup };
            self.defer_check(thread, relocation, CheckCause::Yield);
        }
    }

    pub fn record_refused_move(&mut self, relocation: Relocation) {
        self.refused_move = Some((relocation.node, relocation.parent));
    }

    pub fn finish_relocation(&mut self, node: INodeNo) {
        self.refused_move.take_if(|(refused_node, _)| *refused_node == node);
    }

    /// Returns the parent that the dentry of `node` leaves if a lookup shows it in `parent`.
    pub fn find_old_parent(&self, node: INodeNo, parent: INodeNo) -> Option<INodeNo> {
        let is_refused = self.refused_move == Some((node, parent));
        self.nodes.get_parent(node).filter(|&old_parent| old_parent != parent || is_refused)
    }

    /// Returns false if `thread` has renamed and must not begin its next walk yet.
    pub fn continue_after_rename(&mut self, thread: ThreadId, is_lock_needed: bool) -> bool {
        let renamer = self.renamers.iter_mut().find(|renamer| renamer.thread == thread);
        renamer.is_none_or(|renamer| {
            renamer.has_continued |= !is_lock_needed;
            renamer.has_continued
        })
    }

    /// Whether another thread than `waiter` may have taken the lock for a rename that it has not sent yet.
    pub fn has_active_renamer(&self, waiter: ThreadId) -> bool {
        self.renamers.iter().any(|renamer| renamer.may_block(waiter))
    }

    pub fn forget_active_renamers(&mut self, waiter: ThreadId) {
        self.renamers.retain(|renamer| !renamer.may_block(waiter));
    }

    pub fn get_last_renamer(&self) -> Option<ThreadId> {
        self.renamers.front().map(|renamer| renamer.thread)
    }
}
