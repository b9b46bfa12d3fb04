//! `cluster add-shards`.

use std::collections::BTreeSet;
use std::fs;
use std::process::Stdio;

use flushline_protocol::InodeId;
use serde_json::json;

use super::common::{BackgroundProcess, TestAgents, TestCluster, build_command};
use super::machines::{assert_fully_replicated, count_replicas};
use super::run_under_load;

/// Returns the shards on which `client` places 64 directories, and removes those again.
fn list_used_shards(client: &mut BackgroundProcess) -> Vec<u16> {
    let shards = (0..64).map(|index| {
        let reply = client.call(json!({"op": "mkdir", "path": format!("/d{index}")}));
        assert_eq!(client.call(json!({"op": "rmdir", "path": format!("/d{index}")}))["ok"], true);
        InodeId(reply["id"].as_str().unwrap().parse().unwrap()).shard().0
    });
    BTreeSet::from_iter(shards).into_iter().collect()
}

#[test]
fn running_clients_use_added_shards_which_survive_a_restart() {
    for disk in ["file", "simulated"] {
        let cluster = TestCluster::start(&format!("--shards 1 --disk {disk}"));
        let directory = cluster.copy_files(&["topology.toml", "client.token"]);
        let mut client =
            BackgroundProcess::spawn(build_command("fs batch --cluster").arg(directory.path()));
        assert_eq!(list_used_shards(&mut client), [0]);
        run_under_load(&cluster, || _ = cluster.run("cluster add-shards 2"));
        assert_eq!(list_used_shards(&mut client), [0, 1, 2]);

        cluster.run("fs mkdir /a --shard 2");
        cluster.run("fs create /a/file");
        cluster.run("cluster down");
        cluster.run("cluster up --shards 3");
        assert_eq!(cluster.list_names("/a"), json!(["file"]));
        cluster.run("fsck");
        cluster.assert_fails("cluster add-shards 4095", 2, "at most 4096");
    }
}

#[test]
fn interrupted_command_opens_no_shard_and_its_repetition_continues() {
    let mut agents = TestAgents::start(4);
    let cluster = agents.start_cluster("--shards 1");
    agents.kill_agent(3);
    cluster.assert_fails("cluster add-shards 3", 4, "unreachable");
    assert_eq!(cluster.get_status()["shards"].as_array().unwrap().len(), 1);
    agents.restart_agent(3);

    // With a directory at the path of its lock, a machine cannot store the committed placement.
    let lock_path = agents.get_deployment_path(3).join("placement.lock");
    fs::remove_file(&lock_path).and_then(|()| fs::create_dir(&lock_path)).unwrap();
    cluster.assert_fails("cluster add-shards 3 --timeout 2", 4, "");
    assert!(cluster.run("cluster status").contains("the last 3 shards are not open"));
    assert_eq!(list_used_shards(&mut cluster.start_batch_client()), [0]);

    (0..4).for_each(|index| agents.kill_agent(index));
    fs::remove_dir(lock_path).unwrap();
    (0..4).for_each(|index| agents.restart_agent(index));
    assert_eq!(cluster.run("cluster add-shards 3").trim(), "the cluster has 4 shards");
    assert_fully_replicated(&cluster, 4);
    let status = cluster.get_status();
    assert!(agents.addresses.iter().all(|address| count_replicas(&status, address) == 3));
    assert_eq!(list_used_shards(&mut cluster.start_batch_client()), [0, 1, 2, 3]);
}

#[test]
fn concurrent_commands_give_each_replica_one_host() {
    let agents = TestAgents::start(4);
    let cluster = agents.start_cluster("--shards 1");
    let commands = [1, 2].map(|count| {
        let mut command = cluster.build_command(&format!("cluster add-shards {count}"));
        command.stdout(Stdio::null()).spawn().unwrap()
    });
    assert!(commands.map(|mut command| command.wait().unwrap().success()).contains(&true));
    let shard_count = list_used_shards(&mut cluster.start_batch_client()).len();
    assert!(shard_count > 1);
    assert_fully_replicated(&cluster, shard_count);
    cluster.run("fsck");
}

#[test]
fn commands_with_an_outdated_topology_see_added_shards() {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    let commands = ["fs mkdir /striped --stripes 2", "fsck"].map(|arguments| {
        (arguments, cluster.copy_files(&["topology.toml", "client.token", "admin.token"]))
    });
    cluster.run("cluster add-shards 1");
    for (arguments, directory) in commands {
        let mut command = cluster.build_command(arguments);
        crate::common::run_command(command.env("FLUSHLINE_CLUSTER", directory.path()), 0);
    }
}

#[test]
fn added_shard_does_not_adopt_used_disks() {
    for disk in ["file", "simulated"] {
        let cluster =
            TestCluster::start(&format!("--shards 1 --replicas 1 --capacity-gib 1 --disk {disk}"));
        cluster.run("cluster down");
        let copy = tempfile::TempDir::new().unwrap();
        let copy_directory = |source: &std::path::Path, target: &std::path::Path| {
            let mut command = std::process::Command::new("cp");
            crate::common::run_command(command.arg("-aT").args([source, target]), 0);
        };
        copy_directory(cluster.path(), copy.path());
        for arguments in
            ["cluster up", "cluster add-shards 1", "fs mkdir /a --shard 1", "cluster down"]
        {
            cluster.run(arguments);
        }
        copy_directory(copy.path(), cluster.path());
        for arguments in ["cluster up", "cluster add-shards 1", "fsck"] {
            cluster.run(arguments);
        }
        assert!(cluster.path().join("disks/s1r0.orphan1").exists());
    }
}
