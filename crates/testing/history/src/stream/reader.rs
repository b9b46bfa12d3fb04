use std::cell::RefCell;
use std::fs::File;
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use flushline_protocol::Timestamp;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zstd::bulk::Decompressor;

use super::columns::decode_columns;
use super::mapping::{FIRST_BLOCK_OFFSET, Mapping};
use super::{
    BLOCK_HEADER_BYTES, Layout, MAX_BLOCK_BYTES, StreamError, StreamErrorKind, read_varint,
};
use crate::{Record, Source, take_value};

thread_local! {
    /// Creating one executes `cpuid`, which is slow in a virtual machine.
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

type DecodedEvent<'a, T> = (Timestamp, T, &'a [u8]);

/// A position between two records. The default is the start of a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamCursor {
    /// Where the current block is in the file, or will be once it is sealed.
    block_offset: u64,
    /// Within the uncompressed block.
    record_offset: usize,
    delta_base: Timestamp,
    /// The events that remain in the current batch, and the offset after them.
    batch_remainder: Option<(usize, usize)>,
}

impl StreamCursor {
    fn at_block(block_offset: u64) -> Self {
        Self { block_offset, record_offset: 0, delta_base: Timestamp(0), batch_remainder: None }
    }
}

impl Default for StreamCursor {
    fn default() -> Self {
        Self::at_block(FIRST_BLOCK_OFFSET)
    }
}

/// Reads one stream, also while it is being written.
pub struct StreamReader {
    path: PathBuf,
    file: File,
    mapping: Mapping,
    cursor: StreamCursor,
    /// The current block, or as much of it as has been copied from the staging area.
    block: Vec<u8>,
    /// Known once `block` is complete.
    next_block_offset: Option<u64>,
    /// The stored bytes of the last sealed block, followed by unused ones.
    compressed: Vec<u8>,
    watermark: Timestamp,
}

impl StreamReader {
    pub fn open(path: &Path) -> Result<Self, StreamError> {
        Self::open_at(path, StreamCursor::default())
    }

    pub fn open_at(path: &Path, cursor: StreamCursor) -> Result<Self, StreamError> {
        let file = File::open(path).map_err(|error| StreamErrorKind::Io(error).with_path(path))?;
        Ok(Self {
            path: path.to_owned(),
            mapping: Mapping::open(&file, false).map_err(|kind| kind.with_path(path))?,
            file,
            cursor,
            block: Vec::new(),
            next_block_offset: None,
            compressed: Vec::new(),
            watermark: Timestamp(0),
        })
    }

    pub fn source(&self) -> Source {
        self.mapping.source
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn cursor(&self) -> StreamCursor {
        self.cursor
    }

    /// No record that has yet to be returned is earlier than this. It is `u64::MAX` at the end of a
    /// finished stream.
    pub fn watermark(&self) -> Timestamp {
        self.watermark
    }

    /// Whether the writer has declared that no record follows.
    pub fn is_finished(&self) -> bool {
        self.mapping.load_watermark().0 == u64::MAX
    }

    /// Returns `None` after the last committed record. A later call may find more.
    pub fn read_record(&mut self) -> Result<Option<Record>, StreamError> {
        Ok(self.read_event()?.map(|(time, event, _)| Record { time, event }))
    }

    /// Returns the time of the next record without consuming it.
    #[inline]
    pub fn peek_time(&mut self) -> Result<Option<Timestamp>, StreamError> {
        // After `open_at`, the block is empty also within a batch.
        while self.cursor.record_offset >= self.block.len() {
            if !self.load_records().map_err(|kind| kind.with_path(&self.path))? {
                return Ok(None);
            }
        }
        if self.cursor.batch_remainder.is_none() {
            self.open_batch().ok_or_else(|| self.build_damage_error(self.cursor.block_offset))?;
        }
        self.watermark = self.cursor.delta_base;
        Ok(Some(self.watermark))
    }

    /// Consumes the header of the next batch. A record of an earlier version is a batch of one event.
    #[inline]
    fn open_batch(&mut self) -> Option<()> {
        let mut input = &self.block[self.cursor.record_offset..];
        let delta = read_varint(&mut input)?;
        let (mut length, mut event_count) = (None, 1);
        if self.mapping.layout == Layout::Batches {
            let word = read_varint(&mut input)?;
            event_count = if word % 2 == 0 { 1 } else { read_varint(&mut input)? as usize };
            length = Some(word as usize / 2);
        }
        let start = self.block.len() - input.len();
        let length = Some(length.unwrap_or(input.len()))
            .filter(|&it| (1..=it).contains(&event_count) && it <= input.len())?;
        self.cursor.record_offset = start;
        self.cursor.delta_base = Timestamp(self.cursor.delta_base.0.saturating_add(delta));
        self.cursor.batch_remainder = Some((event_count, start + length));
        Some(())
    }

    /// Like [`Self::read_record`], for a stream of `T`. It also returns the encoding of the event.
    #[inline]
    pub fn read_event<T: DeserializeOwned>(
        &mut self,
    ) -> Result<Option<DecodedEvent<'_, T>>, StreamError> {
        let Some(time) = self.peek_time()? else { return Ok(None) };
        let (start, mut event) = (self.cursor.record_offset, None);
        self.decode_events(1, |input| take_value(input).map(|decoded| event = Some(decoded)))?;
        Ok(event.map(|event| (time, event, &self.block[start..self.cursor.record_offset])))
    }

