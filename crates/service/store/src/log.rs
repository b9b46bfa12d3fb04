//! The retained tail of the log, in memory.

use std::collections::{BTreeSet, VecDeque};

use flushline_protocol::{EntryRange, EntrySample, LogPosition, Lsn, Term};
use serde::{Deserialize, Serialize};

use crate::space::Extent;
use crate::{HardState, LogEntry, RecordDigest};

/// The number of consecutive entries at the start of [`Log::sample_entries`].
const DENSE_SAMPLE_COUNT: u64 = 8;
/// Bounds the result of [`Log::sample_entries`], which adds two LSNs per power of two, and the oldest.
pub const MAX_SAMPLE_COUNT: u64 = DENSE_SAMPLE_COUNT + 2 * u64::BITS as u64 + 1;

/// The unit of a frame's body. Recovery applies the same changes as the running store did.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum LogChange {
    /// Written before disk format 6. [`Self::normalize`] turns it into a range.
    Append(LogEntry),
    HardState(HardState),
    /// Replaces the tree and the log with those of the flushed manifest in this extent.
    Install(Extent),
    AppendRange(EntryRange),
}

impl LogChange {
    /// An upper bound of the encoded size of a change without the `data` of its range.
    pub const OVERHEAD_BYTES: usize = 28;

    /// Must follow decoding. Returns `None` if the change is malformed.
    pub fn normalize(self) -> Option<Self> {
        let range = match self {
            Self::Append(entry) => EntryRange::from_payload(entry.position, &entry.payload),
            Self::AppendRange(range) => range,
            other => return Some(other),
        };
        range.is_well_formed().then_some(Self::AppendRange(range))
    }

    pub fn max_encoded_bytes(&self) -> usize {
        match self {
            Self::AppendRange(range) => Self::OVERHEAD_BYTES + range.data.len(),
            _ => Self::OVERHEAD_BYTES,
        }
    }

    /// By how much it advances the [`crate::LogVersion`].
    pub fn count_versions(&self) -> u64 {
        if let Self::AppendRange(range) = self { range.count.into() } else { 1 }
    }

    /// The last entry that the change keeps, if it affects entries.
    pub fn kept_lsn(&self) -> Option<Lsn> {
        match self {
            Self::AppendRange(range) => Some(range.previous_lsn()),
            _ => None,
        }
    }
}

/// The caller's statement that no entry after `position` and up to `checked_lsn` is an operation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct OperationBound {
    pub position: LogPosition,
    pub checked_lsn: Lsn,
}

/// Consecutive entries and the hard state.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Log {
    base: LogPosition,
    /// Of the entries up to a checkpoint at or after `base`. They identify the history before `base`.
    pub(crate) base_samples: Vec<EntrySample>,
    /// It outlasts the entries that it describes.
    pub(crate) operation_bound: OperationBound,
    ranges: VecDeque<EntryRange>,
    /// For each entry, the sum of the payload hashes after `base` and up to it.
    digests: VecDeque<u64>,
    hard_state: HardState,
}

impl Log {
    pub(crate) fn new(base: LogPosition, hard_state: HardState) -> Self {
        Self { base, hard_state, ..Self::default() }
    }

    /// The position before the first retained entry.
    pub fn base_position(&self) -> LogPosition {
        self.base
    }

    pub fn last_position(&self) -> LogPosition {
        self.ranges.back().map_or(self.base, EntryRange::last_position)
    }

    pub fn operation_bound(&self) -> OperationBound {
        self.operation_bound
    }

    pub fn hard_state(&self) -> HardState {
        self.hard_state
    }

    /// Counts the ranges that end at or below `lsn`.
    fn count_ranges_up_to(&self, lsn: Lsn) -> usize {
        self.ranges.partition_point(|range| range.last_position().lsn <= lsn)
    }

    /// Yields the retained entries above `lsn`.
    pub fn iter_ranges_after(&self, lsn: Lsn) -> impl Iterator<Item = EntryRange> {
        self.iter_ranges_from(lsn).filter_map(move |range| range.slice_after(lsn))
    }

    /// Yields the ranges that end above `lsn`.
    pub fn iter_ranges_from(&self, lsn: Lsn) -> impl DoubleEndedIterator<Item = &EntryRange> {
        self.ranges.range(self.count_ranges_up_to(lsn)..)
    }

    fn get_position(&self, lsn: Lsn) -> Option<LogPosition> {
        let range = self.ranges.get(self.count_ranges_up_to(Lsn(lsn.0.checked_sub(1)?)))?;
        (range.first.lsn <= lsn).then_some(LogPosition { term: range.first.term, lsn })
    }

    /// Returns the last position, the base included, that is at most `bound` in both LSN and term.
    pub fn find_last_within(&self, bound: LogPosition) -> Option<LogPosition> {
        let is_within =
            |position: LogPosition| position.lsn <= bound.lsn && position.term <= bound.term;
        let count = self.ranges.partition_point(|range| is_within(range.first));
        let last = self.ranges.range(..count).next_back().map(EntryRange::last_position);
        last.map(|last| LogPosition { lsn: last.lsn.min(bound.lsn), ..last })
            .or(is_within(self.base).then_some(self.base))
    }

