//! The workload against simulated clusters. Its random calls and jobs compare the servers with the
//! checker's model, which were written separately from `docs/spec/semantics.md`.

use std::collections::BTreeSet;

use flushline_campaign::{Campaign, Report, Verdict};
use flushline_protocol::{Errno, MAX_LINK_COUNT, OperationKind};
use flushline_sim::{RunOptions, run_seed};
use rayon::prelude::*;
use strum::IntoEnumIterator;

/// Returns the report of a run that must pass.
#[track_caller]
fn run_campaign(text: &str, seed: u64) -> Report {
    let campaign = Campaign::parse_text("test.toml", text, &[]).unwrap();
    let report = run_seed(&campaign, seed, &RunOptions::default()).unwrap();
    assert_eq!(report.verdict, Verdict::Pass, "{report}");
    report
}

fn count_successes(report: &Report, kind: OperationKind) -> u64 {
    let operations = &report.measurements.operations;
    let errno_counts = operations.errnos.get(&kind).into_iter().flat_map(|counts| counts.values());
    operations.by_kind.get(&kind).unwrap_or(&0) - errno_counts.sum::<u64>()
}

#[test]
fn servers_and_model_agree_on_random_calls() {
    let text = "
        namespace.files = 10
        phases = [{ duration_s = 3, random_call_percent = 100 }]
    ";
    let reports: Vec<_> = (0..20).into_par_iter().map(|seed| run_campaign(text, seed)).collect();
    for kind in OperationKind::iter()
        .filter(|kind| !kind.is_mount_only() && !kind.is_job_only() && !kind.is_data_or_acl_call())
    {
        let success_count: u64 = reports.iter().map(|report| count_successes(report, kind)).sum();
        assert!(success_count >= 20, "only {success_count} of {kind} succeeded");
    }
    let counts = reports.iter().flat_map(|report| report.measurements.operations.errnos.values());
    let errnos: BTreeSet<_> = counts.flat_map(|counts| counts.keys()).collect();
    assert_eq!(errnos.len(), 16, "expected every errno but EMLINK and ELOOP: {errnos:?}");
}

/// VERDICT-20: the model's arms for these operations had never run.
#[test]
fn servers_and_model_agree_on_the_calls_of_a_mount() {
    let text = "
        namespace.files = 10
        load = { random_call_percent = 100, mount_call_percent = 30, striped_mkdir_percent = 30 }
        phases = [{ duration_s = 3 }]
        faults = [{ kind = 'power-loss', at_s = 1 }]
    ";
    let reports: Vec<_> = (0..20).into_par_iter().map(|seed| run_campaign(text, seed)).collect();
    for kind in OperationKind::iter().filter(|kind| kind.is_mount_only()) {
        let success_count: u64 = reports.iter().map(|report| count_successes(report, kind)).sum();
        assert!(success_count >= 20, "only {success_count} of {kind} succeeded");
    }
}

#[test]
fn servers_and_model_agree_on_size_reports_and_acls() {
    let text = include_str!("../simulation-data-and-acls.toml");
    let reports: Vec<_> = (0..20).into_par_iter().map(|seed| run_campaign(text, seed)).collect();
    for kind in OperationKind::iter().filter(|kind| kind.is_data_or_acl_call()) {
        let success_count: u64 = reports.iter().map(|report| count_successes(report, kind)).sum();
        assert!(success_count >= 200, "only {success_count} of {kind} succeeded");
    }
}

#[test]
fn nest_job_moves_a_directory_to_both_sides_of_the_depth_limit() {
    let report = run_campaign("phases = [{ duration_s = 15, ops_per_s = 0, jobs.nest = 1 }]", 1);
    let errnos = &report.measurements.operations.errnos[&OperationKind::Rename];
    assert_eq!((count_successes(&report, OperationKind::Rename), errnos[&Errno::ELOOP]), (1, 1));
}

#[test]
fn link_job_reaches_the_link_limit() {
    let report = run_campaign("phases = [{ duration_s = 15, ops_per_s = 0, jobs.link = 100 }]", 1);
    assert_eq!(count_successes(&report, OperationKind::Link), u64::from(MAX_LINK_COUNT) - 1);
    assert_eq!(report.measurements.operations.errnos[&OperationKind::Link][&Errno::EMLINK], 100);
}

