//! Moves the kernel's dentry of a directory that another client has moved.
//!
//! The kernel resolves `..` from its own dentries, and moves one only when a lookup returns the
//! directory under another parent. That lookup fails with `ESTALE` if a lock is taken, and the
//! kernel then repeats the system call at least once.
//!
//! A path walk requests the attributes of each directory before it leaves it, and holds no lock
//! meanwhile. The mount delays that reply until it has looked up the directory's new path itself.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use flushline_client::{Attributes, Client, Errno, Error, Failure, InodeId, Name};
use fuser::INodeNo;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags, openat, statx};

use crate::convert::{to_inode, to_node};
use crate::internal_calls::{Purpose, open_by_handle};
use crate::lock_waits::{LOCK_TIMEOUT, LockWait};
use crate::nodes::Location;
use crate::state::{MountState, Tables, ignore_missing};
use crate::threads::ThreadId;

/// For the first request of a repeated system call, which has released its locks.
const RETRY_LOCK_TIMEOUT: Duration = Duration::from_secs(5);
/// On an overloaded machine, a timeout can pass in one attempt.
const MIN_ATTEMPT_COUNT: usize = 8;
const RETRY_INTERVAL: Duration = Duration::from_millis(1);
const MAX_DEFERRED_CHECKS: usize = 4;

/// Where a relocation moves a dentry.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Destination {
    Current,
    /// That of the latest lookup. Its repetition then needs no move, even if another client has moved
    /// the directory away and back.
    LastLookup,
}

/// The move that is needed unless the kernel has `node` under `parent`.
#[derive(Clone, Copy)]
struct Relocation {
    node: INodeNo,
    parent: INodeNo,
    destination: Destination,
}

#[derive(Clone, Copy)]
pub(crate) struct DeferredCheck {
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

/// A directory for whose move the kernel may be repeating a call.
pub(crate) struct MovedDirectory {
    pub node: INodeNo,
    /// The parents in the thread's lookups since its previous getattr. If the kernel has accepted those
    /// lookups, the thread may hold their locks.
    pub lookup_parents: Vec<INodeNo>,
}

enum Attempt {
    Moved,
    /// The kernel could not take a lock.
    Refused,
    /// The path led to another directory, or to none.
    Missed,
}

impl Tables {
    /// Must accompany a lookup that shows `thread` the directory `node` in `parent`. The kernel may
    /// refuse that reply, or apply it after a newer one.
    pub fn check_location_later(&mut self, thread: ThreadId, node: INodeNo, parent: INodeNo) {
        let needs_move = self.nodes.may_need_move(node, parent);
        let cause = if needs_move { CheckCause::PossibleRetry } else { CheckCause::Lookup };
        let relocation = Relocation { node, parent, destination: Destination::LastLookup };
        self.defer_check(thread, DeferredCheck { relocation, cause });
    }

    pub fn relocate_before_retry(&mut self, thread: ThreadId, node: INodeNo, parent: INodeNo) {
        let relocation = Relocation { node, parent, destination: Destination::Current };
        self.defer_check(thread, DeferredCheck { relocation, cause: CheckCause::PossibleRetry });
    }

    /// Keeps `thread`, which has renamed an entry, from taking the kernel's rename lock again while
    /// a move fails to get it.
    pub fn yield_rename_lock(&mut self, thread: ThreadId) {
        self.last_rename_time = Some(Instant::now());
        self.record_renamer(thread);
        if let Some((node, parent)) = self.refused_move {
            let relocation = Relocation { node, parent, destination: Destination::LastLookup };
            self.defer_check(thread, DeferredCheck { relocation, cause: CheckCause::Yield });
        }
    }

    /// The next getattr of `thread` runs `check`.
    fn defer_check(&mut self, thread: ThreadId, check: DeferredCheck) {
        let mut checks = self.deferred_checks.remove(&thread).unwrap_or_default();
        checks.truncate(MAX_DEFERRED_CHECKS - 1);
        checks.insert(0, check);
        self.deferred_checks.insert(thread, checks);
    }
}

impl MountState {
    /// Returns a moved directory for which the kernel may be repeating the call of `thread`, also if another
    /// thread has relocated it since.
    pub async fn run_deferred_checks(&self, thread: ThreadId) -> Option<MovedDirectory> {
        let checks = self.lock_tables().deferred_checks.remove(&thread);
        if self.get_purpose(thread).is_some() {
            return None;
        }
        let (mut moved_directory, mut lookup_parents) = (None, Vec::new());
        for DeferredCheck { relocation, cause } in checks.into_iter().flatten() {
            let Relocation { node, parent, destination } = relocation;
            let needs_move = self.lock_tables().nodes.may_need_move(node, parent);
            if cause == CheckCause::PossibleRetry || (cause == CheckCause::Lookup && needs_move) {
                moved_directory.get_or_insert(node);
            }
            if destination == Destination::LastLookup && cause != CheckCause::Yield {
                lookup_parents.push(parent);
            }
            if self.lock_tables().nodes.is_child_of(node, parent) {
                continue;
            }
            _ = self.update_node(node, |node| node.is_location_uncertain = true);
            if destination == Destination::Current
                || self.lock_tables().nodes.get_parent(node) == Some(parent)
            {
                // If the call needs this directory, a later request of it reports the failure.
                _ = self.relocate_directory(thread, relocation, RETRY_LOCK_TIMEOUT).await;
            }
        }
        moved_directory.map(|node| MovedDirectory { node, lookup_parents })
    }

