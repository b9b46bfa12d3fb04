//! The lasting imperfections of a simulated network, as opposed to injected faults.

use flushline_campaign::{Campaign, NetworkConfig};
use flushline_protocol::Endpoint;
use flushline_random::{Random, derive_seed};

pub struct Fabric {
    config: NetworkConfig,
    replica_count: u64,
    seed: u64,
}

impl Fabric {
    pub fn new(campaign: &Campaign, seed: u64) -> Self {
        Self {
            config: campaign.network.clone(),
            replica_count: campaign.cluster.replicas.into(),
            seed,
        }
    }

    /// A machine has at most one dead link to each other shard, and none to its own. So there is a
    /// path to every healthy shard, and the checker can demand that it is found.
    pub fn is_link_dead(&self, from: Endpoint, to: Endpoint) -> bool {
        let [(from_group, from_index), (to_group, to_index)] = [from, to].map(|end| match end {
            Endpoint::Client(client) => (!client.0, 0),
            Endpoint::Replica(id) => (id.shard.0.into(), u64::from(id.index.0)),
        });
        if self.config.dead_links_percent == 0.0
            || self.replica_count == 1
            || from_group == to_group
        {
            return false;
        }
        let seed = derive_seed(self.seed, from_group.min(to_group));
        let mut random = Random::new(derive_seed(seed, from_group.max(to_group)));
        random.sample_bool(self.config.dead_links_percent / 100.0 * self.replica_count as f64)
            && random.sample_below(self.replica_count) == (from_index + to_index) % self.replica_count
            // Half of the dead links still work in one direction.
            && random.sample_below(4) != u64::from(from_group < to_group)
    }
}
