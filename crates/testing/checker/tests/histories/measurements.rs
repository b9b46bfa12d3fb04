//! The figures that the checker derives, and its behaviour over many batches.

use flushline_checker::WriteOutcome;
use std::time::Duration;

use flushline_checker::{Rule, WaitCause};
use flushline_history::{ClientEvent, HarnessEvent, Sent, ServerEvent};
use flushline_protocol::{
    Durability, Errno, InodeId, OperationKind, ReplicaId, RequestId, Sequence, Success, Term,
};

use crate::builder::{FOLLOWER, History, LEADER, TICK, to_position, to_replica};
use crate::namespace::*;

fn power_off(history: &mut History, replica: ReplicaId) {
    history.apply_action(replica, flushline_faults::ActionKind::PowerOff);
}

#[test]
fn stall_ends_at_the_first_mutation_of_a_later_term() {
    for is_quorum_intact in [true, false] {
        let mut history = History::new();
        let ids = [build_unlink(A, "x"), build_lookup(A, "x"), build_unlink(A, "x")]
            .map(|operation| history.invoke_sync(operation));
        history.start_fault(1, S0);
        power_off(&mut history, LEADER);
        let cut = history.now;
        if !is_quorum_intact {
            power_off(&mut history, FOLLOWER);
        }
        for (id, position) in
            ids.into_iter().zip([to_position(1, 2), to_position(2, 3), to_position(2, 4)])
        {
            history.advance_time(Duration::from_millis(100));
            history.send_reply(id, position, Err(Errno::ENOENT));
        }
        let stalls = history.check_history().measurements.stalls;
        let actual: Vec<_> = stalls
            .iter()
            .map(|stall| (stall.start, stall.duration, stall.is_quorum_intact))
            .collect();
        assert_eq!(actual, [(cut, history.now - cut, is_quorum_intact)]);
    }
}

#[test]
fn election_outside_a_fault_of_its_shard_is_spurious() {
    let mut history = History::new();
    history.start_fault(1, S0);
    history.record_server(FOLLOWER, ServerEvent::StartedLeading { term: Term(2) });
    history.record_server(to_replica(S1, 1), ServerEvent::StartedLeading { term: Term(2) });
    history.record_harness(HarnessEvent::FaultEnded { fault_id: 1 });
    history.record_server(LEADER, ServerEvent::StartedLeading { term: Term(3) });
    let changes = history.check_history().measurements.leader_changes;
    assert_eq!(
        changes.iter().map(|change| change.fault_id).collect::<Vec<_>>(),
        [Some(1), None, None]
    );
}

#[test]
fn lock_chain_counts_simultaneous_waits_on_distinct_shards() {
    for (second_shard, is_simultaneous, expected) in [(S1, true, 2), (S0, true, 1), (S1, false, 1)]
    {
        let mut history = History::new();
        let [first, second, third]: [RequestId; 3] =
            std::array::from_fn(|_| history.invoke_sync(build_unlink(A, "f")));
        history
            .record_server(LEADER, ServerEvent::LockWaitStarted { waiter: first, blocker: second });
        if !is_simultaneous {
            history.record_server(LEADER, ServerEvent::LockWaitEnded { waiter: first });
        }
        let leader = to_replica(second_shard, 0);
        history
            .record_server(leader, ServerEvent::LockWaitStarted { waiter: second, blocker: third });
        history.record_server(leader, ServerEvent::LockWaitEnded { waiter: second });
        assert_eq!(history.check_history().measurements.lock_chain_depth, expected);
    }
}

#[test]
fn healthy_latency_excludes_waits_for_a_faulted_shard() {
    let mut history = History::new();
    history.start_fault(1, S1);
    let blocker = history.invoke_sync(build_rename(A, "f", B, "g"));
    let waiter = history.invoke_operation(2, build_lookup(A, "f"), Durability::Sync);
    history.record_server(LEADER, ServerEvent::LockWaitStarted { waiter, blocker });
    history.run_read(build_lookup(A, "unrelated"), Err(Errno::ENOENT));
    history.advance_time(Duration::from_secs(1));
    let transaction = history.decide_transaction(blocker);
    history.resolve_transaction(blocker, transaction, MOVED);
    history.send_reply(waiter, history.get_last_position(S0), Err(Errno::ENOENT));

    let measurements = history.check_history().measurements;
    assert_eq!(
        (measurements.healthy_latency.operation_count, measurements.healthy_latency.max),
        (1, 2 * TICK)
    );
    assert_eq!((measurements.latency.operation_count, measurements.latency.p50.as_secs()), (3, 1));
    let timeline =
        measurements.timeline.iter().map(|(start, latency)| (start.0, latency.operation_count));
    assert_eq!(timeline.collect::<Vec<_>>(), [(0, 1), (1_000_000_000, 2)]);
    let operations = measurements.operations;
    assert_eq!((operations.checked, operations.cross_shard), (3, 1));
    assert_eq!(operations.by_kind[&OperationKind::Lookup], 2);
}

