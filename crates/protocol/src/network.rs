//! Injected network faults. The process driver and the simulator apply the same filter.

use std::time::Duration;

use flushline_random::Random;
use serde::{Deserialize, Serialize};

use crate::ReplicaId;

/// The sender or the receiver of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Endpoint {
    Client,
    Replica(ReplicaId),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum EndpointSet {
    #[default]
    All,
    Clients,
    Replicas(Vec<ReplicaId>),
    ReplicasExcept(Vec<ReplicaId>),
}

impl EndpointSet {
    pub fn contains(&self, endpoint: Endpoint) -> bool {
        match (self, endpoint) {
            (Self::All, _) | (Self::Clients, Endpoint::Client) => true,
            (Self::Replicas(replicas), Endpoint::Replica(id)) => replicas.contains(&id),
            (Self::ReplicasExcept(replicas), Endpoint::Replica(id)) => !replicas.contains(&id),
            _ => false,
        }
    }
}

/// What happens to messages in one direction. The default matches all of them and has no effect.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NetworkRule {
    pub from: EndpointSet,
    pub to: EndpointSet,
    /// 100 is a partition.
    pub loss_percent: u8,
    pub duplicate_percent: u8,
    /// Each copy is held for a uniform time up to this, so messages can overtake each other.
    pub max_delay: Duration,
}

/// The delays after which copies of a message are delivered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    Immediate,
    Dropped,
    Delayed(Duration),
    Duplicated(Duration, Duration),
}

#[derive(Debug)]
pub struct NetworkFilter {
    rules: Vec<NetworkRule>,
    random: Random,
}

impl NetworkFilter {
    pub fn new(seed: u64) -> Self {
        Self { rules: Vec::new(), random: Random::new(seed) }
    }

    pub fn set_rules(&mut self, rules: Vec<NetworkRule>) {
        self.rules = rules;
    }

    /// Applies the first matching rule. A driver calls this once per message: at the sending
    /// replica, or at the receiving replica for a message from a client.
    pub fn filter_message(&mut self, from: Endpoint, to: Endpoint) -> Delivery {
        let Self { rules, random } = self;
        let Some(rule) = rules.iter().find(|rule| rule.from.contains(from) && rule.to.contains(to))
        else {
            return Delivery::Immediate;
        };
        if random.sample_below(100) < rule.loss_percent.into() {
            return Delivery::Dropped;
        }
        let is_duplicated = random.sample_below(100) < rule.duplicate_percent.into();
        let mut sample_delay = || rule.max_delay.mul_f64(random.sample_fraction());
        match sample_delay() {
            delay if is_duplicated => Delivery::Duplicated(delay, sample_delay()),
            Duration::ZERO => Delivery::Immediate,
            delay => Delivery::Delayed(delay),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ReplicaIndex, ShardId};

    #[test]
    fn one_way_partition_drops_one_direction_and_spares_clients() {
        let [isolated, peer] =
            [0, 1].map(|index| ReplicaId { shard: ShardId(0), index: ReplicaIndex(index) });
        let mut filter = NetworkFilter::new(1);
        filter.set_rules(vec![NetworkRule {
            from: EndpointSet::Replicas(vec![isolated]),
            to: EndpointSet::ReplicasExcept(vec![isolated]),
            loss_percent: 100,
            ..NetworkRule::default()
        }]);
        let [isolated, peer] = [isolated, peer].map(Endpoint::Replica);
        assert_eq!(filter.filter_message(isolated, peer), Delivery::Dropped);
        assert_eq!(filter.filter_message(peer, isolated), Delivery::Immediate);
        assert_eq!(filter.filter_message(isolated, Endpoint::Client), Delivery::Immediate);
    }
}
