//! Decides whether a local replica is a follower that may take over.

use std::time::Duration;

use flushline_protocol::{LogStatus, Lsn, ReplicaId, ReplicaIndex, Role, ShardId, Term, Timestamp};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Limits how often an unstable machine, or a changing load, can interrupt a shard.
const REQUIRED_CHECK_COUNT: u32 = 30;

#[derive(Default)]
pub(super) struct FollowerMonitor {
    check_time: Timestamp,
    /// The term and the end of the log at the previous check.
    previous: (Term, Lsn),
    /// `None` unless the last check has passed.
    leader: Option<ReplicaIndex>,
    /// Consecutive checks at which the replica followed one leader, and its flushes kept up.
    passed_check_count: u32,
    /// Consecutive polls of the leader's machine that have spoken for a takeover.
    pub favorable_poll_count: u32,
}

impl FollowerMonitor {
    pub fn check_status(&mut self, now: Timestamp, log: &LogStatus) {
        if now < self.check_time {
            return;
        }
        self.check_time = now + CHECK_INTERVAL;
        let (term, appended) = std::mem::replace(&mut self.previous, (log.term, log.appended));
        let has_passed = log.role == Role::Follower
            && log.term == term
            && log.flushed >= appended
            && !log.is_unfit_to_lead;
        self.passed_check_count = self.passed_check_count.saturating_add(1);
        self.leader = log.leader.filter(|_| has_passed);
        if !has_passed {
            self.restart_checks();
        }
    }

    pub fn restart_checks(&mut self) {
        (self.passed_check_count, self.favorable_poll_count) = (0, 0);
    }

    pub fn get_leader(&self, shard: ShardId) -> Option<ReplicaId> {
        self.leader.map(|index| ReplicaId { shard, index })
    }

    pub fn is_stable(&self) -> bool {
        self.passed_check_count >= REQUIRED_CHECK_COUNT
    }
}

#[test]
fn only_a_stable_follower_whose_disk_flushes_takes_over() {
    let count_requests = |change_status: fn(&mut LogStatus)| {
        let mut monitor = FollowerMonitor::default();
        let check_status = |&lsn: &Lsn| {
            let (role, leader) = (Role::Follower, Some(ReplicaIndex(1)));
            let mut log =
                LogStatus { role, leader, appended: lsn, flushed: lsn, ..Default::default() };
            change_status(&mut log);
            monitor.check_status(Timestamp(0) + CHECK_INTERVAL * lsn.0 as u32, &log);
            monitor.is_stable().then(|| monitor.restart_checks()).is_some()
        };
        (0..100).map(Lsn).filter(check_status).count()
    };
    assert_eq!(count_requests(|_| ()), 3);
    assert_eq!(count_requests(|log| log.flushed = Lsn(0)), 0);
    assert_eq!(count_requests(|log| log.is_unfit_to_lead = true), 0);
    assert_eq!(count_requests(|log| log.role = Role::Learner), 0);
    assert_eq!(count_requests(|log| log.term = Term(log.appended.0 / 20)), 0);
}
