//! The entries that the log has dropped, but that a member of the shard still needs.
//!
//! The log's ring lasts less than a second at full load, and a pause or a snapshot transfer takes longer.
//! So the other replicas write those entries to free space, in *segments*. No manifest names a segment, so it
//! needs no flush, and a restart frees it. While space is scarce the entries stay in memory.

use std::collections::VecDeque;
use std::sync::Arc;

use flushline_device::IoId;
use flushline_faults::{Limit, LimitName};
use flushline_protocol::{EntryRange, LogPosition, Lsn, codec};

use super::Store;
use crate::encoding::{append_checksum, verify_checksum};
use crate::io::Purpose;
use crate::space::Extent;

/// If more entries than this wait for disk space, the oldest are dropped.
const MAX_QUEUED_BYTES: Limit<usize> = Limit::new(LimitName::SnapshotBacklogBytes, 256 << 20);
/// A read also starts to load this many later segments.
const READ_AHEAD_COUNT: usize = 2;
/// Enough for four members at different positions.
const MAX_LOADED_SEGMENTS: usize = 4 * (1 + READ_AHEAD_COUNT);
/// A read counts as failed once it has been pending at this many ticks.
const READ_TIMEOUT_TICKS: u32 = 5;

/// Which entries the store keeps after the log has dropped them. Each field means those above its LSN.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LogRetention {
    /// Kept while they are smaller than a snapshot and than [`crate::StoreConfig::archived_log_bytes`].
    pub preferred: Option<Lsn>,
    /// Kept while there is space, because another snapshot would not help.
    pub required: Option<Lsn>,
}

struct Segment {
    extent: Arc<Extent>,
    last: LogPosition,
}

enum SegmentContent {
    Reading { id: IoId, tick_count: u32 },
    Loaded(Vec<EntryRange>),
}

/// Unless it is empty, it ends at the base of the log.
#[derive(Default)]
pub struct LogArchive {
    retention: LogRetention,
    /// The position before the first entry, followed by the last position of each term.
    bounds: VecDeque<LogPosition>,
    segments: VecDeque<Segment>,
    segment_bytes: u64,
    /// The entries after `segments`.
    queue: VecDeque<EntryRange>,
    queued_bytes: usize,
    /// By extent id, least recently requested first.
    contents: VecDeque<(u64, SegmentContent)>,
    /// Set by new entries and by each tick, because the check of the limits visits every table.
    is_check_due: bool,
}

fn measure_range(range: &EntryRange) -> usize {
    size_of::<EntryRange>() + range.data.len()
}

impl LogArchive {
    fn find_retained_lsn(&self) -> Option<Lsn> {
        [self.retention.preferred, self.retention.required].into_iter().flatten().min()
    }

    /// Takes over `ranges`, which the log has dropped and which follow `previous`.
    pub fn add_ranges(&mut self, previous: LogPosition, ranges: Vec<EntryRange>) {
        self.is_check_due = true;
        if self.bounds.is_empty() {
            self.bounds.push_back(previous);
        }
        for range in ranges {
            if self.bounds.len() > 1 {
                self.bounds.pop_back_if(|last| last.term == range.first.term);
            }
            self.bounds.push_back(range.last_position());
            self.queued_bytes += measure_range(&range);
            self.queue.push_back(range);
        }
        self.drop_up_to(self.find_retained_lsn().unwrap_or(Lsn(u64::MAX)));
    }

    /// The end of the oldest segment, or else of the oldest queued range.
    fn find_oldest_end(&self) -> Option<LogPosition> {
        let segment_end = self.segments.front().map(|segment| segment.last);
        segment_end.or_else(|| self.queue.front().map(EntryRange::last_position))
    }

    fn drop_oldest(&mut self) {
        let Some(base) = self.find_oldest_end() else { return };
        if let Some(Segment { extent, .. }) = self.segments.pop_front() {
            self.segment_bytes -= u64::from(extent.length);
            self.contents.retain(|(extent_id, _)| *extent_id != extent.id);
        } else if let Some(range) = self.queue.pop_front() {
            self.queued_bytes -= measure_range(&range);
        }
        while self.bounds.pop_front_if(|bound| bound.lsn <= base.lsn).is_some() {}
        self.bounds.push_front(base);
    }

    fn drop_up_to(&mut self, lsn: Lsn) {
        while self.find_oldest_end().is_some_and(|end| end.lsn <= lsn) {
            self.drop_oldest();
        }
    }

