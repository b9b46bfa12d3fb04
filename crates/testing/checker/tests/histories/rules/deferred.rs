//! Operations that complete long after the model has passed their positions.

use flushline_history::{Completion, EntryLabel};
use flushline_protocol::{
    AttributeChanges, Attributes, DirectoryEntry, Errno, Operation, OperationResult, Success,
};

use crate::builder::{History, to_position};
use crate::namespace::*;

super::define_scenarios! {
    WrongResult: return_other_version,
    WrongResult: list_other_version,
    WrongResult: list_overlapping_pages,
    WrongResult: search_after_chmod,
    ClientOrder: miss_own_change_of_directory,
    WrongResult: count_inodes_of_other_version,
    UnsavedPosition: read_in_other_term,
    InDoubtConflict: read_before_resolution,
    InDoubtConflict: read_during_open_transaction,
    ClientOrder: miss_own_write,
    WrongResult: return_other_result_of_transaction,
    MissingOperation: acknowledge_at_prepare,
    LostOperationExecuted: report_executed_mutation_lost,
}

fn return_other_version(history: &mut History, is_faulty: bool) {
    let [first, second, third] = [(); 3].map(|()| history.invoke_sync(build_lookup(A, "g")));
    let (_, renamed) = history.run_mutation(build_rename(A, "f", A, "g"), MOVED);
    let (_, removed) = history.run_mutation(build_unlink(A, "g"), REMOVED);
    history.commit_entry(S0, EntryLabel::Internal);
    history.drain_pipeline();
    history.send_reply(first, removed, Err(Errno::ENOENT));
    history.send_reply(second, renamed, build_found(A));
    history.send_reply(
        third,
        if is_faulty { renamed } else { to_position(1, 1) },
        Err(Errno::ENOENT),
    );
}

fn read_across_unlink(
    history: &mut History,
    operation: Operation,
    success: Success,
    is_after_unlink: bool,
) {
    let id = history.invoke_sync(operation);
    history.run_mutation(build_unlink(A, "f"), REMOVED);
    history.commit_entry(S0, EntryLabel::Internal);
    history.drain_pipeline();
    history.send_reply(id, to_position(1, 1 + u64::from(is_after_unlink)), Ok(success));
}

fn list_other_version(history: &mut History, is_faulty: bool) {
    let operation = Operation::Readdir { directory: A, after: None, limit: 1 };
    let entries = vec![DirectoryEntry { name: to_name("f"), child: FILE }];
    read_across_unlink(
        history,
        operation,
        Success::Page { entries: entries.into(), is_last: true },
        is_faulty,
    );
}

fn list_overlapping_pages(history: &mut History, is_faulty: bool) {
    let pages = [(None, 1), (Some("a"), 1), (Some("e"), 1), (Some("f"), 1), (Some("b"), 2)];
    let ids = pages.map(|(after, limit)| {
        history.invoke_sync(Operation::Readdir { directory: A, after: after.map(to_name), limit })
    });
    let (_, removed) = history.run_mutation(build_unlink(A, "f"), REMOVED);
    history.commit_entry(S0, EntryLabel::Internal);
    history.drain_pipeline();
    for id in ids {
        let entry = DirectoryEntry { name: to_name("f"), child: FILE };
        let entries = Vec::from_iter((is_faulty && id == ids[0]).then_some(entry));
        history.send_reply(
            id,
            removed,
            Ok(Success::Page { entries: entries.into(), is_last: true }),
        );
    }
}

fn build_chmod(mode: u16) -> (Operation, OperationResult) {
    let changes = AttributeChanges { mode: Some(mode), ..Default::default() };
    let attributes = Attributes { mode, ..get_initial_attributes(A) };
    (Operation::Setattr { inode: A, changes }, Ok(Success::Attributes(attributes)))
}

fn search_after_chmod(history: &mut History, is_faulty: bool) {
    history.caller.uid = 7;
    let id = history.invoke_sync(build_lookup(A, "f"));
    history.caller.uid = 0;
    let (chmod, result) = build_chmod(0o700);
    let (_, position) = history.run_mutation(chmod, result);
    history.commit_entry(S0, EntryLabel::Internal);
    history.drain_pipeline();
    history.send_reply(id, position, if is_faulty { build_found(A) } else { Err(Errno::EACCES) });
}

fn miss_own_change_of_directory(history: &mut History, is_faulty: bool) {
    let (id, position) =
        history.execute_provisionally(2 - u64::from(is_faulty), build_chmod(0o755));
    let read = history.invoke_sync(build_lookup(A, "f"));
    history.commit_log(S0);
    history.send_reply(id, position, build_chmod(0o755).1);
    history.drain_pipeline();
    history.send_reply(read, to_position(1, 1), build_found(A));
}

