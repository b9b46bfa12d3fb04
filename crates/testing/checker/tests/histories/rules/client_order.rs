//! Provisional mutations, their losses, and fsync.

use std::time::Duration;

use flushline_history::{ClientEvent, Completion, EntryLabel};
use flushline_protocol::{Durability, Errno, RequestId, Sequence};

use crate::builder::History;
use crate::namespace::*;

super::define_scenarios! {
    LostOperationExecuted: commit_lost_mutation,
    UnjustifiedLoss: lose_replay_without_conflict,
    UnjustifiedLoss: lose_mutation_without_predecessor,
    WrongResult: replay_with_other_result,
    MissingOperation: confirm_other_position,
    MissingOperation: confirm_other_position_in_later_window,
    EarlyReply: answer_sync_mutation_provisionally,
    WrongFsync: finish_fsync_before_confirmation,
    WrongFsync: hide_loss_from_fsync,
    WrongFsync: name_loss_twice,
    WrongFsync: forget_unknown_outcome,
    WrongFsync: forget_timed_out_call,
    WrongFsync: hide_loss_from_overlapping_fsync,
    ClientOrder: save_successor_of_lost_mutation,
    ClientOrder: overtake_on_other_shard,
    ClientOrder: replay_in_reverse_order,
    ClientOrder: miss_own_provisional_write,
}

fn lose_unlink(history: &mut History) -> RequestId {
    let (id, _) = history.execute_provisionally(1, (build_unlink(A, "f"), REMOVED));
    history.discard_unsaved_entries(S0);
    id
}

fn commit_lost_mutation(history: &mut History, is_faulty: bool) {
    history.start_fault(1, S0);
    let id = lose_unlink(history);
    history.complete_operation(id, if is_faulty { Completion::Lost } else { Completion::TimedOut });
    history.commit_entry(S0, EntryLabel::Executed(id));
}

fn replay_with_other_result(history: &mut History, is_faulty: bool) {
    let id = lose_unlink(history);
    let other = history.invoke_operation(2, build_unlink(A, "f"), Durability::Sync);
    history.commit_entry(S0, EntryLabel::Executed(other));
    if is_faulty {
        let position = history.commit_entry(S0, EntryLabel::Executed(id));
        history.send_reply(id, position, Err(Errno::ENOENT));
    } else {
        history.commit_entry(S0, EntryLabel::Lost(id));
        history.complete_operation(id, Completion::Lost);
    }
}

fn answer_sync_mutation_provisionally(history: &mut History, is_faulty: bool) {
    let durability = if is_faulty { Durability::Sync } else { Durability::Async };
    let id = history.invoke_operation(1, build_unlink(A, "f"), durability);
    let position = history.append_entry(S0, EntryLabel::Executed(id));
    history.record_client(ClientEvent::Provisional { id, position, success: REMOVED.unwrap() });
}

fn finish_fsync_before_confirmation(history: &mut History, is_faulty: bool) {
    let (id, position) = history.execute_provisionally(1, (build_unlink(A, "f"), REMOVED));
    if !is_faulty {
        history.commit_log(S0);
        history.send_reply(id, position, REMOVED);
    }
    history.run_fsync(Vec::new());
}

fn hide_loss_from_fsync(history: &mut History, is_faulty: bool) {
    let id = lose_unlink(history);
    history.complete_operation(id, Completion::Lost);
    history.run_fsync(if is_faulty { Vec::new() } else { vec![id.sequence] });
}

fn name_loss_twice(history: &mut History, is_faulty: bool) {
    let id = lose_unlink(history);
    history.complete_operation(id, Completion::Lost);
    history.run_fsync(vec![id.sequence]);
    history.run_fsync(if is_faulty { vec![id.sequence] } else { Vec::new() });
}

fn hide_loss_from_overlapping_fsync(history: &mut History, is_faulty: bool) {
    let lost = lose_unlink(history);
    let [first, second] =
        [1000, 1001].map(|number| RequestId { sequence: Sequence(number), ..lost });
    for id in [first, second] {
        history.record_client(ClientEvent::FsyncInvoked { id, schedule_delay: Default::default() });
    }
    history.complete_operation(lost, Completion::Lost);
    history.record_client(ClientEvent::FsyncCompleted { id: first, unsaved: vec![lost.sequence] });
    let unsaved = if is_faulty { Vec::new() } else { vec![lost.sequence] };
    history.record_client(ClientEvent::FsyncCompleted { id: second, unsaved });
}

