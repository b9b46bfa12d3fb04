//! The leadership follows health. All durations are virtual time.

use std::time::Duration;

use flushline_drive::DriveFault;
use flushline_protocol::{CpuPressure, ReplicaIndex};

use crate::cluster::{Cluster, millis};

/// Slows `targets` down for the next 100 ms.
type Slowdown = fn(&mut Cluster, targets: &[usize]);

const SLOWDOWNS: [(&str, Slowdown); 4] = [
    ("network", |cluster, targets| delay_messages(cluster, targets, millis(100))),
    // The onset of this delay is too short for the detection timeout.
    ("mild network", |cluster, targets| delay_messages(cluster, targets, millis(40))),
    ("disk", |cluster, targets| {
        for (fault, duration) in [(DriveFault::StallFlushes, 99), (DriveFault::ResumeFlushes, 1)] {
            targets.iter().for_each(|&index| cluster.apply_disk_fault(index, fault));
            cluster.run_for(millis(duration));
        }
    }),
    ("CPU", |cluster, targets| {
        for &index in targets {
            cluster.replicas[index].paused_until = cluster.now + millis(95);
        }
        cluster.run_for(millis(100));
    }),
];

fn delay_messages(cluster: &mut Cluster, targets: &[usize], delay: Duration) {
    cluster.network.send_delays = targets.iter().map(|&index| (index, delay)).collect();
    cluster.run_for(millis(100));
}

/// Returns the number of new leaders.
fn run_steps(cluster: &mut Cluster, duration_s: u64, mut step: impl FnMut(&mut Cluster)) -> usize {
    let term_count = cluster.oracle.serving_terms.len();
    (0..duration_s * 10).for_each(|_| step(cluster));
    cluster.oracle.serving_terms.len() - term_count
}

#[test]
fn slow_leader_hands_over_within_three_seconds_and_is_unfit_until_it_recovers() {
    for (name, slow_down) in SLOWDOWNS {
        let mut longest = Duration::ZERO;
        for (seed, replica_count) in (0..10).zip([3, 5].into_iter().cycle()) {
            let mut cluster = Cluster::start_serving(seed, replica_count);
            cluster.run_for(millis(2000));
            let start_time = cluster.now;
            while cluster.find_leader().is_none_or(|leader| leader == 0) {
                slow_down(&mut cluster, &[0]);
                longest = longest.max(cluster.now - start_time);
                assert!(longest <= millis(3000), "{name}, seed {seed}");
            }
            assert_eq!(run_steps(&mut cluster, 10, |cluster| slow_down(cluster, &[0])), 0);
            assert!(cluster.get_node(0).get_status().is_unfit_to_lead, "{name}, seed {seed}");
            assert_eq!(run_steps(&mut cluster, 5, |cluster| slow_down(cluster, &[])), 0);
            assert!(!cluster.get_node(0).get_status().is_unfit_to_lead, "{name}, seed {seed}");
        }
        println!("{name}: at most {longest:?}");
    }
}

#[test]
fn leader_stays_if_no_quorum_is_faster() {
    for (name, slow_down) in SLOWDOWNS {
        for targets in [&[0, 1, 2][..], &[1], &[1, 2]] {
            let mut cluster = Cluster::start_serving(1, 3);
            let count = run_steps(&mut cluster, 30, |cluster| slow_down(cluster, targets));
            assert_eq!(count, 0, "{name} of {targets:?}");
        }
    }
}

#[test]
fn slowness_that_moves_with_the_leadership_causes_ever_fewer_handovers() {
    let mut cluster = Cluster::start_serving(2, 3);
    cluster.load_interval = None;
    let counts = [50, 400, 400].map(|duration_s| {
        run_steps(&mut cluster, duration_s, |cluster| {
            let leader = cluster.find_leader();
            delay_messages(cluster, leader.as_slice(), millis(100))
        })
    });
    println!("handovers: {counts:?}");
    // Each replica tries again after 60, 120 and 240 s.
    assert!(counts[0] == 2 && counts[1] + counts[2] <= 9, "{counts:?}");
}