    pub fn get_entry(&self, lsn: Lsn) -> Option<LogEntry> {
        self.iter_entries_after(Lsn(lsn.0.checked_sub(1)?))
            .next()
            .filter(|it| it.position.lsn == lsn)
    }

    /// Slower than [`Self::iter_ranges_after`].
    pub fn iter_entries_after(&self, lsn: Lsn) -> impl Iterator<Item = LogEntry> {
        self.iter_ranges_from(lsn).flat_map(move |range| {
            let entries = range.iter().filter(move |(position, _)| position.lsn > lsn);
            entries.map(|(position, payload)| LogEntry {
                position,
                payload: range.data.slice_ref(payload),
            })
        })
    }

    /// Returns the sum of the payload hashes up to `lsn`, minus the sum up to the base. Before the
    /// base, it is known only at the bounds of `base_samples`.
    fn get_digest(&self, lsn: Lsn) -> Option<u64> {
        if let Some(entry_count) = lsn.0.checked_sub(self.base.lsn.0) {
            let index = (entry_count as usize).checked_sub(1);
            return index.map_or(Some(0), |index| self.digests.get(index).copied());
        }
        let newest = self.base_samples.first().filter(|sample| self.contains(sample.position))?;
        let mut digest = self.get_digest(newest.position.lsn)?;
        iter_sample_ranges(&self.base_samples).find_map(|(sample, previous)| {
            digest = digest.wrapping_sub(sample.hash);
            (previous == lsn).then_some(digest)
        })
    }

    /// Returns the position and the digest of a retained entry, or of one in `base_samples`.
    fn get_sample_bound(&self, lsn: Lsn) -> Option<(LogPosition, u64)> {
        let mut base_positions = self.base_samples.iter().map(|sample| sample.position);
        let position = self.get_position(lsn);
        position.or_else(|| base_positions.find(|it| it.lsn == lsn)).zip(self.get_digest(lsn))
    }

    /// Returns samples that together hash every known entry up to `last`, newest first.
    ///
    /// Their ranges double in length and end at multiples of it. So a log that has only `base_samples`
    /// of some entries shares bounds with the samples of any later position.
    pub fn sample_entries(&self, last: Lsn) -> Vec<EntrySample> {
        let dense = (0..DENSE_SAMPLE_COUNT).map_while(|distance| last.0.checked_sub(distance));
        let shifts = DENSE_SAMPLE_COUNT.ilog2()..u64::BITS - last.0.leading_zeros();
        let aligned = shifts.flat_map(|shift| [0, 1].map(|it| ((last.0 >> shift) - it) << shift));
        let oldest = self.base_samples.last().map(|sample| sample.position.lsn);
        let oldest = oldest.filter(|&lsn| {
            lsn <= self.base.lsn && self.get_digest(Lsn(lsn.0.saturating_sub(1))).is_some()
        });
        let oldest = oldest.map_or(self.base.lsn.0 + 1, |lsn| lsn.0);
        let lsns = BTreeSet::from_iter(dense.chain(aligned).chain([oldest]));
        let Some(mut previous_digest) = self.get_digest(Lsn(oldest.saturating_sub(1))) else {
            return Vec::new();
        };
        let lsns = lsns.into_iter().filter(|lsn| (oldest..=last.0).contains(lsn));
        let bounds = lsns.filter_map(|lsn| self.get_sample_bound(Lsn(lsn)));
        let mut samples = Vec::from_iter(bounds.map(|(position, digest)| {
            let hash = digest.wrapping_sub(std::mem::replace(&mut previous_digest, digest));
            EntrySample { position, hash }
        }));
        samples.reverse();
        samples
    }

    /// Whether this log has the position of one of a peer's `samples`, but other entries up to it.
    pub fn conflicts_with(&self, samples: &[EntrySample]) -> bool {
        let mut expected_digest = None;
        iter_sample_ranges(samples).any(|(sample, previous)| {
            let digest = expected_digest.or_else(|| {
                let (position, digest) = self.get_sample_bound(sample.position.lsn)?;
                (position == sample.position).then_some(digest)
            });
            expected_digest = digest.map(|digest| digest.wrapping_sub(sample.hash));
            expected_digest.zip(self.get_digest(previous)).is_some_and(|(peer, own)| peer != own)
        })
    }

    /// Also answers for the base position.
    pub fn get_term(&self, lsn: Lsn) -> Option<Term> {
        let base_term = (lsn == self.base.lsn).then_some(self.base.term);
        base_term.or_else(|| Some(self.get_position(lsn)?.term))
    }

    /// Whether `position` is that of a retained entry or the base.
    pub fn contains(&self, position: LogPosition) -> bool {
        self.get_term(position.lsn) == Some(position.term)
    }

    pub fn iter(&self) -> impl Iterator<Item = LogEntry> {
        self.iter_entries_after(Lsn(0))
    }

