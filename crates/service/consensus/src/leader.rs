//! The state of a replica that leads one term.

use std::time::Duration;

use bytes::{Bytes, BytesMut};
use flushline_protocol::{
    Append, ConsensusMessage, LogPosition, Lsn, ReadRound, ReplicaIndex, Term, Timestamp,
};
use flushline_store::ReadToken;

use crate::context::Context;
use crate::flush_stall::{FlushStallDetector, StallAction};
use crate::snapshot::SnapshotSender;
use crate::{NodeOutput, TransferError};

/// The number of proposed but unapplied entries at which `has_capacity` becomes false.
const MAX_UNAPPLIED_ENTRIES: u64 = 1 << 16;
/// In election timeouts: how long a leader continues without responses from a quorum.
const QUORUM_TIMEOUT_FACTOR: u32 = 2;
/// In election timeouts: how long a snapshot stays pinned for a follower that does not respond.
const SNAPSHOT_TIMEOUT_FACTOR: u32 = 20;

pub struct Leader {
    pub term: Term,
    phase: Phase,
    peers: Vec<Peer>,
    /// Proposed since the last `advance`.
    proposals: Vec<Bytes>,
    pub payload_buffer: BytesMut,
    heartbeat_deadline: Timestamp,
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

struct Peer {
    index: ReplicaIndex,
    last_response_time: Timestamp,
    sent_round: ReadRound,
    has_requested_snapshot: bool,
    snapshot: Option<SnapshotSender>,
}

impl Peer {
    fn has_responded_within(&self, context: &Context, timeout: Duration) -> bool {
        context.now() - self.last_response_time <= timeout
    }

    fn is_responsive(&self, context: &Context) -> bool {
        self.has_responded_within(context, 2 * context.config.timeouts.heartbeat)
    }

    /// Whether the peer has acknowledged a position that the store's own log still holds.
    fn is_within_log(&self, context: &Context) -> bool {
        let base = context.raft.store().log().base_position().lsn;
        context.raft.get_acknowledged_lsn(self.index) >= base.max(Lsn(1))
    }

    /// Sends the new entries, or an empty append if only the read round is new.
    fn send_appends(&mut self, context: &mut Context) {
        let read_round = context.read_rounds.get_assigned_round(self.index);
        let slices = context.raft.take_appends(self.index);
        let needs_heartbeat = slices.is_empty() && read_round > self.sent_round;
        let heartbeat = needs_heartbeat.then(|| context.raft.build_heartbeat(self.index));
        self.sent_round = read_round;
        for slice in slices.into_iter().chain(heartbeat) {
            let append = Append {
                term: context.raft.term(),
                nonce: context.get_nonce(self.index),
                previous: slice.previous,
                entries: slice.entries,
                frontier: context.raft.committed_lsn(),
                read_round,
            };
            context.send_message(self.index, ConsensusMessage::Append(append));
        }
    }

    fn end_snapshot(&mut self, context: &mut Context) {
        self.has_requested_snapshot = false;
        if self.snapshot.take().is_some() && context.raft.is_awaiting_snapshot(self.index) {
            context.raft.end_snapshot(self.index);
        }
    }
}

impl Leader {
    pub fn new(context: &Context) -> Self {
        let create_peer = |index| Peer {
            index,
            last_response_time: context.now(),
            sent_round: ReadRound(0),
            has_requested_snapshot: false,
            snapshot: None,
        };
        Self {
            term: context.raft.term(),
            phase: Phase::Starting,
            peers: context.config.iter_peers().map(create_peer).collect(),
            proposals: Vec::new(),
            payload_buffer: BytesMut::new(),
            heartbeat_deadline: context.now(),
            stall_detector: FlushStallDetector::default(),
            snapshot_count: 0,
        }
    }

    pub fn is_serving(&self) -> bool {
        self.phase == Phase::Serving
    }

    pub fn has_capacity(&self, context: &Context) -> bool {
        self.is_serving()
            && !context.raft.store().is_full()
            && self.next_position(context).lsn.0 - context.raft.applied_lsn().0
                <= MAX_UNAPPLIED_ENTRIES
    }

    pub fn next_position(&self, context: &Context) -> LogPosition {
        let lsn = context.raft.last_position().lsn.0 + self.proposals.len() as u64 + 1;
        LogPosition { term: self.term, lsn: Lsn(lsn) }
    }

    pub fn queue_proposal(&mut self, payload: Bytes) {
        self.proposals.push(payload);
    }

    pub fn next_deadline(&self, context: &Context) -> Timestamp {
        let mut snapshots = self.peers.iter().filter_map(|peer| peer.snapshot.as_ref());
        if !self.proposals.is_empty() || snapshots.any(SnapshotSender::can_read_chunk) {
            return context.now();
        }
        let read_deadline = context.read_rounds.next_deadline();
        read_deadline
            .map_or(self.heartbeat_deadline, |deadline| deadline.min(self.heartbeat_deadline))
    }

    fn find_peer(&mut self, index: ReplicaIndex) -> Option<&mut Peer> {
        self.peers.iter_mut().find(|peer| peer.index == index)
    }

