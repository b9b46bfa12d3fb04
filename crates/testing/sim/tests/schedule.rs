//! The fault scheduler against simulated clusters: what it injects, where and when.

use std::collections::{BTreeMap, BTreeSet};

use flushline_campaign::{Campaign, CoverageGroup, FaultRecord, Report, Verdict};
use flushline_faults::CrashPoint;
use flushline_history::{DiskEvent, Event, HarnessEvent, HistoryReader, RunDirectory, Source};
use flushline_protocol::ShardId;
use flushline_sim::{RunOptions, run_seed};
use rayon::iter::{ParallelBridge, ParallelIterator};
use strum::IntoEnumIterator;

const COMMON_KEYS: &str = "
    store.preset = 'tiny'
    namespace = { files = 100, directory_sizes = [{ entries = [1, 8], percent_of_files = 100 }] }
    load.clients = 6
    load.ops_per_s = 500
    load.zipf_exponent = 0
    load.mix_percent = { lookup = 20, create = 35, unlink = 15, rename = 25, fsync = 5 }
";

/// A line of `keys` that starts with `set` overrides one of [`COMMON_KEYS`].
fn parse_campaign(keys: &str) -> Campaign {
    let (overrides, lines): (Vec<_>, Vec<_>) =
        keys.lines().map(str::trim).partition(|line| line.starts_with("set "));
    let overrides: Vec<_> =
        overrides.iter().map(|line| line["set ".len()..].parse().unwrap()).collect();
    Campaign::parse_text("test.toml", &format!("{COMMON_KEYS}{}", lines.join("\n")), &overrides)
        .unwrap()
}

/// Returns the report and the history of a run that must pass.
#[track_caller]
fn run_campaign(keys: &str) -> (Report, Vec<(Source, Event)>) {
    let campaign = parse_campaign(keys);
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = RunDirectory::new(temporary_directory.path());
    let options = RunOptions { output_directory: Some(directory.clone()), ..Default::default() };
    let report = run_seed(&campaign, 1, &options).unwrap();
    assert_eq!(report.verdict, Verdict::Pass, "{keys}\n{report}");
    let mut reader = HistoryReader::open(&directory).unwrap();
    let records = std::iter::from_fn(|| reader.read_record().unwrap());
    (report, records.map(|(source, record)| (source, record.event)).collect())
}

fn list_shards(fault: &FaultRecord) -> BTreeSet<ShardId> {
    fault.targets.iter().map(|target| target.shard).collect()
}

#[test]
fn each_kind_applies_its_actions_and_counts_its_failovers() {
    let cases = [
        ("'power-loss'", "power-off power-on", 1),
        (
            "'power-loss', flush_stall_s = 0.1, freeze_s = 0.1",
            "stall-flush freeze power-off power-on",
            1,
        ),
        ("'power-loss', kill_s = 0.1", "kill power-on power-off power-on", 1),
        ("'power-loss', disk = 'old'", "save-disk power-off power-on", 1),
        ("'corrupt-block'", "corrupt-block power-off power-on", 1),
        ("'kill'", "kill power-on", 1),
        ("'pause'", "pause resume", 1),
        ("'pause', duration_s = 0.05", "pause resume", 0),
        ("'freeze'", "freeze thaw", 1),
        ("'flush-stall'", "stall-flush resume-flush", 0),
        ("'flush-stall', duration_s = 4", "stall-flush resume-flush", 1),
        ("'flush-failure'", "fail-flush power-on cancel-flush-failure", 1),
        ("'disk-full', duration_s = 0.1", "set-disk-full set-disk-full", 0),
        ("'disk-full', duration_s = 3", "set-disk-full set-disk-full", 1),
        ("'bit-flip'", "flip-bit kill power-on", 1),
        ("'read-error'", "fail-read kill power-on", 1),
        ("'blocked-read', duration_s = 0.1", "block-reads resume-reads", 0),
        ("'partition', direction = 'inbound'", "isolate reconnect", 1),
        ("'partition', direction = 'outbound'", "isolate reconnect", 1),
        ("'partition', within_shard = true", "isolate reconnect", 1),
        ("'lossy-network', loss_percent = 100", "isolate reconnect", 1),
        ("'clock-jump', target = 'follower'", "jump-clock", 0),
        ("'transfer-leadership'", "transfer-leadership", 0),
        ("'rolling-restart'", "transfer-leadership kill power-on", 0),
    ];
    cases.into_iter().par_bridge().for_each(|(keys, expected_actions, expected_failovers)| {
        let (report, history) = run_campaign(&format!("faults = [{{ kind = {keys} }}]"));
        let actions = history.iter().filter_map(|(_, event)| match event {
            Event::Harness(HarnessEvent::ActionApplied { action, .. }) => Some(action.to_string()),
            _ => None,
        });
        assert_eq!(actions.collect::<Vec<_>>().join(" "), expected_actions, "{keys}");
        assert_eq!(report.failover_count, expected_failovers, "{keys}");
        assert_eq!(report.spurious_election_count, 0, "{keys}");
    });
}

