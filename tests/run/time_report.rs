//! The phases, shards and slowest operations of a report.

use std::fs;

use flushline_agent::ProcessStatistics;
use flushline_campaign::{PhaseName, Report};
use flushline_checker::WaitCause;
use flushline_protocol::OperationKind;

use crate::common::TestAgents;
use crate::{SHORT_CAMPAIGN, TestRun};

fn assert_phases_divide_the_run(report: &Report) {
    assert_eq!(report.phases[0].start_s, 0.0);
    for [phase, next] in report.phases.array_windows() {
        assert!(phase.name < next.name && phase.end_s == next.start_s, "{phase:?}");
    }
    assert!(report.phases.last().unwrap().end_s <= report.wall_s);
    for phase in &report.phases {
        let finish_s = phase.finish_s;
        let times_s = [phase.start_s, finish_s.p50, finish_s.p90, finish_s.max, phase.end_s];
        assert!(times_s.is_sorted(), "{phase:?}");
    }
}

#[test]
fn report_shows_the_phases_the_shards_and_the_slowest_operations() {
    let mut run = TestRun::start(Some(SHORT_CAMPAIGN), "");
    let report = run.wait_for_report(0);
    assert_phases_divide_the_run(&report);
    let load = report.phases.iter().find(|phase| phase.name == PhaseName::Load).unwrap();
    let (load_s, usage) = (load.end_s - load.start_s, load.sum_usage(true));
    assert!(
        load_s >= report.faults.iter().map(|fault| fault.end_s - fault.start_s).fold(0.0, f64::max)
    );
    assert!(usage.core_s.compute_total() >= 0.5 * load_s && usage.sent_mib > 0.0, "{usage:?}");
    assert!(usage.cpu_s.servers > 0.0 && usage.cpu_s.load > 0.0, "{usage:?}");

    let shard_cpu_s: f64 = report.shards.iter().map(|shard| shard.cpu_s).sum();
    assert!((shard_cpu_s - report.cpu_s.servers).abs() < 1e-6);
    let shard_operation_count: u64 = report.shards.iter().map(|shard| shard.operation_count).sum();
    let fsync_count = report.measurements.operations.by_kind.get(&OperationKind::Fsync);
    assert_eq!(shard_operation_count + fsync_count.unwrap_or(&0), report.latency_ms.count);

    let slowest = &report.slowest_operations[0];
    assert!((slowest.latency_ms - report.latency_ms.max).abs() < 0.001);
    assert!(slowest.waits_ms[&WaitCause::Outage] >= 500.0, "{slowest:?}");
    for operation in &report.slowest_operations {
        assert!((operation.waits_ms.values().sum::<f64>() - operation.latency_ms).abs() < 1e-6);
    }
    let page = fs::read_to_string(run.output_path().join("report.html")).unwrap();
    assert!(page.contains("final-scan") && page.contains(&slowest.describe_waits()));
}

/// Returns the CPU time of the agents' processes since they started.
fn read_agent_cpu_s(agents: &TestAgents) -> f64 {
    let statistics =
        agents.processes.iter().map(|agent| ProcessStatistics::read(agent.child.id()).unwrap());
    statistics.map(|statistics| statistics.cpu_time.as_secs_f64()).sum()
}

#[test]
fn each_agent_reports_its_phases_and_no_cpu_time_of_an_earlier_run() {
    let agents = TestAgents::start(3);
    let options = format!("--inventory {}", agents.inventory_path().display());
    TestRun::start(Some(SHORT_CAMPAIGN), &options).wait_for_report(0);
    let earlier_cpu_s = read_agent_cpu_s(&agents);
    let report = TestRun::start(Some(SHORT_CAMPAIGN), &options).wait_for_report(0);
    let added_cpu_s = read_agent_cpu_s(&agents) - earlier_cpu_s;
    assert!(earlier_cpu_s > 0.01 && report.cpu_s.agents > 0.0);
    assert!(report.cpu_s.agents <= added_cpu_s + 1e-6, "{:?} with {added_cpu_s} s", report.cpu_s);

    assert_phases_divide_the_run(&report);
    for phase in &report.phases {
        let has_parts = [PhaseName::BulkLoad, PhaseName::FinalScan, PhaseName::CrashReplay];
        let finishes_s = Vec::from_iter(phase.machines.iter().flat_map(|machine| machine.finish_s));
        let expected_count = if has_parts.contains(&phase.name) { 3 } else { 0 };
        assert_eq!((phase.machines.len(), finishes_s.len()), (3, expected_count), "{phase:?}");
        assert_eq!(
            finishes_s.into_iter().reduce(f64::max).unwrap_or(phase.end_s),
            phase.finish_s.max
        );
    }
}
