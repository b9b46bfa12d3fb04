//! The load processes of a run, addressed as one.

use flushline_agent::AgentError;
use flushline_campaign::Campaign;
use flushline_relay::RelayConfig;
use flushline_testbed::{LoadProcessConfig, Testbed};
use flushline_workload::{ConnectionMode, LoadRequest, LoadShare, LoadStatus};
use rayon::prelude::*;

/// Leaves a process the spare CPU time to catch up after a failover.
const MAX_PER_CLIENT_OPS_PER_S: f64 = 15_000.0;
/// Through relays, the clients of a process share their connections and packets.
const MAX_RELAYED_OPS_PER_S: f64 = 30_000.0;
const MAX_SHARED_OPS_PER_S: f64 = 80_000.0;
/// Applies if a process must catch up after failovers, on cores that it shares with the servers.
const MAX_FAULTED_SHARED_OPS_PER_S: f64 = 50_000.0;
const MAX_ISOLATED_OPS_PER_S: f64 = 5000.0;
/// Each isolated client makes a handshake with each restarted server, and a process has one thread.
const MAX_ISOLATED_CLIENT_COUNT: u64 = 100;
/// What an isolated client needs besides its connections: a poller, a waker and UDP sockets.
const ISOLATED_CLIENT_DESCRIPTOR_COUNT: u64 = 4;
/// For a process's files, and its standard streams.
const RESERVED_DESCRIPTOR_COUNT: u64 = 64;

#[derive(Clone, Copy)]
pub struct LoadGroup<'a> {
    pub deployment: &'a Testbed,
    pub process_count: u32,
}

impl LoadGroup<'_> {
    pub fn spawn_processes(self, campaign: &Campaign) -> Result<(), AgentError> {
        self.list_shares().par_bridge().try_for_each(|share| {
            self.deployment.start_load(LoadProcessConfig {
                seed: campaign.seed,
                share,
                namespace: campaign.namespace.clone(),
                load: campaign.load.clone(),
                phases: campaign.phases.clone(),
                mutant: self.deployment.test_config().mutant,
            })
        })
    }

    /// Sends `request` to every process, and returns the sum of their statuses.
    pub fn call_all(self, request: LoadRequest) -> Result<LoadStatus, AgentError> {
        let requests = (0..self.process_count).map(|index| (index, request));
        Ok(self.deployment.call_loads(requests)?.into_iter().sum())
    }

    fn list_shares(self) -> impl Iterator<Item = LoadShare> {
        let count = self.process_count;
        (0..count).map(move |index| LoadShare { index, count })
    }
}

/// Returns the fewest processes that offer the peak rate, fit their connections within
/// `descriptor_limit`, and use all `agent_count` agents evenly.
pub fn count_load_processes(campaign: &Campaign, agent_count: usize, descriptor_limit: u64) -> u32 {
    let load = &campaign.load;
    let replica_count = campaign.get_final_cluster().list_replicas().count() as u64;
    let descriptor_count = descriptor_limit.saturating_sub(RESERVED_DESCRIPTOR_COUNT);
    let (max_rate, max_client_count) = match load.connections {
        ConnectionMode::PerClient => {
            // The core connects to every replica. A client has a UDP socket, and opens a connection
            // only to a leader for which datagrams do not suffice. Half as many again allow for
            // former leaders.
            let shard_count = u64::from(campaign.get_final_cluster().shards);
            let client_descriptor_count = 1 + (3 * shard_count).div_ceil(2);
            let client_limit =
                descriptor_count.saturating_sub(replica_count) / client_descriptor_count;
            let is_relayed = RelayConfig::default().is_grouped(campaign.cluster.shards);
            let max_rate =
                if is_relayed { MAX_RELAYED_OPS_PER_S } else { MAX_PER_CLIENT_OPS_PER_S };
            (max_rate, client_limit.max(1))
        }
        ConnectionMode::Isolated => {
            let client_limit =
                descriptor_count / (replica_count + ISOLATED_CLIENT_DESCRIPTOR_COUNT);
            (MAX_ISOLATED_OPS_PER_S, client_limit.clamp(1, MAX_ISOLATED_CLIENT_COUNT))
        }
        ConnectionMode::Shared if agent_count <= 1 && !campaign.faults.is_empty() => {
            (MAX_FAULTED_SHARED_OPS_PER_S, u64::MAX)
        }
        ConnectionMode::Shared => (MAX_SHARED_OPS_PER_S, u64::MAX),
    };
    let rate_minimum = (find_peak_rate(campaign) / max_rate).ceil() as u64;
    let minimum = u64::from(load.clients).div_ceil(max_client_count).max(rate_minimum);
    load.clients.min(minimum.next_multiple_of(agent_count.max(1) as u64) as u32)
}

fn find_peak_rate(campaign: &Campaign) -> f64 {
    let phase_rates = campaign.phases.iter().filter_map(|phase| phase.ops_per_s);
    let bursts = campaign.faults.iter().filter_map(|fault| fault.load_burst);
    phase_rates.fold(campaign.load.ops_per_s, f64::max)
        + campaign.load.sum_group_rates()
        + f64::from(bursts.map(|burst| burst.ops_per_s).max().unwrap_or(0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn process_count_respects_descriptors_rate_and_agents() {
        let text = include_str!("../../../../campaigns/nightly.toml");
        let mut campaign = Campaign::parse_text("nightly", text, &[]).unwrap();
        assert_eq!(count_load_processes(&campaign, 1, 10_000), 11);
        assert_eq!(count_load_processes(&campaign, 1, 1 << 20), 6);
        assert_eq!(count_load_processes(&campaign, 4, 1 << 20), 8);
        let mut relayed = campaign.clone();
        relayed.cluster.shards = 48;
        assert_eq!(count_load_processes(&relayed, 1, 1 << 20), 3);
        campaign.load.connections = ConnectionMode::Isolated;
        assert_eq!(count_load_processes(&campaign, 16, 1 << 20), 48);
        campaign.load.clients = 2;
        assert_eq!(count_load_processes(&campaign, 4, 1 << 20), 2);
    }
}
