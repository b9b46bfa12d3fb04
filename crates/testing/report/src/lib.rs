//! Renders the report of a run as `report.html` and `junit.xml`.
//!
//! The page is static HTML and SVG. It has no script, loads nothing, and escapes every string that
//! comes from a run, because file names appear in messages.

mod charts;
mod comparison;
mod crashes;
mod frontiers;
mod junit;
mod next_steps;
mod page;
mod plot;
mod program_test;
mod tables;
mod time;
mod violations;

use std::{fs, io};

pub use comparison::compare_reports;
use flushline_campaign::Report;
use flushline_campaign::escape_control_characters;
use flushline_checker::Violation;
use flushline_faults::Promise;
use flushline_history::RunDirectory;
use flushline_protocol::OperationKind;
pub use next_steps::format_replay_command;
pub use program_test::TestSummary;

/// Writes both files. The history and the status dump in `directory` add detail if they exist.
pub fn write_reports(report: &Report, directory: &RunDirectory) -> io::Result<()> {
    let junit = junit::build_junit_report(report).to_string().map_err(io::Error::other)?;
    fs::write(directory.path().join("junit.xml"), junit)?;
    let page = escape_control_characters(page::render_page(report, directory).0);
    fs::write(directory.path().join("report.html"), page)
}

enum PromiseVerdict<'a> {
    Pass,
    /// An error or an incomplete history may hide a violation, or the run cannot audit the promise.
    Unverified,
    /// The run has no event to which the promise applies.
    NotExercised,
    /// Not empty; earliest first.
    Violated(Vec<&'a Violation>),
}

fn evaluate_promise(report: &Report, promise: Promise) -> PromiseVerdict<'_> {
    let violations: Vec<_> =
        report.violations.iter().filter(|violation| violation.promise == promise).collect();
    if !violations.is_empty() {
        PromiseVerdict::Violated(violations)
    } else if !report.errors.is_empty()
        || !report.gaps.is_empty()
        || report.has_external_faults && promise == Promise::Dependency
    {
        PromiseVerdict::Unverified
    } else if is_promise_exercised(report, promise) {
        PromiseVerdict::Pass
    } else {
        PromiseVerdict::NotExercised
    }
}

fn is_promise_exercised(report: &Report, promise: Promise) -> bool {
    let operations = &report.measurements.operations;
    let has_checked = |is_match: fn(OperationKind) -> bool| {
        operations.by_kind.iter().any(|(&kind, &count)| count > 0 && is_match(kind))
    };
    let has_mutations = has_checked(OperationKind::changes_namespace);
    match promise {
        // Without the records of sends, only an outage can reveal an early reply.
        Promise::Durability if report.has_external_faults => {
            has_mutations && !report.faults.is_empty()
        }
        Promise::Durability | Promise::Dependency | Promise::ExactlyOnce | Promise::Namespace => {
            has_mutations
        }
        Promise::Atomicity => operations.cross_shard > 0,
        Promise::UniqueIds => has_checked(|kind| kind == OperationKind::GrantIds),
        // Clients request ids by themselves, even without a load.
        Promise::Linearizability | Promise::Liveness => {
            has_checked(|kind| kind != OperationKind::GrantIds)
        }
        Promise::Reachability => !report.crashes.is_empty(),
        Promise::Barrier => report.measurements.freeze_count > 0,
    }
}
