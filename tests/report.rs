//! `report.html` and `junit.xml` of simulated runs.

#[path = "report/browser.rs"]
mod browser;
#[path = "report/chromium.rs"]
mod chromium;
mod common;
#[path = "report/figures.rs"]
mod figures;

use std::fs;

use common::{build_command, run_command};
use flushline_campaign::Report;
use flushline_checker::{Actor, Rule, Step, Violation};
use flushline_history::RunDirectory;
use tempfile::TempDir;

const MARKUP_NAME: &str = "\"><img src=x onerror=alert(1)><script>]]>&amp;\0\x1b[\u{85}\u{ffff}";
const COMMAND_START: &str = "aria-label=\"Command\">";

fn run_simulation(arguments: &str, expected_code: i32) -> (TempDir, Report) {
    let directory = TempDir::new().unwrap();
    let mut command = build_command(&format!("sim {arguments} --output"));
    run_command(command.arg(directory.path()), expected_code);
    let report = serde_json::from_str(&read_file(&directory, "report.json")).unwrap();
    (directory, report)
}

fn read_file(directory: &TempDir, name: &str) -> String {
    fs::read_to_string(directory.path().join(name)).unwrap()
}

/// Writes the reports of a run with `MARKUP_NAME` in every string.
fn write_markup_reports() -> TempDir {
    let (directory, mut report) = run_simulation("--seed 3", 0);
    let (name, time) = (MARKUP_NAME.to_owned(), report.load_start_time);
    report.violations.push(Violation {
        evidence: vec![Step::new(time, Actor::Harness, &name)],
        ..Violation::new(Rule::WrongResult, time, format!("lookup of {name}"))
    });
    report.faults[0].description = format!("</title></svg>{name}");
    report.gaps.push(name.clone());
    (report.campaign, report.command) = (format!("</title>{name}"), name);
    flushline_report::write_reports(&report, &RunDirectory::new(directory.path())).unwrap();
    directory
}

#[track_caller]
fn assert_name_is_text(document: &str) {
    assert!(document.contains("&lt;img src=x onerror=alert(1)&gt;&lt;script&gt;]]&gt;&amp;amp;"));
    assert!(document.contains(r"\u{0}\u{1b}[\u{85}\u{ffff}"));
    assert!(!document.contains(['\0', '\x1b', '\u{85}', '\u{ffff}']));
    assert!(!document.contains("<img") && !document.contains("<script"));
}

