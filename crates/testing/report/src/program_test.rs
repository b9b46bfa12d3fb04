//! The page and the JUnit file of a test of another program.

use std::time::Duration;
use std::{fs, io};

use flushline_campaign::Verdict;
use flushline_history::RunDirectory;
use maud::html;
use quick_junit::{NonSuccessKind, TestCase, TestSuite};

use crate::escape_control_characters;
use crate::junit::build_status;
use crate::next_steps::render_command;
use crate::page::render_document;

pub struct TestSummary {
    /// `crash` or `failover`.
    pub kind: &'static str,
    /// Of the test file.
    pub name: String,
    pub verdict: Verdict,
    pub wall_s: f64,
    pub violations: Vec<String>,
    /// Why the verdict is `inconclusive` or `error`.
    pub gaps: Vec<String>,
    /// What the command prints.
    pub text: String,
    /// They examine the violations.
    pub next_commands: Vec<String>,
}

impl TestSummary {
    pub fn write_reports(&self, directory: &RunDirectory) -> io::Result<()> {
        let Self { kind, name, verdict, text, next_commands, .. } = self;
        let mut suite =
            TestSuite::new(escape_control_characters(format!("flushline {kind}-test {name}")));
        suite.add_test_cases([
            TestCase::new("check", build_status(NonSuccessKind::Failure, &self.violations)),
            TestCase::new("conclusive", build_status(NonSuccessKind::Error, &self.gaps)),
        ]);
        suite
            .set_time(Duration::from_secs_f64(self.wall_s))
            .set_system_out(escape_control_characters(text));
        let junit = quick_junit::Report::new("flushline").add_test_suite(suite).to_string();
        fs::write(directory.path().join("junit.xml"), junit.map_err(io::Error::other)?)?;

        let body = html! {
            header { h1 { span class={ "verdict " (verdict) } { (verdict) } " " (kind) " test " (name) } }
            section { pre style="white-space: pre-wrap" { (text) } }
            @if !next_commands.is_empty() {
                section { h2 { "Next steps" } @for command in next_commands { p { (render_command(command)) } } }
            }
        };
        let page = render_document(&format!("{verdict}: {kind} test {name}"), body);
        fs::write(directory.path().join("report.html"), escape_control_characters(page.0))
    }
}
