//! The table of crashes, with the outcome of each pending write.

use std::collections::BTreeMap;

use flushline_campaign::{FaultRecord, Report};
use flushline_checker::{CrashSummary, WriteOutcome};
use flushline_history::RunDirectory;
use maud::{Markup, html};

use crate::next_steps::{format_replay_command, render_command};
use crate::plot::{format_count, render_legend, subtract_times};
use crate::tables::render_fault_link;

const OUTCOME_CLASSES: [(WriteOutcome, &str); 3] =
    [(WriteOutcome::Kept, "kept"), (WriteOutcome::Torn, "torn"), (WriteOutcome::Lost, "lost")];
const MAX_LISTED_WRITES: usize = 8;
const WRITE_WIDTH: u64 = 12;
const MAX_STRIP_WIDTH: u64 = 360;

pub fn render_crashes(report: &Report, directory: &RunDirectory) -> Markup {
    let recorded: BTreeMap<_, _> = report.crashes.iter().map(|crash| (crash.id, crash)).collect();
    let mut crashes: Vec<_> = report.measurements.crashes.iter().collect();
    crashes.sort_by_key(|crash| crash.crash_id);
    let losing_count = crashes.iter().filter(|crash| crash.lost_write_count > 0).count();
    html! {
        section #crashes {
            h2 { "Crashes " small { (crashes.len()) " disks, " (losing_count) " of them lost writes" } }
            (render_legend(&[("kept", "survived"), ("torn", "lost some sectors"), ("lost", "lost every sector")]))
            .scroll.long tabindex="0" { table {
                thead { tr {
                    th.number { "Id" } th.number { "Time, s" } th { "Disk" } th { "Fault" } th { "Strategy" }
                    th.number { "Pending" } th.number { "Lost or torn" }
                    th { "Pending writes in submission order" } th { "State" } th { "Image digest" }
                } }
                @for crash in crashes {
                    @let record = recorded.get(&crash.crash_id);
                    tr id={ "crash-" (crash.crash_id) } {
                        td.number { (crash.crash_id) }
                        td.number { (format!("{:.2}", subtract_times(crash.time, report.load_start_time))) }
                        td { (crash.replica) }
                        td { @if let Some(fault) = find_fault(report, crash) { (render_fault_link(fault.id)) } }
                        td { @if let Some(record) = record { (record.strategy) } }
                        td.number { (format_count(crash.pending_write_count)) }
                        td.number { (format_count(crash.lost_write_count)) }
                        td.event { (render_details(crash, directory)) }
                        @if crash.is_reachable { td { "reachable" } } @else { td.violation { "unreachable" } }
                        td { @if let Some(record) = record { code { (format!("{:.12}", record.image_digest.to_string())) } } }
                    }
                }
            } }
        }
    }
}

/// Returns the latest fault that had the crashed replica as a target at the time of `crash`, or else
/// another of its shard: some faults also cut the power of their target's peers.
fn find_fault<'a>(report: &'a Report, crash: &CrashSummary) -> Option<&'a FaultRecord> {
    let time_s = (crash.time - report.load_start_time).as_secs_f64();
    let faults = report.faults.iter().filter(|fault| {
        fault.targets.iter().any(|target| target.shard == crash.replica.shard)
            && (fault.start_s..=fault.end_s).contains(&time_s)
    });
    faults.max_by_key(|fault| (fault.targets.contains(&crash.replica), fault.id))
}

fn render_details(crash: &CrashSummary, directory: &RunDirectory) -> Markup {
    html! {
        details {
            summary { (render_writes(crash)) " " small { "details" } }
            (render_command(&format_replay_command(directory, crash.crash_id)))
            pre { @for write in &crash.lost_writes { (write) "\n" } }
        }
    }
}

/// Describes the first lost writes. The table of crashes has all of them.
pub fn describe_lost_writes(crash: &CrashSummary) -> String {
    let writes = crash.lost_writes.iter().map(ToString::to_string);
    let mut writes = Vec::from_iter(writes.take(MAX_LISTED_WRITES + 1));
    if let Some(excess) = writes.get_mut(MAX_LISTED_WRITES) {
        *excess = "and more".into();
    }
    writes.join("; ")
}

/// Draws one cell per pending write, with one path per outcome so that the page stays small.
pub fn render_writes(crash: &CrashSummary) -> Markup {
    let write_count = crash.pending_write_count;
    let width = MAX_STRIP_WIDTH.min(write_count * WRITE_WIDTH);
    let mut paths = BTreeMap::<_, String>::new();
    let mut start = 0;
    for &(outcome, count) in &crash.write_outcomes {
        let path = paths.entry(outcome).or_default();
        if width < MAX_STRIP_WIDTH {
            path.extend((start..start + count).map(|x| format!("M{x} 0h.85v1H{x}")));
        } else {
            *path += &format!("M{start} 0h{count}v1H{start}");
        }
        start += count;
    }
    html! {
        @if write_count > 0 {
            svg width=(width) height="11" viewBox={ "0 0 " (write_count) " 1" } preserveAspectRatio="none" {
                @for (outcome, class) in OUTCOME_CLASSES {
                    @if let Some(path) = paths.get(&outcome) { path class=(class) d=(path) {} }
                }
            }
        }
    }
}
