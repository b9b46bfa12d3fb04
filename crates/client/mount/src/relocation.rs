//! Keeps `..` right in a working directory or open directory that another client has moved.
//!
//! The kernel resolves `..` from its own dentries, and moves a dentry only when a lookup returns
//! its node at another location. Before it resolves `..` it does request the directory's
//! attributes, to check the search permission. If the directory has moved, the mount delays that
//! reply until a child process has looked up the new path.
//!
//! A thread of the mount must not do that lookup: if the mount were killed meanwhile, the thread
//! would wait forever for its own process.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use flushline_client::{Client, Errno, Error, InodeId, Name};
use fuser::INodeNo;

use crate::nodes::Location;
use crate::state::{MountState, Tables, ignore_missing};
use crate::threads::ThreadId;

/// The kernel refuses to move a dentry while its old parent is locked or another move is running.
const MAX_ATTEMPT_COUNT: usize = 10;
const PROCESS_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// A lookup that waits this long for a directory lock may be waiting for the delayed caller.
const LOCK_WAIT_TIMEOUT: Duration = Duration::from_millis(50);

/// The lookup that a child process makes for `node`.
pub(crate) struct Relocation {
    node: INodeNo,
    new_location: Option<Location>,
}

impl Tables {
    /// Returns the node for the reply, if `thread` looks up `inode` in order to relocate it.
    pub fn claim_relocated_node(
        &mut self,
        thread: ThreadId,
        location: &Location,
        inode: InodeId,
    ) -> Option<INodeNo> {
        let relocation = self.relocations.get_mut(&thread)?;
        self.nodes.repeat_lookup(relocation.node, inode).then(|| {
            relocation.new_location = Some(location.clone());
            relocation.node
        })
    }
}

impl MountState {
    /// If `node` is a directory that has moved, moves the kernel's dentry too.
    pub async fn refresh_location(&self, thread: ThreadId, node: INodeNo) -> Result<(), Error> {
        let is_relocating = self.lock_tables().relocations.contains_key(&thread);
        if is_relocating || !self.has_moved(node).await? {
            return Ok(());
        }
        let state = self.clone();
        let task = self.get_runtime().spawn(async move { state.relocate_directory(node).await });
        if let Ok(Err(error)) = task.await {
            let directory = self.get_inode(node);
            tracing::debug!(%directory, %error, "`..` of a moved directory is not updated yet");
        }
        Ok(())
    }

    async fn has_moved(&self, node: INodeNo) -> Result<bool, Error> {
        if self.lock_tables().nodes.get_location(node).is_none() {
            return Ok(false);
        }
        let parent = self.get_root_client().lookup_parent(self.get_inode(node)).await;
        let is_current = |parent| self.lock_tables().nodes.is_child_of(node, parent);
        Ok(!ignore_missing(parent)?.is_none_or(is_current))
    }

    async fn relocate_directory(&self, node: INodeNo) -> io::Result<()> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let path = ignore_missing(self.find_path(node).await).map_err(io::Error::other)?;
            if let Some(path) = path {
                self.run_lookup_process(node, &path).await?;
            }
            if !self.has_moved(node).await.map_err(io::Error::other)? {
                return Ok(());
            }
        }
        Err(io::ErrorKind::ResourceBusy.into())
    }

    /// Returns the absolute path of the directory `node`. A concurrent move can give `ENOENT`.
    async fn find_path(&self, mut node: INodeNo) -> Result<PathBuf, Error> {
        let (client, mut names) = (self.get_root_client(), Vec::new());
        while node != INodeNo::ROOT {
            let parent = client.lookup_parent(self.get_inode(node)).await?;
            names.push(self.find_name(&client, parent, node).await?);
            node = INodeNo(parent.0);
        }
        let mut path = self.get_mountpoint().to_owned();
        path.extend(names.iter().rev().map(|name| OsStr::from_bytes(name.as_bytes())));
        Ok(path)
    }

    /// Tries the last known name of `node` before it searches `parent`.
    async fn find_name(
        &self,
        client: &Client,
        parent: InodeId,
        node: INodeNo,
    ) -> Result<Name, Error> {
        let inode = self.get_inode(node);
        let location = self.lock_tables().nodes.get_location(node).cloned();
        if let Some(Location { name, .. }) = location
            && let Some(child) = ignore_missing(client.lookup(parent, name.clone()).await)?
            && child.id == inode
        {
            return Ok(name);
        }
        let mut listing = client.list_directory(parent);
        while let Some(entries) = listing.read_page().await? {
            if let Some(entry) = entries.into_iter().find(|entry| entry.child.id == inode) {
                return Ok(entry.name);
            }
        }
        Err(Errno::ENOENT.into())
    }

    async fn run_lookup_process(&self, node: INodeNo, path: &Path) -> io::Result<()> {
        // The process waits for the end of its input, so that it is registered before its lookup.
        let mut command = Command::new("/bin/sh");
        command.args(["-c", r#"read line; test -d "$0""#]).arg(path);
        let mut process = command.env_clear().current_dir("/").stdin(Stdio::piped()).spawn()?;
        let thread = ThreadId(process.id());
        self.lock_tables().relocations.insert(thread, Relocation { node, new_location: None });
        drop(process.stdin.take());
        let finished = tokio::spawn(self.clone().finish_relocation(node, process));
        tokio::select! {
            result = finished => result?,
            () = wait_until_blocked(thread) => Err(io::ErrorKind::Deadlock.into()),
        }
    }

    async fn finish_relocation(self, node: INodeNo, mut process: Child) -> io::Result<()> {
        let thread = ThreadId(process.id());
        let status = tokio::task::spawn_blocking(move || process.wait()).await?;
        let tables = &mut *self.lock_tables();
        let relocation = tables.relocations.remove(&thread);
        if status?.success()
            && let Some(location) = relocation.and_then(|relocation| relocation.new_location)
        {
            tables.nodes.move_directory(node, location);
        }
        Ok(())
    }
}

async fn wait_until_blocked(thread: ThreadId) {
    let mut last_progress_time = Instant::now();
    while last_progress_time.elapsed() < LOCK_WAIT_TIMEOUT {
        tokio::time::sleep(PROCESS_POLL_INTERVAL).await;
        if !thread.read_status().is_uninterruptible() {
            last_progress_time = Instant::now();
        }
    }
}
