//! Runs one case on one driver, and keeps its run directory if it fails.

use std::path::Path;
use std::time::Instant;

use anyhow::Context;
use flushline_campaign::{Campaign, Report, RunResults, Verdict};
use flushline_faults::Mutant;
use flushline_history::RunDirectory;
use flushline_sim::{Limits, build_failure_results, catch_panic, run_with_watchdog};

use crate::Case;
use crate::interpreter::Interpreter;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, strum::Display)]
#[strum(serialize_all = "lowercase")]
pub enum DriverKind {
    /// The deterministic simulator
    #[default]
    Sim,
    /// Real server processes on this machine
    Process,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct RunOptions {
    /// [`DriverKind::Process`] requires that the current executable is `flushline`.
    pub driver: DriverKind,
    /// By default, the one that the scenario sets, or 0.
    pub seed: Option<u64>,
    pub mutant: Option<Mutant>,
}

/// Runs `case` on the calling thread. `output_directory` must not exist, and afterwards it is a run
/// directory unless the verdict is `pass`.
pub fn run_case(
    case: &Case,
    options: RunOptions,
    output_directory: &Path,
) -> anyhow::Result<Report> {
    let campaign = case.campaign.resolve(options.seed.unwrap_or(case.campaign.seed))?;
    // A simulation repeats exactly, so only a failed one needs to write files.
    let is_simulated = options.driver == DriverKind::Sim;
    let mut first = is_simulated.then(|| build_report(case, &campaign, options, None));
    if let Some(report) = first.take_if(|report| report.verdict == Verdict::Pass) {
        return Ok(report);
    }
    let format_path = || output_directory.display().to_string();
    std::fs::create_dir(output_directory).with_context(format_path)?;
    let directory = RunDirectory::new(output_directory);
    // Repeating a hang would leave a second stuck thread.
    let report = first
        .filter(Report::has_hang)
        .unwrap_or_else(|| build_report(case, &campaign, options, Some(&directory)));
    match report.verdict {
        Verdict::Pass => std::fs::remove_dir_all(output_directory).with_context(format_path)?,
        _ => report.write_file(&directory).with_context(format_path)?,
    }
    Ok(report)
}

/// Runs `case` in the simulator with the seed that it sets, and writes no file.
pub fn simulate_case(case: &Case, mutant: Option<Mutant>) -> Report {
    build_report(case, &case.campaign, RunOptions { mutant, ..RunOptions::default() }, None)
}

fn build_report(
    case: &Case,
    campaign: &Campaign,
    options: RunOptions,
    directory: Option<&RunDirectory>,
) -> Report {
    let start_time = Instant::now();
    let results = if options.driver == DriverKind::Sim {
        let (case, campaign, directory) = (case.clone(), campaign.clone(), directory.cloned());
        run_with_watchdog(Limits::default(), move || {
            collect_results(&case, &campaign, options, directory.as_ref())
        })
    } else {
        catch_panic(|| collect_results(case, campaign, options, directory))
    };
    let results = results.unwrap_or_else(|panic| Ok(build_failure_results(panic)));
    let results = results.unwrap_or_else(|error| RunResults {
        errors: vec![format!("{error:#}")],
        ..RunResults::default()
    });
    let mut command = format!(
        "flushline scenario {} --row {} --driver {} --seed {}",
        flushline_campaign::quote_path(&case.path),
        case.row_number,
        options.driver,
        campaign.seed
    );
    command.extend(options.mutant.map(|mutant| format!(" --mutant {mutant}")));
    Report::new(campaign, RunResults { command, wall_time: start_time.elapsed(), ..results })
}

fn collect_results(
    case: &Case,
    campaign: &Campaign,
    options: RunOptions,
    directory: Option<&RunDirectory>,
) -> anyhow::Result<RunResults> {
    let mut data_loss_time = None;
    let mut results = if options.driver == DriverKind::Process {
        let directory = directory.expect("processes always have a run directory");
        flushline_runner::run_script(
            campaign,
            options.mutant,
            directory,
            case.has_load(),
            |driver| {
                Interpreter::new(case, campaign, driver)
                    .run_case()
                    .map(|time| data_loss_time = time)
            },
        )?
    } else {
        let mut simulate = || {
            flushline_sim::run_script(campaign, directory.cloned(), |driver| {
                Interpreter::new(case, campaign, driver)
                    .run_case()
                    .map(|time| data_loss_time = time)
            })
        };
        match options.mutant {
            Some(mutant) => mutant.activate_during(simulate)??,
            None => simulate()?,
        }
    };
    results.data_loss_time = data_loss_time;
    Ok(results)
}
