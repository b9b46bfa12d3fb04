//! The `cluster` command on real processes.

#[path = "cluster/backup.rs"]
mod backup;
mod common;
#[path = "cluster/credentials.rs"]
mod credentials;
#[path = "cluster/damage.rs"]
mod damage;
#[path = "cluster/directories.rs"]
mod directories;
#[path = "cluster/disks.rs"]
mod disks;
#[path = "cluster/eras.rs"]
mod eras;
#[path = "cluster/growth.rs"]
mod growth;
#[path = "cluster/jobs.rs"]
mod jobs;
#[path = "cluster/machines.rs"]
mod machines;
#[path = "cluster/monitoring.rs"]
mod monitoring;
#[path = "cluster/random_commands.rs"]
mod random_commands;
#[path = "cluster/restarts.rs"]
mod restarts;
#[path = "cluster/rollouts.rs"]
mod rollouts;
#[path = "cluster/witnesses.rs"]
mod witnesses;

use std::fs;
use std::io::Write;
use std::time::Duration;

use common::{BackgroundProcess, TestAgents, TestCluster, list_processes, send_signal, wait_until};
use rustix::process::Signal;
use serde_json::json;

/// Creates files while `procedure` runs. Every create must succeed and be listed afterwards.
fn run_under_load(cluster: &TestCluster, procedure: impl FnOnce() + Send) {
    // With its own directory, the client learns of changes only from the servers.
    let directory = cluster.copy_files(&["topology.toml", "client.token", "tls.crt"]);
    let mut client =
        BackgroundProcess::spawn(common::build_command("fs batch --cluster").arg(directory.path()));
    let mut names = Vec::new();
    std::thread::scope(|scope| {
        let procedure = scope.spawn(procedure);
        while !procedure.is_finished() {
            let name = format!("{:06}", names.len());
            let reply = client.call(json!({"op": "create", "path": format!("/{name}")}));
            assert_eq!(reply["ok"], true, "{reply}");
            names.push(name);
            std::thread::sleep(Duration::from_millis(2));
        }
    });
    assert_eq!(cluster.list_names("/"), json!(names));
}

/// In a container, the ids of the inherited session and process group can be 0.
#[test]
fn cluster_runs_in_a_pid_namespace() {
    let directory = tempfile::TempDir::new().unwrap();
    let build_command = |script: &str| {
        let mut command = std::process::Command::new("unshare");
        command.args(["--pid", "--fork", "--mount-proc", "sh", "-ec", script]);
        command.arg(env!("CARGO_BIN_EXE_flushline")).env("FLUSHLINE_CLUSTER", directory.path());
        command
    };
    if !build_command("true").output().is_ok_and(|output| output.status.success()) {
        return common::report_skipped_test("needs root and unshare");
    }
    let script =
        r#""$0" cluster up --shards 1 >&2; "$0" fs mkdir /a; "$0" fs ls /; "$0" cluster down >&2"#;
    assert_eq!(common::run_command(&mut build_command(script), 0), "a\n");
}

#[test]
fn data_and_clients_survive_down_and_up() {
    // Another test could bind the ports of the stopped cluster, which its client would not follow.
    common::cores::reserve_all_cores();
    for options in ["--disk file", "--disk simulated", "--replicas 1", "--replicas 5"] {
        let cluster = TestCluster::start(&format!("--shards 2 {options}"));
        let mut client = cluster.start_batch_client();
        client.call(json!({"op": "mkdir", "path": "/a", "shard": 1}));
        client.call(json!({"op": "create", "path": "/a/f"}));
        cluster.run("cluster down");
        assert_eq!(list_processes(cluster.path()), [0; 0]);
        cluster.assert_fails("cluster status", 4, "not running");
        assert_eq!(cluster.run("cluster down"), "the cluster is already down\n");
        cluster.run("cluster up");
        assert_eq!(client.call(json!({"op": "readdir", "path": "/a"}))["names"], json!(["f"]));
    }
}

#[test]
fn up_is_idempotent_and_never_replaces_data() {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    let pid = cluster.get_replica_status(0, 0)["pid"].take();
    cluster.run("cluster up --shards 1");
    assert_eq!(cluster.get_replica_status(0, 0)["pid"], pid);
    cluster.assert_fails("cluster up --shards 2", 2, "the existing cluster has --shards 1");
    cluster.assert_fails("cluster replace-replica --shard 0 --replica 0", 2, "the only copy");
    cluster.assert_fails("cluster transfer-leader --shard 0 --replica 1", 2, "no replica s0r1");
    cluster.run("cluster down");
    fs::remove_dir_all(cluster.path().join("disks")).unwrap();
    cluster.assert_fails("cluster up", 4, "every disk file of shard 0 is missing");
    assert_eq!(list_processes(cluster.path()), [0; 0]);
}

