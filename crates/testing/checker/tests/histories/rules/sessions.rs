//! The release of idle sessions, which follows the clock of the leader.

use flushline_history::EntryLabel;
use flushline_protocol::{
    ClientEvent, ClientId, Errno, OperationKind, Received, RequestId, SESSION_RELEASE_TIMEOUT,
    Sequence,
};

use crate::builder::{FOLLOWER, History, LEADER};
use crate::namespace::*;

super::define_scenarios! {
    UnjustifiedRefusal: refuse_without_backlog,
    UnjustifiedRefusal: refuse_in_one_record_without_backlog,
    UnjustifiedEviction: release_after_short_clock_jump,
    UnjustifiedEviction: release_after_clock_jump_of_follower,
}

fn release_after_short_clock_jump(history: &mut History, is_faulty: bool) {
    history.receive_input(LEADER, Received::ClockJump(SESSION_RELEASE_TIMEOUT / 2));
    if !is_faulty {
        history.advance_time(SESSION_RELEASE_TIMEOUT / 2);
    }
    history.commit_entry(S0, EntryLabel::Released(ClientId(1)));
}

fn release_after_clock_jump_of_follower(history: &mut History, is_faulty: bool) {
    let replica = if is_faulty { FOLLOWER } else { LEADER };
    history.receive_input(replica, Received::ClockJump(SESSION_RELEASE_TIMEOUT));
    history.commit_entry(S0, EntryLabel::Released(ClientId(1)));
}

fn refuse_without_backlog(history: &mut History, is_faulty: bool) {
    refuse_near_mutation(history, is_faulty, |history| {
        let id = history.invoke_sync(build_lookup(A, "f"));
        history.complete_operation(id, flushline_history::Completion::NotSent);
    });
}

fn refuse_in_one_record_without_backlog(history: &mut History, is_faulty: bool) {
    refuse_near_mutation(history, is_faulty, |history| {
        let (id, kind) =
            (RequestId { client: ClientId(1), sequence: Sequence(1000) }, OperationKind::Lookup);
        history.record_client(ClientEvent::Refused { id, kind, shard: S0, schedule_delay_ms: 0 });
    });
}

fn refuse_near_mutation(history: &mut History, is_faulty: bool, record_refusal: fn(&mut History)) {
    history.run_read(build_lookup(A, "g"), Err(Errno::ENOENT));
    let (id, position) = history.execute_mutation(build_unlink(A, "f"));
    history.commit_log(S0);
    if is_faulty {
        history.send_reply(id, position, REMOVED);
    }
    history.drain_pipeline();
    record_refusal(history);
    if !is_faulty {
        history.send_reply(id, position, REMOVED);
    }
}
