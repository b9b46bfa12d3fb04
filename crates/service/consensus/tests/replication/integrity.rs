//! Scrubs, repairs from peers, comparisons of digests and the verification before an erasure.

use std::time::Duration;

use flushline_drive::{DriveFault, SectorDamage};
use flushline_protocol::{IntegrityStatus, KeyBound, KeyRange, RangeContent};

use crate::cluster::{Cluster, millis};

const RECORD_COUNT: u32 = 3000;

fn get_integrity(cluster: &mut Cluster, index: usize) -> IntegrityStatus {
    cluster.get_node(index).get_status().integrity
}

/// All replicas have the bulk-loaded tables at the same offsets. Each table has eight sectors.
fn damage_table(cluster: &mut Cluster, index: usize, sector: u64, damage: SectorDamage) {
    let sector = Some(8 + cluster.replicas[index].config.store.log_bytes / 512 + sector);
    cluster.apply_disk_fault(index, DriveFault::DamageSector { damage, sector, seed: 1 });
}

fn wait_for_repairs(cluster: &mut Cluster, indexes: &[usize]) {
    cluster.wait_until("the damage is repaired", |cluster| {
        let mut statuses = indexes.iter().map(|&index| get_integrity(cluster, index));
        statuses.all(|status| status.repaired_count > 0 && status.damaged_count == 0)
    });
}

#[test]
fn scrubs_repair_damage_on_every_replica_without_a_snapshot() {
    for damage in [SectorDamage::FlippedBit, SectorDamage::Inverted, SectorDamage::Unreadable] {
        let mut cluster = Cluster::new(1, 3, RECORD_COUNT);
        (0..3).for_each(|index| damage_table(&mut cluster, index, 41 + 40 * index as u64, damage));
        wait_for_repairs(&mut cluster, &[0, 1, 2]);
        cluster.check_convergence();
        assert_eq!(cluster.get_sent_count("snapshot-chunk"), 0);
    }
}

#[test]
fn range_that_no_peer_has_whole_is_repaired_from_both() {
    let mut cluster = Cluster::new(2, 3, RECORD_COUNT);
    for (index, tables) in [[5, 6], [6, 7], [5, 7]].into_iter().enumerate() {
        for sector in tables.into_iter().flat_map(|table| 8 * table..8 * table + 8) {
            damage_table(&mut cluster, index, sector, SectorDamage::Unreadable);
        }
    }
    wait_for_repairs(&mut cluster, &[0, 1, 2]);
    cluster.check_convergence();
}

#[test]
fn empty_replica_is_rebuilt_although_both_peers_have_latent_damage() {
    let mut cluster = Cluster::new(3, 3, RECORD_COUNT);
    cluster.wait_for_leader();
    (0..2).for_each(|index| {
        damage_table(&mut cluster, index, 41 + 40 * index as u64, SectorDamage::FlippedBit)
    });
    cluster.power_off(2);
    cluster.apply_disk_fault(2, DriveFault::Erase);
    cluster.start_all();
    cluster.check_convergence();
}

#[test]
fn disk_is_not_erased_while_its_peers_lack_a_good_copy() {
    let mut cluster = Cluster::new(4, 3, RECORD_COUNT);
    cluster.wait_for_leader();
    cluster.run_for(millis(300));
    let invert_copies = |cluster: &mut Cluster| {
        (0..2).for_each(|index| damage_table(cluster, index, 41, SectorDamage::Inverted))
    };
    invert_copies(&mut cluster);
    cluster.kill_process(2);
    let (damage, superblock_sector) = (SectorDamage::Unreadable, Some(0));
    cluster.apply_disk_fault(
        2,
        DriveFault::DamageSector { damage, sector: superblock_sector, seed: 0 },
    );
    let compute_digest = |cluster: &Cluster| {
        cluster.replicas[2].drive.model().durable_image().compute_digest().unwrap()
    };
    let expected_digest = compute_digest(&cluster);
    cluster.start_all();
    cluster.run_for(millis(8000));
    assert_eq!(compute_digest(&cluster), expected_digest);
    assert!(get_integrity(&mut cluster, 0).damaged_count > 0);
    invert_copies(&mut cluster);
    cluster.check_convergence();
}

#[test]
fn learner_does_not_replace_the_member_with_the_last_good_copy() {
    let mut cluster = Cluster::new(9, 3, RECORD_COUNT);
    let leader = cluster.wait_for_leader();
    // A copy that is behind the retained log could be outdated, so it would repair nothing.
    cluster.load_interval = None;
    let [follower, replaced] = [1, 2].map(|offset| (leader + offset) % 3);
    cluster.power_off(replaced);
    for index in [leader, follower] {
        damage_table(&mut cluster, index, 41, SectorDamage::Inverted);
    }
    cluster.wait_until("the leader adds a learner", |cluster| {
        cluster.add_learner(Some(replaced)).is_ok()
    });
    let count_learners =
        |cluster: &mut Cluster| cluster.get_node(leader).get_status().membership.learners.len();
    cluster.run_for(millis(8000));
    assert_eq!(count_learners(&mut cluster), 1);
    cluster.start_all();
    cluster.wait_until("the learner is promoted", |cluster| count_learners(cluster) == 0);
    cluster.check_convergence();
}

