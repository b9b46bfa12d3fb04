//! `add-client`, `fence` and `clients`.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use flushline_protocol::{ClientNodeId, Name, NodeAccess};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::common::{BackgroundProcess, TestAgents, TestCluster, build_command, run_command};

fn add_client(cluster: &TestCluster, name: &str, options: &str) -> TempDir {
    let directory = TempDir::new().unwrap();
    write_client(cluster, name, directory.path(), options);
    directory
}

fn write_client(cluster: &TestCluster, name: &str, path: &Path, options: &str) {
    cluster.run(&format!("cluster add-client {name} {} {options}", path.display()));
}

#[track_caller]
fn run_as(node: &TempDir, arguments: &str, expected_code: i32) -> String {
    run_command(build_command(arguments).arg("--cluster").arg(node.path()), expected_code)
}

fn start_batch_client(node: &TempDir) -> BackgroundProcess {
    BackgroundProcess::spawn(build_command("fs batch --cluster").arg(node.path()))
}

#[track_caller]
fn assert_fenced(node: &TempDir, arguments: &str) {
    let message = run_as(node, arguments, 1);
    assert!(message.contains("fenced"), "{message}");
}

fn list_states(cluster: &TestCluster) -> Vec<String> {
    let list: Value = cluster.run("cluster clients --json").parse().unwrap();
    let clients = list["clients"].as_array().unwrap().iter();
    clients.map(|it| ["name", "state"].map(|key| it[key].as_str().unwrap()).join(" ")).collect()
}

#[test]
fn fence_stops_running_and_new_clients_of_one_node_until_it_is_readmitted() {
    let cluster = TestCluster::start("--shards 2 --replicas 1");
    let [fenced, other] = ["a", "b"].map(|name| add_client(&cluster, name, ""));
    let mut client = start_batch_client(&fenced);
    let lock = json!({"op": "lock", "path": "/file", "flock": true, "wait": true});
    let stat = json!({"op": "stat", "path": "/file"});
    assert_eq!(client.call(json!({"op": "create", "path": "/file"}))["ok"], true);
    for request in [&lock, &stat, &stat, &stat] {
        assert_eq!(client.call(request.clone())["ok"], true);
    }
    let mut waiter = start_batch_client(&other);
    waiter.send_json(lock);

    cluster.run("cluster fence a");
    assert_eq!(client.call(stat)["error"], "ESHUTDOWN");
    assert_eq!(waiter.receive_json()["ok"], true);
    assert_fenced(&fenced, "fs mkdir /late");
    assert_eq!(list_states(&cluster), ["a fenced", "b active"]);

    let new = TempDir::new().unwrap();
    let command = format!("cluster add-client a {}", new.path().display());
    cluster.assert_fails(&command, 2, "--readmit");
    cluster.run(&format!("{command} --readmit"));
    run_as(&new, "fs mkdir /readmitted", 0);
    assert_fenced(&fenced, "fs ls /");
    assert_eq!(cluster.list_names("/"), json!(["file", "readmitted"]));
}

#[test]
fn commands_reject_invalid_names_directories_and_restrictions() {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    let node = add_client(&cluster, "a", "");
    let (path, own_path) = (node.path().display(), cluster.path().display());
    cluster.assert_fails("cluster fence b", 2, "no client is named b");
    cluster.assert_fails(&format!("cluster add-client a/b {path}"), 2, "ASCII letters");
    cluster.assert_fails(&format!("cluster add-client b {own_path}"), 2, "without client.token");
    cluster.assert_fails(
        &format!("cluster add-client a {path} --read-only"),
        2,
        "other restrictions",
    );
    assert!(run_as(&node, "cluster fence a", 2).contains("the directory of a client node"));
    assert_eq!(list_states(&cluster), ["a active"]);
    fs::write(node.path().join("node.token"), "1:00").unwrap();
    assert!(run_as(&node, "fs ls /", 2).contains("64 hexadecimal digits"));
}

#[test]
fn restricted_nodes_get_the_errors_of_their_restrictions() {
    let cluster = TestCluster::start("--shards 2 --replicas 1");
    let (mut root, caller) =
        (cluster.start_batch_client(), json!({"uid": 0, "gid": 0, "groups": []}));
    for (path, mode) in [("/private", "700"), ("/public", "777")] {
        let request = json!({"op": "mkdir", "path": path, "mode": mode, "caller": caller});
        assert_eq!(root.call(request)["ok"], true);
    }
    let [squashed, read_only] = [("a", "--root-squash"), ("b", "--read-only")]
        .map(|(name, flag)| add_client(&cluster, name, flag));
    let [mut squashed, mut read_only] = [&squashed, &read_only].map(start_batch_client);
    let list = json!({"op": "readdir", "path": "/private", "caller": caller});
    let create = json!({"op": "create", "path": "/public/file", "caller": caller});
    assert_eq!(read_only.call(create.clone())["error"], "EROFS");
    assert_eq!(read_only.call(list.clone())["ok"], true);
    assert_eq!(squashed.call(list)["error"], "EACCES");
    assert_eq!(squashed.call(create)["ok"], true);
    // The client core sends requests of its own to place these directories.
    for index in 0..100 {
        let reply = squashed.call(json!({"op": "mkdir", "path": format!("/public/{index}")}));
        assert_eq!(reply["ok"], true, "{reply}");
    }
    let attributes = root.call(json!({"op": "stat", "path": "/public/file"}));
    assert_eq!([&attributes["uid"], &attributes["gid"]], [65_534; 2], "{attributes}");
}