#[test]
fn unreachable_leaders_hand_over_until_each_has_tried() {
    let mut cluster = Cluster::start_serving(3, 3);
    let count = run_steps(&mut cluster, 25, |cluster| {
        let now = cluster.now;
        (0..3).for_each(|index| cluster.get_node(index).report_unreachable(now));
        cluster.run_for(millis(100));
    });
    assert_eq!(count, 2);
}

#[test]
fn unfit_replica_loses_an_election_among_equal_logs() {
    let mut cluster = Cluster::start_serving(4, 3);
    let now = cluster.now;
    cluster.get_node(0).report_unreachable(now);
    cluster.load_interval = None;
    cluster.run_for(millis(500));
    let leader = cluster.wait_for_leader();
    cluster.power_off(leader);
    assert_eq!(cluster.wait_for_leader(), 3 - leader);
}

#[test]
fn saturated_leader_hands_over_only_after_thirty_seconds() {
    let mut cluster = Cluster::start_serving(1, 3);
    let counts = [29, 4].map(|duration_s| {
        run_steps(&mut cluster, duration_s, |cluster| {
            cluster.get_node(0).report_saturation();
            delay_messages(cluster, &[0], millis(40));
        })
    });
    assert_eq!(counts, [0, 1]);
}

/// Returns the time until another replica than 0 leads, and requires that to be at most `timeout_s`.
fn measure_handover(
    cluster: &mut Cluster,
    timeout_s: u64,
    mut step: impl FnMut(&mut Cluster),
) -> Duration {
    let start_time = cluster.now;
    while cluster.find_leader().is_none_or(|leader| leader == 0) {
        step(cluster);
        assert!(cluster.now - start_time <= Duration::from_secs(timeout_s), "the leader stays");
    }
    cluster.now - start_time
}

fn run_step(cluster: &mut Cluster) {
    cluster.run_for(millis(100));
}

#[test]
fn lossy_leader_hands_over_and_stays_unfit_while_it_loses_messages() {
    for (loss_probability, timeout_s) in [(0.01, 30), (0.05, 5), (0.2, 3)] {
        let mut times =
            Vec::from_iter((0..8).zip([3, 5].into_iter().cycle()).map(|(seed, replica_count)| {
                let mut cluster = Cluster::start_serving(seed, replica_count);
                cluster.run_for(millis(2000));
                cluster.network.replica_losses.insert(0, loss_probability);
                let time = measure_handover(&mut cluster, timeout_s, run_step);
                assert_eq!(run_steps(&mut cluster, 10, run_step), 0);
                assert!(
                    loss_probability < 0.05 || cluster.get_node(0).get_status().is_unfit_to_lead
                );
                time
            }));
        times.sort_unstable();
        println!("loss {loss_probability}: {times:?}");
    }
}

#[test]
fn leader_stays_if_no_quorum_loses_fewer_messages() {
    for (seed, loss_probability) in (0..).zip([0.002, 0.01, 0.05]) {
        for targets in [&[0, 1, 2][..], &[1], &[1, 2]] {
            let mut cluster = Cluster::start_serving(seed, 3);
            cluster.network.replica_losses =
                targets.iter().map(|&index| (index, loss_probability)).collect();
            assert_eq!(
                run_steps(&mut cluster, 60, run_step),
                0,
                "{loss_probability} on {targets:?}"
            );
        }
    }
}

#[test]
fn frequent_reports_end_with_the_loss() {
    let mut cluster = Cluster::start_serving(1, 3);
    let count_reports = |cluster: &mut Cluster| {
        run_steps(cluster, 4, run_step);
        let start_count = cluster.get_sent_count("health-report");
        run_steps(cluster, 2, run_step);
        cluster.get_sent_count("health-report") - start_count
    };
    cluster.network.loss_probability = 0.05;
    assert!(count_reports(&mut cluster) > 1000);
    cluster.network.loss_probability = 0.0;
    assert!(count_reports(&mut cluster) < 150);
}

