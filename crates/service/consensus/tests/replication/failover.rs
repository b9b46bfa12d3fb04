//! Elections, handovers, reads and repair. All durations are virtual time.

use std::time::Duration;

use flushline_consensus::TransferError;
use flushline_drive::{DriveFault, Latency};
use flushline_protocol::{ConsensusMessage, ReplicaIndex, Term, VoteRequest, VoteResponse};

use crate::cluster::{Cluster, millis};

/// Returns the sorted times from `fault` until a new leader serves, over many seeds.
fn measure_failovers(name: &str, fault: impl Fn(&mut Cluster)) -> Vec<Duration> {
    let mut extra_term_count = 0;
    let measure_failover = |seed| {
        let mut cluster = Cluster::start_serving(seed, 3);
        let term = cluster.oracle.latest_term();
        fault(&mut cluster);
        let duration =
            cluster.wait_until("a successor serves", |cluster| cluster.find_leader().is_some());
        extra_term_count += cluster.oracle.latest_term().0 - term.0 - 1;
        duration
    };
    let mut durations: Vec<_> = (0..200).map(measure_failover).collect();
    durations.sort();
    let (median, p99) = (durations[100], durations[197]);
    println!("{name}: p50 {median:?}, p99 {p99:?}, {extra_term_count} failed elections");
    durations
}

#[test]
fn silent_new_leader_is_replaced_after_one_election_timeout() {
    let durations = measure_failovers("power loss", |cluster| cluster.power_off(0));
    assert!(durations.iter().all(|duration| (millis(200)..millis(350)).contains(duration)));
}

#[test]
fn silent_leader_of_a_quiet_shard_is_replaced_sooner() {
    let durations = measure_failovers("power loss after a quiet second", |cluster| {
        cluster.run_for(millis(1000));
        cluster.power_off(0);
    });
    assert!(durations[100] < millis(130) && durations[199] < millis(200));
}

#[test]
fn quiet_shard_tolerates_a_dead_link_and_pauses_that_grow_gradually() {
    let mut cluster = Cluster::start_serving(9, 3);
    cluster.load_interval = None;
    let term = cluster.oracle.latest_term();
    cluster.run_for(millis(30_000));
    cluster.network.blocked_links.insert((0, 1));
    cluster.run_for(millis(1000));
    cluster.network.blocked_links.clear();
    cluster.run_for(millis(60_000));
    for pause_ms in [55, 75, 120, 200] {
        cluster.replicas[0].paused_until = cluster.now + millis(pause_ms);
        cluster.run_for(millis(2000));
    }
    assert_eq!(cluster.oracle.latest_term(), term);
}

#[test]
fn killed_leader_is_replaced_without_an_election_timeout() {
    let durations = measure_failovers("process kill", |cluster| cluster.kill_process(0));
    assert!(durations.iter().all(|duration| *duration < millis(100)));
}

#[test]
fn restarted_shard_serves_without_an_election_timeout() {
    let durations = measure_failovers("shard restart", |cluster| {
        (0..3).for_each(|index| cluster.power_off(index));
        cluster.start_all();
    });
    assert!(durations.iter().all(|duration| *duration < millis(200)));
}

#[test]
fn preferred_replica_wins_the_first_election() {
    for seed in 0..60 {
        let mut cluster = Cluster::new(seed, 3, 10);
        let preferred = ReplicaIndex(seed as u8 % 3);
        for index in 0..3 {
            cluster.power_off(index);
            cluster.replicas[index].config.preferred_leader = preferred;
        }
        cluster.start_all();
        assert_eq!(cluster.wait_for_leader(), usize::from(preferred.0), "seed {seed}");
    }
}

/// Requires a failover in one term, for which the successor needs the vote of every running peer.
fn check_failover_with_stale_messages(
    build_stale_message: fn(&ConsensusMessage) -> Option<ConsensusMessage>,
) {
    for replica_count in [3, 5] {
        let mut cluster = Cluster::start_serving(0, replica_count);
        let expected_term = Term(cluster.oracle.latest_term().0 + 1);
        cluster.network.build_stale_message = build_stale_message;
        (0..usize::from(replica_count / 2)).for_each(|index| cluster.power_off(index));
        cluster.wait_for_leader();
        assert_eq!(cluster.oracle.latest_term(), expected_term, "{replica_count} replicas");
    }
}

#[test]
fn rejected_pre_vote_request_of_an_earlier_term_does_not_end_a_campaign() {
    check_failover_with_stale_messages(|message| {
        let ConsensusMessage::PreVoteRequest(request) = *message else { return None };
        let term = Term(request.term.0 - 1);
        Some(ConsensusMessage::PreVoteRequest(VoteRequest { term, ..request }))
    });
}

#[test]
fn rejection_of_an_earlier_term_does_not_end_a_campaign() {
    check_failover_with_stale_messages(|message| {
        let mut stale_message = message.clone();
        let (ConsensusMessage::PreVoteResponse(response)
        | ConsensusMessage::VoteResponse(response)) = &mut stale_message
        else {
            return None;
        };
        *response =
            VoteResponse { term: Term(response.term.0 - 1), is_granted: false, ..*response };
        Some(stale_message)
    });
}

#[test]
fn disturbances_that_leave_the_leader_healthy_cause_no_election() {
    let mut cluster = Cluster::start_serving(1, 3);
    let term = cluster.get_node(0).term();

    // The whole machine is descheduled, and the leader resumes last.
    for (replica, pause) in cluster.replicas.iter_mut().zip([3100, 3000, 3000]) {
        replica.paused_until = cluster.now + millis(pause);
    }
    cluster.run_for(millis(4000));

    let now = cluster.now;
    cluster.get_node(1).handle_peer_reset(now, ReplicaIndex(0));
    cluster.run_for(millis(500));

    cluster.isolate_replica(2);
    cluster.run_for(millis(2000));
    cluster.network.blocked_links.clear();
    cluster.check_convergence();

    cluster.kill_process(1);
    cluster.start_all();
    cluster.check_convergence();
    assert_eq!(cluster.oracle.latest_term(), term);
}

