//! `flushline run`, end to end on real processes.

#[path = "run/combined_features.rs"]
mod combined_features;
mod common;
#[path = "run/distributed_check.rs"]
mod distributed_check;
#[path = "run/machines.rs"]
mod machines;
#[path = "run/site_outage.rs"]
mod site_outage;
#[path = "run/time_report.rs"]
mod time_report;

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Command;

use common::{
    BackgroundProcess, TestAgents, build_command, list_processes, run_command, send_signal,
    wait_until,
};
use flushline_campaign::{Campaign, PercentileLimits, Report, Requirements, Target, Verdict};
use flushline_history::{RunDirectory, Source};
use flushline_protocol::{OperationKind, ShardId};
use flushline_workload::{FsyncBurst, MixOperation};
use rustix::process::Signal;
use tempfile::TempDir;

const SHORT_CAMPAIGN: &str = r#"
namespace.files = 1000
load = { clients = 8, ops_per_s = 300 }
schedule = { min_healthy_s = 0.2, max_faulted_shards = 3 }
faults = [{ kind = "power-loss", target = "shard", count = 2 }]
require.failovers = 2
"#;

/// Keeps one server stopped for longer than any test runs.
const ENDLESS_CAMPAIGN: &str = r#"
cluster.shards = 1
load = { clients = 4, ops_per_s = 100 }
faults = [{ kind = "power-loss", at_s = 0.2, duration_s = 3600 }]
"#;

struct TestRun {
    controller: BackgroundProcess,
    directory: TempDir,
}

impl TestRun {
    /// Without `campaign_text`, runs the embedded campaign.
    fn start(campaign_text: Option<&str>, options: &str) -> Self {
        Self::start_with_variables(campaign_text, options, &[])
    }

    fn start_with_variables(
        campaign_text: Option<&str>,
        options: &str,
        variables: &[(&str, &str)],
    ) -> Self {
        common::cores::reserve_cores();
        let directory = TempDir::new().unwrap();
        let mut command = build_command(&format!("run {options} --output"));
        command.arg(directory.path().join("output")).envs(variables.iter().copied());
        if let Some(text) = campaign_text {
            let path = directory.path().join("campaign.toml");
            fs::write(&path, text).unwrap();
            command.arg(path);
        }
        command.stderr(File::create(directory.path().join("stderr")).unwrap());
        Self { controller: BackgroundProcess::spawn(&mut command), directory }
    }

    fn output_path(&self) -> PathBuf {
        self.directory.path().join("output")
    }

    fn build_command(&self, subcommand: &str) -> Command {
        let mut command = build_command(subcommand);
        command.arg(self.output_path());
        command
    }

    /// Returns the standard error.
    #[track_caller]
    fn wait_for_exit(&mut self, expected_code: i32) -> String {
        let child = &mut self.controller.child;
        wait_until("the run ends", || child.try_wait().unwrap().is_some());
        let code = child.wait().unwrap().code();
        let stderr = fs::read_to_string(self.directory.path().join("stderr")).unwrap();
        let summary: Vec<_> =
            std::iter::from_fn(|| self.controller.read_line(common::TIMEOUT)).collect();
        assert_eq!(code, Some(expected_code), "{stderr}{}", summary.join("\n"));
        assert_eq!(list_processes(self.directory.path()), [0; 0]);
        stderr
    }

    #[track_caller]
    fn wait_for_report(&mut self, expected_code: i32) -> Report {
        self.wait_for_exit(expected_code);
        serde_json::from_slice(&fs::read(self.output_path().join("report.json")).unwrap()).unwrap()
    }

    /// Waits for a process of this run whose file `/proc/PID/NAME` contains `text`.
    fn wait_for_process(&self, name: &str, text: &str) -> u64 {
        let mut found_pid = None;
        wait_until(&format!("a process has {text:?} in its {name}"), || {
            found_pid = list_processes(self.directory.path()).into_iter().find(|pid| {
                fs::read_to_string(format!("/proc/{pid}/{name}"))
                    .is_ok_and(|content| content.contains(text))
            });
            found_pid.is_some()
        });
        found_pid.unwrap()
    }

    fn start_with_stopped_server() -> Self {
        let run = Self::start(Some(ENDLESS_CAMPAIGN), "");
        run.wait_for_process("status", "T (stopped)");
        run
    }
}

