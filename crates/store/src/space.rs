//! Allocates the disk space of tables and manifests, lowest offset first.
//!
//! A range is in use while anything holds its `Arc<Extent>`: the tree, the durable manifest, a
//! snapshot or a command in flight. There is no stored free list and no explicit release.
//!
//! Free space fragments as a disk fills. So tables shrink to fit the free ranges, and the end of
//! the region is kept for manifests, which cannot.

use std::ops::Range;
use std::sync::Arc;

use flushline_random::derive_seed;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::StoreError;

/// The alignment of every region and extent: the largest supported sector.
pub const ALIGNMENT_BYTES: u64 = 4096;
const RESERVE_DIVISOR: u64 = 8;
/// The space for manifests: three descriptions of each table, up to a fraction of the region.
const MANIFEST_BYTES_PER_TABLE: u64 = 1024;
const MANIFEST_AREA_DIVISOR: u64 = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// Random, so that it differs from that of all earlier content of the range. Seeds the
    /// checksums of the content.
    pub id: u64,
    pub offset: u64,
    pub length: u32,
}

impl Extent {
    fn end_offset(&self) -> u64 {
        self.offset.saturating_add(u64::from(self.length).next_multiple_of(ALIGNMENT_BYTES))
    }
}

#[derive(Default)]
pub struct Allocator {
    region: Range<u64>,
    table_bytes: u64,
    /// Sorted by offset.
    extents: Vec<Arc<Extent>>,
    last_id: u64,
}

impl Allocator {
    /// `seed` must differ between all incarnations of a disk.
    pub fn new(
        region: Range<u64>,
        table_bytes: usize,
        seed: u64,
        mut extents: Vec<Arc<Extent>>,
    ) -> Self {
        extents.sort_by_key(|extent| extent.offset);
        Self { region, table_bytes: table_bytes as u64, extents, last_id: seed }
    }

    pub fn generate_id(&mut self) -> u64 {
        self.last_id = derive_seed(self.last_id, 0);
        self.last_id
    }

    pub fn allocate_table(&mut self, id: u64, length: usize) -> Result<Arc<Extent>, StoreError> {
        self.allocate_extent(id, length, self.table_end_offset())
    }

    pub fn allocate_manifest(&mut self, id: u64, length: usize) -> Result<Arc<Extent>, StoreError> {
        self.allocate_extent(id, length, self.region.end)
    }

    fn allocate_extent(
        &mut self,
        id: u64,
        length: usize,
        max_end_offset: u64,
    ) -> Result<Arc<Extent>, StoreError> {
        self.extents.retain(|extent| Arc::strong_count(extent) > 1);
        let length = u32::try_from(length).expect("extent length exceeds 4 GiB");
        let mut extent = Extent { id, offset: self.region.start, length };
        let mut index = 0;
        while self.extents.get(index).is_some_and(|next| next.offset < extent.end_offset()) {
            extent.offset = self.extents[index].end_offset();
            index += 1;
        }
        if extent.end_offset() > max_end_offset {
            return Err(StoreError::NoSpace { required_bytes: length.into() });
        }
        self.extents.insert(index, Arc::new(extent));
        Ok(self.extents[index].clone())
    }

    fn iter_used(&self) -> impl Iterator<Item = &Arc<Extent>> {
        self.extents.iter().filter(|extent| Arc::strong_count(extent) > 1)
    }

    pub fn collect_used_ids(&self) -> FxHashSet<u64> {
        self.iter_used().map(|extent| extent.id).collect()
    }

    /// Includes everything below the allocator's region.
    pub fn used_bytes(&self) -> u64 {
        let lengths = self.iter_used().map(|extent| extent.end_offset() - extent.offset);
        self.region.start + lengths.sum::<u64>()
    }

    /// The free space, without the reserve for checkpoints and compaction.
    pub fn spare_bytes(&self) -> u64 {
        self.count_free_bytes().saturating_sub(self.reserved_bytes())
    }

    /// Whether half of the reserve would remain after allocating `size_bytes`.
    pub fn keeps_compaction_reserve(&self, size_bytes: u64) -> bool {
        size_bytes + self.reserved_bytes() / 2 <= self.count_free_bytes()
    }

    /// The data size at which the next table should end, so that it fits with its filter and index.
    pub fn choose_table_bytes(&self) -> usize {
        let largest_bytes = self.iter_free_lengths().max().unwrap_or(0).max(ALIGNMENT_BYTES);
        self.table_bytes.min(largest_bytes / 8 * 5) as usize
    }

    fn count_free_bytes(&self) -> u64 {
        self.iter_free_lengths().sum()
    }

    /// The lengths of the free ranges that a table may use.
    fn iter_free_lengths(&self) -> impl Iterator<Item = u64> {
        let end_offset = self.table_end_offset();
        let starts = self.iter_used().map(|extent| extent.end_offset());
        let ends = self.iter_used().map(|extent| extent.offset).chain([end_offset]);
        let ranges = std::iter::once(self.region.start).chain(starts).zip(ends);
        ranges.map(move |(start, end)| end.min(end_offset).saturating_sub(start))
    }

    fn table_end_offset(&self) -> u64 {
        let region_bytes = self.region.end - self.region.start;
        let manifest_bytes = region_bytes / self.table_bytes * MANIFEST_BYTES_PER_TABLE;
        self.region.end - manifest_bytes.min(region_bytes / MANIFEST_AREA_DIVISOR)
    }

    fn reserved_bytes(&self) -> u64 {
        (self.region.end - self.region.start) / RESERVE_DIVISOR
    }
}
