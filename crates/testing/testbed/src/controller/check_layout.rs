//! Decides which agent re-executes each shard.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use flushline_agent::AgentRole;
use flushline_checker::Layout;
use flushline_protocol::{ReplicaId, ReplicaIndex, ShardId};

use super::Testbed;
use super::hub::Failures;
use crate::parcel::to_node;

/// Each round of votes waits for the slowest of these nodes, so more of them gain nothing.
const MAX_SHARD_NODES: usize = 64;
const MIN_SHARD_NODES: usize = 8;
/// The operations per second for which a spare core is planned: a quarter of what it re-executes, because
/// machines differ and their own processes come first.
const PLANNED_CORE_RATE: f64 = 25_000.0;
/// What a server or a load process leaves for the checker is the machine's cores less these, and at least
/// [`MIN_SPARE_CORES`].
const BUSY_CORES: f64 = 1.5;
const MIN_SPARE_CORES: f64 = 0.5;

impl Testbed {
    pub(super) fn build_layout(&self, shard_count: u16, lost_nodes: &Failures) -> Layout {
        let is_available =
            |&agent: &usize| !self.may_restart(agent) && !lost_nodes.contains_key(&to_node(agent));
        let agents = (0..self.agents().len()).filter(is_available);
        let iter_with_role =
            |role| agents.clone().filter(move |&agent| self.agents()[agent].roles.contains(&role));
        let (loads, checkers) = (iter_with_role(AgentRole::Load), iter_with_role(AgentRole::Check));
        // The replica after the preferred leader is usually a follower, with time to spare.
        let cluster = self.config().cluster;
        let followers = (0..cluster.shards).rev().map(|shard| ReplicaId {
            shard: ShardId(shard),
            index: ReplicaIndex(((shard + 1) % u16::from(cluster.replicas)) as u8),
        });
        let followers =
            followers.flat_map(|follower| self.find_agent(follower)).filter(is_available);
        let (core_counts, mut listed_agents) = (self.count_cores(), BTreeSet::new());
        let hosts = followers
            .chain(loads.clone())
            .chain(agents.clone())
            .filter(|&agent| listed_agents.insert(agent));
        let hosts = hosts.map(|agent| (agent, core_counts[agent])).collect();
        // A run that has ended needs all cores. Without its campaign, assume the default skew.
        let get_rate =
            |shard| self.expected_rates.get(shard).copied().unwrap_or(1e12 / (shard + 1) as f64);
        let rates = Vec::from_iter((0..usize::from(shard_count)).map(get_rate));
        let shard_agents = assign_shards(&rates, checkers, hosts);
        Layout {
            nodes: agents.clone().map(to_node).collect(),
            lane_nodes: loads.map(to_node).collect(),
            shard_nodes: shard_agents.into_iter().map_while(|agent| agent.map(to_node)).collect(),
        }
    }
}

/// Returns the agent of each shard. From the busiest shard on, each takes one of `checkers`, or else that one
/// of the largest `hosts` whose spare cores then have the lowest rate. A host is an agent with its core count.
fn assign_shards(
    rates: &[f64],
    mut checkers: impl Iterator<Item = usize>,
    mut hosts: Vec<(usize, usize)>,
) -> Vec<Option<usize>> {
    hosts.sort_by_key(|&(_, core_count)| Reverse(core_count));
    let count_spare_cores = |core_count: usize| MIN_SPARE_CORES.max(core_count as f64 - BUSY_CORES);
    let mut missing_cores = rates.iter().sum::<f64>() / PLANNED_CORE_RATE;
    let needed_count = hosts.iter().position(|&(_, core_count)| {
        missing_cores -= count_spare_cores(core_count);
        missing_cores <= 0.0
    });
    hosts.truncate(
        needed_count
            .map_or(MAX_SHARD_NODES, |index| (index + 1).clamp(MIN_SHARD_NODES, MAX_SHARD_NODES)),
    );
    let mut shards = Vec::from_iter(0..rates.len());
    shards.sort_by(|&first, &second| rates[second].total_cmp(&rates[first]));
    let (mut host_rates, mut agents) = (vec![0.0; hosts.len()], vec![None; rates.len()]);
    for shard in shards {
        agents[shard] = checkers.next().or_else(|| {
            let compute_core_rate = |&index: &usize| {
                (host_rates[index] + rates[shard]) / count_spare_cores(hosts[index].1)
            };
            let index = (0..hosts.len()).min_by(|first, second| {
                compute_core_rate(first).total_cmp(&compute_core_rate(second))
            })?;
            host_rates[index] += rates[shard];
            Some(hosts[index].0)
        });
    }
    agents
}

#[test]
fn the_busiest_shards_go_to_checkers_and_then_to_the_largest_hosts() {
    let rates = [1.0, 40.0, 1.0, 90.0, 20.0, 1.0];
    let agents = assign_shards(&rates, [7].into_iter(), vec![(0, 2), (1, 8), (2, 4), (3, 2)]);
    assert_eq!(agents, [0, 1, 3, 7, 2, 0].map(Some));
}

#[test]
fn small_hosts_get_shards_only_if_the_large_ones_do_not_suffice() {
    let hosts = Vec::from_iter((0..100).map(|agent| (agent, if agent < 90 { 2 } else { 8 })));
    for (shard_rate, uses_small_hosts) in [(5_000.0, false), (20_000.0, true)] {
        let agents = assign_shards(&[shard_rate; 256], [].into_iter(), hosts.clone());
        assert_eq!(agents.iter().any(|&agent| agent < Some(90)), uses_small_hosts);
    }
}
