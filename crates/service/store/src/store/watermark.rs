//! Records in the superblock how far the log is flushed.
//!
//! Damage can destroy every frame that proves a flush, and the log then seems to end earlier. The
//! watermark is outside the log, and the loss of its sector is always detected. It is written only
//! after the flush that it states, so no crash state can make an intact log look damaged.

use super::Store;
use crate::io::Purpose;

#[derive(Default)]
pub struct Watermark {
    /// The flushed log may exceed the written watermark by this much until the next tick.
    max_lag_bytes: u64,
    /// The offset of the last write with FUA in this incarnation.
    durable_offset: u64,
    is_fua_due: bool,
    pub is_in_flight: bool,
}

impl Watermark {
    pub fn start_incarnation(&mut self) {
        *self = Self { max_lag_bytes: self.max_lag_bytes, ..Self::default() };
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

    /// A commit writes the same sector, and a scrub must not read it during a write.
    pub(super) fn write_watermark_if_due(&mut self) {
        let (flushed_offset, fua) = (self.log_writer.flushed.end_offset, self.watermark.is_fua_due);
        let max_offset = self.committer.superblock.flushed_offset + self.watermark.max_lag_bytes;
        if !fua && flushed_offset <= max_offset
            || self.watermark.is_in_flight
            || self.committer.is_committing()
            || self.scrubber.is_reading_superblock()
        {
            return;
        }
        if std::mem::take(&mut self.watermark.is_fua_due) {
            self.watermark.durable_offset = flushed_offset;
        }
        self.watermark.is_in_flight = true;
        self.committer.superblock.flushed_offset = flushed_offset;
        let data = self.committer.superblock.encode();
        self.volume.io.submit_write(0, data, Purpose::WatermarkWrite { fua });
    }
}
