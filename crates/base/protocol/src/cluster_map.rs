//! The members of every shard and their addresses.
//!
//! The map is a routing hint: each shard's own log decides its membership, so a stale map costs
//! time and never a right answer. Every node holds a copy. A member's record has one writer and a
//! version, and within an era a removal is final, so [`ClusterMap::merge`] brings copies to the same
//! value in whichever order they meet.
//!
//! All records of a shard name one era of its log. Those of a later era replace them all, because that
//! era may have abandoned their additions and removals.
//!
//! Shards are only ever added. A new shard first exists, so that servers accept its messages, and is
//! later *opened* for inodes. Both counts only grow, so they merge in the same way.
//!
//! A witness neither serves nor relays requests, so a listing omits witnesses unless its name has
//! `witnesses` or `all`.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::{Era, MAX_SHARD_COUNT, ReplicaId, ReplicaIndex, ShardId};

/// The least address in a merge.
const UNKNOWN_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0);

/// The size of a cluster. Its methods list the members with which the cluster is created.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClusterConfig {
    pub shards: u16,
    pub replicas: u8,
}

impl Default for ClusterConfig {
    fn default() -> Self {
        Self { shards: 3, replicas: 3 }
    }
}

impl ClusterConfig {
    pub fn list_shards(self) -> impl Iterator<Item = ShardId> {
        (0..self.shards).map(ShardId)
    }

    pub fn list_shard_replicas(self, shard: ShardId) -> impl Iterator<Item = ReplicaId> {
        (0..self.replicas).map(move |index| ReplicaId { shard, index: ReplicaIndex(index) })
    }

    pub fn list_replicas(self) -> impl Iterator<Item = ReplicaId> {
        self.list_shards().flat_map(move |shard| self.list_shard_replicas(shard))
    }

    /// The index of `replica` in [`Self::list_replicas`].
    pub fn to_flat_index(self, replica: ReplicaId) -> usize {
        usize::from(replica.shard.0) * usize::from(self.replicas) + usize::from(replica.index.0)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum MemberKind {
    /// Holds a copy of the shard.
    #[default]
    Replica,
    /// Holds only the shard's highest term and log position.
    Witness,
}

impl MemberKind {
    pub fn is_replica(&self) -> bool {
        *self == Self::Replica
    }
}

/// The order is that of a merge: the greater record wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MemberRecord {
    #[serde(default)]
    pub era: Era,
    pub is_removed: bool,
    /// Counts the changes of `address`.
    pub version: u32,
    pub address: SocketAddr,
    /// Never changes. The `register.bin` of a release without witnesses lacks it.
    #[serde(default)]
    pub kind: MemberKind,
}

impl MemberRecord {
    pub fn new(era: Era, kind: MemberKind, address: SocketAddr) -> Self {
        Self { era, is_removed: false, version: 0, address, kind }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    config: ClusterConfig,
    /// `None` until shards are added.
    open_shard_count: Option<u16>,
    records: BTreeMap<ReplicaId, MemberRecord>,
}

/// Dereferences to its map.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, derive_more::Deref)]
pub struct Topology {
    /// `None` in a file of release 0.1.0.
    pub cluster_id: Option<crate::ClusterId>,
    #[deref]
    pub map: ClusterMap,
}

fn get_member_range(shard: ShardId) -> RangeInclusive<ReplicaId> {
    let [first, last] = [0, u8::MAX].map(|index| ReplicaId { shard, index: ReplicaIndex(index) });
    first..=last
}

impl ClusterMap {
    /// Returns the map of a new cluster.
    pub fn new(
        config: ClusterConfig,
        mut get_address: impl FnMut(ReplicaId) -> SocketAddr,
    ) -> Self {
        let mut map = Self { config, open_shard_count: None, records: BTreeMap::new() };
        config.list_replicas().for_each(|replica| map.set_address(replica, get_address(replica)));
        map
    }

    /// Returns the map of a new cluster whose network needs no addresses.
    pub fn without_addresses(config: ClusterConfig) -> Self {
        Self::new(config, |_| UNKNOWN_ADDRESS)
    }

    pub fn config(&self) -> ClusterConfig {
        self.config
    }

    /// Includes the shards that are not open yet.
    pub fn shard_count(&self) -> u16 {
        self.config.shards
    }

    /// The shards below this count may hold inodes.
    pub fn open_shard_count(&self) -> u16 {
        self.open_shard_count.unwrap_or(self.config.shards)
    }

    pub fn has_added_shards(&self) -> bool {
        self.open_shard_count.is_some()
    }

