//! `deployment.toml`, through which a later command finds a deployment.

use std::hash::{BuildHasher, RandomState};
use std::path::PathBuf;

use flushline_control::register::Revision;
use flushline_protocol::ClusterMap;
use flushline_transport::{ClusterDirectory, FileError, Topology, read_toml, write_toml};
use serde::{Deserialize, Serialize};

use crate::assignment::assign_replicas;
use crate::message::DeploymentId;
use crate::{
    AgentEntry, AgentError, ClusterSettings, ClusterState, DeploymentConfig, Inventory,
    MachineRecord, state_files,
};

/// Version 2 added `machines` and `config.first_inode_number`, and version 3 `decision` and the machines' ids.
const FORMAT_VERSION: u32 = 3;

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    format_version: u32,
    pub id: DeploymentId,
    /// Whether the only agent is started on demand, on this machine and in this directory.
    pub has_private_agent: bool,
    /// The index in `agents` of each replica when the cluster was created, in the cluster's flat order.
    pub assignment: Vec<usize>,
    pub agents: Vec<AgentEntry>,
    /// The machines without their replicas, once they differ from `agents`. With these, a directory
    /// that lacks `placement.toml` still finds an agent.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    machines: Vec<MachineRecord>,
    /// What else the register had decided when it had `machines`.
    decision: Option<Decision>,
    /// Files of release 0.1.0 may have this table.
    #[serde(default, skip_serializing, rename = "linger")]
    _linger: serde::de::IgnoredAny,
    pub config: DeploymentConfig,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Decision {
    revision: Revision,
    settings: ClusterSettings,
}

impl Manifest {
    pub fn new(
        config: DeploymentConfig,
        inventory: Option<&Inventory>,
    ) -> Result<Self, AgentError> {
        let (agents, assignment) = match inventory {
            Some(Inventory { agents, .. }) => {
                (agents.clone(), assign_replicas(agents, config.cluster, &[], &[])?)
            }
            None => {
                let agent = AgentEntry::new(([127, 0, 0, 1], 0).into());
                (vec![agent], config.cluster.list_replicas().map(|_| 0).collect())
            }
        };
        Ok(Self {
            format_version: FORMAT_VERSION,
            // A TOML integer has 63 bits and a sign.
            id: DeploymentId(RandomState::new().hash_one(()) >> 1),
            has_private_agent: inventory.is_none(),
            assignment,
            agents,
            machines: Vec::new(),
            decision: None,
            _linger: Default::default(),
            config,
        })
    }

    /// Returns `None` if `directory` has never held a deployment.
    pub fn load(directory: &ClusterDirectory) -> Result<Option<Self>, FileError> {
        let path = get_path(directory);
        if !path.exists() {
            return Ok(None);
        }
        let manifest: Self = read_toml(&path)?;
        if !(1..=FORMAT_VERSION).contains(&manifest.format_version) {
            return Err(FileError::new(
                &path,
                format!("`format_version` must be from 1 to {FORMAT_VERSION}"),
            ));
        }
        if manifest.assignment.len() != manifest.config.cluster.list_replicas().count()
            || manifest.assignment.iter().max().is_none_or(|&agent| agent >= manifest.agents.len())
        {
            return Err(FileError::new(&path, "`assignment` must name an agent for each replica"));
        }
        Ok(Some(manifest))
    }

    /// Returns the stored state, or else that with which the cluster was created.
    pub fn load_state(&self, directory: &ClusterDirectory) -> Result<ClusterState, FileError> {
        let cluster = self.config.cluster;
        let mut state = state_files::load_state(directory)?.unwrap_or_else(|| {
            let mut machines = self.list_machines();
            for (replica, &agent) in cluster.list_replicas().zip(&self.assignment) {
                machines[agent].replicas.insert(replica);
            }
            let stored = directory.load_topology().ok().filter(|topology| {
                topology.config() == cluster
                    && topology
                        .cluster_id
                        .zip(self.config.cluster_id)
                        .is_none_or(|(found, own)| found == own)
            });
            let stored_map = stored.map(|topology| topology.map);
            let map = stored_map.unwrap_or_else(|| ClusterMap::without_addresses(cluster));
            let Decision { revision, settings } = self.get_decision();
            let topology = Topology { map, ..Default::default() };
            ClusterState { topology, machines, settings, revision, job_limits: Default::default() }
        });
        let Topology { cluster_id, map } = &mut state.topology;
        if map.replica_count() != cluster.replicas
            || map.shard_count() < cluster.shards
            || cluster_id.is_some_and(|id| self.config.cluster_id.is_some_and(|own| own != id))
            || state.machines.len() < self.agents.len()
        {
            let message = "topology.toml or placement.toml does not match deployment.toml";
            return Err(FileError::new(directory.path(), message));
        }
        *cluster_id = self.config.cluster_id;
        // A fresh copy of this file is newer than a cached `placement.toml`.
        if !self.machines.is_empty() {
            let (Decision { revision, settings }, machines) =
                (self.get_decision(), self.machines.clone());
            state.merge(&ClusterState { machines, revision, settings, ..state.clone() });
        }
        Ok(state)
    }

    fn get_decision(&self) -> Decision {
        let settings = ClusterSettings::new(self.config.store.capacity_bytes);
        self.decision.clone().unwrap_or(Decision { revision: Revision::default(), settings })
    }

    fn list_machines(&self) -> Vec<MachineRecord> {
        let unchanged = self.agents.iter().skip(self.machines.len()).cloned();
        self.machines.iter().cloned().chain(unchanged.map(MachineRecord::new)).collect()
    }

    /// Rewrites the stored manifest if `state` has other machines.
    pub fn update_machines(
        directory: &ClusterDirectory,
        state: &ClusterState,
    ) -> Result<(), FileError> {
        let Some(manifest) = Self::load(directory)? else { return Ok(()) };
        let machines = Vec::from_iter(state.machines.iter().map(|machine| MachineRecord {
            replicas: Default::default(),
            requested_replicas: Default::default(),
            ..machine.clone()
        }));
        if manifest.has_private_agent || machines == manifest.list_machines() {
            return Ok(());
        }
        let decision =
            Some(Decision { revision: state.revision.clone(), settings: state.settings });
        Self { format_version: FORMAT_VERSION, machines, decision, ..manifest }.store(directory)
    }

    pub fn store(&self, directory: &ClusterDirectory) -> Result<(), FileError> {
        write_toml(&get_path(directory), self)
    }
}

fn get_path(directory: &ClusterDirectory) -> PathBuf {
    directory.path().join("deployment.toml")
}
