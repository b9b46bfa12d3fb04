//! The leader's half of Raft. Every method requires that this replica leads.

use flushline_faults::{Limit, LimitName};
use flushline_protocol::{EntryRange, LogPosition, Lsn, ReplicaIndex, Term};
use flushline_store::{Snapshot, WriteBatchBuilder};

use super::Raft;
use super::progress::{Progress, ProgressState};
use crate::payload::has_label;

/// An append exceeds this size only if it has a single entry.
const MAX_APPEND_BYTES: Limit<usize> = Limit::new(LimitName::AppendBytes, 64 << 10);

/// Consecutive entries, with the position before the first.
pub struct LogSlice {
    pub previous: LogPosition,
    pub entries: Vec<EntryRange>,
}

impl Raft {
    /// Must precede every other call for `peer` in this term.
    pub fn track_peer(&mut self, peer: ReplicaIndex) {
        self.peers.insert(peer, Progress::new(Lsn(self.last_position().lsn.0 - 1)));
    }

    /// A quorum has flushed the log up to `lsn`. That commits it if its entry is of this term.
    pub fn commit_up_to(&mut self, lsn: Lsn) {
        if self.store.log().get_term(lsn) == Some(self.term()) {
            self.committed = self.committed.max(lsn);
        }
    }

    /// Commits the first entry of a term of a later era than the applied one, if the log proves that
    /// it was committed: a leader proposes labeled entries only after it has applied its first entry.
    /// Without this, a restarted leader would match its log with a disk that the era has fenced.
    pub fn restore_committed_era(&mut self) {
        let applied = self.store.applied_position();
        if applied.term.era() == self.term().era() {
            return;
        }
        let (mut term_start, ranges) =
            (LogPosition::default(), self.store.log().iter_ranges_after(applied.lsn));
        for range in ranges.filter(|range| range.first.term.era() > applied.term.era()) {
            if range.first.term != term_start.term {
                term_start = range.first;
            }
            if range.iter().any(|(_, payload)| has_label(payload)) {
                self.committed = self.committed.max(term_start.lsn);
            }
        }
    }

    fn get_progress_mut(&mut self, peer: ReplicaIndex) -> &mut Progress {
        self.peers.get_mut(&peer).expect("the peer is tracked")
    }

    pub fn get_acknowledged_lsn(&self, peer: ReplicaIndex) -> Lsn {
        self.peers[&peer].acknowledged
    }

    /// The position that the next proposal will get.
    pub fn next_position(&self) -> LogPosition {
        let lsn = Lsn(self.store.log().last_position().lsn.0 + self.store.count_proposals() + 1);
        LogPosition { term: self.term(), lsn }
    }

    /// Queues an entry for `append_proposals`. See [`flushline_store::Store::propose_entry`].
    pub fn propose_entry(&mut self, header: [&[u8]; 2], batch: &WriteBatchBuilder) -> LogPosition {
        self.store.propose_entry(self.hard_state.term, header, batch)
    }

    pub fn append_proposals(&mut self) {
        self.store.take_proposals().into_iter().for_each(|range| self.append_range(range));
    }

    /// Returns `None` while the end of the log of `peer` is unknown.
    pub fn count_unsent_entries(&self, peer: ReplicaIndex) -> Option<u64> {
        let Progress { sent, state, .. } = &self.peers[&peer];
        matches!(state, ProgressState::Replicating(_)).then(|| self.last_position().lsn.0 - sent.0)
    }

    /// Returns the entries that `peer` lacks, as far as flow control allows and the store has read them.
    pub fn take_appends(&mut self, peer: ReplicaIndex) -> Vec<LogSlice> {
        let mut slices = Vec::new();
        while self.peers[&peer].can_send() && !self.needs_snapshot(peer) {
            let entries =
                self.store.read_entries_after(self.peers[&peer].sent, MAX_APPEND_BYTES.get());
            let Some(last) = entries.last().map(EntryRange::last_position) else { break };
            slices.push(LogSlice { entries, ..self.build_heartbeat(peer) });
            self.get_progress_mut(peer).record_append(last.lsn);
        }
        slices
    }

    /// Returns an empty slice after the last entry sent, which `peer` rejects if an append was lost.
    pub fn build_heartbeat(&self, peer: ReplicaIndex) -> LogSlice {
        let bound = LogPosition { term: self.term(), lsn: self.peers[&peer].sent };
        let previous = self.store.find_last_position_within(bound);
        let previous = previous.unwrap_or(self.store.archive_base_position());
        LogSlice { previous, entries: Vec::new() }
    }

    /// Allows an unanswered probe to be sent again.
    pub fn resume_probing(&mut self, peer: ReplicaIndex) {
        if let ProgressState::Probing { is_awaiting_response } =
            &mut self.get_progress_mut(peer).state
        {
            *is_awaiting_response = false;
        }
    }

    pub fn handle_acknowledgement(&mut self, peer: ReplicaIndex, flushed: Lsn) {
        if flushed <= self.last_position().lsn {
            self.get_progress_mut(peer).handle_acknowledgement(flushed);
        }
    }

    pub fn handle_rejection(&mut self, peer: ReplicaIndex, rejected: Lsn, hint: LogPosition) {
        let below_base = Lsn(self.store.archive_base_position().lsn.0.saturating_sub(1));
        let max_match = match self.store.find_last_position_within(hint) {
            // The peer has no entry of a term that low.
            _ if hint.term == Term(0) => hint.lsn,
            Some(position) => position.lsn,
            None => hint.lsn.min(below_base),
        };
        self.get_progress_mut(peer).handle_rejection(rejected, max_match);
    }

    pub fn discard_acknowledgements(&mut self, peer: ReplicaIndex) {
        *self.get_progress_mut(peer) = Progress::new(self.last_position().lsn);
    }

    /// Whether the next entry for `peer` is no longer available.
    pub fn needs_snapshot(&self, peer: ReplicaIndex) -> bool {
        self.peers[&peer].sent < self.store.archive_base_position().lsn
    }

    /// Suspends appends to `peer`.
    pub fn start_snapshot(&mut self, peer: ReplicaIndex, may_copy_tables: bool) -> Snapshot {
        let snapshot = if may_copy_tables {
            self.store.create_snapshot_of_tables()
        } else {
            self.store.create_snapshot_with_damage()
        };
        self.discard_acknowledgements(peer);
        self.get_progress_mut(peer).state =
            ProgressState::AwaitingSnapshot(snapshot.position().lsn);
        snapshot
    }

    /// False once `peer` has acknowledged the position of its snapshot, or has restarted.
    pub fn is_awaiting_snapshot(&self, peer: ReplicaIndex) -> bool {
        matches!(self.peers[&peer].state, ProgressState::AwaitingSnapshot(_))
    }

    /// Resumes appends after the snapshot. If `peer` did not install it, it rejects them.
    pub fn end_snapshot(&mut self, peer: ReplicaIndex) {
        self.get_progress_mut(peer).start_probing();
    }
}
