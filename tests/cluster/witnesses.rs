//! The witnesses that agents place, replace and move.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use serde_json::json;

use super::common::{TestAgents, TestCluster, list_processes, wait_until};
use super::machines::assert_fully_replicated;
use super::run_under_load;

/// Returns the machines that the status lists under `kind`, which is `replicas` or `witnesses`.
fn list_hosts(cluster: &TestCluster, kind: &str) -> Vec<usize> {
    let status = cluster.get_status();
    let machines = status["machines"].as_array().unwrap().iter().enumerate();
    machines.filter(|(_, machine)| machine[kind] != json!([])).map(|(index, _)| index).collect()
}

/// Waits until the only shard has its witnesses on `hosts`, and all of them vote.
#[track_caller]
fn wait_for_witnesses(cluster: &TestCluster, hosts: &[usize]) {
    wait_until(&format!("the witnesses are on the machines {hosts:?}"), || {
        list_hosts(cluster, "witnesses") == hosts
            && cluster.count_working_witnesses(0) == hosts.len()
    });
}

fn wait_for_records(cluster: &TestCluster) {
    wait_until("the witnesses have recorded the log", || {
        let shard = cluster.get_status()["shards"][0].take();
        let leader = &shard["replicas"][shard["leader"].as_u64().unwrap_or(0) as usize];
        shard["witnesses"]
            .as_array()
            .unwrap()
            .iter()
            .all(|it| it["position"]["lsn"] == leader["executed_lsn"])
    });
}

/// Returns the disk of the only member on `machine`.
fn get_disk_path(agents: &TestAgents, machine: usize) -> PathBuf {
    let mut entries = agents.get_deployment_path(machine).join("disks").read_dir().unwrap();
    entries.next().unwrap().unwrap().path()
}

/// `from` and `to` replace the extension of each path. An existing file is overwritten in place.
fn copy_files(paths: &[PathBuf], from: &str, to: &str) {
    for path in paths {
        let paths = [from, to].map(|extension| path.with_extension(extension));
        let mut command = std::process::Command::new("cp");
        assert!(command.arg("--sparse=always").args(paths).status().unwrap().success());
    }
}

fn cut_power(agents: &mut TestAgents) {
    agents.processes.iter_mut().for_each(|agent| agent.child.kill().unwrap());
    (0..agents.processes.len()).for_each(|index| agents.kill_agent(index));
}

#[test]
fn shard_serves_after_a_power_loss_without_any_one_machine() {
    let mut agents = TestAgents::start(5);
    let cluster = agents.start_cluster("--shards 1");
    assert_eq!(cluster.count_working_witnesses(0), 2);
    let mut names = BTreeSet::new();
    for absent in [0, 3] {
        names.insert(absent.to_string());
        cluster.run(&format!("fs mkdir /{absent}"));
        cut_power(&mut agents);
        (0..5).filter(|&index| index != absent).for_each(|index| agents.restart_agent(index));
        wait_until("the shard serves", || cluster.get_status()["shards"][0]["leader"].is_u64());
        assert_eq!(cluster.list_names("/"), json!(names));
        agents.restart_agent(absent);
        cluster.wait_until_healthy(0);
        wait_for_witnesses(&cluster, &[3, 4]);
    }
}

