use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use flushline_campaign::quote_path;
use flushline_crash_test::{InvalidTest, TestConfig, TestOptions, replay_bundle, run_test};
use flushline_history::RunDirectory;
use flushline_report::{TestSummary, format_replay_command};
use flushline_transport::read_toml;
use serde::de::DeserializeOwned;

use super::examples::check_example_exists;
use super::run::create_run_directory;
use crate::exit::{Exit, reject_input};
use crate::print::ResultOutput;

pub(super) static IS_INTERRUPTED: AtomicBool = AtomicBool::new(false);

/// Test any program against the disk states that a power loss could leave
///
/// The workload runs once, and each line that it prints is an acknowledgement. The check then runs
/// on each crash state, with the lines printed so far in the file $FLUSHLINE_ACKNOWLEDGED.
#[derive(clap::Args)]
#[command(
    after_help = r#"Exit codes: 0 pass, 1 violation, 2 invalid input, 3 inconclusive, 4 error.

Example of a test file:
  filesystem = "ext4"    # or "xfs"; "raw" needs no root
  setup = "echo old > file"
  workload = "echo new > next && mv next file && echo done"
  check = '! grep -q done "$FLUSHLINE_ACKNOWLEDGED" || grep -q new file'"#
)]
pub struct Arguments {
    #[arg(value_name = "TEST.toml")]
    test: PathBuf,
    /// The most crash states to check
    #[arg(long, value_name = "N", default_value_t = 5000, value_parser = clap::value_parser!(u64).range(1..=10_000_000))]
    states: u64,
    /// Selects the sampled states
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// The number of checks that run at once [default: one per core]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1024))]
    jobs: Option<u16>,
    /// A new or empty directory for the reports and the bundle [default: flushline-runs/N]
    #[arg(long, value_name = "DIR")]
    output: Option<PathBuf>,
    /// Run only the check, on the state in this failure.bundle
    #[arg(long, value_name = "BUNDLE", conflicts_with_all = ["states", "seed", "jobs", "output"])]
    replay: Option<PathBuf>,
}

/// Calls `run_config` with the test in the file `path`. A signal then sets [`IS_INTERRUPTED`].
pub(super) fn run_test_file<T: DeserializeOwned>(
    path: &Path,
    run_config: impl FnOnce(&T) -> anyhow::Result<Exit>,
) -> anyhow::Result<Exit> {
    check_example_exists(path)?;
    let config = read_toml(path).map_err(reject_input)?;
    super::signals::set_termination_handler(|| IS_INTERRUPTED.store(true, Ordering::Relaxed))?;
    run_config(&config).map_err(|error| match error.downcast::<InvalidTest>() {
        Ok(error) => reject_input(format!("{}: {error}", path.display())),
        Err(error) => error,
    })
}

/// Writes `report.html` and `junit.xml`, and prints the summary.
pub(super) fn publish_summary(
    summary: &TestSummary,
    directory: &RunDirectory,
) -> anyhow::Result<Exit> {
    summary.write_reports(directory)?;
    let mut output = ResultOutput;
    write!(output, "output           {}\n{}", directory.path().display(), summary.text)?;
    for command in &summary.next_commands {
        writeln!(output, "next             {command}")?;
    }
    Ok(summary.verdict.into())
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<Exit> {
        run_test_file(&self.test, |config| self.run_config(config))
    }

    fn run_config(&self, config: &TestConfig) -> anyhow::Result<Exit> {
        config.validate()?;
        if let Some(path) = &self.replay {
            let failure = replay_bundle(config, path, &IS_INTERRUPTED)?;
            writeln!(ResultOutput, "{}", failure.as_deref().unwrap_or("check passed"))?;
            return Ok(failure.map_or(Exit::Success, |_| Exit::Failure));
        }
        let directory = create_run_directory(self.output.as_deref())?;
        let options = TestOptions {
            max_state_count: self.states,
            seed: self.seed,
            job_count: self.jobs.map_or(std::thread::available_parallelism()?.get(), usize::from),
            is_interrupted: &IS_INTERRUPTED,
            report_progress: |text| eprintln!("{text}"),
        };
        let report = run_test(config, &options, &directory)?;
        let [test_path, bundle_path] =
            [&self.test, &directory.path().join("failure.bundle")].map(|path| quote_path(path));
        let check_command = format!("flushline crash-test {test_path} --replay {bundle_path}");
        let mut next_commands = Vec::from_iter(report.failure.is_some().then_some(check_command));
        next_commands
            .extend(report.crashes.iter().map(|crash| format_replay_command(&directory, crash.id)));
        let summary = TestSummary {
            kind: "crash",
            name: self.test.to_string_lossy().into(),
            verdict: report.verdict,
            wall_s: report.wall_s,
            text: report.to_string(),
            violations: Vec::from_iter(report.failure.map(|failure| failure.message)),
            gaps: report.gaps,
            next_commands,
        };
        publish_summary(&summary, &directory)
    }
}
