//! Histories that the checker reads from files.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flushline_checker::CheckReport;
use flushline_history::{RunDirectory, Source, StreamWriter};
use flushline_protocol::Timestamp;

use crate::builder::History;
use crate::namespace::*;
use crate::nodes::{CheckedWindow, check_records_on_nodes};

/// That of a check on one machine.
pub const SHORT_WINDOW: Duration = Duration::from_millis(128);
/// With it the checker defers fewer operations, which changes the evidence of their violations.
pub const LONG_WINDOW: Duration = Duration::from_secs(4);

fn write_streams(history: &History, directory: &RunDirectory) -> BTreeMap<Source, StreamWriter> {
    let mut writers = BTreeMap::new();
    for &(source, ref record) in &history.records {
        let open_writer = || StreamWriter::open(directory, source).unwrap();
        let writer = writers.entry(source).or_insert_with(open_writer);
        writer.append(record.time, &record.event).unwrap();
    }
    writers
}

pub fn check_streams(history: &History) -> CheckReport {
    let guard = tempfile::tempdir().unwrap();
    let directory = RunDirectory::new(guard.path());
    write_streams(history, &directory);
    let mut checker = history.build_checker(4);
    checker.add_finished_streams(&directory).unwrap();
    while checker.read_window().unwrap() {}
    checker.finish()
}

pub fn check_on_nodes(
    history: &History,
    window: Duration,
    after_window: impl FnMut(CheckedWindow) + Send,
) -> CheckReport {
    let (config, initial) = (history.build_config(), Arc::new(SmallNamespace));
    check_records_on_nodes(&history.records, &config, initial, window, after_window)
}

#[test]
fn live_check_counts_a_violation_that_no_record_follows() {
    let mut history = History::new();
    let (id, position) = history.execute_mutation(build_unlink(A, "f"));
    history.send_reply(id, position, REMOVED);
    let guard = tempfile::tempdir().unwrap();
    let directory = RunDirectory::new(guard.path());
    let writers = write_streams(&history, &directory);
    let mut checker = history.build_checker(2);
    checker.follow_streams(&directory, writers.keys().copied());
    for mut writer in writers.into_values() {
        assert_eq!(checker.get_progress().violation_count, 0, "a writer has not passed the window");
        writer.advance_watermark(Timestamp(1_000_000_000));
        while checker.read_window().unwrap() {}
    }
    assert_eq!(checker.get_progress().violation_count, 1);
    assert_eq!(checker.finish(), history.check_history());
}
