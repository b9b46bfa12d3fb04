//! Discards the records of which no replica has a good copy.
//!
//! One replica repairs the lost range from its own survivors, and the others then repair it from that
//! replica as usual. It also takes *replacements*, which the operator has read or computed earlier. A
//! [`WriteWatch`] that began before that keeps them from overriding a later write or delete.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use flushline_protocol::{
    KeyBound, KeyRange, LogPosition, RangeRequest, StoredRecord, SurvivorPage,
};

use super::{Fetch, Page, decode_suspect_ranges};
use crate::merge::Merge;
use crate::{CacheMiss, ReadToken, Store, WriteBatchBuilder};

const MAX_PAGE_BYTES: usize = 256 << 10;
/// Bounds the memory of a [`WriteWatch`], which ends at this many written keys.
const MAX_WATCHED_KEYS: usize = 1 << 20;

/// The keys of `ranges` that entries above `start` have written. The tree cannot tell them, because
/// a compaction drops tombstones, and a range with wrong records has no trusted record.
pub struct WriteWatch {
    start: LogPosition,
    ranges: Vec<KeyRange>,
    written_keys: BTreeSet<Vec<u8>>,
}

impl WriteWatch {
    /// Returns false if the watch must end.
    pub fn record_writes<'k>(&mut self, keys: impl Iterator<Item = &'k [u8]>) -> bool {
        let keys = keys.filter(|key| self.ranges.iter().any(|range| range.contains(key)));
        self.written_keys.extend(keys.map(<[u8]>::to_vec));
        self.written_keys.len() < MAX_WATCHED_KEYS
    }

    fn is_covering(&self, start: LogPosition, keys: &KeyRange) -> bool {
        self.start == start && self.ranges.iter().any(|range| covers_keys(range, keys))
    }
}

