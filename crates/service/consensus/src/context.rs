//! The state that all roles share, and the path of every outgoing message.

use std::collections::VecDeque;
use std::time::Duration;

use flushline_faults::{CrashPoint, Mutant};
use flushline_protocol::{ConsensusMessage, LogPosition, Nonce, ReplicaIndex, Term, Timestamp};
use flushline_random::{Random, derive_seed};

use crate::adapter::RaftAdapter;
use crate::clock::Clock;
use crate::read_rounds::ReadRounds;
use crate::{NodeConfig, NodeOutput};

/// Further messages that would wait for the hard state are dropped, as the network may drop them.
const MAX_HELD_MESSAGES: usize = 64;
/// Silence counts as a failure once it lasts this many times the longest recent gap.
const GAP_TIMEOUT_FACTOR: u32 = 3;

/// The bounds of all votes and acknowledgements of a disk that was formatted for space.
#[derive(Clone, Copy)]
pub struct ErasedState {
    pub term: Term,
    pub last: LogPosition,
}

pub struct Context {
    pub config: NodeConfig,
    pub clock: Clock,
    pub random: Random,
    pub raft: RaftAdapter,
    pub read_rounds: ReadRounds,
    pub outputs: VecDeque<NodeOutput>,
    /// False while the disk has neither entries nor records. Bulk-loaded records precede the log,
    /// so such a replica cannot catch up from the log alone.
    pub has_data: bool,
    /// What this process erased for space as a voter, until it rejoins.
    pub erased_state: Option<ErasedState>,
    /// By replica index: the nonce that the responses of that peer must echo.
    peer_nonces: Vec<Nonce>,
    held_messages: Vec<(Term, NodeOutput)>,
}

impl Context {
    pub fn new(config: NodeConfig, now: Timestamp) -> Self {
        let seed = derive_seed(derive_seed(config.seed, now.0), config.index.0.into());
        let mut random = Random::new(seed);
        Self {
            config,
            clock: Clock::new(now, config.timeouts.heartbeat),
            peer_nonces: (0..config.replica_count).map(|_| Nonce(random.next_u64())).collect(),
            random,
            raft: RaftAdapter::new(&config),
            read_rounds: ReadRounds::new(&config),
            outputs: VecDeque::new(),
            has_data: false,
            erased_state: None,
            held_messages: Vec::new(),
        }
    }

    pub fn now(&self) -> Timestamp {
        self.clock.now()
    }

    /// The election timeout, adapted to the delays that this replica has recently observed.
    pub fn compute_failure_timeout(&self) -> Duration {
        let timeouts = &self.config.timeouts;
        (GAP_TIMEOUT_FACTOR * self.clock.longest_recent_gap())
            .min(timeouts.max_election)
            .max(timeouts.election)
    }

    pub fn get_nonce(&self, peer: ReplicaIndex) -> Nonce {
        self.peer_nonces[usize::from(peer.0)]
    }

    /// Invalidates every response of `peer` that is still in the network.
    pub fn replace_nonce(&mut self, peer: ReplicaIndex) {
        self.peer_nonces[usize::from(peer.0)] = Nonce(self.random.next_u64());
    }

    /// Sends `message` once the current term and vote are flushed.
    pub fn send_message(&mut self, to: ReplicaIndex, message: ConsensusMessage) {
        let is_exempt = match message {
            // These say nothing about the current term.
            ConsensusMessage::RestartQuery { .. } | ConsensusMessage::RestartResponse(_) => true,
            ConsensusMessage::VoteResponse(_) => Mutant::UnflushedVote.is_active(),
            _ => false,
        };
        let output = NodeOutput::Message { to, message };
        if is_exempt || self.raft.is_hard_state_flushed() {
            self.outputs.push_back(output);
        } else if self.held_messages.len() < MAX_HELD_MESSAGES {
            self.held_messages.push((self.raft.term(), output));
        }
    }

    pub fn handle_flush(&mut self) {
        self.raft.handle_flush();
        if self.raft.is_hard_state_flushed() {
            // A vote of an earlier term may have been overwritten before any flush covered it.
            let current =
                self.held_messages.drain(..).filter(|(term, _)| *term == self.raft.term());
            self.outputs.extend(current.map(|(_, output)| output));
        }
    }

    /// Stops using the store. The flush that the held messages wait for will never complete.
    pub fn detach_store(&mut self) {
        self.held_messages.clear();
        self.raft.detach_store();
    }

    pub fn report_crash_point(&mut self, point: CrashPoint) {
        self.outputs.push_back(NodeOutput::CrashPoint(point));
    }
}
