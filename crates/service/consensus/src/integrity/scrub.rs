//! Paces the store's scrubs: slowly in the background, and at the disk's speed on request.

use std::time::Duration;

use flushline_protocol::Timestamp;
use flushline_store::ScrubProgress;

use crate::context::Context;

/// A background scrub of 12 GB takes 48 minutes.
const BACKGROUND_BYTES_PER_S: u64 = 4 << 20;
/// The time from the start of the process to its first scrub, which then does not delay recovery.
const FIRST_SCRUB_DELAY: Duration = Duration::from_secs(1);
/// The pause between two background scrubs.
const SCRUB_INTERVAL: Duration = Duration::from_secs(30);

/// Numbers the scrubs that a process starts, from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ScrubNumber(u64);

#[derive(smart_default::SmartDefault)]
pub struct ScrubSchedule {
    started: ScrubNumber,
    finished: ScrubNumber,
    requested: ScrubNumber,
    /// Whether the running scrub is unpaced.
    is_urgent: bool,
    is_awaiting_disk: bool,
    #[default(Timestamp(0) + FIRST_SCRUB_DELAY)]
    step_deadline: Timestamp,
    pub finished_count: u64,
    pub scrubbed_bytes: u64,
}

impl ScrubSchedule {
    /// Returns an unpaced scrub that starts after this call. It replaces a background scrub, and
    /// follows an unpaced one.
    pub fn request_scrub(&mut self) -> ScrubNumber {
        self.requested = ScrubNumber(self.started.0 + 1);
        self.is_awaiting_disk = false;
        self.requested
    }

    pub fn has_finished(&self, scrub: ScrubNumber) -> bool {
        self.finished >= scrub
    }

    pub fn has_pending_work(&self) -> bool {
        !self.has_finished(self.requested) && !self.is_awaiting_disk
    }

    pub fn advance(&mut self, context: &mut Context) {
        let (now, store) = (context.now(), context.raft.store_mut());
        let is_requested = self.requested > self.started && !self.is_urgent;
        if !self.is_urgent && !is_requested && now < self.step_deadline {
            return;
        }
        if is_requested || self.has_finished(self.started) {
            (self.started, self.is_urgent) = (ScrubNumber(self.started.0 + 1), is_requested);
            store.start_scrub();
        }
        let progress = store.run_scrub_step();
        self.is_awaiting_disk = progress == ScrubProgress::Waiting;
        match progress {
            ScrubProgress::Submitted(read_bytes) => {
                self.scrubbed_bytes += read_bytes;
                let delay_us = read_bytes * 1_000_000 / BACKGROUND_BYTES_PER_S;
                self.step_deadline = now + Duration::from_micros(delay_us);
            }
            ScrubProgress::Waiting => {}
            ScrubProgress::Finished => {
                (self.finished, self.is_urgent) = (self.started, false);
                self.finished_count += 1;
                self.step_deadline = now + SCRUB_INTERVAL;
            }
        }
    }
}
