//! Batches of requests, groups of replies, and sessions that are idle between their operations.

use flushline_client_core::{ConnectionGroup, Failure, Output, RequestBatch};
use flushline_protocol::{
    Call, ClientId, ClientMessage, Credentials, Durability, FileTime, LogPosition, Outcome,
    Refusal, Reply, Request, Sequence, ShardId, codec,
};

use crate::fixture::*;

#[test]
fn each_route_gets_one_batch_in_the_order_of_submission() {
    let mut fixture = Fixture::new();
    (0..2).for_each(|shard| _ = fixture.submit_sync(build_read(shard)));
    for shard in [0, 1, 1, 0, 1] {
        let call = Call {
            caller: Credentials::default(),
            time: FileTime(0),
            operation: build_read(shard),
        };
        fixture.core.submit(fixture.now, CLIENT, call, Durability::Sync, ());
    }
    let mut batch = RequestBatch::default();
    for (shard, expected_sequences) in [(0, &[3, 6][..]), (1, &[4, 5, 7])] {
        assert!(fixture.core.take_batch(&mut batch));
        assert_eq!(batch.route, fixture.get_leader_route(ShardId(shard)));
        let sequences =
            batch.iter_payloads().map(|payload| match codec::decode(payload).unwrap() {
                ClientMessage::Request(request) => request.id.sequence.0,
                message => panic!("unexpected {message:?}"),
            });
        assert_eq!(Vec::from_iter(sequences), expected_sequences);
    }
    assert!(!fixture.core.take_batch(&mut batch));
}

#[test]
fn a_group_of_replies_with_duplicates_returns_each_operation_once() {
    let mut fixture = Fixture::new();
    for client in (10..50).map(ClientId) {
        fixture.core.open_session(client, ConnectionGroup::default());
        fixture.submit_as(client, build_mutation(0), Durability::Sync);
    }
    let ids = fixture.take_requests::<40>().map(|request| request.id);
    let (position, grant) = (LogPosition::default(), fixture.grant);
    let build_reply = |&id| Reply { id, position, outcome: Outcome::Succeeded(REMOVED), grant };
    let mut replies = Vec::from_iter(ids.iter().flat_map(|id| [id, id]).map(build_reply));
    fixture.core.handle_replies(fixture.now, fixture.get_leader_route(ShardId(0)), &mut replies);
    let returned = std::iter::from_fn(|| fixture.core.poll_output()).map(|output| match output {
        Output::Returned { id, result: Ok(_), .. } => id,
        output => panic!("unexpected {output:?}"),
    });
    assert_eq!(Vec::from_iter(returned), ids);
    assert_eq!((replies.len(), fixture.core.pending_count()), (0, 0));
}

#[test]
fn idle_sessions_keep_their_sequences_and_share_no_state() {
    let (mut fixture, other_client) = (Fixture::new(), ClientId(2));
    fixture.core.open_session(other_client, ConnectionGroup::default());
    for sequence in (1..4).map(Sequence) {
        let request = fixture.execute_provisional(0);
        assert_eq!(request.id.sequence, sequence);
        fixture.send_success(&request);
        fixture.submit_as(other_client, build_mutation(0), Durability::Sync);
        let [request] = fixture.take_requests();
        let Request { id, acknowledged_below, after, .. } = request;
        assert_eq!((id.sequence, acknowledged_below, after), (sequence, sequence, None));
        fixture.send_success(&request);
        fixture.take_observed();
    }
}

#[test]
fn a_session_without_operations_remembers_its_loss_and_its_eviction() {
    let mut fixture = Fixture::new();
    let lost = fixture.execute_provisional(0);
    fixture.send_reply(&lost, Outcome::Lost);
    fixture.advance_ms(1000);
    fixture.take_observed();
    fixture.submit_fsync();
    assert_eq!(fixture.take_observed(), [Observed::Fsync(vec![(lost.id.sequence, Failure::Lost)])]);
    fixture.submit_sync(build_read(0));
    let [request] = fixture.take_requests();
    fixture.send_refusal(&request, Refusal::Evicted);
    fixture.advance_ms(1000);
    assert!(fixture.core.is_evicted(CLIENT));
}
