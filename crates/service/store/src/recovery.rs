//! The reading half of recovery: the superblock, the manifest and the chain of log frames.
//!
//! | The chain ends, and | Meaning |
//! |---|---|
//! | no intact frame follows | the end of the log |
//! | intact frames follow that were written before the gap was flushed | a power loss; ignored |
//! | the superblock, the manifest or a following frame states that the gap was flushed | corruption |
//!
//! An unreadable sector counts as corruption only if it can hold a part of the frame that ends the chain.
//! It corrects a single flipped bit. After other corruption it reads the log once more, from the checkpoint on.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use flushline_device::IoError;
use flushline_faults::Mutant;
use flushline_protocol::LogPosition;

use crate::frame::{FRAME_ALIGNMENT_BYTES, FRAME_OVERHEAD_BYTES, Frame, FrameLink, Ring};
use crate::identity::{BLANK_PREFIX_BYTES, SECTOR_RECORD_BYTES, is_zeroed};
use crate::io::IoQueue;
use crate::log::{Log, LogChange};
use crate::log_writer::FrameIndex;
use crate::manifest::{Manifest, Superblock};
use crate::space::Extent;
use crate::{DiskIdentity, ForeignContent, StoreConfig, StoreError};

/// The search for a flipped bit hashes the frame once per bit: 8 GiB at this size.
const MAX_CORRECTED_FRAME_BYTES: usize = 32 << 10;
const UNKNOWN_DISK: StoreError = StoreError::Foreign(ForeignContent::Unknown);

#[derive(Default)]
enum Stage {
    #[default]
    Superblock,
    /// The superblock is unusable.
    IdentityCopy,
    /// The copy of the identity is zero as well.
    BlankPrefix,
    Manifest,
    Log,
}

/// Contiguous log bytes that start at a sector boundary.
#[derive(Default)]
pub struct LogBuffer {
    pub offset: u64,
    pub data: Vec<u8>,
}

impl LogBuffer {
    fn end_offset(&self) -> u64 {
        self.offset + self.data.len() as u64
    }

    fn slice_from(&self, offset: u64) -> &[u8] {
        self.data.get((offset - self.offset) as usize..).unwrap_or_default()
    }

    fn discard_before(&mut self, offset: u64) {
        let length = offset.clamp(self.offset, self.end_offset()) - self.offset;
        self.data.drain(..length as usize);
        self.offset += length;
    }

    fn discard_from(&mut self, offset: u64) {
        self.data.truncate((offset - self.offset) as usize);
    }
}

/// The content of a disk. The default is that of a freshly formatted one.
#[derive(Default)]
pub struct Recovery {
    stage: Stage,
    owner: Option<DiskIdentity>,
    pub superblock: Superblock,
    pub manifest: Manifest,
    /// The manifest of a snapshot that the log names and the superblock does not yet.
    installed_manifest: Option<Extent>,
    pub log: Log,
    pub index: FrameIndex,
    /// The end of the log according to the last frame's header.
    last: LogPosition,
    /// The disk states that the log is durable up to this offset.
    pub flushed_offset: u64,
    /// When finished, the log from `flushed_offset` on: before and after the ring's last wrap.
    pub previous_cycle: LogBuffer,
    pub buffer: LogBuffer,
    /// The length of the last read of the log.
    read_length: u64,
    /// Set by a failed read. It halves until a single sector fails, and doubles after each success.
    max_read_length: Option<u64>,
    /// The log offsets of the unreadable sectors, which `buffer` has as zeros.
    unreadable_sectors: Vec<Range<u64>>,
}

impl Recovery {
    pub fn start(io: &mut IoQueue, owner: Option<DiskIdentity>) -> Self {
        io.submit_recovery_read(0..SECTOR_RECORD_BYTES as u64);
        Self { owner, ..Self::default() }
    }

    pub fn from_superblock(superblock: Superblock) -> Self {
        Self { superblock, ..Self::default() }
    }

    /// Consumes the result of the last read. Submits the next one, or returns true when finished.
    pub fn handle_read(
        &mut self,
        config: &StoreConfig,
        io: &mut IoQueue,
        result: Result<Bytes, IoError>,
    ) -> Result<bool, StoreError> {
        let result = self.consume_read(config, io, result);
        if matches!((&result, &self.stage), (Err(StoreError::Corrupt { .. }), Stage::Log))
            && let Some(log_start) = self.manifest.fallback_log_start.take()
        {
            let manifest = Manifest { log_start, ..std::mem::take(&mut self.manifest) };
            self.start_replay(io, manifest);
            return self.replay_log(config, io);
        }
        result
    }

