//! The throttle of a leader whose snapshot transfer blocks its checkpoints.

use std::time::Duration;

use flushline_consensus::ProposalPriority::High;
use flushline_drive::{DriveFault, Latency};

use crate::cluster::{Cluster, limit_snapshot_window, millis};

/// HANG-88. With a larger window the transfer would end before the log is full.
#[test]
fn priority_proposals_pass_the_throttle_until_their_reserve_is_used() {
    limit_snapshot_window(8, check_priority_reserve);
}

fn check_priority_reserve() {
    let mut cluster = Cluster::new(5, 3, 30_000);
    let leader = cluster.wait_for_leader();
    let follower = (leader + 1) % 3;
    cluster.network.latency = Latency::from_millis(30.0, 30.0);
    cluster.power_off(follower);
    cluster.apply_disk_fault(follower, DriveFault::Erase);
    cluster.apply_disk_fault(leader, DriveFault::FillHost);
    cluster.start_all();
    cluster.load_interval = Some(Duration::from_micros(100));
    cluster.wait_until("a repeated transfer throttles the leader", |cluster| {
        let node = cluster.get_node(leader);
        node.is_serving() && !node.has_capacity() && !node.store().is_full()
    });

    let mut proposal_count = 0;
    while cluster.get_node(leader).has_capacity_for(High) {
        assert!(!cluster.get_node(leader).has_capacity());
        cluster.submit_write(leader);
        proposal_count += 1;
    }
    assert!((100..5000).contains(&proposal_count), "{proposal_count} proposals have passed");
    cluster.run_for(millis(1));
    assert!(!cluster.get_node(leader).store().is_full());
    cluster.wait_until("the follower is rebuilt", |cluster| {
        cluster.get_node(follower).get_status().has_data
    });
}
