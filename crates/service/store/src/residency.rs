//! Decides which tables are [resident](crate::resident), and loads them in the background.
//!
//! The newest tables come first: every lookup and scan passes them, and the next compaction reads them. If
//! the cache can hold the whole tree, all become resident. Followers do the same, so a new leader is warm.
//!
//! Indexing a table takes milliseconds, which would delay heartbeats and so lengthen the failure timeouts.
//! It is therefore a [`crate::MergeStep`].

use std::sync::{Arc, OnceLock};

use bytes::Bytes;

use crate::block::BlockCursor;
use crate::cache::{BlockHandle, BlockId};
use crate::encoding::verify_checksum;
use crate::filter::KeyHash;
use crate::io::Purpose;
use crate::resident::{MAX_EXPANSION_FACTOR, Residency, ResidentTable};
use crate::space::Extent;
use crate::table::Run;
use crate::volume::{Volume, decode_handle};

/// An estimate of the size of a resident table's index, as a fraction of its size on the disk.
const TYPICAL_INDEX_DIVISOR: u64 = 4;
/// A run of more than this multiple of the cache is not loaded, because few lookups would find its loaded part.
const MAX_RUN_CACHE_FACTOR: u64 = 8;
/// Spreads the work of replicas that start together.
const LOADED_BYTES_PER_TICK: usize = 16 << 20;

#[derive(Default)]
pub struct ResidencyManager {
    /// The memory of the resident tables at the last [`Self::enforce_budget`].
    pub resident_bytes: usize,
    has_ticked: bool,
    /// Set at each tick but the first, because a replica that has just restarted has more urgent reads.
    loadable_bytes: usize,
    state: LoadState,
}

#[derive(Default)]
enum LoadState {
    #[default]
    Idle,
    Reading,
    /// The step waits until the compactor has none.
    Read(Arc<LoadStep>),
    Prepared(Arc<LoadStep>),
}

/// Indexes one table, on any thread.
pub struct LoadStep {
    extent_id: u64,
    index: BlockHandle,
    filter: Option<BlockHandle>,
    data: Bytes,
    result: OnceLock<Residency>,
}

/// Returns how much memory the resident tables may take. If the blocks of the others would fit in the cache
/// without them, they still do.
fn compute_budget(cache_bytes: usize, runs: &[Arc<Run>]) -> u64 {
    let (cache_bytes, tree_bytes) =
        (cache_bytes as u64, runs.iter().map(|run| run.size_bytes()).sum());
    let max_bytes = cache_bytes / 8 * 7;
    ((TYPICAL_INDEX_DIVISOR + 1) * max_bytes.saturating_sub(tree_bytes))
        .clamp(cache_bytes / 4, max_bytes.max(cache_bytes / 4))
}

/// Counts the newest runs that fit in the budget. The output of their compaction should be resident.
pub fn count_fitting_runs(cache_bytes: usize, runs: &[Arc<Run>]) -> usize {
    let fitting = runs.iter().scan(compute_budget(cache_bytes, runs), |free_bytes, run| {
        let size_bytes = run.size_bytes();
        *free_bytes = free_bytes.checked_sub(size_bytes + size_bytes / TYPICAL_INDEX_DIVISOR)?;
        Some(())
    });
    fitting.count()
}

/// Does nothing if no run has the table.
pub fn set_residency(runs: &mut [Arc<Run>], extent_id: u64, residency: Residency) {
    for run in runs {
        if let Some(index) = run.tables.iter().position(|table| table.extent.id == extent_id) {
            return Arc::make_mut(run).tables[index].residency = residency;
        }
    }
}

impl ResidencyManager {
    pub fn handle_tick(&mut self) {
        let is_due = std::mem::replace(&mut self.has_ticked, true);
        self.loadable_bytes = if is_due { LOADED_BYTES_PER_TICK } else { 0 };
    }

    /// Allows the next read, whatever was loaded since the last tick.
    pub fn expedite_load(&mut self) {
        self.loadable_bytes = self.loadable_bytes.max(1);
    }

    /// Evicts the oldest resident tables that exceed the budget. Call it when the runs have changed.
    pub fn enforce_budget(&mut self, cache_bytes: usize, runs: &mut [Arc<Run>]) {
        let (budget, mut total_bytes) = (compute_budget(cache_bytes, runs) as usize, 0);
        self.resident_bytes = 0;
        for run in runs {
            for index in 0..run.tables.len() {
                let Some(resident) = run.tables[index].get_resident() else { continue };
                total_bytes += resident.size_bytes();
                if total_bytes <= budget {
                    self.resident_bytes = total_bytes;
                } else {
                    Arc::make_mut(run).tables[index].residency = Residency::Absent;
                }
            }
        }
    }

