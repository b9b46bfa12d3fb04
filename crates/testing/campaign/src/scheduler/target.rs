//! Chooses the replicas that a fault hits.

use std::collections::BTreeMap;

use flushline_control::{assign_witnesses, get_witness_limit};
use flushline_protocol::{ReplicaId, ShardId};
use flushline_random::Random;

use super::monitor::ClusterMonitor;
use crate::{ClusterConfig, Fault, FaultConfig, PlacementConfig, Target};

/// The members of each machine and of each failure domain, replicas first. No group is empty.
#[derive(Clone, Debug)]
pub struct Placement {
    pub machines: Vec<Vec<ReplicaId>>,
    pub domains: Vec<Vec<ReplicaId>>,
    /// Each shard's are in the order in which it adds them.
    pub witnesses: Vec<ReplicaId>,
}

impl Placement {
    /// Assigns the replicas to machines in turn, and the machines to domains in turn.
    pub fn new(cluster: ClusterConfig, config: PlacementConfig) -> Self {
        let (machine_count, replica_count) =
            (config.count_machines(cluster), cluster.replicas.into());
        let max_witnesses = config.get_max_witnesses();
        let witness_count = get_witness_limit(cluster.replicas, max_witnesses)
            .min(machine_count.saturating_sub(replica_count));
        let default_count = machine_count.min(replica_count + usize::from(witness_count == 1));
        let domain_count = config.domains.unwrap_or(default_count);
        let domains = Vec::from_iter((0..machine_count).map(|index| Some(index % domain_count)));
        let assignment = (0..machine_count).cycle().take(cluster.list_replicas().count());
        let assignment = Vec::from_iter(assignment);
        let witnesses = assign_witnesses(cluster, &assignment, &domains, max_witnesses);
        Self::from_hosts(cluster.list_replicas().zip(assignment), witnesses, |machine| {
            domains[machine]
        })
    }

    /// Returns for how many witnesses every shard still has room after the loss of the machine of `member`,
    /// wherever its replicas are then.
    pub(super) fn count_assured_witnesses(&self, member: ReplicaId) -> usize {
        let sizes = self.list_remaining_domain_sizes(member);
        match sizes.len() {
            3 if sizes.iter().filter(|&&size| size > 1).count() >= 2 => 2,
            domain_count => domain_count.saturating_sub(3).min(2),
        }
    }

    /// Whether the replicas of any one machine can be rebuilt on the others.
    pub(super) fn tolerates_lost_machine(&self, cluster: ClusterConfig) -> bool {
        let mut sizes =
            self.machines.iter().map(|members| self.list_remaining_domain_sizes(members[0]));
        cluster.replicas > 1 && sizes.all(|sizes| sizes.len() >= cluster.replicas.into())
    }

    /// Counts the machines of each domain that has any beside the machine of `member`.
    fn list_remaining_domain_sizes(&self, member: ReplicaId) -> Vec<usize> {
        let machines = self.machines.iter().filter(|members| !members.contains(&member));
        let count_machines = |domain: &Vec<_>| {
            machines.clone().filter(|members| domain.contains(&members[0])).count()
        };
        self.domains.iter().map(count_machines).filter(|&size| size > 0).collect()
    }

