//! Messages that leave too early, and logs that disagree.

use flushline_faults::ActionKind;
use flushline_history::{EntryLabel, ReplyClass, Sent, ServerEvent};
use flushline_protocol::{
    ClientId, Errno, InodeId, LogPosition, Operation, RecordKey, RequestId, Success, Term,
};

use crate::builder::{FOLLOWER, History, LEADER, to_position, to_replica};
use crate::namespace::*;

super::define_scenarios! {
    EarlyReply: reply_after_leader_flush_only,
    EarlyReply: reply_after_follower_flush_only,
    EarlyReply: count_acknowledgements_of_previous_process,
    EarlyResult: reveal_unsaved_unlink,
    EarlyGrant: grant_unsaved_range,
    EarlyNotice: send_unsaved_notice,
    EarlyTransactionMessage: send_unsaved_vote,
    EarlyTransactionMessage: send_unsaved_decision,
    EarlyTransactionMessage: send_unsaved_value,
    EarlyProvisionalReply: reuse_name_of_unsaved_unlink,
    EarlyProvisionalReply: depend_through_own_operation,
    OutputWhileFrozen: reply_while_frozen,
    IgnoredFreeze: ignore_freeze,
    IgnoredFreeze: thaw_without_request,
    TwoLeaders: lead_same_term,
    TwoLeaders: lead_same_term_after_restart,
    DivergentLogs: overwrite_committed_entry,
    DivergentLogs: apply_other_label,
}

fn reply_after_leader_flush_only(history: &mut History, is_faulty: bool) {
    let (id, position) = history.execute_mutation(build_unlink(A, "f"));
    for replica in [LEADER, FOLLOWER] {
        history.write_log(replica);
        history.flush_disk(replica);
    }
    if !is_faulty {
        history.acknowledge_log(FOLLOWER);
    }
    history.apply_log(S0);
    history.send_reply(id, position, REMOVED);
}

fn reply_after_follower_flush_only(history: &mut History, is_faulty: bool) {
    let (id, position) = history.execute_mutation(build_unlink(A, "f"));
    history.write_log(LEADER);
    for follower in (1..3 - u8::from(is_faulty)).map(|index| to_replica(S0, index)) {
        history.write_log(follower);
        history.flush_disk(follower);
        history.acknowledge_log(follower);
    }
    history.apply_log(S0);
    history.send_reply(id, position, REMOVED);
}

fn count_acknowledgements_of_previous_process(history: &mut History, is_faulty: bool) {
    let (id, position) = history.execute_mutation(build_unlink(A, "f"));
    history.commit_log(S0);
    history.record_server(if is_faulty { LEADER } else { FOLLOWER }, ServerEvent::Started);
    history.send_reply(id, position, REMOVED);
}

/// Commits the log of shard 0, and runs `release` before that if `is_early` and after it otherwise.
fn commit_and_release(history: &mut History, is_early: bool, release: impl FnOnce(&mut History)) {
    if !is_early {
        history.commit_log(S0);
    }
    release(history);
    history.commit_log(S0);
}

fn reveal_unsaved_unlink(history: &mut History, is_faulty: bool) {
    let (_, position) = history.execute_mutation(build_unlink(A, "f"));
    let id = history.invoke_sync(build_lookup(A, "f"));
    commit_and_release(history, is_faulty, |history| {
        history.send_reply(id, position, Err(Errno::ENOENT))
    });
}

fn grant_unsaved_range(history: &mut History, is_faulty: bool) {
    let (id, position) = history.execute_mutation(Operation::GrantIds { shard: S0, count: 5 });
    let result = Ok(Success::Granted { first: InodeId::new(S0, FIRST_FREE_NUMBER), count: 5 });
    commit_and_release(history, is_faulty, |history| history.send_reply(id, position, result));
}

fn release_message(
    history: &mut History,
    is_early: bool,
    build_message: fn(RequestId, LogPosition) -> Sent,
) {
    let (id, position) = history.execute_mutation(build_unlink(A, "f"));
    commit_and_release(history, is_early, |history| {
        history.send_message(LEADER, build_message(id, position))
    });
}

