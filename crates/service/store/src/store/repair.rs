//! Repairs the key ranges of damaged blocks from the records of a peer.
//!
//! A read that needs a damaged block waits for [`ReadToken::REPAIR`]; all other work continues. The
//! range of one block of a small run can span the whole tree, so a repair does not rewrite it:
//!
//! 1. It requests a page of the range, at or above the applied position, and from then on notes
//!    which keys of the range the applied entries write.
//! 2. Once the store has applied the page's position, the page holds the current value of every
//!    other key. The repair compares it with the tree *without* the damaged blocks, and writes a
//!    put or a delete to the memtable for each difference.
//! 3. After the last page, the tree drops the damaged blocks. Until a checkpoint holds the
//!    corrections, every manifest lists the range as suspect, so after a crash it is repaired again
//!    before it is read. Waiting for that checkpoint instead could deadlock on a full disk. A discard
//!    does wait, after each page, because no peer could repeat its repair. The manifest of that
//!    checkpoint trusts the page's records, and so does every later one.
//!
//! Blocks with overlapping ranges are repaired and dropped together: dropping only a
//! newer one could expose an outdated record if the older one became readable again.
//! A long repair drops the blocks that it has passed at each of its checkpoints, older ones first, so
//! that their space is free for the further corrections.

mod damaged_range;
mod discard;
mod survivors;

use std::collections::VecDeque;
use std::ops::ControlFlow;

use flushline_faults::{Limit, LimitName, Mutant};
use flushline_protocol::{KeyBound, KeyRange, Lsn, RangeContent, RangeRequest};
use rustc_hash::{FxHashMap, FxHashSet};

use self::damaged_range::{DamagedRange, decode_suspect_ranges, encode_suspect_ranges};
pub use self::discard::DiscardProgress;
use self::discard::WriteWatch;
pub use self::survivors::SurvivorFilter;
use super::{RecordDigest, Store};
use crate::block::BlockCursor;
use crate::cache::{BlockReport, BlockSet};
use crate::encoding::verify_checksum;
use crate::merge::{Merge, SEQUENTIAL_READ_AHEAD_COUNT};
use crate::residency::set_residency;
use crate::resident::Residency;
use crate::{CacheMiss, MalformedData, ReadToken, StoreError, StoreOutput, WriteBatchBuilder};

/// Bounds the time for which one step of a comparison delays other work.
const MAX_STEP_RECORDS: Limit<usize> = Limit::new(LimitName::StepRecords, 4096);
/// Further malformed records count as beyond repair.
const MAX_MALFORMED_RECORDS: usize = 1 << 16;
/// A range with this many pending parts is not split again.
const MAX_PENDING_PARTS: usize = 64;

#[derive(Default)]
pub struct Repairs {
    /// Damaged blocks whose key range is not known yet.
    unlocated: Vec<BlockReport>,
    /// Disjoint. `fetch` belongs to the first pending part of the first.
    ranges: VecDeque<DamagedRange>,
    fetch: Option<Fetch>,
    write_watch: Option<WriteWatch>,
    /// Repaired ranges, each with the `Tree::checkpointed_count` that covers its corrections.
    unsaved_ranges: Vec<(DamagedRange, u64)>,
    /// The corrections since the last checkpoint that a repair requested.
    correction_bytes: u64,
    /// Whether `awaited_checkpoint` covers all corrections, and no block was dropped since.
    is_release_due: bool,
    /// Comparisons wait for this `Tree::checkpointed_count`, which bounds their memory.
    awaited_checkpoint: u64,
    /// The `Tree::checkpointed_count` of the manifest that is being committed.
    pub committing_checkpoint: u64,
    /// The `Tree::checkpointed_count` of the durable manifest.
    pub durable_checkpoint: u64,
    awaited_read: Option<ReadToken>,
    /// The hashes of the malformed records for which a repair was started.
    malformed_records: FxHashSet<u64>,
    pub repaired_count: u64,
}

struct Fetch {
    request: RangeRequest,
    /// The keys of the range that entries above `request.min_lsn` have written.
    written_keys: FxHashSet<Vec<u8>>,
    page: Option<Page>,
}

