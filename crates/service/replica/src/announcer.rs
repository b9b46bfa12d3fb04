//! Tells everyone who has asked this replica for the leader when it is elected itself, and tells
//! such clients when the members of its shard change or shards are opened.
//!
//! Without this, each client process and each other shard would have to poll during an outage, at a
//! total rate that grows with the cluster.

use std::collections::BTreeSet;
use std::sync::Arc;

use flushline_protocol::{ClusterMap, ConnectionId, LeaderHint, ReplicaId};

use crate::MAX_WAITERS;
use crate::host::Host;

/// A leader has one initial credit for this many waiters, and divides them among its client processes.
const WAITERS_PER_CREDIT: usize = 64;

#[derive(Default)]
pub struct Announcer {
    /// At most the open connections. They get every announcement.
    pub clients: BTreeSet<ConnectionId>,
    /// At most the replicas of the cluster. They get only the next one, as they may stop leading.
    pub peers: BTreeSet<ReplicaId>,
    announced_hint: LeaderHint,
}

impl Announcer {
    pub fn subscribe_client(&mut self, host: &mut Host, connection: ConnectionId) {
        self.clients.insert(connection);
        host.gate.send_members(connection, &host.cluster_map, host.config.shard);
        host.gate.send_shard_count(connection, &host.cluster_map);
        self.send_hint(host, connection);
    }

    fn send_hint(&self, host: &mut Host, connection: ConnectionId) {
        let hint = host.leader_hint_for_client();
        if hint.leader == Some(host.config.node.index) {
            let credit_count = MAX_WAITERS.get() / WAITERS_PER_CREDIT / self.clients.len();
            host.gate.send_initial_credits(connection, credit_count as u32);
        }
        host.gate.send_hint_to_client(connection, hint);
    }

    pub fn replace_cluster_map(&self, host: &mut Host, map: Arc<ClusterMap>) {
        let shard = host.config.shard;
        if map.list_changes(shard) != host.cluster_map.list_changes(shard) {
            self.clients.iter().for_each(|&client| host.gate.send_members(client, &map, shard));
        }
        if map.open_shard_count() != host.cluster_map.open_shard_count() {
            self.clients.iter().for_each(|&client| host.gate.send_shard_count(client, &map));
        }
        host.cluster_map = map;
    }

    /// Sends at most one announcement per term.
    pub fn announce_election(&mut self, host: &mut Host) {
        let hint = host.leader_hint();
        if hint.leader != Some(host.config.node.index) || hint == self.announced_hint {
            return;
        }
        self.announced_hint = hint;
        for peer in std::mem::take(&mut self.peers) {
            host.gate.send_hint_to_peer(peer, hint);
        }
        for &connection in &self.clients {
            self.send_hint(host, connection);
        }
    }
}
