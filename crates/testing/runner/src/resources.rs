//! Compares the threads and descriptors of the servers with their idle values.

use std::collections::BTreeMap;

use anyhow::bail;
use flushline_agent::Deployment;
use flushline_campaign::ResourceGrowth;
use flushline_protocol::{AdminReply, AdminRequest, ReplicaId};

struct ServerResources {
    max_thread_count: u64,
    /// Without the connections to other servers, which open at their first use and stay open.
    descriptor_count: u64,
}

pub struct ResourceSample(BTreeMap<ReplicaId, ServerResources>);

impl ResourceSample {
    pub fn read(deployment: &Deployment) -> anyhow::Result<Self> {
        let agents = deployment.get_status()?;
        let servers = agents.iter().flat_map(|agent| &agent.servers);
        // Two servers can connect to each other at once. Any further connection is a leak.
        let max_peer_connection_count = 2 * (servers.clone().count() as u64 - 1);
        let mut sample = BTreeMap::new();
        for server in servers {
            let counters = match deployment
                .call_server(server.replica, AdminRequest::GetCounters)?
            {
                AdminReply::Counters(counters) => counters,
                reply => bail!("expected the counters of {}, received {reply:?}", server.replica),
            };
            let peer_count = counters.peer_connection_count.min(max_peer_connection_count);
            let resources = ServerResources {
                max_thread_count: server.statistics.max_thread_count,
                descriptor_count: server.statistics.descriptor_count.saturating_sub(peer_count),
            };
            sample.insert(server.replica, resources);
        }
        Ok(Self(sample))
    }

    /// Compares the current values with this sample.
    pub fn measure_growth(&self, deployment: &Deployment) -> anyhow::Result<ResourceGrowth> {
        let current = Self::read(deployment)?;
        let find_max_growth = |get_count: fn(&ServerResources) -> u64| {
            let pairs = self.0.values().map(get_count).zip(current.0.values().map(get_count));
            pairs.map(|(before, after)| after.saturating_sub(before)).max().unwrap_or(0)
        };
        Ok(ResourceGrowth {
            thread_count: find_max_growth(|server| server.max_thread_count),
            descriptor_count: find_max_growth(|server| server.descriptor_count),
        })
    }
}
