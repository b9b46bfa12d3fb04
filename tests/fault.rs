//! The `fault` command on real processes. Each test first shows that the fault took effect.

mod common;

use std::time::Duration;

use common::{BackgroundProcess, TestCluster, wait_until};
use flushline_protocol::{AdminReply, AdminRequest};
use flushline_transport::{BlockingConnection, CallError, ClusterDirectory, Identity};
use serde_json::json;

/// How long a test observes that nothing arrives.
const SILENCE: Duration = Duration::from_millis(500);

fn start_cluster(replica_count: u8) -> (TestCluster, BackgroundProcess) {
    let cluster =
        TestCluster::start(&format!("--shards 1 --replicas {replica_count} --disk simulated"));
    let mut client = cluster.start_batch_client();
    assert_eq!(client.call(json!({"op": "create", "path": "/a"}))["saved"], true);
    (cluster, client)
}

fn inject_fault(cluster: &TestCluster, action: &str, replica: impl std::fmt::Display) -> String {
    cluster.run(&format!("fault {action} --shard 0 --replica {replica}"))
}

#[test]
fn power_loss_keeps_saved_operations_and_loses_unflushed_ones() {
    let (cluster, mut client) = start_cluster(3);
    inject_fault(&cluster, "stall-flush", "all");
    let reply = client.call(json!({"op": "create", "path": "/b", "durability": "async"}));
    assert_eq!(reply["saved"], false, "{reply}");
    drop(client);
    inject_fault(&cluster, "power-off --strategy lose-all", "all");
    assert!(inject_fault(&cluster, "power-off", 0).contains("skipped"));
    inject_fault(&cluster, "power-on", "all");
    assert_eq!(cluster.list_names("/"), json!(["a"]));
    cluster.run(&format!("replay {}", cluster.path().display()));
}

#[test]
fn kill_keeps_the_disk_cache() {
    let (cluster, mut client) = start_cluster(1);
    inject_fault(&cluster, "stall-flush", 0);
    client.call(json!({"op": "create", "path": "/b", "durability": "async"}));
    drop(client);
    for action in ["kill", "resume-flush", "power-on"] {
        inject_fault(&cluster, action, 0);
    }
    assert_eq!(cluster.list_names("/"), json!(["a", "b"]));
}

#[test]
fn power_loss_is_silent_until_power_on() {
    let (cluster, _) = start_cluster(1);
    let directory = ClusterDirectory::new(cluster.path());
    let connector = directory.load_connector(Identity::Admin).unwrap();
    let address = directory.load_topology().unwrap().get_address(Default::default()).unwrap();
    let [mut first, mut second] = [(); 2].map(|()| {
        let mut connection = BlockingConnection::new(address, &connector).unwrap();
        connection.call::<AdminReply>(&AdminRequest::GetCounters, common::TIMEOUT).unwrap();
        connection
    });
    inject_fault(&cluster, "power-off", 0);
    let result = first.call::<AdminReply>(&AdminRequest::GetCounters, SILENCE);
    assert!(matches!(result, Err(CallError::TimedOut { .. })), "{result:?}");
    inject_fault(&cluster, "power-on", 0);
    let result = second.receive_reply::<AdminReply>(common::TIMEOUT);
    assert!(matches!(result, Err(CallError::Closed { .. })), "{result:?}");
}

#[test]
fn sync_reply_waits_for_the_end_of_the_fault() {
    let (cluster, mut client) = start_cluster(1);
    for (index, (start, end)) in [
        ("stall-flush", "resume-flush"),
        ("freeze", "thaw"),
        ("freeze --at log.flush-completed", "thaw"),
        ("pause", "resume"),
        ("degrade-network --loss-percent 100", "restore-network"),
        ("drop create-reply --count 1000", "restore-network"),
        ("fill-disk", "free-disk"),
    ]
    .into_iter()
    .enumerate()
    {
        inject_fault(&cluster, start, "leader");
        client.send_json(json!({"op": "create", "path": format!("/{index}")}));
        assert_eq!(client.read_line(SILENCE), None, "{start}");
        inject_fault(&cluster, end, "leader");
        assert_eq!(client.receive_json()["saved"], true, "{start}");
    }
}

#[test]
fn shard_fails_over_and_the_old_leader_rejoins() {
    let (cluster, mut client) = start_cluster(3);
    let mut names = vec!["a".to_owned()];
    for (start, end) in [
        ("power-off", "power-on"),
        ("power-off", "power-on --old-disk"),
        ("kill", "power-on --empty-disk"),
        ("freeze", "thaw"),
        ("pause", "resume"),
        ("partition", "restore-network"),
        ("partition --one-way", "restore-network"),
    ] {
        let old_leader = cluster.wait_until_healthy(0);
        inject_fault(&cluster, start, old_leader);
        let name = format!("b{}", names.len());
        let reply = client.call(json!({"op": "create", "path": format!("/{name}")}));
        assert_eq!(reply["saved"], true, "{start}: {reply}");
        names.push(name);
        assert_ne!(cluster.get_status()["shards"][0]["leader"], old_leader, "{start}");
        inject_fault(&cluster, end, old_leader);
        cluster.run(&format!("cluster transfer-leader --shard 0 --replica {old_leader}"));
        assert_eq!(cluster.list_names("/"), json!(names), "{start}");
    }
}