#[test]
fn passing_run_shows_every_promise_chart_and_crash() {
    let (directory, report) =
        run_simulation("--seed 3 --set vary={} --set schedule.sampled_faults=10", 0);
    let page = read_file(&directory, "report.html");
    assert_eq!(page.matches("no violation").count(), 10);
    assert_eq!(page.matches("role=\"img\"").count(), 4);
    assert_eq!(page.matches("id=\"crash-").count(), report.crashes.len());
    assert!(!page.contains("NaN") && !page.contains("://"));
    assert!(read_file(&directory, "junit.xml").contains(r#"failures="0" errors="0""#));

    for subcommand in ["sim --output", "run --output"] {
        run_command(build_command(subcommand).arg(directory.path()), 2);
    }
    assert_eq!(read_file(&directory, "report.html"), page);
}

#[test]
fn run_without_faults_does_not_exercise_reachability_or_barrier() {
    let (directory, _) =
        run_simulation("--seed 1 --set schedule.sampled_faults=0 --set phases=[{duration_s=1}]", 0);
    for name in ["report.html", "junit.xml"] {
        assert_eq!(read_file(&directory, name).matches("not exercised").count(), 2, "{name}");
    }
}

#[test]
fn missed_requirement_is_a_junit_failure() {
    let (directory, _) = run_simulation("--seed 1 --set require.failovers=1000", 3);
    assert!(read_file(&directory, "junit.xml").contains("<failure message=\"require.failovers:"));
    for name in ["report.html", "report.json", "junit.xml"] {
        assert!(read_file(&directory, name).contains("or lower require.failovers"), "{name}");
    }
}

#[cfg(feature = "mutants")]
#[test]
fn diagram_frontier_agrees_with_the_evidence() {
    let arguments = "--seed 4 --mutant early-sync-reply --set cluster.replicas=1";
    let (directory, report) = run_simulation(arguments, 1);
    let violation =
        report.violations.iter().find(|violation| violation.rule == Rule::EarlyReply).unwrap();
    let write = violation.evidence.iter().find(|step| step.text.ends_with("(flushed)")).unwrap();
    let (position, _) = write.text.strip_prefix("write: log to ").unwrap().split_once(',').unwrap();
    let page = read_file(&directory, "report.html");
    let markers = ["id=\"early-reply\"", "<tr class=\"last\">", "quorum\">"];
    let cell =
        markers.iter().fold(page.as_str(), |text, marker| text.split_once(marker).unwrap().1);
    assert_eq!(cell.split_once('<').unwrap().0, position);
    let failure = format!("<failure message=\"{}\"", violation.message);
    assert!(read_file(&directory, "junit.xml").contains(&failure));
}

#[test]
fn markup_in_a_name_is_escaped() {
    let directory = write_markup_reports();
    assert_name_is_text(&read_file(&directory, "report.html"));
    assert_name_is_text(&read_file(&directory, "junit.xml"));
}

#[cfg(feature = "mutants")]
#[test]
fn every_printed_command_runs() {
    let directory = TempDir::with_prefix("a b'").unwrap();
    let arguments =
        "sim --seeds 0..10 --mutant reordered-overwrite --set load.ops_per_s=50 --output";
    run_command(build_command(arguments).arg(directory.path()), 1);
    let page = read_file(&directory, "report.html");
    let first_violation =
        page.split_once("</header>").unwrap().1.split_once("<details>").unwrap().0;
    let cells = first_violation.split(COMMAND_START).skip(1);
    let subcommands = cells.map(|cell| {
        let words = shlex::split(&cell.split_once('<').unwrap().0.replace("&quot;", "\"")).unwrap();
        let limits = if words[1] == "minimize" { &["--max-seeds", "1"][..] } else { &[] };
        assert_ne!(
            run_command(build_command("").args(&words[1..]).args(limits), 0),
            "",
            "{words:?}"
        );
        words[1].clone()
    });
    assert_eq!(Vec::from_iter(subcommands), ["explain", "history", "replay", "minimize"]);
}

#[test]
fn each_crash_has_its_lost_writes_and_commands_work_in_any_directory() {
    let directory = TempDir::new().unwrap();
    let campaign = r#"namespace.files = 100
        cluster.shards = 1
        load = { clients = 4, ops_per_s = 500 }
        faults = [
          { kind = "power-loss", target = "leader-then-successor", count = 1 },
          { kind = "power-loss", target = "shard", flush_stall_s = 0.1, count = 3 },
        ]"#;
    fs::write(directory.path().join("relative.toml"), campaign).unwrap();
    run_command(build_command("sim relative.toml --output run").current_dir(&directory), 0);
    let report: Report = serde_json::from_str(&read_file(&directory, "run/report.json")).unwrap();
    let page = read_file(&directory, "run/report.html");
    let run_printed_command = |command: &str| {
        run_command(
            build_command("").args(&shlex::split(command).unwrap()[1..]).current_dir("/"),
            0,
        )
    };
    run_printed_command(&report.command);
    let target_count: usize = report.faults.iter().map(|fault| fault.targets.len()).sum();
    assert_eq!(target_count, report.crashes.len());
    assert!(page.contains("(the log up to "));
    for crash in &report.crashes {
        let row = page.split_once(&format!("id=\"crash-{}\"", crash.id)).unwrap().1;
        let find_text = |start, end| row.split_once(start).unwrap().1.split_once(end).unwrap().0;
        let output = run_printed_command(find_text(COMMAND_START, "</textarea>"));
        assert!(output.contains(&crash.image_digest.to_string()), "{output}");
        assert_eq!(find_text("<pre>", "</pre>").lines().count() as u64, crash.lost_write_count);
    }
}

#[test]
fn comparison_shows_changes_in_verdict_figures_and_coverage() {
    let (first, report) = run_simulation("--seed 3", 0);
    let (second, _) = run_simulation(
        "--seed 3 --set schedule.sampled_faults=0 --set phases=[{duration_s=1}] --set require.failovers=1",
        3,
    );
    let text = run_command(build_command("compare").args([first.path(), second.path()]), 0);
    let text = Vec::from_iter(text.split(' ').filter(|word| !word.is_empty())).join(" ");
    let failovers = format!("failovers {} 0 -100.0%", report.failover_count);
    for expected in [
        "seed 3 3\n",
        "verdict pass inconclusive differs",
        &failovers,
        "only the first run reached",
        "only the second run missed require.failovers",
    ] {
        assert!(text.contains(expected), "expected {expected:?} in {text}");
    }
    run_command(build_command("compare missing").arg(first.path()), 2);
}

#[cfg(feature = "mutants")]
#[test]
fn page_of_a_recorded_run_leads_to_the_reexecuted_violation() {
    common::cores::reserve_cores();
    let directory = TempDir::new().unwrap();
    let arguments = "run --record-inputs --mutant early-sync-reply --output";
    run_command(build_command(arguments).arg(directory.path()), 1);
    let page = read_file(&directory, "report.html");
    let section = page.split_once("id=\"early-reply\"").unwrap().1;
    let find_text = |start, end| section.split_once(start).unwrap().1.split_once(end).unwrap().0;
    let (client, sequence) = find_text("reply to c", ' ').split_once('#').unwrap();
    let mut command = build_command(&format!("replay --replica {}", find_text("--replica ", '<')));
    let trace = run_command(command.arg(directory.path()), 0);
    let request = format!("ClientId({client}), sequence: Sequence({sequence})");
    assert!(trace.lines().any(|line| line.contains(&request) && line.contains("class: Succeeded")));
}
