//! Every change of the watched directories of one shard.

use flushline_protocol::{InodeId, LogPosition, Lsn, Timestamp};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::spill::{ColdKey, ColdTable, Row, SpillContext};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Change {
    /// Of the entry that applies it.
    pub position: LogPosition,
    /// Of its prepare on this shard, or else of `position`.
    pub first_lsn: Lsn,
    /// From here on, no transaction that was prepared before `first_lsn` is in doubt.
    pub settled_lsn: Lsn,
    /// When its mutation was invoked.
    pub invoked: Timestamp,
    /// When its client learned that it was saved, if the model waited for that.
    pub acknowledged: Option<Timestamp>,
    /// Counts the changes of its directory from 1, in the order of the log that holds it.
    pub number: u64,
    /// Keeping the name itself would retain the names of deleted files.
    pub digest: u64,
}

fn build_key(directory: InodeId, lsn: Lsn, number: u64) -> ColdKey {
    ColdKey::new([directory.0, lsn.0, number], &[])
}

/// Like `partition_point`, but its cost depends only on the distance from the end, where most searches
/// stop.
fn search_from_end(changes: &[Change], is_before: impl Fn(&Change) -> bool) -> usize {
    let (mut start, mut end, mut step) = (changes.len(), changes.len(), 1);
    while start > 0 && !is_before(&changes[start - 1]) {
        (end, start, step) = (start - 1, start.saturating_sub(step), step * 2);
    }
    start + changes[start..end].partition_point(is_before)
}

pub(super) struct ChangeLog {
    /// Returns the LSN by which the changes are ordered and found.
    get_lsn: fn(&Change) -> Lsn,
    /// The changes since the last spill.
    hot: FxHashMap<InodeId, Vec<Change>>,
    pub cold: ColdTable,
}

impl ChangeLog {
    pub fn new(spill: SpillContext, get_lsn: fn(&Change) -> Lsn) -> Self {
        Self { get_lsn, hot: FxHashMap::default(), cold: ColdTable::new(spill) }
    }

    /// Assigns the number of `change`.
    pub fn add_change(&mut self, directory: InodeId, change: Change) {
        let number = self.count_changes(directory, (self.get_lsn)(&change)) + 1;
        self.hot.entry(directory).or_default().push(Change { number, ..change });
    }

    /// Yields the changes up to `end`, the latest first.
    pub fn iterate_changes(&self, directory: InodeId, end: Lsn) -> impl Iterator<Item = Change> {
        let hot = self.hot.get(&directory).map_or(&[][..], Vec::as_slice);
        let hot = &hot[..search_from_end(hot, |change| (self.get_lsn)(change) <= end)];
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
        let get_lsn = self.get_lsn;
        self.cold.write_rows(self.hot.drain().flat_map(|(directory, changes)| {
            changes.into_iter().map(move |change| {
                Row::new(build_key(directory, get_lsn(&change), change.number), Some(change))
            })
        }));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn search_from_the_end_finds_every_boundary() {
        let build_change = |number| Change {
            position: LogPosition::default(),
            first_lsn: Lsn(0),
            settled_lsn: Lsn(0),
            invoked: Timestamp(0),
            acknowledged: None,
            number,
            digest: 0,
        };
        for count in 0..40 {
            let changes = Vec::from_iter((0..count).map(build_change));
            for expected in 0..=count {
                assert_eq!(
                    search_from_end(&changes, |change| change.number < expected) as u64,
                    expected
                );
            }
        }
    }
}
