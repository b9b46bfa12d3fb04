use std::io::{self, Write};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use flushline_campaign::{Report, Verdict};
use flushline_faults::Mutant;
use flushline_scenario::{Case, DriverKind, RunOptions, read_cases, run_case};
use rayon::prelude::*;

use super::campaign_arguments::{build_mutant_parser, write_reports};
use super::run::create_run_directory;
use crate::exit::{Exit, reject_input};
use crate::print::ResultOutput;

/// Servers use production timeouts, so clusters must not compete for cores.
const CORES_PER_CLUSTER: usize = 4;

/// Run scripted operations and faults, and check the results and the history
#[derive(clap::Args)]
#[command(after_help = "A scenario file:
  matrix failed = s0.leader | s0
  s0: stall-flush
  c1: create /f --async -> provisional
  $failed: power-off --strategy lose-all
  recover
  c1: fsync
  c2: readdir / -> names=f

Examples:
  flushline scenario scenarios
  flushline scenario scenarios/replay --driver process
  flushline scenario scenarios/cross-shard/rename-four-shards.scenario --row 17 --seed 3")]
pub struct Arguments {
    /// Scenario files, or directories to search for *.scenario
    #[arg(value_name = "PATH", required = true)]
    paths: Vec<PathBuf>,

    #[arg(long, value_enum, default_value_t)]
    driver: DriverKind,

    /// Seeds the crash states and, in the simulator, all timing [default: 0]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,

    /// Run only these rows of each file's matrix, numbered from 1
    #[arg(long = "row", value_name = "N,...", value_delimiter = ',')]
    rows: Vec<usize>,

    /// Parse the files and list their rows, without running them
    #[arg(long)]
    list: bool,

    /// The number of cases that run at once [default: one per core, or per 4 cores on processes]
    #[arg(long, value_name = "N")]
    jobs: Option<NonZeroUsize>,

    /// A new or empty directory for the run directories of failed cases [default: flushline-runs/N]
    #[arg(long, value_name = "DIR")]
    output: Option<PathBuf>,

    /// Activate a seeded bug from `flushline mutants`; needs a build with `--features mutants`
    #[arg(long, value_name = "NAME", hide_possible_values = true, value_parser = build_mutant_parser())]
    mutant: Option<Mutant>,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<Exit> {
        let start_time = Instant::now();
        let cases = self.select_cases()?;
        if self.list {
            cases.iter().try_for_each(|case| writeln!(ResultOutput, "{case}"))?;
            return Ok(Exit::Success);
        }
        let options = RunOptions { driver: self.driver, seed: self.seed, mutant: self.mutant };
        let output = create_run_directory(self.output.as_deref())?;
        // The thread of a hung case keeps its core, and may go on allocating.
        let has_hung = AtomicBool::new(false);
        let run_and_print = |(number, case): (usize, &Case)| {
            let name = case.path.file_stem().unwrap_or_default().display();
            let directory = output.path().join(format!("{number}-{name}"));
            let report = run_case(case, options, &directory)?;
            has_hung.fetch_or(report.has_hang(), Ordering::Relaxed);
            if report.verdict != Verdict::Pass {
                write_reports(&report, &flushline_history::RunDirectory::new(&directory))?;
            }
            print_result(case, &report, &directory)?;
            anyhow::Ok((report.verdict, report.operations.checked, report.crashes.len()))
        };
        let pool = rayon::ThreadPoolBuilder::new().num_threads(self.count_jobs()?).build()?;
        let results: Vec<_> = pool.install(|| {
            let cases = (1..).zip(&cases).take_while(|_| !has_hung.load(Ordering::Relaxed));
            cases.par_bridge().map(run_and_print).collect::<anyhow::Result<_>>()
        })?;
        let passed_count = results.iter().filter(|result| result.0 == Verdict::Pass).count();
        if passed_count == cases.len() && self.output.is_none() {
            // Removing the parent fails if it holds other runs.
            _ = output.path().ancestors().take(2).try_for_each(std::fs::remove_dir);
        }
        writeln!(
            ResultOutput,
            "{passed_count} passed, {} failed; checked {} operations and {} crashes",
            cases.len() - passed_count,
            results.iter().map(|result| result.1).sum::<u64>(),
            results.iter().map(|result| result.2).sum::<usize>(),
        )?;
        eprintln!("finished in {:.1} s", start_time.elapsed().as_secs_f64());
        Ok(results
            .iter()
            .map(|result| result.0)
            .fold(Verdict::Pass, Verdict::merge_independent)
            .into())
    }

    fn select_cases(&self) -> anyhow::Result<Vec<Case>> {
        if self.mutant.is_some() {
            Mutant::check_available().map_err(reject_input)?;
        }
        let mut selected = Vec::new();
        for path in &self.paths {
            super::examples::check_example_exists(path)?;
            let mut cases = read_cases(path).map_err(reject_input)?;
            let path = path.display();
            let row_count = cases.iter().map(|case| case.row_number).max();
            let row_count =
                row_count.ok_or_else(|| reject_input(format!("{path}: no *.scenario file")))?;
            if let Some(row) = self.rows.iter().find(|row| !(1..=row_count).contains(row)) {
                return Err(reject_input(format!(
                    "{path}: expected --row 1 to {row_count}, found {row}"
                )));
            }
            cases.retain(|case| self.rows.is_empty() || self.rows.contains(&case.row_number));
            selected.extend(cases);
        }
        Ok(selected)
    }

    fn count_jobs(&self) -> io::Result<usize> {
        let core_count = std::thread::available_parallelism()?.get();
        Ok(match (self.jobs, self.driver) {
            (Some(count), _) => count.get(),
            (None, DriverKind::Sim) => core_count,
            (None, DriverKind::Process) => core_count.div_ceil(CORES_PER_CLUSTER),
        })
    }
}

fn print_result(case: &Case, report: &Report, directory: &Path) -> anyhow::Result<()> {
    // The lock keeps the lines of one case together.
    let (mut output, _lock) = (ResultOutput, std::io::stdout().lock());
    writeln!(output, "{} {case}", report.verdict)?;
    for violation in &report.violations {
        writeln!(output, "  {}: {}", violation.rule, violation.message)?;
    }
    let missed = report
        .requirements
        .iter()
        .filter(|requirement| !requirement.is_met)
        .map(ToString::to_string);
    let gaps = report.gaps.iter().filter(|_| report.violations.is_empty());
    for message in report.errors.iter().chain(gaps).cloned().chain(missed) {
        writeln!(output, "  {message}")?;
    }
    if report.verdict != Verdict::Pass {
        writeln!(
            output,
            "  Explain:   flushline explain {}",
            flushline_campaign::quote_path(directory)
        )?;
        writeln!(output, "  Reproduce: {}", report.command)?;
    }
    Ok(())
}