impl Drop for TestRun {
    fn drop(&mut self) {
        if std::thread::panicking() {
            common::print_logs(&self.output_path().join("logs"));
            if let Ok(status) = self.build_command("cluster status --cluster").output() {
                eprintln!("{}", String::from_utf8_lossy(&status.stdout));
            }
            common::print_file_tail(&self.directory.path().join("stderr"));
            common::keep_directory(&mut self.directory);
        }
    }
}

#[test]
fn embedded_campaign_passes_and_check_and_replay_agree() {
    let mut run = TestRun::start(None, "");
    let report = run.wait_for_report(0);
    assert_eq!(report.verdict, Verdict::Pass);
    assert!(report.failover_count >= 20 && report.crashes.len() >= 30);
    assert!(
        report.operations.offered > 5000 && report.operations.checked >= report.operations.offered
    );
    assert_eq!(report.replayed_crash_count, Some(report.crashes.len() as u64));
    assert!(report.stall_ms.count > 0 && !report.coverage.crash_points.is_empty());
    assert!(report.cpu_s.total > report.cpu_s.servers && report.storage.max_server_rss_bytes > 0);

    let (checked_count, crash_count) = (report.operations.checked, report.crashes.len());
    let check = run_command(&mut run.build_command("check"), 0);
    assert!(
        check.contains(&format!("checked {checked_count} operations and {crash_count} crashes")),
        "{check}"
    );
    let replay = run_command(&mut run.build_command("replay"), 0);
    for crash in &report.crashes {
        assert!(replay.contains(&crash.image_digest.to_string()), "crash {} in {replay}", crash.id);
    }

    let message = run_command(&mut run.build_command("run --output"), 2);
    assert!(message.contains("expected a new or empty directory"), "{message}");
}

#[test]
fn concurrent_runs_do_not_collide() {
    let runs = ["--seed 2", "--seed 3 --set load.connections=shared"];
    for mut run in runs.map(|options| TestRun::start(Some(SHORT_CAMPAIGN), options)) {
        assert_eq!(run.wait_for_report(0).failover_count, 2);
    }
}

#[test]
fn invalid_campaign_exits_2_before_anything_starts() {
    for (text, key) in
        [("[load]\nclientz = 3\n", "clientz"), ("[load]\nclients = 0\n", "load.clients")]
    {
        let mut run = TestRun::start(Some(text), "");
        let message = run.wait_for_exit(2);
        assert!(message.contains("campaign.toml:2") && message.contains(key), "{message}");
        assert!(!run.output_path().exists());
    }
}

#[test]
fn missed_requirement_is_inconclusive() {
    let mut run = TestRun::start(Some(SHORT_CAMPAIGN), "--set require.failovers=99");
    let report = run.wait_for_report(3);
    run_command(&mut run.build_command("check"), 3);
    run_command(&mut run.build_command("check --history-only"), 0);
    assert_eq!((report.verdict, report.gaps.len()), (Verdict::Inconclusive, 0));
}

#[test]
fn killed_controller_leaves_no_process() {
    let mut run = TestRun::start_with_stopped_server();
    // The controller, the agent, three servers and a load process.
    assert_eq!(list_processes(run.directory.path()).len(), 6);
    run.controller.child.kill().unwrap();
    wait_until("no process is left", || list_processes(run.directory.path()).is_empty());
    let output = run.build_command("check").output().unwrap();
    assert_eq!(output.status.code(), Some(3), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stdout).contains("the run was killed"), "{output:?}");
}

#[test]
fn interrupted_run_reports_an_error_and_no_violation() {
    let mut run = TestRun::start_with_stopped_server();
    send_signal(run.controller.child.id().into(), Signal::INT);
    let report = run.wait_for_report(4);
    assert_eq!(
        (report.errors, report.violations),
        (vec!["the run was interrupted".to_owned()], vec![])
    );
    run_command(&mut run.build_command("check"), 3);
}

#[test]
fn interruption_ends_the_bulk_load() {
    let mut run = TestRun::start(Some(ENDLESS_CAMPAIGN), "--set namespace.files=30000000");
    let image_path = RunDirectory::new(run.output_path()).base_image_path(ShardId(0));
    wait_until("the load has begun", || image_path.with_extension("new").exists());
    send_signal(run.controller.child.id().into(), Signal::INT);
    assert_eq!(run.wait_for_report(4).errors, ["the run was interrupted"]);
    assert!(!image_path.exists());
}

