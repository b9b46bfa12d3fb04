//! Finds the operations whose deadline or retransmission is due.
//!
//! Nearly all operations end long before either, and cost no timer. One periodic scan of the active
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
            self.scan_time = self.scan_time.min(scan_time);
        }
    }

    pub(crate) fn scan_operations(&mut self, shared: &mut Shared<T>) {
        self.operations.release_memory();
        if self.scan_time <= shared.now {
            self.scan_time = Timestamp(u64::MAX);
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
                self.scan_time = self.scan_time.min(retry_time);
                due_sequences.extend((retry_time <= shared.now).then_some(sequence));
            }
            due_sequences.sort_unstable();
            due_sequences.into_iter().for_each(|sequence| self.retry_if_due(shared, sequence));
        }
        self.complete_fsyncs(shared);
    }
}