    /// Each member is paired with its machine.
    pub fn from_hosts<Domain: Ord>(
        replicas: impl Iterator<Item = (ReplicaId, usize)>,
        witnesses: Vec<(ReplicaId, usize)>,
        get_domain: impl Fn(usize) -> Domain,
    ) -> Self {
        let (mut machines, mut domains) =
            (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        for (member, machine) in replicas.chain(witnesses.iter().copied()) {
            machines.entry(machine).or_default().push(member);
            domains.entry(get_domain(machine)).or_default().push(member);
        }
        Self {
            machines: machines.into_values().collect(),
            domains: domains.into_values().collect(),
            witnesses: witnesses.into_iter().map(|(witness, _)| witness).collect(),
        }
    }
}

/// Chooses the targets that do not depend on roles. Doing so once, when the fault is queued, keeps
/// the choice independent of which shards happen to be available.
pub(super) fn select_fixed_targets(
    fault: &FaultConfig,
    cluster: ClusterConfig,
    placement: &Placement,
    random: &mut Random,
) -> Option<Vec<ReplicaId>> {
    let is_candidate = |replica: &ReplicaId| fault.is_candidate(replica.shard);
    let list_candidates = || cluster.list_replicas().filter(is_candidate).collect::<Vec<_>>();
    let mut select_group = |groups: &[Vec<ReplicaId>]| {
        let groups: Vec<_> = groups.iter().filter(|group| group.iter().any(is_candidate)).collect();
        groups[random.sample_index(groups.len())].clone()
    };
    Some(match fault.target {
        Target::Cluster => {
            let witnesses = placement.witnesses.iter().copied().filter(is_candidate);
            list_candidates().into_iter().chain(witnesses).collect()
        }
        Target::Machine => select_group(&placement.machines),
        Target::Domain => select_group(&placement.domains),
        Target::Servers => {
            let mut replicas = list_candidates();
            let count = replicas.len() as f64 * fault.servers_percent? / 100.0;
            random.shuffle(&mut replicas);
            replicas.truncate((count.round() as usize).max(1));
            replicas
        }
        _ => return None,
    })
}

/// Chooses targets by role among `shards`, which are healthy. The first is the one that triggers.
pub(super) fn select_targets_by_role(
    fault: &FaultConfig,
    mut shards: Vec<ShardId>,
    monitor: &ClusterMonitor,
    random: &mut Random,
) -> Option<Vec<ReplicaId>> {
    random.shuffle(&mut shards);
    let shard = monitor.get_shard(shards.pop()?);
    let (mut replicas, witnesses) = (shard.rank_replicas(), shard.list_witnesses());
    match fault.target {
        Target::Shard if matches!(fault.kind, Fault::RandomSequence { .. }) => {
            replicas.extend(witnesses)
        }
        Target::Shard => {}
        Target::Witness if !witnesses.is_empty() => {
            replicas = vec![random.sample_choice(&witnesses)]
        }
        Target::Quorum => replicas.truncate(replicas.len() / 2 + 1),
        Target::Transaction => replicas.extend(monitor.get_shard(shards.pop()?).rank_replicas()),
        Target::Follower | Target::Witness if replicas.len() > 1 => {
            replicas = vec![replicas[1 + random.sample_index(replicas.len() - 1)]];
        }
        _ => replicas.truncate(1),
    }
    // The shard tolerates no further damaged disk, so the fault would spare these.
    if matches!(fault.kind, Fault::CorruptBlock {} | Fault::BitFlip {} | Fault::ReadError {})
        && select_redundant_replicas(&replicas, monitor).is_empty()
        && let Some(damaged) =
            monitor.get_shard(replicas[0].shard).iter_members().find(|other| other.is_corrupted)
    {
        return Some(vec![damaged.id]);
    }
    Some(replicas)
}

/// Returns those of `targets` whose data can be destroyed while a majority of each shard keeps an
/// intact copy. The disk of a witness counts like that of a replica.
pub(super) fn select_redundant_replicas(
    targets: &[ReplicaId],
    monitor: &ClusterMonitor,
) -> Vec<ReplicaId> {
    let mut redundant = Vec::new();
    for &target in targets {
        redundant.push(target);
        let shard = monitor.get_shard(target.shard);
        let destroyed = shard
            .iter_members()
            .filter(|member| member.is_corrupted || redundant.contains(&member.id));
        if destroyed.count() > shard.replicas.len() / 2 {
            redundant.pop();
        }
    }
    redundant
}

/// Returns the distinct shards of `replicas` in ascending order.
pub(super) fn list_shards(replicas: &[ReplicaId]) -> Vec<ShardId> {
    let mut shards: Vec<_> = replicas.iter().map(|replica| replica.shard).collect();
    shards.sort_unstable();
    shards.dedup();
    shards
}
