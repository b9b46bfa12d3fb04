//! Allocates the disk space of tables and manifests, by first fit.
//!
//! A range is in use while anything holds its `Arc<Extent>`: the tree, the durable manifest, a
//! snapshot or a command in flight. There is no stored free list and no explicit release.
//!
//! Free space fragments as a disk fills. So tables shrink to fit the free ranges, and one that a large
//! record keeps from shrinking occupies several ranges. A table thus fits whenever enough bytes are
//! free. The end of the region is kept for manifests, which need a single range.

use std::ops::Range;
use std::sync::{Arc, Weak};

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
/// Checkpoints leave this fraction of the reserve to `crate::pruning`.
const PRUNING_RESERVE_DIVISOR: u64 = 16;
/// The space for manifests: three descriptions of each table, up to a fraction of the region.
const MANIFEST_BYTES_PER_TABLE: u64 = 1024;
const MANIFEST_AREA_DIVISOR: u64 = 16;
/// The headroom beyond the last extent grows by this fraction of the space before that.
const HEADROOM_DIVISOR: u64 = 4;

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// Random, so that it differs from that of all earlier content of the range. Seeds the
    /// checksums of the content.
    pub id: u64,
    pub offset: u64,
    pub length: u32,
    /// The aligned disk ranges of the content, in order. Empty if it is contiguous from `offset` on.
    /// The manifest stores them separately.
    #[serde(skip)]
    pub fragments: Vec<Range<u64>>,
}

/// Has only the stored fields, whose meaning the golden files pin by this form.
impl std::fmt::Debug for Extent {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { id, offset, length, .. } = self;
        let mut output = formatter.debug_struct("Extent");
        output.field("id", id).field("offset", offset).field("length", length).finish()
    }
}

impl Extent {
    pub fn padded_bytes(&self) -> u64 {
        u64::from(self.length).next_multiple_of(ALIGNMENT_BYTES)
    }

    /// Yields the disk ranges that hold the bytes `range` of the content.
    pub fn iter_disk_ranges(&self, range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let whole = self.offset..self.offset.saturating_add(self.padded_bytes());
        let fragments =
            self.fragments.iter().cloned().chain(self.fragments.is_empty().then_some(whole));
        let mut content_offset = 0;
        fragments.filter_map(move |fragment| {
            let start = content_offset;
            content_offset += fragment.end - fragment.start;
            let part = range.start.max(start)..range.end.min(content_offset);
            (!part.is_empty())
                .then(|| fragment.start + (part.start - start)..fragment.start + (part.end - start))
        })
    }
}

/// One disk range of an extent.
struct Allocation {
    range: Range<u64>,
    extent_id: u64,
    extent: Weak<Extent>,
}

impl Allocation {
    fn is_used(&self) -> bool {
        self.extent.strong_count() > 0
    }
}

fn iter_allocations(extent: &Arc<Extent>) -> impl Iterator<Item = Allocation> {
    let ranges = extent.iter_disk_ranges(0..extent.padded_bytes());
    ranges.map(|range| Allocation { range, extent_id: extent.id, extent: Arc::downgrade(extent) })
}

#[derive(Default)]
pub struct Allocator {
    /// Ends at `capacity_bytes`, unless the device has less space than that.
    region: Range<u64>,
    capacity_bytes: u64,
    min_headroom_bytes: u64,
    table_bytes: u64,
    /// Sorted by offset.
    allocations: Vec<Allocation>,
    last_id: u64,
}

