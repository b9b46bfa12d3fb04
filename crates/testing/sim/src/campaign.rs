//! Runs one seed of a campaign in the simulator, and builds its report.

use std::time::Instant;

use flushline_campaign::{Campaign, CampaignError, Report, RunResults, drive_campaign};
use flushline_checker::{Rule, Violation};
use flushline_faults::Mutant;
use flushline_history::RunDirectory;
use flushline_store::StoreError;

use crate::random_campaign::generate_campaign;
use crate::watchdog::{Limits, run_with_watchdog};
use crate::{InputTrace, SimulationError, build_failure_results, run_script};

/// The campaign that `flushline sim` runs without a file.
pub const EMBEDDED_CAMPAIGN: &str = include_str!("../simulation.toml");

/// Returns the campaign that must detect `mutant`.
pub fn select_campaign(mutant: Mutant) -> Campaign {
    let text = if mutant.needs_leases() {
        include_str!("../simulation-leases.toml")
    } else if mutant.needs_data_or_acl_calls() {
        include_str!("../simulation-data-and-acls.toml")
    } else if mutant == Mutant::RefusalIgnoresPreparedReduction {
        include_str!("../simulation-late-decisions.toml")
    } else if mutant.needs_quotas() {
        include_str!("../simulation-quotas.toml")
    } else if mutant.needs_fences() {
        include_str!("../simulation-fences.toml")
    } else if mutant.needs_jobs() {
        include_str!("../simulation-changelog-and-locks.toml")
    } else {
        EMBEDDED_CAMPAIGN
    };
    Campaign::parse_text("embedded", text, &[]).expect("the embedded campaigns are valid")
}

#[derive(Clone, Debug, Default)]
pub struct RunOptions {
    /// The command line without its seed, for [`Report::command`].
    pub command: String,
    /// Needs a build with the `mutants` feature.
    pub mutant: Option<Mutant>,
    /// Replaces most values of the campaign with random valid ones.
    pub is_randomized: bool,
    /// An existing, empty directory for the history, the crash records and the report.
    pub output_directory: Option<RunDirectory>,
}

/// Runs `campaign` with `seed` on one thread. Fails only if the values that the seed
/// chooses from `[vary]` do not fit together; every other failure is in the report.
pub fn run_seed(
    campaign: &Campaign,
    seed: u64,
    options: &RunOptions,
) -> Result<Report, CampaignError> {
    Ok(build_report(campaign, seed, options, None)?.0)
}

/// Like [`run_seed`], and also returns the operations and faults of the run.
pub fn record_inputs(
    campaign: &Campaign,
    seed: u64,
    options: &RunOptions,
) -> Result<(Report, InputTrace), CampaignError> {
    let (report, inputs) = build_report(campaign, seed, options, Some(InputTrace::default()))?;
    Ok((report, inputs.unwrap_or_default()))
}

fn build_report(
    campaign: &Campaign,
    seed: u64,
    options: &RunOptions,
    mut inputs: Option<InputTrace>,
) -> Result<(Report, Option<InputTrace>), CampaignError> {
    let start_time = Instant::now();
    let resolve = if options.is_randomized { generate_campaign } else { Campaign::resolve };
    let campaign = resolve(campaign, seed)?;
    let outcome = run_with_watchdog(Limits::default(), {
        let (campaign, options) = (campaign.clone(), options.clone());
        move || Ok((simulate_campaign(&campaign, options, &mut inputs)?, inputs))
    });
    let (results, inputs) =
        outcome.flatten().unwrap_or_else(|message| (build_failure_results(message), None));
    let results = RunResults {
        command: format!("{} --seed {seed}", options.command),
        wall_time: start_time.elapsed(),
        ..results
    };
    let mut report = Report::new(&campaign, results);
    if let Some(Err(error)) =
        options.output_directory.as_ref().map(|directory| report.write_file(directory))
    {
        report.add_error(SimulationError::Io(error).to_string());
    }
    Ok((report, inputs))
}

fn simulate_campaign(
    campaign: &Campaign,
    options: RunOptions,
    inputs: &mut Option<InputTrace>,
) -> Result<RunResults, String> {
    let report_violation = |violation| {
        let mut results = RunResults::default();
        results.schedule.violations.push(violation);
        Ok(results)
    };
    let find_violation = || {
        crate::find_component_violation(campaign.seed)
            .or_else(|| crate::components::limits::find_violation(campaign.seed))
    };
    let component_violation = match options.mutant.filter(|mutant| mutant.is_in_component()) {
        Some(mutant) => {
            mutant.activate_during(find_violation).map_err(|error| error.to_string())?
        }
        None => find_violation(),
    };
    if let Some(violation) = component_violation {
        return report_violation(violation);
    }
    let simulate = || {
        let results = run_script(campaign, options.output_directory, |simulation| {
            simulation.cluster.recorder.inputs = inputs.take();
            drive_campaign(campaign, None, simulation)?;
            *inputs = simulation.cluster.recorder.inputs.take();
            Ok(())
        });
        results.or_else(|error| match error.downcast_ref() {
            // A disk in memory can only be too small, which is the campaign's mistake.
            Some(SimulationError::Load(cause)) if !matches!(cause, StoreError::NoSpace { .. }) => {
                report_violation(Violation::new(
                    Rule::ServerExit,
                    Default::default(),
                    error.to_string(),
                ))
            }
            _ => Err(error.to_string()),
        })
    };
    match options.mutant {
        Some(mutant) => mutant.activate_during(simulate).map_err(|error| error.to_string())?,
        None => simulate(),
    }
}

/// Whether the checker, as opposed to the scheduler, finds the promise of `mutant` violated.
pub fn is_mutant_detected(campaign: &Campaign, seed: u64, mutant: Mutant) -> bool {
    let options = RunOptions { mutant: Some(mutant), ..RunOptions::default() };
    let mut violations =
        run_seed(campaign, seed, &options).into_iter().flat_map(|report| report.violations);
    violations.any(|violation| {
        violation.promise == mutant.violated_promise()
            && !matches!(violation.rule, Rule::ServerExit | Rule::RecoveryTimeout)
    })
}
