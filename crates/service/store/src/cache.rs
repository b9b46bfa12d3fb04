//! The bounded cache of verified data, index and filter blocks, and the reads that fill it.
//!
//! An operation that misses runs again from its start, so it completes only if all its blocks are
//! cached at once. Eviction (CLOCK) therefore skips every block used since the start of the oldest
//! read that a caller may still be waiting for. Time is counted in rounds, one per `advance`.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use flushline_device::IoId;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::encoding::verify_checksum;
use crate::io::{IoQueue, Purpose};
use crate::space::Extent;
use crate::{CacheMiss, ReadToken, StoreError, StoreOutput};

/// The rounds within which a caller must repeat its operation after `ReadReady`.
const RETRY_ROUNDS: u64 = 8;
/// How far protected blocks may exceed the capacity, if a read never completes.
const MAX_EXCESS_BYTES: usize = 64 << 20;
/// At this limit a miss waits for an existing read instead of starting its own.
const MAX_PENDING_READS: usize = 256;
const ENTRY_OVERHEAD_BYTES: usize = 128;

/// The location of a block and its checksum within an extent.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BlockHandle {
    pub offset: u32,
    pub length: u32,
}

impl BlockHandle {
    pub fn to_range(self) -> Range<usize> {
        self.offset as usize..self.offset as usize + self.length as usize
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct BlockId {
    pub extent_id: u64,
    pub offset: u32,
}

impl BlockId {
    pub fn new(extent: &Extent, handle: BlockHandle) -> Self {
        Self { extent_id: extent.id, offset: handle.offset }
    }

    pub fn to_checksum_seed(self) -> u64 {
        self.extent_id ^ u64::from(self.offset)
    }
}

struct CachedBlock {
    data: Bytes,
    last_used_round: Cell<u64>,
}

/// A command that callers wait for: a read, or the write of `extent` if `handles` is empty.
struct PendingCommand {
    extent: Arc<Extent>,
    handles: Vec<BlockHandle>,
    start_round: u64,
}

struct CompletedCommand {
    start_round: u64,
    end_round: u64,
}

#[derive(Default)]
pub struct BlockCache {
    blocks: FxHashMap<BlockId, CachedBlock>,
    /// Every cached block, with the round in which eviction last considered it.
    clock: VecDeque<(BlockId, u64)>,
    size_bytes: usize,
    round: u64,
    loading: FxHashMap<BlockId, IoId>,
    pending: BTreeMap<IoId, PendingCommand>,
    completed: VecDeque<CompletedCommand>,
}

impl BlockCache {
    #[inline]
    pub fn get_block(&self, id: BlockId) -> Option<&Bytes> {
        let block = self.blocks.get(&id)?;
        block.last_used_round.set(self.round);
        Some(&block.data)
    }

    pub fn is_cached_or_loading(&self, id: BlockId) -> bool {
        self.blocks.contains_key(&id) || self.loading.contains_key(&id)
    }

    /// Copies `data`, because a slice would keep a whole read or table buffer allocated.
    pub fn insert_block(&mut self, id: BlockId, data: &[u8]) {
        self.blocks.entry(id).or_insert_with(|| {
            self.size_bytes += data.len() + ENTRY_OVERHEAD_BYTES;
            self.clock.push_back((id, self.round));
            CachedBlock { data: Bytes::copy_from_slice(data), last_used_round: self.round.into() }
        });
    }

    /// Starts loading the adjacent blocks `handles`, of which the caller needs the first.
    pub fn request_blocks(
        &mut self,
        io: &mut IoQueue,
        extent: &Arc<Extent>,
        mut handles: Vec<BlockHandle>,
    ) -> CacheMiss {
        let newest_id = self.pending.keys().next_back();
        let limiting_id = newest_id.filter(|_| self.pending.len() >= MAX_PENDING_READS);
        if let Some(id) = self.loading.get(&BlockId::new(extent, handles[0])).or(limiting_id) {
            return CacheMiss(ReadToken(id.0));
        }
        let write = io.iter_extent_writes().find(|(_, written)| written.id == extent.id);
        let id = if let Some((id, _)) = write {
            handles.clear();
            id
        } else {
            let start = extent.offset + u64::from(handles[0].offset);
            let end = extent.offset + handles[handles.len() - 1].to_range().end as u64;
            io.submit_read(start..end, Purpose::BlockRead)
        };
        self.loading.extend(handles.iter().map(|handle| (BlockId::new(extent, *handle), id)));
        let command = PendingCommand { extent: extent.clone(), handles, start_round: self.round };
        self.pending.entry(id).or_insert(command);
        CacheMiss(ReadToken(id.0))
    }

    /// Handles the completion of a block read or an extent write.
    pub fn handle_completion(
        &mut self,
        io: &mut IoQueue,
        id: IoId,
        data: &[u8],
    ) -> Result<(), StoreError> {
        let Some(PendingCommand { extent, handles, start_round }) = self.pending.remove(&id) else {
            return Ok(());
        };
        for handle in &handles {
            let block_id = BlockId::new(&extent, *handle);
            let read_offset = io.round_down_to_sector(handles[0].offset.into()) as usize;
            let range = handle.to_range();
            let offset = extent.offset + u64::from(handle.offset);
            let block = data
                .get(range.start - read_offset..range.end - read_offset)
                .and_then(|block| verify_checksum(block, block_id.to_checksum_seed()))
                .ok_or(StoreError::Corrupt { structure: "table block", offset })?;
            self.loading.remove(&block_id);
            self.insert_block(block_id, block);
        }
        self.completed.push_back(CompletedCommand { start_round, end_round: self.round });
        io.push_output(StoreOutput::ReadReady(ReadToken(id.0)));
        Ok(())
    }

    /// Starts a round and evicts blocks down to `capacity_bytes`.
    pub fn evict_blocks(&mut self, capacity_bytes: usize) {
        self.round += 1;
        while self
            .completed
            .pop_front_if(|read| read.end_round + RETRY_ROUNDS < self.round)
            .is_some()
        {}
        if self.size_bytes <= capacity_bytes {
            return;
        }
        let oldest_pending = self.pending.values().next().map(|read| read.start_round);
        let start_rounds = self.completed.iter().map(|read| read.start_round).chain(oldest_pending);
        let protected_round = start_rounds.min().unwrap_or(self.round);
        for _ in 0..self.clock.len() {
            let is_over_capacity = self.size_bytes > capacity_bytes;
            let Some((id, round)) = self.clock.pop_front_if(|_| is_over_capacity) else { break };
            let block = &self.blocks[&id];
            let is_needed = block.last_used_round.get() >= protected_round.min(round + 1);
            if is_needed && self.size_bytes <= capacity_bytes + MAX_EXCESS_BYTES {
                self.clock.push_back((id, self.round));
            } else {
                self.size_bytes -= block.data.len() + ENTRY_OVERHEAD_BYTES;
                self.blocks.remove(&id);
            }
        }
    }

    /// Evicts the blocks of deleted tables.
    pub fn retain_extents(&mut self, extent_ids: &FxHashSet<u64>) {
        self.clock.retain(|(id, _)| extent_ids.contains(&id.extent_id));
        for (_, block) in self.blocks.extract_if(|id, _| !extent_ids.contains(&id.extent_id)) {
            self.size_bytes -= block.data.len() + ENTRY_OVERHEAD_BYTES;
        }
    }
}
