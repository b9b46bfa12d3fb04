//! `flushline minimize` and `flushline bundle`, on runs that a mutant makes fail.
#![cfg(feature = "mutants")]

mod common;

use std::path::Path;

use common::{build_command, run_command};
use flushline_campaign::Campaign;
use flushline_faults::Mutant;
use flushline_sim::{EMBEDDED_CAMPAIGN, is_mutant_detected};
use rayon::prelude::*;

const MAX_STEP_COUNT: usize = 20;
const SCREEN_LINE_COUNT: usize = 24;

#[track_caller]
fn run_in_directory(directory: impl AsRef<Path>, arguments: &str, expected_code: i32) -> String {
    run_command(build_command(arguments).current_dir(directory), expected_code)
}

/// Records the first seed that detects `mutant` in the subdirectory `failed`.
fn record_failed_seed(mutant: Mutant) -> tempfile::TempDir {
    let campaign = Campaign::parse_text("", EMBEDDED_CAMPAIGN, &[]).unwrap();
    let seeds = (0..500u32).into_par_iter().by_exponential_blocks().map(u64::from);
    let seed = seeds.find_first(|&seed| is_mutant_detected(&campaign, seed, mutant)).unwrap();
    let directory = tempfile::tempdir().unwrap();
    run_in_directory(
        &directory,
        &format!("sim --seed {seed} --mutant {mutant} --output failed"),
        1,
    );
    directory
}

#[test]
fn each_customer_promise_has_a_short_reproducer_and_explanation() {
    let mutants = [
        Mutant::EarlySyncReply,
        Mutant::EarlyLockRelease,
        Mutant::AbortOnTimeout,
        Mutant::ReorderedOverwrite,
        Mutant::SuccessWhileFrozen,
    ];
    // One reduction leaves most cores of a large machine idle.
    mutants.into_par_iter().for_each(|mutant| {
        let (directory, promise) = (record_failed_seed(mutant), mutant.violated_promise());
        let scenario = run_in_directory(
            &directory,
            &format!("minimize failed --violation {promise} --timeout 900"),
            0,
        );
        let (_, steps) = scenario.split_once("\n\n").unwrap();
        assert!(steps.lines().count() <= MAX_STEP_COUNT, "{mutant}:\n{scenario}");

        std::fs::write(directory.path().join("short.scenario"), &scenario).unwrap();
        run_in_directory(&directory, "scenario short.scenario", 0);
        run_in_directory(
            &directory,
            &format!("scenario short.scenario --mutant {mutant} --output cases"),
            1,
        );
        for run_directory in ["failed", "cases/1-short"] {
            let arguments = format!("explain {run_directory} --violation {promise}");
            let explanation = run_in_directory(&directory, &arguments, 0);
            assert!(explanation.contains(&format!("{promise} violated")), "{explanation}");
            assert!(explanation.lines().count() <= SCREEN_LINE_COUNT, "{explanation}");
        }
    });
}

#[test]
fn reproducer_does_not_depend_on_the_thread_count() {
    let directory = record_failed_seed(Mutant::EarlyVote);
    let [first, second] = [1, 3]
        .map(|count| run_in_directory(&directory, &format!("minimize failed --jobs {count}"), 0));
    assert_eq!(first, second);
    run_in_directory(&directory, "minimize failed --violation barrier", 2);
}

#[test]
fn bundle_replays_without_its_run_directory() {
    let directory = record_failed_seed(Mutant::ReorderedOverwrite);
    let export_arguments = "bundle failed --violation reachability --output intact";
    run_in_directory(&directory, export_arguments, 0);
    run_in_directory(&directory, export_arguments, 2);

    for path in flushline_history::RunDirectory::new(directory.path().join("failed"))
        .list_stream_paths()
        .unwrap()
    {
        if path.file_name().unwrap().to_string_lossy().starts_with("disk-") {
            std::fs::remove_file(path).unwrap();
        }
    }
    run_in_directory(&directory, "bundle failed --violation reachability --output incomplete", 0);
    run_in_directory(&directory, "bundle --verify incomplete --output first", 3);

    std::fs::remove_dir_all(directory.path().join("failed")).unwrap();
    let output = run_in_directory(&directory, "bundle --verify intact --output second", 0);
    assert!(output.starts_with("crash ") && output.contains("reachability violated"), "{output}");

    let mut bytes = std::fs::read(directory.path().join("intact")).unwrap();
    let middle_index = bytes.len() / 2;
    bytes[middle_index] ^= 1;
    std::fs::write(directory.path().join("damaged"), bytes).unwrap();
    run_in_directory(&directory, "bundle --verify damaged --output third", 2);
}