#[test]
fn lost_load_process_is_an_error_and_no_violation() {
    let mut run = TestRun::start_with_stopped_server();
    send_signal(run.wait_for_process("cmdline", "\0load\0"), Signal::KILL);
    let report = run.wait_for_report(4);
    assert!(report.errors[0].contains("load process"), "{:?}", report.errors);
    assert_eq!(report.violations, []);
}

#[test]
fn process_that_is_stopped_from_outside_causes_no_violation() {
    let text = "cluster = { shards = 1, replicas = 1 }
        load = { clients = 4, ops_per_s = 200, operation_deadline_s = 4 }
        phases = [{ duration_s = 5 }]";
    let mut run = TestRun::start(Some(text), "");
    let stderr_path = run.directory.path().join("stderr");
    wait_until("the load runs", || {
        fs::read_to_string(&stderr_path).unwrap().contains("faults left")
    });
    let pid = run.wait_for_process("cmdline", "\0server\0");
    send_signal(pid, Signal::STOP);
    std::thread::sleep(std::time::Duration::from_secs(6));
    send_signal(pid, Signal::CONT);
    let report = run.wait_for_report(3);
    assert!(report.gaps.iter().any(|gap| gap.contains("stopped or starved")), "{report}");
    run_command(&mut run.build_command("check --history-only"), 3);
}

#[test]
fn hung_process_ends_in_a_report_with_a_status_dump() {
    for subcommand in ["\0load\0", "\0agent\0"] {
        let mut run = TestRun::start(Some(ENDLESS_CAMPAIGN), "--hang-timeout-s 5");
        run.wait_for_process("status", "T (stopped)");
        send_signal(run.wait_for_process("cmdline", subcommand), Signal::STOP);
        let report = run.wait_for_report(4);
        assert!(report.errors[0].contains("made no progress for 5s"), "{report}");
        assert_eq!(report.violations, []);
        let read_file = |name| fs::read_to_string(run.output_path().join(name)).unwrap();
        assert_eq!(read_file("status.json").matches("lock_waits").count(), 2);
        assert!(read_file("report.html").contains("Locks and waiters"));
        assert!(read_file("junit.xml").contains("<error message=\"watchdog"));
    }
}

#[test]
fn hung_checker_ends_in_a_report_with_the_controller_results() {
    let mut run = TestRun::start(Some(SHORT_CAMPAIGN), "--hang-timeout-s 5");
    run.wait_for_process("cmdline", "\0load\0");
    // The checker opens this stream after the cluster has stopped, and blocks.
    let stream_path = RunDirectory::new(run.output_path()).stream_path(Source::Clients(99));
    run_command(Command::new("mkfifo").arg(stream_path), 0);
    let report = run.wait_for_report(4);
    assert!(report.errors[0].contains("the checker made no progress"), "{report}");
    assert_eq!(report.failover_count, 2);
}

#[test]
fn empty_campaign_file_is_rejected() {
    assert!(TestRun::start(Some("\r\n"), "").wait_for_exit(2).contains("the file is empty"));
}

#[test]
fn logs_are_rotated_and_the_output_limit_ends_the_run() {
    let mut run = TestRun::start(Some(ENDLESS_CAMPAIGN), "--max-output-mib 64");
    run.wait_for_process("status", "T (stopped)");
    let log_path = run.output_path().join("logs/agent.log");
    fs::write(&log_path, vec![b'\n'; 5 << 20]).unwrap();
    wait_until("the log is rotated", || log_path.metadata().unwrap().len() <= 1 << 20);
    assert!(log_path.with_extension("log.1").metadata().unwrap().len() > 4 << 20);

    fs::write(run.output_path().join("padding"), vec![1; 64 << 20]).unwrap();
    let report = run.wait_for_report(4);
    assert_eq!(report.errors, ["the output directory exceeds 64 MiB (--max-output-mib)"]);
    assert_eq!(report.violations, []);
    run_command(&mut run.build_command("check"), 3);
}

