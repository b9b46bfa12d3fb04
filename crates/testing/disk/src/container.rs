//! The file layout of crash records and saved images.
//!
//! An 8-byte magic, a version, a compressed stream, and the CRC-32C of all preceding bytes. The
//! stream holds a length-prefixed postcard header and then extents (offset, length, bytes), ended
//! by an empty extent. Integers are little-endian; the version and the checksum have 32 bits, the
//! others 64. The stream is an LZ4 frame in version 3, and otherwise a Zstandard frame. In version 2,
//! an offset in an archive replaces the extents.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use crc32c::{Crc32cReader, Crc32cWriter};
use lz4_flex::frame::{BlockSize, FrameDecoder, FrameEncoder, FrameInfo};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::archive::ArchiveReader;
use crate::{BlockDevice, Image, ImageDigest, IoCommand};

const ZSTD_INLINE_VERSION: u32 = 1;
const ARCHIVED_VERSION: u32 = 2;
/// Written while the load runs, so speed matters more than size (journal/crash-record-cost.md).
const LZ4_INLINE_VERSION: u32 = 3;
const PREAMBLE_BYTES: u64 = 12;
const CHECKSUM_BYTES: u64 = 4;
const ZSTD_LEVEL: i32 = 1;
/// A header holds at most the cache's payloads and their descriptions.
const MAX_FIELD_BYTES: u64 = crate::MAX_PENDING_BYTES + crate::DEFAULT_CACHE_BYTES / 2;

pub type Magic = [u8; 8];

#[derive(Debug, thiserror::Error)]
#[error("{}: {kind}", path.display())]
pub struct RecordError {
    pub path: PathBuf,
    pub kind: RecordErrorKind,
}

#[derive(Debug, thiserror::Error)]
pub enum RecordErrorKind {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the file does not start with the magic {}", .0.escape_ascii())]
    WrongMagic(Magic),
    #[error("the format version is {0}; this build reads versions 1 to 3")]
    UnsupportedVersion(u32),
    #[error("the file is damaged: its checksum does not match")]
    ChecksumMismatch,
    #[error("the file is malformed: {0}")]
    Malformed(String),
    #[error("{subject} has digest {actual}; the recorded digest is {expected}")]
    DigestMismatch { subject: String, expected: ImageDigest, actual: ImageDigest },
}

/// Runs `function` and attributes its error to `path`.
pub fn with_path<T>(
    path: &Path,
    function: impl FnOnce() -> Result<T, RecordErrorKind>,
) -> Result<T, RecordError> {
    function().map_err(|kind| RecordError { path: path.to_owned(), kind })
}

/// Writes `header` and the extents in which `image` differs from `origin`.
pub fn write_container(
    file: &mut File,
    magic: Magic,
    header: &impl Serialize,
    image: &Image,
    origin: &Image,
) -> io::Result<()> {
    write_file(file, magic, LZ4_INLINE_VERSION, |output| {
        let frame_info = FrameInfo::new().block_size(BlockSize::Max256KB);
        let mut stream = FrameEncoder::with_frame_info(frame_info, output);
        write_header(&mut stream, header)?;
        image.visit_changes(origin, |offset, data| write_extent(&mut stream, offset, data))?;
        write_extent(&mut stream, 0, &[])?;
        Ok(stream.try_finish()?)
    })
}

/// Writes `header` and the `offset` of its extents in an archive.
pub fn write_archived_container(
    file: &mut File,
    magic: Magic,
    header: &impl Serialize,
    offset: u64,
) -> io::Result<()> {
    write_file(file, magic, ARCHIVED_VERSION, |output| {
        let mut stream = zstd::Encoder::new(output, ZSTD_LEVEL)?;
        write_header(&mut stream, header)?;
        stream.write_all(&offset.to_le_bytes())?;
        stream.do_finish()
    })
}

fn write_file(
    file: &mut File,
    magic: Magic,
    version: u32,
    write_stream: impl FnOnce(&mut Crc32cWriter<&mut File>) -> io::Result<()>,
) -> io::Result<()> {
    let mut output = Crc32cWriter::new(file);
    output.write_all(&[&magic[..], &version.to_le_bytes()].concat())?;
    write_stream(&mut output)?;
    output.write_all(&output.crc32c().to_le_bytes())
}

fn write_header(stream: &mut impl Write, header: &impl Serialize) -> io::Result<()> {
    write_field(stream, &postcard::to_stdvec(header).map_err(io::Error::other)?)
}

