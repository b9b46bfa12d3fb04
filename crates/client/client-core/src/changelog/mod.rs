//! Merges the changelogs of all shards into one sequence of records.
//!
//! Each shard's entries keep their order, and an entry waits for its predecessors on other shards. A
//! predecessor was saved before the entry executed, so these waits form no cycle.

mod record;

use std::collections::VecDeque;

use flushline_protocol::{
    ChangelogCursor, ChangelogEntry, ChangelogPage, ChangelogPosition, Lsn,
    MAX_CHANGELOG_PAGE_BYTES, ShardCursor, ShardId,
};

use self::record::append_records;
pub use self::record::{ChangeKind, ChangelogRecord};

/// A shard's next page is requested with those of others once fewer of its entries are buffered.
const MIN_BUFFERED_ENTRIES: usize = 1024;
/// The pages of all shards together, unless each then has less than [`MIN_PAGE_BYTES`].
const MAX_ROUND_BYTES: u32 = 16 << 20;
const MIN_PAGE_BYTES: u32 = 16 << 10;

/// The page is malformed, or its shard lacks a saved entry that another shard names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InvalidPage;

#[derive(Default)]
struct ShardStream {
    /// All entries after the cursor, up to `fetched_through`.
    entries: VecDeque<(Lsn, ChangelogEntry)>,
    fetched_through: ChangelogPosition,
    /// The frontier in the first page of this pass.
    target: Option<ChangelogPosition>,
    /// The last predecessor for which an entry of another shard has waited.
    required: ChangelogPosition,
    /// The start of a page whose gap has no record yet. The cursor stays before the gap until then.
    gap_end: Option<ChangelogPosition>,
}

/// One consumer's position in the changelog, and the pages that it has fetched.
///
/// A *pass* returns at least the records that were saved when it began. The caller alternates between
/// [`Self::pop_record`] and the reads of [`Self::list_reads`], until there are none.
pub struct ChangelogMerger {
    cursor: ChangelogCursor,
    streams: Vec<ShardStream>,
    /// The remaining records of the entry at `current_entry`.
    records: VecDeque<ChangelogRecord>,
    /// The index of the shard that is being read, and the LSN of its entry.
    current_entry: (usize, Lsn),
    has_gap: bool,
}

impl ChangelogMerger {
    pub fn new(cursor: ChangelogCursor) -> Self {
        let build_stream = |cursor: &ShardCursor| ShardStream {
            fetched_through: cursor.position,
            ..ShardStream::default()
        };
        let streams = cursor.0.iter().map(build_stream).collect();
        let (records, current_entry) = Default::default();
        Self { cursor, streams, records, current_entry, has_gap: false }
    }

    /// The cursor after the last record that was returned.
    pub fn cursor(&self) -> &ChangelogCursor {
        &self.cursor
    }

    /// Makes the present pass include the shards below `shard_count`.
    pub fn add_shards(&mut self, shard_count: u16) {
        let shard_count = self.streams.len().max(shard_count.into());
        self.streams.resize_with(shard_count, ShardStream::default);
        self.cursor.0.resize(shard_count, ShardCursor::default());
    }

    pub fn start_pass(&mut self) {
        self.streams.iter_mut().for_each(|stream| stream.target = None);
    }

    /// The `max_bytes` of each read.
    pub fn compute_page_bytes(&self) -> u32 {
        (MAX_ROUND_BYTES / self.streams.len().max(1) as u32)
            .clamp(MIN_PAGE_BYTES, MAX_CHANGELOG_PAGE_BYTES)
    }

    /// Returns the shards to read next, each with its `after`, or none at the end of the pass. Requires that
    /// [`Self::pop_record`] has just returned `None`.
    pub fn list_reads(&self) -> Vec<(ShardId, ChangelogPosition)> {
        let mut positions = self.streams.iter().zip(&self.cursor.0);
        if positions.all(|(stream, cursor)| stream.target.is_some_and(|end| cursor.position >= end))
        {
            return Vec::new();
        }
        let needs_page = |stream: &ShardStream| {
            stream.target.is_none_or(|target| {
                stream.fetched_through < target.max(stream.required)
                    && stream.entries.len() < MIN_BUFFERED_ENTRIES
            })
        };
        let streams = (0..).map(ShardId).zip(&self.streams);
        let streams = streams.filter(|(_, stream)| needs_page(stream));
        streams.map(|(shard, stream)| (shard, stream.fetched_through)).collect()
    }

