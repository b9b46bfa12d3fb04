//! `flock` and `fcntl` locks on two mounts. Most scripts also run on a local filesystem, which shows that they
//! expect what Linux does.

use std::fs;
use std::os::unix::fs::FileExt;

use serde_json::json;

use super::Mounts;
use super::common::wait_until;
use super::data::DataMounts;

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
    let Some(mounts) = DataMounts::start("--shards 1 --disk simulated", &[]) else { return };
    let file = fs::File::create(mounts.path().join("a/file")).unwrap();
    let lock_file = |file: &fs::File| {
        rustix::fs::flock(file, rustix::fs::FlockOperation::NonBlockingLockExclusive)
    };
    lock_file(&file).unwrap();
    file.write_all_at(b"data", 0).unwrap();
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
    wait_until("the evicted holder can no longer write", || {
        file.write_all_at(b"late", 0)
            .is_err_and(|error| error.raw_os_error() == Some(rustix::io::Errno::IO.raw_os_error()))
    });
    assert_eq!(lock_file(&file), Err(rustix::io::Errno::IO));
    assert_eq!(lock_file(&other_file), Err(rustix::io::Errno::AGAIN));
    assert_eq!(client.call(json!({"op": "close", "handle": handle}))["ok"], true);
    drop(file);
    let file = fs::File::open(mounts.path().join("a/file")).unwrap();
    lock_file(&file).unwrap();
}

#[test]
fn evicted_holder_can_neither_truncate_nor_punch_a_hole() {
    let Some(mounts) = DataMounts::start("--shards 1 --replicas 1", &[]) else { return };
    let file = fs::File::create(mounts.path().join("a/file")).unwrap();
    rustix::fs::flock(&file, rustix::fs::FlockOperation::LockExclusive).unwrap();
    file.write_all_at(b"data", 0).unwrap();
    file.sync_all().unwrap();
    let request = json!({"op": "test_lock", "path": "/file", "flock": true});
    let holder = mounts.cluster.start_batch_client().call(request);
    let holder_id = holder["conflict"]["client"].as_str().unwrap();
    mounts.cluster.run(&format!("cluster evict --client {holder_id}"));
    wait_until("the evicted holder can no longer write", || {
        rustix::io::pwrite(&file, b"data", 0) == Err(rustix::io::Errno::IO)
    });
    // The first call that meets the eviction can fail with `ESHUTDOWN` instead.
    for _ in 0..2 {
        let mode = rustix::fs::FallocateFlags::PUNCH_HOLE | rustix::fs::FallocateFlags::KEEP_SIZE;
        assert!(rustix::fs::fallocate(&file, mode, 0, 4).is_err());
        assert!(file.set_len(0).is_err());
    }
    assert_eq!(fs::read(mounts.path().join("b/file")).unwrap(), b"data");
}

/// `FLUSHLINE_POWER_LOSS_COUNT=20` gives the full run.
#[test]
fn sqlite_on_two_mounts_keeps_every_committed_row_across_power_losses() {
    let Some(mounts) = DataMounts::start("--shards 2 --disk simulated", &["python3"]) else {
        return;
    };
    let power_loss_count =
        std::env::var("FLUSHLINE_POWER_LOSS_COUNT").map_or(4, |text| text.parse().unwrap());
    std::thread::scope(|scope| {
        let writers = scope.spawn(|| run_python(&mounts, "check_sqlite a b"));
        let stop_path = mounts.path().join("stop");
        let _stop_guard = StopFile(&stop_path);
        let count_rows =
            || fs::metadata(mounts.path().join("commits")).map_or(0, |file| file.len());
        for index in 0..=power_loss_count {
            let min_count = count_rows() + 5;
            wait_until("more rows are committed", || {
                count_rows() >= min_count || writers.is_finished()
            });
            if index < power_loss_count {
                mounts.cycle_power(index % 2, index % 4 >= 2);
            }
        }
        println!("{} rows across {power_loss_count} power losses", count_rows());
    });
}

/// Creates its file when it is dropped, also by a panic.
struct StopFile<'a>(&'a std::path::Path);

impl Drop for StopFile<'_> {
    fn drop(&mut self) {
        _ = fs::write(self.0, "");
    }
}
