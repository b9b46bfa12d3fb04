//! The simulated network. Like TCP, a link delivers in order; only injected faults lose, repeat or
//! reorder messages.
//!
//! If machines are paced or have a packet limit, the messages of a link wait for their turn and
//! then travel as one batch.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_campaign::Campaign;
use flushline_client_core::Route;
use flushline_drive::Latency;
use flushline_protocol::{
    ClientId, ClientMessage, ConnectionId, Delivery, Endpoint, MessageRef, NetworkFilter,
    NetworkRule, PeerMessage, ReplicaId, ServerMessage, Timestamp,
};
use flushline_random::Random;
use flushline_relay::{Pacer, RelayConfig};
use rustc_hash::FxHashMap;
use serde::Serialize;

use super::datagrams::DatagramFilter;
use super::fabric::Fabric;
use super::stale_copies::StaleCopies;
use super::{Event, to_latency};
use crate::queue::{EventQueue, Timer};

#[derive(Clone, Debug, Serialize)]
pub enum Packet {
    ToServer {
        connection: ConnectionId,
        message: ClientMessage,
    },
    ToClient {
        connection: ConnectionId,
        message: ServerMessage,
    },
    Peer {
        from: ReplicaId,
        to: ReplicaId,
        message: PeerMessage,
    },
    /// Tells a client that its connection was refused or has lost its process.
    ClientReset(ConnectionId),
    /// Tells a server that its client closed the connection.
    ClientClose(ConnectionId),
    PeerReset {
        from: ReplicaId,
        to: ReplicaId,
    },
}

