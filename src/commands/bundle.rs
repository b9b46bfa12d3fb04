use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::Context;
use flushline_checker::{Actor, CrashSummary, Violation};
use flushline_disk::{get_crash_path, list_crash_files};
use flushline_history::RunDirectory;
use flushline_protocol::ShardId;
use flushline_testbed::RemoteRun;
use flushline_triage::bundle::{BundleError, BundleWriter, unpack_bundle};
use serde_json::Value;

use super::campaign_arguments::create_output_directory;
use super::check::check_directory;
use super::explain::{RecordedReport, explain_directory};
use super::replay;
use super::report_file::read_report;
use crate::exit::{Exit, reject_input};
use crate::print::ResultOutput;

/// Export one violation as a self-contained file, or verify such a file
///
/// With --verify, it unpacks the bundle, rebuilds its crash images and checks its history. It then
/// exits with 0 if the violation and every image are reproduced, and with 3 otherwise.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  flushline bundle night-1 --violation durability --output night-1.bundle
  flushline bundle --verify night-1.bundle --output unpacked")]
pub struct Arguments {
    /// A run directory; with --verify, a bundle
    #[arg(value_name = "PATH")]
    input: PathBuf,

    /// A new file; with --verify, a new or empty directory
    #[arg(long, value_name = "PATH")]
    output: PathBuf,

    /// A promise or a rule [default: the first violation]
    #[arg(long, value_name = "NAME")]
    violation: Option<String>,

    /// Unpack a bundle and reproduce its violation
    #[arg(long, conflicts_with = "violation")]
    verify: bool,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<Exit> {
        if self.verify {
            return verify_bundle(&self.input, &self.output);
        }
        let directory = RunDirectory::new(&self.input);
        let report: RecordedReport = read_report(&directory)?;
        let violation = report.select_violation(self.violation.as_deref())?;
        // A crash record depends only on earlier records of the same disk.
        let crashes = report.measurements.iter().flat_map(|measurements| &measurements.crashes);
        let crashes: Vec<_> = crashes
            .filter(|crash| crash.time <= violation.time)
            .filter(|crash| involves_shard(violation, crash.replica.shard))
            .collect();
        RemoteRun::open_history(&directory)?.map_or(Ok(()), RemoteRun::download_history)?;
        RemoteRun::download_crashes(&directory, crashes.iter().map(|crash| crash.crash_id))?;
        let path = self.output.display();
        let file = File::create_new(&self.output).with_context(|| format!("--output {path}"));
        let byte_count = write_bundle(file.map_err(reject_input)?, &directory, violation, &crashes)
            .inspect_err(|_| _ = std::fs::remove_file(&self.output))?;
        let Violation { promise, rule, .. } = violation;
        writeln!(
            ResultOutput,
            "{path}: {promise} ({rule}), {} crash records, {byte_count} bytes",
            crashes.len()
        )?;
        Ok(Exit::Success)
    }
}

/// Whether `shard` is that of `violation`, or appears in its evidence.
fn involves_shard(violation: &Violation, shard: ShardId) -> bool {
    let mut actors = violation.evidence.iter().flat_map(|step| [Some(step.actor), step.peer]);
    violation.shard.is_none_or(|own_shard| own_shard == shard)
        || actors.any(|actor| match actor {
            Some(Actor::Shard(other_shard)) => other_shard == shard,
            Some(Actor::Server(replica) | Actor::Disk(replica)) => replica.shard == shard,
            Some(Actor::Client(_) | Actor::Harness) | None => false,
        })
}

/// Returns the length of the bundle.
fn write_bundle(
    file: File,
    directory: &RunDirectory,
    violation: &Violation,
    crashes: &[&CrashSummary],
) -> anyhow::Result<u64> {
    let mut paths = directory.list_stream_paths()?;
    paths.push(directory.campaign_path());
    let crash_directory = directory.crash_directory();
    let records = crashes.iter().map(|crash| get_crash_path(&crash_directory, crash.crash_id));
    // A foreign disk builds on the base image of another shard.
    for path in list_crash_files(records)? {
        paths.push(match path.strip_prefix(crash_directory.join("..")) {
            Ok(base_name) => directory.path().join(base_name),
            Err(_) => path,
        });
    }
    paths.sort();
    let mut writer = BundleWriter::new(file)?;
    for path in paths {
        writer.add_file(directory.path(), &path).with_context(|| path.display().to_string())?;
    }
    let mut report: Value = read_report(directory)?;
    if let Some(violations) = report["violations"].as_array_mut() {
        violations.retain(|recorded| recorded["rule"] == violation.rule.to_string().as_str());
    }
    if let Some(reported) = report["crashes"].as_array_mut() {
        reported.retain(|reported| crashes.iter().any(|crash| reported["id"] == crash.crash_id));
    }
    let file = writer.finish(&serde_json::to_vec_pretty(&report)?)?;
    file.sync_all()?;
    Ok(file.metadata()?.len())
}

fn verify_bundle(path: &Path, output_directory: &Path) -> anyhow::Result<Exit> {
    let directory = create_output_directory(output_directory)?;
    unpack_bundle(path, output_directory).map_err(|error| match error {
        BundleError::Io(error) => error.into(),
        _ => reject_input(format!("{}: {error}", path.display())),
    })?;
    let report: RecordedReport = read_report(&directory)?;
    let expected = report.select_violation(None)?;
    let are_images_reproduced =
        replay::Arguments::for_all_crashes(output_directory).run()? == Exit::Success;
    let thread_count = std::thread::available_parallelism()?.get();
    let violations = check_directory(&directory, thread_count)?.violations;
    let is_reproduced = violations
        .iter()
        .any(|violation| (violation.rule, violation.time) == (expected.rule, expected.time));
    writeln!(ResultOutput)?;
    explain_directory(output_directory, None)?;
    let result = if is_reproduced { "finds" } else { "does not find" };
    writeln!(ResultOutput, "the checker {result} this violation in the bundled history")?;
    Ok(if is_reproduced && are_images_reproduced { Exit::Success } else { Exit::Inconclusive })
}
