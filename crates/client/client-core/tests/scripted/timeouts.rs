//! A timeout ends only the wait of the caller: order, handles and scopes outlast it.

use flushline_client_core::{CallScope, Failure};
use flushline_protocol::{
    Call, Credentials, Durability, Errno, FileTime, LogPosition, Lsn, Operation, Outcome, Refusal,
    ReplyMode, Request, SESSION_TIMEOUT, Sequence, ShardId, Success, Term,
};

use crate::fixture::Observed::{Failed, Fsync, Saved, Settled};
use crate::fixture::*;

const KEEPALIVE_INTERVAL_MS: u64 = SESSION_TIMEOUT.as_millis() as u64 / 6;

fn build_open(shard: u16) -> Operation {
    Operation::Open { inode: build_directory(shard), access: 4 }
}

fn build_close(shard: u16, handle: Sequence) -> Operation {
    Operation::Close { inode: build_directory(shard), handle }
}

fn confirm_open(fixture: &mut Fixture, request: &Request) {
    let success = Success::Opened { handle: request.id.sequence };
    fixture.send_reply(request, Outcome::Succeeded(success));
}

fn open_handle(fixture: &mut Fixture, shard: u16) -> Sequence {
    let handle = fixture.submit_sync(build_open(shard));
    let [request] = fixture.take_requests();
    confirm_open(fixture, &request);
    assert_eq!(fixture.take_observed(), [Saved(handle)]);
    handle
}

/// Returns the latest request for `operation`, and discards all others.
#[track_caller]
fn find_request(fixture: &mut Fixture, operation: &Operation) -> Request {
    let mut requests = fixture.take_all_requests().into_iter();
    requests.rfind(|request| request.call.operation == *operation).expect("no such request")
}

/// Returns a provisional mutation on shard 0 whose timeout has been reported.
fn expire_provisional(fixture: &mut Fixture) -> Request {
    let request = fixture.execute_provisional(0);
    fixture.advance_ms(TIMEOUT_MS);
    assert_eq!(fixture.take_observed(), [Settled(request.id.sequence, Err(Failure::TimedOut))]);
    fixture.take_all_requests();
    request
}

fn submit_in_scope(fixture: &mut Fixture, scope: &CallScope, operation: Operation) -> Sequence {
    let call = Call { caller: Credentials::default(), time: FileTime(5), operation };
    let (now, durability) = (fixture.now, Durability::Sync);
    let id = fixture.core.submit_in_scope(now, CLIENT, call, durability, Some(scope), ());
    fixture.advance_ms(0);
    id.sequence
}

/// LOSS-2.
#[test]
fn read_follows_a_provisional_mutation_that_timed_out() {
    let mut fixture = Fixture::new();
    let expired = expire_provisional(&mut fixture);
    fixture.submit_sync(build_read(0));
    assert_eq!(fixture.take_requests().map(|request| request.after), [Some(expired.id.sequence)]);
}

/// LOSS-3.
#[test]
fn mutation_of_another_shard_shares_the_outcome_of_a_provisional_one_that_timed_out() {
    for is_lost in [false, true] {
        let mut fixture = Fixture::new();
        let expired = expire_provisional(&mut fixture);
        let refused = fixture.submit_sync(build_mutation(1));
        fixture.advance_ms(TIMEOUT_MS);
        assert_eq!(fixture.take_observed(), [Failed(refused, Failure::Unavailable)]);
        let waiting = fixture.submit_sync(build_mutation(1));
        assert!(fixture.take_all_requests().iter().all(|request| request.id == expired.id));
        if is_lost {
            fixture.send_reply(&expired, Outcome::Lost);
            assert_eq!(fixture.take_observed(), [Failed(waiting, Failure::Lost)]);
            let [] = fixture.take_requests();
        } else {
            fixture.send_success(&expired);
            assert_eq!(fixture.take_requests().map(|request| request.id.sequence), [waiting]);
        }
    }
}

/// LOSS-4.
#[test]
fn cancellation_precedes_the_next_call() {
    let mut fixture = Fixture::new();
    let cancelled = fixture.submit_sync(build_mutation(0));
    fixture.advance_ms(TIMEOUT_MS - 1);
    fixture.take_all_requests();
    fixture.advance_ms(1);
    let next = fixture.submit_sync(build_mutation(0));
    assert_eq!(
        fixture.take_requests().map(|request| (request.id.sequence, request.mode)),
        [(cancelled, ReplyMode::Cancel), (next, ReplyMode::Sync)]
    );
}

