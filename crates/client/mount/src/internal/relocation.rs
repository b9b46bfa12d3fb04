//! Moves the kernel's dentry of a directory that another client has moved.
//!
//! The kernel resolves `..` from its own dentries, and moves one only when a lookup returns the
//! directory under another parent.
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

use flushline_client::{Client, Errno, Error, Failure, InodeId, Name};
use fuser::INodeNo;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags, openat, statx};

use crate::callers::threads::ThreadId;
use crate::convert::{to_inode, to_node};
use crate::internal::lock_waits::{LOCK_TIMEOUT, LockWait};
use crate::internal::{Purpose, open_by_handle};
use crate::kernel::{DeferredChecks, Destination, Location, Relocation};
use crate::state::{MountState, ignore_missing};

/// For the first request of a repeated system call, which has released its locks.
const RETRY_LOCK_TIMEOUT: Duration = Duration::from_secs(5);
/// On an overloaded machine, a timeout can pass in one attempt.
const MIN_ATTEMPT_COUNT: usize = 8;
const RETRY_INTERVAL: Duration = Duration::from_millis(1);

enum Attempt {
    Moved,
    /// The kernel could not take a lock.
    Refused,
    /// The path led to another directory, or to none.
    Missed,
}

impl MountState {
    /// Relocates the directories for which the kernel may be repeating the call of `thread`.
    pub async fn run_deferred_checks(&self, thread: ThreadId, checks: &mut DeferredChecks) {
        if self.get_purpose(thread).is_some() {
            return;
        }
        loop {
            let Some(relocation) = self.lock_tables().kernel.find_next_relocation(checks) else {
                return;
            };
            // If the call needs this directory, a later request of it reports the failure.
            _ = Box::pin(self.relocate_directory(thread, relocation, RETRY_LOCK_TIMEOUT)).await;
        }
    }

    /// Makes `..` of the directory `node` lead to `parent` or a later parent. Returns false if the
    /// system call must fail with `ESTALE` instead.
    pub async fn relocate_for_getattr(
        &self,
        thread: ThreadId,
        node: INodeNo,
        parent: INodeNo,
    ) -> Result<bool, Error> {
        let Err(error) = self.relocate_during_request(thread, node, parent).await else {
            return Ok(true);
        };
        tracing::debug!(directory = node.0, %error, "cannot move the dentry of a directory");
        report_timeout(&error)?;
        let tables = &mut *self.lock_tables();
        // If the mount cannot reach the new path, a caller's own lookup of it has to suffice.
        let is_unreachable = error.kind() != io::ErrorKind::ResourceBusy;
        if is_unreachable && tables.kernel.nodes.get_parent(node) == Some(parent) {
            return Ok(true);
        }
        tables.kernel.relocate_before_retry(thread, node, parent);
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
        relocation: Relocation,
        lock_timeout: Duration,
    ) -> io::Result<()> {
        let Relocation { node, destination, .. } = relocation;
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
            self.lock_tables().kernel.record_refused_move(relocation);
            self.sleep_for(RETRY_INTERVAL).await;
        };
        self.lock_tables().kernel.finish_relocation(node);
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
        self.lock_tables().kernel.confirm_parent(node, parent)
    }

    async fn try_relocation(
        &self,
        node: INodeNo,
        destination: Destination,
        wait: &mut LockWait,
    ) -> io::Result<Attempt> {
        let location = self.lock_tables().kernel.nodes.get_location(node).cloned();
        let (directory, last_name) =
            match location.filter(|_| destination == Destination::LastLookup) {
                Some(Location { parent, name }) => (to_inode(parent), Some(name)),
                None => (to_inode(node), None),
            };
        let names = ignore_missing(self.find_path(directory).await);
        let Some(mut names) = names.map_err(to_io_error)? else {
            // A removed directory has no parent, so it keeps its dentry.
            let parent = self.lookup_parent(directory).await;
            let is_removed = ignore_missing(parent).map_err(to_io_error)?.is_none();
            return Ok(if is_removed { Attempt::Moved } else { Attempt::Missed });
        };
        names.extend(last_name);
        let purpose = Purpose::Relocate(node, destination);
        let walk = move |root: &Path| {
            let [parent, directory] = walk_path(root, &names)?;
            Ok([INodeNo(parent.metadata()?.ino()), INodeNo(directory.metadata()?.ino())])
        };
        let [parent, found] = match wait.run_internal_call(purpose, walk).await {
            Ok(found) => found,
            Err(error) => {
                return match error.raw_os_error() {
                    Some(libc::ESTALE) => Ok(Attempt::Refused),
                    Some(libc::ENOENT | libc::ENOTDIR | libc::ELOOP) => Ok(Attempt::Missed),
                    _ => Err(error),
                };
            }
        };
        let kernel = &mut self.lock_tables().kernel;
        let is_moved = (found == node && kernel.confirm_parent(node, parent))
            || kernel.nodes.get_node(node).is_none();
        Ok(if is_moved { Attempt::Moved } else { Attempt::Missed })
    }

    /// Returns the names from the root to `directory`. A concurrent move can give `ENOENT`.
    pub async fn find_path(&self, mut directory: InodeId) -> Result<Vec<Name>, Error> {
        let (client, mut names) = (self.get_root_client(), Vec::new());
        while directory != InodeId::ROOT {
            let parent = self.lookup_parent(directory).await?;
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
        let location = self.lock_tables().kernel.nodes.get_location(to_node(directory)).cloned();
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