#[test]
fn shard_waits_for_an_operator_after_losing_a_majority_of_its_disk_files() {
    let cluster = TestCluster::start("--shards 1");
    let remove_disks = |indexes: &[u8]| {
        cluster.run("cluster down");
        for index in indexes {
            fs::remove_file(cluster.path().join(format!("disks/s0r{index}.disk"))).unwrap();
        }
    };
    cluster.run("fs mkdir /a");
    remove_disks(&[2]);
    cluster.run("cluster up");
    remove_disks(&[0, 1]);
    cluster.assert_fails("cluster --timeout 3 up", 4, "shard 0");
    cluster.run("cluster force-start --shard 0 --replica 0 --accept-data-loss");
    assert_eq!(cluster.list_names("/"), json!(["a"]));
}

#[test]
fn restored_shard_serves_only_after_the_loss_is_accepted() {
    let cluster = TestCluster::start("--shards 2 --replicas 1");
    let [disk, backup] = ["disks/s1r0.disk", "backup"].map(|name| cluster.path().join(name));
    let copy_disk = |source, target| {
        cluster.run("cluster down");
        let status =
            std::process::Command::new("cp").arg("--sparse=always").args([source, target]).status();
        assert!(status.unwrap().success());
    };
    copy_disk(&disk, &backup);
    cluster.run("cluster up");
    cluster.run("fs mkdir --shard 1 /lost");
    copy_disk(&backup, &disk);
    // It fails, unless it sees the shard serve before its peer has answered.
    cluster.build_command("cluster --timeout 2 up").output().unwrap();
    wait_until("the status names the restore", || {
        cluster.run("cluster status").contains("restored from an older copy")
    });
    cluster.run("cluster accept-rollback --shard 1 --accept-data-loss");
    cluster.run("fs mkdir --shard 1 /new");
    cluster.assert_fails("fs stat /lost", 1, "ENOENT");
    cluster.run("fs rmdir /lost");
    cluster.run("fsck");
}

#[test]
fn up_names_a_foreign_disk_instead_of_waiting_for_it() {
    let cluster = TestCluster::start("--shards 2");
    cluster.run("cluster down");
    let disks = cluster.path().join("disks");
    fs::rename(disks.join("s1r2.disk"), disks.join("s0r2.disk")).unwrap();
    let output = cluster.build_command("cluster up").output().unwrap();
    let warning = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && warning.contains("s0r2 does not serve"), "{warning}");
    cluster.run("cluster replace-replica --shard 0 --replica 2");
}

#[test]
fn zeroed_superblock_never_yields_an_empty_shard() {
    for (replica_count, zeroed_count) in [(1, 1), (3, 1), (3, 2), (3, 3)] {
        let cluster = TestCluster::start(&format!("--shards 1 --replicas {replica_count}"));
        cluster.run("fs mkdir /a");
        cluster.run("cluster down");
        for index in 0..zeroed_count {
            let path = cluster.path().join(format!("disks/s0r{index}.disk"));
            fs::File::options().write(true).open(path).unwrap().write_all(&[0; 512]).unwrap();
        }
        if 2 * zeroed_count < replica_count {
            cluster.run("cluster up");
            assert_eq!(cluster.list_names("/"), json!(["a"]));
        } else {
            cluster.assert_fails("cluster --timeout 2 up", 4, "shard 0: timed out");
            cluster.assert_fails("fs ls / --timeout 1", 1, "EAGAIN: not executed");
        }
    }
}

#[test]
fn agent_restarts_a_killed_server_and_reports_the_exit() {
    let cluster = TestCluster::start("--shards 1");
    cluster.run("fs mkdir /a");
    // A delay that doubled although the servers serve in between would exceed the last timeout.
    for _ in 0..5 {
        for index in 0..3 {
            send_signal(
                cluster.get_replica_status(0, index)["pid"].as_u64().unwrap(),
                Signal::KILL,
            );
        }
        assert_eq!(cluster.run("fs ls / --timeout 15"), "a\n");
        std::thread::sleep(Duration::from_millis(700));
    }
    assert!(cluster.run("cluster status").contains("SIGKILL"));
}

