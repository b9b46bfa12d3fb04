//! When an agent may erase, replace or delete a disk.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use flushline_agent::Deployment;
use flushline_protocol::{ReplicaId, ReplicaIndex, ShardId};
use flushline_transport::ClusterDirectory;
use serde_json::json;
use tempfile::TempDir;

use super::common::{TestAgents, TestCluster, report_skipped_test, run_command, wait_until};
use super::machines::{assert_fully_replicated, count_replicas};

/// Sends the last request of `replace-replica`, as if its checks had passed long ago.
fn request_erasure(cluster: &TestCluster, index: u8, timeout_s: u64) -> Result<(), String> {
    let deployment = Deployment::attach(&ClusterDirectory::new(cluster.path())).unwrap();
    let replica = ReplicaId { shard: ShardId(0), index: ReplicaIndex(index) };
    deployment
        .replace_disk(replica, Duration::from_secs(timeout_s))
        .map_err(|error| error.to_string())
}

fn copy_tree(source: &Path, target: &Path) {
    run_command(Command::new("cp").arg("-aT").args([source, target]), 0);
}

/// Moves a disk of the stopped cluster to `volume`. Returns the link that replaces it.
fn link_disk(cluster: &TestCluster, name: &str, volume: &Path) -> PathBuf {
    let link = cluster.path().join("disks").join(name);
    fs::rename(&link, volume.join(name)).unwrap();
    symlink(volume.join(name), &link).unwrap();
    link
}

/// LOSS-1
#[test]
fn concurrent_erasures_keep_the_shard_and_its_data() {
    let cluster = &TestCluster::start("--shards 1");
    cluster.run("fs mkdir /a");
    let results = std::thread::scope(|scope| {
        let threads =
            [0, 1, 2].map(|index| scope.spawn(move || request_erasure(cluster, index, 10)));
        threads.map(|thread| thread.join().unwrap())
    });
    assert!(results.contains(&Ok(())), "{results:?}");
    cluster.wait_until_healthy(0);
    assert_eq!(cluster.list_names("/"), json!(["a"]));
}

/// LOSS-1
#[test]
fn late_erasure_is_refused_while_another_replica_is_down() {
    let cluster = TestCluster::start("--shards 1 --allow-faults");
    cluster.run("fault kill --shard 0 --replica 2");
    cluster.run("fs mkdir /a");
    let error = request_erasure(&cluster, 1, 10).unwrap_err();
    assert!(error.contains("s0r1 keeps its disk"), "{error}");
    assert_eq!(cluster.get_replica_status(0, 1)["start_count"], 1);
    cluster.run("fs mkdir /b");
}

/// OTHER-23
#[test]
fn erasure_waits_for_its_permission_until_the_timeout() {
    let cluster = &TestCluster::start("--shards 1 --allow-faults");
    cluster.run("fault kill --shard 0 --replica 2");
    std::thread::scope(|scope| {
        let erasure = scope.spawn(|| request_erasure(cluster, 1, 60));
        std::thread::sleep(Duration::from_secs(12));
        cluster.run("fault power-on --shard 0 --replica 2");
        assert_eq!(erasure.join().unwrap(), Ok(()));
    });
}

/// OTHER-5
#[test]
fn replacement_erases_the_target_of_a_link_and_keeps_a_foreign_file() {
    let (cluster, volume) = (TestCluster::start("--shards 2"), TempDir::new().unwrap());
    cluster.run("cluster down");
    let link = link_disk(&cluster, "s0r1.disk", volume.path());
    fs::rename(cluster.path().join("disks/s1r1.disk"), volume.path().join("s0r1.disk")).unwrap();
    cluster.run("cluster up");
    for _ in 0..2 {
        cluster.run("cluster replace-replica --shard 0 --replica 1");
        assert!(link.is_symlink());
        let entries = volume.path().read_dir().unwrap().map(|entry| entry.unwrap().file_name());
        let mut names = Vec::from_iter(entries);
        names.sort();
        assert_eq!(names, ["s0r1.disk", "s0r1.orphan1"]);
    }
}

