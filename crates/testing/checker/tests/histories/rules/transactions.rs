//! Cross-shard transactions.

use flushline_history::{EntryLabel, Sent};
use flushline_protocol::{
    Child, DirectoryEntry, Errno, InodeId, Lsn, Operation, Prepare, Success, TransactionId,
};

use crate::builder::{History, LEADER, to_position, to_replica};
use crate::namespace::*;

super::define_scenarios! {
    InconsistentOutcome: abort_committed_transaction,
    InconsistentOutcome: apply_undecided_transaction,
    ForgottenPrepare: forget_prepare,
    InDoubtConflict: read_source_of_committed_rename,
    InDoubtConflict: overwrite_source_of_committed_rename,
    InDoubtConflict: list_source_of_committed_rename,
    InDoubtConflict: end_page_before_source_of_committed_rename,
    InDoubtConflict: read_source_before_spill,
    InDoubtConflict: list_source_before_spill,
    MissingParticipant: rename_without_destination_shard,
    WrongRetirement: retire_unresolved_transaction,
    WrongRetirement: report_resolution_at_earlier_position,
    WrongRetirement: report_resolution_to_deciding_shard,
    WrongRetirement: report_resolution_before_decision,
    WrongRetirement: report_resolution_without_decision,
    WrongRetirement: report_resolution_long_before_skewed_decision,
    TreeShape: move_directory_below_itself,
}

fn abort_committed_transaction(history: &mut History, is_faulty: bool) {
    let id = history.invoke_sync(build_rename(A, "f", B, "g"));
    let transaction = history.decide_transaction(id);
    history.commit_entry(S0, EntryLabel::Resolved { transaction, is_executed: !is_faulty });
}

fn prepare_rename(history: &mut History) -> TransactionId {
    let request = history.invoke_sync(build_rename(A, "f", B, "g"));
    let transaction = TransactionId { shard: S0, lsn: Lsn(2) };
    history.commit_entry(S0, EntryLabel::Prepared { transaction, request });
    transaction
}

fn apply_undecided_transaction(history: &mut History, is_faulty: bool) {
    let transaction = prepare_rename(history);
    history.commit_entry(S0, EntryLabel::Resolved { transaction, is_executed: is_faulty });
}

fn forget_prepare(history: &mut History, is_faulty: bool) {
    let transaction = prepare_rename(history);
    if !is_faulty {
        history.commit_entry(S0, EntryLabel::Resolved { transaction, is_executed: false });
    }
    history.end_run(0, &[]);
}

fn read_source_of_committed_rename(history: &mut History, is_faulty: bool) {
    let id = history.invoke_sync(build_rename(A, "f", B, "g"));
    let transaction = history.decide_transaction(id);
    history.run_read(build_lookup(B, "g"), build_found(B));
    history.run_read(build_lookup(A, "unrelated"), Err(Errno::ENOENT));
    if is_faulty {
        history.run_read(build_lookup(A, "f"), build_found(A));
    }
    history.resolve_transaction(id, transaction, MOVED);
}

fn list_source_of_committed_rename(history: &mut History, is_faulty: bool) {
    let id = history.invoke_sync(build_rename(A, "f", B, "g"));
    let transaction = history.decide_transaction(id);
    let after = Some(to_name(if is_faulty { "e" } else { "f" }));
    let entries =
        Vec::from_iter(is_faulty.then(|| DirectoryEntry { name: to_name("f"), child: FILE }));
    let page = Success::Page { entries: entries.into(), is_last: true };
    history.run_read(Operation::Readdir { directory: A, after, limit: 1 }, Ok(page));
    history.resolve_transaction(id, transaction, MOVED);
}

/// Unless `e` exists, whether the page of `d` is the last one depends on `f`.
fn end_page_before_source_of_committed_rename(history: &mut History, is_faulty: bool) {
    for (name, number) in [("d", 5), (if is_faulty { "h" } else { "e" }, 6)] {
        let (operation, result) = build_create(name, number);
        history.run_mutation(operation, result);
    }
    let id = history.invoke_sync(build_rename(A, "f", B, "g"));
    let transaction = history.decide_transaction(id);
    let child = Child { id: InodeId::new(S0, 5), ..FILE };
    let page = Success::Page {
        entries: vec![DirectoryEntry { name: to_name("d"), child }].into(),
        is_last: false,
    };
    history.run_read(Operation::Readdir { directory: A, after: None, limit: 1 }, Ok(page));
    history.resolve_transaction(id, transaction, MOVED);
}

/// A create in the same directory commutes with the transaction.
fn overwrite_source_of_committed_rename(history: &mut History, is_faulty: bool) {
    let id = history.invoke_sync(build_rename(A, "f", B, "g"));
    let transaction = history.decide_transaction(id);
    let (operation, result) =
        if is_faulty { (build_unlink(A, "f"), REMOVED) } else { build_create("h", 5) };
    history.run_mutation(operation, result);
    history.resolve_transaction(id, transaction, MOVED);
}

fn rename_without_destination_shard(history: &mut History, is_faulty: bool) {
    history.run_mutation(build_rename(A, "f", if is_faulty { B } else { ROOT }, "g"), MOVED);
}

