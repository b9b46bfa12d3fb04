//! The bytes of a disk: an immutable base (zeros or a file) plus copy-on-write deltas.
//!
//! Cloning is O(1) and clones are independent. A write never touches a file, so it cannot fail.
//! Digests and differences cost time in proportion to the deltas, not to the capacity.

mod base;
mod chunk;
mod digest;
mod spill;

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;

use self::base::{Base, BaseFile};
pub use self::base::{BaseChecksum, WrittenChunks};
use self::chunk::{CHUNK_BYTES, Chunk, SECTOR_BYTES};
pub use self::digest::ImageDigest;
pub use self::spill::SpillFile;
use crate::{AtomicUnit, BlockDevice, IoCommand, IoError};

#[derive(Clone)]
pub struct Image {
    capacity_bytes: u64,
    base: Base,
    deltas: Arc<Deltas>,
}

#[derive(Clone, Default)]
struct Deltas {
    chunks: BTreeMap<u64, Arc<Chunk>>,
    /// The chunks that hold data in memory, oldest first.
    resident_indexes: VecDeque<u64>,
}

impl Image {
    /// Returns an image of zeros. `capacity_bytes` must be a multiple of 512.
    pub fn new(capacity_bytes: u64) -> Self {
        assert_eq!(capacity_bytes % SECTOR_BYTES as u64, 0, "capacity_bytes is unaligned");
        Self { capacity_bytes, base: Base::Zeros, deltas: Arc::default() }
    }

    /// Uses a raw file, which must never change afterwards, as the base. Reads its allocated
    /// extents once for the digest, so open it once and clone the result.
    pub fn open_base(path: &Path) -> io::Result<Self> {
        Self::open_written_base(path, &WrittenChunks::default(), || ())
    }

    /// Like [`Self::open_base`], but skips `written_chunks`, and calls `record_progress` while it reads.
    pub fn open_written_base(
        path: &Path,
        written_chunks: &WrittenChunks,
        record_progress: impl Fn() + Sync,
    ) -> io::Result<Self> {
        Self::open_file(path, |base| base.hash_chunks(written_chunks, record_progress))
    }

    /// Reads nothing. `checksum` is the [`Self::base_checksum`] of an earlier opening of the file.
    pub fn open_base_with_checksum(path: &Path, checksum: BaseChecksum) -> io::Result<Self> {
        Self::open_file(path, |_| Ok(checksum))
    }

    pub fn base_checksum(&self) -> BaseChecksum {
        BaseChecksum(self.base.hash_sum())
    }

    fn open_file(
        path: &Path,
        get_checksum: impl FnOnce(&BaseFile) -> io::Result<BaseChecksum>,
    ) -> io::Result<Self> {
        let (base, capacity_bytes) = Base::open(path, get_checksum)
            .map_err(|error| flushline_device::add_path(path, error))?;
        Ok(Self { capacity_bytes, base, deltas: Arc::default() })
    }

    pub fn capacity_bytes(&self) -> u64 {
        self.capacity_bytes
    }

    /// The canonical path of the base file, if there is one.
    pub fn base_path(&self) -> Option<&Path> {
        self.base.path()
    }

    /// Whether no byte of the range, which is as for [`Self::read_at`], may differ from the base.
    pub fn is_unchanged(&self, offset: u64, length: usize) -> bool {
        self.split_range(offset, length).all(|(index, ..)| !self.deltas.chunks.contains_key(&index))
    }