    /// Adds shards that are not open, until there are `shard_count`.
    pub fn add_shards(
        &mut self,
        shard_count: u16,
        mut get_address: impl FnMut(ReplicaId) -> SocketAddr,
    ) {
        for shard in (self.config.shards..shard_count).map(ShardId) {
            self.open_shard_count = Some(self.open_shard_count());
            self.config.shards += 1;
            let replicas = self.config.list_shard_replicas(shard);
            replicas.for_each(|replica| self.set_address(replica, get_address(replica)));
        }
    }

    /// Opens the shards below `shard_count`. They must serve, and every server must know of them.
    pub fn open_shards(&mut self, shard_count: u16) {
        let count = shard_count.max(self.open_shard_count()).min(self.config.shards);
        self.open_shard_count = Some(count);
    }

    /// Forgets that the shards from `shard_count` on are open, until a merge says so again.
    pub fn limit_open_shards(&mut self, shard_count: u16) {
        self.open_shard_count = self.open_shard_count.map(|count| count.min(shard_count));
    }

    /// The number of copies that each shard should have. Member indexes may exceed it.
    pub fn replica_count(&self) -> u8 {
        self.config.replicas
    }

    /// Returns the number of changes to replicas since the cluster was created that this copy contains.
    pub fn get_epoch(&self) -> u64 {
        self.list_records().map(|(replica, record)| self.count_changes(replica, record)).sum()
    }

    /// Whether `record` differs from the one with which the shard was created.
    pub fn is_changed(&self, replica: ReplicaId, record: MemberRecord) -> bool {
        record.era > Era(0) || self.count_changes(replica, record) > 0
    }

    fn count_changes(&self, replica: ReplicaId, record: MemberRecord) -> u64 {
        let is_added = replica.index.0 >= self.config.replicas;
        u64::from(is_added) + u64::from(record.version) + u64::from(record.is_removed)
    }

    /// Returns the records of `shard` that differ from those with which it was created.
    pub fn list_changes(&self, shard: ShardId) -> Vec<(ReplicaId, MemberRecord)> {
        let records = self.list_shard_records(shard);
        records.filter(|&(replica, record)| self.is_changed(replica, record)).collect()
    }

    pub fn get_era(&self, shard: ShardId) -> Era {
        self.list_all_shard_records(shard).next().map_or(Era(0), |(_, record)| record.era)
    }

    /// Declares the records of `shard` to be those of `era`, unless they are of a later one.
    pub fn confirm_era(&mut self, shard: ShardId, era: Era) {
        let records = self.records.range_mut(get_member_range(shard));
        records.for_each(|(_, record)| record.era = record.era.max(era));
    }

    /// Leaves `shard` only its first members, with records that lose every merge in `era`.
    fn reset_shard(&mut self, shard: ShardId, era: Era) {
        self.records.extract_if(get_member_range(shard), |_, _| true).for_each(drop);
        let record = MemberRecord::new(era, MemberKind::Replica, UNKNOWN_ADDRESS);
        self.records
            .extend(self.config.list_shard_replicas(shard).map(|replica| (replica, record)));
    }

    fn list_shard_records(
        &self,
        shard: ShardId,
    ) -> impl Iterator<Item = (ReplicaId, MemberRecord)> + Clone {
        self.list_all_shard_records(shard).filter(|(_, record)| record.kind.is_replica())
    }

    /// Includes removed members.
    pub fn list_all_shard_records(
        &self,
        shard: ShardId,
    ) -> impl Iterator<Item = (ReplicaId, MemberRecord)> + Clone {
        self.records.range(get_member_range(shard)).map(|(&replica, &record)| (replica, record))
    }

    /// Includes removed members.
    pub fn get_record(&self, member: ReplicaId) -> Option<MemberRecord> {
        self.records.get(&member).copied()
    }

    /// Returns `None` for a member that is unknown or removed.
    pub fn get_address(&self, replica: ReplicaId) -> Option<SocketAddr> {
        self.records.get(&replica).filter(|record| !record.is_removed).map(|record| record.address)
    }

    pub fn is_removed(&self, replica: ReplicaId) -> bool {
        self.records.get(&replica).is_some_and(|record| record.is_removed)
    }

    /// Also holds for a removed witness.
    pub fn is_witness(&self, member: ReplicaId) -> bool {
        self.records.get(&member).is_some_and(|record| record.kind == MemberKind::Witness)
    }

    /// Lists the current replicas and witnesses of `shard` in ascending order.
    pub fn list_all_members(&self, shard: ShardId) -> impl Iterator<Item = ReplicaId> + Clone {
        let records = self.list_all_shard_records(shard);
        records.filter(|(_, record)| !record.is_removed).map(|(member, _)| member)
    }

