//! Which path a sender prefers, and which others it tries.
//!
//! A small cluster is a full mesh. A larger one is divided into about √S groups of consecutive
//! shards, and a sender reaches a whole group through one of its followers. A client then has √S
//! links, and a leader twice as many.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use flushline_protocol::{ClusterMap, RelayPath, ReplicaId, ShardId};
use flushline_random::derive_seed;

/// How many other relays of a group a sender ever tries, each for two rounds of a search.
const BACKUP_RELAY_COUNT: u32 = 3;
/// A search with more rounds has outlasted the restart of a relay.
const OUTAGE_ROUND_COUNT: u32 = 4;
/// How many random servers each round but the first tries.
const RANDOM_RELAY_COUNT: u64 = 3;
/// Covers the time that aggregation adds to nearly all round trips through a relay.
const GROUPED_RELAY_DELAY: Duration = Duration::from_millis(120);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RelayConfig {
    /// A cluster with more shards is divided into groups. Only simulations change it.
    pub max_direct_shards: u16,
}

impl Default for RelayConfig {
    fn default() -> Self {
        Self { max_direct_shards: 32 }
    }
}

impl RelayConfig {
    pub fn is_grouped(self, shard_count: u16) -> bool {
        shard_count > self.max_direct_shards
    }

    /// Returns how much longer probes and retransmissions wait in a cluster of this size.
    pub fn get_relay_delay(self, shard_count: u16) -> Duration {
        if self.is_grouped(shard_count) { GROUPED_RELAY_DELAY } else { Duration::ZERO }
    }
}

pub struct Layout {
    map: Arc<ClusterMap>,
    config: RelayConfig,
    /// `None` for a client.
    sender: Option<ReplicaId>,
    /// Spreads the senders over the shards of each group.
    slot: u64,
    /// Indexed by group. Empty in a full mesh.
    relays: Vec<ReplicaId>,
}

impl Layout {
    pub fn new(
        map: Arc<ClusterMap>,
        config: RelayConfig,
        sender: Option<ReplicaId>,
        slot: u16,
    ) -> Self {
        let (slot, relays) = (slot.into(), Vec::new());
        let mut layout = Self { map: map.clone(), config, sender, slot, relays };
        layout.set_map(map);
        layout
    }

    pub fn map(&self) -> &ClusterMap {
        &self.map
    }

    /// Keeps each relay that is still a member of its group.
    pub fn set_map(&mut self, map: Arc<ClusterMap>) {
        let shard_count = map.open_shard_count();
        let group_count = if self.config.is_grouped(shard_count) { shard_count.isqrt() } else { 0 };
        let relays = vec![ReplicaId::default(); group_count.into()];
        let previous_relays = std::mem::replace(&mut self.relays, relays);
        self.map = map;
        for group in 0..self.relays.len() {
            let previous = previous_relays.get(group).copied().filter(|&relay| {
                !self.map.is_removed(relay) && self.get_group(relay.shard) == group
            });
            self.relays[group] = previous.unwrap_or_else(|| self.select_relay(group, 0));
        }
    }

    pub fn get_relay_delay(&self) -> Duration {
        self.config.get_relay_delay(self.map.open_shard_count())
    }

    pub fn is_mesh(&self) -> bool {
        self.relays.is_empty()
    }

    pub fn get_preferred_path(&self, destination: ReplicaId) -> RelayPath {
        let relay = self.relays.get(self.get_group(destination.shard));
        relay.map_or(RelayPath::Direct, |&relay| self.build_path(&[relay], destination))
    }

    /// A leader has enough packets of its own, so a relay that was elected is replaced.
    /// Returns whether `leader` was one.
    pub fn replace_relay(&mut self, leader: ReplicaId) -> bool {
        let group = self.get_group(leader.shard);
        let Some(relay) = self.relays.get_mut(group).filter(|relay| **relay == leader) else {
            return false;
        };
        *relay = self.map.get_next_member(leader);
        *relay != leader
    }

    /// Lists the paths that round `round` of a search tries. Round 0 has few, because most searches
    /// are for a destination that is down. `live_relay` is the current path's first relay, if it answers.
    pub fn list_candidates(
        &self,
        destination: ReplicaId,
        round: u32,
        live_relay: Option<ReplicaId>,
    ) -> Vec<RelayPath> {
        let mut paths = vec![self.get_preferred_path(destination)];
        if self.is_mesh() {
            self.append_mesh_candidates(&mut paths, destination, round);
        } else {
            self.append_group_candidates(&mut paths, destination, round, live_relay);
        }
        paths
    }

    fn append_mesh_candidates(
        &self,
        paths: &mut Vec<RelayPath>,
        destination: ReplicaId,
        round: u32,
    ) {
        let siblings = self.iter_siblings(Some(destination));
        paths.extend(siblings.clone().map(RelayPath::One));
        if round == 0 && siblings.clone().next().is_some() {
            return;
        }
        let random_relays = (0..RANDOM_RELAY_COUNT).filter_map(|index| {
            let seed = derive_seed(self.slot, u64::from(round) * RANDOM_RELAY_COUNT + index);
            let shard = ShardId((seed % u64::from(self.map.open_shard_count())) as u16);
            self.map.list_members(shard).cycle().nth((seed >> 60) as usize)
        });
        let relays = self.iter_siblings(self.sender).chain(random_relays);
        paths.extend(relays.map(|relay| self.build_path(&[relay], destination)));
        for first in siblings.clone() {
            let seconds = siblings.clone().filter(|&second| second != first);
            let second = seconds.cycle().nth(usize::from(round as u8));
            paths.extend(second.map(|second| RelayPath::Two(first, second)));
        }
    }