    /// Drops an unreadable segment and the older ones.
    fn drop_segment(&mut self, extent_id: u64) {
        let segment = self.segments.iter().find(|segment| segment.extent.id == extent_id);
        self.drop_up_to(segment.map_or(Lsn(0), |segment| segment.last.lsn));
    }

    /// `data` is empty if the read has failed.
    pub fn complete_read(&mut self, id: IoId, extent: &Extent, data: &[u8]) {
        let is_awaited = |content: &SegmentContent| matches!(content, SegmentContent::Reading { id: other, .. } if *other == id);
        let Some((_, content)) = self.contents.iter_mut().find(|(_, content)| is_awaited(content))
        else {
            return;
        };
        match decode_segment(extent, data) {
            Some(ranges) => *content = SegmentContent::Loaded(ranges),
            None => self.drop_segment(extent.id),
        }
    }

    pub fn handle_tick(&mut self) {
        self.is_check_due = true;
        let mut expired_ids = Vec::new();
        for (extent_id, content) in &mut self.contents {
            if let SegmentContent::Reading { tick_count, .. } = content {
                *tick_count += 1;
                expired_ids.extend((*tick_count == READ_TIMEOUT_TICKS).then_some(*extent_id));
            }
        }
        expired_ids.into_iter().for_each(|extent_id| self.drop_segment(extent_id));
    }
}

fn decode_segment(extent: &Extent, data: &[u8]) -> Option<Vec<EntryRange>> {
    codec::decode(verify_checksum(data.get(..extent.length as usize)?, extent.id)?).ok()
}

/// Returns the entries above `lsn` of `ranges`, up to `max_bytes` or else one.
fn collect_ranges<'a>(
    ranges: impl Iterator<Item = &'a EntryRange>,
    lsn: Lsn,
    mut max_bytes: usize,
) -> Vec<EntryRange> {
    let mut collected = Vec::new();
    for range in ranges.filter_map(|range| range.slice_after(lsn)) {
        if range.data.len() > max_bytes {
            collected.extend(collected.is_empty().then(|| range.slice_to_fit(max_bytes)));
            break;
        }
        max_bytes -= range.data.len();
        collected.push(range);
    }
    collected
}

impl Store {
    /// Returns the part of [`Self::used_bytes`] that the archive occupies.
    pub fn get_archived_bytes(&self) -> u64 {
        self.archive.segment_bytes
    }

    /// Applies until the next call, an install or a format.
    pub fn set_log_retention(&mut self, retention: LogRetention) {
        self.archive.retention = retention;
        self.archive.drop_up_to(self.archive.find_retained_lsn().unwrap_or(Lsn(u64::MAX)));
    }

    pub fn log_retention(&self) -> LogRetention {
        self.archive.retention
    }

    /// The position before the first entry that [`Self::read_entries_after`] can return.
    pub fn archive_base_position(&self) -> LogPosition {
        self.archive.bounds.front().copied().unwrap_or(self.log.base_position())
    }

    /// Like [`crate::Log::find_last_within`], with the archived entries.
    pub fn find_last_position_within(&self, bound: LogPosition) -> Option<LogPosition> {
        self.log.find_last_within(bound).or_else(|| {
            let bounds = &self.archive.bounds;
            let term_count = bounds.partition_point(|last| last.term <= bound.term);
            let last = bounds.range(..term_count).next_back()?;
            let lsn = last.lsn.min(bound.lsn);
            let term = bounds[bounds.partition_point(|last| last.lsn < lsn)].term;
            (lsn >= bounds[0].lsn).then_some(LogPosition { term, lsn })
        })
    }

