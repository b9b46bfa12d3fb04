//! The state that all roles share, and the path of every outgoing message.

use std::time::Duration;

use flushline_faults::{CrashPoint, Limit, LimitName, Mutant};
use flushline_protocol::{
    Configuration, ConsensusMessage, Era, ForcedStart, LogPosition, Membership, Nonce, OutputQueue,
    ReplicaIndex, Term, Timestamp,
};
use flushline_random::{Random, derive_seed};

use crate::clock::Clock;
use crate::health::Health;
use crate::integrity::{PeerDamage, PeerFullness};
use crate::processes::ProcessTable;
use crate::raft::Raft;
use crate::read_rounds::ReadRounds;
use crate::restore_evidence::RestoreEvidence;
use crate::{NodeConfig, NodeOutput};

/// Further messages that would wait for the hard state are dropped, as the network may drop them.
const MAX_HELD_MESSAGES: Limit<usize> = Limit::new(LimitName::HeldMessages, 64);
/// Silence counts as a failure once it lasts this many times the longest recent gap.
const GAP_TIMEOUT_FACTOR: u32 = 3;
/// A heartbeat may be late by this many times the recent jitter.
const JITTER_TIMEOUT_FACTOR: u32 = 4;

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
    pub raft: Raft,
    pub read_rounds: ReadRounds,
    pub outputs: OutputQueue<NodeOutput>,
    /// False while the disk has neither entries nor records. Bulk-loaded records precede the log,
    /// so such a replica cannot catch up from the log alone.
    pub has_data: bool,
    pub restore_evidence: RestoreEvidence,
    /// What this process erased for space as a voter, until it rejoins.
    pub erased_state: Option<ErasedState>,
    /// The last request of an operator to override the restart rule.
    pub forced_start: Option<ForcedStart>,
    /// The era that this process entered when it last overrode the restart rule.
    pub forced_era: Era,
    /// The latest era in which a peer is known to have led or to have flushed an entry.
    pub latest_peer_era: Era,
    /// See [`crate::Node::set_batching`].
    pub is_batching: bool,
    pub health: Health,
    pub peer_damage: PeerDamage,
    pub peer_fullness: PeerFullness,
    pub processes: ProcessTable,
    /// A vote or an acknowledgement counts only if it echoes this.
    pub nonce: Nonce,
    reported_configuration: LogPosition,
    held_messages: Vec<(Term, ReplicaIndex, ConsensusMessage)>,
}

