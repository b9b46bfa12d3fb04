//! The restart rule, and the rebuilding of old, empty and corrupt disks.

use flushline_consensus::NodeError;
use flushline_drive::{DriveFault, Latency, SectorDamage};
use flushline_faults::CrashPoint;
use flushline_protocol::{ReplicaIndex, Role};
use flushline_store::StoreError;

use crate::cluster::{Cluster, limit_snapshot_window, millis};

/// Makes replica 1 forget entries whose only other copy is on the powered-off replica 0.
fn lose_acknowledged_entries(disk_fault: DriveFault) -> Cluster {
    let mut cluster = Cluster::start_serving(1, 3);
    cluster.apply_disk_fault(1, DriveFault::SaveImage);
    cluster.isolate_replica(2);
    cluster.run_for(millis(200));
    cluster.power_off(0);
    cluster.power_off(1);
    cluster.apply_disk_fault(1, disk_fault);
    cluster.network.blocked_links.clear();
    cluster.start_replica(1);
    cluster.run_for(millis(3000));
    cluster
}

#[test]
fn replica_with_an_old_or_empty_disk_waits_for_the_only_copy() {
    for disk_fault in [DriveFault::RestoreSavedImage, DriveFault::Erase] {
        let mut cluster = lose_acknowledged_entries(disk_fault);
        assert_eq!(cluster.find_leader(), None);
        let status = cluster.get_node(1).get_status();
        assert_eq!(
            (status.role, status.awaited_replicas),
            (Role::Restarting, vec![ReplicaIndex(0)])
        );
        cluster.start_all();
        cluster.check_convergence();
    }
}

#[test]
#[cfg(feature = "mutants")]
#[should_panic(expected = "safety: an applied entry changed")]
fn old_disk_loses_entries_without_the_restart_rule() {
    let scenario = || lose_acknowledged_entries(DriveFault::RestoreSavedImage);
    flushline_faults::Mutant::OldDiskVotes.activate_during(scenario).unwrap();
}

fn restart_with_override(cluster: &mut Cluster, index: usize) {
    cluster.kill_process(index);
    cluster.replicas[index].config.override_restart_rule = true;
    cluster.start_replica(index);
}

#[test]
fn override_replaces_the_answer_of_a_missing_peer() {
    let mut cluster = Cluster::start_serving(2, 3);
    cluster.power_off(0);
    restart_with_override(&mut cluster, 1);
    cluster.wait_for_leader();
    cluster.start_all();
    cluster.check_convergence();
}

#[test]
fn shard_with_two_empty_disks_waits_for_the_override() {
    let mut cluster = Cluster::start_serving(3, 3);
    cluster.load_interval = None;
    cluster.run_for(millis(100));
    (0..3).for_each(|index| cluster.power_off(index));
    (0..2).for_each(|index| cluster.apply_disk_fault(index, DriveFault::Erase));
    cluster.start_all();
    cluster.run_for(millis(3000));
    assert_eq!(cluster.find_leader(), None);
    let status = cluster.get_node(0).get_status();
    assert_eq!((status.role, status.awaited_replicas), (Role::Learner, vec![ReplicaIndex(2)]));
    restart_with_override(&mut cluster, 0);
    cluster.check_convergence();
}

#[test]
fn rebuild_survives_a_power_loss_at_each_snapshot_step() {
    for (index, point) in [
        (0, CrashPoint::SnapshotChunkSent),
        (1, CrashPoint::SnapshotChunkReceived),
        (1, CrashPoint::SnapshotInstalled),
    ] {
        let mut cluster = Cluster::start_serving(4, 3);
        cluster.network.loss_probability = 0.1;
        cluster.network.duplicate_probability = 0.1;
        cluster.power_off(1);
        cluster.apply_disk_fault(1, DriveFault::Erase);
        cluster.replicas[index].armed_point = Some(point);
        cluster.start_all();
        cluster
            .wait_until("the crash point fires", |cluster| cluster.replicas[index].node.is_none());
        cluster.start_all();
        cluster.check_convergence();
    }
}

