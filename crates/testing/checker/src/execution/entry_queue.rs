use std::collections::VecDeque;

use flushline_protocol::{Errno, LogPosition, Lsn, Timestamp};
use rustc_hash::FxHashMap;

use super::verdicts::LatestInvocation;
use crate::audit::Entry;

/// The committed entries that the model has yet to execute.
#[derive(Default)]
pub(crate) struct EntryQueue {
    pub entries: VecDeque<Entry>,
    /// The entries that claim to fail their operation with `ENOSPC` or `EDQUOT`.
    pub claimed_errors: FxHashMap<LogPosition, Errno>,
    pub(super) executed: LogPosition,
    /// Entries up to here may execute.
    pub(super) limit: Lsn,
    /// The first executed entry of each term, and its time.
    term_starts: Vec<(LogPosition, Timestamp)>,
    /// Up to `executed`. Reads at one position are unordered, so this leaves them out.
    pub(super) latest_invocation: LatestInvocation,
    pub(super) latest_read_invocation: LatestInvocation,
    /// The first state of the window's serial pass, and `latest_invocation` from there on, by LSN.
    first_state: Lsn,
    state_invocations: Vec<LatestInvocation>,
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

    pub(super) fn start_pass(&mut self) {
        self.first_state = self.executed.lsn;
        self.state_invocations.clear();
    }

    /// Declares that the model has the state at `executed`, which reads may therefore have.
    pub(super) fn record_state(&mut self) {
        self.state_invocations.push(self.latest_invocation);
    }

    /// Returns the LSN of the last [`Self::record_state`] of the pass.
    pub(super) fn get_last_state(&self) -> Option<Lsn> {
        Some(Lsn(self.first_state.0 + (self.state_invocations.len() as u64).checked_sub(1)?))
    }

    /// Returns `None` for a state before the pass. A read of it completed after everything that
    /// precedes it had executed, so real time holds.
    pub(super) fn find_latest_invocation(&self, lsn: Lsn) -> Option<LatestInvocation> {
        self.state_invocations.get(lsn.0.checked_sub(self.first_state.0)? as usize).copied()
    }

    /// Whether the committed entries, executed or not, include `position`.
    pub(super) fn has_position(&self, position: LogPosition) -> bool {
        if position.lsn <= self.executed.lsn {
            return self.find_term_start(position.lsn).0.term == position.term;
        }
        self.entries.binary_search_by_key(&position, |entry| entry.position).is_ok()
    }

    pub(super) fn order_after(&mut self, invocation: LatestInvocation) {
        self.latest_invocation = self.latest_invocation.max(invocation);
    }

    pub(super) fn find_term_start(&self, lsn: Lsn) -> (LogPosition, Timestamp) {
        self.term_starts.iter().rfind(|start| start.0.lsn <= lsn).copied().unwrap_or_default()
    }
}
