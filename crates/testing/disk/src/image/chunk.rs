//! The deltas of one aligned 64 KiB range. Resident sectors override spilled sectors, which
//! override the base.

use std::borrow::Cow;
use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use super::base::Base;
use super::digest::hash_chunk;
use super::spill::{SpillFile, SpillSlot};

pub const SECTOR_BYTES: usize = 512;
pub const CHUNK_BYTES: usize = SECTOR_BYTES * SectorMask::BITS as usize;

/// One bit for each sector of a chunk.
type SectorMask = u128;

#[derive(Clone, Default)]
pub struct Chunk {
    resident_mask: SectorMask,
    /// Extends to the last resident sector.
    resident_data: Vec<u8>,
    spilled: Option<(SectorMask, Arc<SpillSlot>)>,
    hash_difference: OnceLock<u128>,
}

impl Chunk {
    pub fn is_resident(&self) -> bool {
        self.resident_mask != 0
    }

    pub fn write_at(&mut self, start: usize, data: &[u8]) {
        let end = start + data.len();
        let buffer = &mut self.resident_data;
        if end < buffer.len() {
            buffer[start..end].copy_from_slice(data);
        } else {
            buffer.reserve_exact(end.next_power_of_two() - buffer.len());
            buffer.resize(start, 0);
            buffer.extend_from_slice(data);
        }
        self.resident_mask |= build_mask(start, data.len());
        self.hash_difference.take();
    }

    pub fn read_at(
        &self,
        base: &Base,
        index: u64,
        start: usize,
        buffer: &mut [u8],
    ) -> io::Result<()> {
        if build_mask(start, buffer.len()) & !self.written_mask() != 0 {
            base.read_at(index, start, buffer)?;
        }
        self.apply_deltas(start, buffer)
    }

    /// Returns the hash of this chunk minus the hash of the same range of `base`.
    pub fn compute_hash_difference(&self, base: &Base, index: u64) -> io::Result<u128> {
        if let Some(difference) = self.hash_difference.get() {
            return Ok(*difference);
        }
        let hash = hash_chunk(index, &self.read_content(base, index)?);
        let difference = hash.wrapping_sub(base.hash_chunk(index)?);
        Ok(*self.hash_difference.get_or_init(|| difference))
    }

    /// Whether two versions of one chunk are known to be equal without reading them.
    pub fn is_known_equal(&self, other: &Self) -> bool {
        let hash = self.hash_difference.get();
        std::ptr::eq(self, other) || (hash.is_some() && hash == other.hash_difference.get())
    }

    pub fn read_content(&self, base: &Base, index: u64) -> io::Result<Cow<'_, [u8]>> {
        if self.resident_mask == SectorMask::MAX {
            return Ok(Cow::Borrowed(&self.resident_data));
        }
        let mut buffer = vec![0; CHUNK_BYTES];
        self.read_at(base, index, 0, &mut buffer)?;
        Ok(Cow::Owned(buffer))
    }

    /// Returns a chunk with the same content and no resident sector.
    pub fn spill_to(&self, file: &SpillFile) -> io::Result<Self> {
        // The mask hides the sectors that would come from the base.
        let slot = file.store_chunk(&self.read_content(&Base::Zeros, 0)?)?;
        Ok(Self {
            spilled: Some((self.written_mask(), Arc::new(slot))),
            hash_difference: self.hash_difference.clone(),
            ..Self::default()
        })
    }

    fn written_mask(&self) -> SectorMask {
        self.resident_mask | self.spilled.as_ref().map_or(0, |(mask, _)| *mask)
    }

    fn apply_deltas(&self, start: usize, buffer: &mut [u8]) -> io::Result<()> {
        let requested = build_mask(start, buffer.len());
        if let Some((spilled_mask, slot)) = &self.spilled {
            for run in find_runs(requested & spilled_mask & !self.resident_mask) {
                slot.read_at(run.start, &mut buffer[run.start - start..run.end - start])?;
            }
        }
        for run in find_runs(requested & self.resident_mask) {
            buffer[run.start - start..run.end - start].copy_from_slice(&self.resident_data[run]);
        }
        Ok(())
    }
}

/// Yields the byte ranges of the sectors in which two versions of a chunk differ.
pub fn find_differing_runs(new: &[u8], old: &[u8]) -> impl Iterator<Item = Range<usize>> + use<> {
    let pairs = new.chunks(SECTOR_BYTES).zip(old.chunks(SECTOR_BYTES)).enumerate();
    find_runs(pairs.fold(0, |mask, (bit, (new, old))| mask | SectorMask::from(new != old) << bit))
}

fn build_mask(start: usize, length: usize) -> SectorMask {
    !SectorMask::MAX.unbounded_shl((length / SECTOR_BYTES) as u32) << (start / SECTOR_BYTES)
}

/// Yields the byte range of each run of set bits.
fn find_runs(mut mask: SectorMask) -> impl Iterator<Item = Range<usize>> {
    std::iter::from_fn(move || {
        let first_bit = mask.trailing_zeros();
        let bit_count = mask.checked_shr(first_bit)?.trailing_ones();
        let (start, length) =
            (first_bit as usize * SECTOR_BYTES, bit_count as usize * SECTOR_BYTES);
        mask &= !build_mask(start, length);
        Some(start..start + length)
    })
}
