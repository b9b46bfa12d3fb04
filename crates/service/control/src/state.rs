//! The state that the agents of a cluster replicate among themselves.
//!
//! It extends the cluster map, which clients and servers also hold, with the machines and the
//! settings. Like the map it has no primary copy: each part has a version or only grows, and two
//! copies merge. The [register](crate::register) decides the machines, their statuses, the settings and
//! the placement of added shards. The agents add rebuilt members and new addresses by themselves.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::time::Duration;

use flushline_protocol::{Era, MemberRecord, ReplicaId, ShardId, Topology, codec};
use serde::{Deserialize, Serialize};

use crate::register::{Quorum, RegisterValue, Revision};
use crate::witness_hosts::{WitnessConstraints, get_witness_limit};
use crate::{AgentEntry, AgentRole, InvalidRequest, MachineId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateDigest(u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterState {
    pub topology: Topology,
    /// A machine keeps its index forever.
    pub machines: Vec<MachineRecord>,
    pub settings: ClusterSettings,
    /// Of the last decision that this copy contains.
    pub revision: Revision,
    #[serde(default)]
    pub job_limits: JobLimits,
}

/// The greater value wins a merge.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JobLimits {
    /// That of the last decision, so that a forced one prevails over the changes that it has abandoned.
    #[serde(default)]
    pub generation: u32,
    /// Counts an operator's changes of `limits`.
    pub version: u32,
    /// In the order of their jobs.
    pub limits: Vec<flushline_protocol::JobLimit>,
}

impl JobLimits {
    pub fn is_initial(&self) -> bool {
        (self.generation, self.version) == (0, 0)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MachineRecord {
    /// Counts the changes of `agent`, and those of `status` before the first revision.
    pub version: u32,
    pub status: MachineStatus,
    pub agent: AgentEntry,
    /// Every replica and witness that was ever placed here. The map says which of them are removed.
    pub replicas: BTreeSet<ReplicaId>,
    /// Members elsewhere that an operator wants replaced by one here. It only grows.
    #[serde(default)]
    pub requested_replicas: BTreeSet<ReplicaId>,
    /// `None` unless the register has added the machine. See [`ClusterState::get_machine_id`].
    pub id: Option<MachineId>,
    /// The number of records when the register removed the machine. Those from there on came later.
    pub record_count_at_removal: Option<usize>,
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
    /// An operator's limit on the witnesses of each shard.
    pub max_witnesses: Option<u8>,
}

impl ClusterSettings {
    pub fn new(capacity_bytes: u64) -> Self {
        Self {
            version: 0,
            rebuild_delay_s: const { NonZeroU32::new(300).unwrap() },
            max_concurrent_rebuilds: const { NonZeroU32::new(2).unwrap() },
            capacity_bytes,
            max_witnesses: None,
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
            id: None,
            record_count_at_removal: None,
        }
    }

    /// Whether the machine runs servers or could, and so holds a copy of the state.
    pub fn is_server(&self) -> bool {
        self.status != MachineStatus::Removed && self.agent.roles.contains(&AgentRole::Server)
    }

    /// `revision_order` compares the revision of this record's state with that of `other`.
    fn merge(&mut self, other: &Self, revision_order: Ordering) {
        let status_order =
            revision_order.then((self.version, self.status).cmp(&(other.version, other.status)));
        // After a forced decision, two machines can have had one index.
        if self.id != other.id {
            if status_order.is_lt() {
                self.clone_from(other);
            }
            return;
        }
        if status_order.is_lt() {
            (self.status, self.record_count_at_removal) =
                (other.status, other.record_count_at_removal);
        }
        if (other.version, &other.agent) > (self.version, &self.agent) {
            (self.version, self.agent) = (other.version, other.agent.clone());
        }
        self.replicas.extend(&other.replicas);
        self.requested_replicas.extend(&other.requested_replicas);
    }
}

impl RegisterValue for ClusterState {
    fn revision(&self) -> &Revision {
        &self.revision
    }

    fn set_revision(&mut self, revision: Revision) {
        self.job_limits.generation = revision.generation;
        self.revision = revision;
    }

    fn get_quorum(&self) -> Quorum {
        Quorum::with_majority(self.list_active_machines().collect())
    }

    fn merge_chosen(&mut self, other: &Self) {
        self.merge(other);
    }
}

impl ClusterState {
    /// Returns whether `other` had anything new.
    pub fn merge(&mut self, other: &Self) -> bool {
        let (digest, mut other) = (self.compute_digest(), Cow::Borrowed(other));
        for shard in self.list_conflicting_shards(&other) {
            // The eras of two placements do not order them.
            self.topology.map.confirm_era(shard, other.topology.get_era(shard));
            other.to_mut().topology.map.confirm_era(shard, self.topology.get_era(shard));
            if self.rank_placement(shard) > other.rank_placement(shard) {
                other.to_mut().abandon_placement(shard, self);
            } else {
                self.abandon_placement(shard, &other);
            }
        }
        for shard in (0..self.topology.shard_count().min(other.topology.shard_count())).map(ShardId)
        {
            match self.topology.get_era(shard).cmp(&other.topology.get_era(shard)) {
                Ordering::Less => self.abandon_era(shard, &other),
                Ordering::Equal => {}
                Ordering::Greater => other.to_mut().abandon_era(shard, self),
            }
        }
        self.topology.map.merge(&other.topology);
        if other.rank_settings() > self.rank_settings() {
            self.settings = other.settings;
        }
        if other.job_limits > self.job_limits {
            self.job_limits = other.job_limits.clone();
        }
        let order = self.revision.cmp(&other.revision);
        let decided_count = if order.is_lt() { other.machines.len() } else { self.machines.len() };
        self.machines
            .iter_mut()
            .zip(&other.machines)
            .for_each(|(own, other)| own.merge(other, order));
        self.machines.extend(other.machines.iter().skip(self.machines.len()).cloned());
        // A machine that only the earlier revision has is from an abandoned decision.
        for machine in self.machines[decided_count..].iter_mut().filter(|_| order.is_ne()) {
            machine.status = MachineStatus::Removed;
        }
        if order.is_lt() {
            self.revision = other.revision.clone();
        }
        self.compute_digest() != digest
    }

    /// A campaign changes the settings without the register, so their version precedes the revision.
    fn rank_settings(&self) -> (u32, u32, &Revision, ClusterSettings) {
        (self.revision.generation, self.settings.version, &self.revision, self.settings)
    }

    /// Lists the shards whose first members have other machines in `other`. That happens if an unopened
    /// shard was moved, or placed again after a forced decision.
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

    /// Gives `shard` the members that `winner` has in its later era. A merge with `winner` must follow.
    /// A member that both have on one machine keeps the newer address, since its machine may have moved.
    fn abandon_era(&mut self, shard: ShardId, winner: &Self) {
        let get_host_id =
            |state: &Self, member| Some(state.get_machine_id(state.find_host(member)?));
        let records = Vec::from_iter(winner.topology.list_all_shard_records(shard).map(
            |(member, record)| {
                let is_shared = get_host_id(self, member) == get_host_id(winner, member);
                let own = self
                    .topology
                    .get_record(member)
                    .filter(|own| is_shared && own.version > record.version);
                let MemberRecord { version, address, .. } = own.unwrap_or(record);
                (member, MemberRecord { version, address, ..record })
            },
        ));
        for (member, record) in records {
            self.topology.map.merge_record(member, record);
        }
        self.forget_added_hosts(shard);
    }

    /// Forgets the machines of the members that `shard` was not created with, because another era may
    /// give their indexes to other members.
    pub fn forget_added_hosts(&mut self, shard: ShardId) {
        let replica_count = self.topology.replica_count();
        let is_kept = |member: &ReplicaId| member.shard != shard || member.index.0 < replica_count;
        for machine in &mut self.machines {
            machine.replicas.retain(is_kept);
            machine.requested_replicas.retain(is_kept);
        }
    }

    /// Makes the members of `shard` prevail over those of earlier eras. On one machine they never change.
    pub fn confirm_era(&mut self, shard: ShardId, era: Era) {
        if self.machines.len() > 1 {
            self.topology.map.confirm_era(shard, era);
        }
    }

    /// Whether the agent of `machine` wrote `stored` before it joined as that machine. The state is then
    /// outdated, or belongs to a history that a restore has abandoned.
    pub fn is_stored_before_addition(&self, stored: &Self, machine: usize) -> bool {
        stored.machines.len() <= machine
            || self.machines.get(machine).is_some_and(|record| {
                record.status != MachineStatus::Active
                    && stored.get_machine_id(machine) != self.get_machine_id(machine)
            })
    }

    /// The machines with which the cluster was created, and those that earlier releases added, derive
    /// their ids from the cluster's random one.
    pub fn get_machine_id(&self, machine: usize) -> MachineId {
        let cluster_id = self.topology.cluster_id.map_or(0, |id| id.0);
        let derived_id = MachineId::new(flushline_random::derive_seed(cluster_id, machine as u64));
        self.machines[machine].id.unwrap_or(derived_id)
    }

    /// For a value that is proposed to the register.
    pub fn set_machine_status(&mut self, machine: usize, status: MachineStatus) {
        let record_count = (status == MachineStatus::Removed).then_some(self.machines.len());
        let record = &mut self.machines[machine];
        (record.status, record.record_count_at_removal) = (status, record_count);
    }

    pub fn compute_digest(&self) -> StateDigest {
        StateDigest(xxhash_rust::xxh3::xxh3_64(&codec::encode(self)))
    }

    pub fn list_server_machines(&self) -> impl Iterator<Item = usize> {
        (0..self.machines.len()).filter(|&machine| self.machines[machine].is_server())
    }

    pub fn list_active_machines(&self) -> impl Iterator<Item = usize> {
        let machines = self.list_server_machines();
        machines.filter(|&machine| self.machines[machine].status == MachineStatus::Active)
    }

    /// Lists the failure domain of each machine.
    pub(crate) fn list_domains(&self) -> Vec<String> {
        self.machines.iter().map(|machine| machine.agent.get_domain()).collect()
    }

    /// `domains` is the result of [`Self::list_domains`].
    pub(crate) fn get_witness_constraints<'a>(
        &self,
        shard: ShardId,
        domains: &'a [String],
    ) -> WitnessConstraints<'a, String> {
        let replicas = self.topology.list_members(shard);
        let replica_hosts = replicas.filter_map(|replica| self.find_host(replica)).collect();
        WitnessConstraints { domains, replica_hosts, limit: self.get_witness_limit() }
    }

    /// Returns how many witnesses each shard should have if there are enough machines.
    pub fn get_witness_limit(&self) -> usize {
        get_witness_limit(self.topology.replica_count(), self.settings.max_witnesses)
    }

    /// Returns for how many witnesses of each shard the active machines and their domains have room.
    pub fn count_possible_witnesses(&self) -> Vec<usize> {
        let domains = self.list_domains();
        let count_witnesses = |shard| {
            self.get_witness_constraints(shard, &domains)
                .select_hosts(self.list_active_machines())
                .len()
        };
        self.topology.config().list_shards().map(count_witnesses).collect()
    }

    /// Lists the current replicas and witnesses on `machine`.
    pub fn list_hosted_members(&self, machine: usize) -> impl Iterator<Item = ReplicaId> {
        let members = self.machines[machine].replicas.iter().copied();
        members.filter(|&member| !self.topology.is_removed(member))
    }

    pub fn list_hosted_replicas(&self, machine: usize) -> impl Iterator<Item = ReplicaId> {
        self.list_hosted_members(machine).filter(|&member| !self.topology.is_witness(member))
    }

    pub fn list_hosted_witnesses(&self, machine: usize) -> impl Iterator<Item = ReplicaId> {
        self.list_hosted_members(machine).filter(|&member| self.topology.is_witness(member))
    }

    pub fn place_witness(&mut self, witness: ReplicaId, machine: usize, address: SocketAddr) {
        self.machines[machine].replicas.insert(witness);
        self.topology.map.add_witness(witness, address);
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
        self.list_active_machines().filter(move |&machine| {
            Some(machine) != previous_host && !used_domains.contains(&get_domain(machine))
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
        for replica in Vec::from_iter(self.list_hosted_members(machine)) {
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
            revision: Revision::default(),
            job_limits: Default::default(),
        };
        state.machines[usize::from(host)].replicas.insert(ADDED);
        state
    }

    const ADDED: ReplicaId =
        ReplicaId { shard: ShardId(1), index: flushline_protocol::ReplicaIndex(0) };

    /// WRONG-19
    #[test]
    fn later_revision_prevails_over_every_decided_part_in_either_order() {
        for (generation, number) in [(0, 8), (1, 2)] {
            let [mut later, mut earlier] = [(4, 1), (5, 2)].map(|(value, machine_count)| {
                let mut state = place_added_shard(0);
                let agent = AgentEntry::new(([127, 0, 0, value], 1).into());
                let id = Some(MachineId::new(u64::from(value) << 16));
                state
                    .machines
                    .extend(vec![MachineRecord { id, ..MachineRecord::new(agent) }; machine_count]);
                (state.settings.version, state.settings.capacity_bytes) = (1, value.into());
                state
            });
            (later.revision.generation, later.revision.number) = (generation, number);
            earlier.revision.number = 7;
            earlier.set_machine_status(1, MachineStatus::Draining);
            earlier.move_machine(1, ([127, 0, 0, 9], 1).into());
            let mut expected = later.clone();
            expected.move_machine(1, ([127, 0, 0, 9], 1).into());
            let abandoned = earlier.machines[4].clone();
            expected.machines.push(MachineRecord { status: MachineStatus::Removed, ..abandoned });
            for (mut first, second) in [(later.clone(), &earlier), (earlier.clone(), &later)] {
                first.merge(second);
                assert_eq!(first, expected);
            }
        }
    }

    /// LOSS-88
    #[test]
    fn later_era_prevails_over_members_and_hosts_but_not_over_a_move_in_either_order() {
        let get_member =
            |index| ReplicaId { index: flushline_protocol::ReplicaIndex(index), ..ADDED };
        let add_member = |state: &mut ClusterState, index, host: usize| {
            state.machines[host].replicas.insert(get_member(index));
            state.topology.map.set_address(get_member(index), state.machines[host].agent.address);
        };
        let (mut abandoned, mut later) = (place_added_shard(0), place_added_shard(0));
        add_member(&mut abandoned, 1, 1);
        add_member(&mut abandoned, 2, 2);
        later.confirm_era(ADDED.shard, Era(7));
        add_member(&mut later, 1, 2);
        let mut expected = later.clone();
        for state in [&mut abandoned, &mut expected] {
            state.move_machine(0, ([127, 0, 0, 8], 1).into());
            state.move_machine(1, ([127, 0, 0, 9], 1).into());
        }
        abandoned.topology.map.remove_member(ADDED);
        for (mut first, second) in [(later.clone(), &abandoned), (abandoned.clone(), &later)] {
            first.merge(second);
            assert_eq!(first, expected);
            assert!(!first.merge(&abandoned) && !first.merge(&later));
        }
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
