//! Lets an extension call the other agents of its deployment.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use flushline_transport::Connector;
use parking_lot::Mutex;

use super::MachineContext;
use crate::deployment::AgentLinks;
use crate::{ClusterState, PendingReply, Request};

/// Connects to each agent at its first call. Once a connection has failed, so does every later call on it.
pub struct PeerLinks {
    links: AgentLinks,
    state: Arc<ClusterState>,
    connector: Connector,
    connected_agents: Mutex<BTreeSet<usize>>,
}

impl MachineContext {
    /// The links reach the machines that the cluster has now.
    pub fn create_peer_links(&self) -> io::Result<PeerLinks> {
        let (links, state) = (AgentLinks::start(self.deployment)?, self.get_state());
        for (agent, machine) in state.machines.iter().enumerate() {
            links.connect_agent(agent, machine.agent.address, None);
        }
        let connector = self.connector.read().clone();
        Ok(PeerLinks { links, state, connector, connected_agents: Mutex::default() })
    }
}

impl PeerLinks {
    /// Returns `None` if the cluster had no machine with the index `agent`.
    pub fn start_call<R: Request>(
        &self,
        agent: usize,
        request: R,
    ) -> Option<PendingReply<R::Reply>> {
        let address = self.state.machines.get(agent)?.agent.address;
        let mut connected_agents = self.connected_agents.lock();
        if connected_agents.insert(agent) {
            self.links.connect_agent(agent, address, Some(self.connector.clone()));
        }
        Some(self.links.start_call(agent, request))
    }
}

impl Drop for PeerLinks {
    fn drop(&mut self) {
        self.links.start_closing();
    }
}
