//! Cached reads, lease grants, cached opens and pins.

use std::time::Duration;

use flushline_history::{ClientEvent, Completion, EntryLabel, Sent, ServerEvent};
use flushline_protocol::{
    Attributes, Call, ClientId, Errno, Fingerprint, HolderId, LogPosition, Lsn, Operation,
    OperationKind, OperationResult, PIN_HANDLE, PathCall, PathCompletion, PathTarget, ReadRound,
    Received, RequestId, ResolutionId, SESSION_TIMEOUT, Sequence, Success, Term, Timestamp,
    Traversal,
};

use super::consensus::build_append;
use crate::builder::{FOLLOWER, History, LEADER, to_position};
use crate::namespace::*;

super::define_scenarios! {
    StaleCachedRead: read_cache_after_unlink,
    StaleCachedRead: read_cache_long_after_grant,
    StaleCachedRead: read_cache_between_two_renames,
    StaleCachedRead: read_absent_name_after_transaction,
    StaleCachedRead: read_cache_beyond_clock_uncertainty,
    StaleCachedRead: read_cache_after_reply_within_clock_uncertainty,
    StaleCachedRead: read_unsaved_value_from_cache,
    InDoubtConflict: read_cache_after_decision,
    InDoubtConflict: read_cache_in_doubt_until_later_window,
    UnsavedPosition: name_unsaved_grant,
    ClientOrder: hide_provisional_mutation,
    ClientOrder: hide_provisional_mutation_until_later_window,
    EarlyReply: answer_mutation_from_cache,
    WrongPath: resolve_path_from_cache,
    EarlyLeaseGrant: grant_unsaved_position,
    EarlyLeaseGrant: grant_in_earlier_round,
    EarlyLeaseGrant: grant_for_later_request,
    EarlyLeaseGrant: grant_after_mutation,
    OutputWhileFrozen: grant_while_frozen,
    OpenFileDeleted: delete_open_file,
    OpenFileDeleted: delete_file_of_live_client,
    OpenFileDeleted: close_beyond_clock_uncertainty,
    OpenFileDeleted: end_pin_early,
    LinkCount: pin_twice,
    NotIdle: keep_pin,
}

const READER: ClientId = ClientId(2);
const HOLDER: HolderId = HolderId(7);
pub const FIRST: LogPosition = to_position(1, 1);
const UNCERTAINTY: Duration = Duration::from_millis(300);

pub fn record_cached_read(
    history: &mut History,
    (client, position): (ClientId, LogPosition),
    operation: Operation,
    result: OperationResult,
) -> RequestId {
    let id = RequestId { client, sequence: Sequence(history.records.len() as u64 + 1) };
    let call = Call { caller: Default::default(), time: TIME, operation }.into();
    let completion = Completion::from_result(position, &result).into();
    history.record_client(ClientEvent::CachedRead { id, call, completion });
    id
}

/// Finds `/a/f` under a lease from the start of the history.
fn look_up_cached_file(history: &mut History) {
    record_cached_read(history, (READER, FIRST), build_lookup(A, "f"), build_found(A));
}

/// Saves an unlink of `/a/f`, of which no client learns.
fn unlink_without_reply(history: &mut History) {
    history.execute_mutation(build_unlink(A, "f"));
    history.commit_log(S0);
}

fn read_cache_after_unlink(history: &mut History, is_faulty: bool) {
    look_up_cached_file(history);
    let (id, position) = history.execute_mutation(build_unlink(A, "f"));
    look_up_cached_file(history);
    history.commit_log(S0);
    if is_faulty {
        look_up_cached_file(history);
    }
    history.send_reply(id, position, REMOVED);
    record_cached_read(history, (READER, position), build_lookup(A, "f"), Err(Errno::ENOENT));
}

/// The model has discarded the state at the position of the grant.
fn read_cache_long_after_grant(history: &mut History, is_faulty: bool) {
    let name = if is_faulty { "f" } else { "g" };
    let result = if is_faulty { REMOVED } else { Err(Errno::ENOENT) };
    history.run_mutation(build_unlink(A, name), result);
    history.advance_time(Duration::from_secs(30));
    history.drain_pipeline();
    look_up_cached_file(history);
}

