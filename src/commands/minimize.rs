use std::io::Write;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use flushline_campaign::Campaign;
use flushline_history::RunDirectory;
use flushline_triage::minimize::{Minimizer, Reproducer, SeedEvent, scale_down_campaign};

use super::explain::RecordedReport;
use super::report_file::read_report;
use crate::exit::{Exit, reject_input};

/// Each file of the initial namespace becomes a step, so a larger simulation is scaled down too.
const MAX_TRANSCRIBED_FILE_COUNT: u64 = 10_000;

/// Reduce a failed run to a short scenario that breaks the same rule
///
/// Prints the scenario. For a run on real processes, it first searches for the violation in the
/// simulator, with the faults of that run on a small cluster. Exits with 3 if it finds no reproducer.
#[derive(clap::Args)]
#[command(after_help = "Example:
  flushline sim --seed 7 --mutant early-vote --output seed-7
  flushline minimize seed-7 > short.scenario
  flushline scenario short.scenario --mutant early-vote")]
pub struct Arguments {
    /// The output directory of `run` or `sim`
    #[arg(value_name = "DIR")]
    directory: PathBuf,

    /// A promise or a rule [default: the first violation]
    #[arg(long, value_name = "NAME")]
    violation: Option<String>,

    /// The most seeds to search, starting at that of the run
    #[arg(long, value_name = "N", default_value = "500")]
    max_seeds: NonZeroUsize,

    /// Stop after this time, and print the shortest scenario so far
    #[arg(long, value_name = "SECONDS", default_value_t = 300)]
    timeout: u32,

    /// The number of threads; affects the result only through timeouts [default: the number of cores]
    #[arg(long, value_name = "N")]
    jobs: Option<NonZeroUsize>,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<Exit> {
        let start_time = Instant::now();
        let directory = RunDirectory::new(&self.directory);
        let report: RecordedReport = read_report(&directory)?;
        let rule = report.select_rule(self.violation.as_deref())?;
        let subcommand = parse_subcommand(report.command.as_deref().unwrap_or_default())?;
        let mutant = report.parse_mutant()?;
        let mut campaign =
            Campaign::read_file(&directory.campaign_path(), &[]).map_err(reject_input)?;
        if subcommand == "run" || campaign.namespace.files > MAX_TRANSCRIBED_FILE_COUNT {
            campaign = scale_down_campaign(&campaign);
            eprintln!(
                "searching for {rule} in the simulator, on {} shards",
                campaign.cluster.shards
            );
        }
        let deadline = start_time + Duration::from_secs(self.timeout.into());
        let accepts_whole_promise = self.violation == Some(rule.promise().to_string());
        let minimizer = Minimizer { rule, accepts_whole_promise, mutant, deadline };
        let name = self.violation.clone().unwrap_or_else(|| rule.to_string());
        let thread_count = self.jobs.map_or(0, usize::from);
        rayon::ThreadPoolBuilder::new().num_threads(thread_count).build_global()?;
        let (mut passed_count, mut failed_count) = (0, 0);
        let report_event = |seed, event| match event {
            SeedEvent::Passed => passed_count += 1,
            SeedEvent::NotReproduced => {
                failed_count += 1;
                eprintln!("seed {seed} breaks {name}, but its transcription as a scenario did not");
            }
            SeedEvent::Reproduced { step_count } => {
                let elapsed_s = start_time.elapsed().as_secs_f64();
                eprintln!("seed {seed}: {step_count} steps after {elapsed_s:.1} s");
            }
        };
        let reproducer = minimizer
            .find_reproducer(&campaign, self.max_seeds.get(), report_event)
            .map_err(reject_input)?;
        let Some(Reproducer { script, rule, seed, original_step_count, has_timed_out }) =
            reproducer
        else {
            eprintln!(
                "no reproducer found: {failed_count} of {} simulated seeds break {name}; \
                 --max-seeds and --timeout extend the search",
                passed_count + failed_count
            );
            return Ok(Exit::Inconclusive);
        };
        if has_timed_out {
            eprintln!("stopped at --timeout {}; a shorter scenario may exist", self.timeout);
        }
        if script.damages_majority() {
            eprintln!(
                "warning: the scenario damages the disks of a majority of one shard, \
                 so a correct build may lose data in it too"
            );
        }
        write!(
            std::io::stdout(),
            "# Violates {} ({rule}) in {} steps, reduced from {original_step_count} of seed {seed}.\n\
             # Reproduce: flushline scenario FILE{}\n{script}",
            rule.promise(),
            script.count_steps(),
            mutant.map_or_else(String::new, |mutant| format!(" --mutant {mutant}")),
        )?;
        Ok(Exit::Success)
    }
}

/// Returns the subcommand of the command line in a report.
fn parse_subcommand(command: &str) -> anyhow::Result<String> {
    let words = shlex::split(command).unwrap_or_default();
    let subcommand = words.get(1).filter(|word| ["run", "sim"].contains(&word.as_str()));
    subcommand.cloned().ok_or_else(|| {
        reject_input(format!("expected the output of `run` or `sim`, found that of `{command}`"))
    })
}