#[test]
fn low_descriptor_limit_is_rejected_before_anything_starts() {
    let directory = TempDir::new().unwrap();
    let mut command = Command::new("sh");
    command.args(["-c", r#"ulimit -n 256 && exec "$0" run --set load.clients=1000 --output "$1""#]);
    let message =
        run_command(command.arg(env!("CARGO_BIN_EXE_flushline")).arg(directory.path()), 4);
    assert!(message.contains("descriptors per process (ulimit -Hn), found 256"), "{message}");
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[cfg(feature = "mutants")]
#[test]
fn faults_continue_after_a_violation_only_on_request() {
    let [cancelled_count, continued_count] = ["", "--continue-after-violation"].map(|flag| {
        let options = format!(
            "--mutant early-sync-reply --set faults.0.count=24 --set load.ops_per_s=2000 {flag}"
        );
        TestRun::start(Some(SHORT_CAMPAIGN), &options).wait_for_report(1).failover_count
    });
    assert!(cancelled_count < 24 && continued_count == 24, "{cancelled_count}, {continued_count}");
}

#[test]
fn inventory_accepts_windows_text_and_names_a_misspelt_key() {
    let agents = TestAgents::start(3);
    let path = agents.inventory_path();
    let options = format!("--inventory {}", path.display());
    let text = format!("\u{feff}{}", fs::read_to_string(&path).unwrap().replace('\n', "\r\n\r\n"));
    fs::write(&path, text.replacen("address", "adress", 1)).unwrap();
    let message = TestRun::start(Some(SHORT_CAMPAIGN), &options).wait_for_exit(2);
    assert!(message.contains("inventory.toml") && message.contains("`adress`"), "{message}");
    fs::write(&path, text).unwrap();
    assert_eq!(TestRun::start(Some(SHORT_CAMPAIGN), &options).wait_for_report(0).failover_count, 2);
}

#[test]
fn campaign_passes_on_an_inventory_and_a_lost_agent_is_an_error() {
    let mut agents = TestAgents::start(3);
    let options = format!("--inventory {}", agents.inventory_path().display());
    let mut run = TestRun::start(Some(SHORT_CAMPAIGN), &options);
    assert_eq!(run.wait_for_report(0).crashes.len(), 6);
    run_command(&mut run.build_command("check"), 0);
    run_command(&mut run.build_command("replay"), 0);

    let mut run = TestRun::start(Some(ENDLESS_CAMPAIGN), &options);
    let stderr_path = run.directory.path().join("stderr");
    wait_until("the load runs", || {
        fs::read_to_string(&stderr_path).unwrap().contains("faults left")
    });
    agents.processes[1].child.kill().unwrap();
    assert_eq!(run.wait_for_report(4).violations, []);
    run_command(&mut run.build_command("check"), 3);
    wait_until("only the other agents are left", || list_processes(agents.path()).len() == 2);
}

#[cfg(feature = "mutants")]
#[test]
fn a_mutant_violates_each_customer_promise() {
    for (mutant, promise) in [
        ("early-sync-reply", "durability"),
        ("early-lock-release", "dependency"),
        ("abort-on-timeout", "atomicity"),
        ("reordered-overwrite", "reachability"),
        ("success-while-frozen", "barrier"),
    ] {
        let report = TestRun::start(None, &format!("--mutant {mutant}")).wait_for_report(1);
        let mut promises = report.violations.iter().map(|violation| violation.promise.to_string());
        assert!(promises.any(|violated| violated == promise), "{mutant}:\n{report}");
    }
}

/// Reads a file of `campaigns/`, with less load and without the requirements on speed.
fn read_reduced_campaign(name: &str) -> Campaign {
    let path = PathBuf::from(format!("{}/campaigns/{name}.toml", env!("CARGO_MANIFEST_DIR")));
    let mut campaign = Campaign::read_file(&path, &[]).unwrap();
    campaign.namespace.files = 10_000;
    (campaign.load.clients, campaign.load.ops_per_s) = (64, 600.0);
    campaign.schedule.min_healthy_s = 0.2;
    campaign.require = Requirements {
        offered_load_percent: None,
        renames_per_s: None,
        max_frozen_status_gap_ms: None,
        max_healthy_p99_ratio: None,
        max_latency_ms: PercentileLimits::default(),
        max_fsync_recovery_ms: PercentileLimits::default(),
        ..campaign.require
    };
    campaign
}

#[test]
fn reduced_fsync_freeze_campaign_passes() {
    let mut campaign = read_reduced_campaign("fsync-freeze");
    campaign.cluster.shards = 2;
    campaign.load.mix_percent = [(MixOperation::Lookup, 90.0), (MixOperation::Create, 10.0)].into();
    // Frequent bursts need no timetable, which a slow machine would miss.
    campaign.phases.clear();
    campaign.load.fsync_burst =
        Some(FsyncBurst { clients: 64, interval_s: 0.2, delay_s: 0.1, shard: 0 });
    for fault in &mut campaign.faults {
        (fault.at_s, fault.every_s, fault.count) = (None, None, None);
        fault.killed_clients = fault.killed_clients.map(|_| 32);
    }
    let require = &mut campaign.require;
    (require.parked_waiters, require.parked_waiter_freezes) = (Some(32), Some(4));
    require.faults.values_mut().for_each(|minimums| minimums.count = Some(1));

    let report = TestRun::start(Some(&campaign.to_toml()), "").wait_for_report(0);
    assert!(report.measurements.fsync_recovery.operation_count >= 4 * 32);
    assert!(report.faults.iter().all(|fault| fault.frozen_status_gap_ms.is_some()));
}

#[test]
fn reduced_rename_storm_campaign_passes() {
    let mut campaign = read_reduced_campaign("rename-storm");
    campaign.cluster.replicas = 1;
    campaign.load.rename_pattern_percent.values_mut().for_each(|percent| *percent *= 2.5);
    // One long stall of the last shard overlaps the other two power losses at any speed.
    campaign.faults.remove(1);
    (campaign.faults[0].at_s, campaign.faults[0].duration_s) = (Some(2.0), Some(5.0));
    // At this rate a power loss does not always meet a chain, so each kind gets four attempts.
    for fault in &mut campaign.faults {
        (fault.count, fault.every_s) = (Some(4), Some(8.0));
    }
    let require = &mut campaign.require;
    require.failovers = Some(12);
    for minimums in require.faults.values_mut() {
        (minimums.count, minimums.lock_chain_depth) = (Some(1), 2);
    }
    require.rename_patterns.values_mut().for_each(|count| *count = 5);
    require.errnos.retain(|&kind, _| kind != OperationKind::Create);
    require.errnos.values_mut().flat_map(|counts| counts.values_mut()).for_each(|count| *count = 1);
    // A link of a chain forms only if the next rename prepares within one flush. With so few chains,
    // all 14 links need flushes that outlast scheduling delays.
    let options = "--set disk.flush_latency_ms.median=15 --set disk.flush_latency_ms.p99=20";
    TestRun::start(Some(&campaign.to_toml()), options).wait_for_report(0);
}

#[test]
fn reduced_flush_window_campaign_passes_and_replays() {
    let mut campaign = read_reduced_campaign("flush-window");
    campaign.cluster.shards = 3;
    for fault in &mut campaign.faults {
        let flushline_campaign::Fault::PowerLoss(loss) = &mut fault.kind else { panic!("{fault}") };
        loss.pending_writes = Some(200);
    }
    (campaign.require.pending_writes, campaign.require.pending_overwrites) = (Some(200), Some(20));
    let mut run = TestRun::start(Some(&campaign.to_toml()), "");
    let crash_count = run.wait_for_report(0).crashes.len();
    let replay = run_command(&mut run.build_command("replay"), 0);
    assert!(replay.contains(&format!("reproduced {crash_count} of {crash_count}")), "{replay}");
}

#[test]
fn small_mixed_fault_and_maintenance_campaigns_pass() {
    let options = "--set cluster.shards=4 --set namespace.files=4000 --set load.clients=40 \
                   --set load.watching_clients=4 --set load.ops_per_s=600 --set schedule.min_healthy_s=0.2";
    for text in [
        include_str!("../campaigns/mixed-faults.toml"),
        include_str!("../campaigns/maintenance.toml"),
    ] {
        let text = text.replace("offered_load_percent = 99", "");
        TestRun::start(Some(&text), options).wait_for_report(0);
    }
}

/// Whether the burst saturates the server depends on the machine, so only its outcome is required.
#[test]
fn every_operation_of_an_overload_gets_a_result_or_a_refusal() {
    let text = r#"
        cluster.shards = 1
        load = { clients = 16, connections = "shared", ops_per_s = 200, mix_percent = { readdir = 80, create = 20 } }
        phases = [{ duration_s = 1 }, { duration_s = 2, ops_per_s = 80_000 }, { duration_s = 1 }]
        require = { max_refused_operations = 200_000, max_timeouts = 0, max_server_rss_bytes = 536_870_912 }
    "#;
    let report = TestRun::start(Some(text), "").wait_for_report(0);
    assert!(report.operations.checked + report.operations.refused >= report.operations.offered);
    assert!(report.overload.is_some());
}

#[test]
fn recorded_servers_are_reexecuted_exactly() {
    let mut run = TestRun::start(Some(SHORT_CAMPAIGN), "--record-inputs");
    run.wait_for_exit(0);
    let replay = |options: &str, code| {
        run_command(&mut run.build_command(&format!("replay {options}")), code)
    };
    let output = replay("--replica all", 0);
    assert!(output.contains("re-executed 9 of 9 replicas"), "{output}");
    assert!(output.matches(": 1 processes").count() <= 6, "{output}");
    let output = replay("--replica s0r1 --until 30 --trace", 0);
    assert!(output.contains("input 30 at") && !output.contains("input 31 at"), "{output}");
    replay("--replica s9r9", 2);
}

/// The backlog of each outage arrives in batches.
#[test]
fn reader_threads_serve_a_checked_run_that_is_reexecuted_exactly() {
    let text = format!("{SHORT_CAMPAIGN}cluster.shards = 2");
    let variables = [("FLUSHLINE_FORCE_THREADS", "true")];
    let mut run = TestRun::start_with_variables(Some(&text), "--record-inputs", &variables);
    run.wait_for_exit(0);
    let paths = fs::read_dir(run.output_path().join("logs")).unwrap();
    let logs = String::from_iter(paths.map(|it| fs::read_to_string(it.unwrap().path()).unwrap()));
    for message in ["I/O threads started", "a reader thread has executed its first batch"] {
        assert!(logs.contains(message), "no log has {message:?}");
    }
    let output = run_command(&mut run.build_command("replay --replica all"), 0);
    assert!(output.contains("re-executed 6 of 6 replicas"), "{output}");
}

#[test]
fn reduced_striped_directory_campaign_passes() {
    let mut campaign = read_reduced_campaign("striped-directory");
    (campaign.cluster.shards, campaign.schedule.power_off_s) = (3, 0.2);
    for fault in &mut campaign.faults {
        (fault.at_s, fault.every_s, fault.count) = (None, None, None);
    }
    // So few operations rarely reach a crash point, or leave writes pending at a power loss.
    campaign.faults.retain(|fault| !matches!(fault.target, Target::Quorum | Target::Transaction));
    (campaign.require.failovers, campaign.require.crashes_losing_writes_percent) = (Some(8), None);
    let report = TestRun::start(Some(&campaign.to_toml()), "").wait_for_report(0);
    assert!(report.measurements.operations.by_kind[&OperationKind::Create] > 200);
}

#[test]
fn packed_run_is_checked_replayed_and_explored() {
    let text = r#"cluster = { shards = 2, replicas = 3 }
        namespace = { files = 1000 }
        load = { clients = 4, ops_per_s = 200 }
        faults = [{ kind = "power-loss", target = "cluster", count = 2 }]"#;
    let mut run = TestRun::start(Some(text), "--pack all");
    assert_eq!(run.wait_for_report(0).crashes.len(), 12);
    let directory = RunDirectory::new(run.output_path());
    let base_path = directory.base_image_path(ShardId(1));
    assert!(!base_path.exists() && base_path.with_extension("archive").exists());
    run_command(&mut run.build_command("check"), 0);
    run_command(&mut run.build_command("replay"), 0);
    run_command(run.build_command("explore").args(["--states", "4"]), 0);
}

/// VERDICT-56
#[test]
fn partition_that_affects_no_message_is_inconclusive() {
    let campaign = r#"
        cluster.shards = 1
        namespace.files = 100
        load = { clients = 4, ops_per_s = 100 }
        schedule = { min_healthy_s = 0.2, max_attempts = 1 }
        faults = [
          { name = "empty", kind = "partition", target = "shard", peers = "own-shard", duration_s = 0.5 },
          { kind = "partition", target = "follower", duration_s = 0.5 },
        ]"#;
    let mut run = TestRun::start(Some(campaign), "");
    let faults = run.wait_for_report(3).faults;
    assert!(
        faults.len() == 2
            && faults.iter().all(|fault| fault.is_ineffective == fault.name.is_some())
    );
}
