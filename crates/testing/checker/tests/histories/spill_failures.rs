//! Temporary files that fail after a successful spill.

use std::fs::File;
use std::path::Path;
use std::time::Duration;

use flushline_checker::{CheckReport, SpillConfig};
use flushline_history::{ClientEvent, DiskEvent, ScanEvent, SectorState};
use flushline_protocol::{
    Attributes, Child, ClientId, DirectoryEntry, InodeId, LogPosition, NamespaceRecord, Notice,
    Operation, Success, Timestamp,
};

use crate::builder::{FOLLOWER, History, to_position};
use crate::namespace::*;
use crate::spill::list_temporary_files;
use crate::streams::{LONG_WINDOW, check_on_nodes};

const SPILL_DELAY: Duration = Duration::from_secs(1);
/// The rows of each table exceed its cache.
const COLD_FILE_COUNT: u64 = 2000;
/// With one file that is created after the only spill.
const FILE_COUNT: u64 = COLD_FILE_COUNT + 1;

/// Makes every read of an uncached page fail.
fn truncate_temporary_files(directory: &Path) {
    for path in list_temporary_files(directory) {
        File::options().write(true).open(path).unwrap().set_len(0).unwrap();
    }
}

fn build_entry(index: u64) -> DirectoryEntry {
    let child = Child { id: InodeId::new(S0, FIRST_FREE_NUMBER + index), ..FILE };
    DirectoryEntry { name: to_name(&format!("file{index}")), child }
}

fn create_file(history: &mut History, index: u64) -> LogPosition {
    let (operation, result) = build_create(&format!("file{index}"), FIRST_FREE_NUMBER + index);
    history.run_mutation(operation, result).1
}

fn watch_directory(history: &mut History, since: LogPosition, notice_count: u64) {
    let result = Ok(Success::Watching { since, notice_count });
    history.run_read(Operation::Watch { directory: A }, result);
}

/// Creates `FILE_COUNT` files in the watched directory `A`. Returns the position of each create.
fn build_spilled_history() -> (History, Vec<LogPosition>) {
    let mut history = History::new();
    history.grant_ids(FILE_COUNT as u32);
    watch_directory(&mut history, to_position(1, 1), 0);
    let positions = (0..FILE_COUNT).map(|index| {
        if index == COLD_FILE_COUNT - 1 {
            history.advance_time(SPILL_DELAY);
        }
        create_file(&mut history, index)
    });
    let positions = positions.collect();
    (history, positions)
}

fn end_run(history: &mut History) {
    history.drain_pipeline();
    let directory = Attributes { size: 1 + FILE_COUNT, ..get_initial_attributes(A) };
    let files = (0..FILE_COUNT).map(build_entry).flat_map(|entry| {
        let inode = get_initial_attributes(entry.child.id).into();
        [NamespaceRecord::Inode(inode), NamespaceRecord::Entry { parent: A, entry }]
    });
    let records = files.chain([NamespaceRecord::Inode(directory.into())]);
    history.end_run(0, &records.map(ScanEvent::Changed).collect::<Vec<_>>());
}

/// Asserts that `history` passes, and that it is incomplete without a violation if the temporary
/// files fail at `failure_time`. Returns both reports.
#[track_caller]
fn assert_incomplete_after_failure(
    mut history: History,
    failure_time: Timestamp,
) -> [CheckReport; 2] {
    let directory = tempfile::tempdir().unwrap();
    let directories = vec![directory.path().to_owned()];
    let interval = Duration::from_secs(3600);
    history.spill = Some(SpillConfig { delay: SPILL_DELAY, interval, directories });
    let intact = history.check_history();
    assert_eq!((&intact.violations, &intact.gaps), (&vec![], &vec![]));

    let mut checker = history.build_checker(1);
    for (source, record) in history.records {
        let is_failure_due = record.time == failure_time;
        checker.push_record(source, record);
        if is_failure_due {
            truncate_temporary_files(directory.path());
        }
    }
    let failed = checker.finish();
    assert_eq!(failed.violations, []);
    let is_file_error = |gap: &String| gap.contains("a temporary file of the checker failed");
    assert!(matches!(&failed.gaps[..], [gap] if is_file_error(gap)), "{:?}", failed.gaps);
    [intact, failed]
}

