//! The LSM tree in memory: memtables above sorted runs. It may be ahead of the durable manifest.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use flushline_protocol::LogPosition;

use crate::batch_search::OlderLayers;
use crate::cache::BlockSet;
use crate::empty_ranges::EmptyRanges;
use crate::filter::KeyHash;
use crate::key::{KeyPrefix, compare_keys};
use crate::lookup_batch::{Lookup, LookupBatch, LookupId, MissingBlock, OlderRecord};
use crate::memtable::{MAX_PREFETCHED_VERSIONS, Memtable, VersionId, VersionIndex, Visibility};
use crate::merge::Merge;
use crate::record_map::{RecordId, RecordMap};
use crate::table::{Run, Table};
use crate::volume::Volume;
use crate::{CacheMiss, WriteBatch};

#[derive(Default)]
pub struct Tree {
    pub memtable: Memtable,
    /// Newest first. The log holds all their entries, so its size bounds theirs.
    pub immutable_memtables: VecDeque<Arc<Memtable>>,
    /// Newest first.
    pub runs: Vec<Arc<Run>>,
    /// The blocks of `runs` that a repair has replaced by newer records. They count as empty.
    pub dropped_blocks: BlockSet,
    /// The deletes that were checkpointed since the last compaction of all runs began.
    pub delete_count: u64,
    /// One for each [`Visibility`].
    pub saved_empty_ranges: EmptyRanges,
    pub executed_empty_ranges: EmptyRanges,
    /// The tombstones that scans have visited since the last `Store::advance`.
    pub scanned_tombstone_count: usize,
    /// See [`Self::get_last_read_key`].
    pub last_read_key: Vec<u8>,
    pub lookups: LookupBatch,
    /// The result of `count_rotations` for which `lookups` has its records.
    lookup_rotation_count: u64,
    /// The results of recent lookups in `runs`. A checkpoint clears it; a compaction changes no result.
    pub row_cache: RecordMap,
    /// The lookups that have searched `runs` since the last checkpoint or compaction step.
    pub search_count: u64,
    /// The tombstones that scans have passed since the last compaction that they caused.
    pub passed_tombstone_count: u64,
    /// The index of a checkpointed memtable, whose memory the next memtable reuses.
    pub spare_index: Option<VersionIndex>,
    /// Whether `runs` may have more resident tables than at the last check of their budget.
    pub has_new_tables: bool,
    /// `runs` hold exactly the entries up to this position.
    pub checkpoint: LogPosition,
    /// The memtables that checkpoints have written.
    pub checkpointed_count: u64,
    /// See `Store::count_full_compactions`.
    pub full_compaction_count: u64,
    /// Each snapshot holds a reference.
    pub snapshot_pin: Arc<()>,
}

/// Yields, newest first, the table of each run whose key range includes `key`.
#[inline(always)]
pub fn iter_candidate_tables<'a>(
    runs: &'a [Arc<Run>],
    key: &[u8],
) -> impl Iterator<Item = &'a Table> {
    let prefix = KeyPrefix::new(key);
    let runs = runs
        .iter()
        .filter(|run| run.start_key.is_empty() || compare_keys(&run.start_key, key).is_le());
    runs.filter_map(move |run| run.find_tables_by_prefix(key, prefix).first())
}

impl Tree {
    pub fn new(runs: Vec<Arc<Run>>, checkpoint: LogPosition) -> Self {
        Self {
            memtable: Memtable::new(checkpoint),
            runs,
            checkpoint,
            has_new_tables: true,
            ..Self::default()
        }
    }

    /// Adds writes that no entry has made to the saved state.
    pub fn apply_batch(&mut self, batch: &WriteBatch) {
        self.saved_empty_ranges.remove_puts(batch.as_bytes());
        self.executed_empty_ranges.remove_puts(batch.as_bytes());
        self.memtable.apply_batch(batch);
    }

