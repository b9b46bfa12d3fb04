//! VERDICT-21: a stall or an election excuses only the timeouts that it covers in place and time.

use std::time::Duration;

use flushline_checker::Rule;
use flushline_history::{ClientEvent, Completion, EntryLabel, Event, ServerEvent, Source};
use flushline_protocol::{ClientId, Operation, ReplicaId, SESSION_RELEASE_TIMEOUT, Success, Term};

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

/// VERDICT-35: the starvation of a machine of `S1` dismissed the violation.
#[test]
fn eviction_names_the_shard_that_ended_the_session() {
    let (eviction, release) = (EntryLabel::Evicted(ClientId(1)), EntryLabel::Released(ClientId(2)));
    for (entries, expected) in [
        (vec![(S0, &release)], Some(S0)),
        (vec![(S1, &release), (S0, &eviction)], Some(S0)),
        (vec![(S0, &release), (S1, &release)], None),
    ] {
        let mut history = History::new();
        let (id, position) = history.execute_mutation(Operation::Open { inode: F, access: 4 });
        history.commit_log(S0);
        history.send_reply(id, position, Ok(Success::Opened { handle: id.sequence }));
        history.advance_time(SESSION_RELEASE_TIMEOUT);
        for &(shard, label) in &entries {
            history.commit_entry(shard, label.clone());
        }
        let id = history.invoke_sync(build_unlink(A, "f"));
        history.complete_operation(id, Completion::Evicted);
        let violation = history.check_history().violations.remove(0);
        let shards = Vec::from_iter(violation.expiries.iter().map(|expiry| expiry.shard));
        assert_eq!(
            (violation.rule, shards),
            (Rule::UnjustifiedEviction, vec![expected]),
            "{entries:?}"
        );
    }
}

/// VERDICT-36: thinning dropped the only timeout that the starvation of `S0` does not explain.
#[test]
fn expiries_keep_the_only_timeout_of_a_shard() {
    let mut history = History::new();
    for index in 0..2100 {
        let id = history.invoke_sync(build_lookup(if index == 501 { B } else { A }, "f"));
        history.advance_time(Duration::from_secs(4));
        history.complete_operation(id, Completion::TimedOut);
    }
    let expiries = history.check_history().violations.remove(0).expiries;
    assert!((256..=1024).contains(&expiries.len()), "{} expiries", expiries.len());
    assert!(expiries.iter().any(|expiry| expiry.shard == Some(S1)));
}
