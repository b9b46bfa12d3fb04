//! The immutable part of an image.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rayon::prelude::*;
use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::chunk::{CHUNK_BYTES, SECTOR_BYTES};
use super::digest::hash_chunk;

/// The chunks that one thread reads in sequence.
const CHUNKS_PER_TASK: usize = 256;

/// The sum of the hashes of a base's chunks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BaseChecksum(pub(super) u128);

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
}

impl Base {
    /// Returns the base and its length. Without a `checksum`, it reads the whole file.
    pub fn open(
        path: &Path,
        checksum: Option<BaseChecksum>,
        record_progress: impl Fn() + Sync,
    ) -> io::Result<(Self, u64)> {
        let file = File::open(path)?;
        let length = file.metadata()?.len();
        if length % SECTOR_BYTES as u64 != 0 {
            let message = format!("length {length} is not a multiple of {SECTOR_BYTES}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        let mut base = BaseFile { file, path: path.canonicalize()?, length, hash_sum: 0 };
        base.hash_sum =
            checksum.map_or_else(|| base.hash_chunks(record_progress), |sum| Ok(sum.0))?;
        Ok((Self::File(Arc::new(base)), length))
    }

    pub fn path(&self) -> Option<&Path> {
        self.as_file().map(|base| base.path.as_path())
    }

    pub fn hash_sum(&self) -> u128 {
        self.as_file().map_or(0, |base| base.hash_sum)
    }

    pub fn list_allocated_chunks(&self) -> io::Result<BTreeSet<u64>> {
        self.as_file().map_or(Ok(BTreeSet::new()), BaseFile::list_allocated_chunks)
    }

    pub fn read_at(&self, chunk_index: u64, start: usize, buffer: &mut [u8]) -> io::Result<()> {
        let Self::File(base) = self else {
            buffer.fill(0);
            return Ok(());
        };
        base.read_at(chunk_index * CHUNK_BYTES as u64 + start as u64, buffer)
    }

    fn as_file(&self) -> Option<&BaseFile> {
        match self {
            Self::Zeros => None,
            Self::File(base) => Some(base),
        }
    }
}

impl BaseFile {
    fn hash_chunks(&self, record_progress: impl Fn() + Sync) -> io::Result<u128> {
        let indexes = Vec::from_iter(self.list_allocated_chunks()?);
        let sums = indexes.par_chunks(CHUNKS_PER_TASK).map(|indexes| {
            record_progress();
            let mut buffer = vec![0; CHUNK_BYTES];
            indexes.iter().try_fold(0u128, |sum, &index| {
                self.read_at(index * CHUNK_BYTES as u64, &mut buffer)?;
                Ok(sum.wrapping_add(hash_chunk(index, &buffer)))
            })
        });
        sums.try_reduce(|| 0, |left, right| Ok(left.wrapping_add(right)))
    }

    /// The part of the last chunk that lies past the end of the file reads as zeros.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let stored_length = (self.length - offset).min(buffer.len() as u64);
        let (stored, padding) = buffer.split_at_mut(stored_length as usize);
        padding.fill(0);
        self.file.read_exact_at(stored, offset)
    }

    fn list_allocated_chunks(&self) -> io::Result<BTreeSet<u64>> {
        let mut indexes = BTreeSet::new();
        let mut hole_offset = 0;
        loop {
            let data_offset = match seek(&self.file, SeekFrom::Data(hole_offset)) {
                Err(Errno::NXIO) => return Ok(indexes),
                result => result?,
            };
            hole_offset = seek(&self.file, SeekFrom::Hole(data_offset))?;
            let chunk_bytes = CHUNK_BYTES as u64;
            indexes.extend(data_offset / chunk_bytes..hole_offset.div_ceil(chunk_bytes));
        }
    }
}
