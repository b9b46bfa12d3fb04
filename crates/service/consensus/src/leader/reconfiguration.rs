//! Decides when the membership changes, and takes each change through its two entries.
//!
//! A configuration entry is appended only once the previous one is applied, and only by a leader
//! that has committed an entry of its own term.

use std::collections::BTreeSet;
use std::time::Duration;

use flushline_faults::Mutant;
use flushline_protocol::{Lsn, Membership, MembershipChange, Timestamp};

use super::Leader;
use super::witnesses::WitnessPeer;
use crate::context::Context;
use crate::membership::{MembershipError, apply_change, exclude_voter, promote_member};
use crate::payload::encode_configuration;

/// A member has caught up if it is behind the frontier by at most one or two of these.
const FRONTIER_SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// After the commit of a requested exclusion, the time in which its requester stops the member. Only
/// availability depends on it.
const PROMOTION_DELAY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Reconfiguration {
    /// The last configuration entry that this leader proposed.
    proposed: Lsn,
    /// The older one is first.
    frontier_samples: [Lsn; 2],
    sample_deadline: Timestamp,
    /// No promotion begins earlier.
    promotion_time: Timestamp,
    /// The change in progress is a requested exclusion.
    is_exclusion_requested: bool,
}

impl Leader {
    /// Requires `is_serving`.
    pub fn change_membership(
        &mut self,
        context: &mut Context,
        change: MembershipChange,
    ) -> Result<(), MembershipError> {
        if !self.is_configuration_applied(context) || context.configuration().next.is_some() {
            return Err(MembershipError::ChangeInProgress);
        }
        let next = apply_change(context.membership(), change, context.config.replica_count)?;
        if !next.voters.contains(&context.config.index) {
            return Err(MembershipError::RemovesLeader(context.config.index));
        }
        if !self.has_active_quorum(context, &next) {
            return Err(MembershipError::NoQuorum);
        }
        if matches!(change, MembershipChange::Exclude(_)) {
            let mut voters = self.peers.iter().filter(|peer| next.voters.contains(&peer.index));
            // The change stops the shard if one of them has just failed.
            if let Some(peer) =
                voters.find(|peer| !self.is_current(context, peer) || !peer.is_responsive(context))
            {
                return Err(MembershipError::LaggingMember(peer.index));
            }
            self.reconfiguration.is_exclusion_requested = true;
        }
        self.begin_change(context, next);
        Ok(())
    }

    pub(super) fn advance_reconfiguration(&mut self, context: &mut Context, is_heartbeat: bool) {
        if !self.is_serving() || !self.is_configuration_applied(context) {
            return;
        }
        if context.configuration().next.is_none()
            && std::mem::take(&mut self.reconfiguration.is_exclusion_requested)
        {
            self.reconfiguration.promotion_time = context.now() + PROMOTION_DELAY;
        }
        match &context.configuration().next {
            // The successor completes a change that removes this replica.
            Some(next) if !next.voters.contains(&context.config.index) => {
                self.transfer_to_best_peer(context)
            }
            Some(next) => self.propose_configuration(context, &next.clone(), None),
            None if is_heartbeat => {
                self.sample_frontier(context);
                self.mark_bypassed_peers(context);
                if let Some(next) = self.choose_next_membership(context) {
                    self.begin_change(context, next);
                }
            }
            None => {}
        }
    }

    fn is_configuration_applied(&self, context: &Context) -> bool {
        let mut applied = context.raft.applied_lsn();
        if Mutant::ConfigurationBeforeCommit.is_active() {
            applied = context.raft.last_position().lsn;
        }
        self.reconfiguration.proposed <= applied
    }

    fn sample_frontier(&mut self, context: &Context) {
        let Reconfiguration { frontier_samples, sample_deadline, .. } = &mut self.reconfiguration;
        if context.now() >= *sample_deadline {
            *sample_deadline = context.now() + FRONTIER_SAMPLE_INTERVAL;
            let frontier = context.raft.committed_lsn();
            let previous = Some(frontier_samples[1]).filter(|lsn| lsn.0 > 0);
            *frontier_samples = [previous.unwrap_or(frontier), frontier];
        }
    }

