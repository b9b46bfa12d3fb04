//! The measures by which a leader refuses mutations, so that the tree never takes the
//! space that checkpoints and compactions need. If it does, they wait and the log fills.
//!
//! They apply to the tables of the durable manifest. Space that a compaction or a snapshot occupies
//! for a while does not count, because it would toggle the refusals.

use super::Store;
use crate::table::Run;

/// Being low on space ends only at this much spare space, so that small changes in the padding of
/// tables do not toggle it.
const MIN_REGAINED_BYTES: u64 = 32 << 10;

pub struct Fullness {
    /// The log offset at which the entries after the durable checkpoint fill the spare space.
    low_space_offset: u64,
    used_reserve_percent: u64,
    /// An allocation has failed. No job starts before the next measurement or tick.
    pub is_exhausted: bool,
    /// The last snapshot did not fit.
    pub has_failed_install: bool,
}

impl Default for Fullness {
    /// The disk counts as full, unless the first measurement refutes that.
    fn default() -> Self {
        Self {
            low_space_offset: 0,
            used_reserve_percent: 100,
            is_exhausted: false,
            has_failed_install: false,
        }
    }
}

fn sum_padded_bytes(run: &Run) -> u64 {
    run.tables.iter().map(|table| table.extent.padded_bytes()).sum()
}

impl Store {
    /// Whether the tree, with the entries that no checkpoint holds yet, reaches into the reserve.
    /// A leader must then refuse mutations that add files, names or attributes.
    pub fn is_low_on_space(&self) -> bool {
        self.log_writer.queued_end_offset() >= self.fullness.low_space_offset
    }

    /// The size of the reserve for checkpoints and compaction.
    pub fn reserved_bytes(&self) -> u64 {
        self.volume.allocator.reserved_bytes()
    }

    /// The share of the reserve that the compacted tree occupies. Callers must keep it below half,
    /// which belongs to compaction.
    pub fn used_reserve_percent(&self) -> u64 {
        self.fullness.used_reserve_percent
    }

    pub(super) fn measure_space(&mut self) {
        let (allocator, manifest) = (&self.volume.allocator, &self.committer.manifest);
        let max_bytes = allocator.max_tree_bytes();
        let tree_bytes: u64 = manifest.runs.iter().map(|run| sum_padded_bytes(run)).sum();
        let replay_offset = self.log_writer.find_replay_offset(manifest.checkpoint.lsn);
        let log_bytes = self.log_writer.queued_end_offset().saturating_sub(replay_offset);
        let stays_low =
            self.is_low_on_space() && tree_bytes + log_bytes + MIN_REGAINED_BYTES > max_bytes;
        // The first table of a compaction's input is partly in its output too.
        let inputs = manifest.runs.iter().filter(|run| !run.start_key.is_empty());
        let merged_bytes: u64 =
            inputs.filter_map(|run| Some(run.tables.first()?.extent.padded_bytes())).sum();
        let spare_bytes = max_bytes.saturating_sub(tree_bytes - merged_bytes);
        self.fullness.low_space_offset = if stays_low { 0 } else { replay_offset + spare_bytes };

        // The oldest run has no overwritten records. Its size is unknown while it is compacted.
        let to_percent =
            |bytes: u64| 100 * bytes.saturating_sub(max_bytes) / allocator.reserved_bytes().max(1);
        self.fullness.used_reserve_percent = match manifest.runs.last() {
            // Damage keeps the newer runs from being merged into it.
            _ if self.is_repairing() => to_percent(tree_bytes - merged_bytes),
            Some(oldest) if oldest.start_key.is_empty() => to_percent(sum_padded_bytes(oldest)),
            _ => self.fullness.used_reserve_percent.min(to_percent(tree_bytes)),
        };
        // Once memtables wait for space, the oldest run lags by up to a whole log, which can exceed
        // the reserve. So they count too, although compaction may shrink them.
        let waiting = &self.tree.immutable_memtables;
        if waiting.len() > 1 {
            let waiting_bytes: u64 = waiting.iter().map(|table| table.max_record_bytes()).sum();
            self.fullness.used_reserve_percent =
                to_percent(tree_bytes - merged_bytes + waiting_bytes);
        }
        self.fullness.is_exhausted = false;
        self.committer.awaits_space = !allocator.can_allocate_freely();
    }
}
