//! Forced starts, and the histories that they abandon.

use flushline_checker::Rule;
use flushline_faults::ActionKind;
use flushline_history::{EntryLabel, Sent, ServerEvent};
use flushline_protocol::{ConsensusClaim, Errno, LogPosition, Received, ReplicaIndex, Term};

use crate::builder::{History, to_replica};
use crate::namespace::{A, S0, build_lookup};

super::define_scenarios! {
    UnfencedHistory: vote_in_abandoned_era,
    UnfencedHistory: claim_forced_start_without_operator,
    WrongGrant: skip_too_few_ids,
    WrongGrant: skip_too_many_ids,
    WrongGrant: skip_ids_twice_in_one_term,
}

fn skip_too_many_ids(history: &mut History, is_faulty: bool) {
    history.commit_entry(S0, EntryLabel::IdsSkipped((1 << 39) + u64::from(is_faulty)));
}

fn skip_ids_twice_in_one_term(history: &mut History, is_faulty: bool) {
    for _ in 0..=u8::from(is_faulty) {
        history.commit_entry(S0, EntryLabel::IdsSkipped(1 << 38));
    }
}

fn skip_too_few_ids(history: &mut History, is_faulty: bool) {
    history.commit_entry(S0, EntryLabel::IdsSkipped((1 << 38) - u64::from(is_faulty)));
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

/// The model has not reached the entry, because all records are in one window.
#[test]
fn read_at_an_entry_that_is_abandoned_at_once_is_checked() {
    for (errno, expected) in [(Errno::ENOENT, None), (Errno::EACCES, Some(Rule::WrongResult))] {
        let (mut history, replica) = (History::new(), to_replica(S0, 2));
        let abandoned = history.commit_entry(S0, EntryLabel::Internal);
        history.run_read(build_lookup(A, "absent"), Err(errno));
        history.apply_action(replica, ActionKind::ForceStart);
        let position = LogPosition { term: Term(1_000_001), ..abandoned };
        history
            .record_server(replica, ServerEvent::Applied { position, entry: EntryLabel::Internal });
        let mut rules = history.list_broken_rules().into_iter();
        // The history omits the election of the new term.
        assert_eq!(rules.find(|&rule| rule != Rule::EarlyApply), expected);
    }
}
