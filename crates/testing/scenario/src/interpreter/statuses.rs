//! The present state of replicas, for the lines that wait for it or select by it.
//!
//! A driver's cached status can predate the previous line, so these lines ask the replicas. A
//! running replica that does not answer has an unknown state, which satisfies no wait.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_campaign::{Driver, ProcessState};
use flushline_protocol::{ReplicaId, ReplicaStatus, Role, ShardId};

use super::{Interpreter, LineResult};
use crate::statement::Condition;

/// Of one request, which is repeated until the line's timeout. Scripted clients wait meanwhile.
const STATUS_REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) type Statuses = BTreeMap<ReplicaId, ReplicaStatus>;

impl<D: Driver> Interpreter<'_, D> {
    /// Runs until `probe` succeeds on the leader of `shard` and the statuses of all its running
    /// replicas. The leader is the one with the highest term, and may be frozen.
    pub(super) fn wait_with_leader<T>(
        &mut self,
        expected: impl ToString,
        shard: ShardId,
        mut probe: impl FnMut(&mut Self, ReplicaId, Statuses) -> Result<T, String>,
    ) -> LineResult<T> {
        self.try_wait_until(expected, |this| {
            Ok(match this.fetch_leader(shard)? {
                Some((leader, statuses)) => probe(this, leader, statuses),
                None => Err(this.describe_shard(shard)),
            })
        })
    }

    /// Returns `None` also if a running replica does not answer, because it may be a later leader.
    pub(super) fn fetch_leader(
        &mut self,
        shard: ShardId,
    ) -> anyhow::Result<Option<(ReplicaId, Statuses)>> {
        let replicas = Vec::from_iter(self.cluster.list_shard_replicas(shard));
        let statuses = self.fetch_running_statuses(&replicas)?;
        let is_known = |id: &ReplicaId| statuses.contains_key(id) || !self.is_running(*id);
        let leaders = statuses.iter().filter(|(_, status)| status.log.role == Role::Leader);
        let leader = leaders.max_by_key(|(_, status)| status.log.term).map(|(&id, _)| id);
        Ok(leader.filter(|_| replicas.iter().all(is_known)).map(|leader| (leader, statuses)))
    }

    /// Waits until one of `replicas` meets `condition`, or without `is_expected` none.
    pub(super) fn wait_for_condition(
        &mut self,
        replicas: &[ReplicaId],
        condition: &Condition,
        is_expected: bool,
    ) -> LineResult {
        let quantity = if is_expected { "one" } else { "none" };
        self.try_wait_until(format!("{quantity} of the replicas meets the condition"), |this| {
            let statuses = this.fetch_running_statuses(replicas)?;
            let mut results =
                replicas.iter().map(|id| this.evaluate_condition(*id, statuses.get(id), condition));
            let is_reached = if is_expected {
                results.any(|result| result == Some(true))
            } else {
                results.all(|result| result == Some(false))
            };
            Ok(if is_reached { Ok(()) } else { Err(this.describe_replicas(replicas.to_vec())) })
        })
    }

    /// Returns `None` if it is unknown whether `replica` meets `condition`.
    pub(super) fn evaluate_condition(
        &self,
        replica: ReplicaId,
        status: Option<&ReplicaStatus>,
        condition: &Condition,
    ) -> Option<bool> {
        Some(match (condition, self.faults.get_process_state(replica)) {
            (Condition::Exited, _) => self.faults.has_exited(replica),
            (_, ProcessState::Stopped | ProcessState::PoweredOff)
            | (Condition::Serving, ProcessState::Paused) => false,
            (Condition::Frozen, _) => status?.is_frozen,
            (Condition::Serving, _) => {
                status?.is_serving && !status?.is_frozen && status?.rollback.is_none()
            }
            (Condition::Rollback, _) => status?.rollback.is_some() && !status?.is_serving,
            (Condition::LowOnSpace, _) => status?.log.integrity.is_low_on_space,
            (Condition::Unfit, _) => status?.log.is_unfit_to_lead,
            (Condition::BadLinks { count }, _) => status?.bad_links.len() >= *count,
            (Condition::Reached { crash_point }, _) => (status?.crash_point_counts.iter())
                .any(|(point, _)| crash_point.list_points().contains(point)),
            (Condition::Waiters { count }, _) => status?.waiter_count >= *count,
            (Condition::ParkedFsyncs { count }, _) => status?.parked_fsync_count >= *count,
            (Condition::InDoubt { count }, _) => status?.in_doubt_count >= *count,
        })
    }

    fn is_running(&self, replica: ReplicaId) -> bool {
        self.faults.get_process_state(replica) == ProcessState::Running
    }

    fn fetch_running_statuses(&mut self, replicas: &[ReplicaId]) -> anyhow::Result<Statuses> {
        let running = replicas.iter().copied().filter(|&replica| self.is_running(replica));
        self.driver.fetch_statuses(running.collect(), STATUS_REQUEST_TIMEOUT)
    }
}
