//! Runs one seed of a campaign in the simulator, and builds its report.

use std::time::{Duration, Instant};

use flushline_campaign::{Campaign, CampaignError, Report, RunResults, drive_campaign};
use flushline_checker::{Rule, Violation};
use flushline_faults::Mutant;
use flushline_history::RunDirectory;

use crate::random_campaign::generate_campaign;
use crate::watchdog::run_with_watchdog;
use crate::{InputTrace, SimulationError, run_script};

/// The campaign that `flushline sim` runs without a file.
pub const EMBEDDED_CAMPAIGN: &str = include_str!("../simulation.toml");

/// In wall time. It also covers loading the namespace and the final check.
const EVENT_TIMEOUT: Duration = Duration::from_secs(300);
const TESTED_DIRECTORIES: [&str; 2] = ["crates/service/", "crates/client/"];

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
    let outcome = run_with_watchdog(EVENT_TIMEOUT, {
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

/// A panic in the service or in a client core is a violation. Any other failure is the harness's.
fn build_failure_results(message: String) -> RunResults {
    let location = message.strip_prefix("panicked at ").and_then(|text| text.split(':').next());
    if !location
        .is_some_and(|path| TESTED_DIRECTORIES.iter().any(|directory| path.starts_with(directory)))
    {
        return RunResults { errors: vec![message], ..Default::default() };
    }
    let mut results = RunResults::default();
    results.schedule.violations.push(Violation::new(Rule::ServerExit, Default::default(), message));
    results
}

fn simulate_campaign(
    campaign: &Campaign,
    options: RunOptions,
    inputs: &mut Option<InputTrace>,
) -> Result<RunResults, String> {
    let simulate = || {
        let results = run_script(campaign, options.output_directory, |simulation| {
            simulation.cluster.recorder.inputs = inputs.take();
            drive_campaign(campaign, None, simulation)?;
            *inputs = simulation.cluster.recorder.inputs.take();
            Ok(())
        });
        results.map_err(|error| error.to_string())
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

#[cfg(test)]
mod tests {
    use flushline_campaign::Verdict;
    use flushline_client_core::{ClientCore, Config};
    use flushline_protocol::{ClientId, Timestamp};

    use super::*;
    use crate::catch_panic;

    #[test]
    fn only_a_panic_in_tested_code_is_a_violation() {
        let campaign = Campaign::parse_text("", "", &[]).unwrap();
        let get_verdict = |result: Result<(), String>| {
            Report::new(&campaign, build_failure_results(result.unwrap_err())).verdict
        };
        let mut core = ClientCore::new(Config::new(1, 3, ClientId(1)));
        let use_unknown_session = || _ = core.submit_fsync(Timestamp(0), ClientId(2), ());
        assert_eq!(get_verdict(catch_panic(use_unknown_session)), Verdict::Violation);
        assert_eq!(get_verdict(catch_panic(|| panic!("in the simulator"))), Verdict::Error);
    }
}
