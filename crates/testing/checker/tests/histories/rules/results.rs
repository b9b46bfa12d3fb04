//! Results, notices, the final state and liveness.

use std::time::Duration;

use flushline_faults::ActionKind;
use flushline_history::{
    ClientEvent, Completion, EntryLabel, Event, ScanEvent, ServerEvent, Source,
};
use flushline_protocol::{
    Attributes, ClientId, DeletedInode, DirectoryEntry, Errno, ImportedEntry, ImportedInode,
    InodeId, InternalRecordCounts, NamespaceRecord, Operation, OperationResult, Received,
    RecordKey, Success,
};

use crate::builder::{FOLLOWER, History, LEADER, MIN_FULL_SECTOR, to_position};
use crate::namespace::*;

super::define_scenarios! {
    LinkCount: count_imported_links_once,
    WrongResult: find_removed_file,
    WrongResult: list_old_name,
    WrongResult: count_removed_inode,
    WrongResult: lack_space_on_nearly_empty_disks,
    WrongResult: lack_space_for_a_removal,
    StaleRead: read_before_acknowledged_unlink,
    RealTimeOrder: order_mutations_against_real_time,
    UnsavedPosition: read_uncommitted_entry,
    MissingOperation: omit_acknowledged_mutation,
    RepeatedExecution: execute_retry_again,
    RepeatedExecution: execute_delayed_copy,
    UnexpectedExecution: execute_unsent_mutation,
    UnexpectedExecution: execute_after_eviction,
    WrongGrant: grant_overlapping_ranges,
    ReusedId: assign_id_twice,
    LinkCount: link_without_counting,
    LinkCount: reclaim_handle_of_live_client,
    WrongScan: keep_removed_entry,
    WrongScan: lose_untouched_inode,
    WrongScan: differ_in_internal_records,
    WrongScan: report_different_records,
    WrongElection: fail_election_audit_of_driver,
    WrongMembership: fail_membership_audit_of_driver,
    UnexplainedTimeout: time_out_on_healthy_shard,
    NoResult: leave_live_client_waiting,
    WrongResult: get_deleted_inode_that_never_existed,
    WrongResult: get_deleted_inode_with_wrong_mode,
    WrongResult: get_deleted_inode_with_wrong_mode_slowly,
    UnjustifiedEviction: evict_active_client,
    UnjustifiedEviction: count_pause_as_silence,
    UnjustifiedEviction: report_eviction_that_no_log_has,
    LeakedRecord: keep_acknowledged_reply,
    NotIdle: keep_decision,
    NotIdle: keep_handle_of_silent_client,
    NotIdle: keep_handle_after_delayed_request,
    NotIdle: leak_lock,
}

fn find_removed_file(history: &mut History, is_faulty: bool) {
    history.run_mutation(build_unlink(A, "f"), REMOVED);
    history.run_read(
        build_lookup(A, "f"),
        if is_faulty { build_found(A) } else { Err(Errno::ENOENT) },
    );
}

fn build_deleted_file(id: InodeId, mode: u16) -> OperationResult {
    let attributes = Attributes { id, mode, link_count: 0, ..get_initial_attributes(F) };
    Ok(Success::Deleted(DeletedInode { inode: attributes.into(), parent: None }.into()))
}

/// VERDICT-34
fn get_deleted_inode_that_never_existed(history: &mut History, is_faulty: bool) {
    history.run_mutation(build_unlink(A, "f"), REMOVED);
    let inode = if is_faulty { InodeId::new(S0, 4) } else { F };
    history.run_read(Operation::GetDeleted { inode }, build_deleted_file(inode, 0o755));
}

/// VERDICT-34
fn get_deleted_inode_with_wrong_mode(history: &mut History, is_faulty: bool) {
    history.run_mutation(build_unlink(A, "f"), REMOVED);
    let result = build_deleted_file(F, if is_faulty { 0o777 } else { 0o755 });
    history.run_read(Operation::GetDeleted { inode: F }, result);
}

/// VERDICT-34: the read completes after the model has passed its position.
fn get_deleted_inode_with_wrong_mode_slowly(history: &mut History, is_faulty: bool) {
    history.run_mutation(build_unlink(A, "f"), REMOVED);
    let id = history.invoke_sync(Operation::GetDeleted { inode: F });
    let position = history.get_last_position(S0);
    history.run_mutation(build_unlink(A, "f"), Err(Errno::ENOENT));
    history.drain_pipeline();
    history.send_reply(id, position, build_deleted_file(F, if is_faulty { 0o777 } else { 0o755 }));
}

