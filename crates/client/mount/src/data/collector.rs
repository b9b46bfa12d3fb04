//! The consumer of the changelog that deletes the objects of freed files.
//!
//! Invariant: only a `free` record or an operator's scan deletes an object. A shard that has lost saved entries
//! lacks inodes too, and a backup or the current disks still need their objects.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use flushline_client::{
    Client, Credentials, Errno, Error, Failure, FileKind, InodeId, Operation, ShardId,
};
use flushline_protocol::{Change, ChangelogPosition, MAX_CHANGELOG_PAGE_BYTES, OperationKind};
use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::task::JoinHandle;

use super::blocking::run_blocking;
use super::collector_heartbeat::Heartbeat;
use super::directory::list_objects;
use super::{DataDirectory, DataError};
use crate::state::MountState;

/// It exists from a gap in the changelog until the next scan.
const GAP_FILE: &str = "changelog-gap";
pub const GAP_WARNING: &str = "the changelog had a gap, so the data directory may keep the contents of removed \
    files; `flushline data collect --scan` deletes those of all files that the cluster lacks";
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const ENTRIES_PER_ACKNOWLEDGEMENT: usize = 16_384;
const MAX_CONCURRENT_READS: usize = 256;

/// Deleting an object twice does no harm, so a collector may stop at any point, and several may run at once.
#[derive(Clone)]
pub struct Collector {
    directory: Arc<DataDirectory>,
    client: Client,
}

/// What consecutive pages of one shard's changelog have recorded.
#[derive(Default)]
struct Batch {
    freed_files: Vec<InodeId>,
    entry_count: usize,
    has_gap: bool,
}

impl Collector {
    pub fn new(directory: Arc<DataDirectory>, client: &Client) -> Self {
        let client = client.with_caller(Credentials::default());
        Self { directory, client: client.with_durability(flushline_client::Durability::Sync) }
    }

    /// Deletes the objects of all files that were freed before the call, and returns their count. A shard that
    /// fails does not stop the others.
    pub async fn catch_up(&self) -> Result<u64, DataError> {
        let shards = (0..self.client.fetch_shard_count().await?).map(ShardId);
        join_all(shards.map(|shard| self.collect_shard(shard))).await.into_iter().sum()
    }

    /// Only the shard of an inode records that it is freed, so the order between shards does not matter. Each
    /// shard's acknowledgement serves as its cursor.
    async fn collect_shard(&self, shard: ShardId) -> Result<u64, DataError> {
        let (consumer, mut position) = (self.directory.consumer(), ChangelogPosition::default());
        let (mut batch, mut target, mut removed_count) = (Batch::default(), None, 0);
        loop {
            let page = self
                .client
                .read_changelog_page(consumer, shard, position, MAX_CHANGELOG_PAGE_BYTES)
                .await?;
            let invalid_page = Error::UnexpectedReply(OperationKind::ReadChangelog);
            for (_, entry) in page.decode_entries().or(Err(invalid_page))? {
                batch.entry_count += 1;
                batch.freed_files.extend(entry.changes.iter().filter_map(find_freed_file));
            }
            batch.has_gap |= page.has_gap;
            position = ChangelogPosition { lsn: page.through, ..page.after };
            let has_caught_up = position
                >= *target.get_or_insert(ChangelogPosition { lsn: page.frontier, ..position });
            if has_caught_up || batch.entry_count >= ENTRIES_PER_ACKNOWLEDGEMENT {
                removed_count +=
                    self.apply_batch(std::mem::take(&mut batch), shard, position).await?;
            }
            if has_caught_up {
                return Ok(removed_count);
            }
        }
    }

    /// `batch` ends at `position` of `shard`.
    async fn apply_batch(
        &self,
        batch: Batch,
        shard: ShardId,
        position: ChangelogPosition,
    ) -> Result<u64, DataError> {
        let removed_count = self.remove_objects(batch.freed_files).await?;
        if batch.has_gap {
            tracing::warn!(%shard, "{GAP_WARNING}");
            let path = self.get_gap_path();
            // A full data directory must not stop the deletions.
            if let Err(error) = run_blocking(move || File::create(path)?.sync_all()).await {
                tracing::warn!(%error, "cannot create {GAP_FILE} in the data directory");
            }
        }
        if batch.has_gap || batch.entry_count > 0 {
            let (consumer, cursor) = (self.directory.consumer().clone(), Default::default());
            let operation = Operation::AcknowledgeChangelog { shard, consumer, position, cursor };
            self.client.execute(operation).await?;
        }
        Ok(removed_count)
    }

