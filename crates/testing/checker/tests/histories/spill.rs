//! The temporary files of the checker. `rules` runs every scenario with cold records too.

use std::path::{Path, PathBuf};
use std::time::Duration;

use flushline_checker::{CheckReport, Rule, SpillConfig};
use flushline_history::{Completion, EntryLabel};
use flushline_protocol::{Errno, Operation, Success};

use crate::builder::{FOLLOWER, History, build_immediate_spill, to_position};
use crate::namespace::*;

/// No file can be created below a regular file, even by root.
fn get_unusable_directory() -> PathBuf {
    concat!(env!("CARGO_MANIFEST_DIR"), "/Cargo.toml").into()
}

/// Returns a path for each open file of this process that was created in `directory`.
pub fn list_temporary_files(directory: &Path) -> Vec<PathBuf> {
    let directory = directory.canonicalize().unwrap();
    let is_temporary = |target: PathBuf| target.starts_with(&directory) && !target.exists();
    let descriptors = std::fs::read_dir("/proc/self/fd").unwrap();
    let paths = descriptors.map(|descriptor| descriptor.unwrap().path());
    paths.filter(|path| path.read_link().is_ok_and(is_temporary)).collect()
}

/// Its read, its crash and its scans would be wrong without the state that was spilled.
fn check_correct_history(spill: SpillConfig) -> CheckReport {
    let mut history = History::new();
    history.spill = Some(spill);
    history.run_mutation(build_rename(A, "f", A, "g"), MOVED);
    history.run_read(build_lookup(A, "f"), Err(Errno::ENOENT));
    history.run_mutation(build_rename(A, "g", A, "f"), MOVED);
    let write_id = history.write_sector(FOLLOWER, 0, None);
    history.flush_disk(FOLLOWER);
    history.cut_power(FOLLOWER, write_id, write_id);
    history.end_run(0, &[]);
    history.check_history()
}

#[test]
fn file_error_makes_the_check_incomplete_without_a_violation() {
    let directories = vec![get_unusable_directory()];
    let report = check_correct_history(SpillConfig { directories, ..build_immediate_spill() });
    assert_eq!(report.violations, []);
    assert!(matches!(&report.gaps[..], [gap] if gap.contains("temporary file")), "{report:?}");
}

#[test]
fn unusable_directory_is_skipped() {
    let mut spill = build_immediate_spill();
    spill.directories.insert(0, get_unusable_directory());
    let report = check_correct_history(spill);
    assert_eq!((report.violations, report.gaps), (vec![], vec![]));
}

#[test]
fn only_a_history_longer_than_the_delay_needs_a_file() {
    let directories = vec![get_unusable_directory()];
    let spill = SpillConfig { directories, ..SpillConfig::new(None) };
    for (duration, needs_file) in
        [(spill.delay - Duration::from_secs(1), false), (spill.delay, true)]
    {
        let mut history = History::new();
        history.spill = Some(spill.clone());
        history.run_mutation(build_rename(A, "f", A, "g"), MOVED);
        history.advance_time(duration);
        history.run_mutation(build_rename(A, "g", A, "f"), MOVED);
        history.end_run(0, &[]);
        assert_eq!(!history.check_history().gaps.is_empty(), needs_file);
    }
}

#[test]
fn violation_before_a_file_error_is_kept() {
    let mut history = History::new();
    let directories = vec![get_unusable_directory()];
    let spill = SpillConfig { directories, ..SpillConfig::new(None) };
    history.run_read(build_lookup(A, "f"), Err(Errno::ENOENT));
    // The disks spill first, some windows ahead of re-execution.
    for _ in 0..5 {
        history.advance_time(spill.delay / 4);
        history.run_mutation(build_unlink(A, "g"), Err(Errno::ENOENT));
    }
    history.spill = Some(spill);
    assert_eq!(history.list_broken_rules(), [Rule::WrongResult]);
    assert!(history.check_history().gaps.iter().any(|gap| gap.contains("temporary file")));
}

#[test]
fn first_unreported_record_does_not_depend_on_spills() {
    const FILE_COUNT: u32 = 20;

    let mut history = History::new();
    history.grant_ids(FILE_COUNT);
    for index in 0..u64::from(FILE_COUNT) {
        let (operation, result) = build_create(&format!("file{index}"), FIRST_FREE_NUMBER + index);
        history.run_mutation(operation, result);
        history.advance_time(Duration::from_secs(1));
    }
    history.end_run(0, &[]);
    let expected = history.check_history();
    assert_eq!(history.list_broken_rules(), [Rule::WrongScan]);
    // Each interval leaves other files hot.
    for interval in (0..10).map(Duration::from_secs) {
        history.spill = Some(SpillConfig { interval, ..build_immediate_spill() });
        assert_eq!(history.check_history(), expected, "interval {interval:?}");
    }
}

