use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Context;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use flushline_agent::Inventory;
use flushline_campaign::quote_path;
use flushline_history::RunDirectory;
use flushline_runner::{
    EMBEDDED_CAMPAIGN, Packing, Resources, RunLimits, RunOptions, run_campaign,
};
use strum::VariantNames;

use super::campaign_arguments::{CampaignArguments, create_output_directory, write_reports};
use crate::exit::{Exit, reject_input};
use crate::print::ResultOutput;

const DEFAULT_OUTPUT_PARENT: &str = "flushline-runs";

/// Run a campaign on real processes, and check its history
#[derive(clap::Args)]
#[command(after_help = "Exit codes: 0 pass, 1 violation, 2 invalid input, 3 inconclusive, 4 error.

Examples:
  flushline run
  flushline run campaigns/nightly.toml --seed 7 --output night-7
  flushline run campaigns/nightly.toml --set load.ops_per_s=20000")]
pub struct Arguments {
    #[command(flatten)]
    campaign: CampaignArguments,

    /// Seeds the namespace, the load, the faults and the crash states [default: the campaign's]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,

    /// A new or empty directory for the report, the history and the crashes [default: flushline-runs/N]
    #[arg(long, value_name = "DIR")]
    output: Option<PathBuf>,

    /// Run on the agents that this file lists [default: this machine]
    #[arg(long, value_name = "FILE")]
    inventory: Option<PathBuf>,

    /// Inject the remaining faults after a violation
    #[arg(long)]
    continue_after_violation: bool,

    /// Record every input of each server, so that `replay --replica` can re-execute it
    #[arg(long)]
    record_inputs: bool,

    /// What to compress after a run without a failure: nothing, the crashes, or the
    /// crashes at a higher level
    #[arg(long, value_name = "MODE", default_value = "none")]
    #[arg(value_parser = PossibleValuesParser::new(Packing::VARIANTS).try_map(|name| name.parse::<Packing>()))]
    pack: Packing,

    /// End the run if one step makes no progress for this long
    #[arg(long, value_name = "N", default_value_t = 300)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..1 << 32))]
    hang_timeout_s: u64,

    /// End the run if the output directory exceeds this size
    #[arg(long, value_name = "N", default_value_t = 102_400)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..1 << 32))]
    max_output_mib: u64,

    /// Leave a larger history on the agents, and likewise the crash records with their base images
    #[arg(long, value_name = "N", default_value_t = 256, requires = "inventory")]
    #[arg(value_parser = clap::value_parser!(u64).range(..1 << 32))]
    max_download_mib: u64,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<Exit> {
        let start_time = Instant::now();
        let campaign = self.campaign.read_campaign(EMBEDDED_CAMPAIGN)?;
        let campaign =
            campaign.resolve(self.seed.unwrap_or(campaign.seed)).map_err(reject_input)?;
        let inventory = self.inventory.as_deref().map(Inventory::read_file);
        let inventory = inventory.transpose().map_err(reject_input)?;
        if campaign.schedule.external_faults && inventory.is_none() {
            return Err(reject_input("schedule.external_faults = true requires --inventory"));
        }
        if campaign.loses_machine() && inventory.is_none() {
            return Err(reject_input(
                "lost_machine requires --inventory or `flushline sim`, because the agents of the \
                 other machines replace its members",
            ));
        }
        if let Some(inventory) = &inventory {
            flushline_runner::check_foreign_disks(&campaign, inventory).map_err(reject_input)?;
        }
        let mut command =
            format!("{} --seed {}", self.campaign.format_command("run"), campaign.seed);
        if let Some(path) = &self.inventory {
            command += &format!(" --inventory {}", quote_path(path));
        }
        if self.record_inputs {
            if campaign.schedule.external_faults {
                return Err(reject_input(
                    "--record-inputs conflicts with schedule.external_faults = true",
                ));
            }
            command += " --record-inputs";
        }
        if self.continue_after_violation {
            command += " --continue-after-violation";
        }
        let directory = create_run_directory(self.output.as_deref())?;
        let needs = Resources::estimate_needs(&campaign, inventory.is_some());
        if let Some(warning) = Resources::read_available(directory.path())?.check_needs(needs)? {
            eprintln!("warning: {warning}");
        }
        let limits = RunLimits {
            hang_timeout: Duration::from_secs(self.hang_timeout_s),
            max_output_bytes: self.max_output_mib << 20,
        };
        let options = RunOptions {
            command,
            start_time,
            directory,
            inventory,
            mutant: self.campaign.mutant,
            continues_after_violation: self.continue_after_violation,
            records_inputs: self.record_inputs,
            max_download_bytes: self.max_download_mib << 20,
            packing: self.pack,
            limits,
            is_interrupted: install_signal_handler()?,
        };
        let report = run_campaign(&campaign, &options);
        write!(ResultOutput, "{:<16} {}\n{report}", "output", options.directory.path().display())?;
        write_reports(&report, &options.directory)?;
        Ok(report.verdict.into())
    }
}

/// Creates `output`, or else the next numbered directory.
pub fn create_run_directory(output: Option<&Path>) -> anyhow::Result<RunDirectory> {
    match output {
        Some(path) => create_output_directory(path),
        None => create_numbered_directory(Path::new(DEFAULT_OUTPUT_PARENT)).with_context(|| {
            format!("cannot create a directory in {DEFAULT_OUTPUT_PARENT}; pass --output")
        }),
    }
}

/// Creates the first of `parent/1`, `parent/2` and so on that does not exist.
fn create_numbered_directory(parent: &Path) -> io::Result<RunDirectory> {
    std::fs::create_dir_all(parent)?;
    let mut number = 1;
    loop {
        let path = parent.join(number.to_string());
        match std::fs::create_dir(&path) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => number += 1,
            result => return result.map(|()| RunDirectory::new(path)),
        }
    }
}

/// The first signal sets the returned flag, so that the run still writes a report. A second exits.
fn install_signal_handler() -> anyhow::Result<Arc<AtomicBool>> {
    let is_interrupted = Arc::new(AtomicBool::new(false));
    let flag = is_interrupted.clone();
    super::signals::set_termination_handler(move || {
        if flag.swap(true, Ordering::Relaxed) {
            std::process::exit(Exit::Error as i32);
        }
    })?;
    Ok(is_interrupted)
}
