//! Requirements and verdicts.

use std::time::Duration;

use flushline_campaign::{
    Campaign, FaultRecord, MachineContents, Percentiles, Report, ResourceGrowth, RunResults,
    Starvation, Verdict,
};
use flushline_checker::{Expiry, FaultCoverage, Latency, Rule, TIMELINE_INTERVAL, Violation};
use flushline_protocol::{Errno, OperationKind, ShardId, Timestamp};
use flushline_workload::LoadCounts;

fn build_results() -> RunResults {
    let mut results = RunResults {
        load: LoadCounts {
            scheduled: 1000,
            offered: 990,
            patterns: [0, 0, 7, 0, 0],
            ..LoadCounts::default()
        },
        max_server_thread_count: 4,
        resource_growth: Some(ResourceGrowth { thread_count: 1, descriptor_count: 2 }),
        ..RunResults::default()
    };
    results.schedule.failover_count = 10;
    let build_freeze = |parked_waiters| FaultRecord {
        id: parked_waiters as u32,
        name: (parked_waiters < 60).then(|| "thaw".to_owned()),
        parked_waiters,
        frozen_status_gap_ms: Some(30),
        ..FaultRecord::default()
    };
    results.schedule.faults = [50, 20, 60].map(build_freeze).into();
    let latency = &mut results.check.measurements.latency;
    (latency.operation_count, latency.p99) = (990, Duration::from_millis(20));
    let latency = *latency;
    let measurements = &mut results.check.measurements;
    (measurements.fsync_recovery, measurements.healthy_latency_during_faults) = (latency, latency);
    measurements.fault_free_latency = Latency { p99: latency.p99 / 2, ..latency };
    measurements.fault_coverage.insert(
        20,
        FaultCoverage { killed_waiters: 5, lock_chain_depth: 8, ..FaultCoverage::default() },
    );
    measurements.operations.timed_out = 1;
    measurements.operations.cross_shard_renames = 3;
    measurements.operations.by_kind.insert(OperationKind::Rename, 4);
    measurements.operations.errnos.insert(OperationKind::Rename, [(Errno::EINVAL, 2)].into());
    results
}

fn build_report(requirements: &str, results: RunResults) -> Report {
    let text =
        format!("faults = [{{ kind = 'freeze', name = 'thaw' }}]\n[require]\n{requirements}");
    Report::new(&Campaign::parse_text("test.toml", &text, &[]).unwrap(), results)
}

#[test]
fn requirement_is_met_at_its_bound_and_missed_beyond_it() {
    for (key, met, missed) in [
        ("failovers", "10", "11"),
        ("offered_load_percent", "99", "99.1"),
        ("max_refused_operations", "10", "9"),
        ("crashes_losing_writes_percent", "0", "1"),
        ("parked_waiters", "60", "61"),
        ("parked_waiters = 50\nparked_waiter_freezes", "2", "3"),
        ("max_server_threads", "4", "3"),
        ("faults.thaw.count", "2", "3"),
        ("faults.thaw.parked_waiters", "50", "51"),
        ("faults.thaw.killed_waiters", "5", "6"),
        ("faults.thaw.lock_chain_depth", "8", "9"),
        ("rename_patterns.opposite_order", "7", "8"),
        ("errnos.rename.EINVAL", "2", "3"),
        ("cross_shard_rename_percent", "75", "76"),
        ("max_timeouts", "1", "0"),
        ("max_frozen_status_gap_ms", "30", "29"),
        ("max_server_thread_growth", "1", "0"),
        ("max_leaked_descriptors", "2", "1"),
        ("max_healthy_p99_ratio", "2", "1.9"),
        ("max_fsync_recovery_ms.p99", "20", "19.9"),
        ("max_latency_ms.p99", "20", "19.9"),
    ] {
        let get_verdict =
            |value| build_report(&format!("{key} = {value}"), build_results()).verdict;
        assert_eq!([met, missed].map(get_verdict), [Verdict::Pass, Verdict::Inconclusive], "{key}");
    }
}

#[test]
fn limit_without_samples_is_missed() {
    let summary = build_report("max_stall_ms.p50 = 400", build_results()).to_string();
    assert!(
        summary.contains("max_stall_ms.p50: expected at most 400, measured nothing"),
        "{summary}"
    );
    assert!(summary.contains("inconclusive"), "{summary}");
}

#[test]
fn incomplete_history_or_harness_error_never_passes() {
    let mut results = build_results();
    results.check.gaps.push("a stream is missing".to_owned());
    let mut report = build_report("", results);
    assert_eq!(report.verdict, Verdict::Inconclusive);
    report.add_error("an agent was lost".to_owned());
    assert_eq!(report.verdict, Verdict::Error);
}

