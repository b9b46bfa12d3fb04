//! Lookups and scans on other threads, while the store's own thread goes on proposing entries.

use std::ops::ControlFlow;
use std::sync::Arc;

use flushline_faults::{Limit, LimitName};

use crate::Version;
use crate::batch_search::OlderLayers;
use crate::cache::{BlockCache, BlockSet, SharedBlocks};
use crate::lookup_batch::{BatchLookup, LookupBatch, LookupId, OlderRecord};
use crate::memtable::{Memtable, MemtableSnapshot, Visibility};
use crate::merge::Merge;
use crate::table::Run;
use crate::tree::Tree;

/// A scan that meets more tombstones is left to the store, which remembers their ranges.
const MAX_SCANNED_TOMBSTONES: Limit<usize> = Limit::new(LimitName::TombstonesPerRound, 8192);

/// Only the store itself can answer the read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Undecided;

/// The executed state at one moment. Its results depend on nothing that happens after its creation.
///
/// While it exists, the store may only be read and get proposals. A change of the block cache would copy the
/// cache's index, and the end of the leadership or a checkpoint would hide versions from the reader.
pub struct Reader {
    memtable: MemtableSnapshot,
    immutable_memtables: Vec<Arc<Memtable>>,
    runs: Vec<Arc<Run>>,
    dropped_blocks: BlockSet,
    blocks: SharedBlocks,
    is_repairing: bool,
}

/// The lookups of one thread.
pub struct ReadJob<'a> {
    reader: &'a Reader,
    lookups: LookupBatch,
    counts: ReadCounts,
}

/// The work of a [`ReadJob`] that a compaction would save.
#[derive(Clone, Copy, Default)]
pub struct ReadCounts {
    pub(crate) search_count: u64,
    pub(crate) tombstone_count: u64,
}

impl Reader {
    pub(crate) fn new(
        tree: &mut Tree,
        cache: &BlockCache,
        is_repairing: bool,
        scanned_byte: Option<u8>,
    ) -> Self {
        Self {
            memtable: tree.memtable.create_snapshot(scanned_byte),
            immutable_memtables: tree.immutable_memtables.iter().cloned().collect(),
            runs: tree.runs.clone(),
            dropped_blocks: tree.dropped_blocks.clone(),
            blocks: cache.share_blocks(),
            is_repairing,
        }
    }

    /// `key_count` is an estimate of the number of keys that the job reads.
    pub fn start_job(&self, key_count: usize) -> ReadJob<'_> {
        ReadJob {
            reader: self,
            lookups: LookupBatch::with_capacity(key_count),
            counts: ReadCounts::default(),
        }
    }
}

/// It finds executed values, and starts no disk read.
impl BatchLookup for ReadJob<'_> {
    #[inline(always)]
    fn lookups_mut(&mut self) -> &mut LookupBatch {
        &mut self.lookups
    }

    fn search_keys(&mut self, visit: impl FnMut(LookupId, &[u8], &[u8])) {
        let Reader { memtable, immutable_memtables, runs, blocks, .. } = self.reader;
        self.counts.search_count += self.lookups.search_layers(
            memtable.get_records(),
            OlderLayers { memtables: immutable_memtables.iter(), row_cache: None, runs, blocks },
            visit,
        );
    }
}

impl ReadJob<'_> {
    /// Like [`crate::Store::get_executed`]. It is undecided if a block is not cached, and during a repair.
    #[inline]
    pub fn get(&mut self, key: &[u8]) -> Result<Version<'_>, Undecided> {
        if self.reader.is_repairing {
            return Err(Undecided);
        }
        let id = self.lookups.find_key(key).unwrap_or_else(|| self.search_key(key));
        if let Some(version_id) = self.lookups.slots[id.0 as usize].newest {
            return Ok(self.reader.memtable.get_version(version_id));
        }
        match self.lookups.get_older_record(id) {
            OlderRecord::Known(range) => {
                Ok(Version::from_saved(range.map(|range| self.lookups.get_value(range))))
            }
            _ => Err(Undecided),
        }
    }

    #[cold]
    fn search_key(&mut self, key: &[u8]) -> LookupId {
        let id = self.lookups.add_ungrouped_key(key);
        self.search_keys(|_, _, _| {});
        id
    }

    /// Visits the records in `start..end` in key order. After an error, `visit` has seen a prefix. The scan is
    /// undecided if a block is not cached, after too many tombstones, during a repair, and outside the keys that
    /// [`crate::Store::create_reader`] has named.
    pub fn scan(
        &mut self,
        start: &[u8],
        end: &[u8],
        mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> Result<(), Undecided> {
        let reader = self.reader;
        let newest = reader.memtable.seek(start, end).filter(|_| !reader.is_repairing);
        let merge = Merge {
            memtables: reader.immutable_memtables.iter().map(Arc::as_ref).collect(),
            visibility: Visibility::Saved,
            runs: &reader.runs,
            skipped_blocks: &reader.dropped_blocks,
            read_ahead_count: 0,
        };
        let (mut remaining_count, blocks) = (MAX_SCANNED_TOMBSTONES.get(), &mut &reader.blocks);
        let visit_record = |key: &[u8], value: Option<&[u8]>| match value {
            Some(value) => visit(key, value),
            None => {
                remaining_count = remaining_count.saturating_sub(1);
                if remaining_count == 0 {
                    ControlFlow::Break(())
                } else {
                    ControlFlow::Continue(())
                }
            }
        };
        let (newest, next_key) = (newest.ok_or(Undecided)?, &mut start.to_vec());
        let result = merge.visit_layers([newest, None], blocks, next_key, Some(end), visit_record);
        self.counts.tombstone_count += (MAX_SCANNED_TOMBSTONES.get() - remaining_count) as u64;
        if result.is_ok() && remaining_count > 0 { Ok(()) } else { Err(Undecided) }
    }

    /// Returns the arguments for [`crate::Store::adopt_lookups`], which has only the groups `group_indexes`, and
    /// for [`crate::Store::record_read_counts`].
    pub fn finish(self, group_indexes: impl Iterator<Item = usize>) -> (LookupBatch, ReadCounts) {
        (self.lookups.copy_groups(group_indexes), self.counts)
    }
}
