//! The ordered merge of memtables and runs behind scans, checkpoints, compactions and snapshots.

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use flushline_protocol::KeyRange;

use crate::CacheMiss;
use crate::block::BlockCursor;
use crate::cache::{BlockHandle, BlockId, BlockSet};
use crate::cpu_cache::prefetch_bytes;
use crate::cursors::{Cursor, merge_cursors};
use crate::filter::{FilterLine, KeyHash, has_groups, hash_enclosing_group};
use crate::key::count_shared_bytes;
use crate::memtable::{Memtable, MemtableCursor, Visibility};
use crate::table::{Run, Table};
use crate::tree::iter_candidate_tables;
use crate::volume::{BlockSource, Volume, decode_handle};

/// The read-ahead of a merge that reads whole runs, in blocks.
pub const SEQUENTIAL_READ_AHEAD_COUNT: usize = 63;

/// Both lists are ordered newest first, and every memtable is newer than every run.
pub struct Merge<'a> {
    pub memtables: Vec<&'a Memtable>,
    pub visibility: Visibility,
    pub runs: &'a [Arc<Run>],
    /// These count as empty; an index stands for its whole table.
    pub skipped_blocks: &'a BlockSet,
    pub read_ahead_count: usize,
}

impl Merge<'_> {
    /// Visits the newest record of each key from `next_key` on, tombstones included, and leaves
    /// `next_key` just above the last visited key, so that a call after a miss or a break resumes.
    /// Returns `Continue` at the end of the records.
    pub fn visit_records(
        &self,
        volume: &mut Volume,
        next_key: &mut Vec<u8>,
        visit: impl FnMut(&[u8], Option<&[u8]>) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>, CacheMiss> {
        self.visit_range(volume, next_key, None, visit)
    }

    /// Like `visit_records`, for the keys below `end`. Returns `Continue` at the end of those.
    pub fn visit_range(
        &self,
        volume: &mut Volume,
        next_key: &mut Vec<u8>,
        end: Option<&[u8]>,
        visit: impl FnMut(&[u8], Option<&[u8]>) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>, CacheMiss> {
        self.visit_layers([None, None], volume, next_key, end, visit)
    }

    /// Like `visit_range`. The records of `newest`, which must be on `next_key` or above, hide all others.
    pub fn visit_layers(
        &self,
        newest: [Option<MemtableCursor>; 2],
        volume: &mut impl BlockSource,
        next_key: &mut Vec<u8>,
        end: Option<&[u8]>,
        mut visit: impl FnMut(&[u8], Option<&[u8]>) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>, CacheMiss> {
        let mut cursors = Vec::with_capacity(2 + self.memtables.len() + self.runs.len());
        cursors.extend(newest.into_iter().flatten().map(Cursor::Memtable));
        let memtables = self
            .memtables
            .iter()
            .filter_map(|memtable| memtable.seek(next_key, end, self.visibility));
        cursors.extend(memtables.map(Cursor::Memtable));
        self.seek_runs(volume, next_key, end, |block, run| cursors.push(Cursor::Run(block, run)))?;
        // A key that shares more than this with the previous one differs from `end` as that does.
        let mut end_length = usize::MAX;
        let (advance_run, mut flow) = (
            |block: &mut _, run: &mut RunCursor| run.advance(block, self, volume),
            ControlFlow::Continue(()),
        );
        let result =
            merge_cursors(cursors, next_key, advance_run, |(key, value), shared_length| {
                if let Some(end) = end.filter(|_| shared_length <= end_length) {
                    end_length = count_shared_bytes(key, end);
                    if key.get(end_length) >= end.get(end_length) {
                        return ControlFlow::Break(());
                    }
                }
                flow = visit(key, value);
                flow
            });
        result.map(|_| flow)
    }

    /// Returns a cursor on `key` in each run, with the cached blocks that follow it.
    pub fn collect_cached_blocks(
        &self,
        volume: &mut Volume,
        key: &[u8],
    ) -> Result<Vec<(BlockCursor, CachedBlocks)>, CacheMiss> {
        let mut cursors = Vec::with_capacity(self.runs.len());
        self.seek_runs(volume, key, None, |block, run| cursors.push((block, run)))?;
        let cursors = cursors.into_iter();
        cursors.map(|(block, run)| Ok((block, run.into_cached_blocks(self, volume)?))).collect()
    }

    /// Visits about `max_bytes` of live records, and removes the visited prefix from `keys`. The keys
    /// of tombstones count too, which bounds the work. Returns `Continue` at the end of `keys`.
    pub fn visit_page(
        &self,
        volume: &mut Volume,
        keys: &mut KeyRange,
        max_bytes: usize,
        mut visit: impl FnMut(&[u8], &[u8]),
    ) -> Result<ControlFlow<()>, CacheMiss> {
        let mut visited_bytes = 0;
        self.visit_range(volume, &mut keys.start, keys.end.as_key(), |key, value| {
            value.inspect(|value| visit(key, value));
            visited_bytes += key.len() + value.map_or(0, <[u8]>::len);
            let is_full = visited_bytes >= max_bytes;
            if is_full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })
    }

    /// Returns the newest record of `key`, where `Some(None)` is a tombstone.
    pub fn find_record(
        &self,
        volume: &mut Volume,
        key: &[u8],
    ) -> Result<Option<Option<Bytes>>, CacheMiss> {
        let hash = KeyHash::new(key);
        for memtable in &self.memtables {
            if let Some(value) = memtable.get_records(self.visibility).find_value(key, hash) {
                return Ok(Some(value.map(Bytes::copy_from_slice)));
            }
        }
        iter_candidate_tables(self.runs, key)
            .find_map(|table| volume.find_record(table, key, hash, self.skipped_blocks).transpose())
            .transpose()
    }

    fn is_skipped(&self, table: &Table, handle: Option<BlockHandle>) -> bool {
        let id = handle.map(|handle| BlockId::new(&table.extent, handle));
        id.is_some_and(|id| self.skipped_blocks.contains(&id))
    }

    /// Calls `add_cursor` for each run that has a key at or above `key`. It may omit those that have none below `end`.
    fn seek_runs<'a>(
        &'a self,
        volume: &mut impl BlockSource,
        key: &[u8],
        end: Option<&'a [u8]>,
        mut add_cursor: impl FnMut(BlockCursor, RunCursor<'a>),
    ) -> Result<(), CacheMiss> {
        let mut starts = Vec::from_iter(self.runs.iter().map(|run| {
            let key = if run.start_key.is_empty() { key } else { key.max(&run.start_key) };
            (run.find_tables(key), key)
        }));
        if let Some(hash) = end.and_then(|end| hash_enclosing_group(key, end)) {
            // If the first table lacks the group, its last key is above the group, and so are the later tables.
            let find_line = |tables: &'a [Table]| {
                let filter = tables.first().map(|table| volume.find_loaded_filter(table));
                filter
                    .filter(|filter| has_groups(filter))
                    .map(|filter| FilterLine::new(filter, hash))
            };
            let lines = starts.iter().filter_map(|(tables, _)| find_line(tables));
            lines.for_each(|line| prefetch_bytes(line.0));
            starts
                .retain(|(tables, _)| find_line(tables).is_none_or(|line| line.may_contain(hash)));
        }
        // Continue after a miss, so that the reads of all runs overlap.
        let mut result = Ok(());
        for (tables, key) in starts {
            match RunCursor::seek(self, volume, tables, key, end) {
                Ok(Some((block, run))) => add_cursor(block, run),
                Ok(None) => {}
                Err(miss) => result = Err(miss),
            }
        }
        result
    }
}

/// Consecutive data blocks of one table.
pub struct CachedBlocks {
    pub blocks: VecDeque<Bytes>,
    pub table_offset: u64,
    /// Whether the run ends with `blocks`.
    pub reaches_end: bool,
}

/// Positioned on one data block of a run.
struct RunCursor<'a> {
    table: &'a Table,
    later_tables: &'a [Table],
    index: BlockCursor,
    /// Limits the read-ahead.
    end: Option<&'a [u8]>,
}

