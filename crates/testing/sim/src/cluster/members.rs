//! The members of the shards, and the request to replace one.

use std::sync::Arc;

use flushline_disk::Image;
use flushline_drive::{Drive, DriveConfig};
use flushline_protocol::{ReplicaId, ReplicaIndex, ShardId};
use flushline_replica::ReplicaConfig;

use super::Cluster;
use super::agents::NO_ADDRESS;
use super::machine::Machine;
use crate::queue::Timer;

impl<T> Cluster<T> {
    /// Lists the members of all shards according to the latest map.
    pub fn list_replicas(&self) -> Vec<ReplicaId> {
        self.map.list_replicas().map(|(replica, _)| replica).collect()
    }

    pub fn list_members(&self, shard: ShardId) -> Vec<ReplicaId> {
        self.map.list_members(shard).collect()
    }

    /// `config` must be that of the next index of its shard.
    pub(super) fn add_machine(&mut self, config: ReplicaConfig, image: Image) {
        let drive =
            Drive::new(DriveConfig { seed: self.random.next_u64(), ..self.drive_config }, image);
        let machine =
            Machine { drive, config, process: None, process_number: 0, timer: Timer::default() };
        self.machines[usize::from(config.shard.0)].push(machine);
    }

    /// Provides a blank drive, on which the agents then start the successor. The process of `replaced`
    /// keeps running, so it must be harmless.
    pub(super) fn start_replacement(&mut self, replaced: ReplicaId) {
        let mut state = self.fetch_cluster_state();
        let index = ReplicaIndex(self.machines[usize::from(replaced.shard.0)].len() as u8);
        let replica = ReplicaId { index, ..replaced };
        let mut config = self.get_machine(replaced).config;
        config.node.index = replica.index;
        self.add_machine(config, Image::new(config.node.store.capacity_bytes));
        self.network.fabric.replace_member(replaced, replica);
        Arc::make_mut(&mut self.map).set_address(replica, NO_ADDRESS);
        state.request_in_place_rebuild(replaced);
        self.distribute_state(&state);
    }
}
