use std::collections::BTreeSet;
use std::io::{self, Write};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Instant;

use flushline_disk::{
    Crash, CrashSummary, RecordError, get_crash_path, list_crash_chains, read_crash,
};
use flushline_history::RunDirectory;
use flushline_testbed::RemoteRun;
use flushline_triage::explore::{
    Exploration, ExploreOptions, StateViolation, explore_crash, list_corrupted_crashes,
};
use rayon::prelude::*;

use super::explain::RecordedReport;
use super::report_file::read_optional_report;
use crate::exit::{Exit, reject_input};
use crate::print::ResultOutput;

/// Run recovery on the other states that each recorded crash could have left
///
/// Each state must recover a written prefix of the log that includes everything flushed, and the
/// same prefix after a second power loss during that recovery. Exits with 1 if one does not.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  flushline explore run\n  flushline explore run --crash 7 --states 100000 --json"
)]
pub struct Arguments {
    /// The output directory of `run` or `sim`
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// Explore only this crash
    #[arg(long, value_name = "ID")]
    crash: Option<u64>,
    /// The most states per crash; a crash with more is sampled
    #[arg(long, value_name = "N", default_value_t = 1000, value_parser = clap::value_parser!(u64).range(1..=10_000_000))]
    states: u64,
    /// Selects the sampled states and the second power losses
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// The number of threads [default: one per core]
    #[arg(long, value_name = "N")]
    jobs: Option<NonZeroUsize>,
    /// Print one JSON object per crash, with every distinct recovered state
    #[arg(long)]
    json: bool,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<Exit> {
        let thread_count = self.jobs.map_or(0, NonZeroUsize::get);
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build()?;
        let start = Instant::now();
        let mut explorations = pool.install(|| self.explore_crashes()).map_err(reject_input)?;
        let duration = start.elapsed();
        explorations.sort_by_key(|exploration| exploration.crash_id);

        let mut output = ResultOutput;
        for exploration in &explorations {
            if self.json {
                writeln!(output, "{}", serde_json::to_string(exploration)?)?;
            } else {
                print_exploration(&mut output, exploration)?;
            }
        }
        let recovery_count: u64 = explorations.iter().map(|crash| crash.recovery_count).sum();
        let violation_count: u64 = explorations.iter().map(|crash| crash.violation_count).sum();
        eprintln!(
            "crashes: {}, violations: {violation_count}, recoveries: {recovery_count} ({:.0}/s)",
            explorations.len(),
            recovery_count as f64 / duration.as_secs_f64(),
        );
        Ok(if violation_count == 0 { Exit::Success } else { Exit::Failure })
    }

    fn explore_crashes(&self) -> anyhow::Result<Vec<Exploration>> {
        let run = RunDirectory::new(&self.directory);
        let report = read_optional_report::<RecordedReport>(&run)?;
        if let Some(report) = &report
            && let Some(mutant) = report.parse_mutant()?
        {
            mutant.activate_in_process()?;
        }
        RemoteRun::open_history(&run)?.map_or(Ok(()), RemoteRun::download_history)?;
        let crashes = report
            .into_iter()
            .flat_map(|report| report.measurements)
            .flat_map(|measurements| measurements.crashes);
        let ids = crashes.map(|crash| crash.crash_id);
        RemoteRun::download_crashes(
            &run,
            ids.filter(|&id| self.crash.is_none_or(|selected| selected == id)),
        )?;
        let (directory, has_history) = (run.crash_directory(), run.history_directory().exists());
        let mut corrupted_ids = BTreeSet::new();
        for path in if has_history { run.list_stream_paths()? } else { Vec::new() } {
            corrupted_ids.extend(list_corrupted_crashes(&path)?);
        }
        let options = ExploreOptions { max_state_count: self.states, seed: self.seed };
        let explore_record = |crash: Result<Crash, RecordError>| {
            let crash = crash?;
            let CrashSummary { id: crash_id, pending_write_count, .. } = crash.summary;
            if corrupted_ids.contains(&crash_id) {
                return Ok(Exploration {
                    crash_id,
                    pending_write_count,
                    is_corrupted: true,
                    ..Exploration::default()
                });
            }
            let exploration = explore_crash(&crash, options);
            // Only a history shows that a disk without a store belongs to a replica.
            anyhow::ensure!(
                has_history || exploration.has_store,
                "the disk of crash {crash_id} holds no Flushline store, so there is no recovery to explore"
            );
            Ok(exploration)
        };
        if let Some(id) = self.crash {
            return Ok(vec![explore_record(read_crash(&get_crash_path(&directory, id)))?]);
        }
        let chains = list_crash_chains(&directory)?;
        anyhow::ensure!(!chains.is_empty(), "{} has no crash records", directory.display());
        chains.par_iter().flat_map_iter(|chain| chain.replay()).map(explore_record).collect()
    }
}

fn print_exploration(output: &mut impl Write, exploration: &Exploration) -> io::Result<()> {
    let Exploration {
        crash_id, pending_write_count, explored_state_count, violation_count, ..
    } = exploration;
    if exploration.is_corrupted {
        return writeln!(
            output,
            "crash {crash_id}: not explored, because a fault had corrupted the disk"
        );
    }
    writeln!(
        output,
        "crash {crash_id}: pending writes: {pending_write_count}, states: {explored_state_count} ({}), \
         distinct recovered states: {}, violations: {violation_count}",
        if exploration.is_exhaustive { "all" } else { "sampled" },
        exploration.recovered_states.len(),
    )?;
    if let Some(StateViolation { state_index, violation, .. }) = &exploration.first_violation {
        writeln!(output, "  FAILED: state {state_index}: {violation}")?;
    }
    Ok(())
}
