//! Subscriptions and open handles.

use flushline_client_core::WatchEvent::{self, Changed, Ended, Gap};
use flushline_protocol::{
    Call, Credentials, Durability, EntryChange, Errno, FileTime, LogPosition, Lsn, Notice,
    NoticeBatch, Operation, Outcome, Request, SESSION_TIMEOUT, ServerMessage, ShardId, Success,
    Term,
};

use crate::fixture::Observed::Watch;
use crate::fixture::*;

fn start_watch() -> Fixture {
    let mut fixture = Fixture::new();
    let sequence = fixture.submit_sync(Operation::Watch { directory: build_directory(0) });
    confirm_watch(&mut fixture, 1, 0);
    assert_eq!(fixture.take_observed(), [Observed::Saved(sequence)]);
    fixture
}

#[track_caller]
fn confirm_watch(fixture: &mut Fixture, since_lsn: u64, notice_count: u64) {
    let [request] = fixture.take_requests();
    assert_eq!(request.call.operation, Operation::Watch { directory: build_directory(0) });
    let since = LogPosition { term: Term(1), lsn: Lsn(since_lsn) };
    fixture.send_reply(&request, Outcome::Succeeded(Success::Watching { since, notice_count }));
}

fn send_notice(fixture: &mut Fixture, since_lsn: u64, number: u64) -> WatchEvent {
    let since = LogPosition { term: Term(1), lsn: Lsn(since_lsn) };
    let (position, directory) = (LogPosition::default(), build_directory(0));
    let changes = vec![EntryChange { position, name: build_name(), child: None }];
    let batch = NoticeBatch { client: CLIENT, since, first_number: number, directory, changes };
    fixture.send_message(ShardId(0), ServerMessage::Notices(batch));
    let notice = Notice {
        client: CLIENT,
        since,
        number,
        position,
        directory,
        name: build_name(),
        child: None,
    };
    Changed(notice)
}

#[test]
fn duplicate_notice_is_dropped_and_a_skipped_number_is_a_gap() {
    let mut fixture = start_watch();
    let [first, _, third] = [1, 1, 3].map(|number| send_notice(&mut fixture, 1, number));
    assert_eq!(fixture.take_observed(), [first, Gap, third].map(Watch));
}

#[test]
fn notice_of_a_later_subscription_is_a_gap_even_with_the_next_number() {
    let mut fixture = start_watch();
    let [first, second, _, third] = [(1, 1), (9, 2), (1, 3), (9, 3)]
        .map(|(since_lsn, number)| send_notice(&mut fixture, since_lsn, number));
    assert_eq!(fixture.take_observed(), [first, Gap, second, third].map(Watch));
}

#[test]
fn gap_is_reported_only_once_the_subscription_is_active_again() {
    let mut fixture = start_watch();
    fixture.core.handle_disconnect(fixture.now, fixture.get_leader_route(ShardId(0)));
    fixture.fail_over(0);
    assert_eq!(fixture.take_observed(), []);
    confirm_watch(&mut fixture, 9, 0);
    let notice = send_notice(&mut fixture, 9, 1);
    assert_eq!(fixture.take_observed(), [Gap, notice].map(Watch));
}

#[test]
fn gap_precedes_a_notice_that_overtakes_the_reply_of_the_new_leader() {
    let mut fixture = start_watch();
    fixture.fail_over(0);
    let [first, second] = [1, 2].map(|number| send_notice(&mut fixture, 9, number));
    confirm_watch(&mut fixture, 9, 0);
    assert_eq!(fixture.take_observed(), [Gap, first, second, Gap].map(Watch));
}

#[test]
fn renewal_detects_lost_last_notices_a_dropped_subscription_and_a_removed_directory() {
    let mut fixture = start_watch();
    for (since_lsn, notice_count, has_gap) in
        [(1, 1, false), (1, 1, true), (1, 1, false), (8, 0, true)]
    {
        fixture.advance_ms(1000);
        confirm_watch(&mut fixture, since_lsn, notice_count);
        assert_eq!(fixture.take_observed(), Vec::from_iter(has_gap.then_some(Watch(Gap))));
    }
    fixture.advance_ms(1000);
    let [request] = fixture.take_requests();
    fixture.send_reply(&request, Outcome::Failed(Errno::ENOENT));
    assert_eq!(fixture.take_observed(), [Watch(Ended(Errno::ENOENT.into()))]);
    fixture.advance_ms(5000);
    let [] = fixture.take_requests();
}

