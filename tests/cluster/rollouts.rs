//! Changes that restart every server or agent.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;

use flushline_protocol::codec::WIRE_VERSION;
use serde_json::json;

use super::common::{
    BackgroundProcess, TestAgents, TestCluster, build_command, list_processes, run_command,
};
use super::run_under_load;

#[test]
fn rotation_keeps_updated_clients_and_revokes_the_others() {
    let agents = TestAgents::start(3);
    let cluster = agents.start_cluster("--shards 1");
    let names = ["topology.toml", "deployment.toml", "client.token", "admin.token", "tls.crt"];
    let [updated, stale] = [(); 2].map(|()| cluster.copy_files(&names));
    let run_with_stale_files = |arguments: &str, expected_code| {
        run_command(build_command(arguments).arg("--cluster").arg(stale.path()), expected_code)
    };
    let mut client =
        BackgroundProcess::spawn(build_command("fs batch --cluster").arg(updated.path()));
    assert_eq!(client.call(json!({"op": "stat", "path": "/"}))["ok"], true);
    run_under_load(&cluster, || _ = cluster.run("cluster rotate-secrets"));
    run_with_stale_files("fs mkdir /a", 0);
    for name in ["client.token", "tls.crt"] {
        fs::copy(cluster.path().join(name), updated.path().join(name)).unwrap();
    }
    cluster.run("cluster rotate-secrets --finish");
    assert_eq!(client.call(json!({"op": "mkdir", "path": "/b"}))["ok"], true);
    assert!(run_with_stale_files("fs ls /", 1).contains("certificate"));
    fs::copy(cluster.path().join("tls.crt"), stale.path().join("tls.crt")).unwrap();
    assert!(run_with_stale_files("fs ls /", 1).contains("token is not valid"));
    assert!(run_with_stale_files("cluster down", 4).contains("token is not valid"));
    cluster.run("cluster down");
    cluster.run("cluster up");
}

#[test]
fn upgrade_runs_the_replaced_executable_in_every_process() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let path = directory.path().join("flushline");
    // Another process copies it, or a concurrent fork of this one would keep it open for writing.
    let install_executable = || {
        let mut command = Command::new("cp");
        command.args(["--remove-destination", env!("CARGO_BIN_EXE_flushline")]);
        run_command(command.arg(&path), 0);
    };
    let cluster = TestCluster::create();
    install_executable();
    run_command(
        Command::new(&path).args(["cluster", "up", "--shards=1", "--cluster"]).arg(cluster.path()),
        0,
    );
    install_executable();
    run_under_load(&cluster, || _ = cluster.run("cluster upgrade"));
    let get_inode = |pid| fs::metadata(format!("/proc/{pid}/exe")).unwrap().ino();
    let inodes: Vec<_> = list_processes(cluster.path()).into_iter().map(get_inode).collect();
    assert_eq!(inodes, [path.metadata().unwrap().ino(); 4]);
    fs::remove_file(&path).unwrap();
    cluster.assert_fails("cluster upgrade", 4, "does not run");
    let script_path = directory.path().join("script");
    fs::write(&script_path, "#!/bin/sh\necho '{\"sent\":99,\"accepted\":[99]}'").unwrap();
    run_command(Command::new("install").args([&script_path, &path]), 0);
    cluster.assert_fails("cluster upgrade", 4, "sends wire version 99");
    cluster.run("fs mkdir /a");
}

#[test]
fn upgrade_restarts_one_machine_at_a_time() {
    let agents = TestAgents::start(3);
    let cluster = agents.start_cluster("--shards 2");
    let previous_pids = list_processes(agents.path());
    run_under_load(&cluster, || _ = cluster.run("cluster upgrade"));
    let pids = list_processes(agents.path());
    // An agent keeps its process id, so its service manager sees no exit.
    assert_eq!((pids.len(), pids.iter().filter(|pid| previous_pids.contains(pid)).count()), (9, 3));
}

/// Installs a copy of the executable whose sent, least accepted and greatest accepted wire versions
/// exceed `WIRE_VERSION` by `increments`.
fn install_release(path: &Path, increments: [u16; 3]) {
    let (mut bytes, tag) =
        (fs::read(env!("CARGO_BIN_EXE_flushline")).unwrap(), b"flushline wire versions:");
    let offset = bytes.windows(tag.len()).position(|window| window == tag).unwrap() + tag.len();
    let versions = increments.map(|increment| (WIRE_VERSION + increment).to_ne_bytes());
    bytes[offset..offset + 6].copy_from_slice(versions.as_flattened());
    let source_path = path.with_extension("new");
    fs::write(&source_path, bytes).unwrap();
    run_command(Command::new("install").args([&source_path, path]), 0);
}

