//! Decides when a leader asks which witness to record its position.
//!
//! An entry that two replicas have flushed lacks only a third voter. The third replica is preferred, because
//! it writes the entry anyway. If it is late, the faster witness gets the position, and if that is late too,
//! the others. A witness has one request in flight, so its load does not grow with that of the shard.
//!
//! A replica acknowledges an entry after two writes in turn, and reports it after the first. The witness's
//! write therefore overlaps the second.

use std::time::Duration;

use flushline_faults::Mutant;
use flushline_protocol::{
    ConsensusMessage, FollowerStatus, LogPosition, Lsn, Nonce, ReadRound, RecordRequest,
    ReplicaIndex, Timestamp,
};

use super::Leader;
use crate::context::Context;
use crate::restore_evidence::RestoreEvidence;

/// How long a commit waits for a third replica that has flushed all earlier commits.
const THIRD_REPLICA_TIMEOUT: Duration = Duration::from_millis(1);
/// How long a commit waits for the fastest witness.
const FALLBACK_TIMEOUT: Duration = Duration::from_millis(3);
/// The shortest interval of the requests to one witness while the leader saves CPU time by batching.
const BATCH_INTERVAL: Duration = Duration::from_millis(3);
/// In heartbeats: the interval of the requests to a witness that no commit needs.
const IDLE_INTERVAL_FACTOR: u32 = 3;

pub struct WitnessPeer {
    pub index: ReplicaIndex,
    pub last_response_time: Timestamp,
    /// The record that counts toward a quorum: the last one since any member restarted.
    pub counted: Lsn,
    /// The LSN and the time of the oldest request that no response has covered.
    in_flight: Option<(Lsn, Timestamp)>,
    last_request_time: Option<Timestamp>,
    /// A moving average of the time to a response.
    latency: Duration,
    sent_round: ReadRound,
}

#[derive(Default)]
pub struct WitnessPeers {
    peers: Vec<WitnessPeer>,
    /// A value of `ReplicaProgress::replicated` that is not covered, and when a witness gets it.
    awaited_voter: Option<(Lsn, Timestamp)>,
    deadline: Option<Timestamp>,
}

/// Each LSN is that of an entry of the leader's term, or 0. An entry of an earlier term can still be
/// replaced, so its position could be unreachable as a floor.
#[derive(Clone, Copy)]
pub struct ReplicaProgress {
    /// A quorum of replicas has flushed the log up to here.
    replicated: Lsn,
    /// No witness is needed up to here: the entries are committed, or all voters have flushed them and no
    /// quorum of replicas has acknowledged them yet.
    covered: Lsn,
    /// Every voter has flushed the last commit, and gets new entries at once.
    is_third_replica_due: bool,
}

impl Leader {
    pub(super) fn measure_replica_progress(
        &self,
        context: &Context,
        may_defer: bool,
    ) -> ReplicaProgress {
        let (configuration, committed) = (context.configuration(), context.raft.committed_lsn());
        let own_reported = context.raft.find_unmarked_lsn();
        let own = (context.config.index, *context.raft.flushed_lsn(), own_reported);
        let replicas = self.peers.iter().map(|it| (it.index, it.counted, it.reported)).chain([own]);
        let voters = replicas.filter(|(index, ..)| configuration.is_voter(*index));
        let find_quorum_lsn = |get_lsn: fn((ReplicaIndex, Lsn, Lsn)) -> Lsn| {
            let is_replicated = |&lsn: &Lsn| {
                configuration.has_replica_quorum(|index| {
                    voters.clone().any(|voter| voter.0 == index && get_lsn(voter) >= lsn)
                })
            };
            let candidates = voters.clone().map(get_lsn).filter(|&lsn| lsn > committed);
            candidates.filter(is_replicated).max().unwrap_or(committed)
        };
        let mut replicated = find_quorum_lsn(|(_, _, reported)| reported);
        if Mutant::UnreplicatedPositionRecorded.is_active() {
            replicated = replicated.max(own_reported);
        }
        let lowest = voters.clone().map(|(_, _, reported)| reported).min().unwrap_or_default();
        let is_acknowledged = find_quorum_lsn(|(_, counted, _)| counted) > committed;
        let to_own_lsn = |lsn: Lsn| if lsn >= self.first_lsn { lsn } else { Lsn(0) };
        ReplicaProgress {
            replicated: to_own_lsn(replicated),
            covered: to_own_lsn(if is_acknowledged { committed } else { committed.max(lowest) }),
            is_third_replica_due: !may_defer && lowest >= committed.max(self.first_lsn),
        }
    }
}

