//! What changed between two runs.

use std::collections::BTreeSet;

use flushline_campaign::{Percentiles, Report};

/// Returns a table of both runs' figures, followed by the rules and coverage that only one has.
pub fn compare_reports(first: &Report, second: &Report) -> String {
    let format_row = |label: &str, left: &str, right: &str, change: &str| {
        format!("{label:<28} {left:>14} {right:>14}  {change}").trim_end().to_owned() + "\n"
    };
    let mut text = format_row("", "first", "second", "change");
    for ((label, left), (_, right)) in list_labels(first).into_iter().zip(list_labels(second)) {
        text += &format_row(label, &left, &right, if left == right { "" } else { "differs" });
    }
    for ((label, left), (_, right)) in list_figures(first).into_iter().zip(list_figures(second)) {
        let change = match left.zip(right) {
            Some((0.0, right)) if right != 0.0 => "new".into(),
            Some((left, right)) if left != right => {
                format!("{:+.1}%", 100.0 * (right - left) / left)
            }
            _ => String::new(),
        };
        let format_value = |value: Option<f64>| {
            value.map_or("-".into(), |value| ((value * 10.0).round() / 10.0).to_string())
        };
        text += &format_row(&label, &format_value(left), &format_value(right), &change);
    }
    let (left, right) = (list_findings(first), list_findings(second));
    for (name, findings) in
        [("first", left.difference(&right)), ("second", right.difference(&left))]
    {
        text.extend(
            findings.map(|finding| format!("only the {name} run {}\n", finding.escape_debug())),
        );
    }
    text
}

fn list_labels(report: &Report) -> [(&'static str, String); 3] {
    [
        ("campaign", report.campaign.escape_debug().to_string()),
        ("seed", report.seed.to_string()),
        ("verdict", report.verdict.to_string()),
    ]
}

/// A figure is `None` if the run has no sample for it.
fn list_figures(report: &Report) -> Vec<(String, Option<f64>)> {
    let (operations, coverage) = (report.operations, &report.coverage);
    let counts = [
        ("failovers", report.failover_count),
        ("spurious elections", report.spurious_election_count),
        ("checked operations", operations.checked),
        ("timeouts", report.measurements.operations.timed_out),
        ("refused operations", operations.refused),
        ("provisional and lost", operations.provisional_lost),
        ("parked waiters", coverage.parked_waiters),
        ("lock chain depth", coverage.lock_chain_depth),
        ("pending writes", coverage.pending_writes),
    ];
    let values = [
        ("seconds to the verdict", report.wall_s),
        ("operations/s", operations.per_s),
        ("CPU seconds", report.cpu_s.total),
    ];
    let values = values.into_iter().chain(counts.map(|(label, count)| (label, count as f64)));
    let mut figures = Vec::from_iter(values.map(|(label, value)| (label.to_owned(), Some(value))));
    let distributions = [
        ("stall", report.stall_ms),
        ("net latency", report.net_latency_ms),
        ("healthy latency", report.healthy_latency_ms.percentiles),
        ("latency", report.latency_ms),
    ];
    for (label, Percentiles { count, p50, p99, max }) in distributions {
        let percentiles = [("p50", p50), ("p99", p99), ("max", max)];
        figures
            .extend(percentiles.map(|(name, value)| {
                (format!("{label} {name}, ms"), (count > 0).then_some(value))
            }));
    }
    figures
}

fn list_findings(report: &Report) -> BTreeSet<String> {
    let violations = report
        .violations
        .iter()
        .map(|violation| format!("violated {} ({})", violation.promise, violation.rule));
    let missed = report
        .requirements
        .iter()
        .filter(|result| !result.is_met)
        .map(|result| format!("missed require.{}", result.key));
    let reached = report.coverage.reached.iter().flat_map(|(group, items)| {
        items.keys().map(move |item| format!("reached {item} ({group})"))
    });
    violations.chain(missed).chain(reached).collect()
}
