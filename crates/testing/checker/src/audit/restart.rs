//! The restart rule. A process cannot tell whether its disk is an old copy, so before it takes part it
//! learns from its peers what it may have forgotten.

use std::collections::BTreeMap;

use flushline_protocol::{Configuration, Fingerprint, LogPosition, Membership, ReplicaIndex, Term};

use super::membership::get_quorum_size;

#[derive(Default)]
pub(super) struct RestartAudit {
    /// The lowest term and position that each peer reported, since any of its answers may have counted.
    answers: BTreeMap<ReplicaIndex, (Term, LogPosition)>,
    /// The positions of the configurations in the answers.
    configurations: Vec<LogPosition>,
    /// Those of its queries. An answer with another one was meant for an earlier process.
    nonces: Vec<Fingerprint>,
    /// How many of `answers` it did not need.
    spare_answer_count: usize,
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
            let mut positions = Vec::from_iter(self.answers.values().map(|answer| answer.1));
            positions.sort_unstable();
            let highest = positions.into_iter().nth_back(self.spare_answer_count);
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
            let needed_count =
                peers.clone().count().saturating_sub(get_quorum_size(membership).saturating_sub(2));
            let (mut terms, mut positions): (Vec<_>, Vec<_>) =
                peers.filter_map(|peer| self.answers.get(peer).copied()).unzip();
            terms.sort_unstable();
            positions.sort_unstable();
            // The process may have joined with only the lowest of the answers.
            if let Some((&term, &position)) =
                terms.iter().zip(&positions).take(needed_count).next_back()
            {
                self.reported_term = self.reported_term.max(term);
                self.reported_position = self.reported_position.max(position);
            }
            self.spare_answer_count =
                self.spare_answer_count.max(terms.len().saturating_sub(needed_count));
            terms.len() >= needed_count
        };
        configuration
            .iter_memberships()
            .filter(|membership| membership.voters.contains(&own))
            .all(check_membership)
    }
}