/// Blocks the reads of `targets` for 0.6 s of each second. Only replica 0 has anything to read.
fn stall_reads(cluster: &mut Cluster, targets: &[usize]) {
    for (fault, duration) in [(DriveFault::BlockReads, 600), (DriveFault::ResumeReads, 400)] {
        targets.iter().for_each(|&index| cluster.apply_disk_fault(index, fault));
        cluster.get_node(0).request_scrub();
        cluster.run_for(millis(duration));
    }
}

#[test]
fn leader_whose_reads_stall_hands_over_unless_those_of_its_peers_do() {
    let mut cluster = Cluster::start_serving(1, 3);
    stall_reads(&mut cluster, &[0]);
    assert_eq!(run_steps(&mut cluster, 10, run_step), 0, "one stall moves nothing");
    measure_handover(&mut cluster, 5, |cluster| stall_reads(cluster, &[0]));

    let mut cluster = Cluster::start_serving(1, 3);
    assert_eq!(run_steps(&mut cluster, 3, |cluster| stall_reads(cluster, &[0, 1, 2])), 0);
}

#[test]
fn saturated_leader_hands_over_at_once_only_if_it_waits_for_cores_and_a_peer_has_idle_ones() {
    for (
        wait_percent,
        used_percent,
        idle_percent,
        peer_domain,
        peer_idle_percent,
        expected_count,
    ) in [
        (60, 33, None, 1, 100, 1),
        (5, 33, None, 1, 100, 0),
        (60, 33, None, 0, 100, 0),
        (60, 5, None, 1, 20, 0),
        (60, 300, None, 1, 380, 0),
        (60, 33, Some(0), 1, 100, 1),
        // Two cores, on which the network stack competes with the leader in bursts.
        (40, 60, Some(60), 1, 160, 0),
        // A quota.
        (60, 20, Some(700), 1, 700, 1),
    ] {
        let mut cluster = Cluster::start_serving(1, 3);
        let count = run_steps(&mut cluster, 2, |cluster| {
            let leader = cluster.get_node(0);
            leader.report_saturation();
            leader.report_cpu_pressure(CpuPressure {
                domain: 0,
                wait_percent,
                used_percent,
                idle_percent,
                ..CpuPressure::default()
            });
            for index in [1, 2] {
                cluster.get_node(index).report_cpu_pressure(CpuPressure {
                    domain: peer_domain,
                    wait_percent: 2,
                    used_percent: 5,
                    idle_percent: Some(peer_idle_percent),
                    ..CpuPressure::default()
                });
            }
            run_step(cluster);
        });
        assert_eq!(count, expected_count, "{wait_percent}, {peer_domain}, {peer_idle_percent}");
    }
}

/// Reports machines of two cores for 100 ms. The leader has work for `leader_demand_percent` of a core, and a follower
/// for a fifth of one. The host of each replica steals its element of `stolen_demand_percents` of that.
fn steal_time(cluster: &mut Cluster, leader_demand_percent: u16, stolen_demand_percents: [u8; 3]) {
    let leader = cluster.find_leader();
    for (index, stolen_demand_percent) in stolen_demand_percents.into_iter().enumerate() {
        let demand_percent = if leader == Some(index) { leader_demand_percent } else { 20 };
        let stolen_percent = demand_percent * u16::from(stolen_demand_percent) / 100;
        let node = cluster.get_node(index);
        if demand_percent >= 100 {
            node.report_saturation();
        }
        node.report_cpu_pressure(CpuPressure {
            domain: index as u64,
            wait_percent: 5,
            used_percent: demand_percent - stolen_percent,
            idle_percent: Some(200 - demand_percent),
            stolen_percent,
            stolen_demand_percent,
        });
    }
    run_step(cluster);
}