    /// Returns false, and changes nothing, if the change does not adjoin the retained entries.
    pub(crate) fn apply_change(&mut self, change: LogChange) -> bool {
        match change {
            LogChange::AppendRange(range) => return self.append_range(range),
            LogChange::Append(_) => unreachable!("the change is not normalized"),
            LogChange::Install(_) => {}
            LogChange::HardState(hard_state) => self.hard_state = hard_state,
        }
        true
    }

    fn append_range(&mut self, range: EntryRange) -> bool {
        let kept_lsn = range.previous_lsn();
        if !(self.base.lsn..=self.last_position().lsn).contains(&kept_lsn) {
            return false;
        }
        while let Some(last) = self.ranges.pop_back_if(|last| last.last_position().lsn > kept_lsn) {
            self.ranges.extend(last.slice_up_to(kept_lsn));
        }
        self.digests.truncate((kept_lsn.0 - self.base.lsn.0) as usize);
        let mut digest = self.digests.back().copied().unwrap_or(0);
        self.digests.extend(range.iter().map(|(_, payload)| {
            let mut hash = RecordDigest::default();
            hash.add_record(&[], payload);
            digest = digest.wrapping_add(hash.0);
            digest
        }));
        self.ranges.push_back(range);
        true
    }

    /// Removes and returns the entries up to `lsn`, if any are still retained.
    pub(crate) fn truncate_prefix(
        &mut self,
        lsn: Lsn,
        base_samples: &[EntrySample],
    ) -> Vec<EntryRange> {
        let Some(base) = self.get_position(lsn) else { return Vec::new() };
        let base_digest = self.digests.drain(..(lsn.0 - self.base.lsn.0) as usize).next_back();
        let base_digest = base_digest.expect("the entry at `lsn` has a digest");
        self.digests.iter_mut().for_each(|digest| *digest = digest.wrapping_sub(base_digest));
        (self.base, self.base_samples) = (base, base_samples.to_vec());
        let mut removed = Vec::from_iter(self.ranges.drain(..self.count_ranges_up_to(lsn)));
        if let Some(first) = self.ranges.front_mut() {
            removed.extend(first.slice_up_to(lsn));
            *first = first.slice_after(lsn).expect("the range ends above `lsn`");
        }
        removed
    }
}

/// Yields each sample with the LSN before the first entry that it hashes.
fn iter_sample_ranges(samples: &[EntrySample]) -> impl Iterator<Item = (&EntrySample, Lsn)> {
    samples.iter().enumerate().map(|(index, sample)| {
        let previous = samples.get(index + 1).map(|older| older.position.lsn);
        (sample, previous.unwrap_or(Lsn(sample.position.lsn.0.saturating_sub(1))))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const LAST_LSN: u64 = 100;

    /// Only the entry at `changed_lsn` depends on the history. The log is truncated at each of `bases`,
    /// with a checkpoint up to ten entries later.
    fn build_log(changed_lsn: u64, bases: &[u64]) -> Log {
        let mut log = Log::default();
        for lsn in 1..=LAST_LSN {
            let position = LogPosition { term: Term(1 + lsn / 3), lsn: Lsn(lsn) };
            let payload = vec![lsn as u8; 1 + usize::from(lsn == changed_lsn)];
            // The next append replaces this entry.
            log.append_range(EntryRange::from_payload(position, &[0]));
            log.append_range(EntryRange::from_payload(position, &payload));
        }
        for &base in bases {
            log.truncate_prefix(
                Lsn(base),
                &log.sample_entries(Lsn(LAST_LSN.min(base + base % 11))),
            );
        }
        log
    }

    /// LOSS-22.
    #[test]
    fn samples_reveal_any_different_entry_and_no_equal_log() {
        let base_lists = [&[][..], &[5], &[64], &[30, 77], &[7, 41, 97], &[LAST_LSN]];
        for (sender_bases, receiver_bases) in
            base_lists.iter().flat_map(|sender| base_lists.map(|receiver| (sender, receiver)))
        {
            let samples = build_log(0, sender_bases).sample_entries(Lsn(LAST_LSN));
            for changed_lsn in 0..=LAST_LSN {
                assert_eq!(
                    build_log(changed_lsn, receiver_bases).conflicts_with(&samples),
                    changed_lsn != 0,
                    "entry {changed_lsn}, bases {sender_bases:?} and {receiver_bases:?}"
                );
            }
        }
    }

    /// Manifests of earlier releases have no samples, and a leader may lack those of its snapshot's position.
    #[test]
    fn equal_logs_do_not_conflict_with_any_base_samples() {
        let complete = build_log(0, &[]);
        for (base, sampled_lsn) in (1..=LAST_LSN)
            .flat_map(|base| [(base, 0), (base, base / 2), (base, base), (base, LAST_LSN)])
        {
            let mut log = complete.clone();
            log.truncate_prefix(Lsn(base), &complete.sample_entries(Lsn(sampled_lsn)));
            for last in (0..=LAST_LSN).map(Lsn) {
                assert!(!log.conflicts_with(&complete.sample_entries(last)), "{base}, {last}");
                assert!(!complete.conflicts_with(&log.sample_entries(last)), "{base}, {last}");
            }
        }
    }
}
