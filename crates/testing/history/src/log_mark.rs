//! Reads log frame headers out of raw disk writes, without the store's code.

use flushline_protocol::{LogPosition, Lsn, ReplicaIndex, Term};
use serde::{Deserialize, Serialize};

const MAGIC: &[u8; 8] = b"\0FLLOG/1";
const HEADER_BYTES: usize = 64;

/// The header of a log frame. Once the write that holds it and the writes of all earlier frames of
/// its incarnation are durable, recovery finds this term and vote, and a log that ends at `last`.
///
/// On disk it is aligned to 8 bytes: the magic; little-endian `u64`s for incarnation, frame number,
/// term, vote (replica index plus 1, or 0), last term and last LSN; a `u32` body length; and the
/// CRC-32C of those 60 bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogMark {
    /// Changes at every recovery.
    #[serde(with = "flushline_protocol::decimal")]
    pub incarnation: u64,
    /// Consecutive within an incarnation.
    pub frame_number: u64,
    pub term: Term,
    pub vote: Option<ReplicaIndex>,
    pub last: LogPosition,
}

impl LogMark {
    /// Returns the last frame header in `payload`. A log write ends with a whole new frame, and may
    /// begin with earlier frames that share its first sector.
    pub fn find_last(payload: &[u8]) -> Option<Self> {
        let (words, _) = payload.as_chunks::<8>();
        let candidates = words.iter().enumerate().rev().filter(|(_, word)| *word == MAGIC);
        candidates
            .filter_map(|(index, _)| payload[index * 8..].first_chunk())
            .find_map(Self::decode)
    }

    fn decode(header: &[u8; HEADER_BYTES]) -> Option<Self> {
        let (fields, checksum) = header.split_at(HEADER_BYTES - 4);
        let read_word = |index: usize| u64::from_le_bytes(header.as_chunks().0[index]);
        (crc32c::crc32c(fields).to_le_bytes() == checksum).then(|| Self {
            incarnation: read_word(1),
            frame_number: read_word(2),
            term: Term(read_word(3)),
            vote: read_word(4).checked_sub(1).map(|index| ReplicaIndex(index as u8)),
            last: LogPosition { term: Term(read_word(5)), lsn: Lsn(read_word(6)) },
        })
    }
}