    /// `page` answers a read of `shard` from the last call of [`Self::list_reads`].
    pub fn add_page(&mut self, shard: ShardId, page: &ChangelogPage) -> Result<(), InvalidPage> {
        let entries = page.decode_entries().or(Err(InvalidPage))?;
        let (index, era) = (usize::from(shard.0), page.after.era);
        let stream = &mut self.streams[index];
        if stream.required > (ChangelogPosition { era, lsn: page.frontier }) {
            return Err(InvalidPage);
        }
        if page.has_gap {
            // A predecessor of a buffered entry may be in the gap of another shard anyway.
            stream.entries.clear();
            (stream.gap_end, self.has_gap) = (Some(page.after), true);
        } else if page.after > stream.fetched_through {
            // The consumer was registered there, or another of its processes has acknowledged that.
            stream.entries.clear();
            self.cursor.0[index] = ShardCursor { position: page.after, record_count: 0 };
        }
        stream.entries.extend(entries);
        stream.fetched_through = ChangelogPosition { era, lsn: page.through };
        stream.target.get_or_insert(ChangelogPosition { era, lsn: page.frontier });
        self.skip_unchanged_range(index);
        Ok(())
    }

    /// Returns `None` if the next record needs another page, or if the pass has ended.
    pub fn pop_record(&mut self) -> Option<ChangelogRecord> {
        self.peek_record()?;
        let record = self.records.pop_front()?;
        if record.kind == ChangeKind::Gap {
            self.pass_gaps();
        } else {
            self.cursor.0[self.current_entry.0].record_count += 1;
            if self.records.is_empty() {
                self.finish_entry();
            }
        }
        Some(record)
    }

    /// Like [`Self::pop_record`], but the cursor stays before the record.
    pub fn peek_record(&mut self) -> Option<&ChangelogRecord> {
        if self.records.is_empty() && std::mem::take(&mut self.has_gap) {
            let streams = (0..).map(ShardId).zip(&self.streams);
            let shards = streams.filter_map(|(shard, stream)| stream.gap_end.map(|_| shard));
            self.records.push_back(ChangelogRecord::for_gap(shards.collect()));
        }
        while self.records.is_empty() {
            let index = self.find_ready_shard()?;
            let (lsn, entry) = self.streams[index].entries.pop_front().expect("the shard is ready");
            self.current_entry = (index, lsn);
            append_records(ShardId(index as u16), entry, &mut self.records);
            let read_count = self.records.len().min(self.cursor.0[index].record_count as usize);
            self.records.drain(..read_count);
            if self.records.is_empty() {
                self.finish_entry();
            }
        }
        self.records.front()
    }

    fn pass_gaps(&mut self) {
        for index in 0..self.streams.len() {
            if let Some(position) = self.streams[index].gap_end.take() {
                self.cursor.0[index] = ShardCursor { position, record_count: 0 };
                self.skip_unchanged_range(index);
            }
        }
    }

    fn finish_entry(&mut self) {
        let (index, lsn) = self.current_entry;
        let cursor = &mut self.cursor.0[index];
        (cursor.position.lsn, cursor.record_count) = (lsn, 0);
        self.skip_unchanged_range(index);
    }

    /// Moves the cursor over the log entries that have no changelog entry, such as prepares.
    fn skip_unchanged_range(&mut self, index: usize) {
        let stream = &self.streams[index];
        if stream.gap_end.is_none() {
            let next_lsn = stream.entries.front().map(|(lsn, _)| Lsn(lsn.0.saturating_sub(1)));
            self.cursor.0[index].position.lsn = next_lsn.unwrap_or(stream.fetched_through.lsn);
        }
    }

    /// Returns the index of a shard whose first entry has no unread predecessor. The search starts at the
    /// last result, so it usually takes one step.
    fn find_ready_shard(&mut self) -> Option<usize> {
        let (first_index, shard_count) = (self.current_entry.0, self.streams.len());
        (first_index..shard_count).chain(0..first_index).find(|&index| self.is_shard_ready(index))
    }

    fn is_shard_ready(&mut self, index: usize) -> bool {
        let Some((_, entry)) = self.streams[index].entries.front() else { return false };
        let is_unread = |(shard, position): &(ShardId, ChangelogPosition)| {
            self.cursor.0.get(usize::from(shard.0)).is_none_or(|cursor| cursor.position < *position)
        };
        let Some((shard, position)) = entry.predecessors.iter().copied().find(is_unread) else {
            return true;
        };
        self.add_shards(shard.0.saturating_add(1));
        let required = &mut self.streams[usize::from(shard.0)].required;
        *required = position.max(*required);
        false
    }
}
