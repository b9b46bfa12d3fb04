//! Admits begins and votes. The deciding shard merges the votes of a parallel route first.

use std::cmp::Ordering;

use flushline_faults::Mutant;
use flushline_protocol::{Object, Proposal};

use super::participant::Participant;
use crate::leader::rules::proposals::get_transaction_id;
use crate::leader::rules::route::{find_deciding_shard, list_participants};

impl Participant<'_> {
    pub fn handle_proposal(&mut self, proposal: Proposal) {
        let needs_merge = proposal.route.is_parallel
            && find_deciding_shard(&proposal) == self.context.config.shard;
        let Some(id) = get_transaction_id(&proposal).filter(|_| needs_merge) else {
            return self.scheduler.admit_proposal(self.context, proposal);
        };
        if self.answer_repeated_vote(id, &proposal.prepares) {
            return;
        }
        let merged = self.transactions.merged_votes.entry(id).or_insert_with(|| proposal.clone());
        // After an accepted rollback, a transaction of an earlier term can have the same id.
        match proposal.prepares[0].position.term.cmp(&merged.prepares[0].position.term) {
            Ordering::Less => return,
            Ordering::Equal => merge_vote(merged, proposal),
            Ordering::Greater => *merged = proposal,
        }
        if merged.prepares.len() + 1 == list_participants(merged).len() {
            self.scheduler.admit_proposal(self.context, merged.clone());
        }
    }
}

/// Replaces the predictions that `merged` has for the sender of `vote` by that shard's locks and values.
fn merge_vote(merged: &mut Proposal, vote: Proposal) {
    let prepare = *vote.prepares.last().expect("a vote names its sender's prepare");
    if merged.prepares.iter().any(|other| other.shard == prepare.shard) {
        return;
    }
    let is_voted = |object: &Object| object.shard() == prepare.shard;
    merged.locks.retain(|lock| !is_voted(&lock.object));
    merged.locks.extend(vote.locks.into_iter().filter(|lock| is_voted(&lock.object)));
    if !Mutant::MergeKeepsPredictions.is_active() {
        merged.facts.retain(|fact| !is_voted(&fact.object));
    }
    merged.facts.extend(vote.facts.into_iter().filter(|fact| is_voted(&fact.object)));
    merged.lacks_space |= vote.lacks_space;
    merged.prepares.push(prepare);
}