#[test]
fn replica_whose_digest_differs_adopts_the_records_of_the_quorum() {
    for index in [0, 1] {
        let mut cluster = Cluster::start_serving(5, 3);
        cluster.oracle.allows_divergence = true;
        // An empty page in place of a peer's deletes a record behind valid checksums.
        let store = cluster.get_node(index).store_mut();
        let keys = KeyRange::for_key(b"initial150");
        let empty = store.read_range_content(&KeyRange::for_key(b"z"), 1).unwrap();
        store.report_wrong_records(keys.clone());
        store.create_range_request().unwrap();
        assert_eq!(store.handle_range_content(RangeContent { keys, ..empty }), Ok(true));
        cluster.wait_until("the record is lost", |cluster| {
            cluster.get_node(index).store_mut().get(b"initial150") == Ok(None)
        });
        cluster.wait_until("the comparison repairs the record", |cluster| {
            get_integrity(cluster, index).repaired_count == 2
        });
        cluster.check_convergence();
        assert_eq!(get_integrity(&mut cluster, 2).repaired_count, 0);
        assert!(get_integrity(&mut cluster, 2).compared_range_count > 0);
    }
}

#[test]
fn leader_whose_reads_are_blocked_transfers_the_leadership() {
    let mut cluster = Cluster::start_serving(6, 3);
    cluster.apply_disk_fault(0, DriveFault::BlockReads);
    assert!(cluster.get_node(0).store_mut().get(b"initial77").is_err());
    let duration = cluster.wait_until("another replica leads", |cluster| {
        cluster.find_leader().is_some_and(|leader| leader != 0)
    });
    assert!(duration < millis(3500), "{duration:?}");
    cluster.run_for(millis(15_000));
    cluster.apply_disk_fault(0, DriveFault::ResumeReads);
    cluster.check_convergence();
}

#[test]
fn leader_is_low_on_space_while_the_host_of_a_follower_is_full() {
    let mut cluster = Cluster::start_serving(7, 3);
    cluster.apply_disk_fault(1, DriveFault::FillHost);
    cluster.wait_until("the leader learns of it", |cluster| cluster.get_node(0).is_low_on_space());
    assert!(!cluster.get_node(0).store().is_low_on_space());
    cluster.apply_disk_fault(1, DriveFault::SetFull(false));
    cluster.wait_until("space is back", |cluster| !cluster.get_node(0).is_low_on_space());
    cluster.check_convergence();
}

#[test]
fn transfer_that_awaits_a_format_does_not_block_the_checkpoint_of_a_repair() {
    let mut cluster = Cluster::new(10, 3, RECORD_COUNT);
    let leader = cluster.wait_for_leader();
    let [follower, other] = [1, 2].map(|offset| (leader + offset) % 3);
    cluster.run_for(millis(100));
    cluster.network.blocked_links.extend([(leader, follower), (other, follower)]);
    for index in [leader, follower] {
        cluster.apply_disk_fault(index, DriveFault::FillHost);
    }
    cluster.run_for(millis(6000));
    // The follower has no space for two trees, and cannot format until both peers have answered.
    cluster.network.blocked_links.remove(&(leader, follower));
    // The checkpoints must be blocked before the leader drops the snapshot of the stalled transfer.
    let load_interval = cluster.load_interval.replace(Duration::from_micros(500));
    cluster.wait_until("the pinned tables block the leader's checkpoints", |cluster| {
        cluster.get_node(leader).store().is_waiting_for_space()
    });
    assert!(cluster.get_sent_count("snapshot-chunk") > 0);
    cluster.load_interval = load_interval;
    let range = KeyRange {
        start: b"initial1000"[..].into(),
        end: KeyBound::Before(b"initial1001"[..].into()),
    };
    cluster.get_node(leader).store_mut().report_missing_records(range);
    let start_time = cluster.now;
    wait_for_repairs(&mut cluster, &[leader]);
    // After 2 s the transfer would also end as stalled.
    assert!(cluster.now - start_time < millis(1000), "the repair has waited for the transfer");
    cluster.network.blocked_links.clear();
    cluster.check_convergence();
}

