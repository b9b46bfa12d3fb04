//! Range scans whose work per call is bounded, however many tombstones the range has.

use std::ops::ControlFlow;

use flushline_faults::{Limit, LimitName};

use crate::memtable::Visibility;
use crate::tree::Tree;
use crate::volume::Volume;
use crate::{CacheMiss, ReadToken};

/// The read-ahead of a range scan, in blocks.
const SCAN_READ_AHEAD_COUNT: usize = 7;
/// All scans between two calls of `Store::advance` share this many tombstones: about 0.5 ms.
const TOMBSTONES_PER_ROUND: Limit<usize> = Limit::new(LimitName::TombstonesPerRound, 16_384);
/// Visiting fewer consecutive tombstones than this is cheaper than seeking past them.
const MIN_SKIPPED_TOMBSTONES: Limit<usize> = Limit::new(LimitName::SkippedTombstones, 32);

impl Tree {
    /// After an error, the same call gets further.
    pub fn scan(
        &mut self,
        volume: &mut Volume,
        start: &[u8],
        end: Option<&[u8]>,
        visibility: Visibility,
        mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> Result<(), CacheMiss> {
        let recent_keys = self.memtable.prepare_scan(start, end);
        let mut merge = self.build_merge(SCAN_READ_AHEAD_COUNT);
        let memtable = merge.memtables.remove(0);
        let known_ranges = match visibility {
            Visibility::Saved => &self.saved_empty_ranges,
            Visibility::Executed => &self.executed_empty_ranges,
        };
        let (mut next_key, mut round_count) = (start.to_vec(), self.scanned_tombstone_count);
        // The first key and the number of the tombstones since the last live record.
        let (mut streak_start, mut streak_length) = (Vec::new(), 0);
        let (mut empty_ranges, mut last_key) = (Vec::new(), None);
        let min_streak_length = MIN_SKIPPED_TOMBSTONES.get();
        let result = loop {
            let (mut skip_end, mut is_yielding) = (None, false);
            let min_yield_count = TOMBSTONES_PER_ROUND.get().max(round_count + min_streak_length);
            let newest = memtable.seek_prepared(&recent_keys, &next_key, visibility);
            let result = merge.visit_layers(newest, volume, &mut next_key, end, |key, value| {
                if let Some(value) = value {
                    if std::mem::take(&mut streak_length) >= min_streak_length {
                        empty_ranges.push(streak_start.clone()..key.to_vec());
                    }
                    let flow = visit(key, value);
                    if flow.is_break() {
                        last_key = Some(key.to_vec());
                    }
                    return flow;
                }
                if streak_length == 0 {
                    key.clone_into(&mut streak_start);
                }
                (streak_length, round_count) = (streak_length + 1, round_count + 1);
                skip_end = known_ranges.find_end(key);
                is_yielding = round_count >= min_yield_count && streak_length >= min_streak_length;
                let should_stop = skip_end.is_some() || is_yielding;
                if should_stop { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            });
            match skip_end {
                Some(skip_end) => next_key.clone_from(skip_end),
                None if is_yielding => break Err(CacheMiss(ReadToken::NEXT_ROUND)),
                None => break result.map(drop),
            }
            streak_length += min_streak_length;
        };
        self.passed_tombstone_count += (round_count - self.scanned_tombstone_count) as u64;
        self.scanned_tombstone_count = round_count;
        (self.last_read_key, self.lookups.last_read_id) = (last_key.unwrap_or_default(), None);
        if result.is_err() {
            let is_long = streak_length >= min_streak_length;
            empty_ranges.extend(is_long.then_some(streak_start..next_key));
            let known_ranges = match visibility {
                Visibility::Saved => &mut self.saved_empty_ranges,
                Visibility::Executed => &mut self.executed_empty_ranges,
            };
            empty_ranges.into_iter().for_each(|range| known_ranges.insert_range(range));
        }
        result
    }

    pub fn exhaust_scan_budget(&mut self) {
        self.scanned_tombstone_count = TOMBSTONES_PER_ROUND.get();
    }

    /// Whether a scan may be waiting for [`ReadToken::NEXT_ROUND`].
    pub fn is_scan_budget_exhausted(&self) -> bool {
        self.scanned_tombstone_count >= TOMBSTONES_PER_ROUND.get()
    }
}
