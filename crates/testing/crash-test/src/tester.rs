//! Runs the check on crash states in parallel, and reduces the first failure.

use std::ops::ControlFlow;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::Context;
use flushline_campaign::Verdict;
use flushline_disk::{CrashWriter, Strategy, get_crash_path};
use flushline_history::RunDirectory;
use parking_lot::Mutex;

use crate::boot::BOOT_ID_PATH;
use crate::bundle::{read_failure, write_result};
use crate::crash_point::Replayer;
use crate::file_map::FileMap;
use crate::open_monitor::OpenMonitor;
use crate::recording::{Recording, record_workload};
use crate::report::FORMAT_VERSION;
use crate::sandbox::{Outcome, Sandbox, Status};
use crate::search::{CrashState, visit_crash_states};
use crate::{CrashTestReport, Failure, InvalidTest, LostWrite, TestConfig};

/// The states of a batch, per job. The first failure of a batch is then confirmed alone.
const STATES_PER_JOB: usize = 16;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(3);
const SAME_BOOT_WARNING: &str = "warning: the checks see this machine's boot id, clocks and /dev/shm, which a reboot would change";

pub struct TestOptions<'a> {
    pub max_state_count: u64,
    pub seed: u64,
    pub job_count: usize,
    /// Once it is set, the test ends its commands. It then fails, unless it is reducing a failure.
    pub is_interrupted: &'a AtomicBool,
    pub report_progress: fn(&str),
}

struct Tester<'a> {
    config: &'a TestConfig,
    sandbox: &'a Sandbox<'a>,
    pool: rayon::ThreadPool,
    report: CrashTestReport,
    failure: Option<(CrashState<'a>, Outcome)>,
}

/// Writes `report.json` to `directory`, and after a violation the crash records and the bundle.
pub fn run_test(
    config: &TestConfig,
    options: &TestOptions,
    directory: &RunDirectory,
) -> anyhow::Result<CrashTestReport> {
    let (start_time, mut sandbox) =
        (Instant::now(), Sandbox::new(config.to_disk_layout(), options.is_interrupted)?);
    if let Some(reason) = sandbox.probe_reboot()? {
        (options.report_progress)(&format!("{SAME_BOOT_WARNING}: {reason}"));
    }
    (options.report_progress)("recording the workload");
    let images = sandbox.prepare_images(config.setup.as_deref(), config.workload_timeout_s)?;
    let mut recording = record_workload(config, &sandbox, images.clone(), true)?;
    let acknowledgement_gap = check_final_images(config, options, &mut sandbox, &recording)?;
    let test_recording = |sandbox: &Sandbox, recording: &Recording| {
        test_recording(config, options, sandbox, recording, directory, start_time)
    };
    let mut report = test_recording(&sandbox, &recording)?;
    if report.failure.is_none() && recording.ambiguous_write_count > 0 {
        (options.report_progress)(
            "two writes met inside a sector; recording again, with one command at a time",
        );
        drop(recording);
        recording = record_workload(config, &sandbox, images, false)?;
        check_final_images(config, options, &mut sandbox, &recording)?;
        let first_report = std::mem::replace(&mut report, test_recording(&sandbox, &recording)?);
        report.states.checked += first_report.states.checked;
        report.states.is_exhaustive &= first_report.states.is_exhaustive;
        report.gaps.extend(first_report.gaps);
    }
    report.gaps.extend(acknowledgement_gap);
    if !recording.has_workload_writes {
        report.gaps.push("the workload sent no write to a disk".into());
    }
    if recording.ambiguous_write_count > 0 {
        report.gaps.push(format!(
            "the states after {} writes that ended inside a sector were left out, because the kernel did not tell whether the next write belonged to the same call; write whole sectors of atomic_write_bytes from buffers that are aligned to it, or use Linux 6.15 or later if no adjacent write has 64 KiB or more",
            recording.ambiguous_write_count
        ));
    }
    if report.failure.is_none() && !report.gaps.is_empty() {
        report.verdict = Verdict::Inconclusive;
    }
    report.wall_s = start_time.elapsed().as_secs_f64();
    write_result(&report, directory)?;
    Ok(report)
}

