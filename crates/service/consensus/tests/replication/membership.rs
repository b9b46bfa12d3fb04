//! Exclusion, replacement, restarts without all voters, and the identity of disks and processes.

use flushline_consensus::MembershipError;
use flushline_drive::DriveFault;
use flushline_protocol::{ClusterId, MembershipChange, ReplicaIndex, Role};

use crate::cluster::{Cluster, millis};

fn wait_for_voters(cluster: &mut Cluster, expected: &[u8]) {
    cluster.wait_until("the leader has applied the expected voters", |cluster| {
        cluster.find_leader().is_some_and(|leader| {
            let voters = cluster.get_node(leader).get_status().membership.voters;
            voters.iter().map(|index| &index.0).eq(expected)
        })
    });
}

fn wait_for_role(cluster: &mut Cluster, index: usize, expected: Role) {
    cluster.wait_until("the replica has the expected role", |cluster| {
        cluster.get_node(index).get_status().role == expected
    });
}

/// Returns a shard of three in which replica 0 leads, and replica 2 is isolated and excluded.
fn exclude_third_replica(seed: u64) -> Cluster {
    let mut cluster = Cluster::start_serving(seed, 3);
    (0..2).for_each(|index| cluster.apply_disk_fault(index, DriveFault::SaveImage));
    cluster.isolate_replica(2);
    wait_for_voters(&mut cluster, &[0, 1]);
    cluster
}

fn restart_replica(cluster: &mut Cluster, index: usize, disk_fault: Option<DriveFault>) {
    cluster.power_off(index);
    disk_fault.into_iter().for_each(|fault| cluster.apply_disk_fault(index, fault));
    cluster.start_replica(index);
}

fn check_stalled(cluster: &mut Cluster) {
    cluster.run_for(millis(100));
    let applied = cluster.oracle.applied_lsn();
    cluster.run_for(millis(4000));
    assert_eq!(cluster.oracle.applied_lsn(), applied);
}

#[test]
fn voters_restart_without_an_excluded_member_which_then_returns() {
    for restarted in [&[0][..], &[1], &[0, 1]] {
        let mut cluster = exclude_third_replica(1);
        restarted.iter().for_each(|&index| restart_replica(&mut cluster, index, None));
        cluster.check_progress();
        // This disk is from before the exclusion.
        restart_replica(&mut cluster, 1, Some(DriveFault::RestoreSavedImage));
        cluster.check_progress();
        cluster.network.blocked_links.clear();
        wait_for_voters(&mut cluster, &[0, 1, 2]);
        let leader = cluster.wait_for_leader();
        cluster.power_off(leader);
        cluster.check_progress();
    }
}

/// Replica 0 proposes to exclude 2 and is then cut off. Replica 1 commits with 2 and forgets that.
fn restart_during_uncommitted_exclusion() -> Cluster {
    let mut cluster = Cluster::start_serving(2, 3);
    let load_interval = cluster.load_interval.take();
    cluster.run_for(millis(100));
    cluster.apply_disk_fault(1, DriveFault::SaveImage);
    cluster.isolate_replica(2);
    let appended = cluster.get_node(0).get_status().appended;
    cluster.run_for(millis(1400));
    cluster.isolate_replica(0);
    cluster.run_for(millis(200));
    assert!(cluster.get_node(0).get_status().appended > appended);
    cluster.network.blocked_links.retain(|&(from, to)| from == 0 || to == 0);
    cluster.run_for(millis(500));
    cluster.load_interval = load_interval;
    cluster.check_progress();
    cluster.power_off(2);
    restart_replica(&mut cluster, 1, Some(DriveFault::RestoreSavedImage));
    cluster.network.blocked_links.clear();
    cluster.run_for(millis(3000));
    cluster
}

#[test]
fn restart_waits_for_a_member_whose_exclusion_is_not_committed() {
    let mut cluster = restart_during_uncommitted_exclusion();
    assert_eq!(cluster.get_node(1).get_status().awaited_replicas, [ReplicaIndex(2)]);
    cluster.start_all();
    cluster.check_convergence();
}

