//! The only module that uses raft-rs.
//!
//! The library decides terms, votes, log matching and flow control. It is never ticked, so its unseeded
//! election timeout has no effect, and it never parses bytes from the network.
//!
//! The callers count quorums, because the library can neither forget one response nor express an
//! excluded member. Its own voters are this replica and one that does not exist, so it never elects
//! or commits by itself, and it tracks the peers as learners.
//!
//! Invariant: between calls, the store's log and hard state equal those of raft-rs.

mod configurations;
mod replication;
mod storage;

use bytes::Bytes;
use flushline_faults::{Limit, LimitName};
use flushline_protocol::{
    Append, Configuration, Invalidation, LogPosition, Lsn, ReplicaIndex, Term, VoteRequest,
    VoteResponse,
};
use flushline_store::{HardState, LogEntry, Store};
use raft::Raft;
pub use raft::StateRole;
use raft::eraftpb::{Entry, Message, MessageType};

use self::configurations::ConfigurationLog;
use self::storage::LogStorage;
use crate::payload::{decode_invalidation, decode_payload};
use crate::{FlushedLsn, NodeConfig, NodeError, SavedPosition};

/// An append exceeds this size only if it has a single entry.
const MAX_APPEND_BYTES: Limit<u64> = Limit::new(LimitName::AppendBytes, 64 << 10);
/// The leader sends a follower no more entries while this many appends are unacknowledged.
const MAX_APPENDS_IN_FLIGHT: Limit<usize> = Limit::new(LimitName::AppendsInFlight, 256);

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

pub struct RaftAdapter {
    raft: Raft<LogStorage>,
    /// Outlives a detached store.
    configurations: ConfigurationLog,
}

fn to_raft_id(index: ReplicaIndex) -> u64 {
    u64::from(index.0) + 1
}

fn from_raft_id(id: u64) -> Option<ReplicaIndex> {
    id.checked_sub(1).map(|index| ReplicaIndex(index as u8))
}

fn build_message(msg_type: MessageType, from: ReplicaIndex, term: Term) -> Message {
    Message { msg_type, from: to_raft_id(from), term: term.0, ..Message::default() }
}

impl RaftAdapter {
    pub fn new(config: &NodeConfig) -> Self {
        let raft_config = raft::Config {
            pre_vote: true,
            skip_bcast_commit: true,
            max_size_per_msg: MAX_APPEND_BYTES.get(),
            max_inflight_msgs: MAX_APPENDS_IN_FLIGHT.get(),
            ..raft::Config::new(to_raft_id(config.index))
        };
        let store = Store::open(config.store, Some(config.to_disk_identity()));
        let storage = LogStorage::new(store, raft_config.id);
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        Self {
            raft: Raft::new(&raft_config, storage, &logger).expect("the settings are valid"),
            configurations: ConfigurationLog::new(Configuration::new(config.replica_count)),
        }
    }

    pub fn configurations(&self) -> &ConfigurationLog {
        &self.configurations
    }

    pub fn store(&self) -> &Store {
        &self.raft.store().store
    }

    pub fn store_mut(&mut self) -> &mut Store {
        &mut self.raft.mut_store().store
    }

    pub fn role(&self) -> StateRole {
        self.raft.state
    }

    pub fn term(&self) -> Term {
        Term(self.raft.term)
    }

    pub fn leader(&self) -> Option<ReplicaIndex> {
        from_raft_id(self.raft.leader_id)
    }

    pub fn last_position(&self) -> LogPosition {
        self.raft.store().last_position()
    }

    /// The end of the flushed prefix of the current log.
    pub fn flushed_lsn(&self) -> FlushedLsn {
        FlushedLsn(Lsn(self.raft.raft_log.persisted))
    }

    pub fn committed_lsn(&self) -> Lsn {
        Lsn(self.raft.raft_log.committed)
    }

    pub fn applied_lsn(&self) -> Lsn {
        Lsn(self.raft.raft_log.applied)
    }

    fn hard_state(&self) -> HardState {
        HardState { term: self.term(), vote: from_raft_id(self.raft.vote) }
    }

    pub fn is_hard_state_flushed(&self) -> bool {
        self.store().flushed_state().hard_state == self.hard_state()
    }

    /// Adopts the state of a store that has just been recovered or formatted.
    pub fn attach_store(&mut self, config: &NodeConfig) {
        let store = &self.raft.store().store;
        let initial = Configuration::new(config.replica_count);
        self.configurations =
            ConfigurationLog::new(store.applied_configuration().cloned().unwrap_or(initial));
        let applied = store.applied_position().lsn;
        let stored = self.configurations.applied().position;
        assert!(stored.lsn <= applied, "configuration {stored} is ahead of checkpoint {applied}");
        for entry in store.log().iter().filter(|entry| entry.position.lsn > applied) {
            self.configurations.append_entry(entry);
        }
        self.raft.mut_store().is_open = true;
        let HardState { term, vote } = self.store().log().hard_state();
        self.raft.term = term.0;
        self.raft.vote = vote.map_or(raft::INVALID_ID, to_raft_id);
        self.reset_log(self.store().applied_position().lsn, self.last_position().lsn);
    }

    /// Stops using a store that has failed or is about to be formatted.
    pub fn detach_store(&mut self) {
        self.raft.mut_store().is_open = false;
        self.reset_log(Lsn(0), Lsn(0));
        self.step_down();
    }

    /// Replaces the log and the tree by the snapshot that the store has received.
    pub fn finish_install(&mut self, position: LogPosition, configuration: Configuration) {
        assert!(
            position >= self.last_position()
                || !self.store().log().contains(position)
                || self.store().applied_position().term.era() < self.term().era(),
            "snapshot {position} would discard entries that may be acknowledged"
        );
        self.configurations = ConfigurationLog::new(configuration.clone());
        self.store_mut().apply_configuration(configuration);
        self.store_mut().finish_install(position);
        self.reset_log(position.lsn, Lsn(0));
    }