#[test]
fn replication_sockets_have_high_descriptors() {
    let tls_agents = TestAgents::start(3);
    for options in ["", &format!("--inventory {}", tls_agents.inventory_path().display())] {
        let cluster = TestCluster::start(&format!("--shards 1 {options}"));
        cluster.wait_until_healthy(0);
        for index in 0..3 {
            let pid = cluster.get_replica_status(0, index)["pid"].take();
            let entries = fs::read_dir(format!("/proc/{pid}/fd")).unwrap().flatten();
            let descriptors = entries.map(|entry| entry.file_name().to_str().unwrap().parse());
            let (low, high): (Vec<u32>, _) =
                descriptors.flatten().partition(|descriptor: &u32| *descriptor < 512);
            assert!(high.len() >= 2, "replica {index} has descriptors {low:?} and {high:?}");
        }
    }
}

#[test]
fn killed_agent_leaves_no_server_even_if_it_is_stopped() {
    let cluster = TestCluster::start("--shards 1 --allow-faults");
    cluster.run("fs mkdir /a");
    cluster.run("fault pause --shard 0 --replica 1");
    assert_eq!(list_processes(cluster.path()).len(), 4);
    send_signal(cluster.get_status()["agent_pids"][0].as_u64().unwrap(), Signal::KILL);
    wait_until("no process is left", || list_processes(cluster.path()).is_empty());
    cluster.run("cluster up");
    assert_eq!(cluster.list_names("/"), json!(["a"]));
}

#[test]
fn deleting_the_directory_ends_the_cluster() {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    fs::remove_dir_all(cluster.path()).unwrap();
    wait_until("no process is left", || list_processes(cluster.path()).is_empty());
}

#[test]
fn maintenance_causes_no_client_error() {
    let cluster = TestCluster::start("--shards 1");
    run_under_load(&cluster, || {
        cluster.run("cluster transfer-leader --shard 0 --replica 2");
        assert_eq!(cluster.wait_until_healthy(0), 2);
        cluster.run("cluster rolling-restart");
        for index in 0..3 {
            cluster.run(&format!("cluster replace-replica --shard 0 --replica {index}"));
            assert_eq!(cluster.get_replica_status(0, index)["start_count"], 3);
        }
    });
}

#[test]
fn replacement_is_refused_while_another_replica_is_down() {
    let cluster = TestCluster::start("--shards 1 --allow-faults");
    cluster.run("fault kill --shard 0 --replica 2");
    cluster.assert_fails(
        "cluster replace-replica --shard 0 --replica 1 --timeout 1",
        4,
        "timed out",
    );
    assert_eq!(cluster.get_replica_status(0, 1)["start_count"], 1);
}

#[test]
fn restarted_replica_waits_for_an_absent_peer_until_it_is_forced() {
    let cluster = TestCluster::start("--shards 1 --disk simulated");
    cluster.run("fs mkdir /a");
    let force_start = "cluster force-start --shard 0 --replica 1 --accept-data-loss";
    cluster.assert_fails(force_start, 2, "not waiting");
    cluster.run("fault kill --shard 0 --replica 2");
    cluster.run("fault kill --shard 0 --replica 1");
    cluster.run("fault power-on --shard 0 --replica 1");
    wait_until("the status names the absent peer", || {
        let status = cluster.run("cluster status");
        status.contains("s0r1: waits for s0r2 to") && status.contains("no serving leader")
    });
    cluster.run(force_start);
    assert_eq!(cluster.list_names("/"), json!(["a"]));
}

#[test]
fn cluster_spans_agents_and_survives_the_loss_of_one() {
    let mut agents = TestAgents::start(3);
    let inventory = format!("--inventory {}", agents.inventory_path().display());
    let cluster = TestCluster::start(&format!("--shards 2 --disk simulated {inventory}"));
    assert_eq!(list_processes(&agents.path().join("agent1")).len(), 3);
    cluster.run("fs mkdir /a");
    cluster.run("fault power-off --shard 0 --replica all");
    cluster.run("fault power-on --shard 0 --replica all");
    cluster.run("cluster down");
    cluster.run(&format!("cluster up {inventory}"));

    agents.processes.remove(0);
    cluster.run("fs create /b");
    assert_eq!(cluster.list_names("/"), json!(["a", "b"]));
    assert_eq!(cluster.get_status()["agent_errors"].as_array().unwrap().len(), 1);
    cluster.assert_fails("cluster down", 4, "is unreachable");
    assert_eq!(list_processes(agents.path()).len(), 2);
}

