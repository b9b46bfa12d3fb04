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
use super::{BLOCK_HEADER_BYTES, Layout, MAX_BLOCK_BYTES, StreamError, StreamErrorKind};
use crate::{Record, Source};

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
}

impl StreamCursor {
    fn at_block(block_offset: u64) -> Self {
        Self { block_offset, record_offset: 0, delta_base: Timestamp(0) }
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
    /// Where the next event is in `block`, once its time has been decoded into `watermark`.
    event_offset: Option<usize>,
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
            event_offset: None,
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
        while self.event_offset.is_none() {
            if self.cursor.record_offset < self.block.len() {
                let (delta, event_offset) = self.decode_value(self.cursor.record_offset)?;
                self.watermark = Timestamp(self.cursor.delta_base.0.saturating_add(delta));
                self.event_offset = Some(event_offset);
            } else if !self.load_records().map_err(|kind| kind.with_path(&self.path))? {
                return Ok(None);
            }
        }
        Ok(Some(self.watermark))
    }

    /// Like [`Self::read_record`], for a stream of `T`. It also returns the encoding of the event.
    #[inline]
    pub fn read_event<T: DeserializeOwned>(
        &mut self,
    ) -> Result<Option<DecodedEvent<'_, T>>, StreamError> {
        let (Some(time), Some(start)) = (self.peek_time()?, self.event_offset.take()) else {
            return Ok(None);
        };
        let (event, end) = self.decode_value(start)?;
        (self.cursor.record_offset, self.cursor.delta_base) = (end, time);
        Ok(Some((time, event, &self.block[start..end])))
    }

    /// Returns the value at `offset` of the block, and the offset after it.
    #[inline]
    fn decode_value<T: DeserializeOwned>(&self, offset: usize) -> Result<(T, usize), StreamError> {
        match postcard::take_from_bytes(&self.block[offset..]) {
            Ok((value, remainder)) => Ok((value, self.block.len() - remainder.len())),
            Err(_) => {
                let kind = StreamErrorKind::DamagedBlock { offset: self.cursor.block_offset };
                Err(kind.with_path(&self.path))
            }
        }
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
        let header = self.read_bytes(offset, BLOCK_HEADER_BYTES)?;
        let [compressed_bytes, block_bytes, checksum] =
            std::array::from_fn(|index| u32::from_le_bytes(header.as_chunks().0[index]));
        if compressed_bytes.max(block_bytes) as usize > MAX_BLOCK_BYTES {
            return Err(StreamErrorKind::DamagedBlock { offset });
        }
        let body_offset = offset + BLOCK_HEADER_BYTES as u64;
        self.block = Some(self.read_bytes(body_offset, compressed_bytes as usize)?)
            .filter(|compressed| crc32c::crc32c(compressed) == checksum)
            .and_then(|compressed| {
                decode_block(&compressed, self.mapping.layout, block_bytes as usize)
            })
            .filter(|block| block.len() == block_bytes as usize)
            .ok_or(StreamErrorKind::DamagedBlock { offset })?;
        self.next_block_offset = Some(body_offset + u64::from(compressed_bytes));
        Ok(())
    }

    fn read_bytes(&self, offset: u64, length: usize) -> Result<Vec<u8>, StreamErrorKind> {
        let mut bytes = vec![0; length];
        match self.file.read_exact_at(&mut bytes, offset) {
            Ok(()) => Ok(bytes),
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
                Err(StreamErrorKind::Truncated)
            }
            Err(error) => Err(error.into()),
        }
    }
}

fn decode_block(compressed: &[u8], layout: Layout, block_bytes: usize) -> Option<Vec<u8>> {
    let decompress = |capacity| {
        DECOMPRESSOR
            .with_borrow_mut(|decompressor| decompressor.decompress(compressed, capacity))
            .ok()
    };
    match layout {
        Layout::Rows => decompress(block_bytes),
        Layout::Columns => {
            let column_bytes = zstd::zstd_safe::get_frame_content_size(compressed).ok()??;
            decode_columns(&decompress(MAX_BLOCK_BYTES.min(column_bytes as usize))?, block_bytes)
        }
    }
}
