//! Every rule has a history that breaks it, and a nearly equal one that breaks nothing.

mod backups;
mod changelog;
mod client_order;
mod consensus;
mod deferred;
mod disks;
mod fences;
mod forced_starts;
mod leases;
mod notices;
mod output;
mod paths;
mod quotas;
mod results;
mod sessions;
mod stripes;
mod transactions;
mod witnesses;

use flushline_checker::{CheckReport, Rule};
use flushline_protocol::Timestamp;
use strum::IntoEnumIterator;

use crate::builder::{History, build_immediate_spill};
use crate::streams::{
    LONG_WINDOW, SHORT_WINDOW, check_on_nodes, check_streams, merge_applied_entries,
};

/// Turns each scenario into a test that runs it without and with its fault.
macro_rules! define_scenarios {
    ($($rule:ident: $name:ident),* $(,)?) => {
        pub const RULES: &[flushline_checker::Rule] = &[$(flushline_checker::Rule::$rule),*];

        mod detects {
            $(
                #[test]
                fn $name() {
                    crate::rules::assert_detected(flushline_checker::Rule::$rule, super::$name);
                }
            )*
        }
    };
}
use define_scenarios;

fn assert_detected(rule: Rule, write_scenario: fn(&mut History, bool)) {
    let [correct, faulty] = [false, true].map(|is_faulty| {
        let mut history = History::new();
        write_scenario(&mut history, is_faulty);
        let report = history.check_history();
        assert_eq!(check_streams(&history), report, "streams in files");
        assert_eq!(check_on_nodes(&history, SHORT_WINDOW, drop), report, "several nodes");
        let long_report = check_on_nodes(&history, LONG_WINDOW, drop);
        assert_eq!(list_rules(&long_report), list_rules(&report), "long windows");
        history.spill = Some(build_immediate_spill());
        assert_eq!(history.check_history(), report, "cold records");
        merge_applied_entries(&mut history);
        let rules = Vec::from_iter(report.violations.iter().map(|violation| violation.rule));
        assert_eq!(history.list_broken_rules(), rules, "ranges of applied entries");
        report.violations
    });
    assert_eq!(correct, [], "the correct history must break no rule");
    let rules: Vec<_> = faulty.iter().map(|violation| violation.rule).collect();
    assert_eq!(rules, [rule], "{faulty:#?}");
    let evidence = &faulty[0].evidence;
    assert!(!evidence.is_empty() && evidence.is_sorted_by_key(|step| step.time));
    assert!(faulty[0].to_string().lines().count() <= 20, "{}", faulty[0]);
}

#[test]
fn every_rule_has_a_scenario() {
    let scheduler_rules =
        &[Rule::ServerExit, Rule::RecoveryTimeout, Rule::ScenarioResult, Rule::ScenarioTimeout];
    let covered = [
        // The simulations of components report these.
        &[Rule::WrongRepair, Rule::WrongControl, Rule::WrongStoreSize, Rule::BrokenLimit][..],
        backups::RULES,
        changelog::RULES,
        client_order::RULES,
        consensus::RULES,
        deferred::RULES,
        disks::RULES,
        fences::RULES,
        leases::RULES,
        notices::RULES,
        output::RULES,
        paths::RULES,
        quotas::RULES,
        results::RULES,
        forced_starts::RULES,
        sessions::RULES,
        stripes::RULES,
        transactions::RULES,
        witnesses::RULES,
        scheduler_rules,
        // The simulator reports and tests it.
        &[Rule::Hang],
    ];
    let missing: Vec<_> = Rule::iter().filter(|rule| !covered.concat().contains(rule)).collect();
    assert_eq!(missing, []);
}

fn list_rules(report: &CheckReport) -> Vec<(Rule, Timestamp)> {
    report.violations.iter().map(|violation| (violation.rule, violation.time)).collect()
}