impl<'a> RunCursor<'a> {
    /// `key` must not exceed the last key of the first table.
    fn seek(
        merge: &Merge,
        volume: &mut impl BlockSource,
        mut tables: &'a [Table],
        key: &[u8],
        end: Option<&'a [u8]>,
    ) -> Result<Option<(BlockCursor, Self)>, CacheMiss> {
        while let Some(table) = tables.split_off_first() {
            if merge.is_skipped(table, Some(table.index)) {
                continue;
            }
            let index = volume.seek_index(table, key)?;
            let mut cursor = Self { table, later_tables: tables, index, end };
            if let Some(block) = cursor.seek_block(merge, volume, key)? {
                return Ok(Some((block, cursor)));
            }
        }
        Ok(None)
    }

    /// Moves `block`, which has no valid next record, to the next block. Returns false at the end of the run.
    fn advance(
        &mut self,
        block: &mut BlockCursor,
        merge: &Merge,
        volume: &mut impl BlockSource,
    ) -> Result<bool, CacheMiss> {
        volume.require_decoded(self.table, block.advance().map(Some))?;
        if self.advance_index(volume)?
            && let Some(next) = self.seek_block(merge, volume, &[])?
        {
            *block = next;
            return Ok(true);
        }
        let next = Self::seek(merge, volume, self.later_tables, &[], self.end)?;
        Ok(next.map(|next| (*block, *self) = next).is_some())
    }

    /// Returns false at the table's end.
    fn advance_index(&mut self, volume: &mut impl BlockSource) -> Result<bool, CacheMiss> {
        volume.require_decoded(self.table, self.index.advance().map(Some))
    }

    /// Moves past skipped blocks, and seeks `key` in the next one. Returns `None` at the table's end.
    fn seek_block(
        &mut self,
        merge: &Merge,
        volume: &mut impl BlockSource,
        key: &[u8],
    ) -> Result<Option<BlockCursor>, CacheMiss> {
        while merge.is_skipped(self.table, decode_handle(self.index.value())) {
            if !self.advance_index(volume)? {
                return Ok(None);
            }
        }
        let block =
            volume.read_data_block(self.table, &self.index, merge.read_ahead_count, self.end)?;
        volume.require_decoded(self.table, BlockCursor::seek(block, key)).map(Some)
    }

    /// Returns as many of the table's next blocks as are in memory. The read-ahead limits those from the cache.
    fn into_cached_blocks(
        mut self,
        merge: &Merge,
        volume: &mut Volume,
    ) -> Result<CachedBlocks, CacheMiss> {
        let (table, mut blocks) = (self.table, VecDeque::new());
        let max_count = table.get_resident().map_or(merge.read_ahead_count, |_| usize::MAX);
        let reaches_end = loop {
            if !self.advance_index(volume)? {
                break self.later_tables.is_empty();
            }
            let handle = volume.require_decoded(table, Ok(decode_handle(self.index.value())))?;
            match volume.find_loaded_block(table, handle) {
                _ if merge.is_skipped(table, Some(handle)) => {}
                Some(block) if blocks.len() < max_count => blocks.push_back(block),
                _ => break false,
            }
        };
        Ok(CachedBlocks { blocks, table_offset: table.extent.offset, reaches_end })
    }
}