#[test]
fn fence_with_a_shard_down_fences_the_others_and_succeeds_when_it_is_repeated() {
    let cluster = TestCluster::start("--shards 2 --replicas 1 --disk simulated");
    let node = add_client(&cluster, "a", "");
    cluster.run("fault power-off --shard 0 --replica all");
    crate::common::wait_until("shard 1 has saved the fence", || {
        cluster.assert_fails("cluster fence a --timeout 0.1", 4, "did not confirm");
        list_states(&cluster) == ["a partly fenced"]
    });
    cluster.run("fault power-on --shard 0 --replica all");
    cluster.run("cluster fence a");
    assert_eq!(list_states(&cluster), ["a fenced"]);
    assert_fenced(&node, "fs ls /");
}

#[test]
fn added_shard_gets_more_than_a_page_of_nodes_and_their_fences() {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    let directory = flushline_transport::ClusterDirectory::new(cluster.path());
    let deployment = flushline_agent::Deployment::attach(&directory).unwrap();
    let mut registry = flushline_agent::NodeRegistry::new(&deployment, crate::common::TIMEOUT);
    let build_name = |number| Name::new(format!("n{number}")).unwrap();
    for number in 1..=130 {
        let id = registry.add_node(&build_name(number), NodeAccess::default(), false).unwrap();
        assert_eq!(Some(id), ClientNodeId::new(number, NodeAccess::default()));
    }
    registry.fence_node(&build_name(129)).unwrap();
    cluster.run("cluster add-shards 1");
    let states = (1..=130).map(|n| format!("n{n} {}", if n == 129 { "fenced" } else { "active" }));
    assert_eq!(list_states(&cluster), Vec::from_iter(states));
}

#[test]
fn rotation_keeps_fences_and_the_nodes_that_get_their_new_files() {
    let agents = TestAgents::start(1);
    let cluster = agents.start_cluster("--shards 1 --replicas 1");
    let [fenced, updated, stale] = ["a", "b", "c"].map(|name| add_client(&cluster, name, ""));
    let names = updated.path().read_dir().unwrap().map(|entry| entry.unwrap().file_name());
    let expected = ["node.token", "tls.crt", "topology.toml"].map(Into::into);
    assert_eq!(BTreeSet::from_iter(names), expected.into());
    let mut client = start_batch_client(&updated);
    assert_eq!(client.call(json!({"op": "mkdir", "path": "/before"}))["ok"], true);

    cluster.run("cluster rotate-secrets");
    for (name, node) in [("a", &fenced), ("b", &updated)] {
        write_client(&cluster, name, node.path(), "");
    }
    cluster.run("cluster fence a");
    run_as(&stale, "fs ls /", 0);
    cluster.run("cluster rotate-secrets --finish");
    assert_eq!(client.call(json!({"op": "mkdir", "path": "/after"}))["ok"], true);
    assert_fenced(&fenced, "fs ls /");
    fs::copy(cluster.path().join("tls.crt"), stale.path().join("tls.crt")).unwrap();
    assert!(run_as(&stale, "fs ls /", 1).contains("token is not valid"));
}

#[test]
fn restored_cluster_with_the_same_secrets_accepts_no_token_of_the_original() {
    let (original, backup) =
        (TestCluster::start("--shards 1 --replicas 1"), TempDir::new().unwrap());
    let node = add_client(&original, "a", "");
    original.run(&format!("cluster backup {}", backup.path().display()));
    let restored = TestCluster::create();
    let [source, target] =
        [&original, &restored].map(|it| flushline_transport::ClusterDirectory::new(it.path()));
    source.copy_secrets_to(&target).unwrap();
    restored.run(&format!("cluster restore {}", backup.path().display()));
    assert_eq!(source.load_secrets().unwrap(), target.load_secrets().unwrap());
    assert_eq!(list_states(&restored), [""; 0]);
    fs::copy(restored.path().join("topology.toml"), node.path().join("topology.toml")).unwrap();
    assert!(run_as(&node, "fs ls /", 1).contains("token is not valid"));
}
