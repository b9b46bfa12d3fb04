//! "Failure detection": a follower starts no pre-vote before its timeout without another reason.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_protocol::{ConsensusMessage, ProcessList, ReplicaIndex, Term, Timestamp};

const MIN_DETECTION_TIMEOUT: Duration = Duration::from_millis(100);
const MIN_FAILURE_TIMEOUT: Duration = Duration::from_millis(250);
/// The failure timeout applies for this long after the start of a term.
const NEW_TERM_DURATION: Duration = Duration::from_millis(700);

#[derive(Default)]
pub struct PreVoteAudit {
    /// The latest term of any peer, and the arrival time of its first message.
    term_start: (Term, Timestamp),
    /// The arrival time of the last message that may have restarted the timeout.
    last_message_time: Timestamp,
    /// The term and the arrival time of the last append.
    last_append: (Term, Timestamp),
    /// The same for the last append that the process has answered at once, and so has accepted.
    last_contact: Option<(Term, Timestamp)>,
    /// Of the last event that may start a pre-vote without a timeout.
    exemption_time: Timestamp,
    /// Of the last injected fault, which may have stopped or moved the clock of the process.
    pub fault_time: Timestamp,
    /// The last one from each peer.
    process_lists: BTreeMap<ReplicaIndex, ProcessList>,
}

impl PreVoteAudit {
    pub fn allow_pre_vote(&mut self, now: Timestamp) {
        self.exemption_time = now;
    }

    pub fn record_input(
        &mut self,
        now: Timestamp,
        from: ReplicaIndex,
        message: &ConsensusMessage,
        processes: &ProcessList,
    ) {
        // A new list may reveal that the leader has restarted.
        if self.process_lists.get(&from) != Some(processes) {
            self.process_lists.insert(from, processes.clone());
            self.allow_pre_vote(now);
        }
        let term = match message {
            // A follower with a better log answers with its own pre-vote.
            ConsensusMessage::PreVoteRequest(_) => return self.allow_pre_vote(now),
            ConsensusMessage::Append(append) => {
                self.last_append = (append.term, now);
                append.term
            }
            ConsensusMessage::VoteRequest(request) => request.term,
            ConsensusMessage::SnapshotChunk(chunk) => chunk.term,
            ConsensusMessage::PreVoteResponse(vote) | ConsensusMessage::VoteResponse(vote)
                if !vote.is_granted =>
            {
                vote.term
            }
            ConsensusMessage::TimeoutNow { term }
            | ConsensusMessage::AppendResponse { term, .. }
            | ConsensusMessage::AppendRejection { term, .. }
            | ConsensusMessage::SnapshotRequest { term, .. }
            | ConsensusMessage::SnapshotResponse { term, .. } => *term,
            _ => return,
        };
        self.last_message_time = now;
        if term > self.term_start.0 {
            self.term_start = (term, now);
        }
    }

    pub fn find_error(&mut self, now: Timestamp, sent: &ConsensusMessage) -> Option<String> {
        let request = match sent {
            ConsensusMessage::PreVoteRequest(request) => request,
            ConsensusMessage::AppendResponse { term, .. } if self.last_append == (*term, now) => {
                self.last_contact = Some(self.last_append);
                return None;
            }
            _ => return None,
        };
        let (term, contact_time) = self.last_contact.take()?;
        let (silence, term_age) = (now - contact_time, self.last_message_time - self.term_start.1);
        let is_new_term = term_age < NEW_TERM_DURATION && self.fault_time < self.term_start.1;
        let timeout = if is_new_term { MIN_FAILURE_TIMEOUT } else { MIN_DETECTION_TIMEOUT };
        // An append that closely follows a reset may have been sent before it.
        let is_exempt =
            contact_time < self.exemption_time.max(self.fault_time) + MIN_DETECTION_TIMEOUT;
        let is_same_term = term == self.term_start.0 && request.term.0 == term.0 + 1;
        (is_same_term && !is_exempt && silence < timeout).then(|| {
            format!(
                "starts a pre-vote {silence:?} after an append, although the timeout is at least \
                 {timeout:?} at {term_age:?} into term {term}"
            )
        })
    }
}
