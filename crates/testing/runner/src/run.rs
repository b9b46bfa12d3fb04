//! The lifetime of a run: deployment, the threads beside the controller, teardown and the report.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::thread::ScopedJoinHandle;
use std::time::{Duration, Instant};

use anyhow::{anyhow, ensure};
use flushline_agent::Inventory;
use flushline_campaign::{Campaign, Driver, PhaseName, Report, RunResults, drive_campaign};
use flushline_faults::Mutant;
use flushline_history::{HarnessEvent, RunDirectory};
use flushline_testbed::{RunUsage, TestConfig, Testbed};
use flushline_transport::{raise_descriptor_limit, read_clock};

use crate::driver::ProcessDriver;
use crate::live_check::LiveCheck;
use crate::load_group::{LoadGroup, count_load_processes};
use crate::packing::{Packing, pack_directory};
use crate::progress::{Progress, read_controller_cpu_time};
use crate::recorder::Recorder;
use crate::watchdog::RunLimits;

const CLOCK_INTERVAL: Duration = Duration::from_millis(100);
const MAX_HUGE_PAGE_RUN_S: f64 = 180.0;
const SCRIPT_POLL_INTERVAL: Duration = Duration::from_millis(20);
const START_POLL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Clone)]
pub struct RunOptions {
    /// Repeats the run; for [`Report::command`].
    pub command: String,
    pub start_time: Instant,
    /// An existing, empty directory.
    pub directory: RunDirectory,
    /// Without one, everything runs on this machine.
    pub inventory: Option<Inventory>,
    pub mutant: Option<Mutant>,
    /// Otherwise no fault starts after the checker's first violation.
    pub continues_after_violation: bool,
    /// Allows `replay --replica`. It is off because of its cost in CPU time and disk space; turn it
    /// on to debug a failure that only real processes show. See `journal/server-core.md`.
    pub records_inputs: bool,
    /// A larger history stays on the agents, and so do larger crash records and base images.
    pub max_download_bytes: u64,
    pub packing: Packing,
    pub limits: RunLimits,
    /// Setting it ends the run early, with the verdict `error`.
    pub is_interrupted: Arc<AtomicBool>,
}

impl RunOptions {
    /// Returns `None` if the run uses other machines.
    pub(crate) fn count_local_cores(&self) -> Option<u64> {
        let count = std::thread::available_parallelism().ok().filter(|_| self.inventory.is_none());
        count.map(|count| count.get() as u64)
    }

    pub(crate) fn check_interruption(&self) -> anyhow::Result<()> {
        ensure!(!self.is_interrupted.load(Ordering::Relaxed), "the run was interrupted");
        Ok(())
    }
}

/// What all threads of a run share.
#[derive(Clone, Copy)]
pub(crate) struct Run<'a> {
    pub campaign: &'a Campaign,
    pub options: &'a RunOptions,
    pub progress: &'a Progress,
    pub has_load: bool,
    pub has_scripted_clients: bool,
}

/// Starts the cluster of `campaign` on this machine, lets `script` drive it on the calling thread, and
/// checks the history. `directory` must exist. If `has_load`, the script must spawn the load.
pub fn run_script(
    campaign: &Campaign,
    mutant: Option<Mutant>,
    directory: &RunDirectory,
    has_load: bool,
    script: impl FnOnce(&mut ProcessDriver) -> anyhow::Result<()>,
) -> anyhow::Result<RunResults> {
    let options = &RunOptions {
        command: String::new(),
        start_time: Instant::now(),
        directory: directory.clone(),
        inventory: None,
        mutant,
        continues_after_violation: true,
        records_inputs: false,
        max_download_bytes: 0,
        packing: Packing::None,
        limits: RunLimits { hang_timeout: Duration::MAX, max_output_bytes: u64::MAX },
        is_interrupted: Arc::default(),
    };
    let (progress, mut results) = (&Progress::new(None), RunResults::default());
    let run = Run { campaign, options, progress, has_load, has_scripted_clients: true };
    collect_results(run, &mut results, drop, |driver| {
        for shard in campaign.cluster.list_shards() {
            driver.set_poll_interval(shard, SCRIPT_POLL_INTERVAL);
        }
        script(driver)
    })?;
    Ok(results)
}

