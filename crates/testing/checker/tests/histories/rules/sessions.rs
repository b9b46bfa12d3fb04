//! The release of idle sessions, which follows the clock of the leader.

use flushline_history::EntryLabel;
use flushline_protocol::{ClientId, Errno, Received, SESSION_RELEASE_TIMEOUT};

use crate::builder::{FOLLOWER, History, LEADER};
use crate::namespace::*;

super::define_scenarios! {
    UnjustifiedRefusal: refuse_without_backlog,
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
    history.run_read(build_lookup(A, "g"), Err(Errno::ENOENT));
    let (id, position) = history.execute_mutation(build_unlink(A, "f"));
    history.commit_log(S0);
    if is_faulty {
        history.send_reply(id, position, REMOVED);
    }
    history.drain_pipeline();
    let refused = history.invoke_sync(build_lookup(A, "f"));
    history.complete_operation(refused, flushline_history::Completion::NotSent);
    if !is_faulty {
        history.send_reply(id, position, REMOVED);
    }
}
