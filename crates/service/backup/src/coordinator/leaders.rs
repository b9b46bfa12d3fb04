//! Finds the serving leader of every shard.
//!
//! A pause that reaches a dead leader delays the clients of all other shards until its timeout. So
//! a search that had to wait for a leader starts again, because the others may have failed since.

use std::collections::BTreeMap;

use flushline_protocol::{AdminReply, AdminRequest, ClusterMap, ReplicaId, ShardId};

use super::links::Links;

#[derive(Default)]
pub struct LeaderSearch {
    leaders: BTreeMap<ShardId, ReplicaId>,
    request_counts: BTreeMap<ReplicaId, u32>,
}

impl LeaderSearch {
    /// Returns the leaders, by shard, once each has answered the first request of a search.
    pub fn advance(
        &mut self,
        links: &mut Links,
        map: &ClusterMap,
        shard_count: u16,
    ) -> Option<Vec<ReplicaId>> {
        if self.leaders.len() == usize::from(shard_count) {
            links.start_phase();
            let Self { leaders, request_counts } = std::mem::take(self);
            if leaders.values().all(|leader| request_counts[leader] == 1) {
                return Some(leaders.into_values().collect());
            }
        }
        for shard in (0..shard_count).map(ShardId).filter(|shard| !self.leaders.contains_key(shard))
        {
            for member in map.list_members(shard) {
                if links.is_ready(member) {
                    links.send_request(member, AdminRequest::GetStatus { with_details: false });
                    *self.request_counts.entry(member).or_default() += 1;
                }
            }
        }
        None
    }

    pub fn handle_reply(&mut self, links: &mut Links, from: ReplicaId, reply: Option<AdminReply>) {
        match reply {
            Some(AdminReply::Status(status)) if status.is_serving && !status.is_frozen => {
                self.leaders.insert(from.shard, from);
            }
            _ => links.delay_retry(from),
        }
    }

    pub fn find_leaderless_shard(&self, shard_count: u16) -> Option<ShardId> {
        (0..shard_count).map(ShardId).find(|shard| !self.leaders.contains_key(shard))
    }
}
