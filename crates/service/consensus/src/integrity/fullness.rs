//! Tells the leader that a follower is low on space, so that the shard stops growing before any of
//! its disks is full. Disks and their hosts differ, and so does the space that equal trees occupy.

use std::collections::BTreeMap;

use flushline_protocol::{IntegrityMessage, ReplicaIndex, Timestamp};

use super::broadcast_message;
use crate::context::Context;

#[derive(Default)]
pub struct PeerFullness {
    /// For each peer that is low on space: its used reserve, and when that report expires.
    reports: BTreeMap<ReplicaIndex, (u64, Timestamp)>,
    report_deadline: Timestamp,
}

impl PeerFullness {
    pub fn advance(context: &mut Context) {
        // The peer's disk may be on the same filesystem.
        if !context.peer_fullness.reports.is_empty() {
            context.raft.store_mut().request_shrinking();
        }
        let (now, store) = (context.now(), context.raft.store());
        let Self { reports, report_deadline } = &mut context.peer_fullness;
        reports.retain(|_, (_, expiry_time)| now < *expiry_time);
        if now >= *report_deadline && store.is_low_on_space() {
            *report_deadline = now + context.config.timeouts.heartbeat;
            let used_reserve_percent = store.used_reserve_percent();
            broadcast_message(context, &IntegrityMessage::LowOnSpace { used_reserve_percent });
        }
    }

    pub fn handle_report(context: &mut Context, from: ReplicaIndex, used_reserve_percent: u64) {
        let expiry_time = context.now() + context.config.timeouts.max_election;
        context.peer_fullness.reports.insert(from, (used_reserve_percent, expiry_time));
    }

    pub fn is_low_on_space(&self, peer: ReplicaIndex) -> bool {
        self.reports.contains_key(&peer)
    }

    /// Returns `None` unless a peer is low on space.
    #[inline]
    pub fn max_used_reserve_percent(&self) -> Option<u64> {
        if self.reports.is_empty() {
            return None;
        }
        self.reports.values().map(|(percent, _)| *percent).max()
    }
}
