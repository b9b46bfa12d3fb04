//! Leader discovery, retries, limits and id grants.

use std::time::Duration;

use flushline_client_core::{ConnectionGroup, Failure, Output, Route, select_shard};
use flushline_protocol::{
    ClientEvent, ClientId, ClientMessage, Durability, Errno, InodeId, Lsn,
    MAX_ACKNOWLEDGEMENT_EXCEPTIONS, MAX_UNACKNOWLEDGED_MUTATIONS, Operation, Outcome, Refusal,
    ReplyMode, Request, ServerMessage, ShardId, Success,
};

use crate::fixture::*;

fn clear_age(request: Request) -> Request {
    Request { age_ms: 0, sent_after: None, ..request }
}

#[test]
fn silent_failover_costs_the_same_probes_for_any_session_count() {
    let [single, many] = [1, 100].map(|session_count| {
        let mut fixture = Fixture::new();
        for index in 0..session_count {
            let client = ClientId(10 + u64::from(index));
            fixture.core.open_session(client, ConnectionGroup(index));
            fixture.submit_as(client, build_mutation(0), Durability::Sync);
        }
        let first_attempts = fixture.take_all_requests();
        assert_eq!(first_attempts.len(), session_count as usize);
        fixture.hints[0] = None;
        fixture.advance_ms(300);
        let [] = fixture.take_requests();
        fixture.announce_leader(0, build_hint(2, 1));
        let resumed = fixture.take_all_requests();
        assert!(resumed.iter().all(|request| request.age_ms == 300));
        let second_attempts: Vec<_> = resumed.into_iter().map(clear_age).collect();
        assert_eq!(second_attempts, first_attempts);
        fixture.probe_count
    });
    // Each of the three replicas is probed at the start, and after 250 ms of silence.
    assert_eq!([single, many], [6, 6]);
}

#[test]
fn probe_repairs_a_lost_announcement() {
    let mut fixture = Fixture::new();
    fixture.submit_sync(build_mutation(0));
    let [_] = fixture.take_requests();
    fixture.hints[0] = build_hint(2, 1);
    fixture.advance_ms(250);
    let [_] = fixture.take_requests();
}

#[test]
fn relay_delay_postpones_probes_and_retransmissions() {
    let relay_delay = Duration::from_millis(600);
    let mut fixture = Fixture::with_config(|config| config.relay_delay = relay_delay);
    fixture.submit_sync(build_read(0));
    let [_] = fixture.take_requests();
    let counts = [849, 1, 149, 1].map(|milliseconds| {
        fixture.advance_ms(milliseconds);
        (fixture.probe_count, fixture.take_all_requests().len())
    });
    assert_eq!(counts, [(3, 0), (6, 0), (6, 0), (6, 1)]);
}

#[test]
fn broken_connection_to_a_follower_is_subscribed_again() {
    let mut fixture = Fixture::new();
    fixture.submit_sync(build_mutation(0));
    fixture.advance_ms(100);
    let [_] = fixture.take_requests();
    fixture.hints[0] = build_hint(2, 1);
    fixture.core.handle_disconnect(fixture.now, fixture.get_leader_route(ShardId(0)));
    fixture.advance_ms(0);
    let [_] = fixture.take_requests();
    assert_eq!(fixture.probe_count, 4);
}

#[test]
fn a_process_with_fewer_initial_credits_polls_a_stopped_replica_less_often() {
    for (initial_credit_count, expected_counts) in [(1024, 50..120), (3, 12..20), (0, 1..4)] {
        let mut fixture = Fixture::new();
        fixture.initial_credit_count = Some(initial_credit_count);
        fixture.submit_sync(build_read(0));
        let [_] = fixture.take_requests();
        let (route, mut attempt_count) = (fixture.get_leader_route(ShardId(0)), 0);
        fixture.hints[0] = None;
        for _ in 0..1000 {
            fixture.core.handle_disconnect(fixture.now, route);
            fixture.now = fixture.now + Duration::from_millis(1);
            fixture.core.advance(fixture.now);
            attempt_count += std::iter::from_fn(|| fixture.core.poll_output())
                .filter(|output| {
                    *output == Output::Send { route, message: ClientMessage::FindLeader.into() }
                })
                .count();
        }
        assert!(
            expected_counts.contains(&attempt_count),
            "{initial_credit_count}: {attempt_count}"
        );
    }
}

