//! `cluster backup` and `cluster restore`. Campaigns and scenarios test the cut under faults.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use serde_json::{Value, json};
use tempfile::TempDir;

use super::common::{TestAgents, TestCluster, wait_until};
use super::run_under_load;

fn write_backup(cluster: &TestCluster) -> TempDir {
    let directory = TempDir::new().unwrap();
    cluster.run(&format!("cluster backup {}", directory.path().display()));
    directory
}

fn restore_backup(directory: &Path, options: &str) -> TestCluster {
    let cluster = TestCluster::create();
    cluster.run(&format!("cluster restore {} {options}", directory.display()));
    cluster.run("fsck");
    cluster
}

fn create_file(cluster: &TestCluster, path: &str) -> u64 {
    let reply = cluster.start_batch_client().call(json!({"op": "create", "path": path}));
    reply["id"].as_str().unwrap().parse().unwrap()
}

fn read_cluster_id(backup: &TempDir) -> Value {
    let manifest = fs::read_to_string(backup.path().join("manifest.json")).unwrap();
    manifest.parse::<Value>().unwrap()["backup"]["cluster_id"].take()
}

#[test]
fn backup_under_load_restores_to_a_new_cluster() {
    let original = TestCluster::start("--shards 2");
    let mut backup = None;
    run_under_load(&original, || {
        wait_until("the load runs", || original.list_names("/")[2].is_string());
        backup = Some(write_backup(&original))
    });
    let (backup, later_id) = (backup.unwrap(), create_file(&original, "/later"));
    let original_names = original.list_names("/");
    for entry in backup.path().read_dir().unwrap() {
        assert_eq!(entry.unwrap().metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
    original.assert_fails(&format!("cluster backup {}", backup.path().display()), 2, "empty");
    original.assert_fails(&format!("cluster restore {}", backup.path().display()), 2, "already");
    drop(original);

    let restored = restore_backup(backup.path(), "--replicas 1");
    let names = restored.list_names("/");
    assert_eq!(names[2], "000002");
    assert!(original_names.as_array().unwrap().starts_with(names.as_array().unwrap()));
    assert!(create_file(&restored, "/later") > later_id + (1 << 40));
    restored.run("cluster down");
    restored.run("cluster up");
    restored.run("fs stat /later");
    assert_ne!(read_cluster_id(&write_backup(&restored)), read_cluster_id(&backup));
}

#[test]
fn backup_without_one_machine_restores_to_an_inventory() {
    let mut agents = TestAgents::start(3);
    let original = agents.start_cluster("--shards 2");
    for command in ["mkdir /a --shard 1", "create /a/f", "ln /a/f /link", "mv /a/f /g"] {
        original.run(&format!("fs {command}"));
    }
    let expected = original.run("fs stat / /a /g /link");
    agents.kill_agent(1);
    let backup = write_backup(&original);
    agents.restart_agent(1);
    drop(original);

    let options = format!("--inventory {}", agents.inventory_path().display());
    let restored = restore_backup(backup.path(), &options);
    agents.kill_agent(0);
    assert_eq!(restored.run("fs stat / /a /g /link"), expected);
    restored.run("fs mv /g /a/f");
}

#[test]
fn failed_backup_leaves_nothing_and_a_killed_one_is_replaced() {
    let cluster = TestCluster::start("--shards 2 --replicas 1 --disk simulated");
    let directory = TempDir::new().unwrap();
    let command = format!("cluster backup {}", directory.path().display());
    cluster.run("fault power-off --shard 1 --replica all");
    cluster.assert_fails(&format!("{command} --timeout 1"), 4, "has no serving leader");
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
    cluster.run("fs create /f");
    cluster.run("fault power-on --shard 1 --replica all");
    fs::write(directory.path().join("shard-7.records"), "partial").unwrap();
    cluster.run(&command);
    assert_eq!(directory.path().read_dir().unwrap().count(), 3);
    drop(cluster);
    assert_eq!(restore_backup(directory.path(), "").list_names("/"), json!(["f"]));
}

#[test]
fn invalid_backup_is_rejected_and_changes_nothing() {
    let backup = write_backup(&TestCluster::start("--shards 2 --replicas 1"));
    let (target, command) =
        (TestCluster::create(), format!("cluster restore {}", backup.path().display()));
    type Damage = fn(&[u8]) -> Option<Vec<u8>>;
    let cases: [(&str, Damage, &str); 5] = [
        ("shard-1.records", |bytes| Some(bytes[..bytes.len() - 1].into()), "is truncated"),
        ("shard-0.records", |bytes| Some([&bytes[..40], b"?", &bytes[41..]].concat()), "damaged"),
        ("shard-1.records", |_| None, "shard-1.records: No such file"),
        ("manifest.json", |bytes| Some(bytes[..100].into()), "the manifest is damaged"),
        ("manifest.json", |_| None, "an incomplete one"),
    ];
    for (name, damage, expected_message) in cases {
        let path = backup.path().join(name);
        let intact = fs::read(&path).unwrap();
        fs::remove_file(&path).unwrap();
        damage(&intact).inspect(|bytes| fs::write(&path, bytes).unwrap());
        target.assert_fails(&command, 2, expected_message);
        assert_eq!(target.path().read_dir().unwrap().count(), 0);
        fs::write(&path, intact).unwrap();
    }

    let disk_path = target.path().join("disks/s1r0.disk");
    fs::create_dir(target.path().join("disks")).unwrap();
    fs::write(&disk_path, "an older disk").unwrap();
    target.assert_fails(&command, 2, "s1r0.disk already exists");
    assert_eq!(target.path().join("disks").read_dir().unwrap().count(), 1);
    assert_eq!(fs::read(&disk_path).unwrap(), b"an older disk");
    fs::remove_file(disk_path).unwrap();
    target.run(&command);
}