fn save_successor_of_lost_mutation(history: &mut History, is_faulty: bool) {
    let id = lose_unlink(history);
    let (operation, result) = build_create("g", 5);
    let successor = history.invoke_operation(2 - u64::from(is_faulty), operation, Durability::Sync);
    let position = history.commit_entry(S0, EntryLabel::Executed(successor));
    history.send_reply(successor, position, result);
    history.complete_operation(id, Completion::Lost);
}

fn overtake_on_other_shard(history: &mut History, is_faulty: bool) {
    let client = 2 - u64::from(is_faulty);
    let (id, position) = history.execute_provisionally(client, (build_unlink(A, "f"), REMOVED));
    history.run_mutation(build_unlink(B, "f"), Err(Errno::ENOENT));
    history.commit_log(S0);
    history.send_reply(id, position, REMOVED);
}

fn replay_in_reverse_order(history: &mut History, is_faulty: bool) {
    let mut replays = [build_create("g", 5), build_create("h", 6)]
        .map(|create| (history.execute_provisionally(1, create.clone()).0, create.1));
    history.discard_unsaved_entries(S0);
    if is_faulty {
        replays.reverse();
    }
    for (id, result) in replays {
        let position = history.commit_entry(S0, EntryLabel::Executed(id));
        history.send_reply(id, position, result);
    }
}

/// A read that the mutation does not affect may be placed before it.
fn miss_own_provisional_write(history: &mut History, is_faulty: bool) {
    let create = build_create("g", 5);
    let (id, position) = history.execute_provisionally(1, create.clone());
    history.run_read(build_lookup(A, if is_faulty { "g" } else { "h" }), Err(Errno::ENOENT));
    history.commit_log(S0);
    history.send_reply(id, position, create.1);
}

fn forget_unknown_outcome(history: &mut History, is_faulty: bool) {
    history.start_fault(1, S0);
    let (id, position) = history.execute_provisionally(1, (build_unlink(A, "f"), REMOVED));
    history.complete_operation(id, Completion::TimedOut);
    history.run_fsync(vec![id.sequence]);
    history.run_fsync(vec![id.sequence]);
    if !is_faulty {
        history.commit_log(S0);
        let completion = Completion::from_result(position, &REMOVED);
        history.record_client(ClientEvent::Resolved { id, completion });
    }
    history.run_fsync(Vec::new());
}

fn forget_timed_out_call(history: &mut History, is_faulty: bool) {
    history.start_fault(1, S0);
    let id = history.invoke_operation(1, build_unlink(A, "f"), Durability::Sync);
    history.complete_operation(id, Completion::TimedOut);
    history.run_fsync(if is_faulty { Vec::new() } else { vec![id.sequence] });
}

fn lose_replay_without_conflict(history: &mut History, is_faulty: bool) {
    let id = lose_unlink(history);
    let operation = build_unlink(A, if is_faulty { "g" } else { "f" });
    let other = history.invoke_operation(2, operation, Durability::Sync);
    history.commit_entry(S0, EntryLabel::Executed(other));
    history.commit_entry(S0, EntryLabel::Lost(id));
    history.complete_operation(id, Completion::Lost);
}

fn lose_mutation_without_predecessor(history: &mut History, is_faulty: bool) {
    let first = lose_unlink(history);
    let second =
        history.invoke_operation(1 + u64::from(is_faulty), build_unlink(A, "g"), Durability::Sync);
    for id in [second, first] {
        history.complete_operation(id, Completion::Lost);
    }
}

/// `delay` separates the provisional reply from its confirmation.
fn confirm_position(history: &mut History, is_faulty: bool, delay: Duration) {
    let (id, position) = history.execute_provisionally(1, (build_unlink(A, "f"), REMOVED));
    history.advance_time(delay);
    let later_position = history.commit_entry(S0, EntryLabel::Internal);
    let position = if is_faulty { later_position } else { position };
    history.record_client(ClientEvent::Saved { id, position });
    history.run_fsync(vec![]);
}

fn confirm_other_position(history: &mut History, is_faulty: bool) {
    confirm_position(history, is_faulty, Duration::ZERO);
}

fn confirm_other_position_in_later_window(history: &mut History, is_faulty: bool) {
    confirm_position(history, is_faulty, Duration::from_millis(300));
}