#[test]
#[cfg(feature = "mutants")]
#[should_panic(expected = "safety:")]
fn trusting_an_uncommitted_exclusion_loses_entries() {
    let mutant = flushline_faults::Mutant::UncommittedExclusionCounts;
    mutant.activate_during(restart_during_uncommitted_exclusion).unwrap();
}

#[test]
fn excluded_member_replaces_a_lost_voter_only_if_an_operator_forces_it() {
    for forced in [1, 2] {
        let mut cluster = exclude_third_replica(3);
        cluster.power_off(0);
        cluster.network.blocked_links.clear();
        check_stalled(&mut cluster);
        cluster.replicas[forced].config.override_restart_rule = true;
        restart_replica(&mut cluster, forced, None);
        wait_for_voters(&mut cluster, &[1, 2]);
        cluster.start_all();
        cluster.check_convergence();
    }
}

#[test]
fn one_of_two_voters_with_a_blank_disk_elects_the_other() {
    let mut cluster = exclude_third_replica(4);
    restart_replica(&mut cluster, 0, Some(DriveFault::Erase));
    cluster.check_progress();
    cluster.network.blocked_links.clear();
    cluster.check_convergence();
}

#[test]
fn blank_voter_never_elects_the_excluded_member() {
    for has_answered in [false, true] {
        let mut cluster = exclude_third_replica(11);
        cluster.network.blocked_links = [(1, 2), (2, 1)].into();
        restart_replica(&mut cluster, 0, Some(DriveFault::Erase));
        if has_answered {
            wait_for_role(&mut cluster, 0, Role::Learner);
        }
        cluster.power_off(1);
        check_stalled(&mut cluster);
        cluster.network.blocked_links.clear();
        cluster.start_all();
        cluster.check_convergence();
    }
}

#[test]
fn returning_member_is_soon_a_voter_again() {
    let measure_inclusion = |seed| {
        let mut cluster = exclude_third_replica(seed);
        cluster.network.blocked_links.clear();
        let start_time = cluster.now;
        wait_for_voters(&mut cluster, &[0, 1, 2]);
        cluster.now - start_time
    };
    let mut durations: Vec<_> = (0..50).map(measure_inclusion).collect();
    durations.sort();
    println!("inclusion: p50 {:?}, maximum {:?}", durations[25], durations[49]);
    assert!(durations[49] < millis(500));
}

#[test]
fn four_of_five_restart_with_one_old_disk_but_not_with_a_blank_one() {
    for disk_fault in [DriveFault::RestoreSavedImage, DriveFault::Erase] {
        let mut cluster = Cluster::start_serving(5, 5);
        cluster.apply_disk_fault(1, DriveFault::SaveImage);
        (3..5).for_each(|index| cluster.power_off(index));
        cluster.check_progress();
        (0..3).for_each(|index| cluster.power_off(index));
        cluster.apply_disk_fault(1, disk_fault);
        [1, 3, 4].into_iter().for_each(|index| cluster.start_replica(index));
        check_stalled(&mut cluster);
        cluster.start_replica(2);
        if matches!(disk_fault, DriveFault::Erase) {
            check_stalled(&mut cluster);
        } else {
            cluster.check_progress();
        }
        cluster.start_all();
        cluster.check_convergence();
    }
}

#[test]
fn old_disk_keeps_its_floor_when_its_only_witness_returns_blank() {
    let mut cluster = Cluster::start_serving(12, 5);
    cluster.apply_disk_fault(1, DriveFault::SaveImage);
    (3..5).for_each(|index| cluster.isolate_replica(index));
    cluster.check_progress();
    cluster.power_off(0);
    cluster.power_off(1);
    cluster.network.blocked_links.retain(|&(from, to)| from == 2 || to == 2);
    cluster.apply_disk_fault(1, DriveFault::RestoreSavedImage);
    cluster.start_replica(1);
    wait_for_role(&mut cluster, 1, Role::Follower);
    restart_replica(&mut cluster, 2, Some(DriveFault::Erase));
    cluster.network.blocked_links.clear();
    check_stalled(&mut cluster);
    cluster.start_all();
    cluster.check_convergence();
}

