//! Looks up many keys together, and leaves the results in the row cache.
//!
//! One lookup is a chain of about ten dependent CPU cache misses. Here every step runs for all keys
//! before the next one starts, so the misses of different keys overlap. A key that needs a disk
//! read, or that meets a false positive of a filter or a malformed block, is left to `Tree::get`.

use crate::block::{BlockSearch, Successor};
use crate::cache::{BlockCache, BlockHandle, BlockId};
use crate::cpu_cache::prefetch_bytes;
use crate::filter::{FilterLine, KeyHash};
use crate::table::Table;
use crate::tree::{Tree, iter_candidate_tables};
use crate::volume::decode_handle;

#[derive(Clone, Copy)]
struct Lookup<'a> {
    key: &'a [u8],
    hash: KeyHash,
}

/// A lookup that continues in the block `handle` of `table`.
struct Search<'a> {
    lookup: Lookup<'a>,
    table: &'a Table,
    handle: BlockHandle,
    /// No older table can hold the key.
    is_last_table: bool,
}

impl Tree {
    pub fn prefetch_records<'k>(
        &mut self,
        cache: &BlockCache,
        keys: impl Iterator<Item = &'k [u8]>,
        mut visit: impl FnMut(&[u8], &[u8]),
    ) {
        let mut lookups = Vec::from_iter(keys.map(|key| Lookup { key, hash: KeyHash::new(key) }));
        lookups.iter().for_each(|lookup| self.prefetch_slots(lookup.hash));
        lookups.retain(|lookup| {
            let record = self.find_in_memory(lookup.key, lookup.hash);
            record.flatten().inspect(|value| visit(lookup.key, value));
            record.is_none()
        });
        self.search_count += lookups.len() as u64;

        let mut candidates = Vec::with_capacity(lookups.len() * self.runs.len());
        for (index, lookup) in lookups.iter().enumerate() {
            for table in iter_candidate_tables(&self.runs, lookup.key) {
                let filter = table.filter.and_then(|handle| get_block(cache, table, handle));
                let line = FilterLine::new(filter.unwrap_or_default(), lookup.hash);
                prefetch_bytes(line.0);
                candidates.push((index, table, line));
            }
        }

        let mut searches = Vec::with_capacity(lookups.len());
        for tables in candidates.chunk_by(|left, right| left.0 == right.0) {
            let lookup = lookups[tables[0].0];
            match tables.iter().position(|(.., line)| line.may_contain(lookup.hash)) {
                Some(index) => {
                    let (table, is_last_table) = (tables[index].1, index + 1 == tables.len());
                    searches.push(Search { lookup, table, handle: table.index, is_last_table });
                }
                None => _ = self.row_cache.set_record(lookup.key, lookup.hash, None),
            }
        }
        let mut data_searches = Vec::with_capacity(searches.len());
        search_blocks(cache, &searches, |search, entry| {
            data_searches
                .extend(decode_handle(entry.value).map(|handle| Search { handle, ..*search }));
        });
        search_blocks(cache, &data_searches, |search, found| {
            if found.is_exact || search.is_last_table {
                let Lookup { key, hash } = search.lookup;
                let value = found.value.filter(|_| found.is_exact);
                self.row_cache.set_record(key, hash, value.inspect(|value| visit(key, value)));
            }
        });
    }
}

#[inline]
fn get_block<'a>(cache: &'a BlockCache, table: &Table, handle: BlockHandle) -> Option<&'a [u8]> {
    Some(cache.get_block(BlockId::new(&table.extent, handle))?)
}

/// Omits the searches whose block is not cached or has no successor of the key.
fn search_blocks<'a>(
    cache: &BlockCache,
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