#[test]
fn reads_continue_while_every_write_lacks_space() {
    let mut cluster = Cluster::start_serving(8, 3);
    (0..3).for_each(|index| cluster.apply_disk_fault(index, DriveFault::SetFull(true)));
    cluster.run_for(millis(5000));
    let read_count = cluster.confirmed_read_count;
    cluster.run_for(millis(100));
    assert!(cluster.confirmed_read_count > read_count);
    (0..3).for_each(|index| cluster.apply_disk_fault(index, DriveFault::SetFull(false)));
    cluster.check_convergence();
}

#[test]
fn snapshot_passes_on_a_range_without_a_good_copy_as_damage() {
    let mut cluster = Cluster::new(10, 3, RECORD_COUNT);
    cluster.wait_for_leader();
    let invert_copies = |cluster: &mut Cluster| {
        (0..2).for_each(|index| damage_table(cluster, index, 41, SectorDamage::Inverted))
    };
    invert_copies(&mut cluster);
    cluster.power_off(2);
    cluster.apply_disk_fault(2, DriveFault::Erase);
    for _ in 0..2 {
        cluster.start_all();
        cluster.wait_until("the empty replica follows", |cluster| {
            cluster.get_node(2).get_status().role == flushline_protocol::Role::Follower
        });
        assert!(get_integrity(&mut cluster, 2).damaged_count > 0);
        cluster.check_progress();
        cluster.power_off(2);
    }
    invert_copies(&mut cluster);
    cluster.start_all();
    cluster.check_convergence();
}

#[test]
fn snapshot_passes_on_only_the_damage_that_all_current_members_share() {
    let mut cluster = Cluster::new(13, 3, RECORD_COUNT);
    let leader = cluster.wait_for_leader();
    let [follower, empty] = [1, 2].map(|offset| (leader + offset) % 3);
    cluster.power_off(empty);
    cluster.apply_disk_fault(empty, DriveFault::Erase);
    let build_range = |start: &[u8], end: &[u8]| KeyRange {
        start: start.into(),
        end: KeyBound::Before(end.into()),
    };
    let shared = build_range(b"initial20", b"initial21");
    let wide = build_range(b"initial1", b"initial9");
    cluster.get_node(leader).store_mut().report_wrong_records(wide);
    cluster.get_node(follower).store_mut().report_wrong_records(shared.clone());
    cluster.start_all();
    cluster.wait_until("the empty replica follows", |cluster| {
        cluster.get_node(empty).get_status().role == flushline_protocol::Role::Follower
    });
    assert_eq!(cluster.get_node(empty).store().list_damaged_ranges(), [shared]);
}

#[test]
fn invalidation_makes_only_the_named_member_replace_its_records() {
    let mut cluster = Cluster::start_serving(11, 3);
    cluster.power_off(2);
    let (keys, members) =
        (KeyRange::for_key(b"initial150"), vec![cluster.replicas[2].config.index]);
    let invalidation = flushline_protocol::Invalidation { keys, members };
    cluster.get_node(0).propose_invalidation(&invalidation).unwrap();
    cluster.start_all();
    wait_for_repairs(&mut cluster, &[2]);
    cluster.check_convergence();
    assert_eq!([0, 1].map(|index| get_integrity(&mut cluster, index).repaired_count), [0, 0]);
}

#[test]
fn damage_is_not_passed_on_while_an_absent_replica_may_have_a_good_copy() {
    pause_the_only_good_copy_during_a_rebuild(Cluster::new(12, 3, RECORD_COUNT));
}

#[test]
fn witnesses_do_not_let_damage_displace_the_good_copy_of_an_absent_replica() {
    let mut cluster = Cluster::new(12, 3, RECORD_COUNT);
    cluster.add_voting_witnesses(2);
    pause_the_only_good_copy_during_a_rebuild(cluster);
}

fn pause_the_only_good_copy_during_a_rebuild(mut cluster: Cluster) {
    let leader = cluster.wait_for_leader();
    let [intact, empty] = [1, 2].map(|offset| (leader + offset) % 3);
    damage_table(&mut cluster, leader, 41, SectorDamage::Inverted);
    cluster.power_off(empty);
    cluster.apply_disk_fault(empty, DriveFault::Erase);
    cluster.start_all();
    cluster
        .wait_until("the snapshot starts", |cluster| cluster.get_sent_count("snapshot-chunk") > 0);
    cluster.replicas[intact].paused_until = cluster.now + millis(5000);
    cluster.load_interval = Some(millis(1));
    cluster.run_for(millis(5000));
    wait_for_repairs(&mut cluster, &[leader]);
    cluster.check_convergence();
}

