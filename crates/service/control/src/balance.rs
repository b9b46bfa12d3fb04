//! Returns the leadership of a shard to its preferred replica, which keeps the leaders spread.

use std::time::Duration;

use flushline_protocol::{
    AdminRequest, LogStatus, Lsn, ReplicaId, ReplicaIndex, Role, Term, Timestamp,
};

use crate::ControlCall;
use crate::control_core::Context;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Limits how often an unstable machine can interrupt its shards.
const REQUIRED_CHECK_COUNT: u32 = 30;

#[derive(Default)]
pub struct LeaderBalancer {
    check_time: Timestamp,
    /// The term and the end of the log at the previous check.
    previous: (Term, Lsn),
    /// Consecutive checks at which the replica followed one leader, and its flushes kept up.
    passed_check_count: u32,
}

impl LeaderBalancer {
    pub fn advance(&mut self, context: &mut Context, replica: ReplicaId, log: &LogStatus) {
        if context.now < self.check_time
            || replica != context.state.topology.get_preferred_leader(replica.shard)
        {
            return;
        }
        self.check_time = context.now + CHECK_INTERVAL;
        if let Some(index) = self.check_status(log) {
            let request = AdminRequest::TransferLeadership { to: replica.index };
            context
                .calls
                .push(ControlCall::Admin { replica: ReplicaId { index, ..replica }, request });
        }
    }

    /// Returns the leader, if it is time to take over from it.
    fn check_status(&mut self, log: &LogStatus) -> Option<ReplicaIndex> {
        let (term, appended) = std::mem::replace(&mut self.previous, (log.term, log.appended));
        let is_stable = log.role == Role::Follower
            && log.term == term
            && log.flushed >= appended
            && !log.is_unfit_to_lead;
        self.passed_check_count = if is_stable { self.passed_check_count + 1 } else { 0 };
        if self.passed_check_count < REQUIRED_CHECK_COUNT {
            return None;
        }
        self.passed_check_count = 0;
        log.leader
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_stable_follower_whose_disk_flushes_takes_over() {
        let count_requests = |change_status: fn(&mut LogStatus)| {
            let mut balancer = LeaderBalancer::default();
            let check_status = |lsn| {
                let (role, leader) = (Role::Follower, Some(ReplicaIndex(1)));
                let mut log =
                    LogStatus { role, leader, appended: lsn, flushed: lsn, ..Default::default() };
                change_status(&mut log);
                balancer.check_status(&log)
            };
            (0..100).map(Lsn).filter_map(check_status).count()
        };
        assert_eq!(count_requests(|_| ()), 3);
        assert_eq!(count_requests(|log| log.flushed = Lsn(0)), 0);
        assert_eq!(count_requests(|log| log.is_unfit_to_lead = true), 0);
        assert_eq!(count_requests(|log| log.role = Role::Learner), 0);
        assert_eq!(count_requests(|log| log.term = Term(log.appended.0 / 20)), 0);
    }
}
