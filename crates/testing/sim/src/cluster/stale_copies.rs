//! Repeats consensus messages of earlier terms, when their receiver expects one of the same type.
//!
//! A random delay almost never hits that moment: the same two replicas must have the same roles again,
//! and the receiver waits for a message only during one round trip.

use std::collections::BTreeMap;
use std::mem::{Discriminant, discriminant};

use flushline_protocol::{ConsensusMessage, PeerMessage, ReplicaId, Term};
use flushline_random::Random;
use rustc_hash::FxHashMap;

use super::network::Packet;

/// For each link and message type.
const MAX_RETAINED_TERMS: usize = 4;

/// The sender, the receiver and the message type.
type StreamKey = (ReplicaId, ReplicaId, Discriminant<ConsensusMessage>);

pub struct StaleCopies {
    probability: f64,
    last_packets: FxHashMap<StreamKey, BTreeMap<Term, Packet>>,
}

impl StaleCopies {
    pub fn new(percent: f64) -> Self {
        Self { probability: percent / 100.0, last_packets: FxHashMap::default() }
    }

    /// Retains `packet`, and may return the last one of its link and type in an earlier term.
    pub fn sample_copy(&mut self, packet: &Packet, random: &mut Random) -> Option<Packet> {
        let Packet::Peer { from, to, message: PeerMessage::Consensus(message, _) } = packet else {
            return None;
        };
        let term = get_term(message).filter(|_| self.probability > 0.0)?;
        let packets = self.last_packets.entry((*from, *to, discriminant(message))).or_default();
        packets.insert(term, packet.clone());
        if packets.len() > MAX_RETAINED_TERMS {
            packets.pop_first();
        }
        let earlier = Vec::from_iter(packets.range(..term).map(|(_, packet)| packet));
        let is_sampled = !earlier.is_empty() && random.sample_bool(self.probability);
        is_sampled.then(|| random.sample_choice(&earlier).clone())
    }
}

fn get_term(message: &ConsensusMessage) -> Option<Term> {
    use ConsensusMessage::*;
    Some(match message {
        Append(append) => append.term,
        SnapshotChunk(chunk) => chunk.term,
        PreVoteRequest(request) | VoteRequest(request) => request.term,
        PreVoteResponse(response) | VoteResponse(response) => response.term,
        RestartResponse(response) => response.term,
        RecordRequest(request) => request.term,
        AppendResponse { term, .. }
        | FlushReport { term, .. }
        | RecordResponse { term, .. }
        | AppendRejection { term, .. }
        | TimeoutNow { term }
        | SnapshotRequest { term, .. }
        | SnapshotResponse { term, .. } => *term,
        RestartQuery { .. } | Integrity(..) | Superseded | Removed(_) | HealthReport(_) => {
            return None;
        }
    })
}