#[test]
fn snapshot_that_outlasts_the_log_retention_is_followed_by_appends() {
    let mut cluster = Cluster::new(5, 3, 10_000);
    let follower = (cluster.wait_for_leader() + 1) % 3;
    cluster.load_interval = Some(millis(1));
    cluster.network.latency = Latency::from_millis(15.0, 15.0);
    cluster.power_off(follower);
    cluster.apply_disk_fault(follower, DriveFault::Erase);
    cluster.start_all();
    cluster.run_for(millis(200));
    cluster.wait_until("the follower catches up under load", |cluster| {
        cluster.get_node(follower).frontier().lsn.0 + 50 > cluster.oracle.applied_lsn().0
    });
    assert!(cluster.get_sent_count("snapshot-chunk") > 100);
    cluster.check_convergence();
}

#[test]
fn follower_without_space_for_two_trees_formats_its_disk() {
    let mut cluster = Cluster::new(10, 3, 130_000);
    let follower = (cluster.wait_for_leader() + 1) % 3;
    cluster.power_off(follower);
    cluster.run_for(millis(5000));
    cluster.start_all();
    cluster.wait_until("the follower rebuilds", |cluster| {
        cluster.get_node(follower).get_status().role == Role::Learner
    });
    cluster.check_convergence();
}

#[test]
fn follower_that_formatted_for_space_votes_when_the_leader_loses_its_disk() {
    let mut cluster = Cluster::new(10, 3, 130_000);
    let leader = cluster.wait_for_leader();
    let follower = (leader + 1) % 3;
    cluster.power_off(follower);
    cluster.run_for(millis(5000));
    cluster.network.latency = Latency::from_millis(3.0, 3.0);
    cluster.start_all();
    cluster.wait_until("the follower rebuilds", |cluster| {
        cluster.get_node(follower).get_status().role == Role::Learner
    });
    cluster.power_off(leader);
    cluster.apply_disk_fault(leader, DriveFault::Erase);
    cluster.run_for(millis(100));
    assert!(!cluster.get_node(follower).has_data());
    cluster.start_all();
    cluster.check_convergence();
}

#[test]
fn followers_without_space_format_their_disks_one_at_a_time() {
    limit_snapshot_window(8, check_sequential_formats);
}

fn check_sequential_formats() {
    for (replica_count, is_second_erased) in [(3, true), (5, false)] {
        let mut cluster = Cluster::new(11, replica_count, 130_000);
        let leader = cluster.wait_for_leader();
        let followers = [1, 2].map(|offset| (leader + offset) % usize::from(replica_count));
        cluster.run_for(millis(100));
        cluster.power_off(followers[0]);
        if !is_second_erased {
            cluster.power_off(followers[1]);
        }
        cluster.run_for(millis(5000));
        if is_second_erased {
            cluster.power_off(followers[1]);
            cluster.apply_disk_fault(followers[1], DriveFault::Erase);
        }
        cluster.network.latency = Latency::from_millis(3.0, 3.0);
        cluster.start_all();
        if is_second_erased {
            // The next election needs the vote of the follower that waits for space.
            cluster.run_for(millis(300));
            cluster.kill_process(leader);
            cluster.start_all();
        }
        let mut were_empty = [false; 2];
        cluster.wait_until("both followers are rebuilt", |cluster| {
            let are_empty = followers.map(|index| {
                let node = cluster.get_node(index);
                node.is_store_open() && !node.has_data()
            });
            assert_ne!(are_empty, [true; 2], "two of {replica_count} replicas have no data");
            were_empty = [0, 1].map(|index| were_empty[index] || are_empty[index]);
            were_empty == [true; 2] && are_empty == [false; 2]
        });
        cluster.check_convergence();
    }
}

fn corrupt_disk(cluster: &mut Cluster, index: usize) {
    cluster.run_for(millis(3000));
    for seed in 0..1000 {
        cluster.apply_disk_fault(index, DriveFault::CorruptSector { seed });
    }
}