#[test]
fn each_target_crashes_its_disks_and_counts_its_failovers() {
    let cases = [
        ("'follower'", 1, 0),
        ("'quorum'", 2, 1),
        ("'shard'", 3, 1),
        ("'transaction', crash_point = 'transaction.*'", 6, 2),
        ("'leader-then-successor'", 2, 2),
        ("'cluster'", 9, 3),
        ("'servers', servers_percent = 100, shards = [0, 2]", 6, 2),
        ("'domain'", 3, 1),
        ("'follower', disk = 'empty', leader_down = true", 2, 1),
    ];
    cases.into_iter().par_bridge().for_each(|(keys, crash_count, failover_count)| {
        let (report, _) =
            run_campaign(&format!("faults = [{{ kind = 'power-loss', target = {keys} }}]"));
        assert_eq!(
            (report.crashes.len(), report.failover_count),
            (crash_count, failover_count),
            "{keys}"
        );
    });
}

#[test]
fn each_crash_point_fires_when_named() {
    CrashPoint::iter().par_bridge().for_each(|point| {
        let (report, _) =
            run_campaign(&format!("faults = [{{ kind = 'power-loss', crash_point = '{point}' }}]"));
        assert_eq!(
            report.coverage.crash_points.into_keys().collect::<Vec<_>>(),
            [point.to_string()]
        );
    });
}

#[test]
fn schedule_fills_but_never_exceeds_its_limits() {
    let (report, _) = run_campaign(
        "cluster.shards = 8
        schedule = { max_faulted_shards = 3, min_healthy_s = 0.4, power_off_s = 0.4 }
        faults = [
            { kind = 'power-loss', count = 24 },
            { kind = 'power-loss', target = 'transaction', count = 3 },
        ]",
    );
    let mut faulted_counts = BTreeSet::new();
    for fault in &report.faults {
        let earlier = report.faults.iter().filter(|other| other.id <= fault.id);
        let active = earlier.clone().filter(|other| other.end_s > fault.start_s);
        faulted_counts.insert(active.flat_map(list_shards).count());
        for other in earlier.filter(|other| !list_shards(other).is_disjoint(&list_shards(fault))) {
            assert!(other == fault || fault.start_s - other.end_s > 0.3999, "{other:?} {fault:?}");
        }
    }
    assert_eq!((faulted_counts.last(), report.failover_count), (Some(&3), 30));
}

#[test]
fn timetable_ignores_the_pacing_and_the_run_covers_all_phases() {
    let (report, _) = run_campaign(
        "schedule.min_healthy_s = 100
        phases = [{ duration_s = 5 }]
        faults = [{ kind = 'kill', shards = [1], at_s = 0.5, every_s = 1.5, count = 3 }]",
    );
    let starts: Vec<_> =
        report.faults.iter().map(|fault| (fault.targets[0].shard.0, fault.start_s)).collect();
    assert_eq!(starts, [(1, 0.5), (1, 2.0), (1, 3.5)]);
    assert!(report.load_s >= 5.0);
}

#[test]
fn corruption_never_reaches_a_majority_of_a_shard() {
    for replica_count in [1, 3, 5] {
        let (_, history) = run_campaign(&format!(
            "cluster = {{ shards = 1, replicas = {replica_count} }}
            schedule = {{ min_healthy_s = 0.1, power_off_s = 0.1, max_attempts = 1 }}
            require = {{ effective_faults = {}, effective_faults_percent = 0 }}
            faults = [{{ kind = 'corrupt-block', target = 'shard', count = 6 }}]",
            if replica_count == 1 { 0 } else { 6 }
        ));
        let is_corruption =
            |event: &Event| matches!(event, Event::Disk(DiskEvent::Corrupted { .. }));
        let by_disk: BTreeMap<_, _> =
            history.into_iter().filter(|record| is_corruption(&record.1)).collect();
        assert_eq!(by_disk.len(), replica_count / 2);
    }
}

