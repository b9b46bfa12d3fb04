//! When a cluster is ready for its load, or for its final statuses and scan.

use std::time::Duration;

use flushline_protocol::{ReplicaStatus, Role};

/// Longer than any deadline of a waiter, so whatever remains afterwards has leaked.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(45);

/// Whether a shard has a leader, equal and flushed logs, and no lock or waiter. `statuses` has one
/// element for each replica, which is `None` if the replica has not answered.
pub fn is_shard_idle(statuses: impl Iterator<Item = Option<ReplicaStatus>>) -> bool {
    let Some(statuses) = statuses.collect::<Option<Vec<_>>>() else { return false };
    statuses.iter().any(|status| status.is_serving)
        && statuses.iter().all(|status| {
            matches!(status.log.role, Role::Leader | Role::Follower)
                && status.log.frontier == statuses[0].log.frontier
                && status.log.appended == status.log.frontier.lsn
                && status.log.flushed == status.log.appended
                && status.waiter_count + status.lock_count + status.in_doubt_count == 0
        })
}
