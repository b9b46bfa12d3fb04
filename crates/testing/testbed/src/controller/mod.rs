//! The controller's handle on a cluster under test.

mod actions;
mod check;
mod check_layout;
mod clocks;
mod download;
mod hub;
mod phases;
mod remote;
mod starvation;

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::atomic::AtomicU32;
use std::sync::mpsc::{self, Receiver};

pub use actions::ActionOutcome;
pub use check::{AgentCheck, INTERRUPTED_CHECK_GAP};
use flushline_agent::{
    AgentError, AgentRole, Deployment, DeploymentConfig, Inventory, ProcessStatistics,
    ServerObservation, assign_witnesses,
};
use flushline_campaign::{Campaign, MachineContents, Observation, Placement, Starvation};
use flushline_history::RunDirectory;
use flushline_protocol::ReplicaId;
use flushline_transport::ClusterDirectory;
use parking_lot::Mutex;
pub use phases::{PhaseBoundary, PhaseLog, RunUsage};
pub use remote::RemoteRun;

use crate::message::{
    CallLoad, EndStreams, GetLoadStatistics, ListFailures, ScanReplicas, StartLoad,
};
use crate::{LoadProcessConfig, LoadRequest, LoadStatus, TestConfig};

/// A [`Deployment`], to which it dereferences, with the requests of the harness.
#[derive(derive_more::Deref)]
pub struct Testbed {
    #[deref]
    deployment: Deployment,
    directory: RunDirectory,
    config: TestConfig,
    clocks: Mutex<clocks::Clocks>,
    /// The periods in which an agent did not answer a clock exchange.
    outages: Mutex<Vec<Starvation>>,
    /// By agent.
    starvation: Vec<Mutex<starvation::AgentStarvation>>,
    check_count: AtomicU32,
    /// Of each shard's load. Empty for a run that has ended.
    expected_rates: Vec<f64>,
    /// Dropped after `deployment`, when no process needs the secrets any more.
    secrets: Mutex<Option<RunSecrets>>,
}

/// Removes the secrets when dropped: a run directory gets shared, and an inventory's secrets remain
/// valid after the run.
struct RunSecrets(ClusterDirectory);

impl Drop for RunSecrets {
    fn drop(&mut self) {
        if let Err(error) = self.0.remove_secrets() {
            tracing::warn!(%error, "cannot remove the secrets from the run directory");
        }
    }
}

impl Testbed {
    /// Creates the cluster of `campaign` in `directory`. [`Self::start_servers`] starts it.
    pub fn create(
        directory: &RunDirectory,
        campaign: &Campaign,
        test_config: &TestConfig,
        inventory: Option<&Inventory>,
    ) -> Result<Self, AgentError> {
        let mut config = DeploymentConfig::new(campaign.cluster, campaign.build_store_config());
        test_config.store_in(&mut config);
        // A base image holds the cluster id, and runs with one namespace share their base images.
        config.cluster_id =
            Some(flushline_protocol::ClusterId(flushline_random::derive_seed(test_config.seed, 0)));
        let directory = ClusterDirectory::new(directory.path());
        // The secrets of an existing cluster stay when `Deployment::create` refuses its directory.
        let is_unused = Deployment::load_config(&directory)?.is_none();
        let secrets = Mutex::new(is_unused.then(|| RunSecrets(directory.clone())));
        let shard_count = campaign.cluster.shards;
        let leaves_per_shard = test_config.build_dataset(shard_count).leaves_per_shard();
        let expected_rates = campaign.load.estimate_shard_rates(shard_count, leaves_per_shard);
        let testbed =
            Self::new(Deployment::create(&directory, config, inventory, &expected_rates)?)?;
        testbed
            .place_witnesses(&testbed.assign_witnesses(campaign), campaign.placement.witnesses)?;
        let agents = (0..testbed.agents().len()).filter(|&agent| testbed.may_restart(agent));
        agents.for_each(|agent| testbed.expect_restarts(agent));
        Ok(Self { secrets, expected_rates, ..testbed })
    }

    pub fn new(deployment: Deployment) -> Result<Self, AgentError> {
        Ok(Self {
            directory: RunDirectory::new(deployment.directory().path()),
            config: TestConfig::from_deployment(deployment.config())?,
            clocks: Mutex::new(clocks::Clocks {
                estimates: vec![Default::default(); deployment.get_state().machines.len()],
                ..Default::default()
            }),
            outages: Mutex::default(),
            starvation: deployment.get_state().machines.iter().map(|_| Mutex::default()).collect(),
            check_count: AtomicU32::new(0),
            expected_rates: Vec::new(),
            secrets: Mutex::default(),
            deployment,
        })
    }

    /// Returns the witnesses of `campaign`, each with its agent.
    fn assign_witnesses(&self, campaign: &Campaign) -> Vec<(ReplicaId, usize)> {
        if self.has_private_agent() {
            return campaign.list_witnesses().into_iter().map(|witness| (witness, 0)).collect();
        }
        let (cluster, state) = (campaign.cluster, self.get_state());
        let assignment =
            Vec::from_iter(cluster.list_replicas().filter_map(|id| state.find_host(id)));
        let domains = state.machines.iter().map(|it| it.is_server().then(|| it.agent.get_domain()));
        assign_witnesses(
            cluster,
            &assignment,
            &Vec::from_iter(domains),
            campaign.placement.witnesses,
        )
    }

    /// Lists the current replicas and witnesses of the shards with which the cluster was created.
    pub fn list_all_members(&self) -> Vec<ReplicaId> {
        let (shards, state) = (self.config().cluster.list_shards(), self.get_state());
        shards.flat_map(|shard| state.topology.list_all_members(shard)).collect()
    }

    pub fn test_config(&self) -> &TestConfig {
        &self.config
    }

