//! Writes the disks of a new cluster from the shard files that a controller streams to this machine.
//!
//! The disks keep a staging name until every machine has finished. So a restore that fails leaves no
//! disk, or only disks that its repetition deletes, and none ever replaces any other.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread::JoinHandle;

use anyhow::{Context, anyhow, ensure};
use bytes::{Buf, Bytes};
use flushline_backup::{RestoreError, ShardSummary, restore_shard};
use flushline_device::{BlockDevice, FileDevice, IoCommand, IoError, sync_with_directory};
use flushline_protocol::ShardId;
use flushline_store::StoreError;

use super::disks::rename_exclusively;
use super::{Machine, reject_request};
use crate::state_files;

/// The chunks that may wait for the thread of a shard.
const MAX_QUEUED_CHUNKS: usize = 2;

pub(super) type Restores = BTreeMap<ShardId, ShardRestore>;

pub(super) struct ShardRestore {
    /// `None` after the last chunk.
    sender: Option<SyncSender<Bytes>>,
    thread: Option<JoinHandle<anyhow::Result<()>>>,
    is_complete: bool,
    disks: Vec<StagedDisk>,
}

struct StagedDisk {
    path: PathBuf,
    final_path: PathBuf,
}

impl Drop for StagedDisk {
    fn drop(&mut self) {
        // A committed disk no longer has this path.
        let _ = std::fs::remove_file(&self.path);
    }
}

impl Machine {
    pub(super) fn begin_restore(&self, summary: ShardSummary) -> anyhow::Result<()> {
        let (store, cluster) =
            (self.context.config.store, self.context.config.require_cluster_id()?);
        let (mut disks, mut device) = (Vec::new(), MirroredDevice(Vec::new()));
        std::fs::create_dir_all(self.context.directory.disk_directory())?;
        let servers = self.list_servers().into_iter();
        for server in servers.filter(|server| server.replica.shard == summary.shard) {
            let final_path = server.disk_path();
            if state_files::is_restore_incomplete(&self.context.directory) {
                self.delete_disk_of_failed_creation(&final_path)?;
            }
            if final_path.symlink_metadata().is_ok() {
                return Err(reject_request(format!("{} already exists", final_path.display())));
            }
            let disk = StagedDisk { path: final_path.with_extension("restoring"), final_path };
            if disk.path.exists() {
                std::fs::remove_file(&disk.path)?;
            }
            device.0.push(FileDevice::create(&disk.path, store.capacity_bytes)?);
            disks.push(disk);
        }
        ensure!(!disks.is_empty(), "this agent has no replica of shard {}", summary.shard);
        let (sender, chunks) = mpsc::sync_channel(MAX_QUEUED_CHUNKS);
        let input = ChunkReader { chunks, current: Bytes::new() };
        let thread = std::thread::Builder::new().name("restore".into()).spawn(move || {
            let ShardSummary { shard, .. } = summary;
            restore_shard(input, summary, &mut device, store, cluster).map_err(
                |error| match error {
                    RestoreError::Store(StoreError::NoSpace { .. }) => reject_request(format!(
                        "shard {shard} does not fit on its disk; pass a larger --capacity-gib"
                    )),
                    RestoreError::Store(error) => anyhow!("cannot write shard {shard}: {error}"),
                    error => reject_request(format!("the backup of shard {shard}: {error}")),
                },
            )
        })?;
        let (sender, thread) = (Some(sender), Some(thread));
        let restore = ShardRestore { sender, thread, is_complete: false, disks };
        self.restores.lock().insert(summary.shard, restore);
        Ok(())
    }

    /// An empty `chunk` ends the file, and waits until the disks of `shard` are flushed.
    pub(super) fn continue_restore(&self, shard: ShardId, chunk: Bytes) -> anyhow::Result<()> {
        let sender = self.access_restore(shard, |restore| restore.sender.clone())?;
        if !chunk.is_empty() && sender.send(chunk).is_ok() {
            return Ok(());
        }
        drop(sender);
        let thread =
            self.access_restore(shard, |restore| restore.sender.take().and(restore.thread.take()))?;
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        self.restores.lock().entry(shard).and_modify(|restore| restore.is_complete = true);
        Ok(())
    }

    pub(super) fn commit_restores(&self) -> anyhow::Result<()> {
        let restores = std::mem::take(&mut *self.restores.lock());
        ensure!(restores.values().all(|restore| restore.is_complete), "a restore is incomplete");
        for disk in restores.values().flat_map(|restore| &restore.disks) {
            rename_exclusively(&disk.path, &disk.final_path)?;
            sync_with_directory(&disk.final_path)?;
        }
        Ok(())
    }

    fn access_restore<T>(
        &self,
        shard: ShardId,
        access: impl FnOnce(&mut ShardRestore) -> Option<T>,
    ) -> anyhow::Result<T> {
        let result = self.restores.lock().get_mut(&shard).and_then(access);
        result.with_context(|| format!("no restore of shard {shard} is in progress"))
    }
}

/// Ends when its sender is dropped.
struct ChunkReader {
    chunks: Receiver<Bytes>,
    current: Bytes,
}

impl Read for ChunkReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.current.is_empty() {
            self.current = self.chunks.recv().unwrap_or_default();
        }
        (&mut self.current).reader().read(buffer)
    }
}

/// The disks of all local replicas of a shard, so that their tables are built once.
struct MirroredDevice(Vec<FileDevice>);

impl BlockDevice for MirroredDevice {
    fn capacity_bytes(&self) -> u64 {
        self.0[0].capacity_bytes()
    }

    fn execute_command(&mut self, command: IoCommand) -> Result<Bytes, IoError> {
        self.0.iter_mut().try_fold(Bytes::new(), |_, file| file.execute_command(command.clone()))
    }
}