#[test]
fn corrupt_leader_repairs_itself_while_running() {
    let mut cluster = Cluster::start_serving(6, 3);
    corrupt_disk(&mut cluster, 0);
    cluster.check_convergence();
    assert!(cluster.get_node(0).get_status().integrity.repaired_count > 0);
}

#[test]
fn corrupt_disk_is_not_formatted_while_a_peer_is_missing() {
    let mut cluster = Cluster::start_serving(7, 3);
    let damage = SectorDamage::FlippedBit;
    cluster.apply_disk_fault(1, DriveFault::DamageSector { damage, sector: Some(0), seed: 1 });
    cluster.power_off(2);
    cluster.kill_process(1);
    cluster.start_replica(1);
    cluster.run_for(millis(3000));
    assert!(!cluster.get_node(1).is_store_open());
    assert_eq!(cluster.get_node(1).get_status().awaited_replicas, [ReplicaIndex(2)]);
    cluster.start_all();
    cluster.check_convergence();
}

#[test]
fn sole_replica_with_a_corrupt_disk_fails_at_every_start() {
    let mut cluster = Cluster::start_serving(8, 1);
    corrupt_disk(&mut cluster, 0);
    // Without the copy of its identity, the disk could be foreign instead.
    let offset = 4096 + cluster.replicas[0].config.store.log_bytes;
    let mut copy = [0; 512];
    cluster.replicas[0].drive.model().durable_image().read_at(offset, &mut copy).unwrap();
    if !copy.starts_with(b"FLIDENT") {
        let (damage, sector) = (SectorDamage::Inverted, Some(offset / 512));
        cluster.apply_disk_fault(0, DriveFault::DamageSector { damage, sector, seed: 0 });
    }
    cluster.kill_process(0);
    for _ in 0..2 {
        cluster.start_all();
        cluster.run_for(millis(3000));
        let error = cluster.replicas[0].fatal_error.take();
        assert!(matches!(error, Some(NodeError::Store(StoreError::Corrupt { .. }))), "{error:?}");
    }
}

#[test]
fn shard_that_lost_every_disk_does_not_start_afresh() {
    for (replica_count, expected_error) in [(1, Some(StoreError::Unformatted.into())), (3, None)] {
        let mut cluster = Cluster::start_serving(9, replica_count);
        for index in 0..replica_count.into() {
            cluster.power_off(index);
            cluster.apply_disk_fault(index, DriveFault::Erase);
        }
        cluster.start_all();
        cluster.run_for(millis(3000));
        assert_eq!(cluster.find_leader(), None);
        assert_eq!(cluster.replicas[0].fatal_error, expected_error);
    }
}

#[test]
fn follower_that_restarts_with_a_full_log_rejoins_in_a_later_term() {
    let mut cluster = Cluster::start_serving(3, 3);
    cluster.kill_process(2);
    cluster.replicas[2].config.store.retained_log_bytes = 0;
    cluster.start_all();
    cluster.check_convergence();
    // Compactions cannot read, so checkpoints stop once the tree has too many runs.
    cluster.apply_disk_fault(2, DriveFault::BlockReads);
    let load_interval = cluster.load_interval.replace(std::time::Duration::from_micros(200));
    cluster.wait_until("the log is full", |cluster| !cluster.get_node(2).store().has_log_space());
    cluster.kill_process(2);
    cluster.apply_disk_fault(2, DriveFault::ResumeReads);
    cluster.load_interval = load_interval;
    let now = cluster.now;
    cluster.get_node(0).transfer_leadership(now, flushline_protocol::ReplicaIndex(1)).unwrap();
    cluster.wait_until("another replica leads", |cluster| cluster.find_leader() == Some(1));
    // The frames of a few recoveries take what the last entries have left of the log.
    cluster.isolate_replica(2);
    for _ in 0..10 {
        cluster.start_replica(2);
        cluster.wait_until("the store opens", |cluster| cluster.get_node(2).has_data());
        cluster.kill_process(2);
    }
    cluster.network.blocked_links.clear();
    cluster.start_all();
    cluster.check_convergence();
}
