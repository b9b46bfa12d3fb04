//! The state that the agents of a cluster replicate among themselves.
//!
//! It extends the cluster map, which clients and servers also hold, with the machines and the
//! settings. Like the map it has no primary copy: each part has a version or only grows, and two
//! copies merge.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::time::Duration;

use flushline_protocol::{ReplicaId, ShardId, Topology, codec};
use serde::{Deserialize, Serialize};

use crate::{AgentEntry, AgentRole, InvalidRequest};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateDigest(u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterState {
    pub topology: Topology,
    /// A machine keeps its index forever.
    pub machines: Vec<MachineRecord>,
    pub settings: ClusterSettings,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MachineRecord {
    /// Counts an operator's changes of `status` and `agent`.
    pub version: u32,
    pub status: MachineStatus,
    pub agent: AgentEntry,
    /// Every member that was ever placed here. The map says which of them are removed.
    pub replicas: BTreeSet<ReplicaId>,
    /// Members elsewhere that an operator wants replaced by one here. It only grows.
    #[serde(default)]
    pub requested_replicas: BTreeSet<ReplicaId>,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::Display,
)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum MachineStatus {
    Active,
    /// Its replicas move to other machines, and it gets no new ones.
    Draining,
    Removed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterSettings {
    /// Counts an operator's changes of the other fields.
    pub version: u32,
    /// A member that its leader has not heard for this long is rebuilt elsewhere.
    pub rebuild_delay_s: NonZeroU32,
    /// How many rebuilds a machine sends at a time, and how many it receives.
    pub max_concurrent_rebuilds: NonZeroU32,
    /// A smaller disk file is extended before its server starts.
    pub capacity_bytes: u64,
}

impl ClusterSettings {
    pub fn new(capacity_bytes: u64) -> Self {
        Self {
            version: 0,
            rebuild_delay_s: const { NonZeroU32::new(300).unwrap() },
            max_concurrent_rebuilds: const { NonZeroU32::new(2).unwrap() },
            capacity_bytes,
        }
    }

    pub fn rebuild_delay(&self) -> Duration {
        Duration::from_secs(self.rebuild_delay_s.get().into())
    }
}

impl MachineRecord {
    pub fn new(agent: AgentEntry) -> Self {
        Self {
            version: 0,
            status: MachineStatus::Active,
            agent,
            replicas: BTreeSet::new(),
            requested_replicas: BTreeSet::new(),
        }
    }

    /// Whether the machine runs servers or could, and so holds a copy of the state.
    pub fn is_server(&self) -> bool {
        self.status != MachineStatus::Removed && self.agent.roles.contains(&AgentRole::Server)
    }

    fn merge(&mut self, other: &Self) {
        if (other.version, other.status, &other.agent) > (self.version, self.status, &self.agent) {
            (self.version, self.status, self.agent) =
                (other.version, other.status, other.agent.clone());
        }
        self.replicas.extend(&other.replicas);
        self.requested_replicas.extend(&other.requested_replicas);
    }
}

impl ClusterState {
    /// Returns whether `other` had anything new.
    pub fn merge(&mut self, other: &Self) -> bool {
        let (digest, mut other) = (self.compute_digest(), Cow::Borrowed(other));
        for shard in self.list_conflicting_shards(&other) {
            if self.rank_placement(shard) > other.rank_placement(shard) {
                other.to_mut().abandon_placement(shard, self);
            } else {
                self.abandon_placement(shard, &other);
            }
        }
        self.topology.map.merge(&other.topology);
        self.settings = self.settings.max(other.settings);
        self.machines.iter_mut().zip(&other.machines).for_each(|(own, other)| own.merge(other));
        self.machines.extend(other.machines.iter().skip(self.machines.len()).cloned());
        self.compute_digest() != digest
    }

    /// Lists the shards whose first members have other machines in `other`. That happens if a machine
    /// commits new shards, is lost before it has told the others, and is removed.
    pub fn list_conflicting_shards(&self, other: &Self) -> BTreeSet<ShardId> {
        if !self.topology.has_added_shards() {
            return BTreeSet::new();
        }
        let (own_hosts, other_hosts) = (self.map_first_hosts(), other.map_first_hosts());
        let conflicts = own_hosts.iter().filter(|&(replica, host)| {
            other_hosts.get(replica).is_some_and(|other_host| other_host != host)
        });
        conflicts.map(|(replica, _)| replica.shard).collect()
    }

    /// Returns the machine of each member with which its shard was created.
    fn map_first_hosts(&self) -> BTreeMap<ReplicaId, usize> {
        let mut hosts = BTreeMap::new();
        for (host, machine) in self.machines.iter().enumerate() {
            let replicas = machine.replicas.iter();
            let first = replicas.filter(|id| id.index.0 < self.topology.replica_count());
            hosts.extend(first.map(|&replica| (replica, host)));
        }
        hosts
    }

    /// The greater placement wins a conflict. Only an open one can hold data, and a shard opens only
    /// after every machine has accepted its placement. One that replaces another has newer addresses.
    fn rank_placement(&self, shard: ShardId) -> (bool, u64, Vec<usize>) {
        let hosts = self.map_first_hosts().into_iter().filter(|(id, _)| id.shard == shard);
        let records = self.topology.list_changes(shard).into_iter();
        let version_sum = records.map(|(_, record)| u64::from(record.version)).sum();
        let is_open = shard.0 < self.topology.open_shard_count();
        (is_open, version_sum, hosts.map(|(_, host)| host).collect())
    }

    /// A merge with `winner` must follow. The addresses get a new version, so that they also prevail
    /// in the maps of servers and clients.
    fn abandon_placement(&mut self, shard: ShardId, winner: &Self) {
        for machine in &mut self.machines {
            machine.replicas.retain(|replica| replica.shard != shard);
        }
        for (replica, address) in winner.topology.list_replicas() {
            if replica.shard == shard {
                self.topology.map.set_address(replica, address);
            }
        }
    }

    /// Raises each version that is new since `base`. This state then prevails over every other change
    /// of `base`.
    pub fn raise_changed_versions(&mut self, base: &Self) {
        self.settings.version += u32::from(self.settings.version != base.settings.version);
        for (index, machine) in self.machines.iter_mut().enumerate() {
            let previous = base.machines.get(index).map(|previous| previous.version);
            machine.version += u32::from(previous != Some(machine.version));
        }
    }

    pub fn compute_digest(&self) -> StateDigest {
        StateDigest(xxhash_rust::xxh3::xxh3_64(&codec::encode(self)))
    }

    pub fn list_server_machines(&self) -> impl Iterator<Item = usize> {
        (0..self.machines.len()).filter(|&machine| self.machines[machine].is_server())
    }

    /// Lists the current members on `machine`.
    pub fn list_hosted_replicas(&self, machine: usize) -> impl Iterator<Item = ReplicaId> {
        let replicas = self.machines[machine].replicas.iter().copied();
        replicas.filter(|&replica| !self.topology.is_removed(replica))
    }

    pub fn find_host(&self, replica: ReplicaId) -> Option<usize> {
        self.machines.iter().position(|machine| machine.replicas.contains(&replica))
    }

    /// Lists the machines that may hold the successor of `replaced`: those that are active and
    /// outside the failure domains of the shard's other members.
    pub fn list_eligible_machines(&self, replaced: ReplicaId) -> impl Iterator<Item = usize> {
        let get_domain = |machine: usize| self.machines[machine].agent.get_domain();
        let remaining = self.topology.list_members(replaced.shard).filter(|&id| id != replaced);
        let used_domains: BTreeSet<_> =
            remaining.filter_map(|member| self.find_host(member)).map(get_domain).collect();
        let previous_host = self.find_host(replaced);
        self.list_server_machines().filter(move |&machine| {
            self.machines[machine].status == MachineStatus::Active
                && Some(machine) != previous_host
                && !used_domains.contains(&get_domain(machine))
        })
    }

    /// Whether an operator has asked for `replica` to be replaced.
    pub fn is_leaving(&self, replica: ReplicaId) -> bool {
        self.machines.iter().any(|machine| match machine.status {
            MachineStatus::Active => machine.requested_replicas.contains(&replica),
            MachineStatus::Draining | MachineStatus::Removed => machine.replicas.contains(&replica),
        })
    }

    /// Whether `replica` must leave its machine, for whichever other one.
    pub fn is_draining(&self, replica: ReplicaId) -> bool {
        let host = self.find_host(replica);
        host.is_some_and(|host| self.machines[host].status != MachineStatus::Active)
    }

    /// Returns the machine of `replica`, if that machine is to hold its successor too. A campaign asks
    /// for this, because it has no spare machine.
    pub fn find_in_place_host(&self, replica: ReplicaId) -> Option<usize> {
        self.find_host(replica)
            .filter(|&host| self.machines[host].requested_replicas.contains(&replica))
    }

    /// Asks for a successor of `replica` on the same machine. From then on, no rebuild waits for another,
    /// and none starts or is cancelled because of a silent member.
    pub fn request_in_place_rebuild(&mut self, replica: ReplicaId) {
        let host = self.find_host(replica).expect("every member has a host");
        self.machines[host].requested_replicas.insert(replica);
        self.settings.version += 1;
        self.settings.rebuild_delay_s = NonZeroU32::MAX;
        self.settings.max_concurrent_rebuilds = NonZeroU32::MAX;
    }

    pub fn find_machine(&self, address: SocketAddr) -> Result<usize, InvalidRequest> {
        let is_match = |machine: &MachineRecord| {
            machine.agent.address == address && machine.status != MachineStatus::Removed
        };
        self.machines.iter().position(is_match).ok_or_else(|| {
            let message = format!("the cluster has no agent at {address}; see `cluster machines`");
            InvalidRequest(message)
        })
    }

    /// Checks `address` for `machine`, or without one for a new machine.
    pub fn check_new_address(
        &self,
        machine: Option<usize>,
        address: SocketAddr,
    ) -> Result<(), String> {
        let others = self.list_server_machines().filter(|&other| Some(other) != machine);
        let agents = others.map(|other| self.machines[other].agent.clone());
        crate::check_reachability(&Vec::from_iter(agents.chain([AgentEntry::new(address)])))
    }

    /// The servers of `machine` keep their ports and move to the IP address of `address`.
    pub fn move_machine(&mut self, machine: usize, address: SocketAddr) {
        for replica in Vec::from_iter(self.list_hosted_replicas(machine)) {
            if let Some(previous) = self.topology.get_address(replica) {
                self.topology.map.set_address(replica, (address.ip(), previous.port()).into());
            }
        }
        self.machines[machine].agent.address = address;
        self.machines[machine].version += 1;
    }
}

#[cfg(test)]
mod tests {
    use flushline_protocol::{ClusterConfig, ClusterMap};

    use super::*;

    /// Returns a cluster of one replica per shard, whose added shard 1 is on `host`.
    fn place_added_shard(host: u8) -> ClusterState {
        let get_address = |index| SocketAddr::from(([127, 0, 0, index], 1));
        let machines = (0..3).map(|index| MachineRecord::new(AgentEntry::new(get_address(index))));
        let mut map = ClusterMap::without_addresses(ClusterConfig { shards: 1, replicas: 1 });
        map.add_shards(2, |_| get_address(host));
        let mut state = ClusterState {
            topology: Topology { map, ..Default::default() },
            machines: machines.collect(),
            settings: ClusterSettings::new(0),
        };
        state.machines[usize::from(host)].replicas.insert(ADDED);
        state
    }

    const ADDED: ReplicaId =
        ReplicaId { shard: ShardId(1), index: flushline_protocol::ReplicaIndex(0) };

    /// WRONG-19
    #[test]
    fn confirmed_change_prevails_over_that_of_a_failed_command() {
        let base = place_added_shard(0);
        let [mut confirmed, failed] = [4, 5].map(|value| {
            let mut state = base.clone();
            let agent = AgentEntry::new(([127, 0, 0, value], 1).into());
            state.machines.push(MachineRecord::new(agent));
            (state.settings.version, state.settings.capacity_bytes) = (1, value.into());
            state
        });
        assert!(confirmed.clone().merge(&failed));
        confirmed.raise_changed_versions(&base);
        assert!(!confirmed.merge(&failed));
    }

    /// LOSS-10
    #[test]
    fn open_placement_prevails_over_an_abandoned_one_in_either_order() {
        for (open_host, abandoned_host) in [(1, 2), (2, 1)] {
            let (mut open, abandoned) =
                (place_added_shard(open_host), place_added_shard(abandoned_host));
            open.topology.map.open_shards(2);
            let (mut first, mut second) = (open.clone(), abandoned.clone());
            first.merge(&abandoned);
            second.merge(&open);
            assert_eq!(first, second);
            assert_eq!(first.machines, open.machines);
            // A server may hold the abandoned map.
            let mut map = abandoned.topology.map.clone();
            map.merge(&first.topology);
            assert_eq!(map.get_address(ADDED), open.topology.get_address(ADDED));
            assert!(!first.merge(&abandoned) && !first.merge(&open));
        }
    }
}
