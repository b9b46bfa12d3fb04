//! A snapshot that copies whole tables, so that neither side decodes their records.
//!
//! Its chunks are a [`Layout`], the bytes of each table, and then the records of the memtables, which become the
//! newest run. The first chunk of a table has a [`TableHeader`]. The others are slices of the table without any framing.
//! The receiver verifies each block, and seals it again with an extent id of its own.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use flushline_device::IoId;
use flushline_faults::{Limit, LimitName};
use serde::{Deserialize, Serialize};

use super::snapshot::ChunkContent;
use crate::block::BlockCursor;
use crate::cache::{BlockHandle, BlockId};
use crate::encoding::{CHECKSUM_BYTES, compute_checksum, verify_checksum};
use crate::io::{IoQueue, Purpose, pad_to_sectors};
use crate::space::{ALIGNMENT_BYTES, Allocator, Extent};
use crate::table::{BuiltTable, Run, Table};
use crate::volume::{Volume, decode_handle};
use crate::{CacheMiss, MalformedData, ReadToken, StoreOutput};

/// A smaller tree takes a fraction of a second to merge, which also removes its overwritten records.
const MIN_COPIED_TABLES: Limit<u64> = Limit::new(LimitName::CopiedTables, 32);
/// A copy must leave this fraction of its size spare. Otherwise only a merged snapshot may fit.
const SPARE_SPACE_DIVISOR: u64 = 8;
/// The tables that an export reads at once.
const READ_AHEAD_COUNT: usize = 8;
/// A read counts as failed once it has been pending at this many ticks.
const READ_TIMEOUT_TICKS: u32 = 5;
const MALFORMED: MalformedData = MalformedData("table of a snapshot");

#[derive(Serialize, Deserialize)]
struct Layout {
    /// Newest first and without their tables, each with the number of those.
    runs: Vec<(Run, usize)>,
    size_bytes: u64,
    /// The sender's [`Allocator::table_bytes`].
    table_bytes: u64,
    /// See `Tree::delete_count`.
    delete_count: u64,
}

#[derive(Serialize, Deserialize)]
struct TableHeader {
    extent_id: u64,
    index: BlockHandle,
    filter: Option<BlockHandle>,
}

/// Empty if the read has failed.
type ReadResult = Arc<OnceLock<Bytes>>;

/// The reads in flight of all exports. They bypass the block cache.
#[derive(Default)]
pub struct ExportReads(Vec<ExportRead>);

struct ExportRead {
    id: IoId,
    result: ReadResult,
    tick_count: u32,
}

impl ExportReads {
    fn start_read(&mut self, io: &mut IoQueue, extent: &Arc<Extent>) -> (ReadToken, ReadResult) {
        if let Some(data) = io.find_unwritten_data(extent.id) {
            return (ReadToken::NEXT_ROUND, Arc::new(data.clone().into()));
        }
        let purpose = Purpose::ExportRead(extent.clone());
        let id = io.submit_extent_read(extent, 0..extent.length.into(), purpose);
        let result = ReadResult::default();
        self.0.push(ExportRead { id, result: result.clone(), tick_count: 0 });
        (ReadToken(id.0), result)
    }

    /// `data` is empty if the read has failed.
    pub fn complete_read(&mut self, io: &mut IoQueue, id: IoId, data: Bytes) {
        if let Some(index) = self.0.iter().position(|read| read.id == id) {
            self.0.remove(index).result.get_or_init(|| data);
            io.push_output(StoreOutput::ReadReady(ReadToken(id.0)));
        }
    }

    pub fn handle_tick(&mut self, io: &mut IoQueue) {
        self.0.iter_mut().for_each(|read| read.tick_count += 1);
        while let Some(read) = self.0.first().filter(|read| read.tick_count >= READ_TIMEOUT_TICKS) {
            self.complete_read(io, read.id, Bytes::new());
        }
    }
}

/// The sender's progress in the tables.
pub struct TableExport {
    /// Present until it is sent.
    layout: Option<Layout>,
    unread_tables: VecDeque<(TableHeader, Arc<Extent>)>,
    reads: VecDeque<(TableHeader, ReadToken, ReadResult)>,
    /// The rest of the current table.
    unsent_data: Bytes,
}

