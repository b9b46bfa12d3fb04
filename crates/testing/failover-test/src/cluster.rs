//! The nodes and the client of one cluster, and the checks that it has recovered.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, bail, ensure};
use flushline_crash_test::{BootFiles, InvalidTest, Sandbox, quote_path};
use flushline_disk::{CrashWriter, Image, SpillFile};
use flushline_faults::Promise;
use flushline_random::derive_seed;

use crate::active_faults::{ActiveFault, Effect};
use crate::client::{Client, Stall, list_missing_keys};
use crate::disk::NodeDisk;
use crate::failure::PowerLossRecord;
use crate::machine::{Job, Machine, build_script, quote_log};
use crate::network::{Switch, get_address};
use crate::node::{Node, Stage, add_host_names};
use crate::node_set::{CLIENT_INDEX, NodeSet};
use crate::outside_files::OutsideFiles;
use crate::power::PowerSupply;
use crate::report::{Inconclusive, Violation};
use crate::run::{Run, get_cluster_directory};
use crate::schedule::UncheckedFault;
use crate::starvation::StarvationMonitor;
use crate::sync_calls::SyncInterceptor;

pub const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Between two attempts of a command.
pub const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// A longer gap between two polls counts only this much. While this process is stopped or starved, the
/// nodes have neither disks nor a network.
const MAX_POLL_GAP: Duration = Duration::from_millis(250);
/// Between two measurements of starvation.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// A recovery that starvation prolongs by more than this many timeouts is not judged.
const MAX_STARVED_TIMEOUT_COUNT: u32 = 10;
/// A command that hangs is killed early enough for this many attempts within the recovery timeout.
const MIN_ATTEMPT_COUNT: u32 = 3;
/// The exit code of a shell, which no retry changes.
const PROGRAM_NOT_FOUND_CODE: i32 = 127;

pub struct Cluster<'a> {
    pub run: &'a Run<'a>,
    pub sandbox: &'a Sandbox<'a>,
    pub index: usize,
    pub directory: PathBuf,
    pub power: Arc<PowerSupply>,
    pub switch: Arc<Switch>,
    pub client: Client,
    pub nodes: Vec<Node<'a>>,
    /// Those since the last successful check.
    pub power_losses: Vec<PowerLossRecord>,
    pub active_faults: Vec<ActiveFault>,
    pub unchecked_faults: Vec<UncheckedFault>,
    /// As of the latest probe.
    pub leaders: NodeSet,
    /// Whether the first probe found one leader, so that several are a split brain.
    has_single_leader: Option<bool>,
    /// Absent if the kernel has refused fanotify.
    pub outside_files: Option<OutsideFiles>,
    pub sync_interceptor: SyncInterceptor,
    /// How long the nodes have run without an active fault, and without waiting for a core. The limits
    /// of the service use this clock.
    undisturbed_time: Duration,
    last_poll_time: Instant,
    starvation_monitor: StarvationMonitor,
    /// The time without an active fault since the last measurement of starvation.
    unsampled_time: Duration,
    /// Since the latest check began.
    starved_time: Duration,
}

