//! Whether the cluster is in the state for which a fault waits.

use std::collections::{BTreeMap, BTreeSet};

use flushline_checker::WaitGraph;
use flushline_protocol::{ReplicaId, ReplicaStatus};

use super::Scheduler;
use super::interpreter::RunningFault;
use super::monitor::ClusterMonitor;
use crate::AwaitedState;

#[derive(Clone, Copy, Debug)]
pub(super) enum Condition {
    /// The `waiters`, `in_doubt` and `lock_chain_depth` of the state hold at once.
    Contention(AwaitedState),
    ParkedWaiters(u64),
    Frozen(ReplicaId),
}

impl RunningFault {
    pub fn is_condition_met(&self, condition: Condition, monitor: &ClusterMonitor) -> bool {
        let get_status = |&replica: &ReplicaId| monitor.get_replica(replica).status.as_deref();
        match condition {
            Condition::Contention(state) => {
                self.lock_chain_depth >= state.lock_chain_depth
                    && self.record.targets.iter().filter_map(get_status).any(|status| {
                        status.waiter_count >= state.waiters
                            && status.in_doubt_count >= state.in_doubt
                    })
            }
            Condition::ParkedWaiters(count) => self.record.parked_waiters >= count,
            Condition::Frozen(replica) => {
                get_status(&replica).is_some_and(|status| status.is_frozen)
            }
        }
    }

    fn is_waiting_for_lock_chain(&self) -> bool {
        matches!(self.get_condition(), Some(Condition::Contention(state)) if state.lock_chain_depth > 0)
    }
}

impl Scheduler {
    /// Returns the leaders, if a fault needs their detailed statuses for [`Self::handle_lock_waits`].
    pub fn list_lock_wait_sources(&self) -> Option<Vec<ReplicaId>> {
        let leaders =
            self.context.monitor.0.iter().filter_map(|shard| Some(shard.find_leader()?.0));
        self.running.iter().any(RunningFault::is_waiting_for_lock_chain).then(|| leaders.collect())
    }

    pub fn handle_lock_waits(&mut self, statuses: &BTreeMap<ReplicaId, ReplicaStatus>) {
        let mut graph = WaitGraph::default();
        for (&replica, status) in statuses {
            status
                .lock_waits
                .iter()
                .for_each(|wait| _ = graph.add_wait(replica, wait.waiter, wait.blocker));
        }
        for fault in self.running.iter_mut().filter(|fault| fault.is_waiting_for_lock_chain()) {
            let mut requests = BTreeSet::new();
            for (replica, status) in statuses {
                let is_target = fault.terms.contains_key(&replica.shard);
                let holders = status.in_doubt.iter().filter(|transaction| {
                    is_target || fault.terms.contains_key(&transaction.deciding_shard)
                });
                requests.extend(holders.map(|transaction| transaction.request));
                requests
                    .extend(status.lock_waits.iter().filter(|_| is_target).map(|wait| wait.waiter));
            }
            fault.lock_chain_depth = graph.measure_current_depth(|id| requests.contains(&id));
        }
    }
}
