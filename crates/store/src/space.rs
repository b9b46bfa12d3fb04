//! Allocates the disk space of tables and manifests, lowest offset first.
//!
//! A range is in use while anything holds its `Arc<Extent>`: the tree, the durable manifest, a
//! snapshot or a command in flight. There is no stored free list and no explicit release.

use std::ops::Range;
use std::sync::Arc;

use flushline_random::derive_seed;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::StoreError;

/// The alignment of every region and extent: the largest supported sector.
pub const ALIGNMENT_BYTES: u64 = 4096;
const RESERVE_DIVISOR: u64 = 8;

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
    /// Sorted by offset.
    extents: Vec<Arc<Extent>>,
    last_id: u64,
}

impl Allocator {
    /// `seed` must differ between all incarnations of a disk.
    pub fn new(region: Range<u64>, seed: u64, mut extents: Vec<Arc<Extent>>) -> Self {
        extents.sort_by_key(|extent| extent.offset);
        Self { region, extents, last_id: seed }
    }

    pub fn generate_id(&mut self) -> u64 {
        self.last_id = derive_seed(self.last_id, 0);
        self.last_id
    }

    pub fn allocate_extent(&mut self, id: u64, length: usize) -> Result<Arc<Extent>, StoreError> {
        self.extents.retain(|extent| Arc::strong_count(extent) > 1);
        let length = u32::try_from(length).expect("extent length exceeds 4 GiB");
        let mut extent = Extent { id, offset: self.region.start, length };
        let mut index = 0;
        while self.extents.get(index).is_some_and(|next| next.offset < extent.end_offset()) {
            extent.offset = self.extents[index].end_offset();
            index += 1;
        }
        if extent.end_offset() > self.region.end {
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
        let reserved_bytes = (self.region.end - self.region.start) / RESERVE_DIVISOR;
        self.region.end.saturating_sub(self.used_bytes() + reserved_bytes)
    }
}