/// The part of a peer's response that is not compared yet.
struct Page {
    keys: KeyRange,
    lsn: Lsn,
    records: VecDeque<(Vec<u8>, Vec<u8>)>,
    /// Whether the page is compared. See [`DamagedRange::requires_durable_pages`].
    awaits_checkpoint: bool,
}

impl Repairs {
    pub fn count_damaged(&self) -> usize {
        self.unlocated.len() + self.ranges.len()
    }

    pub fn iter_blocks(&self) -> impl Iterator<Item = &BlockReport> {
        self.ranges.iter().flat_map(|range| &range.blocks).chain(&self.unlocated)
    }

    /// Yields the ranges in which the tree without its damaged blocks may differ from the true state.
    pub fn iter_pending_ranges(&self) -> impl Iterator<Item = &KeyRange> {
        self.ranges.iter().flat_map(|range| &range.pending)
    }

    /// Returns the damage that no checksum of the tree's runs reveals, for the manifest.
    pub fn encode_suspect_ranges(&self) -> Vec<KeyRange> {
        let unsaved = self.unsaved_ranges.iter().map(|(range, _)| range);
        encode_suspect_ranges(self.ranges.iter().chain(unsaved))
    }

    pub fn restore_suspect_ranges(&mut self, encoded: &[KeyRange]) {
        decode_suspect_ranges(encoded).for_each(|range| self.add_range(range));
    }

    fn iter_wrong_parts(&self) -> impl Iterator<Item = &KeyRange> {
        self.ranges.iter().flat_map(|range| &range.wrong_parts)
    }

    /// A page or a replacement may be from a history that the store's own no longer leads to.
    pub fn discard_fetch(&mut self) {
        (self.fetch, self.write_watch) = (None, None);
    }

    pub fn count_unsaved(&self) -> usize {
        self.unsaved_ranges.len()
    }

    /// Fails if the record of `key` may be wrong.
    #[inline]
    pub fn check_correct(&self, key: &[u8]) -> Result<(), CacheMiss> {
        let is_wrong =
            !self.ranges.is_empty() && self.iter_wrong_parts().any(|part| part.contains(key));
        if is_wrong { Err(CacheMiss(ReadToken::REPAIR)) } else { Ok(()) }
    }

    /// Fails if `is_read` selects a range whose records may be missing or wrong.
    #[inline]
    pub fn check_complete(&self, is_read: impl Fn(&KeyRange) -> bool) -> Result<(), CacheMiss> {
        let is_suspect = self.ranges.iter().any(|range| range.is_suspect() && is_read(&range.keys));
        if is_suspect { Err(CacheMiss(ReadToken::REPAIR)) } else { Ok(()) }
    }

    #[inline]
    pub fn record_writes<'k>(&mut self, keys: impl Iterator<Item = &'k [u8]> + Clone) {
        if let Some(Fetch { request, written_keys, .. }) = &mut self.fetch {
            let keys = keys.clone().filter(|key| request.keys.contains(key));
            written_keys.extend(keys.map(<[u8]>::to_vec));
        }
        if let Some(watch) = &mut self.write_watch
            && (self.ranges.is_empty() || !watch.record_writes(keys))
        {
            self.write_watch = None;
        }
    }

    /// Merges the range with those that it overlaps, whose repair starts again.
    fn add_range(&mut self, mut range: DamagedRange) {
        if range.keys.is_empty() {
            return;
        }
        while let Some(index) =
            self.ranges.iter().position(|other| other.keys.overlaps(&range.keys))
        {
            range.merge_damage(self.remove_range(index));
        }
        range.pending = [range.keys.clone()].into();
        self.ranges.push_back(range);
    }

    fn remove_range(&mut self, index: usize) -> DamagedRange {
        self.fetch.take_if(|_| index == 0);
        self.ranges.remove(index).expect("index is within ranges")
    }
}

impl Store {
    /// Whether some reads wait for [`ReadToken::REPAIR`].
    pub fn is_repairing(&self) -> bool {
        self.repairs.count_damaged() > 0
    }

