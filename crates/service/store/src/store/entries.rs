//! Proposes, appends and applies log entries.
//!
//! A leader's entry is encoded once. Its range is the body of a log frame and of an append message, and
//! the memtable indexes the writes in it.

use flushline_faults::Mutant;
use flushline_protocol::{EntryRange, LogPosition, Lsn, Term};

use super::Store;
use crate::batch::iter_writes;
use crate::frame::MAX_CHANGE_BYTES;
use crate::log::LogChange;
use crate::{HardState, MalformedData, WriteBatchBuilder};

/// A proposed range exceeds this size only if it has a single entry.
const MAX_PROPOSED_RANGE_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct Proposals {
    /// The last entry whose writes the memtable has, if that is above the applied position.
    executed_lsn: Lsn,
    /// The ranges before the open one that the log does not have yet.
    sealed_ranges: Vec<EntryRange>,
    /// The first position and the entry count of the memtable's open buffer.
    open_range: Option<(LogPosition, u32)>,
    /// The entries in `sealed_ranges` and in `open_range`.
    count: u64,
}

impl Store {
    /// Queues an entry of `term` whose payload is the two parts of `header` followed by `batch`, and
    /// returns its position. Its writes are unsaved versions until the entry is applied.
    ///
    /// Unless `batch` is empty, every earlier entry must be applied or proposed since the last
    /// [`Self::discard_proposals`].
    pub fn propose_entry(
        &mut self,
        term: Term,
        header: [&[u8]; 2],
        batch: &WriteBatchBuilder,
    ) -> LogPosition {
        let lsn = Lsn(self.log.last_position().lsn.0 + self.proposals.count + 1);
        if lsn.0 == self.proposals.executed_lsn.max(self.applied_position().lsn).0 + 1 {
            self.proposals.executed_lsn = lsn;
        } else {
            let is_allowed = batch.is_empty() || Mutant::UnsavedVersionOutlivesTerm.is_active();
            assert!(is_allowed, "entry {lsn} follows one whose writes are not indexed");
        }
        let payload_bytes = header[0].len() + header[1].len() + batch.as_bytes().len();
        if self.tree.memtable.count_open_bytes() + EntryRange::LENGTH_BYTES + payload_bytes
            > MAX_PROPOSED_RANGE_BYTES
        {
            self.seal_open_range();
        }
        let position = LogPosition { term, lsn };
        let (first, count) = self.proposals.open_range.get_or_insert((position, 0));
        assert_eq!(first.term, term, "the proposals of an earlier term are still queued");
        (*count, self.proposals.count) = (*count + 1, self.proposals.count + 1);
        self.tree.executed_empty_ranges.remove_puts(batch.as_bytes());
        self.tree.memtable.propose_entry(lsn, header, batch);
        position
    }

    fn seal_open_range(&mut self) {
        if let Some((first, count)) = self.proposals.open_range.take() {
            let data = self.tree.memtable.seal_buffer();
            self.proposals.sealed_ranges.push(EntryRange { first, count, data });
        }
    }

    /// The number of proposed entries that the log does not have yet.
    pub fn count_proposals(&self) -> u64 {
        self.proposals.count
    }

    /// The caller passes each of them to [`Self::append_range`] before it proposes another entry.
    pub fn take_proposals(&mut self) -> Vec<EntryRange> {
        self.seal_open_range();
        self.proposals.count = 0;
        std::mem::take(&mut self.proposals.sealed_ranges)
    }

    /// Drops the queued proposals, and hides all unsaved versions. The log keeps its entries, and
    /// their writes are indexed again if they are applied. Call it when the leadership ends.
    pub fn discard_proposals(&mut self) {
        self.take_proposals();
        if !Mutant::UnsavedVersionOutlivesTerm.is_active() {
            self.proposals.executed_lsn = Lsn(0);
            self.tree.memtable.discard_unsaved_versions();
            self.tree.executed_empty_ranges = Default::default();
        }
    }

