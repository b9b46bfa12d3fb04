//! Frees space when a compaction cannot: a damaged block stops it, or its next table does not fit.
//!
//! A *pass* rewrites a few adjacent tables of one run at a time, oldest run first, and replaces them in place.
//! It omits the records that a newer run hides, and the tombstones that hide nothing. So it changes no lookup,
//! needs no space beyond that of one group, and leaves each damaged table as it is, in case the error is transient.

use std::collections::{BTreeSet, VecDeque};
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use flushline_faults::{Limit, LimitName};

use crate::memtable::Visibility;
use crate::merge::{Merge, SEQUENTIAL_READ_AHEAD_COUNT};
use crate::table::{Run, Table, TableBuilder};
use crate::tree::Tree;
use crate::volume::Volume;
use crate::{CacheMiss, ReadToken, StoreConfig, StoreError};

/// Bounds the time for which one step delays other work.
const MAX_STEP_RECORDS: Limit<usize> = Limit::new(LimitName::StepRecords, 4096);
/// Small tables are rewritten together up to this size, because padding would absorb the gain of each.
const SMALL_GROUP_BYTES: u64 = 64 << 10;
/// A group is rewritten if this fraction of its records is obsolete.
const MIN_GAIN_DIVISOR: u64 = 32;

type Record = (Vec<u8>, Option<Vec<u8>>);

/// The extent ids of the tables that a pass has yet to visit.
#[derive(Default)]
pub struct PruningPass(VecDeque<u64>);

impl PruningPass {
    pub fn new(tree: &Tree) -> Self {
        let tables = tree.runs.iter().rev().flat_map(|run| &run.tables);
        Self(tables.map(|table| table.extent.id).collect())
    }

    /// Returns `None` at the end of the pass.
    pub fn start_rewrite(&mut self, tree: &Tree, volume: &Volume) -> Option<Rewrite> {
        let damaged_ids = collect_damaged_extents(tree, volume);
        let max_bytes = SMALL_GROUP_BYTES.min(volume.allocator.pruning_reserve_bytes());
        while let Some(extent_id) = self.0.pop_front() {
            let mut runs = tree.runs.iter().enumerate();
            let Some((run_index, start)) = runs.find_map(|(run_index, run)| {
                Some((run_index, run.tables.iter().position(|table| table.extent.id == extent_id)?))
            }) else {
                continue;
            };
            let tables = &tree.runs[run_index].tables;
            // The last key of its predecessor bounds the key range of a damaged table, which must not grow.
            let can_rewrite = |index: usize| {
                tables
                    .iter()
                    .skip(index)
                    .take(2)
                    .all(|table| !damaged_ids.contains(&table.extent.id))
            };
            if !can_rewrite(start) {
                continue;
            }
            let (mut end, mut size_bytes) = (start + 1, tables[start].extent.padded_bytes());
            while let Some(next) = tables.get(end)
                && size_bytes + next.extent.padded_bytes() <= max_bytes
                && can_rewrite(end)
            {
                self.0.pop_front_if(|id| *id == next.extent.id);
                (end, size_bytes) = (end + 1, size_bytes + next.extent.padded_bytes());
            }
            return Some(Rewrite { run_index, tables: start..end, ..Rewrite::default() });
        }
        None
    }
}

/// Returns the ids of the extents that have a damaged block which no repair has replaced.
pub fn collect_damaged_extents(tree: &Tree, volume: &Volume) -> BTreeSet<u64> {
    volume.cache.bad_blocks.difference(&tree.dropped_blocks).map(|id| id.extent_id).collect()
}

/// The rewrite of one group. It must be dropped when the runs change or a block is found damaged.
#[derive(Default)]
pub struct Rewrite {
    run_index: usize,
    tables: Range<usize>,
    /// The records below this key are read.
    next_key: Vec<u8>,
    is_read: bool,
    unchecked: VecDeque<Record>,
    kept: VecDeque<Record>,
    obsolete_bytes: u64,
    builder: Option<TableBuilder>,
    output: Vec<Table>,
}

pub enum RewriteProgress {
    Running,
    Waiting(ReadToken),
    Replaced,
    /// The tables stay as they are.
    Skipped,
}

impl Rewrite {
    pub fn run_step(
        &mut self,
        config: &StoreConfig,
        tree: &mut Tree,
        volume: &mut Volume,
    ) -> RewriteProgress {
        let result = if !self.unchecked.is_empty() {
            self.check_records(tree, volume)
        } else if !self.is_read {
            self.read_records(tree, volume)
        } else {
            return self.write_table(config, tree, volume).unwrap_or(RewriteProgress::Skipped);
        };
        match result {
            Ok(()) => RewriteProgress::Running,
            Err(CacheMiss(ReadToken::REPAIR)) => RewriteProgress::Skipped,
            Err(CacheMiss(token)) => RewriteProgress::Waiting(token),
        }
    }