impl Packet {
    fn split(&self) -> (Link, Option<MessageRef<'_>>) {
        match self {
            Self::ToServer { connection, message } => {
                (Link::ToServer(*connection), Some(MessageRef::Client(message)))
            }
            Self::ToClient { connection, message } => {
                (Link::ToClient(*connection), Some(MessageRef::Server(message)))
            }
            Self::Peer { from, to, message } => {
                (Link::Peer(*from, *to), Some(MessageRef::Peer(message)))
            }
            Self::ClientReset(id) => (Link::ToClient(*id), None),
            Self::ClientClose(id) => (Link::ToServer(*id), None),
            Self::PeerReset { from, to } => (Link::Peer(*from, *to), None),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Link {
    ToServer(ConnectionId),
    ToClient(ConnectionId),
    Peer(ReplicaId, ReplicaId),
}

impl Link {
    fn reverse(self) -> Self {
        match self {
            Self::ToServer(id) => Self::ToClient(id),
            Self::ToClient(id) => Self::ToServer(id),
            Self::Peer(from, to) => Self::Peer(to, from),
        }
    }
}

type Batch = Vec<(Packet, Delivery)>;

pub enum NetworkEvent {
    PacerTimer(Endpoint),
    /// The sender has handled the link's next packet.
    Departure(Link),
    /// The batch has reached this machine, which has yet to handle it.
    Reception(Link, Batch),
}

#[derive(Clone, Copy)]
pub struct Connection {
    pub core_index: usize,
    pub route: Route,
    /// The process of the replica that reads from it, until that process sees it closed.
    pub process_number: Option<u64>,
    /// Whether the client has yet to see it break.
    pub is_open: bool,
}

pub struct Network {
    rules: Vec<NetworkRule>,
    /// As on real machines, each server process applies the rules with counts of its own.
    filters: BTreeMap<ReplicaId, NetworkFilter>,
    /// From the filters of the processes that have ended.
    effective_rule_ids: std::collections::BTreeSet<u64>,
    /// When every packet that has left its sender will have arrived.
    pub last_arrival: Timestamp,
    /// Whether an envelope between servers was lost, delayed or repeated. A relayed connection can
    /// then outlive its client until its idle timeout.
    pub has_disturbed_envelope: bool,
    latency: Latency,
    stale_copies: StaleCopies,
    datagram_filter: Option<DatagramFilter>,
    pub(super) fabric: Fabric,
    pub relay_config: RelayConfig,
    pub max_direct_links: u16,
    /// Present if the cluster is large enough for its machines to be paced.
    pacers: Option<FxHashMap<Endpoint, (Pacer<Link>, Timer)>>,
    shard_count: u16,
    unsent_batches: FxHashMap<Link, Batch>,
    random: Random,
    link_arrivals: FxHashMap<Link, Timestamp>,
    /// Indexed by id.
    connections: Vec<Connection>,
    open_connections: BTreeMap<(usize, Route), ConnectionId>,
}

impl Network {
    pub fn new(campaign: &Campaign, random: &mut Random) -> Self {
        let relay_config = campaign
            .network
            .max_direct_shards
            .map_or_else(RelayConfig::default, |max_direct_shards| RelayConfig {
                max_direct_shards,
            });
        Self {
            relay_config,
            max_direct_links: campaign.network.max_direct_links,
            pacers: relay_config.is_grouped(campaign.cluster.shards).then(FxHashMap::default),
            shard_count: campaign.cluster.shards,
            unsent_batches: FxHashMap::default(),
            rules: Vec::new(),
            filters: BTreeMap::new(),
            effective_rule_ids: Default::default(),
            last_arrival: Timestamp(0),
            has_disturbed_envelope: false,
            latency: to_latency(campaign.network.latency_ms),
            stale_copies: StaleCopies::new(campaign.network.stale_copies_percent),
            datagram_filter: campaign.network.max_datagram_bytes.map(DatagramFilter::new),
            fabric: Fabric::new(campaign, random.next_u64()),
            random: Random::new(random.next_u64()),
            link_arrivals: FxHashMap::default(),
            connections: Vec::new(),
            open_connections: BTreeMap::new(),
        }
    }

    /// A relay that stops sends no close for its clients, and in a large cluster any server may be one.
    pub fn handle_process_end(&mut self) {
        self.has_disturbed_envelope |= self.relay_config.is_grouped(self.shard_count);
    }

    pub fn set_shard_count(&mut self, shard_count: u16) {
        self.shard_count = shard_count;
        if self.relay_config.is_grouped(shard_count) {
            self.pacers.get_or_insert_default();
        }
    }

    pub fn set_rules(&mut self, rules: Vec<NetworkRule>) {
        self.filters.values_mut().for_each(|filter| filter.set_rules(rules.clone()));
        self.rules = rules;
    }

    pub fn handle_process_start(&mut self, replica: ReplicaId) {
        if let Some(filter) = self.filters.remove(&replica) {
            self.effective_rule_ids.extend(filter.effective_rule_ids());
        }
    }

    pub fn is_rule_effective(&self, id: u64) -> bool {
        self.effective_rule_ids.contains(&id)
            || self.filters.values().any(|filter| filter.effective_rule_ids().contains(&id))
    }

    pub fn get_connection(&self, id: ConnectionId) -> Connection {
        self.connections[id.0 as usize]
    }

    /// Returns the open connection of `route`, or else opens one to process `process_number`.
    pub fn connect_route(
        &mut self,
        core_index: usize,
        route: Route,
        process_number: u64,
    ) -> ConnectionId {
        *self.open_connections.entry((core_index, route)).or_insert_with(|| {
            let process_number = Some(process_number);
            self.connections.push(Connection { core_index, route, process_number, is_open: true });
            ConnectionId(self.connections.len() as u64 - 1)
        })
    }

    pub fn close_client_end(&mut self, id: ConnectionId) {
        let connection = &mut self.connections[id.0 as usize];
        connection.is_open = false;
        self.open_connections.remove(&(connection.core_index, connection.route));
    }

    /// Returns the process that was reading from the connection.
    pub fn close_server_end(&mut self, id: ConnectionId) -> Option<u64> {
        self.connections[id.0 as usize].process_number.take()
    }

    pub fn list_open_connections(
        &self,
        is_match: impl Fn(Connection) -> bool,
    ) -> Vec<ConnectionId> {
        self.open_connections
            .values()
            .copied()
            .filter(|&id| is_match(self.get_connection(id)))
            .collect()
    }

    pub(super) fn send_packet(&mut self, queue: &mut EventQueue<Event>, packet: Packet) {
        if let Some(filter) = &mut self.datagram_filter
            && !filter.admit_packet(queue.now(), &packet)
        {
            return;
        }
        if let Some(copy) = self.stale_copies.sample_copy(&packet, &mut self.random) {
            self.transmit_packet(queue, copy);
        }
        self.transmit_packet(queue, packet);
    }

    fn transmit_packet(&mut self, queue: &mut EventQueue<Event>, packet: Packet) {
        let (link, message) = packet.split();
        let (from, to) = self.get_link_ends(link);
        let delivery =
            message.map_or(Delivery::Immediate, |message| self.filter_message(from, to, message));
        self.has_disturbed_envelope |= delivery != Delivery::Immediate
            && matches!(packet, Packet::Peer { message: PeerMessage::Relay(_), .. });
        if self.pacers.is_none() && !self.fabric.has_limits() {
            let arrival = self.sample_arrival(queue.now(), link);
            return self.schedule_arrival(queue, arrival, packet, delivery);
        }
        if delivery == Delivery::Dropped {
            return;
        }
        let batch = self.unsent_batches.entry(link).or_default();
        batch.push((packet, delivery));
        match &mut self.pacers {
            _ if batch.len() > 1 => {}
            None => self.write_link(queue, from, link),
            Some(pacers) => {
                let is_replication = matches!(link, Link::Peer(from, to) if from.shard == to.shard);
                let (pacer, timer) = pacers.entry(from).or_insert_with(|| {
                    (
                        Pacer::new(self.shard_count, matches!(from, Endpoint::Client(_))),
                        Timer::default(),
                    )
                });
                pacer.schedule_write(queue.now(), link, is_replication);
                arm_pacer_timer(queue, from, pacer, timer);
            }
        }
    }

    pub(super) fn handle_event(&mut self, queue: &mut EventQueue<Event>, event: NetworkEvent) {
        let now = queue.now();
        match event {
            NetworkEvent::PacerTimer(machine) => {
                let (pacer, timer) = self
                    .pacers
                    .as_mut()
                    .and_then(|pacers| pacers.get_mut(&machine))
                    .expect("the timer has a pacer");
                if timer.take_expiry(now) {
                    pacer.adapt_rate(now, || self.fabric.measure_idle_fraction(now, machine));
                    let links: Vec<_> = std::iter::from_fn(|| pacer.pop_due(now)).collect();
                    arm_pacer_timer(queue, machine, pacer, timer);
                    links.into_iter().for_each(|link| self.write_link(queue, machine, link));
                }
            }
            NetworkEvent::Departure(link) => {
                let ((from, to), batch) = (
                    self.get_link_ends(link),
                    self.unsent_batches.remove(&link).expect("each batch departs once"),
                );
                let ready_time = self.fabric.use_link(now, from, to);
                let arrival = self.sample_arrival(ready_time, link);
                queue.push_event(arrival, Event::Network(NetworkEvent::Reception(link, batch)));
            }
            NetworkEvent::Reception(link, batch) => {
                let (_, machine) = self.get_link_ends(link);
                if let Some((pacer, timer)) =
                    self.pacers.as_mut().and_then(|pacers| pacers.get_mut(&machine))
                {
                    pacer.record_input(link.reverse());
                    arm_pacer_timer(queue, machine, pacer, timer);
                }
                let arrival = self.fabric.queue_packet(now, machine);
                if let (Endpoint::Replica(replica), 2..) = (machine, batch.len()) {
                    queue.push_event(arrival, Event::BatchStart(replica));
                }
                for (packet, delivery) in batch {
                    self.schedule_arrival(queue, arrival, packet, delivery);
                }
            }
        }
    }

    fn write_link(&mut self, queue: &mut EventQueue<Event>, from: Endpoint, link: Link) {
        let departure = self.fabric.queue_packet(queue.now(), from);
        queue.push_event(departure, Event::Network(NetworkEvent::Departure(link)));
    }

    fn sample_arrival(&mut self, departure: Timestamp, link: Link) -> Timestamp {
        let arrival = self.link_arrivals.entry(link).or_default();
        *arrival = (departure + self.latency.sample_duration(&mut self.random)).max(*arrival);
        *arrival
    }

    fn schedule_arrival(
        &mut self,
        queue: &mut EventQueue<Event>,
        arrival: Timestamp,
        packet: Packet,
        delivery: Delivery,
    ) {
        let delay = match delivery {
            Delivery::Dropped => return,
            Delivery::Immediate => Duration::ZERO,
            Delivery::Delayed(delay) => delay,
            Delivery::Duplicated(first_delay, second_delay) => {
                let first_arrival = arrival + first_delay.min(second_delay);
                queue.push_event(first_arrival, Event::Arrival(packet.clone()));
                first_delay.max(second_delay)
            }
        };
        self.last_arrival = self.last_arrival.max(arrival + delay);
        queue.push_event(arrival + delay, Event::Arrival(packet));
    }

    fn get_link_ends(&self, link: Link) -> (Endpoint, Endpoint) {
        let get_server = |id| Endpoint::Replica(self.get_connection(id).route.replica);
        let get_client = |id| Endpoint::Client(ClientId(self.get_connection(id).core_index as u64));
        match link {
            Link::ToServer(id) => (get_client(id), get_server(id)),
            Link::ToClient(id) => (get_server(id), get_client(id)),
            Link::Peer(from, to) => (Endpoint::Replica(from), Endpoint::Replica(to)),
        }
    }

    fn filter_message(
        &mut self,
        from: Endpoint,
        to: Endpoint,
        message: MessageRef<'_>,
    ) -> Delivery {
        let ((Endpoint::Replica(server), _) | (_, Endpoint::Replica(server))) = (from, to) else {
            unreachable!("clients send only to servers")
        };
        if self.fabric.is_link_dead(from, to) {
            return Delivery::Dropped;
        }
        if self.rules.is_empty() {
            return Delivery::Immediate;
        }
        match (self.get_filter(server).filter_message(from, to, message), to, message) {
            (Delivery::Immediate, Endpoint::Replica(to), MessageRef::Peer(message)) => {
                self.get_filter(to).filter_relayed_request(to, message)
            }
            (delivery, ..) => delivery,
        }
    }

    fn get_filter(&mut self, server: ReplicaId) -> &mut NetworkFilter {
        self.filters.entry(server).or_insert_with(|| {
            let mut filter = NetworkFilter::new(self.random.next_u64());
            filter.set_rules(self.rules.clone());
            filter
        })
    }
}

fn arm_pacer_timer(
    queue: &mut EventQueue<Event>,
    machine: Endpoint,
    pacer: &Pacer<Link>,
    timer: &mut Timer,
) {
    if let Some(deadline) = pacer.next_deadline() {
        let time = deadline.max(queue.now());
        timer.arm(queue, time, Event::Network(NetworkEvent::PacerTimer(machine)));
    }
}