#[test]
fn witnesses_follow_the_machines() {
    let mut agents = TestAgents::start(3);
    let cluster = agents.start_cluster("--shards 1 --rebuild-delay 2");
    assert!(cluster.run("cluster status").contains("is free to be a third party"));
    run_under_load(&cluster, || {
        for hosts in [&[3][..], &[3, 4], &[3, 4]] {
            cluster.run(&format!("cluster add-machine {}", agents.start_agent()));
            wait_for_witnesses(&cluster, hosts);
        }
        agents.kill_agent(3);
        wait_for_witnesses(&cluster, &[4, 5]);

        // The successor of the replica needs the machine of a witness.
        cluster.run(&format!("cluster drain-machine {}", agents.addresses[0]));
        let spare = 4 + 5 - list_hosts(&cluster, "replicas")[2];
        wait_for_witnesses(&cluster, &[spare]);
        assert!(cluster.run("cluster status").contains("shard 0 has 1 of 2 witnesses"));
        assert!(cluster.run("cluster metrics").contains(r#"missing_witnesses{shard="0"} 1"#));

        cluster.run(&format!("cluster drain-machine {}", agents.addresses[spare]));
        assert_eq!(list_hosts(&cluster, "witnesses"), [0; 0]);
        assert!(cluster.run("cluster status").contains("shard 0 has no working witness"));
        let deployment = agents.get_deployment_path(spare);
        wait_until("the witness and its disk are gone", || {
            list_processes(&deployment).is_empty()
                && deployment.join("disks").read_dir().unwrap().count() == 0
        });
    });
    assert_fully_replicated(&cluster, 1);
}

#[test]
fn maintenance_includes_the_witnesses() {
    let agents = TestAgents::start(5);
    let cluster = agents.start_cluster("--shards 1");
    let list_pids = || {
        let witnesses = cluster.get_status()["shards"][0]["witnesses"].take();
        BTreeSet::from_iter(
            witnesses.as_array().unwrap().iter().filter_map(|it| it["pid"].as_u64()),
        )
    };
    let previous_pids = list_pids();
    cluster.run("cluster rotate-secrets");
    cluster.run("cluster rotate-secrets --finish");
    wait_for_witnesses(&cluster, &[3, 4]);
    assert!(previous_pids.len() == 2 && list_pids().is_disjoint(&previous_pids));
    cluster.assert_fails("cluster replace-replica --shard 0 --replica 255", 2, "is a witness");

    cluster.run("cluster down");
    fs::remove_dir_all(agents.get_deployment_path(3).join("disks")).unwrap();
    cluster.run("cluster up");
    wait_for_witnesses(&cluster, &[3, 4]);
    assert!(cluster.run("cluster configure --max-witnesses 0").ends_with("--max-witnesses 0\n"));
    wait_for_witnesses(&cluster, &[]);
    assert!(!cluster.run("cluster status").contains("witness"));
}

#[test]
fn resume_overrules_the_witnesses_and_reports_what_they_have_recorded() {
    let mut agents = TestAgents::start(5);
    let cluster = agents.start_cluster("--shards 1");
    cluster.run("fs mkdir /kept");
    let disk_paths = [1, 2].map(|index| get_disk_path(&agents, index));
    let copy_disks = |from: &str, to: &str| copy_files(&disk_paths, from, to);
    cluster.run("cluster down");
    copy_disks("disk", "old");
    cluster.run("cluster up");
    cluster.run("fs mkdir /lost");
    wait_for_records(&cluster);
    cut_power(&mut agents);
    copy_disks("old", "disk");
    (1..5).for_each(|index| agents.restart_agent(index));
    wait_until("the shard waits, and the command names the loss", || {
        let output = cluster.build_command("cluster resume").output().unwrap();
        String::from_utf8(output.stdout).unwrap().contains("has recorded")
    });
    cluster.run("cluster resume --accept-data-loss");
    assert_eq!(cluster.list_names("/"), json!(["kept"]));
    agents.restart_agent(0);
    cluster.wait_until_healthy(0);
    wait_for_witnesses(&cluster, &[3, 4]);
    assert_eq!(cluster.list_names("/"), json!(["kept"]));
}

#[test]
fn shard_resumes_after_losing_a_replica_together_with_its_sole_witness() {
    // First the leader, and then a follower.
    for lost in [0, 1] {
        let mut agents = TestAgents::start(4);
        let cluster = agents.start_cluster("--shards 1");
        cluster.run("cluster transfer-leader --shard 0 --replica 0");
        cluster.run("fs mkdir /kept");
        wait_for_witnesses(&cluster, &[3]);
        [lost, 3].into_iter().for_each(|index| agents.processes[index].child.kill().unwrap());
        [lost, 3].into_iter().for_each(|index| agents.kill_agent(index));
        // The shard serves without the command if it has excluded one of the two in between.
        wait_until("the shard saves a mutation", || {
            cluster.run("cluster resume --accept-data-loss");
            let mut command = cluster.build_command("fs --timeout 1 touch /kept");
            command.output().unwrap().status.success()
        });
        assert_eq!(cluster.list_names("/"), json!(["kept"]));
    }
}

/// LOSS-23: the disks and the start records keep their inodes, as in the snapshot of a filesystem.
#[test]
fn witnesses_reveal_the_rollback_of_all_replicas_with_their_start_records() {
    let agents = TestAgents::start(5);
    let cluster = agents.start_cluster("--shards 1");
    cluster.run("fs mkdir /kept");
    cluster.run("cluster down");
    let disk_paths = [0, 1, 2].map(|machine| get_disk_path(&agents, machine));
    let record_paths = [0, 1, 2].map(|machine| {
        agents.get_deployment_path(machine).join(format!("starts/s0r{machine}.toml"))
    });
    copy_files(&disk_paths, "disk", "old");
    record_paths.iter().for_each(|path| fs::hard_link(path, path.with_extension("old")).unwrap());
    cluster.run("cluster up");
    // A witness learns of a commit with a later request.
    for path in ["/lost", "/later"] {
        cluster.run(&format!("fs mkdir {path}"));
        wait_for_records(&cluster);
    }
    cluster.run("cluster down");
    copy_files(&disk_paths, "old", "disk");
    record_paths.iter().for_each(|path| fs::rename(path.with_extension("old"), path).unwrap());

    cluster.build_command("cluster up --timeout 5").output().unwrap();
    wait_until("the leader reports the rollback", || {
        let status = cluster.get_status();
        let mut replicas = status["shards"][0]["replicas"].as_array().unwrap().iter();
        replicas.any(|replica| replica["rollback"].is_object())
    });
    cluster.run("cluster accept-rollback --shard 0 --accept-data-loss");
    assert_eq!(cluster.list_names("/"), json!(["kept"]));
    wait_for_witnesses(&cluster, &[3, 4]);
}
