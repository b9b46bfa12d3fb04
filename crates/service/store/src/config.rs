//! Sizes that trade memory, write amplification and recovery time.

use std::num::NonZeroU32;

use flushline_protocol::EntryRange;

/// The largest payload of a log entry.
pub const MAX_ENTRY_BYTES: usize = 256 << 10;
/// The largest `data` of a range of entries.
pub const MAX_RANGE_BYTES: usize = MAX_ENTRY_BYTES + EntryRange::LENGTH_BYTES;

/// Only `log_bytes` is fixed when a disk is formatted; the other sizes may change at any restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoreConfig {
    pub capacity_bytes: u64,
    /// The device's atomic write unit: 512 or 4096.
    pub sector_bytes: u32,
    /// The size of the log's ring buffer.
    pub log_bytes: u64,
    /// How much log stays available to followers even though a checkpoint covers it.
    pub retained_log_bytes: u64,
    /// How much older log a leader keeps in free space for a member that lags or is absent.
    #[serde(default = "get_default_archived_log_bytes")]
    pub archived_log_bytes: u64,
    /// The log distance between checkpoints. Unless the disk is full, it bounds a memtable and the
    /// replay after a restart.
    pub checkpoint_bytes: u64,
    pub block_bytes: usize,
    pub table_bytes: usize,
    /// The capacity of the cache of data, index and filter blocks.
    pub cache_bytes: usize,
    /// The most mutations that a leader executes before it submits them to its disk and its peers.
    #[serde(default = "get_default_batch_mutations")]
    pub batch_mutations: NonZeroU32,
}

fn get_default_archived_log_bytes() -> u64 {
    16 << 30
}

fn get_default_batch_mutations() -> NonZeroU32 {
    const { NonZeroU32::new(512).unwrap() }
}

impl StoreConfig {
    /// The production geometry. `capacity_bytes` must be at least 128 MiB.
    pub fn new(capacity_bytes: u64, sector_bytes: u32) -> Self {
        Self {
            capacity_bytes,
            sector_bytes,
            log_bytes: 64 << 20,
            retained_log_bytes: 16 << 20,
            archived_log_bytes: get_default_archived_log_bytes(),
            checkpoint_bytes: 4 << 20,
            block_bytes: 8 << 10,
            table_bytes: 2 << 20,
            cache_bytes: 384 << 20,
            batch_mutations: get_default_batch_mutations(),
        }
    }

    /// A geometry for simulation, in which a few hundred entries cause checkpoints, compactions,
    /// log truncation and cache misses. `capacity_bytes` must be at least 4 MiB.
    pub fn tiny(capacity_bytes: u64, sector_bytes: u32) -> Self {
        Self {
            capacity_bytes,
            sector_bytes,
            log_bytes: 2 << 20,
            retained_log_bytes: 8 << 10,
            archived_log_bytes: 8 << 10,
            checkpoint_bytes: 4 << 10,
            block_bytes: 512,
            table_bytes: 4 << 10,
            cache_bytes: 8 << 10,
            batch_mutations: get_default_batch_mutations(),
        }
    }

    /// The size at which the row cache is emptied: 256 KiB in production, which fits in a CPU cache.
    pub(crate) fn row_cache_bytes(&self) -> usize {
        self.checkpoint_bytes as usize / 16
    }

    /// Lookups alone do not cause a larger compaction, whose output would have to be read back.
    pub(crate) fn max_cached_output_bytes(&self) -> u64 {
        self.cache_bytes as u64 / 4
    }

    /// The space for waiting checkpoints and partly compacted tables: 24 MiB in production.
    pub(crate) fn min_headroom_bytes(&self) -> u64 {
        2 * self.checkpoint_bytes + 8 * self.table_bytes as u64
    }

    /// Adopts the ring size of a formatted disk, and leaves the ring space to make progress.
    pub(crate) fn limit_to_log(&mut self, log_bytes: u64) {
        self.log_bytes = log_bytes;
        self.retained_log_bytes = self.retained_log_bytes.min(log_bytes / 4);
        self.checkpoint_bytes = self.checkpoint_bytes.clamp(1, log_bytes / 8);
    }
}
