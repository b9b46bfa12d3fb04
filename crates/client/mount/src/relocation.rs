//! Moves the kernel's dentry of a directory that another client has moved.
//!
//! The kernel resolves `..` from its own dentries, and moves one only when a lookup returns the
//! directory under another parent. That lookup fails with `ESTALE` if a lock is taken, and the
//! kernel then repeats the system call once.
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

use flushline_client::{Attributes, Client, Errno, Error, InodeId, Name};
use fuser::INodeNo;
use rustix::fs::{CWD, Mode, OFlags, openat};

use crate::convert::{to_inode, to_node};
use crate::internal_calls::Purpose;
use crate::nodes::Location;
use crate::state::{MountState, Tables, ignore_missing};
use crate::threads::ThreadId;

/// For a request whose caller may hold the lock that the move needs.
const LOCK_TIMEOUT: Duration = Duration::from_millis(250);
/// For the first request of a repeated system call, which has released its locks.
const RETRY_LOCK_TIMEOUT: Duration = Duration::from_secs(5);
/// These hold no lock while they wait for a getattr.
const STAT_CALLS: &[libc::c_long] = &[
    libc::SYS_statx,
    #[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
    libc::SYS_newfstatat,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_stat,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_lstat,
];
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
pub(crate) struct Relocation {
    node: INodeNo,
    parent: INodeNo,
    destination: Destination,
}

impl Tables {
    /// Must accompany a lookup that shows `thread` the directory `node` in `parent`. The kernel may
    /// refuse that reply, or apply it after a newer one.
    pub fn check_location_later(&mut self, thread: ThreadId, node: INodeNo, parent: INodeNo) {
        self.defer_check(thread, Relocation { node, parent, destination: Destination::LastLookup });
    }

    pub fn relocate_before_retry(&mut self, thread: ThreadId, node: INodeNo, parent: INodeNo) {
        self.defer_check(thread, Relocation { node, parent, destination: Destination::Current });
    }

    /// Keeps `thread`, which has renamed an entry, from taking the kernel's rename lock again while
    /// a move fails to get it.
    pub fn yield_rename_lock(&mut self, thread: ThreadId) {
        if let Some((node, parent)) = self.refused_move {
            self.check_location_later(thread, node, parent);
        }
    }

    /// The next getattr of `thread` runs `check`.
    fn defer_check(&mut self, thread: ThreadId, check: Relocation) {
        let mut checks = self.deferred_checks.remove(&thread).unwrap_or_default();
        checks.truncate(MAX_DEFERRED_CHECKS - 1);
        checks.insert(0, check);
        self.deferred_checks.insert(thread, checks);
    }
}

impl MountState {
    /// Returns a directory that had to be relocated.
    pub async fn run_deferred_checks(&self, thread: ThreadId) -> Option<INodeNo> {
        let checks = self.lock_tables().deferred_checks.remove(&thread);
        if self.get_purpose(thread).is_some() {
            return None;
        }
        let mut moved_directory = None;
        for check @ Relocation { node, parent, destination } in checks.into_iter().flatten() {
            if self.lock_tables().nodes.is_child_of(node, parent) {
                continue;
            }
            _ = self.update_node(node, |node| node.is_location_uncertain = true);
            if destination == Destination::Current
                || self.lock_tables().nodes.get_parent(node) == Some(parent)
            {
                // If the call needs this directory, a later request of it reports the failure.
                _ = self.relocate_directory(check, RETRY_LOCK_TIMEOUT).await;
                moved_directory.get_or_insert(node);
            }
        }
        moved_directory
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
    ) -> bool {
        if node == INodeNo::ROOT
            || self.lock_tables().nodes.is_child_of(node, parent)
            || self.get_purpose(thread).is_some()
        {
            return true;
        }
        // A rename does not resolve `..`, and holds the locks that the move needs.
        if is_rename_source {
            self.lock_tables().skipped_relocations.insert(thread, ());
            return true;
        }
        let Err(error) = self.relocate_during_request(thread, node, parent).await else {
            return true;
        };
        tracing::debug!(directory = node.0, %error, "cannot move the dentry of a directory");
        let tables = &mut *self.lock_tables();
        // If the mount cannot reach the new path, a caller's own lookup of it has to suffice.
        let is_unreachable = error.kind() != io::ErrorKind::ResourceBusy;
        if self.is_caching() || (is_unreachable && tables.nodes.get_parent(node) == Some(parent)) {
            return true;
        }
        tables.relocate_before_retry(thread, node, parent);
        false
    }

