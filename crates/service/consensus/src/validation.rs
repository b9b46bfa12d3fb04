//! Stateless checks of peer messages. The rules of Raft assume consistent input.

use flushline_protocol::{
    Append, Configuration, ConsensusMessage, ForcedStart, LogPosition, MAX_MEMBER_COUNT,
    MAX_WITNESS_COUNT, Term,
};
use flushline_store::{MAX_RANGE_BYTES, MAX_SAMPLE_COUNT};

use crate::payload::is_valid_payload;

/// Terms and LSNs below this bound cannot overflow when they are incremented.
const COUNTER_BOUND: u64 = 1 << 62;

pub fn is_well_formed(message: &ConsensusMessage) -> bool {
    match message {
        ConsensusMessage::Append(append) => is_valid_append(append),
        ConsensusMessage::AppendRejection { term, rejected, hint, .. } => {
            is_valid_term(*term) && hint.lsn <= *rejected
        }
        ConsensusMessage::PreVoteRequest(request) | ConsensusMessage::VoteRequest(request) => {
            is_valid_term(request.term) && is_valid_position(request.last, request.term)
        }
        ConsensusMessage::PreVoteResponse(response) | ConsensusMessage::VoteResponse(response) => {
            is_valid_term(response.term)
        }
        ConsensusMessage::AppendResponse { term, .. }
        | ConsensusMessage::FlushReport { term, .. }
        | ConsensusMessage::TimeoutNow { term }
        | ConsensusMessage::SnapshotRequest { term, .. }
        | ConsensusMessage::SnapshotResponse { term, .. } => is_valid_term(*term),
        ConsensusMessage::RestartQuery { .. }
        | ConsensusMessage::Integrity(..)
        | ConsensusMessage::HealthReport(_)
        | ConsensusMessage::Superseded
        | ConsensusMessage::Removed(_) => true,
        ConsensusMessage::RestartResponse(response) => {
            is_valid_state(response.term, response.position)
                && is_valid_position(response.frontier, response.term)
                && is_valid_configuration(&response.configuration)
        }
        ConsensusMessage::RecordRequest(request) => {
            is_valid_term(request.term)
                && is_valid_position(request.position, request.term)
                && is_valid_position(request.frontier, request.term)
                && is_valid_configuration(&request.configuration)
        }
        ConsensusMessage::RecordResponse { term, position, frontier, .. } => {
            is_valid_state(*term, *position) && is_valid_position(*frontier, *term)
        }
        ConsensusMessage::SnapshotChunk(chunk) => {
            is_valid_term(chunk.term)
                && is_valid_position(chunk.position, chunk.term)
                && chunk.last_operation <= chunk.position
                && is_valid_configuration(&chunk.configuration)
                && chunk.configuration.position.lsn <= chunk.position.lsn
                && chunk.samples.len() as u64 <= MAX_SAMPLE_COUNT
                && chunk.samples.iter().all(|sample| sample.position.lsn <= chunk.position.lsn)
        }
    }
}

pub fn is_valid_forced_start(start: &ForcedStart) -> bool {
    start.members.len() <= MAX_MEMBER_COUNT
        && start.min_position.term.era() < start.era
        && start.era < Term(COUNTER_BOUND).era()
}

pub fn is_valid_configuration(configuration: &Configuration) -> bool {
    configuration.position.term.0 < COUNTER_BOUND
        && configuration.iter_memberships().all(|membership| {
            membership.epoch < COUNTER_BOUND
                && membership.iter_members().count() <= MAX_MEMBER_COUNT
                && membership.iter_witnesses().count() <= MAX_WITNESS_COUNT
                && membership.iter_members().all(|index| !membership.is_witness_index(index))
                && membership.has_quorum(|_| true)
        })
}

/// Whether a disk can hold `term` and `position`.
pub fn is_valid_state(term: Term, position: LogPosition) -> bool {
    term.0 < COUNTER_BOUND && is_valid_position(position, term)
}

/// No replica leads or campaigns in term 0.
fn is_valid_term(term: Term) -> bool {
    (1..COUNTER_BOUND).contains(&term.0)
}

fn is_valid_position(position: LogPosition, sender_term: Term) -> bool {
    position.term <= sender_term
        && position.lsn.0 < COUNTER_BOUND
        && (position.term.0 == 0) == (position.lsn.0 == 0)
}

fn is_valid_append(append: &Append) -> bool {
    let mut previous = append.previous;
    is_valid_term(append.term)
        && is_valid_position(append.previous, append.term)
        && append.entries.iter().all(|range| {
            let is_valid = (previous.term.max(Term(1))..=append.term).contains(&range.first.term)
                && range.first.lsn.0 == previous.lsn.0 + 1
                && range.data.len() <= MAX_RANGE_BYTES
                && range.is_well_formed()
                && range.iter().all(|(_, payload)| is_valid_payload(payload));
            is_valid.then(|| previous = range.last_position()).is_some()
        })
}
