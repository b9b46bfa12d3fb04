//! Histories that the checker reads from files.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use flushline_checker::CheckReport;
use flushline_history::{Event, Record, RunDirectory, ServerEvent, Source, StreamWriter};
use flushline_protocol::{AppliedRange, Timestamp, codec};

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

/// Replaces each run of `Applied` events of one replica and term by one range.
pub fn merge_applied_entries(history: &mut History) {
    let get_entry = |record: &Record| match &record.event {
        Event::Server(ServerEvent::Applied { position, entry }) => {
            Some((*position, codec::encode(entry)))
        }
        _ => None,
    };
    let runs = history.records.chunk_by(|(source, record), (next_source, next)| {
        get_entry(record).zip(get_entry(next)).is_some_and(|((position, _), (next, _))| {
            source == next_source && (position.term, position.lsn.0 + 1) == (next.term, next.lsn.0)
        })
    });
    let merge_run = |run: &[(Source, Record)]| {
        let (source, mut record) = run[0].clone();
        let entries = Vec::from_iter(run.iter().filter_map(|(_, record)| get_entry(record)));
        if let Some(&(first, _)) = entries.first() {
            let range = AppliedRange::new(first, entries.iter().map(|(_, label)| &label[..]));
            record.event = Event::Server(ServerEvent::AppliedRange(range));
        }
        (source, record)
    };
    history.records = runs.map(merge_run).collect();
}

/// CRASH-4: more records than a window takes, within its time.
#[test]
fn burst_gives_one_report_whether_it_is_pushed_read_or_followed() {
    let mut history = History::new();
    history.drain_pipeline();
    let start = history.records.len();
    for _ in 0..30_000 {
        history.run_read(build_lookup(A, "f"), build_found(A));
    }
    history.run_read(build_lookup(A, "g"), build_found(A));
    let start_time = history.records[start].1.time;
    for ((_, record), index) in history.records[start..].iter_mut().zip(0..) {
        record.time = start_time + Duration::from_nanos(index / 2 * 100);
    }
    let pushed = history.feed_checker(1);
    assert!(
        pushed.get_progress().checked_count > 1000,
        "the burst is divided into several windows"
    );
    let expected = pushed.finish();
    assert_eq!(expected.violations.len(), 1);
    assert_eq!(expected.measurements.operations.checked, 30_005);
    assert_eq!(check_streams(&history), expected);

    let guard = tempfile::tempdir().unwrap();
    let directory = RunDirectory::new(guard.path());
    let sources = BTreeSet::from_iter(history.records.iter().map(|(source, _)| *source));
    let mut writers = BTreeMap::from_iter(
        sources.into_iter().map(|source| (source, StreamWriter::open(&directory, source).unwrap())),
    );
    let mut checker = history.build_checker(4);
    checker.follow_streams(&directory, writers.keys().copied());
    for records in history.records.chunks(1999) {
        for (source, record) in records {
            writers.get_mut(source).unwrap().append(record.time, &record.event).unwrap();
        }
        let now = records[records.len() - 1].1.time;
        writers.values_mut().for_each(|writer| writer.advance_watermark(now));
        while checker.read_window().unwrap() {}
    }
    checker.stop_following();
    while checker.read_window().unwrap() {}
    assert_eq!(checker.finish(), expected);
}
