//! The forced start of running replicas, as `cluster resume` requests it, and the waits that need none.

use flushline_drive::{DriveFault, SectorDamage};
use flushline_protocol::{
    ConsensusMessage, Era, ForcedStart, IntegrityMessage, LogPosition, ReplicaIndex, Role,
};

use crate::cluster::{Cluster, millis};

/// Returns the request for a resumption with the replicas `indexes`.
fn build_forced_start(cluster: &mut Cluster, indexes: &[usize]) -> ForcedStart {
    let logs = Vec::from_iter(indexes.iter().map(|&index| cluster.get_node(index).get_status()));
    ForcedStart {
        stale_copies: Default::default(),
        members: Default::default(),
        era: Era(logs.iter().map(|log| log.term.era().0).max().unwrap() + 1),
        min_position: logs.iter().map(|log| log.flushed_position).max().unwrap(),
    }
}

fn force_replicas(cluster: &mut Cluster, indexes: &[usize], start: &ForcedStart) {
    for &index in indexes {
        let now = cluster.now;
        assert!(cluster.get_node(index).force_start(now, start));
    }
}

fn resume_shard(cluster: &mut Cluster, indexes: &[usize]) {
    let start = build_forced_start(cluster, indexes);
    force_replicas(cluster, indexes, &start);
}

fn wait_for_exclusions(cluster: &mut Cluster, expected_count: usize) {
    cluster.wait_until("replica 0 has applied the exclusions", |cluster| {
        cluster.get_node(0).get_status().membership.excluded.len() == expected_count
    });
}

/// Lets every connected replica apply all entries.
fn stop_load(cluster: &mut Cluster) {
    cluster.load_interval = None;
    cluster.run_for(millis(200));
}

fn damage_initial_table(cluster: &mut Cluster, index: usize) {
    let sector = Some(8 + cluster.replicas[index].config.store.log_bytes / 512 + 41);
    let damage = SectorDamage::Inverted;
    cluster.apply_disk_fault(index, DriveFault::DamageSector { damage, sector, seed: 1 });
}

/// Returns the indexes of a serving shard of three, the leader first.
fn list_from_leader(cluster: &mut Cluster) -> [usize; 3] {
    let leader = cluster.wait_for_leader();
    cluster.run_for(millis(100));
    [0, 1, 2].map(|offset| (leader + offset) % 3)
}

/// LOSS-8.
#[test]
fn forced_replicas_wait_for_the_most_advanced_one() {
    let mut cluster = Cluster::start_serving(1, 5);
    [3, 4].into_iter().for_each(|index| cluster.isolate_replica(index));
    wait_for_exclusions(&mut cluster, 2);
    stop_load(&mut cluster);
    [1, 2].into_iter().for_each(|index| cluster.power_off(index));
    cluster.apply_disk_fault(1, DriveFault::Erase);
    cluster.network.blocked_links.clear();
    cluster.run_for(millis(1));
    let start = build_forced_start(&mut cluster, &[0, 3, 4]);
    cluster.isolate_replica(0);
    cluster.start_replica(1);
    force_replicas(&mut cluster, &[0, 1, 3, 4], &start);
    cluster.run_for(millis(3000));
    assert_eq!(cluster.find_leader(), None);
    cluster.network.blocked_links.clear();
    cluster.check_progress();
    cluster.start_all();
    cluster.check_convergence();
}

/// HANG-6.
#[test]
fn excluded_member_that_never_restarted_counts_once_it_is_forced() {
    let mut cluster = Cluster::start_serving(2, 3);
    cluster.isolate_replica(2);
    wait_for_exclusions(&mut cluster, 1);
    cluster.power_off(0);
    cluster.network.blocked_links.clear();
    cluster.run_for(millis(2000));
    assert_eq!(cluster.find_leader(), None);
    resume_shard(&mut cluster, &[1, 2]);
    cluster.check_progress();
    cluster.start_all();
    cluster.check_convergence();
}

#[test]
fn invalid_repeated_and_outdated_forced_starts_change_nothing() {
    let mut cluster = Cluster::start_serving(3, 3);
    let start = build_forced_start(&mut cluster, &[0, 1, 2]);
    for era in [Era(0), Era(u64::MAX)] {
        let now = cluster.now;
        assert!(!cluster.get_node(0).force_start(now, &ForcedStart { era, ..start.clone() }));
    }
    force_replicas(&mut cluster, &[0, 1], &start);
    cluster.check_convergence();
    let term = cluster.get_node(0).term();
    force_replicas(&mut cluster, &[0, 1, 2], &start);
    cluster.check_convergence();
    assert_eq!((cluster.get_node(0).term(), term.era()), (term, start.era));
}

/// LOSS-9: the only good copy is on a follower that is behind the leader's frontier.
#[test]
fn new_era_keeps_the_last_good_copy() {
    for (seed, is_third_empty) in [(4, false), (5, true)] {
        let mut cluster = Cluster::new(seed, 3, 3000);
        let [damaged, lagging, third] = list_from_leader(&mut cluster);
        cluster.power_off(lagging);
        cluster.run_for(millis(100));
        stop_load(&mut cluster);
        cluster.get_node(damaged).store_mut().request_checkpoint();
        cluster.run_for(millis(200));
        [damaged, third].into_iter().for_each(|index| cluster.power_off(index));
        damage_initial_table(&mut cluster, damaged);
        cluster.apply_disk_fault(third, DriveFault::Erase);
        [damaged, lagging].into_iter().for_each(|index| cluster.start_replica(index));
        cluster.run_for(millis(500));
        resume_shard(&mut cluster, &[damaged, lagging]);
        if is_third_empty {
            cluster.run_for(millis(1000));
            cluster.start_all();
        }
        cluster.check_progress();
        cluster.start_all();
        cluster.check_convergence();
    }
}