/// Fails unless the check accepts the disks without a crash. Returns a gap if it lacks acknowledgements.
fn check_final_images(
    config: &TestConfig,
    options: &TestOptions,
    sandbox: &mut Sandbox,
    recording: &Recording,
) -> anyhow::Result<Option<String>> {
    let acknowledged = recording.get_acknowledgements(recording.output.len());
    if let Err(error) = str::from_utf8(acknowledged) {
        return Err(InvalidTest(format!("workload: its output must be UTF-8 text: {error}")).into());
    }
    let (outcome, is_read) =
        sandbox.run_monitored_check(config, &recording.final_images, acknowledged)?;
    // A setuid program, such as `fusermount3`, has no privileges in a user namespace.
    if !outcome.is_success() && sandbox.disable_reboots() {
        let reason = "check fails in a user namespace even without a crash";
        (options.report_progress)(&format!("{SAME_BOOT_WARNING}: {reason}"));
        return check_final_images(config, options, sandbox, recording);
    }
    outcome.require_success("without a crash, check")?;
    // `test -s` does not open the file.
    let is_read = config.check.contains("FLUSHLINE_ACKNOWLEDGED").then_some(true).or(is_read);
    let has_acknowledgement = !acknowledged.trim_ascii().is_empty();
    if has_acknowledgement && is_read == Some(false) {
        (options.report_progress)("warning: check does not read $FLUSHLINE_ACKNOWLEDGED");
    }
    let gap = "check reads $FLUSHLINE_ACKNOWLEDGED, but the workload printed nothing to its standard output";
    Ok((is_read == Some(true) && !has_acknowledgement).then(|| gap.into()))
}

/// Writes to `directory` only after a failure.
fn test_recording(
    config: &TestConfig,
    options: &TestOptions,
    sandbox: &Sandbox,
    recording: &Recording,
    directory: &RunDirectory,
    start_time: Instant,
) -> anyhow::Result<CrashTestReport> {
    let acknowledged = recording.get_acknowledgements(recording.output.len());
    let report = CrashTestReport {
        crash_test_version: FORMAT_VERSION,
        seed: options.seed,
        write_count: recording
            .events
            .iter()
            .filter(|event| event.step.get_write().is_some())
            .count(),
        window_count: Replayer::count_points(recording),
        acknowledgement_count: acknowledged.iter().filter(|byte| **byte == b'\n').count(),
        ..CrashTestReport::default()
    };
    // These threads must start after the sandbox, in order to share its mount namespace.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(options.job_count).build()?;
    let mut tester = Tester { config, sandbox, pool, report, failure: None };
    tester.check_states(recording, options)?;
    if let Some(mut failure) = tester.failure.take() {
        // A check that leaves files outside its disks, or a failing machine, fails on any state.
        sandbox
            .run_check(config, &recording.final_images, acknowledged)?
            .require_success("on its second run without a crash, check")?;
        // Even SIGKILL during the reduction leaves this result.
        tester.report.wall_s = start_time.elapsed().as_secs_f64();
        tester.record_failure(&failure, None, directory)?;
        (options.report_progress)("reducing the failure");
        let reduction = tester.reduce_failure(&mut failure);
        let file_maps = reduction.and_then(|()| tester.map_files(recording, &failure.0));
        if let Err(error) = &file_maps {
            (options.report_progress)(&format!("the reduction ended early: {error:#}"));
        }
        tester.record_failure(&failure, file_maps.ok().as_ref(), directory)?;
    }
    Ok(tester.report)
}

/// Runs the check on the state in the bundle at `path`. Returns its output if it fails.
pub fn replay_bundle(
    config: &TestConfig,
    path: &Path,
    is_interrupted: &AtomicBool,
) -> anyhow::Result<Option<String>> {
    let mut sandbox = Sandbox::new(config.to_disk_layout(), is_interrupted)?;
    sandbox.probe_reboot()?;
    let directory = sandbox.create_directory()?;
    let result = read_failure(path, &RunDirectory::new(directory.path()));
    let (failure, images) =
        result.map_err(|error| InvalidTest(format!("{}: {error:#}", path.display())))?;
    if images.len() as u64 != config.disks {
        return Err(InvalidTest(format!(
            "disks: the bundle has {}, and the test {}",
            images.len(),
            config.disks
        ))
        .into());
    }
    if failure.has_same_boot {
        sandbox.disable_reboots();
    }
    let outcome = sandbox.run_check(config, &images, failure.acknowledged.as_bytes())?;
    Ok(outcome.require_success("check").err().map(|error| error.0))
}

