//! Damage to the tables of real disks: finding it, and giving up what has no good copy.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::process::Signal;
use serde_json::{Value, json};
use tempfile::TempDir;

use super::common::{TestCluster, report_skipped_test, send_signal, wait_until};

const TABLE_OFFSET: u64 = (64 << 20) + 4096;
const SEARCHED_BYTES: usize = 4 << 20;
const MARKER: &str = "damage-marker";
const FILE_COUNT: usize = 1500;

fn get_disk_path(cluster: &TestCluster, index: usize) -> PathBuf {
    cluster.path().join(format!("disks/s0r{index}.disk"))
}

fn find_markers(disk_path: &Path, marker: &str) -> Vec<u64> {
    let mut data = vec![0; SEARCHED_BYTES];
    File::open(disk_path).unwrap().read_exact_at(&mut data, TABLE_OFFSET).unwrap();
    let windows = (TABLE_OFFSET..).zip(data.windows(marker.len()));
    windows.filter(|(_, window)| *window == marker.as_bytes()).map(|(offset, _)| offset).collect()
}

fn damage_markers(disk_path: &Path, marker: &str) {
    let disk = File::options().write(true).open(disk_path).unwrap();
    for offset in find_markers(disk_path, marker) {
        disk.write_all_at(b"???", offset).unwrap();
    }
}

/// Returns once each replica's checkpoint holds `marker`, which is then not in its replayed log.
fn wait_for_checkpoints(cluster: &TestCluster, replica_count: usize, marker: &str) {
    wait_until("the tables hold the marker", || {
        let status = cluster.get_status()["shards"][0]["replicas"].take();
        (0..replica_count).all(|index| {
            !find_markers(&get_disk_path(cluster, index), marker).is_empty()
                && status[index]["compaction_backlog_bytes"] == 0
        })
    });
    cluster.run("fsck");
}

fn get_file_path(index: usize) -> String {
    format!("/a/{index:04}-with-a-name-of-some-length")
}

/// Writes `marker` to two files in a new run, whose first block then spans all files between them.
/// The padding ends that block before the session records, which the requests of a client need.
fn write_marked_run(cluster: &TestCluster, marker: &str, indexes: [usize; 2]) {
    let paths = indexes.map(get_file_path).join(" ");
    cluster.run(&format!("fs setxattr user.a {marker:.<4200} {paths}"));
    wait_for_checkpoints(cluster, 3, marker);
}

/// Shard 0 has the root, `/a` with its files, and one stripe of `/s`. `/b/link` is on shard 1.
fn start_populated_cluster(replica_count: usize) -> TestCluster {
    let cluster =
        TestCluster::start(&format!("--shards 2 --replicas {replica_count} --capacity-gib 1"));
    cluster.run("fs mkdir --shard 0 /a /a/inner");
    cluster.run("fs mkdir --shard 1 /b");
    cluster.run("fs mkdir --shard 0 --stripes 2 /s");
    cluster.run("fs create /a/inner/file /s/1 /s/2 /s/3 /s/4");
    let mut client = cluster.start_batch_client();
    for index in 0..FILE_COUNT {
        let path = get_file_path(index);
        client.send_json(json!({"op": "create", "path": path, "durability": "async"}));
        assert_eq!(client.receive_json()["ok"], true);
    }
    assert_eq!(client.call(json!({"op": "fsync"}))["ok"], true);
    cluster.run("fs ln /a/0700-with-a-name-of-some-length /b/link");
    cluster
}

fn list_paths(cluster: &TestCluster) -> BTreeSet<String> {
    let get_path = |line: &str| {
        let record = line.parse::<Value>().unwrap();
        format!("/{}", record["path"].as_str().unwrap())
    };
    cluster.run("export /").lines().skip(1).map(get_path).collect()
}

fn damage_all_copies(cluster: &TestCluster, replica_count: usize) {
    wait_for_checkpoints(cluster, replica_count, MARKER);
    cluster.run("cluster down");
    (0..replica_count).for_each(|index| damage_markers(&get_disk_path(cluster, index), MARKER));
    // It fails if the leader needs a damaged record to start serving.
    cluster.build_command("cluster up --timeout 5").output().unwrap();
}

