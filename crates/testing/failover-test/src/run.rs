//! Divides the faults among independent clusters, and keeps their common report.

use std::collections::VecDeque;
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Instant;

use anyhow::{bail, ensure};
use flushline_campaign::{QueuedFault, ScheduleConfig, Verdict, queue_faults};
use flushline_crash_test::{InvalidTest, Sandbox};
use flushline_history::RunDirectory;
use flushline_random::{Random, derive_seed};
use parking_lot::Mutex;

use crate::cluster::Cluster;
use crate::prerequisites::check_prerequisites;
use crate::report::{FORMAT_VERSION, FaultReport, Violation};
use crate::{CutStep, FailoverReport, TestConfig};

pub struct TestOptions<'a> {
    pub seed: u64,
    pub cluster_count: usize,
    /// The absolute path of the directory of the test file.
    pub test_directory: PathBuf,
    /// A shell command that calls [`write_back_pages`](crate::write_back_pages) on its working
    /// directory. The seed is appended as an argument.
    pub writeback_command: String,
    /// For tests of the harness: replaces the order of the steps of a power loss, and delays each.
    pub cut_order: Option<Vec<CutStep>>,
    /// Once it is set, the test ends its commands and writes its report.
    pub is_interrupted: &'a AtomicBool,
    pub report_progress: fn(&str),
}

/// What the clusters share.
pub(crate) struct Run<'a> {
    pub config: &'a TestConfig,
    pub options: &'a TestOptions<'a>,
    pub directory: &'a RunDirectory,
    pub report: Mutex<FailoverReport>,
    crash_count: AtomicU64,
    has_failed_cluster: AtomicBool,
    start_time: Instant,
}

#[derive(Debug, thiserror::Error)]
#[error("another cluster has failed")]
struct Cancelled;

pub(crate) type PlannedFault = QueuedFault<FaultChoice>;

#[derive(Clone, Copy)]
pub(crate) struct FaultChoice {
    pub recovery_loss_count: u32,
    /// Decides every further choice of the occurrence.
    pub seed: u64,
}

pub(crate) fn get_cluster_directory(directory: &RunDirectory, index: usize) -> PathBuf {
    directory.path().join(format!("cluster{index}"))
}

impl<'a> Run<'a> {
    pub fn new(
        config: &'a TestConfig,
        options: &'a TestOptions,
        directory: &'a RunDirectory,
    ) -> Self {
        let report = FailoverReport {
            failover_test_version: FORMAT_VERSION,
            seed: options.seed,
            ..Default::default()
        };
        Self {
            config,
            options,
            directory,
            report: Mutex::new(report),
            crash_count: AtomicU64::new(0),
            has_failed_cluster: AtomicBool::new(false),
            start_time: Instant::now(),
        }
    }