#[test]
fn percentiles_use_the_nearest_rank() {
    let percentiles: Percentiles = (1..=200).rev().map(Duration::from_millis).collect();
    assert_eq!(percentiles, Percentiles { count: 200, p50: 100.0, p99: 198.0, max: 200.0 });
}

#[test]
fn overload_is_measured_against_the_best_phase_and_the_first_latency() {
    let text =
        "phases = [{ duration_s = 1, ops_per_s = 400 }, { duration_s = 1, ops_per_s = 1200 }]";
    let campaign = Campaign::parse_text("test.toml", text, &[]).unwrap();
    let measure_overload = |dropped_count: u64, later_p99s_ms: &[u64]| {
        let mut results = build_results();
        results.load.scheduled = results.load.offered + dropped_count;
        let intervals = [[(100, 10); 4], [(60, 900); 4]]
            .concat()
            .into_iter()
            .chain(later_p99s_ms.iter().map(|&p99_ms| (50, p99_ms)));
        for (index, (operation_count, p99_ms)) in (0..).zip(intervals) {
            let latency = Latency {
                operation_count,
                p99: Duration::from_millis(p99_ms),
                ..Latency::default()
            };
            results
                .check
                .measurements
                .timeline
                .push((results.load_start + TIMELINE_INTERVAL * index, latency));
        }
        let overload = Report::new(&campaign, results).overload.unwrap();
        (overload.factor, overload.throughput_percent, overload.recovery_s)
    };
    assert_eq!(measure_overload(0, &[20, 21, 20, 20, 20, 20]), (3.0, 60.0, Some(0.5)));
    assert_eq!(measure_overload(0, &[20, 20, 20, 21, 20, 20]), (3.0, 60.0, None));
    // Load processes that could offer only the peak have caused no overload.
    assert_eq!(measure_overload(800, &[]), (1.0, 60.0, None));
}

#[test]
fn results_after_the_load_do_not_count_as_throughput() {
    let mut results = RunResults { load_time: Duration::from_secs(2), ..build_results() };
    (results.is_campaign, results.completed_count) = (true, 300);
    (results.load.completed, results.load.completed_renames) = (200, 10);
    // The checker counts requests.
    results.check.measurements.operations.completed = 900;
    let operations = build_report("", results).operations;
    assert_eq!(
        (operations.completed, operations.per_s, operations.renames_per_s),
        (300, 100.0, 5.0)
    );
}

#[test]
fn starvation_dismisses_only_a_timeout_that_it_overlaps_substantially() {
    let to_time = |seconds| Timestamp(0) + Duration::from_secs(seconds);
    for (rule, seconds, machine_count, expected) in [
        (Rule::UnexplainedTimeout, 85..95, 1, Verdict::Inconclusive),
        (Rule::UnexplainedTimeout, 85..95, 5, Verdict::Violation),
        (Rule::UnexplainedTimeout, 90..92, 1, Verdict::Violation),
        (Rule::UnexplainedTimeout, 10..81, 1, Verdict::Violation),
        (Rule::UnexplainedTimeout, 99..200, 1, Verdict::Violation),
        (Rule::RecoveryTimeout, 10..81, 1, Verdict::Inconclusive),
        (Rule::EarlyReply, 0..200, 1, Verdict::Violation),
        (Rule::ServerExit, 0..200, 1, Verdict::Violation),
    ] {
        let mut machines = vec![Vec::new(); machine_count];
        // Two processes that are starved at the same time count once.
        for second in seconds.clone().rev().chain(seconds.clone()) {
            let (start, end, agent) =
                (to_time(second), to_time(second + 1), second as usize % machine_count);
            let period =
                Starvation { start, end, agent: Some(agent), peer: None, process: "s0r0".into() };
            period.merge_into(&mut machines[agent]);
        }
        let mut results = RunResults { starvation: machines.concat(), ..build_results() };
        results.check.violations.push(Violation::new(rule, to_time(100), String::new()));
        assert_eq!(build_report("", results).verdict, expected, "{rule} {seconds:?}");
    }
}

/// VERDICT-8.
#[test]
fn starvation_excuses_only_the_timeouts_that_it_overlaps() {
    let to_time = |seconds: u64| Timestamp(seconds * 1_000_000_000);
    for (rule, starved_s, timeout_s, last_time_s, expected) in [
        (Rule::ScenarioTimeout, 99..100, Some(2), None, Verdict::Inconclusive),
        (Rule::ScenarioTimeout, 50..97, Some(2), None, Verdict::Violation),
        (Rule::ScenarioResult, 90..100, Some(20), None, Verdict::Inconclusive),
        (Rule::ScenarioResult, 90..100, None, None, Verdict::Violation),
        (Rule::UnexplainedTimeout, 80..100, None, Some(101), Verdict::Inconclusive),
        (Rule::UnexplainedTimeout, 80..100, None, Some(200), Verdict::Violation),
    ] {
        let (start, end) = (to_time(starved_s.start), to_time(starved_s.end));
        let mut results = build_results();
        results.starvation.push(Starvation {
            start,
            end,
            agent: None,
            peer: None,
            process: "s0r0".into(),
        });
        results.check.violations.push(Violation {
            timeout: timeout_s.map(Duration::from_secs),
            expiries: Vec::from_iter(
                last_time_s.into_iter().flat_map(|last| [100, last]).map(|time| Expiry {
                    time: to_time(time),
                    load_process: 0,
                    shard: None,
                }),
            ),
            ..Violation::new(rule, to_time(100), String::new())
        });
        assert_eq!(build_report("", results).verdict, expected, "{rule} {starved_s:?}");
    }
}

