//! `flushline changelog` on a real cluster.

mod common;
#[path = "changelog/namespace_copy.rs"]
mod namespace_copy;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use common::{TestCluster, report_skipped_test, wait_until};
use flushline_random::Random;
use namespace_copy::{NamespaceCopy, parse_listing};
use serde_json::{Value, json};

const SHARD_COUNT: u64 = 4;

/// Returns a cluster with the consumer `test`, or `None` if this process may not use the changelog.
fn start_cluster(options: &str) -> Option<TestCluster> {
    if !rustix::process::geteuid().is_root() {
        report_skipped_test("the changelog needs root");
        return None;
    }
    let cluster = TestCluster::start(options);
    cluster.run("changelog register test");
    Some(cluster)
}

fn read_records(cluster: &TestCluster, options: &str) -> Vec<Value> {
    let output = cluster.run(&format!("changelog read test {options}"));
    output.lines().map(|line| line.parse().unwrap()).collect()
}

fn acknowledge_record(cluster: &TestCluster, record: &Value) {
    cluster.run(&format!("changelog ack test {}", record["cursor"].as_str().unwrap()));
}

fn list_operations(records: &[Value]) -> Vec<&str> {
    records.iter().map(|record| record["op"].as_str().unwrap()).collect()
}

#[test]
fn cursor_of_any_record_resumes_after_it() {
    let Some(cluster) = start_cluster("--shards 1 --replicas 1") else { return };
    let mut client = cluster.start_batch_client();
    let id = client.call(json!({"op": "create", "path": [47, 255]}))["id"].clone();
    client.call(json!({"op": "setxattr", "path": [47, 255], "name": "user.a", "value": [254]}));
    let handle = client.call(json!({"op": "open", "path": [47, 255]}))["handle"].clone();
    client.call(json!({"op": "create", "path": "/a"}));
    client.call(json!({"op": "rename", "path": "/a", "to": [47, 255]}));
    assert_eq!(client.call(json!({"op": "unlink", "path": "/a"}))["error"], "ENOENT");
    client.call(json!({"op": "unlink", "path": [47, 255]}));
    client.call(json!({"op": "close", "handle": handle}));

    let records = read_records(&cluster, "");
    let expected = ["create", "setxattr", "create", "rename", "unlink", "free", "free"];
    assert_eq!(list_operations(&records), expected);
    assert_eq!((&records[0]["name"], &records[3]["replaced"]), (&json!([255]), &id));
    assert_eq!(records[6]["id"], id);
    assert_eq!(records[6]["inode"]["xattrs"], json!([["user.a", [254]]]));
    for (index, record) in records.iter().enumerate() {
        acknowledge_record(&cluster, record);
        acknowledge_record(&cluster, &records[0]);
        assert_eq!(list_operations(&read_records(&cluster, "")), expected[index + 1..]);
    }
    wait_until("the shard has deleted the records", || {
        let status: Value = cluster.run("changelog status").parse().unwrap();
        status["consumers"] == json!(["test"]) && status["shards"][0]["retained_bytes"] == 0
    });

    cluster.assert_fails("changelog ack test 12", 2, "expected the CURSOR of a record");
    cluster.assert_fails("changelog register a/b", 2, "expected a NAME");
    cluster.run("changelog unregister test");
    for command in ["read", "unregister"] {
        cluster.assert_fails(&format!("changelog {command} test"), 1, "is not registered");
    }
}

#[test]
fn restored_cluster_reports_a_gap_and_refuses_old_cursors() {
    let Some(cluster) = start_cluster("--shards 2 --replicas 1") else { return };
    cluster.run("fs mkdir /a --shard 1");
    let old_cursor = read_records(&cluster, "")[0]["cursor"].clone();
    let backup = cluster.path().join("backup");
    cluster.run(&format!("cluster backup {}", backup.display()));

    let restored = TestCluster::create();
    restored.run(&format!("cluster restore {}", backup.display()));
    let command = format!("changelog ack test {}", old_cursor.as_str().unwrap());
    restored.assert_fails(&command, 2, "on this cluster");
    let records = read_records(&restored, "");
    assert_eq!((list_operations(&records), &records[0]["shards"]), (vec!["gap"], &json!([0, 1])));
    assert_eq!(list_operations(&read_records(&restored, "")), ["gap"]);
    acknowledge_record(&restored, &records[0]);
    restored.run("fs create /a/file");
    assert_eq!(list_operations(&read_records(&restored, "")), ["create"]);
}