    /// Moves the calling thread to a mount namespace of its own.
    pub fn create_sandbox(&self) -> anyhow::Result<Sandbox<'a>> {
        let mut sandbox =
            Sandbox::new(self.config.nodes.to_disk_layout(), self.options.is_interrupted)?;
        sandbox.probe_reboot()?;
        Ok(sandbox)
    }

    pub fn allocate_crash_id(&self) -> u64 {
        self.crash_count.fetch_add(1, Ordering::Relaxed) + 1
    }

    pub fn check_cancellation(&self) -> anyhow::Result<()> {
        ensure!(!self.options.is_interrupted.load(Ordering::Relaxed), "the test was interrupted");
        ensure!(!self.has_failed_cluster.load(Ordering::Relaxed), Cancelled);
        Ok(())
    }

    /// Adds or replaces the violation of its cluster and promise, saves the report and stops all clusters.
    pub fn save_violation(&self, violation: &Violation) -> anyhow::Result<()> {
        self.has_failed_cluster.store(true, Ordering::Relaxed);
        let mut report = self.report.lock();
        let is_same = |other: &Violation| {
            (other.cluster, other.promise) == (violation.cluster, violation.promise)
        };
        match report.violations.iter().position(is_same) {
            Some(index) => report.violations[index] = violation.clone(),
            None => report.violations.push(violation.clone()),
        }
        self.save_report(&mut report)
    }

    fn save_report(&self, report: &mut FailoverReport) -> anyhow::Result<()> {
        report.wall_s = self.start_time.elapsed().as_secs_f64();
        report.failover_count =
            report.faults.iter().filter(|fault| fault.is_failover).count() as u64;
        report.verdict = match (&report.violations[..], &report.errors[..], &report.gaps[..]) {
            ([_, ..], _, _) => Verdict::Violation,
            ([], [_, ..], _) => Verdict::Error,
            ([], [], [_, ..]) => Verdict::Inconclusive,
            ([], [], []) => Verdict::Pass,
        };
        let json = serde_json::to_vec_pretty(report)?;
        write_file(&self.directory.report_path(), &json)
    }

    /// Returns the index of `fault` in the report.
    pub fn add_fault_report(&self, fault: FaultReport) -> usize {
        let faults = &mut self.report.lock().faults;
        faults.push(fault);
        faults.len() - 1
    }

    pub fn update_fault_report(&self, index: usize, update: impl FnOnce(&mut FaultReport)) {
        update(&mut self.report.lock().faults[index]);
    }

    fn plan_faults(&self) -> VecDeque<PlannedFault> {
        let (entries, random) = (&self.config.faults, &mut Random::new(self.options.seed));
        let power_off_s = self.config.schedule.power_off_s;
        let faults = entries.iter().map(|entry| entry.config.clone());
        let schedule = ScheduleConfig { power_off_s, ..Default::default() };
        queue_faults(faults, &schedule, random, |index, _, random| FaultChoice {
            recovery_loss_count: entries[index].recovery_losses.unwrap_or(0),
            seed: random.next_u64(),
        })
    }

    fn run_cluster(&self, index: usize, faults: VecDeque<PlannedFault>) -> anyhow::Result<()> {
        let sandbox = self.create_sandbox()?;
        let image = sandbox.prepare_images(None, 0)?.remove(0);
        let images = vec![image; self.config.nodes.count];
        let mut cluster = Cluster::new(
            self,
            &sandbox,
            index,
            derive_seed(self.options.seed, index as u64),
            images,
        )?;
        let result = match cluster.start_service().map_err(anyhow::Error::downcast::<Violation>) {
            Ok(()) => cluster.inject_faults(faults),
            Err(Ok(violation)) => bail!(InvalidTest(format!("before any fault, {violation}"))),
            Err(Err(error)) => Err(error),
        };
        self.report.lock().acknowledged_key_count += cluster.client.keys.len() as u64;
        cluster.record_result(result)
    }
}

pub(crate) fn write_file(path: &Path, content: &[u8]) -> anyhow::Result<()> {
    let result = flushline_device::replace_file(path, |file| file.write_all(content));
    Ok(result.map_err(|error| flushline_device::add_path(path, error))?)
}

impl TestConfig {
    /// Fails if the file is invalid, or if this machine cannot run it.
    pub fn check_runnable(&self) -> anyhow::Result<()> {
        self.validate()?;
        check_prerequisites(self.nodes.filesystem)
    }
}

/// Writes `report.json`, the crash records and the logs to `directory`. `config` must be runnable.
pub fn run_test(
    config: &TestConfig,
    options: &TestOptions,
    directory: &RunDirectory,
) -> anyhow::Result<FailoverReport> {
    let run = &Run::new(config, options, directory);
    fs::create_dir_all(directory.crash_directory())?;
    let faults = run.plan_faults();
    let cluster_count = options.cluster_count.min(faults.len());
    let results: Vec<_> = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..cluster_count).map(|index| {
            let own_faults = faults.iter().skip(index).step_by(cluster_count).cloned().collect();
            scope.spawn(move || {
                let result = run.run_cluster(index, own_faults);
                run.has_failed_cluster.fetch_or(result.is_err(), Ordering::Relaxed);
                result
            })
        }));
        threads.into_iter().map(|thread| thread.join().expect("a cluster panicked")).collect()
    });
    let mut report = run.report.lock();
    for error in
        results.into_iter().filter_map(Result::err).filter(|error| !error.is::<Cancelled>())
    {
        if error.is::<InvalidTest>() && report.violations.is_empty() {
            return Err(error);
        }
        report.errors.push(format!("{error:#}"));
    }
    report.errors.dedup();
    if report.violations.is_empty() && report.errors.is_empty() {
        let gaps = report.list_coverage_gaps();
        report.gaps.extend(gaps);
    }
    run.save_report(&mut report)?;
    Ok(report.clone())
}
