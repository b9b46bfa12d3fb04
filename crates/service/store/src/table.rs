//! Immutable tables and sorted runs, and the builder of a table.
//!
//! A table is one extent: data blocks, an optional filter with key digests, and an index, each followed
//! by its checksum. The index maps the last key of each data block to its handle.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::block::{BlockBuilder, RESTART_BYTES};
use crate::cache::{BlockHandle, BlockId};
use crate::encoding::{CHECKSUM_BYTES, append_checksum, write_varint};
use crate::filter::{
    GROUP_BYTES, KeyHash, append_filter, append_key_digests, compute_digest_bytes,
    compute_filter_bytes,
};
use crate::io::pad_to_sectors;
use crate::key::{KeyPrefix, PrefixedKey, compare_keys};
use crate::resident::{Residency, ResidentTable};
use crate::space::{ALIGNMENT_BYTES, Allocator, Extent};
use crate::{RecordSeries, StoreConfig, StoreError};

/// The most that one record adds to a table besides its value and two copies of its key: varints and
/// a restart in the data block and in the index, the block's handle, and three checksums.
const MAX_RECORD_OVERHEAD_BYTES: usize = 2 * (9 + RESTART_BYTES) + 10 + 3 * CHECKSUM_BYTES;
/// A table continues until its padding is at most this fraction of it. So the space that a run
/// occupies hardly depends on where its tables end, and rewriting it cannot use up the reserve.
const MAX_PADDING_DIVISOR: u64 = 16;

#[derive(Clone, Serialize, Deserialize)]
pub struct Table {
    pub extent: Arc<Extent>,
    pub last_key: PrefixedKey,
    pub index: BlockHandle,
    pub filter: Option<BlockHandle>,
    #[serde(skip)]
    pub residency: Residency,
}

/// Has only the stored fields, whose meaning the golden files pin by this form.
impl std::fmt::Debug for Table {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        (formatter.debug_struct("Table"))
            .field("extent", &self.extent)
            .field("last_key", &self.last_key)
            .field("index", &self.index)
            .field("filter", &self.filter)
            .finish()
    }
}

impl Table {
    #[inline(always)]
    pub fn get_resident(&self) -> Option<&ResidentTable> {
        if let Residency::Present(resident) = &self.residency { Some(resident) } else { None }
    }

    /// The key digests lie between the filter and the index. Earlier disk formats have none.
    pub fn locate_key_digests(&self) -> Option<BlockHandle> {
        self.filter?.locate_gap_before(self.index)
    }

    /// Yields the blocks that hold no records and are not the index.
    pub fn iter_filter_blocks(&self) -> impl Iterator<Item = BlockHandle> {
        self.filter.into_iter().chain(self.locate_key_digests())
    }
}

/// Tables with disjoint key ranges, in key order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Run {
    pub tables: Vec<Table>,
    /// Records below this key were compacted into a newer run and must be ignored.
    pub start_key: Vec<u8>,
    /// If positive, this run is the unfinished output of compacting that many following runs.
    pub input_count: usize,
}

impl Run {
    pub fn size_bytes(&self) -> u64 {
        self.tables.iter().map(|table| u64::from(table.extent.length)).sum()
    }

    /// Returns the tables that hold keys at or above `key`.
    pub fn find_tables(&self, key: &[u8]) -> &[Table] {
        self.find_tables_by_prefix(key, KeyPrefix::new(key))
    }

    /// `prefix` must be that of `key`.
    #[inline(always)]
    pub fn find_tables_by_prefix(&self, key: &[u8], prefix: KeyPrefix) -> &[Table] {
        // Sixteen bytes almost always decide, and their comparison has no branch.
        let get_start = |table: &Table| table.last_key.prefix().to_u128();
        let tables =
            &self.tables[self.tables.partition_point(|it| get_start(it) < prefix.to_u128())..];
        match tables.first() {
            Some(first) if get_start(first) == prefix.to_u128() => {
                &tables[tables.partition_point(|table| table.last_key.is_below(key, prefix))..]
            }
            _ => tables,
        }
    }
}

/// A complete table that has no space on the disk yet.
pub struct EncodedTable {
    /// Padded to whole sectors.
    data: Bytes,
    index: BlockHandle,
    filter: Option<BlockHandle>,
    residency: Residency,
}

impl EncodedTable {
    pub fn padded_bytes(&self) -> u64 {
        (self.data.len() as u64).next_multiple_of(ALIGNMENT_BYTES)
    }
}

pub struct BuiltTable {
    pub table: Table,
    /// Padded to whole sectors.
    pub data: Bytes,
}

