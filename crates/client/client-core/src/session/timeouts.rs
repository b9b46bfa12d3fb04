//! Finds the operations whose deadline or retransmission is due.
//!
//! Nearly all operations end long before either, and cost no timer. One periodic scan of the
//! sessions finds the others. It retransmits, and gives each deadline that precedes the next scan a timer.

use flushline_protocol::{RequestId, Sequence, Timestamp};

use super::Session;
use crate::shared::{SCAN_INTERVAL, Shared, Timer};

impl<T> Session<T> {
    pub(super) fn schedule_expiry(
        &mut self,
        shared: &mut Shared<T>,
        sequence: Sequence,
        deadline: Timestamp,
    ) {
        let scan_time = Timestamp(deadline.0.saturating_sub(SCAN_INTERVAL.as_nanos() as u64));
        if scan_time <= shared.now {
            let id = RequestId { client: self.client, sequence };
            shared.timers.insert((deadline, Timer::Expiry(id)));
        } else {
            self.expiry_scan_time = self.expiry_scan_time.min(scan_time);
        }
    }

    /// Returns whether [`Self::scan_operations`] has work, and frees the memory that a burst has left.
    pub(crate) fn prepare_scan(&mut self, now: Timestamp) -> bool {
        self.operations.release_memory();
        if self.operations.is_empty() {
            self.expiry_scan_time = Timestamp(u64::MAX);
        }
        self.is_scan_due(now) || self.fsyncs.pending_count() > 0
    }

    fn is_scan_due(&self, now: Timestamp) -> bool {
        self.expiry_scan_time.min(self.sent.retry_time) <= now
    }

    pub(crate) fn scan_operations(&mut self, shared: &mut Shared<T>) {
        if self.is_scan_due(shared.now) {
            (self.expiry_scan_time, self.sent.retry_time) =
                (Timestamp(u64::MAX), Timestamp(u64::MAX));
            let times = Vec::from_iter(self.operations.iter().map(|(sequence, operation)| {
                let retry_time = operation.stage.attempts().map(|attempts| attempts.retry_time);
                (sequence, operation.get_deadline(), retry_time.unwrap_or(Timestamp(u64::MAX)))
            }));
            let mut due_sequences = Vec::new();
            for (sequence, deadline, retry_time) in times {
                if let Some(deadline) = deadline {
                    self.schedule_expiry(shared, sequence, deadline);
                }
                // A due operation that lacks a leader or a credit is not sent, so the next scan is due too.
                self.sent.schedule_retry(retry_time);
                due_sequences.extend((retry_time <= shared.now).then_some(sequence));
            }
            due_sequences.sort_unstable();
            due_sequences.into_iter().for_each(|sequence| self.retry_if_due(shared, sequence));
        }
        self.complete_fsyncs(shared);
    }
}