#[test]
fn read_failure_in_the_final_checks_is_no_violation() {
    let (mut history, _) = build_spilled_history();
    end_run(&mut history);
    let failure_time = history.drain_pipeline();
    assert_incomplete_after_failure(history, failure_time);
}

#[test]
fn read_failure_in_the_change_log_is_no_wrong_notice() {
    let (mut history, positions) = build_spilled_history();
    let failure_time = history.drain_pipeline();
    for (index, position) in (0..).zip(positions) {
        let DirectoryEntry { name, child } = build_entry(index);
        history.record_client(ClientEvent::NoticeReceived(Notice {
            client: ClientId(1),
            since: to_position(1, 1),
            number: index + 1,
            position,
            directory: A,
            name,
            child: Some(child),
        }));
    }
    end_run(&mut history);
    assert_incomplete_after_failure(history, failure_time);
}

#[test]
fn read_failure_in_the_change_log_is_no_skipped_notice() {
    let (mut history, positions) = build_spilled_history();
    let failure_time = history.drain_pipeline();
    for (index, since) in (0..).zip(positions) {
        watch_directory(&mut history, since, FILE_COUNT - 1 - index);
        history.record_client(ClientEvent::WatchGap { client: ClientId(1), directory: A });
    }
    end_run(&mut history);
    assert_incomplete_after_failure(history, failure_time);
}

#[test]
fn operations_after_a_read_failure_are_not_counted_as_checked() {
    let read_files = |history: &mut History| {
        for inode in (0..FILE_COUNT).map(|index| build_entry(index).child.id) {
            let attributes = Success::Attributes(get_initial_attributes(inode));
            history.run_read(Operation::Getattr { inode }, Ok(attributes));
        }
    };
    let (mut history, _) = build_spilled_history();
    let failure_time = history.drain_pipeline();
    read_files(&mut history);
    history.drain_pipeline();
    read_files(&mut history);
    end_run(&mut history);
    let [intact_count, failed_count] = assert_incomplete_after_failure(history, failure_time)
        .map(|report| report.measurements.operations.checked);
    assert!(failed_count + FILE_COUNT <= intact_count, "{failed_count} of {intact_count}");
}

#[test]
fn read_failure_on_a_node_without_shards_is_a_gap() {
    const WRITE_COUNT: u64 = 2000;
    /// Each write has its own row.
    const SECTOR_STRIDE: usize = 64;

    let mut history = History::new();
    let write_sector = |sector| {
        let write_id = history.write_sector(FOLLOWER, sector, None);
        SectorState { sector, write_id, checksum: write_id as u32, initial_checksum: None }
    };
    let sectors =
        (0..).step_by(SECTOR_STRIDE).take(WRITE_COUNT as usize).map(write_sector).collect();
    history.flush_disk(FOLLOWER);
    history.advance_time(SpillConfig::new(None).delay);
    history.flush_disk(FOLLOWER);
    let spill_time = history.now;
    history.advance_time(Duration::from_secs(10));
    history.record_disk(FOLLOWER, DiskEvent::PowerLost { crash_id: 1, sectors });

    for has_failure in [false, true] {
        let report = check_on_nodes(&history, LONG_WINDOW, |window| {
            let paths = window.directories.iter().map(|directory| directory.path());
            let paths =
                paths.filter(|path| has_failure && window.end > spill_time && path.exists());
            paths.for_each(truncate_temporary_files);
        });
        let has_gap = report.gaps.iter().any(|gap| gap.contains("temporary file"));
        assert_eq!((has_gap, report.violations), (has_failure, Vec::new()));
    }
}
