//! Starts, finds and stops a deployment.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;

use flushline_protocol::{ClusterId, ClusterMap};
use flushline_transport::{ClusterDirectory, FileError, Identity, Secrets, Topology};

use super::Deployment;
use super::links::AgentLinks;
use super::manifest::Manifest;
use crate::message::{Close, Detach, ListDisks, Open, PrepareDisks, StartServers, StopServers};
use crate::process::{ChildProcess, ExitWatch};
use crate::service::lock_directory;
use crate::{AgentError, DeploymentConfig, Inventory, build_command};

impl Deployment {
    /// Creates a cluster in `directory`, loads its disks and starts its servers. Without an
    /// `inventory` it starts an agent on this machine. The servers have not yet elected leaders.
    pub fn start(
        directory: &ClusterDirectory,
        config: DeploymentConfig,
        inventory: Option<&Inventory>,
    ) -> Result<Self, AgentError> {
        let deployment = Self::create(directory, config, inventory)?;
        deployment.start_servers(true).map(|()| deployment)
    }

    /// The first half of [`Self::start`], for a caller that supervises the bulk load.
    pub fn create(
        directory: &ClusterDirectory,
        config: DeploymentConfig,
        inventory: Option<&Inventory>,
    ) -> Result<Self, AgentError> {
        if Self::load_config(directory)?.is_some() {
            let message = format!("{} already holds a cluster", directory.path().display());
            return Err(AgentError::InvalidRequest(message));
        }
        let manifest = Manifest::new(config, inventory)?;
        match inventory {
            Some(inventory) => directory.store_secrets(&inventory.secrets)?,
            None if directory.has_secrets() => {}
            None => directory.store_secrets(&Secrets::generate(None))?,
        }
        Self::open(directory, manifest).map_err(AgentError::from_failure)
    }

    /// Starts whatever is not running of the cluster in `directory`, on its existing disks.
    /// `config` replaces the stored one, but has no effect on agents that still run the cluster.
    pub fn resume(
        directory: &ClusterDirectory,
        config: DeploymentConfig,
        inventory: Option<&Inventory>,
    ) -> Result<Self, AgentError> {
        let mut manifest = load_manifest(directory)?;
        if inventory.is_some_and(|inventory| inventory.agents != manifest.agents) {
            let message = "the inventory differs from the one with which the cluster was created";
            return Err(AgentError::InvalidRequest(message.into()));
        }
        manifest.config = config;
        // The id is stored only after the upgrade, so a repeated attempt must choose the same one.
        let needs_upgrade = manifest.config.cluster_id.is_none();
        manifest.config.cluster_id.get_or_insert(ClusterId(manifest.id.0));
        let deployment = Self::open(directory, manifest).map_err(AgentError::from_failure)?;
        deployment.check_disks_exist()?;
        if needs_upgrade {
            deployment.upgrade_disks()?;
        }
        deployment.start_servers(false).map(|()| deployment)
    }

    /// Connects to the running cluster of `directory`. Calls to an unreachable agent fail.
    pub fn attach(directory: &ClusterDirectory) -> Result<Self, AgentError> {
        let manifest = load_manifest(directory)?;
        let attach = || {
            anyhow::ensure!(!needs_private_agent(directory, &manifest)?, AgentError::NotRunning);
            let mut deployment = Self::connect(directory, manifest, None)?;
            deployment.is_detached = true;
            deployment.topology = load_topology(directory, deployment.config())?;
            Ok(deployment)
        };
        attach().map_err(AgentError::from_failure)
    }

    /// Returns `None` if `directory` has never held a cluster.
    pub fn load_config(
        directory: &ClusterDirectory,
    ) -> Result<Option<DeploymentConfig>, FileError> {
        Ok(Manifest::load(directory)?.map(|manifest| manifest.config))
    }

    /// Leaves the cluster running after this handle is dropped, supervised by its agents.
    pub fn detach(&mut self) -> Result<(), AgentError> {
        self.detach_agents(0..self.agents().len())?;
        self.is_detached = true;
        Ok(())
    }

    /// Lets the servers of `agents` outlive their connections to this handle.
    pub fn detach_agents(&self, agents: impl IntoIterator<Item = usize>) -> Result<(), AgentError> {
        self.call_many(agents.into_iter().map(|agent| (agent, Detach {}))).map(drop)
    }

    /// Ends all processes. Agents that are reachable stop even on an error.
    pub fn stop(&self) -> Result<(), AgentError> {
        self.stop_and_collect(|| Ok(()))
    }

