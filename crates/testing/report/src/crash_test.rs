//! The page and the JUnit file of `flushline crash-test`.

use std::time::Duration;
use std::{fs, io};

use flushline_crash_test::CrashTestReport;
use flushline_history::RunDirectory;
use maud::html;
use quick_junit::{NonSuccessKind, TestCase, TestSuite};

use crate::escape_control_characters;
use crate::junit::build_status;
use crate::page::render_document;

/// `name` is that of the test file. `next_commands` examine the failure, if there is one.
pub fn write_crash_test_reports(
    report: &CrashTestReport,
    name: &str,
    next_commands: &[String],
    directory: &RunDirectory,
) -> io::Result<()> {
    let mut suite =
        TestSuite::new(escape_control_characters(format!("flushline crash-test {name}")));
    let message = report.failure.as_ref().map(|failure| &failure.message);
    suite.add_test_cases([
        TestCase::new("check", build_status(NonSuccessKind::Failure, message.as_slice())),
        TestCase::new("conclusive", build_status(NonSuccessKind::Error, &report.gaps)),
    ]);
    suite
        .set_time(Duration::from_secs_f64(report.wall_s))
        .set_system_out(escape_control_characters(report));
    let junit = quick_junit::Report::new("flushline").add_test_suite(suite).to_string();
    fs::write(directory.path().join("junit.xml"), junit.map_err(io::Error::other)?)?;

    let body = html! {
        header { h1 { span class={ "verdict " (report.verdict) } { (report.verdict) } " Crash test " (name) } }
        section { pre style="white-space: pre-wrap" { (report) } }
        @if !next_commands.is_empty() {
            section { h2 { "Next steps" } @for command in next_commands { p { code.command tabindex="0" { (command) } } } }
        }
    };
    let page = render_document(&format!("{}: crash test {name}", report.verdict), body);
    fs::write(directory.path().join("report.html"), escape_control_characters(page.0))
}