/// LOSS-5.
#[test]
fn mutation_in_a_scope_is_lost_with_exactly_the_replies_before_that_scope() {
    let mut fixture = Fixture::new();
    let saved = fixture.execute_provisional(0);
    let earlier_scope = fixture.core.start_scope(fixture.now, CLIENT);
    let lost = fixture.execute_provisional(0);
    let dependent_scope = fixture.core.start_scope(fixture.now, CLIENT);
    fixture.send_success(&saved);
    fixture.send_reply(&lost, Outcome::Lost);
    let later_scope = fixture.core.start_scope(fixture.now, CLIENT);
    fixture.take_observed();

    let [earlier, dependent, later] = [&earlier_scope, &dependent_scope, &later_scope]
        .map(|scope| submit_in_scope(&mut fixture, scope, build_mutation(0)));
    assert_eq!(fixture.take_observed(), [Failed(dependent, Failure::Lost)]);
    assert_eq!(fixture.take_requests().map(|request| request.id.sequence), [earlier, later]);
}

/// OTHER-4.
#[test]
fn operations_of_a_scope_share_its_deadline() {
    let mut fixture = Fixture::new();
    let scope = fixture.core.start_scope(fixture.now, CLIENT);
    fixture.advance_ms(TIMEOUT_MS / 2);
    let unscoped = fixture.submit_sync(build_read(0));
    let scoped = submit_in_scope(&mut fixture, &scope, build_read(0));
    fixture.advance_ms(TIMEOUT_MS / 2 - 1);
    assert_eq!(fixture.take_observed(), []);
    fixture.advance_ms(1);
    let late = submit_in_scope(&mut fixture, &scope, build_mutation(0));
    assert_eq!(
        fixture.take_observed(),
        [Failed(scoped, Failure::TimedOut), Failed(late, Failure::Unavailable)]
    );
    fixture.advance_ms(TIMEOUT_MS / 2);
    assert_eq!(fixture.take_observed(), [Failed(unscoped, Failure::TimedOut)]);
}

/// LOSS-11 and OTHER-1.
#[test]
fn close_is_repeated_until_the_shard_answers() {
    for is_sent in [true, false] {
        let mut fixture = Fixture::new();
        let close = build_close(1, open_handle(&mut fixture, 1));
        if !is_sent {
            let route = fixture.get_leader_route(ShardId(1));
            fixture.hints[1] = None;
            fixture.core.handle_disconnect(fixture.now, route);
        }
        let sequence = fixture.submit_sync(close.clone());
        fixture.advance_ms(3 * TIMEOUT_MS);
        let failure = if is_sent { Failure::TimedOut } else { Failure::Unavailable };
        assert_eq!(fixture.take_observed(), [Failed(sequence, failure)]);
        fixture.take_all_requests();
        fixture.announce_leader(1, build_hint(2, 1));
        let request = find_request(&mut fixture, &close);
        fixture.send_reply(&request, Outcome::Failed(Errno::EBADF));
        fixture.advance_ms(2 * TIMEOUT_MS);
        assert_eq!(fixture.core.pending_count(), 0);
    }
}

/// OTHER-1.
#[test]
fn refused_close_is_repeated() {
    let mut fixture = Fixture::with_config(|config| config.max_pending_operations = 1);
    let close = build_close(1, open_handle(&mut fixture, 1));
    fixture.submit_sync(build_read(0));
    let sequence = fixture.submit_sync(close.clone());
    assert_eq!(fixture.take_observed(), [Failed(sequence, Failure::QueueFull)]);
    assert_eq!(find_request(&mut fixture, &close).mode, ReplyMode::Sync);
}

/// LOSS-12.
#[test]
fn open_that_timed_out_is_cancelled_and_closed_if_it_executed() {
    let mut fixture = Fixture::new();
    let handle = fixture.submit_sync(build_open(1));
    fixture.advance_ms(3 * TIMEOUT_MS);
    assert_eq!(fixture.take_observed(), [Failed(handle, Failure::TimedOut)]);
    let request = find_request(&mut fixture, &build_open(1));
    assert_eq!(request.mode, ReplyMode::Cancel);
    confirm_open(&mut fixture, &request);
    let request = find_request(&mut fixture, &build_close(1, handle));
    fixture.send_reply(&request, Outcome::Succeeded(Success::Done));
    fixture.advance_ms(3 * KEEPALIVE_INTERVAL_MS);
    let [] = fixture.take_requests();
}

/// LOSS-12.
#[test]
fn provisional_open_that_is_saved_late_is_kept_alive() {
    let mut fixture = Fixture::new();
    let handle = fixture.submit_async(build_open(1));
    let [request] = fixture.take_requests();
    fixture.send_reply(&request, Outcome::Provisional(Success::Opened { handle }));
    fixture.advance_ms(TIMEOUT_MS);
    confirm_open(&mut fixture, &request);
    fixture.advance_ms(2 * TIMEOUT_MS);
    let keepalive = Operation::Statfs { shard: ShardId(1) };
    assert!(
        fixture.take_all_requests().iter().all(|request| {
            request.id.sequence == handle || request.call.operation == keepalive
        })
    );
    fixture.advance_ms(KEEPALIVE_INTERVAL_MS);
    find_request(&mut fixture, &keepalive);
}

