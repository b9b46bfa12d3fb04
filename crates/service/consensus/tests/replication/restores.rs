//! A shard restarts with some of its disks replaced by older copies.

use flushline_drive::DriveFault;

use crate::cluster::{Cluster, millis};

/// Returns whether each replica takes the history for current afterwards.
fn restart_shard(cluster: &mut Cluster, disk_faults: &[DriveFault]) -> Vec<bool> {
    let indexes = 0..cluster.replicas.len();
    indexes.clone().for_each(|index| cluster.power_off(index));
    for (index, fault) in disk_faults.iter().enumerate() {
        cluster.apply_disk_fault(index, *fault);
    }
    cluster.start_all();
    cluster.wait_for_leader();
    cluster.run_for(millis(1000));
    indexes.map(|index| cluster.get_node(index).is_history_current()).collect()
}

/// LOSS-28.
#[test]
fn history_is_current_only_if_every_quorum_has_a_current_disk() {
    for (replica_count, restored_count) in [(3, 1), (3, 2), (5, 2), (5, 3)] {
        let mut cluster = Cluster::start_serving(1, replica_count as u8);
        cluster.load_interval = None;
        let mut restart_with = |fault, count| restart_shard(&mut cluster, &vec![fault; count]);
        assert_eq!(restart_with(DriveFault::SaveImage, replica_count), vec![true; replica_count]);
        let expected = vec![2 * restored_count < replica_count; replica_count];
        assert_eq!(restart_with(DriveFault::RestoreSavedImage, restored_count), expected);
        assert_eq!(restart_with(DriveFault::SaveImage, 0), expected);
    }
}

#[test]
fn replaced_disks_are_current_once_they_have_caught_up() {
    let mut cluster = Cluster::start_serving(2, 3);
    for index in 0..3 {
        cluster.power_off(index);
        cluster.apply_disk_fault(index, DriveFault::Erase);
        cluster.start_all();
        cluster.check_progress();
        cluster.run_for(millis(2000));
    }
    assert_eq!(restart_shard(&mut cluster, &[]), [true; 3]);
}
