//! Decides whether a shard needs a new member and where it goes. Nothing here does I/O.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_protocol::{LogStatus, ReplicaId, ReplicaIndex, ShardId};
use serde::{Deserialize, Serialize};

use crate::{ClusterState, MachineStatus};

/// A member that its leader has heard within this time is present.
pub const PRESENCE_TIMEOUT: Duration = Duration::from_millis(500);
/// The least time that a new member gets for its first answer.
const LEARNER_START_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_CANCELLATIONS_PER_MACHINE: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RebuildStep {
    Replace {
        member: ReplicaIndex,
        is_requested: bool,
    },
    Cancel {
        learner: ReplicaIndex,
    },
    /// The shard was restored from disks that predate `learner`, which the cluster map knows already.
    Readmit {
        learner: ReplicaIndex,
        replaces: ReplicaIndex,
    },
}

/// What a machine can still take.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Capacity {
    /// Without what its current rebuilds will need.
    pub free_bytes: u64,
    pub rebuild_count: u32,
    /// Includes the replicas that it has promised to take.
    pub replica_count: usize,
}

/// Why a rebuild waits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "kebab-case")]
pub enum RebuildBlocker {
    #[error(
        "{silent_count} of {machine_count} machines are silent, which suggests a network failure; `cluster remove-machine` declares one lost"
    )]
    TooManySilentMachines { silent_count: usize, machine_count: usize },
    #[error("no reachable machine is in an unused failure domain; see `cluster add-machine`")]
    NoFailureDomain,
    #[error("no machine in an unused failure domain has {required_bytes} bytes free")]
    NoSpace { required_bytes: u64 },
    #[error("the limit of concurrent rebuilds is reached")]
    ConcurrencyLimit,
    #[error("the shard has used all 256 member indexes")]
    NoMemberIndex,
}

impl Capacity {
    pub fn check_room(
        &self,
        state: &ClusterState,
        required_bytes: u64,
    ) -> Result<(), RebuildBlocker> {
        if self.rebuild_count >= state.settings.max_concurrent_rebuilds.get() {
            Err(RebuildBlocker::ConcurrencyLimit)
        } else if self.free_bytes < required_bytes {
            Err(RebuildBlocker::NoSpace { required_bytes })
        } else {
            Ok(())
        }
    }
}

pub fn get_member_silence(log: &LogStatus, index: ReplicaIndex) -> Duration {
    let follower = log.followers.iter().find(|follower| follower.index == index);
    Duration::from_millis(follower.map_or(0, |follower| follower.silence_ms))
}

