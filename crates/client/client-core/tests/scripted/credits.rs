//! Credits, the limit on a standing queue, and timeouts that follow latency.

use std::collections::VecDeque;

use flushline_client_core::{ConnectionGroup, Failure};
use flushline_protocol::{ClientId, CreditGrant, Durability, Refusal, ReplyMode, Request};

use crate::fixture::*;

fn build_fixture(initial_credit_count: u32) -> Fixture {
    let mut fixture = Fixture::new();
    fixture.initial_credit_count = Some(initial_credit_count);
    fixture
}

fn submit_reads(fixture: &mut Fixture, read_count: usize) {
    (0..read_count).for_each(|_| _ = fixture.submit_sync(build_read(0)));
}

/// Answers one request per millisecond while `arrival_count` reads arrive in each. Counts the refusals.
fn serve_reads(
    fixture: &mut Fixture,
    requests: &mut VecDeque<Request>,
    arrival_count: usize,
    duration_ms: u64,
) -> usize {
    for _ in 0..duration_ms {
        fixture.advance_ms(1);
        submit_reads(fixture, arrival_count);
        requests.extend(fixture.take_all_requests());
        fixture.send_success(&requests.pop_front().unwrap());
    }
    count_refusals(fixture)
}

fn count_refusals(fixture: &mut Fixture) -> usize {
    let observed = fixture.take_observed().into_iter();
    observed.filter(|result| matches!(result, Observed::Failed(_, Failure::QueueFull))).count()
}

#[test]
fn grants_scale_the_requests_of_each_round_trip() {
    for (change_percent, expected_counts) in
        [(100, 200..=201), (0, 100..=101), (-50, 50..=51), (-100, 1..=5)]
    {
        let mut fixture = build_fixture(100);
        fixture.grant.change_percent = change_percent;
        submit_reads(&mut fixture, 1000);
        fixture.take_requests::<100>().iter().for_each(|request| fixture.send_success(request));
        let requests = fixture.take_all_requests();
        assert!(expected_counts.contains(&requests.len()), "{change_percent}%: {}", requests.len());
        assert!(
            requests.iter().map(|request| request.id.sequence.0).eq((101..).take(requests.len()))
        );
    }
}

#[test]
fn lost_credits_leave_one_whose_holder_is_retransmitted() {
    let mut fixture = Fixture::new();
    fixture.initial_credit_count = None;
    submit_reads(&mut fixture, 10);
    let [request] = fixture.take_requests();
    fixture.advance_ms(400);
    assert_eq!(fixture.take_requests().map(|copy| copy.id), [request.id]);
    fixture.send_success(&request);
    fixture.take_requests::<2>();
}

#[test]
fn an_acknowledgement_grants_credits_and_postpones_the_retransmission() {
    let mut fixture = build_fixture(1);
    fixture.grant.change_percent = 100;
    submit_reads(&mut fixture, 2);
    let [parked] = fixture.take_requests();
    fixture.advance_ms(200);
    fixture.send_refusal(&parked, Refusal::Parked);
    let [next] = fixture.take_requests();
    fixture.send_success(&next);
    fixture.advance_ms(799);
    let [] = fixture.take_requests();
    fixture.advance_ms(1);
    assert_eq!(fixture.take_requests().map(|copy| copy.id), [parked.id]);
}

#[test]
fn replays_need_no_credit() {
    let mut fixture = build_fixture(4);
    (0..5).for_each(|_| _ = fixture.execute_provisional(0));
    submit_reads(&mut fixture, 10);
    fixture.take_all_requests();
    fixture.fail_over(0);
    let are_replays =
        fixture.take_requests().map(|request| matches!(request.mode, ReplyMode::Replay { .. }));
    assert_eq!(are_replays, [true, true, true, true, true, false]);
}

#[test]
fn refused_requests_keep_their_credits() {
    let mut fixture = build_fixture(16);
    submit_reads(&mut fixture, 100);
    let requests = fixture.take_requests::<16>();
    requests.iter().for_each(|request| fixture.send_refusal(request, Refusal::Overloaded));
    fixture.advance_ms(300);
    let mut retried_ids = fixture.take_requests().map(|retry| retry.id);
    retried_ids.sort();
    assert_eq!(retried_ids, requests.map(|request| request.id));
}

#[test]
fn only_a_growing_queue_refuses_operations() {
    let (mut fixture, mut requests) = (build_fixture(1), VecDeque::new());
    submit_reads(&mut fixture, 5000);
    assert_eq!(serve_reads(&mut fixture, &mut requests, 1, 3000), 0);
    // The queue grows by the results of about one second.
    assert_eq!(serve_reads(&mut fixture, &mut requests, 2, 1000), 0);
    // About 3,900 later arrivals are refused, and 1,550 queued ones exceed a sixth of their timeout.
    let refused_count = serve_reads(&mut fixture, &mut requests, 2, 2000);
    assert!((5400..5500).contains(&refused_count), "{refused_count}");
    fixture.submit_sync(build_read(1));
    assert_eq!(fixture.take_observed(), []);
}

