//! What the scheduler knows of one shard, from statuses and from its own actions.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_faults::CrashPoint;
use flushline_protocol::{ReplicaId, ReplicaIndex, ReplicaStatus, ShardId, Term, Timestamp};

use crate::{Action, CatchUpTarget, rank_replicas};

/// A crash point is frequent if two separate statuses within this window showed it advancing.
const FREQUENT_POINT_WINDOW: Duration = Duration::from_secs(1);
/// Further snapshots of one recovery count only beyond the last one's progress, so that endless
/// elections end in a timeout, unless the hardware explains them.
const MAX_TRANSFER_COUNT: u32 = 8;

#[derive(Debug, Default)]
pub(super) struct ReplicaMonitor {
    pub id: ReplicaId,
    pub status: Option<Box<ReplicaStatus>>,
    /// A fault stopped the process, and that fault will start it again.
    pub is_held_down: bool,
    /// A flush will fail, but the replica has not issued it yet.
    pub has_pending_flush_failure: bool,
    /// The disk may hold damage that nothing has read yet, so it never again counts as a copy.
    pub is_corrupted: bool,
    /// The member that replaces this one.
    successor: Option<ReplicaId>,
    pub restart_time: Option<Timestamp>,
    /// The highest flushed LSN, applied LSN and snapshot chunk in the current recovery.
    max_progress: [u64; 3],
    /// The term in which that chunk was counted.
    progress_term: Term,
    /// How often a new term has restarted that count in the current recovery.
    transfer_count: u32,
    /// The last two times at which the count of each crash point was seen to grow, older first.
    point_times: BTreeMap<CrashPoint, [Option<Timestamp>; 2]>,
}

impl ReplicaMonitor {
    pub fn has_reason_to_exit(&self) -> bool {
        self.has_pending_flush_failure || self.is_corrupted
    }

    pub fn is_point_frequent(&self, now: Timestamp, point: CrashPoint) -> bool {
        let older_time = self.point_times.get(&point).and_then(|times| times[0]);
        older_time.is_some_and(|time| now - time <= FREQUENT_POINT_WINDOW)
    }

    /// Returns whether a counter has a new maximum. A transfer that keeps restarting within one term
    /// has none, but a new leader has to start its own.
    fn record_progress(&mut self, status: &ReplicaStatus, expects_elections: bool) -> bool {
        let (term, chunk_count) = (status.log.term, status.log.installed_chunk_count);
        let is_new_transfer = chunk_count != self.max_progress[2] && term > self.progress_term;
        if is_new_transfer && (expects_elections || self.transfer_count < MAX_TRANSFER_COUNT) {
            (self.progress_term, self.max_progress[2]) = (term, 0);
            self.transfer_count += 1;
        }
        let (previous, log) = (self.max_progress, &status.log);
        let counters = [log.flushed.0, log.frontier.lsn.0, log.installed_chunk_count];
        self.max_progress = std::array::from_fn(|index| previous[index].max(counters[index]));
        self.max_progress != previous
    }

    fn set_status(&mut self, now: Timestamp, status: Box<ReplicaStatus>) {
        if let Some(previous) = &self.status {
            for count in &status.crash_point_counts {
                if !previous.crash_point_counts.contains(count) {
                    let times = self.point_times.entry(count.0).or_default();
                    *times = [times[1], Some(now)];
                }
            }
        }
        self.status = Some(status);
    }

    pub fn describe_status(&self) -> String {
        self.status.as_ref().map_or("does not answer".to_owned(), ToString::to_string)
    }
}

#[derive(Debug)]
pub(super) struct ShardMonitor {
    pub replicas: Vec<ReplicaMonitor>,
    pub witnesses: Vec<ReplicaMonitor>,
    /// A running fault may still act on these.
    removed_replicas: Vec<ReplicaMonitor>,
    removed_witnesses: Vec<ReplicaMonitor>,
    /// How many witnesses a healthy shard has at least. `None` if they report no statuses.
    pub min_witness_count: Option<usize>,
    /// Whether a fault has exclusive use of the shard.
    pub is_reserved: bool,
    /// The running faults that involve the shard, background ones included.
    pub fault_count: u32,
    /// Whether the shard has a serving leader with which every other member has caught up.
    pub is_healthy: bool,
    /// When `is_healthy` last changed or a fault last ended.
    pub stable_since: Timestamp,
    /// When a replica that lagged last came closer to `catch_up_target`.
    pub progress_time: Timestamp,
    catch_up_target: CatchUpTarget,
    /// The disks or the network are too slow for the failure timeout.
    expects_elections: bool,
}

