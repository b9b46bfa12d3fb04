//! Lookups on other threads, while the store's own thread goes on proposing entries.

use std::sync::Arc;

use crate::cache::{BlockCache, SharedBlocks};
use crate::filter::KeyHash;
use crate::memtable::{Memtable, MemtableSnapshot, Visibility};
use crate::prefetch::{Lookup, ROW_BYTES, search_runs};
use crate::record_map::RecordMap;
use crate::table::Run;
use crate::tree::Tree;

/// Only the store itself can answer the lookup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Undecided;

/// The saved state at one moment. Its results depend on nothing that happens after its creation.
///
/// While it exists, the store may only be read and get proposals. A change of the block cache would copy the
/// cache's index, and the end of the leadership or a checkpoint would hide versions from the reader.
pub struct Reader {
    memtable: MemtableSnapshot,
    immutable_memtables: Vec<Arc<Memtable>>,
    runs: Vec<Arc<Run>>,
    blocks: SharedBlocks,
    is_repairing: bool,
}

/// The lookups of one thread, with their row cache.
pub struct ReadJob<'a> {
    reader: &'a Reader,
    rows: RecordMap,
    search_count: u64,
}

impl Reader {
    pub(crate) fn new(tree: &Tree, cache: &BlockCache, is_repairing: bool) -> Self {
        Self {
            memtable: tree.memtable.create_snapshot(),
            immutable_memtables: tree.immutable_memtables.iter().cloned().collect(),
            runs: tree.runs.clone(),
            blocks: cache.share_blocks(),
            is_repairing,
        }
    }

    /// `key_count` is an estimate of the number of keys that the job reads.
    pub fn start_job(&self, key_count: usize) -> ReadJob<'_> {
        let rows = RecordMap::with_capacity(key_count, ROW_BYTES / 2 * key_count);
        ReadJob { reader: self, rows, search_count: 0 }
    }

    /// Returns `None` if no memtable has `key`.
    #[inline(always)]
    fn find_in_memtables(
        &self,
        Lookup { key, hash }: Lookup,
        ignores_updates: bool,
    ) -> Result<Option<Option<&[u8]>>, Undecided> {
        if let Some(value) = self.memtable.find_saved_value(key, hash, ignores_updates)? {
            return Ok(Some(value));
        }
        for memtable in &self.immutable_memtables {
            if let Some(value) = memtable.get_records(Visibility::Saved).find_value(key, hash) {
                return Ok(Some(value));
            }
        }
        Ok(None)
    }
}

impl ReadJob<'_> {
    /// Like [`crate::Store::prefetch_records`].
    pub fn prefetch_records<'k>(
        &mut self,
        keys: impl Iterator<Item = &'k [u8]>,
        mut visit: impl FnMut(&[u8], &[u8]),
    ) {
        let (reader, mut lookups) = (self.reader, Vec::from_iter(keys.map(Lookup::new)));
        for lookup in &lookups {
            reader.memtable.prefetch_slot(lookup.hash);
            reader.immutable_memtables.iter().for_each(|older| older.prefetch_slot(lookup.hash));
        }
        lookups.retain(|lookup| {
            let record = reader.find_in_memtables(*lookup, true);
            record.unwrap_or_default().flatten().inspect(|value| visit(lookup.key, value));
            record == Ok(None)
        });
        self.search_count += lookups.len() as u64;
        search_runs(&reader.runs, &reader.blocks, &lookups, &mut self.rows, visit);
    }

    /// Returns the saved value of `key`. It is undecided if the key had an unsaved version, if a block is not
    /// cached, and during a repair.
    ///
    /// With `ignores_updates`, unsaved [updates](crate::WriteBatchBuilder::mark_update) do not count, and the
    /// result may lack saved ones too.
    pub fn get(&mut self, key: &[u8], ignores_updates: bool) -> Result<Option<&[u8]>, Undecided> {
        let (reader, hash) = (self.reader, KeyHash::new(key));
        if reader.is_repairing {
            return Err(Undecided);
        }
        if let Some(value) = reader.find_in_memtables(Lookup { key, hash }, ignores_updates)? {
            return Ok(value);
        }
        let id = self.rows.find_id(key, hash).or_else(|| {
            self.search_count += 1;
            search_runs(
                &reader.runs,
                &reader.blocks,
                &[Lookup { key, hash }],
                &mut self.rows,
                |_, _| {},
            );
            self.rows.find_id(key, hash)
        });
        Ok(self.rows.get_value(id.ok_or(Undecided)?))
    }

    /// The argument for [`crate::Store::record_searches`].
    pub fn count_searches(&self) -> u64 {
        self.search_count
    }
}