    /// Consumes up to `limit` events of the batch that [`Self::peek_time`] has found, and returns their number.
    #[inline]
    pub(super) fn decode_events(
        &mut self,
        limit: usize,
        mut decode_event: impl FnMut(&mut &[u8]) -> Option<()>,
    ) -> Result<usize, StreamError> {
        let (event_count, end) = self.cursor.batch_remainder.expect("`peek_time` opened a batch");
        let mut input = self.block.get(self.cursor.record_offset..end).unwrap_or_default();
        let (count, is_exact) = (event_count.min(limit), self.mapping.layout == Layout::Batches);
        (0..count)
            .try_for_each(|_| decode_event(&mut input))
            .filter(|()| !is_exact || input.is_empty() == (count == event_count))
            .ok_or_else(|| self.build_damage_error(self.cursor.block_offset))?;
        self.cursor.record_offset = end - input.len();
        self.cursor.batch_remainder = (count < event_count).then_some((event_count - count, end));
        Ok(count)
    }

    /// Consumes the events of the batch that [`Self::peek_time`] has found, without decoding them if the
    /// format allows that. Returns their number, their encodings and the offset of their block.
    #[inline]
    pub(super) fn take_batch<T: DeserializeOwned>(
        &mut self,
    ) -> Result<(usize, &[u8], u64), StreamError> {
        let (start, block_offset) = (self.cursor.record_offset, self.cursor.block_offset);
        let (event_count, end) = self.cursor.batch_remainder.expect("`peek_time` opened a batch");
        if self.mapping.layout == Layout::Batches {
            (self.cursor.record_offset, self.cursor.batch_remainder) = (end, None);
        } else {
            self.decode_events(1, |input| take_value::<T>(input).map(drop))?;
        }
        Ok((event_count, &self.block[start..self.cursor.record_offset], block_offset))
    }

    #[cold]
    pub(super) fn build_damage_error(&self, offset: u64) -> StreamError {
        StreamErrorKind::DamagedBlock { offset }.with_path(&self.path)
    }

    /// Returns false if every committed record has been read.
    fn load_records(&mut self) -> Result<bool, StreamErrorKind> {
        if let Some(offset) = self.next_block_offset.take() {
            self.cursor = StreamCursor::at_block(offset);
            self.block.clear();
        }
        // In this order, `extent` covers every record before `watermark`.
        let watermark = self.mapping.load_watermark();
        let extent = self.mapping.load_extent()?;
        let copied_bytes = self.block.len();
        if self.cursor.block_offset < extent.sealed_end {
            self.load_sealed_block()?;
        } else if copied_bytes < extent.staged_bytes {
            self.block.resize(extent.staged_bytes, 0);
            self.mapping.read_staged(copied_bytes, &mut self.block[copied_bytes..]);
            if self.mapping.load_extent()?.sealed_end != extent.sealed_end {
                self.load_sealed_block()?;
            }
        } else {
            self.watermark = self.watermark.max(watermark);
            return Ok(false);
        }
        Ok(true)
    }

    fn load_sealed_block(&mut self) -> Result<(), StreamErrorKind> {
        let offset = self.cursor.block_offset;
        let mut header = [0; BLOCK_HEADER_BYTES];
        read_bytes(&self.file, offset, &mut header)?;
        let [compressed_bytes, block_bytes, checksum] =
            std::array::from_fn(|index| u32::from_le_bytes(header.as_chunks().0[index]));
        let [compressed_bytes, block_bytes] = [compressed_bytes as usize, block_bytes as usize];
        if compressed_bytes.max(block_bytes) > MAX_BLOCK_BYTES {
            return Err(StreamErrorKind::DamagedBlock { offset });
        }
        let body_offset = offset + BLOCK_HEADER_BYTES as u64;
        self.compressed.resize(self.compressed.len().max(compressed_bytes), 0);
        let compressed = &mut self.compressed[..compressed_bytes];
        read_bytes(&self.file, body_offset, compressed)?;
        let is_intact = crc32c::crc32c(compressed) == checksum
            && decode_block(compressed, self.mapping.layout, block_bytes, &mut self.block)
                == Some(block_bytes);
        if !is_intact {
            self.block.clear();
            return Err(StreamErrorKind::DamagedBlock { offset });
        }
        self.next_block_offset = Some(body_offset + compressed_bytes as u64);
        Ok(())
    }
}

fn read_bytes(file: &File, offset: u64, bytes: &mut [u8]) -> Result<(), StreamErrorKind> {
    file.read_exact_at(bytes, offset).map_err(|error| match error.kind() {
        ErrorKind::UnexpectedEof => StreamErrorKind::Truncated,
        _ => error.into(),
    })
}

/// Replaces `block`, and returns the length of its content, which should be `block_bytes`.
fn decode_block(
    compressed: &[u8],
    layout: Layout,
    block_bytes: usize,
    block: &mut Vec<u8>,
) -> Option<usize> {
    let decompress = |capacity| {
        DECOMPRESSOR
            .with_borrow_mut(|decompressor| decompressor.decompress(compressed, capacity))
            .ok()
    };
    *block = match layout {
        Layout::Batches => {
            block.resize(block_bytes, 0);
            return lz4_flex::block::decompress_into(compressed, block).ok();
        }
        Layout::Rows => decompress(block_bytes)?,
        Layout::Columns => {
            let column_bytes = zstd::zstd_safe::get_frame_content_size(compressed).ok()??;
            decode_columns(&decompress(MAX_BLOCK_BYTES.min(column_bytes as usize))?, block_bytes)?
        }
    };
    Some(block.len())
}