#[test]
fn restarted_agents_resume_their_servers_until_the_cluster_is_down() {
    let mut agents = TestAgents::start(3);
    let cluster = TestCluster::start(&format!("--inventory {}", agents.inventory_path().display()));
    let mut restart_agents = || {
        (0..3).for_each(|index| agents.kill_agent(index));
        (0..3).for_each(|index| agents.restart_agent(index));
    };
    let mut client = cluster.start_batch_client();
    assert_eq!(client.call(json!({"op": "mkdir", "path": "/a"}))["saved"], true);
    restart_agents();
    assert_eq!(client.call(json!({"op": "readdir", "path": "/"}))["names"], json!(["a"]));
    (0..3).for_each(|shard| _ = cluster.wait_until_healthy(shard));
    cluster.run("cluster down");
    restart_agents();
    cluster.assert_fails("cluster status", 4, "not running");
}

#[test]
fn empty_machine_at_the_same_address_is_rebuilt_under_load() {
    let mut agents = TestAgents::start(3);
    let cluster = TestCluster::start(&format!("--inventory {}", agents.inventory_path().display()));
    run_under_load(&cluster, || {
        for index in 0..3 {
            agents.kill_agent(index);
            fs::remove_dir_all(agents.agent_path(index).join("deployments")).unwrap();
            fs::remove_file(agents.agent_path(index).join("resume.toml")).unwrap();
            agents.restart_agent(index);
            cluster.run("cluster up");
        }
    });
}

#[test]
fn completions_cover_nested_commands() {
    let script = common::run_command(&mut common::build_command("completions bash"), 0);
    assert!(script.contains("rolling-restart") && script.contains("--strategy"));
}

#[test]
fn a_truncated_disk_heals_unless_it_is_foreign() {
    let cluster = TestCluster::start("--shards 1");
    cluster.run("fs mkdir /a");
    let path = cluster.path().join("disks/s0r2.disk");
    for length in [1 << 20, 0] {
        cluster.run("cluster down");
        fs::File::options().write(true).open(&path).unwrap().set_len(length).unwrap();
        cluster.run("cluster up");
        cluster.run("cluster transfer-leader --shard 0 --replica 2");
        assert_eq!(cluster.list_names("/"), json!(["a"]));
    }
    cluster.run("cluster grow-disks --capacity-gib 1000");
    cluster.run("cluster down");
    fs::write(&path, "foreign").unwrap();
    cluster.run("cluster up");
    assert_eq!(path.metadata().unwrap().len(), 7);
}

#[test]
fn the_timeout_of_a_command_excludes_its_own_pause() {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    let server_pid = cluster.get_replica_status(0, 0)["pid"].as_u64().unwrap();
    send_signal(server_pid, Signal::STOP);
    let mut command = cluster.build_command("fsck --timeout 3").spawn().unwrap();
    std::thread::sleep(Duration::from_millis(500));
    send_signal(command.id().into(), Signal::STOP);
    std::thread::sleep(Duration::from_secs(4));
    send_signal(command.id().into(), Signal::CONT);
    std::thread::sleep(Duration::from_millis(200));
    send_signal(server_pid, Signal::CONT);
    assert!(command.wait().unwrap().success());
}

#[test]
fn a_shard_with_two_damaged_superblocks_resumes_from_its_third_disk() {
    let cluster = TestCluster::start("--shards 1");
    cluster.run("fs mkdir /a");
    cluster.run("cluster transfer-leader --shard 0 --replica 2");
    cluster.run("cluster down");
    for name in ["disks/s0r0.disk", "disks/s0r1.disk"] {
        let mut disk = fs::File::options().write(true).open(cluster.path().join(name)).unwrap();
        disk.write_all(b"damage").unwrap();
    }
    cluster.assert_fails("cluster up --timeout 1", 4, "cluster status");
    wait_until("the status to name the damage", || {
        let output = cluster.build_command("cluster status").output().unwrap();
        String::from_utf8_lossy(&output.stdout)
            .contains("damaged or foreign (see `cluster resume`)")
    });
    cluster.run("cluster resume --accept-data-loss");
    cluster.wait_until_healthy(0);
    assert_eq!(cluster.list_names("/"), json!(["a"]));
}
