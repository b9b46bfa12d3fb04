//! Commands in a cluster directory whose files are outdated, or cannot be written.

use std::fs;

use super::common::{TestAgents, TestCluster, build_command, run_command};

/// WRONG-43
#[test]
fn directory_that_knows_only_removed_machines_stops_the_cluster() {
    let mut agents = TestAgents::start(1);
    let cluster = agents.start_cluster("--shards 1 --replicas 1");
    let names = ["deployment.toml", "topology.toml", "admin.token", "client.token", "tls.crt"];
    let outdated = cluster.copy_files(&names);
    cluster.run(&format!("cluster add-machine {}", agents.start_agent()));
    cluster.run(&format!("cluster remove-machine {}", agents.addresses[0]));
    run_command(build_command("cluster down --cluster").arg(outdated.path()), 0);
    assert!(!agents.agent_path(1).join("resume.toml").exists());
}

/// WRONG-44
#[test]
fn new_cluster_ignores_the_map_of_another_one() {
    let mut agents = TestAgents::start(3);
    let other = agents.start_cluster("--shards 1");
    other.run(&format!("cluster add-machine {}", agents.start_agent()));
    other.run(&format!("cluster drain-machine {}", agents.addresses[0]));
    let cluster = TestCluster::create();
    fs::copy(other.path().join("topology.toml"), cluster.path().join("topology.toml")).unwrap();
    cluster.run("cluster up --shards 1 --timeout 20");
    assert_eq!(cluster.get_status()["map_epoch"], 0);
}

/// WRONG-45
#[test]
fn change_that_nothing_can_store_fails() {
    let cluster = TestCluster::start("--shards 1");
    let paths = ["register.bin", "placement.lock"].map(|name| cluster.path().join(name));
    for path in &paths {
        fs::remove_file(path).and_then(|()| fs::create_dir(path)).unwrap();
    }
    cluster.assert_fails("cluster configure --rebuild-delay 7", 4, "cannot write");
    // The register alone keeps a change.
    fs::remove_dir(&paths[0]).unwrap();
    cluster.run("cluster configure --rebuild-delay 8");
    cluster.run("cluster down");
    fs::remove_dir(&paths[1]).unwrap();
    cluster.run("cluster up");
    assert!(cluster.run("cluster configure").starts_with("--rebuild-delay 8 "));
}

/// OTHER-38
#[test]
fn scrape_without_any_agent_keeps_the_map() {
    let agents = TestAgents::start(1);
    let cluster = agents.start_cluster("--shards 1 --replicas 1");
    cluster.run("cluster add-shards 1");
    cluster.run("cluster down");
    let monitor =
        cluster.copy_files(&["deployment.toml", "topology.toml", "monitor.token", "tls.crt"]);
    let read_map = || fs::read_to_string(monitor.path().join("topology.toml")).unwrap();
    let expected = read_map();
    run_command(build_command("cluster metrics --cluster").arg(monitor.path()), 0);
    assert_eq!(read_map(), expected);
}
