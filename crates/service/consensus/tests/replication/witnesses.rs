//! Shards of three replicas with witnesses, which have the indexes 3 and 4 in `Cluster::replicas`.

use std::time::Duration;

use flushline_consensus::MembershipError;
use flushline_drive::{DriveFault, SectorDamage};
use flushline_protocol::{Membership, MembershipChange, ReplicaIndex, Role};

use crate::cluster::{Cluster, millis};

const WITNESSES: [ReplicaIndex; 2] = [ReplicaIndex(255), ReplicaIndex(254)];

/// Replica 0 leads.
fn start_with_witnesses(seed: u64, witness_count: usize) -> Cluster {
    let mut cluster = Cluster::start_serving(seed, 3);
    cluster.add_voting_witnesses(witness_count);
    cluster.run_for(millis(200));
    assert_eq!(cluster.find_leader(), Some(0));
    cluster
}

fn get_membership(cluster: &mut Cluster) -> Membership {
    let leader = cluster.wait_for_leader();
    cluster.get_node(leader).get_status().membership
}

fn power_off_all(cluster: &mut Cluster) {
    (0..cluster.replicas.len()).for_each(|index| cluster.power_off(index));
}

fn start_all_except(cluster: &mut Cluster, absent: usize) {
    let present = (0..cluster.replicas.len()).filter(|&index| index != absent);
    present.for_each(|index| cluster.start_replica(index));
}

/// Returns a stopped shard whose last entries are only on replicas 0 and 1 and on witness 3. Each disk has
/// a saved image without them.
fn stop_after_commits_with_one_witness() -> Cluster {
    let mut cluster = start_with_witnesses(1, 2);
    (0..5).for_each(|index| cluster.apply_disk_fault(index, DriveFault::SaveImage));
    [2, 4].into_iter().for_each(|index| cluster.isolate_replica(index));
    cluster.check_progress();
    power_off_all(&mut cluster);
    cluster.network.blocked_links.clear();
    cluster
}

#[test]
fn shard_serves_after_a_power_loss_without_any_one_member() {
    for witness_count in [1, 2] {
        for (absent, seed) in
            (0..3 + witness_count).flat_map(|it| (0..4).map(move |seed| (it, seed)))
        {
            let mut cluster = start_with_witnesses(seed, witness_count);
            power_off_all(&mut cluster);
            start_all_except(&mut cluster, absent);
            let delay = cluster.wait_until("a leader serves", |it| it.find_leader().is_some());
            assert!(delay < millis(600), "{delay:?} without member {absent}");
            cluster.check_progress();
            cluster.start_all();
            cluster.check_convergence();
        }
    }
}

#[test]
fn follower_that_was_absent_helps_to_replace_the_leader() {
    let mut cluster = start_with_witnesses(2, 2);
    cluster.isolate_replica(1);
    cluster.run_for(millis(5000));
    assert!(get_membership(&mut cluster).excluded.is_empty());
    cluster.power_off(0);
    cluster.network.blocked_links.clear();
    assert_eq!(cluster.wait_for_leader(), 2);
    cluster.check_progress();
}

#[test]
fn old_or_empty_replica_waits_for_the_only_copy() {
    for fault in [DriveFault::RestoreSavedImage, DriveFault::Erase] {
        let mut cluster = stop_after_commits_with_one_witness();
        cluster.apply_disk_fault(1, fault);
        start_all_except(&mut cluster, 0);
        cluster.run_for(millis(5000));
        assert_eq!(cluster.find_leader(), None);
        assert_eq!(cluster.get_node(2).get_status().awaited_replicas, [WITNESSES[0]]);
        cluster.start_all();
        cluster.check_convergence();
    }
}

#[test]
fn no_bad_disk_loses_entries_whichever_members_are_absent() {
    let (damage, sector, seed) = (SectorDamage::Unreadable, Some(8), 0);
    for bad_index in 0..5 {
        let faults = [DriveFault::RestoreSavedImage, DriveFault::Erase];
        let witness_fault =
            (bad_index >= 3).then_some(DriveFault::DamageSector { damage, sector, seed });
        for fault in faults.into_iter().chain(witness_fault) {
            for present in (0..32).filter(|present| present & 1 << bad_index != 0) {
                let mut cluster = stop_after_commits_with_one_witness();
                cluster.apply_disk_fault(bad_index, fault);
                (0..5).filter(|it| present & 1 << it != 0).for_each(|it| cluster.start_replica(it));
                cluster.run_for(millis(1000));
                cluster.start_all();
                cluster.check_convergence();
            }
        }
    }
}

#[test]
fn empty_replica_is_rebuilt_while_another_is_absent() {
    let mut cluster = start_with_witnesses(3, 2);
    cluster.power_off(2);
    cluster.run_for(millis(2000));
    cluster.power_off(1);
    cluster.apply_disk_fault(1, DriveFault::Erase);
    cluster.run_for(millis(2000));
    cluster.start_replica(1);
    cluster.check_progress();
}

