//! Where the time went: the phases with their machines, the shards and the slowest operations.

use std::collections::BTreeSet;

use flushline_campaign::{CoreSeconds, MachinePhase, MachineUsage, Percentiles, Phase, Report};
use flushline_checker::WaitCause;
use maud::{Markup, html};

use crate::plot::format_count;

/// Of each phase. `report.json` has all of them.
const MAX_LISTED_MACHINES: usize = 5;

pub fn render_time(report: &Report) -> Markup {
    html! {
        section #time {
            h2 { "Where the time went" }
            @if !report.phases.is_empty() { (render_phases(report)) }
            (render_shards(report))
            @if !report.load.is_empty() { (render_named_loads(report)) }
            (render_slowest_operations(report))
        }
    }
}

fn render_number(value: f64) -> Markup {
    html! { td.number { (format!("{value:.1}")) } }
}

fn render_usage_headers() -> Markup {
    let others = ["Servers, CPU s", "Load, CPU s", "Agents, CPU s", "Saturated, s", "Run queue, s"];
    html! {
        th.number { "Cores" }
        @for name in CoreSeconds::CAUSE_NAMES { th.number { (name[..1].to_uppercase()) (name[1..]) ", %" } }
        @for name in others.into_iter().chain(["Sent, MiB", "Read, MiB", "Written, MiB"]) { th.number { (name) } }
    }
}

fn render_usage(phase: &Phase, usage: MachineUsage) -> Markup {
    let MachineUsage { cpu_s, saturated_s, run_queue_s, .. } = usage;
    html! {
        @if let Some((seconds, percentages)) = phase.get_measured_s().zip(usage.core_s.compute_percentages()) {
            td.number { (format!("{:.0}", usage.core_s.compute_total() / seconds)) }
            @for percent in percentages { td.number { (format!("{percent:.0}")) } }
        } @else {
            td.note colspan=(1 + CoreSeconds::CAUSE_NAMES.len()) { "too short to measure" }
        }
        @for seconds in [cpu_s.servers, cpu_s.load, cpu_s.agent, saturated_s, run_queue_s] { (render_number(seconds)) }
        @for size_mib in [usage.sent_mib, usage.disk_read_mib, usage.disk_written_mib] {
            td.number { (format_count(size_mib.round() as u64)) }
        }
    }
}

fn render_phases(report: &Report) -> Markup {
    let has_other_machines = report.phases[0].machines.iter().any(|machine| !machine.has_servers);
    html! {
        h3 { "Phases " small { "with the time after which half, 90% and all of the machines had finished" } }
        .scroll tabindex="0" { table {
            tr {
                th { "Phase" }
                @for name in ["Start after the command, s", "Duration, s", "Half, s", "90%, s", "All, s", "Controller, CPU s"] { th.number { (name) } }
            }
            @for phase @ Phase { start_s, finish_s, .. } in &report.phases {
                tr {
                    td { (phase.name) }
                    (render_number(*start_s))
                    @for time_s in [phase.end_s, finish_s.p50, finish_s.p90, finish_s.max] { (render_number(time_s - start_s)) }
                    (render_number(phase.controller_cpu_s))
                }
            }
        } }
        h3 { "Machines " small { "from the start of each phase until 90% had finished; the controller's CPU time is in the table above" } }
        .scroll tabindex="0" { table.usage {
            tr { th { "Phase" } th { "Machines" } (render_usage_headers()) }
            @for phase in report.phases.iter().filter(|phase| !phase.machines.is_empty()) {
                tr { td { (phase.name) } td { "with servers" } (render_usage(phase, phase.sum_usage(true))) }
                @if has_other_machines { tr { td {} td { "others" } (render_usage(phase, phase.sum_usage(false))) } }
            }
        } }
        @if report.phases[0].machines.len() > 1 {
            details {
                summary { "The last or busiest machines of each phase, beside the median one" }
                .scroll tabindex="0" { table.usage {
                    tr { th { "Phase" } th { "Machine" } th.number { "Finished, s" } (render_usage_headers()) }
                    @for phase in &report.phases { (render_last_machines(phase)) }
                } }
            }
        }
    }
}

