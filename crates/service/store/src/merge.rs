//! The ordered merge of memtables and runs behind scans, checkpoints, compactions and snapshots.

use std::ops::ControlFlow;
use std::sync::Arc;

use flushline_protocol::KeyRange;

use crate::CacheMiss;
use crate::block::BlockCursor;
use crate::cache::{BlockHandle, BlockId, BlockSet};
use crate::memtable::{Memtable, MemtableCursor};
use crate::table::{Run, Table};
use crate::volume::{Volume, decode_handle};

/// The read-ahead of a merge that reads whole runs, in blocks.
pub const SEQUENTIAL_READ_AHEAD_COUNT: usize = 63;

/// Both lists are ordered newest first, and every memtable is newer than every run.
pub struct Merge<'a> {
    pub memtables: Vec<&'a Memtable>,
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
        mut visit: impl FnMut(&[u8], Option<&[u8]>) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>, CacheMiss> {
        let mut cursors = self.seek_cursors(volume, next_key)?;
        // Cursor indexes, sorted by key and then by age. Consecutive keys tend to come from one
        // source, so reinsertion usually takes one comparison.
        let mut order: Vec<usize> = (0..cursors.len()).collect();
        order.sort_by_key(|&index| cursors[index].key());
        while let Some(&first) = order.first() {
            let cursor = &mut cursors[first];
            if cursor.key() >= next_key.as_slice() {
                cursor.key().clone_into(next_key);
                next_key.push(0);
                if visit(cursor.key(), cursor.value()).is_break() {
                    return Ok(ControlFlow::Break(()));
                }
            }
            if cursor.advance(self, volume)? {
                let rank = (cursors[first].key(), first);
                let is_smaller = |index: &&usize| (cursors[**index].key(), **index) < rank;
                let smaller_count = order[1..].iter().take_while(is_smaller).count();
                (0..smaller_count).for_each(|index| order.swap(index, index + 1));
            } else {
                order.remove(0);
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Like `visit_records`, for the keys below `end`. Returns `Continue` at the end of those.
    pub fn visit_range(
        &self,
        volume: &mut Volume,
        next_key: &mut Vec<u8>,
        end: Option<&[u8]>,
        mut visit: impl FnMut(&[u8], Option<&[u8]>) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>, CacheMiss> {
        let mut flow = ControlFlow::Continue(());
        let result = self.visit_records(volume, next_key, |key, value| {
            if end.is_some_and(|end| key >= end) {
                return ControlFlow::Break(());
            }
            flow = visit(key, value);
            flow
        });
        result.map(|_| flow)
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

    fn is_skipped(&self, table: &Table, handle: Option<BlockHandle>) -> bool {
        let id = handle.map(|handle| BlockId::new(&table.extent, handle));
        id.is_some_and(|id| self.skipped_blocks.contains(&id))
    }

    fn seek_cursors(&self, volume: &mut Volume, key: &[u8]) -> Result<Vec<Cursor<'_>>, CacheMiss> {
        let mut cursors = Vec::with_capacity(self.memtables.len() + self.runs.len());
        cursors.extend(
            self.memtables.iter().filter_map(|table| table.seek(key)).map(Cursor::Memtable),
        );
        // Continue after a miss, so that the reads of all runs overlap.
        let mut result = Ok(());
        for run in self.runs {
            let key = key.max(&run.start_key);
            match RunCursor::seek(self, volume, run.find_tables(key), key) {
                Ok(cursor) => cursors.extend(cursor.map(Cursor::Run)),
                Err(miss) => result = Err(miss),
            }
        }
        result.map(|()| cursors)
    }
}

enum Cursor<'a> {
    Memtable(MemtableCursor<'a>),
    Run(RunCursor<'a>),
}

impl Cursor<'_> {
    #[inline]
    fn key(&self) -> &[u8] {
        match self {
            Self::Memtable(cursor) => cursor.key,
            Self::Run(cursor) => cursor.block.key(),
        }
    }

    #[inline]
    fn value(&self) -> Option<&[u8]> {
        match self {
            Self::Memtable(cursor) => cursor.value,
            Self::Run(cursor) => cursor.block.value(),
        }
    }

    /// Returns false at the end of the source.
    #[inline]
    fn advance(&mut self, merge: &Merge, volume: &mut Volume) -> Result<bool, CacheMiss> {
        match self {
            Self::Memtable(cursor) => Ok(cursor.advance()),
            Self::Run(cursor) => cursor.advance(merge, volume),
        }
    }
}

struct RunCursor<'a> {
    table: &'a Table,
    later_tables: &'a [Table],
    index: BlockCursor,
    block: BlockCursor,
}

impl<'a> RunCursor<'a> {
    /// `key` must not exceed the last key of the first table.
    fn seek(
        merge: &Merge,
        volume: &mut Volume,
        mut tables: &'a [Table],
        key: &[u8],
    ) -> Result<Option<Self>, CacheMiss> {
        while let Some(table) = tables.split_off_first() {
            if merge.is_skipped(table, Some(table.index)) {
                continue;
            }
            let index = volume.inspect_block(table, table.index, Clone::clone)?;
            let mut index = volume.require_decoded(table, BlockCursor::seek(index, key))?;
            if let Some(block) = seek_block(merge, volume, table, &mut index, key)? {
                return Ok(Some(Self { table, later_tables: tables, index, block }));
            }
        }
        Ok(None)
    }

    fn advance(&mut self, merge: &Merge, volume: &mut Volume) -> Result<bool, CacheMiss> {
        if volume.require_decoded(self.table, self.block.advance().map(Some))? {
            return Ok(true);
        }
        if volume.require_decoded(self.table, self.index.advance().map(Some))?
            && let Some(block) = seek_block(merge, volume, self.table, &mut self.index, &[])?
        {
            self.block = block;
            return Ok(true);
        }
        let next = Self::seek(merge, volume, self.later_tables, &[])?;
        Ok(next.map(|next| *self = next).is_some())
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
