//! Allocates the disk space of tables and manifests: first fit, and best fit on a full disk.
//!
//! A range is in use while anything holds its `Arc<Extent>`: the tree, the durable manifest, a
//! snapshot or a command in flight. There is no stored free list and no explicit release.
//!
//! Free space fragments as a disk fills. So tables shrink to fit the free ranges, and the end of
//! the region is kept for manifests, which cannot. Such a disk builds one table at a time, so the
//! range that its builder was sized for is still free when it is complete.

use std::ops::Range;
use std::sync::Arc;

use flushline_random::derive_seed;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::{StoreConfig, StoreError};

/// The alignment of every region and extent: the largest supported sector.
pub const ALIGNMENT_BYTES: u64 = 4096;
const RESERVE_DIVISOR: u64 = 8;
/// Limits a table to this fraction of the region. A compaction keeps one partly merged table of
/// each of up to 32 runs, and these must fit in a quarter of the reserve.
const MAX_TABLE_DIVISOR: u64 = RESERVE_DIVISOR * 4 * 32;
/// The space for manifests: three descriptions of each table, up to a fraction of the region.
const MANIFEST_BYTES_PER_TABLE: u64 = 1024;
const MANIFEST_AREA_DIVISOR: u64 = 16;
/// The headroom beyond the last extent grows by this fraction of the space before that.
const HEADROOM_DIVISOR: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// Random, so that it differs from that of all earlier content of the range. Seeds the
    /// checksums of the content.
    pub id: u64,
    pub offset: u64,
    pub length: u32,
}

impl Extent {
    pub fn padded_bytes(&self) -> u64 {
        u64::from(self.length).next_multiple_of(ALIGNMENT_BYTES)
    }

    fn end_offset(&self) -> u64 {
        self.offset.saturating_add(self.padded_bytes())
    }
}

#[derive(Default)]
pub struct Allocator {
    /// Ends at `capacity_bytes`, unless the device has less space than that.
    region: Range<u64>,
    capacity_bytes: u64,
    min_headroom_bytes: u64,
    table_bytes: u64,
    /// Sorted by offset.
    extents: Vec<Arc<Extent>>,
    last_id: u64,
}

impl Allocator {
    /// `seed` must differ between all incarnations of a disk.
    pub fn new(
        region: Range<u64>,
        config: &StoreConfig,
        seed: u64,
        mut extents: Vec<Arc<Extent>>,
    ) -> Self {
        extents.sort_by_key(|extent| extent.offset);
        let max_bytes = region.end.saturating_sub(region.start) / MAX_TABLE_DIVISOR;
        let table_bytes = (config.table_bytes as u64).min(max_bytes).max(ALIGNMENT_BYTES);
        Self {
            capacity_bytes: region.end,
            min_headroom_bytes: config.min_headroom_bytes(),
            region,
            table_bytes,
            extents,
            last_id: seed,
        }
    }

    pub fn generate_id(&mut self) -> u64 {
        self.last_id = derive_seed(self.last_id, 0);
        self.last_id
    }

    pub fn allocate_table(&mut self, id: u64, length: usize) -> Result<Arc<Extent>, StoreError> {
        self.allocate_extent(id, length, self.region.start..self.table_end_offset())
    }

    pub fn allocate_manifest(&mut self, id: u64, length: usize) -> Result<Arc<Extent>, StoreError> {
        // A mostly empty disk stays sparse. Elsewhere a table may be about to take the free range.
        let start_offset =
            if self.has_free_tail() { self.region.start } else { self.table_end_offset() };
        self.allocate_extent(id, length, start_offset..self.region.end)
            .or_else(|_| self.allocate_extent(id, length, self.region.clone()))
    }

    fn allocate_extent(
        &mut self,
        id: u64,
        length: usize,
        bounds: Range<u64>,
    ) -> Result<Arc<Extent>, StoreError> {
        self.extents.retain(|extent| Arc::strong_count(extent) > 1);
        let length = u32::try_from(length).expect("extent length exceeds 4 GiB");
        let mut extent = Extent { id, offset: 0, length };
        extent.offset = (self.find_free_offset(extent.padded_bytes(), bounds))
            .ok_or(StoreError::NoSpace { required_bytes: length.into() })?;
        let index = self.extents.partition_point(|other| other.offset < extent.offset);
        self.extents.insert(index, Arc::new(extent));
        Ok(self.extents[index].clone())
    }

    fn find_free_offset(&self, size_bytes: u64, bounds: Range<u64>) -> Option<u64> {
        let mut ranges = self.iter_free_ranges(bounds).filter(|(length, _)| *length >= size_bytes);
        // A full disk keeps its large ranges for the tables that a large record keeps from shrinking.
        let range = if self.has_free_tail() { ranges.next() } else { ranges.min() };
        range.map(|(_, offset)| offset)
    }