#[test]
fn refusals_end_when_arrivals_fall_below_results() {
    let (mut fixture, mut requests) = (build_fixture(1), VecDeque::new());
    submit_reads(&mut fixture, 1500);
    while serve_reads(&mut fixture, &mut requests, 2, 1) == 0 {}
    // The backlog is over two seconds of results, and the load falls to half of the capacity.
    let refused_count: usize =
        (0..1000).map(|index| serve_reads(&mut fixture, &mut requests, index % 2, 1)).sum();
    assert_eq!(refused_count, 0);
}

#[test]
fn a_lasting_overload_leaves_a_backlog_of_one_second() {
    let mut fixture = build_fixture(1);
    serve_reads(&mut fixture, &mut VecDeque::new(), 5, 5000);
    let pending_count = fixture.core.pending_count();
    assert!((950..=1000).contains(&pending_count), "{pending_count}");
}

#[test]
fn a_silence_that_the_queue_delay_explains_is_no_outage() {
    for (queue_delay_ms, expects_refusals) in [(0, false), (500, true)] {
        let mut fixture = build_fixture(1);
        fixture.grant = CreditGrant { change_percent: -100, queue_delay_ms };
        for _ in 0..5 {
            submit_reads(&mut fixture, 100);
            fixture.advance_ms(500);
            let request = fixture.take_all_requests().pop().unwrap();
            fixture.send_success(&request);
        }
        assert_eq!(count_refusals(&mut fixture) > 0, expects_refusals, "{queue_delay_ms} ms");
    }
}

#[test]
fn the_backlog_of_an_outage_refuses_nothing() {
    let mut fixture = build_fixture(1);
    submit_reads(&mut fixture, 1);
    fixture.hints[0] = None;
    for _ in 0..10_000 {
        fixture.advance_ms(1);
        submit_reads(&mut fixture, 1);
    }
    fixture.take_all_requests();
    fixture.announce_leader(0, build_hint(2, 1));
    assert_eq!(serve_reads(&mut fixture, &mut VecDeque::new(), 1, 3000), 0);
}

#[test]
fn a_reported_queue_delay_postpones_retransmissions() {
    let mut fixture = Fixture::new();
    fixture.grant = CreditGrant { change_percent: 0, queue_delay_ms: 1000 };
    submit_reads(&mut fixture, 20);
    let requests = fixture.take_requests::<20>();
    fixture.advance_ms(1000);
    requests.iter().for_each(|request| fixture.send_success(request));
    submit_reads(&mut fixture, 1);
    fixture.take_requests::<21>();
    fixture.advance_ms(2300);
    let [] = fixture.take_requests();
    fixture.advance_ms(300);
    let [_] = fixture.take_requests();
}

#[test]
fn a_request_that_has_queued_for_a_third_of_its_timeout_is_not_sent() {
    let mut fixture = build_fixture(1);
    fixture.grant.change_percent = -100;
    submit_reads(&mut fixture, 100);
    for _ in 0..TIMEOUT_MS / 300 + 2 {
        fixture.advance_ms(100);
        let [request] = fixture.take_requests();
        fixture.send_success(&request);
    }
    let [] = fixture.take_requests();
    let last = fixture.take_observed().pop();
    assert!(matches!(last, Some(Observed::Failed(_, Failure::QueueFull))));
    assert_eq!(fixture.core.pending_count(), 0);
}

#[test]
fn consecutive_outages_do_not_count_as_queueing_time() {
    let mut fixture = build_fixture(1);
    fixture.grant.change_percent = -100;
    let outage_count = TIMEOUT_MS / 2 / 450;
    submit_reads(&mut fixture, outage_count as usize + 1);
    for _ in 0..outage_count {
        let request = fixture.take_all_requests().pop().unwrap();
        fixture.advance_ms(450);
        fixture.take_all_requests();
        fixture.send_success(&request);
    }
    assert_eq!(fixture.core.pending_count(), 1);
}

#[test]
fn refused_mutations_delay_only_other_mutations() {
    let mut fixture = build_fixture(2);
    fixture.grant.change_percent = 100;
    fixture.execute_provisional(0);
    (0..1000).for_each(|_| _ = fixture.submit_sync(build_mutation(0)));
    for request in fixture.take_all_requests() {
        fixture.send_refusal(&request, Refusal::Overloaded);
    }
    let [] = fixture.take_requests();
    submit_reads(&mut fixture, 1);
    let [read] = fixture.take_requests();
    assert_eq!(read.call.operation, build_read(0));
}