    /// Whether all damage is repaired, but a checkpoint has yet to save the corrections.
    pub fn is_saving_repairs(&self) -> bool {
        !self.is_repairing() && self.repairs.count_unsaved() > 0
    }

    /// Whether [`Self::list_damaged_ranges`] is incomplete for the moment.
    pub fn has_unlocated_damage(&self) -> bool {
        !self.repairs.unlocated.is_empty()
    }

    pub fn list_damaged_ranges(&self) -> Vec<KeyRange> {
        self.repairs.iter_pending_ranges().cloned().collect()
    }

    /// Requests the keys from `key` on separately from those below, which may have no good copy.
    pub fn split_damaged_range(&mut self, key: &[u8]) {
        for DamagedRange { pending, .. } in &mut self.repairs.ranges {
            if pending.len() < MAX_PENDING_PARTS
                && let Some(part) =
                    pending.iter_mut().find(|part| part.contains(key) && part.start != key)
            {
                let end = std::mem::replace(&mut part.end, KeyBound::Before(key.to_vec()));
                pending.push_back(KeyRange { start: key.to_vec(), end });
            }
        }
    }

    /// Returns the cause of a [`ReadToken::REPAIR`].
    pub fn describe_damage(&self) -> StoreError {
        let (structure, offset) =
            self.repairs.iter_blocks().last().map_or(("record", 0), |block| {
                ("table block", block.extent.offset + u64::from(block.handle.offset))
            });
        self.error().cloned().unwrap_or(StoreError::Corrupt { structure, offset })
    }

    /// Replaces the records in `keys` by those of a peer. Until then, every read of them waits.
    pub fn report_wrong_records(&mut self, keys: KeyRange) {
        self.add_suspect_range(DamagedRange::with_wrong_records(keys));
    }

    /// Like [`Self::report_wrong_records`], but the records that the store has in `keys` stay readable.
    pub fn report_missing_records(&mut self, keys: KeyRange) {
        self.add_suspect_range(DamagedRange::with_missing_records(keys));
    }

    fn add_suspect_range(&mut self, range: DamagedRange) {
        self.repairs.write_watch = None;
        self.repairs.add_range(range);
        // Otherwise a restarted store would serve the range, and peers would replace their survivors.
        self.committer.request_commit(None);
    }

    /// Reports that the caller cannot decode the record of its last lookup, or that at which it
    /// stopped its last scan. The error tells when to read it again. Returns `Ok` if no repair can
    /// help, because the peers have the same record.
    pub fn report_malformed_record(&mut self) -> Result<(), CacheMiss> {
        let (key, mut digest) = (self.tree.get_last_read_key().to_vec(), RecordDigest::default());
        digest.add_record(&key, self.get_borrowed(&key)?.unwrap_or_default());
        let reported = &mut self.repairs.malformed_records;
        if reported.len() == MAX_MALFORMED_RECORDS || !reported.insert(digest.0) {
            return Ok(());
        }
        self.report_wrong_records(KeyRange::for_key(&key));
        Err(CacheMiss(ReadToken::REPAIR))
    }

    /// Whether [`Self::create_range_request`] has a request that replaces no unanswered one.
    pub fn is_range_request_due(&self) -> bool {
        self.repairs.fetch.is_none() && !self.repairs.ranges.is_empty()
    }

    /// Returns what to ask the peers for, if anything. It replaces an unanswered request, preferably
    /// by one for another range, so that a range without a good copy delays no other.
    pub fn create_range_request(&mut self) -> Option<RangeRequest> {
        let accepts_lag = Mutant::RepairFromLaggingPeer.is_active();
        let min_lsn = if accepts_lag { Lsn(0) } else { self.applied_position().lsn };
        let Repairs { ranges, fetch, .. } = &mut self.repairs;
        if fetch.take_if(|fetch| fetch.page.is_none()).is_some() {
            ranges[0].pending.rotate_left(1);
            ranges.rotate_left(1);
        } else if fetch.is_some() {
            return None;
        }
        let request = RangeRequest { keys: ranges.front()?.pending[0].clone(), min_lsn };
        let written_keys = FxHashSet::default();
        Some(fetch.insert(Fetch { request, written_keys, page: None }).request.clone())
    }