/// Returns the losses that both the preview and the discard print.
fn discard_and_repair(cluster: &TestCluster) -> Vec<String> {
    let list_losses = |text: &str| {
        Vec::from_iter(text.lines().filter(|line| line.starts_with("lost ")).map(String::from))
    };
    let preview = cluster.build_command("cluster discard-damage --shard 0").output().unwrap();
    assert_eq!(preview.status.code(), Some(2), "{preview:?}");
    let output = cluster.run("cluster discard-damage --shard 0 --accept-data-loss");
    assert!(!output.contains("names in /a/0"), "a file has no names: {output}");
    let losses = list_losses(&output);
    assert_eq!(losses, list_losses(&String::from_utf8(preview.stdout).unwrap()));
    cluster.run("fsck --repair");
    cluster.run("cluster down");
    cluster.run("cluster up");
    cluster.run("fsck");
    assert!(cluster.run("cluster discard-damage --shard 0").contains("has a good copy"));
    losses
}

#[test]
fn lost_inodes_stop_no_snapshot_and_are_named_and_given_up() {
    let cluster = start_populated_cluster(3);
    cluster.run(&format!("fs setxattr user.a {MARKER} /b/link"));
    let original_paths = list_paths(&cluster);
    damage_all_copies(&cluster, 3);
    cluster.run("cluster down");
    fs::remove_file(get_disk_path(&cluster, 2)).unwrap();
    cluster.run("cluster up");
    cluster.assert_fails("fs stat /b/link --timeout 1", 1, "");
    let backup = TempDir::new().unwrap();
    let backup_command = format!("cluster backup {}", backup.path().display());
    cluster.assert_fails(&format!("{backup_command} --timeout 3"), 4, "discard-damage --shard 0");

    let losses = discard_and_repair(&cluster);
    assert!(losses.contains(&"lost file /b/link".into()), "{losses:?}");
    let named_paths = losses.iter().map(|loss| loss.replace("lost file ", ""));
    assert_eq!(&original_paths - &list_paths(&cluster), named_paths.collect());
    assert!(losses.len() < FILE_COUNT / 2, "{losses:?}");
    cluster.run(&backup_command);
}

#[test]
fn receiver_of_a_snapshot_serves_and_keeps_the_survivors_of_a_damaged_range() {
    let cluster = start_populated_cluster(3);
    write_marked_run(&cluster, "oldest-run", [0, 1]);
    write_marked_run(&cluster, MARKER, [100, 1400]);
    let original_paths = list_paths(&cluster);
    cluster.run("cluster down");
    (0..2).for_each(|index| damage_markers(&get_disk_path(&cluster, index), MARKER));
    fs::remove_file(get_disk_path(&cluster, 2)).unwrap();
    cluster.run("cluster up");
    cluster.run("cluster transfer-leader --shard 0 --replica 2");
    cluster.run(&format!("fs stat {}", get_file_path(500)));
    cluster.assert_fails(&format!("fs stat {} --timeout 1", get_file_path(100)), 1, "");

    cluster.run("cluster down");
    (0..2).for_each(|index| fs::remove_file(get_disk_path(&cluster, index)).unwrap());
    cluster.build_command("cluster up --timeout 2").output().unwrap();
    wait_until("the shard resumes", || {
        let mut command = cluster.build_command("cluster resume --accept-data-loss");
        command.output().unwrap().status.success()
    });
    let losses = discard_and_repair(&cluster);
    assert!(losses.contains(&format!("lost file {}", get_file_path(100))), "{losses:?}");
    let named_paths = losses.iter().map(|loss| loss.replace("lost file ", ""));
    assert_eq!(&original_paths - &list_paths(&cluster), named_paths.collect());
    assert!(losses.len() < FILE_COUNT / 20, "{losses:?}");
}

#[test]
fn discard_keeps_the_records_that_only_another_replica_can_read() {
    let cluster = start_populated_cluster(3);
    write_marked_run(&cluster, "oldest-run", [0, 1]);
    write_marked_run(&cluster, "older-marker", [100, 1400]);
    write_marked_run(&cluster, "newer-marker", [200, 1300]);
    let original_export = cluster.run("export /");
    cluster.run("cluster down");
    for (index, marker) in ["older-marker", "newer-marker", "newer-marker"].iter().enumerate() {
        damage_markers(&get_disk_path(&cluster, index), marker);
    }
    cluster.run("cluster up");
    assert_eq!(discard_and_repair(&cluster), [""; 0]);
    assert!(cluster.run("export /") == original_export, "the discard has changed a file");
}

