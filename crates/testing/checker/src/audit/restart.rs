//! The restart rule. A process cannot tell whether its disk is an old copy, so before it takes part it
//! learns from its peers what it may have forgotten.

use std::collections::BTreeMap;

use flushline_protocol::{Configuration, Fingerprint, LogPosition, Membership, ReplicaIndex, Term};

use super::membership::is_restart_covered;

#[derive(Clone, Default)]
pub(super) struct RestartAudit {
    /// The lowest term and position that each peer reported, since any of its answers may have counted.
    answers: BTreeMap<ReplicaIndex, (Term, LogPosition)>,
    /// The positions of the configurations in the answers.
    configurations: Vec<LogPosition>,
    /// Those of its queries. An answer with another one was meant for an earlier process.
    nonces: Vec<Fingerprint>,
    /// Those in which it was a voter when it joined.
    memberships: Vec<Membership>,
    own: ReplicaIndex,
    pub is_restarting: bool,
    /// The process may have voted in any term up to here.
    pub reported_term: Term,
    /// The process may have acknowledged a log up to here. It is reset once its own log is as long.
    pub reported_position: LogPosition,
}

impl RestartAudit {
    pub fn send_query(&mut self, nonce: Fingerprint) {
        self.nonces.push(nonce);
        self.nonces.dedup();
    }

    pub fn receive_answer(
        &mut self,
        from: ReplicaIndex,
        nonce: Fingerprint,
        (term, position): (Term, LogPosition),
        configuration: LogPosition,
    ) {
        if self.nonces.contains(&nonce) && (self.is_restarting || self.answers.contains_key(&from))
        {
            let lowest = self.answers.entry(from).or_insert((term, position));
            *lowest = (lowest.0.min(term), lowest.1.min(position));
            self.configurations.push(configuration);
            self.configurations.dedup();
            // A peer that has lost an unsaved suffix since its first answer can no longer supply it.
            let required = self.find_required_value(|(_, position)| position);
            self.reported_position = self.reported_position.min(required.unwrap_or_default());
        }
    }

    /// Call it when the process votes, campaigns or acknowledges. Returns false if that is too early:
    /// some quorum with the process has no other replica or witness that has answered.
    pub fn join_shard(&mut self, own: ReplicaIndex, configuration: &Configuration) -> bool {
        // Where the answers name other configurations, it is unknown which of them were needed.
        if !std::mem::take(&mut self.is_restarting)
            || self.configurations.iter().any(|&position| position != configuration.position)
        {
            return true;
        }
        let memberships = configuration.iter_memberships().filter(|it| it.voters.contains(&own));
        (self.own, self.memberships) = (own, memberships.cloned().collect());
        let Some(term) = self.find_required_value(|(term, _)| term) else { return false };
        self.reported_term = term;
        self.reported_position =
            self.find_required_value(|(_, position)| position).unwrap_or_default();
        true
    }

    /// Returns the `reported_position` that a restarting process would get by joining now.
    pub fn predict_position(
        &self,
        own: ReplicaIndex,
        configuration: &Configuration,
    ) -> LogPosition {
        let mut joined = self.clone();
        joined.join_shard(own, configuration);
        joined.reported_position
    }

    /// Returns the lowest value such that the answers up to it suffice, because the process may have
    /// joined with only those. Returns `None` if all answers together do not suffice.
    fn find_required_value<T: Copy + Default + Ord>(
        &self,
        get_value: impl Fn((Term, LogPosition)) -> T,
    ) -> Option<T> {
        let is_sufficient = |&limit: &T| {
            let has_answered = |member| {
                member == self.own
                    || self.answers.get(&member).is_some_and(|&answer| get_value(answer) <= limit)
            };
            self.memberships.iter().all(|membership| is_restart_covered(membership, has_answered))
        };
        let limits = self.answers.values().map(|&answer| get_value(answer));
        limits.chain([T::default()]).filter(is_sufficient).min()
    }
}
