//! Calls by path beside another client's renames.

use std::sync::atomic::{AtomicBool, Ordering};

use flushline_client::{Client, Errno, Error};
use serde_json::json;

use super::common::TestCluster;

/// LOSS-6. The removal must not finish the directory that it is in, or enter those below it.
#[test]
fn removal_of_a_tree_stops_inside_a_directory_that_moves() {
    const FILE_COUNT: usize = 50_000;
    let cluster = TestCluster::start("--shards 2 --replicas 1");
    let paths =
        (0..FILE_COUNT).map(|index| format!("moved/f{index}")).chain(["moved/z/kept".into()]);
    let listing =
        String::from_iter(paths.map(|path| format!("{}\n", json!({"path": path, "kind": "file"}))));
    std::fs::write(cluster.path().join("listing"), listing).unwrap();
    cluster.run(&format!("import {}/listing /tree", cluster.path().display()));
    let client = Client::connect(cluster.path()).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (other, removal) = (client.open_session(), client.remove_tree("/tree"));
        let move_directory = async {
            let count_entries = async || {
                other
                    .stat_path("/tree/moved", flushline_client::FinalSymlink::Follow)
                    .await
                    .unwrap()
                    .size
            };
            while count_entries().await > FILE_COUNT as u64 {}
            other.rename_path("/tree/moved", "/moved", false).await.unwrap();
        };
        futures_util::future::join(removal, move_directory).await.0.unwrap();
        assert!(matches!(client.remove_directory("/tree").await, Err(Error::Errno(Errno::ENOENT))));
    });
    assert_eq!(cluster.list_names("/moved/z"), json!(["kept"]));
}

/// WRONG-4.
#[test]
fn calls_by_path_survive_an_atomic_replace() {
    let (cluster, is_finished) =
        (TestCluster::start("--shards 1 --replicas 1"), AtomicBool::new(false));
    cluster.run("fs create /name");
    let replies = std::thread::scope(|scope| {
        scope.spawn(|| {
            let mut writer = cluster.start_batch_client();
            // The count ends the loop if the other thread panics.
            for _ in (0..100_000).take_while(|_| !is_finished.load(Ordering::Relaxed)) {
                writer.call(json!({"op": "create", "path": "/next"}));
                writer.call(json!({"op": "rename", "path": "/next", "to": "/name"}));
            }
        });
        let mut reader = cluster.start_batch_client();
        let requests = (0..200).flat_map(|index| {
            [
                json!({"op": "listxattr", "path": "/name"}),
                json!({"op": "setattr", "path": "/name", "size": index}),
                json!({"op": "setxattr", "path": "/name", "name": "user.a", "value": "b"}),
                json!({"op": "open", "path": "/name"}),
                json!({"op": "link", "path": "/name", "to": format!("/link-{index}")}),
            ]
        });
        let replies =
            Vec::from_iter(requests.map(|request| (reader.call(request.clone()), request)));
        is_finished.store(true, Ordering::Relaxed);
        replies
    });
    assert_eq!(replies.iter().find(|(reply, _)| reply["ok"] != true), None);
}

/// Each level also has a directory with a file, so the removal turns around at every depth.
#[test]
fn removal_of_a_deep_tree_needs_a_bounded_number_of_reads_for_each_entry() {
    const DEPTH: usize = 400;
    let cluster = TestCluster::start("--shards 2 --replicas 1");
    let paths = (0..DEPTH).map(|depth| format!("{}a/file", "d/".repeat(depth)));
    let listing =
        String::from_iter(paths.map(|path| format!("{}\n", json!({"path": path, "kind": "file"}))));
    std::fs::write(cluster.path().join("listing"), listing).unwrap();
    cluster.run(&format!("import {}/listing /tree", cluster.path().display()));
    let count_reads = || -> f64 {
        let metrics = cluster.run("cluster metrics");
        let lines =
            metrics.lines().filter(|line| line.starts_with("flushline_read_requests_total{"));
        lines.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
    };
    let initial_count = count_reads();
    cluster.run("fs rm -r /tree");
    // One check of all ancestors for each step takes 800 reads for each level. The margin is for retransmissions.
    let read_count = count_reads() - initial_count;
    assert!(read_count < 300.0 * DEPTH as f64, "{read_count} reads");
    assert_eq!(cluster.list_names("/"), json!([]));
}

/// Small leaves are removed together. The others have too many entries, or a subdirectory.
#[test]
fn removal_of_a_wide_tree_removes_leaves_and_branches() {
    let cluster = TestCluster::start("--shards 2 --replicas 1");
    let paths = (0..100).flat_map(|index| match index % 10 {
        0 => Vec::from_iter((0..70).map(|file| format!("{index}/{file}"))),
        1 => vec![format!("{index}/a/file"), format!("{index}/b/file")],
        _ => vec![format!("{index}/file")],
    });
    let listing =
        String::from_iter(paths.map(|path| format!("{}\n", json!({"path": path, "kind": "file"}))));
    std::fs::write(cluster.path().join("listing"), listing).unwrap();
    cluster.run(&format!("import {}/listing /tree", cluster.path().display()));
    cluster.run("fs rm -r /tree");
    assert_eq!(cluster.list_names("/"), json!([]));
    cluster.run("fsck");
}
