//! Every change of the watched directories of one shard.

use flushline_protocol::{InodeId, LogPosition, Lsn, Timestamp};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::spill::{ColdKey, ColdTable, Row, SpillContext};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Change {
    pub position: LogPosition,
    /// When its mutation was invoked.
    pub invoked: Timestamp,
    /// Counts the changes of its directory from 1.
    number: u64,
    /// Keeping the name itself would retain the names of deleted files.
    pub digest: u64,
}

fn build_key(directory: InodeId, lsn: Lsn, number: u64) -> ColdKey {
    ColdKey::new([directory.0, lsn.0, number], &[])
}

pub(super) struct ChangeLog {
    /// The changes since the last spill, in log order.
    hot: FxHashMap<InodeId, Vec<Change>>,
    pub cold: ColdTable,
}

impl ChangeLog {
    pub fn new(spill: SpillContext) -> Self {
        Self { hot: FxHashMap::default(), cold: ColdTable::new(spill) }
    }

    pub fn add_change(
        &mut self,
        directory: InodeId,
        position: LogPosition,
        invoked: Timestamp,
        digest: u64,
    ) {
        let last = self.hot.get(&directory).and_then(|changes| changes.last());
        let count_cold = || self.count_changes(directory, position.lsn);
        let number = last.map_or_else(count_cold, |change| change.number) + 1;
        self.hot.entry(directory).or_default().push(Change { position, invoked, number, digest });
    }

    /// Yields the changes up to `end`, the latest first.
    pub fn iterate_changes(&self, directory: InodeId, end: Lsn) -> impl Iterator<Item = Change> {
        let hot = self.hot.get(&directory).map_or(&[][..], Vec::as_slice);
        let hot = &hot[..hot.partition_point(|change| change.position.lsn <= end)];
        let cold = std::iter::once_with(move || {
            let keys = build_key(directory, Lsn(0), 0)..=build_key(directory, end, u64::MAX);
            self.cold.iterate_rows_backward(keys).map(|(_, change)| change)
        });
        hot.iter().rev().copied().chain(cold.flatten())
    }

    /// Counts the changes up to `end`.
    pub fn count_changes(&self, directory: InodeId, end: Lsn) -> u64 {
        self.iterate_changes(directory, end).next().map_or(0, |change| change.number)
    }

    pub fn spill_changes(&mut self) {
        self.cold.write_rows(self.hot.drain().flat_map(|(directory, changes)| {
            changes.into_iter().map(move |change| {
                Row::new(build_key(directory, change.position.lsn, change.number), Some(change))
            })
        }));
    }
}