    /// Returns the run that has the table, and the table's index in it.
    pub fn find_table(&self, extent_id: u64) -> Option<(&Run, usize)> {
        self.runs.iter().find_map(|run| {
            Some((&**run, run.tables.iter().position(|table| table.extent.id == extent_id)?))
        })
    }

    /// The result sees only saved versions.
    pub fn build_merge(&self, read_ahead_count: usize) -> Merge<'_> {
        let (memtables, skipped_blocks) = (self.iter_memtables().collect(), &self.dropped_blocks);
        Merge {
            memtables,
            visibility: Visibility::Saved,
            runs: &self.runs,
            skipped_blocks,
            read_ahead_count,
        }
    }

    /// Makes the memtable immutable, which queues it for a checkpoint.
    pub fn rotate_memtable(&mut self) {
        let next = self.memtable.split_off_unsaved(self.spare_index.take());
        self.immutable_memtables.push_front(Arc::new(std::mem::replace(&mut self.memtable, next)));
    }

    /// Returns the key of the last lookup, or that at which the visitor of the last scan stopped.
    pub fn get_last_read_key(&self) -> &[u8] {
        self.lookups.last_read_id.map_or(&self.last_read_key, |id| self.lookups.get_key(id))
    }

    /// Searches the newest memtable. `id` is that of `key` in `lookups`.
    #[inline(always)]
    pub fn find_newest_version(
        &mut self,
        Lookup { key, hash }: Lookup,
        id: Option<LookupId>,
        visibility: Visibility,
    ) -> Option<VersionId> {
        let (records, uncached_id) = (self.memtable.get_records(visibility), &mut None);
        let key_id = match id.filter(|_| self.lookup_rotation_count == self.count_rotations()) {
            Some(id) => &mut self.lookups.slots[id.0 as usize].key_id,
            None => uncached_id,
        };
        if key_id.is_none() {
            *key_id = records.find_key(key, hash);
        }
        records.resolve_key((*key_id)?)
    }

    pub fn is_pinned(&self) -> bool {
        Arc::strong_count(&self.snapshot_pin) > 1
    }

    pub fn compaction_backlog_bytes(&self) -> u64 {
        let inputs = (0..self.runs.len()).flat_map(|index| &self.runs[self.get_input_range(index)]);
        let memtable_sizes = self.immutable_memtables.iter().map(|memtable| memtable.size_bytes);
        inputs.map(|run| run.size_bytes()).chain(memtable_sizes).sum()
    }

    /// Returns the indexes of the runs that are being compacted into the run at `output_index`.
    pub fn get_input_range(&self, output_index: usize) -> Range<usize> {
        output_index + 1..output_index + 1 + self.runs[output_index].input_count
    }

    pub fn iter_memtables(&self) -> impl Iterator<Item = &Memtable> {
        std::iter::once(&self.memtable).chain(self.immutable_memtables.iter().map(Arc::as_ref))
    }

    /// Changes whenever records move below the newest memtable.
    #[inline(always)]
    fn count_rotations(&self) -> u64 {
        self.checkpointed_count + self.immutable_memtables.len() as u64
    }

    /// See [`crate::Store::adopt_lookups`].
    pub fn adopt_lookups(&mut self, volume: &mut Volume, lookups: LookupBatch) {
        lookups.prefetch_contents();
        (self.lookups, self.lookup_rotation_count) = (lookups, self.count_rotations());
        self.request_missing_blocks(volume);
        for chunk in self.lookups.slots.chunks(MAX_PREFETCHED_VERSIONS) {
            self.memtable.prefetch_writes(chunk.iter().map(|slot| slot.hash));
        }
    }

    /// Searches for the new keys of `lookups`, and starts the reads of the blocks that they lack.
    pub fn search_keys(&mut self, volume: &mut Volume, visit: impl FnMut(LookupId, &[u8], &[u8])) {
        if self.lookups.searched_count == 0 {
            self.lookup_rotation_count = self.count_rotations();
        }
        let (blocks, newest) =
            (volume.cache.share_blocks(), self.memtable.get_records(Visibility::Executed));
        self.search_count += self.lookups.search_layers(
            newest,
            OlderLayers {
                memtables: self.immutable_memtables.iter(),
                row_cache: Some(&mut self.row_cache),
                runs: &self.runs,
                blocks: &blocks,
            },
            visit,
        );
        self.request_missing_blocks(volume);
    }

    fn request_missing_blocks(&mut self, volume: &mut Volume) {
        let LookupBatch { keys, slots, missing_blocks, .. } = &mut self.lookups;
        for MissingBlock { id, extent_id, handle } in missing_blocks.drain(..) {
            let slot = &mut slots[id.0 as usize];
            let Lookup { key, hash } = slot.get_lookup(keys);
            // A reader does not see the row cache.
            let table = iter_candidate_tables(&self.runs, key)
                .find(|table| table.extent.id == extent_id)
                .filter(|_| self.row_cache.find_id(key, hash).is_none());
            let miss = table.and_then(|table| volume.inspect_block(table, handle, |_| ()).err());
            if slot.older == OlderRecord::Uncached {
                slot.older = miss.map_or(OlderRecord::Unknown, OlderRecord::Loading);
            }
        }
    }

    /// Returns the value of a key that the newest memtable lacks. `id` is that of the key in `lookups`.
    #[inline(always)]
    pub fn find_older_value(
        &mut self,
        volume: &mut Volume,
        Lookup { key, hash }: Lookup,
        id: Option<LookupId>,
    ) -> Result<Option<&[u8]>, CacheMiss> {
        let id = id.filter(|_| self.lookup_rotation_count == self.count_rotations());
        match id.map(|id| self.lookups.get_older_record(id)) {
            Some(OlderRecord::Known(range)) => Ok(range.map(|range| self.lookups.get_value(range))),
            Some(OlderRecord::Loading(miss)) if volume.cache.is_pending(miss.0) => Err(miss),
            _ => self.search_older_layers(volume, key, hash),
        }
    }

    #[inline(never)]
    fn search_older_layers(
        &mut self,
        volume: &mut Volume,
        key: &[u8],
        hash: KeyHash,
    ) -> Result<Option<&[u8]>, CacheMiss> {
        // The borrow checker rejects a conditional return of the value, so this first finds its location.
        for index in 0..self.immutable_memtables.len() {
            let records = self.immutable_memtables[index].get_records(Visibility::Saved);
            if let Some(id) = records.find_version(key, hash) {
                return Ok(self.immutable_memtables[index].get_version(id).value);
            }
        }
        let id = match self.row_cache.find_id(key, hash) {
            Some(id) => id,
            None => self.search_runs(volume, key, hash)?,
        };
        Ok(self.row_cache.get_value(id))
    }

    /// Adds the result to the row cache.
    fn search_runs(
        &mut self,
        volume: &mut Volume,
        key: &[u8],
        hash: KeyHash,
    ) -> Result<RecordId, CacheMiss> {
        self.search_count += 1;
        let mut first_miss = None;
        for table in iter_candidate_tables(&self.runs, key) {
            let copy;
            let record = if let Some(resident) = table.get_resident() {
                resident.find_record(key, hash)
            } else {
                // Most keys are in older runs, so the reads of all runs should overlap.
                let result = volume.find_record(table, key, hash, &self.dropped_blocks);
                first_miss = first_miss.or(result.as_ref().err().copied());
                copy = result.unwrap_or_default();
                copy.as_ref().map(Option::as_deref)
            };
            if let Some(value) = record {
                return first_miss
                    .map_or_else(|| Ok(self.row_cache.add_record(key, hash, value)), Err);
            }
        }
        first_miss.map_or_else(|| Ok(self.row_cache.add_record(key, hash, None)), Err)
    }
}
