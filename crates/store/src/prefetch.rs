//! Looks up many keys together, and leaves the results in the row cache.
//!
//! One lookup is a chain of about ten dependent CPU cache misses. Here every step runs for all keys
//! before the next one starts, so the misses of different keys overlap. A key that needs a disk
//! read, or that meets a false positive of a filter or a malformed block, is left to `Tree::get`.

use crate::block::{Successor, find_successors, prefetch_bytes};
use crate::cache::{BlockCache, BlockHandle, BlockId};
use crate::filter::{KeyHash, list_probed_bytes, may_contain};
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
        lookups.retain(|lookup| {
            let record = self.find_in_memory(lookup.key, lookup.hash);
            record.flatten().inspect(|value| visit(lookup.key, value));
            record.is_none()
        });

        let mut candidates = Vec::with_capacity(lookups.len() * self.runs.len());
        for (index, lookup) in lookups.iter().enumerate() {
            candidates.extend(iter_candidate_tables(&self.runs, lookup.key).map(|table| {
                // An empty filter excludes nothing.
                let filter = table.filter.and_then(|handle| get_block(cache, table, handle));
                (index, table, filter.unwrap_or_default())
            }));
        }
        prefetch_bytes(
            (candidates.iter())
                .flat_map(|(index, _, filter)| list_probed_bytes(filter, lookups[*index].hash)),
        );

        let mut searches = Vec::with_capacity(lookups.len());
        for tables in candidates.chunk_by(|left, right| left.0 == right.0) {
            let lookup = lookups[tables[0].0];
            match tables.iter().position(|(.., filter)| may_contain(filter, lookup.hash)) {
                Some(index) => {
                    let (table, is_last_table) = (tables[index].1, index + 1 == tables.len());
                    searches.push(Search { lookup, table, handle: table.index, is_last_table });
                }
                None => _ = self.row_cache.set_record(lookup.key, lookup.hash, None),
            }
        }
        let searches = search_blocks(cache, searches).filter_map(|(search, entry)| {
            Some(Search { handle: decode_handle(entry.value)?, ..search })
        });
        for (search, found) in search_blocks(cache, searches.collect()) {
            if found.is_exact || search.is_last_table {
                let Lookup { key, hash } = search.lookup;
                let value = found.value.filter(|_| found.is_exact);
                self.row_cache.set_record(key, hash, value.inspect(|value| visit(key, value)));
            }
        }
    }
}

fn get_block<'a>(cache: &'a BlockCache, table: &Table, handle: BlockHandle) -> Option<&'a [u8]> {
    Some(cache.get_block(BlockId::new(&table.extent, handle))?)
}

/// Omits the searches whose block is not cached or has no successor of the key.
fn search_blocks<'a>(
    cache: &'a BlockCache,
    mut searches: Vec<Search<'a>>,
) -> impl Iterator<Item = (Search<'a>, Successor<'a>)> {
    let mut targets = Vec::with_capacity(searches.len());
    searches.retain(|search| {
        let block = get_block(cache, search.table, search.handle);
        targets.extend(block.map(|block| (block, search.lookup.key)));
        block.is_some()
    });
    std::iter::zip(searches, find_successors(&targets))
        .filter_map(|(search, found)| Some((search, found?)))
}
