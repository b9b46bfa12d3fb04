//! The nodes and the client of one cluster, and the checks that it has recovered.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use flushline_crash_test::{InvalidTest, Sandbox};
use flushline_disk::{CrashWriter, Image, SpillFile};
use flushline_faults::Promise;
use flushline_random::derive_seed;

use crate::active_faults::{ActiveFault, Effect};
use crate::client::{Client, list_missing_keys};
use crate::disk::NodeDisk;
use crate::failure::PowerLossRecord;
use crate::machine::{Job, Machine, build_script, quote_log, quote_path};
use crate::network::{Switch, get_address};
use crate::node::{Node, Stage};
use crate::node_set::{CLIENT_INDEX, NodeSet};
use crate::power::PowerSupply;
use crate::report::Violation;
use crate::run::{Run, get_cluster_directory};

pub const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Between two attempts of a command.
pub const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// A longer gap between two polls counts only this much. While this process is stopped or starved, the
/// nodes have neither disks nor a network.
const MAX_POLL_GAP: Duration = Duration::from_millis(250);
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
    /// The index in the report and the name of each.
    pub unchecked_faults: Vec<(usize, String)>,
    /// How long the nodes have run without an active fault. The limits of the service use this clock.
    undisturbed_time: Duration,
    last_poll_time: Instant,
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
                disk: NodeDisk::new(index, power.clone(), config, image, spill_file.clone()),
                crash_writer: CrashWriter::new(run.directory.crash_directory()),
                variables: [&variables[..], &own_variables].concat(),
                log_path: directory.join(format!("node{index}.log")),
                needs_setup: false,
                boot: None,
            }
        }));
        let switch = Switch::new(power.clone(), seed);
        let client = Client::new(Machine::start(
            &switch,
            CLIENT_INDEX,
            &variables,
            &directory.join("client.log"),
        )?);
        Ok(Self {
            run,
            sandbox,
            index,
            directory,
            power,
            switch,
            client,
            nodes,
            power_losses: Vec::new(),
            active_faults: Vec::new(),
            unchecked_faults: Vec::new(),
            undisturbed_time: Duration::ZERO,
            last_poll_time: Instant::now(),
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
        self.undisturbed_time + self.run.config.schedule.get_recovery_timeout()
    }

    fn get_attempt_timeout(&self) -> Duration {
        self.run.config.schedule.get_recovery_timeout() / MIN_ATTEMPT_COUNT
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
        self.check_service()
    }

    pub fn power_on(&mut self, targets: NodeSet) -> anyhow::Result<()> {
        targets.iter().try_for_each(|index| {
            self.power.restore_power(index);
            self.nodes[index].start_machine(self.sandbox, &self.switch)
        })
    }

    /// Continues the boots, reads the workloads' output and repairs the faults that are due. Fails if a
    /// command has ended that should run, or if the test must stop.
    fn poll_machines(&mut self) -> anyhow::Result<()> {
        self.run.check_cancellation()?;
        let previous_time = std::mem::replace(&mut self.last_poll_time, Instant::now());
        if self.active_faults.is_empty() {
            self.undisturbed_time += MAX_POLL_GAP.min(self.last_poll_time - previous_time);
        }
        for node in &mut self.nodes {
            node.disk.check_events()?;
            node.advance_boot(&self.run.config.nodes)?;
        }
        self.client.collect_output()?;
        self.repair_due_faults()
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
        let deadline =
            self.get_recovery_deadline() + self.run.config.schedule.get_recovery_timeout();
        loop {
            match self.get_machine(index).poll_job(job, POLL_INTERVAL)? {
                Some(PROGRAM_NOT_FOUND_CODE) => {
                    let logs = self.quote_logs(index);
                    anyhow::bail!(InvalidTest(format!(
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
        anyhow::bail!("`{}` failed on node {index}; {log}", build_command(index))
    }

    /// Sleeps before the next attempt. After `deadline`, fails with `problem` and the log of machine `index`.
    fn wait_for_retry(
        &mut self,
        deadline: Duration,
        index: usize,
        problem: &str,
    ) -> anyhow::Result<()> {
        if self.undisturbed_time < deadline {
            return self.sleep(RETRY_INTERVAL);
        }
        let (timeout_s, log) =
            (self.run.config.schedule.recovery_timeout_s, self.quote_logs(index));
        let message = format!("{problem} within recovery_timeout_s = {timeout_s}; {log}");
        Err(Violation::new(Promise::Liveness, message).into())
    }

    pub fn wait_until_ready(&mut self) -> anyhow::Result<()> {
        let (deadline, mut unready) = (self.get_recovery_deadline(), self.list_nodes());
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

    /// Returns the nodes that call themselves leaders. That is some, and all only if there is one node.
    pub fn find_leaders(&mut self, is_leader: &str) -> anyhow::Result<NodeSet> {
        let (deadline, nodes) = (self.get_recovery_deadline(), self.list_nodes());
        loop {
            let leaders = self.probe_nodes(self.list_responsive_nodes(), is_leader)?;
            if !leaders.is_empty() && (leaders != nodes || self.nodes.len() == 1) {
                return Ok(leaders);
            }
            let scope = if leaders == nodes { "every node" } else { "no node" };
            let message = format!(
                "nodes.is_leader succeeds on {scope}; {}",
                quote_log(&self.nodes[0].get_probe_log_path())
            );
            ensure!(self.undisturbed_time < deadline, InvalidTest(message));
            self.sleep(RETRY_INTERVAL)?;
        }
    }

    /// Checks that all nodes are ready, that no acknowledged key is lost, and that the workloads advance.
    pub fn check_service(&mut self) -> anyhow::Result<()> {
        self.wait_until_ready()?;
        let (deadline, counts) =
            (self.get_recovery_deadline(), self.client.list_acknowledgement_counts());
        self.wait_while(|cluster| {
            cluster.undisturbed_time < deadline
                && cluster.client.find_stalled_workload(&counts).is_some()
        })?;
        // A loss is the more useful finding, and may be what stalls the workload.
        self.check_keys()?;
        let Some(name) = self.client.find_stalled_workload(&counts) else { return Ok(()) };
        self.wait_for_retry(deadline, CLIENT_INDEX, &format!("{name} acknowledged nothing"))
    }

    /// Expects the keys that were acknowledged before the first read began.
    pub fn check_keys(&mut self) -> anyhow::Result<()> {
        let Some(command) = &self.run.config.client.read else { return Ok(()) };
        let (key_count, directory) = (self.client.keys.len(), self.sandbox.create_directory()?);
        let output_path = directory.path().join("keys");
        let script = build_script(command, Some(self.get_attempt_timeout()))?;
        let script = format!("{script} >{}", quote_path(&output_path)?);
        let catch_up_timeout = Duration::from_secs_f64(self.run.config.schedule.catch_up_timeout_s);
        let (mut deadline, mut catch_up_deadline) = (self.get_recovery_deadline(), Duration::MAX);
        let mut min_missing_count = usize::MAX;
        loop {
            let (start_time, job) =
                (self.undisturbed_time, self.client.machine.start_job(&script)?);
            if self.wait_for_job(CLIENT_INDEX, job)? == 0 {
                let missing_keys =
                    list_missing_keys(&self.client.keys[..key_count], &fs::read(&output_path)?);
                if missing_keys.is_empty() {
                    return Ok(());
                }
                // The read may have reached a replica that lags.
                if missing_keys.len() < min_missing_count {
                    min_missing_count = missing_keys.len();
                    catch_up_deadline = start_time + catch_up_timeout;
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