    /// Returns whether `content` is the first usable response to the current request.
    pub fn handle_range_content(&mut self, content: RangeContent) -> Result<bool, MalformedData> {
        let Some(Fetch { request, page: page @ None, .. }) = &mut self.repairs.fetch else {
            return Ok(false);
        };
        let is_usable = content.keys.start == request.keys.start
            && content.keys.end <= request.keys.end
            && content.lsn >= request.min_lsn;
        if is_usable {
            *page = Some(Page::decode(content).ok_or(MalformedData("range content"))?);
        }
        Ok(is_usable)
    }

    /// Handles a block that a read found damaged, or intact again.
    pub(super) fn handle_block_report(&mut self, report: BlockReport) {
        let (id, repairs) = (report.id(), &mut self.repairs);
        if !report.is_intact {
            // The compaction may hold records of the block, which comparisons take for absent.
            self.compactor.abort_compaction();
            set_residency(&mut self.tree.runs, id.extent_id, Residency::Refused);
            repairs.write_watch = None;
            return repairs.unlocated.push(report);
        }
        if repairs.iter_blocks().all(|block| block.id() != id) {
            return;
        }
        repairs.unlocated.retain(|block| block.id() != id);
        let has_block = |range: &DamagedRange| range.blocks.iter().any(|block| block.id() == id);
        if let Some(index) = repairs.ranges.iter().position(has_block) {
            let mut range = repairs.remove_range(index);
            range.blocks.retain(|block| block.id() != id);
            if range.is_suspect() || !range.blocks.is_empty() {
                repairs.add_range(range);
            }
        }
        self.volume.cache.bad_blocks.remove(&id);
        self.resume_after_repair();
    }

    /// Reads the damaged blocks again, because a read error may be transient.
    pub(super) fn retry_damaged_blocks(&mut self) {
        let Repairs { ranges, unlocated, .. } = &mut self.repairs;
        let (cache, io) = (&mut self.volume.cache, &mut self.volume.io);
        for block in ranges.iter_mut().flat_map(|range| &mut range.blocks).chain(unlocated) {
            if !io.is_in_flight(block.read_id) && cache.can_start_read() {
                block.read_id = cache.verify_blocks(io, &block.extent, vec![block.handle]);
            }
        }
    }

    pub(super) fn has_repair_work(&self) -> bool {
        let Repairs { unlocated, fetch, awaited_checkpoint, awaited_read, .. } = &self.repairs;
        let can_compare =
            fetch.as_ref().and_then(|fetch| fetch.page.as_ref()).is_some_and(|page| {
                let checkpointed_count = if page.awaits_checkpoint {
                    self.repairs.durable_checkpoint
                } else {
                    self.tree.checkpointed_count
                };
                page.lsn <= self.applied_position().lsn && *awaited_checkpoint <= checkpointed_count
            });
        (can_compare || !unlocated.is_empty())
            && !awaited_read.is_some_and(|token| self.volume.cache.is_pending(token))
    }

    pub(super) fn run_repair_step(&mut self) {
        if self.has_repair_work() {
            let result = match self.repairs.unlocated.last().cloned() {
                Some(block) => self.locate_block(block),
                None => {
                    self.release_compared_blocks();
                    self.compare_page()
                }
            };
            self.repairs.awaited_read = result.err().map(|CacheMiss(token)| token);
        }
        let checkpointed_count = self.tree.checkpointed_count;
        self.repairs.unsaved_ranges.retain(|(_, count)| *count > checkpointed_count);
        // This precedes `begin_commit`, so the manifest of the awaited checkpoint trusts the page.
        if let Some(Fetch { request, page: Some(page), .. }) = &self.repairs.fetch
            && page.awaits_checkpoint
            && self.repairs.awaited_checkpoint <= checkpointed_count
        {
            let keys = KeyRange { start: request.keys.start.clone(), end: page.keys.end.clone() };
            self.repairs.ranges[0].trust_records(&keys);
        }
    }

