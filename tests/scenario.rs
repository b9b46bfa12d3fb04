//! `flushline scenario` on real processes. `crates/testing/scenario` tests the language in the simulator.

mod common;

use clap::{Subcommand, ValueEnum};
use common::{
    BackgroundProcess, build_command, list_processes, run_command, send_signal, wait_until,
};
use flushline_campaign::{Campaign, DiskContent, Fault, FaultCommand};
use rustix::process::Signal;
use strum::VariantNames;

#[test]
fn selected_scenarios_pass_on_processes_and_leave_nothing_behind() {
    let output_directory = tempfile::tempdir().unwrap();
    let mut command = build_command("scenario --driver process --jobs 1 --row 2 --output");
    command.arg(output_directory.path());
    for name in [
        "backup/dead-coordinator",
        "backup/failure-during-copy",
        "backup/in-doubt",
        "bugs/frontier-after-failed-flush",
        "cross-shard/two-shards",
        "load/failovers",
        "messages/lost-before-failover",
        "replay/one-mutation",
    ] {
        command.arg(format!("scenarios/{name}.scenario"));
    }
    let output = run_command(&mut command, 0);
    assert!(output.contains("8 passed, 0 failed"), "{output}");
    assert_eq!(output_directory.path().read_dir().unwrap().count(), 0);
    assert!(list_processes(output_directory.path()).is_empty());
}

#[test]
fn failed_case_keeps_a_run_directory_on_both_drivers() {
    for driver in ["sim", "process"] {
        let directory = tempfile::tempdir().unwrap();
        let text = "c1: create /f\ns0: power-off\nrecover\nc2: stat /f -> ENOENT\n";
        std::fs::write(directory.path().join("wrong.scenario"), text).unwrap();
        let mut command = build_command(&format!("scenario wrong.scenario --driver {driver}"));
        let output = command.current_dir(&directory).output().unwrap();
        assert_eq!(output.status.code(), Some(1), "{output:?}");
        let message = "wrong.scenario:4\n    expected: ENOENT\n    actual:   ok saved kind=file";
        assert!(String::from_utf8_lossy(&output.stdout).contains(message), "{output:?}");

        run_command(build_command("check flushline-runs/1/1-wrong").current_dir(&directory), 1);
        for (subcommand, expected) in
            [("explain", message), ("check --history-only", "pass:"), ("replay", "crash 3")]
        {
            let mut command = build_command(&format!("{subcommand} flushline-runs/1/1-wrong"));
            let output = run_command(command.current_dir(&directory), 0);
            assert!(output.contains(expected), "{subcommand} printed {output}");
        }
    }
}

const PARITY_SCENARIOS: [&str; 2] = [
    "scenarios/harness/every-action-in-every-state.scenario",
    "scenarios/harness/foreign-disk-in-every-state.scenario",
];
const PARITY_CAMPAIGN: &str = "tests/data/campaign-only-faults.toml";

#[test]
fn parity_tests_cover_the_whole_fault_vocabulary() {
    let scenarios = PARITY_SCENARIOS.map(|path| std::fs::read_to_string(path).unwrap()).concat();
    let grammar = FaultCommand::augment_subcommands(clap::Command::new("fault"));
    for command in grammar.get_subcommands() {
        assert!(
            scenarios.contains(&format!("\n  | {command} ")),
            "{PARITY_SCENARIOS:?} lack {command}"
        );
    }
    for disk in DiskContent::value_variants().iter().filter(|&&disk| disk != DiskContent::Same) {
        let command = format!("power-on --disk {}", disk.to_possible_value().unwrap().get_name());
        assert!(scenarios.contains(&command), "{PARITY_SCENARIOS:?} lack {command}");
    }
    let campaign = Campaign::read_file(PARITY_CAMPAIGN.as_ref(), &[]).unwrap();
    for name in Fault::VARIANTS.iter().filter(|name| grammar.find_subcommand(name).is_none()) {
        let is_covered = campaign.faults.iter().any(|fault| fault.kind.to_string() == *name);
        assert!(is_covered, "{PARITY_CAMPAIGN} lacks {name}");
    }
}

#[test]
fn every_action_in_every_state_has_the_same_result_on_both_drivers() {
    for driver in ["sim", "process"] {
        let output_directory = tempfile::tempdir().unwrap();
        let mut command = build_command(&format!("scenario --driver {driver} --jobs 2 --output"));
        let output = run_command(command.arg(output_directory.path()).args(PARITY_SCENARIOS), 0);
        assert!(output.contains(" passed, 0 failed"), "{output}");
    }
}

#[test]
fn every_campaign_only_fault_passes_on_both_drivers() {
    for subcommand in ["sim", "run"] {
        let output_directory = tempfile::tempdir().unwrap();
        let mut command = build_command(&format!("{subcommand} {PARITY_CAMPAIGN} --output"));
        run_command(command.arg(output_directory.path()), 0);
        run_command(build_command("check").arg(output_directory.path()), 0);
    }
}

#[test]
fn server_killed_from_outside_makes_a_case_inconclusive() {
    let directory = tempfile::tempdir().unwrap();
    let output_directory = directory.path().join("output");
    std::fs::write(directory.path().join("killed.scenario"), "s0r1: pause\ns0: wait exited\n")
        .unwrap();
    let mut command = build_command("scenario killed.scenario --driver process --output");
    let mut scenario =
        BackgroundProcess::spawn(command.arg(&output_directory).current_dir(&directory));

    let list_matching_pids = |file: &str, text: &str| {
        let mut pids = list_processes(&output_directory);
        pids.retain(|pid| {
            std::fs::read_to_string(format!("/proc/{pid}/{file}"))
                .is_ok_and(|content| content.contains(text))
        });
        pids
    };
    let list_paused_pids = || list_matching_pids("status", "T (stopped)");
    wait_until("the scenario has paused a server", || !list_paused_pids().is_empty());
    let (server_pids, paused_pids) =
        (list_matching_pids("cmdline", "\0server\0"), list_paused_pids());
    let running_pid = server_pids.into_iter().find(|pid| !paused_pids.contains(pid)).unwrap();
    send_signal(running_pid, Signal::KILL);

    assert_eq!(scenario.child.wait().unwrap().code(), Some(3));
    let report = std::fs::read_to_string(output_directory.join("1-killed/report.json")).unwrap();
    let report: serde_json::Value = report.parse().unwrap();
    assert!(report["abort_reason"].as_str().unwrap().contains("killed s0r"), "{report}");
}
