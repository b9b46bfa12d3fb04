//! A history with missing records is neither a pass nor a violation.

use std::time::Duration;

use flushline_checker::Rule;
use flushline_history::{Completion, EntryLabel, Event, HarnessEvent, Sent, ServerEvent, Source};
use flushline_protocol::{Errno, Operation};

use crate::builder::{FOLLOWER, History, LEADER};
use crate::namespace::*;

fn build_complete_history() -> History {
    let mut history = History::new();
    history.run_transaction(build_rename(A, "f", B, "g"), MOVED);
    history.run_read(build_lookup(A, "f"), Err(Errno::ENOENT));
    history.run_transaction(build_rename(B, "g", A, "f"), MOVED);
    history.end_run(0, &[]);
    history
}

fn report_lost_agent(history: &mut History) {
    history.record_harness(HarnessEvent::RecordsLost { reason: "agent lost".into() });
}

#[track_caller]
fn assert_gap(history: &History, expected: Option<&str>) {
    let report = history.check_history();
    assert_eq!(report.violations, []);
    let mut gaps = report.gaps.iter().map(String::as_str);
    let actual = gaps.find(|gap| expected.is_none_or(|expected| *gap == expected));
    assert_eq!(actual, expected, "{:?}", report.gaps);
}

#[test]
fn complete_history_passes_with_a_recent_watch_pending() {
    let mut history = build_complete_history();
    history.invoke_sync(Operation::Watch { directory: A });
    assert_gap(&history, None);
}

#[test]
fn missing_scan_is_a_gap() {
    let mut history = build_complete_history();
    history.records.retain(|(source, _)| *source != Source::Scan(FOLLOWER));
    assert_gap(&history, Some("s0r1 has no final scan"));
}

#[test]
fn scan_before_the_last_change_is_a_gap() {
    let mut history = build_complete_history();
    history.run_mutation(build_unlink(A, "f"), REMOVED);
    let report = history.check_history();
    assert_eq!(report.violations, []);
    assert!(report.gaps[0].starts_with("s0r0 was not idle"), "{:?}", report.gaps);
}

#[test]
fn run_that_ends_inside_a_transaction_is_incomplete() {
    let mut history = History::new();
    let id = history.invoke_sync(build_rename(A, "f", B, "g"));
    history.decide_transaction(id);
    assert_gap(&history, Some(&format!("the history ends while {id} (rename on s0) is pending")));
}

#[test]
fn unrecorded_entry_is_a_gap() {
    let mut history = build_complete_history();
    history.records.retain(|(_, record)| {
        !matches!(record.event, Event::Server(ServerEvent::Applied { position, .. }) if position.lsn.0 == 2)
    });
    assert_gap(&history, Some("no replica of s0 recorded some committed entries"));
}

#[test]
fn no_truncation_of_a_stream_causes_a_violation() {
    let records = build_complete_history().records;
    for (lost_source, first_lost) in records {
        let mut history = build_complete_history();
        history
            .records
            .retain(|(source, record)| *source != lost_source || record.time < first_lost.time);
        report_lost_agent(&mut history);
        assert_gap(&history, Some("agent lost"));
    }
}

#[test]
fn lack_of_space_that_only_a_lost_replica_recorded_is_no_violation() {
    let mut history = History::new();
    let id = history.invoke_sync(build_create("g", 5).0);
    let position = history.append_entry(S0, EntryLabel::Executed(id));
    history.record_server(LEADER, ServerEvent::OutOfSpace { position });
    history.commit_log(S0);
    history.send_reply(id, position, Err(Errno::ENOSPC));
    history.run_transaction(build_rename(A, "f", B, "g"), MOVED);
    let lost_sources = [Source::Server(LEADER), Source::Disk(LEADER)];
    history.records.retain(|(source, _)| !lost_sources.contains(source));
    report_lost_agent(&mut history);
    assert_gap(&history, Some("agent lost"));
}

#[test]
fn violation_before_the_loss_is_kept() {
    let mut history = History::new();
    let (id, position) = history.execute_mutation(build_unlink(A, "f"));
    history.send_reply(id, position, REMOVED);
    history.run_transaction(build_rename(A, "f", B, "g"), Err(Errno::ENOENT));
    report_lost_agent(&mut history);
    assert_eq!(history.list_broken_rules(), [Rule::EarlyReply]);
}

