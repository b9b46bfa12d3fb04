//! Keeps data blocks that were read only once out of the main cache.
//!
//! In a large namespace, most blocks are not needed again soon. Caching them would evict useful ones,
//! and a new leader would spend a quarter of its time on the page faults of a growing cache. Here
//! they pass through a small queue, whose memory is reused.

use std::collections::VecDeque;

use rustc_hash::FxHashSet;

use crate::cache::BlockId;

/// The queue takes this fraction of the cache.
const CACHE_DIVISOR: usize = 32;

pub struct ProbationEntry {
    pub id: BlockId,
    pub size_bytes: usize,
    pub load_round: u64,
}

#[derive(Default)]
pub struct Probation {
    queue: VecDeque<ProbationEntry>,
    queued_bytes: usize,
    /// The blocks that have left the queue. It is cleared once they would fill the cache.
    known_blocks: FxHashSet<BlockId>,
    known_bytes: usize,
}

impl Probation {
    /// Returns false if the block was read before, and so belongs in the main cache.
    pub fn add_block(&mut self, entry: ProbationEntry) -> bool {
        if self.known_blocks.contains(&entry.id) {
            return false;
        }
        self.queued_bytes += entry.size_bytes;
        self.queue.push_back(entry);
        true
    }

    /// Removes the oldest block if the queue is too long, unless it was loaded in or after `end_round`.
    pub fn pop_excess(&mut self, cache_bytes: usize, end_round: u64) -> Option<BlockId> {
        let is_full = self.queued_bytes > cache_bytes / CACHE_DIVISOR;
        let entry = self.queue.pop_front_if(|entry| is_full && entry.load_round < end_round)?;
        self.queued_bytes -= entry.size_bytes;
        if self.known_bytes > cache_bytes {
            self.known_blocks.clear();
            self.known_bytes = 0;
        }
        self.known_bytes += entry.size_bytes;
        self.known_blocks.insert(entry.id);
        Some(entry.id)
    }

    pub fn retain_blocks(&mut self, is_kept: impl Fn(&BlockId) -> bool) {
        self.queue.retain(|entry| is_kept(&entry.id));
        self.queued_bytes = self.queue.iter().map(|entry| entry.size_bytes).sum();
    }
}
