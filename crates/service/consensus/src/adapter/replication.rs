//! The leader's half of the adapter. Every method requires that this replica leads.

use bytes::Bytes;
use flushline_protocol::{LogPosition, Lsn, ReplicaIndex, ReplicatedEntry, Term};
use flushline_store::Snapshot;
use raft::eraftpb::{ConfChangeSingle, ConfChangeType, Entry, Message, MessageType};
use raft::{Changer, Progress, ProgressState};

use super::{RaftAdapter, build_message, to_raft_id};
use crate::payload::decode_payload;

/// Consecutive entries, with the position before the first.
pub struct LogSlice {
    pub previous: LogPosition,
    pub entries: Vec<ReplicatedEntry>,
}

impl RaftAdapter {
    /// Must precede every other call for `peer`.
    pub fn track_peer(&mut self, peer: ReplicaIndex) {
        let change_type = ConfChangeType::AddLearnerNode;
        let change =
            ConfChangeSingle { change_type, node_id: to_raft_id(peer), ..Default::default() };
        let (configuration, changes) =
            Changer::new(self.raft.prs()).simple(&[change]).expect("a peer is never a voter");
        let next_index = self.last_position().lsn.0;
        self.raft.mut_prs().apply_conf(configuration, changes, next_index);
    }

    /// A quorum has flushed the log up to `lsn`. That commits it if its entry is of this term.
    pub fn commit_up_to(&mut self, lsn: Lsn) {
        let term = self.raft.term;
        self.raft.raft_log.maybe_commit(lsn.0, term);
    }

    /// Commits the first entry of a term of a later era than the applied one, if the log proves that
    /// it was committed: a leader proposes labeled entries only after it has applied its first entry.
    /// Without this, a restarted leader would match its log with a disk that the era has fenced.
    pub fn restore_committed_era(&mut self) {
        let (store, applied_era) = (self.store(), self.store().applied_position().term.era());
        if applied_era == self.term().era() {
            return;
        }
        let (mut term_start, mut committed) = (LogPosition::default(), Lsn(0));
        for entry in store.log().iter().filter(|entry| entry.position.term.era() > applied_era) {
            if entry.position.term != term_start.term {
                term_start = entry.position;
            }
            if decode_payload(entry.payload.clone()).is_some_and(|(label, _)| !label.is_empty()) {
                committed = term_start.lsn;
            }
        }
        self.raft.raft_log.commit_to(committed.0);
    }

    fn get_progress(&self, peer: ReplicaIndex) -> &Progress {
        self.raft.prs().get(to_raft_id(peer)).expect("the peer is tracked")
    }

    fn get_progress_mut(&mut self, peer: ReplicaIndex) -> &mut Progress {
        self.raft.mut_prs().get_mut(to_raft_id(peer)).expect("the peer is tracked")
    }

    pub fn get_acknowledged_lsn(&self, peer: ReplicaIndex) -> Lsn {
        Lsn(self.get_progress(peer).matched)
    }

    pub fn append_payloads(&mut self, payloads: impl Iterator<Item = Bytes>) {
        for data in payloads {
            let is_appended = self.raft.append_entry(&mut [Entry { data, ..Entry::default() }]);
            assert!(is_appended, "raft-rs has no limit on uncommitted entries");
        }
        self.write_changes();
    }

    /// Returns `None` while the end of the log of `peer` is unknown.
    pub fn count_unsent_entries(&self, peer: ReplicaIndex) -> Option<u64> {
        let progress = self.get_progress(peer);
        let is_matched = progress.state == ProgressState::Replicate;
        is_matched.then(|| self.last_position().lsn.0 + 1 - progress.next_idx)
    }

    /// Returns the entries that `peer` lacks, as far as flow control allows.
    pub fn take_appends(&mut self, peer: ReplicaIndex) -> Vec<LogSlice> {
        let id = to_raft_id(peer);
        while self.get_progress(peer).next_idx <= self.last_position().lsn.0
            && !self.get_progress(peer).is_paused()
            && !self.needs_snapshot(peer)
        {
            self.raft.send_append(id);
        }
        let to_slice = |message: Message| LogSlice {
            previous: LogPosition { term: Term(message.log_term), lsn: Lsn(message.index) },
            entries: (message.entries.into_iter())
                .map(|entry| ReplicatedEntry { term: Term(entry.term), payload: entry.data })
                .collect(),
        };
        self.raft.msgs.extract_if(.., |message| message.to == id).map(to_slice).collect()
    }

    /// Returns an empty slice after the last entry sent, which `peer` rejects if an append was lost.
    pub fn build_heartbeat(&self, peer: ReplicaIndex) -> LogSlice {
        let storage = self.raft.store();
        let previous = storage.get_position(Lsn(self.get_progress(peer).next_idx - 1));
        LogSlice { previous: previous.unwrap_or(storage.base_position()), entries: Vec::new() }
    }

    /// Allows an unanswered probe to be sent again.
    pub fn resume_probing(&mut self, peer: ReplicaIndex) {
        self.get_progress_mut(peer).resume();
    }

    pub fn handle_acknowledgement(&mut self, peer: ReplicaIndex, flushed: Lsn) {
        if self.get_acknowledged_lsn(peer) < flushed && flushed <= self.last_position().lsn {
            let message = build_message(MessageType::MsgAppendResponse, peer, self.term());
            self.step_response(Message { index: flushed.0, ..message });
        }
    }

    pub fn handle_rejection(&mut self, peer: ReplicaIndex, rejected: Lsn, hint: LogPosition) {
        let mut message = build_message(MessageType::MsgAppendResponse, peer, self.term());
        (message.reject, message.index) = (true, rejected.0);
        (message.log_term, message.reject_hint) = (hint.term.0, hint.lsn.0);
        self.step_response(message);
        // A delayed rejection can move the next index to or below the match index. raft-rs would
        // then ignore the answer to its probe forever. Forgetting an acknowledgement is safe.
        let progress = self.get_progress_mut(peer);
        progress.matched = progress.matched.min(progress.next_idx - 1);
    }

    pub fn discard_acknowledgements(&mut self, peer: ReplicaIndex) {
        let last = self.last_position().lsn;
        let progress = self.get_progress_mut(peer);
        progress.become_probe();
        (progress.matched, progress.next_idx) = (0, last.0 + 1);
    }

    /// Whether the next entry for `peer` is no longer available.
    pub fn needs_snapshot(&self, peer: ReplicaIndex) -> bool {
        self.get_progress(peer).next_idx <= self.raft.store().base_position().lsn.0
    }

    /// Suspends appends to `peer`, and retains the entries after the returned snapshot.
    pub fn start_snapshot(&mut self, peer: ReplicaIndex) -> Snapshot {
        self.raft.mut_store().start_backlog();
        let snapshot = self.store_mut().create_snapshot_with_damage();
        self.discard_acknowledgements(peer);
        self.get_progress_mut(peer).become_snapshot(snapshot.position().lsn.0);
        snapshot
    }

    /// False once `peer` has acknowledged the position of its snapshot, or has restarted.
    pub fn is_awaiting_snapshot(&self, peer: ReplicaIndex) -> bool {
        self.get_progress(peer).state == ProgressState::Snapshot
    }

    /// Resumes appends after the snapshot. If `peer` did not install it, it rejects them.
    pub fn end_snapshot(&mut self, peer: ReplicaIndex) {
        self.get_progress_mut(peer).become_probe();
    }

    /// Releases the entries that [`Self::start_snapshot`] retained. Allowed in any role.
    pub fn drop_backlog(&mut self) {
        self.raft.mut_store().drop_backlog();
    }
}
