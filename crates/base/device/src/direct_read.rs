//! Reads that bypass the page cache.

use std::fs::File;
use std::io;
use std::num::NonZeroU64;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use bytes::Bytes;
use rustix::fs::{Advice, OFlags, fadvise};

/// `O_DIRECT` needs an offset, a length and an address that are multiples of the logical block size.
pub const ALIGNMENT_BYTES: usize = 4096;
/// The most bytes that aligning all three adds to a buffer.
pub const MAX_PADDING_BYTES: usize = 3 * ALIGNMENT_BYTES;

/// A second descriptor of a disk. The kernel writes the dirty pages of a range before it reads that
/// range directly, so the result is never older than a completed write.
pub struct DirectReader {
    /// `None` if the filesystem does not support `O_DIRECT`.
    file: Option<File>,
}

impl DirectReader {
    pub fn open(path: &Path) -> io::Result<Self> {
        match File::options().read(true).custom_flags(OFlags::DIRECT.bits() as i32).open(path) {
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => Ok(Self { file: None }),
            result => Ok(Self { file: Some(result?) }),
        }
    }

    pub fn get_file(&self) -> Option<&File> {
        self.file.as_ref()
    }

    /// If the filesystem refuses the direct read, evicts the range from the page cache and reads it
    /// from `buffered_file`. The result uses the allocation of `buffer`.
    pub fn read_range(
        &self,
        buffered_file: &File,
        offset: u64,
        length: usize,
        mut buffer: Vec<u8>,
    ) -> io::Result<Bytes> {
        let prefix_bytes = offset as usize % ALIGNMENT_BYTES;
        let (aligned_offset, required_bytes) =
            (offset - prefix_bytes as u64, prefix_bytes + length);
        let aligned_bytes = required_bytes.next_multiple_of(ALIGNMENT_BYTES);
        buffer.resize(aligned_bytes + ALIGNMENT_BYTES, 0);
        let start_index = buffer.as_ptr().align_offset(ALIGNMENT_BYTES);
        let aligned = &mut buffer[start_index..][..aligned_bytes];
        match self.file.as_ref().map(|file| file.read_at(aligned, aligned_offset)) {
            Some(Ok(read_bytes)) if read_bytes >= required_bytes => {}
            Some(Err(error)) if error.kind() != io::ErrorKind::InvalidInput => return Err(error),
            _ => {
                let evicted_bytes = NonZeroU64::new(aligned_bytes as u64);
                fadvise(buffered_file, aligned_offset, evicted_bytes, Advice::DontNeed)?;
                buffered_file.read_exact_at(&mut aligned[..required_bytes], aligned_offset)?;
            }
        }
        Ok(Bytes::from(buffer).slice(start_index + prefix_bytes..start_index + required_bytes))
    }
}
