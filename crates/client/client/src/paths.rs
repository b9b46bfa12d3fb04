//! Operations by path. `docs/spec/semantics.md` specifies the resolution, which takes one round trip once
//! the client has seen the directories. Every path starts at the root of the namespace.

use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use bytes::Bytes;
use flushline_client_core::MissingComponent;
use flushline_protocol::{
    Attributes, Child, DirectoryEntry, Errno, FileKind, InodeId, Name, PathCall, ShardId,
};
use futures_util::FutureExt;
use futures_util::future::{OptionFuture, join, join3};

use crate::scope::{ScopeTimeout, to_preparation_error};
use crate::tree_removal::TreeRemoval;
use crate::{ChangedInode, Client, Error, Layout, Mutation, Result};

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
        self.resolve_bytes(to_bytes(path.as_ref()), symlink).await
    }

    /// Returns the directory that holds the last component of `path`, and that component. It need
    /// not exist. The root, `.` and `..` give `EINVAL`.
    pub async fn resolve_parent(&self, path: impl AsRef<Path>) -> Result<(InodeId, Name)> {
        let path = to_bytes(path.as_ref());
        let (directory, name) = split_last_component(path)?;
        let client = self.with_call_scope();
        let entry = OptionFuture::from(path.ends_with(b"/").then(|| client.resolve_entry(path)));
        let (parent, entry) =
            join(client.resolve_bytes(directory, FinalSymlink::Follow), entry).await;
        let parent = parent?.id;
        match entry.transpose() {
            Ok(Some(child)) if child.kind != FileKind::Directory => Err(Errno::ENOTDIR.into()),
            Ok(_) | Err(Error::Errno(Errno::ENOENT)) => Ok((parent, name)),
            Err(error) => Err(error),
        }
    }

    /// Like [`resolve_parent`](Self::resolve_parent), for a new entry that is no directory. As on Linux,
    /// a trailing slash gives `EEXIST` if the name exists, and otherwise `ENOENT`.
    pub async fn resolve_file_parent(&self, path: impl AsRef<Path>) -> Result<(InodeId, Name)> {
        let path = path.as_ref();
        if to_bytes(path).ends_with(b"/") {
            self.resolve_entry(to_bytes(path)).await?;
            return Err(Errno::EEXIST.into());
        }
        self.resolve_parent(path).await
    }

    /// Resolves `path`, and passes its inode to `call`, with a client that has the deadline of the whole
    /// call. After `ENOENT` it repeats both if a rename has given the path another inode.
    pub async fn call_on_path<T, F: Future<Output = Result<T>>>(
        &self,
        path: impl AsRef<Path>,
        symlink: FinalSymlink,
        call: impl Fn(Self, InodeId) -> F,
    ) -> Result<T> {
        let (client, mut missing_inode) = (self.with_call_scope(), None);
        loop {
            let inode = client.resolve_path(path.as_ref(), symlink).await?.id;
            if missing_inode == Some(inode) {
                return Err(Errno::ENOENT.into());
            }
            match call(client.clone(), inode).await {
                Err(Error::Errno(Errno::ENOENT)) => missing_inode = Some(inode),
                result => return result,
            }
        }
    }

    /// Like [`call_on_path`](Self::call_on_path), for an entry that a listing of `directory` returned.
    pub async fn call_on_entry<T, F: Future<Output = Result<T>>>(
        &self,
        directory: InodeId,
        entry: &DirectoryEntry,
        call: impl Fn(Child) -> F,
    ) -> Result<T> {
        let mut child = entry.child;
        loop {
            match call(child).await {
                Err(Error::Errno(Errno::ENOENT)) => {}
                result => return result,
            }
            let current = self.lookup(directory, entry.name.clone()).await?;
            if std::mem::replace(&mut child, current).id == current.id {
                return Err(Errno::ENOENT.into());
            }
        }
    }

    pub async fn stat_path(
        &self,
        path: impl AsRef<Path>,
        symlink: FinalSymlink,
    ) -> Result<Attributes> {
        let call = self.build_path_call(to_bytes(path.as_ref()), symlink);
        let target = self.resolve_call(PathCall { needs_attributes: true, ..call }).await?.result?;
        Ok(target.attributes.expect("the call needs attributes"))
    }

    pub async fn create_file(
        &self,
        path: impl AsRef<Path>,
        mode: u16,
    ) -> Result<Mutation<Attributes>> {
        self.create_file_with_xattrs(path, mode, Default::default()).await
    }

    /// Like [`create_with_xattrs`](Self::create_with_xattrs), by path.
    pub async fn create_file_with_xattrs(
        &self,
        path: impl AsRef<Path>,
        mode: u16,
        xattrs: std::collections::BTreeMap<Bytes, Bytes>,
    ) -> Result<Mutation<Attributes>> {
        let path = path.as_ref().to_owned();
        self.run_mutation(|client| async move {
            let (parent, name) = client.resolve_parent(&path).await?;
            if to_bytes(&path).ends_with(b"/") {
                return Err(Errno::EISDIR.into());
            }
            client.create_with_xattrs(parent, name, mode, xattrs).await
        })
        .await
    }

    /// See [`mkdir`](Self::mkdir) for `shard`.
    pub async fn create_directory(
        &self,
        path: impl AsRef<Path>,
        mode: u16,
        shard: Option<ShardId>,
    ) -> Result<Mutation<Attributes>> {
        let mkdir = move |client: Self, parent, name| async move {
            client.mkdir(parent, name, mode, shard).await
        };
        self.create_directory_with(path, mkdir).await
    }

    /// Like [`create_directory`](Self::create_directory), for a directory that may be striped.
    pub async fn create_directory_with_layout(
        &self,
        path: impl AsRef<Path>,
        mode: u16,
        layout: Layout,
    ) -> Result<Mutation<Attributes>> {
        let mkdir = move |client: Self, parent, name| async move {
            client.mkdir_with_layout(parent, name, mode, layout).await
        };
        self.create_directory_with(path, mkdir).await
    }

    async fn create_directory_with<F: Future<Output = Result<Mutation<Attributes>>> + Send>(
        &self,
        path: impl AsRef<Path>,
        mkdir: impl FnOnce(Self, InodeId, Name) -> F + Send + 'static,
    ) -> Result<Mutation<Attributes>> {
        let path = path.as_ref().to_owned();
        self.run_mutation(|client| async move {
            match client.resolve_parent(&path).await {
                Ok((parent, name)) => mkdir(client, parent, name).await,
                Err(Error::Errno(Errno::EINVAL)) => {
                    client.resolve_path(&path, FinalSymlink::Follow).await?;
                    Err(Errno::EEXIST.into())
                }
                Err(error) => Err(error),
            }
        })
        .await
    }

    /// Creates each missing directory of `path` with `mode`, and returns the last one.
    pub async fn create_directories(
        &self,
        path: impl AsRef<Path>,
        mode: u16,
        shard: Option<ShardId>,
    ) -> Result<InodeId> {
        let path = path.as_ref().to_owned();
        self.run_mutation(|client| async move {
            let mut call = client.build_path_call(to_bytes(&path), FinalSymlink::Follow);
            loop {
                let resolution = client.resolve_call(call.clone()).await?;
                let Some(missing) = resolution.missing_component else {
                    return match resolution.result?.child {
                        Child { id, kind: FileKind::Directory } => Ok(id),
                        _ => Err(Errno::EEXIST.into()),
                    };
                };
                (call.start, call.path) = client.create_components(missing, mode, shard).await?;
            }
        })
        .await
    }

    pub async fn create_symlink(
        &self,
        target: impl Into<Bytes>,
        path: impl AsRef<Path>,
    ) -> Result<Mutation<Attributes>> {
        let (target, path) = (target.into(), path.as_ref().to_owned());
        self.run_mutation(|client| async move {
            let (parent, name) = client.resolve_file_parent(&path).await?;
            client.symlink(parent, name, target).await
        })
        .await
    }

    pub async fn read_symlink(&self, path: impl AsRef<Path>) -> Result<Bytes> {
        self.call_on_path(path, FinalSymlink::NoFollow, |client, inode| async move {
            client.readlink(inode).await
        })
        .await
    }

    pub async fn create_hard_link(
        &self,
        path: impl AsRef<Path>,
        new_path: impl AsRef<Path>,
    ) -> Result<Mutation<ChangedInode>> {
        let (path, new_path) = (path.as_ref().to_owned(), new_path.as_ref().to_owned());
        self.run_mutation(|client| async move {
            let destination = client.resolve_file_parent(&new_path).shared();
            let link = client.call_on_path(&path, FinalSymlink::NoFollow, |client, inode| {
                let destination = destination.clone();
                async move {
                    let (parent, name) = destination.await?;
                    client.link(parent, name, inode).await
                }
            });
            join(link, destination.clone()).await.0
        })
        .await
    }

    pub async fn remove_file(&self, path: impl AsRef<Path>) -> Result<Mutation<InodeId>> {
        let path = path.as_ref().to_owned();
        self.run_mutation(|client| async move {
            let (parent, name) = client.resolve_parent(&path).await?;
            client.unlink(parent, name).await
        })
        .await
    }

    pub async fn remove_directory(&self, path: impl AsRef<Path>) -> Result<Mutation<InodeId>> {
        let path = path.as_ref().to_owned();
        self.run_mutation(|client| async move {
            let (parent, name) = client.resolve_parent(&path).await?;
            client.rmdir(parent, name).await
        })
        .await
    }

    /// Removes `path` and everything below it, like `rm -r`. It follows no symlink below `path`, and
    /// leaves a directory alone once it has been moved out of the tree.
    ///
    /// The timeout applies to each of its operations, because their number has no limit.
    pub async fn remove_tree(&self, path: impl AsRef<Path>) -> Result<()> {
        let (client, path) =
            (self.enter_scope(ScopeTimeout::PerOperation), path.as_ref().to_owned());
        client.run_mutation(|client| async move { client.remove_tree_in_scope(&path).await }).await
    }

    async fn remove_tree_in_scope(&self, path: &Path) -> Result<()> {
        let (parent, name) = self.resolve_parent(path).await?;
        let child = self.lookup(parent, name.clone()).await?;
        if child.kind != FileKind::Directory {
            return self.unlink(parent, name).await.map(drop);
        }
        TreeRemoval::new(self, parent, DirectoryEntry { name, child }).remove_all().await
    }

    /// See [`rename`](Self::rename).
    pub async fn rename_path(
        &self,
        path: impl AsRef<Path>,
        new_path: impl AsRef<Path>,
        no_replace: bool,
    ) -> Result<Mutation<InodeId>> {
        let (path, new_path) = (path.as_ref().to_owned(), new_path.as_ref().to_owned());
        self.run_mutation(|client| async move {
            let needs_directory = to_bytes(&new_path).ends_with(b"/");
            let moved =
                OptionFuture::from(needs_directory.then(|| client.resolve_entry(to_bytes(&path))));
            let (source, destination, moved) =
                join3(client.resolve_parent(&path), client.resolve_parent(&new_path), moved).await;
            let ((parent, name), (new_parent, new_name)) = (source?, destination?);
            if moved.transpose()?.is_some_and(|child| child.kind != FileKind::Directory) {
                return Err(Errno::ENOTDIR.into());
            }
            client.rename(parent, name, new_parent, new_name, no_replace).await
        })
        .await
    }

    /// Creates `missing` and the components after it, up to a `..` or one that another client has
    /// created meanwhile. Returns the last directory and the rest of the path.
    async fn create_components(
        &self,
        missing: MissingComponent,
        mode: u16,
        shard: Option<ShardId>,
    ) -> Result<(InodeId, Bytes)> {
        let MissingComponent { mut directory, path_suffix } = missing;
        let mut offset = 0;
        for component in path_suffix.split(|&byte| byte == b'/') {
            match component {
                b"" | b"." => {}
                b".." => return Ok((directory, path_suffix.slice(offset..))),
                name => match self.mkdir(directory, Name::new(name)?, mode, shard).await {
                    Err(Error::Errno(Errno::EEXIST)) => {
                        return Ok((directory, path_suffix.slice(offset..)));
                    }
                    result => directory = result?.value.id,
                },
            }
            offset += component.len() + 1;
        }
        Ok((directory, Bytes::from_static(b".")))
    }

    /// Resolves the last component of `path` itself, whatever slashes follow it.
    async fn resolve_entry(&self, path: &[u8]) -> Result<Child> {
        let trimmed = trim_trailing_slashes(path);
        self.resolve_bytes(if trimmed.is_empty() { path } else { trimmed }, FinalSymlink::NoFollow)
            .await
    }

    async fn resolve_bytes(&self, path: &[u8], symlink: FinalSymlink) -> Result<Child> {
        let resolution = self.resolve_call(self.build_path_call(path, symlink)).await?;
        Ok(resolution.result.map_err(to_preparation_error)?.child)
    }

    fn build_path_call(&self, path: &[u8], symlink: FinalSymlink) -> PathCall {
        PathCall {
            caller: self.get_stated_caller(),
            start: InodeId::ROOT,
            path: Bytes::copy_from_slice(path),
            follows_final_symlink: symlink == FinalSymlink::Follow,
            needs_attributes: false,
        }
    }
}

fn to_bytes(path: &Path) -> &[u8] {
    path.as_os_str().as_bytes()
}

fn trim_trailing_slashes(path: &[u8]) -> &[u8] {
    &path[..path.iter().rposition(|&byte| byte != b'/').map_or(0, |index| index + 1)]
}

/// Returns the path of the directory, with a trailing slash, and the name in it.
fn split_last_component(path: &[u8]) -> Result<(&[u8], Name), Errno> {
    if path.is_empty() {
        return Err(Errno::ENOENT);
    }
    let path = trim_trailing_slashes(path);
    match path.iter().rposition(|&byte| byte == b'/') {
        Some(index) => Ok((&path[..=index], Name::new(&path[index + 1..])?)),
        None => Ok((b"/", Name::new(path)?)),
    }
}
