//! Provisional replies, client order, replay and fsync.

use flushline_client_core::Failure;
use flushline_protocol::{
    LogPosition, Lsn, Operation, Outcome, Refusal, Reply, ReplyMode, ServerMessage, ShardId, Term,
};

use crate::fixture::Observed::{Failed, Fsync, Settled};
use crate::fixture::*;

#[test]
fn only_mutations_of_other_shards_wait_for_a_provisional_one() {
    let mut fixture = Fixture::new();
    let provisional = fixture.execute_provisional(0);
    let waiting = fixture.submit_sync(build_mutation(1));
    for (operation, expected_after) in
        [(build_read(1), None), (build_read(0), Some(provisional.id.sequence))]
    {
        fixture.submit_sync(operation);
        let [request] = fixture.take_requests();
        assert_eq!(request.after, expected_after);
    }
    // It overlaps the waiting mutation, so it must not prolong the wait.
    assert_eq!(fixture.execute_provisional(0).after, Some(provisional.id.sequence));
    fixture.send_success(&provisional);
    let [request] = fixture.take_requests();
    assert_eq!((request.id.sequence, request.after), (waiting, None));
}

#[test]
fn replay_follows_the_positions_and_precedes_other_requests() {
    let mut fixture = Fixture::new();
    let [pending, second, first] = [(); 3].map(|()| fixture.submit_async(build_mutation(0)));
    let [_, second_request, first_request] = fixture.take_requests();
    fixture.send_reply(&first_request, Outcome::Provisional(REMOVED));
    fixture.send_reply(&second_request, Outcome::Provisional(REMOVED));
    fixture.fail_over(0);
    let replay = ReplyMode::Replay { expected: Box::new(REMOVED) };
    assert_eq!(
        fixture.take_requests().map(|request| (request.id.sequence, request.after, request.mode)),
        [
            (first, None, replay.clone()),
            (second, Some(first), replay),
            (pending, Some(second), ReplyMode::Provisional { term: Term(2) }),
        ]
    );
}

#[test]
fn provisional_reply_of_an_earlier_term_is_ignored() {
    let mut fixture = Fixture::new();
    fixture.submit_async(build_mutation(0));
    fixture.fail_over(0);
    let [request, _] = fixture.take_requests();
    let position = LogPosition { term: Term(1), lsn: Lsn(1) };
    let reply = Reply {
        id: request.id,
        position,
        outcome: Outcome::Provisional(REMOVED),
        grant: Default::default(),
    };
    fixture.send_message(ShardId(0), ServerMessage::Reply(reply));
    assert_eq!(fixture.take_observed(), []);
}

#[test]
fn loss_fails_waiting_mutations_locally_and_sent_ones_through_the_server() {
    let mut fixture = Fixture::new();
    let [first, second] = [(); 2].map(|()| fixture.execute_provisional(0).id.sequence);
    let waiting = fixture.submit_sync(build_mutation(1));
    fixture.fail_over(0);
    let [first_replay, second_replay] = fixture.take_requests();
    fixture.send_reply(&first_replay, Outcome::Lost);
    assert_eq!(
        fixture.take_observed(),
        [Settled(first, Err(Failure::Lost)), Failed(waiting, Failure::Lost)]
    );

    let [cancellation] = fixture.take_requests();
    assert_eq!((cancellation.mode, cancellation.acknowledged_below), (ReplyMode::Cancel, first));
    fixture.send_reply(&second_replay, Outcome::Lost);
    fixture.submit_fsync();
    fixture.submit_fsync();
    let unsaved = vec![(first, Failure::Lost), (second, Failure::Lost)];
    assert_eq!(
        fixture.take_observed(),
        [Settled(second, Err(Failure::Lost)), Fsync(unsaved), Fsync(vec![])]
    );
    assert_eq!(fixture.execute_provisional(0).after, None);
}

#[test]
fn overlapping_fsyncs_all_name_a_lost_mutation() {
    let mut fixture = Fixture::new();
    let request = fixture.execute_provisional(0);
    fixture.submit_fsync();
    fixture.submit_fsync();
    fixture.send_reply(&request, Outcome::Lost);
    fixture.submit_fsync();
    let sequence = request.id.sequence;
    let unsaved = vec![(sequence, Failure::Lost)];
    assert_eq!(
        fixture.take_observed(),
        [
            Settled(sequence, Err(Failure::Lost)),
            Fsync(unsaved.clone()),
            Fsync(unsaved),
            Fsync(vec![])
        ]
    );
}

#[test]
fn fsync_is_sent_at_once_and_covers_only_earlier_mutations() {
    let mut fixture = Fixture::new();
    let covered = fixture.execute_provisional(1);
    fixture.submit_fsync();
    let [fsync] = fixture.take_requests();
    assert_eq!(
        (fsync.call.operation, fsync.after),
        (Operation::Fsync { shard: ShardId(1) }, Some(covered.id.sequence))
    );
    fixture.execute_provisional(1);
    fixture.send_success(&covered);
    assert_eq!(fixture.take_observed(), [Settled(covered.id.sequence, Ok(())), Fsync(vec![])]);
}

#[test]
fn unconfirmed_mutation_times_out_as_unknown_and_not_as_lost() {
    let mut fixture = Fixture::new();
    let sequence = fixture.execute_provisional(0).id.sequence;
    fixture.advance_ms(TIMEOUT_MS / 2);
    let waiting = fixture.submit_sync(build_mutation(1));
    fixture.submit_fsync();
    fixture.advance_ms(TIMEOUT_MS / 2);
    assert_eq!(
        fixture.take_observed(),
        [
            Settled(sequence, Err(Failure::TimedOut)),
            Failed(waiting, Failure::Unavailable),
            Fsync(vec![(sequence, Failure::TimedOut)]),
        ]
    );
    assert!(fixture.take_all_requests().iter().all(|request| request.id.sequence != waiting));
}