/// The first and the last of three equal reads in one window are correct.
fn read_cache_between_two_renames(history: &mut History, is_faulty: bool) {
    look_up_cached_file(history);
    history.run_mutation(build_rename(A, "f", A, "g"), MOVED);
    if is_faulty {
        look_up_cached_file(history);
    }
    history.run_mutation(build_rename(A, "g", A, "f"), MOVED);
    look_up_cached_file(history);
}

fn read_absent_name_after_transaction(history: &mut History, is_faulty: bool) {
    history.run_transaction(build_rename(A, "f", B, "f"), MOVED);
    let name = if is_faulty { "f" } else { "g" };
    record_cached_read(history, (READER, FIRST), build_lookup(B, name), Err(Errno::ENOENT));
}

fn read_cache_beyond_clock_uncertainty(history: &mut History, is_faulty: bool) {
    history.clock_uncertainty = UNCERTAINTY;
    unlink_without_reply(history);
    history.advance_time(if is_faulty { UNCERTAINTY } else { UNCERTAINTY * 9 / 10 });
    look_up_cached_file(history);
}

/// The reply and the read have one clock.
fn read_cache_after_reply_within_clock_uncertainty(history: &mut History, is_faulty: bool) {
    history.clock_uncertainty = UNCERTAINTY;
    let (id, position) = history.execute_mutation(build_unlink(A, "f"));
    history.commit_log(S0);
    look_up_cached_file(history);
    history.send_reply(id, position, REMOVED);
    if is_faulty {
        look_up_cached_file(history);
    }
}

/// The position of a grant may follow the last one that the checker knows to be saved by then.
fn read_unsaved_value_from_cache(history: &mut History, is_faulty: bool) {
    history.clock_uncertainty = UNCERTAINTY;
    let (_, position) = history.execute_mutation(build_unlink(A, "f"));
    let grant = if is_faulty { FIRST } else { position };
    record_cached_read(history, (READER, grant), build_lookup(A, "f"), Err(Errno::ENOENT));
    history.advance_time(UNCERTAINTY / 2);
    history.commit_log(S0);
}

fn read_cache_in_doubt(history: &mut History, is_faulty: bool, wait: fn(&mut History)) {
    let id = history.invoke_sync(build_rename(A, "f", B, "f"));
    look_up_cached_file(history);
    let transaction = history.decide_transaction(id);
    record_cached_read(history, (READER, FIRST), build_lookup(A, "g"), Err(Errno::ENOENT));
    if is_faulty {
        look_up_cached_file(history);
    }
    wait(history);
    history.resolve_transaction(id, transaction, MOVED);
}

fn read_cache_after_decision(history: &mut History, is_faulty: bool) {
    read_cache_in_doubt(history, is_faulty, |_| {});
}

fn read_cache_in_doubt_until_later_window(history: &mut History, is_faulty: bool) {
    read_cache_in_doubt(history, is_faulty, |history| _ = history.drain_pipeline());
}

fn name_unsaved_grant(history: &mut History, is_faulty: bool) {
    let position = history.append_entry(S0, EntryLabel::Internal);
    if !is_faulty {
        history.commit_log(S0);
    }
    record_cached_read(history, (READER, position), build_lookup(A, "f"), build_found(A));
}

/// Another client's provisional mutation takes effect only by the time that it is saved.
fn read_cache_after_provisional_reply(history: &mut History, is_own: bool, wait: fn(&mut History)) {
    let client = if is_own { READER.0 } else { 1 };
    look_up_cached_file(history);
    let (id, position) = history.execute_provisionally(client, (build_unlink(A, "f"), REMOVED));
    look_up_cached_file(history);
    wait(history);
    history.commit_log(S0);
    history.send_reply(id, position, REMOVED);
}

fn hide_provisional_mutation(history: &mut History, is_faulty: bool) {
    read_cache_after_provisional_reply(history, is_faulty, |_| {});
}

fn hide_provisional_mutation_until_later_window(history: &mut History, is_faulty: bool) {
    read_cache_after_provisional_reply(history, is_faulty, |history| _ = history.drain_pipeline());
}

