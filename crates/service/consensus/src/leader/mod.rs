//! The state of a replica that leads one term.

mod deferral;
mod flush_stall;
mod handover;
mod peer;
mod reconfiguration;
mod witnesses;

use flushline_faults::{Limit, LimitName, Mutant};
use flushline_protocol::{
    ConsensusMessage, FollowerStatus, LogPosition, Lsn, ReplicaIndex, Term, Timestamp,
};
use flushline_store::{LogRetention, ReadToken, WriteBatchBuilder};

use self::deferral::AppendDeferral;
use self::flush_stall::{FlushStallDetector, StallAction};
use self::peer::Peer;
use self::reconfiguration::Reconfiguration;
use self::witnesses::WitnessPeers;
pub use self::witnesses::send_record_request;
use crate::NodeOutput;
use crate::context::Context;
use crate::health::HandoverReason;
use crate::payload::encode_label_length;
use crate::snapshot::SnapshotSender;

/// The number of proposed but unapplied entries at which `has_capacity` becomes false.
const MAX_UNAPPLIED_ENTRIES: Limit<u64> = Limit::new(LimitName::UnappliedEntries, 1 << 16);
/// In election timeouts: how long a leader continues without responses from a quorum.
const QUORUM_TIMEOUT_FACTOR: u32 = 2;
/// In election timeouts: how long a snapshot stays pinned for a follower that does not respond, in
/// addition to the time that its transfer has taken.
const SNAPSHOT_TIMEOUT_FACTOR: u32 = 20;
/// An estimate of the log space that an entry needs besides its payload.
const ENTRY_OVERHEAD_BYTES: u64 = 64;

/// Whether a proposal may use a reserve of the log while a snapshot transfer throttles the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProposalPriority {
    Normal,
    High,
}

pub struct Leader {
    pub term: Term,
    /// Of the first entry of `term`.
    first_lsn: Lsn,
    election_time: Timestamp,
    phase: Phase,
    /// The other replicas.
    peers: Vec<Peer>,
    pub witnesses: WitnessPeers,
    /// The position of the configuration whose members `peers` and `witnesses` hold.
    peers_position: Option<LogPosition>,
    reconfiguration: Reconfiguration,
    /// The log space of the mutations that were proposed since the last `advance`.
    queued_bytes: u64,
    heartbeat_deadline: Timestamp,
    deferral: AppendDeferral,
    stall_detector: FlushStallDetector,
    snapshot_count: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// The first entry of the term is not applied yet.
    Starting,
    Serving,
    /// `target` has not acknowledged the whole log yet.
    Transferring {
        target: ReplicaIndex,
        deadline: Timestamp,
    },
    AwaitingSuccessor {
        deadline: Timestamp,
    },
}

/// Why a leader must step down.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StepDownReason {
    QuorumLost,
    TransferTimedOut,
}

/// `from` is a follower or a witness.
pub fn confirm_read_round(
    context: &mut Context,
    from: ReplicaIndex,
    round: flushline_protocol::ReadRound,
    is_serving: bool,
) {
    let configuration = context.raft.configurations().latest();
    let confirmed = context.read_rounds.handle_response(configuration, from, round);
    context.outputs.extend(confirmed.filter(|_| is_serving).map(NodeOutput::ReadRoundConfirmed));
}

impl Leader {
    pub fn new(context: &mut Context) -> Self {
        let mut leader = Self {
            term: context.raft.term(),
            first_lsn: context.raft.last_position().lsn,
            election_time: context.now(),
            phase: Phase::Starting,
            peers: Vec::new(),
            witnesses: WitnessPeers::default(),
            peers_position: None,
            reconfiguration: Reconfiguration::default(),
            queued_bytes: 0,
            heartbeat_deadline: context.now(),
            deferral: AppendDeferral::default(),
            stall_detector: FlushStallDetector::default(),
            snapshot_count: 0,
        };
        context.raft.restore_committed_era();
        leader.update_peers(context);
        leader
    }

    /// A removed member never receives the entry that removes it. With that entry it would neither
    /// campaign nor vote for a shorter log, although the joint configuration may still need it.
    fn update_peers(&mut self, context: &mut Context) {
        let position = context.configuration().position;
        if self.peers_position.replace(position) == Some(position) {
            return;
        }
        context.report_configuration();
        self.witnesses.update_peers(context);
        let indexes = context.list_peers();
        self.peers.retain(|peer| indexes.contains(&peer.index));
        for index in indexes {
            if self.find_peer(index).is_none() {
                self.peers.push(Peer::new(context, index));
            }
        }
    }

