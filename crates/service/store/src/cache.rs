//! The bounded cache of verified data, index and filter blocks, and the reads that fill it.
//!
//! An operation that misses runs again from its start, so it completes only if all its blocks are
//! cached at once. Eviction (CLOCK) therefore skips every block used since the start of the oldest
//! read that a caller may still be waiting for. Time is counted in rounds, one per `advance`.
//!
//! A block is damaged if its checksum is wrong, or if a read of that block alone fails or times out.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use flushline_device::IoId;
use flushline_faults::{Limit, LimitName};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::encoding::{CHECKSUM_BYTES, verify_checksum};
use crate::io::{IoQueue, Purpose};
use crate::probation::{Probation, ProbationEntry};
use crate::space::Extent;
use crate::table::Table;
use crate::{CacheMiss, ReadToken, StoreOutput};

/// The rounds within which a caller must repeat its operation after `ReadReady`.
const RETRY_ROUNDS: u64 = 8;
/// How far protected blocks may exceed the capacity, if a read never completes.
const MAX_EXCESS_BYTES: usize = 64 << 20;
/// At this limit a miss waits for an existing read instead of starting its own.
const MAX_PENDING_READS: Limit<usize> = Limit::new(LimitName::PendingReads, 2048);
/// Only this many of the oldest reads can time out. The others may just be queued behind them.
const MAX_TIMED_READS: usize = 256;
/// A block stays in the buffer of its read if the rest of that is at most this fraction of the block.
const MAX_UNUSED_DIVISOR: usize = 8;
const ENTRY_OVERHEAD_BYTES: usize = 128;
/// A read counts as stalled, and later as failed, once it has been pending at this many ticks.
const READ_STALL_TICKS: u32 = 3;
const READ_TIMEOUT_TICKS: u32 = 5;

/// The location of a block and its checksum within an extent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockHandle {
    pub offset: u32,
    pub length: u32,
}

impl BlockHandle {
    pub fn to_range(self) -> Range<usize> {
        self.offset as usize..self.offset as usize + self.length as usize
    }

    /// Returns the block between this one and `later`, unless they are adjacent.
    pub fn locate_gap_before(self, later: Self) -> Option<Self> {
        let offset = self.to_range().end as u32;
        (offset < later.offset).then(|| Self { offset, length: later.offset - offset })
    }

