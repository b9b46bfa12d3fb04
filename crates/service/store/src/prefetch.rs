//! Looks up many keys together, and leaves the results in the row cache.
//!
//! One lookup is a chain of two to ten dependent CPU cache misses. Here every step runs for all keys
//! before the next one starts, so the misses of different keys overlap. A key that needs a disk
//! read, or that meets a malformed block, is left to the lookup itself.

use std::sync::Arc;

use crate::block::{BlockSearch, Successor};
use crate::cache::{BlockCache, BlockHandle, BlockId, SharedBlocks};
use crate::cpu_cache::prefetch_bytes;
use crate::filter::{FilterLine, KeyHash};
use crate::record_map::RecordMap;
use crate::table::{Run, Table};
use crate::tree::{Tree, iter_candidate_tables};
use crate::volume::decode_handle;

/// The typical size of an entry and its inode in the row cache.
pub const ROW_BYTES: usize = 128;

#[derive(Clone, Copy)]
pub struct Lookup<'a> {
    pub key: &'a [u8],
    pub hash: KeyHash,
}

impl<'a> Lookup<'a> {
    #[inline(always)]
    pub fn new(key: &'a [u8]) -> Self {
        Self { key, hash: KeyHash::new(key) }
    }
}

/// A lookup that continues in the block `handle` of `table`.
#[derive(Clone, Copy)]
struct Search<'a> {
    lookup: Lookup<'a>,
    table: &'a Table,
    handle: BlockHandle,
    older_candidates: &'a [Candidate<'a>],
}

/// A table whose range includes a key, and that table's filter unless it is resident.
type Candidate<'a> = (&'a Table, FilterLine<'a>);

impl<'a> Search<'a> {
    /// Returns `None` if all `candidates` exclude the key.
    #[inline(always)]
    fn start(lookup: Lookup<'a>, candidates: &'a [Candidate<'a>]) -> Option<Self> {
        let index = candidates.iter().position(|(table, line)| match table.get_resident() {
            Some(resident) => resident.prefetch_record(lookup.hash),
            None => line.may_contain(lookup.hash),
        })?;
        let (table, older_candidates) = (candidates[index].0, &candidates[index + 1..]);
        Some(Self { lookup, table, handle: table.index, older_candidates })
    }
}

impl Tree {
    pub fn prefetch_records<'k>(
        &mut self,
        cache: &BlockCache,
        keys: impl Iterator<Item = &'k [u8]>,
        mut visit: impl FnMut(&[u8], &[u8]),
    ) {
        let mut lookups = Vec::from_iter(keys.map(Lookup::new));
        lookups.iter().for_each(|lookup| self.prefetch_slots(lookup.hash));
        lookups.retain(|lookup| {
            let record = self.find_in_memory(lookup.key, lookup.hash);
            record.flatten().inspect(|value| visit(lookup.key, value));
            record.is_none()
        });
        self.search_count += lookups.len() as u64;
        search_runs(&self.runs, &cache.share_blocks(), &lookups, &mut self.row_cache, visit);
    }
}

/// Adds to `rows` the results of those `lookups` that the cached blocks decide.
pub fn search_runs(
    runs: &[Arc<Run>],
    cache: &SharedBlocks,
    lookups: &[Lookup],
    rows: &mut RecordMap,
    visit: impl FnMut(&[u8], &[u8]),
) {
    let mut candidates = Vec::with_capacity(lookups.len() * runs.len());
    let candidate_ends = Vec::from_iter(lookups.iter().map(|lookup| {
        for table in iter_candidate_tables(runs, lookup.key) {
            let mut line = FilterLine::FULL;
            if let Some(resident) = table.get_resident() {
                resident.prefetch_slot(lookup.hash);
            } else if let Some(filter) = table.filter.and_then(|it| get_block(cache, table, it)) {
                line = FilterLine::new(filter, lookup.hash);
                prefetch_bytes(line.0);
            }
            candidates.push((table, line));
        }
        candidates.len()
    }));

    let (mut searches, mut start) = (Vec::with_capacity(lookups.len()), 0);
    for (&lookup, end) in std::iter::zip(lookups, candidate_ends) {
        match Search::start(lookup, &candidates[std::mem::replace(&mut start, end)..end]) {
            Some(search) => searches.push(search),
            None => _ = rows.add_record(lookup.key, lookup.hash, None),
        }
    }
    run_searches(cache, searches, rows, visit);
}

fn run_searches<'a>(
    cache: &SharedBlocks,
    mut searches: Vec<Search<'a>>,
    rows: &mut RecordMap,
    mut visit: impl FnMut(&[u8], &[u8]),
) {
    let mut next_searches = Vec::new();
    while !searches.is_empty() {
        let mut finish_search = |search: Search<'a>, record: Option<Option<&[u8]>>| {
            let lookup @ Lookup { key, hash } = search.lookup;
            if let Some(value) = record {
                rows.add_record(key, hash, value.inspect(|value| visit(key, value)));
            } else if let Some(next) = Search::start(lookup, search.older_candidates) {
                next_searches.push(next);
            } else {
                rows.add_record(key, hash, None);
            }
        };
        searches.retain(|search| {
            let Some(resident) = search.table.get_resident() else { return true };
            finish_search(*search, resident.find_record(search.lookup.key, search.lookup.hash));
            false
        });
        let mut data_searches = Vec::with_capacity(searches.len());
        search_blocks(cache, &searches, |search, entry| {
            data_searches
                .extend(decode_handle(entry.value).map(|handle| Search { handle, ..*search }));
        });
        search_blocks(cache, &data_searches, |search, found| {
            finish_search(*search, found.is_exact.then_some(found.value))
        });
        searches.clear();
        searches.append(&mut next_searches);
    }
}

#[inline]
fn get_block<'a>(cache: &'a SharedBlocks, table: &Table, handle: BlockHandle) -> Option<&'a [u8]> {
    Some(cache.get_block(BlockId::new(&table.extent, handle))?)
}

/// Omits the searches whose block is not cached or has no successor of the key.
fn search_blocks<'a>(
    cache: &SharedBlocks,
    searches: &[Search<'a>],
    mut visit: impl FnMut(&Search<'a>, Successor),
) {
    let blocks = Vec::from_iter(
        searches
            .iter()
            .map(|search| get_block(cache, search.table, search.handle).unwrap_or_default()),
    );
    blocks.iter().copied().for_each(BlockSearch::prefetch_footer);
    let mut block_searches = Vec::with_capacity(searches.len());
    for (search, block) in std::iter::zip(searches, blocks) {
        if let Ok(block_search) = BlockSearch::new(block, search.lookup.key) {
            block_searches.push((search, block_search));
        }
    }
    block_searches.retain_mut(|(_, block_search)| block_search.select_interval().is_ok());
    for (search, block_search) in &block_searches {
        if let Ok(Some(successor)) = block_search.find_successor() {
            visit(search, successor);
        }
    }
}