impl ShardMonitor {
    pub fn new(
        replicas: impl Iterator<Item = ReplicaId>,
        now: Timestamp,
        expects_elections: bool,
    ) -> Self {
        Self {
            expects_elections,
            replicas: replicas.map(|id| ReplicaMonitor { id, ..Default::default() }).collect(),
            witnesses: Vec::new(),
            removed_replicas: Vec::new(),
            removed_witnesses: Vec::new(),
            min_witness_count: Some(0),
            is_reserved: false,
            fault_count: 0,
            is_healthy: false,
            stable_since: now,
            progress_time: now,
            catch_up_target: CatchUpTarget::default(),
        }
    }

    /// Yields the current replicas, and then the current witnesses.
    pub fn iter_members(&self) -> impl Iterator<Item = &ReplicaMonitor> {
        self.replicas.iter().chain(&self.witnesses)
    }

    pub fn list_witnesses(&self) -> Vec<ReplicaId> {
        self.witnesses.iter().map(|witness| witness.id).collect()
    }

    /// Also finds a removed member.
    pub fn find_member(&self, index: ReplicaIndex) -> Option<&ReplicaMonitor> {
        let removed = self.removed_replicas.iter().chain(&self.removed_witnesses);
        self.iter_members().chain(removed).find(|member| member.id.index == index)
    }

    pub fn get_replica_mut(&mut self, index: ReplicaIndex) -> &mut ReplicaMonitor {
        let Self { replicas, witnesses, removed_replicas, removed_witnesses, .. } = self;
        let mut members =
            [replicas, witnesses, removed_replicas, removed_witnesses].into_iter().flatten();
        members.find(|member| member.id.index == index).expect("the replica is or was a member")
    }

    pub fn add_witness(&mut self, id: ReplicaId) {
        self.witnesses.push(ReplicaMonitor { id, ..Default::default() });
    }

    /// Makes the shard unhealthy without `count` witnesses, or as many as it has ever had.
    pub fn require_witnesses(&mut self, count: usize) {
        self.min_witness_count =
            Some(count.min(self.witnesses.len() + self.removed_witnesses.len()));
    }

    /// Follows the changes that agents make by themselves.
    fn update_members(&mut self, shard: ShardId, status: &ReplicaStatus) {
        let membership = &status.log.membership;
        let is_removed = |member: &mut ReplicaMonitor| membership.is_removed(member.id.index);
        self.removed_replicas.extend(self.replicas.extract_if(.., is_removed));
        self.removed_witnesses.extend(self.witnesses.extract_if(.., is_removed));
        for index in membership.iter_members().chain(membership.iter_witnesses()) {
            if self.find_member(index).is_none() {
                let is_witness = membership.is_witness(index);
                let members = if is_witness { &mut self.witnesses } else { &mut self.replicas };
                members
                    .push(ReplicaMonitor { id: ReplicaId { shard, index }, ..Default::default() });
            }
        }
    }

    pub fn add_successor(&mut self, replaced: ReplicaId) {
        let index = ReplicaIndex((self.replicas.len() + self.removed_replicas.len()) as u8);
        let id = ReplicaId { index, ..replaced };
        self.get_replica_mut(replaced.index).successor = Some(id);
        self.replicas.push(ReplicaMonitor { id, ..Default::default() });
    }

    pub fn handle_status(
        &mut self,
        now: Timestamp,
        ReplicaId { shard, index }: ReplicaId,
        status: Box<ReplicaStatus>,
    ) {
        let expects_elections = self.expects_elections;
        if self.catch_up_target.is_ahead_of(&status)
            && self.get_replica_mut(index).record_progress(&status, expects_elections)
        {
            self.progress_time = now;
        }
        self.update_members(shard, &status);
        self.get_replica_mut(index).set_status(now, status);
        self.update_health(now);
    }

    pub fn start_recovery(&mut self, now: Timestamp) {
        for replica in self.replicas.iter_mut().chain(&mut self.witnesses) {
            (replica.max_progress, replica.transfer_count) = ([0; 3], 0);
        }
        self.discard_statuses(now);
    }

    /// Makes the shard unhealthy until every member has reported again.
    pub fn discard_statuses(&mut self, now: Timestamp) {
        self.replicas.iter_mut().chain(&mut self.witnesses).for_each(|member| member.status = None);
        self.catch_up_target = CatchUpTarget::default();
        self.update_health(now);
    }

    /// Returns the serving replica with the highest term.
    pub fn find_leader(&self) -> Option<(ReplicaId, &ReplicaStatus)> {
        self.list_statuses()
            .filter(|(_, status)| status.is_serving)
            .max_by_key(|(_, status)| status.log.term)
    }

