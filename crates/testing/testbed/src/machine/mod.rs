//! The part of the harness that runs inside an agent.

mod actions;
mod base_image;
mod bulk_load;
mod check;
mod drives;
mod files;
mod processes;
mod replay;
mod scan;
mod usage;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::ensure;
use bytes::Bytes;
use flushline_agent::{
    DeploymentConfig, Extension, Machine, ManagedServer, NoExtension, ProcessStatistics, Request,
    reject_request,
};
use flushline_campaign::PhaseName;
use flushline_dataset::Dataset;
use flushline_disk::BlockDevice;
use flushline_drive::{DriveFault, DriveHost};
use flushline_faults::{CrashPoint, Mutant};
use flushline_history::{RunDirectory, Source, StreamWriter};
use flushline_protocol::{NetworkRule, ReplicaId, ServerFault, ShardId, codec};
use flushline_store::BatchDigest;
use flushline_transport::read_clock;
use parking_lot::{Mutex, RwLock};
use rustix::process::{Pid, Signal, kill_process};

pub(crate) use self::files::get_file_path;
pub use self::files::replay_crashes;
use self::processes::{ManagedLoad, ProcessTable};
use self::replay::{CrashReplayer, ReplayResult};
use self::usage::UsageMonitor;
use crate::link_monitor::LinkMonitor;
use crate::load::LoadProcess;
use crate::message::{CallLoad, StarvationReport, TestRequest};
use crate::{LoadProcessConfig, LoadStatus, StarvationMonitor, TestConfig};

struct TestExtension {
    directory: RunDirectory,
    config: TestConfig,
    /// Empty with real files.
    drives: RwLock<BTreeMap<ReplicaId, DriveHost>>,
    /// Of the sections of each base image.
    section_digests: Mutex<BTreeMap<ShardId, Vec<BatchDigest>>>,
    network_rules: Mutex<Vec<NetworkRule>>,
    /// Armed in the next process of each replica.
    initial_crash_points: Mutex<BTreeMap<ReplicaId, Vec<CrashPoint>>>,
    processes: Arc<ProcessTable>,
    usage_monitor: UsageMonitor,
    /// Present if the deployment records its history.
    crash_replayer: Option<CrashReplayer>,
    starvation_monitor: Mutex<Option<(StarvationMonitor, LinkMonitor)>>,
    checker_node: Mutex<Option<Arc<check::RunningNode>>>,
    /// Whether every history stream has ended.
    has_stopped: Arc<AtomicBool>,
}

/// An [`ExtensionFactory`](flushline_agent::ExtensionFactory). Unless the deployment allows faults,
/// none of this crate takes part in it.
pub fn create_extension(
    path: &Path,
    config: &DeploymentConfig,
    is_private: bool,
) -> anyhow::Result<Box<dyn Extension>> {
    let config = TestConfig::from_deployment(config)?;
    if !config.allows_faults {
        return Ok(Box::new(NoExtension));
    }
    if is_private {
        config.mutant.map_or(Ok(()), Mutant::activate_in_process)?;
    } else if matches!(
        config.mutant,
        Some(Mutant::ReorderedOverwrite | Mutant::CacheSurvivesPowerLoss)
    ) {
        // It would stay active in this process, for the drives of later deployments too.
        return Err(reject_request("a mutant of the disk cannot run with an inventory"));
    }
    let processes = Arc::<ProcessTable>::default();
    Ok(Box::new(TestExtension {
        directory: RunDirectory::new(path),
        crash_replayer: config.records_history.then(CrashReplayer::start).transpose()?,
        config,
        drives: RwLock::default(),
        section_digests: Mutex::default(),
        network_rules: Mutex::default(),
        initial_crash_points: Mutex::default(),
        usage_monitor: UsageMonitor::start(processes.clone())?,
        processes,
        starvation_monitor: Mutex::default(),
        checker_node: Mutex::default(),
        has_stopped: Arc::default(),
    }))
}

impl Extension for TestExtension {
    fn has_volatile_disks(&self) -> bool {
        self.config.drive.is_some()
    }

    fn requires_controller(&self) -> bool {
        self.config.has_external_faults
    }

    fn prepare_disks(&self, machine: &Machine, is_new_cluster: bool) -> anyhow::Result<()> {
        self.processes.add_servers(machine);
        self.run_task(machine, PhaseName::BulkLoad, || self.load_disks(machine, is_new_cluster))
    }

