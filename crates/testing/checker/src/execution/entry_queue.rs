use std::collections::VecDeque;

use flushline_protocol::{LogPosition, Lsn, Timestamp};
use rustc_hash::FxHashSet;

use super::verdicts::LatestInvocation;
use crate::audit::Entry;

/// The committed entries that the model has yet to execute.
#[derive(Default)]
pub(crate) struct EntryQueue {
    pub entries: VecDeque<Entry>,
    /// The entries that claim to fail their operation for lack of space.
    pub out_of_space: FxHashSet<LogPosition>,
    pub(super) executed: LogPosition,
    /// Entries up to here may execute.
    pub(super) limit: Lsn,
    /// The first executed entry of each term, and its time.
    term_starts: Vec<(LogPosition, Timestamp)>,
    /// Up to `executed`. Reads at one position are unordered, so this leaves them out.
    pub(super) latest_invocation: LatestInvocation,
    pub(super) latest_read_invocation: LatestInvocation,
}

impl EntryQueue {
    pub(super) fn peek_entry(&self) -> Option<&Entry> {
        self.entries.front().filter(|entry| entry.position.lsn <= self.limit)
    }

    pub(super) fn take_entry(&mut self) -> Option<Entry> {
        let entry = self.entries.pop_front()?;
        self.order_after(self.latest_read_invocation);
        if std::mem::replace(&mut self.executed, entry.position).term != entry.position.term {
            self.term_starts.push((entry.position, entry.time));
        }
        Some(entry)
    }

    /// Returns the entries after `end` that had yet to execute.
    pub(super) fn truncate_entries(&mut self, end: LogPosition) -> VecDeque<Entry> {
        self.term_starts.retain(|start| start.0 <= end);
        self.executed = self.executed.min(end);
        self.limit = self.limit.min(end.lsn);
        self.entries.split_off(self.entries.partition_point(|entry| entry.position <= end))
    }

    pub(super) fn order_after(&mut self, invocation: LatestInvocation) {
        self.latest_invocation = self.latest_invocation.max(invocation);
    }

    pub(super) fn find_term_start(&self, lsn: Lsn) -> (LogPosition, Timestamp) {
        self.term_starts.iter().rfind(|start| start.0.lsn <= lsn).copied().unwrap_or_default()
    }
}
