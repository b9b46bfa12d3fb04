//! What `docs/spec/machines.md` allows an agent to do, and what it requires of one.

use std::time::Duration;

use anyhow::{Result, ensure};
use flushline_control::{ClusterState, MachineStatus};
use flushline_protocol::{ReplicaId, ShardId, Term};

use super::model::{Model, REQUIRED_BYTES, Shard};

/// For an agent to confirm a condition, and to finish the steps for its other shards.
const REACTION_TIMEOUT: Duration = Duration::from_secs(10);
const GOSSIP_TIMEOUT: Duration = Duration::from_secs(40);
/// A new member that nobody has placed is cancelled after this time, whatever the rebuild delay.
const LEARNER_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_ATTEMPTS_PER_MACHINE: usize = 2;
const REQUIRED_FOLLOWING_TIME: Duration = Duration::from_secs(30);
/// The resolution at which an agent observes its servers.
const TOLERANCE: Duration = Duration::from_secs(1);

/// Something that the agents must do if its cause lasts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Obligation {
    #[error("agree on the true cluster state")]
    SpreadState,
    #[error("start to replace {member} in term {term}")]
    Replace { member: ReplicaId, term: Term, is_requested: bool },
    #[error("report why the rebuild of {member} waits in term {term}")]
    ReportBlocker { member: ReplicaId, term: Term, is_requested: bool },
    #[error("stop reporting a blocked rebuild of shard {0}")]
    ClearBlocker(ShardId),
    #[error("cancel the new member {0} in term {1}")]
    Cancel(ReplicaId, Term),
    #[error("request the leadership for {0} in term {1}")]
    TransferLeadership(ReplicaId, Term),
}

impl Model {
    pub fn get_timeout(&self, obligation: Obligation) -> Duration {
        match obligation {
            Obligation::SpreadState => GOSSIP_TIMEOUT,
            // Attempts back off, so that they do not use up the member indexes.
            Obligation::Replace { member, .. } | Obligation::ReportBlocker { member, .. } => {
                let exponent = self.get_shard(member).total_cancellation_count;
                REACTION_TIMEOUT + Duration::from_secs(4u32.saturating_pow(exponent).into())
            }
            Obligation::TransferLeadership(..) => REQUIRED_FOLLOWING_TIME + REACTION_TIMEOUT,
            _ => REACTION_TIMEOUT,
        }
    }

    /// `state` is that of the leader's agent, and `is_reported` whether it lists `shard` as blocked.
    pub fn list_obligations(
        &self,
        shard: &Shard,
        state: &ClusterState,
        is_reported: bool,
    ) -> impl Iterator<Item = Obligation> + use<> {
        let preferred = state.topology.get_preferred_leader(shard.id);
        let is_transfer_due = self.has_followed(preferred, Duration::ZERO);
        let obligations = [
            is_transfer_due.then_some(Obligation::TransferLeadership(preferred, shard.term)),
            self.find_rebuild_obligation(shard, is_reported),
        ];
        obligations.into_iter().flatten()
    }

    fn find_rebuild_obligation(&self, shard: &Shard, is_reported: bool) -> Option<Obligation> {
        if let Some((learner, _)) = shard.get_rebuild() {
            let timeout = self.get_rebuild_delay().max(LEARNER_TIMEOUT);
            let is_due = self.is_rebuild_obsolete(shard, Duration::ZERO, timeout);
            return is_due.then_some(Obligation::Cancel(learner, shard.term));
        }
        let members = shard.membership.iter_members().map(|index| shard.to_replica(index));
        let due_members = members.filter(|&member| self.needs_replacement(member));
        let rank_member = |&member: &_| (self.may_move_anywhere(member), self.get_silence(member));
        let Some(member) = due_members.max_by_key(rank_member) else {
            return is_reported.then_some(Obligation::ClearBlocker(shard.id));
        };
        let (term, is_requested) = (shard.term, self.is_requested(member));
        if self.list_best_targets(member).is_empty() {
            (!is_reported).then_some(Obligation::ReportBlocker { member, term, is_requested })
        } else {
            Some(Obligation::Replace { member, term, is_requested })
        }
    }

    fn get_rebuild_delay(&self) -> Duration {
        Duration::from_secs(self.settings.rebuild_delay_s.get().into())
    }

    pub fn needs_replacement(&self, member: ReplicaId) -> bool {
        self.is_lost(member) || self.is_requested(member)
    }

    fn is_lost(&self, member: ReplicaId) -> bool {
        self.get_silence(member) >= self.get_rebuild_delay()
    }

    /// Any other member moves only to a machine that has requested it.
    fn may_move_anywhere(&self, member: ReplicaId) -> bool {
        let status = self.find_host(member).map(|host| self.machines[host].record.status);
        self.is_lost(member) || status != Some(MachineStatus::Active)
    }