    /// Starts to read the newest table that is absent, if it fits beside the newer ones at any expansion.
    pub fn submit_read(&mut self, cache_bytes: usize, runs: &[Arc<Run>], volume: &mut Volume) {
        if !matches!(self.state, LoadState::Idle) || self.loadable_bytes == 0 {
            return;
        }
        let loadable_bytes = std::mem::take(&mut self.loadable_bytes);
        let mut free_bytes = compute_budget(cache_bytes, runs) as usize;
        let max_run_bytes = MAX_RUN_CACHE_FACTOR * cache_bytes as u64;
        let runs = runs.iter().take_while(|run| run.size_bytes() <= max_run_bytes);
        for table in runs.flat_map(|run| &run.tables) {
            match &table.residency {
                Residency::Present(resident) => {
                    free_bytes = free_bytes.saturating_sub(resident.size_bytes())
                }
                Residency::Refused => {}
                Residency::Absent => {
                    let extent = &table.extent;
                    if MAX_EXPANSION_FACTOR * extent.length as usize <= free_bytes
                        && volume.io.find_extent_write(extent.id).is_none()
                    {
                        self.state = LoadState::Reading;
                        self.loadable_bytes = loadable_bytes.saturating_sub(extent.length as usize);
                        let purpose = Purpose::TableRead(extent.clone());
                        volume.io.submit_extent_read(extent, 0..extent.length.into(), purpose);
                    }
                    return;
                }
            }
        }
    }

    /// `data` is empty if the read has failed.
    pub fn complete_read(&mut self, runs: &[Arc<Run>], extent: &Extent, data: Bytes) {
        let mut tables = runs.iter().flat_map(|run| &run.tables);
        self.state =
            tables.find(|table| table.extent.id == extent.id).map_or(LoadState::Idle, |table| {
                let step = LoadStep {
                    extent_id: extent.id,
                    index: table.index,
                    filter: table.filter,
                    data,
                    result: OnceLock::new(),
                };
                LoadState::Read(Arc::new(step))
            });
    }

    pub fn prepare_step(&mut self) {
        if let LoadState::Read(step) = &self.state {
            self.state = LoadState::Prepared(step.clone());
        }
    }

    pub fn get_prepared_step(&self) -> Option<&Arc<LoadStep>> {
        if let LoadState::Prepared(step) = &self.state { Some(step) } else { None }
    }

    /// Uses the result of the prepared step, and first computes it if no other thread has. Returns whether
    /// there was one.
    pub fn finish_step(&mut self, runs: &mut [Arc<Run>], volume: &mut Volume) -> bool {
        let Some(step) = self.get_prepared_step() else { return false };
        let is_intact = volume.cache.bad_blocks.iter().all(|id| id.extent_id != step.extent_id);
        let residency = if is_intact { step.run().clone() } else { Residency::Refused };
        if matches!(residency, Residency::Present(_)) {
            volume.cache.evict_extents(|extent_id| extent_id == step.extent_id);
        }
        set_residency(runs, step.extent_id, residency);
        self.state = LoadState::Idle;
        true
    }
}

impl LoadStep {
    /// Damage is left to the scrub and to the reads of blocks.
    pub fn run(&self) -> &Residency {
        self.result.get_or_init(|| decode_table(self).into())
    }
}

fn decode_table(
    LoadStep { extent_id, index, filter, data, .. }: &LoadStep,
) -> Option<ResidentTable> {
    let verify_block = |handle: BlockHandle| {
        let seed = BlockId { extent_id: *extent_id, offset: handle.offset }.to_checksum_seed();
        verify_checksum(data.get(handle.to_range())?, seed)
    };
    let open_block = |handle| BlockCursor::seek(data.slice_ref(verify_block(handle)?), &[]).ok()?;
    filter.map_or(Some(&[][..]), verify_block)?;
    let mut index = open_block(*index)?;
    let (mut handles, mut hashes) = (Vec::new(), Vec::with_capacity(data.len() / 16));
    loop {
        let handle = decode_handle(index.value())?;
        let mut block = open_block(handle)?;
        handles.push(handle);
        hashes.push(KeyHash::new(block.key()));
        while block.advance().ok()? {
            hashes.push(KeyHash::new(block.key()));
        }
        if !index.advance().ok()? {
            return ResidentTable::index_records(data.clone(), &handles, filter.is_some(), &hashes);
        }
    }
}