#[test]
fn a_process_without_initial_credits_postpones_its_probes_and_path_searches() {
    let [few, many] = [1024, 0].map(|initial_credit_count| {
        let mut fixture = Fixture::new();
        fixture.initial_credit_count = Some(initial_credit_count);
        fixture.submit_sync(build_read(0));
        let [_] = fixture.take_requests();
        // The probes and pings in each of three seconds without an answer.
        [(); 3].map(|()| {
            let count_messages = |_| {
                fixture.now = fixture.now + Duration::from_millis(1);
                fixture.core.advance(fixture.now);
                let outputs = std::iter::from_fn(|| fixture.core.poll_output());
                outputs.filter(is_control_message).count()
            };
            (0..1000).map(count_messages).sum::<usize>()
        })
    });
    assert!(few[0] > 20 && many[0] == 0 && many[2] > 6, "{few:?} and {many:?}");
}

fn is_control_message<T>(output: &Output<T>) -> bool {
    matches!(output, Output::Send { .. })
}

#[test]
fn queued_request_ignores_provisional_replies_of_the_old_term() {
    let mut fixture = Fixture::new();
    for client in (10..=30).map(ClientId) {
        fixture.core.open_session(client, ConnectionGroup::default());
        fixture.submit_as(client, build_mutation(0), Durability::Async);
    }
    let deferred_request = fixture.take_all_requests().pop().unwrap();
    fixture.send_message(ShardId(0), ServerMessage::InitialCredits(4));
    fixture.fail_over(0);
    assert!(fixture.take_all_requests().iter().all(|request| request.id != deferred_request.id));
    fixture.hints[0] = build_hint(1, 0);
    fixture.send_reply(&deferred_request, Outcome::Provisional(Success::Done));
    assert_eq!(fixture.take_observed(), []);
}

#[test]
fn broken_connection_resends_only_the_requests_of_its_group() {
    let mut fixture = Fixture::new();
    let (other_client, group) = (ClientId(2), ConnectionGroup(1));
    fixture.core.open_session(other_client, group);
    fixture.submit_sync(build_mutation(0));
    fixture.submit_as(other_client, build_mutation(0), Durability::Sync);
    let [_, request] = fixture.take_requests();
    fixture
        .core
        .handle_disconnect(fixture.now, Route { group, ..fixture.get_leader_route(ShardId(0)) });
    fixture.advance_ms(5);
    assert_eq!(fixture.take_requests().map(clear_age), [request]);
}

#[test]
fn timeout_distinguishes_unknown_outcome_from_not_sent() {
    let mut fixture = Fixture::new();
    fixture.hints[1] = None;
    let [sent, unsent] = [0, 1].map(|shard| fixture.submit_sync(build_mutation(shard)));
    fixture.advance_ms(TIMEOUT_MS - 1);
    assert!((5..15).contains(&fixture.take_all_requests().len()));
    assert_eq!(fixture.take_observed(), []);
    fixture.advance_ms(1);
    assert_eq!(
        fixture.take_observed(),
        [Observed::Failed(sent, Failure::TimedOut), Observed::Failed(unsent, Failure::Unavailable)]
    );
    fixture.take_all_requests();
    fixture.advance_ms(3000);
    let request = fixture.take_all_requests().pop().unwrap();
    assert_eq!((request.id.sequence, &request.mode), (sent, &ReplyMode::Cancel));
    fixture.submit_fsync();
    fixture.send_reply(&request, Outcome::Lost);
    assert_eq!(fixture.take_observed(), [Observed::Fsync(vec![(sent, Failure::Lost)])]);
    fixture.advance_ms(1000);
    assert_eq!((fixture.core.pending_count(), fixture.core.next_deadline()), (0, None));
}

#[test]
fn late_cancellation_leaves_the_outcome_unknown_and_the_session_usable() {
    let mut fixture = Fixture::new();
    let sequence = fixture.submit_sync(build_mutation(0));
    fixture.advance_ms(TIMEOUT_MS + 3000);
    let request = fixture.take_all_requests().pop().unwrap();
    fixture.send_refusal(&request, Refusal::Expired(Default::default()));
    fixture.take_observed();
    for _ in 0..2 {
        fixture.submit_fsync();
        assert_eq!(fixture.take_observed(), [Observed::Fsync(vec![(sequence, Failure::Evicted)])]);
    }
    fixture.submit_sync(build_mutation(0));
    let [_] = fixture.take_requests();
}

#[test]
fn persistent_refusals_are_retried_at_a_limited_rate() {
    let not_serving = Refusal::NotLeader(build_hint(1, 0).unwrap());
    for (reason, expected_counts) in
        [(Refusal::Overloaded, 6..10), (Refusal::Interrupted, 6..10), (not_serving, 50..120)]
    {
        let mut fixture = Fixture::new();
        fixture.submit_sync(build_mutation(0));
        let mut attempt_count = 0;
        for _ in 0..1000 {
            for request in fixture.take_all_requests() {
                attempt_count += 1;
                fixture.send_refusal(&request, reason);
            }
            fixture.advance_ms(1);
        }
        assert!(expected_counts.contains(&attempt_count), "{reason:?}: {attempt_count}");
    }
}

