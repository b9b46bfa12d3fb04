//! OTHER-87: the page shows each figure, and says what it is.

use std::time::Duration;

use flushline_campaign::{
    CoreSeconds, FinishTimes, MachinePhase, MachineUsage, Phase, PhaseName, Report,
};
use flushline_checker::{Rule, Violation};
use flushline_history::RunDirectory;
use tempfile::TempDir;

use crate::{read_file, run_simulation};

/// Operations time out in its first outage, and its second fault also cuts the power of a leader.
const CAMPAIGN: &str = r#"
namespace.files = 100
cluster.shards = 2
load = { ops_per_s = 200, operation_deadline_s = 3 }
phases = [{ name = "first", duration_s = 1 }]
schedule = { min_healthy_s = 0.1, power_off_s = 0.1 }
faults = [
  { kind = "power-loss", target = "cluster", duration_s = 5 },
  { kind = "power-loss", target = "follower", disk = "old", leader_down = true },
  { kind = "power-loss", target = "shard", count = 24 },
  { kind = "add-shards", added_shards = 1 },
]
require.load.first = { succeeded_operations = 1000000, max_latency_ms = { max = 0.001 } }
"#;

fn simulate_campaign() -> (TempDir, Report) {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("campaign.toml");
    std::fs::write(&path, CAMPAIGN).unwrap();
    run_simulation(&format!("{} --seed 1", path.display()), 3)
}

fn render_page(directory: &TempDir, report: &Report) -> String {
    flushline_report::write_reports(report, &RunDirectory::new(directory.path())).unwrap();
    read_file(directory, "report.html")
}

/// Returns the text from `start` to the next `end`.
#[track_caller]
fn extract_text<'a>(page: &'a str, start: &str, end: &str) -> &'a str {
    page.split_once(start).expect(start).1.split_once(end).expect(end).0
}

#[cfg(feature = "mutants")]
#[test]
fn diagram_highlights_an_early_provisional_reply_and_blames_what_the_leader_knew() {
    let arguments = "--seed 5 --mutant early-lock-release --set vary={} \
        --set schedule.sampled_faults=0 --set phases=[{duration_s=3}]";
    let (directory, _) = run_simulation(arguments, 1);
    let page = read_file(&directory, "report.html");
    let section = extract_text(&page, "id=\"early-provisional-reply\"", "</section>");
    assert!(section.contains("while it knew of a quorum"), "{section}");
    let row = extract_text(section, "<tr class=\"last\">", "</tr>");
    assert!(row.contains("the provisional reply to"), "{row}");
}

#[test]
fn page_has_the_longest_stall_timeouts_named_phases_added_shards_and_the_fault_of_each_crash() {
    let (directory, mut report) = simulate_campaign();
    let texts = Vec::from_iter(report.advice.iter().map(|advice| &advice.text[..]));
    assert!(texts.len() >= 2 && !texts.concat().contains("relax that key"), "{texts:?}");

    // The stall with the long outage becomes the shortest by its judged duration.
    for stall in &mut report.measurements.stalls {
        stall.duration += Duration::from_millis(if stall.duration.as_secs() < 5 { 900 } else { 0 });
    }
    report.operations.scheduled = report.operations.offered + 77;
    let page = render_page(&directory, &report);
    let longest = report.measurements.stalls.iter().map(|stall| stall.duration).max().unwrap();
    let cell = format!(">{:.1}<", 1000.0 * longest.as_secs_f64());
    assert!(extract_text(&page, "Longest after the return", "</table>").contains(&cell));

    let slowest = extract_text(&page, "Slowest operations", "</section>");
    for text in ["Net, ms", "(no result)", "<dt>outage</dt>"] {
        assert!(slowest.contains(text), "{text}");
    }
    assert!(extract_text(&page, "not offered</td>", "</tr>").contains(">77<"));
    let phases = extract_text(&page, "Named phases", "</table>");
    assert!(phases.contains(&report.load["first"].to_string()));
    assert!(extract_text(&page, "elections of each shard", "</svg>").contains(">s2<"));
    let crashes = extract_text(&page, "id=\"crashes\"", "</section>");
    assert_eq!(crashes.matches("href=\"#fault-").count(), report.measurements.crashes.len());
}

#[test]
fn page_of_a_failed_run_on_several_machines_has_its_cores_error_and_rules() {
    let (directory, mut report) = simulate_campaign();
    let build_phase = |(name, start_s, end_s): (_, f64, f64)| {
        let core_s = CoreSeconds { idle: 4.0 * (end_s - start_s), ..CoreSeconds::default() };
        let usage = MachineUsage { core_s, ..MachineUsage::default() };
        let machines =
            (0..3).map(|agent| MachinePhase { agent, has_servers: true, finish_s: None, usage });
        let finish_s = FinishTimes::new(Vec::new(), end_s);
        Phase {
            name,
            start_s,
            end_s,
            finish_s,
            controller_cpu_s: 0.0,
            machines: machines.collect(),
        }
    };
    report.phases =
        [(PhaseName::Load, 0.0, 2.0), (PhaseName::Drain, 2.0, 2.1)].map(build_phase).into();
    for rule in [Rule::WrongResult, Rule::StaleRead] {
        report.violations.push(Violation::new(rule, report.load_start_time, "a message".into()));
    }
    report.add_error("an agent was lost".into());
    let page = render_page(&directory, &report);
    assert!(page.contains("Start after the command, s") && page.contains("agent 2"));
    let machines = extract_text(&page, "<h3>Machines", "</table>");
    assert!(extract_text(machines, "<td>load</td>", "</tr>").contains(">12<"));
    assert!(extract_text(machines, "<td>drain</td>", "</tr>").contains("too short to measure"));
    for text in ["an agent was lost", "id=\"wrong-result\"", "id=\"stale-read\""] {
        assert!(page.contains(text), "{text}");
    }
}