/// `log` is the status of the shard's leader. A shard has one learner at a time.
pub fn plan_step(state: &ClusterState, shard: ShardId, log: &LogStatus) -> Option<RebuildStep> {
    let get_silence = |index| get_member_silence(log, index);
    let is_leaving = |index| state.is_leaving(ReplicaId { shard, index });
    let is_draining = |index| state.is_draining(ReplicaId { shard, index });
    let is_unmapped = |index| state.topology.is_removed(ReplicaId { shard, index });
    let (membership, delay) = (&log.membership, state.settings.rebuild_delay());
    if let Some((&learner, &replaced)) = membership.learners.first_key_value() {
        // The agent that added a learner may have failed before it could publish its address.
        let is_placed = state.topology.get_address(ReplicaId { shard, index: learner }).is_some();
        // Only on a predetermined machine can a second placement not conflict with the first.
        let is_in_place =
            |&index: &_| state.find_in_place_host(ReplicaId { shard, index }).is_some();
        if let Some(member) = replaced.filter(is_in_place) {
            return (!is_placed).then_some(RebuildStep::Replace { member, is_requested: true });
        }
        let timeout = LEARNER_START_TIMEOUT.max(if is_placed { delay } else { Duration::ZERO });
        let has_returned = |member| {
            membership.voters.contains(&member)
                && get_silence(member) < PRESENCE_TIMEOUT
                && !is_leaving(member)
        };
        // Each cancellation uses up a member index, so none may repeat without end.
        let is_first_attempt = membership.contains(ReplicaIndex(learner.0 - 1));
        let host = state.find_host(ReplicaId { shard, index: learner });
        let is_lost = |member| get_silence(member) >= delay;
        let get_priority = |member| (is_lost(member), is_lost(member) || is_draining(member));
        let has_attempts_left = |machine| {
            count_cancellations(state, machine, shard, membership.voters.last().copied())
                < MAX_CANCELLATIONS_PER_MACHINE
        };
        let has_alternative = |index| {
            // A failing move must not hold up one of a higher priority.
            let mut others = membership.iter_members().filter(|&other| other != learner);
            if others.any(|other| get_priority(other) > get_priority(index)) {
                return true;
            }
            // A rebalancing is repeated on the same machine, whose count includes this attempt.
            if is_leaving(index) && !is_lost(index) && !is_draining(index) {
                return host.is_none_or(has_attempts_left);
            }
            let mut machines = state.list_eligible_machines(ReplicaId { shard, index });
            machines.any(|machine| Some(machine) != host && has_attempts_left(machine))
        };
        // A learner whose filesystem has filled keeps answering, but cannot install its snapshot.
        let status = log.followers.iter().find(|follower| follower.index == learner);
        let failure_duration =
            Duration::from_millis(status.map_or(0, |status| status.failed_snapshot_ms));
        let is_obsolete = is_leaving(learner)
            || is_unmapped(learner)
            || if get_silence(learner).max(failure_duration) >= timeout {
                !is_placed
                    || replaced.is_none_or(|member| has_returned(member) || has_alternative(member))
            } else {
                is_first_attempt && replaced.is_some_and(has_returned)
            };
        return is_obsolete.then_some(RebuildStep::Cancel { learner });
    }
    // The map keeps its removals in a new era, so the log must repeat the changes that it has lost.
    if let Some(learner) = membership.next_index()
        && state.topology.list_changes(shard).iter().any(|(id, _)| id.index >= learner)
    {
        let members = membership.iter_members();
        let replaces = members.max_by_key(|&member| (is_unmapped(member), get_silence(member)))?;
        return Some(RebuildStep::Readmit { learner, replaces });
    }
    // The most silent member is first, because replacing it restores a copy. A drain precedes a
    // rebalancing, whose machine may have no capacity.
    let members = membership.iter_members();
    let members = members.filter(|&member| get_silence(member) >= delay || is_leaving(member));
    let member = members.max_by_key(|&member| {
        (get_silence(member) >= delay || is_draining(member), get_silence(member))
    })?;
    Some(RebuildStep::Replace { member, is_requested: is_leaving(member) })
}

/// Counts the rebuilds of `shard` on `machine` that were cancelled after `newest_member` joined.
fn count_cancellations(
    state: &ClusterState,
    machine: usize,
    shard: ShardId,
    newest_member: Option<ReplicaIndex>,
) -> usize {
    let replicas = state.machines[machine].replicas.iter();
    let newer = replicas.filter(|id| id.shard == shard && Some(id.index) > newest_member);
    newer.filter(|&&member| !state.topology.is_witness(member)).count()
}

/// Many machines rarely fail together for good, and rebuilding them all would overload the rest. A
/// silent machine stops counting once its replicas have been replaced or an operator has drained it.
pub fn check_silent_machines(
    state: &ClusterState,
    capacities: &BTreeMap<usize, Capacity>,
) -> Result<(), RebuildBlocker> {
    let is_silent = |&machine: &usize| {
        !capacities.contains_key(&machine)
            && state.machines[machine].status == MachineStatus::Active
            && state.list_hosted_replicas(machine).next().is_some()
    };
    let silent_count = state.list_server_machines().filter(is_silent).count();
    let machine_count = silent_count + capacities.len();
    if silent_count > 1 && 4 * silent_count > machine_count {
        return Err(RebuildBlocker::TooManySilentMachines { silent_count, machine_count });
    }
    Ok(())
}

