//! Seeded sequences of overlapping faults. `SEEDS=FIRST..END` selects other seeds.

use std::collections::BTreeSet;
use std::panic::catch_unwind;
use std::time::Duration;

use flushline_drive::SectorDamage::{FlippedBit, Inverted, Unreadable};
use flushline_drive::{DriveFault, Latency};
use flushline_faults::CrashPoint;
use flushline_protocol::{Lsn, MembershipChange, Role};

use crate::cluster::{Cluster, millis};

const FAULTS_PER_SEED: usize = 40;

struct FaultInjector {
    cluster: Cluster,
    has_witnesses: bool,
    /// The replicas that have lost data, each with the LSN that it must pass to count as repaired,
    /// and whether its disk is old. Corruption can stay undetected, so it counts until the end.
    damaged: Vec<(usize, Lsn, bool)>,
}

impl FaultInjector {
    fn inject_fault(&mut self) {
        let cluster = &mut self.cluster;
        let [index, peer] = [(); 2].map(|()| cluster.random.sample_index(cluster.replicas.len()));
        let targets_leader = cluster.random.sample_bool(0.4);
        let index = cluster.find_leader().filter(|_| targets_leader).unwrap_or(index);
        for node in cluster.replicas.iter_mut().filter_map(|replica| replica.node.as_mut()) {
            node.set_batching(peer % 2 == 0);
        }
        let member = cluster.replicas[peer].config.index;
        match cluster.random.sample_below(29) {
            0..=2 => cluster.power_off(index),
            3 => cluster.kill_process(index),
            4 => (0..cluster.replicas.len()).for_each(|index| cluster.power_off(index)),
            5 => cluster.isolate_replica(index),
            6 => drop(cluster.network.blocked_links.insert((index, peer))),
            7 => {
                let pause = millis(cluster.random.sample_below(1000));
                cluster.replicas[index].paused_until = cluster.now + pause;
            }
            8 => cluster.apply_disk_fault(index, DriveFault::StallFlushes),
            9 => cluster.apply_disk_fault(index, DriveFault::SaveImage),
            10 | 11 => {
                let groups = ["log.*", "checkpoint.*", "compaction.*", "snapshot.*", "recovery.*"];
                let points = groups.map(CrashPoint::find_matches).concat();
                cluster.replicas[index].armed_point =
                    Some(points[cluster.random.sample_index(points.len())]);
            }
            12 => {
                if let Some(node) = &mut cluster.replicas[index].node {
                    let _ = node.transfer_leadership(cluster.now, member);
                }
            }
            13..=15 => self.damage_disk(index),
            16..=18 => cluster.start_all(),
            19 => cluster.start_replica(index),
            20 | 21 => drop(cluster.add_learner(Some(index))),
            22 if self.has_witnesses && peer % 3 > 0 => drop(cluster.add_witness()),
            22 => drop(cluster.add_learner(None)),
            23 => {
                if let Some(leader) = cluster.find_leader() {
                    let change = MembershipChange::Remove(member);
                    let _ = cluster.get_node(leader).change_membership(change);
                }
            }
            _ => end_faults(cluster),
        }
    }

    fn damage_disk(&mut self, index: usize) {
        let cluster = &mut self.cluster;
        self.damaged.retain(|&(index, lsn, _)| {
            let status = cluster.replicas[index].node.as_ref().map(|node| node.get_status());
            status.is_none_or(|status| match status.role {
                Role::Learner => true,
                Role::Removed => false,
                Role::Witness => status.flushed <= lsn,
                _ => status.flushed.min(status.frontier.lsn) <= lsn,
            })
        });
        let (fault, repaired_lsn) = match cluster.random.sample_below(9) {
            kind @ 0..3 => {
                let damage = [Inverted, FlippedBit, Unreadable][kind as usize];
                let seed = cluster.random.next_u64();
                (DriveFault::DamageSector { damage, sector: None, seed }, Lsn(u64::MAX))
            }
            3..6 => (DriveFault::Erase, cluster.oracle.applied_lsn()),
            _ => (DriveFault::RestoreSavedImage, cluster.oracle.applied_lsn()),
        };
        // A shard tolerates a minority of damaged disks, of which one may be old.
        let is_old = matches!(fault, DriveFault::RestoreSavedImage);
        let damages = self.damaged.iter().copied().chain([(index, repaired_lsn, is_old)]);
        let damaged_count = BTreeSet::from_iter(damages.clone().map(|damage| damage.0)).len();
        let old_disks = damages.filter_map(|(index, _, is_old)| is_old.then_some(index));
        if damaged_count > usize::from(cluster.replicas[index].config.replica_count / 2)
            || BTreeSet::from_iter(old_disks).len() > 1
        {
            return;
        }
        self.damaged.push((index, repaired_lsn, is_old));
        cluster.kill_process(index);
        cluster.apply_disk_fault(index, fault);
        cluster.start_replica(index);
    }
}