#[test]
fn full_queue_is_refused_locally() {
    let mut fixture = Fixture::with_config(|config| config.max_pending_operations = 1);
    let [_, excess] = [0, 0].map(|shard| fixture.submit_sync(build_read(shard)));
    let [request] = fixture.take_requests();
    assert_eq!(fixture.take_observed(), [Observed::Failed(excess, Failure::QueueFull),]);
    fixture.send_success(&request);
    fixture.submit_sync(build_read(0));
    let [_] = fixture.take_requests();
}

#[test]
fn many_unresolved_mutations_hold_the_acknowledgement_and_the_window() {
    let mut fixture = Fixture::new();
    let unresolved = Vec::from_iter((0..=MAX_ACKNOWLEDGEMENT_EXCEPTIONS).map(|_| {
        fixture.submit_sync(build_mutation(0));
        let [request] = fixture.take_requests();
        fixture.send_refusal(&request, Refusal::Parked);
        request
    }));
    let oldest = unresolved[0].id.sequence;
    for _ in unresolved.len()..MAX_UNACKNOWLEDGED_MUTATIONS.get() {
        fixture.submit_sync(build_mutation(0));
        let [request] = fixture.take_requests();
        assert_eq!(
            (request.acknowledged_below, &request.selective_acknowledgement),
            (oldest, &None)
        );
        fixture.send_success(&request);
    }
    let [excess, on_other_shard] = [0, 1].map(|shard| fixture.submit_sync(build_mutation(shard)));
    let [request] = fixture.take_requests();
    assert_eq!((request.id.sequence, request.acknowledged_below), (on_other_shard, on_other_shard));
    fixture.take_observed();
    fixture.send_success(&unresolved[0]);
    fixture.send_success(&unresolved[0]);
    assert_eq!(fixture.take_observed(), [Observed::Saved(oldest)]);
    let [request] = fixture.take_requests();
    assert_eq!(
        (request.id.sequence, request.acknowledged_below),
        (excess, unresolved[1].id.sequence)
    );
}

/// LOSS-4. A delayed attempt of the unresolved mutation must still find the record of its predecessor.
#[test]
fn later_mutations_are_acknowledged_past_an_unresolved_one_and_its_predecessor() {
    let mut fixture = Fixture::new();
    let predecessor = fixture.execute_provisional(0);
    let unresolved = fixture.submit_sync(build_mutation(0));
    let [unresolved_request] = fixture.take_requests();
    fixture.send_success(&predecessor);
    let (exceptions, mut sequences) = ([predecessor.id.sequence, unresolved], Vec::new());
    for _ in 0..3 * MAX_UNACKNOWLEDGED_MUTATIONS.get() {
        sequences.push(fixture.submit_sync(build_mutation(0)));
        let [request] = fixture.take_requests();
        assert_eq!(request.acknowledged_below, exceptions[0]);
        let selective = request.selective_acknowledgement.clone().unwrap_or_default();
        assert!(exceptions.iter().chain(sequences.last()).all(|&it| !selective.contains(it)));
        let acknowledged_count = sequences.partition_point(|&it| selective.contains(it));
        let record_count = exceptions.len() + sequences.len() - acknowledged_count;
        assert!(record_count <= MAX_UNACKNOWLEDGED_MUTATIONS.get());
        fixture.send_success(&request);
    }
    fixture.send_success(&unresolved_request);
    let next = fixture.submit_sync(build_mutation(0));
    let [request] = fixture.take_requests();
    assert_eq!((request.acknowledged_below, request.selective_acknowledgement), (next, None));
}

/// HANG-69
#[test]
fn a_retransmission_unpins_a_saved_predecessor_but_not_a_lost_one() {
    for is_lost in [false, true] {
        let mut fixture = Fixture::new();
        let predecessor = fixture.execute_provisional(0);
        let unresolved = fixture.submit_sync(build_mutation(0));
        let [request] = fixture.take_requests();
        assert_eq!(request.after, Some(predecessor.id.sequence));
        match is_lost {
            true => fixture.send_reply(&predecessor, Outcome::Lost),
            false => fixture.send_success(&predecessor),
        }
        for _ in 0..10 {
            fixture.advance_ms(1000);
        }
        let expected = if is_lost { predecessor.id.sequence } else { unresolved };
        assert_eq!(fixture.take_all_requests().last().unwrap().acknowledged_below, expected);
    }
}