    /// Handles a follower's message of this term.
    pub fn handle_response(
        &mut self,
        context: &mut Context,
        from: ReplicaIndex,
        message: ConsensusMessage,
    ) {
        let is_serving = self.is_serving();
        let Some(peer) = self.find_peer(from) else { return };
        let expected_nonce = context.get_nonce(from);
        match message {
            ConsensusMessage::AppendResponse { nonce, flushed, read_round, .. }
                if nonce == expected_nonce =>
            {
                context.raft.handle_acknowledgement(from, flushed);
                let confirmed = context.read_rounds.handle_response(from, read_round);
                let confirmed = confirmed.filter(|_| is_serving);
                context.outputs.extend(confirmed.map(NodeOutput::ReadRoundConfirmed));
            }
            ConsensusMessage::AppendRejection { nonce, rejected, hint, .. }
                if nonce == expected_nonce =>
            {
                context.raft.handle_rejection(from, rejected, hint);
            }
            ConsensusMessage::SnapshotRequest { nonce, .. } if nonce == expected_nonce => {
                peer.has_requested_snapshot = true;
            }
            ConsensusMessage::SnapshotResponse { transfer_number, next_index, .. } => {
                let sender = peer.snapshot.as_mut();
                match (
                    sender.filter(|sender| sender.transfer_number() == transfer_number),
                    next_index,
                ) {
                    (Some(sender), Some(index)) => sender.release_chunks_below(index),
                    (Some(_), None) => peer.end_snapshot(context),
                    (None, _) => return,
                }
            }
            _ => return,
        }
        peer.last_response_time = context.now();
    }

    pub fn handle_peer_restart(&mut self, context: &mut Context, index: ReplicaIndex) {
        if let Some(peer) = self.find_peer(index) {
            peer.end_snapshot(context);
            context.raft.discard_acknowledgements(index);
        }
    }

    pub fn handle_block_loaded(&mut self, token: ReadToken) {
        for sender in self.peers.iter_mut().filter_map(|peer| peer.snapshot.as_mut()) {
            sender.handle_block_loaded(token);
        }
    }

    /// Requires `is_serving`. The node does not serve again in this term.
    pub fn start_transfer(
        &mut self,
        context: &mut Context,
        target: ReplicaIndex,
    ) -> Result<(), TransferError> {
        let peer = self.find_peer(target).ok_or(TransferError::UnknownReplica(target))?;
        let timeout = context.config.timeouts.election;
        if !peer.has_responded_within(context, timeout) || !peer.is_within_log(context) {
            return Err(TransferError::TargetNotReady(target));
        }
        tracing::info!(term = self.term.0, target = target.0, "transferring the leadership");
        self.phase = Phase::Transferring { target, deadline: context.now() + timeout };
        self.heartbeat_deadline = context.now();
        context.outputs.push_back(NodeOutput::StoppedServing);
        Ok(())
    }

    pub fn advance(&mut self, context: &mut Context) -> Result<(), StepDownReason> {
        self.check_quorum(context)?;
        self.check_own_disk(context);
        if !self.proposals.is_empty() {
            context.raft.append_payloads(self.proposals.drain(..));
        }
        self.advance_snapshots(context);
        let is_heartbeat = context.now() >= self.heartbeat_deadline;
        if is_heartbeat {
            self.heartbeat_deadline = context.now() + context.config.timeouts.heartbeat;
        }
        let confirmed = context.read_rounds.start_due_round(context.clock.now(), is_heartbeat);
        context.outputs.extend(confirmed.map(NodeOutput::ReadRoundConfirmed));
        for peer in &mut self.peers {
            if is_heartbeat && peer.is_responsive(context) {
                context.raft.resume_probing(peer.index);
            }
            peer.send_appends(context);
        }
        self.advance_phase(context)
    }

    fn check_quorum(&self, context: &Context) -> Result<(), StepDownReason> {
        let timeout = QUORUM_TIMEOUT_FACTOR * context.compute_failure_timeout();
        let active = self.peers.iter().filter(|peer| peer.has_responded_within(context, timeout));
        let has_quorum = active.count() + 1 >= context.config.quorum_size();
        if has_quorum { Ok(()) } else { Err(StepDownReason::QuorumLost) }
    }

    fn check_own_disk(&mut self, context: &mut Context) {
        match self.stall_detector.poll_action(context) {
            Some(StallAction::AppendProbe) => self.queue_proposal(Bytes::new()),
            Some(StallAction::TransferLeadership) if self.is_serving() => {
                self.transfer_to_most_advanced_peer(context)
            }
            _ => {}
        }
    }

    /// Requires `is_serving`. Does nothing if that peer is not ready, so the caller must try again.
    pub fn transfer_to_most_advanced_peer(&mut self, context: &mut Context) {
        let peers = context.config.iter_peers();
        if let Some(target) = peers.max_by_key(|&peer| context.raft.get_acknowledged_lsn(peer)) {
            let _ = self.start_transfer(context, target);
        }
    }

    fn advance_snapshots(&mut self, context: &mut Context) {
        let timeout = SNAPSHOT_TIMEOUT_FACTOR * context.config.timeouts.election;
        let mut is_backlog_needed = false;
        for peer in &mut self.peers {
            let is_reachable = peer.has_responded_within(context, timeout);
            if let Some(sender) = &peer.snapshot {
                if !is_reachable
                    || sender.is_damaged()
                    || !context.raft.is_awaiting_snapshot(peer.index)
                {
                    peer.end_snapshot(context);
                }
            } else if (peer.has_requested_snapshot || context.raft.needs_snapshot(peer.index))
                && peer.is_responsive(context)
                && !context.raft.store().is_repairing()
            {
                self.snapshot_count += 1;
                let snapshot = context.raft.start_snapshot(peer.index);
                peer.snapshot = Some(SnapshotSender::new(snapshot, self.snapshot_count));
            }
            if let Some(sender) = &mut peer.snapshot {
                sender.advance(context, peer.index);
            }
            is_backlog_needed |=
                is_reachable && (peer.snapshot.is_some() || !peer.is_within_log(context));
        }
        if !is_backlog_needed {
            context.raft.drop_backlog();
        }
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
