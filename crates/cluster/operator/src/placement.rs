//! The part of a cluster's status that concerns machines and rebuilds.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use flushline_agent::{AgentError, AgentStatus, ClusterState, MachineStatus};
use flushline_protocol::{ReplicaId, ReplicaIndex, ShardId};
use serde::Serialize;

use crate::status::{Statuses, find_leader};

#[derive(Serialize)]
pub struct PlacementReport {
    /// The number of changes to the replicas in the cluster map since the cluster was created.
    pub map_epoch: u64,
    pub machines: Vec<MachineReport>,
    /// How many witnesses each shard should have if there are enough machines.
    pub witness_limit: usize,
    pub rebuilds: Vec<RebuildReport>,
    pub blocked_rebuilds: Vec<BlockedRebuildReport>,
}

#[derive(Serialize)]
pub struct MachineReport {
    pub id: String,
    pub address: SocketAddr,
    pub domain: String,
    pub status: MachineStatus,
    pub is_up: bool,
    pub replicas: Vec<String>,
    pub witnesses: Vec<String>,
}

#[derive(Serialize)]
pub struct RebuildReport {
    pub shard: ShardId,
    pub replica: ReplicaIndex,
    pub replaces: Option<ReplicaIndex>,
    /// The new member's used disk space as a fraction of the leader's.
    pub progress: f64,
}

#[derive(Serialize)]
pub struct BlockedRebuildReport {
    pub shard: ShardId,
    pub replaces: ReplicaIndex,
    pub reason: String,
}

impl PlacementReport {
    pub(crate) fn new(
        state: &ClusterState,
        agents: &BTreeMap<usize, Result<AgentStatus, AgentError>>,
        statuses: &Statuses,
    ) -> Self {
        let machines = agents.iter().map(|(&index, result)| {
            let machine = &state.machines[index];
            MachineReport {
                id: state.get_machine_id(index).to_string(),
                address: machine.agent.address,
                domain: machine.agent.get_domain(),
                status: machine.status,
                is_up: result.is_ok(),
                replicas: state.list_hosted_replicas(index).map(|id| id.to_string()).collect(),
                witnesses: state.list_hosted_witnesses(index).map(|id| id.to_string()).collect(),
            }
        });
        let blocked = agents.values().flatten().flat_map(|agent| &agent.blocked_rebuilds);
        let blocked = blocked.map(|(replica, blocker)| BlockedRebuildReport {
            shard: replica.shard,
            replaces: replica.index,
            reason: blocker.to_string(),
        });
        let shards = state.topology.config().list_shards();
        let leaders = shards.filter_map(|shard| find_leader(statuses, shard));
        Self {
            map_epoch: state.topology.get_epoch(),
            machines: machines.collect(),
            witness_limit: state.get_witness_limit(),
            rebuilds: leaders.flat_map(|leader| list_rebuilds(statuses, leader)).collect(),
            blocked_rebuilds: blocked.collect(),
        }
    }
}

fn list_rebuilds(statuses: &Statuses, leader: ReplicaId) -> impl Iterator<Item = RebuildReport> {
    let log = &statuses[&leader].log;
    log.membership.learners.iter().map(move |(&index, &replaces)| {
        let learner = statuses.get(&ReplicaId { index, ..leader });
        let total_bytes = log.compute_copy_bytes();
        let copied_bytes = learner.map_or(0, |status| status.log.used_bytes.min(total_bytes));
        let progress = copied_bytes as f64 / total_bytes.max(1) as f64;
        RebuildReport { shard: leader.shard, replica: index, replaces, progress }
    })
}