    /// Whether the changelog has had a gap since the last [`Self::scan_objects`].
    pub async fn has_unscanned_gap(&self) -> io::Result<bool> {
        let path = self.get_gap_path();
        run_blocking(move || path.try_exists()).await
    }

    /// Deletes each object whose inode does not exist, and returns their count. An object is created after its
    /// inode, and ids never return.
    pub async fn scan_objects(&self) -> Result<u64, DataError> {
        let (directory, mut removed_count) = (Arc::clone(&self.directory), 0);
        for bucket in run_blocking(move || directory.list_buckets()).await? {
            let find_missing = |inode| async move {
                match self.client.get_permissions(inode).await {
                    // The client fetches the cluster's map before it reports a missing shard.
                    Err(Error::Errno(Errno::ENOENT) | Error::Failed(Failure::NoSuchShard)) => {
                        Ok(Some(inode))
                    }
                    result => result.map(|_| None),
                }
            };
            let inodes = stream::iter(run_blocking(move || list_objects(&bucket)).await?);
            let results = inodes.map(find_missing).buffer_unordered(MAX_CONCURRENT_READS);
            let missing: Vec<_> = results.try_collect().await?;
            removed_count += self.remove_objects(missing.into_iter().flatten().collect()).await?;
        }
        let path = self.get_gap_path();
        match run_blocking(move || fs::remove_file(path)).await {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
            _ => Ok(removed_count),
        }
    }

    /// The removals are durable before the acknowledgement that follows, or a power loss would leak objects.
    async fn remove_objects(&self, inodes: Vec<InodeId>) -> io::Result<u64> {
        if inodes.is_empty() {
            return Ok(0);
        }
        let directory = Arc::clone(&self.directory);
        run_blocking(move || directory.remove_objects(&inodes)).await
    }

    fn get_gap_path(&self) -> PathBuf {
        self.directory.path().join(GAP_FILE)
    }
}

fn find_freed_file(change: &Change) -> Option<InodeId> {
    match change {
        Change::Freed(inode) if inode.kind == FileKind::File => Some(inode.id),
        _ => None,
    }
}

impl MountState {
    /// Runs the collector whenever no other mount of the data directory does. Each shard has its own task, so
    /// that a stopped one delays no deletions of another.
    pub async fn collect_freed_objects(self, directory: Arc<DataDirectory>) {
        // An eviction or an overload of this session affects no call of a user, and the reverse.
        let open_collector =
            || Collector::new(Arc::clone(&directory), &self.get_root_client().open_session());
        let mut collector = open_collector();
        let mut heartbeat = Heartbeat::new(directory.path(), collector.client.session_id());
        let mut tasks = FxHashMap::<ShardId, JoinHandle<Result<u64, DataError>>>::default();
        let mut failed_shards = FxHashSet::default();
        if collector.has_unscanned_gap().await.unwrap_or(false) {
            tracing::warn!("{GAP_WARNING}");
        }
        while !self.is_fenced() {
            tokio::time::sleep(POLL_INTERVAL).await;
            for (shard, task) in Vec::from_iter(tasks.extract_if(|_, task| task.is_finished())) {
                match task.await.expect("the collector does not panic") {
                    Ok(_) => _ = failed_shards.remove(&shard),
                    Err(error) => {
                        tracing::warn!(%shard, %error, "cannot delete the data of freed files");
                        failed_shards.insert(shard);
                        collector = open_collector();
                    }
                }
            }
            // Another mount may reach the shards that this one does not.
            if !heartbeat.poll_role(failed_shards.is_empty()).await {
                failed_shards.clear();
                continue;
            }
            for shard in (0..collector.client.shard_count()).map(ShardId) {
                let collector = collector.clone();
                let collect = async move { collector.collect_shard(shard).await };
                tasks.entry(shard).or_insert_with(|| tokio::spawn(collect));
            }
        }
    }
}
