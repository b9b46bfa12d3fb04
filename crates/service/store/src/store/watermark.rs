//! Records in the superblock how far the log is flushed.
//!
//! Damage can destroy every frame that proves a flush, and the log then seems to end earlier. The
//! watermark is outside the log, and the loss of its sector is always detected. It is written only
//! after the flush that it states, so no crash state can make an intact log look damaged.
//!
//! Damage above the durable watermark looks like a torn write. A store that must never forget what it
//! has reported therefore reports a flush only once a durable watermark covers it.

use super::Store;
use super::opening::Phase;
use crate::io::Purpose;
use crate::log_writer::LogPrefix;
use crate::{FlushedState, StoreOutput};

#[derive(Default)]
pub struct Watermark {
    /// The flushed log may exceed the written watermark by this much until the next tick.
    max_lag_bytes: u64,
    /// The offset of the last write with FUA in this incarnation.
    durable_offset: u64,
    is_fua_due: bool,
    pub is_in_flight: bool,
    /// See [`Store::require_durable_watermark`].
    is_required: bool,
    /// The flushed log when the last write of the superblock was submitted.
    written_prefix: LogPrefix,
    /// The log that the caller knows to be flushed.
    reported_prefix: LogPrefix,
}

impl Watermark {
    pub fn start_incarnation(&mut self) {
        let Self { max_lag_bytes, is_required, .. } = *self;
        *self = Self { max_lag_bytes, is_required, ..Self::default() };
    }

    /// No later flush of an idle store would make its last watermark durable.
    pub fn handle_tick(&mut self, flushed_offset: u64) {
        self.is_fua_due = flushed_offset > self.durable_offset;
    }
}

impl Store {
    /// A store writes its watermark after every flush, unless peers hold its entries too. They
    /// restore a lost tail as they do that of an old disk, so one write may cover many flushes.
    pub fn set_replicated(&mut self, is_replicated: bool) {
        self.watermark.max_lag_bytes =
            if is_replicated { self.config.watermark_lag_bytes() } else { 0 };
    }

    /// Delays `Opened` and each `Flushed` until a durable watermark covers them, which adds a write
    /// with FUA to their latency. Recovery then detects the loss of every reported change. Call it
    /// before the first `advance`.
    pub fn require_durable_watermark(&mut self) {
        self.watermark.is_required = true;
    }

    pub fn is_watermark_required(&self) -> bool {
        self.watermark.is_required
    }

    pub fn flushed_state(&self) -> FlushedState {
        self.watermark.reported_prefix.state
    }

    /// Call after a flush that covers new frames.
    pub(super) fn handle_log_flushed(&mut self) {
        if self.watermark.is_required {
            self.write_watermark_if_due();
        } else {
            self.report_flush(self.log_writer.flushed);
        }
    }

    fn report_flush(&mut self, prefix: LogPrefix) {
        self.watermark.reported_prefix = prefix;
        self.volume.io.push_output(match std::mem::replace(&mut self.phase, Phase::Open) {
            Phase::Open => StoreOutput::Flushed(prefix.state),
            _ => StoreOutput::Opened,
        });
    }

    /// Returns the watermark for the write of the superblock that the caller submits next.
    pub(super) fn advance_watermark(&mut self) -> u64 {
        self.watermark.written_prefix = self.log_writer.flushed;
        self.log_writer.flushed.end_offset
    }

    /// Call after each write of the superblock that [`Self::advance_watermark`] preceded.
    pub(super) fn complete_watermark_write(&mut self) {
        let Watermark { is_required, written_prefix, reported_prefix, .. } = self.watermark;
        self.watermark.is_in_flight = false;
        if is_required && written_prefix.end_offset > reported_prefix.end_offset {
            self.report_flush(written_prefix);
        }
        self.write_superblock_if_due();
    }

    /// A commit writes the same sector, and a scrub must not read it during a write.
    pub(super) fn write_watermark_if_due(&mut self) {
        let flushed_offset = self.log_writer.flushed.end_offset;
        let Watermark { is_required, reported_prefix, .. } = self.watermark;
        if is_required {
            self.watermark.is_fua_due = flushed_offset > reported_prefix.end_offset;
        }
        // A required watermark must not wait for the table writes of a commit, nor for a blocked read.
        let is_delayed = if is_required {
            self.committer.is_writing_superblock()
        } else {
            self.committer.is_committing() || self.scrubber.is_reading_superblock()
        };
        let fua = self.watermark.is_fua_due;
        let max_offset = self.committer.superblock.flushed_offset + self.watermark.max_lag_bytes;
        if !fua && flushed_offset <= max_offset || self.watermark.is_in_flight || is_delayed {
            return;
        }
        if std::mem::take(&mut self.watermark.is_fua_due) {
            self.watermark.durable_offset = flushed_offset;
        }
        self.scrubber.ignore_superblock_read();
        self.watermark.is_in_flight = true;
        self.committer.superblock.flushed_offset = self.advance_watermark();
        let data = self.committer.superblock.encode();
        self.volume.io.submit_write(0, data, Purpose::WatermarkWrite { fua });
    }
}