    fn mark_bypassed_peers(&mut self, context: &Context) {
        let (membership, timeout) = (context.membership(), context.config.timeouts.exclusion);
        if membership.needs_third_voter() && self.has_active_quorum(context, membership) {
            for peer in self.peers.iter_mut().filter(|peer| membership.voters.contains(&peer.index))
            {
                peer.is_bypassed |= !peer.has_responded_within(context, timeout);
            }
        }
    }

    /// Promotions come first, because they can make an exclusion possible.
    fn choose_next_membership(&self, context: &Context) -> Option<Membership> {
        let (current, timeout) = (context.membership(), context.config.timeouts.exclusion);
        let promotions = (self.peers.iter())
            .filter(|peer| !current.voters.contains(&peer.index) && self.may_promote(context, peer))
            .map(|peer| promote_member(current, peer.index));
        let exclusions = (self.peers.iter())
            .filter(|peer| current.voters.contains(&peer.index) && !current.needs_third_voter())
            .filter(|peer| !peer.has_responded_within(context, timeout))
            .map(|peer| exclude_voter(current, peer.index));
        let mut changes = promotions.chain(self.regroup_witnesses(context)).chain(exclusions);
        changes.find(|next| self.has_active_quorum(context, next))
    }

    /// Includes the witnesses that respond, and excludes the silent ones. Returns `None` if there are none.
    fn regroup_witnesses(&self, context: &Context) -> Option<Membership> {
        let current = context.membership();
        let is_voting = |peer: &WitnessPeer| match current.witnesses.contains(&peer.index) {
            true => peer.has_responded_within(context, context.config.timeouts.exclusion),
            false => {
                self.is_witness_current(context, peer)
                    && peer.counted >= context.configuration().position.lsn
            }
        };
        let list_witnesses = |expected| {
            let peers = self.witnesses.iter().filter(|peer| is_voting(peer) == expected);
            BTreeSet::from_iter(peers.map(|peer| peer.index))
        };
        let [witnesses, excluded_witnesses] = [true, false].map(list_witnesses);
        (witnesses != current.witnesses).then(|| Membership {
            witnesses,
            excluded_witnesses,
            ..current.clone()
        })
    }

    /// A witness has caught up with its first record, and gets few requests while no commit needs it.
    fn is_witness_current(&self, context: &Context, peer: &WitnessPeer) -> bool {
        peer.counted > Lsn(0)
            && peer.has_responded_within(context, context.compute_failure_timeout())
    }

    /// An acknowledgement from before the last change may be that of a disk which is about to be erased.
    fn may_promote(&self, context: &Context, peer: &super::Peer) -> bool {
        self.is_current(context, peer)
            && context.raft.get_acknowledged_lsn(peer.index) >= context.configuration().position.lsn
            && context.now() >= self.reconfiguration.promotion_time
    }

    /// Whether `peer` responds and has caught up.
    fn is_current(&self, context: &Context, peer: &super::Peer) -> bool {
        let recent_frontier = self.reconfiguration.frontier_samples[0].max(Lsn(1));
        peer.has_responded_within(context, context.compute_failure_timeout())
            && context.raft.get_acknowledged_lsn(peer.index) >= recent_frontier
    }

    /// A change to a membership without one would stop the shard.
    fn has_active_quorum(&self, context: &Context, membership: &Membership) -> bool {
        membership.has_quorum(|index| {
            index == context.config.index
                || self.find_peer(index).is_some_and(|peer| self.is_current(context, peer))
                || (self.witnesses.find_peer(index))
                    .is_some_and(|peer| self.is_witness_current(context, peer))
        })
    }

    fn begin_change(&mut self, context: &mut Context, next: Membership) {
        let next = Membership { epoch: context.membership().epoch + 1, ..next };
        tracing::info!(membership = %next, "changing the membership");
        self.propose_configuration(context, &context.membership().clone(), Some(&next));
    }

    pub fn propose_configuration(
        &mut self,
        context: &mut Context,
        membership: &Membership,
        next: Option<&Membership>,
    ) {
        let latest = next.unwrap_or(membership);
        let members = Vec::from_iter(latest.iter_members().chain(latest.iter_witnesses()));
        assert!(
            BTreeSet::from_iter(&members).len() == members.len(),
            "a member has two roles in {latest}"
        );
        let header = [&encode_configuration(membership, next)[..], &[]];
        self.reconfiguration.proposed = context.raft.propose_entry(header, &Default::default()).lsn;
    }
}
