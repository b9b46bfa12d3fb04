//! The backlog of an outage at a high rate.

use std::collections::BTreeSet;

use flushline_client_core::{ConnectionGroup, Failure};
use flushline_protocol::{ClientId, CreditGrant, Durability, Request, ShardId};

use crate::fixture::*;

const CREDIT_COUNT: u32 = 100;

/// Returns a client with 1,000 further sessions, which knows both leaders.
fn build_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    (fixture.initial_credit_count, fixture.grant.change_percent) = (Some(CREDIT_COUNT), 100);
    (2000..3000).for_each(|id| fixture.core.open_session(ClientId(id), ConnectionGroup::default()));
    (0..2).for_each(|shard| _ = fixture.submit_sync(build_read(shard)));
    fixture.take_all_requests().iter().for_each(|request| fixture.send_success(request));
    fixture.take_observed();
    fixture
}

/// Submits 20 calls to shard 0 and one to shard 1 in each millisecond. Only shard 1 answers. Returns the
/// requests to shard 0.
fn submit_calls(fixture: &mut Fixture, duration_ms: u64) -> Vec<Request> {
    let mut unanswered = Vec::new();
    for time_ms in 0..duration_ms {
        for number in 20 * time_ms..20 * (time_ms + 1) {
            let operation = if number % 3 == 0 { build_mutation(0) } else { build_read(0) };
            fixture.submit_as(ClientId(2000 + number % 1000), operation, Durability::Sync);
        }
        unanswered.extend(fixture.take_all_requests());
        let sequence = fixture.submit_as(ClientId(2000), build_mutation(1), Durability::Sync);
        let [request] = fixture.take_requests();
        fixture.send_success(&request);
        assert_eq!(fixture.take_observed(), [Observed::Saved(sequence)], "at {time_ms} ms");
        fixture.advance_ms(1);
    }
    unanswered.extend(fixture.take_all_requests());
    unanswered
}

#[test]
fn an_outage_costs_few_messages_and_the_new_leader_gets_each_call_once() {
    for is_silent in [true, false] {
        let mut fixture = build_fixture();
        let route = fixture.get_leader_route(ShardId(0));
        (fixture.hints[0], fixture.probe_count) = (None, 0);
        if !is_silent {
            fixture.core.handle_disconnect(fixture.now, route);
        }
        let request_count = submit_calls(&mut fixture, 1500).len();
        let max_count = if is_silent { CREDIT_COUNT as usize + 1 + 6 * 32 } else { 0 };
        assert!(request_count <= max_count, "{request_count} requests for 30,000 calls");
        assert!(fixture.probe_count < 30, "{} probes", fixture.probe_count);

        fixture.announce_leader(0, build_hint(2, 1));
        let (mut ids, mut round_sizes) = (BTreeSet::new(), Vec::new());
        while fixture.core.pending_count() > 0 {
            let requests = fixture.take_all_requests();
            round_sizes.push(requests.len());
            fixture.advance_ms(5);
            for request in requests {
                assert!(ids.insert(request.id), "{} was sent twice", request.id);
                fixture.send_success(&request);
            }
        }
        assert_eq!((ids.len(), round_sizes[0]), (30_000, CREDIT_COUNT as usize));
        // The leader's grants double the credits in each round trip.
        assert!(round_sizes.is_sorted_by(|size, next| *next <= 2 * size + 1), "{round_sizes:?}");
        assert!(round_sizes.len() <= 15, "{round_sizes:?}");
    }
}

#[test]
fn a_backlog_fills_a_long_round_trip_but_keeps_the_queue_of_a_short_one_short() {
    for (round_trip_ms, expected_growth) in [(22, 0..=1), (60, 4..=16)] {
        let mut fixture = build_fixture();
        fixture.hints[0] = None;
        (0..5000).for_each(|_| _ = fixture.submit_sync(build_read(0)));
        fixture.advance_ms(300);
        fixture.take_all_requests();
        fixture.announce_leader(0, build_hint(2, 1));
        fixture.grant = CreditGrant { change_percent: 67, queue_delay_ms: 20 };
        let round_sizes = [(); 7].map(|()| {
            let requests = fixture.take_all_requests();
            fixture.advance_ms(round_trip_ms);
            requests.iter().for_each(|request| fixture.send_success(request));
            requests.len()
        });
        assert!(expected_growth.contains(&(round_sizes[6] / round_sizes[0])), "{round_sizes:?}");
    }
}

#[test]
fn all_unanswered_requests_are_repeated_once_a_silent_shard_answers_one() {
    let mut fixture = build_fixture();
    (0..CREDIT_COUNT).for_each(|_| _ = fixture.submit_sync(build_read(0)));
    fixture.take_requests::<100>();
    fixture.advance_ms(400);
    let copies = fixture.take_requests::<32>();
    copies.iter().for_each(|copy| fixture.send_success(copy));
    fixture.advance_ms(200);
    fixture.take_requests::<68>();
}

#[test]
fn the_backlog_of_an_unavailable_shard_leaves_capacity_for_the_others() {
    let mut fixture = Fixture::with_config(|config| config.max_pending_operations = 80);
    fixture.hints[0] = None;
    for _ in 0..100 {
        fixture.submit_sync(build_read(0));
        fixture.advance_ms(10);
    }
    assert_eq!((fixture.core.pending_count(), fixture.take_observed().len()), (70, 30));
    let sequences = [(); 11].map(|()| fixture.submit_sync(build_read(1)));
    fixture.take_requests::<10>();
    assert_eq!(fixture.take_observed(), [Observed::Failed(sequences[10], Failure::QueueFull)]);
}
