//! The ordered merge of memtables and runs behind scans, checkpoints, compactions and snapshots.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use flushline_protocol::KeyRange;

use crate::CacheMiss;
use crate::batch::Write;
use crate::block::BlockCursor;
use crate::cache::{BlockHandle, BlockId, BlockSet};
use crate::filter::KeyHash;
use crate::key::{KeyPrefix, compare_keys};
use crate::memtable::{Memtable, MemtableCursor, Visibility};
use crate::table::{Run, Table};
use crate::tree::iter_candidate_tables;
use crate::volume::{Volume, decode_handle};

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
        mut visit: impl FnMut(&[u8], Option<&[u8]>) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>, CacheMiss> {
        let mut cursors = Vec::with_capacity(self.memtables.len() + self.runs.len());
        let memtables = self
            .memtables
            .iter()
            .filter_map(|memtable| memtable.seek(next_key, end, self.visibility));
        cursors.extend(memtables.map(Cursor::Memtable));
        self.seek_runs(volume, next_key, |block, run| cursors.push(Cursor::Run(block, run)))?;
        let is_past_end = |key: &[u8]| end.is_some_and(|end| compare_keys(key, end).is_ge());
        let (advance_run, mut flow) = (
            |block: &mut _, run: &mut RunCursor| run.advance(block, self, volume),
            ControlFlow::Continue(()),
        );
        let result = merge_cursors(cursors, next_key, advance_run, |key, value| {
            if is_past_end(key) {
                return ControlFlow::Break(());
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
        self.seek_runs(volume, key, |block, run| cursors.push((block, run)))?;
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

    /// Calls `add_cursor` for each run that has a key at or above `key`.
    fn seek_runs<'a>(
        &'a self,
        volume: &mut Volume,
        key: &[u8],
        mut add_cursor: impl FnMut(BlockCursor, RunCursor<'a>),
    ) -> Result<(), CacheMiss> {
        // Continue after a miss, so that the reads of all runs overlap.
        let mut result = Ok(());
        for run in self.runs {
            let key = key.max(&run.start_key);
            match RunCursor::seek(self, volume, run.find_tables(key), key) {
                Ok(Some((block, run))) => add_cursor(block, run),
                Ok(None) => {}
                Err(miss) => result = Err(miss),
            }
        }
        result
    }
}

/// Implements [`Merge::visit_records`] on `cursors`, which are ordered newest first and are not below
/// `next_key`. `advance_run` is called if a block has no valid next record, and returns false at the end of
/// its run.
#[inline(always)]
pub fn merge_cursors<R, E>(
    cursors: Vec<Cursor<'_, R>>,
    next_key: &mut Vec<u8>,
    mut advance_run: impl FnMut(&mut BlockCursor, &mut R) -> Result<bool, E>,
    mut visit: impl FnMut(&[u8], Option<&[u8]>) -> ControlFlow<()>,
) -> Result<ControlFlow<()>, E> {
    let mut queue = CursorQueue::new(cursors);
    let Some(&(_, mut first)) = queue.order.last() else { return Ok(ControlFlow::Continue(())) };
    let result = loop {
        let (key, value) = queue.cursors[first].get_record();
        if visit(key, value).is_break() {
            break Ok(ControlFlow::Break(()));
        }
        // An error leaves the first cursor on the visited key.
        if let Err(error) = queue.skip_first_key(&mut advance_run) {
            break Err(error);
        }
        match queue.order.last() {
            Some(&(_, index)) => first = index,
            None => break Ok(ControlFlow::Continue(())),
        }
    };
    queue.cursors[first].key().clone_into(next_key);
    next_key.push(0);
    result
}

struct CursorQueue<'a, R> {
    cursors: Vec<Cursor<'a, R>>,
    /// The key prefixes and the indexes of the cursors that have records. The last has the smallest key, and
    /// is the newest with that key. The prefix of a sole cursor is not updated.
    order: Vec<(KeyPrefix, usize)>,
}

impl<'a, R> CursorQueue<'a, R> {
    fn new(cursors: Vec<Cursor<'a, R>>) -> Self {
        let prefixes = cursors.iter().map(|cursor| KeyPrefix::new(cursor.key()));
        let mut order = Vec::from_iter(prefixes.zip(0..));
        order.sort_unstable_by_key(|&(prefix, index)| {
            Reverse((prefix, cursors[index].key(), index))
        });
        Self { cursors, order }
    }

    /// Advances every cursor on the smallest key, the newest one last.
    #[inline(always)]
    fn skip_first_key<E>(
        &mut self,
        advance_run: &mut impl FnMut(&mut BlockCursor, &mut R) -> Result<bool, E>,
    ) -> Result<(), E> {
        loop {
            let is_repeated = matches!(self.order[..], [.., (prefix, older), (other, newest)]
                if prefix == other && self.cursors[older].key() == self.cursors[newest].key());
            self.advance_cursor(self.order.len() - 1 - usize::from(is_repeated), advance_run)?;
            if !is_repeated {
                return Ok(());
            }
        }
    }

    /// Consecutive keys tend to come from one source, so the reinsertion usually takes one comparison.
    #[inline(always)]
    fn advance_cursor<E>(
        &mut self,
        mut rank: usize,
        advance_run: &mut impl FnMut(&mut BlockCursor, &mut R) -> Result<bool, E>,
    ) -> Result<(), E> {
        let index = self.order[rank].1;
        let has_record = match &mut self.cursors[index] {
            Cursor::Memtable(cursor) => cursor.advance(),
            Cursor::Run(block, run) => block.advance() == Ok(true) || advance_run(block, run)?,
        };
        if !has_record {
            self.order.remove(rank);
        } else if self.order.len() > 1 {
            let (cursors, order) = (&self.cursors, &mut self.order[..]);
            let key = cursors[index].key();
            let prefix = KeyPrefix::new(key);
            while let Some(&(other_prefix, other)) = order.get(rank.wrapping_sub(1))
                && other_prefix.is_below(prefix, || (cursors[other].key(), other) < (key, index))
            {
                order[rank] = (other_prefix, other);
                rank -= 1;
            }
            order[rank] = (prefix, index);
        }
        Ok(())
    }
}

/// `R` provides the later blocks of a run.
pub enum Cursor<'a, R> {
    Memtable(MemtableCursor<'a>),
    Run(BlockCursor, R),
}

impl<R> Cursor<'_, R> {
    #[inline(always)]
    fn key(&self) -> &[u8] {
        match self {
            Self::Memtable(cursor) => cursor.key,
            Self::Run(block, _) => block.key(),
        }
    }

    #[inline(always)]
    fn get_record(&self) -> Write<'_> {
        match self {
            Self::Memtable(cursor) => (cursor.key, cursor.value),
            Self::Run(block, _) => (block.key(), block.value()),
        }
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
    /// `None` in a resident table, whose records are all in one block.
    index: Option<BlockCursor>,
}

impl<'a> RunCursor<'a> {
    /// `key` must not exceed the last key of the first table.
    fn seek(
        merge: &Merge,
        volume: &mut Volume,
        mut tables: &'a [Table],
        key: &[u8],
    ) -> Result<Option<(BlockCursor, Self)>, CacheMiss> {
        while let Some(table) = tables.split_off_first() {
            if let Some(resident) = table.get_resident() {
                let block = volume.require_decoded(table, Ok(resident.seek(key)))?;
                return Ok(Some((block, Self { table, later_tables: tables, index: None })));
            }
            if merge.is_skipped(table, Some(table.index)) {
                continue;
            }
            let index = volume.inspect_block(table, table.index, Clone::clone)?;
            let mut index = volume.require_decoded(table, BlockCursor::seek(index, key))?;
            if let Some(block) = seek_block(merge, volume, table, &mut index, key)? {
                return Ok(Some((block, Self { table, later_tables: tables, index: Some(index) })));
            }
        }
        Ok(None)
    }

    /// Moves `block`, which has no valid next record, to the next block. Returns false at the end of the run.
    fn advance(
        &mut self,
        block: &mut BlockCursor,
        merge: &Merge,
        volume: &mut Volume,
    ) -> Result<bool, CacheMiss> {
        volume.require_decoded(self.table, block.advance().map(Some))?;
        if let Some(index) = &mut self.index
            && volume.require_decoded(self.table, index.advance().map(Some))?
            && let Some(next) = seek_block(merge, volume, self.table, index, &[])?
        {
            *block = next;
            return Ok(true);
        }
        let next = Self::seek(merge, volume, self.later_tables, &[])?;
        Ok(next.map(|next| (*block, *self) = next).is_some())
    }

    /// Returns as many of the table's next blocks as are cached, up to the read-ahead.
    fn into_cached_blocks(
        mut self,
        merge: &Merge,
        volume: &mut Volume,
    ) -> Result<CachedBlocks, CacheMiss> {
        let (table, mut blocks) = (self.table, VecDeque::new());
        let reaches_end = loop {
            let Some(index) = &mut self.index else { break self.later_tables.is_empty() };
            if !volume.require_decoded(table, index.advance().map(Some))? {
                break self.later_tables.is_empty();
            }
            let handle = volume.require_decoded(table, Ok(decode_handle(index.value())))?;
            match volume.cache.get_block(BlockId::new(&table.extent, handle)) {
                _ if merge.is_skipped(table, Some(handle)) => {}
                Some(block) if blocks.len() < merge.read_ahead_count => {
                    blocks.push_back(block.clone())
                }
                _ => break false,
            }
        };
        Ok(CachedBlocks { blocks, table_offset: table.extent.offset, reaches_end })
    }
}

/// Moves `index` past skipped blocks, and seeks `key` in its block. Returns `None` at the table's end.
fn seek_block(
    merge: &Merge,
    volume: &mut Volume,
    table: &Table,
    index: &mut BlockCursor,
    key: &[u8],
) -> Result<Option<BlockCursor>, CacheMiss> {
    while merge.is_skipped(table, decode_handle(index.value())) {
        if !volume.require_decoded(table, index.advance().map(Some))? {
            return Ok(None);
        }
    }
    let block = volume.read_data_block(table, index, merge.read_ahead_count)?;
    volume.require_decoded(table, BlockCursor::seek(block, key)).map(Some)
}