fn move_directory_below_itself(history: &mut History, is_faulty: bool) {
    let to_success = |moved| Ok(Success::Renamed { moved, replaced: None });
    history.run_transaction(build_rename(ROOT, "a", B, "a"), to_success(A));
    let result = if is_faulty { to_success(B) } else { Err(Errno::EINVAL) };
    history.run_transaction(build_rename(ROOT, "b", A, "b"), result);
}

fn retire_unresolved_transaction(history: &mut History, is_faulty: bool) {
    history.clock_uncertainty = std::time::Duration::from_millis((!is_faulty).into());
    let id = history.invoke_sync(build_rename(A, "f", B, "g"));
    let transaction = history.decide_transaction(id);
    history.send_message(to_replica(S1, 0), Sent::Retired { to: S0, transaction });
    history.resolve_transaction(id, transaction, MOVED);
}

/// Shard 0 stands for any shard that does not decide the transaction.
fn report_first_prepare_as_resolved(history: &mut History, is_faulty: bool) {
    let (to, position) = (if is_faulty { S1 } else { S0 }, to_position(1, 2));
    history.send_message(LEADER, Sent::PreparesResolvedFor { to, lsn: Lsn(3), position });
}

fn report_resolution_to_deciding_shard(history: &mut History, is_faulty: bool) {
    history.run_transaction(build_rename(A, "f", B, "g"), MOVED);
    report_first_prepare_as_resolved(history, is_faulty);
}

fn report_resolution_before_decision(history: &mut History, is_faulty: bool) {
    let request = history.invoke_sync(build_rename(A, "f", B, "g"));
    let transaction = TransactionId { shard: S0, lsn: Lsn(2) };
    let position = history.commit_entry(S0, EntryLabel::Prepared { transaction, request });
    report_first_prepare_as_resolved(history, is_faulty);
    let prepares = vec![Prepare { shard: S0, position }];
    history.commit_entry(
        S1,
        EntryLabel::Decided { transaction, request, prepares, is_executed: true },
    );
    history.resolve_transaction(request, transaction, MOVED);
}

/// VERDICT-37: 300 resolutions and several windows precede the decision. With the third shard, the
/// report alone proves nothing.
fn report_resolution_long_before_skewed_decision(history: &mut History, is_faulty: bool) {
    (history.clock_uncertainty, history.idle_shard_count) = (std::time::Duration::from_secs(5), 1);
    let request = history.invoke_sync(build_rename(A, "f", B, "g"));
    let abort_prepare = |history: &mut History, is_reported| {
        let transaction =
            TransactionId { shard: S0, lsn: Lsn(history.get_last_position(S0).lsn.0 + 1) };
        let position = history.commit_entry(S0, EntryLabel::Prepared { transaction, request });
        if is_reported {
            report_first_prepare_as_resolved(history, is_faulty);
        }
        history.commit_entry(S0, EntryLabel::Resolved { transaction, is_executed: false });
        (transaction, vec![Prepare { shard: S0, position }])
    };
    let (transaction, prepares) = abort_prepare(history, true);
    (0..300).for_each(|_| _ = abort_prepare(history, false));
    history.drain_pipeline();
    history.commit_entry(
        S1,
        EntryLabel::Decided { transaction, request, prepares, is_executed: false },
    );
    let transaction = history.decide_transaction(request);
    history.resolve_transaction(request, transaction, MOVED);
}

fn report_resolution_without_decision(history: &mut History, is_faulty: bool) {
    let request = history.invoke_sync(build_rename(A, "f", B, "g"));
    let transaction = TransactionId { shard: S0, lsn: Lsn(2) };
    history.commit_entry(S0, EntryLabel::Prepared { transaction, request });
    report_first_prepare_as_resolved(history, is_faulty);
    history.commit_entry(S0, EntryLabel::Resolved { transaction, is_executed: false });
    let transaction = history.decide_transaction(request);
    history.resolve_transaction(request, transaction, MOVED);
}

fn report_resolution_at_earlier_position(history: &mut History, is_faulty: bool) {
    history.run_transaction(build_rename(A, "f", B, "g"), MOVED);
    let position = to_position(1, 3 - u64::from(is_faulty));
    history.send_message(LEADER, Sent::PreparesResolved { lsn: Lsn(3), position });
}

/// CRASH-4: with immediate spills, a later mutation moves each access to a file before the resolution.
fn access_source_before_spill(history: &mut History, access: impl FnOnce(&mut History)) {
    let id = history.invoke_sync(build_rename(A, "f", B, "g"));
    let transaction = history.decide_transaction(id);
    access(history);
    for (name, number) in [("x", 5), ("y", 6)] {
        let (operation, result) = build_create(name, number);
        history.run_mutation(operation, result);
    }
    history.resolve_transaction(id, transaction, MOVED);
}

fn read_source_before_spill(history: &mut History, is_faulty: bool) {
    let (name, result) = if is_faulty { ("f", build_found(A)) } else { ("e", Err(Errno::ENOENT)) };
    access_source_before_spill(history, |history| history.run_read(build_lookup(A, name), result));
}

fn list_source_before_spill(history: &mut History, is_faulty: bool) {
    let after = Some(to_name(if is_faulty { "e" } else { "f" }));
    let entries =
        Vec::from_iter(is_faulty.then(|| DirectoryEntry { name: to_name("f"), child: FILE }));
    access_source_before_spill(history, |history| {
        let page = Success::Page { entries: entries.into(), is_last: true };
        history.run_read(Operation::Readdir { directory: A, after, limit: 1 }, Ok(page))
    });
}