    fn get_input<'a>(&self, tree: &'a Tree) -> &'a [Table] {
        &tree.runs[self.run_index].tables[self.tables.clone()]
    }

    fn read_records(&mut self, tree: &Tree, volume: &mut Volume) -> Result<(), CacheMiss> {
        let runs = [Arc::new(Run { tables: self.get_input(tree).to_vec(), ..Run::default() })];
        let merge = Merge {
            visibility: Visibility::Saved,
            memtables: Vec::new(),
            runs: &runs,
            skipped_blocks: &tree.dropped_blocks,
            read_ahead_count: SEQUENTIAL_READ_AHEAD_COUNT,
        };
        let flow = merge.visit_records(volume, &mut self.next_key, |key, value| {
            self.unchecked.push_back((key.to_vec(), value.map(<[u8]>::to_vec)));
            let is_full = self.unchecked.len() >= MAX_STEP_RECORDS.get();
            if is_full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        self.is_read = flow.is_continue();
        Ok(())
    }

    fn check_records(&mut self, tree: &Tree, volume: &mut Volume) -> Result<(), CacheMiss> {
        while let Some(record) = self.unchecked.front() {
            if self.is_obsolete(tree, volume, record)? {
                self.obsolete_bytes +=
                    (record.0.len() + record.1.as_ref().map_or(0, Vec::len)) as u64;
                self.unchecked.pop_front();
            } else {
                self.kept.extend(self.unchecked.pop_front());
            }
        }
        Ok(())
    }

    /// A record stays if the answer depends on a damaged block.
    fn is_obsolete(
        &self,
        tree: &Tree,
        volume: &mut Volume,
        (key, value): &Record,
    ) -> Result<bool, CacheMiss> {
        if *key < tree.runs[self.run_index].start_key {
            return Ok(true);
        }
        let mut find_record = |runs| {
            let skipped_blocks = &tree.dropped_blocks;
            Merge {
                memtables: Vec::new(),
                visibility: Visibility::Saved,
                runs,
                skipped_blocks,
                read_ahead_count: 0,
            }
            .find_record(volume, key)
        };
        let result = find_record(&tree.runs[..self.run_index]).and_then(|newer| {
            Ok(newer.is_some()
                || value.is_none()
                    && find_record(&tree.runs[self.run_index + 1..])?.flatten().is_none())
        });
        if result == Err(CacheMiss(ReadToken::REPAIR)) { Ok(false) } else { result }
    }

    /// Writes the next table of the output, and after the last replaces the group.
    fn write_table(
        &mut self,
        config: &StoreConfig,
        tree: &mut Tree,
        volume: &mut Volume,
    ) -> Result<RewriteProgress, StoreError> {
        let input = self.get_input(tree);
        let sum_bytes = |tables: &[Table]| -> u64 {
            tables.iter().map(|table| table.extent.padded_bytes()).sum()
        };
        let has_dropped_blocks = (tree.dropped_blocks.iter())
            .any(|id| input.iter().any(|table| table.extent.id == id.extent_id));
        let has_gain = self.obsolete_bytes * MIN_GAIN_DIVISOR >= sum_bytes(input);
        if !has_gain && !has_dropped_blocks && !self.kept.is_empty() {
            return Ok(RewriteProgress::Skipped);
        }
        let builder = self.builder.get_or_insert_with(|| {
            let is_oldest_run = input.iter().any(|table| table.filter.is_none());
            TableBuilder::new(*config, &mut volume.allocator, is_oldest_run)
        });
        while let Some((key, value)) =
            self.kept.pop_front_if(|(key, value)| !builder.is_full_for(key, value.as_deref()))
        {
            builder.add_record(&key, value.as_deref());
        }
        if let Some(encoded) = builder.encode_table() {
            self.output.push(volume.write_table(builder, encoded)?);
        }
        if sum_bytes(&self.output) >= sum_bytes(input) {
            return Ok(RewriteProgress::Skipped);
        }
        if !self.kept.is_empty() {
            return Ok(RewriteProgress::Running);
        }
        let run = Arc::make_mut(&mut tree.runs[self.run_index]);
        run.tables.splice(self.tables.clone(), self.output.drain(..));
        Ok(RewriteProgress::Replaced)
    }
}
