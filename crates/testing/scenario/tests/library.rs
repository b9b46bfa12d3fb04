//! Runs the files in `scenarios/` in the simulator.

use std::path::Path;

use flushline_campaign::{Report, Verdict};
use flushline_scenario::{RunOptions, read_cases, run_case};
use rayon::prelude::*;

/// `path` is relative to `scenarios/`.
fn list_failures(path: &str, options: RunOptions) -> Vec<Report> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../scenarios");
    let cases = read_cases(&root.join(path)).unwrap();
    assert!(!cases.is_empty(), "{path} has no case");
    let reports = cases.par_iter().map(|case| {
        run_case(case, options, &tempfile::tempdir().unwrap().path().join("run")).unwrap()
    });
    reports.filter(|report| report.verdict != Verdict::Pass).collect()
}

#[test]
fn every_scenario_passes() {
    let failures = list_failures("", RunOptions::default());
    let commands: Vec<_> = failures.iter().map(|report| &report.command).collect();
    assert!(commands.is_empty(), "these commands fail: {commands:#?}");
}

#[cfg(feature = "mutants")]
#[test]
fn scenario_fails_with_the_mutant_of_its_bug() {
    use flushline_faults::Mutant::*;
    for (name, mutant) in [
        ("backup/in-doubt", BackupSplitsTransaction),
        ("backup/unsaved", UnsavedBackupCut),
        ("backup/open-files", RestoreKeepsOrphans),
        ("backup/open-files", RestoreReusesIds),
        ("backup/added-shard", BackupOmitsAddedShard),
        ("bugs/id-range-granted-after-barrier", EarlyIdGrant),
        ("membership/uncommitted-exclusion", UncommittedExclusionCounts),
        ("membership/foreign-disk", ForeignDiskAccepted),
        ("bugs/id-range-from-failed-store", FailedFlushCounts),
        ("bugs/success-while-frozen", SuccessWhileFrozen),
        ("bugs/unattributable-crash-state", ReorderedOverwrite),
        ("bugs/frontier-after-failed-flush", FailedFlushCounts),
        ("bugs/success-before-flush", EarlySyncReply),
        ("bugs/success-before-flush", AcknowledgeBeforeFlush),
        ("bugs/applied-index-without-changes", ManifestBeforeData),
        ("bugs/reordered-log-appends", StaleLogTail),
        ("bugs/half-applied-rename", AbortOnTimeout),
        ("bugs/prepare-trimmed-before-decision", PrepareLostAtTruncation),
        ("bugs/rename-cycle", NoCycleCheck),
        ("bugs/delayed-resend", LateCopyExecutes),
        ("clients/dependent-client", EarlyLockRelease),
        ("clients/fsync-after-timeout", FsyncForgetsTimeout),
        ("clients/fsync-after-call-timeout", FsyncForgetsTimeout),
        ("clients/paused-servers", TimeoutCountsPause),
        ("clients/wrong-clock", ChangeTimeOnlyGrows),
        ("clients/read-from-deposed-leader", StaleRead),
        ("clients/release", ReleasedCopyExecutes),
        ("clients/concurrent-replays", DependentSurvivesLoss),
        ("clients/watch", EarlyNotice),
        ("cross-shard/rename-without-client", HopChecksExecutedLsn),
        ("cross-shard/vote-to-deposed-leader", UnsavedRetirement),
        ("locks/abandoned-waiter", WaiterLeaksLock),
        ("leases/clock-jumps", ClockJumpExpiresLease),
        ("leases/failover", NewLeaderIgnoresHolders),
        ("leases/open-file", AcknowledgementPrecedesHandle),
        ("leases/open-file", UnlinkDoesNotPin),
        ("leases/recall", PrepareIgnoresLeases),
        ("messages/lost-before-failover", ReplyNotPersisted),
        ("recovery/crash-during-recovery", NoFlushAfterRecovery),
        ("recovery/old-disk-without-leader", OldDiskVotes),
        ("stripes/operations", SetattrSkipsStripes),
        ("stripes/operations", RmdirIgnoresStripes),
        ("stripes/snapshot-of-unsaved-entry", EarlyStripeRead),
        ("stripes/times", SetattrKeepsChangeCounts),
        ("witnesses/bad-disk-without-leader", FloorIgnoresWitnesses),
        ("witnesses/no-third-voter", CommitWithoutThirdVoter),
        ("witnesses/no-third-voter", ElectionWithoutThirdVoter),
        ("witnesses/no-third-voter", WitnessAnswersBeforeWrite),
        ("witnesses/unflushed-followers", UnreplicatedPositionRecorded),
    ] {
        let options = RunOptions { mutant: Some(mutant), ..RunOptions::default() };
        let failures = list_failures(&format!("{name}.scenario"), options);
        let violations = failures.iter().flat_map(|report| &report.violations);
        let promises: Vec<_> = violations.map(|violation| violation.promise).collect();
        assert!(promises.contains(&mutant.violated_promise()), "{name}, {mutant}: {promises:?}");
    }
}
