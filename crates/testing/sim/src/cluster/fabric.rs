//! The lasting limits of a simulated network, as opposed to injected faults: dead links, the packet
//! rate of each machine, and the time to set up a link.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_campaign::{Campaign, NetworkConfig};
use flushline_protocol::{Endpoint, ReplicaId, Timestamp};
use flushline_random::{Random, derive_seed};
use rustc_hash::FxHashMap;

use super::to_latency;

/// Without a packet in the other direction, TCP acknowledges after this long.
const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(40);

pub struct Fabric {
    config: NetworkConfig,
    replica_count: u64,
    /// For each member that replaced another, the index of the original member whose links it has.
    original_indexes: BTreeMap<ReplicaId, u64>,
    seed: u64,
    random: Random,
    machines: FxHashMap<Endpoint, PacketQueue>,
    /// When each link that has been used is set up. The lesser end comes first.
    ready_times: FxHashMap<(Endpoint, Endpoint), Timestamp>,
    /// By sender and receiver, the time of a packet that is not yet acknowledged.
    unacknowledged: FxHashMap<(Endpoint, Endpoint), Timestamp>,
}

/// A machine handles the packets that it sends and receives one after another.
struct PacketQueue {
    packet_time: Duration,
    busy_until: Timestamp,
    /// The packets since the last measurement of the idle time.
    packet_count: u32,
    measurement_time: Timestamp,
}

impl Fabric {
    pub fn new(campaign: &Campaign, seed: u64) -> Self {
        Self {
            config: campaign.network.clone(),
            original_indexes: BTreeMap::new(),
            replica_count: campaign.cluster.replicas.into(),
            seed,
            random: Random::new(seed),
            machines: FxHashMap::default(),
            ready_times: FxHashMap::default(),
            unacknowledged: FxHashMap::default(),
        }
    }

    pub fn has_limits(&self) -> bool {
        self.config.packets_per_s.is_some() || self.config.link_setup_ms.is_some()
    }

    /// Queues one packet on `machine`, and returns when it has been handled.
    pub fn queue_packet(&mut self, now: Timestamp, machine: Endpoint) -> Timestamp {
        let Some(rate) = self.config.packets_per_s else { return now };
        let queue = self.machines.entry(machine).or_insert_with(|| {
            let is_slow = self.random.sample_bool(self.config.slow_machines_percent / 100.0);
            let packet_time = Duration::from_secs(1 + u64::from(is_slow)) / rate.get();
            PacketQueue { packet_time, busy_until: now, packet_count: 0, measurement_time: now }
        });
        queue.busy_until = queue.busy_until.max(now) + queue.packet_time;
        queue.packet_count += 1;
        queue.busy_until
    }

    /// Returns the share of the time since the previous call in which `machine` handled no packet. It is 0
    /// if machines have no packet rate, so those keep the base rate of their pacers.
    pub fn measure_idle_fraction(&mut self, now: Timestamp, machine: Endpoint) -> f64 {
        self.machines.get_mut(&machine).map_or(0.0, |queue| {
            let busy_time = queue.packet_time * std::mem::take(&mut queue.packet_count);
            let interval = now - std::mem::replace(&mut queue.measurement_time, now);
            1.0 - busy_time.div_duration_f64(interval)
        })
    }

    /// Accounts for the acknowledgements around a packet that is sent now, and returns when the link
    /// can carry it. Every second packet in one direction is acknowledged by a packet of its own.
    pub fn use_link(&mut self, now: Timestamp, from: Endpoint, to: Endpoint) -> Timestamp {
        let reverse_time = self.unacknowledged.remove(&(to, from));
        let is_late = |time| now - time > ACKNOWLEDGEMENT_DELAY;
        let previous_time = self.unacknowledged.remove(&(from, to));
        if previous_time.is_none_or(is_late) {
            self.unacknowledged.insert((from, to), now);
        }
        for _ in reverse_time.filter(|&time| is_late(time)).iter().chain(&previous_time) {
            self.queue_packet(now, from);
            self.queue_packet(now, to);
        }
        let Some(setup) = self.config.link_setup_ms.map(to_latency) else { return now };
        let ready_time = self.ready_times.entry((from.min(to), from.max(to)));
        now.max(*ready_time.or_insert_with(|| now + setup.sample_duration(&mut self.random)))
    }

    pub fn replace_member(&mut self, replaced: ReplicaId, successor: ReplicaId) {
        self.original_indexes.insert(successor, self.get_original_index(replaced));
    }

    fn get_original_index(&self, replica: ReplicaId) -> u64 {
        self.original_indexes.get(&replica).copied().unwrap_or(replica.index.0.into())
    }

    /// A machine has at most one dead link to each other shard, and none to its own. So there is a
    /// path to every healthy shard, and the checker can demand that it is found.
    pub fn is_link_dead(&self, from: Endpoint, to: Endpoint) -> bool {
        let [(from_group, from_index), (to_group, to_index)] = [from, to].map(|end| match end {
            Endpoint::Client(client) => (!client.0, 0),
            Endpoint::Replica(id) => (id.shard.0.into(), self.get_original_index(id)),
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

#[cfg(test)]
mod tests {
    use flushline_protocol::{ReplicaIndex, ShardId};

    use super::*;

    #[test]
    fn a_machine_has_at_most_one_dead_link_to_a_shard_of_replaced_members() {
        let text = "[network]\ndead_links_percent = 20";
        let campaign = Campaign::parse_text("", text, &[]).unwrap();
        let build_id =
            |shard, index| ReplicaId { shard: ShardId(shard), index: ReplicaIndex(index) };
        let dead_counts = (0..20).map(|seed| {
            let (mut fabric, members) =
                (Fabric::new(&campaign, seed), [3, 6, 9].map(|index| build_id(1, index)));
            (0..)
                .zip(members)
                .for_each(|(index, member)| fabric.replace_member(build_id(1, index), member));
            let is_dead = |member: &ReplicaId| {
                fabric.is_link_dead(Endpoint::Replica(build_id(0, 0)), Endpoint::Replica(*member))
            };
            members.into_iter().filter(is_dead).count()
        });
        assert_eq!(dead_counts.max(), Some(1));
    }
}