    fn start_replay(&mut self, io: &IoQueue, manifest: Manifest) {
        let start = &manifest.log_start;
        let mut log = Log::new(start.base, start.hard_state);
        log.base_samples.clone_from(&manifest.base_samples);
        log.operation_bound = manifest.operation_bound;
        *self = Self {
            stage: Stage::Log,
            owner: self.owner,
            log,
            index: FrameIndex::new(start.link, start.base.lsn),
            last: start.base,
            flushed_offset: start.min_end_offset,
            buffer: LogBuffer {
                offset: io.round_down_to_sector(start.link.offset),
                data: Vec::new(),
            },
            manifest,
            ..Self::from_superblock(self.superblock.clone())
        };
    }

    fn consume_read(
        &mut self,
        config: &StoreConfig,
        io: &mut IoQueue,
        result: Result<Bytes, IoError>,
    ) -> Result<bool, StoreError> {
        // An unreadable structure counts as a damaged one.
        let data = &match self.stage {
            Stage::Superblock | Stage::Manifest => result.unwrap_or_default(),
            Stage::IdentityCopy | Stage::BlankPrefix => {
                result.or(Err(StoreError::Foreign(ForeignContent::Unreadable)))?
            }
            Stage::Log => self.isolate_unreadable_sectors(config, result),
        };
        match (&self.stage, &self.superblock.manifest) {
            (Stage::Superblock, _) => {
                self.superblock = match Superblock::decode(data) {
                    Err(StoreError::Corrupt { .. }) => {
                        let offset =
                            Ring { size_bytes: config.log_bytes, nonce: 0 }.end_disk_offset();
                        self.stage = Stage::IdentityCopy;
                        io.submit_recovery_read(offset..offset + 1);
                        return Ok(false);
                    }
                    result => result?,
                };
                self.check_ownership(self.superblock.identity)?;
                if self.read_manifest(io) {
                    return Ok(false);
                }
            }
            (Stage::IdentityCopy, _) if is_zeroed(data) => {
                self.stage = Stage::BlankPrefix;
                io.submit_recovery_read(0..BLANK_PREFIX_BYTES);
                return Ok(false);
            }
            (Stage::IdentityCopy, _) => {
                self.check_ownership(Some(DiskIdentity::decode_copy(data).ok_or(UNKNOWN_DISK)?))?;
                return Err(Superblock::CORRUPT);
            }
            (Stage::BlankPrefix, _) => {
                return Err(if is_zeroed(data) { StoreError::Unformatted } else { UNKNOWN_DISK });
            }
            (Stage::Manifest, Some(extent)) => {
                self.start_replay(io, Manifest::decode(data, extent)?)
            }
            _ => self.buffer.data.extend_from_slice(data),
        }
        self.stage = Stage::Log;
        self.replay_log(config, io)
    }

    /// Returns the bytes that continue `buffer`. After a failed read of several sectors there are none.
    fn isolate_unreadable_sectors(
        &mut self,
        config: &StoreConfig,
        result: Result<Bytes, IoError>,
    ) -> Bytes {
        let (offset, sector_bytes) = (self.buffer.end_offset(), u64::from(config.sector_bytes));
        if let Ok(data) = result {
            self.max_read_length = self.max_read_length.and_then(|length| length.checked_mul(2));
            return data;
        }
        self.max_read_length = Some((self.read_length / 2).next_multiple_of(sector_bytes));
        if self.read_length > sector_bytes {
            return Bytes::new();
        }
        self.unreadable_sectors.push(offset..offset + sector_bytes);
        vec![0; sector_bytes as usize].into()
    }

    fn check_ownership(&self, found: Option<DiskIdentity>) -> Result<(), StoreError> {
        self.owner.map_or(Ok(()), |owner| owner.check_ownership(found))
    }

    /// Returns false if the superblock has no manifest.
    fn read_manifest(&mut self, io: &mut IoQueue) -> bool {
        let Some(extent) = &self.superblock.manifest else { return false };
        self.stage = Stage::Manifest;
        let end = extent.offset.saturating_add(extent.length.into());
        io.submit_recovery_read(extent.offset..end);
        true
    }