    /// Lists the current witnesses of `shard` in ascending order, voters and learners alike.
    pub fn list_witnesses(&self, shard: ShardId) -> impl Iterator<Item = ReplicaId> + Clone {
        self.list_all_members(shard).filter(|&member| self.is_witness(member))
    }

    /// Lists the current replicas of `shard` in ascending order, voters and learners alike.
    pub fn list_members(&self, shard: ShardId) -> impl Iterator<Item = ReplicaId> + Clone {
        let records = self.list_shard_records(shard);
        records.filter(|(_, record)| !record.is_removed).map(|(replica, _)| replica)
    }

    /// Returns the member after `replica` in its shard, or the first one after the last.
    pub fn get_next_member(&self, replica: ReplicaId) -> ReplicaId {
        let mut members = self.list_members(replica.shard);
        members.clone().find(|&member| member > replica).or(members.next()).unwrap_or(replica)
    }

    /// Once the original preferred leader is removed, the newest member takes its part.
    pub fn get_preferred_leader(&self, shard: ShardId) -> ReplicaId {
        let original = ReplicaId { shard, index: shard.get_preferred_leader(self.config.replicas) };
        let newest = self.is_removed(original).then(|| self.list_members(shard).last());
        newest.flatten().unwrap_or(original)
    }

    /// Lists the current replicas of all shards.
    pub fn list_replicas(&self) -> impl Iterator<Item = (ReplicaId, SocketAddr)> {
        let records = self.list_records().filter(|(_, record)| !record.is_removed);
        records.map(|(replica, record)| (replica, record.address))
    }

    /// Includes removed replicas.
    pub fn list_records(&self) -> impl Iterator<Item = (ReplicaId, MemberRecord)> {
        self.list_all_records().filter(|(_, record)| record.kind.is_replica())
    }

    /// Includes removed members.
    pub fn list_all_records(&self) -> impl Iterator<Item = (ReplicaId, MemberRecord)> {
        self.records.iter().map(|(&replica, &record)| (replica, record))
    }

    /// Has no effect on a member that the map has.
    pub fn add_witness(&mut self, witness: ReplicaId, address: SocketAddr) {
        if !self.records.contains_key(&witness) {
            let era = self.get_era(witness.shard);
            self.merge_record(witness, MemberRecord::new(era, MemberKind::Witness, address));
        }
    }

    /// Moves a member, or adds an unknown one as a replica. Has no effect on a removed member.
    pub fn set_address(&mut self, replica: ReplicaId, address: SocketAddr) {
        let previous = self.records.get(&replica).filter(|record| record.address.port() != 0);
        let version = previous
            .map_or(0, |record| record.version.saturating_add((record.address != address).into()));
        let kind = self.records.get(&replica).map(|record| record.kind).unwrap_or_default();
        let record = MemberRecord::new(self.get_era(replica.shard), kind, address);
        self.merge_record(replica, MemberRecord { version, ..record });
    }

    /// Call it only once the shard has committed the removal.
    pub fn remove_member(&mut self, replica: ReplicaId) {
        self.records.entry(replica).and_modify(|record| record.is_removed = true);
    }

    /// Takes every record that is newer in `other`. Returns whether there was one.
    pub fn merge(&mut self, other: &Self) -> bool {
        let has_grown = self.merge_added_shards(other);
        let records = other.list_all_records();
        records.filter(|&(replica, record)| self.merge_record(replica, record)).count() > 0
            || has_grown
    }

    /// Takes the shards that only `other` has, or has opened. Returns whether there was one.
    pub fn merge_added_shards(&mut self, other: &Self) -> bool {
        let previous = (self.config.shards, self.open_shard_count);
        if let Some(open_count) = other.open_shard_count {
            self.open_shard_count = Some(self.open_shard_count());
            for shard in (self.config.shards..other.config.shards.min(MAX_SHARD_COUNT)).map(ShardId)
            {
                self.config.shards += 1;
                self.records.extend(other.list_all_shard_records(shard));
            }
            self.open_shards(open_count);
        }
        (self.config.shards, self.open_shard_count) != previous
    }

    /// Returns whether `record` belongs to a shard of the cluster and is newer than the known one.
    pub fn is_outdated_by(&self, replica: ReplicaId, record: MemberRecord) -> bool {
        replica.shard.0 < self.config.shards
            && Some(&record) > self.records.get(&replica)
            && record.era >= self.get_era(replica.shard)
    }