#[test]
fn witness_reveals_the_rollback_of_all_replicas_until_an_era_begins() {
    let mut cluster = start_with_witnesses(4, 2);
    power_off_all(&mut cluster);
    (0..3).for_each(|index| cluster.apply_disk_fault(index, DriveFault::SaveImage));
    let configs = Vec::from_iter(cluster.replicas.iter().map(|replica| replica.config));
    let oracle = cluster.oracle.clone();
    cluster.start_all();
    cluster.check_progress();
    cluster.run_for(millis(200));
    power_off_all(&mut cluster);
    for (index, config) in configs.into_iter().enumerate().take(3) {
        cluster.apply_disk_fault(index, DriveFault::RestoreSavedImage);
        cluster.replicas[index].config = config;
    }
    cluster.oracle = oracle;
    cluster.load_interval = None;
    start_all_except(&mut cluster, 4);
    // The evidence outlasts the leader's own records.
    for _ in 0..2 {
        let leader = cluster.wait_for_leader();
        let lsns = cluster.get_node(leader).find_lost_entries().unwrap();
        assert!(lsns.end().0 > lsns.start().0 + 5, "{lsns:?}");
        cluster.run_for(millis(500));
        power_off_all(&mut cluster);
        start_all_except(&mut cluster, 4);
    }
    let (leader, now) = (cluster.wait_for_leader(), cluster.now);
    cluster.get_node(leader).start_era(now);
    cluster.start_all();
    cluster.check_convergence();
    let leader = cluster.wait_for_leader();
    assert_eq!(cluster.get_node(leader).find_lost_entries(), None);
}

#[test]
fn silent_witnesses_are_excluded_and_then_a_silent_replica_is() {
    let mut cluster = start_with_witnesses(5, 2);
    for (index, expected) in [(3, &WITNESSES[1..]), (4, &[])] {
        cluster.power_off(index);
        cluster.wait_until("the witness is excluded", |it| {
            get_membership(it).witnesses.iter().eq(expected)
        });
    }
    cluster.power_off(2);
    cluster.check_progress();
    cluster.wait_until("the replica is excluded", |it| !get_membership(it).excluded.is_empty());
    cluster.start_all();
    cluster.check_convergence();
    assert!(get_membership(&mut cluster).needs_third_voter());
}

#[test]
fn two_replicas_commit_nothing_without_a_third_voter() {
    let mut cluster = start_with_witnesses(6, 2);
    (2..5).for_each(|index| cluster.apply_disk_fault(index, DriveFault::StallFlushes));
    cluster.run_for(millis(50));
    let applied = cluster.oracle.applied_lsn();
    cluster.run_for(millis(3000));
    assert_eq!(cluster.oracle.applied_lsn(), applied);
    cluster.apply_disk_fault(4, DriveFault::ResumeFlushes);
    cluster.check_progress();
}

#[test]
fn witness_leaves_the_disk_of_another_member_untouched() {
    let mut cluster = start_with_witnesses(7, 2);
    cluster.power_off(4);
    let image = cluster.initial_image.clone();
    let index = cluster.add_replica(WITNESSES[1], image);
    cluster.wait_until("the witness is excluded", |it| get_membership(it).witnesses.len() == 1);
    assert_eq!(cluster.get_node(index).get_status().role, Role::Foreign);
    cluster.power_off(index);
    cluster.replicas[index].config = cluster.replicas[2].config;
    cluster.power_off(2);
    cluster.start_replica(index);
    cluster.wait_until("the disk opens", |it| it.get_node(index).has_data());
}

#[test]
fn removed_witness_learns_it_and_replicas_keep_their_indexes() {
    let mut cluster = start_with_witnesses(8, 2);
    let result = cluster.get_node(0).change_membership(MembershipChange::AddWitness(WITNESSES[0]));
    assert_eq!(result, Err(MembershipError::NotNextWitnessIndex(WITNESSES[0])));
    cluster.get_node(0).change_membership(MembershipChange::Remove(WITNESSES[0])).unwrap();
    cluster.wait_until("the witness is removed", |it| {
        it.get_node(3).get_status().role == Role::Removed
    });
    let membership = get_membership(&mut cluster);
    assert_eq!(membership.next_index(), Some(ReplicaIndex(3)));
    assert_eq!(membership.next_witness_index(), Some(ReplicaIndex(253)));
    assert_eq!(
        Cluster::start_serving(8, 5).add_witness(),
        Err(MembershipError::WitnessesUnsupported(5))
    );
}

#[test]
fn requests_to_witnesses_do_not_grow_with_the_load() {
    for is_batching in [false, true] {
        let [idle_count, _, busy_count] = [None, Some(1000), Some(50)].map(|interval_us| {
            let mut cluster = start_with_witnesses(9, 2);
            cluster.get_node(0).set_batching(is_batching);
            cluster.load_interval = interval_us.map(Duration::from_micros);
            let start_count = cluster.get_sent_count("record-request");
            cluster.run_for(millis(1000));
            let count = cluster.get_sent_count("record-request") - start_count;
            println!("is_batching {is_batching}, interval_us {interval_us:?}: {count}");
            count
        });
        assert!(idle_count <= 18 && busy_count < 600, "{idle_count}, {busy_count}");
    }
}