    pub fn is_starting(&self) -> bool {
        self.phase == Phase::Starting
    }

    pub fn is_serving(&self) -> bool {
        self.phase == Phase::Serving
    }

    pub fn has_capacity(&self, context: &Context, priority: ProposalPriority) -> bool {
        let store = context.raft.store();
        let mut snapshots = self.peers.iter().filter_map(|peer| peer.snapshot.as_ref());
        self.is_serving()
            && !store.is_full()
            && snapshots.all(|sender| {
                !sender.is_throttling(store, self.queued_bytes)
                    || priority == ProposalPriority::High && sender.has_reserve()
            })
            && context.raft.next_position().lsn.0 - context.raft.applied_lsn().0
                <= MAX_UNAPPLIED_ENTRIES.get()
    }

    /// Counts the entry against the throttles of the transfers.
    pub fn propose_mutation(
        &mut self,
        context: &mut Context,
        label: &[u8],
        batch: &WriteBatchBuilder,
    ) -> LogPosition {
        let size_bytes = (label.len() + batch.as_bytes().len()) as u64 + ENTRY_OVERHEAD_BYTES;
        for sender in self.peers.iter_mut().filter_map(|peer| peer.snapshot.as_mut()) {
            if sender.is_throttling(context.raft.store(), self.queued_bytes) {
                sender.consume_reserve(size_bytes);
            }
        }
        self.queued_bytes += size_bytes;
        context.raft.propose_entry([&encode_label_length(label, batch), label], batch)
    }

    pub fn next_deadline(&self, context: &Context) -> Timestamp {
        let mut snapshots = self.peers.iter().filter_map(|peer| peer.snapshot.as_ref());
        if context.raft.store().count_proposals() > 0
            || snapshots.any(SnapshotSender::can_read_chunk)
        {
            return context.now();
        }
        let fallback_deadlines = [
            context.read_rounds.next_deadline(),
            self.deferral.next_deadline(),
            self.witnesses.next_deadline(),
        ];
        fallback_deadlines.into_iter().flatten().fold(self.heartbeat_deadline, Ord::min)
    }

    fn find_peer(&self, index: ReplicaIndex) -> Option<&Peer> {
        self.peers.iter().find(|peer| peer.index == index)
    }

    fn find_peer_mut(&mut self, index: ReplicaIndex) -> Option<&mut Peer> {
        self.peers.iter_mut().find(|peer| peer.index == index)
    }

    pub fn list_followers(&self, context: &Context) -> Vec<FollowerStatus> {
        let describe_peer = |peer: &Peer| FollowerStatus {
            index: peer.index,
            silence_ms: (context.now() - peer.last_response_time).as_millis() as u64,
            acknowledged: context.raft.get_acknowledged_lsn(peer.index),
            failed_snapshot_ms: peer.snapshot_end_time.map_or(0, |time| {
                // A transfer that the peer has accepted counts only once it has failed too.
                let running = peer.snapshot.as_ref().filter(|sender| sender.is_accepted);
                (running.map_or(context.now(), |sender| sender.start_time) - time).as_millis()
                    as u64
            }),
        };
        let witnesses = self.witnesses.iter().map(|witness| witness.get_status(context));
        self.peers.iter().map(describe_peer).chain(witnesses).collect()
    }

    pub fn get_discarded_lsn(&self, index: ReplicaIndex) -> Lsn {
        self.find_peer(index).map_or(Lsn(0), |peer| peer.discarded)
    }

