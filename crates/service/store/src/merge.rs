//! The ordered merge of memtables and runs behind scans, checkpoints, compactions and snapshots.

use std::ops::ControlFlow;
use std::sync::Arc;

use crate::CacheMiss;
use crate::block::BlockCursor;
use crate::memtable::{Memtable, MemtableCursor};
use crate::table::{Run, Table};
use crate::volume::Volume;

/// The read-ahead of a merge that reads whole runs, in blocks.
pub const SEQUENTIAL_READ_AHEAD_COUNT: usize = 63;

/// Both lists are ordered newest first, and every memtable is newer than every run.
pub struct Merge<'a> {
    pub memtables: Vec<&'a Memtable>,
    pub runs: &'a [Arc<Run>],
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
            if cursor.advance(volume, self.read_ahead_count)? {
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

    fn seek_cursors(&self, volume: &mut Volume, key: &[u8]) -> Result<Vec<Cursor<'_>>, CacheMiss> {
        let mut cursors = Vec::with_capacity(self.memtables.len() + self.runs.len());
        cursors.extend(
            self.memtables.iter().filter_map(|table| table.seek(key)).map(Cursor::Memtable),
        );
        // Continue after a miss, so that the reads of all runs overlap.
        let mut result = Ok(());
        for run in self.runs {
            let key = key.max(&run.start_key);
            match RunCursor::seek(volume, run.find_tables(key), key, self.read_ahead_count) {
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
    fn advance(&mut self, volume: &mut Volume, read_ahead_count: usize) -> Result<bool, CacheMiss> {
        match self {
            Self::Memtable(cursor) => Ok(cursor.advance()),
            Self::Run(cursor) => cursor.advance(volume, read_ahead_count),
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
        volume: &mut Volume,
        tables: &'a [Table],
        key: &[u8],
        read_ahead_count: usize,
    ) -> Result<Option<Self>, CacheMiss> {
        let Some((table, later_tables)) = tables.split_first() else { return Ok(None) };
        let index = volume.inspect_block(table, table.index, Clone::clone)?;
        let index = volume.require_decoded(table, BlockCursor::seek(index, key))?;
        let block = volume.read_data_block(table, &index, read_ahead_count)?;
        let block = volume.require_decoded(table, BlockCursor::seek(block, key))?;
        Ok(Some(Self { table, later_tables, index, block }))
    }

    fn advance(&mut self, volume: &mut Volume, read_ahead_count: usize) -> Result<bool, CacheMiss> {
        if volume.require_decoded(self.table, self.block.advance().map(Some))? {
            return Ok(true);
        }
        if volume.require_decoded(self.table, self.index.advance().map(Some))? {
            let block = volume.read_data_block(self.table, &self.index, read_ahead_count)?;
            self.block = volume.require_decoded(self.table, BlockCursor::seek(block, &[]))?;
            return Ok(true);
        }
        let next = Self::seek(volume, self.later_tables, &[], read_ahead_count)?;
        Ok(next.map(|next| *self = next).is_some())
    }
}
