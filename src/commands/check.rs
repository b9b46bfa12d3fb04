use std::io::Write;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use flushline_campaign::{Campaign, Report, Verdict, filter_starved_violations};
use flushline_checker::{CheckReport, Checker, SpillConfig};
use flushline_dataset::Dataset;
use flushline_history::{Event, HarnessEvent, RunDirectory, Source, StreamError, StreamReader};
use flushline_testbed::RemoteRun;

use super::explain::RecordedReport;
use super::report_file::{read_optional_report, read_report};
use crate::exit::{Exit, reject_input};
use crate::print::ResultOutput;

const MISSING_REPORT_GAP: &str =
    "the run has no report.json, so its requirements, errors and streams are unknown";

/// Check the recorded history of a run again
#[derive(clap::Args)]
#[command(
    after_help = "It gives the verdict of the run unless the history or the checker has changed, and changes no file. A history that has stayed on the agents is checked there.

Example:
  flushline run --output night-1
  flushline check night-1"
)]
pub struct Arguments {
    /// The output directory of `run` or `sim`
    #[arg(value_name = "DIR")]
    directory: PathBuf,

    /// The number of threads; the result does not depend on it [default: the number of cores]
    #[arg(long, value_name = "N")]
    jobs: Option<NonZeroUsize>,

    /// Leave out what only report.json records: errors, missed requirements, and the violations
    /// that the harness observed, such as server exits and the expectations of a scenario
    #[arg(long)]
    history_only: bool,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<Exit> {
        let start = Instant::now();
        let thread_count = self.jobs.map_or_else(std::thread::available_parallelism, Ok)?;
        let directory = RunDirectory::new(self.directory);
        let mut check = check_directory(&directory, thread_count.get())?;
        let mut has_errors = false;
        if let Some(mut report) = read_optional_report::<RecordedReport>(&directory)? {
            let campaign = Campaign::read_file(&directory.campaign_path(), &[])?;
            if !self.history_only {
                // The run has evaluated its requirements on the part of the history that it checked.
                if !report.requirements.is_empty()
                    && report.get_record_count() < check.measurements.record_count
                {
                    report.requirements = read_report::<Report>(&directory)?
                        .reevaluate_requirements(&campaign, check.measurements.clone());
                }
                report.add_harness_findings(&mut check);
                has_errors = !report.errors.is_empty();
            }
            check.gaps.extend(filter_starved_violations(
                &campaign,
                &report.starvation,
                &report.machines,
                &mut check.violations,
            ));
        }
        let CheckReport { violations, gaps, measurements, .. } = check;
        let verdict = match (violations.is_empty(), gaps.is_empty()) {
            // As in the run, a violation may be an artifact of the error.
            _ if has_errors => Verdict::Inconclusive,
            (false, _) => Verdict::Violation,
            (true, false) => Verdict::Inconclusive,
            (true, true) => Verdict::Pass,
        };
        let mut output = ResultOutput;
        for violation in &violations {
            writeln!(output, "{violation}")?;
        }
        for gap in &gaps {
            writeln!(output, "incomplete: {gap}")?;
        }
        writeln!(
            output,
            "{verdict}: checked {} operations and {} crashes in {} records, in {:.1} s",
            measurements.operations.checked,
            measurements.crashes.len(),
            measurements.record_count,
            start.elapsed().as_secs_f64()
        )?;
        Ok(verdict.into())
    }
}

pub fn check_directory(
    directory: &RunDirectory,
    thread_count: usize,
) -> anyhow::Result<CheckReport> {
    let campaign = Campaign::read_file(&directory.campaign_path(), &[]).map_err(reject_input)?;
    let report = read_optional_report::<RecordedReport>(directory)?;
    let harness_stream =
        StreamReader::open(&directory.stream_path(Source::Harness)).map_err(reject_input)?;
    let was_killed = !harness_stream.is_finished();
    let config = campaign
        .build_checker_config(read_clock_uncertainty(harness_stream).map_err(reject_input)?);
    let record_count = report.as_ref().map_or(0, RecordedReport::get_record_count);
    if let Some(run) = RemoteRun::open_history(directory)? {
        let mut check = run.check_history(config, record_count);
        check.gaps.extend(report.is_none().then(|| MISSING_REPORT_GAP.to_owned()));
        return Ok(check);
    }
    let dataset = Dataset::new(&campaign.namespace, campaign.cluster.shards, campaign.seed);
    // A long history needs several temporary files per shard.
    flushline_transport::raise_descriptor_limit();
    let spill = SpillConfig::new(Some(directory));
    let mut checker = Checker::new(config, Arc::new(dataset), spill).with_threads(thread_count);
    checker.expect_records(record_count);
    if was_killed {
        checker.expect_unfinished_streams();
    }
    // Only a report without errors proves that the streams of every agent have been collected.
    match report {
        None => checker.mark_incomplete(MISSING_REPORT_GAP.to_owned()),
        Some(report) if !report.errors.is_empty() => checker.mark_incomplete(
            "the run ended with an error, so the directory may lack some streams".to_owned(),
        ),
        Some(_) => {}
    }
    checker.add_finished_streams(directory).map_err(reject_input)?;
    while checker.read_window().map_err(reject_input)? {}
    Ok(checker.finish())
}

fn read_clock_uncertainty(mut stream: StreamReader) -> Result<Duration, StreamError> {
    let mut largest = Duration::ZERO;
    while let Some(record) = stream.read_record()? {
        if let Event::Harness(HarnessEvent::ClocksCompared { uncertainty }) = record.event {
            largest = largest.max(uncertainty);
        }
    }
    Ok(largest)
}