/// Fails one watch with `EACCES`, and returns the pending request of a second with another caller.
fn fail_first_of_two_watches(fixture: &mut Fixture) -> Request {
    let operation = Operation::Watch { directory: build_directory(0) };
    let failed_sequence = fixture.submit_sync(operation.clone());
    let caller = Credentials { uid: 7, ..Credentials::default() };
    let call = Call { caller, time: FileTime(5), operation };
    fixture.core.submit(fixture.now, CLIENT, call, Durability::Sync, ());
    fixture.advance_ms(0);
    let [first, second] = fixture.take_requests();
    fixture.send_reply(&first, Outcome::Failed(Errno::EACCES));
    assert_eq!(fixture.take_observed(), [Observed::Failed(failed_sequence, Errno::EACCES.into())]);
    second
}

#[test]
fn watch_delivers_notices_and_is_renewed_after_a_concurrent_watch_fails() {
    for mut fixture in [Fixture::new(), start_watch()] {
        let request = fail_first_of_two_watches(&mut fixture);
        let since = LogPosition { term: Term(1), lsn: Lsn(1) };
        let success = Success::Watching { since, notice_count: 0 };
        fixture.send_reply(&request, Outcome::Succeeded(success));
        let notice = send_notice(&mut fixture, 1, 1);
        assert_eq!(fixture.take_observed(), [Observed::Saved(request.id.sequence), Watch(notice)]);
        fixture.advance_ms(1000);
        let [renewal] = fixture.take_requests();
        assert_eq!(renewal.call.caller, request.call.caller);
    }
}

#[test]
fn subscription_ends_when_the_last_concurrent_watch_fails() {
    for (mut fixture, is_established) in [(Fixture::new(), false), (start_watch(), true)] {
        let request = fail_first_of_two_watches(&mut fixture);
        fixture.send_reply(&request, Outcome::Failed(Errno::EACCES));
        let has_ended = fixture.take_observed().contains(&Watch(Ended(Errno::EACCES.into())));
        assert_eq!(has_ended, is_established);
        fixture.advance_ms(5000);
        let [] = fixture.take_requests();
    }
}

#[test]
fn core_drains_without_a_leader_once_renewals_are_stopped() {
    let mut fixture = start_watch();
    fixture.hints[0] = None;
    fixture.advance_ms(TIMEOUT_MS + 3000);
    assert_eq!(fixture.core.pending_count(), 1);
    fixture.core.stop_renewals();
    fixture.advance_ms(TIMEOUT_MS);
    assert_eq!(fixture.core.pending_count(), 0);
    fixture.hints[0] = build_hint(1, 0);
    fixture.core.handle_disconnect(fixture.now, fixture.get_leader_route(ShardId(0)));
    assert_eq!(fixture.core.pending_count(), 0);
}

#[test]
fn handle_is_kept_alive_after_a_rejected_close() {
    let (mut fixture, inode) = (Fixture::new(), build_directory(1));
    let handle = fixture.submit_sync(Operation::Open { inode, access: 4 });
    let [request] = fixture.take_requests();
    fixture.send_reply(&request, Outcome::Succeeded(Success::Opened { handle }));
    fixture.submit_sync(Operation::Close { inode, handle });
    let [request] = fixture.take_requests();
    fixture.send_reply(&request, Outcome::Failed(Errno::EINVAL));
    fixture.advance_ms(SESSION_TIMEOUT.as_millis() as u64 / 6);
    let [keepalive] = fixture.take_requests();
    assert_eq!(keepalive.call.operation.origin_shard(), inode.shard());
}

#[test]
fn open_handle_is_kept_alive_until_it_is_closed() {
    let mut fixture = Fixture::new();
    let (inode, session_timeout_ms) = (build_directory(1), SESSION_TIMEOUT.as_millis() as u64);
    let handle = fixture.submit_sync(Operation::Open { inode, access: 4 });
    let [request] = fixture.take_requests();
    fixture.send_reply(&request, Outcome::Succeeded(Success::Opened { handle }));
    for _ in 0..10 {
        fixture.advance_ms(session_timeout_ms / 6);
        let [keepalive] = fixture.take_requests();
        assert_eq!(
            (keepalive.id.client, keepalive.call.operation.origin_shard()),
            (CLIENT, inode.shard())
        );
        fixture.send_success(&keepalive);
    }
    let close = fixture.submit_sync(Operation::Close { inode, handle });
    let [request] = fixture.take_requests();
    fixture.send_success(&request);
    fixture.advance_ms(session_timeout_ms);
    let [] = fixture.take_requests();
    assert_eq!(fixture.take_observed(), [handle, close].map(Observed::Saved));
}