impl TableExport {
    /// Returns `None` if `runs` are small, or nearly fill their disk.
    pub fn new(runs: &[Arc<Run>], delete_count: u64, allocator: &Allocator) -> Option<Self> {
        let size_bytes: u64 = runs.iter().map(|run| run.size_bytes()).sum();
        let table_bytes = allocator.table_bytes();
        if size_bytes < MIN_COPIED_TABLES.get() * table_bytes
            || size_bytes / SPARE_SPACE_DIVISOR > allocator.spare_bytes()
        {
            return None;
        }
        let tables = runs.iter().flat_map(|run| &run.tables);
        let unread_tables = tables.map(|Table { extent, index, filter, .. }| {
            (TableHeader { extent_id: extent.id, index: *index, filter: *filter }, extent.clone())
        });
        let runs = Vec::from_iter(runs.iter().map(|run| {
            let (start_key, input_count) = (run.start_key.clone(), run.input_count);
            (Run { tables: Vec::new(), start_key, input_count }, run.tables.len())
        }));
        Some(Self {
            layout: Some(Layout { runs, size_bytes, table_bytes, delete_count }),
            unread_tables: unread_tables.collect(),
            reads: VecDeque::new(),
            unsent_data: Bytes::new(),
        })
    }

    /// Returns `None` after the last table. Fails with [`ReadToken::REPAIR`] if a table is unreadable.
    pub fn read_chunk(
        &mut self,
        io: &mut IoQueue,
        export_reads: &mut ExportReads,
        max_bytes: usize,
    ) -> Result<Option<ChunkContent>, CacheMiss> {
        // The receiver may reject the layout, so no read precedes it.
        if let Some(layout) = self.layout.take() {
            return Ok(Some(ChunkContent::Layout(encode_value(&layout))));
        }
        if !self.unsent_data.is_empty() {
            return Ok(Some(ChunkContent::TableSlice(self.take_slice(max_bytes))));
        }
        while self.reads.len() < READ_AHEAD_COUNT
            && let Some((header, extent)) = self.unread_tables.pop_front()
        {
            let (token, result) = export_reads.start_read(io, &extent);
            self.reads.push_back((header, token, result));
        }
        let Some((header, token, result)) = self.reads.front() else { return Ok(None) };
        let (data, length) = (result.get().ok_or(CacheMiss(*token))?, header.count_table_bytes());
        if data.len() < length {
            return Err(CacheMiss(ReadToken::REPAIR));
        }
        let mut content = encode_value(header);
        self.unsent_data = data.slice(..length);
        self.reads.pop_front();
        let slice = self.take_slice(max_bytes);
        content.reserve_exact(slice.len() + 1 + CHECKSUM_BYTES);
        content.extend_from_slice(&slice);
        Ok(Some(ChunkContent::TableStart(content)))
    }

    fn take_slice(&mut self, max_bytes: usize) -> Bytes {
        self.unsent_data.split_to(max_bytes.clamp(1, self.unsent_data.len()))
    }
}

fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("writing to a vector cannot fail")
}

/// The receiver's progress in the tables.
pub struct TableImport {
    /// Newest first, each with the number of tables that it will have.
    runs: Vec<(Run, usize)>,
    partial_table: Option<(TableHeader, Vec<u8>)>,
    pub delete_count: u64,
    pub table_count: usize,
}

impl TableImport {
    /// Fails if the copy would nearly fill the disk, or its tables are too large for the reserve.
    pub fn new(layout: &[u8], allocator: &Allocator) -> Result<Self, MalformedData> {
        let Layout { runs, size_bytes, table_bytes, delete_count } =
            postcard::from_bytes(layout).or(Err(MALFORMED))?;
        let is_valid = |(older_count, (run, _)): (usize, &(Run, usize))| {
            run.input_count <= older_count && run.tables.is_empty()
        };
        if !runs.iter().rev().enumerate().all(is_valid) {
            return Err(MALFORMED);
        }
        if size_bytes.saturating_add(size_bytes / SPARE_SPACE_DIVISOR) > allocator.spare_bytes()
            || table_bytes / 2 > allocator.table_bytes()
        {
            return Err(MalformedData("copy of tables, which needs a larger disk"));
        }
        Ok(Self { runs, partial_table: None, delete_count, table_count: 0 })
    }