#[test]
fn run_that_tests_too_little_is_inconclusive_by_default() {
    let cases = [
        ("", "no [[faults]] or [[phases]]"),
        ("phases = [{ duration_s = 1, ops_per_s = 0 }]", "require.completed_operations"),
        (
            "cluster.shards = 1
            schedule.max_attempts = 2
            faults = [{ kind = 'kill' }, { kind = 'power-loss', crash_point = 'transaction.*' }]",
            "require.effective_faults_percent: expected at least 100 by default, measured 50",
        ),
        (
            "schedule.max_attempts = 1
            faults = [{ kind = 'power-loss', pending_writes = 100000, trigger_timeout_s = 0.5 }]",
            "require.effective_faults:",
        ),
        (
            "cluster.replicas = 1\nfaults = [{ kind = 'transfer-leadership' }]",
            "require.effective_faults:",
        ),
        (
            "faults = [{ kind = 'pause', shards = [0], duration_s = 6, at_s = 0, every_s = 0.5, count = 3 }]",
            "require.max_fault_delay_s",
        ),
        (
            "cluster.shards = 1
            load.operation_deadline_s = 1
            faults = [{ kind = 'pause', target = 'shard', duration_s = 5 }]
            require.ops_per_s = 300",
            "require.ops_per_s",
        ),
    ];
    cases.into_iter().par_bridge().for_each(|(keys, expected)| {
        let report = run_seed(&parse_campaign(keys), 1, &RunOptions::default()).unwrap();
        assert_eq!(report.verdict, Verdict::Inconclusive, "{keys}\n{report}");
        assert!(report.to_string().contains(expected), "{keys}\n{report}");
    });
}

/// VERDICT-56
#[test]
fn fault_without_an_effect_is_ineffective() {
    let cases = [
        (3, "kind = 'partition', target = 'shard', peers = 'own-shard'"),
        (3, "kind = 'partition', peers = 'other-shards'"),
        (1, "kind = 'partition', peers = 'one-replica'"),
        (1, "kind = 'cut-links', links_percent = 100, peers = 'servers'"),
        (3, "kind = 'degrade-network'"),
        (3, "kind = 'lossy-network', loss_percent = 0"),
        (3, "kind = 'drop', message_types = ['decision']"),
        (3, "kind = 'drop', message_types = ['reply'], message_count = 0"),
        (3, "kind = 'duplicate', message_type = 'decision'"),
        (3, "kind = 'freeze', crash_point = 'transaction.*'"),
        (1, "kind = 'corrupt-block'"),
        (1, "kind = 'bit-flip'"),
        (1, "kind = 'read-error'"),
        (1, "kind = 'replace-replica'"),
        (1, "kind = 'power-loss', disk = 'empty'"),
        (3, "kind = 'jump-clock', milliseconds = 0"),
        (3, "kind = 'clock-jump', jump_s = 0"),
        (3, "kind = 'client-death', killed_clients = 0"),
        (3, "kind = 'random-sequence', length = 0"),
        (1, "kind = 'transfer-leadership', load_burst = { ops_per_s = 500, duration_s = 0.1 }"),
        (
            3,
            "kind = 'flush-failure' }]\nload.leases = 'never'\nphases = [{ duration_s = 9, mix_percent = { lookup = 100 }",
        ),
    ];
    let is_counted = |&(replica_count, keys): &(u8, &str)| {
        let campaign = parse_campaign(&format!(
            "cluster = {{ shards = 1, replicas = {replica_count} }}
            schedule.max_attempts = 1
            faults = [{{ at_s = 2, {keys} }}]"
        ));
        let report = run_seed(&campaign, 1, &RunOptions::default()).unwrap();
        report.verdict != Verdict::Inconclusive || !report.faults[0].is_ineffective
    };
    let counted: Vec<_> = cases.into_iter().par_bridge().filter(is_counted).collect();
    assert!(counted.is_empty(), "{counted:#?}");
}

#[test]
fn timed_fault_waits_only_for_timed_faults_that_started_before_it_was_due() {
    for (others, max_start_s) in [("at_s = 1, every_s = 0.5", 5.0), ("target = 'follower'", 3.5)] {
        let (report, _) = run_campaign(&format!(
            "faults = [
                {{ kind = 'kill', duration_s = 1.5, count = 10, {others} }},
                {{ name = 'site', kind = 'power-loss', target = 'cluster', at_s = 3 }},
            ]"
        ));
        let site = report.faults.iter().find(|fault| fault.name.is_some()).unwrap();
        assert!(site.due_s == Some(3.0) && site.start_s < max_start_s, "{site:?}");
    }
}

#[test]
fn replica_that_catches_up_slowly_outlasts_the_recovery_timeout() {
    let (report, _) = run_campaign(
        "cluster.shards = 1
        network.latency_ms = { median = 10, p99 = 10 }
        schedule.recovery_timeout_s = 1
        limits.snapshot_window_chunks = 8
        set namespace.files=30000
        set load.ops_per_s=100
        faults = [{ kind = 'power-loss', target = 'follower', disk = 'empty' }]",
    );
    let fault = &report.faults[0];
    assert!(fault.rebuild_count == 1 && fault.end_s - fault.repair_times_s[0] > 1.5, "{fault:?}");
}