impl WitnessPeers {
    pub fn update_peers(&mut self, context: &mut Context) {
        let indexes = context.configuration().list_witnesses();
        self.deadline.take_if(|_| indexes.is_empty());
        self.peers.retain(|peer| indexes.contains(&peer.index));
        for index in indexes {
            if self.find_peer(index).is_none() {
                context.read_rounds.track_witness(index);
                self.peers.push(WitnessPeer {
                    index,
                    last_response_time: context.now(),
                    counted: Lsn(0),
                    in_flight: None,
                    last_request_time: None,
                    latency: Duration::ZERO,
                    sent_round: context.read_rounds.get_assigned_round(index),
                });
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.peers.is_empty()
    }

    pub fn iter(&self) -> std::slice::Iter<'_, WitnessPeer> {
        self.peers.iter()
    }

    pub fn find_peer(&self, index: ReplicaIndex) -> Option<&WitnessPeer> {
        self.peers.iter().find(|peer| peer.index == index)
    }

    pub fn next_deadline(&self) -> Option<Timestamp> {
        self.deadline
    }

    /// Requires that `position` is not beyond the leader's log.
    pub fn handle_response(
        &mut self,
        context: &mut Context,
        from: ReplicaIndex,
        nonce: Nonce,
        position: LogPosition,
    ) {
        let Some(peer) = self.peers.iter_mut().find(|peer| peer.index == from) else { return };
        // A witness whose write has stalled still answers read rounds, and must count as silent.
        let has_advanced = position.term == context.raft.term() && position.lsn > peer.counted;
        if has_advanced || peer.in_flight.is_none_or(|(lsn, _)| lsn <= peer.counted) {
            peer.last_response_time = context.now();
        }
        if nonce != context.nonce {
            return;
        }
        if position.term == context.raft.term() {
            peer.counted = peer.counted.max(position.lsn);
            context.processes.record_response(from, nonce);
        }
        if let Some((_, time)) = peer.in_flight.take_if(|(lsn, _)| *lsn <= peer.counted) {
            peer.latency = (3 * peer.latency + (context.now() - time)) / 4;
        }
    }

    pub fn discard_responses(&mut self) {
        for peer in &mut self.peers {
            (peer.counted, peer.in_flight, peer.last_request_time) = (Lsn(0), None, None);
        }
    }

    /// A request without a position needs no write.
    pub fn send_read_rounds(&mut self, context: &mut Context) {
        for peer in &mut self.peers {
            let round = context.read_rounds.get_assigned_round(peer.index);
            if std::mem::replace(&mut peer.sent_round, round) < round {
                send_record_request(context, peer.index, Lsn(0));
            }
        }
    }

    pub fn send_due_requests(
        &mut self,
        context: &mut Context,
        progress: ReplicaProgress,
        is_heartbeat: bool,
    ) {
        let (now, ReplicaProgress { replicated, covered, .. }) = (context.now(), progress);
        self.awaited_voter.take_if(|(lsn, _)| *lsn <= covered);
        self.deadline = None;
        if replicated > covered {
            let timeout =
                if progress.is_third_replica_due { THIRD_REPLICA_TIMEOUT } else { Duration::ZERO };
            let (_, time) = *self.awaited_voter.get_or_insert((replicated, now + timeout));
            self.deadline =
                if now < time { Some(time) } else { self.request_record(context, replicated) };
        }
        if !is_heartbeat {
            return;
        }
        for peer in &mut self.peers {
            let factor = if peer.in_flight.is_some() { 1 } else { IDLE_INTERVAL_FACTOR };
            let heartbeat = context.config.timeouts.heartbeat;
            if peer
                .last_request_time
                .is_none_or(|time| now - time >= heartbeat * factor - heartbeat / 2)
            {
                peer.send_request(context, replicated);
            }
        }
    }

    /// Sends `replicated` to the fastest voting witness that is not late, unless that has a request in flight.
    /// Returns when to try again.
    fn request_record(&mut self, context: &mut Context, replicated: Lsn) -> Option<Timestamp> {
        let get_deadline = |peer: &WitnessPeer| Some(peer.in_flight?.1 + FALLBACK_TIMEOUT);
        let candidates = self.peers.iter_mut().filter(|peer| {
            let mut memberships = context.configuration().iter_memberships();
            memberships.any(|membership| membership.witnesses.contains(&peer.index))
                && peer.counted < replicated
                && get_deadline(peer).is_none_or(|deadline| context.now() < deadline)
        });
        let peer = candidates.min_by_key(|peer| peer.latency)?;
        if peer.in_flight.is_none() {
            let batch_end = peer.last_request_time.map(|time| time + BATCH_INTERVAL);
            if context.is_batching && Some(context.now()) < batch_end {
                return batch_end;
            }
            peer.send_request(context, replicated);
        }
        get_deadline(peer)
    }
}

impl WitnessPeer {
    pub fn has_responded_within(&self, context: &Context, timeout: Duration) -> bool {
        context.now() - self.last_response_time <= timeout
    }

    pub fn get_status(&self, context: &Context) -> FollowerStatus {
        FollowerStatus {
            index: self.index,
            silence_ms: (context.now() - self.last_response_time).as_millis() as u64,
            acknowledged: self.counted,
            failed_snapshot_ms: 0,
        }
    }

    fn send_request(&mut self, context: &mut Context, lsn: Lsn) {
        self.in_flight.get_or_insert((lsn, context.now()));
        self.last_request_time = Some(context.now());
        send_record_request(context, self.index, lsn);
    }
}

/// Asks `witness` to record the current term, and its entry at `lsn` unless that is 0.
pub fn send_record_request(context: &mut Context, witness: ReplicaIndex, lsn: Lsn) {
    let term = context.raft.term();
    let to_position =
        |lsn| if lsn > Lsn(0) { LogPosition { term, lsn } } else { LogPosition::default() };
    let has_frontier = lsn > Lsn(0)
        && context.raft.store().log().get_term(context.raft.committed_lsn()) == Some(term)
        && RestoreEvidence::allows_frontier(context, witness);
    let request = RecordRequest {
        term,
        nonce: context.nonce,
        position: to_position(lsn),
        frontier: to_position(if has_frontier { context.raft.committed_lsn() } else { Lsn(0) }),
        configuration: Box::new(context.raft.configurations().find_up_to(lsn).clone()),
        read_round: context.read_rounds.get_assigned_round(witness),
    };
    context.send_message(witness, ConsensusMessage::RecordRequest(request));
}