    fn replay_log(&mut self, config: &StoreConfig, io: &mut IoQueue) -> Result<bool, StoreError> {
        while self.replay_frame(self.index.end_link())? {
            if let Some(extent) = self.installed_manifest.take() {
                let manifest = Some(Arc::new(extent));
                *self = Self::from_superblock(Superblock { manifest, ..self.superblock });
                return Ok(!self.read_manifest(io));
            }
        }
        let end_offset = self.index.end_link().offset;
        if !Mutant::LogGapEndsLog.is_active() {
            self.flushed_offset = self.flushed_offset.max(self.superblock.flushed_offset);
        }
        let durable_offset = io.round_down_to_sector(self.flushed_offset.min(end_offset));
        self.buffer.discard_before(durable_offset);

        // Read the whole next frame, and some of what follows it to recognize corruption.
        let read_bytes = (config.checkpoint_bytes / 4).clamp(16 << 10, 1 << 20);
        let frame_length = Frame::peek_length(self.buffer.slice_from(end_offset)).unwrap_or(0);
        let ring = self.superblock.ring;
        let frame_end = end_offset + frame_length.max(FRAME_OVERHEAD_BYTES) as u64;
        let hides_frame = |sector: &Range<u64>| sector.start < frame_end && end_offset < sector.end;
        if self.unreadable_sectors.iter().any(hides_frame) {
            let offset = ring.to_disk_offset(end_offset);
            return Err(StoreError::Corrupt { structure: "log", offset });
        }
        let cycle_end = ring.get_cycle_end(end_offset);
        let read_offset = self.buffer.end_offset();
        if read_offset < cycle_end.min(end_offset + frame_length as u64 + read_bytes / 2) {
            let start = ring.to_disk_offset(read_offset);
            let max_length = self.max_read_length.unwrap_or(u64::MAX);
            self.read_length = read_bytes.min(cycle_end - read_offset).min(max_length);
            io.submit_recovery_read(start..start + self.read_length);
            return Ok(false);
        }

        for offset in (end_offset..read_offset).step_by(FRAME_ALIGNMENT_BYTES) {
            if let Some(frame) = Frame::decode(self.buffer.slice_from(offset), ring, offset) {
                self.flushed_offset = self.flushed_offset.max(frame.flushed_offset);
                if Mutant::StaleLogTail.is_active() {
                    self.replay_frame(FrameLink {
                        offset,
                        previous_checksum: frame.previous_checksum,
                    })?;
                    return self.replay_log(config, io);
                }
            }
        }
        if end_offset < self.flushed_offset && self.correct_flipped_bit(end_offset) {
            return self.replay_log(config, io);
        }
        if end_offset < self.flushed_offset
            || self.log.last_position() != self.last
            || !self.log.contains(self.manifest.checkpoint)
        {
            let offset = ring.to_disk_offset(end_offset);
            return Err(StoreError::Corrupt { structure: "log", offset });
        }
        self.previous_cycle.discard_before(durable_offset);
        self.buffer.discard_from(end_offset);
        Ok(true)
    }

    /// Searches for the one bit whose inversion restores the 64-bit checksum of the damaged frame at
    /// `offset`, and corrects it in the buffer. The first scrub then replaces the frame on disk.
    fn correct_flipped_bit(&mut self, offset: u64) -> bool {
        let is_intact = |data: &[u8]| Frame::decode(data, self.superblock.ring, offset).is_some();
        let data = self.buffer.data.get_mut((offset - self.buffer.offset) as usize..);
        let Some(data) = data.filter(|data| !is_intact(data)) else { return false };
        // Without a plausible length, only a bit in the header can be found.
        let length = Frame::peek_length(data).filter(|length| *length <= MAX_CORRECTED_FRAME_BYTES);
        let length = length.unwrap_or(0).max(FRAME_OVERHEAD_BYTES).min(data.len());
        (0..8 * length).any(|bit| {
            data[bit / 8] ^= 1 << (bit % 8);
            let is_corrected = is_intact(data);
            data[bit / 8] ^= u8::from(!is_corrected) << (bit % 8);
            is_corrected
        })
    }

    /// Applies the frame at `link`, if it is buffered, intact and chained.
    fn replay_frame(&mut self, link: FrameLink) -> Result<bool, StoreError> {
        let ring = self.superblock.ring;
        let frame = Frame::decode(self.buffer.slice_from(link.offset), ring, link.offset);
        let Some(frame) = frame.filter(|frame| frame.previous_checksum == link.previous_checksum)
        else {
            return Ok(false);
        };
        let offset = ring.to_disk_offset(link.offset);
        let changes =
            frame.decode_changes().ok_or(StoreError::Corrupt { structure: "log", offset })?;
        let end_offset = link.offset + frame.length as u64;
        let next_offset = ring.get_next_offset(end_offset);
        let next_link = FrameLink { offset: next_offset, previous_checksum: frame.checksum };
        self.index.push_frame(&changes, frame.last.lsn, next_link);
        self.last = frame.last;
        self.flushed_offset = self.flushed_offset.max(frame.flushed_offset);
        if let [LogChange::Install(extent)] = &changes[..]
            && link.offset >= self.manifest.log_start.min_end_offset
            && self.superblock.manifest.as_deref() != Some(extent)
        {
            self.installed_manifest = Some(extent.clone());
        }
        for change in changes {
            // The first frames can hold entries that do not adjoin the base; a later frame
            // truncates those.
            self.log.apply_change(change);
        }
        if next_offset != end_offset {
            self.buffer.discard_from(end_offset);
            let empty = LogBuffer { offset: next_offset, data: Vec::new() };
            self.previous_cycle = std::mem::replace(&mut self.buffer, empty);
        }
        Ok(true)
    }
}