fn list_old_name(history: &mut History, is_faulty: bool) {
    history.run_mutation(build_rename(A, "f", A, "g"), MOVED);
    let entries =
        vec![DirectoryEntry { name: to_name(if is_faulty { "f" } else { "g" }), child: FILE }];
    let operation = Operation::Readdir { directory: A, after: None, limit: 1 };
    history.run_read(operation, Ok(Success::Page { entries: entries.into(), is_last: true }));
}

fn count_removed_inode(history: &mut History, is_faulty: bool) {
    history.run_mutation(build_unlink(A, "f"), REMOVED);
    let usage =
        Success::Usage { inode_count: 2 + u64::from(is_faulty), capacity_bytes: 9, used_bytes: 1 };
    history.run_read(Operation::Statfs { shard: S0 }, Ok(usage));
}

fn fail_for_space(history: &mut History, operation: Operation) {
    let id = history.invoke_sync(operation);
    let position = history.append_entry(S0, EntryLabel::Executed(id));
    history.record_server(LEADER, ServerEvent::OutOfSpace { position });
    history.commit_log(S0);
    history.send_reply(id, position, Err(Errno::ENOSPC));
}

fn lack_space_on_nearly_empty_disks(history: &mut History, is_faulty: bool) {
    history.write_sector(FOLLOWER, MIN_FULL_SECTOR - u64::from(is_faulty), None);
    fail_for_space(history, Operation::Link { parent: A, name: to_name("g"), inode: FILE.id });
}

fn lack_space_for_a_removal(history: &mut History, is_faulty: bool) {
    lack_space_on_nearly_empty_disks(history, false);
    if is_faulty {
        fail_for_space(history, build_unlink(A, "f"));
    }
}

/// Within the clock uncertainty, the two operations may have been concurrent.
fn read_before_acknowledged_unlink(history: &mut History, is_faulty: bool) {
    history.clock_uncertainty = Duration::from_millis(1);
    history.run_mutation(build_unlink(A, "f"), REMOVED);
    history.advance_time(Duration::from_millis(is_faulty.into()));
    let id = history.invoke_sync(build_lookup(A, "f"));
    history.send_reply(id, to_position(1, 1), build_found(A));
}

fn order_mutations_against_real_time(history: &mut History, is_faulty: bool) {
    history.clock_uncertainty = Duration::from_millis((!is_faulty).into());
    let first = history.invoke_sync(build_unlink(A, "f"));
    history
        .complete_operation(first, Completion::from_result(to_position(1, 3), &Err(Errno::ENOENT)));
    history.run_mutation(build_unlink(A, "f"), REMOVED);
    history.commit_entry(S0, EntryLabel::Executed(first));
}

fn read_uncommitted_entry(history: &mut History, is_faulty: bool) {
    let id = history.invoke_sync(build_lookup(A, "f"));
    let position = to_position(1 + u64::from(is_faulty), 1);
    history.complete_operation(id, Completion::from_result(position, &build_found(A)));
}

fn omit_acknowledged_mutation(history: &mut History, is_faulty: bool) {
    let id = history.invoke_sync(build_unlink(A, "f"));
    let position = history
        .commit_entry(S0, if is_faulty { EntryLabel::Internal } else { EntryLabel::Executed(id) });
    history.send_reply(id, position, REMOVED);
}

fn execute_retry_again(history: &mut History, is_faulty: bool) {
    let (id, mut position) = history.execute_mutation(build_unlink(A, "f"));
    history.commit_log(S0);
    if is_faulty {
        position = history.commit_entry(S0, EntryLabel::Executed(id));
    }
    history.send_reply(id, position, if is_faulty { Err(Errno::ENOENT) } else { REMOVED });
}

fn execute_delayed_copy(history: &mut History, is_faulty: bool) {
    let (id, _) = history.run_mutation(build_unlink(A, "g"), Err(Errno::ENOENT));
    history
        .commit_entry(S0, if is_faulty { EntryLabel::Executed(id) } else { EntryLabel::Internal });
}

fn execute_unsent_mutation(history: &mut History, is_faulty: bool) {
    let (id, _) = history.execute_mutation(build_unlink(A, "f"));
    history
        .complete_operation(id, if is_faulty { Completion::NotSent } else { Completion::TimedOut });
    history.commit_log(S0);
}

fn execute_after_eviction(history: &mut History, is_faulty: bool) {
    evict_client(history, ClientId(2 - u64::from(is_faulty)));
    history.run_mutation(build_unlink(A, "f"), REMOVED);
}

