//! Learns of the shards that are added while the core runs.
//!
//! Servers announce the number of open shards, but an inode id of a new shard can arrive before the
//! announcement. An operation that names an unknown shard therefore waits for a map that was requested
//! after its submission. Every server knows a shard before it holds an inode, so a shard that this map
//! lacks does not exist.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flushline_protocol::{ClientMessage, ClusterMap, ReplicaId, RequestId, ShardId, Timestamp};

use super::ClientCore;
use crate::shared::{Shared, Timer};

/// After this long without an answer, another server is asked.
const QUERY_TIMEOUT: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct MapQueries {
    sent_count: u64,
    announced_shard_count: u16,
    /// For each operation, the shard that it needs and the number of queries that preceded it.
    waiters: BTreeMap<RequestId, (ShardId, u64)>,
    /// Whether the latest query has no answer yet.
    is_unanswered: bool,
    timer: Option<Timestamp>,
}

impl<T> Shared<T> {
    pub(crate) fn wait_for_shard(&mut self, id: RequestId, shard: ShardId) {
        self.map_queries.waiters.insert(id, (shard, self.map_queries.sent_count));
        if !self.map_queries.is_unanswered {
            self.schedule_map_query(self.now);
        }
    }

    fn schedule_map_query(&mut self, time: Timestamp) {
        let queued_time = self.map_queries.timer;
        self.map_queries.timer = Some(self.schedule_timer(Timer::MapQuery, queued_time, time));
    }

    fn query_cluster_map(&mut self, replica: ReplicaId) {
        self.map_queries.sent_count += 1;
        self.map_queries.is_unanswered = true;
        let query_number = self.map_queries.sent_count;
        self.send_query(replica, ClientMessage::GetClusterMap { query_number });
        let time = self.now + QUERY_TIMEOUT + self.config.relay_delay;
        self.schedule_map_query(time);
    }
}

impl<T> ClientCore<T> {
    /// Takes the shards that `map` has added or opened. New directories go to all open shards.
    pub fn merge_added_shards(&mut self, map: &ClusterMap) {
        let mut merged = Arc::clone(&self.shared.cluster_map);
        if Arc::make_mut(&mut merged).merge_added_shards(map) {
            self.relay.set_cluster_map(Arc::clone(&merged));
            self.shared.set_grown_map(merged);
        }
    }

    pub(super) fn handle_shard_count(&mut self, sender: ReplicaId, shard_count: u16) {
        let queries = &mut self.shared.map_queries;
        queries.announced_shard_count = queries.announced_shard_count.max(shard_count);
        if shard_count > self.shared.config.shard_count && queries.timer.is_none() {
            self.shared.query_cluster_map(sender);
        }
    }

    pub(super) fn handle_cluster_map(&mut self, query_number: u64, map: &ClusterMap) {
        self.merge_added_shards(map);
        let open_count = self.shared.config.shard_count;
        let queries = &mut self.shared.map_queries;
        queries.is_unanswered &= query_number < queries.sent_count;
        let MapQueries { waiters, announced_shard_count, .. } = &mut self.shared.map_queries;
        let answered = waiters.extract_if(.., |_, &mut (shard, earlier_query_count)| {
            shard.0 < open_count
                || query_number > earlier_query_count && shard.0 >= *announced_shard_count
        });
        for (id, (shard, _)) in Vec::from_iter(answered) {
            if let Some(session) = self.sessions.get_mut(id.client) {
                session.handle_shard_answer(&mut self.shared, id.sequence, shard);
            }
        }
        let MapQueries { waiters, sent_count, is_unanswered, .. } = &self.shared.map_queries;
        if !is_unanswered && waiters.values().any(|(_, earlier_count)| earlier_count == sent_count)
        {
            self.shared.schedule_map_query(self.shared.now);
        }
    }

    pub(super) fn handle_map_query_timer(&mut self) {
        let Shared { map_queries: queries, cluster_map: map, random, .. } = &mut self.shared;
        (queries.timer, queries.is_unanswered) = (None, false);
        queries.waiters.retain(|id, _| {
            self.sessions.get(id.client).is_some_and(|session| session.is_pending(id.sequence))
        });
        if !queries.waiters.is_empty() || queries.announced_shard_count > map.open_shard_count() {
            let replicas = Vec::from_iter(map.list_replicas());
            let (replica, _) = replicas[random.sample_index(replicas.len())];
            self.shared.query_cluster_map(replica);
        }
    }
}