#[test]
fn partition_and_quorum_loss_yield_their_stall_samples() {
    let (report, _) = run_campaign(
        "schedule = { power_off_s = 2, max_faulted_shards = 1 }
        faults = [{ kind = 'partition', count = 2 }, { kind = 'power-loss', target = 'shard' }]
        require = { max_stall_ms.max = 1500, max_quorum_loss_stall_ms.max = 1500 }",
    );
    assert_eq!((report.stall_ms.count, report.quorum_loss_stall_ms.count), (2, 1));
    let group = &CoverageGroup::RecoveryPaths;
    assert_eq!(report.coverage.reached[group]["deposed-leader"], 2);
    // The tiny log may no longer hold what a follower has lost with its power.
    let rebuilds = Vec::from_iter(report.faults.iter().filter(|fault| fault.rebuild_count > 0));
    assert!(rebuilds.iter().all(|fault| fault.description.starts_with("power-loss")));
    let is_unreached = report.coverage.unreached[group].contains(&"snapshot-install".to_owned());
    assert_eq!(is_unreached, rebuilds.is_empty());
}

#[test]
fn fault_waits_for_its_state_and_counts_at_the_first_attempt() {
    let cases = [
        "load.fsync_burst = { clients = 6, interval_s = 3, delay_s = 2 }
        faults = [{ kind = 'freeze', target = 'shard', shards = [0], at_s = 2.9, flush_stall_s = 0.2, duration_s = 0, wait_for.parked_waiters = 6 }]
        phases = [{ duration_s = 6, mix_percent = { lookup = 100 } }]
        require.parked_waiters = 6",
        "cluster.shards = 6
        set load.clients=300
        load.chain_depth = 4
        load.rename_pattern_percent.ordered_chain = 10
        faults = [{ name = 'cut', kind = 'power-loss', target = 'shard', shards = [5], flush_stall_s = 0, wait_for.lock_chain_depth = 4, count = 3 }]
        require.faults.cut = { count = 3, lock_chain_depth = 4 }",
        "faults = [{ kind = 'power-loss', wait_for.rebuild = true, count = 2 }]
        require.reached = { crash_points = ['snapshot.chunk-received'], recovery_paths = ['snapshot-install'] }",
        "faults = [{ kind = 'kill', wait_for.in_doubt = 1 }]
        require.reached.recovery_paths = ['in-doubt-transaction']",
        "faults = [{ kind = 'power-loss', crash_point = 'grant.*', each_crash_point = true, at_s = 2 }]
        phases = [{ duration_s = 2.5, mix_percent = { setattr = 100 } }]
        require.reached.crash_points = ['grant.*']",
    ];
    cases
        .into_iter()
        .par_bridge()
        .for_each(|keys| _ = run_campaign(&format!("schedule.max_attempts = 1\n{keys}")));
}

#[test]
fn jitter_varies_due_times_and_placement_groups_replicas() {
    let (report, _) = run_campaign(
        "cluster.shards = 4
        placement.machines = 6
        faults = [{ kind = 'pause', target = 'machine', duration_s = 0.01, at_s = 0, every_s = 1, jitter_percent = 50, count = 4 }]",
    );
    let intervals_s = report.faults.windows(2).map(|pair| pair[1].start_s - pair[0].start_s);
    let intervals_ms: BTreeSet<_> = intervals_s.map(|seconds| (1000.0 * seconds) as u64).collect();
    assert_eq!(intervals_ms.range(500..=1500).count(), 3);
    for fault in &report.faults {
        let replica_count = fault.targets.iter().filter(|target| target.index.0 < 3).count();
        assert_eq!(replica_count, 2);
        // The machine also has witnesses, and no two members of one shard.
        assert!(fault.targets.len() > replica_count);
        assert_eq!(list_shards(fault).len(), fault.targets.len());
    }
}

#[test]
fn fault_whose_state_is_missed_is_not_injected() {
    let campaign = parse_campaign(
        "faults = [{ kind = 'power-loss', flush_stall_s = 0, wait_for.waiters = 60000, trigger_timeout_s = 0.05 }]",
    );
    let report = run_seed(&campaign, 1, &RunOptions::default()).unwrap();
    assert_eq!(report.verdict, Verdict::Inconclusive, "{report}");
    assert!(report.faults.len() > 1 && report.faults.iter().all(|fault| fault.is_ineffective));
    assert_eq!((report.crashes, report.gaps), (vec![], vec![]));
}

#[test]
fn last_fault_follows_every_sampled_fault() {
    let (mut report, _) = run_campaign(
        "schedule = { sampled_faults = 4, min_healthy_s = 0.05, power_off_s = 0.1 }
         faults = [{ kind = 'flush-stall', shards = [1], runs_last = true }, \
                   { kind = 'power-loss', shards = [0], count = 20 }]",
    );
    report.faults.sort_by_key(|fault| fault.id);
    let shards = Vec::from_iter(report.faults.iter().flat_map(list_shards));
    assert_eq!(shards, [0, 0, 0, 0, 1].map(ShardId));
}
