//! The simulated network. Like TCP, a link delivers in order; only injected faults lose, repeat or
//! reorder messages.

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
use rustc_hash::FxHashMap;
use serde::Serialize;

use super::fabric::Fabric;
use super::{Event, to_latency};
use crate::queue::EventQueue;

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

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Link {
    ToServer(ConnectionId),
    ToClient(ConnectionId),
    Peer(ReplicaId, ReplicaId),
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
    /// When every packet sent so far will have arrived.
    pub last_arrival: Timestamp,
    latency: Latency,
    fabric: Fabric,
    random: Random,
    link_arrivals: FxHashMap<Link, Timestamp>,
    /// Indexed by id.
    connections: Vec<Connection>,
    open_connections: BTreeMap<(usize, Route), ConnectionId>,
}

impl Network {
    pub fn new(campaign: &Campaign, random: &mut Random) -> Self {
        Self {
            rules: Vec::new(),
            filters: BTreeMap::new(),
            last_arrival: Timestamp(0),
            latency: to_latency(campaign.network.latency_ms),
            fabric: Fabric::new(campaign, random.next_u64()),
            random: Random::new(random.next_u64()),
            link_arrivals: FxHashMap::default(),
            connections: Vec::new(),
            open_connections: BTreeMap::new(),
        }
    }

    pub fn set_rules(&mut self, rules: Vec<NetworkRule>) {
        self.filters.values_mut().for_each(|filter| filter.set_rules(rules.clone()));
        self.rules = rules;
    }

    pub fn handle_process_start(&mut self, replica: ReplicaId) {
        self.filters.remove(&replica);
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
        let (link, delivery) = self.route_packet(&packet);
        let link_arrival = self.link_arrivals.entry(link).or_default();
        let arrival =
            (queue.now() + self.latency.sample_duration(&mut self.random)).max(*link_arrival);
        *link_arrival = arrival;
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

    fn route_packet(&mut self, packet: &Packet) -> (Link, Delivery) {
        let get_server = |id| Endpoint::Replica(self.get_connection(id).route.replica);
        let get_client = |id| Endpoint::Client(ClientId(self.get_connection(id).core_index as u64));
        let (link, from, to, message) = match *packet {
            Packet::ToServer { connection: id, ref message } => {
                (Link::ToServer(id), get_client(id), get_server(id), MessageRef::Client(message))
            }
            Packet::ToClient { connection: id, ref message } => {
                (Link::ToClient(id), get_server(id), get_client(id), MessageRef::Server(message))
            }
            Packet::Peer { from, to, ref message } => {
                let [sender, receiver] = [from, to].map(Endpoint::Replica);
                (Link::Peer(from, to), sender, receiver, MessageRef::Peer(message))
            }
            Packet::ClientReset(id) => return (Link::ToClient(id), Delivery::Immediate),
            Packet::ClientClose(id) => return (Link::ToServer(id), Delivery::Immediate),
            Packet::PeerReset { from, to } => return (Link::Peer(from, to), Delivery::Immediate),
        };
        let ((Endpoint::Replica(server), _) | (_, Endpoint::Replica(server))) = (from, to) else {
            unreachable!("clients send only to servers")
        };
        if self.fabric.is_link_dead(from, to) {
            return (link, Delivery::Dropped);
        }
        if self.rules.is_empty() {
            return (link, Delivery::Immediate);
        }
        match (self.get_filter(server).filter_message(from, to, message), packet) {
            (Delivery::Immediate, Packet::Peer { to, message, .. }) => {
                (link, self.get_filter(*to).filter_relayed_request(*to, message))
            }
            (delivery, _) => (link, delivery),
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
