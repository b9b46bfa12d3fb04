//! `flushline sim`, as a user runs it.

mod common;

use std::path::Path;

use common::{build_command, run_command};
use serde_json::Value;

/// Runs the simulator with `--output directory`, and returns the report.
#[track_caller]
fn run_simulation(arguments: &str, directory: &Path, expected_code: i32) -> Value {
    run_command(build_command(&format!("sim {arguments} --output")).arg(directory), expected_code);
    std::fs::read_to_string(directory.join("report.json")).unwrap().parse().unwrap()
}

#[test]
fn trace_digest_depends_only_on_the_seed() {
    let get_digest = |arguments: &str, field: &str| {
        let report = run_simulation(arguments, tempfile::tempdir().unwrap().path(), 0);
        u64::from_str_radix(report[field].as_str().unwrap(), 16).unwrap()
    };
    let [first, second] = ["--seed 1", "--seed 2"].map(|seed| get_digest(seed, "trace_digest"));
    assert_ne!(first, second);
    for arguments in ["--seeds 1..3 --jobs 1", "--seeds 1..3 --jobs 2"] {
        assert_eq!(get_digest(arguments, "combined_trace_digest"), first ^ second);
    }
}

#[test]
fn run_directory_can_be_checked_replayed_and_run_again() {
    let [directory, second_directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let directory = directory.path();
    let report = run_simulation("--seed 3 --set schedule.sampled_faults=10", directory, 0);
    run_command(build_command("check").arg(directory), 0);
    run_command(build_command("explain").arg(directory), 0);
    let output = run_command(build_command("replay").arg(directory), 0);
    assert!(output.contains(report["crashes"][0]["image_digest"].as_str().unwrap()), "{output}");

    let campaign_path = directory.join("campaign.toml");
    let repeated = run_simulation(campaign_path.to_str().unwrap(), second_directory.path(), 0);
    assert_eq!(repeated["trace_digest"], report["trace_digest"]);
    let error = run_command(build_command("sim --output").arg(directory), 2);
    assert!(error.contains("empty directory"), "{error}");
}

#[test]
fn missed_requirement_is_inconclusive() {
    let directory = tempfile::tempdir().unwrap();
    let report = run_simulation("--seed 1 --set require.failovers=1000", directory.path(), 3);
    assert_eq!(report["verdict"], "inconclusive");
}

#[test]
fn invalid_arguments_exit_with_2() {
    for (arguments, expected) in [
        ("sim --seeds 5..5", "A < B"),
        ("sim --seed 1 --seeds 0..2", "cannot be used with"),
        ("sim --set cluster.replicas=2", "[1, 3, 5]"),
        ("sim --mutant typo", "early-sync-reply"),
        ("sim missing.toml", "missing.toml"),
        ("sim campaigns/nightly.toml", "`flushline examples`"),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let error = run_command(build_command(arguments).current_dir(&directory), 2);
        assert!(error.contains(expected), "{error}");
    }
}

#[cfg(feature = "mutants")]
#[test]
fn sweep_records_its_first_failed_seed() {
    let directory = tempfile::tempdir().unwrap();
    let report = run_simulation("--seeds 4..6 --mutant early-sync-reply", directory.path(), 1);
    assert_eq!((&report["seed"], &report["seed_count"]), (&"4".into(), &2.into()));
    let violations = report["violations"].as_array().unwrap();
    let is_recorded = |violation: &serde_json::Value| {
        violation["seed"] == "4" && violation["promise"] == "durability"
    };
    assert!(violations.iter().any(is_recorded), "{violations:?}");
    run_command(build_command("check").arg(directory.path()), 1);
}

#[cfg(feature = "mutants")]
#[test]
fn sweep_bundles_only_violations_of_its_recorded_seed() {
    let directory = tempfile::tempdir().unwrap();
    let get_path = |name: &str| directory.path().join(name);
    let report =
        run_simulation("--seeds 0..20 --mutant reply-not-persisted", &get_path("sweep"), 1);
    let run_bundle = |arguments: &str, code| {
        run_command(build_command(&format!("bundle {arguments}")).current_dir(&directory), code)
    };
    assert_eq!(report["violations"][0]["seed"], report["seed"]);
    run_bundle("sweep --output own.bundle", 0);
    run_bundle("--verify own.bundle --output unpacked", 0);

    let mut report = report;
    report["violations"][0]["command"] = "flushline sim --seed 99".into();
    std::fs::write(get_path("sweep/report.json"), report.to_string()).unwrap();
    let rule = report["violations"][0]["rule"].as_str().unwrap();
    let error = run_bundle(&format!("sweep --violation {rule} --output other.bundle"), 2);
    assert!(error.contains("flushline sim --seed 99 --output DIR"), "{error}");
}