    /// Whether the next chunk is a [`ChunkContent::TableSlice`].
    pub fn is_within_table(&self) -> bool {
        self.partial_table.is_some()
    }

    pub fn is_complete(&self) -> bool {
        self.runs.iter().all(|(run, table_count)| run.tables.len() == *table_count)
    }

    /// `content` is that of a [`ChunkContent::TableStart`].
    pub fn start_table(
        &mut self,
        volume: &mut Volume,
        content: &[u8],
    ) -> Result<(), MalformedData> {
        let (header, slice) =
            postcard::take_from_bytes::<TableHeader>(content).or(Err(MALFORMED))?;
        // A large record can exceed the usual size of a table.
        let capacity = header.count_table_bytes().min(4 * volume.allocator.table_bytes() as usize);
        self.partial_table =
            Some((header, Vec::with_capacity(capacity + ALIGNMENT_BYTES as usize)));
        self.extend_table(volume, slice)
    }

    /// Writes the table once it is complete.
    pub fn extend_table(&mut self, volume: &mut Volume, slice: &[u8]) -> Result<(), MalformedData> {
        let (header, mut data) = self.partial_table.take().ok_or(MALFORMED)?;
        data.extend_from_slice(slice);
        if data.len() < header.count_table_bytes() {
            self.partial_table = Some((header, data));
            return Ok(());
        }
        let mut runs = self.runs.iter_mut();
        let (run, _) = runs.find(|(run, count)| run.tables.len() < *count).ok_or(MALFORMED)?;
        let extent_id = volume.allocator.generate_id();
        let last_key = header.reseal_blocks(&mut data, extent_id).ok_or(MALFORMED)?;
        if run.tables.last().is_some_and(|previous| previous.last_key.as_bytes() >= &last_key[..]) {
            return Err(MALFORMED);
        }
        let extent = (volume.allocator.allocate_fragmented_table(extent_id, data.len()))
            .or(Err(MalformedData("copy of tables, which exceeds the free space")))?;
        let TableHeader { index, filter, .. } = header;
        let table = Table {
            extent,
            last_key: last_key.into(),
            index,
            filter,
            residency: Default::default(),
        };
        let data = pad_to_sectors(data, volume.io.sector_bytes()).into();
        run.tables.push(volume.submit_table(BuiltTable { table, data }));
        self.table_count += 1;
        Ok(())
    }

    pub fn into_runs(self) -> impl Iterator<Item = Run> {
        self.runs.into_iter().map(|(run, _)| run)
    }
}

impl TableHeader {
    /// The index is the last block.
    fn count_table_bytes(&self) -> usize {
        self.index.to_range().end
    }

    /// Verifies all blocks of the table `data`, and replaces their checksums with those for `new_extent_id`.
    /// Returns the table's last key.
    fn reseal_blocks(&self, data: &mut [u8], new_extent_id: u64) -> Option<Bytes> {
        let get_seed = |extent_id, handle: BlockHandle| {
            BlockId { extent_id, offset: handle.offset }.to_checksum_seed()
        };
        let index = data.get(self.index.to_range())?;
        let index = verify_checksum(index, get_seed(self.extent_id, self.index))?;
        let mut cursor = BlockCursor::seek(Bytes::copy_from_slice(index), &[]).ok()??;
        let (mut handles, mut last_key) = (Vec::new(), Vec::new());
        loop {
            handles.push(decode_handle(cursor.value())?);
            cursor.key().clone_into(&mut last_key);
            if !cursor.advance().ok()? {
                break;
            }
        }
        handles.extend(self.filter);
        handles.extend(self.filter.and_then(|filter| filter.locate_gap_before(self.index)));
        handles.push(self.index);
        let mut end_offset = 0;
        for handle in handles {
            let range = Some(handle.to_range()).filter(|range| range.start == end_offset)?;
            end_offset = range.end;
            let block = data.get_mut(range)?;
            let content = verify_checksum(block, get_seed(self.extent_id, handle))?;
            let checksum = compute_checksum(content, get_seed(new_extent_id, handle));
            *block.last_chunk_mut()? = checksum;
        }
        (end_offset == data.len()).then(|| last_key.into())
    }
}
