//! CRASH-2: no process panics because its log or its output cannot be written.

mod common;

use std::fs::{self, File};

use common::TestCluster;

fn open_full_device() -> File {
    File::options().write(true).open("/dev/full").unwrap()
}

#[test]
fn commands_keep_their_exit_codes_without_standard_error() {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    for (arguments, expected_code) in
        [("fs stat /missing", 1), ("export /", 0), ("cluster add-shards 5000", 2)]
    {
        let output = cluster.build_command(arguments).stderr(open_full_device()).output().unwrap();
        assert_eq!(output.status.code(), Some(expected_code), "{arguments}");
    }
}

#[test]
fn command_finishes_its_work_and_fails_without_standard_output() {
    let cluster = TestCluster::start("--shards 1 --replicas 3 --disk simulated");
    let mut command = cluster.build_command("fault kill --shard 0 --replica 2");
    let output = command.stdout(open_full_device()).output().unwrap();
    assert_eq!(output.status.code(), Some(4), "{output:?}");
    assert_eq!(cluster.get_replica_status(0, 2)["role"], "down");
}

#[test]
fn cluster_serves_with_logs_that_do_not_open() {
    let cluster = TestCluster::start("--shards 1 --replicas 3");
    cluster.run("cluster down");
    let logs = cluster.path().join("logs");
    for name in ["agent.log", "server-s0r0.log", "server-s0r1.log", "server-s0r2.log"] {
        fs::remove_file(logs.join(name)).unwrap();
        std::os::unix::fs::symlink("missing/log", logs.join(name)).unwrap();
    }
    cluster.run("cluster up");
    cluster.run("cluster rolling-restart");
    cluster.run("fs create /file");
}

/// OTHER-72
#[test]
fn closed_pipe_changes_no_verdict_and_drops_no_report() {
    let campaign = "--set namespace.files=100 --set load.ops_per_s=100 --set cluster.shards=1";
    let directory = tempfile::tempdir().unwrap();
    let [campaign_path, scenario_path] =
        ["campaign.toml", "case.scenario"].map(|name| directory.path().join(name));
    fs::write(&campaign_path, "phases = [{ duration_s = 1 }]").unwrap();
    fs::write(&scenario_path, "c1: mkdir /a -> EEXIST\n").unwrap();
    let (path, campaign_path) = (directory.path().display(), campaign_path.display());
    for (arguments, expected_code) in [
        (format!("run {campaign_path} {campaign} --output {path}/run"), 0),
        (format!("sim {campaign_path} {campaign} --output {path}/sim"), 0),
        (format!("check {path}/run"), 0),
        (format!("scenario {} --output {path}/scenario", scenario_path.display()), 1),
        (format!("examples {path}/examples"), 0),
    ] {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        let output = common::build_command(&arguments).stdout(writer).output().unwrap();
        assert_eq!(output.status.code(), Some(expected_code), "{arguments}: {output:?}");
    }
    for name in ["run/report.html", "run/junit.xml", "sim/report.html", "examples/scenarios"] {
        assert!(directory.path().join(name).exists(), "{name} is missing");
    }
}