#[test]
fn leader_that_misses_a_restart_does_not_count_the_forgotten_acknowledgement() {
    let mut cluster = Cluster::start_serving(6, 5);
    cluster.apply_disk_fault(4, DriveFault::SaveImage);
    (1..4).for_each(|index| cluster.apply_disk_fault(index, DriveFault::StallFlushes));
    cluster.run_for(millis(100));
    let applied = cluster.oracle.applied_lsn();
    cluster.network.blocked_links.extend([(0, 4), (4, 0)]);
    restart_replica(&mut cluster, 4, Some(DriveFault::RestoreSavedImage));
    cluster.run_for(millis(400));
    assert_ne!(cluster.get_node(4).get_status().role, Role::Restarting);
    cluster.apply_disk_fault(3, DriveFault::ResumeFlushes);
    cluster.run_for(millis(200));
    assert!(cluster.get_node(0).is_serving());
    assert_eq!(cluster.oracle.applied_lsn(), applied);
}

#[test]
fn every_member_is_replaced_under_load() {
    for replica_count in [1, 3] {
        let mut cluster = Cluster::start_serving(7, replica_count);
        for replaced in 0..replica_count {
            cluster.add_learner(Some(replaced.into())).unwrap();
            wait_for_voters(&mut cluster, &Vec::from_iter(replaced + 1..=replaced + replica_count));
            cluster.run_for(millis(50));
            assert_eq!(cluster.get_node(replaced.into()).get_status().role, Role::Removed);
            cluster.power_off(replaced.into());
        }
        // A checkpoint now holds the membership, and a blank disk names only removed members.
        cluster.run_for(millis(3000));
        let last = cluster.replicas.len() - 1;
        (replica_count.into()..last).for_each(|index| restart_replica(&mut cluster, index, None));
        restart_replica(&mut cluster, last, (replica_count > 1).then_some(DriveFault::Erase));
        cluster.check_convergence();
        cluster.start_replica(0);
        cluster.run_for(millis(1000));
        assert_eq!(cluster.get_node(0).get_status().role, Role::Removed);
    }
}

#[test]
fn unsafe_changes_are_refused_and_a_learner_can_be_cancelled() {
    let mut cluster = Cluster::start_serving(8, 3);
    let [leader, follower, learner, unknown] = [0, 1, 3, 4].map(ReplicaIndex);
    let add = |member, replaces| MembershipChange::AddLearner { member, replaces };
    let remove = MembershipChange::Remove;
    assert_eq!(
        cluster.get_node(1).change_membership(remove(leader)),
        Err(MembershipError::NotServing)
    );
    for (change, expected) in [
        (remove(follower), Err(MembershipError::TooFewCopies(3))),
        (add(unknown, None), Err(MembershipError::NotNextIndex(unknown))),
        (add(learner, Some(unknown)), Err(MembershipError::UnknownMember(unknown))),
        (add(learner, Some(follower)), Ok(())),
        (add(unknown, Some(follower)), Err(MembershipError::AlreadyReplaced(follower))),
        (remove(learner), Ok(())),
        (add(learner, None), Err(MembershipError::NotNextIndex(learner))),
    ] {
        assert_eq!(cluster.get_node(0).change_membership(change), expected, "{change:?}");
        let repeated = cluster.get_node(0).change_membership(change);
        assert_eq!(repeated, expected.and(Err(MembershipError::ChangeInProgress)));
        cluster.run_for(millis(100));
    }
}

#[test]
fn shard_that_has_used_every_index_refuses_learners_and_rebuilds_in_place() {
    let mut cluster = Cluster::start_serving(13, 3);
    let add = |index| MembershipChange::AddLearner { member: ReplicaIndex(index), replaces: None };
    for index in 3..u8::MAX {
        for change in [add(index), MembershipChange::Remove(ReplicaIndex(index))] {
            cluster.wait_until("the leader accepts the change", |cluster| {
                cluster.get_node(0).change_membership(change).is_ok()
            });
        }
    }
    cluster.run_for(millis(100));
    let (member, replaces) = (ReplicaIndex(u8::MAX), Some(ReplicaIndex(2)));
    let change = MembershipChange::AddLearner { member, replaces };
    cluster.get_node(0).change_membership(change).unwrap();
    let last = cluster.add_blank_replica(member);
    wait_for_voters(&mut cluster, &[0, 1, u8::MAX]);
    for index in [0, 2, u8::MAX] {
        let expected = Err(MembershipError::NotNextIndex(ReplicaIndex(index)));
        assert_eq!(cluster.get_node(0).change_membership(add(index)), expected);
    }
    let now = cluster.now;
    cluster.get_node(0).transfer_leadership(now, member).unwrap();
    assert_eq!(cluster.wait_for_leader(), last);
    restart_replica(&mut cluster, last, Some(DriveFault::Erase));
    cluster.check_convergence();
}