fn grant_overlapping_ranges(history: &mut History, is_faulty: bool) {
    for offset in [0, 5 - u64::from(is_faulty)] {
        let first = InodeId::new(S0, FIRST_FREE_NUMBER + offset);
        history.run_mutation(
            Operation::GrantIds { shard: S0, count: 5 },
            Ok(Success::Granted { first, count: 5 }),
        );
    }
}

fn assign_id_twice(history: &mut History, is_faulty: bool) {
    history.grant_ids(3);
    for offset in [1, 0, 2 - u64::from(is_faulty)] {
        let (id, position) = history.execute_mutation(build_create("f", 0).0);
        let inode = InodeId::new(S0, FIRST_FREE_NUMBER + offset);
        history.record_client(ClientEvent::IdAssigned { id, inode });
        history.commit_log(S0);
        history.send_reply(id, position, Err(Errno::EEXIST));
    }
}

fn link_without_counting(history: &mut History, is_faulty: bool) {
    let attributes =
        Attributes { link_count: 2 - u32::from(is_faulty), ..get_initial_attributes(F) };
    let operation = Operation::Link { parent: B, name: to_name("g"), inode: F };
    history.run_transaction(operation, Ok(Success::Attributes(attributes)));
}

fn reclaim_handle_of_live_client(history: &mut History, is_faulty: bool) {
    let (id, _) = history.execute_mutation(Operation::Open { inode: F, access: 4 });
    history.run_mutation(build_unlink(A, "f"), REMOVED);
    let orphan = Attributes { link_count: 0, ..get_initial_attributes(F) };
    history.run_read(Operation::Getattr { inode: F }, Ok(Success::Attributes(orphan)));
    evict_client(history, ClientId(1 + u64::from(is_faulty)));
    history.commit_entry(
        S0,
        EntryLabel::HandleReclaimed { inode: F, client: id.client, handle: id.sequence },
    );
    history.run_read(Operation::Getattr { inode: F }, Err(Errno::ENOENT));
}

fn keep_removed_entry(history: &mut History, is_faulty: bool) {
    history.run_mutation(build_unlink(A, "f"), REMOVED);
    let directory = Attributes { size: 0, ..get_initial_attributes(A) };
    let changes = [
        ScanEvent::Missing(RecordKey::Entry(A, to_name("f"))),
        ScanEvent::Changed(NamespaceRecord::Inode(directory.into())),
        ScanEvent::Missing(RecordKey::Inode(F)),
    ];
    history.end_run(0, &changes[usize::from(is_faulty)..]);
}

fn lose_untouched_inode(history: &mut History, is_faulty: bool) {
    history.end_run(0, &[ScanEvent::Missing(RecordKey::Inode(F))][..usize::from(is_faulty)]);
}

fn time_out_on_healthy_shard(history: &mut History, is_faulty: bool) {
    history.start_fault(1, if is_faulty { S1 } else { S0 });
    let id = history.invoke_sync(build_lookup(A, "f"));
    history.advance_time(Duration::from_secs(20));
    history.complete_operation(id, Completion::TimedOut);
}

fn leave_live_client_waiting(history: &mut History, is_faulty: bool) {
    let id = history.invoke_sync(build_unlink(A, "f"));
    if !is_faulty {
        history.record_client(ClientEvent::Died(id.client));
    }
    history.advance_time(Duration::from_secs(20));
    history.end_run(0, &[]);
}

fn leak_lock(history: &mut History, is_faulty: bool) {
    history.end_run(is_faulty.into(), &[]);
}

/// Digests at different positions may differ.
fn differ_in_internal_records(history: &mut History, is_faulty: bool) {
    for (replica, lsn, digest) in [(LEADER, 1, 7), (FOLLOWER, is_faulty.into(), 8)] {
        let event = ScanEvent::InternalDigest { applied: to_position(1, lsn).lsn, digest };
        history.record_event(Source::Scan(replica), Event::Scan(event));
    }
    history.end_run(0, &[]);
}

fn report_different_records(history: &mut History, is_faulty: bool) {
    if is_faulty {
        history.record_server(FOLLOWER, ServerEvent::RecordsDiffer { lsn: to_position(1, 1).lsn });
    }
}

/// VERDICT-20
fn fail_audit_of_driver(history: &mut History, is_membership: bool, is_faulty: bool) {
    let event = ServerEvent::AuditFailed { is_membership, description: "breaks a rule".into() };
    if is_faulty {
        history.record_server(FOLLOWER, event);
    }
}

fn fail_election_audit_of_driver(history: &mut History, is_faulty: bool) {
    fail_audit_of_driver(history, false, is_faulty)
}

