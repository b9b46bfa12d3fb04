//! VERDICT-18: a refusal is excused only by the present backlog of its own process.

use std::time::Duration;

use flushline_checker::Rule;
use flushline_history::{ClientEvent, Completion, Source};
use flushline_protocol::{ClientId, Durability, Errno};

use crate::builder::History;
use crate::namespace::*;

fn refuse_lookup(history: &mut History) {
    let id = history.invoke_sync(build_lookup(A, "g"));
    history.complete_operation(id, Completion::Refused);
}

#[test]
fn late_refusal_needs_a_recent_result_of_the_backlog() {
    for (silence_s, expected) in [(2, &[][..]), (10, &[Rule::UnexplainedTimeout])] {
        let mut history = History::new();
        let [served, refused] = [(); 2].map(|()| history.invoke_sync(build_lookup(A, "g")));
        history.advance_time(Duration::from_secs(2));
        history.send_reply(served, history.get_last_position(S0), Err(Errno::ENOENT));
        history.advance_time(Duration::from_secs(silence_s));
        history.complete_operation(refused, Completion::Refused);
        assert_eq!(history.list_broken_rules(), expected, "after {silence_s} s");
    }
}

/// VERDICT-57
#[test]
fn refusal_within_the_service_time_is_a_result_if_its_shard_has_answered() {
    for (has_answered, delay_ms, has_gap, is_violation) in
        [(true, 1200, false, false), (false, 1200, true, false), (true, 3200, false, true)]
    {
        let mut history = History::new();
        let refused = history.invoke_sync(build_lookup(A, "g"));
        if has_answered {
            history.run_read(build_lookup(A, "g"), Err(Errno::ENOENT));
        }
        history.advance_time(Duration::from_millis(delay_ms));
        history.complete_operation(refused, Completion::Refused);
        let report = history.check_history();
        let is_unjudged = report.gaps.iter().any(|gap| gap.ends_with("liveness cannot be judged"));
        assert_eq!(
            (is_unjudged, !report.violations.is_empty()),
            (has_gap, is_violation),
            "{delay_ms} ms"
        );
    }
}

#[test]
fn timeout_excuses_refusals_only_until_its_shard_answers() {
    for has_answered in [false, true] {
        let mut history = History::new();
        history.run_mutation(build_unlink(A, "f"), REMOVED);
        let id = history.invoke_sync(build_lookup(A, "g"));
        history.complete_operation(id, Completion::TimedOut);
        history.advance_time(Duration::from_secs(2));
        if has_answered {
            history.run_read(build_lookup(A, "g"), Err(Errno::ENOENT));
        }
        refuse_lookup(&mut history);
        assert_eq!(history.list_broken_rules().contains(&Rule::UnjustifiedRefusal), has_answered);
    }
}

#[test]
fn pending_operation_of_another_process_excuses_no_refusal() {
    // Processes 0 and 16 share a lane of the checker.
    for (process_index, expected) in [(0, &[][..]), (16, &[Rule::UnjustifiedRefusal])] {
        let mut history = History::new();
        history.run_mutation(build_unlink(A, "f"), REMOVED);
        let first_index = history.records.len();
        history.invoke_operation(2, build_lookup(A, "g"), Durability::Sync);
        for (source, _) in &mut history.records[first_index..] {
            if *source == Source::Clients(0) {
                *source = Source::Clients(process_index);
            }
        }
        refuse_lookup(&mut history);
        assert_eq!(history.list_broken_rules(), expected, "process {process_index}");
    }
}

#[test]
fn immediate_unavailable_needs_the_timeout_of_a_provisional_predecessor() {
    for is_dependent in [true, false] {
        let mut history = History::new();
        history.record_client(ClientEvent::SessionCreated(ClientId(1)));
        history.run_mutation(build_unlink(A, "g"), Err(Errno::ENOENT));
        let (predecessor, _) = history.execute_provisionally(1, (build_unlink(A, "f"), REMOVED));
        let dependent = is_dependent.then(|| history.invoke_sync(build_unlink(A, "g")));
        history.complete_operation(predecessor, Completion::TimedOut);
        let id = dependent.unwrap_or_else(|| {
            history.advance_time(Duration::from_secs(10));
            history.invoke_sync(build_unlink(A, "g"))
        });
        history.complete_operation(id, Completion::NotSent);
        assert_eq!(history.list_broken_rules().contains(&Rule::UnjustifiedRefusal), !is_dependent);
    }
}

