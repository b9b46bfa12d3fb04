//! The part of a stream file that its writer and its readers share in memory.

#![expect(unsafe_code, reason = "other processes access the mapping concurrently")]

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering, fence};

use flushline_protocol::{Timestamp, codec};
use memmap2::{MmapOptions, MmapRaw};

use super::{Layout, StreamErrorKind};
use crate::Source;

const MAGIC: &[u8; 8] = b"FLHISTRY";
const VERSION_RANGE: Range<usize> = 8..12;
const SOURCE_RANGE: Range<usize> = 12..28;
const CHECKSUM_RANGE: Range<usize> = 28..32;
const EXTENT_OFFSET: usize = 32;
const WATERMARK_OFFSET: usize = 40;
const HEADER_BYTES: usize = 48;
pub const FIRST_BLOCK_OFFSET: u64 = 64 << 10;
pub const STAGING_BYTES: usize = FIRST_BLOCK_OFFSET as usize - HEADER_BYTES;

/// The committed content of a stream. It is stored as one word, so sealing a block is atomic.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Extent {
    pub sealed_end: u64,
    pub staged_bytes: usize,
}

impl Extent {
    fn to_word(self) -> u64 {
        self.sealed_end << 16 | self.staged_bytes as u64
    }
}

/// Returns the content of a stream file without records.
pub fn encode_empty_stream(source: Source) -> Vec<u8> {
    encode_header(source, Layout::Batches)
}

fn encode_header(source: Source, layout: Layout) -> Vec<u8> {
    let mut bytes = [&MAGIC[..], &(layout as u32).to_le_bytes(), &codec::encode(&source)].concat();
    bytes.resize(SOURCE_RANGE.end, 0);
    bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
    bytes
        .extend(Extent { sealed_end: FIRST_BLOCK_OFFSET, staged_bytes: 0 }.to_word().to_le_bytes());
    bytes.resize(FIRST_BLOCK_OFFSET as usize, 0);
    bytes
}

pub struct Mapping {
    memory: MmapRaw,
    pub source: Source,
    pub(super) layout: Layout,
}

impl Mapping {
    pub fn open(file: &File, is_writable: bool) -> Result<Self, StreamErrorKind> {
        if file.metadata()?.len() < FIRST_BLOCK_OFFSET {
            return Err(StreamErrorKind::Truncated);
        }
        let mut header = [0; CHECKSUM_RANGE.end];
        file.read_exact_at(&mut header, 0)?;
        let version = u32::from_le_bytes(header[VERSION_RANGE].as_chunks().0[0]);
        if !header.starts_with(MAGIC) {
            return Err(StreamErrorKind::InvalidHeader);
        }
        let layout = [Layout::Rows, Layout::Columns, Layout::Batches]
            .into_iter()
            .find(|&layout| layout as u32 == version);
        let layout = layout.ok_or(StreamErrorKind::UnsupportedVersion(version))?;
        let source = postcard::from_bytes(&header[SOURCE_RANGE]).ok();
        let source = source.filter(|&source| encode_header(source, layout).starts_with(&header));
        let source = source.ok_or(StreamErrorKind::InvalidHeader)?;
        let mut options = MmapOptions::new();
        options.len(FIRST_BLOCK_OFFSET as usize);
        let memory =
            if is_writable { options.map_raw(file)? } else { options.map_raw_read_only(file)? };
        let mapping = Self { memory, source, layout };
        mapping.check_extent(file)?;
        Ok(mapping)
    }

    /// The extent has no checksum, but that of a finished stream must equal the file's length.
    fn check_extent(&self, file: &File) -> Result<(), StreamErrorKind> {
        let is_finished = self.load_watermark().0 == u64::MAX;
        let extent = self.load_extent()?;
        let file_bytes = file.metadata()?.len();
        if file_bytes < extent.sealed_end {
            Err(StreamErrorKind::Truncated)
        } else if is_finished && extent != (Extent { sealed_end: file_bytes, staged_bytes: 0 }) {
            Err(StreamErrorKind::InvalidHeader)
        } else {
            Ok(())
        }
    }

    pub fn load_extent(&self) -> Result<Extent, StreamErrorKind> {
        // Orders a preceding `read_staged` before this load, as in a sequence lock.
        fence(Ordering::Acquire);
        let word = self.load_word(EXTENT_OFFSET);
        let extent = Extent { sealed_end: word >> 16, staged_bytes: usize::from(word as u16) };
        let is_valid =
            extent.sealed_end >= FIRST_BLOCK_OFFSET && extent.staged_bytes <= STAGING_BYTES;
        is_valid.then_some(extent).ok_or(StreamErrorKind::InvalidHeader)
    }

    pub fn store_extent(&mut self, extent: Extent) {
        self.get_word(EXTENT_OFFSET).store(extent.to_word().to_le(), Ordering::Release);
        // Orders this store before a later `write_staged`.
        fence(Ordering::Release);
    }

    pub fn load_watermark(&self) -> Timestamp {
        Timestamp(self.load_word(WATERMARK_OFFSET))
    }

    pub fn store_watermark(&mut self, watermark: Timestamp) {
        self.get_word(WATERMARK_OFFSET).store(watermark.0.to_le(), Ordering::Release);
    }

    /// The copy is valid only if `sealed_end` is the same before and after this call.
    pub fn read_staged(&self, offset: usize, bytes: &mut [u8]) {
        let pointer = self.get_staging_pointer(offset, bytes.len());
        // SAFETY: The range is inside the mapping, and `bytes` is outside it.
        unsafe { pointer.copy_to_nonoverlapping(bytes.as_mut_ptr(), bytes.len()) }
    }

    pub fn write_staged(&mut self, offset: usize, bytes: &[u8]) {
        let pointer = self.get_staging_pointer(offset, bytes.len());
        // SAFETY: The range is inside the mapping, and `bytes` is outside it.
        unsafe { pointer.copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) }
    }

    fn get_staging_pointer(&self, offset: usize, length: usize) -> *mut u8 {
        assert!(offset + length <= STAGING_BYTES);
        self.memory.as_mut_ptr().wrapping_add(HEADER_BYTES + offset)
    }

    fn load_word(&self, offset: usize) -> u64 {
        // Only relaxed loads are defined on read-only memory.
        let word = self.get_word(offset).load(Ordering::Relaxed);
        fence(Ordering::Acquire);
        u64::from_le(word)
    }

    fn get_word(&self, offset: usize) -> &AtomicU64 {
        // SAFETY: Both offsets are aligned and inside the mapping, which lives as long as `self`,
        // and every process accesses these words atomically.
        unsafe { AtomicU64::from_ptr(self.memory.as_mut_ptr().add(offset).cast()) }
    }
}
