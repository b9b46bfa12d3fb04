//! Operations by path. As in POSIX, each component is looked up separately, so a resolution is not
//! atomic. Every path and absolute symlink target starts at the root of the namespace.

use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use bytes::Bytes;
use flushline_protocol::{
    Attributes, Child, DirectoryEntry, Durability, Errno, FileKind, InodeId, Name, ShardId,
};
use futures_util::future::{join, try_join_all};

use crate::executor::spawn_inline;
use crate::io_thread::Command;
use crate::provisional_directories::DirectoryKey;
use crate::{ChangedInode, Client, Error, Mutation, Result};

/// One resolution follows at most this many symlinks, as on Linux.
const MAX_SYMLINK_COUNT: u32 = 40;
const ROOT: Child = Child { id: InodeId::ROOT, kind: FileKind::Directory };

/// Whether a resolution follows a symlink in the last component.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FinalSymlink {
    Follow,
    NoFollow,
}

impl FinalSymlink {
    pub fn follow_if(condition: bool) -> Self {
        if condition { Self::Follow } else { Self::NoFollow }
    }
}

/// Operations by path.
impl Client {
    pub async fn resolve_path(
        &self,
        path: impl AsRef<Path>,
        symlink: FinalSymlink,
    ) -> Result<Child> {
        Ok(self.walk_components(split_path(to_bytes(path.as_ref()))?, symlink).await?.0)
    }

