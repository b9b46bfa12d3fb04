//! The ranges that one owner has locked.

use flushline_client::{FileLock, LockRange};
use fuser::FileHandle;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct HeldRange {
    range: LockRange,
    is_exclusive: bool,
    /// The open file through which it was locked last. It ends with that file at the latest.
    file: FileHandle,
}

/// They are disjoint and in ascending order.
#[derive(Default)]
pub(super) struct HeldRanges(Vec<HeldRange>);

impl HeldRanges {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn find_overlaps(&self, range: LockRange) -> std::ops::Range<usize> {
        self.0.partition_point(|held| held.range.last < range.first)
            ..self.0.partition_point(|held| held.range.first <= range.last)
    }

    pub fn has_overlap(&self, range: LockRange) -> bool {
        !self.find_overlaps(range).is_empty()
    }

    /// Returns a range that would conflict with `lock` of another owner. Its `pid` is 0.
    pub fn find_conflict(&self, lock: FileLock) -> Option<FileLock> {
        let mut overlaps = self.0[self.find_overlaps(lock.range)].iter();
        let held = overlaps.find(|held| held.is_exclusive || lock.is_exclusive)?;
        Some(FileLock { range: held.range, is_exclusive: held.is_exclusive, pid: 0 })
    }

    pub fn find_range_of(&self, file: FileHandle) -> Option<LockRange> {
        self.0.iter().find(|held| held.file == file).map(|held| held.range)
    }

    pub fn remove_range(&mut self, range: LockRange) {
        let indexes = self.find_overlaps(range);
        let overlaps = &self.0[indexes.clone()];
        let before = overlaps.first().filter(|held| held.range.first < range.first).map(|held| {
            HeldRange { range: LockRange { last: range.first - 1, ..held.range }, ..*held }
        });
        let after = overlaps.last().filter(|held| held.range.last > range.last).map(|held| {
            HeldRange { range: LockRange { first: range.last + 1, ..held.range }, ..*held }
        });
        self.0.splice(indexes, before.into_iter().chain(after));
    }

    pub fn insert_lock(
        &mut self,
        FileLock { range, is_exclusive, .. }: FileLock,
        file: FileHandle,
    ) {
        self.remove_range(range);
        self.0.insert(self.find_overlaps(range).start, HeldRange { range, is_exclusive, file });
        self.0.dedup_by(|next, held| {
            let is_adjoining = held.range.last + 1 == next.range.first
                && (held.is_exclusive, held.file) == (next.is_exclusive, next.file);
            if is_adjoining {
                held.range.last = next.range.last;
            }
            is_adjoining
        });
    }
}

#[test]
fn ranges_equal_a_map_of_bytes_after_any_three_calls() {
    const BYTE_COUNT: u64 = 4;
    let family = flushline_client::LockFamily::Record;
    let ranges = (0..BYTE_COUNT)
        .flat_map(|first| (first..BYTE_COUNT).map(move |last| LockRange { family, first, last }));
    let modes = [None, Some((false, 1)), Some((true, 1)), Some((true, 2))];
    let calls = Vec::from_iter(ranges.flat_map(|range| modes.map(|mode| (range, mode))));
    for number in 0..calls.len().pow(3) {
        let (mut held, mut expected) = (HeldRanges::default(), [None; BYTE_COUNT as usize]);
        for (range, mode) in
            [0, 1, 2].map(|step| calls[number / calls.len().pow(step) % calls.len()])
        {
            let bytes = &mut expected[range.first as usize..=range.last as usize];
            assert_eq!(held.has_overlap(range), bytes.iter().any(Option::is_some));
            bytes.fill(mode);
            match mode {
                Some((is_exclusive, file)) => {
                    held.insert_lock(FileLock { range, is_exclusive, pid: 0 }, FileHandle(file))
                }
                None => held.remove_range(range),
            }
        }
        let mut actual = [None; BYTE_COUNT as usize];
        for HeldRange { range, is_exclusive, file } in &held.0 {
            actual[range.first as usize..=range.last as usize].fill(Some((*is_exclusive, file.0)));
        }
        assert_eq!(actual, expected);
    }
}
