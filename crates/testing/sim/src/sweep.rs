//! Runs a range of seeds in parallel and sums their reports.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Mutex;
use std::time::Instant;
use std::{fmt, io};

use flushline_campaign::{
    Campaign, CampaignError, Coverage, Operations, Report, Verdict, divide_count,
};
use flushline_checker::{Rule, Violation};
use flushline_faults::CrashPoint;
use flushline_history::RunDirectory;
use rayon::iter::{ParallelBridge, ParallelIterator};
use serde::{Serialize, Serializer};
use strum::IntoEnumIterator;

use crate::{RunOptions, run_seed};

/// A report keeps this many of the lowest failed seeds, and counts the others.
const MAX_LISTED_SEEDS: usize = 1000;
const MAX_PRINTED_SEEDS: usize = 10;

/// The sum over a range of seeds. Apart from times, it does not depend on the number of threads.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct SweepReport {
    /// The report of the seed whose run directory was written.
    #[serde(skip)]
    pub recorded_report: Option<Report>,
    /// `violation` if any seed has that verdict, and otherwise the most severe one.
    pub verdict: Verdict,
    #[serde(with = "flushline_protocol::decimal")]
    pub first_seed: u64,
    pub seed_count: u64,
    pub wall_s: f64,
    /// The sum of the seeds' wall times.
    pub thread_s: f64,
    /// One for each broken rule: by rule during the sweep, and by seed and time after it.
    pub violations: Vec<SweepViolation>,
    pub failed_seed_count: u64,
    /// The first problem of each seed that did not pass.
    pub failed_seeds: BTreeMap<u64, String>,
    pub failover_count: u64,
    pub spurious_election_count: u64,
    /// The lowest seeds with a spurious election.
    #[serde(serialize_with = "serialize_seeds")]
    pub spurious_election_seeds: BTreeSet<u64>,
    pub crash_count: u64,
    /// `per_s` is per second of wall time.
    pub operations: Operations,
    pub coverage: Coverage,
    /// The XOR of the seeds' trace digests.
    pub combined_trace_digest: String,
}

/// The violation in `seed`, the lowest of the `seed_count` that break the rule.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct SweepViolation {
    #[serde(flatten)]
    pub violation: Violation,
    pub command: String,
    #[serde(with = "flushline_protocol::decimal")]
    pub seed: u64,
    pub seed_count: u64,
}

fn serialize_seeds<S: Serializer>(seeds: &BTreeSet<u64>, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(seeds.iter().map(u64::to_string))
}

/// Runs `seeds` on the current rayon pool, and calls `report_progress` after each one. The output
/// directory receives the first seed with a violation, else the first failed one, else the first.
pub fn run_seeds(
    campaign: &Campaign,
    seeds: Range<u64>,
    options: &RunOptions,
    report_progress: impl FnMut(&SweepReport) + Send,
) -> Result<SweepReport, CampaignError> {
    let unrecorded_options = RunOptions { output_directory: None, ..options.clone() };
    let start_time = Instant::now();
    let mut sweep = SweepReport { first_seed: seeds.start, ..SweepReport::default() };
    sweep.coverage.crash_points = CrashPoint::iter().map(|point| (point.to_string(), 0)).collect();
    let state = Mutex::new((sweep, report_progress));
    // The thread of a hung seed keeps its core, and may go on allocating.
    let has_hung = || {
        let (sweep, _) = &*state.lock().expect("no thread panics with the lock");
        sweep.violations.iter().any(|entry| entry.violation.rule == Rule::Hang)
    };
    seeds.take_while(|_| !has_hung()).par_bridge().try_for_each(|seed| {
        let report = run_seed(campaign, seed, &unrecorded_options)?;
        let (sweep, report_progress) = &mut *state.lock().expect("no thread panics with the lock");
        sweep.wall_s = start_time.elapsed().as_secs_f64();
        sweep.add_findings(&report);
        sweep.add_measurements(report);
        report_progress(sweep);
        Ok(())
    })?;
    let (mut sweep, _) = state.into_inner().expect("no thread panics with the lock");
    sweep.violations.sort_by_key(|entry| (entry.seed, entry.violation.time));
    if let Some(directory) = &options.output_directory {
        let seed = sweep.select_recorded_seed();
        let recorded = run_seed(campaign, seed, options)?;
        let recording_error = recorded.errors.first().cloned();
        sweep.add_verdict(recorded.verdict);
        sweep.recorded_report = Some(recorded.clone());
        let write_error =
            sweep.write_file(recorded, directory).err().map(|error| error.to_string());
        if let Some(error) = recording_error.or(write_error) {
            sweep.verdict = Verdict::Error;
            sweep.failed_seeds.insert(seed, format!("error: {error}"));
        }
    }
    Ok(sweep)
}

impl SweepReport {
    fn add_verdict(&mut self, verdict: Verdict) {
        self.verdict = self.verdict.merge_independent(verdict);
    }