    /// Loads the disks and starts the servers. They have not yet elected leaders.
    pub fn start_servers(&self) -> Result<(), AgentError> {
        self.deployment.start_servers(true)?;
        if self.config.has_external_faults {
            let members = self.list_all_members().into_iter();
            let mut agents = BTreeSet::from_iter(members.flat_map(|id| self.find_agent(id)));
            // One without replicas must also resume the run after a restart.
            agents.extend((0..self.agents().len()).filter(|&agent| self.may_restart(agent)));
            self.detach_agents(agents)?;
        }
        self.calibrate_clocks()
    }

    /// Ends all processes and finishes their streams. The agents serve their files until
    /// [`Deployment::close`].
    pub fn stop_processes(&self) -> anyhow::Result<()> {
        self.stop_servers().and(self.call_all(EndStreams {}))?;
        if self.config.has_external_faults && !self.has_private_agent() {
            // An agent that may restart runs no checker, so the controller checks its scans.
            self.measure_clocks(&|agent| self.may_restart(agent))?;
            self.download_history(
                (0..self.agents().len()).filter(|&agent| self.may_restart(agent)),
                true,
            )?;
        }
        Ok(())
    }

    /// See [`Deployment::abandon_cluster`].
    pub fn abandon_cluster(&self) {
        self.deployment.abandon_cluster();
        self.secrets.lock().take();
    }

    /// Returns `None` if all replicas are on this machine.
    pub fn get_placement(&self) -> Option<Placement> {
        let state = self.get_state();
        let members = self.list_all_members().into_iter();
        let hosts = members.filter_map(|member| Some((member, state.find_host(member)?)));
        let (mut witnesses, replicas): (Vec<_>, Vec<_>) =
            hosts.partition(|&(member, _)| state.topology.is_witness(member));
        witnesses.sort_by_key(|(witness, _)| (witness.shard, Reverse(witness.index)));
        let get_domain = |agent: usize| self.agents()[agent].get_domain();
        (!self.has_private_agent())
            .then(|| Placement::from_hosts(replicas.into_iter(), witnesses, get_domain))
    }

    /// Queues what [`Deployment::observe_servers`] reports.
    pub fn subscribe(&self) -> Result<Receiver<Observation>, AgentError> {
        let (sender, receiver) = mpsc::channel();
        self.observe_servers(move |observation| {
            // The send fails only if the caller has stopped receiving.
            let _ = sender.send(match observation {
                ServerObservation::Status { replica, status } => {
                    Observation::Status { replica, status }
                }
                ServerObservation::Exited { replica, exit } => {
                    Observation::Exited { replica, exit }
                }
            });
        })?;
        Ok(receiver)
    }

    /// With external faults, returns the failures of servers, which [`Self::subscribe`] misses while
    /// their agent is disconnected.
    pub fn fetch_failures(&self) -> Result<Vec<Observation>, AgentError> {
        let failures = self.call_all(ListFailures {})?.into_iter().flatten();
        Ok(failures.map(|(replica, exit)| Observation::Exited { replica, exit }).collect())
    }

    /// Load processes go to the agents with the role `load` in turn, by `config.share.index`.
    pub fn start_load(&self, config: LoadProcessConfig) -> Result<(), AgentError> {
        self.call_agent(
            self.find_load_agent(config.share.index)?,
            StartLoad { config: config.into() },
        )
    }

    /// Sends each request to the load process with the paired index, all at once.
    pub fn call_loads(
        &self,
        requests: impl IntoIterator<Item = (u32, LoadRequest)>,
    ) -> Result<Vec<LoadStatus>, AgentError> {
        let build_call =
            |(index, request)| Ok((self.find_load_agent(index)?, CallLoad { index, request }));
        self.call_many(
            requests.into_iter().map(build_call).collect::<Result<Vec<_>, AgentError>>()?,
        )
    }

    /// Records the final scan of every replica, each on its own machine.
    pub fn scan_replicas(&self) -> Result<(), AgentError> {
        self.call_each(ScanReplicas {}).into_iter().collect()
    }

    /// Returns one item per agent, or none if all processes are on this machine.
    pub fn list_machine_contents(&self, load_process_count: u32) -> Vec<MachineContents> {
        let describe_machine = |(agent, replicas): (usize, &BTreeSet<ReplicaId>)| MachineContents {
            shards: replicas.iter().map(|replica| replica.shard).collect(),
            load_processes: (0..load_process_count)
                .filter(|&index| self.find_load_agent(index).ok() == Some(agent))
                .collect(),
        };
        let state = self.get_state();
        let machines = state.machines.iter().filter(|_| !self.has_private_agent());
        machines.map(|machine| &machine.replicas).enumerate().map(describe_machine).collect()
    }

    pub fn fetch_load_statistics(&self) -> Result<Vec<ProcessStatistics>, AgentError> {
        Ok(self.call_all(GetLoadStatistics {})?.concat())
    }

    /// Whether the run expects to lose `agent` and to get it back.
    fn may_restart(&self, agent: usize) -> bool {
        self.config.has_external_faults && !self.agents()[agent].roles.contains(&AgentRole::Load)
    }

    fn list_checking_agents(&self) -> impl Iterator<Item = usize> + Clone {
        (0..self.agents().len()).filter(|&agent| !self.may_restart(agent))
    }

    fn find_load_agent(&self, load_index: u32) -> Result<usize, AgentError> {
        let agents = self.agents();
        let load_agents =
            (0..agents.len()).filter(|&agent| agents[agent].roles.contains(&AgentRole::Load));
        let message = "the inventory has no agent with the role `load`";
        load_agents
            .cycle()
            .nth(load_index as usize)
            .ok_or(AgentError::InvalidRequest(message.into()))
    }
}
