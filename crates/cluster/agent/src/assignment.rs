//! Assigns the replicas of a new cluster to its machines.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use flushline_control::{AgentEntry, AgentRole};
use flushline_protocol::{ClusterConfig, ShardId};

use crate::AgentError;

#[derive(Default)]
struct Domain {
    agent_indexes: Vec<usize>,
    replica_count: usize,
    leader_count: usize,
}

/// Loads are per agent, in fixed point.
impl Domain {
    fn get_next_agent(&self) -> usize {
        self.agent_indexes[self.replica_count % self.agent_indexes.len()]
    }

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
///
/// If the servers' `core_counts` differ, the shards with the highest `expected_rates` choose first, and take
/// the largest machines that have no more replicas than the others. An empty slice means that all are equal.
pub(crate) fn assign_replicas(
    agents: &[AgentEntry],
    cluster: ClusterConfig,
    core_counts: &[usize],
    expected_rates: &[f64],
) -> Result<Vec<usize>, AgentError> {
    let get_size = |agent: usize| Reverse(core_counts.get(agent));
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
    domains
        .iter_mut()
        .for_each(|domain| domain.agent_indexes.sort_by_key(|&agent| get_size(agent)));
    let mut shards = Vec::from_iter(cluster.list_shards());
    let mut sizes =
        domains.iter().flat_map(|domain| &domain.agent_indexes).map(|&agent| get_size(agent));
    if sizes.next().is_some_and(|first| sizes.any(|size| size != first)) {
        let get_rate = |shard: &ShardId| *expected_rates.get(usize::from(shard.0)).unwrap_or(&0.0);
        shards.sort_by(|first, second| get_rate(second).total_cmp(&get_rate(first)));
    }
    let mut leader_counts = vec![0; agents.len()];
    let mut assignment = BTreeMap::new();
    // Cancels the first rotation below, so that shard 0 follows the order of the inventory.
    domains.rotate_left(1);
    for shard in shards {
        let get_rank = |domain: &Domain| {
            let round = domain.replica_count / domain.agent_indexes.len();
            (round, get_size(domain.get_next_agent()), domain.get_replica_load())
        };
        // Of equally ranked domains, the one that most needs a leader joins those that least need one.
        domains.sort_by_key(|domain| (get_rank(domain), Reverse(domain.get_leader_load())));
        let min_rank = get_rank(&domains[0]);
        let tied_count = domains.partition_point(|domain| get_rank(domain) == min_rank);
        domains[..tied_count].rotate_right(1);
        let take_agent = |domain: &mut Domain| {
            let agent = domain.get_next_agent();
            domain.replica_count += 1;
            agent
        };
        let mut selected: Vec<_> = domains[..replica_count].iter_mut().map(take_agent).collect();
        let get_leader_load = |&index: &usize| {
            let agent = selected[index];
            (leader_counts[agent], get_size(agent), domains[index].get_leader_load())
        };
        let leader_index =
            (0..replica_count).min_by_key(get_leader_load).expect("a shard has replicas");
        domains[leader_index].leader_count += 1;
        selected.swap(0, leader_index);
        leader_counts[selected[0]] += 1;
        selected.rotate_right(shard.get_preferred_leader(cluster.replicas).0.into());
        assignment.insert(shard, selected);
    }
    Ok(assignment.into_values().flatten().collect())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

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
                assign_replicas(&agents, ClusterConfig { shards, replicas: 3 }, &[], &[]).unwrap();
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
    fn preferred_leaders_are_balanced_over_domains() {
        for (agent_count, domain_count, shards) in
            [(12, 4, 4), (8, 4, 16), (192, 16, 64), (768, 12, 256), (768, 16, 256)]
        {
            let agents = create_agents(agent_count, domain_count);
            let assignment =
                assign_replicas(&agents, ClusterConfig { shards, replicas: 3 }, &[], &[]).unwrap();
            let mut leader_counts = vec![0; domain_count.into()];
            for (shard, indexes) in assignment.chunks(3).enumerate() {
                leader_counts[indexes[shard % 3] % usize::from(domain_count)] += 1;
            }
            let max_count = leader_counts.iter().max();
            assert_eq!(max_count, Some(&shards.div_ceil(domain_count)), "{leader_counts:?}");
        }
    }

    #[test]
    fn the_busiest_shards_get_the_largest_machines() {
        let agents = create_agents(48, 16);
        let mut core_counts = vec![2; 48];
        for (agent, core_count) in [(47, 8), (5, 8), (22, 8), (21, 4), (0, 4), (33, 4), (9, 3)] {
            core_counts[agent] = core_count;
        }
        let mut expected_rates = vec![1.0; 16];
        (expected_rates[5], expected_rates[11]) = (9.0, 4.0);
        let cluster = ClusterConfig { shards: 16, replicas: 3 };
        let assignment = assign_replicas(&agents, cluster, &core_counts, &expected_rates).unwrap();
        let list_sizes =
            |shard: usize| [0, 1, 2].map(|index| core_counts[assignment[3 * shard + index]]);
        assert_eq!([5, 11, 0, 1].map(list_sizes), [[8; 3], [4; 3], [3, 2, 2], [2; 3]]);
        assert_eq!(BTreeSet::from_iter(&assignment).len(), 48);
        for indexes in assignment.chunks(3) {
            assert_eq!(BTreeSet::from_iter(indexes.iter().map(|index| index % 16)).len(), 3);
        }
    }

    #[test]
    fn too_few_domains_are_rejected() {
        let result = assign_replicas(&create_agents(6, 2), ClusterConfig::default(), &[], &[]);
        assert!(matches!(result, Err(AgentError::InvalidRequest(_))));
    }
}
