//! The consumer of the changelog that deletes the objects of freed files.

use std::fs::{File, TryLockError};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use flushline_client::{
    ChangeKind, ChangelogReader, Client, Credentials, Errno, Error, FileKind, InodeId,
};
use futures_util::{StreamExt, TryStreamExt, stream};

use super::directory::list_objects;
use super::reports::run_blocking;
use super::{DataDirectory, DataError};
use crate::state::MountState;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const RECORDS_PER_ACKNOWLEDGEMENT: usize = 16_384;
const MAX_CONCURRENT_READS: usize = 256;

#[derive(Clone, Copy, Debug, Default)]
pub struct CollectedObjects {
    pub removed_count: u64,
    /// Whether every object was compared with the namespace.
    pub has_scanned: bool,
}

/// Deleting an object twice does no harm, so a collector may stop at any point, and several may run at once.
pub struct Collector {
    directory: Arc<DataDirectory>,
    client: Client,
    reader: ChangelogReader,
    collected: CollectedObjects,
}

impl Collector {
    pub async fn open(directory: Arc<DataDirectory>, client: &Client) -> Result<Self, DataError> {
        let client = client.with_caller(Credentials::default());
        let reader = client.open_changelog(directory.consumer().clone()).await?;
        Ok(Self { directory, client, reader, collected: CollectedObjects::default() })
    }

    pub fn collected(&self) -> CollectedObjects {
        self.collected
    }

    /// Deletes the objects of all files that were freed before the call. After an error, open a new collector.
    pub async fn catch_up(&mut self) -> Result<(), DataError> {
        let mut has_caught_up = false;
        while !has_caught_up {
            let (mut freed, mut has_gap) = (Vec::new(), false);
            for _ in 0..RECORDS_PER_ACKNOWLEDGEMENT {
                let Some(record) = self.reader.read_record().await? else {
                    has_caught_up = true;
                    break;
                };
                let is_file = |state: &flushline_protocol::InodeState| {
                    state.attributes.kind == FileKind::File
                };
                if record.kind == ChangeKind::Free && record.inode.as_ref().is_none_or(is_file) {
                    freed.push(record.id);
                }
                has_gap |= record.kind == ChangeKind::Gap;
            }
            self.remove_objects(freed).await?;
            if has_gap {
                self.scan_objects().await?;
            }
            self.reader.acknowledge().await?;
        }
        Ok(())
    }

    /// Deletes each object whose inode does not exist. An object is created after its inode, and ids never return.
    pub async fn scan_objects(&mut self) -> Result<(), DataError> {
        let directory = Arc::clone(&self.directory);
        for bucket in run_blocking(move || directory.list_buckets()).await? {
            let client = &self.client;
            let find_missing = |inode| async move {
                match client.get_permissions(inode).await {
                    Err(Error::Errno(Errno::ENOENT)) => Ok(Some(inode)),
                    result => result.map(|_| None),
                }
            };
            let inodes = stream::iter(run_blocking(move || list_objects(&bucket)).await?);
            let results = inodes.map(find_missing).buffer_unordered(MAX_CONCURRENT_READS);
            let missing: Vec<_> = results.try_collect().await?;
            self.remove_objects(missing.into_iter().flatten().collect()).await?;
        }
        self.collected.has_scanned = true;
        Ok(())
    }

    /// The removals are durable before the acknowledgement that follows, or a power loss would leak objects.
    async fn remove_objects(&mut self, inodes: Vec<InodeId>) -> io::Result<()> {
        if inodes.is_empty() {
            return Ok(());
        }
        let directory = Arc::clone(&self.directory);
        self.collected.removed_count +=
            run_blocking(move || directory.remove_objects(&inodes)).await?;
        Ok(())
    }
}

impl MountState {
    /// Runs the collector whenever no other mount of the data directory does.
    pub async fn collect_freed_objects(self, directory: Arc<DataDirectory>) {
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            if let Err(error) = self.collect_while_locked(&directory).await {
                tracing::warn!(%error, "cannot delete the data of freed files");
            }
        }
    }

    async fn collect_while_locked(&self, directory: &Arc<DataDirectory>) -> Result<(), DataError> {
        let lock_directory = Arc::clone(directory);
        let Some(_lock) = run_blocking(move || try_lock(&lock_directory)).await? else {
            return Ok(());
        };
        // An eviction or an overload of this session then affects no call of a user, and the reverse.
        let client = self.get_root_client().open_session();
        let mut collector = Collector::open(Arc::clone(directory), &client).await?;
        loop {
            collector.catch_up().await?;
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

fn try_lock(directory: &DataDirectory) -> io::Result<Option<File>> {
    let file = directory.open_lock_file()?;
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => Ok(None),
        // Without locks, every mount collects.
        Ok(()) | Err(TryLockError::Error(_)) => Ok(Some(file)),
    }
}
