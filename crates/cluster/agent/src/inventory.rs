//! The machines of a deployment, and the assignment of replicas to them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};

use flushline_control::{AgentEntry, AgentRole, check_reachability, list_default_roles};
use flushline_protocol::{ClusterConfig, ReplicaId};
use flushline_transport::{ClusterDirectory, FileError, Secrets, read_toml};
use serde::{Deserialize, Deserializer};

use crate::AgentError;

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

    /// Returns the replicas of `cluster` that would be the only one on their machine.
    pub fn list_solitary_replicas(
        &self,
        cluster: ClusterConfig,
    ) -> Result<Vec<ReplicaId>, AgentError> {
        let mut machines = BTreeMap::<_, Vec<_>>::new();
        for (agent, replica) in
            assign_replicas(&self.agents, cluster)?.into_iter().zip(cluster.list_replicas())
        {
            machines.entry(agent).or_default().push(replica);
        }
        Ok(machines.into_values().filter(|replicas| replicas.len() == 1).flatten().collect())
    }

    pub fn count_load_agents(&self) -> usize {
        self.agents.iter().filter(|agent| agent.roles.contains(&AgentRole::Load)).count()
    }
}

#[derive(Default)]
struct Domain {
    agent_indexes: Vec<usize>,
    replica_count: usize,
    leader_count: usize,
}

/// Loads are per agent, in fixed point.
impl Domain {
    fn get_replica_load(&self) -> usize {
        (self.replica_count << 16) / self.agent_indexes.len()
    }

    fn get_leader_load(&self) -> usize {
        (self.leader_count << 16) / self.agent_indexes.len()
    }
}

/// Returns the index in `agents` of each replica of `cluster`, in its flat order. The replicas of a
/// shard go to the least loaded domains, and its preferred leader to the agent with the fewest.
/// Among equal agents, the leader goes to the domain with the fewest leaders per agent.
pub(crate) fn assign_replicas(
    agents: &[AgentEntry],
    cluster: ClusterConfig,
) -> Result<Vec<usize>, AgentError> {
    let mut domains = BTreeMap::<_, Domain>::new();
    for (index, agent) in agents.iter().enumerate() {
        if agent.roles.contains(&AgentRole::Server) {
            domains.entry(agent.get_domain()).or_default().agent_indexes.push(index);
        }
    }
    let mut domains: Vec<_> = domains.into_values().collect();
    let replica_count = usize::from(cluster.replicas);
    if domains.len() < replica_count {
        return Err(AgentError::InvalidRequest(format!(
            "{replica_count} replicas need as many failure domains with the role `server`; the \
             inventory has {}",
            domains.len()
        )));
    }
    let mut leader_counts = vec![0; agents.len()];
    let mut assignment = Vec::new();
    // Cancels the first rotation below, so that shard 0 follows the order of the inventory.
    domains.rotate_left(1);
    for shard in cluster.list_shards() {
        // Of equally loaded domains, the one that most needs a leader joins those that least need one.
        domains
            .sort_by_key(|domain| (domain.get_replica_load(), Reverse(domain.get_leader_load())));
        let min_load = domains[0].get_replica_load();
        let tied_count = domains.partition_point(|domain| domain.get_replica_load() == min_load);
        domains[..tied_count].rotate_right(1);
        let take_agent = |domain: &mut Domain| {
            domain.replica_count += 1;
            domain.agent_indexes[(domain.replica_count - 1) % domain.agent_indexes.len()]
        };
        let mut selected: Vec<_> = domains[..replica_count].iter_mut().map(take_agent).collect();
        let get_leader_load =
            |&index: &usize| (leader_counts[selected[index]], domains[index].get_leader_load());
        let leader_index =
            (0..replica_count).min_by_key(get_leader_load).expect("a shard has replicas");
        domains[leader_index].leader_count += 1;
        selected.swap(0, leader_index);
        leader_counts[selected[0]] += 1;
        selected.rotate_right(shard.get_preferred_leader(cluster.replicas).0.into());
        assignment.extend(selected);
    }
    Ok(assignment)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_agents(agent_count: u16, domain_count: u16) -> Vec<AgentEntry> {
        let create_agent = |index: u16| AgentEntry {
            domain: Some((index % domain_count).to_string()),
            ..AgentEntry::new(([127, 0, 0, 1], index).into())
        };
        (0..agent_count).map(create_agent).collect()
    }

    #[test]
    fn replicas_use_distinct_domains_and_agents_share_the_load() {
        for (agent_count, domain_count, shards) in
            [(3, 3, 16), (8, 4, 16), (48, 3, 16), (768, 12, 256)]
        {
            let agents = create_agents(agent_count, domain_count);
            let assignment =
                assign_replicas(&agents, ClusterConfig { shards, replicas: 3 }).unwrap();
            let mut replica_counts = vec![0; agents.len()];
            let mut leader_counts = replica_counts.clone();
            for (shard, indexes) in assignment.chunks(3).enumerate() {
                let domains: BTreeSet<_> =
                    indexes.iter().map(|&index| agents[index].get_domain()).collect();
                assert_eq!(domains.len(), 3);
                indexes.iter().for_each(|&index| replica_counts[index] += 1);
                leader_counts[indexes[shard % 3]] += 1;
            }
            for counts in [replica_counts, leader_counts] {
                assert!(
                    counts.iter().max().unwrap() - counts.iter().min().unwrap() <= 1,
                    "{counts:?}"
                );
            }
        }
    }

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

    #[test]
    fn preferred_leaders_are_balanced_over_domains() {
        for (agent_count, domain_count, shards) in
            [(12, 4, 4), (8, 4, 16), (192, 16, 64), (768, 12, 256), (768, 16, 256)]
        {
            let agents = create_agents(agent_count, domain_count);
            let assignment =
                assign_replicas(&agents, ClusterConfig { shards, replicas: 3 }).unwrap();
            let mut leader_counts = vec![0; domain_count.into()];
            for (shard, indexes) in assignment.chunks(3).enumerate() {
                leader_counts[indexes[shard % 3] % usize::from(domain_count)] += 1;
            }
            let max_count = leader_counts.iter().max();
            assert_eq!(max_count, Some(&shards.div_ceil(domain_count)), "{leader_counts:?}");
        }
    }

    #[test]
    fn too_few_domains_are_rejected() {
        let result = assign_replicas(&create_agents(6, 2), ClusterConfig::default());
        assert!(matches!(result, Err(AgentError::InvalidRequest(_))));
    }
}
