//! The key ranges in which interrupted scans found only tombstones.
//!
//! A scan reads one state, so after an interruption it runs again from its start. It then skips
//! these ranges, which makes its total work linear in the number of tombstones. A put removes its
//! key from them, so they hold in every later state.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};

use flushline_faults::{Limit, LimitName};

use crate::batch::iter_writes;
use crate::key::KeyPrefix;

/// More ranges than this are all discarded, but at most once per tick. The cache does not keep the blocks that
/// a scan skips, so one that loses its ranges at every repetition never finishes.
const MAX_RANGE_COUNT: Limit<usize> = Limit::new(LimitName::EmptyRanges, 1 << 16);
/// The ranges are discarded this many ticks after the last insertion, because they slow down puts.
const RETENTION_TICKS: u32 = 10;

#[derive(Default)]
pub struct EmptyRanges {
    /// The ranges are disjoint.
    start_by_end: BTreeMap<Vec<u8>, Vec<u8>>,
    idle_tick_count: u32,
    was_cleared_since_tick: bool,
}

impl EmptyRanges {
    /// Removes the keys that the encoded batch `writes` puts.
    #[inline]
    pub fn remove_puts(&mut self, writes: &[u8]) {
        let first = self.start_by_end.first_key_value();
        let Some(((_, start), (end, _))) = first.zip(self.start_by_end.last_key_value()) else {
            return;
        };
        // Most ranges are in one directory, and most keys are in other tables.
        let prefixes = KeyPrefix::new(start)..=KeyPrefix::new(end);
        for (key, value) in iter_writes(writes) {
            if value.is_some() && prefixes.contains(&KeyPrefix::new(key)) {
                self.remove_key(key);
            }
        }
    }

    /// Returns the end of the range that contains `key`.
    pub fn find_end(&self, key: &[u8]) -> Option<&Vec<u8>> {
        let mut later =
            self.start_by_end.range::<[u8], _>((Bound::Excluded(key), Bound::Unbounded));
        later.next().filter(|(_, start)| start.as_slice() <= key).map(|(end, _)| end)
    }

    pub fn insert_range(&mut self, Range { mut start, mut end }: Range<Vec<u8>>) {
        self.idle_tick_count = 0;
        while let Some((other_end, other_start)) = self.start_by_end.range(start.clone()..).next()
            && *other_start <= end
        {
            let other_end = other_end.clone();
            start = start.min(self.start_by_end.remove(&other_end).expect("the range exists"));
            end = end.max(other_end);
        }
        self.insert_disjoint(start..end);
    }

    fn remove_key(&mut self, key: &[u8]) {
        let Some(end) = self.find_end(key).cloned() else { return };
        let start = self.start_by_end.remove(&end).expect("the range exists");
        self.insert_disjoint(start..key.to_vec());
        self.insert_disjoint([key, &[0]].concat()..end);
    }

    fn insert_disjoint(&mut self, range: Range<Vec<u8>>) {
        if self.start_by_end.len() == MAX_RANGE_COUNT.get() {
            if std::mem::replace(&mut self.was_cleared_since_tick, true) {
                return;
            }
            self.start_by_end.clear();
        }
        if !range.is_empty() {
            self.start_by_end.insert(range.end, range.start);
        }
    }

    pub fn handle_tick(&mut self) {
        (self.idle_tick_count, self.was_cleared_since_tick) = (self.idle_tick_count + 1, false);
        if self.idle_tick_count > RETENTION_TICKS {
            *self = Self::default();
        }
    }
}
