//! The window and the retransmission of snapshot chunks. All durations are virtual time.

use std::time::Duration;

use flushline_drive::{DriveFault, Latency, SectorDamage};
use flushline_protocol::{ConsensusMessage, Role};

use crate::cluster::{Cluster, limit_snapshot_window, millis};

/// Returns a cluster with round trips of 30 ms, and the follower that it rebuilds.
fn start_rebuild() -> (Cluster, usize) {
    let mut cluster = Cluster::new(5, 3, 30_000);
    let follower = (cluster.wait_for_leader() + 1) % 3;
    cluster.load_interval = None;
    cluster.network.latency = Latency::from_millis(15.0, 15.0);
    cluster.power_off(follower);
    cluster.apply_disk_fault(follower, DriveFault::Erase);
    cluster.start_all();
    (cluster, follower)
}

fn wait_for_chunks(cluster: &mut Cluster, chunk_count: u64) {
    cluster.wait_until("the transfer advances", |cluster| {
        cluster.get_sent_count("snapshot-chunk") >= chunk_count
    });
}

/// Returns the remaining duration, and the number of chunks that the whole rebuild has sent.
fn finish_rebuild(cluster: &mut Cluster, follower: usize) -> (Duration, u64) {
    let duration = cluster.wait_until("the rebuild ends", |cluster| {
        cluster.get_node(follower).get_status().role == Role::Follower
    });
    (duration, cluster.get_sent_count("snapshot-chunk"))
}

/// Returns the number of chunks that a rebuild sends in a window of 8. `inject_fault` gets the receiver
/// every 40 chunks.
fn count_sent_chunks(inject_fault: fn(&mut Cluster, usize)) -> u64 {
    limit_snapshot_window(8, || {
        let (mut cluster, follower) = start_rebuild();
        for chunk_count in [40, 80, 120] {
            wait_for_chunks(&mut cluster, chunk_count);
            inject_fault(&mut cluster, follower);
        }
        finish_rebuild(&mut cluster, follower).1
    })
}

/// HANG-80.
#[test]
fn late_response_repeats_one_chunk() {
    let delayed_count = count_sent_chunks(|cluster, follower| {
        cluster.replicas[follower].paused_until = cluster.now + millis(400);
        cluster.run_for(millis(400));
    });
    assert_eq!(delayed_count, count_sent_chunks(|_, _| {}) + 3);
}

#[test]
fn lost_window_is_repeated() {
    let lossy_count = count_sent_chunks(|cluster, _| {
        cluster.network.is_dropped =
            |message| matches!(message, ConsensusMessage::SnapshotChunk(_));
        cluster.run_for(millis(100));
        cluster.network.is_dropped = |_| false;
    });
    let repeated_count = lossy_count - count_sent_chunks(|_, _| {});
    assert!((3 * 8..=3 * 9).contains(&repeated_count), "{repeated_count} chunks were repeated");
}

#[test]
fn window_grows_on_a_long_link() {
    let (mut cluster, follower) = start_rebuild();
    wait_for_chunks(&mut cluster, 1);
    let (duration, chunk_count) = finish_rebuild(&mut cluster, follower);
    println!("{chunk_count} chunks in {duration:?}");
    assert_eq!(chunk_count, count_sent_chunks(|_, _| {}));
    assert!(duration < millis(30 * chunk_count / 8) / 2);
}

#[test]
fn only_lost_chunks_are_repeated_and_without_timeouts() {
    let (mut cluster, follower) = start_rebuild();
    wait_for_chunks(&mut cluster, 1);
    cluster.network.replica_losses.insert(follower, 0.1);
    let (duration, chunk_count) = finish_rebuild(&mut cluster, follower);
    println!("{chunk_count} chunks in {duration:?}");
    assert!(chunk_count < count_sent_chunks(|_, _| {}) * 12 / 10);
    // A timeout for each lost chunk would take 250 ms.
    assert!(duration < millis(250 * chunk_count / 10) / 4);
}

#[test]
fn long_transfer_resumes_after_a_long_partition() {
    let chunk_count = limit_snapshot_window(1, || {
        let (mut cluster, follower) = start_rebuild();
        wait_for_chunks(&mut cluster, 120);
        cluster.isolate_replica(follower);
        cluster.run_for(millis(7000));
        cluster.network.blocked_links.clear();
        finish_rebuild(&mut cluster, follower).1
    });
    assert!(chunk_count < count_sent_chunks(|_, _| {}) + 10, "{chunk_count} chunks were sent");
}

#[test]
fn receiver_flushes_as_chunks_arrive_and_waits_for_a_stalled_flush() {
    let (mut cluster, follower) = start_rebuild();
    let get_pending_bytes =
        |cluster: &Cluster| cluster.replicas[follower].drive.model().pending_bytes();
    let table_bytes = cluster.replicas[follower].config.store.table_bytes as u64;
    wait_for_chunks(&mut cluster, 1);
    cluster.apply_disk_fault(follower, DriveFault::StallFlushes);
    cluster.run_for(millis(3000));
    let pending_bytes = get_pending_bytes(&cluster);
    assert!((1..=50 * table_bytes).contains(&pending_bytes), "{pending_bytes} bytes are pending");
    cluster.apply_disk_fault(follower, DriveFault::ResumeFlushes);
    finish_rebuild(&mut cluster, follower);
    assert!(cluster.get_node(follower).store().used_bytes() > 75 * table_bytes);
    cluster.check_convergence();
}

/// A saturated leader runs its replication once for each batch of requests.
#[test]
fn busy_leader_sends_many_chunks_in_each_step() {
    let (mut cluster, follower) = start_rebuild();
    cluster.network.latency = Latency::from_millis(0.2, 0.2);
    wait_for_chunks(&mut cluster, 1);
    let (leader, mut step_count) = (cluster.wait_for_leader(), 0);
    while !cluster.get_node(follower).has_data() {
        cluster.replicas[leader].paused_until = cluster.now + millis(20);
        cluster.run_for(millis(20));
        step_count += 1;
    }
    let chunk_count = cluster.get_sent_count("snapshot-chunk");
    println!("{chunk_count} chunks in {step_count} steps");
    assert!(chunk_count > 4 * step_count, "{chunk_count} chunks in {step_count} steps");
}

#[test]
fn damage_that_the_leader_does_not_know_reaches_no_receiver() {
    let (mut cluster, follower) = start_rebuild();
    let leader = cluster.wait_for_leader();
    // The tables follow the log.
    let sector = Some((cluster.replicas[leader].config.store.log_bytes + (1 << 20)) / 512);
    let damage = SectorDamage::FlippedBit;
    cluster.apply_disk_fault(leader, DriveFault::DamageSector { damage, sector, seed: 1 });
    finish_rebuild(&mut cluster, follower);
    assert!(cluster.get_node(leader).get_status().integrity.repaired_count > 0);
    assert_eq!(cluster.get_node(follower).get_status().integrity.repaired_count, 0);
    cluster.check_convergence();
}
