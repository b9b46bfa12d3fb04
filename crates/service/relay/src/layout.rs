//! Which path a sender prefers, and which others it tries.
//!
//! A small cluster is a full mesh. A larger one is divided into about √S groups of consecutive
//! shards, and a sender reaches a whole group through one of its followers. A client then has √S
//! links, and a leader twice as many.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use flushline_faults::Mutant;
use flushline_protocol::{ClusterMap, RelayPath, ReplicaId, ShardId};
use flushline_random::derive_seed;

use crate::group_relay::GroupRelay;

/// A search with this many rounds has outlasted an ordinary outage of its destination.
const OUTAGE_ROUND_COUNT: u32 = 5;
/// Bounds the links that a sender opens for a destination that stays down.
const BACKUP_ROUND_COUNT: u32 = 3;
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
    /// Zero in a full mesh.
    group_count: usize,
}

impl Layout {
    pub fn new(
        map: Arc<ClusterMap>,
        config: RelayConfig,
        sender: Option<ReplicaId>,
        slot: u16,
    ) -> Self {
        let mut layout =
            Self { map: map.clone(), config, sender, slot: slot.into(), group_count: 0 };
        layout.set_map(map);
        layout
    }

    pub fn map(&self) -> &ClusterMap {
        &self.map
    }

    pub fn set_map(&mut self, map: Arc<ClusterMap>) {
        let shard_count = map.open_shard_count();
        let group_count = if self.config.is_grouped(shard_count) { shard_count.isqrt() } else { 0 };
        (self.map, self.group_count) = (map, group_count.into());
    }

    pub fn get_relay_delay(&self) -> Duration {
        self.config.get_relay_delay(self.map.open_shard_count())
    }

    pub fn is_sender(&self, server: ReplicaId) -> bool {
        self.sender == Some(server)
    }

    /// Returns the sender's home relay of each group.
    pub fn iter_home_relays(&self) -> impl Iterator<Item = ReplicaId> {
        (0..self.group_count).map(|group| self.select_relay(group, 0, 0))
    }

    /// Lists the servers in the group of `shard` that round `round` tries as relays: none in round 0,
    /// and every server in some round.
    pub fn list_backup_relays(&self, shard: ShardId, round: u32) -> Vec<ReplicaId> {
        let (group, step) = (self.get_group(shard), u64::from(round));
        let cycle_count = step / self.list_group_shards(group).count() as u64;
        // One step from a home relay is the preferred leader, and two steps are another follower.
        let member_steps = [0, 2 + cycle_count].into_iter().filter(|_| round > 0);
        let relays =
            member_steps.map(|member_step| self.select_relay(group, step, member_step as u8));
        relays.filter(|&relay| !self.is_sender(relay)).collect()
    }

