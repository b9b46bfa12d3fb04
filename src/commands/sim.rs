use std::io::Write;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::path::PathBuf;

use anyhow::Context;
use flushline_campaign::{Campaign, Verdict};
use flushline_sim::{EMBEDDED_CAMPAIGN, RunOptions, SweepReport, run_seed, run_seeds};

use super::campaign_arguments::{CampaignArguments, create_output_directory, write_reports};
use crate::exit::{Exit, reject_input};
use crate::print::ResultOutput;

const PROGRESS_INTERVAL_S: f64 = 5.0;

/// Run a campaign in the deterministic simulator
#[derive(clap::Args)]
#[command(after_help = "Examples:
  flushline sim --seeds 0..1000
  flushline sim --seed 7 --set cluster.replicas=5 --output seed-7
  FLUSHLINE_LOG=flushline_sim=trace flushline sim --seed 7    # prints every event and message")]
pub struct Arguments {
    #[command(flatten)]
    campaign: CampaignArguments,

    /// Run one seed [default: the seed of the campaign]
    #[arg(long, value_name = "N", conflicts_with = "seeds")]
    seed: Option<u64>,

    /// Run the seeds from A up to but excluding B
    #[arg(long, value_name = "A..B", value_parser = parse_seed_range)]
    seeds: Option<Range<u64>>,

    /// Give each seed random valid hardware, store sizes, load and faults; this tests the harness
    #[arg(long, conflicts_with = "overrides")]
    randomize: bool,

    /// The number of seeds that run at once [default: the number of cores]
    #[arg(long, value_name = "N")]
    jobs: Option<NonZeroUsize>,

    /// Write a run directory; with --seeds, that of a failed seed, with the summed report
    #[arg(long, value_name = "DIR")]
    output: Option<PathBuf>,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<Exit> {
        let campaign = self.campaign.read_campaign(EMBEDDED_CAMPAIGN)?;
        if campaign.schedule.external_faults {
            return Err(reject_input(
                "schedule.external_faults = true requires `flushline run --inventory`",
            ));
        }
        let flag = if self.randomize { " --randomize" } else { "" };
        let options = RunOptions {
            command: self.campaign.format_command("sim") + flag,
            is_randomized: self.randomize,
            mutant: self.campaign.mutant,
            output_directory: self.output.as_deref().map(create_output_directory).transpose()?,
        };
        let verdict = if let Some(seeds) = self.seeds {
            run_sweep(&campaign, seeds, self.jobs, &options)?
        } else {
            let seed = self.seed.unwrap_or(campaign.seed);
            let report = run_seed(&campaign, seed, &options).map_err(reject_input)?;
            write!(ResultOutput, "{report}")?;
            if let Some(directory) = &options.output_directory {
                write_reports(&report, directory)?;
            }
            report.verdict
        };
        Ok(verdict.into())
    }
}

fn run_sweep(
    campaign: &Campaign,
    seeds: Range<u64>,
    job_count: Option<NonZeroUsize>,
    options: &RunOptions,
) -> anyhow::Result<Verdict> {
    let builder = rayon::ThreadPoolBuilder::new().num_threads(job_count.map_or(0, usize::from));
    let pool = builder.build().context("cannot start the threads for --jobs")?;
    let total_count = seeds.end - seeds.start;
    let mut next_progress_s = PROGRESS_INTERVAL_S;
    let print_progress = |sweep: &SweepReport| {
        if sweep.wall_s >= next_progress_s {
            next_progress_s = sweep.wall_s + PROGRESS_INTERVAL_S;
            let first_failed = sweep.failed_seeds.keys().next();
            eprintln!(
                "{} of {total_count} seeds, {} failovers, {} failed{}",
                sweep.seed_count,
                sweep.failover_count,
                sweep.failed_seed_count,
                first_failed.map_or(String::new(), |seed| format!(" (first: seed {seed})"))
            );
        }
    };
    let sweep = pool.install(|| run_seeds(campaign, seeds, options, print_progress));
    let sweep = sweep.map_err(reject_input)?;
    write!(ResultOutput, "{sweep}")?;
    if let (Some(report), Some(directory)) = (&sweep.recorded_report, &options.output_directory) {
        write_reports(report, directory)?;
    }
    Ok(sweep.verdict)
}

fn parse_seed_range(text: &str) -> Result<Range<u64>, &'static str> {
    let parse_bounds = || {
        let (start, end) = text.split_once("..")?;
        Some(start.parse().ok()?..end.parse().ok()?)
    };
    let range = parse_bounds().filter(|range| !range.is_empty());
    range.ok_or("expected A..B with integers A < B, such as 0..500")
}
