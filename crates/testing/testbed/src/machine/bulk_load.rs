//! Writes the initial namespace of a shard to a file.

use std::path::Path;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use flushline_agent::{MachineContext, create_disk_file};
use flushline_dataset::{Dataset, load_shard};
use flushline_disk::{BlockDevice, FileDevice, IoCommand, IoError, WrittenChunks};
use flushline_protocol::ShardId;
use flushline_store::BatchDigest;

use super::TestExtension;

/// A load for a cold cache evicts its pages this often. Writing to reused pages is several times
/// faster than growing the page cache of a virtual machine.
const EVICTION_INTERVAL_BYTES: usize = 32 << 20;

/// Counts each command as progress, and ends the load with its deployment.
struct LoadDevice<'a> {
    file: &'a mut FileDevice,
    context: &'a MachineContext,
    written_chunks: &'a mut WrittenChunks,
    has_cold_cache: bool,
    cached_bytes: usize,
}

impl BlockDevice for LoadDevice<'_> {
    fn capacity_bytes(&self) -> u64 {
        self.file.capacity_bytes()
    }

    fn execute_command(&mut self, command: IoCommand) -> Result<Bytes, IoError> {
        if self.context.is_ending.load(Ordering::Relaxed) {
            return Err(IoError::Failed("the deployment has ended".into()));
        }
        self.context.record_progress();
        if self.has_cold_cache && self.cached_bytes >= EVICTION_INTERVAL_BYTES {
            self.file.evict_page_cache()?;
            self.cached_bytes = 0;
        }
        if let IoCommand::Write { offset, data, .. } = &command {
            self.written_chunks.record_write(*offset, data);
            self.cached_bytes += data.len();
        }
        self.file.execute_command(command)
    }
}

impl TestExtension {
    pub(super) fn load_missing_file(
        &self,
        context: &MachineContext,
        dataset: &Dataset,
        shard: ShardId,
        path: &Path,
    ) -> anyhow::Result<(WrittenChunks, Vec<BatchDigest>)> {
        let (mut written_chunks, mut digests) = Default::default();
        if path.exists() {
            return Ok((written_chunks, digests));
        }
        let (store, cluster) = (context.config.store, context.config.require_cluster_id()?);
        create_disk_file(path, store.capacity_bytes, |file| {
            let device = &mut LoadDevice {
                file,
                context,
                written_chunks: &mut written_chunks,
                has_cold_cache: self.config.has_cold_cache,
                cached_bytes: 0,
            };
            digests = load_shard(dataset, shard, device, store, cluster)?.digests;
            Ok(())
        })?;
        Ok((written_chunks, digests))
    }
}
