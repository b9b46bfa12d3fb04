//! A batching leader sends its entries at once only to the followers that a quorum needs.

use std::time::Duration;

use crate::cluster::{Cluster, millis};

const STEP: Duration = Duration::from_micros(100);

/// Returns a cluster under load, and its leader.
fn start_cluster(replica_count: u8, is_batching: bool) -> (Cluster, usize) {
    let mut cluster = Cluster::start_serving(1, replica_count);
    let leader = cluster.wait_for_leader();
    cluster.get_node(leader).set_batching(is_batching);
    cluster.load_interval = Some(Duration::from_millis(2));
    cluster.run_for(Duration::from_secs(2));
    (cluster, leader)
}

#[test]
fn batching_saves_a_quarter_of_the_appends_and_all_replicas_converge() {
    for replica_count in [3, 5] {
        let [eager_count, deferred_count] = [false, true].map(|is_batching| {
            let (mut cluster, _) = start_cluster(replica_count, is_batching);
            let append_count = cluster.get_sent_count("append");
            cluster.check_convergence();
            append_count
        });
        assert!(4 * deferred_count < 3 * eager_count, "{deferred_count} of {eager_count} appends");
    }
}

#[test]
fn commits_do_not_wait_for_a_heartbeat_when_either_follower_fails() {
    for (offset, phase_ms) in
        [1, 2].into_iter().flat_map(|offset| [0, 10, 20, 30].map(|ms| (offset, ms)))
    {
        let (mut cluster, leader) = start_cluster(3, true);
        cluster.load_interval = None;
        cluster.run_for(Duration::from_millis(100 + phase_ms));
        cluster.isolate_replica((leader + offset) % 3);
        let position = cluster.get_node(leader).next_position();
        cluster.submit_write(leader);
        // The latency of the disks is random, so only the time in which none of them works is bounded.
        let (start, follower) = (cluster.now, (leader + 3 - offset) % 3);
        let mut idle_time = Duration::ZERO;
        while *cluster.get_node(leader).frontier() != position {
            let is_flushing = [leader, follower].into_iter().any(|index| {
                let status = cluster.get_node(index).get_status();
                let is_busy = cluster.replicas[index].drive.next_deadline().is_some();
                is_busy && status.flushed < status.appended
            });
            let is_deferred = cluster.get_node(follower).get_status().appended < position.lsn;
            assert!(!is_deferred || cluster.now - start < millis(9), "phase_ms {phase_ms}");
            idle_time += if is_flushing || is_deferred { Duration::ZERO } else { STEP };
            assert!(idle_time < millis(1), "phase_ms {phase_ms}");
            cluster.run_for(STEP);
        }
    }
}