#[test]
fn override_does_not_apply_to_a_later_use_of_the_restart_rule() {
    let mut cluster = Cluster::start_serving(14, 3);
    cluster.power_off(2);
    cluster.replicas[1].config.override_restart_rule = true;
    restart_replica(&mut cluster, 1, None);
    wait_for_role(&mut cluster, 1, Role::Follower);
    // A superseded process must satisfy the rule again.
    let twin = cluster.add_replica(ReplicaIndex(1), cluster.initial_image.clone());
    wait_for_role(&mut cluster, 1, Role::Restarting);
    cluster.power_off(twin);
    check_stalled(&mut cluster);
    assert_eq!(cluster.get_node(1).get_status().awaited_replicas, [ReplicaIndex(2)]);
}

#[test]
fn peers_of_a_replica_with_a_foreign_disk_restart_and_serve() {
    let mut cluster = Cluster::start_serving(9, 3);
    (0..3).for_each(|index| cluster.power_off(index));
    cluster.replicas[0].config.cluster = ClusterId(1);
    cluster.start_all();
    cluster.check_progress();
    assert_eq!(cluster.get_node(0).get_status().role, Role::Foreign);
    cluster.replicas[0].config.cluster = ClusterId(0);
    restart_replica(&mut cluster, 0, None);
    cluster.check_convergence();
}

#[test]
fn two_processes_of_one_member_never_both_count() {
    let mut cluster = Cluster::new(10, 3, 10);
    let leader = cluster.wait_for_leader();
    let [cloned, other] = [1, 2].map(|offset| (leader + offset) % 3);
    let twin = cluster.add_replica(ReplicaIndex(cloned as u8), cluster.initial_image.clone());
    cluster.network.blocked_links.extend([(leader, cloned), (other, cloned)]);
    cluster.run_for(millis(150));
    // Each side of this partition holds two member ids.
    cluster.network.blocked_links = [(leader, other), (leader, twin), (other, cloned)]
        .into_iter()
        .flat_map(|(first, second)| [(first, second), (second, first)])
        .collect();
    cluster.run_for(millis(100));
    let frontier = cluster.get_node(leader).frontier();
    cluster.run_for(millis(1000));
    assert_eq!(cluster.get_node(leader).frontier(), frontier);
    assert!(cluster.oracle.applied_lsn() > frontier.lsn);

    cluster.network.blocked_links.clear();
    cluster.run_for(millis(5000));
    cluster.check_progress();
}

/// LOSS-1: an exclusion permits the erasure of a disk, so at most one may be in force.
#[test]
fn requested_exclusion_blocks_others_until_a_later_process_has_caught_up() {
    let mut cluster = Cluster::start_serving(15, 3);
    let exclude = |index| MembershipChange::Exclude(ReplicaIndex(index));
    cluster.run_for(millis(600));
    cluster.power_off(2);
    assert_eq!(cluster.get_node(0).change_membership(exclude(2)), Ok(()));
    wait_for_voters(&mut cluster, &[0, 1]);
    let refusal = Err(MembershipError::LaggingMember(ReplicaIndex(2)));
    for _ in 0..300 {
        cluster.run_for(millis(10));
        assert_eq!(cluster.get_node(0).change_membership(exclude(1)), refusal);
    }
    // The repetition of a killed command.
    assert_eq!(cluster.get_node(0).change_membership(exclude(2)), Ok(()));
    cluster.run_for(millis(100));
    cluster.apply_disk_fault(2, DriveFault::Erase);
    cluster.start_replica(2);
    wait_for_voters(&mut cluster, &[0, 1, 2]);
    assert_eq!(cluster.get_node(0).change_membership(exclude(1)), Ok(()));
    wait_for_voters(&mut cluster, &[0, 2]);
    wait_for_voters(&mut cluster, &[0, 1, 2]);
    cluster.check_convergence();
}