    /// Returns whether the map has changed.
    pub fn merge_record(&mut self, replica: ReplicaId, record: MemberRecord) -> bool {
        let is_newer = self.is_outdated_by(replica, record);
        if is_newer {
            if record.era > self.get_era(replica.shard) {
                self.reset_shard(replica.shard, record.era);
            }
            self.records.insert(replica, record);
        }
        is_newer
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_replica(index: u8) -> ReplicaId {
        ReplicaId { shard: ShardId(1), index: ReplicaIndex(index) }
    }

    #[test]
    fn added_shards_merge_and_stay_closed_until_a_copy_opens_them() {
        let initial = ClusterMap::without_addresses(ClusterConfig::default());
        let mut starting = initial.clone();
        starting.add_shards(5, |_| ([10; 4], 1).into());
        let mut opened = starting.clone();
        opened.open_shards(5);
        opened.add_shards(6, |_| ([10; 4], 2).into());

        let mut map = initial.clone();
        assert!(map.merge(&starting));
        assert_eq!((map.shard_count(), map.open_shard_count()), (5, 3));
        assert!(map.merge(&opened) && !map.merge(&starting) && !map.merge(&initial));
        assert_eq!((map.shard_count(), map.open_shard_count()), (6, 5));
        assert_eq!(map, opened);
    }

    #[test]
    fn witnesses_merge_and_move_but_are_no_route_for_a_request() {
        let initial = ClusterMap::new(ClusterConfig::default(), |_| ([10; 4], 1).into());
        let (mut source, witness) = (initial.clone(), get_replica(255));
        source.add_witness(witness, ([10; 4], 2).into());
        source.set_address(witness, ([10; 4], 3).into());
        let mut map = initial.clone();
        assert!(map.merge(&source));
        assert_eq!(map.get_address(witness), Some(([10; 4], 3).into()));
        assert!(map.list_witnesses(witness.shard).eq([witness]));
        assert!(map.list_all_members(witness.shard).eq([0, 1, 2, 255].map(get_replica)));
        assert!(map.list_records().eq(initial.list_records()));
        assert_eq!(map.list_changes(witness.shard), []);
        assert_eq!(map.get_next_member(get_replica(2)), get_replica(0));
        map.remove_member(witness);
        map.add_witness(witness, ([10; 4], 4).into());
        assert!(map.is_witness(witness) && map.list_witnesses(witness.shard).next().is_none());
    }

    /// LOSS-88, HANG-120
    #[test]
    fn later_era_replaces_all_records_of_its_shard_in_either_order() {
        let initial = ClusterMap::new(ClusterConfig::default(), |_| ([10; 4], 1).into());
        let (mut abandoned, mut later) = (initial.clone(), initial);
        abandoned.remove_member(get_replica(0));
        abandoned.set_address(get_replica(3), ([10; 4], 9).into());
        abandoned.set_address(get_replica(4), ([10; 4], 9).into());
        abandoned.add_witness(get_replica(255), ([10; 4], 9).into());
        later.confirm_era(ShardId(1), Era(7));
        later.set_address(get_replica(3), ([10; 4], 2).into());

        let mut client = abandoned.clone();
        for (replica, record) in later.list_changes(ShardId(1)) {
            client.merge_record(replica, record);
        }
        assert!(!later.merge(&abandoned) && abandoned.merge(&later));
        assert_eq!([&abandoned, &client], [&later; 2]);
        assert!(later.list_all_members(ShardId(1)).eq([0, 1, 2, 3].map(get_replica)));
    }

    #[test]
    fn copies_converge_in_any_order_and_a_removal_is_final() {
        let mut copies =
            [(); 3].map(|()| ClusterMap::new(ClusterConfig::default(), |_| ([10; 4], 1).into()));
        copies[0].set_address(get_replica(3), ([10, 0, 0, 3], 1).into());
        copies[1].remove_member(get_replica(1));
        copies[2].set_address(get_replica(1), ([10, 0, 0, 1], 1).into());
        copies[2].set_address(get_replica(2), ([10, 0, 0, 2], 1).into());
        let results = [[0, 1, 2], [2, 1, 0], [1, 2, 0]].map(|[first, second, third]| {
            let mut map = copies[first].clone();
            assert!(map.merge(&copies[second]) && map.merge(&copies[third]));
            assert!(!map.merge(&copies[first]));
            map
        });
        assert!(results.iter().all(|map| *map == results[0]));
        let map = &results[0];
        assert!(map.list_members(ShardId(1)).eq([0, 2, 3].map(get_replica)));
        assert_eq!(map.get_address(get_replica(2)), Some(([10, 0, 0, 2], 1).into()));
        assert_eq!(map.get_epoch(), 3);
        let successors = [0, 1, 3].map(|index| map.get_next_member(get_replica(index)));
        assert_eq!(successors, [2, 2, 0].map(get_replica));
    }
}
