//! Adds shards to a running cluster.
//!
//! | Step | After an interruption |
//! |---|---|
//! | 1. The hosts format disks and reserve ports. | Nothing has changed but unused files. |
//! | 2. The register decides the placement, unless another command was faster. | The shards exist and start, but hold nothing. |
//! | 3. Every machine stores the map and gives it to its servers. The new shards elect leaders. | The same. |
//! | 4. The shards are opened. | The agents spread that by themselves. |
//!
//! Steps 1 and 3 need every server machine: an absent one might know of other shards with these
//! numbers, or would return without knowing of these.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;

use flushline_faults::Mutant;
use flushline_protocol::{MAX_SHARD_COUNT, ReplicaId, ShardId};

use crate::{ClusterState, InvalidRequest};

/// What happens to a file that is already at the disk path of a new member.
#[derive(PartialEq, Eq)]
pub enum DiskDisposal {
    Delete,
    /// It may hold the only copy of data that a restore has dropped.
    Rename,
    /// Only a mutant starts the member on it.
    Adopt,
}

/// `is_used` is false only if no server has ever opened the disk.
pub fn select_disk_disposal(is_used: bool) -> DiskDisposal {
    match is_used {
        true if Mutant::UsedDiskAdopted.is_active() => DiskDisposal::Adopt,
        true => DiskDisposal::Rename,
        false => DiskDisposal::Delete,
    }
}

pub enum GrowthStep {
    /// The machine of each replica formats its disk, and the driver fills in [`Growth::addresses`].
    Prepare {
        hosts: BTreeMap<ReplicaId, usize>,
    },
    /// The driver proposes to merge `state`, if the register's value still has `previous_shard_count`.
    Commit {
        state: ClusterState,
        previous_shard_count: u16,
    },
    /// Every machine stores the driver's state, and starts its new replicas.
    Distribute,
    AwaitLeaders {
        shards: Range<u16>,
    },
    /// The driver stores `state` and sends it to the machines that answer.
    Open {
        state: ClusterState,
    },
}

/// Holds no progress of its own, so a new one continues one that was interrupted.
pub struct Growth {
    shard_count: u16,
    pub addresses: BTreeMap<ReplicaId, SocketAddr>,
}

impl Growth {
    /// Returns the growth of `state` to `shard_count` open shards, and its first step.
    pub fn start(
        state: &ClusterState,
        shard_count: u16,
        separates_domains: bool,
    ) -> Result<(Self, GrowthStep), InvalidRequest> {
        if shard_count > MAX_SHARD_COUNT {
            return Err(InvalidRequest(format!(
                "a cluster has at most {MAX_SHARD_COUNT} shards, not {shard_count}"
            )));
        }
        let hosts =
            place_shards(state, state.topology.shard_count()..shard_count, separates_domains)?;
        let step =
            if hosts.is_empty() { GrowthStep::Distribute } else { GrowthStep::Prepare { hosts } };
        Ok((Self { shard_count, addresses: BTreeMap::new() }, step))
    }

    /// Call it once `step` has succeeded, with the driver's current state.
    pub fn plan_next_step(&self, step: GrowthStep, mut state: ClusterState) -> Option<GrowthStep> {
        Some(match step {
            GrowthStep::Prepare { hosts } => {
                let previous_shard_count = state.topology.shard_count();
                state.topology.map.add_shards(self.shard_count, |replica| self.addresses[&replica]);
                for (replica, machine) in hosts {
                    state.machines[machine].replicas.insert(replica);
                }
                GrowthStep::Commit { state, previous_shard_count }
            }
            GrowthStep::Commit { .. } => GrowthStep::Distribute,
            GrowthStep::Distribute => GrowthStep::AwaitLeaders {
                shards: state.topology.open_shard_count()..self.shard_count,
            },
            GrowthStep::AwaitLeaders { .. } => {
                state.topology.map.open_shards(self.shard_count);
                GrowthStep::Open { state }
            }
            GrowthStep::Open { .. } => return None,
        })
    }
}

/// Returns the machine of each replica of `shards`. A replica goes to the active machine with the
/// fewest, and a preferred leader to the one of those with the fewest leaders.
fn place_shards(
    state: &ClusterState,
    shards: Range<u16>,
    separates_domains: bool,
) -> Result<BTreeMap<ReplicaId, usize>, InvalidRequest> {
    let (cluster, machines) = (state.topology.config(), &state.machines);
    let domains = state.list_domains();
    let mut replica_counts = Vec::from_iter(
        (0..machines.len()).map(|machine| state.list_hosted_replicas(machine).count()),
    );
    let mut leader_counts = vec![0; machines.len()];
    let leaders = cluster.list_shards().map(|shard| state.topology.get_preferred_leader(shard));
    leaders.filter_map(|leader| state.find_host(leader)).for_each(|host| leader_counts[host] += 1);

    let mut hosts = BTreeMap::new();
    for shard in shards.map(ShardId) {
        let mut candidates = Vec::from_iter(state.list_active_machines());
        let mut selected = Vec::new();
        for domain_count in 0..cluster.replicas {
            let Some(&host) = candidates.iter().min_by_key(|&&machine| replica_counts[machine])
            else {
                return Err(InvalidRequest(format!(
                    "{} replicas need as many failure domains with an active machine; the cluster has {domain_count}",
                    cluster.replicas
                )));
            };
            candidates.retain(|&other| !separates_domains || domains[other] != domains[host]);
            replica_counts[host] += 1;
            selected.push(host);
        }
        selected.sort_by_key(|&host| leader_counts[host]);
        leader_counts[selected[0]] += 1;
        selected.rotate_right(shard.get_preferred_leader(cluster.replicas).0.into());
        hosts.extend(cluster.list_shard_replicas(shard).zip(selected));
    }
    Ok(hosts)
}
