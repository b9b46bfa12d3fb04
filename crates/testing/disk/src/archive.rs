//! One Zstandard frame with a base image and the extents of all crash records that build on it.
//!
//! Replicas write nearly the same bytes, and a compaction copies the base, so long-distance matching
//! across these files removes much that the compression of each file cannot.

use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::path::{Path, PathBuf};

use flushline_device::{add_path, replace_file, sync_with_directory};
use zstd::zstd_safe::CParameter;

use crate::Image;
use crate::container::{Magic, RecordErrorKind, apply_extents, write_extent};

const ARCHIVE_MAGIC: Magic = *b"FLARCHV\n";
const FORMAT_VERSION: u32 = 1;
/// The writer and each reader keep up to this much of the content in memory.
const WINDOW_BYTES: u64 = 128 << 20;
/// A larger base would leave the window before the records that repeat it.
pub const MAX_BASE_BYTES: u64 = WINDOW_BYTES / 2;
/// Short matches in a small table are smaller and faster than the defaults.
const PARAMETERS: [CParameter; 7] = [
    CParameter::ChecksumFlag(true),
    CParameter::WindowLog(WINDOW_BYTES.ilog2()),
    CParameter::EnableLongDistanceMatching(true),
    CParameter::LdmMinMatch(32),
    CParameter::LdmHashRateLog(5),
    CParameter::LdmHashLog(19),
    CParameter::LdmBucketSizeLog(2),
];

pub fn get_archive_path(base_path: &Path) -> PathBuf {
    base_path.with_extension("archive")
}

fn encode_preamble() -> Vec<u8> {
    [&ARCHIVE_MAGIC[..], &FORMAT_VERSION.to_le_bytes()].concat()
}

/// Writes an archive durably and verifies its checksum. Returns the offset of each of `extent_lists`,
/// which counts from the end of the base.
pub fn write_archive(
    path: &Path,
    compression_level: i32,
    base: &Image,
    extent_lists: impl Iterator<Item = io::Result<impl Read>>,
) -> io::Result<Vec<u64>> {
    let mut offsets = Vec::new();
    replace_file(path, |file| {
        file.write_all(&encode_preamble())?;
        let mut stream = zstd::Encoder::new(file, compression_level)?;
        PARAMETERS.into_iter().try_for_each(|parameter| stream.set_parameter(parameter))?;
        base.visit_allocated_chunks(|offset, data| write_extent(&mut stream, offset, data))?;
        write_extent(&mut stream, 0, &[])?;
        let mut offset = 0;
        for extents in extent_lists {
            offsets.push(offset);
            offset += io::copy(&mut extents?, &mut stream)?;
        }
        stream.finish()?.sync_all()
    })?;
    sync_with_directory(path)?;
    io::copy(&mut open_stream(path)?, &mut io::sink())?;
    Ok(offsets)
}

fn open_stream(path: &Path) -> io::Result<zstd::Decoder<'static, BufReader<File>>> {
    let mut file = File::open(path)?;
    let mut preamble = encode_preamble();
    file.read_exact(&mut preamble)?;
    if preamble != encode_preamble() {
        return Err(io::Error::other(format!("not an archive of version {FORMAT_VERSION}")));
    }
    zstd::Decoder::new(file)
}

/// Reads an archive from front to back.
pub struct ArchiveReader {
    path: PathBuf,
    /// Its limit starts at `u64::MAX` after the base, and so counts the bytes that were read.
    stream: io::Take<zstd::Decoder<'static, BufReader<File>>>,
}

impl ArchiveReader {
    /// Also returns the base, which it rebuilds in memory.
    pub fn open(path: &Path, capacity_bytes: u64) -> io::Result<(Self, Image)> {
        let mut stream = open_stream(path).map_err(|error| add_path(path, error))?;
        let base = apply_extents(&mut stream, Image::new(capacity_bytes));
        let base = base.map_err(|kind| attribute_error(path, kind))?;
        Ok((Self { path: path.to_owned(), stream: stream.take(u64::MAX) }, base))
    }

    /// Writes the extents at `offset` over `image`. The offsets of successive calls must ascend.
    pub fn apply_extents(&mut self, offset: u64, image: Image) -> io::Result<Image> {
        let gap_bytes = offset.checked_sub(u64::MAX - self.stream.limit()).ok_or_else(|| {
            io::Error::other(format!("archive offset {offset} overlaps the previous record"))
        })?;
        io::copy(&mut self.stream.by_ref().take(gap_bytes), &mut io::sink())
            .map_err(RecordErrorKind::Io)
            .and_then(|_| apply_extents(&mut self.stream, image))
            .map_err(|kind| attribute_error(&self.path, kind))
    }
}

fn attribute_error(path: &Path, kind: RecordErrorKind) -> io::Error {
    add_path(path, io::Error::other(kind))
}