    /// Returns the directory that holds the last component of `path`, and that component. It need
    /// not exist. The root, `.` and `..` give `EINVAL`.
    pub async fn resolve_parent(&self, path: impl AsRef<Path>) -> Result<(InodeId, Name)> {
        let path = to_bytes(path.as_ref());
        let mut components = split_path(path)?;
        components.retain(|component| !component.is_empty());
        let name = Name::new(components.pop().ok_or(Errno::EINVAL)?)?;
        components.push(Bytes::new());
        let (parent, _) = self.walk_components(components, FinalSymlink::Follow).await?;
        if path.ends_with(b"/") {
            match self.lookup(parent.id, name.clone()).await {
                Ok(child) if child.kind != FileKind::Directory => return Err(Errno::ENOTDIR.into()),
                Ok(_) | Err(Error::Errno(Errno::ENOENT)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok((parent.id, name))
    }

    pub async fn stat_path(
        &self,
        path: impl AsRef<Path>,
        symlink: FinalSymlink,
    ) -> Result<Attributes> {
        let components = split_path(to_bytes(path.as_ref()))?;
        self.fetch_attributes(|| self.walk_components(components.clone(), symlink)).await
    }

    pub async fn create_file(
        &self,
        path: impl AsRef<Path>,
        mode: u16,
    ) -> Result<Mutation<Attributes>> {
        let (parent, name) = self.resolve_parent(path.as_ref()).await?;
        if to_bytes(path.as_ref()).ends_with(b"/") {
            return Err(Errno::EISDIR.into());
        }
        self.create(parent, name, mode).await
    }

    /// See [`mkdir`](Self::mkdir) for `shard`.
    pub async fn create_directory(
        &self,
        path: impl AsRef<Path>,
        mode: u16,
        shard: Option<ShardId>,
    ) -> Result<Mutation<Attributes>> {
        match self.resolve_parent(path.as_ref()).await {
            Ok((parent, name)) => self.mkdir(parent, name, mode, shard).await,
            Err(Error::Errno(Errno::EINVAL)) => {
                self.resolve_path(path.as_ref(), FinalSymlink::Follow).await?;
                Err(Errno::EEXIST.into())
            }
            Err(error) => Err(error),
        }
    }

    /// Creates each missing directory of `path`, like `mkdir -p`, and returns the last one.
    pub async fn create_directories(
        &self,
        path: impl AsRef<Path>,
        mode: u16,
        shard: Option<ShardId>,
    ) -> Result<InodeId> {
        let ancestors = path.as_ref().ancestors().filter(|path| path.file_name().is_some());
        for ancestor in Vec::from_iter(ancestors).into_iter().rev() {
            // The lookup keeps an existing ancestor from costing a log entry and a flush.
            match self.resolve_path(ancestor, FinalSymlink::NoFollow).await {
                Err(Error::Errno(Errno::ENOENT)) => {}
                Err(error) => return Err(error),
                Ok(_) => continue,
            }
            match self.create_directory(ancestor, mode, shard).await {
                Ok(_) | Err(Error::Errno(Errno::EEXIST)) => {}
                Err(error) => return Err(error),
            }
        }
        match self.resolve_path(path.as_ref(), FinalSymlink::Follow).await? {
            Child { id, kind: FileKind::Directory } => Ok(id),
            _ => Err(Errno::EEXIST.into()),
        }
    }

    pub async fn create_symlink(
        &self,
        target: impl Into<Bytes>,
        path: impl AsRef<Path>,
    ) -> Result<Mutation<Attributes>> {
        let (parent, name) = self.resolve_parent(path).await?;
        self.symlink(parent, name, target).await
    }

    pub async fn read_symlink(&self, path: impl AsRef<Path>) -> Result<Bytes> {
        self.readlink(self.resolve_path(path, FinalSymlink::NoFollow).await?.id).await
    }

    pub async fn create_hard_link(
        &self,
        path: impl AsRef<Path>,
        new_path: impl AsRef<Path>,
    ) -> Result<Mutation<ChangedInode>> {
        let (source, destination) =
            join(self.resolve_path(path, FinalSymlink::NoFollow), self.resolve_parent(new_path))
                .await;
        let (inode, (parent, name)) = (source?.id, destination?);
        self.link(parent, name, inode).await
    }

    pub async fn remove_file(&self, path: impl AsRef<Path>) -> Result<Mutation<InodeId>> {
        let (parent, name) = self.resolve_parent(path).await?;
        self.unlink(parent, name).await
    }

    pub async fn remove_directory(&self, path: impl AsRef<Path>) -> Result<Mutation<InodeId>> {
        let (parent, name) = self.resolve_parent(path).await?;
        self.rmdir(parent, name).await
    }

    /// Removes `path` and everything below it, like `rm -r`. It follows no symlink below `path`.
    pub async fn remove_tree(&self, path: impl AsRef<Path>) -> Result<()> {
        let (parent, name) = self.resolve_parent(path).await?;
        let child = self.lookup(parent, name.clone()).await?;
        if child.kind != FileKind::Directory {
            return self.unlink(parent, name).await.map(drop);
        }
        // A directory is on the stack twice: first with its id to be emptied, then to be removed.
        let mut stack = vec![(parent, name, Some(child.id))];
        while let Some((parent, name, directory)) = stack.pop() {
            let Some(directory) = directory else {
                self.rmdir(parent, name).await?;
                continue;
            };
            stack.push((parent, name, None));
            let mut listing = self.list_directory(directory);
            while let Some(entries) = listing.read_page().await? {
                let removals = entries.into_iter().map(|entry| self.remove_entry(directory, entry));
                for entry in try_join_all(removals).await?.into_iter().flatten() {
                    stack.push((directory, entry.name, Some(entry.child.id)));
                }
            }
        }
        Ok(())
    }

    /// See [`rename`](Self::rename).
    pub async fn rename_path(
        &self,
        path: impl AsRef<Path>,
        new_path: impl AsRef<Path>,
        no_replace: bool,
    ) -> Result<Mutation<InodeId>> {
        let (source, destination) =
            join(self.resolve_parent(path), self.resolve_parent(new_path.as_ref())).await;
        let ((parent, name), (new_parent, new_name)) = (source?, destination?);
        if to_bytes(new_path.as_ref()).ends_with(b"/")
            && self.lookup(parent, name.clone()).await?.kind != FileKind::Directory
        {
            return Err(Errno::ENOTDIR.into());
        }
        self.rename(parent, name, new_parent, new_name, no_replace).await
    }

    /// Returns `entry` if it is a directory that is not empty.
    async fn remove_entry(
        &self,
        parent: InodeId,
        entry: DirectoryEntry,
    ) -> Result<Option<DirectoryEntry>> {
        if entry.child.kind != FileKind::Directory {
            return self.unlink(parent, entry.name).await.map(|_| None);
        }
        match self.rmdir(parent, entry.name.clone()).await {
            Err(Error::Errno(Errno::ENOTEMPTY)) => Ok(Some(entry)),
            result => result.map(|_| None),
        }
    }

    /// Runs on the I/O thread, which saves two wakeups for each component.
    async fn walk_components(
        &self,
        components: Vec<Bytes>,
        final_symlink: FinalSymlink,
    ) -> Result<(Child, Option<Attributes>)> {
        let client = self.clone();
        spawn_inline(async move { client.lookup_components(components, final_symlink).await }).await
    }

    async fn lookup_components(
        &self,
        mut components: Vec<Bytes>,
        final_symlink: FinalSymlink,
    ) -> Result<(Child, Option<Attributes>)> {
        components.reverse();
        let (mut current, mut attributes) = (ROOT, None);
        let mut symlink_count = 0;
        while let Some(component) = components.pop() {
            if current.kind != FileKind::Directory {
                return Err(Errno::ENOTDIR.into());
            }
            let directory = current;
            match &component[..] {
                b"" | b"." => {}
                b".." => current.id = self.lookup_parent(directory.id).await?,
                _ => {
                    (current, attributes) =
                        self.lookup_component(directory.id, Name::new(component)?).await?
                }
            }
            let is_followed = !components.is_empty() || final_symlink == FinalSymlink::Follow;
            if current.kind == FileKind::Symlink && is_followed {
                symlink_count += 1;
                if symlink_count > MAX_SYMLINK_COUNT {
                    return Err(Errno::ELOOP.into());
                }
                let target = self.readlink(current.id).await?;
                components.extend(split_path(&target)?.into_iter().rev());
                (current, attributes) =
                    (if target.starts_with(b"/") { ROOT } else { directory }, None);
            }
        }
        Ok((current, attributes))
    }

    async fn lookup_component(
        &self,
        parent: InodeId,
        name: Name,
    ) -> Result<(Child, Option<Attributes>)> {
        if self.durability() == Durability::Async {
            let key = DirectoryKey { caller: self.caller().clone(), parent, name: name.clone() };
            let build_command = |sender| Command::FindProvisionalDirectory(key, sender);
            if let Some(id) = self.call_io_thread(build_command).await? {
                return Ok((Child { id, kind: FileKind::Directory }, None));
            }
        }
        self.lookup_entry(parent, name).await
    }
}

fn to_bytes(path: &Path) -> &[u8] {
    path.as_os_str().as_bytes()
}

/// Keeps empty components, so that a trailing slash demands a directory.
fn split_path(path: &[u8]) -> Result<Vec<Bytes>, Errno> {
    if path.is_empty() {
        return Err(Errno::ENOENT);
    }
    let path = Bytes::copy_from_slice(path);
    Ok(path.split(|&byte| byte == b'/').map(|component| path.slice_ref(component)).collect())
}