#[test]
fn timed_out_mutation_is_still_replayed_in_order() {
    let mut fixture = Fixture::new();
    let expired = fixture.execute_provisional(0);
    fixture.advance_ms(TIMEOUT_MS / 2);
    let pending = fixture.submit_async(build_mutation(0));
    fixture.take_all_requests();
    let tail = fixture.execute_provisional(0);
    fixture.advance_ms(TIMEOUT_MS / 2);
    assert_eq!(fixture.take_observed(), [Settled(expired.id.sequence, Err(Failure::TimedOut))]);

    fixture.take_all_requests();
    fixture.hints[0] = build_hint(2, 1);
    fixture.send_message(ShardId(0), ServerMessage::Leader(fixture.hints[0].unwrap()));
    assert_eq!(
        fixture.take_requests().map(|request| (request.id.sequence, request.after)),
        [
            (expired.id.sequence, None),
            (tail.id.sequence, Some(expired.id.sequence)),
            (pending, Some(tail.id.sequence)),
        ]
    );
    fixture.send_success(&tail);
    let waiting = fixture.submit_sync(build_mutation(1));
    fixture.submit_sync(build_read(0));
    assert_eq!(fixture.take_requests().map(|request| request.after), [Some(expired.id.sequence)]);
    fixture.send_success(&expired);
    assert_eq!(fixture.take_requests().map(|request| request.id.sequence), [waiting]);
    assert_eq!(fixture.take_observed(), [Settled(tail.id.sequence, Ok(()))]);
}

#[test]
fn missing_predecessor_causes_one_replay_before_the_retries() {
    let mut fixture = Fixture::new();
    let provisional = fixture.execute_provisional(0);
    for _ in 0..2 {
        fixture.submit_sync(build_read(0));
        let [request] = fixture.take_requests();
        fixture.send_refusal(&request, Refusal::PredecessorMissing);
    }
    fixture.advance_ms(25);
    let [replay, _, _] = fixture.take_requests();
    assert_eq!(replay.id, provisional.id);
}

/// WRONG-1: fsync names each mutation whose call returned an unknown outcome, sent or not.
#[test]
fn eviction_fails_the_session_permanently() {
    let mut fixture = Fixture::new();
    let provisional = fixture.execute_provisional(0);
    let waiting = fixture.submit_sync(build_mutation(1));
    fixture.send_refusal(&provisional, Refusal::Evicted);
    let later = fixture.submit_sync(build_read(1));
    let unsent = fixture.submit_sync(build_mutation(1));
    fixture.submit_fsync();
    let [] = fixture.take_requests();
    assert_eq!(
        fixture.take_observed(),
        [
            Failed(waiting, Failure::Evicted),
            Settled(provisional.id.sequence, Err(Failure::Evicted)),
            Failed(later, Failure::Evicted),
            Failed(unsent, Failure::Evicted),
            Fsync(
                [provisional.id.sequence, waiting, unsent].map(|id| (id, Failure::Evicted)).into()
            ),
        ]
    );
}

#[test]
fn read_that_waited_for_the_last_cancellation_is_sent() {
    let mut fixture = Fixture::new();
    let [lost, dependent] = [(); 2].map(|()| fixture.execute_provisional(0));
    fixture.fail_over(0);
    fixture.send_reply(&lost, Outcome::Lost);
    let read = fixture.submit_sync(build_read(0));
    assert!(fixture.take_all_requests().iter().all(|request| request.id.sequence != read));
    fixture.send_reply(&dependent, Outcome::Lost);
    let [request] = fixture.take_requests();
    assert_eq!(request.id.sequence, read);
}

#[test]
fn concurrent_mutation_survives_a_loss_once_the_dependents_are_cancelled() {
    let mut fixture = Fixture::new();
    let concurrent = fixture.submit_sync(build_mutation(0));
    fixture.take_all_requests();
    let [lost, dependent] = [(); 2].map(|()| fixture.execute_provisional(0));
    fixture.fail_over(0);
    fixture.take_all_requests();
    fixture.send_reply(&lost, Outcome::Lost);
    fixture.advance_ms(3000);
    assert!(fixture.take_all_requests().iter().all(|request| request.id == dependent.id));
    fixture.send_reply(&dependent, Outcome::Lost);
    let [request] = fixture.take_requests();
    assert_eq!(
        (request.id.sequence, request.after, request.mode),
        (concurrent, None, ReplyMode::Sync)
    );
}

#[test]
fn rename_names_a_term_only_while_it_may_stay_on_one_shard() {
    let mut fixture = Fixture::new();
    for shard in [0, 1] {
        let (parent, new_parent) = (build_directory(0), build_directory(shard));
        let (name, new_name) = (build_name(), build_name());
        fixture.submit_async(Operation::Rename {
            parent,
            name,
            new_parent,
            new_name,
            no_replace: false,
        });
    }
    let take_modes = |fixture: &mut Fixture| fixture.take_requests().map(|request| request.mode);
    assert_eq!(
        take_modes(&mut fixture),
        [ReplyMode::Provisional { term: Term(1) }, ReplyMode::Sync]
    );
    fixture.fail_over(0);
    assert_eq!(take_modes(&mut fixture), [ReplyMode::Sync, ReplyMode::Sync]);
}