    pub async fn relocate_during_request(
        &self,
        thread: ThreadId,
        node: INodeNo,
        parent: INodeNo,
    ) -> io::Result<()> {
        let relocation = Relocation { node, parent, destination: Destination::Current };
        let holds_no_lock = thread.is_in_system_call(STAT_CALLS, self).await;
        let timeout = if holds_no_lock { RETRY_LOCK_TIMEOUT } else { LOCK_TIMEOUT };
        self.relocate_directory(relocation, timeout).await
    }

    /// Fails with `ResourceBusy` if locks or further moves prevent it for `lock_timeout`.
    async fn relocate_directory(
        &self,
        Relocation { node, parent, destination }: Relocation,
        lock_timeout: Duration,
    ) -> io::Result<()> {
        let mut first_failure_time = None;
        let result = loop {
            match self.try_relocation(node, destination, lock_timeout).await {
                Ok(false) => self.lock_tables().refused_move = Some((node, parent)),
                result => break result.map(drop),
            }
            if first_failure_time.get_or_insert_with(Instant::now).elapsed() >= lock_timeout {
                break Err(io::ErrorKind::ResourceBusy.into());
            }
            self.sleep_for(RETRY_INTERVAL).await;
        };
        self.lock_tables().refused_move.take_if(|(refused_node, _)| *refused_node == node);
        result
    }

    /// Returns false if a lock was taken or a directory on the path moved.
    async fn try_relocation(
        &self,
        node: INodeNo,
        destination: Destination,
        lock_timeout: Duration,
    ) -> io::Result<bool> {
        let location = self.lock_tables().nodes.get_location(node).cloned();
        let (directory, last_name) =
            match location.filter(|_| destination == Destination::LastLookup) {
                Some(Location { parent, name }) => (to_inode(parent), Some(name)),
                None => (to_inode(node), None),
            };
        let names = ignore_missing(self.find_path(directory).await);
        let Some(mut names) = names.map_err(io::Error::other)? else {
            // A removed directory has no parent, so it keeps its dentry.
            let parent = self.get_root_client().lookup_parent(directory).await;
            return Ok(ignore_missing(parent).map_err(io::Error::other)?.is_none());
        };
        names.extend(last_name);
        let purpose = Purpose::Relocate(node, destination);
        let walk = self.run_internal_call(purpose, move |root| walk_path(root, &names));
        let found = tokio::select! {
            found = walk => found?,
            () = self.wait_until_blocked(purpose, lock_timeout) => {
                return Err(io::ErrorKind::ResourceBusy.into());
            }
        };
        let nodes = &mut self.lock_tables().nodes;
        let expected = nodes.get_parent(node).map(|parent| [parent, node]);
        let is_moved = found.is_some() && found == expected;
        Ok(nodes.get_node(node).is_none_or(|node| {
            node.is_location_uncertain &= !is_moved;
            is_moved
        }))
    }

    /// Returns the names from the root to `directory`. A concurrent move can give `ENOENT`.
    async fn find_path(&self, mut directory: InodeId) -> Result<Vec<Name>, Error> {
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

/// Returns the last two directories on the path `names`, or `None` if the walk lost a race.
fn walk_path(mountpoint: &Path, names: &[Name]) -> io::Result<Option<[INodeNo; 2]>> {
    use rustix::io::Errno;
    let open_directory = |parent: BorrowedFd, path: &OsStr| {
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW;
        openat(parent, path, flags, Mode::empty()).map(File::from)
    };
    let mut directory = open_directory(CWD, mountpoint.as_os_str())?;
    let mut parent = directory.try_clone()?;
    for name in names {
        match open_directory(directory.as_fd(), OsStr::from_bytes(name.as_bytes())) {
            Err(Errno::STALE | Errno::NOENT | Errno::NOTDIR | Errno::LOOP) => return Ok(None),
            result => parent = std::mem::replace(&mut directory, result?),
        }
    }
    Ok(Some([INodeNo(parent.metadata()?.ino()), INodeNo(directory.metadata()?.ino())]))
}