    /// Appends `range`, first removing any entries at or above its first LSN.
    pub fn append_range(&mut self, range: EntryRange) {
        let kept_lsn = range.previous_lsn();
        assert!(
            kept_lsn >= self.log.last_position().lsn.min(self.proposals.executed_lsn)
                || Mutant::UnsavedVersionOutlivesTerm.is_active(),
            "the entries above {kept_lsn} have unsaved versions"
        );
        assert_eq!(self.proposals.count, 0, "proposals are queued");
        self.change_log(LogChange::AppendRange(range));
    }

    /// Call it before appending entries of the new term: a crash keeps a prefix of the changes.
    pub fn set_hard_state(&mut self, hard_state: HardState) {
        self.change_log(LogChange::HardState(hard_state));
    }

    fn change_log(&mut self, change: LogChange) {
        self.assert_open();
        assert!(change.max_encoded_bytes() <= MAX_CHANGE_BYTES, "a range exceeds MAX_RANGE_BYTES");
        let applied_lsn = self.applied_position().lsn;
        let keeps_applied = change.kept_lsn().is_none_or(|lsn| lsn >= applied_lsn);
        assert!(keeps_applied, "the change removes applied entry {applied_lsn}");
        let is_consecutive = self.log.apply_change(change.clone());
        assert!(is_consecutive, "the change leaves a gap after {}", self.log.last_position());
        self.log_writer.push_change(change);
    }

    /// Applies committed entries, which need not be flushed locally. `find_writes` returns the suffix of
    /// a payload that is its encoded [`crate::WriteBatch`]. An error concerns the entry after the applied one.
    pub fn apply_range(
        &mut self,
        range: &EntryRange,
        find_writes: impl Fn(&[u8]) -> Option<&[u8]>,
    ) -> Result<(), MalformedData> {
        self.assert_open();
        let (first, last) = (range.first, range.last_position());
        assert!(first.lsn > self.applied_position().lsn, "entry {first} is already applied");
        assert!(self.log.contains(last), "entry {last} is not in the log");
        let (mut buffer_index, mut end_offset) = (None, 0);
        let result = range.iter().try_for_each(|(position, payload)| {
            let writes = find_writes(payload).ok_or(MalformedData("log entry"))?;
            end_offset += EntryRange::LENGTH_BYTES + payload.len();
            if position.lsn > self.proposals.executed_lsn && !writes.is_empty() {
                let memtable = &mut self.tree.memtable;
                let index =
                    *buffer_index.get_or_insert_with(|| memtable.add_buffer(range.data.clone()));
                memtable.queue_writes(index, end_offset - writes.len(), writes)?;
                self.tree.executed_empty_ranges.remove_puts(writes);
            }
            if self.advance_applied_position(position, writes) {
                buffer_index = None;
            }
            Ok(())
        });
        self.publish_applied_writes();
        result
    }

    /// Returns whether it has started another memtable.
    #[inline]
    fn advance_applied_position(&mut self, position: LogPosition, writes: &[u8]) -> bool {
        let memtable = &mut self.tree.memtable;
        let previous = std::mem::replace(&mut memtable.position, position);
        memtable.size_bytes += writes.len() as u64;
        let is_full = memtable.size_bytes >= self.config.checkpoint_bytes;
        let starts_era = position.term.era() != previous.term.era();
        if starts_era {
            self.repairs.discard_fetch();
        }
        self.tree.saved_empty_ranges.remove_puts(writes);
        self.repairs.record_writes(iter_writes(writes).map(|(key, _)| key));
        if !is_full && !starts_era && !self.is_digest_due() {
            return false;
        }
        self.publish_applied_writes();
        self.pin_digested_range();
        // After a restart, the checkpoint shows that the earlier eras are abandoned.
        let is_rotation_due = starts_era || is_full && !self.is_rotation_deferred();
        if is_rotation_due {
            self.rotate_memtable();
        }
        is_rotation_due
    }

    /// Makes the writes up to the applied position visible as saved versions.
    fn publish_applied_writes(&mut self) {
        let memtable = &mut self.tree.memtable;
        memtable.save_versions(memtable.position.lsn);
        memtable.index_queued_writes();
        self.compactor.count_writes(memtable.take_write_count());
    }
}