    fn select_recorded_seed(&self) -> u64 {
        let violating_seed = self.violations.iter().map(|violation| violation.seed).min();
        violating_seed.or(self.failed_seeds.keys().next().copied()).unwrap_or(self.first_seed)
    }

    fn add_findings(&mut self, report: &Report) {
        self.add_verdict(report.verdict);
        if let Some((label, text)) = report.list_problems().next() {
            self.failed_seed_count += 1;
            self.failed_seeds.insert(report.seed, format!("{label}: {text}"));
            if self.failed_seeds.len() > MAX_LISTED_SEEDS {
                self.failed_seeds.pop_last();
            }
        }
        if report.spurious_election_count > 0 {
            self.spurious_election_seeds.insert(report.seed);
            if self.spurious_election_seeds.len() > MAX_PRINTED_SEEDS {
                self.spurious_election_seeds.pop_last();
            }
        }
        for violation in report.violations.iter().filter(|_| report.verdict == Verdict::Violation) {
            let Report { seed, ref command, .. } = *report;
            let build_entry = |seed_count| SweepViolation {
                violation: violation.clone(),
                command: command.clone(),
                seed,
                seed_count,
            };
            match self
                .violations
                .binary_search_by_key(&violation.rule, |entry| entry.violation.rule)
            {
                Err(index) => self.violations.insert(index, build_entry(1)),
                Ok(index) if self.violations[index].seed < seed => {
                    self.violations[index].seed_count += 1
                }
                Ok(index) => {
                    self.violations[index] = build_entry(self.violations[index].seed_count + 1)
                }
            }
        }
    }

    /// Writes the report of the recorded seed, with the sums in place of its own values.
    fn write_file(&self, recorded: Report, directory: &RunDirectory) -> io::Result<()> {
        let mut fields = serde_json::Map::new();
        let recorded = Report { trace_digest: None, ..recorded };
        for value in [serde_json::to_value(recorded)?, serde_json::to_value(self)?] {
            fields.append(&mut serde_json::from_value(value)?);
        }
        std::fs::write(directory.report_path(), serde_json::to_string_pretty(&fields)? + "\n")
    }

    fn add_measurements(&mut self, report: Report) {
        self.seed_count += 1;
        self.thread_s += report.wall_s;
        self.failover_count += report.failover_count;
        self.spurious_election_count += report.spurious_election_count;
        self.crash_count += report.crashes.len() as u64;

        self.operations += report.operations;
        self.operations.per_s = divide_count(self.operations.completed, self.wall_s);

        self.coverage.merge(report.coverage);
        let digests = [&self.combined_trace_digest, &report.trace_digest.unwrap_or_default()];
        let [combined, added] = digests.map(|digest| u64::from_str_radix(digest, 16).unwrap_or(0));
        self.combined_trace_digest = format!("{:016x}", combined ^ added);
    }
}

impl fmt::Display for SweepReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut write_row = |label: &str, text: String| writeln!(formatter, "{label:<16} {text}");
        for (point, count) in &self.coverage.crash_points {
            write_row("crash point", format!("{point:<30} fired {count} times"))?;
        }
        let rate = divide_count(self.failover_count, self.thread_s);
        write_row("seeds", format!("{} run, {} failed", self.seed_count, self.failed_seed_count))?;
        write_row(
            "failovers",
            format!("{} verified, {rate:.0}/s per thread", self.failover_count),
        )?;
        let seeds = self.spurious_election_seeds.iter().map(|seed| format!(", seed {seed}"));
        let seeds: String = seeds.collect();
        write_row("elections", format!("{} spurious{seeds}", self.spurious_election_count))?;
        write_row("crashes", format!("{} disks", self.crash_count))?;
        write_row("operations", format!("{} checked", self.operations.checked))?;
        write_row("without result", self.operations.describe_failures())?;
        self.coverage.describe_groups().try_for_each(|(label, text)| write_row(label, text))?;
        for (seed, problem) in self.failed_seeds.iter().take(MAX_PRINTED_SEEDS) {
            write_row(&format!("seed {seed}"), problem.clone())?;
        }
        for SweepViolation { violation, command, seed_count, .. } in &self.violations {
            let Violation { promise, rule, .. } = violation;
            write_row("violation", format!("{promise} ({rule}) in {seed_count} seeds: {command}"))?;
        }
        write_row("verdict", format!("{} after {:.1} s", self.verdict, self.wall_s))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn error_of_one_seed_outranks_every_verdict_but_a_violation() {
        use Verdict::*;
        for (verdicts, expected) in [
            ([Error, Violation, Pass], Violation),
            ([Violation, Error, Inconclusive], Violation),
            ([Inconclusive, Error, Pass], Error),
            ([Pass, Inconclusive, Pass], Inconclusive),
        ] {
            let mut sweep = SweepReport::default();
            verdicts.into_iter().for_each(|verdict| sweep.add_verdict(verdict));
            assert_eq!(sweep.verdict, expected, "{verdicts:?}");
        }
    }
}
