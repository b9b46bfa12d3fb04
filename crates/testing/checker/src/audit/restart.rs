//! The restart rule. A process cannot tell whether its disk is an old copy, so before it takes part it
//! learns from its peers what it may have forgotten.

use std::collections::BTreeMap;

use flushline_protocol::{Configuration, LogPosition, Membership, ReplicaIndex, Term};

use super::membership::get_quorum_size;

#[derive(Default)]
pub(super) struct RestartAudit {
    /// The lowest term and position that each peer reported, since any of its answers may have counted.
    answers: BTreeMap<ReplicaIndex, (Term, LogPosition)>,
    /// The positions of the configurations in the answers.
    configurations: Vec<LogPosition>,
    pub is_restarting: bool,
    /// The process may have voted in any term up to here.
    pub reported_term: Term,
    /// The process may have acknowledged a log up to here. It is reset once its own log is as long.
    pub reported_position: LogPosition,
}

impl RestartAudit {
    pub fn receive_answer(
        &mut self,
        from: ReplicaIndex,
        (term, position): (Term, LogPosition),
        configuration: LogPosition,
    ) {
        if self.is_restarting || self.answers.contains_key(&from) {
            let lowest = self.answers.entry(from).or_insert((term, position));
            *lowest = (lowest.0.min(term), lowest.1.min(position));
            self.configurations.push(configuration);
            self.configurations.dedup();
            // A peer that has lost an unsaved suffix since its first answer can no longer supply it.
            let highest = self.answers.values().map(|answer| answer.1).max();
            self.reported_position = self.reported_position.min(highest.unwrap_or_default());
        }
    }

    /// Call it when the process votes, campaigns or acknowledges. Returns false if that is too early:
    /// some quorum with the process has no other member that has answered.
    pub fn join_shard(&mut self, own: ReplicaIndex, configuration: &Configuration) -> bool {
        // Where the answers name other configurations, it is unknown which of them were needed.
        if !std::mem::take(&mut self.is_restarting)
            || self.configurations.iter().any(|&position| position != configuration.position)
        {
            return true;
        }
        let check_membership = |membership: &Membership| {
            let peers = membership.voters.iter().filter(|&&voter| voter != own);
            let answers: Vec<_> = peers.map(|peer| self.answers.get(peer)).collect();
            let tolerated_count = get_quorum_size(membership).saturating_sub(2);
            for &&(term, position) in answers.iter().flatten().filter(|_| tolerated_count == 0) {
                self.reported_term = self.reported_term.max(term);
                self.reported_position = self.reported_position.max(position);
            }
            answers.iter().filter(|answer| answer.is_none()).count() <= tolerated_count
        };
        configuration
            .iter_memberships()
            .filter(|membership| membership.voters.contains(&own))
            .all(check_membership)
    }
}
