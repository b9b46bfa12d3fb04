//! The retained tail of the log, in memory.

use std::collections::VecDeque;

use flushline_protocol::{EntrySample, LogPosition, Lsn, Term};
use serde::{Deserialize, Serialize};

use crate::space::Extent;
use crate::{HardState, LogEntry, RecordDigest};

/// The number of consecutive entries in [`Log::sample_entries`]. Fewer could all be the same in two histories.
pub const DENSE_SAMPLE_COUNT: u64 = 8;

/// The unit of a frame's body. Recovery applies the same changes as the running store did.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum LogChange {
    Append(LogEntry),
    HardState(HardState),
    /// Replaces the tree and the log with those of the flushed manifest in this extent.
    Install(Extent),
}

impl LogChange {
    /// An upper bound of the encoded size of a change without its payload.
    pub const OVERHEAD_BYTES: usize = 32;

    pub fn max_encoded_bytes(&self) -> usize {
        match self {
            Self::Append(entry) => Self::OVERHEAD_BYTES + entry.payload.len(),
            _ => Self::OVERHEAD_BYTES,
        }
    }

    /// The last entry that the change keeps, if it affects entries.
    pub fn kept_lsn(&self) -> Option<Lsn> {
        match self {
            Self::Append(entry) => Some(Lsn(entry.position.lsn.0.wrapping_sub(1))),
            _ => None,
        }
    }
}

/// Consecutive entries and the hard state.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Log {
    base: LogPosition,
    /// Of entries up to `base`, if the log was empty when it got that base. They still identify its history.
    pub(crate) base_samples: Vec<EntrySample>,
    entries: VecDeque<LogEntry>,
    hard_state: HardState,
}

impl Log {
    pub(crate) fn new(base: LogPosition, hard_state: HardState) -> Self {
        Self { base, base_samples: Vec::new(), entries: VecDeque::new(), hard_state }
    }

    /// The position before the first retained entry.
    pub fn base_position(&self) -> LogPosition {
        self.base
    }

    pub fn last_position(&self) -> LogPosition {
        self.entries.back().map_or(self.base, |entry| entry.position)
    }

    pub fn hard_state(&self) -> HardState {
        self.hard_state
    }

    pub fn get_entry(&self, lsn: Lsn) -> Option<&LogEntry> {
        self.entries.get(lsn.0.checked_sub(self.base.lsn.0)?.checked_sub(1)? as usize)
    }

    /// Also answers for the last entries up to the base, if their samples were kept.
    pub fn get_sample(&self, lsn: Lsn) -> Option<EntrySample> {
        let Some(entry) = self.get_entry(lsn) else {
            return self.base_samples.iter().find(|sample| sample.position.lsn == lsn).copied();
        };
        let mut digest = RecordDigest::default();
        digest.add_record(&[], &entry.payload);
        Some(EntrySample { position: entry.position, hash: digest.0 })
    }

    /// Returns the known samples of the last [`DENSE_SAMPLE_COUNT`] entries up to `last`, newest first.
    pub fn sample_entries(&self, last: Lsn) -> Vec<EntrySample> {
        let lsns = (0..DENSE_SAMPLE_COUNT).map_while(|distance| last.0.checked_sub(distance));
        lsns.map_while(|lsn| self.get_sample(Lsn(lsn))).collect()
    }

    /// Also answers for the base position.
    pub fn get_term(&self, lsn: Lsn) -> Option<Term> {
        let base_term = (lsn == self.base.lsn).then_some(self.base.term);
        base_term.or_else(|| Some(self.get_entry(lsn)?.position.term))
    }

    /// Whether `position` is that of a retained entry or the base.
    pub fn contains(&self, position: LogPosition) -> bool {
        self.get_term(position.lsn) == Some(position.term)
    }

    pub fn iter(&self) -> impl Iterator<Item = &LogEntry> {
        self.entries.iter()
    }

    /// Returns false, and changes nothing, if the change does not adjoin the retained entries.
    pub(crate) fn apply_change(&mut self, change: LogChange) -> bool {
        if let Some(lsn) = change.kept_lsn() {
            if self.get_term(lsn).is_none() {
                return false;
            }
            self.entries.truncate((lsn.0 - self.base.lsn.0) as usize);
        }
        match change {
            LogChange::Append(entry) => self.entries.push_back(entry),
            LogChange::Install(_) => {}
            LogChange::HardState(hard_state) => self.hard_state = hard_state,
        }
        true
    }

    /// Drops the entries up to `lsn`, if any are still retained.
    pub(crate) fn truncate_prefix(&mut self, lsn: Lsn, base_samples: &[EntrySample]) {
        let count = lsn.0.saturating_sub(self.base.lsn.0) as usize;
        if let Some(entry) = self.entries.drain(..count).next_back() {
            (self.base, self.base_samples) = (entry.position, base_samples.to_vec());
        }
    }
}