impl<'a> Cluster<'a> {
    /// No node runs yet. All methods must be called on the thread that created `sandbox`.
    pub fn new(
        run: &'a Run<'a>,
        sandbox: &'a Sandbox<'a>,
        index: usize,
        seed: u64,
        images: Vec<Image>,
    ) -> anyhow::Result<Self> {
        let (directory, power) =
            (get_cluster_directory(run.directory, index), Arc::<PowerSupply>::default());
        fs::create_dir_all(&directory)?;
        let addresses =
            Vec::from_iter((0..images.len()).map(|index| get_address(index).to_string()));
        let mut variables = vec![
            ("FLUSHLINE_PEERS", addresses.join(",")),
            ("FLUSHLINE_TEST_DIRECTORY", run.options.test_directory.to_string_lossy().into()),
        ];
        let environment = run.config.environment.iter();
        variables.extend(environment.map(|(name, value)| (name.as_str(), value.clone())));
        let spill_file = SpillFile::create_in(&directory)?;
        let nodes = Vec::from_iter(images.into_iter().enumerate().map(|(index, image)| {
            let config = run.config.nodes.to_drive_config(derive_seed(seed, index as u64));
            let own_variables = [
                ("FLUSHLINE_NODE", index.to_string()),
                ("FLUSHLINE_ADDRESS", addresses[index].clone()),
            ];
            Node {
                index,
                node_count: addresses.len(),
                machine_id: u128::from(derive_seed(0, index as u64)) << 64 | index as u128,
                disk: NodeDisk::new(index, power.clone(), config, image, spill_file.clone()),
                crash_writer: CrashWriter::new(run.directory.crash_directory()),
                variables: [&variables[..], &own_variables].concat(),
                log_path: directory.join(format!("node{index}.log")),
                needs_setup: false,
                boot: None,
            }
        }));
        let switch = Switch::new(power.clone(), seed);
        let sync_interceptor =
            SyncInterceptor::install().context("cannot intercept sync(2) with seccomp")?;
        let log_path = directory.join("client.log");
        let mut machine = Machine::start(&switch, CLIENT_INDEX, &variables, &log_path, None)?;
        let mut files = BootFiles::new(sandbox.get_path());
        add_host_names(&mut files, nodes.len())?;
        let job = machine.start_job(&files.build_mount_command(sandbox.get_path())?)?;
        loop {
            match machine.poll_job(job, POLL_INTERVAL)? {
                Some(0) => break,
                Some(_) => bail!("the mounts of the client failed; {}", machine.read_log_tail()),
                None => run.check_cancellation()?,
            }
        }
        let report_refusal = |error: &_| {
            let warning =
                "warning: without fanotify, state outside the simulated disks goes unnoticed";
            (run.options.report_progress)(&format!("{warning}: {error}"))
        };
        let mut outside_files = OutsideFiles::new().inspect_err(report_refusal).ok();
        if let Some(files) = &mut outside_files {
            files.add_machine(CLIENT_INDEX, machine.get_pid(), sandbox.get_path())?;
        }
        Ok(Self {
            run,
            sandbox,
            index,
            directory,
            power,
            switch,
            client: Client::new(machine),
            nodes,
            power_losses: Vec::new(),
            active_faults: Vec::new(),
            unchecked_faults: Vec::new(),
            leaders: NodeSet::default(),
            has_single_leader: None,
            outside_files,
            sync_interceptor,
            undisturbed_time: Duration::ZERO,
            last_poll_time: Instant::now(),
            starvation_monitor: StarvationMonitor::default(),
            unsampled_time: Duration::ZERO,
            starved_time: Duration::ZERO,
        })
    }

    pub fn list_nodes(&self) -> NodeSet {
        (0..self.nodes.len()).collect()
    }

    /// Returns the nodes on which `nodes.start` runs.
    pub fn list_serving_nodes(&self) -> NodeSet {
        let is_serving = |node: &&Node| {
            node.boot.as_ref().is_some_and(|boot| matches!(boot.stage, Stage::Serving(_)))
        };
        self.nodes.iter().filter(is_serving).map(|node| node.index).collect()
    }

    pub fn list_responsive_nodes(&self) -> NodeSet {
        self.list_serving_nodes() - self.list_affected_nodes(&Effect::Paused)
    }

    fn get_recovery_deadline(&self) -> Duration {
        self.undisturbed_time
            + self.unsampled_time
            + self.run.config.schedule.get_recovery_timeout()
    }

    /// It is wall time, so it grows with starvation, and faster than the attempts use up the recovery timeout.
    fn get_attempt_timeout(&self) -> Duration {
        self.run.config.schedule.get_recovery_timeout() / MIN_ATTEMPT_COUNT
            + self.starved_time * MIN_ATTEMPT_COUNT
    }

    fn get_machine(&mut self, index: usize) -> &mut Machine {
        match self.nodes.get_mut(index) {
            Some(node) => &mut node.get_boot().machine,
            None => &mut self.client.machine,
        }
    }

    fn quote_logs(&self, index: usize) -> String {
        match self.nodes.get(index) {
            Some(node) => {
                [quote_log(&node.log_path), quote_log(&node.get_probe_log_path())].join("\n")
            }
            None => self.client.machine.read_log_tail(),
        }
    }

    /// Runs the setup, makes its result durable, starts the workloads and checks them without a fault.
    pub fn start_service(&mut self) -> anyhow::Result<()> {
        self.nodes.iter_mut().for_each(|node| node.needs_setup = true);
        self.power_on(self.list_nodes())?;
        self.wait_until_ready()?;
        if let Some(setup) = &self.run.config.client.setup {
            let timeout = self.run.config.schedule.get_recovery_timeout();
            let job = self.client.machine.start_job(&build_script(setup, Some(timeout))?)?;
            let code = self.wait_for_job(CLIENT_INDEX, job)?;
            let log = self.client.machine.read_log_tail();
            ensure!(code == 0, InvalidTest(format!("client.setup exited with code {code}; {log}")));
        }
        // The last writes of `sync -f` follow its flush, so the device needs another.
        let command = "sync -f . && sync $(findmnt -no SOURCE .)";
        self.run_internal_command(self.list_nodes(), |_| command.into())?;
        self.client.start_workloads(&self.run.config.client)?;
        self.check_service()?;
        self.find_leaders()
    }