/// Its repair needs a commit, the commit needs a snapshot, and the snapshot needs the repair.
#[test]
fn new_leader_whose_only_good_peer_has_applied_more_hands_over() {
    for seed in 0..4 {
        let mut cluster = Cluster::new(seed, 5, RECORD_COUNT);
        let damaged = cluster.wait_for_leader();
        let [empty, first_stale, second_stale] = [2, 3, 4].map(|offset| (damaged + offset) % 5);
        [first_stale, second_stale].into_iter().for_each(|index| cluster.power_off(index));
        cluster.load_interval = Some(millis(1));
        cluster.run_for(millis(1000));
        cluster.load_interval = None;
        cluster.run_for(millis(100));
        [damaged, empty].into_iter().for_each(|index| cluster.power_off(index));
        damage_table(&mut cluster, damaged, 41, SectorDamage::Inverted);
        cluster.apply_disk_fault(empty, DriveFault::Erase);
        cluster.start_all();
        cluster.check_convergence();
    }
}

/// HANG-1
#[test]
fn transfer_to_a_follower_without_space_does_not_stop_the_leader() {
    let mut cluster = Cluster::new(10, 3, RECORD_COUNT);
    let leader = cluster.wait_for_leader();
    let [follower, other] = [1, 2].map(|offset| (leader + offset) % 3);
    cluster.run_for(millis(100));
    cluster.network.blocked_links.extend([(leader, follower), (other, follower)]);
    for index in [leader, follower] {
        cluster.apply_disk_fault(index, DriveFault::FillHost);
    }
    cluster.run_for(millis(6000));
    cluster.network.blocked_links.remove(&(leader, follower));
    for _ in 0..12 {
        cluster.run_for(millis(10_000));
        assert!(!cluster.get_node(leader).store().is_full(), "the leader's log is full");
    }
    assert!(cluster.get_sent_count("snapshot-chunk") > 0);
    cluster.network.blocked_links.clear();
    cluster.check_convergence();
}

/// HANG-5
#[test]
fn empty_replica_catches_up_once_its_host_has_space_again() {
    let mut cluster = Cluster::new(11, 3, RECORD_COUNT);
    cluster.wait_for_leader();
    cluster.network.blocked_links.extend((0..3).map(|index| (index, 3)));
    cluster.wait_until("the leader adds a learner", |cluster| cluster.add_learner(None).is_ok());
    cluster.run_for(millis(500));
    cluster.apply_disk_fault(3, DriveFault::FillHost);
    cluster.network.blocked_links.clear();
    cluster.run_for(millis(3000));
    assert!(!cluster.get_node(3).has_data(), "the snapshot has fit");
    assert!(get_integrity(&mut cluster, 3).is_low_on_space);
    cluster.apply_disk_fault(3, DriveFault::SetFull(false));
    cluster.wait_until("the learner has data", |cluster| cluster.get_node(3).has_data());
    cluster.check_convergence();
}

/// HANG-25: a rebuild is cancelled once `failed_snapshot_ms` reaches its delay.
#[test]
fn running_transfer_does_not_count_as_failed_after_an_earlier_failure() {
    let mut cluster = Cluster::new(11, 3, RECORD_COUNT);
    let leader = cluster.wait_for_leader();
    cluster.network.blocked_links.extend((0..3).map(|index| (index, 3)));
    cluster.wait_until("the leader adds a learner", |cluster| cluster.add_learner(None).is_ok());
    cluster.run_for(millis(500));
    cluster.apply_disk_fault(3, DriveFault::FillHost);
    cluster.network.blocked_links.clear();
    let get_failed_ms = |cluster: &mut Cluster| {
        cluster.get_node(leader).get_status().followers.last().unwrap().failed_snapshot_ms
    };
    cluster.wait_until("the transfer has failed for 1 s", |cluster| get_failed_ms(cluster) >= 1000);
    cluster.network.send_delays.insert(3, millis(60));
    cluster.apply_disk_fault(3, DriveFault::SetFull(false));
    let response_count = cluster.get_sent_count("snapshot-response");
    cluster.wait_until("another transfer runs", |cluster| {
        cluster.get_sent_count("snapshot-response") > response_count
    });
    cluster.run_for(millis(100));
    let failed_ms = get_failed_ms(&mut cluster);
    cluster.run_for(millis(100));
    assert!(!cluster.get_node(3).has_data(), "the transfer has ended");
    assert_eq!(get_failed_ms(&mut cluster), failed_ms);
}

/// OTHER-7
#[test]
fn comparisons_pass_a_range_without_a_good_copy() {
    let mut cluster = Cluster::new(12, 3, RECORD_COUNT);
    cluster.load_interval = None;
    (0..3).for_each(|index| damage_table(&mut cluster, index, 41, SectorDamage::Inverted));
    let leader = cluster.wait_for_leader();
    cluster.run_for(millis(10_000));
    let before = get_integrity(&mut cluster, leader);
    cluster.run_for(millis(5000));
    let after = get_integrity(&mut cluster, leader);
    assert!(after.damaged_count > 0 && after.compared_range_count > before.compared_range_count);
}
