//! A replica returns with a history that an operator has abandoned.

use flushline_disk::Image;
use flushline_drive::{DriveFault, Latency, SectorDamage};
use flushline_protocol::{ConsensusMessage, Era, Role};

use crate::cluster::{Cluster, millis};

/// Saves every disk, lets the shard go on through `restart_count` restarts, and returns replicas 0
/// and 1 to the saved disks. All are left powered off, and replica 2 holds the abandoned history.
fn abandon_history(seed: u64, restart_count: u64) -> Cluster {
    abandon_history_after(seed, restart_count, |_| {})
}

/// `extend_history` adds the last steps of the abandoned history.
fn abandon_history_after(
    seed: u64,
    restart_count: u64,
    extend_history: fn(&mut Cluster),
) -> Cluster {
    let mut cluster = Cluster::start_serving(seed, 3);
    let load_interval = cluster.load_interval.take();
    cluster.run_for(millis(300));
    let oracle = cluster.oracle.clone();
    (0..2).for_each(|index| cluster.apply_disk_fault(index, DriveFault::SaveImage));
    cluster.load_interval = load_interval;
    for _ in 0..restart_count {
        (0..3).for_each(|index| cluster.power_off(index));
        cluster.start_all();
        cluster.check_progress();
    }
    cluster.run_for(millis(1 << (seed % 12)));
    extend_history(&mut cluster);
    (0..3).for_each(|index| cluster.power_off(index));
    (0..2).for_each(|index| cluster.apply_disk_fault(index, DriveFault::RestoreSavedImage));
    cluster.oracle = oracle;
    cluster
}

fn force_start(cluster: &mut Cluster, indexes: [usize; 2], min_new_era: Era) {
    start_forced_replicas(cluster, indexes, min_new_era);
    cluster.check_progress();
}

fn start_forced_replicas(cluster: &mut Cluster, indexes: [usize; 2], min_new_era: Era) {
    for index in indexes {
        let config = &mut cluster.replicas[index].config;
        (config.override_restart_rule, config.min_new_era) = (true, min_new_era);
        cluster.start_replica(index);
        cluster.replicas[index].config.override_restart_rule = false;
    }
}

#[test]
fn returning_replica_adopts_the_resumed_history() {
    for seed in 0..36 {
        let mut cluster = abandon_history(seed, seed / 12);
        force_start(&mut cluster, [0, 1], Era(0));
        cluster.run_for(millis(seed % 5 * 100));
        cluster.start_all();
        cluster.check_convergence();
    }
}

#[test]
fn second_resumption_fences_a_first_that_it_does_not_know() {
    let mut cluster = abandon_history(5, 0);
    let oracle = cluster.oracle.clone();
    cluster.apply_disk_fault(2, DriveFault::Erase);
    force_start(&mut cluster, [1, 2], Era(100));
    cluster.run_for(millis(500));
    (1..3).for_each(|index| cluster.power_off(index));
    cluster.apply_disk_fault(1, DriveFault::Erase);
    cluster.oracle = oracle;
    force_start(&mut cluster, [0, 1], Era(200));
    cluster.start_all();
    cluster.check_convergence();
}

/// LOSS-22: the replicas restart before a checkpoint covers the first entry of the era. With a frontier
/// from before the era, the leader would match its log with a disk that the era has fenced.
#[test]
fn restarted_leader_has_its_frontier_in_the_committed_era_before_any_acknowledgement() {
    let mut earlier_checkpoint_count = 0;
    for seed in 0..200 {
        let mut cluster = Cluster::start_serving(seed, 3);
        cluster.load_interval = None;
        cluster.run_for(millis(3000));
        let now = cluster.now;
        cluster.get_node(0).start_era(now);
        assert_eq!(cluster.wait_for_leader(), 0);
        let lsn = cluster.get_node(0).next_position().lsn;
        cluster.submit_write(0);
        cluster.wait_until("the write is flushed", |cluster| {
            cluster.get_node(0).get_status().flushed >= lsn
        });
        (0..3).for_each(|index| cluster.power_off(index));
        // No append then arrives before the isolation.
        cluster.network.latency = Latency::from_millis(5.0, 5.0);
        cluster.start_all();
        cluster
            .wait_until("replica 0 has opened its disk", |cluster| cluster.get_node(0).has_data());
        earlier_checkpoint_count += u32::from(cluster.get_node(0).frontier().term.era() == Era(0));
        cluster.wait_until("replica 0 leads", |cluster| {
            cluster.get_node(0).get_status().role == Role::Leader
        });
        cluster.isolate_replica(0);
        cluster.run_for(millis(50));
        assert!(!cluster.get_node(0).is_serving());
        assert_eq!(cluster.get_node(0).frontier().term.era(), Era(1));
    }
    assert!(earlier_checkpoint_count > 0, "every checkpoint preceded its power loss");
}

