//! A disk returns with a history that an operator has abandoned.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::{Value, json};
use tempfile::TempDir;

use super::common::{TestCluster, run_command};

fn copy_disk(source: &Path, target: &Path) {
    run_command(Command::new("cp").arg("--sparse=always").args([source, target]), 0);
}

fn create_file(cluster: &TestCluster, path: &str) -> Value {
    cluster.start_batch_client().call(json!({"op": "create", "path": path}))["id"].take()
}

/// Makes the returned replica lead, so that its own records answer.
fn assert_history_is_fenced(cluster: &TestCluster) {
    cluster.run("cluster transfer-leader --shard 0 --replica 1");
    assert_eq!(cluster.list_names("/"), json!(["saved"]));
    cluster.run("fsck");
}

#[test]
fn replica_that_was_absent_at_a_resume_is_rebuilt() {
    for election_count in [0, 2] {
        let cluster = TestCluster::start("--shards 1 --disk simulated");
        cluster.run("fault power-off --shard 0 --replica 2");
        for index in 0..election_count {
            cluster.run(&format!("cluster transfer-leader --shard 0 --replica {}", 1 - index));
        }
        let mut client = cluster.start_batch_client();
        let abandoned_id = client.call(json!({"op": "create", "path": "/abandoned"}))["id"].take();
        cluster.run("fault power-off --shard 0 --replica 0");
        cluster.run("fault power-off --shard 0 --replica 1");
        cluster.run("fault power-on --shard 0 --replica 0 --disk empty");
        cluster.run("fault power-on --shard 0 --replica 2");
        super::common::wait_until("the shard resumes", || {
            cluster
                .build_command("cluster resume --accept-data-loss")
                .output()
                .unwrap()
                .status
                .success()
        });
        let reply = client.call(json!({"op": "create", "path": "/granted-before"}));
        assert_eq!(reply["ok"], true, "{reply}");
        cluster.run("fs rm /granted-before");
        assert_ne!(create_file(&cluster, "/saved"), abandoned_id);
        cluster.run("fault power-on --shard 0 --replica 1");
        assert_history_is_fenced(&cluster);
    }
}

#[test]
fn newer_disk_that_returns_after_an_accepted_rollback_is_rebuilt() {
    let cluster = TestCluster::start("--shards 1 --capacity-gib 1");
    let get_path = |name: &str| cluster.path().join("disks").join(name);
    let copy_disks = |source: &str, target: &str| {
        cluster.run("cluster down");
        for index in 0..3 {
            let [source, target] =
                [source, target].map(|extension| get_path(&format!("s0r{index}.{extension}")));
            copy_disk(&source, &target);
        }
    };
    copy_disks("disk", "old");
    cluster.run("cluster up");
    for index in [1, 2, 0] {
        cluster.run(&format!("cluster transfer-leader --shard 0 --replica {index}"));
    }
    let abandoned_id = create_file(&cluster, "/abandoned");
    copy_disks("disk", "new");
    copy_disks("old", "disk");
    cluster.run("cluster up");
    cluster.run("cluster accept-rollback --shard 0 --accept-data-loss");
    assert_ne!(create_file(&cluster, "/saved"), abandoned_id);
    cluster.run("cluster down");
    copy_disk(&get_path("s0r1.new"), &get_path("s0r1.disk"));
    cluster.run("cluster up");
    assert_history_is_fenced(&cluster);
}

#[test]
fn repair_corrects_the_directory_renames_that_a_rollback_has_half_undone() {
    let cluster = TestCluster::start("--shards 2 --replicas 1 --capacity-gib 1");
    cluster.run("fs mkdir --shard 1 /p /a");
    cluster.run("fs mkdir --shard 0 /a/b /p/twice");
    cluster.run("fs create /a/file /a/b/file /p/twice/file");
    let [disk, copy] = ["disks/s1r0.disk", "copy"].map(|name| cluster.path().join(name));
    cluster.run("cluster down");
    copy_disk(&disk, &copy);
    cluster.run("cluster up");
    for paths in ["/a/b /p/b", "/a /p/b/a", "/p/twice /twice"] {
        cluster.run(&format!("fs mv {paths}"));
    }
    assert_eq!(cluster.run("fsck").trim(), "clean: 5 directories, 3 files, 7 entries");
    cluster.run("cluster down");
    copy_disk(&copy, &disk);
    // It fails, unless it sees the shard serve before its peer has answered.
    cluster.build_command("cluster --timeout 2 up").output().unwrap();
    cluster.run("cluster accept-rollback --shard 1 --accept-data-loss");
    cluster.assert_fails("fsck", 1, "flushline fsck --repair");
    let output = cluster.run("fsck --repair");
    assert!(output.contains("with 2 names") && output.contains("its own ancestor"), "{output}");
    assert_eq!(cluster.run("fsck").trim(), "clean: 6 directories, 3 files, 8 entries");
    assert_eq!(cluster.list_names("/p"), json!([]));
    cluster.run("fs stat /twice/file");
}

#[test]
fn disk_of_the_original_cluster_is_foreign_to_a_restored_one() {
    let (original, backup) = (TestCluster::start("--shards 1"), TempDir::new().unwrap());
    original.run(&format!("cluster backup {}", backup.path().display()));
    create_file(&original, "/abandoned");
    original.run("cluster down");
    let restored = TestCluster::create();
    restored.run(&format!("cluster restore {}", backup.path().display()));
    create_file(&restored, "/saved");
    restored.run("cluster down");
    let [source, target] =
        [&original, &restored].map(|cluster| cluster.path().join("disks/s0r1.disk"));
    fs::rename(source, target).unwrap();
    restored.run("cluster up");
    assert_eq!(restored.get_replica_status(0, 1)["role"], "foreign");
    restored.run("cluster replace-replica --shard 0 --replica 1");
    assert_history_is_fenced(&restored);
}