#[test]
fn lost_duplicated_and_reordered_messages_cause_no_error() {
    let (cluster, mut client) = start_cluster(3);
    inject_fault(
        &cluster,
        "degrade-network --loss-percent 5 --duplicate-percent 30 --max-delay-ms 10",
        "all",
    );
    inject_fault(&cluster, "jump-clock 600000", "leader");
    for (from, to) in [("/a", "/b"), ("/b", "/a")].repeat(10) {
        let reply = client.call(json!({"op": "rename", "path": from, "to": to}));
        assert_eq!(reply["ok"], true, "{reply}");
    }
}

#[test]
fn failed_flush_restarts_the_server() {
    let (cluster, mut client) = start_cluster(1);
    inject_fault(&cluster, "fail-flush", 0);
    assert_eq!(client.call(json!({"op": "create", "path": "/b"}))["saved"], true);
    let last_exit = cluster.get_replica_status(0, 0)["last_exit"].to_string();
    assert!(last_exit.contains("injected flush failure"), "{last_exit}");
}

#[test]
fn status_shows_an_in_doubt_transaction_and_its_waiter() {
    let cluster = TestCluster::start("--shards 2 --replicas 1 --disk simulated");
    let [mut first, mut second] = [(); 2].map(|()| cluster.start_batch_client());
    cluster.run("fault freeze --at transaction.decision-executed --shard 1 --replica 0");
    first.send_json(json!({"op": "mkdir", "path": "/a", "shard": 1}));
    wait_until("the transaction is in doubt", || {
        cluster.run("cluster status").contains("the decision of shard 1")
    });
    second.send_json(json!({"op": "create", "path": "/a"}));
    wait_until("the create waits", || cluster.run("cluster status").contains(" waits for c"));
    wait_until("shard 1 is frozen", || cluster.get_replica_status(1, 0)["is_frozen"] == true);
    cluster.run("fault thaw --shard 1 --replica 0");
    assert_eq!(first.receive_json()["ok"], true);
    assert_eq!(second.receive_json()["error"], "EEXIST");
    wait_until("the locks are released", || cluster.get_replica_status(0, 0)["lock_count"] == 0);
}

#[test]
fn invalid_faults_exit_with_2() {
    let cluster = TestCluster::start("--shards 1 --replicas 1 --allow-faults");
    for (arguments, expected) in [
        ("fault kill --shard 1 --replica all", "no replica s1r0"),
        ("fault kill --shard 1 --replica leader", "no replica s1r0"),
        ("fault kill --shard 0 --replica 1", "no replica s0r1"),
        ("fault kill --shard 0 --replica first", "expected `leader`, `all` or a replica index"),
        ("fault kill --shard 0", "--replica"),
        ("fault freeze --at never --shard 0 --replica 0", "log.write-submitted"),
        ("fault power-off --strategy some --shard 0 --replica 0", "lose-all"),
        ("fault power-off --shard 0 --replica 0", "--disk simulated"),
    ] {
        cluster.assert_fails(arguments, 2, expected);
    }
    assert_eq!(cluster.get_replica_status(0, 0)["is_serving"], true);
}

#[test]
fn concurrent_network_faults_all_take_effect() {
    const SHARD_COUNT: usize = 4;
    let cluster = &TestCluster::start(&format!("--shards {SHARD_COUNT} --disk simulated"));
    let leaders: [_; SHARD_COUNT] = std::array::from_fn(|shard| cluster.wait_until_healthy(shard));
    std::thread::scope(|scope| {
        for (shard, leader) in leaders.iter().enumerate() {
            let arguments = format!("fault partition --shard {shard} --replica {leader}");
            scope.spawn(move || cluster.run(&arguments));
        }
    });
    for (shard, leader) in leaders.into_iter().enumerate() {
        wait_until("the partitioned leader steps down", || {
            cluster.get_replica_status(shard, leader)["is_serving"] == false
        });
    }
}

#[test]
fn dead_links_are_bypassed_and_shown_until_they_work_again() {
    let cluster = TestCluster::start("--shards 2 --replicas 3 --disk simulated");
    cluster.run("fs mkdir /s1 --shard 1");
    cluster.run("fs create /a");
    for peers in ["clients", "other-shards", "one-replica"] {
        inject_fault(&cluster, &format!("partition --one-way --peers {peers}"), "leader");
    }
    cluster.run("fs mv /a /s1/a");
    assert_eq!(cluster.list_names("/s1"), json!(["a"]));
    let expected_lines =
        ["a client at 127.0.0.1 cannot reach s0r", ": cannot reach s1r", ": cannot reach s0r"];
    wait_until("the status shows each bad link", || {
        let status = cluster.run("cluster status");
        expected_lines.iter().all(|line| status.contains(line))
    });
    inject_fault(&cluster, "restore-network", "all");
    wait_until("the status shows no bad link between servers", || {
        !cluster.run("cluster status").contains("bad link: cannot reach")
    });
}