impl Allocator {
    /// `seed` must differ between all incarnations of a disk.
    pub fn new(
        region: Range<u64>,
        config: &StoreConfig,
        seed: u64,
        extents: Vec<Arc<Extent>>,
    ) -> Self {
        let mut allocations = Vec::from_iter(extents.iter().flat_map(iter_allocations));
        allocations.sort_by_key(|allocation| allocation.range.start);
        let max_bytes = region.end.saturating_sub(region.start) / MAX_TABLE_DIVISOR;
        let table_bytes = (config.table_bytes as u64).min(max_bytes).max(ALIGNMENT_BYTES);
        Self {
            capacity_bytes: region.end,
            min_headroom_bytes: config.min_headroom_bytes(),
            region,
            table_bytes,
            allocations,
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

    /// Like `allocate_table`, but takes the largest free ranges if no single one suffices.
    pub fn allocate_fragmented_table(
        &mut self,
        id: u64,
        length: usize,
    ) -> Result<Arc<Extent>, StoreError> {
        self.allocate_table(id, length).or_else(|error| {
            let bounds = self.region.start..self.table_end_offset();
            let mut free_ranges = Vec::from_iter(self.iter_free_ranges(bounds));
            free_ranges.sort_unstable();
            let mut extent = Extent { id, length: length as u32, ..Extent::default() };
            let mut missing_bytes = extent.padded_bytes();
            while missing_bytes > 0 {
                let (free_bytes, offset) = free_ranges.pop().ok_or_else(|| error.clone())?;
                let taken_bytes = missing_bytes.min(free_bytes - free_bytes % ALIGNMENT_BYTES);
                extent.fragments.push(offset..offset + taken_bytes);
                missing_bytes -= taken_bytes;
            }
            extent.offset = extent.fragments[0].start;
            Ok(self.insert_extent(extent))
        })
    }

    pub fn allocate_manifest(&mut self, id: u64, length: usize) -> Result<Arc<Extent>, StoreError> {
        // A mostly empty disk stays sparse. Elsewhere the free ranges are for tables.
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
        self.allocations.retain(Allocation::is_used);
        let length = u32::try_from(length).expect("extent length exceeds 4 GiB");
        let mut extent = Extent { id, length, ..Extent::default() };
        extent.offset = (self.find_free_offset(extent.padded_bytes(), bounds))
            .ok_or(StoreError::NoSpace { required_bytes: length.into() })?;
        Ok(self.insert_extent(extent))
    }

    fn insert_extent(&mut self, extent: Extent) -> Arc<Extent> {
        let extent = Arc::new(extent);
        for allocation in iter_allocations(&extent) {
            let offset = allocation.range.start;
            let index = self.allocations.partition_point(|other| other.range.start < offset);
            self.allocations.insert(index, allocation);
        }
        extent
    }

    fn find_free_offset(&self, size_bytes: u64, bounds: Range<u64>) -> Option<u64> {
        let mut ranges = self.iter_free_ranges(bounds).filter(|(length, _)| *length >= size_bytes);
        ranges.next().map(|(_, offset)| offset)
    }

    fn iter_used(&self) -> impl DoubleEndedIterator<Item = &Allocation> {
        self.allocations.iter().filter(|allocation| allocation.is_used())
    }

    fn find_used_end(&self) -> Option<u64> {
        self.iter_used().next_back().map(|used| used.range.end)
    }

    /// Whether the last quarter of the disk is free, except for the area of the manifests.
    pub fn has_free_tail(&self) -> bool {
        let last = self.iter_used().rfind(|used| used.range.start < self.table_end_offset());
        last.is_none_or(|used| used.range.end <= self.region.end / 4 * 3)
    }

    /// Whether the extents fill less than half of the space up to the last, beside the least headroom.
    pub fn is_sparse(&self) -> bool {
        let extent_bytes = self.used_bytes() - self.region.start;
        self.find_used_end() > Some(self.used_bytes() + extent_bytes + self.min_headroom_bytes)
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
        self.iter_used().map(|used| used.extent_id).collect()
    }

    /// Includes everything below the allocator's region.
    pub fn used_bytes(&self) -> u64 {
        let lengths = self.iter_used().map(|used| used.range.end - used.range.start);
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

    pub fn pruning_reserve_bytes(&self) -> u64 {
        self.reserved_bytes() / PRUNING_RESERVE_DIVISOR
    }

    pub fn count_free_bytes(&self) -> u64 {
        self.iter_free_lengths().sum()
    }

    /// The lengths of the free ranges that a table may use.
    fn iter_free_lengths(&self) -> impl Iterator<Item = u64> {
        self.iter_free_ranges(self.region.start..self.table_end_offset()).map(|(length, _)| length)
    }

    /// Yields the length and the offset of each free range within `bounds`. Some are empty.
    fn iter_free_ranges(&self, bounds: Range<u64>) -> impl Iterator<Item = (u64, u64)> {
        let starts = self.iter_used().map(move |used| used.range.end.max(bounds.start));
        let ends = self.iter_used().map(|used| used.range.start).chain([bounds.end]);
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