impl Context {
    pub fn new(config: NodeConfig, now: Timestamp) -> Self {
        let seed = derive_seed(derive_seed(config.seed, now.0), config.index.0.into());
        let mut random = Random::new(seed);
        let mut raft = Raft::new(&config);
        raft.store_mut().track_starts(config.start_record, seed);
        Self {
            config,
            clock: Clock::new(now, config.timeouts.heartbeat),
            health: Health::default(),
            processes: ProcessTable::new(config.index, now, &mut random),
            nonce: Nonce(random.next_u64()),
            reported_configuration: LogPosition::default(),
            random,
            raft,
            read_rounds: ReadRounds::new(&config),
            outputs: OutputQueue::default(),
            has_data: false,
            restore_evidence: RestoreEvidence::default(),
            is_batching: false,
            erased_state: None,
            forced_start: None,
            forced_era: Era(0),
            latest_peer_era: Era(0),
            peer_damage: PeerDamage::default(),
            peer_fullness: PeerFullness::default(),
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

    /// How long a follower waits for its leader: less than the failure timeout, as long as no member
    /// has observed much jitter.
    pub fn compute_detection_timeout(&self) -> Duration {
        let timeouts = &self.config.timeouts;
        let jitter = self.clock.recent_jitter().max(self.health.find_max_peer_jitter());
        let timeout = timeouts.heartbeat + JITTER_TIMEOUT_FACTOR * jitter.min(timeouts.election);
        if timeout < timeouts.election {
            timeout.max(timeouts.min_election)
        } else {
            self.compute_failure_timeout()
        }
    }

    /// The last configuration in the log, by which this replica counts.
    pub fn configuration(&self) -> &Configuration {
        self.raft.configurations().latest()
    }

    pub fn membership(&self) -> &Membership {
        &self.configuration().membership
    }

    /// The era of the last applied entry.
    pub fn applied_era(&self) -> Era {
        self.raft.store().applied_position().term.era()
    }

    /// Enters a term above all that an absent replica can have reached by elections.
    pub fn start_era(&mut self) {
        self.enter_era(Era(self.raft.term().era().0 + 1).max(self.config.min_new_era));
        self.restore_evidence.fencing_era = self.raft.term().era();
    }

    /// Does nothing if the current term is of `era` or a later one.
    pub fn enter_era(&mut self, era: Era) {
        if self.raft.term().era() < era {
            tracing::warn!(%era, "starting an era; entries that its leader lacks are abandoned");
            self.raft.become_follower(era.first_term(), None);
        }
    }

    /// Whether this process has overridden the restart rule, and has applied no entry of that era yet.
    pub fn is_resuming(&self) -> bool {
        self.applied_era() < self.forced_era
    }

    /// Returns every other replica, whether it votes or not.
    pub fn list_peers(&self) -> Vec<ReplicaIndex> {
        let members = self.configuration().list_members().into_iter();
        members.filter(|&index| index != self.config.index).collect()
    }

    /// Returns the order in which voters with equal logs campaign, from 0. Unfit ones come last.
    pub fn get_rank(&self, index: ReplicaIndex) -> u32 {
        let get_key = |index: ReplicaIndex| {
            let is_fit = match index == self.config.index {
                true => self.health.is_fit(self.clock.driver_time()),
                false => self.health.is_peer_fit(index) != Some(false),
            };
            (!is_fit, index.0.wrapping_sub(self.config.preferred_leader.0))
        };
        let voters = self.membership().voters.iter();
        voters.filter(|&&voter| get_key(voter) < get_key(index)).count() as u32
    }

    /// Must precede any output that relies on a new configuration.
    pub fn report_configuration(&mut self) {
        let position = self.configuration().position;
        if std::mem::replace(&mut self.reported_configuration, position) != position {
            let configuration = Box::new(self.configuration().clone());
            self.outputs.push_back(NodeOutput::ConfigurationAdopted(configuration));
        }
    }

    /// Sends `message` once the current term and vote are flushed.
    pub fn send_message(&mut self, to: ReplicaIndex, message: ConsensusMessage) {
        self.report_configuration();
        let is_exempt = match message {
            // These say nothing about the current term.
            ConsensusMessage::RestartQuery { .. }
            | ConsensusMessage::RestartResponse(_)
            | ConsensusMessage::RecordResponse { .. }
            | ConsensusMessage::Integrity(..)
            | ConsensusMessage::HealthReport(_)
            | ConsensusMessage::Superseded
            | ConsensusMessage::Removed(_) => true,
            // These promise nothing. After a restart, a full log has no space for a new term until the
            // leader has sent its frontier or a snapshot, for which it needs them.
            ConsensusMessage::AppendRejection { .. }
            | ConsensusMessage::SnapshotRequest { .. }
            | ConsensusMessage::SnapshotResponse { .. } => !self.raft.store().has_log_space(),
            ConsensusMessage::VoteResponse(_) => Mutant::UnflushedVote.is_active(),
            _ => false,
        };
        if is_exempt || self.raft.is_hard_state_flushed() {
            self.release_message(to, message);
        } else if self.held_messages.len() < MAX_HELD_MESSAGES.get() {
            self.held_messages.push((self.raft.term(), to, message));
        }
    }

    /// A message must name the restarts that are known when it leaves, not when it was built.
    fn release_message(&mut self, to: ReplicaIndex, message: ConsensusMessage) {
        // The list of a superseded process would present the message as its successor's.
        if !self.processes.is_superseded() {
            let processes = self.processes.list().clone();
            self.outputs.push_back(NodeOutput::Message { to, message, processes });
        }
    }

    pub fn handle_flush(&mut self) {
        self.raft.handle_flush();
        if self.raft.is_hard_state_flushed() {
            // A vote of an earlier term may have been overwritten before any flush covered it.
            for (term, to, message) in std::mem::take(&mut self.held_messages) {
                if term == self.raft.term() {
                    self.release_message(to, message);
                }
            }
        }
    }

    /// Also drops the held vote requests, whose answers would echo the old nonce and not count.
    pub fn renew_nonce(&mut self) {
        self.nonce = Nonce(self.random.next_u64());
        self.held_messages.retain(|(.., message)| {
            !matches!(
                message,
                ConsensusMessage::VoteRequest(_) | ConsensusMessage::RecordRequest(_)
            )
        });
    }

    /// Withdraws all votes and acknowledgements of this process, as a restart would.
    pub fn renew_process_id(&mut self) {
        self.held_messages.clear();
        let membership = &self.raft.configurations().applied().membership;
        self.processes.renew_own_id(&mut self.random, membership);
    }

    /// Stops using the store. The flush that the held messages wait for will never complete.
    pub fn detach_store(&mut self) {
        self.held_messages.clear();
        self.restore_evidence.is_disk_current = false;
        self.raft.detach_store();
    }

    pub fn report_crash_point(&mut self, point: CrashPoint) {
        self.outputs.push_back(NodeOutput::CrashPoint(point));
    }
}
