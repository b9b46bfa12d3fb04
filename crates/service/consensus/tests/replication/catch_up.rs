//! How a voter that lags beyond the retained log catches up.

use flushline_drive::Latency;
use flushline_protocol::Role;

use crate::cluster::{Cluster, millis};

/// HANG-90: operators and campaigns restart the leader once each follower has the frontier that they first
/// saw. That discarded the backlog of a follower that had only its snapshot, so it needed another one.
#[test]
fn follower_needs_no_second_snapshot_after_a_leader_restart() {
    let mut cluster = Cluster::new(5, 3, 30_000);
    let leader = cluster.wait_for_leader();
    let follower = (leader + 1) % 3;
    cluster.load_interval = Some(millis(2));
    cluster.network.latency = Latency::from_millis(15.0, 15.0);
    cluster.run_for(millis(200));
    // Too short for an exclusion, and too long for the retained log.
    cluster.isolate_replica(follower);
    cluster.run_for(millis(1000));
    cluster.network.blocked_links.clear();
    let required_lsn = cluster.get_node(leader).frontier().lsn;
    cluster.wait_until("the follower reports that it has caught up", |cluster| {
        let status = cluster.get_node(follower).get_status();
        assert!(status.membership.excluded.is_empty());
        status.role == Role::Follower && status.flushed >= required_lsn
    });
    let chunk_count = cluster.get_sent_count("snapshot-chunk");
    assert!(chunk_count > 100, "the transfer had only {chunk_count} chunks");

    cluster.power_off(leader);
    cluster.start_all();
    cluster.check_convergence();
    assert_eq!(cluster.get_sent_count("snapshot-chunk"), chunk_count);
}

#[test]
fn new_leader_sends_the_entries_that_it_has_archived_as_a_follower() {
    // The first limit is below the entries of the absence, and shows that the log alone does not suffice.
    for (archived_log_bytes, expects_snapshot) in [(0, true), (1 << 20, false)] {
        let mut cluster = Cluster::new(5, 5, 10_000);
        for index in 0..5 {
            cluster.power_off(index);
            cluster.replicas[index].config.store.archived_log_bytes = archived_log_bytes;
        }
        cluster.start_all();
        let leader = cluster.wait_for_leader();
        cluster.load_interval = Some(millis(2));
        cluster.run_for(millis(200));
        let follower = (leader + 1) % 5;
        cluster.power_off(follower);
        cluster.run_for(millis(1000));
        cluster.power_off(leader);
        cluster.wait_for_leader();
        let chunk_count = cluster.get_sent_count("snapshot-chunk");
        cluster.start_all();
        cluster.check_convergence();
        assert_eq!(cluster.get_sent_count("snapshot-chunk") > chunk_count, expects_snapshot);
    }
}
