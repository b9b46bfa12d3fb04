//! Renders the report of a run as `report.html` and `junit.xml`.
//!
//! The page is static HTML and SVG. It has no script, loads nothing, and escapes every string that
//! comes from a run, because file names appear in messages.

mod charts;
mod crashes;
mod frontiers;
mod junit;
mod page;
mod plot;
mod tables;
mod violations;

use std::{fs, io};

use flushline_campaign::Report;
use flushline_checker::Violation;
use flushline_faults::Promise;
use flushline_history::RunDirectory;

/// Writes both files. The history and the status dump in `directory` add detail if they exist.
pub fn write_reports(report: &Report, directory: &RunDirectory) -> io::Result<()> {
    let junit = junit::build_junit_report(report).to_string().map_err(io::Error::other)?;
    fs::write(directory.path().join("junit.xml"), junit)?;
    fs::write(directory.path().join("report.html"), page::render_page(report, directory).0)
}

enum PromiseVerdict<'a> {
    Pass,
    /// An error or an incomplete history may hide a violation.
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
    } else if !report.errors.is_empty() || !report.gaps.is_empty() {
        PromiseVerdict::Unverified
    } else if is_promise_exercised(report, promise) {
        PromiseVerdict::Pass
    } else {
        PromiseVerdict::NotExercised
    }
}

fn is_promise_exercised(report: &Report, promise: Promise) -> bool {
    match promise {
        Promise::Reachability => !report.crashes.is_empty(),
        Promise::Barrier => report.measurements.freeze_count > 0,
        _ => true,
    }
}