    /// Returns the machines that may get the successor of `replaced`; none if the rebuild must wait.
    pub fn list_best_targets(&self, replaced: ReplicaId) -> Vec<usize> {
        let (shard, capacities) = (self.get_shard(replaced), self.measure_capacities());
        let limit = self.settings.max_concurrent_rebuilds.get();
        let is_silent = |&machine: &usize| {
            !self.machines[machine].is_running
                && self.machines[machine].record.status == MachineStatus::Active
                && self.list_members_on(machine).count() > 0
        };
        let silent_count = (0..self.machines.len()).filter(is_silent).count();
        let is_network_suspect = silent_count >= 2 && 3 * silent_count > capacities.len();
        let sent_rebuilds = self.shards.iter().filter(|other| {
            other.get_rebuild().is_some()
                && self.find_leader_host(other) == self.find_leader_host(shard)
        });
        if is_network_suspect && !self.is_requested(replaced)
            || sent_rebuilds.count() >= limit as usize
        {
            return Vec::new();
        }
        let mut targets = self.list_eligible_machines(replaced);
        let is_requester =
            |machine: &usize| self.machines[*machine].record.requested_replicas.contains(&replaced);
        if !self.may_move_anywhere(replaced) && targets.iter().any(is_requester) {
            targets.retain(is_requester);
        }
        targets.retain(|machine| {
            let capacity = capacities.get(machine);
            capacity.is_some_and(|space| {
                space.free_bytes >= REQUIRED_BYTES && space.rebuild_count < limit
            })
        });
        let rank_machine = |&machine: &usize| {
            let attempts = shard.cancelled_hosts.iter().filter(|&&host| host == Some(machine));
            (attempts.count(), !is_requester(&machine), capacities[&machine].replica_count)
        };
        let best_rank = targets.iter().map(rank_machine).min();
        targets.retain(|machine| Some(rank_machine(machine)) == best_rank);
        targets
    }

    /// The old member has returned if it was heard within `max_silence`. The new one is silent after
    /// `learner_timeout`.
    fn is_rebuild_obsolete(
        &self,
        shard: &Shard,
        max_silence: Duration,
        learner_timeout: Duration,
    ) -> bool {
        let Some((learner, replaced)) = shard.get_rebuild() else { return false };
        let has_returned =
            self.get_silence(replaced) <= max_silence && !self.is_requested(replaced);
        let count_cancellations =
            |machine| shard.cancelled_hosts.iter().filter(|&&host| host == Some(machine)).count();
        let has_attempts_left = |machine| count_cancellations(machine) < MAX_ATTEMPTS_PER_MACHINE;
        let is_rebalancing = self.is_requested(replaced) && !self.may_move_anywhere(replaced);
        let has_next_attempt = match self.find_host(learner) {
            None => true,
            Some(host) if is_rebalancing => {
                count_cancellations(host) + 1 < MAX_ATTEMPTS_PER_MACHINE
            }
            Some(_) => self.list_eligible_machines(replaced).into_iter().any(has_attempts_left),
        };
        let members = shard.membership.iter_members().map(|index| shard.to_replica(index));
        let is_blocking_other_member = members.filter(|&member| member != learner).any(|member| {
            self.is_lost(member) && !self.is_lost(replaced)
                || self.may_move_anywhere(member) && !self.may_move_anywhere(replaced)
        });
        self.is_requested(learner)
            || has_returned && shard.cancelled_hosts.is_empty()
            || self.get_silence(learner) >= learner_timeout
                && (has_returned || is_blocking_other_member || has_next_attempt)
    }

    pub fn check_cancellation(&self, learner: ReplicaId) -> Result<()> {
        let shard = self.get_shard(learner);
        ensure!(
            self.is_rebuild_obsolete(shard, TOLERANCE, LEARNER_TIMEOUT),
            "the new member {learner} is cancelled without a reason"
        );
        Ok(())
    }

    fn has_followed(&self, replica: ReplicaId, duration: Duration) -> bool {
        let (shard, host) = (self.get_shard(replica), self.find_host(replica));
        shard.leader.is_some_and(|leader| leader != replica.index)
            && shard.membership.voters.contains(&replica.index)
            && self.get_uptime(replica) >= Some(duration)
            && host
                .map(|host| &self.machines[host])
                .is_some_and(|machine| !machine.has_stalled_disk && !machine.is_unfit_to_lead)
    }

    pub fn check_transfer(&self, to: ReplicaId, state: &ClusterState) -> Result<()> {
        ensure!(
            to == state.topology.get_preferred_leader(to.shard)
                && self.has_followed(to, REQUIRED_FOLLOWING_TIME - TOLERANCE),
            "the leadership is requested for {to}, which is no stable preferred leader"
        );
        Ok(())
    }

    /// Call it before the model has the replicas of the added `shard`. `state` has their placement.
    pub fn check_added_shard(&self, shard: ShardId, state: &ClusterState) -> Result<()> {
        let find_host =
            |id| state.machines.iter().position(|machine| machine.replicas.contains(&id));
        let hosts = Vec::from_iter(state.topology.list_members(shard).filter_map(find_host));
        ensure!(
            hosts.len() == usize::from(state.topology.replica_count()),
            "a replica has no machine"
        );
        let find_leader_host = |id| find_host(state.topology.get_preferred_leader(ShardId(id)));
        let count_leaders = |host| (0..shard.0).filter(|&id| find_leader_host(id) == host).count();
        // The command cannot know of a removal that no leader has published yet.
        let count_replicas = |machine: usize| {
            let replicas = self.machines[machine].record.replicas.iter();
            replicas.filter(|&&replica| !state.topology.is_removed(replica)).count()
        };
        for (index, &host) in hosts.iter().enumerate() {
            let others = [&hosts[..index], &hosts[index + 1..]].concat();
            let is_eligible = |&machine: &usize| {
                let machine = &self.machines[machine];
                machine.record.status == MachineStatus::Active
                    && others.iter().all(|&other| self.machines[other].domain != machine.domain)
            };
            ensure!(is_eligible(&host), "machine {host} is not active or shares a failure domain");
            let min_count = (0..self.machines.len()).filter(is_eligible).map(count_replicas).min();
            ensure!(
                Some(count_replicas(host)) == min_count,
                "machine {host} is not the least loaded"
            );
            ensure!(
                count_leaders(find_leader_host(shard.0)) <= count_leaders(Some(host)),
                "the preferred leaders are not balanced"
            );
        }
        Ok(())
    }
}