fn answer_mutation_from_cache(history: &mut History, is_faulty: bool) {
    let operation = if is_faulty { build_unlink(A, "g") } else { build_lookup(A, "g") };
    record_cached_read(history, (READER, FIRST), operation, Err(Errno::ENOENT));
}

fn resolve_path_from_cache(history: &mut History, is_faulty: bool) {
    let (id, path) = (ResolutionId { client: READER, number: 1 }, "f".into());
    let (caller, follows_final_symlink, needs_attributes) = Default::default();
    let call = PathCall { caller, start: A, path, follows_final_symlink, needs_attributes };
    let traverse_name = |history: &mut History| {
        let operation = Operation::Traverse { parent: A, name: to_name("f"), since: FIRST };
        let traversal = Traversal {
            permissions: get_initial_attributes(A).into(),
            child: Some(FILE),
            attributes: Some(get_initial_attributes(F)),
            is_unchanged: false,
        };
        let result = Ok(Success::Traversed(traversal.into()));
        record_cached_read(history, (READER, FIRST), operation, result).sequence
    };
    let earlier = traverse_name(history);
    history.record_client(ClientEvent::PathInvoked { id, call: call.into() });
    let steps = vec![if is_faulty { earlier } else { traverse_name(history) }];
    let result = Ok(PathTarget { child: FILE, attributes: None });
    let completion = Some(PathCompletion { result, steps }.into());
    history.record_client(ClientEvent::PathCompleted { id, completion });
}

fn receive_lease_request(history: &mut History, time: u64) {
    let (sent_at, read) =
        (Timestamp(time), Some(RequestId { client: READER, sequence: Sequence(time) }));
    history.receive_input(LEADER, Received::LeaseRequest { holder: HOLDER, sent_at, read });
}

fn start_round(history: &mut History, round: u64) {
    history.send_message(LEADER, build_append(Term(1), ReadRound(round), Lsn(0)));
}

fn confirm_round(history: &mut History, round: u64) {
    let (from, nonce, read_round) = (FOLLOWER.index, Fingerprint(1), ReadRound(round));
    let input = Received::Acknowledgement { from, nonce, term: Term(1), lsn: Lsn(1), read_round };
    history.receive_input(LEADER, input);
}

fn send_grant(history: &mut History, time: u64, position: LogPosition) {
    let sent_at = Timestamp(time);
    history.send_message(LEADER, Sent::LeaseGrant { holder: HOLDER, sent_at, position });
}

fn confirm_lease_request(history: &mut History) {
    receive_lease_request(history, 1);
    start_round(history, 1);
    confirm_round(history, 1);
}

fn grant_unsaved_position(history: &mut History, is_faulty: bool) {
    confirm_lease_request(history);
    let marker = history.append_entry(S0, EntryLabel::Internal);
    send_grant(history, 1, if is_faulty { marker } else { FIRST });
}

fn grant_in_earlier_round(history: &mut History, is_faulty: bool) {
    start_round(history, 1);
    receive_lease_request(history, 1);
    start_round(history, 2);
    confirm_round(history, 2 - u64::from(is_faulty));
    send_grant(history, 1, FIRST);
}

/// A grant may wait for its markers while copies of its request and later requests arrive.
fn grant_for_later_request(history: &mut History, is_faulty: bool) {
    confirm_lease_request(history);
    send_grant(history, 1, FIRST);
    for (round, time) in [(2, 1), (3, 2), (4, 3)] {
        receive_lease_request(history, time);
        start_round(history, round);
    }
    send_grant(history, 1 + u64::from(is_faulty), FIRST);
}

fn grant_after_mutation(history: &mut History, is_faulty: bool) {
    let (sent_at, read) = (Timestamp(1), None);
    history.receive_input(LEADER, Received::LeaseRequest { holder: HOLDER, sent_at, read });
    let (_, position) = history.run_mutation(build_unlink(A, "f"), REMOVED);
    receive_lease_request(history, 2);
    send_grant(history, 1 + u64::from(is_faulty), position);
}

fn grant_while_frozen(history: &mut History, is_faulty: bool) {
    confirm_lease_request(history);
    history.record_server(LEADER, ServerEvent::Frozen { crash_point: None });
    if !is_faulty {
        history.record_server(LEADER, ServerEvent::Thawed);
    }
    send_grant(history, 1, FIRST);
}

