use std::collections::BTreeSet;
use std::io::Write;
use std::path::{Path, PathBuf};

use flushline_campaign::{
    MachineContents, RequirementResult, Starvation, Verdict, filter_violations_after_data_loss,
    quote_path,
};
use flushline_checker::{CheckReport, Measurements, Rule, Violation};
use flushline_faults::Mutant;
use flushline_history::RunDirectory;
use flushline_protocol::Timestamp;

use super::report_file::read_report;
use crate::exit::{Exit, reject_input};
use crate::print::ResultOutput;

/// Show the events that led to each violation of a run
#[derive(clap::Args)]
#[command(after_help = "Notation:
  s1r0  replica 0 of shard 1     c3#7  request 7 of client 3     2:15  term 2, LSN 15
  i1.9  inode 9 of shard 1       t0.4  the transaction first prepared at LSN 4 of shard 0

Example:
  flushline sim --seed 7 --mutant early-vote --output seed-7
  flushline explain seed-7")]
pub struct Arguments {
    /// The output directory of `run` or `sim`
    #[arg(value_name = "DIR")]
    directory: PathBuf,

    /// Show only the first violation of this promise or rule
    #[arg(long, value_name = "NAME")]
    violation: Option<String>,
}

/// The fields of `report.json` that the checker's commands use.
#[derive(serde::Deserialize)]
pub struct RecordedReport {
    verdict: Verdict,
    pub command: Option<String>,
    violations: Vec<RecordedViolation>,
    /// Absent from the reports of earlier releases.
    harness_rules: Option<BTreeSet<Rule>>,
    data_loss_time: Option<Timestamp>,
    pub measurements: Option<Measurements>,
    #[serde(default)]
    pub requirements: Vec<RequirementResult>,
    #[serde(default)]
    pub errors: Vec<String>,
    abort_reason: Option<String>,
    unexplained_outage: Option<String>,
    #[serde(default)]
    pub starvation: Vec<Starvation>,
    #[serde(default)]
    pub machines: Vec<MachineContents>,
}

/// The report of several seeds has a command for each violation, and no measurements.
#[derive(serde::Deserialize)]
struct RecordedViolation {
    #[serde(flatten)]
    violation: Violation,
    command: Option<String>,
}

impl RecordedReport {
    /// Adds the findings that the history does not show, because the harness itself observed them.
    pub fn add_harness_findings(&self, check: &mut CheckReport) {
        filter_violations_after_data_loss(check, self.data_loss_time);
        let found_rules: BTreeSet<_> = check.violations.iter().map(|found| found.rule).collect();
        let violations = self.violations.iter().filter(|recorded| {
            let rule = &recorded.violation.rule;
            self.harness_rules.as_ref().is_none_or(|rules| rules.contains(rule))
                && !found_rules.contains(rule)
                && self.find_other_command(recorded).is_none()
        });
        check.violations.extend(violations.map(|recorded| recorded.violation.clone()));
        let missed = self.requirements.iter().filter(|result| !result.is_met);
        check.gaps.extend(missed.map(ToString::to_string));
        let reasons = self.errors.iter().chain(&self.abort_reason).chain(&self.unexplained_outage);
        check.gaps.extend(reasons.cloned());
    }

    /// Returns how many records the run has checked.
    pub fn get_record_count(&self) -> u64 {
        self.measurements.as_ref().map_or(0, |measurements| measurements.record_count)
    }

    /// Returns the mutant of the recorded command, or an error if this build lacks it.
    pub fn parse_mutant(&self) -> anyhow::Result<Option<Mutant>> {
        let words = self.command.as_deref().and_then(shlex::split).unwrap_or_default();
        let name = words.iter().skip_while(|word| *word != "--mutant").nth(1);
        let mutant = name.map(|name| {
            Mutant::check_available().map_err(reject_input)?;
            name.parse().map_err(|_| reject_input(format!("this build has no mutant {name}")))
        });
        mutant.transpose()
    }

    /// Returns the command of the seed of `recorded`, unless the directory holds that seed.
    fn find_other_command<'a>(&self, recorded: &'a RecordedViolation) -> Option<&'a String> {
        recorded.command.as_ref().filter(|&command| Some(command) != self.command.as_ref())
    }

    /// Returns the rule of the first violation of the promise or rule `name`, in any seed.
    pub fn select_rule(&self, name: Option<&str>) -> anyhow::Result<Rule> {
        Ok(self.select_in_any_seed(name)?.violation.rule)
    }

    /// Returns the first violation of the promise or rule `name`, or without it the first of all.
    /// It is in the history that the directory holds.
    pub fn select_violation(&self, name: Option<&str>) -> anyhow::Result<&Violation> {
        let recorded = self.select_in_any_seed(name)?;
        match self.find_other_command(recorded) {
            None => Ok(&recorded.violation),
            Some(command) => Err(reject_input(format!(
                "the directory holds a seed that does not break {}; record one that does with \
                 `{command} --output DIR`",
                recorded.violation.rule
            ))),
        }
    }

    /// Returns the violations of the directory's own seed in the order of time, and then the others.
    fn list_violations(&self) -> Vec<&RecordedViolation> {
        let mut violations = Vec::from_iter(&self.violations);
        violations
            .sort_by_key(|recorded| (self.find_other_command(recorded), recorded.violation.time));
        violations
    }

    fn select_in_any_seed(&self, name: Option<&str>) -> anyhow::Result<&RecordedViolation> {
        let violations = self.list_violations().into_iter();
        let list_names = |RecordedViolation { violation, .. }: &RecordedViolation| {
            [violation.promise.to_string(), violation.rule.to_string()]
        };
        let is_selected = |recorded: &&RecordedViolation| {
            name.is_none_or(|name| list_names(recorded).contains(&name.into()))
        };
        violations.clone().find(is_selected).ok_or_else(|| {
            let names: BTreeSet<_> = violations.flat_map(list_names).collect();
            reject_input(match name.filter(|_| !names.is_empty()) {
                Some(name) => format!("--violation: expected one of {names:?}, found {name}"),
                None => format!("the run has no violation; its verdict is {}", self.verdict),
            })
        })
    }
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<Exit> {
        explain_directory(&self.directory, self.violation.as_deref())?;
        Ok(Exit::Success)
    }
}

pub fn explain_directory(directory: &Path, violation_name: Option<&str>) -> anyhow::Result<()> {
    let mut report: RecordedReport = read_report(&RunDirectory::new(directory))?;
    if violation_name.is_some() {
        let rule = report.select_rule(violation_name)?;
        report.violations.retain(|recorded| recorded.violation.rule == rule);
    }
    let mut output = ResultOutput;
    if report.violations.is_empty() {
        writeln!(output, "No violation; the verdict is {}.", report.verdict)?;
    }
    if report.violations.len() > 1 {
        let count = report.violations.len();
        writeln!(output, "{count} rules were broken. The first often causes the others.\n")?;
    }
    let directory = quote_path(directory);
    for recorded @ RecordedViolation { violation, command } in report.list_violations() {
        writeln!(output, "{violation}")?;
        if report.find_other_command(recorded).is_some() {
            writeln!(output, "  It is from another seed than the one that this directory holds.")?;
        } else if let Some(crash) = &violation.crash {
            writeln!(
                output,
                "  Crash image: flushline replay {directory} --crash {}",
                crash.crash_id
            )?;
        }
        if let Some(command) = command.as_ref().or(report.command.as_ref()) {
            writeln!(output, "  Reproduce:   {command}\n")?;
        }
    }
    Ok(())
}