    /// Commits the longest prefix of the log that a quorum has flushed.
    pub fn advance_frontier(&mut self, context: &mut Context) {
        let committed = context.raft.committed_lsn();
        let own = (context.config.index, *context.raft.flushed_lsn());
        let peers = (self.peers.iter().map(|peer| (peer.index, peer.counted)))
            .chain(self.witnesses.iter().map(|witness| (witness.index, witness.counted)));
        let flushed = peers.clone().chain([own]);
        let has_flushed = |member, lsn| flushed.clone().any(|it| it.0 == member && it.1 >= lsn);
        let is_saved = |&lsn: &Lsn| match &context.configuration().next {
            _ if Mutant::NonVoterCounts.is_active() => {
                let holders = flushed.clone().filter(|(_, end)| *end >= lsn);
                holders.count() >= context.membership().quorum_size()
            }
            _ if Mutant::CommitWithoutThirdVoter.is_active() => {
                context.configuration().has_replica_quorum(|index| has_flushed(index, lsn))
            }
            Some(next) if Mutant::JointQuorumIgnored.is_active() => {
                next.has_quorum(|index| has_flushed(index, lsn))
            }
            _ => context.configuration().has_quorum(|index| has_flushed(index, lsn)),
        };
        let candidates = flushed.clone().map(|(_, lsn)| lsn).filter(|&lsn| lsn > committed);
        if let Some(lsn) = candidates.filter(is_saved).max() {
            for (index, _) in peers.filter(|(_, end)| *end >= lsn) {
                context.processes.assert_response_is_current(index);
            }
            let has_flushed = |index| self.find_peer(index).is_some_and(|peer| peer.counted >= lsn);
            if context.is_batching {
                context.read_rounds.prefer_quorum(has_flushed);
            }
            context.raft.commit_up_to(lsn);
            let is_own_entry = context.raft.store().log().get_term(lsn) == Some(self.term);
            assert!(
                is_own_entry || context.raft.committed_lsn() == committed,
                "a quorum of copies has committed entry {lsn}, which is of an earlier term"
            );
        }
    }

    /// Handles a follower's message of this term.
    pub fn handle_response(
        &mut self,
        context: &mut Context,
        from: ReplicaIndex,
        message: ConsensusMessage,
    ) {
        let is_serving = self.is_serving();
        let Some(peer) = self.find_peer_mut(from) else { return };
        match message {
            ConsensusMessage::AppendResponse { nonce, flushed, read_round, .. } => {
                context.raft.handle_acknowledgement(from, flushed);
                peer.snapshot_end_time.take_if(|_| flushed > Lsn(0));
                peer.needs_merged_snapshot &= flushed == Lsn(0);
                if nonce == context.nonce && flushed <= context.raft.last_position().lsn {
                    (peer.counted, peer.reported) =
                        (peer.counted.max(flushed), peer.reported.max(flushed));
                    context.processes.record_response(from, nonce);
                }
                confirm_read_round(context, from, read_round, is_serving);
            }
            ConsensusMessage::FlushReport { flushed, .. }
                if flushed <= context.raft.last_position().lsn =>
            {
                peer.reported = peer.reported.max(flushed);
            }
            ConsensusMessage::AppendRejection { rejected, hint, .. } => {
                context.raft.handle_rejection(from, rejected, hint);
            }
            ConsensusMessage::SnapshotRequest { is_final, .. } => {
                (peer.has_requested_snapshot, peer.may_match_log) = (true, !is_final)
            }
            ConsensusMessage::SnapshotResponse { transfer_number, progress, .. } => {
                let sender = peer.snapshot.as_mut();
                match (
                    sender.filter(|sender| sender.transfer_number() == transfer_number),
                    progress,
                ) {
                    (Some(sender), Some(progress)) => {
                        sender.handle_progress(&context.clock, &progress)
                    }
                    (Some(_), None) => {
                        peer.snapshot_end_time.get_or_insert(context.now());
                        peer.needs_merged_snapshot = true;
                        peer.end_snapshot(context)
                    }
                    (None, _) => return,
                }
            }
            _ => return,
        }
        (peer.last_response_time, peer.is_bypassed) = (context.now(), false);
    }

    /// Asks every follower to acknowledge again: `index` may have forgotten another member's restart.
    pub fn handle_peer_restart(&mut self, context: &mut Context, index: ReplicaIndex) {
        self.peers.iter_mut().for_each(|peer| (peer.counted, peer.reported) = (Lsn(0), Lsn(0)));
        self.witnesses.discard_responses();
        context.read_rounds.discard_confirmation(index);
        self.heartbeat_deadline = context.now();
        if let Some(peer) = self.find_peer_mut(index) {
            peer.discarded = peer.discarded.max(context.raft.get_acknowledged_lsn(index));
            peer.end_snapshot(context);
            context.raft.discard_acknowledgements(index);
        }
    }

    pub fn handle_block_loaded(&mut self, token: ReadToken) {
        for sender in self.peers.iter_mut().filter_map(|peer| peer.snapshot.as_mut()) {
            sender.handle_block_loaded(token);
        }
    }

