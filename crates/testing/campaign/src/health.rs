//! What the statuses and exits of a shard's replicas say about the shard.

use std::cmp::Reverse;
use std::time::Duration;

use flushline_faults::{ExitCause, ProcessExit};
use flushline_protocol::{LogPosition, ReplicaId, ReplicaStatus, Role};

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
                && status.decision_count == 0
        })
}

/// The leader's frontier when it was first seen serving in its term. Statuses of different replicas
/// are not simultaneous, so under load they would never show that all have reached the current one.
#[derive(Clone, Copy, Debug, Default)]
pub struct CatchUpTarget(Option<LogPosition>);

impl CatchUpTarget {
    pub fn is_ahead_of(&self, status: &ReplicaStatus) -> bool {
        self.0.is_some_and(|target| status.log.frontier < target || status.log.flushed < target.lsn)
    }

    /// Whether a witness with `status` has recorded the target, in the term of `leader`.
    pub fn is_recorded(&self, status: &ReplicaStatus, leader: &ReplicaStatus) -> bool {
        status.log.role == Role::Witness
            && !status.is_frozen
            && status.log.term == leader.log.term
            && self.0.is_some_and(|target| status.log.flushed_position >= target)
    }

    /// Whether the shard has a serving leader with which every replica has caught up. `statuses` is
    /// as for [`is_shard_idle`].
    pub fn is_shard_recovered<'a>(
        &mut self,
        mut statuses: impl Iterator<Item = Option<&'a ReplicaStatus>> + Clone,
    ) -> bool {
        let leaders = statuses.clone().flatten().filter(|status| status.is_serving);
        let Some(leader) = leaders.max_by_key(|status| status.log.term) else { return false };
        let term = leader.log.term;
        let target = self.0.filter(|target| target.term == term).unwrap_or(leader.log.frontier);
        self.0 = Some(target);
        statuses.all(|status| {
            status.is_some_and(|status| {
                matches!(status.log.role, Role::Leader | Role::Follower)
                    && !status.is_frozen
                    && status.log.term == term
                    && !self.is_ahead_of(status)
            })
        })
    }
}

/// Orders the replicas of a shard: the leader, then the followers from the most advanced one.
pub fn rank_replicas<'a>(
    statuses: impl Iterator<Item = (ReplicaId, &'a ReplicaStatus)>,
) -> Vec<ReplicaId> {
    let mut statuses: Vec<_> = statuses.collect();
    statuses.sort_by_key(|(_, status)| Reverse((status.is_serving, status.log.flushed)));
    statuses.into_iter().map(|(replica, _)| replica).collect()
}

/// What the exit of a server means for a campaign or a scenario.
pub enum ExitVerdict {
    /// An injected disk fault explains the exit, so the server is restarted.
    Expected,
    /// The exit says nothing about the service, and ends the run as `inconclusive`.
    Inconclusive {
        reason: String,
    },
    Violation,
}

/// `has_disk_fault` is whether a flush of `replica` was made to fail, or a sector was damaged.
pub fn judge_exit(replica: ReplicaId, exit: &ProcessExit, has_disk_fault: bool) -> ExitVerdict {
    match exit.cause {
        ExitCause::Error if has_disk_fault => ExitVerdict::Expected,
        ExitCause::Error | ExitCause::Panic => ExitVerdict::Violation,
        ExitCause::Killed => ExitVerdict::Inconclusive {
            reason: format!("another program, or a lack of memory, killed {replica}: {exit}"),
        },
        ExitCause::RecordingFailed => ExitVerdict::Inconclusive {
            reason: format!("the harness could not record the history of {replica}: {exit}"),
        },
    }
}
