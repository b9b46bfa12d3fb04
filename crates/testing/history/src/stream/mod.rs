//! Stream files: a header, a staging area, and a sequence of compressed blocks.
//!
//! The header and the staging area are a shared mapping. One atomic store there commits any number of
//! records, so they survive a kill of their writer and cost no system call. When the staging area is
//! full, its records are sealed into a block. `docs/spec/formats.md` specifies the bytes.

mod columns;
mod follower;
mod mapping;
mod merge;
mod reader;
mod writer;

use std::io;
use std::path::{Path, PathBuf};

pub use follower::StreamFollower;
pub use merge::{HistoryReader, expand_event};
pub use reader::{StreamCursor, StreamReader};
pub use writer::StreamWriter;

/// Compressed length, uncompressed length and CRC-32C of the compressed bytes.
const BLOCK_HEADER_BYTES: usize = 12;
/// Bounds what a damaged length field can make a reader allocate.
const MAX_BLOCK_BYTES: usize = 256 << 20;

/// What the blocks of a stream hold. The discriminant is the format version.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Layout {
    /// A time and an event for each record.
    Rows = 1,
    /// Only release 0.2.0 wrote it.
    Columns = 2,
    /// A time, a length and a count for each run of events with one time. Its blocks use LZ4 instead of zstd.
    Batches = 3,
}

#[derive(Debug, thiserror::Error)]
#[error("{}: {kind}", path.display())]
pub struct StreamError {
    pub path: PathBuf,
    pub kind: StreamErrorKind,
}

#[derive(Debug, thiserror::Error)]
pub enum StreamErrorKind {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("not a history stream, or its header is damaged")]
    InvalidHeader,
    #[error("history format version {0} is not supported; expected 1 to 3")]
    UnsupportedVersion(u32),
    #[error("the stream is packed, so no record can be appended")]
    Packed,
    #[error("the file is truncated")]
    Truncated,
    #[error("the block at offset {offset} is damaged")]
    DamagedBlock { offset: u64 },
}

impl StreamErrorKind {
    fn with_path(self, path: &Path) -> StreamError {
        StreamError { path: path.to_owned(), kind: self }
    }
}

#[inline(always)]
fn read_varint(input: &mut &[u8]) -> Option<u64> {
    let (mut value, mut shift) = (0, 0);
    loop {
        let byte = *input.split_off_first()?;
        value |= u64::from(byte & 0x7f).checked_shl(shift)?;
        if byte < 0x80 {
            return Some(value);
        }
        shift += 7;
    }
}