impl<'a> Tester<'a> {
    fn check_states(
        &mut self,
        recording: &'a Recording,
        options: &TestOptions,
    ) -> anyhow::Result<()> {
        let (start_time, mut progress_time, mut batch) =
            (Instant::now(), Instant::now(), Vec::new());
        let is_exhaustive = visit_crash_states(
            self.config,
            recording,
            options.seed,
            options.max_state_count,
            |state| {
                batch.push(state);
                if batch.len() == options.job_count * STATES_PER_JOB {
                    self.check_batch(&std::mem::take(&mut batch))?;
                }
                if progress_time.elapsed() >= PROGRESS_INTERVAL {
                    progress_time = Instant::now();
                    (options.report_progress)(&format!(
                        "{} states checked",
                        self.report.states.checked
                    ));
                }
                Ok(if self.failure.is_some() {
                    ControlFlow::Break(())
                } else {
                    ControlFlow::Continue(())
                })
            },
        )?;
        self.check_batch(&batch)?;
        let states = &mut self.report.states;
        states.is_exhaustive = is_exhaustive && self.failure.is_none();
        states.per_s = states.checked as f64 / start_time.elapsed().as_secs_f64();
        Ok(())
    }

    fn check_batch(&mut self, mut batch: &[CrashState<'a>]) -> anyhow::Result<()> {
        while let Some((index, first_outcome)) = self.find_failure(batch)? {
            self.report.states.checked += index as u64 + 1;
            let monitor =
                (!self.sandbox.has_reboots()).then(|| OpenMonitor::start(BOOT_ID_PATH.as_ref()));
            let monitor = monitor.transpose().context("cannot watch the boot id with inotify")?;
            if let Some((_, outcome)) = self.find_failure(&batch[index..=index])? {
                if !monitor.is_some_and(OpenMonitor::has_seen_open) {
                    self.failure = Some((batch[index].clone(), outcome));
                    return Ok(());
                }
                if self.report.gaps.is_empty() {
                    self.report.gaps.push(format!("check {}, but it read the boot id, which only root or a user namespace can renew", outcome.status));
                }
            }
            // A timeout or a failed mount can come from the other jobs.
            if matches!(first_outcome.status, Status::Exited(_)) && self.report.gaps.is_empty() {
                let Outcome { status, output } = first_outcome;
                self.report.gaps.push(format!("check {status}, but passed on the same state when it ran alone; its output was {output:?}"));
            }
            batch = &batch[index + 1..];
        }
        self.report.states.checked += batch.len() as u64;
        Ok(())
    }

    /// Returns the first of `states` on which the check fails.
    fn find_failure(&self, states: &[CrashState]) -> anyhow::Result<Option<(usize, Outcome)>> {
        let (next_index, failures) = (AtomicUsize::new(0), Mutex::new(Vec::new()));
        let results = self.pool.broadcast(|_| {
            while failures.lock().is_empty() {
                let index = next_index.fetch_add(1, Ordering::Relaxed);
                let Some(state) = states.get(index) else { break };
                let outcome =
                    self.sandbox.run_check(self.config, &state.images, state.point.acknowledged)?;
                failures.lock().extend((!outcome.is_success()).then_some((index, outcome)));
            }
            Ok(())
        });
        results.into_iter().collect::<anyhow::Result<()>>()?;
        Ok(failures.into_inner().into_iter().min_by_key(|(index, _)| *index))
    }

    /// Returns the first of `states` on which the check fails again when it runs alone.
    fn find_confirmed_failure<'b>(
        &self,
        mut states: &'b [CrashState<'a>],
    ) -> anyhow::Result<Option<(&'b CrashState<'a>, Outcome)>> {
        while let Some((index, _)) = self.find_failure(states)? {
            if let Some((_, outcome)) = self.find_failure(&states[index..=index])? {
                return Ok(Some((&states[index], outcome)));
            }
            states = &states[index + 1..];
        }
        Ok(None)
    }

    /// Keeps ever smaller groups of the lost writes, for as long as the check still fails.
    fn reduce_failure(
        &self,
        (state, outcome): &mut (CrashState<'a>, Outcome),
    ) -> anyhow::Result<()> {
        let mut group_size = list_lost_writes(state).len();
        while group_size > 0 {
            let lost_writes = list_lost_writes(state);
            let candidates = lost_writes.chunks(group_size).map(|group| {
                let mut states = state.states.clone();
                group.iter().for_each(|&(disk, write, _)| {
                    state.point.disks[disk].window.keep_write(&mut states[disk], write)
                });
                Ok(CrashState {
                    point: state.point.clone(),
                    images: state.point.build_images(&states)?,
                    states,
                })
            });
            let candidates = candidates.collect::<anyhow::Result<Vec<_>>>()?;
            if let Some((candidate, confirmed_outcome)) =
                self.find_confirmed_failure(&candidates)?
            {
                (*state, *outcome) = (candidate.clone(), confirmed_outcome);
            } else {
                group_size = group_size.min(lost_writes.len()) / 2;
            }
        }
        Ok(())
    }

    /// Returns the files at the crash point of `state`, and those at the end of `recording`. A new
    /// file's data can reach the disk before the metadata that names it.
    fn map_files(&self, recording: &Recording, state: &CrashState) -> anyhow::Result<[FileMap; 2]> {
        let (point, config, mut file_map) = (&state.point, self.config, FileMap::default());
        let kept_states = Vec::from_iter(
            point.disks.iter().map(|disk| disk.window.sample_state(Strategy::KeepAll, 0)),
        );
        file_map.add_images(
            self.sandbox,
            &point.build_images(&kept_states)?,
            config.check_timeout_s,
        )?;
        file_map.add_images(self.sandbox, &state.images, config.check_timeout_s)?;
        let mut final_file_map = FileMap::default();
        final_file_map.add_images(self.sandbox, &recording.final_images, config.check_timeout_s)?;
        Ok([file_map, final_file_map])
    }

    /// Replaces the result in `directory`. `file_maps` is `None` if the reduction has not finished.
    fn record_failure(
        &mut self,
        (state, outcome): &(CrashState, Outcome),
        file_maps: Option<&[FileMap; 2]>,
        directory: &RunDirectory,
    ) -> anyhow::Result<()> {
        let (point, config) = (&state.point, self.config);
        let lost_writes =
            list_lost_writes(state).into_iter().map(|(disk, write, lost_sector_count)| {
                let write = &point.disks[disk].window.writes()[write];
                let sector_bytes = config.atomic_write_bytes.bytes();
                let (offset, length) =
                    (write.sectors.start * sector_bytes, write.data.len() as u64);
                let kept_length = length - lost_sector_count * sector_bytes;
                let mut files = (file_maps.into_iter().flatten())
                    .map(|map| map.find_files(disk, &(offset..offset + length)));
                let files = files.find(|files| !files.is_empty()).unwrap_or_default();
                LostWrite {
                    disk: self.sandbox.layout.get_disk_name(disk),
                    offset,
                    length,
                    kept_length,
                    files,
                }
            });
        self.report.verdict = Verdict::Violation;
        self.report.failure = Some(Failure {
            message: format!(
                "check {} after a power loss in flush window {} of {}",
                outcome.status,
                point.index + 1,
                self.report.window_count
            ),
            output: outcome.output.clone(),
            is_partly_reduced: file_maps.is_none(),
            has_same_boot: !self.sandbox.has_reboots(),
            acknowledged: String::from_utf8_lossy(point.acknowledged).into(),
            lost_writes: lost_writes.collect(),
        });
        for summary in self.report.crashes.drain(..) {
            std::fs::remove_file(get_crash_path(&directory.crash_directory(), summary.id))?;
        }
        for (crash_id, (disk, state)) in (1..).zip(point.disks.iter().zip(&state.states)) {
            let crash = disk.model.build_crash(crash_id, state.clone())?;
            CrashWriter::new(directory.crash_directory()).write_crash(&crash)?;
            self.report.crashes.push(crash.summary);
        }
        write_result(&self.report, directory)
    }
}

/// Returns the disk, the index in its window and the number of lost sectors of each write with one.
fn list_lost_writes(state: &CrashState) -> Vec<(usize, usize, u64)> {
    let disks = state.point.disks.iter().zip(&state.states).enumerate();
    let writes = disks.flat_map(|(index, (disk, state))| {
        let counts = disk.window.count_lost_sectors(state).into_iter().enumerate();
        counts
            .filter(|(_, count)| *count > 0)
            .map(move |(write, count)| (index, write, count.into()))
    });
    writes.collect()
}