/// OTHER-5 and LOSS-31
#[test]
fn replacement_erases_a_block_device_in_place() {
    struct LoopDevice(String);
    impl Drop for LoopDevice {
        fn drop(&mut self) {
            // The kernel detaches a device that is still open when its last user closes it.
            let _ = Command::new("losetup").args(["--detach", &self.0]).status();
        }
    }
    let cluster = TestCluster::start("--shards 1 --capacity-gib 1");
    cluster.run("fs mkdir /a");
    cluster.run("cluster down");
    let [link, image] = ["disks/s0r1.disk", "image"].map(|name| cluster.path().join(name));
    fs::rename(&link, &image).unwrap();
    let output = Command::new("losetup").args(["--find", "--show"]).arg(&image).output();
    let Some(output) = output.ok().filter(|output| output.status.success()) else {
        return report_skipped_test("needs root and loop devices");
    };
    let device = LoopDevice(String::from_utf8(output.stdout).unwrap().trim().into());
    symlink(&device.0, &link).unwrap();
    let overwrite_start = |data: &[u8]| {
        let mut file = File::create(&link).unwrap();
        file.write_all(data).and_then(|()| file.sync_all()).unwrap();
    };
    let read_start = || {
        let mut data = vec![0; 96 << 20];
        File::open(&link).unwrap().read_exact(&mut data).map(|()| data).unwrap()
    };
    let mut own_content = read_start();
    let mut other_content = vec![0; own_content.len()];
    let other_path = cluster.path().join("disks/s0r2.disk");
    File::open(other_path).unwrap().read_exact(&mut other_content).unwrap();
    other_content[..512].fill(0);
    // A filesystem, and another replica's disk that has lost its first sector.
    for content in [vec![1; own_content.len()], other_content] {
        overwrite_start(&content);
        cluster.run("cluster up");
        assert_eq!(cluster.get_replica_status(0, 1)["role"], "foreign");
        let command = "cluster replace-replica --shard 0 --replica 1";
        cluster.assert_fails(command, 4, "zero the first 80 MiB");
        cluster.run("cluster down");
        assert!(read_start() == content, "the device was written");
    }
    // No frame reaches this part of the log.
    const MARKER_OFFSET: usize = 40 << 20;
    own_content[MARKER_OFFSET] = 1;
    overwrite_start(&own_content);
    cluster.run("cluster up");
    cluster.run("cluster replace-replica --shard 0 --replica 1");
    assert_eq!(fs::read_link(&link).unwrap(), Path::new(&device.0));
    assert_eq!(read_start()[MARKER_OFFSET], 0);
    cluster.run("cluster transfer-leader --shard 0 --replica 1");
    assert_eq!(cluster.list_names("/"), json!(["a"]));
}

/// HANG-29
#[test]
fn links_to_an_absent_volume_survive_up_and_resume() {
    let (cluster, directory) = (TestCluster::start("--shards 1"), TempDir::new().unwrap());
    let [volume, unmounted] = ["volume", "unmounted"].map(|name| directory.path().join(name));
    cluster.run("fs mkdir /a");
    cluster.run("cluster down");
    fs::create_dir(&volume).unwrap();
    let links = ["s0r0.disk", "s0r1.disk"].map(|name| link_disk(&cluster, name, &volume));
    fs::rename(&volume, &unmounted).unwrap();
    fs::create_dir(&volume).unwrap();
    cluster.assert_fails("cluster up --timeout 2", 4, "");
    let mut resume = cluster.build_command("cluster resume --accept-data-loss --timeout 2");
    assert!(!resume.output().unwrap().status.success());
    assert!(links.iter().all(|link| link.is_symlink()));
    fs::rename(&unmounted, &volume).unwrap();
    cluster.run("cluster up");
    assert_eq!(cluster.list_names("/"), json!(["a"]));
}

/// LOSS-31
#[test]
fn replacement_keeps_a_file_without_an_identity() {
    let cluster = TestCluster::start("--shards 1");
    cluster.run("cluster down");
    let content = vec![1; 1 << 20];
    fs::write(cluster.path().join("disks/s0r1.disk"), &content).unwrap();
    cluster.run("cluster up");
    cluster.run("cluster replace-replica --shard 0 --replica 1");
    assert!(fs::read(cluster.path().join("disks/s0r1.orphan1")).unwrap() == content);
}

/// HANG-29
#[test]
fn only_a_replaced_disk_directory_without_disks_gets_no_blank_disk() {
    let agents = TestAgents::start(3);
    let cluster = agents.start_cluster("--shards 1");
    cluster.run("fs mkdir /a");
    let deployment = agents.get_deployment_path(0);
    let (disks, disk) = (deployment.join("disks"), deployment.join("disks/s0r0.disk"));
    let restart_after = |change: &dyn Fn()| {
        cluster.run("cluster down");
        change();
        cluster.build_command("cluster up --timeout 5").output().unwrap()
    };
    restart_after(&|| fs::remove_file(&disk).unwrap());
    cluster.wait_until_healthy(0);
    restart_after(&|| fs::remove_dir_all(&disks).unwrap());
    cluster.wait_until_healthy(0);

    let output = restart_after(&|| {
        fs::rename(&disks, deployment.join("volume")).and(fs::create_dir(&disks)).unwrap();
        fs::write(disks.join("NOT-MOUNTED"), "").unwrap();
    });
    let warning = String::from_utf8(output.stderr).unwrap();
    assert!(warning.contains("mount its volume") && !disk.exists(), "{warning}");
    restart_after(&|| fs::remove_file(deployment.join("disk-directory.toml")).unwrap());
    cluster.wait_until_healthy(0);
    assert_eq!(cluster.list_names("/"), json!(["a"]));
}

