//! The retransmission of snapshot chunks.

use flushline_drive::{DriveFault, Latency};
use flushline_protocol::{ConsensusMessage, Role};

use crate::cluster::{Cluster, millis};

/// Returns the number of chunks that a rebuild sends. `inject_fault` gets the receiver every 40 chunks.
fn count_sent_chunks(inject_fault: fn(&mut Cluster, usize)) -> u64 {
    let get_count = |cluster: &Cluster| cluster.get_sent_count("snapshot-chunk");
    let mut cluster = Cluster::new(5, 3, 30_000);
    let follower = (cluster.wait_for_leader() + 1) % 3;
    cluster.load_interval = None;
    cluster.network.latency = Latency::from_millis(15.0, 15.0);
    cluster.power_off(follower);
    cluster.apply_disk_fault(follower, DriveFault::Erase);
    cluster.start_all();
    for chunk_count in [40, 80, 120] {
        cluster.wait_until("the transfer advances", |cluster| get_count(cluster) >= chunk_count);
        inject_fault(&mut cluster, follower);
    }
    cluster.wait_until("the rebuild ends", |cluster| {
        cluster.get_node(follower).get_status().role == Role::Follower
    });
    get_count(&cluster)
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