/// Runs the resolved `campaign`, and writes its report. Every failure is in the report.
pub fn run_campaign(campaign: &Campaign, options: &RunOptions) -> Report {
    if campaign.phases.iter().map(|phase| phase.duration_s).sum::<f64>() > MAX_HUGE_PAGE_RUN_S {
        disable_huge_pages();
    }
    write_report(campaign, options, collect_supervised_results(campaign, options))
}

fn write_report(campaign: &Campaign, options: &RunOptions, mut results: RunResults) -> Report {
    results.command = options.command.clone();
    results.cpu_s.controller = read_controller_cpu_time().as_secs_f64();
    results.core_count = options.count_local_cores();
    results.errors.dedup();
    results.crashes.sort_by_key(|crash| crash.id);
    results.wall_time = options.start_time.elapsed();
    let mut report = Report::new(campaign, results);
    if let Err(error) = report.write_file(&options.directory) {
        report.add_error(format!("{}: {error}", options.directory.report_path().display()));
    }
    report
}

/// With transparent huge pages, resident memory is up to twice the heap and rises in steps, which
/// would hide a leak or look like one. Without them the checker needs about 10% more CPU time, so a
/// short run keeps them. The local agent and its processes inherit the setting.
fn disable_huge_pages() {
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::warn!("cannot disable transparent huge pages: {error}");
    }
}

/// Returns the results that the run saved last, which are partial if the watchdog abandoned it.
fn collect_supervised_results(campaign: &Campaign, options: &RunOptions) -> RunResults {
    let progress = Arc::new(Progress::new(Some(options.start_time)));
    let saved = Arc::new(Mutex::new(RunResults::default()));
    let run = {
        let (campaign, options) = (campaign.clone(), options.clone());
        let (progress, saved) = (progress.clone(), saved.clone());
        move || {
            let save_results = |results| *saved.lock().expect("no holder panics") = results;
            let mut results = RunResults::default();
            let (campaign, options, progress) = (&campaign, &options, &*progress);
            let run =
                Run { campaign, options, progress, has_load: true, has_scripted_clients: false };
            let result = collect_results(run, &mut results, save_results, |driver| {
                drive_campaign(campaign, driver.deployment.get_placement(), driver)
            });
            results.errors.extend(result.err().map(|error| format!("{error:#}")));
            save_results(results);
        }
    };
    let outcome = progress.watchdog.supervise_run(&options.directory, options.limits, run);
    let mut results = std::mem::take(&mut *saved.lock().expect("no holder panics"));
    if let Err(failure) = outcome {
        results.errors.insert(0, failure.to_string());
    }
    if results.phases.is_empty() {
        results.phases = progress.get_phase_log().list_phases();
    }
    // Outside the watchdog, because the temporary files of packing must not fail a finished run.
    pack_directory(options, &progress, &results, || {
        drop(write_report(campaign, options, results.clone()))
    });
    results
}