    /// A sender opens a link to another relay only if its own is silent. If all senders opened links
    /// for a destination that is down or congested, their packets would congest the whole group.
    fn append_group_candidates(
        &self,
        paths: &mut Vec<RelayPath>,
        destination: ReplicaId,
        round: u32,
        live_relay: Option<ReplicaId>,
    ) {
        let group = self.get_group(destination.shard);
        if let Some(relay) = live_relay {
            let siblings = self.iter_siblings(Some(destination));
            paths.push(self.build_path(&[relay], destination));
            paths.extend(
                siblings.clone().map(|sibling| self.build_path(&[relay, sibling], destination)),
            );
            if siblings.count() > 0 {
                return;
            }
        }
        let step = 1 + round / 2 % BACKUP_RELAY_COUNT;
        let backup = self.select_relay(group, step.into());
        paths.push(self.build_path(&[backup], destination));
        if round > 0 {
            let entries = self.iter_siblings(Some(destination)).map(|sibling| [backup, sibling]);
            paths.extend(entries.map(|relays| self.build_path(&relays, destination)));
        }
        if round >= OUTAGE_ROUND_COUNT {
            let substitutes = self.iter_siblings(Some(self.relays[group]));
            paths.extend(substitutes.map(|relay| self.build_path(&[relay], destination)));
            let exits =
                self.iter_siblings(self.sender).map(|sibling| [sibling, self.relays[group]]);
            paths.extend(exits.map(|relays| self.build_path(&relays, destination)));
        }
    }

    fn iter_siblings(&self, server: Option<ReplicaId>) -> impl Iterator<Item = ReplicaId> + Clone {
        let members = server.into_iter().flat_map(|server| self.map.list_members(server.shard));
        members.filter(move |&member| Some(member) != server)
    }

    /// Omits a relay that is an end of the path.
    fn build_path(&self, relays: &[ReplicaId], destination: ReplicaId) -> RelayPath {
        let mut relays =
            relays.iter().copied().filter(|&it| it != destination && Some(it) != self.sender);
        match (relays.next(), relays.next()) {
            (Some(first), Some(second)) if first != second => RelayPath::Two(first, second),
            (first, _) => RelayPath::from_relay(first),
        }
    }

    /// A shard that is not open yet belongs to the last group, and relays for nobody.
    fn get_group(&self, shard: ShardId) -> usize {
        let shard_count = self.map.open_shard_count();
        usize::from(shard.0.min(shard_count - 1)) * self.relays.len() / usize::from(shard_count)
    }

    fn list_group_shards(&self, group: usize) -> Range<u64> {
        let get_start = |group: usize| {
            (group * usize::from(self.map.open_shard_count())).div_ceil(self.relays.len()) as u64
        };
        get_start(group)..get_start(group + 1)
    }

    /// Returns the sender's relay for `step` 0, and the rest of the group for later steps. Within a
    /// shard it starts with the member that campaigns last: the one before the preferred leader.
    fn select_relay(&self, group: usize, step: u64) -> ReplicaId {
        let shards = self.list_group_shards(group);
        let shard_count = shards.end - shards.start;
        let shard = ShardId((shards.start + (self.slot + step) % shard_count) as u16);
        let leader = self.map.get_preferred_leader(shard);
        let members = self.map.list_members(shard);
        let first = members.max_by_key(|&member| (member < leader, member)).unwrap_or(leader);
        (0..(step / shard_count) as u8).fold(first, |member, _| self.map.get_next_member(member))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use flushline_protocol::ClusterConfig;

    use super::*;

    /// Returns the most servers that any server exchanges messages between leaders with.
    fn compute_max_degree(shards: u16) -> usize {
        let config = ClusterConfig { shards, replicas: 3 };
        let map = Arc::new(ClusterMap::without_addresses(config));
        let get_leader =
            |shard| ReplicaId { shard, index: ShardId::get_preferred_leader(shard, 3) };
        let mut neighbours = BTreeMap::<_, BTreeSet<_>>::new();
        for sender in config.list_shards().map(get_leader) {
            let layout =
                Layout::new(map.clone(), RelayConfig::default(), Some(sender), sender.shard.0);
            for destination in config.list_shards().map(get_leader).filter(|&it| it != sender) {
                let relays = layout.get_preferred_path(destination).iter_relays();
                assert!(relays.clone().all(|relay| relay != get_leader(relay.shard)));
                let hops: Vec<_> =
                    [sender].into_iter().chain(relays).chain([destination]).collect();
                for link in hops.windows(2) {
                    neighbours.entry(link[0]).or_default().insert(link[1]);
                    neighbours.entry(link[1]).or_default().insert(link[0]);
                }
            }
        }
        neighbours.values().map(BTreeSet::len).max().unwrap()
    }

    #[test]
    fn the_degree_grows_with_the_square_root_of_the_shard_count() {
        assert_eq!([16, 32, 33, 64, 250, 256].map(compute_max_degree), [15, 31, 11, 15, 31, 31]);
    }
}