#[test]
fn isolated_leader_stops_serving() {
    let mut cluster = Cluster::start_serving(2, 3);
    cluster.isolate_replica(0);
    cluster.run_for(millis(600));
    assert!(!cluster.get_node(0).is_serving());
    assert_ne!(cluster.wait_for_leader(), 0);
}

#[test]
fn leader_with_a_stalled_disk_hands_over() {
    let mut cluster = Cluster::start_serving(3, 3);
    cluster.apply_disk_fault(0, DriveFault::StallFlushes);
    cluster.run_for(millis(1900));
    assert_eq!(cluster.find_leader(), Some(0));
    cluster.run_for(millis(300));
    assert!(matches!(cluster.find_leader(), Some(1 | 2)));
}

#[test]
fn leader_keeps_serving_reads_while_every_disk_is_stalled() {
    let mut cluster = Cluster::start_serving(4, 3);
    (0..3).for_each(|index| cluster.apply_disk_fault(index, DriveFault::StallFlushes));
    cluster.run_for(millis(50));
    let (applied, read_count) = (cluster.oracle.applied_lsn(), cluster.confirmed_read_count);
    cluster.run_for(millis(6000));
    assert_eq!(cluster.oracle.applied_lsn(), applied);
    assert!(cluster.confirmed_read_count >= read_count + 590);
    for index in [2, 1, 0] {
        cluster.apply_disk_fault(index, DriveFault::ResumeFlushes);
        cluster.run_for(millis(100));
    }
    cluster.check_convergence();
    assert_eq!(cluster.find_leader(), Some(0));
}

#[test]
fn transfer_succeeds_is_refused_or_ends_in_a_new_term() {
    let mut cluster = Cluster::start_serving(5, 3);
    let transfer = |cluster: &mut Cluster, from, to| {
        let now = cluster.now;
        cluster.get_node(from).transfer_leadership(now, ReplicaIndex(to))
    };
    assert_eq!(transfer(&mut cluster, 1, 2), Err(TransferError::NotServing));
    assert_eq!(transfer(&mut cluster, 0, 3), Err(TransferError::UnknownReplica(ReplicaIndex(3))));
    assert_eq!(transfer(&mut cluster, 0, 2), Ok(()));
    assert_eq!(cluster.wait_for_leader(), 2);

    cluster.run_for(millis(100));
    cluster.power_off(1);
    assert_eq!(transfer(&mut cluster, 2, 1), Ok(()));
    assert_eq!(cluster.wait_for_leader(), 2);
    assert_eq!(transfer(&mut cluster, 2, 1), Err(TransferError::TargetNotReady(ReplicaIndex(1))));
}

#[test]
fn read_round_asks_one_follower_and_falls_back_to_the_other() {
    for failed_follower in [1, 2] {
        let mut cluster = Cluster::start_serving(6, 3);
        cluster.load_interval = None;
        cluster.run_for(millis(100));
        let read_count = cluster.confirmed_read_count;
        cluster.network.sent_counts.clear();
        for _ in 0..1000 {
            cluster.submit_read(0);
            cluster.run_for(millis(1));
        }
        // Timers send these on each of the six links, so they must not grow with the reads.
        for (type_name, max_count) in [("health-report", 66), ("integrity", 66)] {
            let count = cluster.network.sent_counts.remove(type_name).unwrap_or(0);
            assert!(count <= max_count, "{count} messages of type {type_name}");
        }
        assert!(cluster.network.sent_counts.values().sum::<u64>() <= 2100);

        cluster.power_off(failed_follower);
        cluster.submit_read(0);
        cluster.run_for(millis(4));
        assert_eq!(cluster.confirmed_read_count, read_count + 1001);
    }
}

#[test]
fn lost_appends_are_repaired_by_the_next_heartbeat() {
    let mut cluster = Cluster::start_serving(7, 3);
    cluster.isolate_replica(0);
    cluster.run_for(millis(50));
    cluster.load_interval = None;
    cluster.network.blocked_links.clear();
    cluster.run_for(millis(60));
    let status = cluster.get_node(0).get_status();
    assert_eq!(status.frontier.lsn, status.appended);
}

#[test]
fn frequently_descheduled_replicas_rarely_elect() {
    let mut cluster = Cluster::start_serving(8, 3);
    let pauses = Latency::from_millis(40.0, 350.0);
    let mut long_leader_pause_count = 0;
    for _ in 0..12_000 {
        let (now, leader) = (cluster.now, cluster.find_leader());
        for (index, replica) in cluster.replicas.iter_mut().enumerate() {
            if replica.paused_until < now {
                let pause = pauses.sample_duration(&mut cluster.random);
                replica.paused_until = now + pause;
                long_leader_pause_count +=
                    usize::from(leader == Some(index) && pause > millis(250));
            }
        }
        cluster.run_for(millis(50));
    }
    let election_count = cluster.oracle.serving_terms.len() - 1;
    println!("{election_count} elections, {long_leader_pause_count} leader pauses above 250 ms");
    assert!(election_count * 20 < long_leader_pause_count);
}

#[test]
fn leader_with_a_queued_proposal_does_not_appear_idle() {
    let mut cluster = Cluster::start_serving(0, 3);
    let leader = cluster.get_node(0);
    let position = leader.propose(b"", &Default::default());
    assert_eq!(leader.get_status().appended, position.lsn);
}