fn render_last_machines(phase: &Phase) -> Markup {
    let has_parts = phase.machines.iter().any(|machine| machine.finish_s.is_some());
    let get_rank = |machine: &MachinePhase| {
        let core_s = machine.usage.core_s;
        machine.finish_s.unwrap_or(-core_s.idle / core_s.compute_total())
    };
    let mut machines = Vec::from_iter(
        phase.machines.iter().filter(|machine| machine.finish_s.is_some() == has_parts),
    );
    machines.sort_by(|first, second| get_rank(second).total_cmp(&get_rank(first)));
    let median_index = machines.len() / 2;
    html! {
        @for (index, machine) in machines.iter().enumerate() {
            @if index < MAX_LISTED_MACHINES || index == median_index {
                tr {
                    td { @if index == 0 { (phase.name) } }
                    td { "agent " (machine.agent) @if index == median_index { " (median)" } }
                    (render_number(machine.finish_s.unwrap_or(phase.end_s) - phase.start_s))
                    (render_usage(phase, machine.usage))
                }
            }
        }
    }
}

fn render_shards(report: &Report) -> Markup {
    let mut shards = report.shards.clone();
    shards.sort_by_key(|shard| std::cmp::Reverse(shard.operation_count));
    let has_cpu_time = report.cpu_s.servers > 0.0;
    html! {
        h3 { "Load of the shards " small { "busiest first; latencies in ms" } }
        .scroll.long tabindex="0" { table {
            thead { tr {
                th { "Shard" }
                @for name in ["Operations", "p50", "p99", "Max", "Healthy p50", "Healthy p99", "Healthy max"] { th.number { (name) } }
                @if has_cpu_time { th.number { "CPU, s" } th.number { "Saturated, s" } }
            } }
            @for shard in shards {
                tr {
                    td { "s" (shard.shard) }
                    td.number { (format_count(shard.operation_count)) }
                    @for Percentiles { p50, p99, max, .. } in [shard.latency_ms, shard.healthy_latency_ms] {
                        @for latency_ms in [p50, p99, max] { (render_number(latency_ms)) }
                    }
                    @if has_cpu_time { (render_number(shard.cpu_s)) (render_number(shard.saturated_s)) }
                }
            }
        } }
    }
}

fn render_named_loads(report: &Report) -> Markup {
    html! {
        h3 { "Named phases and groups " small { "as the load measured them: a path resolution is one operation, with all its requests" } }
        .scroll tabindex="0" { table {
            @for (name, summary) in &report.load { tr { td { (name) } td.event { (summary) } } }
        } }
    }
}

fn describe_cause(cause: WaitCause) -> &'static str {
    match cause {
        WaitCause::Load => "The load process invoked the operation late.",
        WaitCause::Outage => "A shard that it needed had no serving leader.",
        WaitCause::Lock => "It waited for a lock.",
        WaitCause::Transaction => "Its transaction exchanged messages between shards.",
        WaitCause::Client => "Its client held it back.",
        WaitCause::Backlog => "A shard that it needed was catching up after an outage.",
        WaitCause::Service => {
            "All the rest: the network, the leader's queue, execution and the disks."
        }
    }
}

fn render_slowest_operations(report: &Report) -> Markup {
    let causes =
        BTreeSet::from_iter(report.slowest_operations.iter().flat_map(|it| it.waits_ms.keys()));
    html! {
        h3 { "Slowest operations " small { "the ten slowest of all, the ten slowest net of outages, and the ten slowest on healthy shards" } }
        .scroll.long tabindex="0" { table {
            thead { tr {
                th.number { "Latency, ms" } th.number { "Net, ms" } th.number { "Start, s" } th { "Operation" } th { "Shard" } th { "Waited for" }
            } }
            @for operation in &report.slowest_operations {
                tr {
                    (render_number(operation.latency_ms))
                    (operation.net_latency_ms.map_or(html! { td {} }, render_number))
                    td.number { (format!("{:.3}", operation.start_s)) }
                    td { (operation.kind) " " small { (operation.request) } @if operation.lacks_result { span.inconclusive { " (no result)" } } }
                    td { @if let Some(shard) = operation.shard { "s" (shard) } @if operation.is_healthy { " (healthy)" } }
                    td.event { (operation.describe_waits()) }
                }
            }
        } }
        details {
            summary { "What each wait means" }
            dl { @for &cause in causes { dt { (cause) } dd { (describe_cause(cause)) } } }
        }
    }
}