/// LOSS-22: no era has fenced the disk, whose log is ahead of the restored ones or behind them.
#[test]
fn unfenced_disk_with_reused_positions_neither_leads_nor_follows() {
    for (restart_count, is_shard_restarted) in [(1, false), (1, true), (2, false), (2, true)] {
        let mut cluster = abandon_history(7, restart_count);
        let abandoned_image = cluster.replicas[2].drive.model().durable_image().clone();
        cluster.apply_disk_fault(2, DriveFault::Erase);
        cluster.start_all();
        cluster.check_convergence();
        (if is_shard_restarted { 0..3 } else { 2..3 }).for_each(|index| cluster.power_off(index));
        cluster.replicas[2].drive.replace_image(abandoned_image);
        cluster.load_interval = None;
        cluster.start_all();
        cluster.run_for(millis(5000));
        assert_ne!(cluster.find_leader(), Some(2));
        if let Some(leader) = cluster.find_leader() {
            assert!(!cluster.get_node(leader).get_status().membership.excluded.is_empty());
            let now = cluster.now;
            cluster.get_node(leader).start_era(now);
        } else {
            (0..3).for_each(|index| cluster.power_off(index));
            force_start(&mut cluster, [0, 1], Era(0));
            cluster.start_all();
        }
        cluster.check_convergence();
    }
}

#[test]
fn new_era_fences_a_disk_whose_terms_a_restored_shard_has_reused() {
    for seed in 0..24 {
        let mut cluster = abandon_history(seed, 1 + seed / 12);
        let abandoned_image = cluster.replicas[2].drive.model().durable_image().clone();
        cluster.apply_disk_fault(2, DriveFault::Erase);
        cluster.start_all();
        cluster.check_convergence();
        let (leader, now) = (cluster.wait_for_leader(), cluster.now);
        cluster.get_node(leader).start_era(now);
        cluster.check_convergence();
        cluster.power_off(2);
        cluster.replicas[2].drive.replace_image(abandoned_image);
        cluster.start_all();
        cluster.check_convergence();
    }
}

/// Leaves replica 2 with a snapshot and an empty log.
fn rebuild_idle_replica(cluster: &mut Cluster) {
    let load_interval = cluster.load_interval.take();
    cluster.power_off(2);
    cluster.apply_disk_fault(2, DriveFault::Erase);
    cluster.start_all();
    cluster.run_for(millis(1200));
    assert!(cluster.get_node(2).has_data());
    cluster.load_interval = load_interval;
}

/// Returns a serving shard that has reused positions without an era, and the disk with their first
/// entries. From `seed` 24 on, that disk has them only in a snapshot.
fn reuse_positions(seed: u64) -> (Cluster, Image) {
    let mut cluster =
        abandon_history_after(seed, 1, if seed < 24 { |_| {} } else { rebuild_idle_replica });
    let abandoned_image = cluster.replicas[2].drive.model().durable_image().clone();
    cluster.apply_disk_fault(2, DriveFault::Erase);
    cluster.start_all();
    cluster.check_convergence();
    cluster.load_interval = None;
    cluster.run_for(millis(100));
    (cluster, abandoned_image)
}

/// LOSS-22: a leader with damage matches logs below its frontier, so only the samples fence the disk.
#[test]
fn leader_with_damage_does_not_continue_the_log_of_a_fenced_disk() {
    for seed in 0..48 {
        let (mut cluster, abandoned_image) = reuse_positions(seed);
        let (leader, now) = (cluster.wait_for_leader(), cluster.now);
        cluster.get_node(leader).start_era(now);
        cluster.run_for(millis(500));
        (0..3).for_each(|index| cluster.power_off(index));
        cluster.replicas[2].drive.replace_image(abandoned_image);
        let sector = Some(8 + cluster.replicas[0].config.store.log_bytes / 512 + 9);
        let invert_copies = |cluster: &mut Cluster| {
            let fault =
                DriveFault::DamageSector { damage: SectorDamage::Inverted, sector, seed: 1 };
            (0..2).for_each(|index| cluster.apply_disk_fault(index, fault));
        };
        invert_copies(&mut cluster);
        cluster.network.is_dropped =
            |message| matches!(message, ConsensusMessage::Append(append) if !append.is_repairing);
        cluster.start_all();
        cluster.run_for(millis(3000));
        cluster.network.is_dropped = |_| false;
        let leader = cluster.wait_for_leader();
        cluster.run_for(millis(2000));
        assert!(cluster.get_node(leader).store().is_repairing());
        invert_copies(&mut cluster);
        cluster.check_convergence();
    }
}

/// LOSS-22: the forced leader has no entry of an era, so its frontier does not fence the disk.
#[test]
fn resumption_from_a_replica_that_missed_the_era_fences_a_disk_with_reused_positions() {
    for seed in 0..48 {
        let (mut cluster, abandoned_image) = reuse_positions(seed);
        (0..3).for_each(|index| cluster.power_off(index));
        cluster.apply_disk_fault(1, DriveFault::Erase);
        cluster.replicas[2].drive.replace_image(abandoned_image);
        // The first entry of the era stays uncommitted until the disk has returned.
        cluster.network.is_dropped =
            |message| matches!(message, ConsensusMessage::SnapshotChunk(_));
        start_forced_replicas(&mut cluster, [0, 1], Era(200));
        cluster.wait_until("replica 0 leads", |cluster| {
            cluster.get_node(0).get_status().role == Role::Leader
        });
        cluster.start_replica(2);
        cluster.run_for(millis(500));
        cluster.network.is_dropped = |_| false;
        cluster.check_convergence();
    }
}