fn end_faults(cluster: &mut Cluster) {
    cluster.network.blocked_links.clear();
    for index in 0..cluster.replicas.len() {
        cluster.apply_disk_fault(index, DriveFault::ResumeFlushes);
    }
    cluster.start_all();
}

fn run_seed(seed: u64) -> Cluster {
    let replica_count = [3, 3, 3, 3, 5, 5, 1][seed as usize % 7];
    inject_faults(Cluster::new(seed, replica_count, 100), false)
}

fn run_seed_with_witnesses(seed: u64) -> Cluster {
    let mut cluster = Cluster::new(seed, 3, 100);
    cluster.add_voting_witnesses([2, 2, 1][seed as usize % 3]);
    inject_faults(cluster, true)
}

fn inject_faults(mut cluster: Cluster, has_witnesses: bool) -> Cluster {
    let random = &mut cluster.random;
    cluster.network.latency = Latency::from_millis(0.3, [0.3, 3.0, 30.0][random.sample_index(3)]);
    cluster.network.loss_probability = [0.0, 0.02, 0.2][random.sample_index(3)];
    cluster.network.duplicate_probability = [0.0, 0.02, 0.2][random.sample_index(3)];
    let mut injector = FaultInjector { cluster, has_witnesses, damaged: Vec::new() };
    for _ in 0..FAULTS_PER_SEED {
        injector.inject_fault();
        let interval =
            Latency::from_millis(60.0, 2500.0).sample_duration(&mut injector.cluster.random);
        injector.cluster.run_for(interval.min(Duration::from_secs(3)));
    }
    let mut cluster = injector.cluster;
    cluster.network.loss_probability = 0.0;
    for replica in &mut cluster.replicas {
        replica.armed_point = None;
        assert_eq!(replica.fatal_error, None);
    }
    end_faults(&mut cluster);
    // Two damages can destroy a disk's identity, and then an operator must erase it.
    for index in 0..cluster.replicas.len() {
        if injector.damaged.iter().filter(|damage| damage.0 == index).count() >= 2 {
            cluster.run_for(millis(1100));
            if cluster.get_node(index).get_status().role == Role::Foreign {
                cluster.kill_process(index);
                cluster.apply_disk_fault(index, DriveFault::Erase);
                cluster.start_replica(index);
            }
        }
    }
    // A server begins this era by itself. Until then, a follower keeps its unsaved operations.
    cluster.check_progress();
    let (leader, now) = (cluster.wait_for_leader(), cluster.now);
    if !cluster.get_node(leader).is_history_current() {
        cluster.get_node(leader).start_era(now);
    }
    cluster.check_convergence();
    cluster
}

#[test]
fn applied_entries_survive_and_progress_resumes() {
    run_selected_seeds(run_seed);
}

#[test]
fn applied_entries_survive_and_progress_resumes_with_witnesses() {
    run_selected_seeds(run_seed_with_witnesses);
}

#[expect(clippy::disallowed_methods, reason = "the environment only selects the seeds")]
fn run_selected_seeds(run_seed: fn(u64) -> Cluster) {
    let range = std::env::var("SEEDS").unwrap_or("0..300".into());
    let (first, end) = range.split_once("..").expect("SEEDS has the form FIRST..END");
    let seeds = first.parse().unwrap()..end.parse().unwrap();
    let failed: Vec<u64> = seeds.filter(|&seed| catch_unwind(|| run_seed(seed)).is_err()).collect();
    assert!(failed.is_empty(), "failed seeds: {failed:?}");
}

#[test]
fn seed_determines_the_run() {
    let summarize =
        |cluster: Cluster| (cluster.now, cluster.network.sent_counts, cluster.oracle.records);
    for seed in 0..10 {
        assert!(summarize(run_seed(seed)) == summarize(run_seed(seed)), "seed {seed}");
    }
}

#[test]
#[cfg(feature = "mutants")]
fn each_mutant_violates_safety() {
    use flushline_faults::Mutant;

    for mutant in [
        Mutant::AcknowledgeBeforeFlush,
        Mutant::UnflushedVote,
        Mutant::OldDiskVotes,
        Mutant::RestartWithMajority,
    ] {
        let violates_safety = |seed| {
            let panic = mutant.activate_during(|| catch_unwind(|| run_seed(seed))).unwrap().err();
            panic
                .and_then(|panic| panic.downcast::<String>().ok())
                .is_some_and(|text| text.contains("safety:"))
        };
        let seed = (0..2000).find(|&seed| violates_safety(seed));
        println!("{mutant}: first detected by seed {seed:?}");
        assert!(seed.is_some(), "{mutant} was not detected");
    }
}