fn fail_membership_audit_of_driver(history: &mut History, is_faulty: bool) {
    fail_audit_of_driver(history, true, is_faulty)
}

fn evict_client(history: &mut History, client: ClientId) {
    history.receive_input(LEADER, Received::EvictionRequest(client));
    history.receive_input(LEADER, Received::Frontier(to_position(1, 100).lsn));
    history.commit_entry(S0, EntryLabel::Evicted(client));
}

/// Evicts a client 70 s after its open. `interrupt` runs halfway.
fn evict_handle_owner(history: &mut History, interrupt: impl FnOnce(&mut History)) {
    let (id, position) = history.execute_mutation(Operation::Open { inode: F, access: 4 });
    history.commit_log(S0);
    history.send_reply(id, position, Ok(Success::Opened { handle: id.sequence }));
    history.advance_time(Duration::from_secs(35));
    interrupt(history);
    history.advance_time(Duration::from_secs(35));
    history.apply_action(LEADER, ActionKind::Resume);
    history.commit_entry(S0, EntryLabel::Evicted(id.client));
}

fn evict_active_client(history: &mut History, is_faulty: bool) {
    let directory = if is_faulty { A } else { B };
    evict_handle_owner(history, |history| {
        history.run_read(build_lookup(directory, "x"), Err(Errno::ENOENT))
    });
}

fn count_pause_as_silence(history: &mut History, is_faulty: bool) {
    let replica = if is_faulty { LEADER } else { FOLLOWER };
    evict_handle_owner(history, |history| history.apply_action(replica, ActionKind::Pause));
}

fn report_eviction_that_no_log_has(history: &mut History, is_faulty: bool) {
    evict_client(history, ClientId(1 + u64::from(is_faulty)));
    let id = history.invoke_sync(build_unlink(A, "f"));
    history.complete_operation(id, Completion::Evicted);
}

fn end_with_records(history: &mut History, counts: InternalRecordCounts) {
    history.record_event(Source::Scan(FOLLOWER), Event::Scan(ScanEvent::InternalCounts(counts)));
    history.end_run(0, &[]);
}

fn keep_acknowledged_reply(history: &mut History, is_faulty: bool) {
    for _ in 0..2 {
        history.run_mutation(build_unlink(A, "x"), Err(Errno::ENOENT));
    }
    let reply_count = 1 + u64::from(is_faulty);
    end_with_records(history, InternalRecordCounts { reply_count, ..Default::default() });
}

fn keep_decision(history: &mut History, is_faulty: bool) {
    let decision_count = is_faulty.into();
    end_with_records(history, InternalRecordCounts { decision_count, ..Default::default() });
}

fn keep_handle_of_silent_client(history: &mut History, is_faulty: bool) {
    let (id, _) = history.execute_mutation(Operation::Open { inode: F, access: 4 });
    history.commit_log(S0);
    end_with_handle_of_dead_client(history, id.client, is_faulty);
}

/// The silence starts when a request arrives, not when it is invoked.
fn keep_handle_after_delayed_request(history: &mut History, is_faulty: bool) {
    history.execute_mutation(Operation::Open { inode: F, access: 4 });
    history.commit_log(S0);
    let id = history.invoke_sync(Operation::Listxattr { inode: F });
    history.advance_time(Duration::from_secs(50));
    let position = history.commit_entry(S0, EntryLabel::Internal);
    history.send_reply(id, position, Ok(Success::XattrNames(Vec::new())));
    end_with_handle_of_dead_client(history, id.client, is_faulty);
}

fn end_with_handle_of_dead_client(history: &mut History, client: ClientId, is_faulty: bool) {
    history.record_client(ClientEvent::Died(client));
    history.advance_time(Duration::from_secs(if is_faulty { 120 } else { 60 }));
    let inode = flushline_protocol::Inode { open_count: 1, ..get_initial_attributes(F).into() };
    history.end_run(0, &[ScanEvent::Changed(NamespaceRecord::Inode(inode))]);
}

fn count_imported_links_once(history: &mut History, is_faulty: bool) {
    let entries = ["g", "f", "h"].map(|name| ImportedEntry {
        parent: A,
        name: to_name(name),
        inode: ImportedInode::Link(F),
    });
    let result = Success::Imported { existing: vec![(1, FILE)], directories: Vec::new() };
    history.run_mutation(Operation::Import { shard: S0, entries: entries.into() }, Ok(result));
    let attributes =
        Attributes { link_count: 3 - u32::from(is_faulty), ..get_initial_attributes(F) };
    history.run_read(Operation::Getattr { inode: F }, Ok(Success::Attributes(attributes)));
}