    /// Returns the reply if `thread` looks up `location` as a [`Destination::LastLookup`].
    pub fn repeat_last_lookup(&self, thread: ThreadId, location: &Location) -> Option<Attributes> {
        let Purpose::Relocate(node, Destination::LastLookup) = self.get_purpose(thread)? else {
            return None;
        };
        let nodes = &mut self.lock_tables().nodes;
        let attributes = nodes.get_node(node)?.last_attributes;
        (nodes.get_location(node) == Some(location))
            .then(|| nodes.add_lookup(location.clone(), attributes).last_attributes)
    }

    /// Makes `..` of the directory `node` lead to `parent` or a later parent. Returns false if the
    /// system call must fail with `ESTALE` instead.
    pub async fn update_parent(
        &self,
        thread: ThreadId,
        node: INodeNo,
        parent: INodeNo,
        is_rename_source: bool,
    ) -> Result<bool, Error> {
        if node == INodeNo::ROOT
            || self.lock_tables().nodes.is_child_of(node, parent)
            || self.get_purpose(thread).is_some()
        {
            return Ok(true);
        }
        // A rename does not resolve `..`, and holds the locks that the move needs.
        if is_rename_source {
            self.lock_tables().skipped_relocations.insert(thread, ());
            return Ok(true);
        }
        let Err(error) = self.relocate_during_request(thread, node, parent).await else {
            return Ok(true);
        };
        tracing::debug!(directory = node.0, %error, "cannot move the dentry of a directory");
        if self.is_caching() {
            return Ok(true);
        }
        report_timeout(&error)?;
        let tables = &mut *self.lock_tables();
        // If the mount cannot reach the new path, a caller's own lookup of it has to suffice.
        let is_unreachable = error.kind() != io::ErrorKind::ResourceBusy;
        if is_unreachable && tables.nodes.get_parent(node) == Some(parent) {
            return Ok(true);
        }
        tables.relocate_before_retry(thread, node, parent);
        Ok(false)
    }

    pub async fn relocate_during_request(
        &self,
        thread: ThreadId,
        node: INodeNo,
        parent: INodeNo,
    ) -> io::Result<()> {
        let relocation = Relocation { node, parent, destination: Destination::Current };
        self.relocate_directory(thread, relocation, LOCK_TIMEOUT).await
    }

    /// Fails as a [`LockWait`] with `lock_timeout` does, and with `ResourceBusy` if the path keeps leading
    /// elsewhere.
    async fn relocate_directory(
        &self,
        thread: ThreadId,
        Relocation { node, parent, destination }: Relocation,
        lock_timeout: Duration,
    ) -> io::Result<()> {
        let mut wait = self.begin_lock_wait(thread, lock_timeout);
        // The kernel has usually accepted that lookup, and `thread` may now hold a lock that a walk needs.
        if destination == Destination::LastLookup && self.confirm_parent(node, &mut wait).await {
            return Ok(());
        }
        let (mut attempt_count, mut first_miss_time) = (0, None);
        let result = loop {
            attempt_count += 1;
            let result = match self.try_relocation(node, destination, &mut wait).await {
                Ok(Attempt::Moved) => break Ok(()),
                Ok(Attempt::Refused) => {
                    first_miss_time = None;
                    wait.extend_for_renames();
                    wait.check_timeouts()
                }
                Ok(Attempt::Missed) => {
                    let duration = first_miss_time.get_or_insert_with(Instant::now).elapsed();
                    if duration < lock_timeout {
                        wait.check_deadline()
                    } else {
                        Err(io::ErrorKind::ResourceBusy.into())
                    }
                }
                Err(error) => break Err(error),
            };
            if result.is_err() && attempt_count >= MIN_ATTEMPT_COUNT {
                break result;
            }
            self.lock_tables().refused_move = Some((node, parent));
            self.sleep_for(RETRY_INTERVAL).await;
        };
        self.lock_tables().refused_move.take_if(|(refused_node, _)| *refused_node == node);
        result
    }

