//! The scheduler against a scripted shard that misbehaves. The simulator's tests cover correct ones.

use std::time::Duration;

use flushline_campaign::{
    Action, ActionResult, Campaign, Observation, ScheduleReport, Scheduler, SchedulerOutput,
};
use flushline_checker::Rule;
use flushline_faults::{ExitCause, ProcessExit};
use flushline_protocol::{LogPosition, Lsn, ReplicaId, ReplicaStatus, Role, Term, Timestamp};

const CAMPAIGN: &str = "
    cluster.shards = 1
    schedule = { max_attempts = 3, recovery_timeout_s = 10 }
    faults = [{ kind = 'power-loss' }]
";

/// Replica 0 leads, and the others have caught up.
fn build_status(replica: ReplicaId, term: u64) -> Box<ReplicaStatus> {
    let is_serving = replica.index.0 == 0;
    let mut status =
        ReplicaStatus { is_serving, has_saved_mutation: is_serving, ..Default::default() };
    status.log.role = if is_serving { Role::Leader } else { Role::Follower };
    status.log.term = Term(term);
    status.log.flushed = Lsn(100 * term);
    status.log.frontier = LogPosition { term: Term(term), lsn: status.log.flushed };
    Box::new(status)
}

fn run_schedule(
    alter_observation: impl Fn(ReplicaId, Box<ReplicaStatus>) -> Observation,
) -> ScheduleReport {
    run_schedule_with_age(Duration::ZERO, alter_observation)
}

/// Each power loss starts a term. After the first, `alter_observation` sees every status. Each action
/// reports that it took effect `age` ago.
fn run_schedule_with_age(
    age: Duration,
    alter_observation: impl Fn(ReplicaId, Box<ReplicaStatus>) -> Observation,
) -> ScheduleReport {
    let campaign = Campaign::parse_text("test.toml", CAMPAIGN, &[]).unwrap();
    let (mut now, mut term) = (Timestamp(0), 1);
    let mut scheduler = Scheduler::new(&campaign, None, now);
    scheduler.start_faults(now);
    while !scheduler.is_finished() {
        now = now + Duration::from_millis(10);
        assert!(now - Timestamp(0) < Duration::from_secs(100), "the schedule does not end");
        for replica in campaign.cluster.list_replicas() {
            let status = build_status(replica, term);
            let observation = if term == 1 {
                Observation::Status { replica, status }
            } else {
                alter_observation(replica, status)
            };
            scheduler.handle_observation(now, observation);
        }
        scheduler.advance(now);
        while let Some(output) = scheduler.poll_output() {
            if let SchedulerOutput::Apply { id, action, .. } = output {
                term += u64::from(matches!(action, Action::PowerOff { .. }));
                let result = ActionResult::Applied;
                scheduler.handle_observation(now, Observation::ActionFinished { id, result, age });
            }
        }
    }
    scheduler.into_report()
}

#[test]
fn recovered_shard_is_one_verified_failover() {
    let report = run_schedule(|replica, status| Observation::Status { replica, status });
    assert_eq!((report.failover_count, report.faults.len(), report.violations.len()), (1, 1, 0));
}

#[test]
fn fault_without_a_new_term_is_scheduled_again() {
    let report = run_schedule(|replica, _| Observation::Status {
        replica,
        status: build_status(replica, 1),
    });
    assert_eq!((report.failover_count, report.faults.len()), (0, 3));
    assert!(report.faults.iter().all(|fault| fault.is_ineffective));
}

#[test]
fn new_leader_without_a_saved_mutation_is_not_a_failover() {
    let report = run_schedule(|replica, mut status| {
        status.has_saved_mutation = false;
        Observation::Status { replica, status }
    });
    assert_eq!((report.failover_count, report.faults.len(), report.violations.len()), (0, 3, 0));
}

#[test]
fn follower_that_never_catches_up_violates_liveness() {
    let report = run_schedule(|replica, mut status| {
        status.log.flushed.0 -= u64::from(replica.index.0 == 2);
        Observation::Status { replica, status }
    });
    let [violation] = &report.violations[..] else { panic!("{report:?}") };
    assert_eq!((violation.rule, report.failover_count), (Rule::RecoveryTimeout, 0));
    assert!(violation.evidence[2].text.contains("flushed 199"), "{violation:?}");
}

#[test]
fn exit_without_a_disk_fault_violates_liveness() {
    let exit = ProcessExit { cause: ExitCause::Error, message: "exit code 4".into() };
    let report = run_schedule(|replica, _| Observation::Exited { replica, exit: exit.clone() });
    let [violation] = &report.violations[..] else { panic!("{report:?}") };
    assert_eq!(violation.rule, Rule::ServerExit);
    assert_eq!(violation.message, "s0r0 exited unexpectedly: exit code 4");
}

#[test]
fn time_without_power_counts_from_the_cut() {
    for (age_ms, expected_s) in [(0, 1.0), (300, 0.7), (5000, 0.0)] {
        let report = run_schedule_with_age(Duration::from_millis(age_ms), |replica, status| {
            Observation::Status { replica, status }
        });
        let fault = &report.faults[0];
        let remaining_s = fault.repair_times_s[0] - fault.start_s;
        assert!((expected_s..expected_s + 0.025).contains(&remaining_s), "{remaining_s}");
    }
}
