//! Forced starts, and the histories that they abandon.

use flushline_faults::ActionKind;
use flushline_history::{Sent, ServerEvent};
use flushline_protocol::{ConsensusClaim, Received, ReplicaIndex, Term};

use crate::builder::{History, to_replica};
use crate::namespace::S0;

super::define_scenarios! {
    UnfencedHistory: vote_in_abandoned_era,
    UnfencedHistory: claim_forced_start_without_operator,
}

fn vote_after_forced_start(history: &mut History, term: Term, has_operator: bool) {
    let replica = to_replica(S0, 2);
    if has_operator {
        history.apply_action(replica, ActionKind::ForceStart);
    }
    history.record_server(replica, ServerEvent::Started);
    history.receive_input(replica, Received::ForcedStart);
    history.write_log_in_term(replica, Term(term.0 + 1));
    history.flush_disk(replica);
    let claim = ConsensusClaim::Vote { term };
    history.send_message(replica, Sent::Consensus { to: ReplicaIndex(1), claim });
}

fn vote_in_abandoned_era(history: &mut History, is_faulty: bool) {
    vote_after_forced_start(history, Term(if is_faulty { 2 } else { 1_000_001 }), true);
}

fn claim_forced_start_without_operator(history: &mut History, is_faulty: bool) {
    vote_after_forced_start(history, Term(1_000_001), !is_faulty);
}
