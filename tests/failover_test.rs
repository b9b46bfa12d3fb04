//! `flushline failover-test`, on `data/key_service.py` and on etcd. The tests need root, FUSE, loop and
//! TUN devices, e2fsprogs, iproute2, Python and etcd.

mod common;

use std::collections::{BTreeSet, HashSet};
use std::fs;
use std::process::Command;
use std::time::Duration;

use common::{
    BackgroundProcess, build_command, print_logs, report_skipped_test, run_command, send_signal,
    wait_until,
};
use rustix::process::Signal;
use serde_json::{Value, json};
use tempfile::TempDir;

const SERVICE: &str =
    concat!("python3 -BS ", env!("CARGO_MANIFEST_DIR"), "/tests/data/key_service.py");
const TEST_TEXT: &str = r#"
    schedule = { min_healthy_s = 0.1, power_off_s = 0.1, catch_up_timeout_s = 0.2 }
    [nodes]
    count = 3
    filesystem = "ext4"
    size_mib = 32
    start = "$SERVICE serve"
    ready = "$SERVICE ready"
    is_leader = "[ $FLUSHLINE_NODE = 1 ]"
    [client]
    workload = "$SERVICE put"
    read = "$SERVICE list"
"#;

/// A service of shell commands, which needs no data.
const IDLE_TEST_TEXT: &str = r#"
    schedule = { min_healthy_s = 0.1, power_off_s = 0.1, catch_up_timeout_s = 0.2 }
    [nodes]
    count = 2
    filesystem = "ext4"
    size_mib = 32
    start = "sleep 999"
    ready = "true"
    [client]
    workload = "while echo 1; do sleep 0.05; done"
    read = "echo 1"
"#;

struct Test {
    directory: TempDir,
    variables: Vec<(&'static str, &'static str)>,
}

impl Test {
    /// Returns `None` if this machine cannot run it.
    fn create(text: &str) -> Option<Self> {
        common::cores::reserve_cores();
        let script = "[ -w /dev/fuse -a -w /dev/loop-control -a -w /dev/net/tun ] && which mkfs.ext4 ip python3 etcd etcdctl";
        if !Command::new("sh").args(["-c", script]).output().unwrap().status.success() {
            report_skipped_test(
                "needs root, FUSE, loop and TUN devices, e2fsprogs, iproute2, Python and etcd",
            );
            return None;
        }
        let directory = TempDir::new().unwrap();
        fs::write(directory.path().join("test.toml"), text).unwrap();
        Some(Self { directory, variables: vec![("SERVICE", SERVICE)] })
    }

    /// `faults` are the elements of a TOML array.
    fn with_faults(faults: &str) -> Option<Self> {
        Self::create(&format!("faults = [{faults}]\n{TEST_TEXT}"))
    }

    fn with_idle_service(faults: &str) -> Option<Self> {
        Self::create(&format!("faults = [{faults}]\n{IDLE_TEST_TEXT}"))
    }

    fn build_command(&self, arguments: &str) -> Command {
        let mut command = build_command(arguments);
        command
            .current_dir(&self.directory)
            .envs(self.variables.clone())
            .env("TMPDIR", self.directory.path());
        command
    }

    fn replace_text(&self, old: &str, new: &str) {
        let path = self.directory.path().join("test.toml");
        let text = fs::read_to_string(&path).unwrap();
        assert!(text.contains(old), "{old}");
        fs::write(path, text.replace(old, new)).unwrap();
    }

    fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.directory.path().join("result").join(name)).unwrap_or_default()
    }

    /// Returns the exit code and the summary.
    fn run_unchecked(&self, options: &str) -> (Option<i32>, String) {
        _ = fs::remove_dir_all(self.directory.path().join("result"));
        let output = self
            .build_command(&format!("failover-test test.toml --output result {options}"))
            .output()
            .unwrap();
        eprintln!("{}", String::from_utf8_lossy(&output.stderr));
        (output.status.code(), String::from_utf8(output.stdout).unwrap())
    }

    /// Returns the report. Each printed next command must run, and a replay must fail again.
    #[track_caller]
    fn run(&self, options: &str, expected_code: i32) -> Value {
        let (code, summary) = self.run_unchecked(options);
        if code != Some(expected_code) {
            print_logs(&self.directory.path().join("result/cluster0"));
            panic!("exit code {code:?}\n{summary}");
        }
        let commands = summary
            .lines()
            .filter_map(|line| line.strip_prefix("next")?.trim().strip_prefix("flushline"));
        for command in commands {
            run_command(&mut self.build_command(command), command.contains("--replay").into());
        }
        run_command(&mut self.build_command("replay result"), 0);
        assert_eq!(self.read_file("junit.xml").contains("<failure"), expected_code == 1);
        self.read_file("report.json").parse().unwrap()
    }

    /// Returns the node and the time of each line `event NODE TIME` that the client has logged.
    fn list_client_events(&self, event: &str) -> Vec<(u64, f64)> {
        let log = self.read_file("cluster0/client.log");
        let fields =
            log.lines().filter_map(|line| line.strip_prefix(event)?.trim().split_once(' '));
        fields.map(|(node, time)| (node.parse().unwrap(), time.parse().unwrap())).collect()
    }

    /// Counts the events of the targets of `fault` from `margin_s` after its start to its end.
    fn count_events(&self, event: &str, fault: &Value, margin_s: f64) -> usize {
        let [start, end] = ["start_unix_s", "end_unix_s"].map(|key| fault[key].as_f64().unwrap());
        let nodes = fault["nodes"].as_array().unwrap();
        let is_inside = |(node, time): &(u64, f64)| {
            nodes.contains(&json!(node)) && (start + margin_s..end).contains(time)
        };
        self.list_client_events(event).into_iter().filter(is_inside).count()
    }

    /// Returns what no real power loss could have shown to the client or to a server.
    fn list_impossible_events(&self) -> BTreeSet<&'static str> {
        let report: Value = self.read_file("report.json").parse().unwrap();
        let mut events = BTreeSet::new();
        for fault in report["faults"].as_array().unwrap() {
            events.extend(
                (self.count_events("acknowledged", fault, 0.0) > 0).then_some("acknowledgement"),
            );
            events.extend(
                (self.count_events("closed", fault, -0.2) > 0).then_some("closed connection"),
            );
        }
        for node in 0..3 {
            let (log, mut flushed_keys) =
                (self.read_file(&format!("cluster0/node{node}.log")), HashSet::new());
            events.extend(log.contains("Input/output error").then_some("I/O error"));
            for line in log.lines() {
                flushed_keys.extend(line.strip_prefix("flushed "));
                if let Some(keys) = line.strip_prefix("recovered ") {
                    let has_all = flushed_keys.is_subset(&keys.split(' ').collect());
                    events.extend((!has_all).then_some("flush without effect"));
                }
            }
        }
        events
    }
}

const LOSSY_CUT: &str =
    r#"{ kind = "power-loss", target = "cluster", strategy = "lose-all", duration_s = 0.3 }"#;

#[test]
fn power_loss_is_one_instant_inside_a_flush_window() {
    let faults = r#"{ kind = "power-loss", target = "cluster", count = 3, trigger_timeout_s = 60 },
        { kind = "power-loss", target = "leader", trigger_timeout_s = 60 }"#;
    let Some(test) = Test::with_faults(faults) else { return };
    let report = test.run("", 0);
    let crashes = report["crashes"].as_array().unwrap();
    assert_eq!((&report["failover_count"], crashes.len()), (&json!(4), 10));
    assert!(
        crashes.iter().filter(|crash| crash["pending_write_count"] != 0).count() >= 4,
        "{report}"
    );
    assert!(!test.list_client_events("acknowledged").is_empty());
    assert_eq!(test.list_impossible_events(), BTreeSet::new());
}

/// Its servers wait for no disk, so they would acknowledge until they are killed.
#[cfg(feature = "mutants")]
#[test]
fn service_that_never_flushes_acknowledges_nothing_after_a_slow_cut() {
    let Some(mut test) =
        Test::with_faults(&LOSSY_CUT.replace("duration_s", "pending_writes = 0, duration_s"))
    else {
        return;
    };
    test.variables.push(("FLUSH", "no"));
    assert_eq!(test.run_unchecked("--cut-order isolate,kill,crash").0, Some(1));
    assert_eq!(test.list_impossible_events(), BTreeSet::new());
}

#[cfg(feature = "mutants")]
#[test]
fn every_other_order_of_the_cut_is_observable() {
    let cases = [
        ("isolate,kill,crash", None),
        ("isolate,crash,kill", Some("flush without effect")),
        ("kill,isolate,crash", Some("closed connection")),
        ("kill,crash,isolate", Some("closed connection")),
        ("crash,isolate,kill", Some("acknowledgement")),
        ("crash,kill,isolate", Some("acknowledgement")),
    ];
    let fault = LOSSY_CUT.replace("duration_s", "trigger_timeout_s = 60, duration_s");
    let Some(test) = Test::with_faults(&fault) else { return };
    for (order, expected_event) in cases {
        let (code, summary) = test.run_unchecked(&format!("--cut-order {order}"));
        let events = test.list_impossible_events();
        let is_expected = expected_event
            .map_or(events.is_empty() && code == Some(0), |event| events.contains(event));
        assert!(is_expected, "{order}: {events:?}\n{summary}");
    }
}

