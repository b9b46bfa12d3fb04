//! Loads the filter and the index of every table after a recovery.
//!
//! A follower reads nothing, so it would begin to lead with an empty cache. A lookup of a cold file
//! would then wait for four reads in turn instead of two, just when a backlog arrives.

use std::sync::Arc;

use crate::table::Run;
use crate::volume::Volume;
use crate::{CacheMiss, ReadToken};

/// Low enough that the reads of requests hardly queue behind these.
const MAX_PENDING_READS: usize = 32;
/// The loaded blocks take at most this fraction of the cache.
const CACHE_DIVISOR: usize = 3;

#[derive(Default)]
pub struct IndexLoader {
    /// Counts through all runs, newest first. A compaction may shift it, which only costs misses.
    next_table_index: usize,
    remaining_bytes: usize,
    pending_reads: Vec<ReadToken>,
}

impl IndexLoader {
    pub fn new(cache_bytes: usize) -> Self {
        Self { remaining_bytes: cache_bytes / CACHE_DIVISOR, ..Self::default() }
    }

    pub fn submit_reads(&mut self, runs: &[Arc<Run>], volume: &mut Volume) {
        if self.remaining_bytes == 0 {
            return;
        }
        self.pending_reads.retain(|token| volume.cache.is_pending(*token));
        let mut tables = runs.iter().flat_map(|run| &run.tables).skip(self.next_table_index);
        while self.pending_reads.len() < MAX_PENDING_READS && self.remaining_bytes > 0 {
            let Some(table) = tables.next() else { return *self = Self::default() };
            self.next_table_index += 1;
            for handle in table.filter.into_iter().chain([table.index]) {
                self.remaining_bytes = self.remaining_bytes.saturating_sub(handle.length as usize);
                if let Err(CacheMiss(token)) = volume.inspect_block(table, handle, |_| ()) {
                    self.pending_reads.push(token);
                }
            }
        }
    }
}