#[test]
fn new_requests_pass_the_backlog_of_an_outage() {
    let mut fixture = build_fixture(40);
    submit_reads(&mut fixture, 1000);
    fixture.advance_ms(100);
    fixture.take_all_requests();
    fixture.fail_over(0);
    let backlog = fixture.take_requests::<10>();
    submit_reads(&mut fixture, 1);
    let [request] = fixture.take_requests();
    assert_eq!(request.id.sequence.0, 1001);
    fixture.send_success(&request);
    let [] = fixture.take_requests();
    fixture.send_success(&backlog[0]);
    assert_eq!(fixture.take_requests().map(|request| request.id.sequence.0), [11]);
}

#[test]
fn the_backlog_of_an_outage_drains_faster_only_while_the_leader_has_spare_capacity() {
    for (change_percent, expected_counts) in [(100, [10, 20, 40, 80]), (80, [10; 4]), (0, [10; 4])]
    {
        let mut fixture = build_fixture(40);
        fixture.grant.change_percent = change_percent;
        submit_reads(&mut fixture, 1000);
        fixture.advance_ms(100);
        fixture.take_all_requests();
        fixture.fail_over(0);
        let counts = [(); 4].map(|()| {
            let requests = fixture.take_all_requests();
            requests.iter().for_each(|request| fixture.send_success(request));
            requests.len()
        });
        assert_eq!(counts, expected_counts, "{change_percent}%");
        fixture.take_all_requests();
        submit_reads(&mut fixture, 1);
        assert_eq!(fixture.take_requests().map(|request| request.id.sequence.0), [1001]);
    }
}

#[test]
fn only_a_leader_without_spare_capacity_causes_refusals() {
    for (change_percent, expects_refusals) in [(100, false), (0, true)] {
        let mut fixture = build_fixture(1);
        fixture.grant.change_percent = change_percent;
        let serve_burst = |_| {
            fixture.advance_ms(300);
            submit_reads(&mut fixture, 1000);
            serve_reads(&mut fixture, &mut VecDeque::new(), 0, 1)
        };
        let refused_count: usize = (0..10).map(serve_burst).sum();
        assert_eq!(refused_count > 0, expects_refusals, "{change_percent}%: {refused_count}");
    }
}

/// HANG-23: the link delivers one answer in 10 ms, so the last of 1,000 waits for 10 s.
#[test]
fn requests_in_the_queue_of_a_slow_link_are_not_repeated() {
    let mut fixture = build_fixture(1000);
    fixture.grant.change_percent = 100;
    submit_reads(&mut fixture, 1000);
    let [dropped, answered @ ..] = fixture.take_requests::<1000>();
    for request in &answered {
        fixture.advance_ms(10);
        fixture.send_success(request);
    }
    assert_eq!(fixture.take_all_requests().len(), 0);
    fixture.advance_ms(2600);
    assert_eq!(fixture.take_requests().map(|request| request.id), [dropped.id]);
    submit_reads(&mut fixture, 1000);
    let request_count = fixture.take_all_requests().len();
    assert!(request_count < 900, "late answers left {request_count} credits");
}

/// HANG-83: a prompt answer to a retransmission shows a lost message, and no queue on the link.
#[test]
fn answers_to_retransmissions_do_not_postpone_other_retransmissions() {
    const REQUEST_COUNT: usize = 100;
    let mut fixture = build_fixture(1000);
    for client in (2000..).map(ClientId).take(REQUEST_COUNT) {
        fixture.core.open_session(client, ConnectionGroup::default());
        fixture.submit_as(client, build_read(0), Durability::Sync);
        fixture.advance_ms(2);
    }
    fixture.advance_ms(1000);
    assert!(fixture.take_all_requests().len() >= REQUEST_COUNT);
    let mut answered_count = 0;
    for _ in 0..3000 {
        fixture.advance_ms(1);
        for request in fixture.take_all_requests() {
            fixture.send_success(&request);
            answered_count += 1;
        }
    }
    assert_eq!(answered_count, REQUEST_COUNT);
}

#[test]
fn job_with_few_calls_does_not_wait_behind_another_job_of_its_process() {
    let mut fixture = build_fixture(4);
    submit_reads(&mut fixture, 100);
    fixture.take_requests::<4>();
    for _ in 0..2 {
        fixture.core.set_job("light".parse().unwrap());
        submit_reads(&mut fixture, 16);
        let requests = fixture.take_requests::<16>();
        assert!(requests.iter().all(|request| request.job.as_bytes() == b"light"));
        requests.iter().for_each(|request| fixture.send_success(request));
        fixture.take_requests::<0>();
    }
    submit_reads(&mut fixture, 17);
    let requests = fixture.take_requests::<16>();
    fixture.send_success(&requests[0]);
    submit_reads(&mut fixture, 1);
    fixture.take_requests::<0>();
}
