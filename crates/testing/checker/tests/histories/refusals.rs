//! VERDICT-18: a refusal is excused only by the present backlog of its own process.

use std::time::Duration;

use flushline_checker::Rule;
use flushline_history::{Completion, Source};
use flushline_protocol::{Durability, Errno};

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