/// Returns the least loaded machine that can take the successor of `replaced`. `capacities` has
/// the machines that answered. Unless the member `is_lost` or drained, a machine that requested it is
/// the only choice, because a move elsewhere would use up a member index and balance nothing.
pub fn select_machine(
    state: &ClusterState,
    replaced: ReplicaId,
    is_lost: bool,
    capacities: &BTreeMap<usize, Capacity>,
    required_bytes: u64,
) -> Result<usize, RebuildBlocker> {
    let is_requester =
        |machine: &usize| state.machines[*machine].requested_replicas.contains(&replaced);
    let mut machines = Vec::from_iter(state.list_eligible_machines(replaced));
    if !is_lost && !state.is_draining(replaced) && machines.iter().any(is_requester) {
        machines.retain(is_requester);
    }
    let mut candidates: Vec<_> =
        machines.into_iter().filter_map(|machine| capacities.get_key_value(&machine)).collect();
    // Rotating by shard spreads the rebuilds that several agents plan at the same moment.
    let offset = usize::from(replaced.shard.0) % candidates.len().max(1);
    candidates.rotate_left(offset);
    let newest_member = state.topology.list_members(replaced.shard).last().map(|id| id.index);
    candidates.sort_by_key(|&(&machine, capacity)| {
        // A machine on which a rebuild of this shard was cancelled may be unable to run servers.
        let cancelled_count = count_cancellations(state, machine, replaced.shard, newest_member);
        (cancelled_count, !is_requester(&machine), capacity.replica_count)
    });
    let results = candidates
        .into_iter()
        .map(|(&machine, capacity)| capacity.check_room(state, required_bytes).map(|()| machine));
    results.reduce(Result::or).unwrap_or(Err(RebuildBlocker::NoFailureDomain))
}

#[cfg(test)]
pub(super) mod tests {
    use flushline_protocol::Topology;
    use flushline_protocol::{ClusterConfig, ClusterMap, FollowerStatus, Membership};

    use super::*;
    use crate::{AgentEntry, ClusterSettings, MachineRecord};

    pub const SHARD: ShardId = ShardId(0);

    fn get_replica(index: u8) -> ReplicaId {
        ReplicaId { shard: SHARD, index: ReplicaIndex(index) }
    }

    /// One machine per character, which is its domain. The first three hold the only shard.
    pub fn create_state(domains: &str) -> ClusterState {
        let create_machine = |(domain, index): (char, u8)| MachineRecord {
            replicas: (index < 3).then(|| get_replica(index)).into_iter().collect(),
            ..MachineRecord::new(AgentEntry {
                domain: Some(domain.into()),
                ..AgentEntry::new(([127, 0, 0, index], 1).into())
            })
        };
        let map = ClusterMap::without_addresses(ClusterConfig { shards: 1, replicas: 3 });
        ClusterState {
            revision: Default::default(),
            job_limits: Default::default(),
            topology: Topology { map, ..Default::default() },
            machines: domains.chars().zip(0..).map(create_machine).collect(),
            settings: ClusterSettings::new(0),
        }
    }

    fn create_capacities(machines: impl IntoIterator<Item = usize>) -> BTreeMap<usize, Capacity> {
        let capacity = Capacity { free_bytes: 100, rebuild_count: 0, replica_count: 0 };
        machines.into_iter().map(|machine| (machine, capacity)).collect()
    }

    /// `silences_s` starts at member 1. A third element adds learner 3, which replaces member 2.
    fn plan_for_silences(state: &ClusterState, silences_s: &[u64]) -> Option<RebuildStep> {
        let mut log = LogStatus { membership: Membership::new(3), ..Default::default() };
        for (silence_s, index) in silences_s.iter().zip((1..).map(ReplicaIndex)) {
            log.followers.push(FollowerStatus {
                index,
                silence_ms: silence_s * 1000,
                ..Default::default()
            });
        }
        if silences_s.len() == 3 {
            log.membership.learners.insert(ReplicaIndex(3), Some(ReplicaIndex(2)));
        }
        plan_step(state, SHARD, &log)
    }

    #[test]
    fn member_is_replaced_after_the_delay_or_when_its_machine_drains() {
        let mut state = create_state("abcd");
        let replace = |index, is_requested| {
            Some(RebuildStep::Replace { member: ReplicaIndex(index), is_requested })
        };
        assert_eq!(plan_for_silences(&state, &[0, 299]), None);
        assert_eq!(plan_for_silences(&state, &[0, 300]), replace(2, false));
        state.machines[0].status = MachineStatus::Draining;
        assert_eq!(plan_for_silences(&state, &[0, 0]), replace(0, true));
        assert_eq!(plan_for_silences(&state, &[0, 300]), replace(2, false));
    }

