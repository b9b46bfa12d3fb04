//! The parts of a replica that outlive a leadership.

use std::sync::Arc;
use std::time::Duration;

use flushline_consensus::{Node, NodeConfig, ProposalPriority};
use flushline_faults::CrashPoint;
use flushline_namespace::{can_grow_shard, needs_space};
use flushline_protocol::{ClusterMap, LeaderHint, Lsn, Operation, ServerEvent, ShardId, Timestamp};

use crate::gate::{CrashScope, Dependency, Gate, Message};

/// How much of the store's reserve the calls that add only a few bytes may use.
const MAX_GROWTH_RESERVE_PERCENT: u64 = 10;
/// The same for reply records, which failed calls have too.
const MAX_REPLY_RESERVE_PERCENT: u64 = 45;

#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub struct ReplicaConfig {
    pub shard: ShardId,
    /// It grows with the cluster map.
    pub shard_count: u16,
    /// How long batching in the transport may delay a transaction. Probes and retransmissions wait
    /// that much longer.
    pub relay_delay: Duration,
    /// Accept fault requests and emit history events.
    pub is_test: bool,
    pub node: NodeConfig,
}

pub struct ReplicaContext {
    pub config: ReplicaConfig,
    /// The time of the input being handled, less the pauses of this process.
    pub now: Timestamp,
    pub node: Node,
    pub gate: Gate,
    pub cluster_map: Arc<ClusterMap>,
    /// When this process first applied an entry of a running leader. Until it has, all replicas may
    /// have restarted together.
    pub first_service_time: Option<Timestamp>,
    /// The first labeled entry of a running leader that this process applied after its last forced start.
    pub resumption_lsn: Option<Lsn>,
    /// Until then the leader appends nothing, so that a backup can cut all shards at one instant.
    pub pause_deadline: Option<Timestamp>,
}

fn is_removal(operation: &Operation) -> bool {
    matches!(
        operation,
        Operation::Unlink { .. }
            | Operation::Rmdir { .. }
            | Operation::UnlinkExpected { .. }
            | Operation::RmdirExpected { .. }
    )
}

/// Only a nearly full shard is throttled, and removals free its space.
pub fn get_priority(operation: &Operation) -> ProposalPriority {
    if is_removal(operation) { ProposalPriority::High } else { ProposalPriority::Normal }
}

impl ReplicaContext {
    pub fn record_event(&mut self, event: ServerEvent) {
        if self.config.is_test {
            self.gate.record_event(event);
        }
    }

    pub fn reach_crash_point(&mut self, after: Dependency, point: CrashPoint, scope: CrashScope) {
        self.gate.send_when_saved(after, Message::CrashPoint(point, scope));
    }

    /// Sends `message` once every entry of this serving leader is saved.
    pub fn send_when_all_saved(&mut self, message: Message) {
        self.gate.send_when_saved(self.node.executed_position().into(), message);
    }

    /// Whether this replica leads and may start an entry now.
    pub fn can_append(&self) -> bool {
        self.can_append_with(ProposalPriority::Normal)
    }

    pub fn can_append_with(&self, priority: ProposalPriority) -> bool {
        self.node.has_capacity_for(priority)
            && self.pause_deadline.is_none_or(|deadline| self.now >= deadline)
    }

    /// Whether this shard is too low on space for `operation`.
    pub fn lacks_space(&self, operation: &Operation) -> bool {
        let (node, shard) = (&self.node, self.config.shard);
        node.is_low_on_space() && needs_space(operation, shard)
            || node.used_reserve_percent() >= MAX_GROWTH_RESERVE_PERCENT
                && can_grow_shard(operation, shard)
    }

    /// Whether a session must not take another reply slot for `operation`. A removal frees more.
    pub fn lacks_reply_space(&self, operation: &Operation) -> bool {
        self.node.used_reserve_percent() >= MAX_REPLY_RESERVE_PERCENT && !is_removal(operation)
    }

    pub fn leader_hint(&self) -> LeaderHint {
        LeaderHint { term: self.node.term(), leader: self.node.leader() }
    }

    /// Disks that may be copies serve only in a later era, and the current ones may return with a lower
    /// term. A client never goes back to a lower term, so it learns of no leader on such disks.
    pub fn leader_hint_for_client(&self) -> LeaderHint {
        let leader = self.node.leader().filter(|_| self.node.is_history_current());
        LeaderHint { leader, ..self.leader_hint() }
    }
}
