//! Records in the superblock how far the log is flushed.
//!
//! Damage can destroy every frame that proves a flush, and the log then seems to end earlier. The
//! watermark is outside the log, and the loss of its sector is always detected. It is written only
//! after the flush that it states, so no crash state can make an intact log look damaged.
//!
//! Damage above the durable watermark looks like a torn write. So the store reports a flush, and its
//! opening, only once a write with FUA has raised the watermark over it.

use super::Store;
use super::opening::Phase;
use crate::io::Purpose;
use crate::log_writer::LogPrefix;
use crate::{FlushedState, StoreOutput};

#[derive(Default)]
pub struct Watermark {
    pub is_in_flight: bool,
    /// The flushed log when the last write of the superblock was submitted.
    written_prefix: LogPrefix,
    /// The log that the caller knows to be flushed.
    reported_prefix: LogPrefix,
}

impl Store {
    pub fn flushed_state(&self) -> FlushedState {
        self.watermark.reported_prefix.state
    }

    /// Like [`Self::flushed_state`], one write earlier. It survives a power loss, but damage to its last
    /// entries may go undetected.
    pub fn unmarked_flushed_state(&self) -> FlushedState {
        self.log_writer.flushed.state
    }

    /// Returns the watermark for the write of the superblock that the caller submits next.
    pub(super) fn advance_watermark(&mut self) -> u64 {
        self.scrubber.ignore_superblock_read();
        self.watermark.written_prefix = self.log_writer.flushed;
        self.log_writer.flushed.end_offset
    }

    /// Call after each write of the superblock that [`Self::advance_watermark`] preceded.
    pub(super) fn complete_watermark_write(&mut self) {
        let Watermark { written_prefix, reported_prefix, .. } = self.watermark;
        self.watermark.is_in_flight = false;
        if written_prefix.end_offset > reported_prefix.end_offset {
            self.watermark.reported_prefix = written_prefix;
            self.volume.io.push_output(match std::mem::replace(&mut self.phase, Phase::Open) {
                Phase::Open => StoreOutput::Flushed(written_prefix.state),
                _ => StoreOutput::Opened,
            });
        }
        self.write_superblock_if_due();
    }

    /// A commit's superblock is a write to the same sector, and raises the watermark too.
    pub(super) fn write_watermark_if_due(&mut self) {
        let is_due = self.log_writer.flushed.end_offset > self.watermark.reported_prefix.end_offset;
        if !is_due || self.watermark.is_in_flight || self.committer.is_writing_superblock() {
            return;
        }
        self.watermark.is_in_flight = true;
        self.committer.superblock.flushed_offset = self.advance_watermark();
        let data = self.committer.superblock.encode();
        self.volume.io.submit_write(0, data, Purpose::WatermarkWrite);
    }
}