    fn open_stopped_disk(&self, server: &ManagedServer) -> anyhow::Result<Box<dyn BlockDevice>> {
        match self.config.drive {
            Some(_) => Ok(Box::new(drives::SavedDrive::load(server.disk_path())?)),
            None => NoExtension.open_stopped_disk(server),
        }
    }

    fn prepare_start(
        &self,
        server: &ManagedServer,
        erases_disk: bool,
        command: &mut Command,
    ) -> anyhow::Result<()> {
        if self.config.drive.is_some() {
            let drive = self.get_drive(server.replica)?;
            if erases_disk {
                drive.apply_fault(DriveFault::Erase)?;
            }
            drive.power_on()?;
            command.arg("--drive-socket");
            command.arg(drives::get_socket_path(&server.context, server.replica));
        } else {
            NoExtension.prepare_start(server, erases_disk, command)?;
        }
        command.args(self.config.mutant.map(|mutant| format!("--mutant={mutant}")));
        command.args(self.config.has_server_streams().then_some("--record-history"));
        command.args((self.config.has_server_streams() && erases_disk).then_some("--erased-disk"));
        command.args(self.config.records_inputs.then_some("--record-inputs"));
        let crash_points = self.initial_crash_points.lock().remove(&server.replica);
        let faults = [
            ServerFault::ArmCrashPoints(crash_points.unwrap_or_default()),
            ServerFault::SetNetworkRules(self.network_rules.lock().clone()),
        ];
        command.args(["--allow-faults", "--initial-faults", &serde_json::to_string(&faults)?]);
        Ok(())
    }

    fn find_recording_failure(&self, replica: ReplicaId) -> Option<String> {
        Some(self.get_drive(replica).ok()?.get_status().err()?.to_string())
    }

    /// A load process that is in a call is reaped by that call.
    fn kill_processes(&self) -> anyhow::Result<()> {
        for load in std::mem::take(&mut *self.processes.loads.lock()).into_values() {
            kill_process(Pid::from_raw(load.pid as i32).expect("a pid is positive"), Signal::KILL)?;
        }
        Ok(())
    }

    fn finish_deployment(&self, machine: &Machine) -> anyhow::Result<()> {
        self.starvation_monitor.lock().take();
        if self.config.has_server_streams() {
            for server in machine.list_servers() {
                StreamWriter::open(&self.directory, Source::Server(server.replica))?.finish()?;
            }
        }
        self.stop_drives(&machine.context)
    }

    fn execute_request(&self, machine: &Machine, request: &[u8]) -> anyhow::Result<Bytes> {
        let directory = &self.directory;
        self.processes.add_servers(machine);
        match codec::decode(request)? {
            TestRequest::ApplyAction(call) => {
                call.answer_with(|call| self.apply_action(machine, call.action))
            }
            TestRequest::WithholdCompletions(call) => call.answer_with(|call| {
                self.withhold_completions(machine, &call.replicas, call.trigger)
            }),
            TestRequest::CutPower(call) => {
                call.answer_with(|call| self.cut_power(machine, call.targets, call.strategy))
            }
            TestRequest::ManageMembers(call) => call.answer_with(|_| {
                machine.context.manages_campaign.store(true, Ordering::Relaxed);
                Ok(())
            }),
            TestRequest::GetNetworkRules(call) => {
                call.answer_with(|_| Ok(self.network_rules.lock().clone()))
            }
            TestRequest::ListFailures(call) => call.answer_with(|_| {
                let mut failures = Vec::new();
                for server in machine.list_servers() {
                    failures.extend(server.read_last_failure()?.map(|exit| (server.replica, exit)));
                }
                Ok(failures)
            }),
            TestRequest::StartLoad(call) => {
                call.answer_with(|call| self.start_load(machine, &call.config))
            }
            TestRequest::CallLoad(call) => call.answer_with(|call| self.call_load(call)),
            TestRequest::GetLoadStatistics(call) => call.answer_with(|_| {
                let loads = self.processes.loads.lock();
                loads.values().map(|load| Ok(ProcessStatistics::read(load.pid)?)).collect()
            }),
            TestRequest::TakeStarvation(call) => {
                call.answer_with(|call| self.take_starvation(call.peers))
            }
            TestRequest::ScanReplicas(call) => call.answer_with(|_| {
                self.run_task(machine, PhaseName::FinalScan, || self.scan_replicas(machine))
            }),
            TestRequest::StartCheck(call) => {
                call.answer_with(|call| self.start_check(machine, call))
            }
            TestRequest::ExchangeBatches(call) => {
                call.answer_with(|call| self.exchange_batches(call))
            }
            TestRequest::FetchFragment(call) => call.answer_with(|call| self.take_fragment(call)),
            TestRequest::ReplayCrashes(call) => call.answer_with(|_| {
                Ok(replay_crashes(directory, || machine.context.record_progress())?)
            }),
            TestRequest::FinishReplays(call) => {
                call.answer_with(|_| Ok(self.finish_replays(machine)))
            }
            TestRequest::ReadHistory(call) => {
                call.answer_with(|call| files::read_history(directory, &call.cursors))
            }
            TestRequest::ListTaskEnds(call) => {
                call.answer_with(|_| Ok(self.usage_monitor.list_task_ends()))
            }
            TestRequest::MeasureUsage(call) => {
                call.answer_with(|call| Ok(self.usage_monitor.measure_usage(&call.periods)))
            }
            TestRequest::EndStreams(call) => call.answer_with(|_| {
                self.has_stopped.store(true, Ordering::SeqCst);
                Ok(())
            }),
            TestRequest::ListFiles(call) => {
                call.answer_with(|call| files::list_files(directory, call.group))
            }
            TestRequest::ReadFile(call) => call.answer_with(|call| {
                files::read_file(directory, call.group, &call.name, call.offset)
            }),
        }
    }
}