    pub fn advance(&mut self, context: &mut Context) -> Result<(), StepDownReason> {
        self.check_quorum(context)?;
        self.check_own_disk(context);
        let is_heartbeat = context.now() >= self.heartbeat_deadline;
        if is_heartbeat && self.is_serving() && context.health.is_slow(context.clock.driver_time())
        {
            self.hand_over(context, HandoverReason::Slow);
        }
        self.evade_read_stall(context);
        self.advance_reconfiguration(context, is_heartbeat);
        self.append_proposals(context);
        self.advance_snapshots(context);
        self.retain_log(context);
        if is_heartbeat {
            let (now, default) = (context.clock.driver_time(), context.config.timeouts.heartbeat);
            self.heartbeat_deadline =
                context.now() + context.health.get_heartbeat_interval(now, default);
        }
        let (configuration, now) = (context.raft.configurations().latest(), context.now());
        let confirmed = context.read_rounds.start_due_round(configuration, now, is_heartbeat);
        context.outputs.extend(confirmed.map(NodeOutput::ReadRoundConfirmed));
        self.witnesses.send_read_rounds(context);
        let may_defer = self.may_defer_appends(context);
        for peer in &mut self.peers {
            if is_heartbeat && peer.is_responsive(context) {
                context.raft.resume_probing(peer.index);
            }
            peer.send_appends(context, may_defer);
        }
        if !self.witnesses.is_empty() {
            let progress = self.measure_replica_progress(context, may_defer);
            self.witnesses.send_due_requests(context, progress, is_heartbeat);
        }
        self.advance_phase(context)
    }

    fn may_defer_appends(&mut self, context: &Context) -> bool {
        if !context.is_batching || !self.is_serving() {
            self.deferral = AppendDeferral::default();
            return false;
        }
        self.deferral.track_commits(context)
    }

    pub fn append_proposals(&mut self, context: &mut Context) {
        if context.raft.store().count_proposals() > 0 {
            context.raft.append_proposals();
            self.queued_bytes = 0;
            self.update_peers(context);
        }
    }

    fn check_quorum(&self, context: &Context) -> Result<(), StepDownReason> {
        let timeout = QUORUM_TIMEOUT_FACTOR * context.compute_failure_timeout();
        let has_quorum =
            context.configuration().has_quorum(|index| match self.witnesses.find_peer(index) {
                Some(witness) => witness.has_responded_within(context, timeout),
                None => self
                    .find_peer(index)
                    .is_none_or(|peer| peer.has_responded_within(context, timeout)),
            });
        if has_quorum || Mutant::IsolatedLeaderStays.is_active() {
            Ok(())
        } else {
            Err(StepDownReason::QuorumLost)
        }
    }

    fn check_own_disk(&mut self, context: &mut Context) {
        // A start or a transfer waits for the end of the log, which the probes of a slow disk would keep moving.
        if !self.is_serving() {
            return;
        }
        match self.stall_detector.poll_action(context) {
            Some(StallAction::AppendProbe) => {
                _ = context.raft.propose_entry([&[], &[]], &WriteBatchBuilder::default())
            }
            Some(StallAction::TransferLeadership) => self.transfer_to_best_peer(context),
            None => {}
        }
    }

    /// Only then may a snapshot pass the damage on. Otherwise its receivers could form a quorum, and
    /// the last good copy would fall behind the retained log.
    fn is_damage_final(&self, context: &Context) -> bool {
        let store = context.raft.store();
        store.is_repairing() && !store.has_unlocated_damage() && {
            let ranges = store.list_damaged_ranges();
            self.peers.iter().all(|peer| peer.lacks_good_copy(context, &ranges))
        }
    }

