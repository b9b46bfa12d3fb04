//! The two thresholds at which a leader must refuse mutations, so that the tree never takes the
//! space that checkpoints and compactions need. The store fails with `NoSpace` if it does.
//!
//! They apply to the tables of the durable manifest. Space that a compaction or a snapshot occupies
//! for a while does not count, because it would toggle them.

use super::Store;
use crate::table::Run;

/// Being low on space ends only at this much spare space, so that small changes in the padding of
/// tables do not toggle it.
const MIN_REGAINED_BYTES: u64 = 32 << 10;

pub struct Fullness {
    /// The log offset at which the entries after the durable checkpoint fill the spare space.
    low_space_offset: u64,
    is_out_of_space: bool,
}

impl Default for Fullness {
    /// Both thresholds count as reached, unless the first measurement refutes that.
    fn default() -> Self {
        Self { low_space_offset: 0, is_out_of_space: true }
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

    /// Whether the compacted tree occupies a quarter of the reserve. A leader must then refuse
    /// everything that can enlarge it.
    pub fn is_out_of_space(&self) -> bool {
        self.fullness.is_out_of_space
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
        let limit_bytes = max_bytes + allocator.reserved_bytes() / 4;
        self.fullness.is_out_of_space = match manifest.runs.last() {
            Some(oldest) if oldest.start_key.is_empty() => sum_padded_bytes(oldest) > limit_bytes,
            _ => self.fullness.is_out_of_space && tree_bytes > limit_bytes,
        };
        self.committer.awaits_space = !allocator.can_allocate_freely();
    }
}
