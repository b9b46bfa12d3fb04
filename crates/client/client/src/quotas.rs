//! Quotas and projects. `docs/spec/quotas.md` specifies them.

use flushline_protocol::{
    Child, Durability, Errno, FileKind, InodeId, MAX_QUOTAS_PER_CALL, Operation, PROJECT_XATTR,
    QuotaAmount, QuotaId, QuotaLimits, QuotaStatus, ShardId, Success, XattrMode,
};
use futures_util::future::try_join_all;

use crate::operations::execute_typed;
use crate::{Client, Error, Result};

/// A change of a tree's project works on this many directories at once, and on this many entries of each.
const MAX_CONCURRENT_DIRECTORIES: usize = 16;
const MAX_CONCURRENT_ENTRIES: usize = 64;

impl Client {
    /// Stores the limits of `quota`. They hold once [`Self::get_quota`] shows `is_enforced`.
    ///
    /// # Errors
    /// `EPERM` unless the caller is root. `ENOSPC` if the cluster has too many quotas.
    pub async fn set_quota(&self, quota: QuotaId, limits: QuotaLimits) -> Result<()> {
        self.execute(Operation::SetQuota { quota, limits: Some(limits) }).await.map(drop)
    }

    /// Starts the removal of `quota`, which ends once [`Self::get_quota`] returns `None`.
    ///
    /// # Errors
    /// `EPERM` unless the caller is root. `ENOENT` if it does not exist.
    pub async fn remove_quota(&self, quota: QuotaId) -> Result<()> {
        self.execute(Operation::SetQuota { quota, limits: None }).await.map(drop)
    }

    pub async fn get_quota(&self, quota: QuotaId) -> Result<Option<QuotaStatus>> {
        Ok(self.read_quota_page(quota, 1).await?.pop().filter(|status| status.quota == quota))
    }

    pub async fn list_quotas(&self) -> Result<Vec<QuotaStatus>> {
        let (mut statuses, mut first) = (Vec::new(), QuotaId::User(0));
        loop {
            let mut page = self.read_quota_page(first, MAX_QUOTAS_PER_CALL).await?;
            // It starts the next page.
            let last = if page.len() == MAX_QUOTAS_PER_CALL { page.pop() } else { None };
            statuses.append(&mut page);
            let Some(last) = last else { return Ok(statuses) };
            first = last.quota;
        }
    }

    async fn read_quota_page(&self, first: QuotaId, limit: usize) -> Result<Vec<QuotaStatus>> {
        let operation = Operation::ListQuotas { first, limit: limit as u32 };
        Ok(execute_typed!(self, operation, Success::Quotas(statuses) => statuses).value)
    }

    /// Returns the usage of each of `quotas`, which need not have limits, summed over all shards. Returns `None` if the
    /// cluster has no quota, or if a shard is still counting its inodes.
    pub async fn get_quota_usage(&self, quotas: &[QuotaId]) -> Result<Option<Vec<QuotaAmount>>> {
        let mut usages = Vec::new();
        for quotas in quotas.chunks(MAX_QUOTAS_PER_CALL) {
            let read_shard = async |shard| -> Result<_> {
                let operation = Operation::GetQuotaUsage { shard, quotas: quotas.to_vec() };
                Ok(execute_typed!(self, operation, Success::QuotaUsage(usages) => usages).value)
            };
            let mut sums = vec![QuotaAmount::ZERO; quotas.len()];
            for parts in try_join_all((0..self.shard_count()).map(ShardId).map(read_shard)).await? {
                let Some(parts) = parts else { return Ok(None) };
                sums.iter_mut().zip(parts).for_each(|(sum, part)| *sum += part);
            }
            usages.append(&mut sums);
        }
        Ok(Some(usages))
    }

    pub async fn get_project(&self, inode: InodeId) -> Result<Option<InodeId>> {
        match self.getxattr(inode, PROJECT_XATTR).await {
            Err(Error::Errno(Errno::ENODATA)) => Ok(None),
            result => Ok(result?[..].try_into().ok().map(u64::from_le_bytes).map(InodeId)),
        }
    }

    /// Moves `directory` and all below it to `project`, except for the trees of inner projects. A directory is the top
    /// of the project that has its id. Returns how many inodes it changed. After an error, a second call finishes the work.
    pub async fn assign_project(
        &self,
        directory: InodeId,
        project: Option<InodeId>,
    ) -> Result<u64> {
        let (client, mut total_count) = (self.with_durability(Durability::Sync), 0);
        // A rename can move an inode from the unvisited part of the tree to the visited part.
        loop {
            let is_changed = client
                .replace_project(directory, client.get_project(directory).await?, project)
                .await?;
            let (mut changed_count, mut directories) = (u64::from(is_changed), vec![directory]);
            while !directories.is_empty() {
                let batch = directories
                    .split_off(directories.len().saturating_sub(MAX_CONCURRENT_DIRECTORIES));
                let visits =
                    batch.into_iter().map(|directory| client.assign_entries(directory, project));
                for (count, subdirectories) in try_join_all(visits).await? {
                    changed_count += count;
                    directories.extend(subdirectories);
                }
            }
            if changed_count == 0 {
                return Ok(total_count);
            }
            total_count += changed_count;
        }
    }

    /// Returns how many children of `directory` it changed, and those to descend into.
    async fn assign_entries(
        &self,
        directory: InodeId,
        project: Option<InodeId>,
    ) -> Result<(u64, Vec<InodeId>)> {
        let assign_child = async |Child { id, kind }| -> Result<_> {
            let (old, is_directory) = (self.get_project(id).await?, kind == FileKind::Directory);
            if is_directory && old == Some(id) {
                return Ok((false, None));
            }
            Ok((self.replace_project(id, old, project).await?, is_directory.then_some(id)))
        };
        let (mut listing, mut changed_count, mut subdirectories) =
            (self.list_directory(directory), 0, Vec::new());
        while let Some(entries) = ignore_removal(listing.read_page()).await? {
            for entries in entries.chunks(MAX_CONCURRENT_ENTRIES) {
                let calls = entries.iter().map(|entry| ignore_removal(assign_child(entry.child)));
                for (is_changed, subdirectory) in try_join_all(calls).await? {
                    changed_count += u64::from(is_changed);
                    subdirectories.extend(subdirectory);
                }
            }
        }
        Ok((changed_count, subdirectories))
    }

    /// Returns whether `old` and `new` differ.
    async fn replace_project(
        &self,
        inode: InodeId,
        old: Option<InodeId>,
        new: Option<InodeId>,
    ) -> Result<bool> {
        let result = match new {
            _ if old == new => return Ok(false),
            Some(project) => {
                let value = project.0.to_le_bytes().to_vec();
                self.setxattr(inode, PROJECT_XATTR, value, XattrMode::CreateOrReplace).await
            }
            None => self.removexattr(inode, PROJECT_XATTR).await,
        };
        match result {
            // Another link of the same file came first.
            Ok(_) | Err(Error::Errno(Errno::ENODATA)) => Ok(true),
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
