//! A batching leader sends its entries at once only to the followers that a quorum needs.

use std::time::Duration;

use crate::cluster::Cluster;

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
        // The commit also awaits two durable writes, whose latency is random.
        cluster.run_for(Duration::from_millis(9));
        let appended = cluster.get_node((leader + 3 - offset) % 3).get_status().appended;
        assert_eq!(appended, position.lsn, "phase_ms {phase_ms}");
        cluster.wait_until("the entry is committed", |cluster| {
            *cluster.get_node(leader).frontier() == position
        });
    }
}