    /// Returns whether the kernel is known to have `node` under the parent of its latest lookup. It takes no
    /// lock of a directory.
    async fn confirm_parent(&self, node: INodeNo, wait: &mut LockWait) -> bool {
        if !self.can_open_nodes() {
            return false;
        }
        let find_parent = move |root: &Path| {
            let parent = statx(
                open_by_handle(root, node)?,
                "..",
                AtFlags::STATX_DONT_SYNC,
                StatxFlags::INO,
            )?;
            Ok(INodeNo(parent.stx_ino))
        };
        let purpose = Purpose::Relocate(node, Destination::LastLookup);
        let Ok(parent) = wait.run_internal_call(purpose, find_parent).await else { return false };
        let nodes = &mut self.lock_tables().nodes;
        let is_confirmed = nodes.get_parent(node) == Some(parent);
        if let Some(node) = nodes.get_node(node) {
            node.is_location_uncertain &= !is_confirmed;
        }
        is_confirmed
    }

    async fn try_relocation(
        &self,
        node: INodeNo,
        destination: Destination,
        wait: &mut LockWait,
    ) -> io::Result<Attempt> {
        let location = self.lock_tables().nodes.get_location(node).cloned();
        let (directory, last_name) =
            match location.filter(|_| destination == Destination::LastLookup) {
                Some(Location { parent, name }) => (to_inode(parent), Some(name)),
                None => (to_inode(node), None),
            };
        let names = ignore_missing(self.find_path(directory).await);
        let Some(mut names) = names.map_err(to_io_error)? else {
            // A removed directory has no parent, so it keeps its dentry.
            let parent = self.get_root_client().lookup_parent(directory).await;
            let is_removed = ignore_missing(parent).map_err(to_io_error)?.is_none();
            return Ok(if is_removed { Attempt::Moved } else { Attempt::Missed });
        };
        names.extend(last_name);
        let purpose = Purpose::Relocate(node, destination);
        let walk = move |root: &Path| {
            let [parent, directory] = walk_path(root, &names)?;
            Ok([INodeNo(parent.metadata()?.ino()), INodeNo(directory.metadata()?.ino())])
        };
        let found = match wait.run_internal_call(purpose, walk).await {
            Ok(found) => found,
            Err(error) => {
                return match error.raw_os_error() {
                    Some(libc::ESTALE) => Ok(Attempt::Refused),
                    Some(libc::ENOENT | libc::ENOTDIR | libc::ELOOP) => Ok(Attempt::Missed),
                    _ => Err(error),
                };
            }
        };
        let nodes = &mut self.lock_tables().nodes;
        let is_moved = Some(found) == nodes.get_parent(node).map(|parent| [parent, node]);
        let Some(node) = nodes.get_node(node) else { return Ok(Attempt::Moved) };
        node.is_location_uncertain &= !is_moved;
        Ok(if is_moved { Attempt::Moved } else { Attempt::Missed })
    }

    /// Returns the names from the root to `directory`. A concurrent move can give `ENOENT`.
    pub async fn find_path(&self, mut directory: InodeId) -> Result<Vec<Name>, Error> {
        let (client, mut names) = (self.get_root_client(), Vec::new());
        while directory != InodeId::ROOT {
            let parent = client.lookup_parent(directory).await?;
            names.push(self.find_name(&client, parent, directory).await?);
            directory = parent;
        }
        names.reverse();
        Ok(names)
    }

    /// Tries the last known name of `directory` before it searches `parent`.
    async fn find_name(
        &self,
        client: &Client,
        parent: InodeId,
        directory: InodeId,
    ) -> Result<Name, Error> {
        let location = self.lock_tables().nodes.get_location(to_node(directory)).cloned();
        if let Some(Location { name, .. }) = location
            && let Some(child) = ignore_missing(client.lookup(parent, name.clone()).await)?
            && child.id == directory
        {
            return Ok(name);
        }
        let mut listing = client.list_directory(parent);
        while let Some(entries) = listing.read_page().await? {
            if let Some(entry) = entries.into_iter().find(|entry| entry.child.id == directory) {
                return Ok(entry.name);
            }
        }
        Err(Errno::ENOENT.into())
    }
}

/// Returns `O_PATH` descriptors of the last two directories on the path `names`.
pub(crate) fn walk_path(mountpoint: &Path, names: &[Name]) -> io::Result<[File; 2]> {
    let open_directory = |parent: BorrowedFd, path: &OsStr| {
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW;
        openat(parent, path, flags, Mode::empty()).map(File::from)
    };
    let mut directory = open_directory(CWD, mountpoint.as_os_str())?;
    let mut parent = directory.try_clone()?;
    for name in names {
        let child = open_directory(directory.as_fd(), OsStr::from_bytes(name.as_bytes()))?;
        parent = std::mem::replace(&mut directory, child);
    }
    Ok([parent, directory])
}

fn to_io_error(error: Error) -> io::Error {
    io::Error::from_raw_os_error(error.to_posix().1)
}

/// Fails if `error` means that a shard did not answer, which a repeated walk would not change.
fn report_timeout(error: &io::Error) -> Result<(), Error> {
    match error.kind() {
        io::ErrorKind::TimedOut => Err(Failure::TimedOut.into()),
        io::ErrorKind::WouldBlock => Err(Failure::Unavailable.into()),
        _ => Ok(()),
    }
}
