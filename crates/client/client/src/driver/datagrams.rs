//! Sends the requests for which a [`TransportSelector`] chooses datagrams, on one socket per group.
//!
//! The default group's connection to a server holds the session of all groups. TCP still carries
//! whatever needs flow control, and everything where UDP does not pass.

use std::collections::hash_map::Entry;
use std::net::IpAddr;

use flushline_client_core::{ConnectionGroup, RequestBatch, Route, Transport, TransportSelector};
use flushline_protocol::{ConnectionId, DatagramOffer, DatagramSessionId, ReplicaId, Timestamp};
use flushline_transport::{
    DatagramKind, DatagramSession, DatagramSocket, Endpoint, MAX_DATAGRAM_BYTES, Payload,
};
use rustc_hash::{FxHashMap, FxHashSet};

struct Server {
    session: DatagramSession,
    port: u16,
    /// Whether any datagram from this address has arrived, also in an earlier session.
    is_confirmed: bool,
    channels: FxHashMap<ConnectionGroup, TransportSelector>,
}

/// The sockets of each group: one, unless this machine reaches the servers from several addresses.
#[derive(Default)]
struct Sockets(FxHashMap<ConnectionGroup, Vec<(IpAddr, DatagramSocket)>>);

impl Sockets {
    /// Returns `None` if the process has no descriptor or port left.
    fn open_socket(
        &mut self,
        endpoint: &Endpoint,
        group: ConnectionGroup,
        local_ip: IpAddr,
    ) -> Option<&DatagramSocket> {
        let sockets = self.0.entry(group).or_default();
        if sockets.iter().all(|(ip, _)| *ip != local_ip) {
            sockets.push((local_ip, DatagramSocket::open(endpoint, local_ip, group.0).ok()?));
        }
        self.get_socket(group, local_ip)
    }

    fn get_socket(&self, group: ConnectionGroup, local_ip: IpAddr) -> Option<&DatagramSocket> {
        self.0.get(&group)?.iter().find(|(ip, _)| *ip == local_ip).map(|(_, socket)| socket)
    }
}

/// The messages of a batch that need TCP.
pub(super) enum Remainder<'a> {
    /// With the route of their connection.
    All(Route),
    /// These exceed a datagram, and take the connection of the batch's route.
    Oversized(Vec<&'a [u8]>),
}

#[derive(Default)]
pub(super) struct Datagrams {
    servers: FxHashMap<ReplicaId, Server>,
    replicas: FxHashMap<DatagramSessionId, ReplicaId>,
    /// The addresses of closed sessions that were confirmed. A restarted server needs no new ping.
    confirmed_addresses: FxHashSet<(IpAddr, u16)>,
    sockets: Sockets,
    payload: Payload,
    read_buffer: Vec<u8>,
}

impl Datagrams {
    /// `connection` is that of the default group to `replica`.
    pub fn open_session(
        &mut self,
        endpoint: &mut Endpoint,
        connection: ConnectionId,
        replica: ReplicaId,
        DatagramOffer { session: id, udp_port: port, .. }: DatagramOffer,
    ) {
        if let Entry::Vacant(entry) = self.servers.entry(replica)
            && let Some(mut session) = endpoint.create_datagram_session(connection, id)
            && let Some(socket) =
                self.sockets.open_socket(endpoint, ConnectionGroup::default(), session.local_ip())
        {
            let is_confirmed = self.confirmed_addresses.remove(&(session.remote_ip(), port));
            if !is_confirmed {
                socket.send_datagram(&mut session, port, DatagramKind::Ping, &mut self.payload);
            }
            self.replicas.insert(id, replica);
            entry.insert(Server { session, port, is_confirmed, channels: FxHashMap::default() });
        }
    }

    /// Returns the groups that have used the session.
    pub fn close_session(&mut self, replica: ReplicaId) -> Vec<ConnectionGroup> {
        let Some(server) = self.servers.remove(&replica) else { return Vec::new() };
        self.replicas.remove(&server.session.id());
        if server.is_confirmed {
            self.confirmed_addresses.insert((server.session.remote_ip(), server.port));
        }
        server.channels.into_keys().collect()
    }

    /// Lets the servers cancel the waiters of `group`. If that datagram is lost, they time out.
    pub fn close_group(&mut self, group: ConnectionGroup) {
        for Server { session, port, channels, .. } in self.servers.values_mut() {
            if channels.remove(&group).is_some()
                && let Some(socket) = self.sockets.get_socket(group, session.local_ip())
            {
                socket.send_datagram(session, *port, DatagramKind::Close, &mut self.payload);
            }
        }
        self.sockets.0.remove(&group);
    }

    /// Sends `batch` as datagrams if it may.
    pub fn send_batch<'a>(
        &mut self,
        endpoint: &Endpoint,
        now: Timestamp,
        batch: &'a RequestBatch,
    ) -> Remainder<'a> {
        let route = batch.route;
        let Some(Server { session, port, is_confirmed, channels }) =
            self.servers.get_mut(&route.replica)
        else {
            return Remainder::All(route);
        };
        let channel = channels.entry(route.group).or_default();
        let transport = channel.select_transport(now, batch.summary, *is_confirmed);
        let Some(socket) = self.sockets.open_socket(endpoint, route.group, session.local_ip())
        else {
            return Remainder::All(route);
        };
        let payload = &mut self.payload;
        if channel.poll_ping() {
            socket.send_datagram(session, *port, DatagramKind::Ping, payload);
        }
        match transport {
            Transport::OwnConnection => return Remainder::All(route),
            Transport::SharedConnection => {
                return Remainder::All(Route { group: ConnectionGroup::default(), ..route });
            }
            Transport::Datagram => {}
        }
        let mut oversized = Vec::new();
        for message in batch.iter_payloads() {
            while !payload.append_encoded(session, message) {
                if payload.is_empty() {
                    oversized.push(message);
                    break;
                }
                socket.send_datagram(session, *port, DatagramKind::Frames, payload);
            }
        }
        if !payload.is_empty() {
            socket.send_datagram(session, *port, DatagramKind::Frames, payload);
        }
        Remainder::Oversized(oversized)
    }

    /// Drains the sockets of `group`, and passes the payload of each frame to `handler`.
    pub fn receive_frames<E>(
        &mut self,
        group: ConnectionGroup,
        mut handler: impl FnMut(Route, &[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        self.read_buffer.resize(MAX_DATAGRAM_BYTES, 0);
        for (_, socket) in self.sockets.0.get(&group).into_iter().flatten() {
            while let Some(datagram) = socket.receive_datagram(&mut self.read_buffer) {
                if let Some(&replica) =
                    DatagramSession::parse_id(datagram).and_then(|id| self.replicas.get(&id))
                    && let Some(server) = self.servers.get_mut(&replica)
                    && let Some((DatagramKind::Frames, mut frames)) =
                        server.session.open_datagram(datagram)
                {
                    server.is_confirmed = true;
                    server.channels.entry(group).and_modify(TransportSelector::handle_datagram);
                    frames.try_for_each(|payload| handler(Route { group, replica }, payload))?;
                }
            }
        }
        Ok(())
    }
}