    pub fn power_on(&mut self, targets: NodeSet) -> anyhow::Result<()> {
        targets.iter().try_for_each(|index| {
            self.power.restore_power(index);
            self.nodes[index].start_machine(self.sandbox, &self.switch)?;
            self.nodes[index].get_boot().covered_miss_count = self.sync_interceptor.count_misses();
            Ok(())
        })
    }

    /// Continues the boots, reads the workloads' output and repairs the faults that are due. Fails if a
    /// command has ended that should run, or if the test must stop.
    fn poll_machines(&mut self) -> anyhow::Result<()> {
        self.run.check_cancellation()?;
        self.advance_clock()?;
        while let Some(call) = self.sync_interceptor.poll_call() {
            let ancestors = call.list_ancestors();
            let mut boots = self.nodes.iter_mut().flat_map(|node| &mut node.boot);
            // The call of any other machine returns at once, because that has no disk.
            let boot = boots.find(|boot| ancestors.contains(&boot.machine.get_pid()));
            boot.map(|boot| boot.start_sync(call)).transpose()?;
        }
        for node in &mut self.nodes {
            node.disk.check_events()?;
            let (index, mut files) = (node.index, self.outside_files.iter_mut());
            node.advance_boot(&self.run.config.nodes, |machine| {
                files.try_for_each(|it| {
                    it.add_machine(index, machine.get_pid(), self.sandbox.get_path())
                })
            })?;
        }
        self.collect_accesses();
        self.client.collect_output()?;
        self.repair_due_faults()
    }

    fn advance_clock(&mut self) -> anyhow::Result<()> {
        let previous_time = std::mem::replace(&mut self.last_poll_time, Instant::now());
        if self.active_faults.is_empty() {
            self.unsampled_time += MAX_POLL_GAP.min(self.last_poll_time - previous_time);
        }
        if self.unsampled_time < SAMPLE_INTERVAL {
            return Ok(());
        }
        let machines = self.nodes.iter().flat_map(|node| &node.boot).map(|boot| &boot.machine);
        let paths = (machines.chain([&self.client.machine])).map(Machine::get_proc_path);
        let elapsed = std::mem::take(&mut self.unsampled_time);
        let starved_time = self.starvation_monitor.measure_starvation(paths, elapsed);
        self.undisturbed_time += elapsed - starved_time;
        self.starved_time += starved_time;
        Ok(())
    }

    /// Returns whether `deadline` has passed. Fails if starvation has postponed it for too long.
    fn has_expired(&self, deadline: Duration) -> anyhow::Result<bool> {
        let timeout = self.run.config.schedule.get_recovery_timeout();
        let gap = format!("threads of the test waited for a core for {:.1?}", self.starved_time);
        ensure!(self.starved_time < timeout * MAX_STARVED_TIMEOUT_COUNT, Inconclusive(gap));
        Ok(self.undisturbed_time >= deadline)
    }

    pub fn list_ready_times(&self) -> Vec<Option<SystemTime>> {
        self.nodes.iter().map(|node| node.boot.as_ref()?.ready_time).collect()
    }

    pub fn collect_accesses(&mut self) {
        let ready_times = self.list_ready_times();
        self.outside_files.iter_mut().for_each(|files| files.collect_accesses(&ready_times));
    }

    /// Returns whether `is_done` became true before `deadline`.
    pub fn wait_until(
        &mut self,
        deadline: Instant,
        is_done: impl Fn(&Self) -> bool,
    ) -> anyhow::Result<bool> {
        loop {
            self.poll_machines()?;
            let remaining = deadline.saturating_duration_since(Instant::now());
            if is_done(self) || remaining.is_zero() {
                return Ok(is_done(self));
            }
            std::thread::sleep(remaining.min(POLL_INTERVAL));
        }
    }

    pub fn sleep(&mut self, duration: Duration) -> anyhow::Result<()> {
        self.wait_until(Instant::now() + duration, |_| false).map(drop)
    }

