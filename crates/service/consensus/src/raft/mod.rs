//! The rules of Raft on the store's log: terms, votes, log matching and commitment.
//!
//! The callers run the timers, count quorums and send the messages. Entries are handled in ranges, so the
//! cost of a step hardly depends on their number.
//!
//! Invariant: between calls, the hard state of an attached store equals `hard_state`.

mod configurations;
mod progress;
mod replication;

use std::collections::BTreeMap;

use flushline_protocol::{
    Append, Configuration, EntryLabel, EntryRange, Invalidation, LogPosition, Lsn, ReplicaIndex,
    Term, VoteRequest, VoteResponse,
};
use flushline_store::{HardState, LogRetention, Store};

use self::configurations::ConfigurationLog;
use self::progress::Progress;
use crate::payload::{decode_invalidation, is_special, split_payload};
use crate::{AppliedEntries, FlushedLsn, NodeConfig, NodeError};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StateRole {
    Follower,
    PreCandidate,
    Candidate,
    Leader,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ElectionPhase {
    PreVote,
    Vote,
}

pub enum AppendOutcome {
    /// The local log equals the leader's up to this LSN.
    Matched(Lsn),
    Rejected {
        hint: LogPosition,
    },
}

pub struct Raft {
    own_index: ReplicaIndex,
    store: Store,
    /// While false, the log appears empty.
    is_attached: bool,
    hard_state: HardState,
    role: StateRole,
    leader: Option<ReplicaIndex>,
    flushed: Lsn,
    committed: Lsn,
    /// Outlives a detached store.
    configurations: ConfigurationLog,
    /// Empty unless this replica leads.
    peers: BTreeMap<ReplicaIndex, Progress>,
}

impl Raft {
    pub fn new(config: &NodeConfig) -> Self {
        Self {
            own_index: config.index,
            store: Store::open(config.store, Some(config.to_disk_identity())),
            is_attached: false,
            hard_state: HardState::default(),
            role: StateRole::Follower,
            leader: None,
            flushed: Lsn(0),
            committed: Lsn(0),
            configurations: ConfigurationLog::new(Configuration::new(config.replica_count)),
            peers: BTreeMap::new(),
        }
    }

    pub fn configurations(&self) -> &ConfigurationLog {
        &self.configurations
    }

    pub fn store(&self) -> &Store {
        &self.store
    }

    pub fn store_mut(&mut self) -> &mut Store {
        &mut self.store
    }

    pub fn role(&self) -> StateRole {
        self.role
    }

    pub fn term(&self) -> Term {
        self.hard_state.term
    }

    pub fn leader(&self) -> Option<ReplicaIndex> {
        self.leader
    }

    pub fn last_position(&self) -> LogPosition {
        if self.is_attached { self.store.log().last_position() } else { LogPosition::default() }
    }

    /// The end of the flushed prefix of the current log.
    pub fn flushed_lsn(&self) -> FlushedLsn {
        FlushedLsn(self.flushed)
    }

    /// Like [`Self::flushed_lsn`], but including a flush that the watermark does not cover yet.
    pub fn find_unmarked_lsn(&self) -> Lsn {
        let state = self.store.unmarked_flushed_state();
        let is_current = self.flushed > Lsn(0)
            && state.hard_state == self.hard_state
            && self.store.log().contains(state.last);
        if is_current { self.flushed.max(state.last.lsn) } else { self.flushed }
    }

    pub fn committed_lsn(&self) -> Lsn {
        self.committed
    }

    pub fn applied_lsn(&self) -> Lsn {
        if self.is_attached { self.store.applied_position().lsn } else { Lsn(0) }
    }

    pub fn is_hard_state_flushed(&self) -> bool {
        self.store.flushed_state().hard_state == self.hard_state
    }

    /// Adopts the state of a store that has just been recovered or formatted.
    pub fn attach_store(&mut self, config: &NodeConfig) {
        let store = &self.store;
        let initial = Configuration::new(config.replica_count);
        self.configurations =
            ConfigurationLog::new(store.applied_configuration().cloned().unwrap_or(initial));
        let applied = store.applied_position().lsn;
        let stored = self.configurations.applied().position;
        assert!(stored.lsn <= applied, "configuration {stored} is ahead of checkpoint {applied}");
        for range in store.log().iter_ranges_after(applied) {
            self.configurations.append_range(&range);
        }
        (self.is_attached, self.hard_state) = (true, store.log().hard_state());
        (self.committed, self.flushed) = (applied, self.last_position().lsn);
    }

    /// Stops using a store that has failed or is about to be formatted.
    pub fn detach_store(&mut self) {
        self.is_attached = false;
        (self.committed, self.flushed) = (Lsn(0), Lsn(0));
        self.step_down();
    }

    /// Replaces the log and the tree by the snapshot that the store has received.
    pub fn finish_install(&mut self, position: LogPosition, configuration: Configuration) {
        assert!(
            position >= self.last_position()
                || !self.store.log().contains(position)
                || self.store.applied_position().term.era() < self.term().era(),
            "snapshot {position} would discard entries that may be acknowledged"
        );
        self.configurations = ConfigurationLog::new(configuration.clone());
        self.store.apply_configuration(configuration);
        self.store.finish_install(position);
        (self.committed, self.flushed) = (position.lsn, Lsn(0));
    }

    pub fn handle_flush(&mut self) {
        // A flush from an earlier term can name an entry that was since removed and appended again,
        // so that a crash could still recover the log without it.
        let last = self.store.flushed_state().last;
        if self.is_attached && self.is_hard_state_flushed() && self.store.log().contains(last) {
            self.flushed = self.flushed.max(last.lsn);
        }
    }

    /// Applies up to `max_count` of the committed entries that are not yet applied, and at least one. A
    /// configuration, an invalidation and a backup cut are each applied alone.
    pub fn apply_next_range(&mut self, max_count: u64) -> Result<AppliedEntries, NodeError> {
        let applied = self.applied_lsn();
        assert!(applied < self.committed, "the entry after {applied} is not committed");
        let range = self.store.log().iter_ranges_after(applied).next();
        let range = range.expect("unapplied entries are retained");
        let is_applied_alone = |payload| {
            is_special(payload)
                || split_payload(payload).is_some_and(|(label, _)| EntryLabel::is_backup_cut(label))
        };
        let entries = range.iter().take(max_count.min(self.committed.0 - applied.0) as usize);
        let count = entries.take_while(|(_, payload)| !is_applied_alone(payload)).count().max(1);
        let range = range.slice_up_to(Lsn(applied.0 + count as u64)).expect("`count` is positive");

        if let Some(Invalidation { keys, members }) =
            range.iter().next().and_then(|(_, payload)| decode_invalidation(payload))
            && members.contains(&self.own_index)
        {
            self.store.invalidate_records(keys);
        }
        if let Some(configuration) = self.configurations.apply_entry(range.last_position()) {
            self.store.apply_configuration(configuration.clone());
        }
        match self.store.apply_range(&range, |payload| Some(split_payload(payload)?.1)) {
            Ok(()) => Ok(AppliedEntries(range)),
            Err(_) => {
                let lsn = Lsn(self.applied_lsn().0 + 1);
                Err(NodeError::MalformedEntry(LogPosition { lsn, ..range.first }))
            }
        }
    }

    pub fn become_follower(&mut self, term: Term, leader: Option<ReplicaIndex>) {
        assert!(term >= self.term(), "term {term} precedes the current term {}", self.term());
        self.step_down();
        self.leader = leader;
        if term > self.term() {
            self.set_hard_state(HardState { term, vote: None });
        }
    }

    pub fn step_down(&mut self) {
        if self.role == StateRole::Leader {
            self.peers.clear();
            self.store.discard_proposals();
            self.store
                .set_log_retention(LogRetention { required: None, ..self.store.log_retention() });
        }
        (self.role, self.leader) = (StateRole::Follower, None);
    }

    fn set_hard_state(&mut self, hard_state: HardState) {
        if std::mem::replace(&mut self.hard_state, hard_state) != hard_state {
            self.store.set_hard_state(hard_state);
        }
    }

    /// The caller sends the vote requests.
    pub fn start_campaign(&mut self, phase: ElectionPhase) {
        assert_ne!(self.role, StateRole::Leader, "a leader cannot campaign");
        (self.role, self.leader) = (StateRole::PreCandidate, None);
        if phase == ElectionPhase::Vote {
            self.role = StateRole::Candidate;
            self.set_hard_state(HardState {
                term: Term(self.term().0 + 1),
                vote: Some(self.own_index),
            });
        }
    }

    /// Returns `None` for a vote request of an earlier term.
    pub fn handle_vote_request(
        &mut self,
        from: ReplicaIndex,
        phase: ElectionPhase,
        request: VoteRequest,
    ) -> Option<VoteResponse> {
        let mut hard_state = self.hard_state;
        if phase == ElectionPhase::Vote && request.term < hard_state.term {
            return None;
        } else if phase == ElectionPhase::Vote && request.term > hard_state.term {
            self.step_down();
            hard_state = HardState { term: request.term, vote: None };
        }
        let is_vote_free = hard_state.vote.map_or(self.leader.is_none(), |vote| vote == from);
        let last = self.last_position();
        let is_granted = (request.term > hard_state.term
            || request.term == hard_state.term && is_vote_free)
            && (request.last.term, request.last.lsn) >= (last.term, last.lsn);
        if is_granted && phase == ElectionPhase::Vote {
            hard_state.vote = Some(from);
        }
        self.set_hard_state(hard_state);
        let term = if is_granted { request.term } else { self.term() };
        Some(VoteResponse { term, nonce: request.nonce, is_granted, is_forced: false })
    }

    /// Requires the votes of a quorum and a flushed hard state. Appends the term's first entry.
    pub fn become_leader(&mut self) {
        assert_eq!(self.role, StateRole::Candidate, "only a candidate can become the leader");
        let last = self.last_position().lsn;
        assert_eq!(self.flushed, last, "the log is not flushed");
        (self.role, self.leader) = (StateRole::Leader, Some(self.own_index));
        let position = LogPosition { term: self.term(), lsn: Lsn(last.0 + 1) };
        self.append_range(EntryRange::from_payload(position, &[]));
    }

    /// Requires that `append` is of the current term and that this replica follows its sender.
    pub fn handle_append(&mut self, append: Append) -> AppendOutcome {
        let Append { previous, entries, frontier, retained_lsn, .. } = append;
        self.store.set_log_retention(LogRetention { preferred: retained_lsn, required: None });
        if previous.lsn < self.committed {
            return AppendOutcome::Matched(self.committed);
        }
        let log = self.store.log();
        if !log.contains(previous) {
            let below_base = Lsn(log.base_position().lsn.0.saturating_sub(1));
            let hint = log.find_last_within(previous);
            let hint = hint.unwrap_or(LogPosition { term: Term(0), lsn: below_base });
            return AppendOutcome::Rejected { hint };
        }
        let last = entries.last().map_or(previous, EntryRange::last_position);
        for range in entries {
            if let Some(new_entries) = range.slice_after(self.find_matching_end(&range)) {
                self.flushed = self.flushed.min(new_entries.previous_lsn());
                self.append_range(new_entries);
            }
        }
        self.committed = self.committed.max(frontier.min(last.lsn));
        AppendOutcome::Matched(last.lsn)
    }

    /// Returns the last LSN up to which the log has the terms of `range`.
    pub fn find_matching_end(&self, range: &EntryRange) -> Lsn {
        let log = self.store.log();
        let end = log.find_last_within(range.last_position()).filter(|_| log.contains(range.first));
        end.map_or(range.previous_lsn(), |end| end.lsn)
    }

    fn append_range(&mut self, range: EntryRange) {
        self.configurations.append_range(&range);
        self.store.append_range(range);
    }
}