    /// Lists the paths that round `round` of a search tries in a full mesh. Round 0 has few, because
    /// most searches are for a destination that is down.
    pub fn list_mesh_candidates(&self, destination: ReplicaId, round: u32) -> Vec<RelayPath> {
        let siblings = self.iter_siblings(Some(destination));
        let mut paths = vec![RelayPath::Direct];
        paths.extend(siblings.clone().map(RelayPath::One));
        if round == 0 && siblings.clone().next().is_some() {
            return paths;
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
        paths
    }

    /// The same in a large cluster, in which the sender uses `relay` for the group of `destination`.
    /// While that relay answers, the first rounds open no link. If all senders opened links for a
    /// destination that is down or congested, their packets would congest the whole group.
    pub fn list_group_candidates(
        &self,
        destination: ReplicaId,
        round: u32,
        relay: &GroupRelay,
    ) -> Vec<RelayPath> {
        let siblings = self.iter_siblings(Some(destination));
        let mut first_relays = vec![relay.active()];
        let is_exhausted = round >= OUTAGE_ROUND_COUNT || siblings.clone().next().is_none();
        if is_exhausted && !Mutant::DeadRelayKept.is_active() {
            first_relays
                .extend(self.list_backup_relays(destination.shard, 1 + round % BACKUP_ROUND_COUNT));
        }
        let mut paths = Vec::new();
        for first in first_relays {
            let seconds = siblings.clone().chain([destination]);
            paths.extend(seconds.map(|second| self.build_path(&[first, second], destination)));
        }
        // The dead links may separate the destination from its group, or the sender from that group.
        if round >= OUTAGE_ROUND_COUNT && !Mutant::DeadRelayKept.is_active() {
            paths.extend(self.list_mesh_candidates(destination, 1 + round % BACKUP_ROUND_COUNT));
            let other_relay = self.select_relay(round as usize % self.group_count, 0, 0);
            paths.push(self.build_path(&[other_relay], destination));
        }
        if round > 0 && relay.is_silent() {
            let exits = self.iter_siblings(self.sender).map(|sibling| [sibling, relay.active()]);
            paths.extend(exits.map(|relays| self.build_path(&relays, destination)));
        }
        paths
    }

    fn iter_siblings(&self, server: Option<ReplicaId>) -> impl Iterator<Item = ReplicaId> + Clone {
        let members = server.into_iter().flat_map(|server| self.map.list_members(server.shard));
        members.filter(move |&member| Some(member) != server)
    }

    /// Omits a relay that is an end of the path.
    pub fn build_path(&self, relays: &[ReplicaId], destination: ReplicaId) -> RelayPath {
        let mut relays = relays
            .iter()
            .copied()
            .filter(|&relay| relay != destination && Some(relay) != self.sender);
        match (relays.next(), relays.next()) {
            (Some(first), Some(second)) if first != second => RelayPath::Two(first, second),
            (first, _) => RelayPath::from_relay(first),
        }
    }

    /// A shard that is not open yet belongs to the last group, and relays for nobody.
    pub fn get_group(&self, shard: ShardId) -> usize {
        let shard_count = self.map.open_shard_count();
        usize::from(shard.0.min(shard_count - 1)) * self.group_count / usize::from(shard_count)
    }

    fn list_group_shards(&self, group: usize) -> Range<u64> {
        let get_start = |group: usize| {
            (group * usize::from(self.map.open_shard_count())).div_ceil(self.group_count) as u64
        };
        get_start(group)..get_start(group + 1)
    }

    /// Without steps, returns the home relay: the member that campaigns last in the sender's shard of
    /// `group`, which is the one before the preferred leader.
    fn select_relay(&self, group: usize, shard_step: u64, member_step: u8) -> ReplicaId {
        let shards = self.list_group_shards(group);
        let shard_count = shards.end - shards.start;
        let shard = ShardId((shards.start + (self.slot + shard_step) % shard_count) as u16);
        let leader = self.map.get_preferred_leader(shard);
        let members = self.map.list_members(shard);
        let first = members.max_by_key(|&member| (member < leader, member)).unwrap_or(leader);
        (0..member_step).fold(first, |member, _| self.map.get_next_member(member))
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
            for destination in
                config.list_shards().map(get_leader).filter(|&leader| leader != sender)
            {
                let home = layout.iter_home_relays().nth(layout.get_group(destination.shard));
                let relays = layout.build_path(home.as_slice(), destination).iter_relays();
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

    /// HANG-22
    #[test]
    fn a_long_search_leaves_the_group_and_opens_few_links() {
        let config = ClusterConfig { shards: 256, replicas: 3 };
        let map = Arc::new(ClusterMap::without_addresses(config));
        let layout = Layout::new(map.clone(), RelayConfig::default(), None, 3);
        let destination = map.get_preferred_leader(ShardId(24));
        let relay = GroupRelay::new(layout.select_relay(layout.get_group(destination.shard), 0, 0));
        let list_first_hops = |rounds: Range<u32>| {
            let paths =
                rounds.flat_map(|round| layout.list_group_candidates(destination, round, &relay));
            BTreeSet::from_iter(paths.map(|path| path.iter_relays().next().unwrap_or(destination)))
        };
        assert_eq!(list_first_hops(0..OUTAGE_ROUND_COUNT), [relay.active()].into());
        let first_hops = list_first_hops(0..1000);
        let mut expected = map.list_members(destination.shard).chain(layout.iter_home_relays());
        assert!(expected.all(|server| first_hops.contains(&server)), "{first_hops:?}");
        assert!(first_hops.len() <= 34, "{first_hops:?}");
    }

    #[test]
    fn the_degree_grows_with_the_square_root_of_the_shard_count() {
        assert_eq!([16, 32, 33, 64, 250, 256].map(compute_max_degree), [15, 31, 11, 15, 31, 31]);
    }
}
