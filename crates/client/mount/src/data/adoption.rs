//! Saves the sizes of a copy of the data directory, which is older or newer than the backup that it goes with.

use std::sync::Arc;

use flushline_client::{Client, Errno, Error, InodeId, Operation, SizeReport};
use futures_util::{StreamExt, TryStreamExt, stream};

use super::blocking::run_blocking;
use super::directory::list_objects;
use super::file::WriteLog;
use super::{DataDirectory, DataError};
use crate::state::ignore_missing;

const MAX_CONCURRENT_FILES: usize = 64;

impl DataDirectory {
    /// Gives each file the size of its object, and returns how many had another. No mount may change them meanwhile.
    pub async fn save_sizes(self: &Arc<Self>, client: &Client) -> Result<u64, DataError> {
        let (directory, mut changed_count) = (Arc::clone(self), 0);
        for bucket in run_blocking(move || directory.list_buckets()).await? {
            let inodes = stream::iter(run_blocking(move || list_objects(&bucket)).await?);
            let results = inodes.map(|inode| self.save_size(client, inode));
            let results: Vec<_> =
                results.buffer_unordered(MAX_CONCURRENT_FILES).try_collect().await?;
            changed_count += results.into_iter().map(u64::from).sum::<u64>();
        }
        Ok(changed_count)
    }

    async fn save_size(
        self: &Arc<Self>,
        client: &Client,
        inode: InodeId,
    ) -> Result<bool, DataError> {
        let directory = Arc::clone(self);
        let status = run_blocking(move || directory.measure_object(inode)).await?;
        let Some((status, saved)) = status.zip(ignore_missing(client.getattr(inode).await)?) else {
            return Ok(false);
        };
        // A mount extends the object of a hole instead.
        let is_short_hole = status.length < saved.size && saved.block_count() == 0;
        if !status.differs_from(&saved) || is_short_hole && !status.has_unsaved_blocks(&saved) {
            return Ok(false);
        }
        if status.length < saved.size {
            client.execute(Operation::Ftruncate { inode, size: status.length }).await?;
        }
        let block_count = WriteLog::default().count_blocks(&status);
        let mut report = SizeReport {
            truncation_count: 0,
            size: status.length,
            block_count,
            mtime: status.mtime,
        };
        loop {
            match client.report_size(inode, report).await {
                Ok(result) if result.is_applied => return Ok(true),
                Ok(result) => report.truncation_count = result.truncation_count,
                Err(Error::Errno(Errno::EDQUOT)) => {
                    tracing::warn!(%inode, size = status.length, "a quota refuses the size of the object");
                    return Ok(false);
                }
                Err(error) => return Err(error.into()),
            }
        }
    }
}
