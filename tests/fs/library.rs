//! Corner cases of the Rust client.

use std::collections::BTreeSet;
use std::sync::mpsc;

use flushline_client::{
    Client, Durability, Errno, Error, Failure, Layout, Operation, ShardId, Success, XattrMode,
    spawn_detached,
};
use futures_util::FutureExt;
use futures_util::future::join_all;
use rustix::process::Signal;

use super::common::{TestCluster, send_signal};

/// WRONG-49.
#[test]
fn hidden_stripe_can_be_watched_and_the_root_exists_for_a_link() {
    let cluster = TestCluster::start("--shards 2 --replicas 1");
    let client = Client::connect(cluster.path()).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let layout = Layout { stripe_count: 2, first_shard: None };
        let id = client.create_directory_with_layout("/d", 0o755, layout).await.unwrap().value.id;
        client.watch(id.last_stripe()).await.unwrap();
        client.create_file("/file", 0o644).await.unwrap();
        let result = client.create_hard_link("/file", "/").await;
        assert!(matches!(result, Err(Error::Errno(Errno::EEXIST))), "{result:?}");
    });
}

/// LOSS-38.
#[test]
fn fsync_names_the_loss_that_a_dropped_fsync_has_received() {
    let cluster = TestCluster::start("--shards 1 --replicas 1 --disk simulated");
    let (client, runtime) =
        (Client::connect(cluster.path()).unwrap(), tokio::runtime::Runtime::new().unwrap());
    runtime.block_on(client.create_file("/saved", 0o644)).unwrap();
    cluster.run("fault stall-flush --shard 0 --replica all");
    let ((result_sender, results), (resume_sender, resumptions)) =
        (mpsc::channel(), mpsc::channel());
    let (writer, pid) = (
        client.with_durability(Durability::Async),
        cluster.get_replica_status(0, 0)["pid"].as_u64().unwrap(),
    );
    // The task continues on the I/O thread and blocks it, so that another client precedes the replay.
    send_signal(pid, Signal::STOP);
    spawn_detached(async move {
        let result = writer.create_file("/lost", 0o644).await;
        result_sender.send(result).unwrap();
        resumptions.recv().unwrap()
    });
    send_signal(pid, Signal::CONT);
    assert!(!results.recv().unwrap().unwrap().is_saved);
    cluster.run("fault power-off --shard 0 --replica all --strategy lose-all");
    cluster.run("fault power-on --shard 0 --replica all");
    cluster.run("fs mkdir /lost");
    assert!(client.fsync().now_or_never().is_none());
    resume_sender.send(()).unwrap();
    runtime.block_on(async {
        // It depends on the create, so the dropped fsync has returned before it does.
        _ = client.remove_file("/absent").await;
        let result = client.fsync().await;
        let Err(Error::Unsaved(unsaved)) = result else { panic!("fsync gave {result:?}") };
        assert_eq!(
            Vec::from_iter(unsaved.iter().map(|operation| operation.failure)),
            [Failure::Lost]
        );
        client.fsync().await.unwrap();
    });
}

#[test]
fn new_directories_avoid_a_dead_shard_and_deep_ones_stay_with_their_parents() {
    let cluster = TestCluster::start("--shards 4 --replicas 1 --disk simulated");
    cluster.run("fault power-off --shard 3 --replica all");
    let client = Client::connect(cluster.path()).unwrap();
    let create_chain = async |index| {
        let (mut path, mut shards) = (String::new(), BTreeSet::new());
        for _ in 0..6 {
            path += &format!("/d{index}");
            shards.insert(
                client.create_directory(&path, 0o755, None).await.unwrap().value.id.shard().0,
            );
        }
        shards
    };
    let chains =
        tokio::runtime::Runtime::new().unwrap().block_on(join_all((0..60).map(create_chain)));
    assert_eq!(BTreeSet::from_iter(chains.iter().flatten().copied()), [0, 1, 2].into());
    // A hash for each directory would give 2.7 shards for each chain.
    let shard_count: usize = chains.iter().map(BTreeSet::len).sum();
    assert!(shard_count < 2 * chains.len(), "{chains:?}");
}

#[test]
fn new_directories_avoid_a_full_shard() {
    let cluster = TestCluster::start("--shards 2 --replicas 1 --disk simulated");
    cluster.run("fs mkdir --shard 1 /full");
    cluster.run("fault fill-host --shard 1 --replica all");
    let client = Client::connect(cluster.path()).unwrap();
    let is_full = async || match client
        .execute(Operation::Statfs { shard: ShardId(1) })
        .await
        .unwrap()
        .success
    {
        Success::Usage { capacity_bytes, used_bytes, .. } => used_bytes == capacity_bytes,
        other => panic!("unexpected {other:?}"),
    };
    let create_file = async |index: u32| {
        let id = client.create_file(format!("/full/{index}"), 0o644).await?.value.id;
        client.setxattr(id, "user.value", vec![index as u8; 15_000], XattrMode::Create).await
    };
    let create_directories = async |client: &Client, prefix: String| {
        let calls =
            (0..20).map(|index| client.create_directory(format!("/{prefix}-{index}"), 0o755, None));
        let results = join_all(calls).await.into_iter();
        BTreeSet::from_iter(results.map(|result| Some(result.ok()?.value.id.shard().0)))
    };
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        // A checkpoint or a compaction can end the first refusals.
        for round in 0..1000 {
            // These leave answers in the client that say that both shards have space.
            create_directories(&client, format!("{round}-before")).await;
            join_all((round * 100..(round + 1) * 100).map(create_file)).await;
            if !is_full().await {
                continue;
            }
            let new_client = Client::connect(cluster.path()).unwrap();
            let shards = [
                create_directories(&client, format!("{round}-old")).await,
                create_directories(&new_client, format!("{round}-new")).await,
            ];
            if is_full().await {
                return assert_eq!(shards, [[Some(0)].into(), [Some(0)].into()]);
            }
        }
        panic!("shard 1 never stayed full");
    });
}
