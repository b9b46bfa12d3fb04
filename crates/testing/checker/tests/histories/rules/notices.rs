//! Notices, and the gaps between them.

use flushline_history::{ClientEvent, HarnessEvent};
use flushline_protocol::{Child, ClientId, LogPosition, Notice, Operation, Success};

use crate::builder::{History, LEADER, to_position};
use crate::namespace::*;

super::define_scenarios! {
    WrongNotice: announce_other_name,
    SkippedNotice: number_second_change_first,
    SkippedNotice: count_too_few_notices,
    HiddenGap: skip_first_notice,
    HiddenGap: deliver_notice_twice,
    HiddenGap: miss_last_notice,
    NoticeOrder: announce_later_call_first,
    NotIdle: keep_subscription_of_closed_connection,
}

fn watch_directory(history: &mut History, notice_count: u64) {
    let result = Ok(Success::Watching { since: to_position(1, 1), notice_count });
    history.run_read(Operation::Watch { directory: A }, result);
}

fn receive_removal(history: &mut History, number: u64, position: LogPosition, name: &str) {
    receive_notice(history, number, (position, name, None));
}

fn receive_notice(
    history: &mut History,
    number: u64,
    (position, name, child): (LogPosition, &str, Option<Child>),
) {
    let (client, name) = (ClientId(1), to_name(name));
    let notice =
        Notice { client, since: to_position(1, 1), number, position, directory: A, name, child };
    history.record_client(ClientEvent::NoticeReceived(notice));
}

fn announce_other_name(history: &mut History, is_faulty: bool) {
    watch_directory(history, 0);
    let (_, position) = history.run_mutation(build_unlink(A, "f"), REMOVED);
    receive_removal(history, 1, position, if is_faulty { "g" } else { "f" });
}

/// The first notice may be lost in transit, since the number of the second reveals that.
fn number_second_change_first(history: &mut History, is_faulty: bool) {
    watch_directory(history, 0);
    history.execute_mutation(build_create("g", 5).0);
    let (_, position) = history.run_mutation(build_unlink(A, "f"), REMOVED);
    report_gap(history);
    receive_removal(history, 2 - u64::from(is_faulty), position, "f");
}

fn count_too_few_notices(history: &mut History, is_faulty: bool) {
    watch_directory(history, 0);
    history.run_mutation(build_unlink(A, "f"), REMOVED);
    watch_directory(history, (!is_faulty).into());
}

fn report_gap(history: &mut History) {
    history.record_client(ClientEvent::WatchGap { client: ClientId(1), directory: A });
}

fn skip_first_notice(history: &mut History, is_faulty: bool) {
    watch_directory(history, 0);
    history.execute_mutation(build_create("g", 5).0);
    let (_, position) = history.run_mutation(build_unlink(A, "f"), REMOVED);
    if !is_faulty {
        report_gap(history);
    }
    receive_removal(history, 2, position, "f");
}

fn deliver_notice_twice(history: &mut History, is_faulty: bool) {
    watch_directory(history, 0);
    let (_, position) = history.run_mutation(build_unlink(A, "f"), REMOVED);
    for _ in 0..=u8::from(is_faulty) {
        receive_removal(history, 1, position, "f");
    }
}

fn miss_last_notice(history: &mut History, is_faulty: bool) {
    watch_directory(history, 0);
    history.run_mutation(build_unlink(A, "f"), REMOVED);
    watch_directory(history, 1);
    watch_directory(history, 1);
    if !is_faulty {
        report_gap(history);
    }
    watch_directory(history, 1);
}

fn keep_subscription_of_closed_connection(history: &mut History, is_faulty: bool) {
    watch_directory(history, 0);
    history.start_fault(1, S1);
    history.record_harness(HarnessEvent::FaultEnded { fault_id: 1 });
    if is_faulty {
        watch_directory(history, 0);
    }
    history.record_harness(HarnessEvent::SubscriptionsCounted { replica: LEADER, count: 1 });
}

/// A rename into the directory returns from its other shard, and a create overtakes its resolution.
fn announce_later_call_first(history: &mut History, is_faulty: bool) {
    let renamed = Ok(Success::Renamed { moved: F, replaced: None });
    watch_directory(history, 0);
    history.run_transaction(build_rename(A, "f", B, "f"), renamed.clone());
    receive_removal(history, 1, history.get_last_position(S0), "f");
    history.drain_pipeline();
    let rename = history.invoke_sync(build_rename(B, "f", A, "data"));
    let transaction = history.decide_transaction(rename);
    history.send_reply(rename, history.get_last_position(S1), renamed);
    let (create, result) = build_create("done", 5);
    let Operation::Create { id, .. } = create else { unreachable!() };
    let done = (history.run_mutation(create, result).1, "done", Some(Child { id, ..FILE }));
    let resolution = flushline_history::EntryLabel::Resolved { transaction, is_executed: true };
    let data = (history.commit_entry(S0, resolution), "data", Some(FILE));
    for (number, change) in (2..).zip(if is_faulty { [done, data] } else { [data, done] }) {
        receive_notice(history, number, change);
    }
}
