//! Decides which machines hold the witnesses of a shard.
//!
//! A commit needs two replicas and a third voter, so the loss of any one failure domain must leave such
//! a voter. Two witnesses are therefore in different domains, and a sole witness is in a domain without a
//! replica. No machine has two members of a shard, because it would return with two old disks.

use flushline_protocol::{ClusterConfig, ReplicaId, ReplicaIndex, ShardId};

/// A shard of five replicas serves without one of them anyway, and a shard of one never does.
const REPLICA_COUNT_WITH_WITNESSES: u8 = 3;
const WITNESSES_PER_SHARD: u8 = 2;

/// Returns how many witnesses a shard should have if its cluster has enough machines.
pub fn get_witness_limit(replica_count: u8, max_witnesses: Option<u8>) -> usize {
    let limit = max_witnesses.unwrap_or(WITNESSES_PER_SHARD).min(WITNESSES_PER_SHARD);
    if replica_count == REPLICA_COUNT_WITH_WITNESSES { limit.into() } else { 0 }
}

/// The constraints on the witnesses of one shard. Machines are indexes of `domains`.
pub(crate) struct WitnessConstraints<'a, Domain> {
    pub domains: &'a [Domain],
    pub replica_hosts: Vec<usize>,
    pub limit: usize,
}

impl<Domain: PartialEq> WitnessConstraints<'_, Domain> {
    pub fn shares_replica_domain(&self, machine: usize) -> bool {
        self.has_domain_of(&self.replica_hosts, machine)
    }

    /// Returns the first of `machines` that form a valid set, and as many as possible.
    pub fn select_hosts(&self, machines: impl IntoIterator<Item = usize>) -> Vec<usize> {
        let mut hosts = Vec::new();
        for machine in machines {
            if hosts.len() < self.limit
                && !self.replica_hosts.contains(&machine)
                && !self.has_domain_of(&hosts, machine)
                && (self.limit > 1 || !self.shares_replica_domain(machine))
            {
                hosts.push(machine);
            }
        }
        match hosts[..] {
            [sole] if self.shares_replica_domain(sole) => Vec::new(),
            _ => hosts,
        }
    }

    fn has_domain_of(&self, hosts: &[usize], machine: usize) -> bool {
        hosts.iter().any(|&host| self.domains[host] == self.domains[machine])
    }
}

/// Returns the first witnesses of a new cluster, each with its machine. `assignment` has the machine of
/// each replica in the cluster's flat order, and `domains` the failure domain of each machine, or `None`
/// if the machine runs no server.
pub fn assign_witnesses<Domain: PartialEq>(
    cluster: ClusterConfig,
    assignment: &[usize],
    domains: &[Option<Domain>],
    max_witnesses: Option<u8>,
) -> Vec<(ReplicaId, usize)> {
    let limit = get_witness_limit(cluster.replicas, max_witnesses);
    let (mut witnesses, mut witness_counts) = (Vec::new(), vec![0; domains.len()]);
    for (shard, hosts) in (0..).map(ShardId).zip(assignment.chunks(cluster.replicas.into())) {
        let constraints = WitnessConstraints { domains, replica_hosts: hosts.to_vec(), limit };
        let mut machines = Vec::from_iter(0..domains.len());
        machines.rotate_left(hosts[0]);
        machines.retain(|&machine| domains[machine].is_some());
        machines.sort_by_key(|&it| (constraints.shares_replica_domain(it), witness_counts[it]));
        for (number, host) in (0..).zip(constraints.select_hosts(machines)) {
            witness_counts[host] += 1;
            let index = ReplicaIndex::from_witness_number(number);
            witnesses.push((ReplicaId { shard, index }, host));
        }
    }
    witnesses
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One machine per character, which is its domain. The first three hold the only shard.
    fn list_hosts(domains: &str, max_witnesses: Option<u8>) -> Vec<usize> {
        let cluster = ClusterConfig { shards: 1, replicas: 3 };
        let domains = Vec::from_iter(domains.chars().map(|it| (it != '-').then_some(it)));
        let witnesses = assign_witnesses(cluster, &[0, 1, 2], &domains, max_witnesses);
        witnesses.into_iter().map(|(_, host)| host).collect()
    }

    #[test]
    fn loss_of_any_domain_leaves_a_third_voter() {
        for (domains, expected) in [
            ("abc", &[][..]),
            ("abcd", &[3]),
            ("abc-d", &[4]),
            ("abcde", &[3, 4]),
            ("abca", &[]),
            ("abcaa", &[]),
            ("abcaab", &[3, 5]),
            ("abcdd", &[3]),
            ("abcadd", &[4, 3]),
            ("abcabde", &[5, 6]),
        ] {
            assert_eq!(list_hosts(domains, None), expected, "{domains}");
        }
        assert_eq!(list_hosts("abcabd", Some(1)), [5]);
        assert_eq!(list_hosts("abcab", Some(1)), [0; 0]);
        assert_eq!(list_hosts("abcde", Some(0)), [0; 0]);
    }

    #[test]
    fn machines_share_the_witnesses() {
        let (cluster, domains) = (ClusterConfig { shards: 16, replicas: 3 }, (0..16).map(Some));
        let assignment = Vec::from_iter((0..16).cycle().take(48));
        let mut counts = [0; 16];
        for (_, host) in assign_witnesses(cluster, &assignment, &Vec::from_iter(domains), None) {
            counts[host] += 1;
        }
        assert_eq!(counts.iter().sum::<i32>(), 32);
        assert!(counts.iter().all(|count| (1..=3).contains(count)), "{counts:?}");
    }
}
