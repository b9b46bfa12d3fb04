//! `flushline check` gives the verdict of the run, and treats what the directory lacks as unknown.

mod common;

use common::{build_command, run_command};
use serde_json::{Value, json};
use tempfile::TempDir;

fn record_simulation(arguments: &str, expected_code: i32) -> TempDir {
    let directory = TempDir::new().unwrap();
    let mut command = build_command(&format!("sim {arguments} --output"));
    run_command(command.arg(directory.path()), expected_code);
    directory
}

fn edit_report(directory: &TempDir, edit: impl FnOnce(&mut Value)) {
    let path = directory.path().join("report.json");
    let mut report = std::fs::read_to_string(&path).unwrap().parse().unwrap();
    edit(&mut report);
    std::fs::write(path, report.to_string()).unwrap();
}

#[track_caller]
fn run_check(directory: &TempDir, arguments: &str, expected_code: i32) -> String {
    let mut command = build_command(&format!("check {arguments}"));
    let output = command.current_dir(directory).output().unwrap();
    assert_eq!(output.status.code(), Some(expected_code), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

/// VERDICT-2: the report of a run that has lost an agent counts only the other agents' records.
#[test]
fn missing_stream_after_an_error_causes_no_violation() {
    let directory = record_simulation("--seed 1", 0);
    std::fs::remove_file(directory.path().join("history/clients-0.stream")).unwrap();
    edit_report(&directory, |report| {
        report["measurements"]["record_count"] = 1.into();
        report["errors"] = json!(["an agent is unreachable"]);
    });
    for arguments in [".", "--history-only ."] {
        let output = run_check(&directory, arguments, 3);
        assert!(!output.contains("violated"), "{output}");
    }
}

/// VERDICT-23
#[test]
fn run_without_a_report_is_inconclusive() {
    let directory = record_simulation("--seed 1 --set require.failovers=1000", 3);
    std::fs::remove_file(directory.path().join("report.json")).unwrap();
    assert!(run_check(&directory, ".", 3).contains("no report.json"));
}

/// VERDICT-24: the history does not show a backup that cannot be restored.
#[test]
fn violation_that_the_harness_observed_is_kept() {
    use flushline_campaign::{Campaign, Report, RunResults};
    use flushline_checker::{Rule, Violation};

    let mut results = RunResults::default();
    results.schedule.violations.push(Violation::new(Rule::WrongRestore, <_>::default(), "".into()));
    let failed = json!(Report::new(&Campaign::parse_text("", "", &[]).unwrap(), results));
    let directory = record_simulation("--seed 1", 0);
    edit_report(&directory, |report| report["violations"] = failed["violations"].clone());
    // The checker's own violations come from the history alone.
    run_check(&directory, ".", 0);
    edit_report(&directory, |report| report["harness_rules"] = failed["harness_rules"].clone());
    assert!(run_check(&directory, ".", 1).contains("wrong-restore"));
    run_check(&directory, "--history-only .", 0);

    edit_report(&directory, |report| report["errors"] = json!(["the disk is full"]));
    assert!(run_check(&directory, ".", 3).contains("wrong-restore"));
}

/// VERDICT-24
#[test]
fn expected_data_loss_is_no_violation() {
    let directory = TempDir::new().unwrap();
    let text = "c1: create /f\nexpect-data-loss\nc1: correct /f size 7\nc1: stat /f -> ENOENT\n";
    std::fs::write(directory.path().join("loss.scenario"), text).unwrap();
    run_command(build_command("scenario loss.scenario --output output").current_dir(&directory), 1);
    run_check(&directory, "--history-only output/1-loss", 1);
    let output = run_check(&directory, "output/1-loss", 1);
    assert!(output.matches("violated").count() == 1 && output.contains("(scenario-result)"));
}

/// VERDICT-25: the report of an interrupted check has the measurements of a prefix of the history.
#[test]
fn requirements_are_evaluated_on_the_whole_history() {
    let directory = record_simulation("--seed 1 --set require.max_latency_ms.max=0.001", 3);
    edit_report(&directory, |report| {
        report["measurements"]["record_count"] = 1.into();
        for requirement in report["requirements"].as_array_mut().unwrap() {
            requirement["is_met"] = true.into();
        }
    });
    let output = run_check(&directory, ".", 3);
    assert_eq!(output.matches("require.").count(), 1, "{output}");
    assert!(output.contains("require.max_latency_ms.max"), "{output}");
}
