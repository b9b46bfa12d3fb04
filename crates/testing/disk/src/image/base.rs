//! The immutable part of an image.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::num::NonZeroU64;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rangemap::RangeSet;
use rayon::prelude::*;
use rustix::fs::{Advice, SeekFrom, fadvise, seek};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::chunk::{CHUNK_BYTES, SECTOR_BYTES};
use super::digest::hash_chunk;

/// The chunks that one thread reads in sequence.
const CHUNKS_PER_TASK: usize = 256;
/// Hashing a larger base drops its pages. A virtual machine reads into reused pages several times
/// faster than it grows its page cache.
const MAX_CACHED_BYTES: usize = 1 << 30;

/// The sum of the hashes of a base's chunks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BaseChecksum(pub(super) u128);

/// The hashes of the chunks that single writes have covered, so that a new base need not be read again.
#[derive(Default)]
pub struct WrittenChunks(BTreeMap<u64, u128>);

impl WrittenChunks {
    /// Must be called for every write to the file, in order.
    pub fn record_write(&mut self, mut offset: u64, mut data: &[u8]) {
        while !data.is_empty() {
            let (index, start) = (offset / CHUNK_BYTES as u64, offset as usize % CHUNK_BYTES);
            let (part, rest) = data.split_at(data.len().min(CHUNK_BYTES - start));
            if part.len() == CHUNK_BYTES {
                self.0.insert(index, hash_chunk(index, part));
            } else {
                self.0.remove(&index);
            }
            (offset, data) = (offset + part.len() as u64, rest);
        }
    }
}

#[derive(Clone)]
pub enum Base {
    Zeros,
    File(Arc<BaseFile>),
}

pub struct BaseFile {
    file: File,
    path: PathBuf,
    length: u64,
    hash_sum: u128,
    /// Reading a hole would fill the page cache with zeros, and most writes of a run go to holes.
    allocated_chunks: RangeSet<u64>,
}

impl Base {
    /// Returns the base and its length.
    pub fn open(
        path: &Path,
        get_checksum: impl FnOnce(&BaseFile) -> io::Result<BaseChecksum>,
    ) -> io::Result<(Self, u64)> {
        let file = File::open(path)?;
        let length = file.metadata()?.len();
        if length % SECTOR_BYTES as u64 != 0 {
            let message = format!("length {length} is not a multiple of {SECTOR_BYTES}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        let (path, allocated_chunks) = (path.canonicalize()?, find_allocated_chunks(&file)?);
        let mut base = BaseFile { file, path, length, hash_sum: 0, allocated_chunks };
        base.hash_sum = get_checksum(&base)?.0;
        Ok((Self::File(Arc::new(base)), length))
    }

    pub fn path(&self) -> Option<&Path> {
        self.as_file().map(|base| base.path.as_path())
    }

    pub fn hash_sum(&self) -> u128 {
        self.as_file().map_or(0, |base| base.hash_sum)
    }

    pub fn list_allocated_chunks(&self) -> BTreeSet<u64> {
        self.as_file().into_iter().flat_map(BaseFile::iter_allocated_chunks).collect()
    }

    pub fn read_at(&self, chunk_index: u64, start: usize, buffer: &mut [u8]) -> io::Result<()> {
        let Some(base) = self.find_file(chunk_index) else {
            buffer.fill(0);
            return Ok(());
        };
        base.read_at(chunk_index * CHUNK_BYTES as u64 + start as u64, buffer)
    }

    pub fn hash_chunk(&self, chunk_index: u64) -> io::Result<u128> {
        let Some(base) = self.find_file(chunk_index) else { return Ok(0) };
        let mut buffer = vec![0; CHUNK_BYTES];
        base.read_at(chunk_index * CHUNK_BYTES as u64, &mut buffer)?;
        Ok(hash_chunk(chunk_index, &buffer))
    }

    /// Returns `None` if the chunk is a hole.
    fn find_file(&self, chunk_index: u64) -> Option<&BaseFile> {
        self.as_file().filter(|base| base.allocated_chunks.contains(&chunk_index))
    }

    fn as_file(&self) -> Option<&BaseFile> {
        match self {
            Self::Zeros => None,
            Self::File(base) => Some(base),
        }
    }
}

impl BaseFile {
    /// Reads the chunks that are not in `written_chunks`.
    pub fn hash_chunks(
        &self,
        written_chunks: &WrittenChunks,
        record_progress: impl Fn() + Sync,
    ) -> io::Result<BaseChecksum> {
        let indexes = Vec::from_iter(self.iter_allocated_chunks());
        let evicts_pages =
            written_chunks.0.is_empty() && indexes.len() > MAX_CACHED_BYTES / CHUNK_BYTES;
        let sums = indexes.par_chunks(CHUNKS_PER_TASK).map(|indexes| {
            record_progress();
            let mut buffer = vec![0; CHUNK_BYTES];
            let sum = indexes.iter().try_fold(0u128, |sum, &index| {
                if let Some(&hash) = written_chunks.0.get(&index) {
                    return Ok(sum.wrapping_add(hash));
                }
                self.read_at(index * CHUNK_BYTES as u64, &mut buffer)?;
                Ok(sum.wrapping_add(hash_chunk(index, &buffer)))
            });
            if evicts_pages {
                let [start, end] = [indexes[0], indexes[indexes.len() - 1] + 1]
                    .map(|index| index * CHUNK_BYTES as u64);
                fadvise(&self.file, start, NonZeroU64::new(end - start), Advice::DontNeed)?;
            }
            sum
        });
        sums.try_reduce(|| 0, |left, right| Ok(left.wrapping_add(right))).map(BaseChecksum)
    }

    fn iter_allocated_chunks(&self) -> impl Iterator<Item = u64> {
        self.allocated_chunks.iter().cloned().flatten()
    }

    /// The part of the last chunk that lies past the end of the file reads as zeros.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let stored_length = (self.length - offset).min(buffer.len() as u64);
        let (stored, padding) = buffer.split_at_mut(stored_length as usize);
        padding.fill(0);
        self.file.read_exact_at(stored, offset)
    }
}

/// Returns the indexes of the chunks of `file` that are not wholly in a hole.
fn find_allocated_chunks(file: &File) -> io::Result<RangeSet<u64>> {
    let (mut indexes, mut hole_offset) = (RangeSet::new(), 0);
    loop {
        let data_offset = match seek(file, SeekFrom::Data(hole_offset)) {
            Err(Errno::NXIO) => return Ok(indexes),
            result => result?,
        };
        hole_offset = seek(file, SeekFrom::Hole(data_offset))?;
        let chunk_bytes = CHUNK_BYTES as u64;
        indexes.insert(data_offset / chunk_bytes..hole_offset.div_ceil(chunk_bytes));
    }
}
