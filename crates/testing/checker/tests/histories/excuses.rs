//! VERDICT-21: a stall or an election excuses only the timeouts that it covers in place and time.

use std::time::Duration;

use flushline_checker::Rule;
use flushline_history::{ClientEvent, Completion, Event, ServerEvent, Source};
use flushline_protocol::{ReplicaId, Term};

use crate::builder::{History, LEADER};
use crate::namespace::*;

/// A lookup on `S0` times out after 20 s. `disturb` runs `disturbance_s` after its invocation.
fn is_timeout_excused(disturbance_s: u64, disturb: impl FnOnce(&mut History)) -> bool {
    let mut history = History::new();
    history.hop_time = Duration::from_millis(100);
    let id = history.invoke_sync(build_lookup(A, "f"));
    history.advance_time(Duration::from_secs(disturbance_s));
    disturb(&mut history);
    history.advance_time(Duration::from_secs(20 - disturbance_s));
    history.complete_operation(id, Completion::TimedOut);
    !history.list_broken_rules().contains(&Rule::UnexplainedTimeout)
}

#[test]
fn stall_excuses_only_a_recent_timeout_of_its_own_process() {
    // Processes 0 and 16 share a lane of the checker.
    for (process_index, end_s, expected) in
        [(0, 17, true), (0, 3, false), (1, 17, false), (16, 17, false)]
    {
        let stall = Event::Client(ClientEvent::Stalled(Duration::from_secs(2)));
        let record_stall =
            |it: &mut History| it.record_event(Source::Clients(process_index), stall);
        assert_eq!(is_timeout_excused(end_s, record_stall), expected, "{process_index} {end_s}");
    }
}

#[test]
fn election_on_slow_hardware_excuses_only_a_recent_timeout_of_its_own_shard() {
    for (shard, end_s, expected) in [(S0, 17, true), (S0, 3, false), (S1, 17, false)] {
        let record_election = |history: &mut History| {
            let leader = ReplicaId { shard, ..LEADER };
            history.record_server(leader, ServerEvent::StoppedLeading);
            history.advance_time(Duration::from_millis(100));
            history.record_server(leader, ServerEvent::StartedLeading { term: Term(2) });
        };
        assert_eq!(is_timeout_excused(end_s, record_election), expected, "{shard} {end_s}");
    }
}
