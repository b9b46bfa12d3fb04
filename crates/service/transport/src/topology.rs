//! What every process needs to know to reach a cluster, and its stored form, `topology.toml`.

pub use flushline_protocol::Topology;
use std::net::SocketAddr;

use flushline_protocol::{
    ClusterConfig, ClusterId, ClusterMap, Era, MAX_SHARD_COUNT, MemberKind, MemberRecord,
    ReplicaId, ReplicaIndex, ShardId,
};
use serde::{Deserialize, Serialize};

/// The error for a directory that has no cluster id.
pub const UPGRADE_REQUIRED: &str =
    "this cluster was created by release 0.1.0; run `flushline cluster up` once to upgrade it";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct TopologyFile {
    cluster_id: Option<ClusterId>,
    /// Present once shards were added.
    open_shard_count: Option<u16>,
    /// The members with which each shard was created, by shard and then by index.
    shards: Vec<Vec<SocketAddr>>,
    /// Files of release 0.1.0 may have this table.
    #[serde(default, skip_serializing, rename = "linger")]
    _linger: serde::de::IgnoredAny,
    /// The members that have since been added, moved or removed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    changes: Vec<MemberChange>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct MemberChange {
    shard: ShardId,
    replica: ReplicaIndex,
    era: Option<Era>,
    address: SocketAddr,
    version: u32,
    is_removed: bool,
    #[serde(default, skip_serializing_if = "MemberKind::is_replica")]
    kind: MemberKind,
}

impl TopologyFile {
    pub fn new(topology: &Topology) -> Self {
        let mut shards = vec![Vec::new(); topology.shard_count().into()];
        let mut changes = Vec::new();
        for (replica @ ReplicaId { shard, index }, record) in topology.list_all_records() {
            let MemberRecord { era, is_removed, version, address, kind } = record;
            if index.0 < topology.replica_count() {
                shards[usize::from(shard.0)].push(address);
            }
            if topology.is_changed(replica, record) {
                changes.push(MemberChange {
                    shard,
                    replica: index,
                    era: (era > Era(0)).then_some(era),
                    address,
                    version,
                    is_removed,
                    kind,
                });
            }
        }
        let open_shard_count = topology.has_added_shards().then(|| topology.open_shard_count());
        Self {
            cluster_id: topology.cluster_id,
            open_shard_count,
            shards,
            _linger: Default::default(),
            changes,
        }
    }

    pub fn into_topology(self) -> Result<Topology, String> {
        let replica_count = self.shards.first().map_or(0, Vec::len);
        if !(1..=usize::from(u8::MAX)).contains(&replica_count)
            || self.shards.len() > usize::from(MAX_SHARD_COUNT)
            || self.shards.iter().any(|addresses| addresses.len() != replica_count)
        {
            let expected = "non-empty address lists of equal length";
            return Err(format!("`shards` must hold 1 to {MAX_SHARD_COUNT} {expected}"));
        }
        let config =
            ClusterConfig { shards: self.shards.len() as u16, replicas: replica_count as u8 };
        let open_count = self.open_shard_count.unwrap_or(config.shards);
        if !(1..=config.shards).contains(&open_count) {
            return Err(format!("`open_shard_count` must be 1 to {}", config.shards));
        }
        let get_address =
            |ReplicaId { shard, index }| self.shards[usize::from(shard.0)][usize::from(index.0)];
        let mut map = ClusterMap::new(ClusterConfig { shards: open_count, ..config }, get_address);
        if self.open_shard_count.is_some() {
            map.open_shards(open_count);
            map.add_shards(config.shards, get_address);
        }
        for MemberChange { shard, replica: index, era, address, version, is_removed, kind } in
            self.changes
        {
            if shard.0 >= config.shards {
                return Err(format!("`changes` names shard {shard}, which `shards` does not have"));
            }
            map.merge_record(
                ReplicaId { shard, index },
                MemberRecord { era: era.unwrap_or_default(), is_removed, version, address, kind },
            );
        }
        Ok(Topology { cluster_id: self.cluster_id, map })
    }
}