pub fn write_extent(stream: &mut impl Write, offset: u64, data: &[u8]) -> io::Result<()> {
    stream.write_all(&offset.to_le_bytes())?;
    write_field(stream, data)
}

fn write_field(stream: &mut impl Write, data: &[u8]) -> io::Result<()> {
    stream.write_all(&(data.len() as u64).to_le_bytes())?;
    stream.write_all(data)
}

/// The extents that follow a header.
pub enum Extents {
    Inline(Box<dyn Read>),
    Archived { offset: u64 },
}

/// Verifies the checksum of the whole file before it decodes anything.
pub fn open_container<H: DeserializeOwned>(
    path: &Path,
    magic: Magic,
) -> Result<(H, Extents), RecordErrorKind> {
    let mut file = BufReader::with_capacity(1 << 16, File::open(path)?);
    let length = file.get_ref().metadata()?.len();
    if length < PREAMBLE_BYTES + CHECKSUM_BYTES {
        return Err(RecordErrorKind::Malformed(format!("it has only {length} bytes")));
    }
    if read_array(&mut file)? != magic {
        return Err(RecordErrorKind::WrongMagic(magic));
    }
    let version = u32::from_le_bytes(read_array(&mut file)?);
    if ![ZSTD_INLINE_VERSION, ARCHIVED_VERSION, LZ4_INLINE_VERSION].contains(&version) {
        return Err(RecordErrorKind::UnsupportedVersion(version));
    }
    file.rewind()?;
    let mut covered = Crc32cReader::new(file.by_ref().take(length - CHECKSUM_BYTES));
    io::copy(&mut covered, &mut io::sink())?;
    if covered.crc32c().to_le_bytes() != read_array(&mut file)? {
        return Err(RecordErrorKind::ChecksumMismatch);
    }
    file.seek(SeekFrom::Start(PREAMBLE_BYTES))?;
    let frame = file.take(length - PREAMBLE_BYTES - CHECKSUM_BYTES);
    let mut stream: Box<dyn Read> = match version {
        LZ4_INLINE_VERSION => Box::new(FrameDecoder::new(frame)),
        _ => Box::new(zstd::Decoder::with_buffer(frame)?),
    };
    let header = postcard::from_bytes(&read_field(&mut stream)?)
        .map_err(|error| RecordErrorKind::Malformed(format!("header: {error}")))?;
    if version == ARCHIVED_VERSION {
        let offset = u64::from_le_bytes(read_array(&mut stream)?);
        return Ok((header, Extents::Archived { offset }));
    }
    Ok((header, Extents::Inline(stream)))
}

impl Extents {
    pub fn apply_to(
        self,
        image: Image,
        archive: Option<&mut ArchiveReader>,
    ) -> Result<Image, RecordErrorKind> {
        match (self, archive) {
            (Self::Inline(mut stream), _) => apply_extents(&mut stream, image),
            (Self::Archived { offset }, Some(archive)) => Ok(archive.apply_extents(offset, image)?),
            (Self::Archived { .. }, None) => Err(RecordErrorKind::Malformed(
                "it has version 2, but its origin has no archive".into(),
            )),
        }
    }
}

/// Reads one list of extents from `stream`, and writes them over `image`.
pub fn apply_extents(stream: &mut impl Read, mut image: Image) -> Result<Image, RecordErrorKind> {
    loop {
        let offset = u64::from_le_bytes(read_array(stream)?);
        let data = read_field(stream)?;
        if data.is_empty() {
            return Ok(image);
        }
        image
            .execute_command(IoCommand::Write { offset, data: data.into(), fua: false })
            .map_err(|error| RecordErrorKind::Malformed(format!("extent: {error}")))?;
    }
}

fn read_array<const N: usize>(input: &mut impl Read) -> io::Result<[u8; N]> {
    let mut array = [0; N];
    input.read_exact(&mut array)?;
    Ok(array)
}

fn read_field(stream: &mut impl Read) -> Result<Vec<u8>, RecordErrorKind> {
    let length = u64::from_le_bytes(read_array(stream)?);
    if length > MAX_FIELD_BYTES {
        let message = format!("field length {length} exceeds {MAX_FIELD_BYTES}");
        return Err(RecordErrorKind::Malformed(message));
    }
    let mut data = vec![0; length as usize];
    stream.read_exact(&mut data)?;
    Ok(data)
}
