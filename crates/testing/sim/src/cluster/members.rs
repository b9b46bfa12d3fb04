//! Replaces members as an agent would: a blank machine, a request to the leader, and then the map.

use std::sync::Arc;
use std::time::Duration;

use flushline_campaign::Replacement;
use flushline_disk::Image;
use flushline_drive::{Drive, DriveConfig};
use flushline_protocol::{AdminRequest, ReplicaId, ShardId};
use flushline_replica::ReplicaConfig;

use super::machine::Machine;
use super::{Cluster, Event};
use crate::queue::Timer;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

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

    pub(super) fn start_replacement(&mut self, replaced: ReplicaId) {
        let replacement =
            Replacement::new(replaced, self.machines[usize::from(replaced.shard.0)].len());
        let replica = replacement.successor;
        let mut config = self.get_machine(replaced).config;
        config.node.index = replica.index;
        self.add_machine(config, Image::new(config.node.store.capacity_bytes));
        self.network.fabric.replace_member(replaced, replica);
        Arc::make_mut(&mut self.map).set_address(replica, ([0; 4], 0).into());
        self.start_process(replica, Vec::new());
        self.distribute_map();
        self.advance_replacement(replacement);
    }

    /// The process of the replaced member keeps running, so it must be harmless.
    pub(super) fn advance_replacement(&mut self, replacement: Replacement) {
        let replaced = replacement.replaced;
        for replica in self.list_members(replaced.shard) {
            let Some(status) = self.get_status(replica, false) else { continue };
            if replacement.is_complete(&status) {
                Arc::make_mut(&mut self.map).remove_member(replaced);
                return self.distribute_map();
            }
            if let Some(request) = replacement.build_request(&status) {
                self.send_admin_request(replica, request);
            }
        }
        self.queue.push_event(self.now() + POLL_INTERVAL, Event::ReplacementTimer(replacement));
    }

    fn distribute_map(&mut self) {
        self.list_replicas().into_iter().for_each(|replica| self.deliver_map(replica));
    }

    pub(super) fn deliver_map(&mut self, replica: ReplicaId) {
        if self.get_process_mut(replica).is_some() {
            self.send_admin_request(replica, AdminRequest::MergeClusterMap((*self.map).clone()));
        }
    }
}
