//! Replaces members as an agent would: a blank machine, a request to the leader, and then the map.

use std::sync::Arc;
use std::time::Duration;

use flushline_disk::Image;
use flushline_drive::{Drive, DriveConfig};
use flushline_protocol::{AdminRequest, MembershipChange, ReplicaId, ReplicaIndex, ShardId};
use flushline_replica::ReplicaConfig;

use super::machine::Machine;
use super::{Cluster, Event};
use crate::queue::Timer;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy)]
pub struct Replacement {
    replaced: ReplicaId,
    member: ReplicaIndex,
}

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
        let shard = replaced.shard;
        let member = ReplicaIndex(self.machines[usize::from(shard.0)].len() as u8);
        let mut config = self.get_machine(replaced).config;
        config.node.index = member;
        self.add_machine(config, Image::new(config.node.store.capacity_bytes));
        let replica = ReplicaId { shard, index: member };
        self.network.fabric.replace_member(replaced, replica);
        Arc::make_mut(&mut self.map).set_address(replica, ([0; 4], 0).into());
        self.start_process(replica, Vec::new());
        self.distribute_map();
        self.advance_replacement(Replacement { replaced, member });
    }

    /// The process of the replaced member keeps running, so it must be harmless.
    pub(super) fn advance_replacement(&mut self, replacement: Replacement) {
        let Replacement { replaced, member } = replacement;
        for replica in self.list_members(replaced.shard) {
            let Some(status) = self.get_status(replica, false) else { continue };
            if status.log.membership.is_removed(replaced.index) {
                Arc::make_mut(&mut self.map).remove_member(replaced);
                return self.distribute_map();
            }
            if status.is_serving && !status.log.membership.contains(member) {
                let change =
                    MembershipChange::AddLearner { member, replaces: Some(replaced.index) };
                self.send_admin_request(replica, AdminRequest::ChangeMembership(change));
            }
        }
        self.queue.push_event(self.now() + POLL_INTERVAL, Event::ReplacementTimer(replacement));
    }

    fn distribute_map(&mut self) {
        for replica in self.list_replicas() {
            if self.get_process_mut(replica).is_some() {
                self.send_admin_request(
                    replica,
                    AdminRequest::MergeClusterMap((*self.map).clone()),
                );
            }
        }
    }
}