#[test]
fn preview_warns_of_inodes_that_are_lost_together_with_their_names() {
    let cluster = start_populated_cluster(3);
    write_marked_run(&cluster, "oldest-run", [0, 1]);
    cluster.run(&format!("fs create /a/{MARKER}"));
    damage_all_copies(&cluster, 3);
    let output = cluster.run("cluster discard-damage --shard 0 --accept-data-loss");
    assert!(output.contains("further inodes together with their names"), "{output}");
}

#[test]
fn lost_directories_are_recreated_with_their_entries() {
    let cluster = start_populated_cluster(1);
    cluster.run(&format!("fs setxattr user.a {MARKER} / /a"));
    damage_all_copies(&cluster, 1);
    let losses = discard_and_repair(&cluster);
    assert!(losses.contains(&"lost the attributes of directory /".into()), "{losses:?}");
    assert!(losses.contains(&"lost the attributes of directory /a".into()), "{losses:?}");
    let caller = json!({"uid": 0, "gid": 0, "groups": []});
    let stat =
        json!({"op": "stat", "path": "/a/1000-with-a-name-of-some-length", "caller": caller});
    assert_eq!(cluster.start_batch_client().call(stat)["ok"], true);
}

/// OTHER-14
#[test]
fn recreated_stripe_does_not_move_the_ctime_into_the_future() {
    let cluster = TestCluster::start("--shards 2 --replicas 1 --capacity-gib 1");
    let paths = Vec::from_iter((0..20).map(|index| format!("/s/{index}"))).join(" ");
    cluster.run("fs mkdir --shard 0 --stripes 2 /s");
    cluster.run(&format!("fs create {paths}"));
    cluster.run(&format!("fs setxattr user.a {MARKER} {paths}"));
    // Stripe 0 now stores the negated change count of stripe 1.
    cluster.run("fs touch /s");
    let disk_path = cluster.path().join("disks/s1r0.disk");
    wait_until("a table holds the marker", || !find_markers(&disk_path, MARKER).is_empty());
    cluster.run("fsck");
    cluster.run("cluster down");
    damage_markers(&disk_path, MARKER);
    cluster.build_command("cluster up --timeout 5").output().unwrap();
    cluster.run("cluster discard-damage --shard 1 --accept-data-loss");
    let output = cluster.run("fsck --repair");
    assert!(output.contains("is a stripe of directory"), "{output}");
    let stat = cluster.start_batch_client().call(json!({"op": "stat", "path": "/s"}));
    let now_ns = std::time::UNIX_EPOCH.elapsed().unwrap().as_nanos();
    assert!(u128::from(stat["ctime_ns"].as_u64().unwrap()) <= now_ns, "{stat}");
}

#[test]
fn files_whose_names_are_lost_get_new_ones() {
    let cluster = start_populated_cluster(3);
    cluster.run(&format!("fs create /a/0300-{MARKER}"));
    let get_file_count = || cluster.run("fsck").split(", ").nth(1).map(String::from);
    let original_count = get_file_count();
    damage_all_copies(&cluster, 3);
    let losses = discard_and_repair(&cluster);
    let name_count = cluster.list_names("/a").as_array().unwrap().len();
    assert_eq!(losses, [format!("lost {} names in /a", FILE_COUNT + 2 - name_count)]);
    assert_eq!(get_file_count(), original_count);
}

/// WRONG-5
#[test]
fn disk_from_before_the_damage_revives_no_discarded_record() {
    let cluster = start_populated_cluster(3);
    cluster.run(&format!("fs setxattr user.a {MARKER} /b/link"));
    wait_for_checkpoints(&cluster, 3, MARKER);
    cluster.run("cluster down");
    // Replica 0 is the source of the discard, unless another one has more survivors.
    let (disk_path, copy_path) = (get_disk_path(&cluster, 0), cluster.path().join("old.disk"));
    assert!(Command::new("cp").args([&disk_path, &copy_path]).status().unwrap().success());
    cluster.run("cluster up");
    damage_all_copies(&cluster, 3);
    cluster.run("cluster discard-damage --shard 0 --accept-data-loss");
    cluster.run("cluster transfer-leader --shard 0 --replica 1");
    let pid = cluster.get_replica_status(0, 0)["pid"].as_u64().unwrap();
    send_signal(pid, Signal::STOP);
    fs::rename(copy_path, disk_path).unwrap();
    send_signal(pid, Signal::KILL);
    cluster.run("cluster transfer-leader --shard 0 --replica 0");
    cluster.assert_fails("fs stat /b/link", 1, "ENOENT");
}