/// LOSS-18
#[test]
fn restored_disk_of_a_moved_member_stays_until_the_shard_has_replaced_it() {
    let mut agents = TestAgents::start(3);
    let cluster = agents.start_cluster("--shards 1 --capacity-gib 1");
    cluster.run(&format!("cluster add-machine {}", agents.start_agent()));
    cluster.run("fs mkdir /a");
    cluster.run("cluster down");
    let get_disks = |index| agents.get_deployment_path(index).join("disks");
    let get_copy = |index| agents.path().join(format!("copy{index}"));
    (0..3).for_each(|index| copy_tree(&get_disks(index), &get_copy(index)));
    cluster.run("cluster up");
    cluster.run(&format!("cluster drain-machine {}", agents.addresses[0]));
    cluster.run("cluster down");
    (0..4).for_each(|index| fs::remove_dir_all(get_disks(index)).unwrap());
    (0..3).for_each(|index| fs::rename(get_copy(index), get_disks(index)).unwrap());

    cluster.assert_fails("cluster up --timeout 2", 4, "shard 0");
    let count_restored_disks = || get_disks(0).read_dir().unwrap().count();
    assert_eq!(count_restored_disks(), 1);
    cluster.run("cluster resume --accept-data-loss");
    assert_fully_replicated(&cluster, 1);
    assert_eq!(cluster.list_names("/"), json!(["a"]));
    wait_until("the replaced disk is deleted", || count_restored_disks() == 0);
}

/// LOSS-19
#[test]
fn interrupted_restore_is_repeatable_and_never_becomes_an_empty_cluster() {
    let (original, backup) = (TestCluster::start("--shards 1"), TempDir::new().unwrap());
    original.run("fs mkdir /a");
    original.run(&format!("cluster backup {}", backup.path().display()));
    let (cluster, command) =
        (TestCluster::create(), format!("cluster restore {}", backup.path().display()));
    // The command blocks on this pipe while a directory takes the name of its manifest.
    let [log, manifest] =
        ["logs/agent.log", "deployment.toml"].map(|name| cluster.path().join(name));
    fs::create_dir(cluster.path().join("logs")).unwrap();
    run_command(Command::new("mkfifo").arg(&log), 0);
    let mut restore = cluster.build_command(&command).spawn().unwrap();
    wait_until("the restore has begun", || cluster.path().join("admin.token").exists());
    fs::create_dir(&manifest).unwrap();
    std::io::copy(&mut File::open(&log).unwrap(), &mut std::io::sink()).unwrap();
    assert!(!restore.wait().unwrap().success());
    fs::remove_dir(manifest).and(fs::remove_file(log)).unwrap();
    assert!(cluster.path().join("disks/s0r0.disk").exists());

    cluster.assert_fails("cluster up", 2, "interrupted restore");
    cluster.run(&command);
    assert_eq!(cluster.list_names("/"), json!(["a"]));
}

/// HANG-17
#[test]
fn agent_that_restarts_before_it_has_created_a_new_disk_creates_it() {
    let mut agents = TestAgents::start(3);
    let cluster = agents.start_cluster("--shards 1 --rebuild-delay 1");
    cluster.run(&format!("cluster add-machine {}", agents.start_agent()));
    // With a directory at this path, the new member's disk file cannot be created.
    let deployment = agents.get_deployment_path(3);
    fs::create_dir_all(deployment.join("disks/s0r3.new")).unwrap();
    agents.kill_agent(2);
    wait_until("the agent has stored the new member", || {
        fs::read_to_string(deployment.join("placement.toml")).unwrap().contains("index = 3")
    });
    agents.kill_agent(3);
    fs::remove_dir(deployment.join("disks/s0r3.new")).unwrap();
    agents.restart_agent(3);
    wait_until("the absent member is replaced", || {
        count_replicas(&cluster.get_status(), &agents.addresses[2]) == 0
    });
}

/// OTHER-10
#[test]
fn machine_that_returns_after_its_removal_deletes_its_disks() {
    let mut agents = TestAgents::start(3);
    let cluster = agents.start_cluster("--shards 2");
    cluster.run(&format!("cluster add-machine {}", agents.start_agent()));
    agents.kill_agent(2);
    cluster.run(&format!("cluster remove-machine {}", agents.addresses[2]));
    agents.restart_agent(2);
    wait_until("the agent is idle", || !agents.agent_path(2).join("resume.toml").exists());
    assert_eq!(agents.get_deployment_path(2).join("disks").read_dir().unwrap().count(), 0);
}