#[test]
fn unreachable_state_at_the_end_of_a_stream_is_kept() {
    let mut history = History::new();
    history.cut_power(FOLLOWER, 0, 0);
    report_lost_agent(&mut history);
    assert_eq!(history.list_broken_rules(), [Rule::UnreachableState]);
}

#[test]
fn timeout_in_a_starved_load_process_is_a_gap() {
    let mut history = History::new();
    let id = history.invoke_sync(build_lookup(A, "f"));
    history.advance_time(Duration::from_secs(20));
    history.schedule_delay = Duration::from_secs(2);
    history.run_read(build_lookup(A, "f"), build_found(A));
    history.complete_operation(id, Completion::TimedOut);
    history.end_run(0, &[]);
    let report = history.check_history();
    assert_eq!(report.violations, []);
    assert!(report.gaps[0].ends_with("liveness cannot be judged"), "{:?}", report.gaps);
}

#[test]
fn timeout_is_a_gap_only_while_older_transactions_are_decided() {
    // Overload, the same with equal ages, a delay without locks, starvation, a leaked lock, and a
    // repeated decision.
    for (is_other_older, distance_ms, decision_times_s, has_other_waited, is_gap) in [
        (true, 2, &[19][..], true, true),
        (false, 0, &[19], true, true),
        (true, 2, &[19], false, false),
        (false, 2, &[19], true, false),
        (true, 2, &[10], true, false),
        (true, 2, &[10, 19], true, false),
    ] {
        let mut history = History::new();
        let ids = ["f", "g"].map(|name| {
            history.advance_time(Duration::from_millis(distance_ms));
            history.invoke_sync(build_unlink(A, name))
        });
        let (id, request) = (ids[usize::from(is_other_older)], ids[usize::from(!is_other_older)]);
        if has_other_waited {
            let wait =
                ServerEvent::LockWaitStarted { waiter: request, blocker: Default::default() };
            history.record_server(LEADER, wait);
        }
        for time_s in 0..20 {
            if decision_times_s.contains(&time_s) {
                let position = history.get_last_position(LEADER.shard);
                history.send_message(LEADER, Sent::Decision { to: S1, request, position });
            }
            history.advance_time(Duration::from_secs(1));
        }
        history.complete_operation(id, Completion::TimedOut);
        let report = history.check_history();
        let is_violation =
            report.violations.iter().any(|violation| violation.rule == Rule::UnexplainedTimeout);
        assert_eq!(is_violation, !is_gap, "{decision_times_s:?}");
        assert_eq!(report.gaps.iter().any(|gap| gap.contains("contended locks")), is_gap);
    }
}

#[test]
fn backlog_excuses_no_more_time_than_the_load_can_need() {
    for (backlog_s, expected) in [(18, &[][..]), (16, &[Rule::UnexplainedTimeout])] {
        let mut history = History::new();
        history.max_backlog_time = Some(Duration::from_secs(backlog_s));
        let [request, id] = ["f", "g"].map(|name| history.invoke_sync(build_unlink(A, name)));
        let wait = ServerEvent::LockWaitStarted { waiter: request, blocker: Default::default() };
        history.record_server(LEADER, wait);
        history.advance_time(Duration::from_secs(20));
        let position = history.get_last_position(LEADER.shard);
        history.send_message(LEADER, Sent::Decision { to: S1, request, position });
        history.complete_operation(id, Completion::TimedOut);
        assert_eq!(history.list_broken_rules(), expected, "backlog_s {backlog_s}");
    }
}