/// LOSS-13.
#[test]
fn eviction_by_one_shard_leaves_the_handles_on_another() {
    let mut fixture = Fixture::new();
    let [handle, _] = [0, 1].map(|shard| open_handle(&mut fixture, shard));
    fixture.advance_ms(KEEPALIVE_INTERVAL_MS);
    let [accepted, refused] = fixture.take_requests();
    fixture.send_success(&accepted);
    fixture.send_refusal(&refused, Refusal::Evicted);
    fixture.advance_ms(KEEPALIVE_INTERVAL_MS);
    let [keepalive] = fixture.take_requests();
    assert_eq!(keepalive.call.operation, Operation::Statfs { shard: ShardId(0) });
    let read = fixture.submit_sync(build_read(0));
    assert_eq!(fixture.take_observed(), [Failed(read, Failure::Evicted)]);
    fixture.submit_sync(build_close(0, handle));
    find_request(&mut fixture, &build_close(0, handle));
}

/// LOSS-13: the shard counts the pause, and would evict the session before the next regular keepalive.
#[test]
fn keepalive_is_sent_at_once_after_a_pause() {
    let mut fixture = Fixture::new();
    open_handle(&mut fixture, 1);
    fixture.submit_sync(build_read(0));
    fixture.now = fixture.now + SESSION_TIMEOUT * 9 / 10;
    fixture.advance_ms(0);
    find_request(&mut fixture, &Operation::Statfs { shard: ShardId(1) });
}

/// OTHER-3.
#[test]
fn expired_mutation_has_an_unknown_outcome_and_leaves_the_session_usable() {
    let mut fixture = Fixture::new();
    let sequence = fixture.submit_sync(build_mutation(0));
    let [request] = fixture.take_requests();
    fixture.send_refusal(&request, Refusal::Expired(LogPosition::default()));
    fixture.submit_fsync();
    assert_eq!(
        fixture.take_observed(),
        [Failed(sequence, Failure::Evicted), Fsync(vec![(sequence, Failure::Evicted)])]
    );
    fixture.submit_sync(build_mutation(0));
    assert_eq!(fixture.take_requests().map(|request| request.sent_after), [None]);
}

/// OTHER-3.
#[test]
fn expired_provisional_mutation_is_saved_only_if_the_frontier_of_its_term_covers_it() {
    let evicted = Err(Failure::Evicted);
    for (term, lsn, expected) in [(1, 1, Ok(())), (1, 0, evicted), (2, 9, evicted)] {
        let mut fixture = Fixture::new();
        let request = fixture.execute_provisional(0);
        let frontier = LogPosition { term: Term(term), lsn: Lsn(lsn) };
        fixture.send_refusal(&request, Refusal::Expired(frontier));
        assert_eq!(fixture.take_observed(), [Settled(request.id.sequence, expected)]);
        assert!(!fixture.core.is_evicted(CLIENT));
        fixture.submit_sync(build_mutation(0));
        assert_eq!(fixture.take_requests().map(|request| request.after), [None]);
    }
}

/// OTHER-3.
#[test]
fn dependents_of_an_expired_provisional_mutation_do_not_execute() {
    let mut fixture = Fixture::new();
    let request = fixture.execute_provisional(0);
    let [_, unsent] = [0, 1].map(|shard| fixture.submit_sync(build_mutation(shard)));
    let [dependent] = fixture.take_requests();
    fixture.send_refusal(&request, Refusal::Expired(LogPosition { term: Term(2), lsn: Lsn(9) }));
    assert!(fixture.take_observed().contains(&Failed(unsent, Failure::Evicted)));
    let attempts = fixture.take_requests().map(|request| (request.id, request.mode));
    assert_eq!(attempts, [(dependent.id, flushline_protocol::ReplyMode::Cancel)]);
}

/// HANG-94.
#[test]
fn calls_with_a_short_timeout_repeat_lost_probes_and_ask_for_the_members() {
    for timeout_ms in [10, 200] {
        let mut fixture = Fixture::with_config(|config| {
            config.operation_timeout = std::time::Duration::from_millis(timeout_ms);
        });
        let expire_reads = |fixture: &mut Fixture| {
            for _ in 0..2000 / timeout_ms {
                fixture.submit_sync(build_read(0));
                fixture.advance_ms(timeout_ms + 1);
            }
        };
        fixture.hints[0] = None;
        expire_reads(&mut fixture);
        assert!(!fixture.member_queries.is_empty());
        assert!(fixture.take_all_requests().is_empty());
        fixture.hints[0] = build_hint(2, 1);
        expire_reads(&mut fixture);
        assert!(!fixture.take_all_requests().is_empty());
    }
}
