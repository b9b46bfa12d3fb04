//! The nodes and the client of one cluster, and the checks that it has recovered.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use flushline_crash_test::{InvalidTest, Sandbox};
use flushline_disk::{CrashWriter, Image};
use flushline_faults::Promise;
use flushline_random::derive_seed;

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

const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Between two attempts of a command.
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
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
    /// Those of the latest fault, which has several with `recovery_losses`.
    pub power_losses: Vec<PowerLossRecord>,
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
        let nodes = Vec::from_iter(images.into_iter().enumerate().map(|(index, image)| {
            let config = run.config.nodes.to_drive_config(derive_seed(seed, index as u64));
            let own_variables = [
                ("FLUSHLINE_NODE", index.to_string()),
                ("FLUSHLINE_ADDRESS", addresses[index].clone()),
            ];
            Node {
                index,
                disk: NodeDisk::new(index, power.clone(), config, image),
                crash_writer: CrashWriter::new(run.directory.crash_directory()),
                variables: [&variables[..], &own_variables].concat(),
                log_path: directory.join(format!("node{index}.log")),
                needs_setup: false,
                boot: None,
            }
        }));
        let switch = Switch::new(power.clone());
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
        })
    }

    pub fn list_nodes(&self) -> NodeSet {
        (0..self.nodes.len()).collect()
    }

    pub fn get_recovery_deadline(&self) -> Instant {
        Instant::now() + self.run.config.schedule.get_recovery_timeout()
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
        self.wait_until_ready(self.get_recovery_deadline())?;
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

    /// Continues the boots and reads the workloads' output. Fails if a command has ended that should
    /// run, or if the test must stop.
    fn poll_machines(&mut self) -> anyhow::Result<()> {
        self.run.check_cancellation()?;
        for node in &mut self.nodes {
            node.disk.check_events()?;
            node.advance_boot(&self.run.config.nodes)?;
        }
        self.client.collect_output()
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
                Instant::now() < deadline,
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
        deadline: Instant,
        index: usize,
        problem: &str,
    ) -> anyhow::Result<()> {
        if Instant::now() < deadline {
            return self.sleep(RETRY_INTERVAL);
        }
        let (timeout_s, log) =
            (self.run.config.schedule.recovery_timeout_s, self.quote_logs(index));
        let message = format!("{problem} within recovery_timeout_s = {timeout_s}; {log}");
        Err(Violation::new(Promise::Liveness, message).into())
    }

    pub fn wait_until_ready(&mut self, deadline: Instant) -> anyhow::Result<()> {
        let mut unready = self.list_nodes();
        loop {
            let is_serving = |&index: &usize| {
                self.nodes[index]
                    .boot
                    .as_ref()
                    .is_some_and(|boot| matches!(boot.stage, Stage::Serving(_)))
            };
            let serving = unready.iter().filter(is_serving).collect();
            unready = unready - self.probe_nodes(serving, &self.run.config.nodes.ready)?;
            let Some(index) = unready.iter().next() else { return Ok(()) };
            self.wait_for_retry(
                deadline,
                index,
                &format!("nodes.ready did not succeed on node {index}"),
            )?;
        }
    }

    /// Returns the nodes that call themselves leaders. That is some, and all only if there is one node.
    pub fn find_leaders(&mut self, is_leader: &str) -> anyhow::Result<NodeSet> {
        let (deadline, nodes) = (self.get_recovery_deadline(), self.list_nodes());
        loop {
            let leaders = self.probe_nodes(nodes, is_leader)?;
            if leaders != NodeSet::default() && (leaders != nodes || self.nodes.len() == 1) {
                return Ok(leaders);
            }
            let scope = if leaders == nodes { "every node" } else { "no node" };
            let message = format!(
                "nodes.is_leader succeeds on {scope}; {}",
                quote_log(&self.nodes[0].get_probe_log_path())
            );
            ensure!(Instant::now() < deadline, InvalidTest(message));
            self.sleep(RETRY_INTERVAL)?;
        }
    }

    /// Checks that all nodes are ready, that no acknowledged key is lost, and that the workloads advance.
    pub fn check_service(&mut self) -> anyhow::Result<()> {
        self.wait_until_ready(self.get_recovery_deadline())?;
        let (deadline, counts) =
            (self.get_recovery_deadline(), self.client.list_acknowledgement_counts());
        self.wait_until(deadline, |cluster| {
            cluster.client.find_stalled_workload(&counts).is_none()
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
        let (mut deadline, mut catch_up_deadline) = (self.get_recovery_deadline(), None);
        loop {
            let (start_time, job) = (Instant::now(), self.client.machine.start_job(&script)?);
            if self.wait_for_job(CLIENT_INDEX, job)? == 0 {
                let missing_keys =
                    list_missing_keys(&self.client.keys[..key_count], &fs::read(&output_path)?);
                if missing_keys.is_empty() {
                    return Ok(());
                }
                // The read may have reached a replica that lags.
                let is_final =
                    start_time >= *catch_up_deadline.get_or_insert(start_time + catch_up_timeout);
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
