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
