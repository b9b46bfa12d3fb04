//! Decides which tables are [resident](crate::resident), and loads them in the background.
//!
//! The newest tables come first: every lookup and scan passes them, and the next compaction reads them. If
//! the cache can hold the whole tree, all become resident. Followers do the same, so a new leader is warm.

use std::sync::Arc;

use crate::block::BlockCursor;
use crate::cache::{BlockHandle, BlockId};
use crate::encoding::verify_checksum;
use crate::filter::KeyHash;
use crate::io::Purpose;
use crate::resident::{MAX_EXPANSION_FACTOR, Residency, ResidentTableBuilder};
use crate::table::{Run, Table};
use crate::volume::{Volume, decode_handle};

/// An estimate of the size of a resident table, as a multiple of its size on the disk.
const TYPICAL_EXPANSION_FACTOR: u64 = 2;

#[derive(Default)]
pub struct ResidencyManager {
    /// The memory of the resident tables at the last [`Self::enforce_budget`].
    pub resident_bytes: usize,
    has_ticked: bool,
    /// Set at each tick but the first, because a replica that has just restarted has more urgent reads.
    is_load_due: bool,
    is_reading: bool,
}

/// Returns how much memory the resident tables may take. If the blocks of the others would fit in the cache
/// without them, they still do.
fn compute_budget(cache_bytes: usize, runs: &[Arc<Run>]) -> u64 {
    let (cache_bytes, tree_bytes) =
        (cache_bytes as u64, runs.iter().map(|run| run.size_bytes()).sum());
    let max_bytes = cache_bytes / 8 * 7;
    (TYPICAL_EXPANSION_FACTOR * max_bytes.saturating_sub(tree_bytes))
        .clamp(cache_bytes / 4, max_bytes.max(cache_bytes / 4))
}

/// Counts the newest runs that fit in the budget. The output of their compaction should be resident.
pub fn count_fitting_runs(cache_bytes: usize, runs: &[Arc<Run>]) -> usize {
    let fitting = runs.iter().scan(compute_budget(cache_bytes, runs), |free_bytes, run| {
        *free_bytes = free_bytes.checked_sub(TYPICAL_EXPANSION_FACTOR * run.size_bytes())?;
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
        self.is_load_due = std::mem::replace(&mut self.has_ticked, true);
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
        if self.is_reading || !std::mem::take(&mut self.is_load_due) {
            return;
        }
        let mut free_bytes = compute_budget(cache_bytes, runs) as usize;
        for table in runs.iter().flat_map(|run| &run.tables) {
            match &table.residency {
                Residency::Present(resident) => {
                    free_bytes = free_bytes.saturating_sub(resident.size_bytes())
                }
                Residency::Refused => {}
                Residency::Absent => {
                    let extent = &table.extent;
                    self.is_reading = MAX_EXPANSION_FACTOR * extent.length as usize <= free_bytes
                        && volume.io.find_extent_write(extent.id).is_none();
                    if self.is_reading {
                        let purpose = Purpose::TableRead(extent.clone());
                        volume.io.submit_extent_read(extent, 0..extent.length.into(), purpose);
                    }
                    return;
                }
            }
        }
    }

    /// `data` is empty if the read has failed. Damage is left to the scrub and to the reads of blocks.
    pub fn complete_read(
        &mut self,
        runs: &mut [Arc<Run>],
        volume: &Volume,
        extent_id: u64,
        data: &bytes::Bytes,
    ) {
        (self.is_reading, self.is_load_due) = (false, true);
        let mut tables = runs.iter().flat_map(|run| &run.tables);
        let Some(table) = tables.find(|table| table.extent.id == extent_id) else { return };
        let is_intact = volume.cache.bad_blocks.iter().all(|id| id.extent_id != extent_id);
        let residency = is_intact.then(|| decode_table(table, data)).flatten();
        set_residency(runs, extent_id, residency.unwrap_or(Residency::Refused));
    }
}

fn decode_table(table: &Table, data: &bytes::Bytes) -> Option<Residency> {
    let open_block = |handle: BlockHandle| {
        let seed = BlockId::new(&table.extent, handle).to_checksum_seed();
        let block = verify_checksum(data.get(handle.to_range())?, seed)?;
        BlockCursor::seek(data.slice_ref(block), &[]).ok()?
    };
    let mut index = open_block(table.index)?;
    let (mut builder, mut hashes) =
        (ResidentTableBuilder::new(data.len()), Vec::with_capacity(data.len() / 16));
    loop {
        let mut block = open_block(decode_handle(index.value())?)?;
        let mut next_shared_length = Some(0);
        while let Some(shared_length) = next_shared_length {
            let key = block.key();
            hashes.push(KeyHash::new(key));
            builder.add_record(key, block.value(), shared_length);
            next_shared_length = block.advance_and_compare().ok()?;
        }
        if !index.advance().ok()? {
            return Some(builder.finish(&hashes, table.extent.length as usize));
        }
    }
}