    #[test]
    fn rebuild_is_cancelled_when_its_member_returns_or_its_learner_is_lost() {
        let mut state = create_state("abcd");
        let cancel = Some(RebuildStep::Cancel { learner: ReplicaIndex(3) });
        assert_eq!(plan_for_silences(&state, &[0, 400, 19]), None);
        assert_eq!(plan_for_silences(&state, &[0, 400, 20]), cancel);
        state.topology.map.set_address(get_replica(3), state.machines[3].agent.address);
        assert_eq!(plan_for_silences(&state, &[0, 400, 299]), None);
        assert_eq!(plan_for_silences(&state, &[0, 400, 300]), cancel);
        assert_eq!(plan_for_silences(&state, &[0, 0, 0]), cancel);
        state.machines[2].status = MachineStatus::Draining;
        assert_eq!(plan_for_silences(&state, &[0, 0, 0]), None);
    }

    /// HANG-5
    #[test]
    fn rebuild_is_cancelled_when_its_learner_cannot_install_a_snapshot() {
        let mut state = create_state("abcde");
        let [replaced, learner] = [2, 3].map(ReplicaIndex);
        state.machines[3].replicas.insert(get_replica(3));
        state.topology.map.set_address(get_replica(3), state.machines[3].agent.address);
        let plan_after = |failed_snapshot_ms| {
            let mut log = LogStatus { membership: Membership::new(3), ..Default::default() };
            log.membership.learners.insert(learner, Some(replaced));
            log.followers = vec![
                FollowerStatus { index: replaced, silence_ms: 900_000, ..Default::default() },
                FollowerStatus { index: learner, failed_snapshot_ms, ..Default::default() },
            ];
            plan_step(&state, SHARD, &log)
        };
        assert_eq!(plan_after(299_000), None);
        assert_eq!(plan_after(300_000), Some(RebuildStep::Cancel { learner }));
    }

    /// LOSS-18: the map has replaced member 0 by member 4, after a cancelled member 3.
    #[test]
    fn restored_log_repeats_the_changes_that_the_map_has() {
        let mut state = create_state("abcd");
        for index in [3, 4] {
            state.topology.map.set_address(get_replica(index), state.machines[3].agent.address);
        }
        [0, 3].into_iter().for_each(|index| state.topology.map.remove_member(get_replica(index)));
        let [replaces, cancelled, successor] = [0, 3, 4].map(ReplicaIndex);
        let mut log = LogStatus { membership: Membership::new(3), ..Default::default() };
        let readmit = |learner| Some(RebuildStep::Readmit { learner, replaces });
        assert_eq!(plan_step(&state, SHARD, &log), readmit(cancelled));
        log.membership.learners.insert(cancelled, Some(replaces));
        log.membership.index_count = 4;
        let cancel = Some(RebuildStep::Cancel { learner: cancelled });
        assert_eq!(plan_step(&state, SHARD, &log), cancel);
        log.membership.learners.clear();
        assert_eq!(plan_step(&state, SHARD, &log), readmit(successor));
    }

    #[test]
    fn cancellations_cannot_use_up_the_member_indexes() {
        let count_attempts = |member_silence_ms, learner_silence_ms| {
            let mut state = create_state("abcde");
            let is_kept = |index| {
                let learner = get_replica(index);
                let machine =
                    select_machine(&state, get_replica(2), true, &create_capacities(0..5), 0)
                        .unwrap();
                state.machines[machine].replicas.insert(learner);
                state.topology.map.set_address(learner, state.machines[machine].agent.address);
                let mut log = LogStatus { membership: Membership::new(3), ..Default::default() };
                log.membership.learners.insert(learner.index, Some(ReplicaIndex(2)));
                for (index, silence_ms) in
                    [(ReplicaIndex(2), member_silence_ms), (learner.index, learner_silence_ms)]
                {
                    log.followers.push(FollowerStatus { index, silence_ms, ..Default::default() });
                }
                let step = plan_step(&state, SHARD, &log);
                state.topology.map.remove_member(learner);
                step.is_none()
            };
            (3..=u8::MAX).position(is_kept).map(|index| index + 1)
        };
        assert_eq!(count_attempts(0, 0), Some(2));
        assert_eq!(count_attempts(400_000, 400_000), Some(4));
    }