    fn locate_block(&mut self, block: BlockReport) -> Result<(), CacheMiss> {
        let keys = self.find_block_range(&block)?;
        self.repairs.unlocated.pop();
        match keys.filter(|keys| !keys.is_empty()) {
            Some(keys) => self.repairs.add_range(DamagedRange {
                block_keys: [(block.id(), keys.clone())].into(),
                keys,
                blocks: vec![block],
                ..Default::default()
            }),
            None => self.drop_blocks(&[block]),
        }
        Ok(())
    }

    /// Returns the keys for which the tree needs `block`. A filter has none, and neither has a block
    /// of a table that was compacted.
    fn find_block_range(&mut self, block: &BlockReport) -> Result<Option<KeyRange>, CacheMiss> {
        let Some((run, index)) = self.tree.find_table(block.extent.id) else { return Ok(None) };
        let table = &run.tables[index];
        if table.iter_filter_blocks().any(|handle| handle == block.handle) {
            return Ok(None);
        }
        let mut previous_key = run.tables[..index].last().map(|table| table.last_key.to_vec());
        let mut last_key = table.last_key.to_vec();
        let result = self.volume.visit_index(table, |key, handle| {
            if handle.offset < block.handle.offset {
                previous_key = Some(key.to_vec());
            } else if handle == block.handle {
                last_key = key.to_vec();
            }
        });
        // Without an index, the range is that of the whole table.
        if result != Err(CacheMiss(ReadToken::REPAIR)) {
            result?;
        }
        let start = previous_key.map_or(Vec::new(), |key| [&key[..], &[0]].concat());
        let start = start.max(run.start_key.clone());
        Ok(Some(KeyRange { start, end: KeyBound::after(&last_key) }))
    }

    /// The dropped blocks, and the damaged ones with a known range.
    pub(super) fn collect_unreadable_blocks(&self) -> BlockSet {
        let damaged = self.repairs.ranges.iter().flat_map(|range| &range.blocks);
        damaged.map(BlockReport::id).chain(self.tree.dropped_blocks.iter().copied()).collect()
    }

    /// Requires that the runs hold `awaited_checkpoint`.
    fn release_compared_blocks(&mut self) {
        if !std::mem::take(&mut self.repairs.is_release_due) {
            return;
        }
        let runs = self.tree.runs.iter().enumerate();
        let run_indexes =
            FxHashMap::from_iter(runs.flat_map(|(index, run)| {
                run.tables.iter().map(move |table| (table.extent.id, index))
            }));
        let ranges = self.repairs.ranges.iter_mut().filter(|range| !range.is_discarded);
        let blocks = Vec::from_iter(ranges.flat_map(|range| {
            range.take_compared_blocks(|block| run_indexes.get(&block.extent.id).copied())
        }));
        if !blocks.is_empty() {
            self.drop_blocks(&blocks);
        }
    }