    fn iter_used(&self) -> impl DoubleEndedIterator<Item = &Arc<Extent>> {
        self.extents.iter().filter(|extent| Arc::strong_count(extent) > 1)
    }

    fn find_used_end(&self) -> Option<u64> {
        self.iter_used().next_back().map(|extent| extent.end_offset())
    }

    /// Whether the last quarter of the disk is free.
    pub fn has_free_tail(&self) -> bool {
        self.find_used_end().is_none_or(|end_offset| end_offset <= self.region.end / 4 * 3)
    }

    /// Returns a limit for [`Self::set_limit`] that leaves the whole reserve free.
    pub fn compute_headroom_end(&self) -> u64 {
        let used_bytes = self.find_used_end().unwrap_or(0).saturating_sub(self.region.start);
        let headroom_bytes = used_bytes / HEADROOM_DIVISOR + self.min_headroom_bytes;
        (self.region.start + used_bytes + headroom_bytes).min(self.capacity_bytes)
    }

    /// Allocates nothing beyond `end_offset` and the last extent. Returns whether that is a change.
    pub fn set_limit(&mut self, end_offset: Option<u64>) -> bool {
        let min_offset = self.find_used_end().unwrap_or(0).max(self.region.start);
        let end_offset = end_offset.map_or(self.capacity_bytes, |offset| offset.max(min_offset));
        std::mem::replace(&mut self.region.end, end_offset) != end_offset
    }

    pub fn collect_used_ids(&self) -> FxHashSet<u64> {
        self.iter_used().map(|extent| extent.id).collect()
    }

    /// Includes everything below the allocator's region.
    pub fn used_bytes(&self) -> u64 {
        let lengths = self.iter_used().map(|extent| extent.padded_bytes());
        self.region.start + lengths.sum::<u64>()
    }

    /// The free space, without the reserve for checkpoints and compaction.
    pub fn spare_bytes(&self) -> u64 {
        self.count_free_bytes().saturating_sub(self.reserved_bytes())
    }

    /// The free space, without the half of the reserve that only compaction may use.
    pub fn max_checkpoint_bytes(&self) -> u64 {
        self.count_free_bytes().saturating_sub(self.reserved_bytes() / 2)
    }

    /// Whether a table of the full size fits, and a quarter of the reserve is free.
    pub fn can_allocate_freely(&self) -> bool {
        self.count_free_bytes() >= self.reserved_bytes() / 4
            && self.find_largest_free_bytes() >= self.table_bytes
    }

    /// The size at which a table should end.
    pub fn table_bytes(&self) -> u64 {
        self.table_bytes
    }

    /// The size of a tree that leaves exactly the reserve free.
    pub fn max_tree_bytes(&self) -> u64 {
        (self.table_end_offset() - self.region.start).saturating_sub(self.reserved_bytes())
    }

    pub fn find_largest_free_bytes(&self) -> u64 {
        self.iter_free_lengths().max().unwrap_or(0)
    }

    fn count_free_bytes(&self) -> u64 {
        self.iter_free_lengths().sum()
    }

    /// The lengths of the free ranges that a table may use.
    fn iter_free_lengths(&self) -> impl Iterator<Item = u64> {
        self.iter_free_ranges(self.region.start..self.table_end_offset()).map(|(length, _)| length)
    }

    /// Yields the length and the offset of each free range within `bounds`. Some are empty.
    fn iter_free_ranges(&self, bounds: Range<u64>) -> impl Iterator<Item = (u64, u64)> {
        let starts = self.iter_used().map(move |extent| extent.end_offset().max(bounds.start));
        let ends = self.iter_used().map(|extent| extent.offset).chain([bounds.end]);
        let ranges = std::iter::once(bounds.start).chain(starts).zip(ends);
        ranges.map(move |(start, end)| (end.min(bounds.end).saturating_sub(start), start))
    }

    fn table_end_offset(&self) -> u64 {
        let region_bytes = self.region.end - self.region.start;
        let manifest_bytes = region_bytes / self.table_bytes * MANIFEST_BYTES_PER_TABLE;
        let end_offset = self.region.end - manifest_bytes.min(region_bytes / MANIFEST_AREA_DIVISOR);
        end_offset - end_offset % ALIGNMENT_BYTES
    }

    pub fn reserved_bytes(&self) -> u64 {
        // The tables were sized for the capacity, so a fraction of a smaller region holds too few.
        let is_limited = self.region.end < self.capacity_bytes;
        let min_bytes = if is_limited { self.min_headroom_bytes } else { 0 };
        ((self.region.end - self.region.start) / RESERVE_DIVISOR).max(min_bytes)
    }
}
