//! How to reach the agent of a machine, and what it may run.

#![expect(clippy::disallowed_types, reason = "only the driver opens the path in `secrets`")]

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum AgentRole {
    Server,
    Load,
    /// The agent checks one shard of a run by itself.
    Check,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AgentEntry {
    /// The agent's servers listen on the same IP address.
    pub address: SocketAddr,
    /// The name from which `address` was resolved, and through which a new one is found.
    pub host_name: Option<String>,
    #[serde(default = "list_default_roles")]
    pub roles: Vec<AgentRole>,
    /// Without one, the machine is its own failure domain.
    pub domain: Option<String>,
    /// For firewalls: the servers take consecutive ports from here, instead of any free ones.
    pub first_server_port: Option<u16>,
    /// The secrets of an agent without the role `server`, if it does not share the cluster's.
    pub secrets: Option<std::path::PathBuf>,
}

impl AgentEntry {
    pub fn new(address: SocketAddr) -> Self {
        Self {
            address,
            host_name: None,
            roles: list_default_roles(),
            domain: None,
            first_server_port: None,
            secrets: None,
        }
    }

    pub fn get_domain(&self) -> String {
        self.domain.clone().unwrap_or_else(|| self.address.to_string())
    }
}

pub fn list_default_roles() -> Vec<AgentRole> {
    vec![AgentRole::Server, AgentRole::Load]
}

/// Rejects a loopback address for servers that agents on other machines must reach.
pub fn check_reachability(agents: &[AgentEntry]) -> Result<(), String> {
    let (local, remote): (Vec<_>, Vec<_>) =
        agents.iter().partition(|agent| agent.address.ip().is_loopback());
    match local.iter().find(|agent| agent.roles.contains(&AgentRole::Server)).zip(remote.first()) {
        None => Ok(()),
        Some((local, remote)) => Err(format!(
            "{} has the loopback address {}, which the agent at {} cannot reach; give that machine's \
             network address instead",
            local.host_name.as_deref().unwrap_or("an agent"),
            local.address,
            remote.address
        )),
    }
}