#[test]
fn parked_fsync_counts_as_killed_or_recovers_from_the_election() {
    let mut history = History::new();
    history.start_fault(1, S0);
    let [(_, killed_fsync), (mutation, fsync)] = [1, 2].map(|client| {
        let id = history.invoke_operation(client, build_unlink(A, "f"), Durability::Async);
        let (position, success) = (to_position(1, 2), Success::Done);
        history.record_client(ClientEvent::Provisional { id, position, success });
        let fsync = RequestId { sequence: Sequence(99), ..id };
        history
            .record_client(ClientEvent::FsyncInvoked { id: fsync, schedule_delay: Duration::ZERO });
        (id, fsync)
    });
    let reader = history.invoke_operation(3, build_lookup(A, "f"), Durability::Sync);
    history.record_client(ClientEvent::Died(reader.client));
    history.record_client(ClientEvent::Died(killed_fsync.client));
    history.advance_time(Duration::from_secs(5));
    history.record_server(FOLLOWER, ServerEvent::StartedLeading { term: Term(2) });
    let election_time = history.now;
    history.advance_time(Duration::from_millis(300));
    history.send_reply(mutation, to_position(2, 3), Ok(Success::Done));
    history.record_client(ClientEvent::FsyncCompleted { id: fsync, unsaved: Vec::new() });
    let expected = history.now - election_time;
    history.run_fsync(Vec::new());

    let measurements = history.check_history().measurements;
    let recovery = measurements.fsync_recovery;
    assert_eq!((recovery.operation_count, recovery.max), (1, expected));
    assert_eq!(measurements.fault_coverage[&1].killed_waiters, 1);
}

#[test]
fn fault_free_latency_excludes_the_start_and_the_backlog_after_a_fault() {
    let mut history = History::new();
    let run_lookup =
        |history: &mut History| history.run_read(build_lookup(A, "x"), Err(Errno::ENOENT));
    run_lookup(&mut history);
    history.start_fault(1, S1);
    (0..3).for_each(|_| run_lookup(&mut history));
    history.record_harness(HarnessEvent::FaultEnded { fault_id: 1 });
    run_lookup(&mut history);
    history.advance_time(Duration::from_secs(2));
    run_lookup(&mut history);
    let measurements = history.check_history().measurements;
    assert_eq!(measurements.healthy_latency_during_faults.operation_count, 3);
    assert_eq!(measurements.fault_free_latency.operation_count, 1);
}

#[test]
fn fault_covers_only_the_lock_chains_of_its_shard() {
    for (shard, expected) in [(S0, 1), (S1, 0)] {
        let mut history = History::new();
        let [waiter, blocker] = [(); 2].map(|()| history.invoke_sync(build_unlink(A, "f")));
        history.record_server(LEADER, ServerEvent::LockWaitStarted { waiter, blocker });
        power_off(&mut history, to_replica(shard, 0));
        assert_eq!(
            history.check_history().measurements.fault_coverage[&1].lock_chain_depth,
            expected
        );
    }
}

#[test]
fn crash_summary_counts_pending_overwritten_and_lost_writes() {
    let mut history = History::new();
    let ids = [(); 4].map(|()| history.write_sector(FOLLOWER, 0, None));
    history.cut_power(FOLLOWER, ids[2], ids[2]);
    let crash = &history.check_history().measurements.crashes[0];
    assert_eq!(
        (crash.pending_write_count, crash.overwrite_count, crash.lost_write_count),
        (4, 3, 1)
    );
    assert_eq!(crash.write_outcomes, [(WriteOutcome::Kept, 3), (WriteOutcome::Lost, 1)]);
    assert!(crash.is_reachable);
    let [write] = crash.lost_writes[..] else { panic!("{:?}", crash.lost_writes) };
    assert_eq!(write.lost_sector_count, write.sector_count);
}

/// The slow read and the open prepare span several batches and prunings of the access table.
#[test]
fn long_history_gives_one_report_for_any_thread_count() {
    let mut history = History::new();
    let slow_read = history.invoke_sync(build_lookup(A, "0"));
    let id = history.invoke_sync(build_rename(A, "f", B, "g"));
    let transaction = history.decide_transaction(id);
    history.run_read(build_lookup(A, "f"), build_found(A));
    for index in 0..1500 {
        history.advance_time(Duration::from_millis(if index > 750 { 10 } else { 1 }));
        let (operation, result) = build_create(&index.to_string(), 5);
        history.run_mutation(operation, result);
        let removed = Success::Removed(InodeId(5));
        history.run_mutation(build_unlink(A, &index.to_string()), Ok(removed));
        if index == 750 {
            history.send_reply(slow_read, to_position(1, 1), Err(Errno::ENOENT));
        }
    }
    history.resolve_transaction(id, transaction, MOVED);

    let checker = history.feed_checker(2);
    assert!(checker.get_progress().checked_count > 2500, "checking must not wait for the end");
    assert_eq!(checker.finish(), history.check_history());
    assert_eq!(history.list_broken_rules(), [Rule::InDoubtConflict]);
}