    /// Returns the leader if its term is later than `term`.
    pub fn find_successor(&self, term: Term) -> Option<(ReplicaId, &ReplicaStatus)> {
        self.find_leader().filter(|(_, status)| status.log.term > term)
    }

    /// Returns the transfer to the preferred leader, if another replica leads.
    pub fn plan_leader_return(&self) -> Option<Action> {
        let (leader, _) = self.find_leader()?;
        let rank = leader.shard.get_preferred_leader(self.replicas.len() as u8);
        let to = self.replicas[usize::from(rank.0)].id.index;
        (to != leader.index).then_some(Action::TransferLeadership { leader, to })
    }

    /// Returns the replicas of a healthy shard: the leader, then the most advanced follower first.
    pub fn rank_replicas(&self) -> Vec<ReplicaId> {
        rank_replicas(self.list_statuses())
    }

    fn list_statuses(&self) -> impl Iterator<Item = (ReplicaId, &ReplicaStatus)> {
        self.replicas.iter().filter_map(|replica| Some((replica.id, replica.status.as_deref()?)))
    }

    /// Whether the shard has enough witnesses, and all of them vote and have caught up.
    fn are_witnesses_recovered(&self) -> bool {
        let (Some(min_count), Some((_, leader))) = (self.min_witness_count, self.find_leader())
        else {
            return true;
        };
        let has_recovered = |witness: &ReplicaMonitor| {
            leader.log.membership.witnesses.contains(&witness.id.index)
                && witness
                    .status
                    .as_ref()
                    .is_some_and(|status| self.catch_up_target.is_recorded(status, leader))
        };
        self.witnesses.len() >= min_count && self.witnesses.iter().all(has_recovered)
    }

    fn update_health(&mut self, now: Timestamp) {
        let statuses = self.replicas.iter().map(|replica| replica.status.as_deref());
        let is_healthy = self.catch_up_target.is_shard_recovered(statuses)
            && self.replicas.iter().all(|replica| replica.successor.is_none())
            && self.are_witnesses_recovered();
        if is_healthy != self.is_healthy {
            (self.is_healthy, self.stable_since) = (is_healthy, now);
        }
    }
}

/// The monitors of all shards, in shard order.
#[derive(Debug)]
pub(super) struct ClusterMonitor(pub Vec<ShardMonitor>);

impl ClusterMonitor {
    pub fn get_shard(&self, shard: ShardId) -> &ShardMonitor {
        &self.0[usize::from(shard.0)]
    }

    pub fn get_shard_mut(&mut self, shard: ShardId) -> &mut ShardMonitor {
        &mut self.0[usize::from(shard.0)]
    }

    pub fn get_replica(&self, replica: ReplicaId) -> &ReplicaMonitor {
        let member = self.get_shard(replica.shard).find_member(replica.index);
        member.expect("the replica is or was a member")
    }

    /// Returns `replica`, or the member that has taken its place.
    pub fn find_current_member(&self, replica: ReplicaId) -> ReplicaId {
        self.get_replica(replica).successor.map_or(replica, |next| self.find_current_member(next))
    }

    pub fn get_replica_mut(&mut self, replica: ReplicaId) -> &mut ReplicaMonitor {
        self.get_shard_mut(replica.shard).get_replica_mut(replica.index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn snapshots_of_new_leaders_count_as_progress_up_to_a_limit() {
        let (mut monitor, mut status) = (ReplicaMonitor::default(), ReplicaStatus::default());
        let mut record_chunk = |term, chunk_count| {
            (status.log.term, status.log.installed_chunk_count) = (Term(term), chunk_count);
            monitor.record_progress(&status, false)
        };
        for term in 1..=u64::from(2 * MAX_TRANSFER_COUNT) {
            let expected = term <= MAX_TRANSFER_COUNT.into();
            let results = [1, 2, 1].map(|chunk_count| record_chunk(term, chunk_count));
            assert_eq!(results, [expected, expected, false], "term {term}");
        }
    }

    /// VERDICT-21: a snapshot that advanced throughout the recovery timeout gave a violation.
    #[test]
    fn snapshot_of_every_new_leader_counts_on_slow_hardware() {
        let (mut monitor, mut status) = (ReplicaMonitor::default(), ReplicaStatus::default());
        for term in 1..=u64::from(2 * MAX_TRANSFER_COUNT) {
            let results = [1, 2, 1].map(|chunk_count| {
                (status.log.term, status.log.installed_chunk_count) = (Term(term), chunk_count);
                monitor.record_progress(&status, true)
            });
            assert_eq!(results, [true, true, false], "term {term}");
        }
    }
}
