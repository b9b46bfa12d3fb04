//! Decides when a leader asks which witness to record its position.
//!
//! An entry that two replicas have flushed lacks only a third voter. The third replica is preferred, because
//! it writes the entry anyway. If it is late, the faster witness gets the position, and if that is late too,
//! the others. A witness has one request in flight, so its load does not grow with that of the shard.

use std::time::Duration;

use flushline_protocol::{
    ConsensusMessage, FollowerStatus, LogPosition, Lsn, Nonce, RecordRequest, ReplicaIndex,
    Timestamp,
};

use crate::context::Context;

/// How long a commit waits for a third replica that has flushed all earlier commits.
const THIRD_REPLICA_TIMEOUT: Duration = Duration::from_millis(1);
/// How long a commit waits for the fastest witness.
const FALLBACK_TIMEOUT: Duration = Duration::from_millis(3);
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
}

#[derive(Default)]
pub struct WitnessPeers {
    peers: Vec<WitnessPeer>,
    /// An entry of the leader's term that a quorum of replicas has flushed, or 0.
    pub replicated: Lsn,
    /// An earlier value of `replicated` that is not committed, and when a witness gets it.
    awaited_commit: Option<(Lsn, Timestamp)>,
    deadline: Option<Timestamp>,
}

impl WitnessPeers {
    pub fn update_peers(&mut self, context: &Context) {
        let indexes = context.configuration().list_witnesses();
        self.deadline.take_if(|_| indexes.is_empty());
        self.peers.retain(|peer| indexes.contains(&peer.index));
        for index in indexes {
            if self.find_peer(index).is_none() {
                self.peers.push(WitnessPeer {
                    index,
                    last_response_time: context.now(),
                    counted: Lsn(0),
                    in_flight: None,
                    last_request_time: None,
                    latency: Duration::ZERO,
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
        peer.last_response_time = context.now();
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

    /// `is_third_replica_due` says that every voter has the last commit, and gets new entries at once.
    pub fn send_due_requests(
        &mut self,
        context: &mut Context,
        is_heartbeat: bool,
        is_third_replica_due: bool,
    ) {
        let (now, committed) = (context.now(), context.raft.committed_lsn());
        self.awaited_commit.take_if(|(lsn, _)| *lsn <= committed);
        self.deadline = None;
        if self.replicated > committed {
            let timeout = if is_third_replica_due { THIRD_REPLICA_TIMEOUT } else { Duration::ZERO };
            let (_, time) = *self.awaited_commit.get_or_insert((self.replicated, now + timeout));
            self.deadline = if now < time { Some(time) } else { self.request_commit(context) };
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
                peer.send_request(context, self.replicated);
            }
        }
    }

    /// Sends `replicated` to the fastest voting witness that is not late, unless that has a request in flight.
    /// Returns when it will be late.
    fn request_commit(&mut self, context: &mut Context) -> Option<Timestamp> {
        let get_deadline = |peer: &WitnessPeer| Some(peer.in_flight?.1 + FALLBACK_TIMEOUT);
        let candidates = self.peers.iter_mut().filter(|peer| {
            let mut memberships = context.configuration().iter_memberships();
            memberships.any(|membership| membership.witnesses.contains(&peer.index))
                && peer.counted < self.replicated
                && get_deadline(peer).is_none_or(|deadline| context.now() < deadline)
        });
        let peer = candidates.min_by_key(|peer| peer.latency)?;
        if peer.in_flight.is_none() {
            peer.send_request(context, self.replicated);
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
    let request = RecordRequest {
        term,
        nonce: context.nonce,
        position: if lsn > Lsn(0) { LogPosition { term, lsn } } else { LogPosition::default() },
        configuration: Box::new(context.raft.configurations().find_up_to(lsn).clone()),
    };
    context.send_message(witness, ConsensusMessage::RecordRequest(request));
}
