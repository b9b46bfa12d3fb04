use std::path::{Path, PathBuf};

use flushline_campaign::quote_path;
use flushline_failover_test::{
    CutStep, FailoverReport, TestConfig, TestOptions, replay_failure, run_test, write_back_pages,
};
use flushline_history::RunDirectory;
use flushline_report::{TestSummary, format_replay_command};

use super::crash_test::{IS_INTERRUPTED, publish_summary, run_test_file};
use super::run::create_run_directory;
use crate::exit::Exit;

/// Test any replicated service under power losses and other faults
///
/// Each node has its own network namespace and a file system on a simulated disk. After each fault,
/// the service must recover and still have every key that the workload has printed. It needs root.
#[derive(clap::Args)]
#[command(
    after_help = r#"Exit codes: 0 pass, 1 violation, 2 invalid input, 3 inconclusive, 4 error.

Example of a test file:
  [nodes]
  count = 3
  filesystem = "ext4"
  start = "serve --listen $FLUSHLINE_ADDRESS --peers $FLUSHLINE_PEERS"
  ready = "ping-server $FLUSHLINE_ADDRESS"

  [client]
  workload = "put-keys $FLUSHLINE_PEERS"  # prints each acknowledged key
  read = "list-keys $FLUSHLINE_PEERS"     # prints every key

  [[faults]]
  kind = "power-loss"
  target = "cluster"
  count = 20"#
)]
pub struct Arguments {
    #[arg(value_name = "TEST.toml")]
    test: PathBuf,
    /// Selects the order and the targets of the faults, and the crash states
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// Divide the faults among this many independent clusters, which run at once
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=256))]
    jobs: u16,
    /// A new or empty directory for the reports, logs and crash records [default: flushline-runs/N]
    #[arg(long, value_name = "DIR")]
    output: Option<PathBuf>,
    /// Only boot the service on the disks of the violation in this output directory, and read its keys
    #[arg(long, value_name = "DIR", conflicts_with_all = ["seed", "jobs"])]
    replay: Option<PathBuf>,
    /// Seeds a bug: the steps of a power loss, whose right order is isolate,kill,crash
    #[cfg(feature = "mutants")]
    #[arg(long, value_name = "STEPS", value_delimiter = ',')]
    cut_order: Option<Vec<CutStep>>,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<Exit> {
        run_test_file(&self.test, |config| self.run_config(config))
    }

    fn get_cut_order(&self) -> Option<Vec<CutStep>> {
        cfg_select! {
            feature = "mutants" => { self.cut_order.clone() }
            _ => { None }
        }
    }

    fn run_config(&self, config: &TestConfig) -> anyhow::Result<Exit> {
        config.check_runnable()?;
        let options = TestOptions {
            seed: self.seed,
            cluster_count: self.jobs.into(),
            test_directory: std::path::absolute(self.test.with_file_name(""))
                .or_else(|_| std::env::current_dir())?,
            writeback_command: format!("{} write-back", quote_path(&std::env::current_exe()?)),
            cut_order: self.get_cut_order(),
            is_interrupted: &IS_INTERRUPTED,
            report_progress: |text| eprintln!("{text}"),
        };
        let directory = create_run_directory(self.output.as_deref())?;
        if let Some(path) = &self.replay {
            let failure = replay_failure(config, &options, &RunDirectory::new(path), &directory)?;
            let success = "the service recovered and has every acknowledged key";
            println!(
                "logs: {}\n{}",
                directory.path().display(),
                failure.as_deref().unwrap_or(success)
            );
            return Ok(failure.map_or(Exit::Success, |_| Exit::Failure));
        }
        let report = run_test(config, &options, &directory)?;
        let summary = TestSummary {
            kind: "failover",
            name: self.test.to_string_lossy().into(),
            verdict: report.verdict,
            wall_s: report.wall_s,
            violations: report.violations.iter().map(ToString::to_string).collect(),
            gaps: [&report.errors[..], &report.gaps].concat(),
            text: report.to_string(),
            next_commands: self.list_next_commands(&report, &directory),
        };
        publish_summary(&summary, &directory)
    }

    fn list_next_commands(&self, report: &FailoverReport, directory: &RunDirectory) -> Vec<String> {
        let mut images = report.violations.iter().map(|violation| &violation.images);
        let Some(images) = images.find(|images| !images.is_empty()) else { return Vec::new() };
        let [test_path, path] = [&self.test, directory.path()].map(quote_path);
        let exports = images
            .iter()
            .filter_map(|image| Some(format_replay_command(directory, image.crash_id?)));
        [format!("flushline failover-test {test_path} --replay {path}")]
            .into_iter()
            .chain(exports)
            .collect()
    }
}

/// Write back some dirty pages below the working directory; `failover-test` runs this on its nodes
#[derive(clap::Args)]
pub struct WriteBackArguments {
    seed: u64,
}

impl WriteBackArguments {
    pub fn run(self) -> anyhow::Result<Exit> {
        write_back_pages(Path::new("."), self.seed)?;
        Ok(Exit::Success)
    }
}
