//! The structure of the page, and its summary. What explains a failure comes first.

use std::sync::LazyLock;

use flushline_campaign::{Percentiles, Report};
use flushline_faults::Promise;
use flushline_history::RunDirectory;
use maud::{DOCTYPE, Markup, PreEscaped, html};
use strum::IntoEnumIterator;

use crate::charts::{render_stalls, render_timelines};
use crate::crashes::render_crashes;
use crate::next_steps::{render_advice, render_command};
use crate::plot::format_count;
use crate::tables::{render_coverage, render_faults, render_requirements, render_status_dump};
use crate::time::render_time;
use crate::violations::render_violation;
use crate::{PromiseVerdict, evaluate_promise};

pub fn render_page(report: &Report, directory: &RunDirectory) -> Markup {
    let measurements = &report.measurements;
    // The crashes come last, because each of their rows takes the keyboard's focus.
    let sections = [
        ("advice", "Advice", (!report.advice.is_empty()).then(|| render_advice(report))),
        ("promises", "Promises", Some(render_summary(report))),
        ("locks", "Locks", render_status_dump(directory)),
        (
            "requirements",
            "Requirements",
            (!report.requirements.is_empty()).then(|| render_requirements(report)),
        ),
        ("timeline", "Timeline", (report.load_s > 0.0).then(|| render_timelines(report))),
        ("time", "Time", (!report.slowest_operations.is_empty()).then(|| render_time(report))),
        ("stalls", "Stalls", (!measurements.stalls.is_empty()).then(|| render_stalls(report))),
        ("coverage", "Coverage", (report.operations.checked > 0).then(|| render_coverage(report))),
        ("faults", "Faults", (!report.faults.is_empty()).then(|| render_faults(report))),
        (
            "crashes",
            "Crashes",
            (!measurements.crashes.is_empty()).then(|| render_crashes(report, directory)),
        ),
    ];
    let body = html! {
        nav aria-label="Sections" {
            @if let Some(first) = report.violations.first() { a href={ "#" (first.rule) } { "Violation" } }
            @for (id, label, section) in &sections {
                @if section.is_some() { a href={ "#" (id) } { (label) } }
            }
        }
        (render_header(report))
        @if let Some((first, later)) = report.violations.split_first() {
            (render_violation(report, first, directory))
            @if !later.is_empty() {
                details {
                    summary { (later.len()) " rules were broken later, often as side effects of the first" }
                    @for violation in later { (render_violation(report, violation, directory)) }
                }
            }
        }
        @for section in sections.iter().filter_map(|(_, _, section)| section.as_ref()) { (section) }
    };
    render_document(
        &format!("{}: Flushline {} seed {}", report.verdict, report.campaign, report.seed),
        body,
    )
}

pub fn render_document(title: &str, body: Markup) -> Markup {
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (title) }
                style { (PreEscaped(include_str!("style.css"))) }
            }
            body {
                main { (body) }
                footer.note { "Written at " (humantime::format_rfc3339_seconds(std::time::SystemTime::now())) " by " (*BUILD_DESCRIPTION) "." }
            }
        }
    }
}

fn render_header(report: &Report) -> Markup {
    html! {
        header {
            h1 {
                span class={ "verdict " (report.verdict) } { (report.verdict) }
                " Flushline " (report.campaign) " "
                small { "seed " (report.seed) (format!(", verdict after {:.1} s", report.wall_s)) }
            }
            (render_command(&report.command))
            @for (label, text) in report.list_problems().filter(|(label, _)| *label != "violation") {
                p.problem { b { (label) ": " } (text) }
            }
        }
    }
}

fn render_summary(report: &Report) -> Markup {
    let elections = format!("{} spurious elections", report.spurious_election_count);
    let rate = format_count(report.operations.per_s.round() as u64);
    let stall_label = format!("Stall p50 of the {} with an intact quorum", report.stall_ms.count);
    html! {
        .figures {
            (render_figure("Verified failovers", &format_count(report.failover_count), &elections))
            (render_figure("Checked operations", &format_count(report.operations.checked), &format!("{rate}/s for {:.1} s", report.load_s)))
            (render_percentiles(&stall_label, report.stall_ms))
            @if report.quorum_loss_stall_ms.count > 0 {
                (render_percentiles("Stall p50 after the return of a lost quorum", report.quorum_loss_stall_ms))
            }
            (render_percentiles("Latency p50, healthy shards", report.healthy_latency_ms.percentiles))
            (render_percentiles("Latency p50, all", report.latency_ms))
            (render_percentiles("Latency p50, net of outages", report.net_latency_ms))
        }
        section #promises {
            h2 { "Promises" }
            ul.promises {
                @for promise in Promise::iter() {
                    @match evaluate_promise(report, promise) {
                        PromiseVerdict::Pass => li.pass { b { "✓ " (promise) } small { "no violation" } },
                        PromiseVerdict::Unverified => li.unverified { b { "? " (promise) } small { "not verified" } },
                        PromiseVerdict::NotExercised => li.unverified { b { "– " (promise) } small { "not exercised" } },
                        PromiseVerdict::Violated(violations) => li.violation {
                            b { "✗ " (promise) }
                            @for violation in violations { a href={ "#" (violation.rule) } { (violation.rule) } }
                        },
                    }
                }
            }
            details {
                summary { "What each promise means" }
                dl { @for promise in Promise::iter() { dt { (promise) } dd { (describe_promise(promise)) } } }
            }
        }
    }
}

fn describe_promise(promise: Promise) -> &'static str {
    match promise {
        Promise::Durability => {
            "An operation is reported as saved only after flushes on a quorum cover it, and it then survives every failover."
        }
        Promise::Dependency => "Nothing that depends on an unsaved operation leaves a server.",
        Promise::Atomicity => {
            "Every client sees all of an operation that spans shards, or none of it."
        }
        Promise::Reachability => {
            "Each crashed disk is in a state that a real power loss could leave."
        }
        Promise::Barrier => "A frozen server never reports success.",
        Promise::Linearizability => {
            "Saved operations take effect one at a time, each between its call and its result."
        }
        Promise::ExactlyOnce => "A retried operation never executes twice.",
        Promise::UniqueIds => "No inode id is granted twice.",
        Promise::Namespace => "The namespace is a tree with correct link counts.",
        Promise::Liveness => {
            "Once its shards are available, every operation gets a definite result, and no lock or waiter is left behind."
        }
    }
}

/// Identifies the build by its version and by a hash of its executable.
static BUILD_DESCRIPTION: LazyLock<String> = LazyLock::new(|| {
    let executable = std::env::current_exe().and_then(std::fs::read).unwrap_or_default();
    format!(
        "Flushline {}, build {:08x}",
        env!("CARGO_PKG_VERSION"),
        xxhash_rust::xxh3::xxh3_64(&executable) as u32
    )
});

fn render_figure(label: &str, value: &str, detail: &str) -> Markup {
    html! { div { small { (label) } b { (value) } small { (detail) } } }
}

fn render_percentiles(label: &str, Percentiles { count, p50, p99, max }: Percentiles) -> Markup {
    if count == 0 {
        return render_figure(label, "–", "no samples");
    }
    render_figure(label, &format!("{p50:.1} ms"), &format!("p99 {p99:.1} ms, max {max:.1} ms"))
}