#[test]
fn backlog_of_a_client_excuses_a_read_only_until_it_is_sent() {
    // A queue for credits, starvation in the leader, and a client that waits without a backlog.
    let violation = &[Rule::UnexplainedTimeout][..];
    for (result_time_s, send_time_s, expected) in
        [(18, 18, &[][..]), (18, 10, violation), (10, 18, violation)]
    {
        let mut history = History::new();
        let [older, id] = ["missing", "f"].map(|name| history.invoke_sync(build_lookup(A, name)));
        for time_s in 0..20 {
            if time_s == result_time_s {
                let position = history.get_last_position(LEADER.shard);
                history.send_reply(older, position, Err(Errno::ENOENT));
            }
            if time_s == send_time_s {
                history.record_client(flushline_history::ClientEvent::SentLate(id));
            }
            history.advance_time(Duration::from_secs(1));
        }
        history.complete_operation(id, Completion::TimedOut);
        assert_eq!(history.list_broken_rules(), expected, "{result_time_s} s, {send_time_s} s");
    }
}

#[test]
fn slow_hardware_excuses_only_30_hops() {
    for (hop_time_ms, has_waited, is_violation) in
        [(700, true, false), (700, false, false), (600, true, true)]
    {
        let mut history = History::new();
        history.hop_time = Duration::from_millis(hop_time_ms);
        let waiter = history.invoke_sync(build_unlink(A, "f"));
        if has_waited {
            let wait = ServerEvent::LockWaitStarted { waiter, blocker: Default::default() };
            history.record_server(LEADER, wait);
        }
        history.advance_time(Duration::from_secs(20));
        history.complete_operation(waiter, Completion::TimedOut);
        let report = history.check_history();
        let mut rules = report.violations.iter().map(|violation| violation.rule);
        let has_gap = report.gaps.iter().any(|gap| gap.ends_with("liveness cannot be judged"));
        assert_eq!(
            (rules.any(|rule| rule == Rule::UnexplainedTimeout), has_gap),
            (is_violation, !is_violation),
            "hop_time_ms {hop_time_ms}, has_waited {has_waited}"
        );
    }
}

#[test]
fn acknowledgements_are_audited_without_disk_streams() {
    let mut history = build_complete_history();
    history.records.retain(|(source, _)| !matches!(source, Source::Disk(_)));
    assert_gap(&history, None);
    let (id, position) = history.execute_mutation(build_unlink(A, "f"));
    history.apply_log(LEADER.shard);
    history.send_reply(id, position, REMOVED);
    assert_eq!(history.list_broken_rules(), [Rule::EarlyReply]);
}

#[test]
fn only_a_disk_stream_refutes_enospc() {
    let mut history = History::new();
    let (id, position) =
        history.execute_mutation(Operation::Link { parent: A, name: to_name("g"), inode: F });
    history.record_server(LEADER, ServerEvent::OutOfSpace { position });
    history.commit_log(S0);
    history.send_reply(id, position, Err(Errno::ENOSPC));
    history.end_run(0, &[]);
    assert_eq!(history.list_broken_rules(), [Rule::WrongResult]);
    history.records.retain(|(source, _)| !matches!(source, Source::Disk(_)));
    assert_gap(&history, None);
}

#[test]
fn timeout_after_a_stall_of_the_load_process_is_a_gap_and_no_completed_operation() {
    let mut history = History::new();
    let id = history.invoke_sync(build_lookup(A, "f"));
    history.advance_time(Duration::from_secs(21));
    history.record_client(flushline_history::ClientEvent::Stalled(Duration::from_secs(21)));
    history.complete_operation(id, Completion::TimedOut);
    let report = history.check_history();
    assert_eq!(report.violations, []);
    assert!(report.gaps.iter().any(|gap| gap.contains("was stopped")), "{:?}", report.gaps);
    let measurements = report.measurements;
    assert_eq!(
        (measurements.operations.completed, measurements.timeline[0].1.operation_count),
        (0, 0)
    );
}

#[test]
fn spurious_election_excuses_a_timeout_only_on_slow_hardware() {
    for (hop_time_ms, expected) in [(10, &[Rule::UnexplainedTimeout][..]), (100, &[])] {
        let mut history = History::new();
        history.hop_time = Duration::from_millis(hop_time_ms);
        let id = history.invoke_sync(build_lookup(A, "f"));
        history.record_server(LEADER, ServerEvent::StoppedLeading);
        history.advance_time(Duration::from_secs(20));
        history.complete_operation(id, Completion::TimedOut);
        assert_eq!(history.list_broken_rules(), expected);
    }
}