/// VERDICT-7. Machines 0 and 1 run one shard each, and machines 2 and 3 one load process each.
#[test]
fn outage_excuses_only_the_timeouts_that_need_its_machine_or_link() {
    let to_time = |seconds: u64| Timestamp(seconds * 1_000_000_000);
    let build_server =
        |shard| MachineContents { shards: [ShardId(shard)].into(), ..Default::default() };
    let build_load =
        |index| MachineContents { load_processes: [index].into(), ..Default::default() };
    let is_excused = |rule, agent, peer, expiries: &[(u64, u32, Option<u16>)]| {
        let mut results = build_results();
        results.machines = vec![build_server(0), build_server(1), build_load(0), build_load(1)];
        for end_s in [100, 400] {
            let (start, end) = (to_time(end_s - 20), to_time(end_s));
            results.starvation.push(Starvation { start, end, agent, peer, process: String::new() });
        }
        let expiries = expiries.iter().map(|&(time_s, load_process, shard)| Expiry {
            time: to_time(time_s),
            load_process,
            shard: shard.map(ShardId),
        });
        let violation = Violation::new(rule, to_time(100), String::new());
        results.check.violations.push(Violation { expiries: expiries.collect(), ..violation });
        build_report("", results).verdict != Verdict::Violation
    };
    let timeout = Rule::UnexplainedTimeout;
    for (rule, agent, peer, expiries, expected) in [
        (timeout, Some(0), None, &[(100, 0, Some(0))][..], true),
        (timeout, Some(0), None, &[(100, 0, None)], true),
        (timeout, Some(1), None, &[(100, 0, Some(0))], false),
        (timeout, Some(2), None, &[(100, 0, None), (400, 0, None)], true),
        (timeout, Some(2), None, &[(100, 0, None), (250, 0, None), (400, 0, None)], false),
        (timeout, Some(2), None, &[(100, 0, None), (100, 1, None)], false),
        (timeout, Some(2), Some(0), &[(100, 0, Some(0))], true),
        (timeout, Some(2), Some(0), &[(100, 0, Some(1))], false),
        (timeout, Some(2), Some(0), &[(100, 1, Some(0))], false),
        (timeout, None, None, &[(100, 0, None)], false),
        (timeout, None, None, &[(100, 2, None)], true),
        (Rule::RecoveryTimeout, Some(0), None, &[], true),
        (Rule::RecoveryTimeout, Some(2), None, &[], false),
        (Rule::UnjustifiedEviction, Some(2), Some(0), &[(100, 0, None)], true),
        (Rule::UnjustifiedEviction, Some(2), Some(0), &[], false),
    ] {
        let actual = is_excused(rule, agent, peer, expiries);
        assert_eq!(actual, expected, "{rule} {agent:?} {peer:?} {expiries:?}");
    }
}

#[test]
fn run_that_ends_before_its_load_counts_its_planned_faults() {
    let campaign = Campaign::parse_text("test", "faults = [{ kind = 'kill', count = 16 }]", &[]);
    let scheduler = flushline_campaign::Scheduler::new(&campaign.unwrap(), None, Timestamp(0));
    assert_eq!(scheduler.into_report().planned_fault_count, 16);
}

#[test]
fn starved_run_is_advised_half_the_rate_that_it_served() {
    let mut results = build_results();
    (results.is_campaign, results.core_count) = (true, Some(2));
    (results.command, results.load_time) = ("flushline run".into(), Duration::from_secs(1));
    results.load.completed = 250;
    let build_advice = |results| {
        let text = "load.ops_per_s = 1000";
        Report::new(&Campaign::parse_text("test", text, &[]).unwrap(), results).advice
    };
    assert!(!build_advice(results.clone())[0].text.contains("too few free cores"));
    let (start, end) = (Timestamp(0), Timestamp(900_000_000));
    results.starvation.push(Starvation {
        start,
        end,
        agent: None,
        peer: None,
        process: "s0r0".into(),
    });
    let advice = build_advice(results);
    assert!(advice[0].text.contains("has 2, had too few free cores"), "{advice:?}");
    assert_eq!(advice[0].command.as_deref(), Some("flushline run --set load.ops_per_s=120"));
}