#[test]
fn lost_counters_are_rebuilt_above_every_id() {
    let cluster = start_populated_cluster(1);
    let get_id =
        |path| cluster.run(&format!("fs stat {path}")).parse::<Value>().unwrap()["id"].take();
    let get_number = |path| get_id(path).as_str().unwrap().parse::<u64>().unwrap();
    // This inode sorts last, so its block has the parent pointers and the counters too.
    cluster.run("fs mkdir --shard 0 --stripes 2 /last");
    cluster.run(&format!("fs setxattr user.a {MARKER} /last"));
    let old_number = get_number("/a/1499-with-a-name-of-some-length");
    damage_all_copies(&cluster, 1);
    let losses = discard_and_repair(&cluster);
    assert!(losses.contains(&"lost file /a/1499-with-a-name-of-some-length".into()), "{losses:?}");
    cluster.run("fs create /a/new");
    assert!(get_number("/a/new") > old_number + (1 << 42));
}

#[test]
fn good_copy_of_an_absent_replica_is_named_and_after_a_discard_replaced() {
    let cluster = start_populated_cluster(3);
    cluster.run(&format!("fs setxattr user.a {MARKER} /b/link"));
    cluster.run("cluster transfer-leader --shard 0 --replica 0");
    wait_for_checkpoints(&cluster, 3, MARKER);
    let absent_pid = cluster.get_replica_status(0, 2)["pid"].as_u64().unwrap();
    send_signal(absent_pid, Signal::STOP);
    wait_until("s0r2 is excluded", || cluster.get_replica_status(0, 2)["is_excluded"] == true);
    // The restarts empty the block caches, from which the replicas would repair each other.
    let pids = [0, 1].map(|index| cluster.get_replica_status(0, index)["pid"].as_u64().unwrap());
    pids.into_iter().for_each(|pid| send_signal(pid, Signal::STOP));
    (0..2).for_each(|index| damage_markers(&get_disk_path(&cluster, index), MARKER));
    pids.into_iter().for_each(|pid| send_signal(pid, Signal::KILL));
    cluster.run("fs stat /");
    let output = cluster.run("cluster discard-damage --shard 0 --accept-data-loss");
    assert!(output.contains("s0r2 is absent") && output.contains("gave up 1 key"), "{output}");
    send_signal(absent_pid, Signal::CONT);
    cluster.run("cluster transfer-leader --shard 0 --replica 2");
    cluster.assert_fails("fs stat /b/link", 1, "ENOENT");
    cluster.run("fsck --repair");
}

struct LoopDevice(String);

impl Drop for LoopDevice {
    fn drop(&mut self) {
        _ = Command::new("losetup").args(["--detach", &self.0]).output();
    }
}

/// A loop device has its own page cache, which a write to its backing file does not update.
#[test]
fn verification_finds_damage_behind_the_page_cache() {
    let cluster = TestCluster::start("--shards 1 --capacity-gib 1");
    cluster.run("cluster down");
    let (disk_path, medium_path) = (get_disk_path(&cluster, 2), cluster.path().join("medium"));
    fs::rename(&disk_path, &medium_path).unwrap();
    let output = Command::new("losetup").args(["--find", "--show"]).arg(&medium_path).output();
    let Some(output) = output.ok().filter(|output| output.status.success()) else {
        return report_skipped_test("cannot attach a loop device");
    };
    let device = LoopDevice(String::from_utf8(output.stdout).unwrap().trim().into());
    symlink(&device.0, &disk_path).unwrap();
    cluster.run("cluster up");
    cluster.run(&format!("fs create /{MARKER}"));
    wait_for_checkpoints(&cluster, 3, MARKER);
    damage_markers(&medium_path, MARKER);
    assert!(!find_markers(&disk_path, MARKER).is_empty(), "the page cache lacks the intact block");
    cluster.run("fsck");
    assert_ne!(cluster.get_replica_status(0, 2)["integrity"]["repaired_count"], 0);
    cluster.run("cluster down");
}