#[test]
fn abandoned_session_gives_no_output() {
    let mut fixture = Fixture::new();
    let request = fixture.execute_provisional(0);
    fixture.submit_fsync();
    let [_] = fixture.take_requests();
    fixture.core.abandon_session(CLIENT);
    fixture.send_success(&request);
    fixture.advance_ms(TIMEOUT_MS);
    let [] = fixture.take_requests();
    assert_eq!((fixture.take_observed(), fixture.core.pending_count()), (vec![], 0));
}

fn build_mkdir(id: InodeId) -> Operation {
    Operation::Mkdir { parent: build_directory(0), name: build_name(), id, mode: 0o755 }
}

#[test]
fn inode_ids_come_from_grants_that_are_requested_ahead() {
    let mut fixture = Fixture::with_config(|config| config.ids_per_grant = 4);
    let (shard, first) = (ShardId(1), InodeId::new(ShardId(1), 100));
    fixture.submit_sync(build_mkdir(select_shard(shard)));
    let [grant] = fixture.take_requests();
    assert_eq!(
        (grant.id.client, &grant.call.operation),
        (GRANT_CLIENT, &Operation::GrantIds { shard, count: 4 })
    );
    fixture.send_reply(&grant, Outcome::Succeeded(Success::Granted { first, count: 4 }));
    let [request] = fixture.take_requests();
    assert_eq!(request.call.operation, build_mkdir(first));
    assert!(
        matches!(fixture.history.last(), Some(ClientEvent::Completed { id, .. }) if *id == grant.id)
    );

    fixture.submit_sync(build_mkdir(select_shard(shard)));
    let [request, next_grant] = fixture.take_requests();
    assert_eq!(request.call.operation, build_mkdir(InodeId(first.0 + 1)));
    assert_eq!(next_grant.call, grant.call);
}

#[test]
fn evicted_grant_session_is_replaced_and_a_failed_grant_fails_its_waiters() {
    let mut fixture = Fixture::new();
    let sequence = fixture.submit_sync(build_mkdir(select_shard(ShardId(0))));
    let [grant] = fixture.take_requests();
    fixture.send_refusal(&grant, Refusal::Evicted);
    let [grant] = fixture.take_requests();
    assert_ne!(grant.id.client, GRANT_CLIENT);
    fixture.send_reply(&grant, Outcome::Failed(Errno::ENOSPC));
    assert_eq!(fixture.take_observed(), [Observed::Failed(sequence, Errno::ENOSPC.into())]);
}

#[test]
fn a_pause_expires_the_known_lsn_but_no_operation() {
    let mut fixture = Fixture::new();
    let sequence = fixture.submit_sync(build_mutation(0));
    let [request] = fixture.take_requests();
    fixture.send_refusal(&request, Refusal::PositionRequired(Lsn(7)));
    assert_eq!(fixture.take_requests().map(|request| request.sent_after), [Some(Lsn(7))]);

    fixture.now = fixture.now + std::time::Duration::from_millis(10 * TIMEOUT_MS);
    fixture.advance_ms(TIMEOUT_MS / 2);
    assert_eq!(fixture.take_all_requests().last().unwrap().sent_after, Some(Lsn(7)));
    fixture.send_success(&request);
    assert_eq!(fixture.take_observed(), [Observed::Saved(sequence)]);
    fixture.submit_sync(build_mutation(0));
    assert_eq!(fixture.take_requests().map(|request| request.sent_after), [None]);
}

#[test]
fn large_session_expires_operations_on_time_without_a_retry_scan_per_deadline() {
    let mut fixture = Fixture::new();
    let mut sequences = Vec::new();
    for _ in 0..1000 {
        sequences.push(fixture.submit_sync(build_read(0)));
        fixture.advance_ms(1);
    }
    fixture.advance_ms(TIMEOUT_MS - 1001);
    fixture.take_all_requests();
    assert_eq!(fixture.take_observed(), []);

    let mut burst_sizes = Vec::new();
    for sequence in sequences {
        fixture.advance_ms(1);
        assert_eq!(fixture.take_observed(), [Observed::Failed(sequence, Failure::TimedOut)]);
        burst_sizes.extend(Some(fixture.take_all_requests().len()).filter(|size| *size > 0));
        // Some read is due for a retransmission at every deadline.
        fixture.submit_sync(build_read(0));
        fixture.take_requests::<1>();
    }
    assert_eq!(burst_sizes, [32; 5], "expected retransmissions only at the scans, every 200 ms");
}
