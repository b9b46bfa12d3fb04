//! The commands that examine a run further.

use flushline_campaign::{Report, quote_path};
use flushline_checker::{Actor, Violation};
use flushline_history::RunDirectory;
use maud::{Markup, html};

use crate::plot::subtract_times;

/// How much of the history before a violation its command prints.
const HISTORY_WINDOW_S: f64 = 0.02;

/// Without a script, only a text field lets the keyboard select and copy text.
pub fn render_command(command: &str) -> Markup {
    html! { textarea.command readonly aria-label="Command" { (command) } }
}

fn render_commands(commands: &[(&str, String)]) -> Markup {
    html! {
        dl.commands {
            @for (purpose, command) in commands { dt { (purpose) } dd { (render_command(command)) } }
        }
    }
}

/// Returns the command that rebuilds the disk of the crash `id`.
pub fn format_replay_command(directory: &RunDirectory, id: u64) -> String {
    let path = quote_path(directory.path());
    format!("flushline replay {path} --crash {id} --image {path}/crash-{id}.img")
}

pub fn render_advice(report: &Report) -> Markup {
    html! {
        section #advice {
            h2 { "What to change" }
            @for advice in &report.advice {
                p { (advice.text) }
                @if let Some(command) = &advice.command { (render_command(command)) }
            }
        }
    }
}

pub fn render_next_steps(
    report: &Report,
    violation: &Violation,
    directory: &RunDirectory,
) -> Markup {
    let (path, rule) = (quote_path(directory.path()), violation.rule);
    let time_s = subtract_times(violation.time, report.load_start_time);
    let (from, to) = (time_s - HISTORY_WINDOW_S, time_s + 0.001);
    let mut commands = vec![
        ("Show the events that led to it", format!("flushline explain {path} --violation {rule}")),
        (
            "Print every record just before it",
            format!("flushline history {path} --load-clock --from={from:.3} --to={to:.3}"),
        ),
    ];
    if let Some(id) = violation.crash.as_ref().map(|crash| crash.crash_id) {
        commands.push(("Rebuild the crashed disk", format_replay_command(directory, id)));
    }
    let last_server = violation.evidence.iter().rev().find_map(|step| match step.actor {
        Actor::Server(replica) => Some(replica),
        _ => None,
    });
    if let Some(replica) = last_server.filter(|replica| directory.input_path(*replica).exists()) {
        commands.push((
            "Re-execute the server",
            format!("flushline replay {path} --replica {replica} --trace"),
        ));
    }
    if report.is_campaign {
        commands.push((
            "Reduce it to a short scenario",
            format!("flushline minimize {path} --violation {rule}"),
        ));
    }
    render_commands(&commands)
}
