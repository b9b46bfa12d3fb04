//! The log's frames, and their addresses in its ring buffer.
//!
//! A log offset only grows; its remainder by the ring size gives the disk address. A frame's
//! checksum is seeded with the disk's nonce and the frame's log offset, so frames from an earlier
//! format or an earlier cycle of the ring never verify. Each frame also names the checksum of its
//! predecessor, which rejects the frames that an earlier incarnation wrote after a lost one.

use flushline_protocol::{LogPosition, Lsn, Term, codec};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::log::LogChange;
use crate::space::ALIGNMENT_BYTES;
use crate::{HardState, MAX_RANGE_BYTES};

pub const MAGIC: [u8; 8] = *b"\0FLLOG/1";
const HEADER_BYTES: usize = 64;
/// The predecessor's checksum, the flushed offset and the frame's own checksum.
const TRAILER_BYTES: usize = 24;
pub const FRAME_ALIGNMENT_BYTES: usize = 8;
pub const FRAME_OVERHEAD_BYTES: usize = HEADER_BYTES + TRAILER_BYTES + 2 * FRAME_ALIGNMENT_BYTES;
pub const MAX_CHANGE_BYTES: usize = MAX_RANGE_BYTES + LogChange::OVERHEAD_BYTES;
pub const MAX_FRAME_BYTES: usize = FRAME_OVERHEAD_BYTES + MAX_CHANGE_BYTES;

/// The parameters of the log that formatting fixes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Ring {
    pub size_bytes: u64,
    pub nonce: u64,
}

impl Ring {
    pub fn has_valid_size(self) -> bool {
        (2 << 20..=1 << 30).contains(&self.size_bytes)
            && self.size_bytes.is_multiple_of(ALIGNMENT_BYTES)
    }

    /// The ring follows the superblock.
    pub fn to_disk_offset(self, log_offset: u64) -> u64 {
        ALIGNMENT_BYTES + log_offset % self.size_bytes
    }

    pub fn end_disk_offset(self) -> u64 {
        ALIGNMENT_BYTES + self.size_bytes
    }

    pub fn get_cycle_end(self, log_offset: u64) -> u64 {
        (log_offset + 1).next_multiple_of(self.size_bytes)
    }

    /// Returns the offset of the frame after the one that ends at `end_offset`. No frame wraps.
    pub fn get_next_offset(self, end_offset: u64) -> u64 {
        let cycle_end = self.get_cycle_end(end_offset);
        if cycle_end - end_offset <= MAX_FRAME_BYTES as u64 { cycle_end } else { end_offset }
    }
}

/// Where a frame starts and which frame precedes it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct FrameLink {
    pub offset: u64,
    pub previous_checksum: u64,
}

/// The layout is the one that `flushline_history::LogMark` documents and decodes.
#[derive(Clone, Copy, Debug, Default)]
pub struct FrameHeader {
    pub incarnation: u64,
    pub frame_number: u64,
    pub hard_state: HardState,
    pub last: LogPosition,
}

impl FrameHeader {
    fn encode(&self, body_length: usize) -> [u8; HEADER_BYTES] {
        let Self { incarnation, frame_number, hard_state, last } = *self;
        let vote = hard_state.vote.map_or(0, |index| u64::from(index.0) + 1);
        let fields = [incarnation, frame_number, hard_state.term.0, vote, last.term.0, last.lsn.0];
        let mut header = [0; HEADER_BYTES];
        header[..8].copy_from_slice(&MAGIC);
        header[8..56].copy_from_slice(fields.map(u64::to_le_bytes).as_flattened());
        header[56..60].copy_from_slice(&(body_length as u32).to_le_bytes());
        let checksum = crc32c::crc32c(&header[..60]);
        header[60..].copy_from_slice(&checksum.to_le_bytes());
        header
    }
}

/// Appends a frame to `output` and returns its checksum. The log is durable up to `flushed_offset`.
pub fn append_frame(
    output: &mut Vec<u8>,
    ring: Ring,
    link: FrameLink,
    header: &FrameHeader,
    flushed_offset: u64,
    changes: &[LogChange],
) -> u64 {
    let start = output.len();
    output.resize(start + HEADER_BYTES, 0);
    codec::encode_into(changes, output);
    output.resize(output.len().next_multiple_of(FRAME_ALIGNMENT_BYTES), 0);
    let body_length = output.len() + TRAILER_BYTES - start - HEADER_BYTES;
    output[start..][..HEADER_BYTES].copy_from_slice(&header.encode(body_length));
    output.extend_from_slice(&link.previous_checksum.to_le_bytes());
    output.extend_from_slice(&flushed_offset.to_le_bytes());
    let checksum = xxh3_64_with_seed(&output[start..], ring.nonce ^ link.offset);
    output.extend_from_slice(&checksum.to_le_bytes());
    checksum
}

/// A frame whose own checksum is valid.
pub struct Frame<'a> {
    pub length: usize,
    pub last: LogPosition,
    pub previous_checksum: u64,
    pub flushed_offset: u64,
    pub checksum: u64,
    changes: &'a [u8],
}

impl<'a> Frame<'a> {
    /// Returns the frame length that a header at the start of `data` states.
    pub fn peek_length(data: &[u8]) -> Option<usize> {
        let header =
            data.first_chunk::<HEADER_BYTES>().filter(|header| header.starts_with(&MAGIC))?;
        let length = HEADER_BYTES + u32::from_le_bytes(*header[56..].first_chunk()?) as usize;
        let is_valid = (HEADER_BYTES + TRAILER_BYTES..=MAX_FRAME_BYTES).contains(&length);
        (is_valid && length.is_multiple_of(FRAME_ALIGNMENT_BYTES)).then_some(length)
    }

    /// Decodes the frame at the start of `data`, which was read from log offset `offset`.
    pub fn decode(data: &'a [u8], ring: Ring, offset: u64) -> Option<Self> {
        let length = Self::peek_length(data)?;
        let (words, _) = data.get(..length)?.as_chunks::<8>();
        let [.., last_term, last_lsn] = words.first_chunk::<7>()?.map(u64::from_le_bytes);
        let [previous_checksum, flushed_offset, checksum] =
            words.last_chunk()?.map(u64::from_le_bytes);
        (xxh3_64_with_seed(&data[..length - 8], ring.nonce ^ offset) == checksum).then(|| Self {
            length,
            last: LogPosition { term: Term(last_term), lsn: Lsn(last_lsn) },
            previous_checksum,
            flushed_offset,
            checksum,
            changes: &data[HEADER_BYTES..length - TRAILER_BYTES],
        })
    }

    pub fn decode_changes(&self) -> Option<Vec<LogChange>> {
        let changes: Vec<LogChange> = postcard::from_bytes(self.changes).ok()?;
        changes.into_iter().map(LogChange::normalize).collect()
    }
}
