//! Lookups on other threads, while the store's own thread goes on proposing entries.

use std::sync::Arc;

use crate::batch_search::OlderLayers;
use crate::cache::{BlockCache, SharedBlocks};
use crate::lookup_batch::{BatchLookup, Lookup, LookupBatch, LookupId, OlderRecord};
use crate::memtable::{Memtable, MemtableSnapshot};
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

/// The lookups of one thread.
pub struct ReadJob<'a> {
    reader: &'a Reader,
    lookups: LookupBatch,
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
        ReadJob { reader: self, lookups: LookupBatch::with_capacity(key_count), search_count: 0 }
    }
}

/// It finds saved values, and starts no disk read.
impl BatchLookup for ReadJob<'_> {
    #[inline(always)]
    fn lookups_mut(&mut self) -> &mut LookupBatch {
        &mut self.lookups
    }

    fn search_keys(&mut self, visit: impl FnMut(LookupId, &[u8], &[u8])) {
        let Reader { memtable, immutable_memtables, runs, blocks, .. } = self.reader;
        self.search_count += self.lookups.search_layers(
            memtable.get_records(),
            |Lookup { key, hash }| memtable.find_saved_value(key, hash, true).unwrap_or(Some(None)),
            OlderLayers { memtables: immutable_memtables.iter(), row_cache: None, runs, blocks },
            visit,
        );
    }
}

impl ReadJob<'_> {
    /// Returns the saved value of `key`. It is undecided if the key had an unsaved version, if a block is not
    /// cached, and during a repair.
    ///
    /// With `ignores_updates`, unsaved [updates](crate::WriteBatchBuilder::mark_update) do not count, and the
    /// result may lack saved ones too.
    #[inline]
    pub fn get(&mut self, key: &[u8], ignores_updates: bool) -> Result<Option<&[u8]>, Undecided> {
        if self.reader.is_repairing {
            return Err(Undecided);
        }
        let id = self.lookups.find_key(key).unwrap_or_else(|| self.search_key(key));
        let hash = self.lookups.get_hash(id);
        if let Some(value) = self.reader.memtable.find_saved_value(key, hash, ignores_updates)? {
            return Ok(value);
        }
        match self.lookups.get_older_record(id) {
            OlderRecord::Known(range) => Ok(range.map(|range| self.lookups.get_value(range))),
            _ => Err(Undecided),
        }
    }

    #[cold]
    fn search_key(&mut self, key: &[u8]) -> LookupId {
        let id = self.lookups.add_ungrouped_key(key);
        self.search_keys(|_, _, _| {});
        id
    }

    /// The argument for [`crate::Store::record_searches`].
    pub fn count_searches(&self) -> u64 {
        self.search_count
    }

    /// Returns the argument for [`crate::Store::adopt_lookups`].
    pub fn into_lookups(self) -> LookupBatch {
        self.lookups
    }
}