    #[test]
    fn successor_needs_an_unused_domain_space_and_a_free_slot() {
        let (mut state, mut capacities) = (create_state("abcacd"), create_capacities(0..6));
        let select = |state: &_, capacities: &_, bytes| {
            select_machine(state, get_replica(2), true, capacities, bytes)
        };
        assert_eq!(select(&state, &capacities, 100), Ok(4));
        assert_eq!(
            select(&state, &capacities, 101),
            Err(RebuildBlocker::NoSpace { required_bytes: 101 })
        );
        capacities.get_mut(&4).unwrap().replica_count = 1;
        assert_eq!(select(&state, &capacities, 100), Ok(5));
        state.machines[5].status = MachineStatus::Draining;
        capacities.get_mut(&4).unwrap().rebuild_count = 2;
        assert_eq!(select(&state, &capacities, 100), Err(RebuildBlocker::ConcurrencyLimit));
        capacities.remove(&4);
        assert_eq!(select(&state, &capacities, 100), Err(RebuildBlocker::NoFailureDomain));
    }

    #[test]
    fn cancelled_rebuild_is_repeated_on_another_machine() {
        let (mut state, capacities) = (create_state("abcde"), create_capacities(0..5));
        assert_eq!(select_machine(&state, get_replica(2), true, &capacities, 0), Ok(3));
        state.machines[3].replicas.insert(get_replica(3));
        assert_eq!(select_machine(&state, get_replica(2), true, &capacities, 0), Ok(4));
    }

    /// HANG-40
    #[test]
    fn silent_learner_of_a_rebalancing_is_cancelled_once_or_for_a_drain() {
        let mut state = create_state("abcde");
        state.machines[4].requested_replicas.insert(get_replica(2));
        let is_cancelled = |state: &mut ClusterState, index| {
            let learner = ReplicaIndex(index);
            state.machines[4].replicas.insert(get_replica(index));
            state.topology.map.set_address(get_replica(index), state.machines[4].agent.address);
            let mut log = LogStatus { membership: Membership::new(3), ..Default::default() };
            log.membership.learners.insert(learner, Some(ReplicaIndex(2)));
            let silence_ms = 400_000;
            log.followers.push(FollowerStatus { index: learner, silence_ms, ..Default::default() });
            plan_step(state, SHARD, &log) == Some(RebuildStep::Cancel { learner })
        };
        assert!(is_cancelled(&mut state, 3));
        state.topology.map.remove_member(get_replica(3));
        assert!(!is_cancelled(&mut state, 4));
        state.machines[1].status = MachineStatus::Draining;
        assert!(is_cancelled(&mut state, 4));
    }

    /// HANG-15 and HANG-16
    #[test]
    fn request_binds_only_the_move_of_a_present_member() {
        let (mut state, mut capacities) = (create_state("abcde"), create_capacities(0..5));
        state.machines[4].requested_replicas.insert(get_replica(2));
        capacities.get_mut(&4).unwrap().free_bytes = 0;
        let select = |state: &_, is_lost, required_bytes| {
            select_machine(state, get_replica(2), is_lost, &capacities, required_bytes)
        };
        assert_eq!(select(&state, false, 1), Err(RebuildBlocker::NoSpace { required_bytes: 1 }));
        assert_eq!(select(&state, true, 1), Ok(3));

        // The learner on the requesting machine stays silent.
        state.machines[4].replicas.insert(get_replica(3));
        state.topology.map.set_address(get_replica(3), state.machines[4].agent.address);
        let cancel = Some(RebuildStep::Cancel { learner: ReplicaIndex(3) });
        assert_eq!(plan_for_silences(&state, &[0, 0, 400]), cancel);
        assert_eq!(plan_for_silences(&state, &[400, 0, 400]), cancel);
        assert_eq!(plan_for_silences(&state, &[0, 400, 400]), cancel);
        state.topology.map.remove_member(get_replica(3));
        assert_eq!((select(&state, false, 0), select(&state, true, 0)), (Ok(4), Ok(3)));
    }

    #[test]
    fn rebuilds_wait_while_over_a_quarter_of_the_machines_are_silent() {
        let mut state = create_state("abcdefgh");
        assert_eq!(check_silent_machines(&state, &create_capacities(2..8)), Ok(()));
        let blocker = RebuildBlocker::TooManySilentMachines { silent_count: 2, machine_count: 7 };
        assert_eq!(check_silent_machines(&state, &create_capacities(2..7)), Err(blocker));
        state.topology.map.remove_member(get_replica(0));
        assert_eq!(check_silent_machines(&state, &create_capacities(2..4)), Ok(()));
    }
}
