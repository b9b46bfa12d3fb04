//! The release of idle sessions, which follows the clock of the leader.

use flushline_history::EntryLabel;
use flushline_protocol::{ClientId, Received, SESSION_RELEASE_TIMEOUT};

use crate::builder::{FOLLOWER, History, LEADER};
use crate::namespace::S0;

super::define_scenarios! {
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