    /// `job` must end by itself or have a timeout.
    fn wait_for_job(&mut self, index: usize, job: Job) -> anyhow::Result<i32> {
        // SIGKILL ends a job only once its system call returns.
        let deadline = self.get_recovery_deadline()
            + self.run.config.schedule.get_recovery_timeout()
            + self.get_attempt_timeout();
        loop {
            match self.get_machine(index).poll_job(job, POLL_INTERVAL)? {
                Some(PROGRAM_NOT_FOUND_CODE) => {
                    let logs = self.quote_logs(index);
                    bail!(InvalidTest(format!(
                        "a command needs a program that is missing; {logs}"
                    )));
                }
                Some(code) => return Ok(code),
                None => {}
            }
            self.poll_machines()?;
            ensure!(
                self.undisturbed_time < deadline,
                "a command hangs; {}",
                self.get_machine(index).read_log_tail()
            );
        }
    }

    /// Starts a job on each of `targets`, waits for all, and returns the nodes on which it succeeded.
    pub fn run_jobs(
        &mut self,
        targets: NodeSet,
        mut start_job: impl FnMut(&mut Node) -> anyhow::Result<Job>,
    ) -> anyhow::Result<NodeSet> {
        let jobs = targets.iter().map(|index| start_job(&mut self.nodes[index]));
        let (jobs, mut successful) = (jobs.collect::<anyhow::Result<Vec<_>>>()?, Vec::new());
        for (index, job) in targets.iter().zip(jobs) {
            successful.extend((self.wait_for_job(index, job)? == 0).then_some(index));
        }
        Ok(successful.into_iter().collect())
    }

    /// Returns those of `targets` on which the user's `command` succeeds.
    pub fn probe_nodes(&mut self, targets: NodeSet, command: &str) -> anyhow::Result<NodeSet> {
        let timeout = self.get_attempt_timeout();
        self.run_jobs(targets, |node| node.start_probe(command, timeout))
    }

    /// Runs a command of the harness on each of `targets`. `build_command` takes the node's index.
    pub fn run_internal_command(
        &mut self,
        targets: NodeSet,
        build_command: impl Fn(usize) -> String,
    ) -> anyhow::Result<()> {
        let successful = self.run_jobs(targets, |node| {
            let command = build_command(node.index);
            node.get_boot().start_command(&command)
        })?;
        let Some(index) = (targets - successful).iter().next() else { return Ok(()) };
        let log = self.get_machine(index).read_log_tail();
        bail!("`{}` failed on node {index}; {log}", build_command(index))
    }

    /// Sleeps before the next attempt. After `deadline`, fails with `problem` and the log of machine `index`.
    fn wait_for_retry(
        &mut self,
        deadline: Duration,
        index: usize,
        problem: &str,
    ) -> anyhow::Result<()> {
        if !self.has_expired(deadline)? {
            return self.sleep(RETRY_INTERVAL);
        }
        let (timeout_s, log) =
            (self.run.config.schedule.recovery_timeout_s, self.quote_logs(index));
        let message = format!("{problem} within recovery_timeout_s = {timeout_s}; {log}");
        Err(Violation::new(Promise::Liveness, message).into())
    }

    /// Leaves out a target of a background fault that has been ready since its service last started.
    pub fn wait_until_ready(&mut self) -> anyhow::Result<()> {
        let ready_times = self.list_ready_times();
        let faulted =
            self.list_faulted_nodes().iter().filter(|&it| ready_times[it].is_some()).collect();
        let (deadline, mut unready) = (self.get_recovery_deadline(), self.list_nodes() - faulted);
        loop {
            let candidates = unready & self.list_responsive_nodes();
            let ready = self.probe_nodes(candidates, &self.run.config.nodes.ready)?;
            ready.iter().for_each(|index| self.nodes[index].get_boot().has_been_ready = true);
            unready = unready - ready;
            let Some(index) = unready.iter().next() else { return Ok(()) };
            let step = match self.nodes[index].boot.as_ref().map(|boot| boot.stage) {
                Some(Stage::Mounting(_)) => {
                    // That is no failure of the service.
                    ensure!(self.undisturbed_time < deadline, "the mount of node {index} hangs");
                    "the mount"
                }
                Some(Stage::SettingUp(_)) => "nodes.setup",
                _ => "nodes.ready",
            };
            self.wait_for_retry(
                deadline,
                index,
                &format!("{step} did not succeed on node {index}"),
            )?;
        }
    }

