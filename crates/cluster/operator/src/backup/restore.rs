//! The two passes of a restore over a backup. Each reports the number of bytes that it has read.

use std::fs::File;
use std::io::{self, Read};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use flushline_agent::Deployment;
use flushline_backup::{ShardSummary, compute_first_inode_number, verify_shard_file};
use flushline_protocol::InodeId;
use rayon::prelude::*;

use super::directory::reject_path;
use super::{Backup, BackupError};

impl Backup {
    /// Finds any damage before a restore has created anything. Returns the first inode number of
    /// the restored root shard, which is also above those of every shard that the original added later.
    pub fn verify_files(&self, report_progress: impl Fn(u64) + Sync) -> Result<u64, BackupError> {
        let first_number = AtomicU64::new(0);
        self.read_files(report_progress, |summary, file| {
            let path = self.get_shard_path(summary.shard);
            if summary.shard != InodeId::ROOT.shard() {
                return verify_shard_file(file, summary).map_err(|error| reject_path(&path, error));
            }
            let number = compute_first_inode_number(file, summary);
            first_number
                .store(number.map_err(|error| reject_path(&path, error))?, Ordering::Relaxed);
            Ok(())
        })?;
        Ok(first_number.into_inner())
    }

    /// Writes the disks of the newly created `deployment`, and starts its servers.
    pub fn restore_cluster(
        &self,
        deployment: &Deployment,
        report_progress: impl Fn(u64) + Sync,
    ) -> Result<(), BackupError> {
        self.read_files(report_progress, |summary, file| {
            Ok(deployment.restore_shard(summary, file)?)
        })?;
        Ok(deployment.start_restored_servers()?)
    }

    /// Returns the first error, which also ends the reads of the other files.
    fn read_files(
        &self,
        report_progress: impl Fn(u64) + Sync,
        consume_file: impl Fn(ShardSummary, &mut dyn Read) -> Result<(), BackupError> + Sync,
    ) -> Result<(), BackupError> {
        let (read_bytes, has_failed) = (AtomicU64::new(0), AtomicBool::new(false));
        let observe_read = |length: u64| {
            report_progress(read_bytes.fetch_add(length, Ordering::Relaxed) + length);
            if has_failed.load(Ordering::Relaxed) {
                Err(io::Error::other("cancelled"))
            } else {
                Ok(())
            }
        };
        let read_file = |summary: ShardSummary| {
            let path = self.get_shard_path(summary.shard);
            let file = File::open(&path).map_err(|error| reject_path(&path, error))?;
            consume_file(summary, &mut ObservedFile { file, observe_read })
        };
        let thread_count = self.manifest.shards.len().min(Deployment::MAX_CONCURRENT_RESTORES);
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build();
        pool.map_err(io::Error::other)?.install(|| {
            self.manifest.shards.par_iter().with_max_len(1).try_for_each(|&summary| {
                let error = read_file(summary).err();
                error.filter(|_| !has_failed.swap(true, Ordering::Relaxed)).map_or(Ok(()), Err)
            })
        })
    }
}

struct ObservedFile<F> {
    file: File,
    observe_read: F,
}

impl<F: Fn(u64) -> io::Result<()>> Read for ObservedFile<F> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.file.read(buffer)?;
        (self.observe_read)(length as u64).map(|()| length)
    }
}