    /// A learner gets no damage, because its promotion would delete the disk that it replaces.
    fn advance_snapshots(&mut self, context: &mut Context) {
        if context.raft.store().is_repairing() {
            // Such a peer may have a good copy, so it gets an append with `is_repairing` first.
            let peers = self.peers.iter_mut().filter(|peer| peer.may_match_log);
            peers.for_each(|peer| peer.end_snapshot(context));
        }
        let is_damage_final = self.is_damage_final(context);
        // A snapshot from before the era could match a disk that the era has fenced.
        let is_entering_era = context.raft.applied_lsn() < context.raft.committed_lsn()
            && context.applied_era() < self.term.era();
        let timeout = SNAPSHOT_TIMEOUT_FACTOR * context.config.timeouts.election;
        for peer in &mut self.peers {
            let progress_duration =
                peer.snapshot.as_ref().map(SnapshotSender::get_progress_duration);
            let is_reachable =
                peer.has_responded_within(context, timeout + progress_duration.unwrap_or_default());
            // A follower with data may have to format, which waits until this disk verifies, and so for the
            // checkpoint of a repair. On a full disk, the tables that a transfer pins block that checkpoint.
            let yields_to_repair =
                !peer.has_requested_snapshot && context.raft.store().is_saving_repairs();
            if let Some(sender) = &peer.snapshot {
                if !is_reachable
                    || yields_to_repair && !sender.is_accepted
                    || sender.is_damaged()
                    || !context.raft.is_awaiting_snapshot(peer.index)
                {
                    peer.end_snapshot(context);
                }
            } else if peer.needs_snapshot(context)
                && peer.is_responsive(context)
                && !yields_to_repair
                && !is_entering_era
                && (!context.raft.store().is_repairing()
                    || is_damage_final && !context.membership().learners.contains_key(&peer.index))
            {
                self.snapshot_count += 1;
                let snapshot = context.raft.start_snapshot(peer.index, !peer.needs_merged_snapshot);
                peer.snapshot_lsn = Some(snapshot.position().lsn);
                let configuration = context.raft.configurations().applied().clone();
                let samples = context.raft.store().log().sample_entries(snapshot.position().lsn);
                peer.snapshot = Some(SnapshotSender::new(
                    snapshot,
                    configuration,
                    samples,
                    self.snapshot_count,
                    context,
                    peer.was_snapshot_preempted,
                ));
            }
            if let Some(sender) = &mut peer.snapshot {
                sender.advance(context, peer.index);
            }
            if !is_reachable || peer.snapshot.is_none() && peer.is_within_log(context) {
                peer.snapshot_lsn = None;
            }
        }
    }

    /// Keeps the entries that the peers lack, as long as no snapshot can replace them.
    ///
    /// Older entries could fill the disk of a peer that is low on space, which would then stop the shard's
    /// mutations. A snapshot is accepted only if it fits.
    fn retain_log(&self, context: &mut Context) {
        let Context { raft, peer_fullness, .. } = context;
        let peers = self.peers.iter().filter(|peer| {
            let has_space =
                peer.snapshot_lsn.is_some() || !peer_fullness.is_low_on_space(peer.index);
            peer.snapshot.is_some() || has_space && !raft.needs_snapshot(peer.index)
        });
        // An earlier bound, which may be from the previous leader, covers the peers that have not answered since.
        let earlier_lsn = raft.store().log_retention().preferred.unwrap_or_default();
        let get_end = |peer: &Peer| match (raft.get_acknowledged_lsn(peer.index), peer.snapshot_lsn)
        {
            (Lsn(0), None) => earlier_lsn,
            (lsn, snapshot_lsn) => lsn.max(snapshot_lsn.unwrap_or_default()),
        };
        // The next leader may have to send entries to this replica.
        let flushed_lsn = *raft.flushed_lsn();
        let retention = LogRetention {
            preferred: peers.clone().map(get_end).min().map(|lsn| lsn.min(flushed_lsn)),
            required: peers.filter(|peer| peer.snapshot_lsn.is_some()).map(get_end).min(),
        };
        raft.store_mut().set_log_retention(retention);
    }

    fn advance_phase(&mut self, context: &mut Context) -> Result<(), StepDownReason> {
        let (term, last) = (self.term, context.raft.last_position().lsn);
        match self.phase {
            Phase::Starting if context.raft.applied_lsn() == last => {
                self.phase = Phase::Serving;
                context.outputs.push_back(NodeOutput::StartedServing { term });
            }
            Phase::Transferring { deadline, .. } | Phase::AwaitingSuccessor { deadline }
                if context.now() >= deadline =>
            {
                return Err(StepDownReason::TransferTimedOut);
            }
            Phase::Transferring { target, deadline }
                if context.raft.get_acknowledged_lsn(target) == last =>
            {
                self.phase = Phase::AwaitingSuccessor { deadline };
                context.send_message(target, ConsensusMessage::TimeoutNow { term });
            }
            _ => {}
        }
        Ok(())
    }
}