    /// Omits the checksum.
    pub fn to_content_range(self) -> Range<usize> {
        self.offset as usize..self.to_range().end.saturating_sub(CHECKSUM_BYTES)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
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

pub type BlockSet = BTreeSet<BlockId>;

/// A read found a block damaged, or found a bad block intact.
#[derive(Clone)]
pub struct BlockReport {
    pub extent: Arc<Extent>,
    pub handle: BlockHandle,
    pub read_id: IoId,
    pub is_intact: bool,
}

impl BlockReport {
    pub fn id(&self) -> BlockId {
        BlockId::new(&self.extent, self.handle)
    }
}

struct CachedBlock {
    data: Bytes,
    /// All threads store the same round, so their order does not matter.
    last_used_round: AtomicU64,
}

impl CachedBlock {
    fn is_used_since(&self, round: u64) -> bool {
        self.last_used_round.load(Relaxed) >= round
    }

    #[inline]
    fn mark_used(&self, round: u64) -> &Bytes {
        // A needless store would take the line from the caches of the other threads.
        if self.last_used_round.load(Relaxed) != round {
            self.last_used_round.store(round, Relaxed);
        }
        &self.data
    }
}

impl Clone for CachedBlock {
    fn clone(&self) -> Self {
        Self { data: self.data.clone(), last_used_round: self.last_used_round.load(Relaxed).into() }
    }
}

/// The cached blocks, for any thread.
pub struct SharedBlocks {
    blocks: Arc<FxHashMap<BlockId, CachedBlock>>,
    round: u64,
}

impl SharedBlocks {
    #[inline]
    pub fn get_block(&self, id: BlockId) -> Option<&Bytes> {
        Some(self.blocks.get(&id)?.mark_used(self.round))
    }
}

/// A read in flight.
struct PendingCommand {
    extent: Arc<Extent>,
    handles: Vec<BlockHandle>,
    /// `None` if the read only verifies its blocks, so that no caller waits for them.
    start_round: Option<u64>,
    /// Whether the blocks hold records, and are neither an index nor a filter.
    is_data: bool,
    tick_count: u32,
}

struct CompletedCommand {
    start_round: u64,
    end_round: u64,
}

#[derive(Default)]
pub struct BlockCache {
    /// The damaged and the dropped blocks. They are never cached.
    pub bad_blocks: BlockSet,
    /// A snapshot awaits one read at a time, and may exceed `MAX_PENDING_READS`. Requests would otherwise
    /// take every read that becomes free, and an overloaded leader would never rebuild a follower.
    pub is_reading_snapshot: bool,
    /// Lookups and scans never change it, so it can be shared meanwhile.
    blocks: Arc<FxHashMap<BlockId, CachedBlock>>,
    probation: Probation,
    /// Every other cached block, with the round in which eviction last considered it.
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
        Some(self.blocks.get(&id)?.mark_used(self.round))
    }

    pub fn share_blocks(&self) -> SharedBlocks {
        SharedBlocks { blocks: Arc::clone(&self.blocks), round: self.round }
    }

    pub fn can_read_ahead(&self, id: BlockId) -> bool {
        !self.blocks.contains_key(&id)
            && !self.loading.contains_key(&id)
            && !self.bad_blocks.contains(&id)
    }

    pub fn can_start_read(&self) -> bool {
        self.pending.len() < MAX_PENDING_READS.get()
    }

    /// Returns the newest read, unless another may start.
    #[inline]
    pub fn find_limiting_read(&self) -> Option<IoId> {
        (!self.can_start_read()).then(|| self.pending.keys().next_back().copied())?
    }

    pub fn count_pending_reads(&self) -> usize {
        self.pending.len()
    }

    pub fn is_pending(&self, token: ReadToken) -> bool {
        self.pending.contains_key(&IoId(token.0))
    }

    /// Counts the reads that verify blocks which are not known to be bad.
    pub fn count_scrub_reads(&self) -> usize {
        let reads = self.pending.values().filter(|read| read.start_round.is_none());
        let first_ids = reads.map(|read| BlockId::new(&read.extent, read.handles[0]));
        first_ids.filter(|id| !self.bad_blocks.contains(id)).count()
    }

    pub fn has_stalled_read(&self) -> bool {
        self.pending.values().any(|read| read.tick_count >= READ_STALL_TICKS)
    }

    /// `data` must be a copy, because a slice would keep a whole read or table buffer allocated.
    pub fn insert_block(&mut self, id: BlockId, data: Bytes) {
        self.add_block(id, data, false);
    }

    fn add_block(&mut self, id: BlockId, data: Bytes, needs_probation: bool) {
        Arc::make_mut(&mut self.blocks).entry(id).or_insert_with(|| {
            let size_bytes = data.len() + ENTRY_OVERHEAD_BYTES;
            self.size_bytes += size_bytes;
            let entry = ProbationEntry { id, size_bytes, load_round: self.round };
            if !(needs_probation && self.probation.add_block(entry)) {
                self.clock.push_back((id, self.round));
            }
            CachedBlock { data, last_used_round: self.round.into() }
        });
    }

    /// Returns a block of a table whose write is in flight. A reader must not wait for that write,
    /// which on a full host is repeated until space is freed.
    pub fn get_unwritten_block(
        &self,
        io: &IoQueue,
        extent: &Extent,
        handle: BlockHandle,
    ) -> Option<Bytes> {
        let id = BlockId::new(extent, handle);
        let data = io.find_unwritten_data(extent.id).filter(|_| !self.bad_blocks.contains(&id))?;
        Some(data.slice(handle.to_content_range()))
    }

    /// Starts loading the adjacent blocks `handles`, of which the caller needs the first.
    pub fn request_blocks(
        &mut self,
        io: &mut IoQueue,
        table: &Table,
        handles: Vec<BlockHandle>,
    ) -> CacheMiss {
        let first_id = BlockId::new(&table.extent, handles[0]);
        if self.bad_blocks.contains(&first_id) {
            return CacheMiss(ReadToken::REPAIR);
        }
        let start_round = Some(self.round);
        let limiting_read = self.find_limiting_read().filter(|_| !self.is_reading_snapshot);
        let id = if let Some(id) = self.loading.get(&first_id).copied().or(limiting_read) {
            id
        } else {
            let is_data = handles[0].offset < table.filter.unwrap_or(table.index).offset;
            self.submit_read(io, table.extent.clone(), handles, start_round, is_data)
        };
        CacheMiss(ReadToken(id.0))
    }

    /// Reads the adjacent blocks `handles` even if they are cached or bad, and does not cache them.
    pub fn verify_blocks(
        &mut self,
        io: &mut IoQueue,
        extent: &Arc<Extent>,
        handles: Vec<BlockHandle>,
    ) -> IoId {
        self.submit_read(io, extent.clone(), handles, None, false)
    }

    fn submit_read(
        &mut self,
        io: &mut IoQueue,
        extent: Arc<Extent>,
        handles: Vec<BlockHandle>,
        start_round: Option<u64>,
        is_data: bool,
    ) -> IoId {
        let range = handles[0].offset.into()..handles[handles.len() - 1].to_range().end as u64;
        let purpose = Purpose::BlockRead { is_scrub: start_round.is_none() };
        let id = io.submit_extent_read(&extent, range, purpose);
        if start_round.is_some() {
            self.loading.extend(handles.iter().map(|handle| (BlockId::new(&extent, *handle), id)));
        }
        self.pending
            .insert(id, PendingCommand { extent, handles, start_round, is_data, tick_count: 0 });
        id
    }

    /// Handles the completion of a block read. `data` is empty if it failed.
    pub fn handle_completion(
        &mut self,
        io: &mut IoQueue,
        id: IoId,
        data: &Bytes,
    ) -> Vec<BlockReport> {
        let mut reports = Vec::new();
        let Some(PendingCommand { extent, handles, start_round, is_data, .. }) =
            self.pending.remove(&id)
        else {
            return reports;
        };
        for &handle in &handles {
            if data.is_empty() && handles.len() > 1 {
                // The failure does not tell which of the blocks is unreadable.
                self.submit_read(io, extent.clone(), vec![handle], start_round, is_data);
                continue;
            }
            let block_id = BlockId::new(&extent, handle);
            let read_offset = io.round_down_to_sector(handles[0].offset.into()) as usize;
            let range = handle.to_range();
            let block = data
                .get(range.start - read_offset..range.end - read_offset)
                .and_then(|block| verify_checksum(block, block_id.to_checksum_seed()));
            let (is_intact, is_bad) = (block.is_some(), self.bad_blocks.contains(&block_id));
            // Only a direct read clears damage, because the page cache may have served any other.
            if is_intact == is_bad && (!is_intact || start_round.is_none()) {
                reports.push(BlockReport {
                    extent: extent.clone(),
                    handle,
                    read_id: id,
                    is_intact,
                });
            }
            match block {
                _ if is_bad => {}
                Some(block) if start_round.is_some() => {
                    // A slice keeps the whole buffer allocated.
                    let fills_buffer = data.len() - block.len() <= block.len() / MAX_UNUSED_DIVISOR;
                    let block = if fills_buffer {
                        data.slice_ref(block)
                    } else {
                        Bytes::copy_from_slice(block)
                    };
                    self.add_block(block_id, block, is_data)
                }
                Some(_) => {}
                None => self.mark_bad(block_id),
            }
            if start_round.is_some() {
                self.loading.remove(&block_id);
            }
        }
        let end_round = self.round;
        self.completed
            .extend(start_round.map(|start_round| CompletedCommand { start_round, end_round }));
        io.push_output(StoreOutput::ReadReady(ReadToken(id.0)));
        reports
    }

    fn mark_bad(&mut self, id: BlockId) {
        self.bad_blocks.insert(id);
        if let Some(block) = Arc::make_mut(&mut self.blocks).remove(&id) {
            self.size_bytes -= block.data.len() + ENTRY_OVERHEAD_BYTES;
            self.clock.retain(|(other, _)| *other != id);
            self.probation.retain_blocks(|other| *other != id);
        }
    }

    /// Fails the reads that have timed out.
    pub fn handle_tick(&mut self, io: &mut IoQueue) -> Vec<BlockReport> {
        let mut expired_ids = Vec::new();
        for (id, read) in self.pending.iter_mut().take(MAX_TIMED_READS) {
            read.tick_count += 1;
            expired_ids.extend((read.tick_count == READ_TIMEOUT_TICKS).then_some(*id));
        }
        expired_ids
            .into_iter()
            .flat_map(|id| self.handle_completion(io, id, &Bytes::new()))
            .collect()
    }

    /// Starts a round and evicts blocks down to `capacity_bytes`. If all `stored_bytes` fit in that,
    /// every block passes its probation.
    pub fn evict_blocks(&mut self, capacity_bytes: usize, stored_bytes: u64) {
        self.round += 1;
        while self
            .completed
            .pop_front_if(|read| read.end_round + RETRY_ROUNDS < self.round)
            .is_some()
        {}
        let oldest_pending = self.pending.values().find_map(|read| read.start_round);
        let start_rounds = self.completed.iter().map(|read| read.start_round).chain(oldest_pending);
        let protected_round = start_rounds.min().unwrap_or(self.round);
        // In a full cache, the clock decides about protected blocks too, which bounds their size.
        let end_round = if self.size_bytes > capacity_bytes { u64::MAX } else { protected_round };
        while let Some(id) = self.probation.pop_excess(capacity_bytes, end_round) {
            let is_needed = self.blocks[&id].is_used_since(protected_round);
            self.keep_or_evict(id, is_needed || stored_bytes <= capacity_bytes as u64);
        }
        for _ in 0..self.clock.len() {
            let is_over_capacity = self.size_bytes > capacity_bytes;
            let Some((id, round)) = self.clock.pop_front_if(|_| is_over_capacity) else { break };
            let is_needed = self.blocks[&id].is_used_since(protected_round.min(round + 1));
            self.keep_or_evict(
                id,
                is_needed && self.size_bytes <= capacity_bytes + MAX_EXCESS_BYTES,
            );
        }
    }

    /// Requires that the block `id` is in neither queue.
    fn keep_or_evict(&mut self, id: BlockId, is_kept: bool) {
        if is_kept {
            self.clock.push_back((id, self.round));
        } else if let Some(block) = Arc::make_mut(&mut self.blocks).remove(&id) {
            self.size_bytes -= block.data.len() + ENTRY_OVERHEAD_BYTES;
        }
    }

    /// Forgets the blocks of deleted tables.
    pub fn retain_extents(&mut self, extent_ids: &FxHashSet<u64>) {
        self.bad_blocks.retain(|id| extent_ids.contains(&id.extent_id));
        self.evict_extents(|extent_id| !extent_ids.contains(&extent_id));
    }

    pub fn evict_extents(&mut self, is_evicted: impl Fn(u64) -> bool) {
        self.probation.retain_blocks(|id| !is_evicted(id.extent_id));
        self.clock.retain(|(id, _)| !is_evicted(id.extent_id));
        for (_, block) in
            Arc::make_mut(&mut self.blocks).extract_if(|id, _| is_evicted(id.extent_id))
        {
            self.size_bytes -= block.data.len() + ENTRY_OVERHEAD_BYTES;
        }
    }
}