#[test]
fn loss_names_its_keys_and_files_and_shows_again_on_the_recorded_images() {
    for (target, has_crash_images) in [("cluster", true), ("leader", false)] {
        let fault =
            format!(r#"{{ kind = "power-loss", target = "{target}", pending_writes = 0 }}"#);
        let text = format!("faults = [{fault}]\n{TEST_TEXT}")
            .replace("power_off_s", "writeback_percent = 0, power_off_s");
        let Some(mut test) = Test::create(&text) else { return };
        test.variables.push(("FLUSH", "no"));
        let report = test.run("", 1);
        let violation = &report["violations"][0];
        assert_eq!(
            (&violation["promise"], &report["failover_count"]),
            (&json!("durability"), &json!(0))
        );
        assert_eq!(violation["lost_files"][0]["path"], "log");
        let lost_keys = violation["lost_keys"].as_array().unwrap();
        assert!(
            has_crash_images
                || lost_keys.iter().all(|key| key.as_str().unwrap().starts_with("n1-"))
        );
        let image = &violation["images"][0];
        assert_eq!(image["image_digest"] == report["crashes"][0]["image_digest"], has_crash_images);

        let replay = || test.build_command("failover-test test.toml --replay result");
        let summary = String::from_utf8(replay().output().unwrap().stdout).unwrap();
        let is_repeated =
            summary.contains(&format!("of the {} keys that the test lost", lost_keys.len()));
        assert!(is_repeated && !summary.contains("\n0 of"), "{summary}");
        let directory = test.directory.path().join("result/cluster0");
        fs::copy(directory.join("node0.image"), directory.join("node1.image")).unwrap();
        assert!(run_command(&mut replay(), 2).contains("node 1 differs from the report"));
    }
}

#[test]
fn other_faults_stop_their_targets_and_lose_nothing() {
    let faults = r#"{ kind = "kill", target = "leader", duration_s = 0.5 },
        { kind = "pause", target = "quorum", duration_s = 0.5 },
        { kind = "flush-stall", target = "follower", duration_s = 0.5 },
        { kind = "partition", target = "leader", peers = "all", direction = "outbound", duration_s = 0.5 },
        { kind = "power-loss", target = "follower", kill_s = 0.1, recovery_losses = 2, trigger_timeout_s = 0.5 }"#;
    let Some(test) = Test::with_faults(faults) else { return };
    let report = test.run("", 0);
    assert_eq!(
        (&report["failover_count"], report["crashes"].as_array().unwrap().len()),
        (&json!(1), 3)
    );
    for fault in report["faults"].as_array().unwrap() {
        let description = fault["description"].as_str().unwrap();
        // The reply to an operation that was in progress may still be on its way.
        let node_count = fault["nodes"].as_array().unwrap().len();
        assert!(test.count_events("acknowledged", fault, 0.0) <= node_count, "{fault}");
        assert_eq!(
            fault["nodes"].as_array().unwrap().contains(&json!(1)),
            !description.contains("follower")
        );
        assert_eq!(node_count, if description.contains("quorum") { 2 } else { 1 });
    }
}

#[test]
fn partition_separates_nodes_from_each_other_but_not_from_the_client() {
    let probe = r#"start = "$SERVICE serve & while FLUSHLINE_ADDRESS=${FLUSHLINE_PEERS%%,*} $SERVICE ready || echo unreachable; do sleep 0.1; done""#;
    let fault = r#"faults = [{ kind = "partition", target = "leader", duration_s = 3 }]"#;
    let Some(test) = Test::create(&format!(
        "{fault}\n{}",
        TEST_TEXT.replace(r#"start = "$SERVICE serve""#, probe)
    )) else {
        return;
    };
    let report = test.run("", 0);
    assert!(test.count_events("acknowledged", &report["faults"][0], 0.0) > 1);
    let has_timed_out =
        |node| test.read_file(&format!("cluster0/node{node}.log")).contains("timed out");
    assert!(has_timed_out(1));
}

#[test]
fn service_without_flushes_is_inconclusive_unless_writeback_reaches_the_disk() {
    let fault = r#"faults = [{ kind = "power-loss", target = "cluster", count = 4, trigger_timeout_s = 0.1 }]"#;
    // The service needs no data, so the files that it writes may lose any.
    let text = TEST_TEXT
        .replace("$SERVICE serve", "while seq 5000 >> file; do sleep 0.05; done")
        .replace("$SERVICE ready", "true")
        .replace("$SERVICE put", "while echo key; do sleep 0.05; done")
        .replace("$SERVICE list", "echo key")
        .replace("size_mib", "mount_options = ['commit=600']\nsize_mib");
    for (percent, path, expected_code) in [(100, "file", 0), (0, "/dev/null", 3)] {
        let schedule = format!("writeback_percent = {percent}, power_off_s");
        let text = text.replace(">> file", &format!(">> {path}"));
        let Some(test) =
            Test::create(&format!("{fault}\n{}", text.replace("power_off_s", &schedule)))
        else {
            return;
        };
        let report = test.run("", expected_code);
        assert_eq!(report["gaps"].to_string().contains("flush window"), percent == 0);
    }
}

#[test]
fn registers_are_linearizable_only_if_the_service_flushes() {
    let text = TEST_TEXT
        .replace(r#"workload = "$SERVICE put""#, "")
        .replace(r#"read = "$SERVICE list""#, r#"registers = "$SERVICE registers""#);
    let fault = r#"faults = [{ kind = "power-loss", target = "cluster", count = 4, trigger_timeout_s = 0.5 }]"#;
    let Some(mut test) = Test::create(&format!(
        "{fault}\n{}",
        text.replace("power_off_s", "writeback_percent = 0, power_off_s")
    )) else {
        return;
    };
    assert_ne!(test.run("", 0)["register_operation_count"], 0);
    test.variables.push(("FLUSH", "no"));
    // A write that comes first after a recovery hides that loss.
    test.replace_text("count = 4", "count = 32");
    let violation = test.run("", 1)["violations"][0].take();
    assert_eq!(violation["promise"], "linearizability");
    let message = violation["message"].as_str().unwrap();
    let line_number: usize = message.split(' ').find_map(|word| word.parse().ok()).unwrap();
    let event: Value = test
        .read_file("cluster0/registers.jsonl")
        .lines()
        .nth(line_number - 1)
        .unwrap()
        .parse()
        .unwrap();
    assert_eq!((&event["type"], &event["f"]), (&json!("ok"), &json!("read")));
}

#[test]
fn flush_does_not_cover_an_asynchronous_write_that_is_in_flight() {
    let Some(mut test) = Test::with_faults(&LOSSY_CUT.replace("duration_s = 0.3", "count = 3"))
    else {
        return;
    };
    test.replace_text("size_mib = 32", "size_mib = 64\nsetup = 'head -c 32M /dev/zero > log'");
    test.replace_text("power_off_s", "writeback_percent = 0, power_off_s");
    test.variables.push(("ORDER", "wait-first"));
    test.run("", 0);
    test.variables.push(("ORDER", "flush-first"));
    test.replace_text("count = 3 }", "count = 30 }");
    assert_eq!(test.run("", 1)["violations"][0]["promise"], "durability");
}

#[test]
fn violation_on_a_full_file_system_says_so() {
    let Some(test) = Test::with_faults(r#"{ kind = "kill" }"#) else { return };
    // The file also has a byte order mark and CRLF line endings.
    let start = "'''\nif [ -s log ]; then\n exec cat /dev/zero > filler\nfi\n$SERVICE serve'''";
    test.replace_text("\"$SERVICE serve\"", start);
    test.replace_text("\n", "\r\n");
    test.replace_text("faults =", "\u{feff}faults =");
    let (code, summary) = test.run_unchecked("");
    assert!(code == Some(1) && summary.contains("node 1 is 100% full"), "{summary}");
}

#[test]
fn service_that_does_not_restart_violates_liveness() {
    let Some(mut test) = Test::with_faults(LOSSY_CUT) else { return };
    test.variables.push(("REFUSE_RESTART", "yes"));
    let violation = test.run("", 1)["violations"][0].take();
    assert_eq!(violation["promise"], "liveness");
    assert!(violation["message"].as_str().unwrap().contains("the log is damaged"), "{violation}");
}

#[test]
fn etcd_example_passes_on_two_clusters_and_fails_without_fsync() {
    let mut text =
        format!("schedule.catch_up_timeout_s = 3\n{}", include_str!("../failover-tests/etcd.toml"));
    for count in [40, 30, 20, 10] {
        text = text.replace(&format!("count = {count}"), "count = 1");
    }
    let Some(mut test) = Test::create(&text) else { return };
    let report = test.run("--jobs 2", 0);
    let clusters =
        report["faults"].as_array().unwrap().iter().map(|fault| fault["cluster"].as_u64());
    assert_eq!((&report["failover_count"], BTreeSet::from_iter(clusters).len()), (&json!(4), 2));
    test.variables.push(("ETCD_UNSAFE_NO_FSYNC", "true"));
    // Only the crash states of all nodes are certain to show the failure again.
    test.replace_text("\"leader\"", "\"cluster\"");
    test.replace_text("\"quorum\"", "\"cluster\"");
    test.run("", 1);
}

#[test]
fn shipped_examples_are_short_and_valid() {
    let Some(test) = Test::create("") else { return };
    for entry in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/failover-tests")).unwrap() {
        let path = entry.unwrap().path();
        assert!(fs::read_to_string(&path).unwrap().lines().count() < 40, "{path:?}");
        let message = run_command(test.build_command("failover-test").arg(path).env("PATH", ""), 4);
        assert!(message.contains("`ip` in PATH (package iproute2), and"), "{message}");
    }
}

#[test]
fn invalid_test_is_refused_with_its_key() {
    let fault = r#"kind = "kill", target = "leader""#;
    let cases = [
        ("count = 3", "count = 0", "nodes.count: expected 1 to 31"),
        ("size_mib", "size", "unknown field `size`"),
        ("is_leader", "setup", "faults.0.target: \"leader\" needs nodes.is_leader"),
        ("\"kill\"", "\"bit-flip\"", "faults.0.kind: expected power-loss"),
        (
            "\"kill\"",
            "\"kill\", shards = [0]",
            "faults.0.shards: a failover test's kill accepts only",
        ),
        ("\"kill\"", "\"kill\", every_s = 1", "faults.0.every_s: expected only with at_s"),
        ("\"kill\"", "\"kill\", background = true", "faults.0.background"),
        ("\"kill\"", "\"lossy-network\", loss_percent = 101", "faults.0.loss_percent"),
        ("\"kill\"", "\"random-sequence\", length = 1, disk = \"old\"", "faults.0.disk"),
        ("\"kill\"", "\"kill\", recovery_losses = 1", "faults.0.recovery_losses"),
        ("\"kill\"", "\"kill\", typo = 1", "typo"),
        (fault, r#"kind = "partition", target = "cluster""#, "no node on its other side"),
        ("read = ", "setup = ", "expected both workload and read"),
        ("$SERVICE serve", "echo no such option; exit 7", "no such option"),
        ("$SERVICE ready", "no-such-program", "no-such-program: "),
        ("$SERVICE put", "true", "client.workload: it exited with code 0"),
        ("$SERVICE list", "true", "before any fault, client.read lacks"),
        ("read = ", "registers = 'echo text; sleep 99'\nread = ", "client.registers: line 1"),
    ];
    for (old, new, expected_message) in cases {
        let text = format!("faults = [{{ {fault} }}]\n{TEST_TEXT}").replace(old, new);
        let Some(test) = Test::create(&text) else { return };
        let message = run_command(&mut test.build_command("failover-test test.toml"), 2);
        assert!(message.contains(expected_message), "{message}");
    }
}

/// The signal arrives while the nodes wait for their disks.
#[test]
fn interrupted_test_leaves_no_process_mount_or_loop_device() {
    let list_devices = "findmnt -no SOURCE . >> $TMPDIR/devices; $SERVICE serve";
    let fault = r#"faults = [{ kind = "flush-stall", target = "cluster", duration_s = 999 }]"#;
    for signal in [Signal::TERM, Signal::KILL] {
        let Some(test) = Test::create(&format!(
            "{fault}\n{}",
            TEST_TEXT.replace("$SERVICE serve", list_devices)
        )) else {
            return;
        };
        let mut process = BackgroundProcess::spawn(
            &mut test.build_command("failover-test test.toml --output result"),
        );
        wait_until("the workload has timed out", || {
            test.read_file("cluster0/client.log").contains("timeout")
        });
        let devices = fs::read_to_string(test.directory.path().join("devices")).unwrap();
        // A sequence number changes when the device is detached, even if another test takes it at once.
        let read_sequence = |device: &str| {
            fs::read_to_string(device.replace("/dev", "/sys/block") + "/diskseq").ok()
        };
        let sequences =
            Vec::from_iter(devices.lines().map(|device| (device, read_sequence(device))));
        assert_eq!(sequences.len(), 3);
        let path = test.directory.path().to_str().unwrap();
        let count_processes = || {
            let variables = fs::read_dir("/proc")
                .unwrap()
                .flatten()
                .flat_map(|entry| fs::read(entry.path().join("environ")));
            variables.filter(|bytes| String::from_utf8_lossy(bytes).contains(path)).count()
        };
        assert!(count_processes() > 4);
        send_signal(process.child.id().into(), signal);
        assert_eq!(process.child.wait().unwrap().code(), (signal == Signal::TERM).then_some(4));
        wait_until("the processes end", || count_processes() == 0);
        wait_until("the loop devices are detached", || {
            sequences.iter().all(|(device, old)| read_sequence(device) != *old)
        });
        assert!(!fs::read_to_string("/proc/mounts").unwrap().contains(path));
        assert_eq!(test.read_file("report.json").contains("interrupted"), signal == Signal::TERM);
    }
}

/// The signal arrives while the files of the failure are listed, which a replaced `cksum` prolongs.
#[test]
fn interrupted_test_keeps_its_violation() {
    let fault = r#"{ kind = "power-loss", target = "cluster", pending_writes = 0, count = 9 }"#;
    for signal in [Signal::TERM, Signal::KILL] {
        let Some(mut test) = Test::with_faults(fault) else { return };
        test.variables.push(("FLUSH", "no"));
        let directory = test.directory.path();
        let script = "printf '#!/bin/sh\\ntouch $TMPDIR/hangs; sleep 99' > cksum; chmod +x cksum";
        run_command(Command::new("sh").args(["-c", script]).current_dir(directory), 0);
        let mut command = test.build_command("failover-test test.toml --output result");
        command.env("PATH", format!("{}:{}", directory.display(), std::env::var("PATH").unwrap()));
        let mut process = BackgroundProcess::spawn(&mut command);
        wait_until("the listing hangs", || directory.join("hangs").exists());
        send_signal(process.child.id().into(), signal);
        assert_eq!(process.child.wait().unwrap().code(), (signal == Signal::TERM).then_some(1));
        assert_eq!(test.read_file("report.json").parse::<Value>().unwrap()["verdict"], "violation");
        run_command(&mut test.build_command("failover-test test.toml --replay result"), 1);
    }
}

#[test]
fn lost_files_include_those_of_the_first_of_several_losses() {
    let fault =
        r#"{ kind = "power-loss", target = "cluster", pending_writes = 0, recovery_losses = 1 }"#;
    let Some(mut test) = Test::with_faults(fault) else { return };
    test.replace_text("power_off_s", "writeback_percent = 0, power_off_s");
    test.variables.push(("FLUSH", "no"));
    let violation = test.run("", 1)["violations"][0].take();
    let crash_ids = [&violation["lost_files"][0]["crash_id"], &violation["images"][0]["crash_id"]];
    assert_eq!(crash_ids, [1, 4]);
}

/// The faults in the background would last for an hour, but a power loss ends them.
#[test]
fn timed_faults_start_in_their_order_and_overlap_those_in_the_background() {
    let faults = r#"{ kind = "kill", target = "quorum", runs_last = true },
        { kind = "power-loss", target = "cluster", at_s = 0.3, trigger_timeout_s = 60 },
        { kind = "pause", at_s = 0.2, background = true, duration_s = 3600 },
        { kind = "flush-stall", target = "follower", at_s = 0.1, background = true, duration_s = 3600 }"#;
    let Some(test) = Test::with_faults(faults) else { return };
    let report = test.run("", 0);
    let faults = report["faults"].as_array().unwrap();
    let kinds = faults.iter().flat_map(|fault| fault["description"].as_str()?.split(' ').next());
    assert_eq!(Vec::from_iter(kinds), ["flush-stall", "pause", "power-loss", "kill"]);
    assert!(faults.iter().all(|fault| fault["is_checked"] == true), "{report}");
    assert!(faults[0]["end_unix_s"].as_f64() > faults[1]["start_unix_s"].as_f64(), "{report}");
    assert_eq!(report["failover_count"], 2);
}

#[test]
fn random_sequence_loses_keys_only_if_the_service_does_not_flush() {
    let fault = r#"{ kind = "random-sequence", target = "cluster", length = 40, duration_s = 0.5 },
        { kind = "power-loss", target = "leader", trigger_timeout_s = 60, runs_last = true }"#;
    let Some(mut test) = Test::with_faults(fault) else { return };
    assert!(test.run("", 0)["crashes"].as_array().unwrap().len() > 2);
    let events = test.list_impossible_events();
    assert!(
        !events.contains("I/O error") && !events.contains("flush without effect"),
        "{events:?}"
    );
    test.variables.push(("FLUSH", "no"));
    test.replace_text("power_off_s", "writeback_percent = 0, power_off_s");
    test.replace_text("length = 40", "count = 20, length = 10");
    let (code, summary) = test.run_unchecked("");
    assert!(code == Some(1) && summary.contains("(random-sequence"), "{summary}");
}

#[test]
fn successor_loses_power_while_the_first_leader_is_down() {
    let fault =
        r#"{ kind = "power-loss", target = "leader-then-successor", trigger_timeout_s = 60 }"#;
    let Some(test) = Test::with_faults(fault) else { return };
    test.replace_text("NODE = 1", "NODE != 0");
    let report = test.run("", 0);
    let nodes = report["crashes"].as_array().unwrap().iter().map(|crash| crash["node"].as_u64());
    assert_eq!(BTreeSet::from_iter(nodes), BTreeSet::from([Some(1), Some(2)]));
    let mut fault = report["faults"][0].clone();
    fault["nodes"].as_array_mut().unwrap().pop();
    assert_eq!(test.count_events("acknowledged", &fault, 0.0), 0);
}

/// The nodes of the service talk only to the client.
#[test]
fn network_fault_that_meets_no_packet_is_inconclusive() {
    let faults = r#"{ kind = "lossy-network", target = "cluster", trigger_timeout_s = 60 },
        { kind = "degrade-network", max_delay_ms = 20, duplicate_percent = 50, trigger_timeout_s = 60 },
        { kind = "cut-links", target = "cluster", links_percent = 100, trigger_timeout_s = 60 },
        { kind = "partition", target = "follower", trigger_timeout_s = 0.1 }"#;
    let Some(test) = Test::with_faults(faults) else { return };
    let gaps = test.run("", 3)["gaps"].take();
    assert!(gaps[1].is_null() && gaps[0].as_str().unwrap().contains("`partition"), "{gaps}");
}

#[test]
fn pending_writes_of_a_mount_are_no_flush_window_of_the_service() {
    let fault = r#"{ kind = "power-loss", target = "cluster", recovery_losses = 16, trigger_timeout_s = 0.2 }"#;
    let Some(test) = Test::with_idle_service(fault) else { return };
    test.replace_text("power_off_s", "writeback_percent = 0, power_off_s");
    assert!(test.run("", 3)["gaps"].to_string().contains("flush window"));
}

#[test]
fn history_without_a_read_is_inconclusive() {
    let Some(test) = Test::with_idle_service(r#"{ kind = "kill", target = "cluster" }"#) else {
        return;
    };
    let events =
        r#"{"process":0,"type":"invoke","f":"write","value":1}\n{"process":0,"type":"ok"}\n"#;
    let command = format!("registers = '''while printf '{events}'; do sleep 0.05; done'''\nread =");
    test.replace_text("read =", &command);
    assert!(test.run("", 3)["gaps"].to_string().contains("no successful read"));
}

#[test]
fn each_boot_has_its_own_memory_directories_and_host_name() {
    let fault = r#"{ kind = "power-loss", target = "cluster", pending_writes = 0 }"#;
    let Some(test) = Test::with_idle_service(fault) else { return };
    let script = "name=$(basename $TMPDIR); mkdir /run/$name /dev/shm/$name && readlink /proc/self/ns/uts && sleep 999";
    test.replace_text("sleep 999", script);
    test.replace_text("\"true\"", "\"test -d /dev/shm/$(basename $TMPDIR)\"");
    test.replace_text("power_off_s", "writeback_percent = 0, power_off_s");
    assert_eq!(test.run("", 3)["failover_count"], 1);
    let name = test.directory.path().file_name().unwrap().display();
    assert!(["/run", "/dev/shm"].iter().all(|path| !fs::exists(format!("{path}/{name}")).unwrap()));
    let own_namespace = fs::read_link("/proc/self/ns/uts").unwrap();
    let log = test.read_file("cluster0/node0.log");
    assert!(log.contains("uts:") && !log.contains(own_namespace.to_str().unwrap()), "{log}");
}

/// Each read has one more key than the previous one, and all of them take longer than `catch_up_timeout_s`.
#[test]
fn replica_that_is_catching_up_has_lost_nothing() {
    let Some(test) = Test::with_idle_service(r#"{ kind = "kill", target = "cluster" }"#) else {
        return;
    };
    test.replace_text("while echo 1", "seq 20; while echo 1");
    test.replace_text("\"echo 1\"", "\"echo >> reads; seq $(wc -l < reads)\"");
    test.run("", 0);
}

#[test]
fn foreign_sigkill_is_an_error_of_the_machine() {
    let Some(test) = Test::with_idle_service(r#"{ kind = "kill", target = "cluster" }"#) else {
        return;
    };
    test.replace_text("sleep 999", "mkdir started || kill -9 $$; echo $$ > pid; sleep 999");
    test.replace_text("\"true\"", "\"kill -0 $(cat pid)\"");
    let (code, summary) = test.run_unchecked("");
    assert!(code == Some(4) && summary.contains("SIGKILL that the test did not send"), "{summary}");
}

/// While the tester is stopped, as by Ctrl-Z, the nodes have neither disks nor a network.
#[test]
fn time_in_which_the_tester_is_stopped_does_not_count_against_the_service() {
    let Some(test) = Test::with_idle_service(r#"{ kind = "kill", target = "cluster" }"#) else {
        return;
    };
    test.replace_text("sleep 999", "mkdir started || touch restarted; echo $$ > pid; sleep 999");
    let after_restart = "echo >> $TMPDIR/probes; test -e $TMPDIR/is-ready";
    let ready = format!("kill -0 $(cat pid) && if [ -e restarted ]; then {after_restart}; fi");
    test.replace_text("true", &ready);
    test.replace_text("power_off_s", "recovery_timeout_s = 10, power_off_s");
    let mut process = BackgroundProcess::spawn(&mut test.build_command("failover-test test.toml"));
    let path = test.directory.path();
    let count_probes = || fs::read(path.join("probes")).unwrap_or_default().len();
    wait_until("the recovery has begun", || count_probes() > 0);
    send_signal(process.child.id().into(), Signal::STOP);
    std::thread::sleep(Duration::from_secs(11));
    let earlier_count = count_probes();
    send_signal(process.child.id().into(), Signal::CONT);
    wait_until("the probes continue", || count_probes() > earlier_count + 4);
    fs::write(path.join("is-ready"), "").unwrap();
    assert_eq!(process.child.wait().unwrap().code(), Some(0));
}

/// VERDICT-60. Each boot logs what it can observe of its machine.
#[test]
fn each_boot_has_its_own_id_and_clocks_and_each_node_its_own_names() {
    let fault = r#"{ kind = "power-loss", target = "cluster", pending_writes = 0, count = 2 }"#;
    let Some(test) = Test::with_idle_service(fault) else { return };
    let script = r#"'''echo boot $(cat /proc/sys/kernel/random/boot_id) \
        $(getent hosts $(uname -n)) $(cut -d . -f 1 /proc/uptime) \
        $(python3 -ISc 'import time; print(int(time.monotonic()))') \
        $(grep btime /proc/stat | cut -d ' ' -f 2) $(date +%s); touch /run/ready; sleep 999'''"#;
    test.replace_text("\"sleep 999\"", script);
    test.replace_text("\"true\"", "\"test -e /run/ready\"");
    test.replace_text("\"echo 1\"", "\"getent hosts node1 >&2 && echo 1\"");
    test.run_unchecked("");
    let report: Value = test.read_file("report.json").parse().unwrap();
    let mut boot_ids = HashSet::new();
    for node in 0..2 {
        let log = test.read_file(&format!("cluster0/node{node}.log"));
        for (index, line) in log.lines().filter_map(|line| line.strip_prefix("boot ")).enumerate() {
            let fields = Vec::from_iter(line.split(' '));
            boot_ids.insert(fields[0].to_owned());
            assert_eq!(fields[1..3].join(" "), format!("10.99.0.{} node{node}", node + 1));
            let [uptime, monotonic, boot_time, now] =
                [3, 4, 5, 6].map(|index| fields[index].parse::<f64>().unwrap());
            if index == 0 {
                assert_eq!([uptime, monotonic].map(|it| it as u64 / 86_400), [node + 1; 2]);
            } else {
                let loss_time = report["faults"][index - 1]["start_unix_s"].as_f64().unwrap();
                assert!(boot_time > loss_time, "{line}: {loss_time}");
                assert!(uptime.max(monotonic) <= now - boot_time + 1.0, "{line}");
            }
        }
    }
    assert_eq!(boot_ids.len(), 6);
}

/// VERDICT-60. Node 0 and the client call `sync` after both nodes have written a file.
#[test]
fn sync_flushes_only_the_disk_of_its_own_node() {
    let fault = r#"{ kind = "power-loss", target = "cluster", pending_writes = 0 }"#;
    let Some(test) = Test::with_idle_service(fault) else { return };
    // The files are written after the setup, which makes everything durable.
    let script = r#"'''echo found: $(cat file); touch /run/ready
        until [ -e $TMPDIR/loaded ]; do sleep 0.05; done
        echo saved > file; touch $TMPDIR/written$FLUSHLINE_NODE
        until [ -e $TMPDIR/written1 ]; do sleep 0.05; done
        [ $FLUSHLINE_NODE = 1 ] || { sync; touch $TMPDIR/synced; }; sleep 999'''"#;
    test.replace_text("\"sleep 999\"", script);
    test.replace_text("\"true\"", "\"test -e /run/ready\"");
    let workload = "touch loaded; until [ -e synced ]; do sleep 0.05; done; while sync && echo 1;";
    test.replace_text("while echo 1;", workload);
    test.replace_text("power_off_s", "writeback_percent = 0, power_off_s");
    test.replace_text("size_mib", "mount_options = ['commit=600']\nsize_mib");
    test.run_unchecked("");
    let logs = [0, 1].map(|node| test.read_file(&format!("cluster0/node{node}.log")));
    assert!(logs.iter().all(|log| log.matches("found:").count() == 2), "{logs:?}");
    assert_eq!(logs.map(|log| log.contains("found: saved")), [true, false]);
}

/// VERDICT-74. In both cases, the service also syncs a file on its disk.
#[test]
fn state_outside_the_simulated_disk_is_inconclusive_but_a_log_is_not() {
    let fault = r#"{ kind = "power-loss", target = "cluster", trigger_timeout_s = 60 }"#;
    for (recovery, expected_code) in [("cat $path", 3), ("true", 0)] {
        let Some(test) = Test::with_idle_service(fault) else { return };
        // Between two keys, node 0 writes its file.
        test.replace_text(
            "sleep 0.05",
            "touch mark; until [ state0 -nt mark ]; do sleep 0.05; done",
        );
        let script = format!(
            "path=$TMPDIR/state$FLUSHLINE_NODE; {recovery}; touch /run/ready; \
             while date | tee file >> $path; do sync file; sleep 0.01; done"
        );
        test.replace_text("sleep 999", &script);
        test.replace_text("\"true\"", "\"test -e /run/ready\"");
        let gaps = test.run("", expected_code)["gaps"].to_string();
        assert_eq!(gaps.contains("outside its simulated disk"), expected_code == 3, "{gaps}");
    }
}

/// VERDICT-74. After its restart, the service needs 0.2 s on a core that 20 other processes use.
#[test]
fn time_in_which_the_service_waits_for_a_core_does_not_count_against_it() {
    let Some(test) = Test::with_idle_service(r#"{ kind = "kill", target = "cluster" }"#) else {
        return;
    };
    let script = r#"'''mkdir started || python3 -ISc '
import os, time
os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
children = [os.fork() or os.execlp("sh", "sh", "-c", "while :; do :; done") for _ in range(20)]
start = time.process_time()
while time.process_time() < start + 0.2: pass
for child in children: os.kill(child, 9)'
        exec sleep 999'''"#;
    test.replace_text("\"sleep 999\"", script);
    test.replace_text("count = 2", "count = 1");
    test.replace_text("\"true\"", "\"grep -qsx sleep /proc/[0-9]*/comm\"");
    test.replace_text("power_off_s", "recovery_timeout_s = 3, power_off_s");
    let (code, summary) = test.run_unchecked("");
    let is_starved = code == Some(3) && summary.contains("waited for a core");
    assert!(code == Some(0) || is_starved, "{summary}");
}

/// VERDICT-70. The workload needs the paused nodes, so the check after the first stall waits for them.
#[test]
fn fault_that_a_background_fault_holds_back_is_inconclusive() {
    let faults = r#"{ kind = "pause", target = "cluster", at_s = 0, background = true, duration_s = 4 },
        { kind = "flush-stall", target = "cluster", at_s = 0.1, every_s = 0.1, count = 3, duration_s = 0.1 }"#;
    let Some(test) = Test::with_faults(faults) else { return };
    assert!(test.run("", 3)["gaps"].to_string().contains("was due during `pause"));
}

/// VERDICT-67. After its restart, node 0 calls itself a leader too.
#[test]
fn second_leader_of_three_nodes_is_reported() {
    let Some(test) = Test::with_idle_service(r#"{ kind = "kill", target = "cluster" }"#) else {
        return;
    };
    test.replace_text("count = 2", "count = 3\nis_leader = '[ $FLUSHLINE_NODE = 1 -o -e again0 ]'");
    test.replace_text("sleep 999", "mkdir started || touch again$FLUSHLINE_NODE; exec sleep 999");
    test.replace_text("\"true\"", "\"grep -qsx sleep /proc/[0-9]*/comm\"");
    test.replace_text("power_off_s", "recovery_timeout_s = 5, power_off_s");
    assert!(test.run("", 3)["gaps"].to_string().contains("still succeeds on the nodes [0, 1]"));
}
