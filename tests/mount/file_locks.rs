//! `flock` and `fcntl` locks on two mounts. Each script also runs on a local filesystem, which shows that it
//! expects what Linux does.

use std::fs;

use serde_json::json;

use super::Mounts;

fn run_python(mounts: &Mounts, arguments: &str) {
    fs::write(mounts.path().join("file_locks.py"), include_str!("../data/file_locks.py")).unwrap();
    mounts.run_script(&format!("python3 file_locks.py {arguments}"));
}

fn run_case(name: &str) {
    let Some(mounts) = Mounts::start("--shards 2 --replicas 1", &["python3"]) else { return };
    mounts.run_script("mkdir local");
    for directories in ["local local", "a b"] {
        run_python(&mounts, &format!("{name} {directories}"));
    }
}

#[test]
fn random_lock_calls_give_the_results_of_a_local_filesystem() {
    let Some(mounts) = Mounts::start("--shards 2 --replicas 1", &["python3"]) else { return };
    mounts.run_script("mkdir local");
    run_python(&mounts, "compare_random_calls a b local");
}

#[test]
fn close_and_exit_release_locks() {
    run_case("check_releases");
}

#[test]
fn waiters_are_woken_and_signals_interrupt_them() {
    run_case("check_waiters");
}

#[test]
fn locks_survive_power_losses_and_end_with_an_eviction() {
    let Some(mounts) = Mounts::start("--shards 1 --disk simulated", &["python3"]) else { return };
    let file = fs::File::create(mounts.path().join("a/file")).unwrap();
    let lock_file = |file: &fs::File| {
        rustix::fs::flock(file, rustix::fs::FlockOperation::NonBlockingLockExclusive)
    };
    lock_file(&file).unwrap();
    let other_file = fs::File::open(mounts.path().join("b/file")).unwrap();
    let mut client = mounts.cluster.start_batch_client();
    let request = json!({"op": "lock", "path": "/file", "flock": true, "shared": true});
    for is_whole_shard in [false, true] {
        mounts.cycle_power(0, is_whole_shard);
        assert_eq!(lock_file(&other_file), Err(rustix::io::Errno::AGAIN));
        assert_eq!(client.call(request.clone())["error"], "EAGAIN");
    }

    let holder = client.call(json!({"op": "test_lock", "path": "/file", "flock": true}));
    client.send_json(json!({"op": "lock", "path": "/file", "flock": true, "wait": true}));
    mounts
        .cluster
        .run(&format!("cluster evict --client {}", holder["conflict"]["client"].as_str().unwrap()));
    let handle = client.receive_json()["handle"].clone();
    assert_eq!(lock_file(&file), Err(rustix::io::Errno::IO));
    assert_eq!(lock_file(&other_file), Err(rustix::io::Errno::AGAIN));
    assert_eq!(client.call(json!({"op": "close", "handle": handle}))["ok"], true);
    drop(file);
    lock_file(&fs::File::open(mounts.path().join("a/file")).unwrap()).unwrap();
}
