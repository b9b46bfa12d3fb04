//! The sequence diagram of a violation. It is a table with one row per step, so that text wraps.

use flushline_campaign::Report;
use flushline_checker::{Actor, Rule, Step, Violation};
use flushline_history::RunDirectory;
use maud::{Markup, html};

use crate::crashes::{describe_lost_writes, render_writes};
use crate::frontiers::{ShardFrontiers, list_actors, read_frontiers};
use crate::next_steps::render_next_steps;
use crate::plot::{format_count, subtract_times};

const LIFELINE_SPACING: usize = 50;

pub fn render_violation(
    report: &Report,
    violation: &Violation,
    directory: &RunDirectory,
) -> Markup {
    let time_s = subtract_times(violation.time, report.load_start_time);
    html! {
        section.failed id=(violation.rule) {
            h2 { (violation.promise) " violated " code { (violation.rule) } }
            p.message { (violation.message) }
            p.note {
                (format!("{time_s:.3} s into the load. Occurrences: "))
                (format_count(violation.occurrence_count)) "."
            }
            (render_next_steps(report, violation, directory))
            @if !violation.evidence.is_empty() {
                .scroll tabindex="0" { (render_diagram(violation, &read_frontiers(directory, violation))) }
                p.note {
                    "s1r0 is replica 0 of shard 1, c3#7 is request 7 of client 3, and 2:15 is term 2, \
                     LSN 15. Flushed positions come from the disk traces, after each step. A leader learns \
                     of them later, and may act only on what it has learned."
                }
            }
            @if let Some(crash) = &violation.crash {
                p {
                    (format!("Last crash of the shard, {:.3?} earlier: ", violation.time - crash.time))
                    a href={ "#crash-" (crash.crash_id) } { (crash) } " " (render_writes(crash))
                    " " (describe_lost_writes(crash))
                }
            }
        }
    }
}

/// Returns the index of the step that breaks the rule.
fn find_offending_step(violation: &Violation) -> Option<usize> {
    violation.evidence.iter().rposition(|step| match violation.rule {
        // The history shows this violation only later, once the entries are committed.
        Rule::EarlyProvisionalReply => {
            matches!((step.actor, step.peer), (Actor::Server(_), Some(Actor::Client(_))))
        }
        _ => step.time == violation.time,
    })
}

fn render_diagram(violation: &Violation, frontiers: &[ShardFrontiers]) -> Markup {
    let (actors, offending_index) =
        (list_actors(&violation.evidence), find_offending_step(violation));
    html! {
        table.sequence style={ "--spacing:" (LIFELINE_SPACING) "px" } {
            thead {
                tr {
                    th colspan="3" {}
                    @for shard in frontiers {
                        th.group colspan=(shard.list_columns(violation).len() + 1) { "s" (shard.shard) " flushed" }
                    }
                }
                tr {
                    th.number { "ms" }
                    th.actors { @for actor in &actors { span { b { (actor) } } } }
                    th { "Event" }
                    @for shard in frontiers {
                        @for index in 0..shard.list_columns(violation).len() { th.number { "r" (index) } }
                        th.number { "quorum" }
                    }
                }
            }
            @for (index, step) in violation.evidence.iter().enumerate() {
                tr.last[Some(index) == offending_index] {
                    td.number { (format!("{:.3}", 1000.0 * subtract_times(step.time, violation.time))) }
                    td.lifelines { (render_arrow(step, &actors)) }
                    td.event { b { (step.actor) @if let Some(peer) = step.peer { " → " (peer) } ": " } (step.text) }
                    @for shard in frontiers {
                        @for positions in shard.list_columns(violation) {
                            @let is_unchanged = index > 0 && positions[index - 1] == positions[index];
                            td.number.unchanged[is_unchanged] { (positions[index]) }
                        }
                        td.number.quorum { (shard.find_quorum_position(index)) }
                    }
                }
            }
        }
    }
}

fn render_arrow(step: &Step, actors: &[Actor]) -> Markup {
    let find_x = |actor| {
        let index = actors.iter().position(|&other| other == actor).expect("actors has them all");
        index * LIFELINE_SPACING + LIFELINE_SPACING / 2
    };
    let start = find_x(step.actor);
    html! {
        svg width=(actors.len() * LIFELINE_SPACING) height="12" {
            circle cx=(start) cy="6" r="3" {}
            @if let Some(end) = step.peer.map(find_x) {
                @let head = if end > start { -8 } else { 8 };
                path d=(format!("M{start} 6H{end}m0 0l{head} -3v6z")) {}
            }
        }
    }
}
