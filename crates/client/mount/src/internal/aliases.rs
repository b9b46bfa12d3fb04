//! Lets the mount open one of its own inodes, to make the kernel request its attributes.
//!
//! A file handle needs `CAP_DAC_READ_SEARCH`. Without it, a directory is opened by its path. Any other
//! inode may have no name, so it gets an alias in a directory that only the mount's own threads see. The
//! kernel keeps that directory's dentry, so only the first lookup of it needs the lock of the root.

use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use flushline_client::{Attributes, Errno, Error, FileKind, FileTime, InodeId};
use fuser::INodeNo;
use rustix::fs::{Mode, OFlags, open, openat};
use rustix::process::{getegid, geteuid};

use crate::callers::threads::ThreadId;
use crate::convert::{to_inode, to_node};
use crate::internal::lock_waits::LockWait;
use crate::internal::refresh::ReplyKind;
use crate::internal::relocation::walk_path;
use crate::internal::{Purpose, open_by_handle};
use crate::kernel::Location;
use crate::state::MountState;

/// No shard grants the number 0.
const ALIAS_DIRECTORY: InodeId = InodeId(u64::MAX << InodeId::NUMBER_BITS);
/// A file in that directory, on which the mount makes the calls that it does not support.
pub(crate) const PROBE_FILE: INodeNo = INodeNo((u64::MAX - 1) << InodeId::NUMBER_BITS);

static DIRECTORY_NAME: LazyLock<String> =
    LazyLock::new(|| format!(".flushline-{:016x}", RandomState::new().hash_one(())));
static ALIAS_COUNT: AtomicU64 = AtomicU64::new(0);

pub(crate) fn get_probe_path(mountpoint: &Path) -> PathBuf {
    mountpoint.join(&*DIRECTORY_NAME).join("probe")
}

/// Returns the attributes of `node` if it is the directory of the aliases or [`PROBE_FILE`].
pub(crate) fn get_internal_attributes(node: INodeNo) -> Option<Attributes> {
    let directory = Attributes {
        id: ALIAS_DIRECTORY,
        kind: FileKind::Directory,
        mode: 0o111,
        uid: 0,
        gid: 0,
        link_count: 2,
        size: 0,
        device: 0,
        atime: FileTime(0),
        mtime: FileTime(0),
        ctime: FileTime(0),
    };
    if node != PROBE_FILE {
        return (node == to_node(ALIAS_DIRECTORY)).then_some(directory);
    }
    let (id, uid, gid) = (to_inode(node), geteuid().as_raw(), getegid().as_raw());
    let kind = FileKind::File;
    Some(Attributes { id, kind, mode: 0o600, uid, gid, link_count: 1, size: 2, ..directory })
}

impl MountState {
    /// Runs `call` with an `O_PATH` descriptor of `node`, as an internal call. Without a file handle, it
    /// fails after `lookup_timeout`.
    pub async fn run_on_node(
        &self,
        node: INodeNo,
        wait: &mut LockWait,
        lookup_timeout: Duration,
        call: fn(&File) -> io::Result<()>,
    ) -> io::Result<()> {
        let purpose = Purpose::RefreshAttributes(node);
        if self.can_open_nodes() {
            let call = move |mountpoint: &Path| call(&open_by_handle(mountpoint, node)?);
            return self.run_internal_call(purpose, call).await;
        }
        let kind = self.update_node(node, |node| node.last_attributes.kind);
        let run_by_lookup = async {
            if kind.map_err(io::Error::other)? != FileKind::Directory {
                return wait.run_internal_call(purpose, move |root| run_on_alias(root, call)).await;
            }
            let names = self.find_path(to_inode(node)).await.map_err(io::Error::other)?;
            let call = move |mountpoint: &Path| call(&walk_path(mountpoint, &names)?[1]);
            wait.run_internal_call(purpose, call).await
        };
        tokio::select! {
            result = run_by_lookup => result,
            () = self.sleep_for(lookup_timeout) => Err(io::ErrorKind::TimedOut.into()),
        }
    }

    /// Returns the reply if `thread`, which refreshes `node`, looks up an alias or the directory of the aliases.
    pub async fn lookup_alias(
        &self,
        thread: ThreadId,
        node: INodeNo,
        location: &Location,
    ) -> Option<Result<Attributes, Error>> {
        let is_directory = location.parent == INodeNo::ROOT
            && location.name.as_bytes() == DIRECTORY_NAME.as_bytes();
        if !is_directory && location.parent != to_node(ALIAS_DIRECTORY) {
            return None;
        }
        if is_directory {
            return get_internal_attributes(to_node(ALIAS_DIRECTORY)).map(Ok);
        } else if node == PROBE_FILE {
            return get_internal_attributes(node).map(Ok);
        }
        Some(self.resolve_alias(thread, node).await)
    }

    /// Only the first lookup of `thread` finds `node`.
    async fn resolve_alias(&self, thread: ThreadId, node: INodeNo) -> Result<Attributes, Error> {
        let had_alias = (self.lock_tables().internal_threads.get_mut(&thread))
            .is_none_or(|thread| std::mem::replace(&mut thread.has_alias, true));
        if had_alias {
            return Err(Errno::ENOENT.into());
        }
        let attributes = self.record_attributes(self.fetch_attributes(node).await?);
        let reply = self.prepare_reply(thread, attributes, ReplyKind::Lookup).await;
        self.lock_tables().kernel.nodes.add_alias_lookup(node).ok_or(Errno::ENOENT)?;
        Ok(reply)
    }
}

fn run_on_alias(mountpoint: &Path, call: fn(&File) -> io::Result<()>) -> io::Result<()> {
    let flags = OFlags::PATH | OFlags::NOFOLLOW;
    let directory = open(mountpoint.join(&*DIRECTORY_NAME), flags, Mode::empty())?;
    let name = ALIAS_COUNT.fetch_add(1, Ordering::Relaxed).to_string();
    let result = call(&openat(&directory, &name, flags, Mode::empty())?.into());
    // This lookup fails, so the kernel drops the dentry, which would keep the inode in memory.
    _ = openat(&directory, &name, flags, Mode::empty());
    result
}
