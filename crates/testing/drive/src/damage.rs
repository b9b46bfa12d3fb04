//! Damage to single sectors of the medium. It is outside the power-loss model, and outlasts a crash.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use flushline_random::Random;
use serde::{Deserialize, Serialize};

const RECENT_READ_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SectorDamage {
    /// Every bit is inverted.
    Inverted,
    FlippedBit,
    /// Reads that include the sector fail until it is written again.
    Unreadable,
}

#[derive(Clone, Default)]
pub(crate) struct ReadTracker {
    pub unreadable_sectors: BTreeSet<u64>,
    recent_reads: VecDeque<Range<u64>>,
}

impl ReadTracker {
    /// Returns whether all of `sectors` are readable.
    pub fn record_read(&mut self, sectors: Range<u64>) -> bool {
        self.recent_reads.truncate(RECENT_READ_COUNT - 1);
        self.recent_reads.push_front(sectors.clone());
        self.unreadable_sectors.range(sectors).next().is_none()
    }

    pub fn record_write(&mut self, sectors: Range<u64>) {
        self.unreadable_sectors.retain(|sector| !sectors.contains(sector));
    }

    /// A recently read sector probably holds live data, which most written sectors no longer do.
    pub fn sample_recent_sector(&self, random: &mut Random) -> Option<u64> {
        let sectors = self.recent_reads.get(random.sample_index(self.recent_reads.len().max(1)))?;
        Some(sectors.start + random.sample_below(sectors.end - sectors.start))
    }
}