    /// Corrects a bounded number of records of the current page.
    fn compare_page(&mut self) -> Result<(), CacheMiss> {
        self.tree.memtable.sort_keys(&[], None);
        let skipped_blocks = &self.collect_unreadable_blocks();
        let merge = Merge { skipped_blocks, ..self.tree.build_merge(SEQUENTIAL_READ_AHEAD_COUNT) };
        let Some(Fetch { written_keys, page: Some(page), .. }) = &mut self.repairs.fetch else {
            unreachable!("has_repair_work requires a page");
        };
        if page.awaits_checkpoint {
            self.finish_page();
            return Ok(());
        }
        let Page { keys: KeyRange { start: next_key, end }, records, .. } = page;
        let (mut corrections, mut record_count) = (WriteBatchBuilder::default(), 0);
        let mut correct_record = |key: &[u8], value: Option<&[u8]>| {
            let is_omitted = value.is_none() && Mutant::RepairKeepsAbsentKeys.is_active();
            let is_newer = written_keys.contains(key) && !Mutant::RepairFromLaggingPeer.is_active();
            if !is_newer && !is_omitted {
                corrections.push(key, value);
            }
        };
        let result = merge.visit_range(&mut self.volume, next_key, end.as_key(), |key, value| {
            while let Some((missing, value)) = records.pop_front_if(|(other, _)| **other < *key) {
                correct_record(&missing, Some(&value));
            }
            let expected = records.pop_front_if(|(other, _)| other == key).map(|(_, value)| value);
            if expected.as_deref() != value {
                correct_record(key, expected.as_deref());
            }
            record_count += 1;
            let should_stop = record_count == MAX_STEP_RECORDS.get();
            if should_stop { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        });
        let is_compared = result == Ok(ControlFlow::Continue(()));
        if is_compared {
            records.iter().for_each(|(missing, value)| correct_record(missing, Some(value)));
        }
        // A peer that copies a discarded page drops its own survivors, so the page must be durable first.
        let awaits_checkpoint = is_compared && self.repairs.ranges[0].requires_durable_pages();
        page.awaits_checkpoint = awaits_checkpoint;
        self.repairs.correction_bytes += corrections.as_bytes().len() as u64;
        self.tree.apply_batch(&corrections.finish());
        let max_bytes = (self.config.log_bytes / 8).min(self.reserved_bytes() / 4);
        if awaits_checkpoint || self.repairs.correction_bytes >= max_bytes {
            self.repairs.is_release_due = !awaits_checkpoint;
            self.repairs.awaited_checkpoint = self.checkpoint_corrections();
        }
        if is_compared && !awaits_checkpoint {
            self.finish_page();
        }
        result.map(drop)
    }

    fn finish_page(&mut self) {
        let page = self.repairs.fetch.take().and_then(|fetch| fetch.page);
        let page = page.expect("the fetch has the finished page");
        let pending = &mut self.repairs.ranges[0].pending;
        match page.keys.end {
            KeyBound::Before(key) if pending[0].end.is_above(&key) => pending[0].start = key,
            _ if pending.len() > 1 => _ = pending.pop_front(),
            _ if page.awaits_checkpoint => {
                let blocks = self.repairs.remove_range(0).blocks;
                self.drop_blocks(&blocks);
            }
            _ => {
                let mut range = self.repairs.remove_range(0);
                let blocks = std::mem::take(&mut range.blocks);
                if !blocks.is_empty() {
                    range.wrong_parts = vec![range.keys.clone()];
                }
                let checkpointed_count = self.checkpoint_corrections();
                self.repairs.unsaved_ranges.push((range, checkpointed_count));
                self.drop_blocks(&blocks);
            }
        }
    }

    /// Returns the `Tree::checkpointed_count` that covers all corrections so far.
    fn checkpoint_corrections(&mut self) -> u64 {
        self.repairs.correction_bytes = 0;
        self.rotate_memtable();
        self.tree.checkpointed_count + self.tree.immutable_memtables.len() as u64
    }

    fn drop_blocks(&mut self, blocks: &[BlockReport]) {
        self.tree.dropped_blocks.extend(blocks.iter().map(BlockReport::id));
        self.repairs.repaired_count += 1;
        self.committer.request_commit(None);
        self.resume_after_repair();
    }

    fn resume_after_repair(&mut self) {
        self.compactor.handle_runs_changed();
        self.volume.io.push_output(StoreOutput::ReadReady(ReadToken::REPAIR));
    }

    /// Ends all repairs, because the tree was replaced.
    pub(super) fn cancel_repairs(&mut self) {
        if self.is_repairing() && self.is_open() {
            self.resume_after_repair();
        }
        self.repairs =
            Repairs { repaired_count: self.repairs.repaired_count, ..Repairs::default() };
    }
}

impl Page {
    /// Requires live records in ascending order within a range that is not empty.
    fn decode(RangeContent { keys, lsn, data }: RangeContent) -> Option<Self> {
        let block = data.slice_ref(verify_checksum(&data, lsn.0)?);
        let (mut next_record, mut records) = (BlockCursor::seek(block, &[]).ok()?, VecDeque::new());
        while let Some(mut cursor) = next_record {
            records.push_back((cursor.key().to_vec(), cursor.value()?.to_vec()));
            next_record = cursor.advance().ok()?.then_some(cursor);
        }
        let is_valid = !keys.is_empty()
            && records.iter().all(|(key, _)| keys.contains(key))
            && records.iter().is_sorted_by(|left, right| left.0 < right.0);
        is_valid.then_some(Self { keys, lsn, records, awaits_checkpoint: false })
    }
}
