//! Early copies of unanswered requests, and their limits.

use flushline_protocol::{Operation, Outcome, Refusal, Request};

use crate::fixture::*;

/// Returns a client that has measured `round_trip_ms` for 200 reads and 200 mutations.
fn build_fixture(round_trip_ms: u64, change_percent: i8) -> Fixture {
    let mut fixture = Fixture::new();
    fixture.grant.change_percent = change_percent;
    for operation in [build_read(0), build_mutation(0)] {
        (0..200).for_each(|_| _ = run_operation(&mut fixture, operation.clone(), round_trip_ms));
    }
    fixture.take_observed();
    fixture
}

/// Answers `operation` after `round_trip_ms`, and returns the requests that were sent meanwhile.
fn run_operation(fixture: &mut Fixture, operation: Operation, round_trip_ms: u64) -> Vec<Request> {
    let sequence = fixture.submit_sync(operation);
    fixture.advance_ms(round_trip_ms);
    let requests = fixture.take_all_requests().into_iter();
    let (own, others): (Vec<_>, _) = requests.partition(|request| request.id.sequence == sequence);
    fixture.send_success(&own[0]);
    others
}

/// Returns the milliseconds after which requests leave, while nothing is answered for 390 ms.
fn list_send_times(fixture: &mut Fixture) -> Vec<u64> {
    let mut times = Vec::new();
    for time_ms in 1..=390 {
        fixture.advance_ms(1);
        times.extend(fixture.take_all_requests().iter().map(|_| time_ms));
    }
    times
}

#[test]
fn a_lone_request_is_copied_after_a_few_round_trips() {
    for (round_trip_ms, expected_times) in [(1, [10, 30]), (20, [40, 120])] {
        let mut fixture = build_fixture(round_trip_ms, 100);
        fixture.submit_sync(build_mutation(0));
        let [_] = fixture.take_requests();
        assert_eq!(list_send_times(&mut fixture), expected_times);
    }
}

#[test]
fn an_overtaken_request_gets_four_copies_with_a_backoff() {
    let mut fixture = build_fixture(1, 100);
    fixture.submit_sync(build_mutation(0));
    let [lost] = fixture.take_requests();
    let copies = (0..390).flat_map(|_| run_operation(&mut fixture, build_read(0), 1));
    let expected = [10, 30, 70, 150].map(|age_ms| Request { age_ms, ..lost.clone() });
    assert_eq!(Vec::from_iter(copies), expected);
}

#[test]
fn a_copy_repairs_the_lost_confirmation_of_a_provisional_mutation() {
    let mut fixture = build_fixture(1, 100);
    let request = fixture.execute_provisional(0);
    fixture.advance_ms(10);
    let [copy] = fixture.take_requests();
    fixture.send_reply(&copy, Outcome::Succeeded(REMOVED));
    assert_eq!(fixture.take_observed(), [Observed::Settled(request.id.sequence, Ok(()))]);
}

#[test]
fn a_silent_leader_gets_two_copies_for_any_number_of_requests() {
    let mut fixture = build_fixture(1, 100);
    (0..500).for_each(|_| _ = fixture.submit_sync(build_read(0)));
    fixture.take_requests::<500>();
    assert_eq!(list_send_times(&mut fixture).len(), 2);
}

#[test]
fn copies_are_limited_to_a_fifth_of_the_results() {
    let mut fixture = build_fixture(1, 100);
    (0..500).for_each(|_| _ = fixture.submit_sync(build_mutation(0)));
    fixture.take_requests::<500>();
    let copy_count = (0..300).flat_map(|_| run_operation(&mut fixture, build_read(0), 1)).count();
    assert!((33..=32 + 300 / 5).contains(&copy_count), "{copy_count} copies");
}

#[test]
fn a_leader_with_a_queue_gets_no_copy() {
    let mut fixture = build_fixture(1, 50);
    fixture.submit_sync(build_read(0));
    let [_] = fixture.take_requests();
    assert_eq!(list_send_times(&mut fixture), []);
}

#[test]
fn a_new_leader_gets_no_copy_before_its_first_results() {
    let mut fixture = build_fixture(1, 100);
    fixture.fail_over(0);
    fixture.submit_sync(build_read(0));
    let [_] = fixture.take_requests();
    assert_eq!(list_send_times(&mut fixture), []);
}

#[test]
fn an_acknowledged_request_gets_no_copy() {
    let mut fixture = build_fixture(1, 100);
    fixture.submit_sync(build_read(0));
    let [request] = fixture.take_requests();
    fixture.send_refusal(&request, Refusal::Parked);
    assert_eq!(list_send_times(&mut fixture), []);
}