impl TestExtension {
    fn build_dataset(&self, machine: &Machine) -> Dataset {
        self.config.build_dataset(machine.context.config.cluster.shards)
    }

    fn start_load(&self, machine: &Machine, config: &LoadProcessConfig) -> anyhow::Result<()> {
        let mut load_processes = self.processes.loads.lock();
        ensure!(!machine.context.is_ending.load(Ordering::SeqCst), "the deployment has ended");
        let process = LoadProcess::spawn(&self.directory, config)?;
        let load = ManagedLoad { pid: process.pid(), process: Mutex::new(process) };
        load_processes.insert(config.share.index, Arc::new(load));
        Ok(())
    }

    fn take_starvation(&self, peers: Vec<(usize, SocketAddr)>) -> anyhow::Result<StarvationReport> {
        let mut monitors = self.starvation_monitor.lock();
        let (processes, links) = match &mut *monitors {
            Some(monitors) => monitors,
            None => monitors.insert((
                self.monitor_processes()?,
                LinkMonitor::start(peers, self.config.has_external_faults)?,
            )),
        };
        let periods = [processes.take_periods(), links.take_periods()].concat();
        Ok(StarvationReport {
            time: read_clock(),
            periods,
            unreached_peers: links.list_unreached_peers(),
        })
    }

    fn monitor_processes(&self) -> std::io::Result<StarvationMonitor> {
        let processes = self.processes.clone();
        StarvationMonitor::start("an agent", move || {
            let running =
                processes.list_processes().into_iter().filter(|process| process.is_running);
            running.map(|process| (process.pid, process.role.to_string())).collect()
        })
    }

    /// Runs this machine's part of `phase`. A machine without servers has none.
    fn run_task<T>(&self, machine: &Machine, phase: PhaseName, task: impl FnOnce() -> T) -> T {
        let result = task();
        if !machine.list_servers().is_empty() {
            self.usage_monitor.record_task_end(phase);
        }
        result
    }

    fn finish_replays(&self, machine: &Machine) -> Vec<ReplayResult> {
        let replayer = self.crash_replayer.as_ref();
        let finish = || Some(replayer?.finish_replays(|| machine.context.record_progress()));
        self.run_task(machine, PhaseName::CrashReplay, finish).unwrap_or_default()
    }

    fn call_load(&self, CallLoad { index, request }: CallLoad) -> anyhow::Result<LoadStatus> {
        let load = self.processes.loads.lock().get(&index).cloned();
        let load = load.ok_or_else(|| reject_request(format!("no load process {index}")))?;
        Ok(load.process.lock().call(&request)?)
    }
}
