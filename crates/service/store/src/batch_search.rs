//! Searches for the keys of a [`LookupBatch`].
//!
//! One lookup is a chain of two to ten dependent CPU cache misses. Here every step runs for all keys
//! before the next one starts, so the misses of different keys overlap. A key that meets damage is left
//! to the lookup itself.

use std::sync::Arc;

use crate::block::{BlockSearch, Successor};
use crate::cache::{BlockHandle, BlockId, SharedBlocks};
use crate::cpu_cache::prefetch_bytes;
use crate::filter::FilterLine;
use crate::lookup_batch::{
    Lookup, LookupBatch, LookupId, MissingBlock, OlderRecord, Slot, append_bytes,
};
use crate::memtable::{MAX_PREFETCHED_VERSIONS, Memtable, Records, Visibility};
use crate::record_map::RecordMap;
use crate::table::{Run, Table};
use crate::tree::iter_candidate_tables;
use crate::volume::decode_handle;

/// Everything below the newest memtable.
pub struct OlderLayers<'a, M> {
    /// Yields the immutable memtables, newest first.
    pub memtables: M,
    /// Gets the results that have needed cached blocks. A resident table is as fast as this cache.
    pub row_cache: Option<&'a mut RecordMap>,
    pub runs: &'a [Arc<Run>],
    pub blocks: &'a SharedBlocks,
}

/// A table whose range includes a key.
struct Candidate<'a> {
    table: &'a Table,
    /// `None` if the filter is not cached.
    filter_line: Option<FilterLine<'a>>,
}

/// A lookup that continues in the block `handle` of the first of `candidates`.
#[derive(Clone, Copy)]
struct Search<'a, 'c> {
    id: LookupId,
    lookup: Lookup<'c>,
    candidates: &'c [Candidate<'a>],
    handle: BlockHandle,
    has_used_blocks: bool,
}

impl<'a> Search<'a, '_> {
    #[inline(always)]
    fn get_table(&self) -> &'a Table {
        self.candidates[0].table
    }
}

/// The outputs of the searches.
struct Results<'a, 'b, V> {
    slots: &'b mut [Slot],
    values: &'b mut Vec<u8>,
    row_cache: Option<&'a mut RecordMap>,
    missing_blocks: &'b mut Vec<MissingBlock>,
    visit: V,
}

impl LookupBatch {
    /// Returns the number of keys that have reached the runs.
    #[inline(always)]
    pub(crate) fn search_layers<'a>(
        &mut self,
        newest: Records,
        older: OlderLayers<'a, impl Iterator<Item = &'a Arc<Memtable>> + Clone>,
        mut visit: impl FnMut(LookupId, &[u8], &[u8]),
    ) -> u64 {
        let OlderLayers { memtables, row_cache, runs, blocks } = older;
        let Self { keys, values, slots, missing_blocks, .. } = self;
        let first_index = std::mem::replace(&mut self.searched_count, slots.len());
        let rows = row_cache.as_deref().filter(|rows| rows.size_bytes() > 0);
        for hash in slots[first_index..].iter().map(|slot| slot.hash) {
            newest.index.prefetch_slot(hash);
            memtables.clone().for_each(|memtable| memtable.prefetch_slot(hash));
            rows.inspect(|rows| rows.prefetch_slot(hash));
        }
        for chunk in slots[first_index..].chunks(MAX_PREFETCHED_VERSIONS) {
            let hashes = chunk.iter().map(|slot| slot.hash);
            newest.prefetch_versions(hashes.clone());
            for memtable in memtables.clone() {
                memtable.get_records(Visibility::Saved).prefetch_versions(hashes.clone());
            }
        }

        let key_count = slots.len() - first_index;
        let mut candidates = Vec::with_capacity(key_count * runs.len());
        let mut pending = Vec::with_capacity(key_count);
        'keys: for (index, slot) in slots.iter_mut().enumerate().skip(first_index) {
            let (id, lookup @ Lookup { key, hash }) =
                (LookupId(index as u32), slot.get_lookup(keys));
            slot.newest = newest.find_version(key, hash);
            if let Some(version_id) = slot.newest {
                newest.get_write(version_id).1.inspect(|value| visit(id, key, value));
                continue;
            }
            let mut record_value = |value: Option<&[u8]>| {
                let value = value.inspect(|value| visit(id, key, value));
                slot.older = OlderRecord::Known(value.map(|value| append_bytes(values, value)));
            };
            for memtable in memtables.clone() {
                if let Some(value) = memtable.get_records(Visibility::Saved).find_value(key, hash) {
                    record_value(value);
                    continue 'keys;
                }
            }
            if let Some(rows) = rows
                && let Some(row_id) = rows.find_id(key, hash)
            {
                record_value(rows.get_value(row_id));
                continue;
            }
            let first_candidate = candidates.len();
            for table in iter_candidate_tables(runs, key) {
                candidates.push(Candidate::prefetch(blocks, table, lookup));
            }
            pending.push((id, lookup, first_candidate..candidates.len()));
        }

        for (_, lookup, range) in &pending {
            let residents =
                candidates[range.clone()].iter().filter_map(|it| it.table.get_resident());
            residents.for_each(|resident| resident.prefetch_filtered_slot(lookup.hash));
        }

        let search_count = pending.len() as u64;
        let mut results = Results { slots, values, row_cache, missing_blocks, visit };
        let mut searches = Vec::with_capacity(pending.len());
        for (id, lookup, range) in pending {
            let (candidates, handle) = (&candidates[range], BlockHandle { offset: 0, length: 0 });
            let search = Search { id, lookup, candidates, handle, has_used_blocks: false };
            results.select_table(search, &mut searches);
        }
        results.run_searches(blocks, searches);
        search_count
    }
}

