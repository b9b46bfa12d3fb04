//! The machines of a deployment, as the user lists them.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};

use flushline_control::{AgentEntry, AgentRole, check_reachability, list_default_roles};
use flushline_protocol::{ClusterConfig, ReplicaId};
use flushline_transport::{ClusterDirectory, FileError, Secrets, read_toml};
use serde::{Deserialize, Deserializer};

use crate::AgentError;
use crate::assignment::assign_replicas;

/// Parses `HOST:PORT`.
pub fn resolve_agent(text: &str) -> Result<AgentEntry, &'static str> {
    let address = text.to_socket_addrs().ok().and_then(select_address);
    let host_name = text.rsplit_once(':').filter(|_| text.parse::<SocketAddr>().is_err());
    Ok(AgentEntry {
        host_name: host_name.map(|(name, _)| name.into()),
        ..AgentEntry::new(address.ok_or("expected a resolvable HOST:PORT")?)
    })
}

/// Returns the address of `host_name`, if the name no longer resolves to `address`.
pub(crate) fn resolve_new_address(agent: &AgentEntry) -> Option<SocketAddr> {
    let addresses = (agent.host_name.as_deref()?, agent.address.port()).to_socket_addrs().ok()?;
    select_address(addresses.clone()).filter(|_| !addresses.as_slice().contains(&agent.address))
}

/// A machine often maps its own name to a loopback address as well.
fn select_address(addresses: impl Iterator<Item = SocketAddr>) -> Option<SocketAddr> {
    addresses.min_by_key(|&address| (address.ip().is_loopback(), address))
}

fn deserialize_address<'de, D: Deserializer<'de>>(deserializer: D) -> Result<AgentEntry, D::Error> {
    resolve_agent(&String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
}

/// An [`AgentEntry`] as the user writes it.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct InventoryEntry {
    #[serde(rename = "address", deserialize_with = "deserialize_address")]
    resolved: AgentEntry,
    #[serde(default = "list_default_roles")]
    roles: Vec<AgentRole>,
    domain: Option<String>,
    first_server_port: Option<u16>,
    secrets: Option<PathBuf>,
}

impl From<InventoryEntry> for AgentEntry {
    fn from(entry: InventoryEntry) -> Self {
        let InventoryEntry { resolved, roles, domain, first_server_port, secrets } = entry;
        Self { roles, domain, first_server_port, secrets, ..resolved }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct InventoryFile {
    secrets: PathBuf,
    /// Files of release 0.1.0 may have this table.
    #[serde(default, skip_serializing, rename = "linger")]
    _linger: serde::de::IgnoredAny,
    agents: Vec<InventoryEntry>,
}

/// Agents that the user has started, and the secrets that they share.
#[derive(Clone)]
pub struct Inventory {
    pub path: PathBuf,
    pub(crate) secrets: Secrets,
    pub(crate) agents: Vec<AgentEntry>,
}

impl Inventory {
    pub fn read_file(path: &Path) -> Result<Self, FileError> {
        let InventoryFile { secrets, agents, .. } = read_toml(path)?;
        let mut agents = Vec::from_iter(agents.into_iter().map(AgentEntry::from));
        check_reachability(&agents).map_err(|message| FileError::new(path, message))?;
        let mut addresses = BTreeSet::new();
        if let Some(agent) = agents.iter().find(|agent| !addresses.insert(agent.address)) {
            return Err(FileError::new(path, format!("`agents` lists {} twice", agent.address)));
        }
        for AgentEntry { address, roles, secrets, .. } in &mut agents {
            let Some(secrets) = secrets else { continue };
            if roles.contains(&AgentRole::Server) {
                let message = format!(
                    "agent {address} has its own `secrets`, so it needs `roles = [\"load\"]`"
                );
                return Err(FileError::new(path, message));
            }
            let absolute = std::path::absolute(path.with_file_name("").join(&secrets));
            *secrets = absolute.map_err(|error| FileError::new(path, error))?;
            ClusterDirectory::new(&*secrets).load_secrets()?;
        }
        let secrets =
            ClusterDirectory::new(path.with_file_name("").join(secrets)).load_secrets()?;
        Ok(Self { path: path.to_owned(), secrets, agents })
    }

    /// Returns the replicas of `cluster` that would be the only one on their machine, if all had the same size.
    pub fn list_solitary_replicas(
        &self,
        cluster: ClusterConfig,
    ) -> Result<Vec<ReplicaId>, AgentError> {
        let mut machines = BTreeMap::<_, Vec<_>>::new();
        for (agent, replica) in assign_replicas(&self.agents, cluster, &[], &[])?
            .into_iter()
            .zip(cluster.list_replicas())
        {
            machines.entry(agent).or_default().push(replica);
        }
        Ok(machines.into_values().filter(|replicas| replicas.len() == 1).flatten().collect())
    }

    pub fn count_load_agents(&self) -> usize {
        self.agents.iter().filter(|agent| agent.roles.contains(&AgentRole::Load)).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loopback_address_is_rejected_beside_a_network_address() {
        let local = resolve_agent("localhost:1").unwrap();
        let remote = AgentEntry::new(([192, 0, 2, 1], 1).into());
        assert_eq!(
            select_address([local.address, remote.address].into_iter()),
            Some(remote.address)
        );
        assert!(check_reachability(&[local, remote]).unwrap_err().starts_with("localhost has"));
    }
}