/// Builds the consecutive tables of one run.
pub struct TableBuilder {
    config: StoreConfig,
    is_oldest_run: bool,
    has_filter: bool,
    extent_id: u64,
    table_bytes: u64,
    /// The largest free range when the table was started.
    max_bytes: u64,
    /// An upper bound of the size of the current table.
    size_bytes: u64,
    data: Vec<u8>,
    handles: Vec<BlockHandle>,
    block: BlockBuilder,
    index: BlockBuilder,
    hashes: Vec<KeyHash>,
    group_hashes: Vec<KeyHash>,
    /// The index in `hashes` of the first key of `block`.
    first_block_key: usize,
    key_digests: Vec<u8>,
    has_records: bool,
    /// Set if the previous record was an omitted tombstone.
    has_omitted_record: bool,
    is_resident: bool,
}

impl TableBuilder {
    /// The oldest run has no tombstones, which would hide nothing. It has no filters either: it
    /// holds most records, and most lookups that reach it find their key.
    pub fn new(config: StoreConfig, allocator: &mut Allocator, is_oldest_run: bool) -> Self {
        Self {
            config,
            is_oldest_run,
            has_filter: !is_oldest_run,
            extent_id: allocator.generate_id(),
            table_bytes: allocator.table_bytes(),
            max_bytes: allocator.find_largest_free_bytes(),
            size_bytes: 0,
            data: Vec::new(),
            handles: Vec::new(),
            block: BlockBuilder::default(),
            index: BlockBuilder::default(),
            hashes: Vec::new(),
            group_hashes: Vec::new(),
            first_block_key: 0,
            key_digests: Vec::new(),
            has_records: false,
            has_omitted_record: false,
            is_resident: false,
        }
    }

    /// Gives the tables filters even in the oldest run.
    pub fn with_filter(self, needs_filter: bool) -> Self {
        Self { has_filter: self.has_filter || needs_filter, ..self }
    }

    pub fn with_residency(self, is_resident: bool) -> Self {
        Self { is_resident, ..self }
    }

    /// An upper bound of the size of the current table.
    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// Whether `key` is greater than every key added so far.
    pub fn is_in_order(&self, key: &[u8]) -> bool {
        !self.has_records || compare_keys(self.block.last_key(), key).is_lt()
    }

    pub fn add_record(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.add_measured_record(key, 0, value, self.compute_bytes_with(key, value));
    }

    /// Stands for a record of a merge that is not added. The next key's shared length refers to that record.
    pub fn omit_record(&mut self) {
        self.has_omitted_record = true;
    }

    /// Adds the record and returns true, unless the table [is full](Self::is_full_for). `key` must share at least
    /// `min_shared_length` bytes with the last key that the builder has accepted.
    #[inline(always)]
    pub fn try_add_record(
        &mut self,
        key: &[u8],
        min_shared_length: usize,
        value: Option<&[u8]>,
    ) -> bool {
        let next_bytes = self.compute_bytes_with(key, value);
        let fits = !self.is_too_large(next_bytes);
        if fits {
            self.add_measured_record(key, min_shared_length, value, next_bytes);
        }
        fits
    }

    /// Like [`BlockBuilder::add_series`]. Adds nothing near the end of a table, or if the keys must be hashed.
    #[inline(always)]
    pub fn add_series<const N: usize>(
        &mut self,
        series: &mut impl RecordSeries<N>,
        max_count: usize,
    ) -> usize {
        let block_bytes = self.config.block_bytes;
        let has_space =
            self.size_bytes + 2 * block_bytes as u64 <= self.table_bytes.min(self.max_bytes);
        if !has_space || self.has_filter || self.is_resident {
            return 0;
        }
        let count = self.block.add_series(series, max_count, block_bytes);
        if count > 0 {
            self.size_bytes = self.compute_bytes_with(self.block.last_key(), None);
        }
        if self.block.size_bytes() >= block_bytes {
            self.finish_data_block();
        }
        count
    }

    #[inline(always)]
    fn add_measured_record(
        &mut self,
        key: &[u8],
        min_shared_length: usize,
        value: Option<&[u8]>,
        size_bytes: u64,
    ) {
        let is_omitted = self.is_oldest_run && value.is_none();
        let follows_omitted = std::mem::replace(&mut self.has_omitted_record, is_omitted);
        if is_omitted {
            return;
        }
        let shared_length = self
            .block
            .compare_with_last_key(key, if follows_omitted { 0 } else { min_shared_length });
        if self.has_filter
            && key.len() > GROUP_BYTES
            && (shared_length < GROUP_BYTES || self.hashes.is_empty())
        {
            self.group_hashes.push(KeyHash::new(&key[..GROUP_BYTES]));
        }
        if self.has_filter || self.is_resident {
            self.hashes.push(KeyHash::new(key));
        }
        (self.has_records, self.size_bytes) = (true, size_bytes);
        self.block.add_compared_record(key, shared_length, value);
        if self.block.size_bytes() >= self.config.block_bytes {
            self.finish_data_block();
        }
    }