fn count_inodes_of_other_version(history: &mut History, is_faulty: bool) {
    let usage = Success::Usage { inode_count: 3, capacity_bytes: 9, used_bytes: 1 };
    read_across_unlink(history, Operation::Statfs { shard: S0 }, usage, is_faulty);
}

fn read_in_other_term(history: &mut History, is_faulty: bool) {
    let id = history.invoke_sync(build_lookup(A, "f"));
    history.commit_entry(S0, EntryLabel::Internal);
    history.drain_pipeline();
    let position = to_position(1 + u64::from(is_faulty), 1);
    history.complete_operation(id, Completion::from_result(position, &build_found(A)));
}

fn read_before_resolution(history: &mut History, is_faulty: bool) {
    let id = history.invoke_sync(build_lookup(A, "f"));
    history.run_transaction(build_rename(A, "f", B, "g"), MOVED);
    history.drain_pipeline();
    history.send_reply(id, to_position(1, 1 + u64::from(is_faulty)), build_found(A));
}

fn read_during_open_transaction(history: &mut History, is_faulty: bool) {
    let [read, rename] = [build_lookup(A, "f"), build_rename(A, "f", B, "g")]
        .map(|operation| history.invoke_sync(operation));
    let transaction = history.decide_transaction(rename);
    history.commit_entry(S0, EntryLabel::Internal);
    history.drain_pipeline();
    history.send_reply(read, to_position(1, 1 + u64::from(is_faulty)), build_found(A));
    history.resolve_transaction(rename, transaction, MOVED);
}

fn miss_own_write(history: &mut History, is_faulty: bool) {
    let (id, position) =
        history.execute_provisionally(2 - u64::from(is_faulty), (build_unlink(A, "f"), REMOVED));
    let read = history.invoke_sync(build_lookup(A, "f"));
    history.commit_log(S0);
    history.send_reply(id, position, REMOVED);
    history.drain_pipeline();
    history.send_reply(read, to_position(1, 1), build_found(A));
}

fn return_other_result_of_transaction(history: &mut History, is_faulty: bool) {
    let id = history.invoke_sync(build_rename(A, "f", B, "g"));
    let transaction = history.decide_transaction(id);
    history.drain_pipeline();
    history.resolve_transaction(
        id,
        transaction,
        if is_faulty { Err(Errno::ENOENT) } else { MOVED },
    );
}

fn acknowledge_at_prepare(history: &mut History, is_faulty: bool) {
    let id = history.invoke_sync(build_rename(A, "f", B, "g"));
    let transaction = history.decide_transaction(id);
    history.commit_entry(S0, EntryLabel::Resolved { transaction, is_executed: true });
    history.drain_pipeline();
    history.send_reply(id, to_position(1, 3 - u64::from(is_faulty)), MOVED);
}

fn report_executed_mutation_lost(history: &mut History, is_faulty: bool) {
    history.start_fault(1, S0);
    let (id, position) = history.execute_provisionally(1, (build_unlink(A, "f"), REMOVED));
    history.commit_log(S0);
    history.complete_operation(id, Completion::TimedOut);
    history.drain_pipeline();
    let completion =
        if is_faulty { Completion::Lost } else { Completion::from_result(position, &REMOVED) };
    history.record_client(flushline_history::ClientEvent::Resolved { id, completion });
}

#[test]
fn pending_operations_delay_no_other_check() {
    let mut history = History::new();
    history.invoke_sync(build_lookup(A, "f"));
    history.execute_mutation(build_unlink(A, "f"));
    for _ in 0..100 {
        history.run_mutation(build_unlink(A, "f"), Err(Errno::ENOENT));
    }
    history.drain_pipeline();
    history.drain_pipeline();
    let progress = history.feed_checker(1).get_progress();
    assert!(progress.checked_count > 100, "{progress:?}");
}

#[test]
fn statfs_conflicts_with_no_transaction() {
    let mut history = History::new();
    let id = history.invoke_sync(Operation::Statfs { shard: S0 });
    history.run_transaction(build_rename(A, "f", B, "g"), MOVED);
    history.drain_pipeline();
    let usage = Success::Usage { inode_count: 3, capacity_bytes: 9, used_bytes: 1 };
    history.send_reply(id, to_position(1, 2), Ok(usage));
    assert_eq!(history.list_broken_rules(), []);
}

#[test]
fn read_may_miss_own_write_that_timed_out() {
    let mut history = History::new();
    let (id, _) = history.execute_provisionally(1, (build_unlink(A, "f"), REMOVED));
    history.complete_operation(id, Completion::TimedOut);
    let read = history.invoke_sync(build_lookup(A, "f"));
    history.commit_log(S0);
    history.drain_pipeline();
    history.send_reply(read, to_position(1, 1), build_found(A));
    assert_eq!(history.list_broken_rules(), []);
}
