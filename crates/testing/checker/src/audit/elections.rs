//! The votes of one replica. A wrong vote loses data only in rare schedules, so each is audited.

use flushline_protocol::{Configuration, Fingerprint, LogPosition, ReplicaIndex, Term};
use rustc_hash::FxHashMap;

use super::membership::find_quorum_value;

/// A vote for a request this many terms before the latest one is no longer audited.
const RETAINED_TERM_COUNT: u64 = 16;

/// What one process has received and granted.
#[derive(Default)]
pub(super) struct Elections {
    /// For each candidacy, the end of its log, unless that was at least the flushed log of the
    /// process when a request arrived.
    requests: FxHashMap<(Term, ReplicaIndex), Option<LogPosition>>,
    /// The latest term in which each peer voted for the process, or that a witness has recorded.
    received_votes: FxHashMap<ReplicaIndex, (Term, Fingerprint)>,
    /// The latest term in which the process has voted or acknowledged.
    latest_term: Term,
    granted_vote: Option<(Term, ReplicaIndex)>,
}

impl Elections {
    pub fn receive_request(
        &mut self,
        from: ReplicaIndex,
        term: Term,
        last: LogPosition,
        flushed: LogPosition,
    ) {
        self.requests.retain(|key, _| key.0.0.saturating_add(RETAINED_TERM_COUNT) > term.0);
        self.requests.entry((term, from)).or_insert(Some(last)).take_if(|_| last >= flushed);
    }

    pub fn receive_vote(&mut self, from: ReplicaIndex, term: Term, nonce: Fingerprint) {
        if self.received_votes.get(&from).is_none_or(|latest| latest.0 <= term) {
            self.received_votes.insert(from, (term, nonce));
        }
    }

    pub fn discard_votes(&mut self, nonce: Fingerprint) {
        self.received_votes.retain(|_, vote| vote.1 != nonce);
    }

    /// Returns why the process may not grant this vote, if it may not.
    pub fn grant_vote(
        &mut self,
        to: ReplicaIndex,
        term: Term,
        flushed: LogPosition,
    ) -> Option<String> {
        let previous = self.granted_vote.replace((term, to));
        if let Some((_, other)) = previous.filter(|vote| vote.0 == term && vote.1 != to) {
            return Some(format!("although it voted for r{other} in that term"));
        }
        // The flush of the vote also covers a truncation that the disk lacked at the request.
        let last = (*self.requests.get(&(term, to))?)
            .filter(|&last| last < flushed && flushed.term < term)?;
        Some(format!(
            "although the candidate's log ends at {last} and its own may have reached {flushed}"
        ))
    }

    /// Returns why the process may not vote or acknowledge in `term`, if it may not.
    pub fn enter_term(&mut self, term: Term) -> Option<String> {
        self.latest_term = self.latest_term.max(term);
        (term < self.latest_term)
            .then(|| format!("although it has entered term {}", self.latest_term))
    }

    pub fn is_elected(&self, own: ReplicaIndex, term: Term, configuration: &Configuration) -> bool {
        find_quorum_value(configuration, |voter| {
            voter == own || self.received_votes.get(&voter).is_some_and(|vote| vote.0 >= term)
        })
    }
}
