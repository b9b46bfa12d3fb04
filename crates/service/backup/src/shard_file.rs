//! The file of one shard: a signature, a frame of effects, and a frame for each page of records.
//!
//! Each frame's checksum is seeded with the previous one, and the manifest has the last. So a frame
//! that is missing, repeated, reordered or from another backup is detected like a damaged one.

use std::io::{self, Read};

use flushline_protocol::{Effect, LogPosition, RecordPage, ShardId, codec};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::ShardSummary;

const SIGNATURE: [u8; 8] = *b"FLBACKUP";

#[derive(Debug, thiserror::Error)]
pub enum ShardFileError {
    #[error("the file is truncated: the manifest states {0} bytes")]
    Truncated(u64),
    #[error("the file is damaged at or after offset {0}")]
    Damaged(u64),
    #[error("the file is intact, but belongs to another backup than the manifest")]
    OtherBackup,
    #[error(transparent)]
    Io(io::Error),
}

/// Produces the bytes of a shard file, which the caller stores.
pub struct ShardFileWriter {
    summary: ShardSummary,
}

impl ShardFileWriter {
    /// Also returns the start of the file. A restore applies `effects` to the records, in order.
    pub fn new(shard: ShardId, cut: LogPosition, effects: &[Effect]) -> (Self, Vec<u8>) {
        let (size_bytes, checksum) = (SIGNATURE.len() as u64, shard.0.into());
        let mut writer =
            Self { summary: ShardSummary { shard, cut, record_count: 0, size_bytes, checksum } };
        let frame = writer.encode_frame(&codec::encode(effects));
        (writer, [&SIGNATURE, &frame[..]].concat())
    }

    pub fn encode_page(&mut self, page: &RecordPage, record_count: u32) -> Vec<u8> {
        self.summary.record_count += u64::from(record_count);
        self.encode_frame(&page.0)
    }

    pub fn summary(&self) -> ShardSummary {
        self.summary
    }

    fn encode_frame(&mut self, payload: &[u8]) -> Vec<u8> {
        let length = u32::try_from(payload.len()).expect("a frame is smaller than 4 GiB");
        self.summary.checksum = xxh3_64_with_seed(payload, self.summary.checksum);
        // The complement lets a reader reject a damaged length before it allocates that much.
        let lengths = [length, !length].map(u32::to_le_bytes);
        let frame =
            [lengths.as_flattened(), payload, &self.summary.checksum.to_le_bytes()].concat();
        self.summary.size_bytes += frame.len() as u64;
        frame
    }
}

pub struct ShardFileReader<R> {
    input: R,
    expected: ShardSummary,
    offset: u64,
    checksum: u64,
}

impl<R: Read> ShardFileReader<R> {
    pub fn open(input: R, expected: ShardSummary) -> Result<Self, ShardFileError> {
        let mut reader = Self { input, expected, offset: 0, checksum: expected.shard.0.into() };
        (reader.read_array()? == SIGNATURE).then_some(reader).ok_or(ShardFileError::Damaged(0))
    }

    /// Returns the next payload, or `None` once the whole file has matched the manifest.
    pub fn read_frame(&mut self) -> Result<Option<Vec<u8>>, ShardFileError> {
        let damage = ShardFileError::Damaged(self.offset);
        if self.offset >= self.expected.size_bytes {
            if (self.offset, self.checksum) != (self.expected.size_bytes, self.expected.checksum) {
                return Err(ShardFileError::OtherBackup);
            }
            return match self.read_bytes(1) {
                Err(ShardFileError::Truncated(_)) => Ok(None),
                result => result.and(Err(damage)),
            };
        }
        let length = u32::from_le_bytes(self.read_array()?);
        if u32::from_le_bytes(self.read_array()?) != !length {
            return Err(damage);
        }
        let payload = self.read_bytes(length as usize)?;
        self.checksum = xxh3_64_with_seed(&payload, self.checksum);
        let is_intact = u64::from_le_bytes(self.read_array()?) == self.checksum;
        is_intact.then_some(Some(payload)).ok_or(damage)
    }

    fn read_array<const N: usize>(&mut self) -> Result<[u8; N], ShardFileError> {
        Ok(self.read_bytes(N)?.try_into().expect("the length is N"))
    }

    fn read_bytes(&mut self, length: usize) -> Result<Vec<u8>, ShardFileError> {
        let mut bytes = vec![0; length];
        self.input.read_exact(&mut bytes).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => ShardFileError::Truncated(self.expected.size_bytes),
            _ => ShardFileError::Io(error),
        })?;
        self.offset += length as u64;
        Ok(bytes)
    }
}

/// Reads all of `input`, and succeeds if it is exactly the file that `expected` describes.
pub fn verify_shard_file(input: impl Read, expected: ShardSummary) -> Result<(), ShardFileError> {
    let mut reader = ShardFileReader::open(input, expected)?;
    while reader.read_frame()?.is_some() {}
    Ok(())
}