    /// Fills `buffer`. The range must be aligned to 512 bytes and within the capacity.
    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        for (index, start, range) in self.split_range(offset, buffer.len()) {
            match self.deltas.chunks.get(&index) {
                Some(chunk) => chunk.read_at(&self.base, index, start, &mut buffer[range])?,
                None => self.base.read_at(index, start, &mut buffer[range])?,
            }
        }
        Ok(())
    }

    /// Stores `data`. The range must be aligned to 512 bytes and within the capacity.
    pub fn write_at(&mut self, offset: u64, data: &[u8]) {
        let pieces = self.split_range(offset, data.len());
        let deltas = Arc::make_mut(&mut self.deltas);
        for (index, start, range) in pieces {
            let chunk = Arc::make_mut(deltas.chunks.entry(index).or_default());
            if !chunk.is_resident() {
                deltas.resident_indexes.push_back(index);
            }
            chunk.write_at(start, &data[range]);
        }
    }

    /// Returns a function of the capacity and the bytes alone. Hashes only the chunks that changed
    /// since the previous call on this image or on a clone.
    pub fn compute_digest(&self) -> io::Result<ImageDigest> {
        let mut sum = self.base.hash_sum();
        for (&index, chunk) in &self.deltas.chunks {
            sum = sum.wrapping_add(chunk.compute_hash_difference(&self.base, index)?);
        }
        Ok(ImageDigest::new(self.capacity_bytes, sum))
    }

    /// Yields byte ranges outside which the image equals its base.
    pub fn list_delta_ranges(&self) -> impl Iterator<Item = Range<u64>> {
        let chunk_bytes = CHUNK_BYTES as u64;
        self.deltas.chunks.keys().map(move |index| index * chunk_bytes..(index + 1) * chunk_bytes)
    }

    /// An upper bound of the delta bytes in memory.
    pub fn resident_bytes(&self) -> u64 {
        (self.deltas.resident_indexes.len() * CHUNK_BYTES) as u64
    }

    /// Moves the oldest deltas to `file` until at most `max_resident_bytes` remain in memory.
    pub fn spill_deltas(&mut self, file: &SpillFile, max_resident_bytes: u64) -> io::Result<()> {
        while self.resident_bytes() > max_resident_bytes {
            let deltas = Arc::make_mut(&mut self.deltas);
            let chunk = deltas.chunks.get_mut(&deltas.resident_indexes[0]);
            let chunk = chunk.expect("a resident index has a chunk");
            *chunk = Arc::new(chunk.spill_to(file)?);
            deltas.resident_indexes.pop_front();
        }
        Ok(())
    }

    /// Writes the image as a sparse raw file. Atomically replaces `path`, or the target of a link
    /// there, which must be a regular file if it exists.
    pub fn export_raw(&self, path: &Path) -> io::Result<()> {
        let path = &match path.symlink_metadata() {
            Ok(_) => {
                path.canonicalize().map_err(|error| flushline_device::add_path(path, error))?
            }
            Err(_) => path.to_owned(),
        };
        if path.metadata().is_ok_and(|metadata| !metadata.is_file()) {
            let message = format!("{} exists and is not a regular file", path.display());
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        if self.base_path() == Some(path) {
            let message = format!("{} is the base of this image", path.display());
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        flushline_device::replace_file(path, |file: &mut File| {
            file.set_len(self.capacity_bytes)?;
            self.visit_allocated_chunks(|offset, data| file.write_all_at(data, offset))
        })
        .map_err(|error| flushline_device::add_path(path, error))
    }

    /// Calls `visit` with the offset and the bytes of each chunk that may hold more than zeros.
    pub(crate) fn visit_allocated_chunks(
        &self,
        mut visit: impl FnMut(u64, &[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut indexes = self.base.list_allocated_chunks();
        indexes.extend(self.deltas.chunks.keys());
        indexes
            .into_iter()
            .try_for_each(|index| visit(index * CHUNK_BYTES as u64, &self.read_chunk(index)?))
    }

    pub(crate) fn without_deltas(&self) -> Self {
        Self { deltas: Arc::default(), ..self.clone() }
    }

    pub(crate) fn has_same_base(&self, other: &Self) -> bool {
        self.capacity_bytes == other.capacity_bytes && self.base.hash_sum() == other.base.hash_sum()
    }

    /// Calls `visit` with the offset and the bytes of each extent that differs from `previous`.
    pub(crate) fn visit_changes(
        &self,
        previous: &Self,
        mut visit: impl FnMut(u64, &[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        assert!(self.has_same_base(previous), "previous has another base");
        let (new_chunks, old_chunks) = (&self.deltas.chunks, &previous.deltas.chunks);
        for index in new_chunks.keys().chain(old_chunks.keys()).collect::<BTreeSet<_>>() {
            let versions = new_chunks.get(index).zip(old_chunks.get(index));
            if versions.is_some_and(|(new, old)| new.is_known_equal(old)) {
                continue;
            }
            let (new, old) = (self.read_chunk(*index)?, previous.read_chunk(*index)?);
            for run in chunk::find_differing_runs(&new, &old) {
                visit(index * CHUNK_BYTES as u64 + run.start as u64, &new[run])?;
            }
        }
        Ok(())
    }

    fn read_chunk(&self, index: u64) -> io::Result<Cow<'_, [u8]>> {
        let offset = index * CHUNK_BYTES as u64;
        let length = (self.capacity_bytes - offset).min(CHUNK_BYTES as u64) as usize;
        if let Some(chunk) = self.deltas.chunks.get(&index).filter(|_| length == CHUNK_BYTES) {
            return chunk.read_content(&self.base, index);
        }
        let mut buffer = vec![0; length];
        self.read_at(offset, &mut buffer)?;
        Ok(Cow::Owned(buffer))
    }

    /// Yields the chunk index, the offset in the chunk and the range in the buffer of each piece.
    fn split_range(
        &self,
        offset: u64,
        length: usize,
    ) -> impl Iterator<Item = (u64, usize, Range<usize>)> + use<> {
        let end = offset + length as u64;
        assert!(
            end <= self.capacity_bytes && (offset | end).is_multiple_of(SECTOR_BYTES as u64),
            "offset {offset}, length {length} is unaligned or out of range"
        );
        let chunk_bytes = CHUNK_BYTES as u64;
        (offset / chunk_bytes..end.div_ceil(chunk_bytes)).map(move |index| {
            let piece = offset.max(index * chunk_bytes)..end.min((index + 1) * chunk_bytes);
            let range = (piece.start - offset) as usize..(piece.end - offset) as usize;
            (index, (piece.start % chunk_bytes) as usize, range)
        })
    }
}

/// A disk without a cache: every write is durable at once.
impl BlockDevice for Image {
    fn capacity_bytes(&self) -> u64 {
        self.capacity_bytes
    }

    fn execute_command(&mut self, command: IoCommand) -> Result<Bytes, IoError> {
        command.validate(AtomicUnit::Bytes512, self.capacity_bytes)?;
        let mut buffer = Vec::new();
        match command {
            IoCommand::Read { offset, length } | IoCommand::DirectRead { offset, length } => {
                buffer = vec![0; length as usize];
                self.read_at(offset, &mut buffer)?;
            }
            IoCommand::Write { offset, data, .. } => self.write_at(offset, &data),
            IoCommand::Flush | IoCommand::Reserve { .. } | IoCommand::Release { .. } => {}
        }
        Ok(buffer.into())
    }
}

impl std::fmt::Debug for Image {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("Image")
            .field("capacity_bytes", &self.capacity_bytes)
            .field("base_path", &self.base_path())
            .field("chunk_count", &self.deltas.chunks.len())
            .finish()
    }
}