/// Few names make most calls conflict with those of other clients.
fn sample_request(random: &mut Random) -> Value {
    let mut sample_path = |names: &[&str]| {
        let depth = random.sample_below(3);
        let parents =
            String::from_iter((0..depth).map(|_| random.sample_choice(&["/a", "/b", "/c"])));
        format!("{parents}/{}", random.sample_choice(names))
    };
    let [directory, other_directory] = [(); 2].map(|()| sample_path(&["a", "b", "c"]));
    let [file, other_file] = [(); 2].map(|()| sample_path(&["e", "f"]));
    let path = sample_path(&["a", "b", "c", "e", "f"]);
    let value = "x".repeat(random.sample_choice(&[1, 20, 2000]));
    let mut request = match random.sample_below(17) {
        0..2 => {
            json!({"op": "mkdir", "path": directory, "shard": random.sample_below(SHARD_COUNT)})
        }
        2 => json!({"op": "mkdir", "path": directory, "stripes": 2}),
        3 => json!({"op": "rmdir", "path": directory}),
        4..6 => json!({"op": "rename", "path": directory, "to": other_directory}),
        6 => json!({"op": "create", "path": file}),
        7 => json!({"op": "symlink", "path": file, "target": "target"}),
        8 => json!({"op": "link", "path": file, "to": other_file}),
        9..11 => json!({"op": "rename", "path": file, "to": other_file}),
        11..13 => json!({"op": "unlink", "path": file}),
        13 => json!({"op": "setattr", "path": path, "gid": random.sample_below(9), "mtime_ns": 7}),
        14 => json!({"op": "setxattr", "path": path, "name": "user.a", "value": value}),
        15 => {
            json!({"op": "report_size", "path": file, "size": value.len(), "block_count": 1, "truncation_count": 1})
        }
        _ => json!({"op": "removexattr", "path": path, "name": "user.a"}),
    };
    request["durability"] = random.sample_choice(&["sync", "async"]).into();
    request
}

/// Applies and acknowledges up to 500 records, and returns their count.
fn consume_records(cluster: &TestCluster, copy: &mut NamespaceCopy) -> usize {
    let records = read_records(cluster, "--limit 500");
    records.iter().for_each(|record| copy.apply_record(record));
    records.last().into_iter().for_each(|record| acknowledge_record(cluster, record));
    records.len()
}

/// Takes the nightly's kinds of power loss in turn, other than those at crash points.
fn inject_power_loss(cluster: &TestCluster, index: u64) {
    let (replicas, preparation, shard_count) = [
        ("leader", None, 1),
        ("leader", Some(("freeze", None)), 1),
        ("all", Some(("stall-flush", Some("resume-flush"))), 1),
        ("all", None, 2),
        ("all", None, SHARD_COUNT),
    ][index as usize % 5];
    let shards = Vec::from_iter((index..index + shard_count).map(|shard| shard % SHARD_COUNT));
    let leaders = shards.iter().map(|&shard| cluster.wait_until_healthy(shard as usize));
    let targets =
        Vec::from_iter(shards.iter().zip(leaders).map(|(shard, leader)| match replicas {
            "leader" => format!("--shard {shard} --replica {leader}"),
            _ => format!("--shard {shard} --replica all"),
        }));
    let (before, after) = preparation.unzip();
    for action in [before, Some("power-off"), after.flatten(), Some("power-on")].iter().flatten() {
        targets.iter().for_each(|target| _ = cluster.run(&format!("fault {action} {target}")));
    }
}

/// `FLUSHLINE_CHANGELOG_FAULTS` sets the number of power losses.
#[test]
fn copy_from_the_changelog_equals_export_after_power_losses_and_growth() {
    let Some(cluster) = start_cluster("--shards 3 --disk simulated") else { return };
    let fault_count =
        std::env::var("FLUSHLINE_CHANGELOG_FAULTS").map_or(5, |text| text.parse().unwrap());
    let (is_stopped, success_count) = (AtomicBool::new(false), AtomicU64::new(0));
    let run_client = |seed| {
        let (mut client, mut random) = (cluster.start_batch_client(), Random::new(seed));
        while !is_stopped.load(Ordering::Relaxed) {
            let is_success = client.call(sample_request(&mut random))["ok"] == true;
            success_count.fetch_add(is_success.into(), Ordering::Relaxed);
        }
        client.call(json!({"op": "fsync"}));
    };
    let mut copy = NamespaceCopy::default();
    let mut consume_under_load = || {
        let min_count = success_count.load(Ordering::Relaxed) + 100;
        wait_until("more calls have succeeded", || {
            consume_records(&cluster, &mut copy);
            success_count.load(Ordering::Relaxed) >= min_count
        });
    };
    std::thread::scope(|scope| {
        let _stop_guard = StopGuard(&is_stopped);
        (0..6).for_each(|seed| _ = scope.spawn(move || run_client(seed)));
        consume_under_load();
        cluster.run("cluster add-shards 1");
        for index in 0..fault_count {
            consume_under_load();
            inject_power_loss(&cluster, index);
        }
        consume_under_load();
    });
    // A participant may resolve a transaction after its reply.
    wait_until("no transaction is in doubt", || {
        let status = cluster.get_status();
        let mut replicas = status["shards"]
            .as_array()
            .unwrap()
            .iter()
            .flat_map(|shard| shard["replicas"].as_array().unwrap());
        replicas.all(|replica| replica["in_doubt_count"].as_u64().unwrap_or(0) == 0)
    });
    let expected = parse_listing(&cluster.run("export /"));
    wait_until("every unlinked inode is freed", || {
        consume_records(&cluster, &mut copy) == 0 && copy.count_orphans() == 0
    });
    println!("{} entries after the records {:?}", expected.len(), copy.counts);
    let listing = copy.build_listing();
    listing.iter().zip(&expected).for_each(|(record, expected)| assert_eq!(record, expected));
    assert_eq!(listing.len(), expected.len());
}

/// Stops the clients also after a panic.
struct StopGuard<'a>(&'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}
