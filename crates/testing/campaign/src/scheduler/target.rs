//! Chooses the replicas that a fault hits.

use flushline_protocol::{ReplicaId, ShardId};
use flushline_random::Random;

use super::monitor::ClusterMonitor;
use crate::{ClusterConfig, Fault, FaultConfig, PlacementConfig, Target};

/// The replicas of each machine and of each failure domain. No group is empty.
#[derive(Clone, Debug)]
pub struct Placement {
    pub machines: Vec<Vec<ReplicaId>>,
    pub domains: Vec<Vec<ReplicaId>>,
}

impl Placement {
    /// Assigns the replicas to machines in turn, and the machines to domains in turn.
    pub fn new(cluster: ClusterConfig, config: PlacementConfig) -> Self {
        let machine_count = config.machines.unwrap_or(cluster.list_replicas().count());
        let domain_count = config.domains.unwrap_or(machine_count.min(cluster.replicas.into()));
        let (mut machines, mut domains) =
            (vec![Vec::new(); machine_count], vec![Vec::new(); domain_count]);
        for (machine, replica) in (0..machine_count).cycle().zip(cluster.list_replicas()) {
            machines[machine].push(replica);
            domains[machine % domain_count].push(replica);
        }
        Self { machines, domains }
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
        Target::Cluster => list_candidates(),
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
    let mut replicas = monitor.get_shard(shards.pop()?).rank_replicas();
    match fault.target {
        Target::Shard => {}
        Target::Quorum => replicas.truncate(replicas.len() / 2 + 1),
        Target::Transaction => replicas.extend(monitor.get_shard(shards.pop()?).rank_replicas()),
        Target::Follower if replicas.len() > 1 => {
            replicas = vec![replicas[1 + random.sample_index(replicas.len() - 1)]];
        }
        _ => replicas.truncate(1),
    }
    // The shard tolerates no further damaged disk, so the fault would spare these.
    if matches!(fault.kind, Fault::CorruptBlock {} | Fault::BitFlip {} | Fault::ReadError {})
        && select_redundant_replicas(&replicas, monitor).is_empty()
        && let Some(damaged) =
            monitor.get_shard(replicas[0].shard).replicas.iter().find(|other| other.is_corrupted)
    {
        return Some(vec![damaged.id]);
    }
    Some(replicas)
}

/// Returns those of `targets` whose data can be destroyed while a majority of each shard keeps an
/// intact copy.
pub(super) fn select_redundant_replicas(
    targets: &[ReplicaId],
    monitor: &ClusterMonitor,
) -> Vec<ReplicaId> {
    let mut redundant = Vec::new();
    for &target in targets {
        redundant.push(target);
        let replicas = &monitor.get_shard(target.shard).replicas;
        let destroyed = replicas
            .iter()
            .filter(|replica| replica.is_corrupted || redundant.contains(&replica.id));
        if destroyed.count() > replicas.len() / 2 {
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