fn covers_keys(range: &KeyRange, keys: &KeyRange) -> bool {
    range.start <= keys.start && keys.end <= range.end
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiscardProgress {
    Running,
    /// No repair needs any of the keys any more.
    Finished,
    /// The writes since `watch_start` are unknown, or the store may have fewer survivors than it had
    /// then. The replacements must be read again.
    WatchEnded,
}

impl Store {
    /// Marks the damaged range that covers `keys` as lacking records, so that the store keeps its
    /// survivors at an [invalidation](Self::invalidate_records), also after a restart. Returns whether
    /// the durable manifest has the mark, or `None` if no damaged range covers `keys`.
    pub fn mark_range_lost(&mut self, keys: &KeyRange) -> Option<bool> {
        let range = self.repairs.ranges.iter_mut().find(|range| covers_keys(&range.keys, keys))?;
        range.lacks_records = true;
        let is_saved = decode_suspect_ranges(&self.committer.manifest.suspect_ranges)
            .any(|range| range.lacks_records && covers_keys(&range.keys, keys));
        if !is_saved {
            self.committer.request_commit(None);
        }
        Some(is_saved)
    }

    pub fn is_range_marked_lost(&self, keys: &KeyRange) -> bool {
        self.repairs
            .ranges
            .iter()
            .any(|range| range.lacks_records && covers_keys(&range.keys, keys))
    }

    /// Applies the log entry that precedes a discard of `keys`. A store without the mark was absent, or
    /// is an older copy, so its records would contradict the survivors.
    pub fn invalidate_records(&mut self, keys: KeyRange) {
        if !self.is_range_marked_lost(&keys) {
            self.report_wrong_records(keys);
        }
    }

    /// Starts to record which keys of `ranges` are written, and returns the applied position. The
    /// watch ends with the next one, a restart, an install, an era, further damage, or too many keys.
    pub fn watch_writes(&mut self, ranges: Vec<KeyRange>) -> LogPosition {
        let start = self.applied_position();
        self.repairs.write_watch =
            Some(WriteWatch { start, ranges, written_keys: BTreeSet::new() });
        start
    }

    /// Returns the survivors in a prefix of `keys`. [`crate::ReadToken::REPAIR`] means further damage.
    pub fn read_survivors(&mut self, keys: &KeyRange) -> Result<SurvivorPage, CacheMiss> {
        let filter = self.create_survivor_filter();
        filter.check_current(&self.repairs)?;
        self.tree.memtable.sort_keys(&[], None);
        let max_bytes = MAX_PAGE_BYTES.min(self.config.table_bytes);
        let skipped_blocks = &self.collect_unreadable_blocks();
        let merge =
            Merge { skipped_blocks, ..self.tree.build_merge(max_bytes / self.config.block_bytes) };
        let (mut remaining, mut records) = (keys.clone(), Vec::new());
        let visit = |key: &[u8], value: &[u8]| records.push((key.to_vec(), value.to_vec()));
        let end =
            match filter.visit_page(&merge, &mut self.volume, &mut remaining, max_bytes, visit) {
                Ok(ControlFlow::Continue(())) => keys.end.clone(),
                Err(miss) if remaining == *keys => return Err(miss),
                _ => KeyBound::Before(remaining.start),
            };
        Ok(SurvivorPage { keys: KeyRange { start: keys.start.clone(), end }, records })
    }

    /// Supplies one page of survivors to a repair that has reached `keys`. Each of `replacements` is
    /// stored if its key is lost and no entry has written it since `watch_start`. That is a result of
    /// [`Self::watch_writes`], and the replacements must be read at or above it.
    pub fn run_discard_step(
        &mut self,
        keys: &KeyRange,
        replacements: &[StoredRecord],
        watch_start: LogPosition,
    ) -> Result<DiscardProgress, CacheMiss> {
        let mut ranges = self.repairs.ranges.iter().enumerate();
        let Some((index, part_index, remaining)) = ranges.find_map(|(index, range)| {
            let mut parts = range.pending.iter().enumerate();
            parts.find_map(|(part_index, part)| Some((index, part_index, part.intersect(keys)?)))
        }) else {
            return Ok(DiscardProgress::Finished);
        };
        let is_comparing = self.repairs.fetch.as_ref().is_some_and(|fetch| fetch.page.is_some());
        if is_comparing || remaining.start != self.repairs.ranges[index].pending[part_index].start {
            return Ok(DiscardProgress::Running);
        }
        let SurvivorPage { keys, records } = self.read_survivors(&remaining)?;
        let mut records = BTreeMap::from_iter(records);
        let (filter, merge) = (self.create_survivor_filter(), self.tree.build_merge(0));
        let watch = self.repairs.write_watch.as_ref();
        let Some(watch) = watch.filter(|watch| watch.is_covering(watch_start, &keys)) else {
            return Ok(DiscardProgress::WatchEnded);
        };
        let mut batch = WriteBatchBuilder::default();
        for (key, value) in replacements.iter().filter(|(key, _)| keys.contains(key)) {
            if !watch.written_keys.contains(key)
                && filter.find_record(&merge, &mut self.volume, key)?.is_none()
            {
                records.insert(key.clone(), value.clone());
                batch.put(key, value);
            }
        }
        // Among wrong records, those that were written during the watch are known to be current.
        if !self.repairs.ranges[index].wrong_parts.is_empty() {
            let written_keys = watch.written_keys.range(keys.start.clone()..);
            for key in written_keys.take_while(|key| keys.contains(key)) {
                match merge.find_record(&mut self.volume, key) {
                    Ok(Some(Some(value))) => _ = records.insert(key.clone(), value.to_vec()),
                    Ok(_) | Err(CacheMiss(ReadToken::REPAIR)) => {}
                    Err(miss) => return Err(miss),
                }
            }
        }
        // The comparison would omit a replacement that equals an older run's record, which the damaged
        // block hides again after a crash.
        self.tree.apply_batch(&batch.finish());
        let lsn = self.applied_position().lsn;
        self.repairs.ranges.swap(0, index);
        self.repairs.ranges[0].is_discarded = true;
        self.repairs.ranges[0].pending.swap(0, part_index);
        self.repairs.fetch = Some(Fetch {
            request: RangeRequest { keys: keys.clone(), min_lsn: lsn },
            written_keys: Default::default(),
            page: Some(Page {
                keys,
                lsn,
                records: records.into_iter().collect(),
                awaits_checkpoint: false,
            }),
        });
        Ok(DiscardProgress::Running)
    }
}
