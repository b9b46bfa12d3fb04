//! Tells everyone who has asked this replica for the leader when it is elected itself, and tells
//! such clients when the members of its shard change or shards are opened.
//!
//! Without this, each client process and each other shard would have to poll during an outage, at a
//! total rate that grows with the cluster.

use std::collections::BTreeSet;
use std::sync::Arc;

use flushline_protocol::{ClusterMap, ConnectionId, LeaderHint, ReplicaId};

use crate::MAX_WAITERS;
use crate::context::ReplicaContext;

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
    pub fn subscribe_client(&mut self, context: &mut ReplicaContext, connection: ConnectionId) {
        self.clients.insert(connection);
        context.gate.send_members(connection, &context.cluster_map, context.config.shard);
        context.gate.send_shard_count(connection, &context.cluster_map);
        self.send_hint(context, connection);
    }

    fn send_hint(&self, context: &mut ReplicaContext, connection: ConnectionId) {
        let hint = context.leader_hint_for_client();
        if hint.leader == Some(context.config.node.index) {
            let credit_count = MAX_WAITERS.get() / WAITERS_PER_CREDIT / self.clients.len();
            context.gate.send_initial_credits(connection, credit_count as u32);
        }
        context.gate.send_hint_to_client(connection, hint);
    }

    pub fn replace_cluster_map(&self, context: &mut ReplicaContext, map: Arc<ClusterMap>) {
        let shard = context.config.shard;
        if map.list_changes(shard) != context.cluster_map.list_changes(shard) {
            self.clients.iter().for_each(|&client| context.gate.send_members(client, &map, shard));
        }
        if map.open_shard_count() != context.cluster_map.open_shard_count() {
            self.clients.iter().for_each(|&client| context.gate.send_shard_count(client, &map));
        }
        context.cluster_map = map;
    }

    /// Sends at most one announcement per term.
    pub fn announce_election(&mut self, context: &mut ReplicaContext) {
        let hint = context.leader_hint();
        if hint.leader != Some(context.config.node.index) || hint == self.announced_hint {
            return;
        }
        self.announced_hint = hint;
        for peer in std::mem::take(&mut self.peers) {
            context.gate.send_hint_to_peer(peer, hint);
        }
        for &connection in &self.clients {
            self.send_hint(context, connection);
        }
    }
}