    /// Returns the first entries above `lsn`: as many as fit in `max_bytes`, or else one. The result is empty
    /// at the end of the log, and while they are being read. Requires `lsn` to be at or above the
    /// [archive's base](Self::archive_base_position).
    pub fn read_entries_after(&mut self, lsn: Lsn, max_bytes: usize) -> Vec<EntryRange> {
        assert!(lsn >= self.archive_base_position().lsn, "the entry after {lsn} is not retained");
        if lsn >= self.log.base_position().lsn {
            return collect_ranges(self.log.iter_ranges_from(lsn), lsn, max_bytes);
        }
        let segments = &self.archive.segments;
        let index = segments.partition_point(|segment| segment.last.lsn <= lsn);
        let Some(extent_id) = segments.get(index).map(|segment| segment.extent.id) else {
            let queue = &self.archive.queue;
            let index = queue.partition_point(|range| range.last_position().lsn <= lsn);
            return collect_ranges(queue.range(index..), lsn, max_bytes);
        };
        let end_index = segments.len().min(index + 1 + READ_AHEAD_COUNT);
        (index..end_index).for_each(|index| self.request_segment(index));
        match self.archive.contents.iter().find(|(other_id, _)| *other_id == extent_id) {
            Some((_, SegmentContent::Loaded(ranges))) => {
                let index = ranges.partition_point(|range| range.last_position().lsn <= lsn);
                collect_ranges(ranges[index..].iter(), lsn, max_bytes)
            }
            _ => Vec::new(),
        }
    }

    fn request_segment(&mut self, index: usize) {
        let (LogArchive { segments, contents, .. }, io) = (&mut self.archive, &mut self.volume.io);
        let extent = &segments[index].extent;
        let known_index = contents.iter().position(|(extent_id, _)| *extent_id == extent.id);
        let content = known_index.and_then(|index| contents.remove(index)).map(|(_, known)| known);
        let content = content.unwrap_or_else(|| match io.find_unwritten_data(extent.id) {
            Some(data) => {
                SegmentContent::Loaded(decode_segment(extent, data).expect("the store encoded it"))
            }
            None => {
                let purpose = Purpose::ArchiveRead(extent.clone());
                let id = io.submit_extent_read(extent, 0..extent.length.into(), purpose);
                SegmentContent::Reading { id, tick_count: 0 }
            }
        });
        contents.push_back((extent.id, content));
        contents.drain(..contents.len().saturating_sub(MAX_LOADED_SEGMENTS));
    }

    /// Enforces the limits, and writes the queued entries.
    pub(super) fn advance_archive(&mut self) {
        if std::mem::take(&mut self.archive.is_check_due)
            && self.archive.find_oldest_end().is_some()
        {
            self.limit_archive();
        }
        while self.write_segment() {}
        while self.archive.queued_bytes > MAX_QUEUED_BYTES.get() {
            self.archive.drop_oldest();
        }
    }

    fn limit_archive(&mut self) {
        let max_bytes = self.estimate_snapshot_bytes().min(self.config.archived_log_bytes);
        // The space that a compaction takes while a snapshot pins its inputs returns by itself.
        let needs_space = self.volume.allocator.spare_bytes() == 0
            && (!self.tree.is_pinned() || self.is_waiting_for_space());
        let archive = &mut self.archive;
        while let Some(end) = archive.find_oldest_end()
            && (needs_space && !archive.segments.is_empty()
                || archive.segment_bytes + archive.queued_bytes as u64 > max_bytes
                    && archive.retention.required.is_none_or(|lsn| end.lsn <= lsn))
        {
            archive.drop_oldest();
        }
    }

    /// Returns false unless a whole segment is queued, and twice the reserve stays free.
    fn write_segment(&mut self) -> bool {
        let (archive, volume) = (&mut self.archive, &mut self.volume);
        let max_bytes = volume.allocator.table_bytes() as usize;
        if archive.queued_bytes < max_bytes || !volume.can_write_table() {
            return false;
        }
        let ends = archive.queue.iter().scan(0, |size_bytes, range| {
            *size_bytes += measure_range(range);
            Some(*size_bytes)
        });
        let (last_index, size_bytes) =
            (ends.enumerate().take_while(|(index, end)| *index == 0 || *end <= max_bytes).last())
                .expect("the queue is not empty");
        if volume.allocator.spare_bytes() < volume.allocator.reserved_bytes() + size_bytes as u64 {
            return false;
        }
        let (id, mut data) = (volume.allocator.generate_id(), Vec::with_capacity(size_bytes));
        codec::encode_into(&Vec::from_iter(archive.queue.range(..=last_index)), &mut data);
        append_checksum(&mut data, 0, id);
        let Ok(extent) = volume.allocator.allocate_fragmented_table(id, data.len()) else {
            return false;
        };
        let last = archive.queue[last_index].last_position();
        archive.queue.drain(..=last_index);
        archive.queued_bytes -= size_bytes;
        archive.segment_bytes += u64::from(extent.length);
        archive.segments.push_back(Segment { extent: extent.clone(), last });
        volume.io.submit_extent_write(extent, data);
        true
    }
}