/// HANG-7 and HANG-73. By the end of a slow verification, the leader repeats its chunks only every 2 s.
#[test]
fn forced_follower_without_space_for_two_trees_formats_without_the_absent_member() {
    [0, 10_000].into_iter().for_each(resume_with_full_follower);
}

fn resume_with_full_follower(verification_delay_ms: u64) {
    let mut cluster = Cluster::new(10, 3, 130_000);
    let [leader, lagging, absent] = list_from_leader(&mut cluster);
    cluster.power_off(lagging);
    cluster.run_for(millis(5000));
    cluster.power_off(absent);
    cluster.start_replica(lagging);
    cluster.run_for(millis(2000));
    resume_shard(&mut cluster, &[leader, lagging]);
    cluster.network.is_dropped = |message| {
        matches!(message, ConsensusMessage::Integrity(message, _)
            if matches!(**message, IntegrityMessage::VerificationResponse(_)))
    };
    cluster.run_for(millis(verification_delay_ms));
    cluster.network.is_dropped = |_| false;
    cluster.check_progress();
    cluster.start_all();
    cluster.check_convergence();
}

/// HANG-9. Only an operator may give up the copy of an absent voter.
#[test]
fn damage_is_passed_on_without_a_member_that_is_excluded_or_given_up() {
    for is_excluded in [true, false] {
        let mut cluster = Cluster::new(6, 3, 3000);
        let [damaged, empty, absent] = list_from_leader(&mut cluster);
        cluster.power_off(absent);
        cluster.run_for(millis(if is_excluded { 2000 } else { 0 }));
        stop_load(&mut cluster);
        [damaged, empty].into_iter().for_each(|index| cluster.power_off(index));
        damage_initial_table(&mut cluster, damaged);
        cluster.apply_disk_fault(empty, DriveFault::Erase);
        [damaged, empty].into_iter().for_each(|index| cluster.start_replica(index));
        if !is_excluded {
            cluster.run_for(millis(5000));
            assert_eq!(cluster.find_leader(), None);
            resume_shard(&mut cluster, &[damaged, empty]);
        }
        cluster.check_progress();
        assert!(cluster.get_node(empty).store().is_repairing());
    }
}

/// HANG-10.
#[test]
fn four_of_five_elect_after_the_fifth_returned_briefly_with_an_unsaved_entry() {
    let mut cluster = Cluster::start_serving(7, 5);
    stop_load(&mut cluster);
    (1..5).for_each(|index| cluster.power_off(index));
    cluster.submit_write(0);
    cluster.run_for(millis(50));
    cluster.power_off(0);
    (0..3).for_each(|index| cluster.start_replica(index));
    cluster.run_for(millis(1000));
    let mut get_position =
        |index| -> LogPosition { cluster.get_node(index).get_status().flushed_position };
    assert!(get_position(0) > get_position(1));
    cluster.power_off(0);
    (3..5).for_each(|index| cluster.start_replica(index));
    cluster.check_progress();
    cluster.start_all();
    cluster.check_convergence();
}

/// HANG-34: the leader of the new era is a member that the abandoned history has removed.
#[test]
fn returning_replica_ignores_the_removals_of_its_abandoned_history() {
    let mut cluster = Cluster::start_serving(8, 3);
    stop_load(&mut cluster);
    let oracle = cluster.oracle.clone();
    cluster.power_off(2);
    cluster.add_learner(Some(2)).unwrap();
    cluster.wait_until("replica 1 has applied the removal", |cluster| {
        cluster.get_node(1).get_status().membership.is_removed(ReplicaIndex(2))
    });
    cluster.get_node(1).store_mut().request_checkpoint();
    cluster.run_for(millis(200));
    [0, 1, 3].into_iter().for_each(|index| cluster.power_off(index));
    cluster.apply_disk_fault(0, DriveFault::Erase);
    cluster.oracle = oracle;
    [0, 2].into_iter().for_each(|index| cluster.start_replica(index));
    cluster.run_for(millis(500));
    resume_shard(&mut cluster, &[0, 2]);
    cluster.check_progress();
    cluster.start_replica(1);
    cluster.check_convergence();
    assert_eq!(cluster.get_node(1).get_status().role, Role::Follower);
}

/// HANG-38.
#[test]
fn only_copy_resumes_with_members_that_its_log_does_not_know() {
    let mut cluster = Cluster::start_serving(9, 3);
    stop_load(&mut cluster);
    (0..2).for_each(|index| cluster.power_off(index));
    let index = cluster.add_blank_replica(ReplicaIndex(3));
    cluster.run_for(millis(500));
    let members = [2, 3, 4].map(ReplicaIndex).into();
    let start = ForcedStart { members, ..build_forced_start(&mut cluster, &[2, index]) };
    force_replicas(&mut cluster, &[2, index], &start);
    cluster.check_progress();
    cluster.add_blank_replica(ReplicaIndex(4));
    cluster.check_convergence();
    assert_eq!(cluster.get_node(index).get_status().membership.voters, start.members);
}
