use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use flushline_disk::{CrashSummary, ImageDigest, get_crash_path, read_crash};
use flushline_history::RunDirectory;
use flushline_testbed::{RemoteRun, replay_crashes};
use serde::Deserialize;

use super::replay_replica::ReplicaArguments;
use super::report_file::read_optional_report;
use crate::exit::{Exit, reject_input};
use crate::print::ResultOutput;

/// Rebuild crash images from their records and compare the digests
///
/// Exits with 1 if a record is missing or damaged, or if an image differs from its record or from
/// report.json. With --replica, it exits with 1 if an output differs from the recorded one.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  flushline replay run\n  flushline replay run --crash 7 --image crashed.img\n  flushline replay run --replica s0r1"
)]
pub struct Arguments {
    /// The output directory of `run`, `sim` or `disk serve`
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// Replay only this crash
    #[arg(long, value_name = "ID")]
    crash: Option<u64>,
    /// Write the crashed disk as a sparse raw image
    #[arg(long, value_name = "FILE", requires = "crash")]
    image: Option<PathBuf>,
    #[command(flatten)]
    replica: ReplicaArguments,
}

#[derive(Deserialize)]
struct Report {
    crashes: Vec<ReportedCrash>,
}

#[derive(Deserialize)]
struct ReportedCrash {
    id: u64,
    image_digest: ImageDigest,
}

type ReplayResult = Result<CrashSummary, String>;

impl Arguments {
    pub fn for_all_crashes(directory: &Path) -> Self {
        Self {
            directory: directory.into(),
            crash: None,
            image: None,
            replica: ReplicaArguments::default(),
        }
    }

    pub fn run(self) -> anyhow::Result<Exit> {
        let run_directory = RunDirectory::new(&self.directory);
        if let Some(name) = &self.replica.replica {
            return self.replica.run(name, &run_directory);
        }
        let directory = run_directory.crash_directory();
        let report = read_optional_report::<Report>(&run_directory)?;
        if !directory.is_dir() && report.is_none() {
            let path = self.directory.display();
            return Err(reject_input(format!(
                "{path} has neither crash records nor a report.json"
            )));
        }
        let crashes = report.iter().flat_map(|report| &report.crashes);
        let reported_digests =
            BTreeMap::from_iter(crashes.map(|crash| (crash.id, crash.image_digest)));
        let mut results = match self.crash {
            Some(id) => {
                RemoteRun::download_crashes(&run_directory, [id])?;
                let path = get_crash_path(&directory, id);
                if !path.exists() && !reported_digests.contains_key(&id) {
                    return Err(reject_input(format!(
                        "--crash {id}: {} does not exist",
                        path.display()
                    )));
                }
                vec![replay_crash(&path, self.image.as_deref())?]
            }
            None => replay_directory(&run_directory, reported_digests.keys().copied())?,
        };
        results.sort_by_key(|result| result.as_ref().map_or(u64::MAX, |summary| summary.id));
        print_results(results, &reported_digests)
    }
}

fn replay_crash(path: &Path, image_path: Option<&Path>) -> io::Result<ReplayResult> {
    let result = read_crash(path);
    if let (Ok(crash), Some(image_path)) = (&result, image_path) {
        crash.image.export_raw(image_path)?;
    }
    Ok(result.map(|crash| crash.summary).map_err(|error| error.to_string()))
}

fn replay_directory(
    directory: &RunDirectory,
    reported_ids: impl Iterator<Item = u64>,
) -> anyhow::Result<Vec<ReplayResult>> {
    let mut results = replay_crashes(directory, || ())?;
    let mut unreplayed_ids = BTreeSet::from_iter(reported_ids);
    match RemoteRun::open_crashes(directory) {
        Ok(None) => {}
        Ok(Some(run)) => results = add_remote_results(results, &run, &unreplayed_ids),
        Err(error) if results.is_empty() => return Err(error),
        Err(error) => tracing::warn!("{error:#}"),
    }
    results.iter().flatten().for_each(|summary| _ = unreplayed_ids.remove(&summary.id));
    let missing_paths = (unreplayed_ids.into_iter())
        .map(|id| get_crash_path(&directory.crash_directory(), id))
        .filter(|path| !path.exists());
    results.extend(missing_paths.map(|path| Err(format!("{} is missing", path.display()))));
    Ok(results)
}

/// A partial download explains the errors of `local_results`. So these, like the absence of an agent,
/// are reported only if one of `reported_ids` is reproduced nowhere.
fn add_remote_results(
    local_results: Vec<ReplayResult>,
    run: &RemoteRun,
    reported_ids: &BTreeSet<u64>,
) -> Vec<ReplayResult> {
    let mut results = run.replay_crashes();
    let mut replayed_ids = BTreeSet::from_iter(results.iter().flatten().map(|summary| summary.id));
    let mut errors = Vec::new();
    for result in local_results {
        match result {
            Ok(summary) => results.extend(replayed_ids.insert(summary.id).then_some(Ok(summary))),
            Err(message) => errors.push(message),
        }
    }
    if !reported_ids.is_subset(&replayed_ids) {
        run.describe_absent_agents().iter().for_each(|reason| tracing::warn!("{reason}"));
        results.extend(errors.into_iter().map(Err));
    }
    results
}

fn print_results(
    results: Vec<ReplayResult>,
    reported_digests: &BTreeMap<u64, ImageDigest>,
) -> anyhow::Result<Exit> {
    let mut output = ResultOutput;
    let mut reproduced_count = 0;
    for result in &results {
        match result.as_ref().map(|summary| (summary, reported_digests.get(&summary.id))) {
            Err(message) => writeln!(output, "FAILED: {message}")?,
            Ok((CrashSummary { id, image_digest, .. }, Some(reported)))
                if reported != image_digest =>
            {
                writeln!(
                    output,
                    "FAILED: crash {id} has digest {image_digest}; reported: {reported}"
                )?;
            }
            Ok((summary, _)) => {
                reproduced_count += 1;
                let CrashSummary { id, strategy, image_digest, .. } = summary;
                write!(output, "crash {id}: {image_digest} {strategy}, ")?;
                writeln!(
                    output,
                    "lost {} of {} pending writes",
                    summary.lost_write_count, summary.pending_write_count
                )?;
            }
        }
    }
    writeln!(output, "reproduced {reproduced_count} of {} crash images", results.len())?;
    Ok(if reproduced_count == results.len() { Exit::Success } else { Exit::Failure })
}