    /// Sets `leaders` to the nodes that call themselves so, if the test has `nodes.is_leader`. That is some,
    /// and all only if there is one node. Fails if the nodes do not get there.
    pub fn find_leaders(&mut self) -> anyhow::Result<()> {
        let Some(is_leader) = &self.run.config.nodes.is_leader else { return Ok(()) };
        let (deadline, nodes) = (self.get_recovery_deadline(), self.list_nodes());
        loop {
            let leaders = self.probe_nodes(self.list_responsive_nodes(), is_leader)?;
            let count = leaders.iter().count();
            // A leader that a background fault isolates need not know of its successor.
            let is_split = (leaders - self.list_faulted_nodes()).iter().count() > 1
                && self.has_single_leader == Some(true);
            if count > 0 && !is_split && (leaders != nodes || count == 1) {
                self.has_single_leader.get_or_insert(count == 1);
                self.leaders = leaders;
                return Ok(());
            }
            if self.has_expired(deadline)? {
                let scope = match count {
                    0 => "no node".into(),
                    _ if leaders == nodes => "every node".into(),
                    _ => format!("the nodes {:?}", Vec::from_iter(leaders.iter())),
                };
                let log = quote_log(&self.nodes[0].get_probe_log_path());
                ensure!(
                    self.has_single_leader.is_some(),
                    InvalidTest(format!("nodes.is_leader succeeds on {scope}; {log}"))
                );
                let timeout_s = self.run.config.schedule.recovery_timeout_s;
                bail!(Inconclusive(format!(
                    "nodes.is_leader still succeeds on {scope} after recovery_timeout_s = {timeout_s}; {log}"
                )));
            }
            self.sleep(RETRY_INTERVAL)?;
        }
    }

    /// Checks that the nodes are ready, that no acknowledged key is lost, and that the workloads advance.
    pub fn check_service(&mut self) -> anyhow::Result<()> {
        self.starved_time = Duration::ZERO;
        self.wait_until_ready()?;
        for boot in self.nodes.iter_mut().flat_map(|node| &mut node.boot) {
            boot.ready_time.get_or_insert_with(SystemTime::now);
        }
        let (deadline, progress) = (self.get_recovery_deadline(), self.client.list_progress());
        while self.client.find_stall(&progress).is_some() && !self.has_expired(deadline)? {
            self.sleep(POLL_INTERVAL)?;
        }
        // A loss is the more useful finding, and may be what stalls the workload.
        self.check_keys()?;
        if let Some(files) = self.outside_files.as_mut().filter(|_| self.active_faults.is_empty()) {
            for node in &mut self.nodes {
                files.inspect_mappings(node.index, &node.get_boot().machine.get_proc_path());
            }
        }
        let Some(Stall { activity, is_attempted }) = self.client.find_stall(&progress) else {
            return Ok(());
        };
        ensure!(is_attempted, Inconclusive(format!("{activity}, because it invoked none")));
        self.wait_for_retry(deadline, CLIENT_INDEX, &activity.to_string())
    }

    /// Expects the keys that were acknowledged before the first read began.
    pub fn check_keys(&mut self) -> anyhow::Result<()> {
        let Some(command) = &self.run.config.client.read else { return Ok(()) };
        let (key_count, directory) = (self.client.keys.len(), self.sandbox.create_directory()?);
        let output_path = directory.path().join("keys");
        let catch_up_timeout = Duration::from_secs_f64(self.run.config.schedule.catch_up_timeout_s);
        let (mut deadline, mut catch_up_deadline) = (self.get_recovery_deadline(), Duration::MAX);
        let mut min_missing_count = usize::MAX;
        loop {
            let script = build_script(command, Some(self.get_attempt_timeout()))?;
            let script = format!("{script} >{}", quote_path(&output_path)?);
            let (start_time, unsampled_time, job) = (
                self.undisturbed_time,
                self.unsampled_time,
                self.client.machine.start_job(&script)?,
            );
            if self.wait_for_job(CLIENT_INDEX, job)? == 0 {
                let missing_keys =
                    list_missing_keys(&self.client.keys[..key_count], &fs::read(&output_path)?);
                if missing_keys.is_empty() {
                    return Ok(());
                }
                // The read may have reached a replica that lags.
                if missing_keys.len() < min_missing_count {
                    min_missing_count = missing_keys.len();
                    catch_up_deadline = start_time + unsampled_time + catch_up_timeout;
                }
                let is_final = start_time >= catch_up_deadline && self.active_faults.is_empty();
                ensure!(!is_final, Violation::for_lost_keys(&missing_keys, key_count));
                deadline = self.get_recovery_deadline();
            }
            self.wait_for_retry(deadline, CLIENT_INDEX, "client.read did not succeed")?;
        }
    }
}

impl Drop for Cluster<'_> {
    /// Lets the nodes unmount in parallel, and keeps the errors of their ends out of the logs.
    fn drop(&mut self) {
        self.power.cut_power(self.list_nodes());
        self.nodes.iter().flat_map(|node| &node.boot).for_each(|boot| boot.request_exit());
    }
}
