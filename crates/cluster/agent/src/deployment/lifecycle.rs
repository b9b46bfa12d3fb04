//! Starts, finds and stops a deployment.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::net::TcpStream;
use std::os::unix::process::CommandExt;
use std::sync::Arc;
use std::time::Duration;

use flushline_protocol::{ClusterId, ReplicaId, ShardId};
use flushline_transport::{ClusterDirectory, FileError, Identity, Secrets, read_running_clock};

use super::Deployment;
use super::links::AgentLinks;
use super::manifest::Manifest;
use crate::assignment::assign_replicas;
use crate::message::{
    BRIEF_TIMEOUT, Close, CountCores, Detach, ListDisks, Open, PrepareDisks, ReservePorts,
    StartServers, StopServers,
};
use crate::process::{ChildProcess, ExitWatch};
use crate::service::{DIRECTORY_IN_USE, OPEN_TIMEOUT, lock_directory};
use crate::{
    AgentEntry, AgentError, ClusterState, DeploymentConfig, Inventory, MachineStatus, Request,
    build_command, state_files,
};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How long a start waits for a machine after the last other one has completed the step. An agent whose
/// filesystem hangs still sends heartbeats.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(20);
/// Each start of a private agent raises the version of its record. From here on that keeps the length
/// of `placement.toml`, which a full filesystem requires.
const MIN_PRIVATE_VERSION: u32 = 1_000_000_000;

impl Deployment {
    /// Creates a cluster in `directory`, loads its disks and starts its servers. Without an
    /// `inventory` it starts an agent on this machine. The servers have not yet elected leaders.
    pub fn start(
        directory: &ClusterDirectory,
        config: DeploymentConfig,
        inventory: Option<&Inventory>,
    ) -> Result<Self, AgentError> {
        if state_files::is_restore_incomplete(directory) {
            return Err(AgentError::InvalidRequest(format!(
                "{} holds an interrupted restore; repeat `cluster restore`, or delete the directory",
                directory.path().display()
            )));
        }
        let deployment = Self::create(directory, config, inventory, &[])?;
        deployment.start_servers(true).map(|()| deployment)
    }

