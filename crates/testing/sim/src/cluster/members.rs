//! The members of the shards, and the request to replace one.

use std::sync::Arc;

use flushline_consensus::WITNESS_DISK_BYTES;
use flushline_disk::Image;
use flushline_drive::{Drive, DriveConfig};
use flushline_protocol::{ReplicaId, ReplicaIndex, ShardId};
use flushline_replica::ReplicaConfig;

use super::Cluster;
use super::agents::NO_ADDRESS;
use super::machine::Machine;
use crate::queue::Timer;

impl<T> Cluster<T> {
    /// Lists the replicas of all shards according to the latest map.
    pub fn list_replicas(&self) -> Vec<ReplicaId> {
        self.map.list_replicas().map(|(replica, _)| replica).collect()
    }

    pub fn list_members(&self, shard: ShardId) -> Vec<ReplicaId> {
        self.map.list_members(shard).collect()
    }

    /// Lists the replicas and the witnesses of `shard`.
    pub fn list_all_members(&self, shard: ShardId) -> Vec<ReplicaId> {
        self.map.list_all_members(shard).collect()
    }

    /// Provides a blank drive, and adds `witness` to the map. It starts no process.
    pub(super) fn add_witness_machine(&mut self, witness: ReplicaId) {
        let mut config = self.get_machine(ReplicaId { index: ReplicaIndex(0), ..witness }).config;
        (config.node.index, config.node.is_witness) = (witness.index, true);
        config.node.store.capacity_bytes = WITNESS_DISK_BYTES;
        self.add_machine(config, Image::new(WITNESS_DISK_BYTES));
        Arc::make_mut(&mut self.map).add_witness(witness, NO_ADDRESS);
    }

    /// Provides a blank drive for a replica that its shard was not created with.
    pub(super) fn add_successor_machine(&mut self, replica: ReplicaId) {
        let mut config = self.get_machine(ReplicaId { index: ReplicaIndex(0), ..replica }).config;
        config.node.index = replica.index;
        self.add_machine(config, Image::new(config.node.store.capacity_bytes));
    }

    pub(super) fn add_machine(&mut self, config: ReplicaConfig, image: Image) {
        let drive =
            Drive::new(DriveConfig { seed: self.random.next_u64(), ..self.drive_config }, image);
        let machine =
            Machine { drive, config, process: None, process_number: 0, timer: Timer::default() };
        self.machines[usize::from(config.shard.0)].insert(config.node.index, machine);
    }

    /// Provides a blank drive, on which the agents then start the successor. The process of `replaced`
    /// keeps running, so it must be harmless.
    pub(super) fn start_replacement(&mut self, replaced: ReplicaId) {
        let mut state = self.fetch_cluster_state();
        let machines = self.machines[usize::from(replaced.shard.0)].values();
        let index = ReplicaIndex(machines.filter(|it| !it.config.node.is_witness).count() as u8);
        let replica = ReplicaId { index, ..replaced };
        self.add_successor_machine(replica);
        self.network.fabric.replace_member(replaced, replica);
        Arc::make_mut(&mut self.map).set_address(replica, NO_ADDRESS);
        state.request_in_place_rebuild(replaced);
        self.distribute_state(&state);
    }
}