fn open_cached_file(history: &mut History) -> RequestId {
    let handle = Sequence(history.records.len() as u64 + 1);
    let operation = Operation::Open { inode: F, access: 4 };
    record_cached_read(history, (READER, FIRST), operation, Ok(Success::Opened { handle }))
}

fn end_pin(history: &mut History) {
    let RequestId { client, sequence: handle } = PIN_HANDLE;
    history.commit_entry(S0, EntryLabel::HandleReclaimed { inode: F, client, handle });
}

fn delete_open_file(history: &mut History, is_faulty: bool) {
    let [first, second] = [(); 2].map(|()| open_cached_file(history));
    history.record_client(ClientEvent::CachedClose { id: second });
    history.drain_pipeline();
    if !is_faulty {
        history.record_client(ClientEvent::CachedClose { id: first });
    }
    history.run_mutation(build_unlink(A, "f"), REMOVED);
    if is_faulty {
        history.record_client(ClientEvent::CachedClose { id: first });
    }
    history.drain_pipeline();
}

fn delete_file_of_live_client(history: &mut History, is_faulty: bool) {
    open_cached_file(history);
    history.record_client(ClientEvent::Died(ClientId(READER.0 + u64::from(is_faulty))));
    history.run_mutation(build_unlink(A, "f"), REMOVED);
}

fn close_beyond_clock_uncertainty(history: &mut History, is_faulty: bool) {
    history.clock_uncertainty = 4 * UNCERTAINTY;
    let id = open_cached_file(history);
    history.run_mutation(build_unlink(A, "f"), REMOVED);
    let end = history.now + if is_faulty { 5 * UNCERTAINTY } else { 3 * UNCERTAINTY };
    while history.now < end {
        history.advance_time(UNCERTAINTY / 2);
        history.run_read(build_lookup(B, "g"), Err(Errno::ENOENT));
    }
    history.record_client(ClientEvent::CachedClose { id });
}

fn end_pin_early(history: &mut History, is_faulty: bool) {
    open_cached_file(history);
    history.commit_entry(S0, EntryLabel::InodePinned(F));
    history.run_mutation(build_unlink(A, "f"), REMOVED);
    let orphan = Attributes { link_count: 0, ..get_initial_attributes(F) };
    history.run_read(Operation::Getattr { inode: F }, Ok(Success::Attributes(orphan)));
    history.advance_time(if is_faulty { SESSION_TIMEOUT * 3 / 4 } else { SESSION_TIMEOUT });
    end_pin(history);
    history.run_read(Operation::Getattr { inode: F }, Err(Errno::ENOENT));
}

fn pin_twice(history: &mut History, is_faulty: bool) {
    history.commit_entry(S0, EntryLabel::InodePinned(F));
    if !is_faulty {
        end_pin(history);
    }
    history.commit_entry(S0, EntryLabel::InodePinned(F));
}

fn keep_pin(history: &mut History, is_faulty: bool) {
    history.advance_time(2 * SESSION_TIMEOUT);
    history.commit_entry(S0, EntryLabel::InodePinned(F));
    history.advance_time(if is_faulty { 2 * SESSION_TIMEOUT } else { SESSION_TIMEOUT });
    let inode = flushline_protocol::Inode { open_count: 1, ..get_initial_attributes(F).into() };
    let record = flushline_protocol::NamespaceRecord::Inode(inode);
    history.end_run(0, &[flushline_history::ScanEvent::Changed(record)]);
}

#[test]
fn every_repetition_of_a_cached_read_is_counted() {
    let mut history = History::new();
    for _ in 0..3 {
        look_up_cached_file(&mut history);
        let repetition = history.records.last().unwrap().clone();
        history.records.push(repetition);
        record_cached_read(&mut history, (READER, FIRST), build_lookup(B, "g"), Err(Errno::ENOENT));
    }
    let counts = history.check_history().measurements.operations;
    assert_eq!([counts.cached, counts.completed, counts.checked], [9; 3]);
    assert_eq!(counts.errnos[&OperationKind::Lookup][&Errno::ENOENT], 3);
}