    /// The first half of [`Self::start`], for a caller that supervises the bulk load. The shards with the
    /// highest `expected_rates` get the machines with the most cores; among equal ones, the lowest shards do.
    pub fn create(
        directory: &ClusterDirectory,
        config: DeploymentConfig,
        inventory: Option<&Inventory>,
        expected_rates: &[f64],
    ) -> Result<Self, AgentError> {
        // The private agent of a killed command exits by itself, and only a manifest has its address.
        let deadline = read_running_clock() + 2 * OPEN_TIMEOUT;
        while Self::load_config(directory)?.is_none()
            && inventory.is_none()
            && lock_directory(directory.path(), File::try_lock_shared)
                .is_ok_and(|lock| lock.is_none())
        {
            if read_running_clock() >= deadline {
                let message = format!("{DIRECTORY_IN_USE} {}", directory.path().display());
                return Err(AgentError::Failed(message));
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        if Self::load_config(directory)?.is_some() {
            let message = format!("{} already holds a cluster", directory.path().display());
            return Err(AgentError::InvalidRequest(message));
        }
        let mut manifest = Manifest::new(config, inventory)?;
        match inventory {
            Some(inventory) => directory.store_secrets(&inventory.secrets)?,
            None if directory.has_secrets() => {}
            None => directory.store_secrets(&Secrets::generate(None))?,
        }
        // With fewer machines, each has a replica of every shard.
        if manifest.agents.len() > usize::from(manifest.config.cluster.replicas) {
            let state = manifest.load_state(directory)?;
            let probe = Self::connect(directory, manifest.clone(), state, Identity::Admin)?;
            let core_counts = probe.call_all(CountCores {})?;
            manifest.assignment = assign_replicas(
                &manifest.agents,
                manifest.config.cluster,
                &core_counts,
                expected_rates,
            )?;
        }
        let mut deployment = Self::open(directory, manifest).map_err(AgentError::from_failure)?;
        deployment.require_all_agents()?;
        deployment.reserve_ports().map(|()| deployment)
    }

    /// Gives a cluster that [`Self::create`] has returned the servers of `witnesses`, each on the paired
    /// agent. The caller must add them to their shards once those serve.
    pub fn place_witnesses(
        &self,
        witnesses: &[(ReplicaId, usize)],
        max_witnesses: Option<u8>,
    ) -> Result<(), AgentError> {
        let mut state = (*self.get_state()).clone();
        state.settings.max_witnesses = max_witnesses;
        for &(witness, agent) in witnesses {
            state.place_witness(witness, agent, ([0; 4], 0).into());
        }
        self.merge_state(&state)?;
        self.reserve_ports()
    }

    /// Starts whatever is not running of the cluster in `directory`, on its existing disks and
    /// without the [absent agents](Self::absent_agents).
    /// `config` replaces the stored one, but has no effect on agents that still run the cluster.
    pub fn resume(
        directory: &ClusterDirectory,
        config: DeploymentConfig,
        inventory: Option<&Inventory>,
    ) -> Result<Self, AgentError> {
        let mut manifest = load_manifest(directory)?;
        if let Some(inventory) = inventory {
            check_inventory(inventory, &manifest, &manifest.load_state(directory)?)?;
        }
        // Adds the monitor token to a directory of release 0.1.0.
        directory.copy_secrets_to(directory)?;
        manifest.config = config;
        // The id is stored only after the upgrade, so a repeated attempt must choose the same one.
        let needs_upgrade = manifest.config.cluster_id.is_none();
        manifest.config.cluster_id.get_or_insert(ClusterId(manifest.id.0));
        let mut deployment = Self::open_after_orphan(directory, &manifest)?;
        if needs_upgrade || deployment.list_agents().is_empty() {
            deployment.require_all_agents()?;
        }
        if needs_upgrade {
            deployment.reserve_ports()?;
            deployment.check_disks_exist(deployment.call_all(ListDisks {})?, &BTreeMap::new())?;
            deployment.upgrade_disks()?;
        }
        deployment.resume_servers().map(|()| deployment)
    }

    /// Like [`Self::open`], but waits out the private agent of a killed command. That agent holds the
    /// directory's lock on a port that no file has, until it exits or has resumed the deployment.
    fn open_after_orphan(
        directory: &ClusterDirectory,
        manifest: &Manifest,
    ) -> Result<Self, AgentError> {
        let deadline = read_running_clock() + 2 * OPEN_TIMEOUT;
        loop {
            let result = Self::open(directory, manifest.clone());
            let has_met_orphan = match &result {
                _ if !manifest.has_private_agent => false,
                Ok(deployment) => {
                    deployment.private_agent.is_none()
                        && matches!(deployment.absent_agents.get(&0),
                            Some(AgentError::Unreachable { address, .. })
                                if TcpStream::connect_timeout(address, BRIEF_TIMEOUT).is_err())
                }
                // It took the lock after the probe, and before the agent that this command started.
                Err(error) => format!("{error:#}").contains(DIRECTORY_IN_USE),
            };
            if !has_met_orphan || read_running_clock() >= deadline {
                return result.map_err(AgentError::from_failure);
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// A machine on which a step fails keeps the servers that it could start, and counts as absent.
    fn resume_servers(&mut self) -> Result<(), AgentError> {
        let (mut state, mut failures) = ((*self.get_state()).clone(), BTreeMap::new());
        for (replica, address) in self
            .call_and_record_failures(ReservePorts { state: state.clone() }, &mut failures)?
            .concat()
        {
            state.topology.map.set_address(replica, address);
        }
        self.merge_state(&state)?;
        let existing = self.call_and_record_failures(ListDisks {}, &mut failures)?;
        self.check_disks_exist(existing, &failures)?;
        self.call_and_record_failures(PrepareDisks { is_new_cluster: false }, &mut failures)?;
        self.manifest.store(&self.directory)?;
        state_files::remove_restore_marker(&self.directory)?;
        state_files::store_state(&state, &self.directory)?;
        self.call_and_record_failures(
            StartServers { state, is_new_cluster: false },
            &mut failures,
        )?;
        let deadline = read_running_clock() + BRIEF_TIMEOUT;
        for reply in self.start_calls(failures.keys().map(|&agent| (agent, Detach {}))) {
            // The first failure of this agent is the one to report.
            let _ = reply.wait_until(deadline);
        }
        self.absent_agents.extend(failures);
        Ok(())
    }

    /// Adds the first error of each agent to `failures`, and fails only once all agents have one. An
    /// agent that exceeds [`STRAGGLER_TIMEOUT`] becomes absent, so that no later step waits for it.
    fn call_and_record_failures<R: Request>(
        &mut self,
        request: R,
        failures: &mut BTreeMap<usize, AgentError>,
    ) -> Result<Vec<R::Reply>, AgentError> {
        let (agents, mut replies, mut deadline) = (self.list_agents(), Vec::new(), None);
        let mut pending =
            Vec::from_iter(agents.iter().copied().zip(self.broadcast_request(request)));
        while !pending.is_empty() && deadline.is_none_or(|time| read_running_clock() < time) {
            let poll_deadline = read_running_clock() + POLL_INTERVAL;
            pending.retain(|(agent, reply)| {
                match reply.wait_until(poll_deadline) {
                    None => return true,
                    Some(Ok(reply)) => {
                        replies.push(reply);
                        deadline = Some(read_running_clock() + STRAGGLER_TIMEOUT);
                    }
                    Some(Err(error)) => _ = failures.entry(*agent).or_insert(error),
                }
                false
            });
        }
        for (agent, _) in pending {
            let address = self.get_state().machines[agent].agent.address;
            let reason = format!("its start takes {STRAGGLER_TIMEOUT:?} longer than any other");
            let error =
                failures.entry(agent).or_insert(AgentError::Unreachable { address, reason });
            self.absent_agents.insert(agent, error.clone());
        }
        let has_failed = agents.iter().all(|agent| failures.contains_key(agent));
        failures.values().next().filter(|_| has_failed).cloned().map_or(Ok(replies), Err)
    }

    /// Opens the ended cluster of `directory` on its agents without starting a server, to reach
    /// their files. It stores the secrets of `inventory` in `directory`.
    pub fn reopen(directory: &ClusterDirectory, inventory: &Inventory) -> Result<Self, AgentError> {
        let manifest = load_manifest(directory)?;
        directory.store_secrets(&inventory.secrets)?;
        Self::open(directory, manifest).map_err(AgentError::from_failure)
    }

    /// Connects to the running cluster of `directory`. Calls to an unreachable agent fail.
    pub fn attach(directory: &ClusterDirectory) -> Result<Self, AgentError> {
        let manifest = load_manifest(directory)?;
        directory.load_credentials(Identity::Admin)?;
        // A user who may not read the directory cannot probe its lock, and asks the agent instead.
        if needs_private_agent(directory, &manifest).unwrap_or(false) {
            return Err(AgentError::NotRunning);
        }
        Self::attach_as(directory, manifest, Identity::Admin)
    }

    /// Like [`Self::attach`], for reading statuses: the cluster need not run, and the monitor token
    /// suffices.
    pub fn observe(directory: &ClusterDirectory) -> Result<Self, AgentError> {
        let is_admin = directory.load_credentials(Identity::Admin).is_ok();
        let identity = if is_admin { Identity::Admin } else { Identity::Monitor };
        Self::attach_as(directory, load_manifest(directory)?, identity)
    }

    /// Whether the cluster has an agent on this machine only, and that agent does not run.
    pub fn lacks_private_agent(&self) -> bool {
        needs_private_agent(&self.directory, &self.manifest).unwrap_or(false)
    }

    fn attach_as(
        directory: &ClusterDirectory,
        manifest: Manifest,
        identity: Identity,
    ) -> Result<Self, AgentError> {
        let mut state = manifest.load_state(directory)?;
        // That agent has another port after each start, and a monitor gets only fresh copies of the manifest.
        if manifest.has_private_agent && identity == Identity::Monitor {
            state.machines[0].agent = manifest.agents[0].clone();
        }
        let mut deployment = Self::connect(directory, manifest, state, identity)?;
        deployment.is_detached = true;
        deployment.find_running_agents().map(|()| deployment)
    }

    /// Returns `None` if `directory` has never held a cluster.
    pub fn load_config(
        directory: &ClusterDirectory,
    ) -> Result<Option<DeploymentConfig>, FileError> {
        Ok(Manifest::load(directory)?.map(|manifest| manifest.config))
    }

    pub fn load_state(directory: &ClusterDirectory) -> Result<ClusterState, AgentError> {
        Ok(load_manifest(directory)?.load_state(directory)?)
    }

    /// Leaves the cluster running after this handle is dropped, supervised by its agents.
    pub fn detach(&mut self) -> Result<(), AgentError> {
        self.detach_agents(self.list_agents())?;
        self.is_detached = true;
        Ok(())
    }

    /// Lets the servers of `agents` outlive their connections to this handle.
    pub fn detach_agents(&self, agents: impl IntoIterator<Item = usize>) -> Result<(), AgentError> {
        self.call_many(agents.into_iter().map(|agent| (agent, Detach {}))).map(drop)
    }

    /// Ends all processes. Agents that are reachable stop even on an error.
    pub fn stop(&self) -> Result<(), AgentError> {
        self.stop_servers().and(self.close())
    }

    /// The first half of [`Self::stop`], after which the agents still answer requests.
    pub fn stop_servers(&self) -> Result<(), AgentError> {
        self.ignore_stopped_agents(self.call_each(StopServers {}))
    }

    /// The second half of [`Self::stop`].
    pub fn close(&self) -> Result<(), AgentError> {
        let agent_exit = self.watch_private_agent();
        let close_results = self.call_each(Close {});
        agent_exit.map_or(Ok(()), ExitWatch::wait).map_err(AgentError::from_failure)?;
        self.ignore_stopped_agents(close_results)
    }

    fn ignore_stopped_agents(
        &self,
        results: Vec<Result<(), AgentError>>,
    ) -> Result<(), AgentError> {
        results
            .into_iter()
            .filter(|result| !self.is_detached || *result != Err(AgentError::NotRunning))
            .collect()
    }

    /// Like dropping the handle, while other threads still use it. Their calls fail.
    pub fn abandon_cluster(&self) {
        self.links.start_closing();
        if let Some(agent) = &self.private_agent
            && ExitWatch::open(agent.pid()).is_none_or(|exit| exit.wait().is_err())
            && let Err(error) = agent.send_signal(rustix::process::Signal::KILL)
        {
            tracing::warn!(%error, "cannot kill the agent");
        }
    }

    /// Returns `None` if there is no such agent, or it does not answer.
    fn watch_private_agent(&self) -> Option<ExitWatch> {
        let statuses = self.manifest.has_private_agent.then(|| self.get_status())?.ok()?;
        ExitWatch::open(statuses.first()?.pid)
    }

    fn open(directory: &ClusterDirectory, mut manifest: Manifest) -> anyhow::Result<Self> {
        let (mut private_agent, mut state) = (None, manifest.load_state(directory)?);
        if needs_private_agent(directory, &manifest)? {
            let mut command = build_command("agent");
            command.arg("--directory").arg(std::path::absolute(directory.path())?);
            command.args(["--listen", "127.0.0.1:0", "--private"]);
            // The leader of a process group stays in this session. A test needs that, because the
            // scheduling policy of its checker has no effect on the processes of another session.
            if !manifest.config.extension.is_empty() {
                command.process_group(0);
            }
            let log_path = directory.log_directory().join("agent.log");
            let (process, address) = ChildProcess::spawn(command, &log_path)?;
            manifest.agents[0].address = address.parse()?;
            state.machines[0].agent = manifest.agents[0].clone();
            let usage = rustix::fs::statvfs(directory.path())?;
            // A filesystem that allocates inodes on demand reports none.
            let has_space = usage.f_bavail > 0 && (usage.f_favail > 0 || usage.f_files == 0);
            let min_version = if has_space { MIN_PRIVATE_VERSION } else { 0 };
            state.machines[0].version = min_version.max(state.machines[0].version + 1);
            private_agent = Some(process);
        } else if manifest.has_private_agent {
            // An agent that has resumed the deployment records its port only in the state.
            manifest.agents[0] = state.machines[0].agent.clone();
        }
        let mut deployment = Self::connect(directory, manifest, state, Identity::Admin)?;
        deployment.private_agent = private_agent;
        deployment.resolve_host_names()?;
        // An agent may know of machines that this directory does not.
        let mut opened_count = 0;
        while opened_count < deployment.get_state().machines.len() {
            let mut replies = Vec::new();
            let stale_agents = deployment.find_stale_rotations();
            deployment.absent_agents.extend(stale_agents);
            for agent in deployment.list_agents().into_iter().filter(|&agent| agent >= opened_count)
            {
                replies.push((
                    agent,
                    deployment.start_call(agent, deployment.build_open_request(agent)?),
                ));
            }
            opened_count = deployment.get_state().machines.len();
            for (agent, reply) in replies {
                match reply.wait() {
                    Ok(state) => state.map_or(Ok(()), |state| deployment.merge_state(&state))?,
                    Err(error) => _ = deployment.absent_agents.insert(agent, error),
                }
            }
        }
        Ok(deployment)
    }

    pub(super) fn build_open_request(&self, machine_index: usize) -> Result<Open, AgentError> {
        Ok(Open {
            config_json: serde_json::to_string(self.config()).map_err(AgentError::from_failure)?,
            machine_index,
            state: (*self.get_state()).clone(),
            client: self.directory.load_credentials(Identity::Client)?,
        })
    }

    fn require_all_agents(&mut self) -> Result<(), AgentError> {
        self.absent_agents.pop_first().map_or(Ok(()), |(_, error)| Err(error))
    }

    /// Starts a new cluster. It prepares the disks first, with the initial namespace if `loads_namespace`.
    pub fn start_servers(&self, loads_namespace: bool) -> Result<(), AgentError> {
        self.call_all(PrepareDisks { is_new_cluster: loads_namespace })?;
        self.manifest.store(&self.directory)?;
        state_files::remove_restore_marker(&self.directory)?;
        state_files::store_state(&self.get_state(), &self.directory)?;
        let state = (*self.get_state()).clone();
        self.call_all(StartServers { state, is_new_cluster: true }).map(drop)
    }

    /// A missing file is created empty and catches up from its peers. If no peer has a file, as
    /// when a filesystem is not mounted, the shard would wait forever. One that is not open holds
    /// nothing, and a drain can place it anew.
    fn check_disks_exist(
        &self,
        existing: Vec<Vec<ReplicaId>>,
        failures: &BTreeMap<usize, AgentError>,
    ) -> Result<(), AgentError> {
        let state = self.get_state();
        let absent = self
            .absent_agents
            .keys()
            .chain(failures.keys())
            .flat_map(|&agent| state.list_hosted_replicas(agent));
        let existing = existing.into_iter().flatten().filter(|&id| !state.topology.is_witness(id));
        let replicas = existing.chain(absent);
        let shards: BTreeSet<_> = replicas.map(|replica| replica.shard).collect();
        match (0..state.topology.open_shard_count())
            .map(ShardId)
            .find(|shard| !shards.contains(shard))
        {
            None => Ok(()),
            Some(shard) => {
                Err(AgentError::Failed(format!("every disk file of shard {shard} is missing")))
            }
        }
    }

    fn connect(
        directory: &ClusterDirectory,
        manifest: Manifest,
        state: ClusterState,
        identity: Identity,
    ) -> Result<Self, AgentError> {
        flushline_transport::raise_descriptor_limit();
        let deployment = Self {
            directory: directory.clone(),
            state: Arc::new(state).into(),
            absent_agents: BTreeMap::new(),
            identity,
            links: AgentLinks::start(manifest.id).map_err(AgentError::from_failure)?,
            connector: directory.load_connector(identity)?,
            private_agent: None,
            is_detached: false,
            manifest,
        };
        let state = deployment.get_state();
        (0..state.machines.len()).try_for_each(|agent| deployment.connect_agent(&state, agent))?;
        Ok(deployment)
    }

    /// Prefers the previous ports, so that clients which outlived the cluster can reconnect.
    fn reserve_ports(&self) -> Result<(), AgentError> {
        let mut state = (*self.get_state()).clone();
        for (replica, address) in self.call_all(ReservePorts { state: state.clone() })?.concat() {
            state.topology.map.set_address(replica, address);
        }
        self.merge_state(&state)
    }
}

impl Drop for Deployment {
    /// Unless the deployment is detached, each agent ends its processes when its connection closes.
    fn drop(&mut self) {
        self.links.close_connections();
        if let Some(agent) = self.private_agent.as_mut().filter(|_| !self.is_detached) {
            agent.wait_or_kill();
        }
    }
}

fn load_manifest(directory: &ClusterDirectory) -> Result<Manifest, FileError> {
    let message = match directory.has_node_token() {
        true => {
            "the directory of a client node; this command needs the one that `flushline cluster up` created"
        }
        false => "not a cluster directory; `flushline cluster up` creates one",
    };
    Manifest::load(directory)?.ok_or_else(|| FileError::new(directory.path(), message))
}

fn check_inventory(
    inventory: &Inventory,
    manifest: &Manifest,
    state: &ClusterState,
) -> Result<(), AgentError> {
    let machines = state.machines.iter().filter(|machine| machine.status != MachineStatus::Removed);
    let is_listed = |known: &AgentEntry| {
        inventory.agents.iter().any(|entry| {
            let AgentEntry { address, host_name, .. } = known.clone();
            (entry.address == address || host_name.is_some() && entry.host_name == host_name)
                && AgentEntry { address, host_name, ..entry.clone() } == *known
        })
    };
    let current = Vec::from_iter(machines.map(|machine| machine.agent.clone()));
    let is_match =
        |known: &[AgentEntry]| known.len() == inventory.agents.len() && known.iter().all(is_listed);
    if is_match(&manifest.agents) || is_match(&current) {
        return Ok(());
    }
    let message = "the inventory differs from the one with which the cluster was created; \
                   `cluster add-machine`, `remove-machine` and `change-address` change machines";
    Err(AgentError::InvalidRequest(message.into()))
}

fn needs_private_agent(directory: &ClusterDirectory, manifest: &Manifest) -> anyhow::Result<bool> {
    Ok(manifest.has_private_agent
        && lock_directory(directory.path(), File::try_lock_shared)?.is_some())
}