    /// Returns an upper bound of the table's size if this record were its last.
    #[inline]
    pub fn compute_bytes_with(&self, key: &[u8], value: Option<&[u8]>) -> u64 {
        let key_count = self.hashes.len() + 1;
        let digest_bytes = compute_digest_bytes(self.handles.len() + 1, key_count) + CHECKSUM_BYTES;
        let hash_count = key_count + self.group_hashes.len() + usize::from(key.len() > GROUP_BYTES);
        let filter_bytes =
            if self.has_filter { compute_filter_bytes(hash_count) + digest_bytes } else { 0 };
        let block_bytes = self.data.len()
            + self.block.compute_encoded_bytes(key)
            + self.index.compute_encoded_bytes(key);
        let record_bytes = MAX_RECORD_OVERHEAD_BYTES + 2 * key.len() + value.map_or(0, <[u8]>::len);
        (block_bytes + filter_bytes + record_bytes) as u64
    }

    /// Whether the current table must end before this record.
    pub fn is_full_for(&self, key: &[u8], value: Option<&[u8]>) -> bool {
        self.is_too_large(self.compute_bytes_with(key, value))
    }

    #[inline]
    fn is_too_large(&self, next_bytes: u64) -> bool {
        if self.size_bytes == 0 || next_bytes <= self.table_bytes.min(self.max_bytes) {
            return false;
        }
        let padded_bytes = self.size_bytes.next_multiple_of(ALIGNMENT_BYTES);
        let is_dense = padded_bytes - self.size_bytes <= padded_bytes / MAX_PADDING_DIVISOR;
        next_bytes > self.max_bytes || next_bytes > padded_bytes && is_dense
    }

    fn finish_data_block(&mut self) {
        if self.data.is_empty() {
            self.data.reserve((self.table_bytes + 2 * ALIGNMENT_BYTES) as usize);
        }
        self.block.finish_into(&mut self.data);
        let handle = self.seal_block();
        if self.has_filter {
            let first = std::mem::replace(&mut self.first_block_key, self.hashes.len());
            append_key_digests(&mut self.key_digests, handle.offset, &self.hashes[first..]);
        }
        let mut value = Vec::new();
        write_varint(&mut value, handle.offset as usize);
        write_varint(&mut value, handle.length as usize);
        self.index.add_record(self.block.last_key(), Some(&value));
    }

    /// Appends the checksum of the bytes that follow the previous block.
    fn seal_block(&mut self) -> BlockHandle {
        let start = self.handles.last().map_or(0, |handle| handle.to_range().end);
        let id = BlockId { extent_id: self.extent_id, offset: start as u32 };
        append_checksum(&mut self.data, start, id.to_checksum_seed());
        let handle = BlockHandle { offset: id.offset, length: (self.data.len() - start) as u32 };
        self.handles.push(handle);
        handle
    }

    /// Ends the current table, unless it is empty. Call `allocate_table` before adding more records.
    pub fn encode_table(&mut self) -> Option<EncodedTable> {
        if self.block.size_bytes() > 0 {
            self.finish_data_block();
        }
        if self.data.is_empty() {
            return None;
        }
        let data_block_count = self.handles.len();
        let filter = self.has_filter.then(|| {
            append_filter(&mut self.data, &self.hashes, &self.group_hashes);
            self.seal_block()
        });
        if filter.is_some() {
            self.data.append(&mut self.key_digests);
            self.seal_block();
        }
        self.index.finish_into(&mut self.data);
        let index = self.seal_block();
        let mut data = pad_to_sectors(std::mem::take(&mut self.data), self.config.sector_bytes);
        if self.is_resident {
            data.shrink_to_fit();
        }
        let data = Bytes::from(data);
        let residency = self.is_resident.then(|| {
            let handles = &self.handles[..data_block_count];
            ResidentTable::index_records(data.clone(), handles, filter.is_some(), &self.hashes)
                .into()
        });
        self.handles.clear();
        self.hashes.clear();
        self.group_hashes.clear();
        self.first_block_key = 0;
        Some(EncodedTable { data, index, filter, residency: residency.unwrap_or_default() })
    }

    /// Allocates space for the last result of `encode_table`, and starts the next table.
    pub fn allocate_table(
        &mut self,
        allocator: &mut Allocator,
        EncodedTable { data, index, filter, residency }: EncodedTable,
    ) -> Result<BuiltTable, StoreError> {
        let extent = allocator.allocate_fragmented_table(self.extent_id, index.to_range().end)?;
        self.extent_id = allocator.generate_id();
        (self.size_bytes, self.max_bytes) = (0, allocator.find_largest_free_bytes());
        let last_key = Bytes::copy_from_slice(self.block.last_key()).into();
        Ok(BuiltTable { table: Table { extent, last_key, index, filter, residency }, data })
    }
}