#[test]
fn delete_job_removes_every_file_across_failovers_and_client_deaths() {
    let text = "
        namespace.files = 6000
        namespace.directory_sizes = [{ entries = [1500, 1500], percent_of_files = 100 }]
        load.clients = 5
        load.leases = 'never'
        load.groups = [{ clients = 1, ops_per_s = 20, mix_percent.setattr = 100 }]
        faults = [{ kind = 'power-loss', target = 'shard', at_s = 1.1, killed_clients = 5 }]
        phases = [
          { name = 'list', duration_s = 1, ops_per_s = 0, jobs.list = 2 },
          { name = 'delete', duration_s = 15, ops_per_s = 0, sync_percent = 100, jobs.delete = 4 },
          { name = 'probe', duration_s = 1, ops_per_s = 10_000, mix_percent.lookup = 100 },
          { duration_s = 1, ops_per_s = 0 },
        ]
    ";
    (1..=8).into_par_iter().for_each(|seed| {
        let report = run_campaign(text, seed);
        let [list, delete, probe] =
            ["list", "delete", "probe"].map(|name| report.load[name].counts);
        // Each of the 3 shards has a directory of two pages, and one of one page.
        assert_eq!((list.finished_workers, list.succeeded), (2, 9));
        // Each worker may die with an unlink whose result it never learns.
        assert!(
            delete.finished_workers == 4 && (6005..=6009).contains(&delete.succeeded),
            "{report}"
        );
        assert!(probe.succeeded == 0 && probe.failed > 9000, "{report}");
    });
}

#[test]
fn limits_of_a_group_see_only_its_own_operations() {
    let text = "
        load.ops_per_s = 0
        load.mix_percent.getattr = 100
        faults = [{ kind = 'pause', target = 'shard', shards = [1], duration_s = 1 }]
        phases = [{ duration_s = 3 }]
        load.groups = [
          { name = 'max_a', clients = 1, ops_per_s = 300, hot_directories = { count = 1, percent = 100, shards = [0] } },
          { name = 'b', clients = 4, ops_per_s = 100, hot_directories = { count = 1, percent = 100, shards = [1] } },
        ]
        require.load.max_a = { succeeded_operations = 600, max_latency_ms.p99 = 50, max_timeouts = 0 }
        require.load.b = { succeeded_operations = 600, max_latency_ms.p99 = 50, max_timeouts = 0 }
    ";
    let campaign = Campaign::parse_text("test.toml", text, &[]).unwrap();
    let report = run_seed(&campaign, 1, &RunOptions::default()).unwrap();
    let missed = report
        .requirements
        .iter()
        .filter(|requirement| !requirement.is_met)
        .map(|requirement| &requirement.key);
    assert!(missed.eq(["load.b.succeeded_operations", "load.b.max_latency_ms.p99"]), "{report}");
    assert_eq!(report.verdict, Verdict::Inconclusive);
}

#[test]
fn load_burst_starts_with_its_fault_or_at_its_end() {
    for (at_end, expected_counts) in [(false, [0, 2000, 0]), (true, [0, 0, 2000])] {
        let text = format!(
            "load = {{ ops_per_s = 0, mix_percent.getattr = 100 }}
            phases = [
              {{ name = 'before', duration_s = 1 }},
              {{ name = 'during', duration_s = 1 }},
              {{ name = 'after', duration_s = 1 }},
            ]
            [[faults]]
            kind = 'flush-stall'
            at_s = 1
            duration_s = 1
            load_burst = {{ ops_per_s = 4000, duration_s = 0.5, at_end = {at_end} }}"
        );
        let report = run_campaign(&text, 1);
        for (name, expected_count) in ["before", "during", "after"].iter().zip(expected_counts) {
            let count = report.load[*name].counts.succeeded;
            assert!(count.abs_diff(expected_count) <= expected_count / 10, "{report}");
        }
    }
}

#[test]
fn evicted_clients_are_replaced_and_admin_requests_cause_no_election() {
    let text = "
        load.clients = 3
        faults = [
          { kind = 'client-eviction', max_client_id = 6, count = 30 },
          { kind = 'admin-requests', target = 'shard', count = 3 },
        ]
    ";
    let report = run_campaign(text, 1);
    // The ids 1 to 3 are the sessions in which the client processes request inode ids.
    assert_eq!(report.measurements.operations.dead_clients, 3);
    assert_eq!(report.measurements.leader_changes, []);
}