impl<'a> Candidate<'a> {
    #[inline(always)]
    fn prefetch(blocks: &'a SharedBlocks, table: &'a Table, lookup: Lookup) -> Self {
        let mut filter_line = Some(FilterLine::FULL);
        if let Some(resident) = table.get_resident() {
            resident.prefetch_slot(lookup.hash);
        } else if let Some(handle) = table.filter {
            let filter = get_block(blocks, table, handle);
            filter_line = filter.map(|filter| FilterLine::new(filter, lookup.hash));
            filter_line.iter().for_each(|line| prefetch_bytes(line.0));
        }
        Self { table, filter_line }
    }
}

impl<'a, V: FnMut(LookupId, &[u8], &[u8])> Results<'a, '_, V> {
    /// Adds `search` to `searches` at its first candidate that may have the key, or else finishes it.
    #[inline(always)]
    fn select_table<'c>(&mut self, mut search: Search<'a, 'c>, searches: &mut Vec<Search<'a, 'c>>) {
        while let [Candidate { table, filter_line }, older @ ..] = search.candidates {
            let resident = table.get_resident();
            search.has_used_blocks |= resident.is_none();
            let may_have_key = match (resident, filter_line) {
                (Some(resident), _) => resident.prefetch_record(search.lookup.hash),
                (None, Some(line)) => line.may_contain(search.lookup.hash),
                (None, None) => {
                    self.add_missing_block(&search, table.filter.expect("it was not cached"));
                    false
                }
            };
            if may_have_key {
                return searches.push(Search { handle: table.index, ..search });
            }
            search.candidates = older;
        }
        self.finish_search(&search, None);
    }

    #[inline(always)]
    fn skip_table<'c>(&mut self, search: &Search<'a, 'c>, searches: &mut Vec<Search<'a, 'c>>) {
        self.select_table(Search { candidates: &search.candidates[1..], ..*search }, searches);
    }

    /// The search then continues. Most keys are in older runs, so the reads of all runs should overlap.
    #[cold]
    fn add_missing_block(&mut self, search: &Search<'a, '_>, handle: BlockHandle) {
        let (id, table) = (search.id, search.get_table());
        self.slots[id.0 as usize].older = OlderRecord::Uncached;
        self.missing_blocks.push(MissingBlock { id, extent_id: table.extent.id, handle });
    }

    #[inline(always)]
    fn finish_search(&mut self, search: &Search, value: Option<&[u8]>) {
        let (Lookup { key, hash }, slot) = (search.lookup, &mut self.slots[search.id.0 as usize]);
        if matches!(slot.older, OlderRecord::Uncached) {
            return;
        }
        value.inspect(|value| (self.visit)(search.id, key, value));
        slot.older = OlderRecord::Known(value.map(|value| append_bytes(self.values, value)));
        if search.has_used_blocks
            && let Some(rows) = &mut self.row_cache
        {
            rows.add_record(key, hash, value);
        }
    }

    fn run_searches<'c>(&mut self, blocks: &SharedBlocks, mut searches: Vec<Search<'a, 'c>>) {
        let (mut next_searches, mut index_searches, mut data_searches) = (vec![], vec![], vec![]);
        while !searches.is_empty() {
            for search in &searches {
                let Lookup { key, hash } = search.lookup;
                match search.get_table().get_resident().map(|it| it.find_record(key, hash)) {
                    Some(Some(value)) => self.finish_search(search, value),
                    Some(None) => self.skip_table(search, &mut next_searches),
                    None => index_searches.push(*search),
                }
            }
            for (search, entry) in self.search_blocks(blocks, &index_searches, &mut next_searches) {
                let handle = decode_handle(entry.value);
                data_searches.extend(handle.map(|handle| Search { handle, ..*search }));
            }
            for (search, found) in self.search_blocks(blocks, &data_searches, &mut next_searches) {
                match found.is_exact {
                    true => self.finish_search(search, found.value),
                    false => self.skip_table(search, &mut next_searches),
                }
            }
            searches.clear();
            index_searches.clear();
            data_searches.clear();
            searches.append(&mut next_searches);
        }
    }

    /// Returns the successor of the key of each search in its block. A search whose block is not cached
    /// moves to `next_searches`, and one whose block is malformed ends without a result.
    fn search_blocks<'b, 'c, 's>(
        &mut self,
        blocks: &'b SharedBlocks,
        searches: &'s [Search<'a, 'c>],
        next_searches: &mut Vec<Search<'a, 'c>>,
    ) -> Vec<(&'s Search<'a, 'c>, Successor<'b>)>
    where
        'c: 'b,
    {
        let mut cached = Vec::with_capacity(searches.len());
        for search in searches {
            if let Some(block) = get_block(blocks, search.get_table(), search.handle) {
                cached.push((search, block));
            } else {
                self.add_missing_block(search, search.handle);
                self.skip_table(search, next_searches);
            }
        }
        cached.iter().for_each(|(_, block)| BlockSearch::prefetch_footer(block));
        let mut block_searches = Vec::with_capacity(cached.len());
        for (search, block) in cached {
            if let Ok(block_search) = BlockSearch::new(block, search.lookup.key) {
                block_searches.push((search, block_search));
            }
        }
        block_searches.retain_mut(|(_, block_search)| block_search.select_interval().is_ok());
        let mut successors = Vec::with_capacity(block_searches.len());
        for (search, block_search) in &block_searches {
            if let Ok(Some(successor)) = block_search.find_successor() {
                successors.push((*search, successor));
            }
        }
        successors
    }
}

#[inline]
fn get_block<'a>(blocks: &'a SharedBlocks, table: &Table, handle: BlockHandle) -> Option<&'a [u8]> {
    Some(blocks.get_block(BlockId::new(&table.extent, handle))?)
}
