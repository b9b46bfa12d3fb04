//! One test case for the harness, for each promise and for each requirement. Some case fails
//! exactly if the verdict is not `pass`.

use std::fmt::Display;
use std::time::Duration;

use flushline_campaign::Report;
use flushline_faults::Promise;
use quick_junit::{NonSuccessKind, TestCase, TestCaseStatus, TestSuite};
use strum::IntoEnumIterator;

use crate::{PromiseVerdict, escape_control_characters, evaluate_promise};

pub fn build_junit_report(report: &Report) -> quick_junit::Report {
    let campaign = escape_control_characters(&report.campaign);
    let mut suite = TestSuite::new(format!("flushline {campaign}").trim_end());
    let mut add_case = |class: &str, name: &str, status| {
        let mut case = TestCase::new(escape_control_characters(name), status);
        case.set_classname(class);
        suite.add_test_case(case);
    };
    let append_advice = |mut problems: Vec<String>| {
        if !problems.is_empty() {
            problems.extend(report.advice.iter().map(|advice| format!("advice: {advice}")));
        }
        problems
    };
    add_case("harness", "run", build_status(NonSuccessKind::Error, &report.errors));
    add_case(
        "harness",
        "complete_history",
        build_status(NonSuccessKind::Error, &append_advice(report.gaps.clone())),
    );
    for promise in Promise::iter() {
        let status = match evaluate_promise(report, promise) {
            PromiseVerdict::Pass => TestCaseStatus::success(),
            PromiseVerdict::Unverified => TestCaseStatus::skipped(),
            PromiseVerdict::NotExercised => {
                let mut status = TestCaseStatus::skipped();
                status.set_message("not exercised");
                status
            }
            PromiseVerdict::Violated(violations) => {
                let mut status = build_status(NonSuccessKind::Failure, &violations);
                status.set_message(escape_control_characters(&violations[0].message));
                status
            }
        };
        add_case("promise", &promise.to_string(), status);
    }
    for result in &report.requirements {
        let problems = append_advice(Vec::from_iter((!result.is_met).then(|| result.to_string())));
        add_case("require", &result.key, build_status(NonSuccessKind::Failure, &problems));
    }
    let time = Duration::from_secs_f64(report.wall_s);
    suite.set_time(time).set_system_out(escape_control_characters(report));
    suite.add_property(("command", escape_control_characters(&report.command).as_str()));
    let mut junit = quick_junit::Report::new("flushline");
    junit.set_time(time).add_test_suite(suite);
    junit
}

/// Returns success if `problems` is empty.
pub fn build_status(kind: NonSuccessKind, problems: &[impl Display]) -> TestCaseStatus {
    let problems: Vec<_> = problems.iter().map(escape_control_characters).collect();
    let Some(first) = problems.first() else { return TestCaseStatus::success() };
    let mut status = TestCaseStatus::non_success(kind);
    status.set_message(first).set_description(problems.join("\n"));
    status
}