    fn reset_log(&mut self, applied: Lsn, flushed: Lsn) {
        let last = self.last_position().lsn;
        let log = &mut self.raft.raft_log;
        log.unstable.offset = last.0 + 1;
        (log.committed, log.applied, log.persisted) = (applied.0, applied.0, flushed.0);
    }

    pub fn handle_flush(&mut self) {
        // A flush from an earlier term can name an entry that was since removed and appended again,
        // so that a crash could still recover the log without it.
        if self.is_hard_state_flushed() {
            let last = self.store().flushed_state().last;
            self.raft.on_persist_entries(last.lsn.0, last.term.0);
        }
    }

    /// Applies the first committed entry that is not yet applied. Returns its position and label.
    pub fn apply_next_entry(&mut self) -> Result<(SavedPosition, Bytes), NodeError> {
        let (own_id, log) = (self.raft.id, &mut self.raft.raft_log);
        assert!(log.applied < log.committed, "entry {} is not committed", log.applied + 1);
        log.applied += 1;
        let entry = log.store.get_entry(Lsn(log.applied)).expect("unapplied entries are retained");
        let entry = entry.clone();
        log.store.extend_backlog(&entry);
        if let Some(Invalidation { keys, members }) = decode_invalidation(&entry.payload)
            && members.into_iter().any(|member| to_raft_id(member) == own_id)
        {
            log.store.store.invalidate_records(keys);
        }
        let (label, batch) =
            decode_payload(entry.payload).ok_or(NodeError::MalformedEntry(entry.position))?;
        if let Some(configuration) = self.configurations.apply_entry(entry.position) {
            log.store.store.apply_configuration(configuration.clone());
        }
        log.store.store.apply(entry.position, &batch);
        Ok((SavedPosition(entry.position), label))
    }

    pub fn become_follower(&mut self, term: Term, leader: Option<ReplicaIndex>) {
        assert!(term >= self.term(), "term {term} precedes the current term {}", self.term());
        self.raft.become_follower(term.0, leader.map_or(raft::INVALID_ID, to_raft_id));
        self.write_changes();
    }

    pub fn step_down(&mut self) {
        self.raft.become_follower(self.raft.term, raft::INVALID_ID);
        self.raft.msgs.clear();
    }

    /// The caller sends the vote requests.
    pub fn start_campaign(&mut self, phase: ElectionPhase) {
        match phase {
            ElectionPhase::PreVote => self.raft.become_pre_candidate(),
            ElectionPhase::Vote => self.raft.become_candidate(),
        }
        self.write_changes();
    }

    pub fn handle_vote_request(
        &mut self,
        from: ReplicaIndex,
        phase: ElectionPhase,
        request: VoteRequest,
    ) -> Option<VoteResponse> {
        let message_type = match phase {
            ElectionPhase::PreVote => MessageType::MsgRequestPreVote,
            ElectionPhase::Vote => MessageType::MsgRequestVote,
        };
        let mut message = build_message(message_type, from, request.term);
        (message.log_term, message.index) = (request.last.term.0, request.last.lsn.0);
        let response = self.step_request(message)?;
        let (term, is_granted) = (Term(response.term), !response.reject);
        Some(VoteResponse { term, nonce: request.nonce, is_granted, is_forced: false })
    }

    /// Requires the votes of a quorum and a flushed hard state. Appends the term's first entry.
    pub fn become_leader(&mut self) {
        self.raft.become_leader();
        self.write_changes();
    }

    /// Requires that `append` is of the current term and that this replica does not lead.
    pub fn handle_append(&mut self, from: ReplicaIndex, append: Append) -> AppendOutcome {
        let mut message = build_message(MessageType::MsgAppend, from, append.term);
        (message.log_term, message.index) = (append.previous.term.0, append.previous.lsn.0);
        message.commit = append.frontier.0;
        let entries = (message.index + 1..).zip(append.entries).map(|(index, entry)| Entry {
            term: entry.term.0,
            index,
            data: entry.payload,
            ..Entry::default()
        });
        message.entries = entries.collect();
        let response = self.step_request(message).expect("a follower answers every append");
        if response.reject {
            let hint =
                LogPosition { term: Term(response.log_term), lsn: Lsn(response.reject_hint) };
            AppendOutcome::Rejected { hint }
        } else {
            AppendOutcome::Matched(Lsn(response.index))
        }
    }

    fn step_request(&mut self, request: Message) -> Option<Message> {
        let queued_count = self.raft.msgs.len();
        self.raft.step(request).expect("only proposals can fail");
        let response = self.raft.msgs.drain(queued_count..).next();
        self.write_changes();
        response
    }

    fn step_response(&mut self, response: Message) {
        self.raft.step(response).expect("only proposals can fail");
        self.write_changes();
    }

    /// Restores the module's invariant, and discards all queued messages but a leader's appends.
    fn write_changes(&mut self) {
        if self.role() != StateRole::Leader {
            self.raft.msgs.clear();
        }
        let hard_state = self.hard_state();
        let log = &mut self.raft.raft_log;
        let store = &mut log.store.store;
        if store.log().hard_state() != hard_state {
            store.set_hard_state(hard_state);
        }
        let Some(&Entry { index, term, .. }) = log.unstable.entries.last() else { return };
        for entry in &mut log.unstable.entries {
            let position = LogPosition { term: Term(entry.term), lsn: Lsn(entry.index) };
            let entry = LogEntry { position, payload: entry.take_data() };
            self.configurations.append_entry(&entry);
            store.append(entry);
        }
        log.stable_entries(index, term);
    }
}
