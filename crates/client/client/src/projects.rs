//! Changes the project of a tree that others may be changing. `docs/spec/quotas.md` specifies projects.
//!
//! An entry cannot escape the walk by a rename. Until a directory's whole tree is finished, the suffix of its attribute
//! blocks the renames of its entries. Before that, it has another project than the finished directories. So the unfinished
//! part stays connected to the top, also for the walk that follows an interruption.

use std::sync::Arc;

use flushline_protocol::{
    Child, Durability, Errno, FileKind, InodeId, PROJECT_ASSIGNMENT_SUFFIX, PROJECT_XATTR,
    XattrMode, decode_project_xattr,
};
use futures_util::future::try_join_all;

use crate::{Client, Error, Result};

/// The walk works on this many directories at once, and on this many entries of each.
const MAX_CONCURRENT_DIRECTORIES: usize = 16;
const MAX_CONCURRENT_ENTRIES: usize = 64;

struct Assignment {
    client: Client,
    top: InodeId,
    project: Option<InodeId>,
    /// Whether only the inodes of the project `top` change.
    is_release: bool,
}

/// A directory whose tree is unfinished. Each unfinished subdirectory has a reference.
struct Visit {
    directory: InodeId,
    is_changed: bool,
    parent: Option<Arc<Visit>>,
}

impl Drop for Visit {
    /// After an error in a deep tree, a recursive drop would overflow the stack.
    fn drop(&mut self) {
        while let Some(mut parent) = self.parent.take().and_then(Arc::into_inner) {
            self.parent = parent.parent.take();
        }
    }
}

impl Client {
    pub async fn get_project(&self, inode: InodeId) -> Result<Option<InodeId>> {
        Ok(self.read_project_xattr(inode).await?.map(|(project, _)| project))
    }

    /// Whether `directory` is the top of a project, and [`Self::assign_project`] has finished its tree.
    pub async fn is_project_assigned(&self, directory: InodeId) -> Result<bool> {
        Ok(self.read_project_xattr(directory).await? == Some((directory, false)))
    }

    async fn read_project_xattr(&self, inode: InodeId) -> Result<Option<(InodeId, bool)>> {
        match self.getxattr(inode, PROJECT_XATTR).await {
            Err(Error::Errno(Errno::ENODATA)) => Ok(None),
            result => Ok(decode_project_xattr(&result?)),
        }
    }

    /// Moves `directory` and all below it to `project`, except for the trees of inner projects. A directory is the top
    /// of the project that has its id. Returns how many inodes it changed. After an error, a second call finishes the work.
    pub async fn assign_project(
        &self,
        directory: InodeId,
        project: Option<InodeId>,
    ) -> Result<u64> {
        let client = self.with_durability(Durability::Sync);
        Assignment { client, top: directory, project, is_release: false }.assign_tree().await
    }

    /// Like [`Self::assign_project`], but moves only the inodes of the project whose top is `directory`, and to the
    /// project of its parent.
    pub async fn release_project(&self, directory: InodeId) -> Result<u64> {
        let outer = self.get_project(self.lookup_parent(directory).await?).await?;
        let (client, project) =
            (self.with_durability(Durability::Sync), outer.filter(|_| directory != InodeId::ROOT));
        Assignment { client, top: directory, project, is_release: true }.assign_tree().await
    }
}

impl Assignment {
    async fn assign_tree(&self) -> Result<u64> {
        let mut total_count = 0;
        loop {
            let (mut changed_count, mut pending) = self.visit_directory(self.top, None).await?;
            while !pending.is_empty() {
                let batch =
                    pending.split_off(pending.len().saturating_sub(MAX_CONCURRENT_DIRECTORIES));
                let visits =
                    batch.into_iter().map(|(id, parent)| self.visit_directory(id, Some(parent)));
                for (count, subdirectories) in try_join_all(visits).await? {
                    changed_count += count;
                    pending.extend(subdirectories);
                }
            }
            // Nothing blocks a rename in a directory without a project, or in one that already had this one.
            if changed_count == 0 {
                return Ok(total_count);
            }
            total_count += changed_count;
        }
    }