#[test]
fn bundle_holds_the_crashes_of_both_participants_and_no_others() {
    let directory = tempfile::tempdir().unwrap();
    let scenario = "set cluster.shards=3
        c1: mkdir /remote --shard 1
        c1: create /f
        s0r1,s1r0,s2r0: power-off
        s1: stall-flush
        c1: rename /f /remote/f &
        sleep 300ms
        recover";
    std::fs::write(directory.path().join("abort.scenario"), scenario).unwrap();
    let arguments = "scenario abort.scenario --mutant abort-on-timeout --output cases";
    run_in_directory(&directory, arguments, 1);
    let arguments = "bundle cases/1-abort --violation inconsistent-outcome --output bundle";
    let output = run_in_directory(&directory, arguments, 0);
    assert!(output.contains(" 2 crash records"), "{output}");
    run_in_directory(&directory, "bundle --verify bundle --output unpacked", 0);
}

#[test]
fn failed_process_run_is_bundled_and_found_in_the_simulator() {
    let directory = tempfile::tempdir().unwrap();
    run_in_directory(
        &directory,
        "run --mutant early-vote --set schedule.sampled_faults=1 --output failed",
        1,
    );
    run_in_directory(&directory, "bundle failed --output bundle", 0);
    run_in_directory(&directory, "bundle --verify bundle --output unpacked", 0);
    let scenario = run_in_directory(&directory, "minimize unpacked", 0);
    assert!(scenario.starts_with("# Violates dependency"), "{scenario}");

    // Without the mutant, this is a failure that the simulator does not have.
    let report_path = directory.path().join("unpacked/report.json");
    let report = std::fs::read_to_string(&report_path).unwrap();
    std::fs::write(report_path, report.replace(" --mutant early-vote", "")).unwrap();
    let output = run_in_directory(&directory, "minimize unpacked --max-seeds 2", 3);
    assert!(output.contains("no reproducer found: 0 of 2"), "{output}");
}

#[test]
fn exploration_recovers_with_the_mutant_of_the_run() {
    let directory = record_failed_seed(Mutant::StaleLogTail);
    run_in_directory(&directory, "explore failed --states 50", 1);
}

#[test]
fn exploration_of_a_scenario_fails_only_with_its_mutant() {
    let directory = tempfile::tempdir().unwrap();
    let scenario = "set cluster.shards=1
        set cluster.replicas=1
        set store.batch_mutations=1
        s0: stall-flush
        c1: create /a --async
        c2: create /b --async
        c3: create /c --async
        s0: power-off";
    std::fs::write(directory.path().join("tail.scenario"), scenario).unwrap();
    let is_failing = |seed: &u64| {
        let arguments =
            format!("scenario tail.scenario --mutant stale-log-tail --seed {seed} --output {seed}");
        build_command(&arguments).current_dir(&directory).output().unwrap().status.code() == Some(1)
    };
    let run_path = format!("{}/1-tail", (0..100).find(is_failing).unwrap());
    run_in_directory(&directory, &format!("explore {run_path}"), 1);

    let report_path = directory.path().join(&run_path).join("report.json");
    let report = std::fs::read_to_string(&report_path).unwrap();
    std::fs::write(report_path, report.replace(" --mutant stale-log-tail", "")).unwrap();
    run_in_directory(&directory, &format!("explore {run_path}"), 0);
}

#[test]
fn leaked_lock_has_a_short_reproducer() {
    let directory = tempfile::tempdir().unwrap();
    let campaign = "store.preset = 'tiny'
        namespace.files = 10
        load.clients = 6
        load.ops_per_s = 600
        load.conflict_percent = 90
        load.cross_shard_percent = 90
        load.mix_percent = { create = 20, mkdir = 30, rmdir = 20, rename = 30 }
        schedule.min_healthy_s = 0.05
        faults = [{ kind = 'flush-stall', target = 'shard', duration_s = 0.2, killed_clients = 1 }]";
    std::fs::write(directory.path().join("deaths.toml"), campaign).unwrap();
    let arguments = "sim deaths.toml --seeds 0..20 --mutant waiter-leaks-lock --output failed";
    run_in_directory(&directory, arguments, 1);
    let arguments = "minimize failed --violation not-idle --timeout 900";
    let scenario = run_in_directory(&directory, arguments, 0);
    assert!(scenario.split_once("\n\n").unwrap().1.lines().count() <= MAX_STEP_COUNT, "{scenario}");
}
