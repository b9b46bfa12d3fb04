use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use flushline_protocol::{Timestamp, codec};

use super::mapping::{Extent, Mapping, STAGING_BYTES, encode_empty_stream};
use super::{BLOCK_HEADER_BYTES, Layout, MAX_BLOCK_BYTES, StreamError, StreamErrorKind};
use crate::{Event, RunDirectory, Source};

/// For appending to a stream of version 1.
const ZSTD_LEVEL: i32 = -1;

/// The only writer of a stream. Dropping it, like killing its process, loses no committed record.
pub struct StreamWriter {
    path: PathBuf,
    file: File,
    mapping: Mapping,
    sealed_end: u64,
    /// A private copy of the staging area, followed by the uncommitted batches.
    block: Vec<u8>,
    committed_bytes: usize,
    /// The uncommitted events whose time is `watermark`, and their number.
    batch: Vec<u8>,
    batch_event_count: usize,
    /// The time of the last record in `block`, or 0.
    delta_base: Timestamp,
    watermark: Timestamp,
    /// The last sealed block with its header, followed by unused bytes.
    sealed: Vec<u8>,
}

impl StreamWriter {
    /// Creates the stream of `source`, or continues after the last record of an earlier process.
    pub fn open(directory: &RunDirectory, source: Source) -> Result<Self, StreamError> {
        Self::open_file(&directory.stream_path(source), source)
    }

    /// Like [`Self::open`], for a stream that is not part of the history.
    pub fn open_file(path: &Path, source: Source) -> Result<Self, StreamError> {
        path.parent()
            .map_or(Ok(()), fs::create_dir_all)
            .map_err(StreamErrorKind::from)
            .and_then(|()| Self::open_path(path, source))
            .map_err(|kind| kind.with_path(path))
    }

    fn open_path(path: &Path, source: Source) -> Result<Self, StreamErrorKind> {
        if !path.exists() {
            // A reader must never see a file without its header.
            let temporary_path = path.with_extension("new");
            fs::write(&temporary_path, encode_empty_stream(source))?;
            fs::rename(&temporary_path, path)?;
        }
        let file = File::options().read(true).write(true).open(path)?;
        let mapping = Mapping::open(&file, true)?;
        if mapping.source != source {
            return Err(StreamErrorKind::InvalidHeader);
        }
        if mapping.layout == Layout::Columns {
            return Err(StreamErrorKind::Packed);
        }
        let extent = mapping.load_extent()?;
        let mut block = vec![0; extent.staged_bytes];
        mapping.read_staged(0, &mut block);
        file.set_len(extent.sealed_end)?;
        let watermark = Some(mapping.load_watermark()).filter(|time| time.0 != u64::MAX);
        let mut writer = Self {
            path: path.to_owned(),
            file,
            mapping,
            sealed_end: extent.sealed_end,
            block,
            committed_bytes: extent.staged_bytes,
            batch: Vec::new(),
            batch_event_count: 0,
            delta_base: Timestamp(0),
            watermark: Timestamp(0),
            sealed: Vec::new(),
        };
        writer.advance_watermark(watermark.unwrap_or_default());
        writer.seal_block()?;
        Ok(writer)
    }

    /// Adds one record and commits it.
    pub fn append(&mut self, time: Timestamp, event: &Event) -> Result<(), StreamError> {
        self.add_event(time, event);
        self.commit_records()
    }

    /// Like [`Self::append`], for an event that `encode_event` appends to its argument.
    pub fn append_encoded(
        &mut self,
        time: Timestamp,
        encode_event: impl FnOnce(&mut Vec<u8>),
    ) -> Result<(), StreamError> {
        self.add_encoded(time, encode_event);
        self.commit_records()
    }

    /// Adds a record, which a kill loses until [`Self::commit_records`]. A `time` before the watermark or
    /// the previous record is raised to it. Consecutive records with one time share a header.
    #[inline]
    pub fn add_event(&mut self, time: Timestamp, event: &Event) {
        self.add_encoded(time, |batch| codec::encode_into(event, batch));
    }

    /// Like [`Self::add_event`], for one event that `encode_event` appends to its argument.
    #[inline]
    pub fn add_encoded(&mut self, time: Timestamp, encode_event: impl FnOnce(&mut Vec<u8>)) {
        if time > self.watermark || self.mapping.layout == Layout::Rows {
            self.close_batch();
            self.raise_watermark(time);
        }
        encode_event(&mut self.batch);
        self.batch_event_count += 1;
    }