    fn needs_change(&self, old: Option<InodeId>) -> bool {
        old != self.project && (!self.is_release || old == Some(self.top))
    }

    /// Returns how many inodes it changed, and the subdirectories, each with this directory.
    async fn visit_directory(
        &self,
        directory: InodeId,
        parent: Option<Arc<Visit>>,
    ) -> Result<(u64, Vec<(InodeId, Arc<Visit>)>)> {
        let (is_changed, (changed_count, subdirectories)) =
            ignore_removal(self.assign_directory(directory)).await?;
        let visit = Arc::new(Visit { directory, is_changed, parent });
        let subdirectories = subdirectories.into_iter().map(|id| (id, visit.clone())).collect();
        let mut ancestor = Some(visit);
        while let Some(mut finished) = ancestor.and_then(Arc::into_inner) {
            if finished.is_changed {
                ignore_removal(self.finish_directory(finished.directory)).await?;
            }
            ancestor = finished.parent.take();
        }
        Ok((changed_count + u64::from(is_changed), subdirectories))
    }

    /// Another walk may have made `directory` part of an inner project meanwhile.
    async fn finish_directory(&self, directory: InodeId) -> Result<()> {
        match self.client.get_project(directory).await? == self.project {
            true => self.write_project(directory, &[]).await,
            false => Ok(()),
        }
    }

    /// Returns whether it changed `directory`, and the result of [`Self::assign_entries`].
    async fn assign_directory(&self, directory: InodeId) -> Result<(bool, (u64, Vec<InodeId>))> {
        let xattr = self.client.read_project_xattr(directory).await?;
        let old = xattr.map(|(project, _)| project);
        if directory != self.top && old == Some(directory) {
            return Ok(Default::default());
        }
        let is_unfinished = old == self.project && xattr.is_some_and(|(_, has_suffix)| has_suffix);
        if self.needs_change(old) {
            self.write_project(directory, PROJECT_ASSIGNMENT_SUFFIX).await?;
        }
        Ok((self.needs_change(old) || is_unfinished, self.assign_entries(directory).await?))
    }

    /// Assigns the entries other than directories. Returns how many it changed, and those directories.
    async fn assign_entries(&self, directory: InodeId) -> Result<(u64, Vec<InodeId>)> {
        let assign_file = async |id| -> Result<_> {
            let needs_change = self.needs_change(self.client.get_project(id).await?);
            if needs_change {
                self.write_project(id, &[]).await?;
            }
            Ok(u64::from(needs_change))
        };
        let (mut listing, mut changed_count, mut subdirectories) =
            (self.client.list_directory(directory), 0, Vec::new());
        while let Some(entries) = ignore_removal(listing.read_page()).await? {
            let children = entries.iter().map(|entry| entry.child);
            let (directories, files): (Vec<Child>, _) =
                children.partition(|child| child.kind == FileKind::Directory);
            subdirectories.extend(directories.iter().map(|child| child.id));
            for files in files.chunks(MAX_CONCURRENT_ENTRIES) {
                let calls = files.iter().map(|child| ignore_removal(assign_file(child.id)));
                changed_count += try_join_all(calls).await?.into_iter().sum::<u64>();
            }
        }
        Ok((changed_count, subdirectories))
    }

    async fn write_project(&self, inode: InodeId, suffix: &[u8]) -> Result<()> {
        let result = match self.project {
            Some(project) => {
                let value = [&project.0.to_le_bytes(), suffix].concat();
                self.client.setxattr(inode, PROJECT_XATTR, value, XattrMode::CreateOrReplace).await
            }
            None => self.client.removexattr(inode, PROJECT_XATTR).await,
        };
        match result {
            // Another link of the same file came first.
            Ok(_) | Err(Error::Errno(Errno::ENODATA)) => Ok(()),
            Err(error) => Err(error),
        }
    }
}

async fn ignore_removal<T: Default>(call: impl Future<Output = Result<T>>) -> Result<T> {
    match call.await {
        Err(Error::Errno(Errno::ENOENT)) => Ok(T::default()),
        result => result,
    }
}
