//! Chooses the replicas that a fault hits.

use flushline_protocol::{ReplicaId, ShardId};
use flushline_random::Random;

use super::monitor::ClusterMonitor;
use crate::{ClusterConfig, FaultConfig, Target};

/// The replicas of each machine and of each failure domain. No group is empty.
#[derive(Clone, Debug)]
pub struct Placement {
    pub machines: Vec<Vec<ReplicaId>>,
    pub domains: Vec<Vec<ReplicaId>>,
}

impl Placement {
    /// Gives each replica its own machine, and each replica index its own domain.
    pub fn new(cluster: ClusterConfig) -> Self {
        let list_domain =
            |index| cluster.list_replicas().filter(|id| id.index.0 == index).collect();
        Self {
            machines: cluster.list_replicas().map(|replica| vec![replica]).collect(),
            domains: (0..cluster.replicas).map(list_domain).collect(),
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
    Some(replicas)
}

/// Returns those of `targets` whose data can be destroyed while a majority of each shard keeps an
/// intact copy.
pub(super) fn select_expendable(targets: &[ReplicaId], monitor: &ClusterMonitor) -> Vec<ReplicaId> {
    let mut expendable = Vec::new();
    for &target in targets {
        expendable.push(target);
        let replicas = &monitor.get_shard(target.shard).replicas;
        let destroyed = replicas
            .iter()
            .filter(|replica| replica.is_corrupted || expendable.contains(&replica.id));
        if destroyed.count() > replicas.len() / 2 {
            expendable.pop();
        }
    }
    expendable
}

/// Returns the distinct shards of `replicas` in ascending order.
pub(super) fn list_shards(replicas: &[ReplicaId]) -> Vec<ShardId> {
    let mut shards: Vec<_> = replicas.iter().map(|replica| replica.shard).collect();
    shards.sort_unstable();
    shards.dedup();
    shards
}
