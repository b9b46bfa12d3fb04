//! The immutable part of an image.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;

use super::chunk::{CHUNK_BYTES, SECTOR_BYTES};
use super::digest::hash_chunk;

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
    /// Returns the base and its length.
    pub fn open(path: &Path, record_progress: impl Fn()) -> io::Result<(Self, u64)> {
        let file = File::open(path)?;
        let length = file.metadata()?.len();
        if length % SECTOR_BYTES as u64 != 0 {
            let message = format!("length {length} is not a multiple of {SECTOR_BYTES}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        let mut base = BaseFile { file, path: path.canonicalize()?, length, hash_sum: 0 };
        let mut buffer = vec![0; CHUNK_BYTES];
        for index in base.list_allocated_chunks()? {
            base.read_at(index * CHUNK_BYTES as u64, &mut buffer)?;
            base.hash_sum = base.hash_sum.wrapping_add(hash_chunk(index, &buffer));
            record_progress();
        }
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