#[test]
fn leader_whose_host_steals_time_hands_over_once_and_only_to_a_much_better_host() {
    for (leader_demand_percent, stolen_demand_percents, expected_leader) in [
        (120, [40, 5, 40], 1),
        (120, [60, 50, 25], 2),
        (60, [50, 0, 50], 1),
        (120, [50, 50, 50], 0),
        (120, [60, 40, 45], 0),
        (120, [20, 0, 0], 0),
        // The leader is nearly idle.
        (20, [60, 0, 0], 0),
    ] {
        let mut cluster = Cluster::start_serving(1, 3);
        let counts = [2, 20].map(|duration_s| {
            run_steps(&mut cluster, duration_s, |cluster| {
                steal_time(cluster, leader_demand_percent, stolen_demand_percents)
            })
        });
        assert_eq!(
            (counts, cluster.find_leader()),
            ([usize::from(expected_leader != 0), 0], Some(expected_leader)),
            "{leader_demand_percent}, {stolen_demand_percents:?}"
        );
    }
}

#[test]
fn hosts_that_throttle_only_a_leader_cause_no_cycle_of_handovers() {
    let mut cluster = Cluster::start_serving(1, 3);
    let count = run_steps(&mut cluster, 50, |cluster| {
        let leader = cluster.find_leader();
        steal_time(cluster, 120, [0, 1, 2].map(|index| if leader == Some(index) { 50 } else { 0 }))
    });
    assert_eq!(count, 2);
}

/// Blocks the reads of the leader for 1.2 s, and runs 0.8 s more. Returns how long it led during the stall.
fn stall_reads_of_leader(cluster: &mut Cluster) -> Duration {
    let (leader, start_time) = (cluster.wait_for_leader(), cluster.now);
    cluster.apply_disk_fault(leader, DriveFault::BlockReads);
    cluster.get_node(leader).request_scrub();
    while cluster.find_leader() == Some(leader) && cluster.now - start_time < millis(1200) {
        cluster.run_for(millis(5));
    }
    let duration = cluster.now - start_time;
    cluster.run_for(millis(1200) - duration);
    cluster.apply_disk_fault(leader, DriveFault::ResumeReads);
    cluster.run_for(millis(800));
    duration
}

#[test]
fn leaders_evade_stalls_that_follow_the_leadership_until_those_end() {
    let mut cluster = Cluster::start_serving(1, 3);
    let durations = Vec::from_iter((0..12).map(|_| stall_reads_of_leader(&mut cluster)));
    assert!(durations[..2].iter().all(|duration| *duration == millis(1200)), "{durations:?}");
    assert!(durations[5..].iter().all(|duration| *duration <= millis(100)), "{durations:?}");
    assert_eq!(run_steps(&mut cluster, 9, run_step), 0);
    assert_eq!(stall_reads_of_leader(&mut cluster), millis(1200));
}

#[test]
fn replicas_whose_reads_stall_in_turn_do_not_trade_the_leadership() {
    let mut cluster = Cluster::start_serving(1, 3);
    let stall_in_turn = |cluster: &mut Cluster| {
        for index in 0..3 {
            cluster.apply_disk_fault(index, DriveFault::BlockReads);
            let leader = cluster.wait_for_leader();
            cluster.get_node(leader).request_scrub();
            cluster.run_for(millis(800));
            cluster.apply_disk_fault(index, DriveFault::ResumeReads);
        }
    };
    (0..4).for_each(|_| stall_in_turn(&mut cluster));
    let leader = cluster.wait_for_leader();
    // Stalls have then hit two leaders.
    let now = cluster.now;
    cluster
        .get_node(leader)
        .transfer_leadership(now, ReplicaIndex((leader as u8 + 1) % 3))
        .unwrap();
    cluster.run_for(millis(100));
    assert_eq!(run_steps(&mut cluster, 1, stall_in_turn), 0);
}