#[test]
fn changes_of_a_watched_directory_move_to_a_file() {
    let [unwatched_count, watched_count] = [false, true].map(|is_watched| {
        let directory = tempfile::tempdir().unwrap();
        let directories = vec![directory.path().to_owned()];
        let mut history = History::new();
        history.spill = Some(SpillConfig { directories, ..build_immediate_spill() });
        if is_watched {
            let result = Ok(Success::Watching { since: to_position(1, 1), notice_count: 0 });
            history.run_read(Operation::Watch { directory: A }, result);
        }
        history.run_mutation(build_unlink(A, "f"), REMOVED);
        history.drain_pipeline();
        let _checker = history.feed_checker(1);
        list_temporary_files(directory.path()).len()
    });
    assert_eq!(watched_count, unwatched_count + 1);
}

/// CRASH-4: the accesses since an unresolved prepare stayed in memory. Those since a decided one are not kept.
#[test]
fn accesses_since_an_old_prepare_need_a_file() {
    let directories = vec![get_unusable_directory()];
    let spill = SpillConfig { directories, ..SpillConfig::new(None) };
    let (short_age, long_age) = (spill.interval / 10, spill.interval);
    for (is_decided, age, needs_file) in
        [(false, short_age, false), (false, long_age, true), (true, long_age, false)]
    {
        let mut history = History::new();
        history.spill = Some(spill.clone());
        let id = history.invoke_sync(build_rename(A, "f", B, "g"));
        let (transaction, prepare) = history.prepare_transaction(id);
        if is_decided {
            history.decide_prepare(id, transaction, prepare);
        }
        for (name, number) in [("x", 5), ("y", 6)] {
            let (operation, result) = build_create(name, number);
            history.run_mutation(operation, result);
            history.advance_time(age);
        }
        if !is_decided {
            history.drain_pipeline();
            history.decide_prepare(id, transaction, prepare);
        }
        history.resolve_transaction(id, transaction, MOVED);
        let gaps = history.check_history().gaps;
        assert_eq!(gaps.iter().any(|gap| gap.contains("temporary file")), needs_file, "{gaps:?}");
    }
}

/// CRASH-4: the results that a pending read might return stayed in memory.
#[test]
fn versions_for_an_overdue_read_need_a_file() {
    let directories = vec![get_unusable_directory()];
    let spill = SpillConfig { directories, ..SpillConfig::new(None) };
    let (short_age, long_age) = (spill.interval / 10, spill.interval);
    for (is_pending, age, needs_file) in
        [(true, short_age, false), (false, long_age, false), (true, long_age, true)]
    {
        let mut history = History::new();
        history.spill = Some(spill.clone());
        if is_pending {
            history.invoke_sync(build_lookup(A, "f"));
        }
        for (name, new_name) in [("f", "g"), ("g", "f")] {
            history.run_mutation(build_rename(A, name, A, new_name), MOVED);
            history.drain_pipeline();
            history.advance_time(age);
        }
        let gaps = history.check_history().gaps;
        assert_eq!(gaps.iter().any(|gap| gap.contains("temporary file")), needs_file, "{gaps:?}");
    }
}

/// CRASH-4: the mutations that had timed out stayed in memory.
#[test]
fn failed_mutation_moves_to_a_file_and_executes_at_most_once() {
    let build_history = |completion, parent, execution_count| {
        let mut history = History::new();
        history.start_fault(1, S0);
        let id = history.invoke_sync(build_rename(A, "f", parent, "g"));
        history.complete_operation(id, completion);
        for index in 0..=execution_count {
            if index > 0 && parent == A {
                history.commit_entry(S0, EntryLabel::Executed(id));
            } else if index > 0 {
                let transaction = history.decide_transaction(id);
                history.commit_entry(S0, EntryLabel::Resolved { transaction, is_executed: true });
            }
            history.drain_pipeline();
            history.drain_pipeline();
        }
        history
    };
    for parent in [A, B] {
        for (completion, execution_count, expected) in [
            (Completion::TimedOut, 1, &[][..]),
            (Completion::TimedOut, 2, &[Rule::RepeatedExecution]),
            (Completion::Lost, 1, &[Rule::UnjustifiedLoss, Rule::LostOperationExecuted]),
        ] {
            let mut history = build_history(completion, parent, execution_count);
            let unspilled = history.check_history();
            history.spill = Some(build_immediate_spill());
            assert_eq!(history.list_broken_rules(), expected, "{parent}");
            assert_eq!(history.check_history(), unspilled);
        }
    }
    let [unsent_count, timed_out_count] = [Completion::NotSent, Completion::TimedOut].map(|it| {
        let directory = tempfile::tempdir().unwrap();
        let directories = vec![directory.path().to_owned()];
        let mut history = build_history(it, A, 0);
        history.spill = Some(SpillConfig { directories, ..build_immediate_spill() });
        let _checker = history.feed_checker(1);
        list_temporary_files(directory.path()).len()
    });
    assert_eq!(timed_out_count, unsent_count + 1);
}