fn send_unsaved_notice(history: &mut History, is_faulty: bool) {
    release_message(history, is_faulty, |_, position| Sent::Notice {
        client: ClientId(2),
        position,
    });
}

fn send_unsaved_vote(history: &mut History, is_faulty: bool) {
    release_message(history, is_faulty, |request, position| Sent::Vote {
        to: S1,
        request,
        position,
    });
}

fn send_unsaved_decision(history: &mut History, is_faulty: bool) {
    release_message(history, is_faulty, |request, position| Sent::Decision {
        to: S1,
        request,
        position,
    });
}

/// Another name in the same directory is no dependency.
fn reuse_name_of_unsaved_unlink(history: &mut History, is_faulty: bool) {
    history.execute_mutation(build_unlink(A, "f"));
    history.execute_provisionally(2, build_create(if is_faulty { "f" } else { "g" }, 5));
    history.commit_log(S0);
}

fn depend_through_own_operation(history: &mut History, is_faulty: bool) {
    history.execute_provisionally(2, (build_rename(A, "f", A, "g"), MOVED));
    commit_and_release(history, is_faulty, |history| {
        history.execute_mutation(build_rename(A, "g", A, "h"));
        history.execute_provisionally(1, (build_unlink(A, "h"), REMOVED));
    });
}

fn reply_while_frozen(history: &mut History, is_faulty: bool) {
    let (id, position) = history.run_mutation(build_unlink(A, "f"), REMOVED);
    history.record_server(LEADER, ServerEvent::Frozen { crash_point: None });
    history.send_message(LEADER, Sent::Refusal);
    if !is_faulty {
        history.record_server(LEADER, ServerEvent::Thawed);
    }
    history.send_message(LEADER, Sent::Reply { id, position, class: ReplyClass::Succeeded });
}

fn lead_same_term_after_restart(history: &mut History, is_faulty: bool) {
    let interruption = if is_faulty { ServerEvent::Started } else { ServerEvent::StoppedLeading };
    history.record_server(LEADER, interruption);
    history.record_server(LEADER, ServerEvent::StartedLeading { term: Term(1) });
}

fn lead_same_term(history: &mut History, is_faulty: bool) {
    history.record_server(
        FOLLOWER,
        ServerEvent::StartedLeading { term: Term(2 - u64::from(is_faulty)) },
    );
}

fn overwrite_committed_entry(history: &mut History, is_faulty: bool) {
    history.run_mutation(build_unlink(A, "f"), REMOVED);
    let position = to_position(2, 3 - u64::from(is_faulty));
    history.record_server(FOLLOWER, ServerEvent::Applied { position, entry: EntryLabel::Internal });
}

fn apply_other_label(history: &mut History, is_faulty: bool) {
    let (id, position) = history.run_mutation(build_unlink(A, "f"), REMOVED);
    let entry = if is_faulty { EntryLabel::Lost(id) } else { EntryLabel::Executed(id) };
    history.record_server(FOLLOWER, ServerEvent::Applied { position, entry });
}

fn ignore_freeze(history: &mut History, is_faulty: bool) {
    thaw_without_request(history, false);
    history.apply_action(LEADER, ActionKind::Freeze);
    history.record_server(
        if is_faulty { FOLLOWER } else { LEADER },
        ServerEvent::Frozen { crash_point: None },
    );
}

fn thaw_without_request(history: &mut History, is_faulty: bool) {
    history.apply_action(LEADER, ActionKind::Freeze);
    history.record_server(LEADER, ServerEvent::Frozen { crash_point: None });
    if !is_faulty {
        history.apply_action(LEADER, ActionKind::Thaw);
    }
    history.record_server(LEADER, ServerEvent::Thawed);
    history.apply_action(LEADER, ActionKind::PowerOff);
}

fn send_unsaved_value(history: &mut History, is_faulty: bool) {
    history.execute_mutation(build_unlink(A, "f"));
    let facts = vec![(RecordKey::Entry(A, to_name("f")), (!is_faulty).then_some(F))];
    history.record_server(LEADER, ServerEvent::FactsSent { position: to_position(1, 1), facts });
}