/// VERDICT-55.
#[test]
fn eviction_fails_an_unsent_mutation_at_once() {
    for (completion, is_violation) in [(Completion::Evicted, false), (Completion::TimedOut, true)] {
        let mut history = History::new();
        history.record_client(ClientEvent::SessionCreated(ClientId(1)));
        history.run_mutation(build_unlink(A, "g"), Err(Errno::ENOENT));
        history.advance_time(Duration::from_secs(1));
        let [sent, unsent] = ["f", "g"].map(|name| history.invoke_sync(build_unlink(A, name)));
        history.complete_operation(unsent, Completion::NotSent);
        history.complete_operation(sent, completion);
        assert_eq!(history.list_broken_rules().contains(&Rule::UnjustifiedRefusal), is_violation);
    }
}

/// VERDICT-7: the report has what an excuse by the outage of a machine must cover.
#[test]
fn violation_lists_the_process_and_the_shard_of_its_timeouts() {
    let mut history = History::new();
    let read = history.invoke_sync(build_lookup(A, "g"));
    let mutations = [(); 2].map(|()| history.invoke_sync(build_unlink(A, "f")));
    history.advance_time(Duration::from_secs(20));
    for id in [read].into_iter().chain(mutations) {
        history.complete_operation(id, Completion::TimedOut);
    }
    for (source, _) in history.records.iter_mut().filter(|it| it.0 == Source::Clients(0)) {
        *source = Source::Clients(19);
    }
    let expiries = history.check_history().violations.remove(0).expiries;
    let actual = Vec::from_iter(expiries.iter().map(|expiry| (expiry.load_process, expiry.shard)));
    assert_eq!(actual, [(19, Some(S0)), (19, None)]);
}

#[test]
fn shard_refuses_a_transaction_only_after_a_long_wait() {
    for (wait_s, expected) in [(8, &[][..]), (7, &[Rule::UnjustifiedRefusal])] {
        let mut history = History::new();
        let id = history.invoke_sync(build_rename(A, "f", B, "g"));
        history.advance_time(Duration::from_secs(wait_s));
        history.commit_entry(S0, flushline_history::EntryLabel::Lost(id));
        history.complete_operation(id, Completion::RefusedByShard);
        assert_eq!(history.list_broken_rules(), expected, "after {wait_s} s");
    }
}

/// A client that refuses everything never gets the answer that would end the excuse.
#[test]
fn timeout_excuses_refusals_for_ten_seconds_at_most() {
    for (delay_s, is_violation) in [(9, false), (11, true)] {
        let mut history = History::new();
        history.run_mutation(build_unlink(A, "f"), REMOVED);
        let id = history.invoke_sync(build_lookup(A, "g"));
        history.complete_operation(id, Completion::TimedOut);
        history.advance_time(Duration::from_secs(delay_s));
        refuse_lookup(&mut history);
        assert_eq!(history.list_broken_rules().contains(&Rule::UnjustifiedRefusal), is_violation);
    }
}

/// VERDICT-76. For one of the offsets, a window of 128 ms ends between the two completions.
#[test]
fn eviction_in_the_next_window_explains_an_unsent_mutation() {
    for offset_us in (0..140_000).step_by(500) {
        let mut history = History::new();
        history.record_client(ClientEvent::SessionCreated(ClientId(1)));
        history.run_mutation(build_unlink(A, "g"), Err(Errno::ENOENT));
        history.advance_time(Duration::from_micros(offset_us));
        let [sent, unsent] = ["f", "g"].map(|name| history.invoke_sync(build_unlink(A, name)));
        history.complete_operation(unsent, Completion::NotSent);
        history.advance_time(Duration::from_micros(600));
        history.complete_operation(sent, Completion::Evicted);
        assert!(!history.list_broken_rules().contains(&Rule::UnjustifiedRefusal), "{offset_us} us");
    }
}