    /// Like [`Self::add_event`], for the `event_count` events whose encodings are `bytes`. The stream must be
    /// of the current format.
    pub fn add_encoded_events(&mut self, time: Timestamp, event_count: usize, bytes: &[u8]) {
        assert!(self.mapping.layout != Layout::Rows, "format 1 has no runs of events");
        if event_count > 0 {
            self.add_encoded(time, |batch| batch.extend_from_slice(bytes));
            self.batch_event_count += event_count - 1;
        }
    }

    /// Commits the added records at once. Call it before any output that one of them describes.
    pub fn commit_records(&mut self) -> Result<(), StreamError> {
        self.close_batch();
        if self.block.len() > STAGING_BYTES {
            self.seal_block().map_err(|kind| kind.with_path(&self.path))?;
        } else {
            self.mapping.write_staged(self.committed_bytes, &self.block[self.committed_bytes..]);
            self.publish_extent();
        }
        self.mapping.store_watermark(self.watermark);
        Ok(())
    }

    /// Declares that no later record has a time before `now`, unless a record is uncommitted. It is one
    /// store to memory. An idle writer must call it periodically, or a live merge waits for its next record.
    pub fn advance_watermark(&mut self, now: Timestamp) {
        if self.batch_event_count == 0 && self.committed_bytes == self.block.len() {
            self.raise_watermark(now);
            self.mapping.store_watermark(self.watermark);
        }
    }

    fn raise_watermark(&mut self, now: Timestamp) {
        // `u64::MAX` marks a sealed stream, so only `finish` may store it.
        self.watermark = self.watermark.max(now).min(Timestamp(u64::MAX - 1));
    }

    /// Moves `batch` into `block`.
    fn close_batch(&mut self) {
        let event_count = std::mem::take(&mut self.batch_event_count);
        if event_count == 0 {
            return;
        }
        let delta = self.watermark.0 - std::mem::replace(&mut self.delta_base, self.watermark).0;
        let length = 2 * self.batch.len();
        match (self.mapping.layout, event_count) {
            (Layout::Batches, 1) => codec::encode_into(&(delta, length), &mut self.block),
            (Layout::Batches, _) => {
                codec::encode_into(&(delta, length + 1, event_count), &mut self.block)
            }
            _ => codec::encode_into(&delta, &mut self.block),
        }
        self.block.append(&mut self.batch);
    }

    /// Puts the last records under a checksum, and declares that none follows.
    pub fn finish(mut self) -> Result<(), StreamError> {
        self.close_batch();
        self.seal_block().map_err(|kind| kind.with_path(&self.path))?;
        // A write that failed may have left bytes after the last block.
        let truncated = self.file.set_len(self.sealed_end);
        truncated.map_err(|error| StreamErrorKind::Io(error).with_path(&self.path))?;
        self.mapping.store_watermark(Timestamp(u64::MAX));
        Ok(())
    }

    fn seal_block(&mut self) -> Result<(), StreamErrorKind> {
        if self.block.is_empty() {
            return Ok(());
        }
        assert!(self.block.len() <= MAX_BLOCK_BYTES, "a record exceeds MAX_BLOCK_BYTES");
        // This bound exceeds that of zstd.
        let max_bytes =
            lz4_flex::block::get_maximum_output_size(self.block.len() + STAGING_BYTES / 64);
        self.sealed.resize(BLOCK_HEADER_BYTES + max_bytes, 0);
        let (header, body) = self.sealed.split_at_mut(BLOCK_HEADER_BYTES);
        let length = match self.mapping.layout {
            Layout::Batches => {
                lz4_flex::block::compress_into(&self.block, body).map_err(io::Error::other)?
            }
            _ => zstd::bulk::compress_to_buffer(&self.block, body, ZSTD_LEVEL)?,
        };
        let fields = [length as u32, self.block.len() as u32, crc32c::crc32c(&body[..length])];
        header.copy_from_slice(fields.map(u32::to_le_bytes).as_flattened());
        let bytes = &self.sealed[..BLOCK_HEADER_BYTES + length];
        self.file.write_all_at(bytes, self.sealed_end)?;
        self.sealed_end += bytes.len() as u64;
        self.block.clear();
        self.delta_base = Timestamp(0);
        self.publish_extent();
        Ok(())
    }

    fn publish_extent(&mut self) {
        self.committed_bytes = self.block.len();
        let extent = Extent { sealed_end: self.sealed_end, staged_bytes: self.block.len() };
        self.mapping.store_extent(extent);
    }
}