    /// Like [`Self::stop`]. `collect` runs after the processes have ended, and can still call agents.
    pub fn stop_and_collect(
        &self,
        collect: impl FnOnce() -> Result<(), AgentError>,
    ) -> Result<(), AgentError> {
        let stop_results = self.call_each(StopServers {});
        let collect_result = collect();
        let agent_exit = self.watch_private_agent();
        let close_results = self.call_each(Close {});
        agent_exit.map_or(Ok(()), ExitWatch::wait).map_err(AgentError::from_failure)?;
        let results = stop_results.into_iter().chain([collect_result]).chain(close_results);
        results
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
        let mut private_agent = None;
        if needs_private_agent(directory, &manifest)? {
            let mut command = build_command("agent");
            command.arg("--directory").arg(std::path::absolute(directory.path())?);
            command.args(["--listen", "127.0.0.1:0", "--private"]);
            let log_path = directory.log_directory().join("agent.log");
            let (process, address) = ChildProcess::spawn(command, &log_path)?;
            manifest.agents[0].address = address.parse()?;
            private_agent = Some(process);
        }
        let mut deployment = Self::connect(directory, manifest, private_agent)?;
        deployment.topology = deployment.reserve_ports()?;
        Ok(deployment)
    }

    /// Prepares the disks first, with the initial namespace if `is_new_cluster`.
    pub fn start_servers(&self, is_new_cluster: bool) -> Result<(), AgentError> {
        self.call_all(PrepareDisks { is_new_cluster })?;
        self.manifest.store(&self.directory)?;
        self.call_all(StartServers { topology: self.topology.clone() })?;
        Ok(self.directory.store_topology(&self.topology)?)
    }

    /// A missing file is created empty and catches up from its peers. If no peer has a file, as
    /// when a filesystem is not mounted, the shard would wait forever.
    fn check_disks_exist(&self) -> Result<(), AgentError> {
        let existing = self.call_all(ListDisks {})?;
        let shards: BTreeSet<_> = existing.iter().flatten().map(|replica| replica.shard).collect();
        match self.config().cluster.list_shards().find(|shard| !shards.contains(shard)) {
            None => Ok(()),
            Some(shard) => {
                Err(AgentError::Failed(format!("every disk file of shard {shard} is missing")))
            }
        }
    }

    fn connect(
        directory: &ClusterDirectory,
        manifest: Manifest,
        private_agent: Option<ChildProcess>,
    ) -> anyhow::Result<Self> {
        flushline_transport::raise_descriptor_limit();
        let connector = directory.load_connector(Identity::Admin)?;
        let agents = manifest.agents.iter().map(|agent| agent.address);
        Ok(Self {
            directory: directory.clone(),
            topology: Topology::default(),
            links: AgentLinks::connect(manifest.id, agents, &connector)?,
            connector,
            private_agent,
            is_detached: false,
            manifest,
        })
    }

    /// Prefers the previous ports, so that clients which outlived the cluster can reconnect.
    fn reserve_ports(&self) -> Result<Topology, AgentError> {
        let previous = self.directory.load_topology().ok();
        let cluster = self.config().cluster;
        let mut requested = vec![Vec::new(); self.manifest.agents.len()];
        for (replica, &agent) in cluster.list_replicas().zip(&self.manifest.assignment) {
            let previous_address =
                previous.as_ref().and_then(|previous| previous.get_address(replica));
            let (entry, servers) = (&self.manifest.agents[agent], &mut requested[agent]);
            let next_port =
                entry.first_server_port.map_or(0, |port| port.saturating_add(servers.len() as u16));
            let port = previous_address.map_or(next_port, |address| address.port());
            servers.push((replica, (entry.address.ip(), port).into()));
        }
        let config_json = serde_json::to_string(self.config()).map_err(AgentError::from_failure)?;
        let build_request = |replicas| Open { config_json: config_json.clone(), replicas };
        let replies = self.call_many(requested.into_iter().map(build_request).enumerate())?;
        let addresses: BTreeMap<_, _> = replies.into_iter().flatten().collect();
        let map = ClusterMap::new(cluster, |replica| addresses[&replica]);
        Ok(Topology { cluster_id: self.config().cluster_id, map })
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
    let message = "not a cluster directory; `flushline cluster up` creates one";
    Manifest::load(directory)?.ok_or_else(|| FileError::new(directory.path(), message))
}

fn load_topology(
    directory: &ClusterDirectory,
    config: &DeploymentConfig,
) -> Result<Topology, AgentError> {
    let topology = directory.load_topology()?;
    if topology.list_replicas().map(|(replica, _)| replica).ne(config.cluster.list_replicas()) {
        return Err(FileError::new(
            directory.path(),
            "topology.toml does not match deployment.toml",
        )
        .into());
    }
    Ok(topology)
}

fn needs_private_agent(directory: &ClusterDirectory, manifest: &Manifest) -> anyhow::Result<bool> {
    Ok(manifest.has_private_agent
        && lock_directory(directory.path(), File::try_lock_shared)?.is_some())
}