fn collect_results(
    run: Run,
    results: &mut RunResults,
    save_results: impl Fn(RunResults),
    drive_cluster: impl FnOnce(&mut ProcessDriver) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let Run { campaign, options, progress, .. } = run;
    let (directory, inventory) = (&options.directory, options.inventory.as_ref());
    let start_task = progress.watchdog.watch_agent_task("the start of the cluster");
    progress.print_line(format_args!(
        "loading {} files and starting {} servers in {}",
        campaign.namespace.files,
        campaign.cluster.list_replicas().count(),
        directory.path().display()
    ));
    std::fs::write(directory.campaign_path(), campaign.to_toml())?;
    let recorder = Recorder::open(directory)?;
    let RunOptions { mutant, records_inputs, .. } = *options;
    let config = TestConfig { mutant, records_inputs, ..TestConfig::from_campaign(campaign) };
    let deployment = &Arc::new(Testbed::create(directory, campaign, &config, inventory)?);
    progress.watchdog.set_deployment(deployment);
    start_servers(deployment, options)?;
    drop(start_task);
    progress.start_phase(PhaseName::Startup);
    let agent_count = inventory.map_or(1, Inventory::count_load_agents);
    let process_count = count_load_processes(campaign, agent_count, raise_descriptor_limit());
    let process_count = if run.has_load { process_count } else { 0 };
    let loads = LoadGroup { deployment, process_count };

    let check = LiveCheck {
        campaign,
        directory,
        client_stream_count: process_count + u32::from(run.has_scripted_clients),
        has_stopped: Arc::default(),
        is_interrupted: &options.is_interrupted,
        progress,
    };
    let clock_uncertainty = deployment.get_clock_uncertainty();
    let check_history = || {
        if inventory.is_none() {
            return check.check_locally(clock_uncertainty);
        }
        let report = check.check_on_agents(deployment, clock_uncertainty);
        let final_uncertainty = deployment.get_clock_uncertainty();
        if final_uncertainty == clock_uncertainty || report.violations.is_empty() {
            return Ok(report);
        }
        progress.print_line("checking again, because the clock uncertainty has grown");
        Ok(check.check_on_agents(deployment, final_uncertainty))
    };
    results.check = std::thread::scope(|scope| {
        let checker = scope.spawn(check_history);
        // The checker must end even if this thread panics.
        let stop_guard = SetOnDrop(&check.has_stopped);
        record_history(run, loads, recorder, results, drive_cluster);
        save_results(results.clone());
        drop(stop_guard);
        if !results.crashes.is_empty() && results.errors.is_empty() {
            progress.start_phase(PhaseName::CrashReplay);
            let _task = progress.watchdog.watch_agent_task("the replay of the crashes");
            let replayed = deployment
                .finish_replays()
                .into_iter()
                .filter_map(|result| result.inspect_err(|error| progress.print_line(error)).ok());
            results.replayed_crash_count =
                Some(replayed.filter(|crash| results.crashes.contains(crash)).count() as u64);
        }
        progress.start_phase(PhaseName::Check);
        progress.print_line("completing the check");
        join_thread(checker)
    })?;
    save_results(results.clone());
    let collected = inventory.map_or(Ok(()), |inventory| {
        progress.start_phase(PhaseName::Collection);
        progress.print_line("collecting the files of the agents");
        let max_bytes = options.max_download_bytes;
        deployment.collect_files(&inventory.path, process_count, &results.crashes, max_bytes)
    });
    if collected.is_ok() && results.errors.is_empty() && results.is_campaign {
        measure_phases(deployment, progress, results);
    }
    collected.and(deployment.close().map_err(Into::into))
}

fn measure_phases(deployment: &Testbed, progress: &Progress, results: &mut RunResults) {
    let _task = progress.watchdog.watch_task("the measurement of the phases");
    let RunUsage { phases, agent_cpu_s, saturated_s } =
        deployment.measure_phases(&progress.get_phase_log());
    // The earlier value includes any agent that has been lost since.
    (results.phases, results.cpu_s.agents) = (phases, agent_cpu_s.max(results.cpu_s.agents));
    for (shard, saturated_s) in saturated_s {
        results.shard_usages.entry(shard).or_default().saturated_s = saturated_s;
    }
}

struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::SeqCst);
    }
}