#[test]
fn net_latency_excludes_the_outage_of_a_participant_that_the_arguments_do_not_name() {
    for (is_participant, expected_s) in [(true, 1), (false, 3)] {
        let mut history = History::new();
        let request = history.invoke_sync(build_unlink(A, "x"));
        history.start_fault(1, S1);
        power_off(&mut history, to_replica(S1, 0));
        history.advance_time(Duration::from_secs(2));
        history.record_server(to_replica(S1, 1), ServerEvent::StartedLeading { term: Term(2) });
        if is_participant {
            history.send_message(LEADER, Sent::Fetch { to: S1, request });
        }
        history.advance_time(Duration::from_secs(1));
        history.send_reply(request, to_position(1, 2), Err(Errno::ENOENT));
        assert_eq!(history.check_history().measurements.net_latency.max.as_secs(), expected_s);
    }
}

#[test]
fn slowest_operation_divides_its_latency_by_cause() {
    let mut history = History::new();
    let blocker = history.invoke_operation(2, build_unlink(A, "y"), Durability::Sync);
    let request = history.invoke_sync(build_unlink(A, "x"));
    let advance_seconds =
        |history: &mut History, count| history.advance_time(Duration::from_secs(count));
    advance_seconds(&mut history, 1);
    history.send_message(LEADER, Sent::Fetch { to: S1, request });
    advance_seconds(&mut history, 2);
    history.record_server(LEADER, ServerEvent::LockWaitStarted { waiter: request, blocker });
    advance_seconds(&mut history, 3);
    history.start_fault(1, S1);
    power_off(&mut history, to_replica(S1, 0));
    advance_seconds(&mut history, 4);
    history.record_server(to_replica(S1, 1), ServerEvent::StartedLeading { term: Term(2) });
    history.record_server(LEADER, ServerEvent::LockWaitEnded { waiter: request });
    history.send_message(LEADER, Sent::Fetch { to: S1, request });
    advance_seconds(&mut history, 5);
    history.send_reply(request, to_position(1, 2), Err(Errno::ENOENT));

    let slowest = &history.check_history().measurements.slowest_operations[0];
    assert_eq!((slowest.id, slowest.shard, slowest.is_healthy), (request, Some(S0), false));
    assert_eq!(slowest.waits.values().sum::<Duration>(), slowest.latency);
    let waits = slowest.waits.iter().map(|(&cause, wait)| (cause, wait.as_secs_f64().round()));
    assert_eq!(
        Vec::from_iter(waits),
        [
            (WaitCause::Outage, 4.0),
            (WaitCause::Lock, 3.0),
            (WaitCause::Transaction, 2.0),
            (WaitCause::Backlog, 5.0),
            (WaitCause::Service, 1.0),
        ]
    );
}

#[test]
fn slowest_operations_include_healthy_ones_and_each_shard_has_its_latency() {
    let mut history = History::new();
    history.start_fault(1, S1);
    power_off(&mut history, to_replica(S1, 0));
    let faulted = Vec::from_iter((0..30).map(|_| history.invoke_sync(build_lookup(B, "x"))));
    for delay_ms in 1..=20 {
        let id = history.invoke_operation(2, build_lookup(A, "x"), Durability::Sync);
        history.advance_time(Duration::from_millis(10 * delay_ms));
        history.send_reply(id, history.get_last_position(S0), Err(Errno::ENOENT));
    }
    for id in faulted {
        history.send_reply(id, history.get_last_position(S1), Err(Errno::ENOENT));
    }

    let measurements = history.check_history().measurements;
    let (healthy, faulted): (Vec<_>, Vec<_>) =
        measurements.slowest_operations.iter().partition(|operation| operation.is_healthy);
    let delays = healthy.iter().map(|operation| operation.latency.as_millis() / 10);
    assert_eq!(Vec::from_iter(delays), Vec::from_iter((11..=20).rev()));
    assert_eq!((faulted.len(), faulted[0].latency), (10, measurements.latency.max));
    let counts = measurements.shard_latencies.iter().map(|(&shard, latency)| {
        (shard, latency.all.operation_count, latency.healthy.operation_count)
    });
    assert_eq!(Vec::from_iter(counts), [(S0, 20, 20), (S1, 30, 0)]);
}