#[test]
fn upgrade_crosses_a_wire_version_under_load() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let path = directory.path().join("flushline");
    install_release(&path, [0, 0, 0]);
    let mut agents = TestAgents::start(3);
    for index in 0..3 {
        agents.kill_agent(index);
        agents.restart_agent_with(index, Command::new(&path));
    }
    let cluster = agents.start_cluster("--shards 2");
    let run_installed = |arguments: &str| {
        let mut command = Command::new(&path);
        run_command(command.args(arguments.split(' ')).arg("--cluster").arg(cluster.path()), 0)
    };
    run_under_load(&cluster, || {
        install_release(&path, [1, 0, 1]);
        cluster.assert_fails("cluster upgrade", 4, "a release between the two");
        for increments in [[0, 0, 1], [1, 0, 1]] {
            install_release(&path, increments);
            run_installed("cluster upgrade");
        }
    });
    install_release(&path, [1, 1, 1]);
    for arguments in ["cluster upgrade", "fs mkdir /a --shard 1", "fsck"] {
        run_installed(arguments);
    }
    cluster.assert_fails("fs ls /", 1, &format!("wire version {WIRE_VERSION} is not supported"));
    run_installed("cluster down");
}

#[test]
fn disks_grow_under_load() {
    let cluster = TestCluster::start("--shards 1 --capacity-gib 1");
    run_under_load(&cluster, || {
        cluster.run("cluster grow-disks --capacity-gib 3");
        cluster.run("cluster replace-replica --shard 0 --replica 1");
    });
    cluster.assert_fails("cluster grow-disks --capacity-gib 2", 2, "cannot shrink");
    cluster.run("cluster down");
    cluster.run("cluster up --capacity-gib 3");
    assert!(
        (0..3).all(|index| cluster.get_replica_status(0, index)["capacity_bytes"] == 3u64 << 30)
    );
}

#[test]
fn upgrade_follows_a_symbolic_link_and_reports_an_unchanged_executable() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let [link, new_path] = ["link", "new"].map(|name| directory.path().join(name));
    run_command(Command::new("cp").arg(env!("CARGO_BIN_EXE_flushline")).arg(&new_path), 0);
    std::os::unix::fs::symlink(env!("CARGO_BIN_EXE_flushline"), &link).unwrap();
    let cluster = TestCluster::create();
    run_command(
        Command::new(&link).args(["cluster", "up", "--shards=1", "--cluster"]).arg(cluster.path()),
        0,
    );
    assert!(cluster.run("cluster upgrade").contains("link has not changed"));
    run_command(Command::new("ln").arg("-sf").args([&new_path, &link]), 0);
    assert!(!cluster.run("cluster upgrade").contains("has not changed"));
    let paths = list_processes(cluster.path())
        .into_iter()
        .map(|pid| fs::read_link(format!("/proc/{pid}/exe")).unwrap());
    assert_eq!(Vec::from_iter(paths), vec![new_path.canonicalize().unwrap(); 4]);
}

#[test]
fn disk_size_that_a_machine_refuses_is_not_stored() {
    let cluster = TestCluster::create();
    let mut command = Command::new("prlimit");
    command.args([&format!("--fsize={}", 8u64 << 30), env!("CARGO_BIN_EXE_flushline")]);
    command.args(["cluster", "up", "--shards=1", "--capacity-gib=1", "--cluster"]);
    run_command(command.arg(cluster.path()), 0);
    cluster.assert_fails("cluster grow-disks --capacity-gib 9", 4, "pass a smaller --capacity-gib");
    cluster.run("cluster replace-replica --shard 0 --replica 1");
    cluster.run("cluster grow-disks --capacity-gib 2");
}

/// SECURITY-1 and SECURITY-3
#[test]
fn only_one_of_two_directories_rotates_at_a_time() {
    let agents = TestAgents::start(3);
    let cluster = agents.start_cluster("--shards 1");
    let names = ["topology.toml", "deployment.toml", "client.token", "peer.token", "admin.token"];
    let other = cluster.copy_files(&[&names[..], &["tls.crt", "tls.key"]].concat());
    let run_in_other = |arguments: &str, expected_code| {
        run_command(build_command(arguments).arg("--cluster").arg(other.path()), expected_code)
    };
    cluster.run("cluster rotate-secrets");
    for arguments in ["cluster rotate-secrets", "cluster rotate-secrets --finish"] {
        assert!(run_in_other(arguments, 2).contains("another directory"));
    }
    assert!(!other.path().join("rotation.toml").exists());
    cluster.run("cluster rotate-secrets --finish");
    run_in_other("fs ls /", 1);
    cluster.run("fs ls /");
}

/// CRASH-6
#[test]
fn agent_waits_for_a_command_that_probes_its_directory() {
    let mut agents = TestAgents::start(1);
    agents.kill_agent(0);
    let directory = fs::File::open(agents.agent_path(0)).unwrap();
    directory.lock_shared().unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            // The probe is slow, so that the agent meets it.
            std::thread::sleep(std::time::Duration::from_secs(1));
            directory.unlock().unwrap();
        });
        agents.restart_agent(0);
    });
    agents.start_cluster("--shards 1 --replicas 1").run("fs mkdir /a");
}