/// A large bulk load takes minutes, and an interrupted run must not wait for it.
fn start_servers(deployment: &Testbed, options: &RunOptions) -> anyhow::Result<()> {
    std::thread::scope(|scope| {
        let start = scope.spawn(|| deployment.start_servers());
        while !start.is_finished() {
            options.check_interruption().inspect_err(|_| deployment.abandon_cluster())?;
            std::thread::sleep(START_POLL_INTERVAL);
        }
        join_thread(start)
    })
}

/// Controls the run, and ends every process and stream even if that fails.
fn record_history(
    run: Run,
    loads: LoadGroup,
    mut recorder: Recorder,
    results: &mut RunResults,
    drive_cluster: impl FnOnce(&mut ProcessDriver) -> anyhow::Result<()>,
) {
    let deployment = loads.deployment;
    let mut stop_task = None;
    let run_result = std::thread::scope(|scope| {
        let (stop_sender, stop_receiver) = mpsc::channel::<()>();
        let clock_reader = scope.spawn(move || {
            let mut delay = Duration::ZERO;
            while stop_receiver.recv_timeout(delay) == Err(RecvTimeoutError::Timeout) {
                let next_time = read_clock() + deployment.scale_poll_interval(CLOCK_INTERVAL);
                deployment.compare_clocks()?;
                deployment.poll_starvation();
                delay = next_time - read_clock();
            }
            anyhow::Ok(())
        });
        let result = std::thread::scope(|scope| {
            let mut driver = ProcessDriver::new(scope, run, loads, &mut recorder, results)?;
            drive_cluster(&mut driver).and(driver.finish())
        });
        run.progress.start_phase(PhaseName::Shutdown);
        stop_task = Some(run.progress.watchdog.watch_task("the shutdown of the cluster"));
        result?;
        drop(stop_sender);
        join_thread(clock_reader)
    });
    let run_result = run_result.and(measure_resources(deployment, results));
    if let Err(error) = run_result.and(deployment.stop_processes()) {
        results.errors.push(format!("{error:#}"));
        let reason = "the run ended with an error".to_owned();
        recorder.record_event(read_clock(), HarnessEvent::RecordsLost { reason });
    }
    let uncertainty = deployment.get_clock_uncertainty();
    recorder.record_event(read_clock(), HarnessEvent::ClocksCompared { uncertainty });
    results.errors.extend(recorder.finish().err().map(|error| error.to_string()));
}

/// Returns the CPU time of all processes of the run so far.
pub(crate) fn measure_cpu_time(deployment: &Testbed) -> anyhow::Result<Duration> {
    let mut results = RunResults::default();
    measure_resources(deployment, &mut results)?;
    Ok(Duration::from_secs_f64(results.cpu_s.sum_parts()) + read_controller_cpu_time())
}

/// Measures the agents and their processes.
fn measure_resources(deployment: &Testbed, results: &mut RunResults) -> anyhow::Result<()> {
    let RunResults { cpu_s, shard_usages, storage, max_server_thread_count, .. } = results;
    for server in deployment.get_status()?.iter().flat_map(|agent| &agent.servers) {
        let statistics = server.statistics;
        cpu_s.servers += statistics.cpu_time.as_secs_f64();
        shard_usages.entry(server.replica.shard).or_default().cpu_s +=
            statistics.cpu_time.as_secs_f64();
        storage.max_server_rss_bytes = storage.max_server_rss_bytes.max(statistics.max_rss_bytes);
        *max_server_thread_count = statistics.max_thread_count.max(*max_server_thread_count);
    }
    let loads = deployment.fetch_load_statistics()?;
    cpu_s.load = loads.iter().map(|load| load.cpu_time.as_secs_f64()).sum();
    cpu_s.agents = deployment.fetch_agent_cpu_s()?;
    Ok(())
}

pub(crate) fn join_thread<T, E: Into<anyhow::Error>>(
    thread: ScopedJoinHandle<Result<T, E>>,
) -> anyhow::Result<T> {
    let result = thread.join().map_err(|_| anyhow!("a thread of the controller panicked"))?;
    result.map_err(Into::into)
}
