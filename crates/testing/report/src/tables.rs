//! The sections that are plain tables.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::time::Duration;

use flushline_campaign::{CoverageGroup, Report};
use flushline_checker::Stall;
use flushline_history::RunDirectory;
use flushline_protocol::ReplicaStatus;
use maud::{Markup, html};

use crate::plot::{format_count, subtract_times};

/// Of each replica. `status.json` has all of them.
const MAX_LISTED_WAITS: usize = 20;
const MAX_LISTED_STALLS: usize = 10;

pub fn render_requirements(report: &Report) -> Markup {
    html! {
        section #requirements {
            h2 { "Requirements" }
            .scroll tabindex="0" { table {
                @for result in &report.requirements {
                    tr {
                        @if result.is_met { td.pass { "✓ met" } } @else { td.violation { "✗ missed" } }
                        td.event { (result) }
                    }
                }
            } }
        }
    }
}

pub fn render_coverage(report: &Report) -> Markup {
    let (coverage, operations) = (&report.coverage, &report.measurements.operations);
    let maxima = [
        ("parked waiters", &coverage.parked_waiters),
        ("lock chain depth", &coverage.lock_chain_depth),
        ("pending writes", &coverage.pending_writes),
        ("pending overwrites", &coverage.pending_overwrites),
        ("server threads", &coverage.server_threads),
    ];
    let list_reached = |group| coverage.reached.get(&group).into_iter().flatten();
    let outcomes = [
        ("completed requests", &operations.completed),
        ("cross-shard", &operations.cross_shard),
        ("provisional and lost", &operations.provisional_lost),
        ("timed out", &operations.timed_out),
        ("refused", &operations.refused),
        ("not offered", &(report.operations.scheduled - report.operations.offered)),
    ];
    html! {
        section #coverage {
            h2 { "Coverage " small { "counts of zero are omitted" } }
            .columns {
                (render_counts("Maxima", maxima))
                (render_counts("Operations", outcomes))
                (render_counts("Checked by kind", &operations.by_kind))
                (render_counts("Crash points fired", &coverage.crash_points))
                (render_counts("Rename patterns", &coverage.rename_patterns))
                (render_counts("Errors", list_reached(CoverageGroup::Errors)))
                (render_counts("Recovery paths", list_reached(CoverageGroup::RecoveryPaths)))
            }
            @for (group, items) in coverage.unreached.iter().filter(|(_, items)| !items.is_empty()) {
                p { b { "Not reached, " (group.to_string().replace('_', " ")) ": " } (items.join(", ")) }
            }
        }
    }
}

fn render_counts<'a>(
    title: &str,
    counts: impl IntoIterator<Item = (impl Display, &'a u64)>,
) -> Markup {
    let counts: Vec<_> = counts.into_iter().filter(|(_, count)| **count > 0).collect();
    html! {
        @if !counts.is_empty() {
            table {
                tr { th colspan="2" { (title) } }
                @for (name, &count) in counts {
                    tr { td { (name.to_string()) } td.number { (format_count(count)) } }
                }
            }
        }
    }
}

/// Returns the longest stalls by their judged duration, and the one that is longest with its outage.
fn list_longest_stalls(report: &Report, is_quorum_intact: bool) -> Vec<(Option<Duration>, &Stall)> {
    let stalls =
        report.measurements.stalls.iter().filter(|it| it.is_quorum_intact == is_quorum_intact);
    let mut stalls = Vec::from_iter(stalls.map(|stall| (report.measure_stall(stall), stall)));
    stalls.sort_by_key(|&(judged_duration, _)| std::cmp::Reverse(judged_duration));
    let longest_index = (0..stalls.len()).rev().max_by_key(|&index| stalls[index].1.duration);
    let is_listed = |index| index < MAX_LISTED_STALLS || Some(index) == longest_index;
    stalls.into_iter().enumerate().filter(|it| is_listed(it.0)).map(|it| it.1).collect()
}

pub fn render_longest_stalls(report: &Report) -> Markup {
    let format_ms = |duration: Duration| format!("{:.1}", 1000.0 * duration.as_secs_f64());
    html! {
        @for (is_quorum_intact, title) in [(true, "Longest with an intact quorum"), (false, "Longest after the return of a lost quorum")] {
            h3 { (title) }
            .scroll tabindex="0" { table {
                tr {
                    th.number { "Stall, ms" }
                    @if !is_quorum_intact { th.number { "With the outage, ms" } }
                    th.number { "Start, s" } th { "Shard" } th { "Fault" }
                }
                @for (judged_duration, stall) in list_longest_stalls(report, is_quorum_intact) {
                    tr {
                        td.number { (judged_duration.map_or("not judged".into(), format_ms)) }
                        @if !is_quorum_intact { td.number { (format_ms(stall.duration)) } }
                        td.number { (format!("{:.3}", subtract_times(stall.start, report.load_start_time))) }
                        td { "s" (stall.shard) }
                        td.event {
                            @if let Some(fault) = report.faults.iter().find(|fault| fault.id == stall.fault_id) {
                                (render_fault_link(fault.id)) ": " (fault.description)
                            } @else { (stall.fault_id) }
                        }
                    }
                }
            } }
        }
    }
}

pub fn render_fault_link(fault_id: u32) -> Markup {
    html! { a href={ "#fault-" (fault_id) } aria-label={ "Fault " (fault_id) } { (fault_id) } }
}

pub fn render_faults(report: &Report) -> Markup {
    let mut faults: Vec<_> = report.faults.iter().collect();
    faults.sort_by_key(|fault| fault.id);
    html! {
        section #faults {
            h2 { "Faults " small { (report.faults.len()) " attempts" } }
            .scroll.long tabindex="0" { table {
                thead { tr {
                    th.number { "Id" } th.number { "Start, s" } th.number { "Duration, s" }
                    th.number { "Failovers" } th { "Fault" } th { "Targets" }
                } }
                @for fault in faults {
                    tr id={ "fault-" (fault.id) } {
                        td.number { (fault.id) }
                        td.number { (format!("{:.2}", fault.start_s)) }
                        td.number { (format!("{:.2}", fault.end_s - fault.start_s)) }
                        td.number { (fault.failover_count) }
                        td { (fault.description) @if fault.is_ineffective { span.inconclusive { " (ineffective)" } } }
                        td.event { @for target in &fault.targets { (target) " " } }
                    }
                }
            } }
        }
    }
}

/// Returns `None` unless the run left a status dump.
pub fn render_status_dump(directory: &RunDirectory) -> Option<Markup> {
    let bytes = std::fs::read(directory.status_dump_path()).ok()?;
    let statuses: BTreeMap<String, Option<ReplicaStatus>> = serde_json::from_slice(&bytes).ok()?;
    Some(html! {
        section #locks {
            h2 { "Locks and waiters " small { "when the run stopped making progress; status.json has the full lists" } }
            .scroll.long tabindex="0" { table {
                @for (replica, status) in statuses {
                    tr {
                        td { (replica) }
                        td.event { @if let Some(status) = status { (render_status(&status)) } @else { "no answer" } }
                    }
                }
            } }
        }
    })
}

fn render_status(status: &ReplicaStatus) -> Markup {
    html! {
        (status)
        @for wait in status.lock_waits.iter().take(MAX_LISTED_WAITS) {
            div { (wait.waiter) " waits for " (wait.blocker) " on " code { (wait.object) } }
        }
        @for transaction in status.in_doubt.iter().take(MAX_LISTED_WAITS) {
            div {
                (transaction.request) " has waited " (transaction.age_ms)
                " ms for the decision of s" (transaction.deciding_shard)
            }
        }
    }
}
