//! A server's three roles in the relay layer: source, relay and destination.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flushline_protocol::{
    BadLink, ClientEnvelope, ClientId, ClientMessage, ClusterMap, ConnectionId, Envelope,
    EnvelopeKind, OutputQueue, PeerMessage, RelayPath, RelayPayload, RelayToken, ReplicaId,
    ServerMessage, Timestamp,
};
use flushline_random::derive_seed;

use crate::RelayConfig;
use crate::direct_link::DirectLinkOffers;
use crate::layout::Layout;
use crate::link_status::LinkStatus;
use crate::read_combiner::{CombinedRead, ReadCombiner};
use crate::selector::{PathSelector, SelectorAction};
use crate::virtual_connections::{VirtualConnection, VirtualConnections, is_virtual};

/// How often the links within the shard are pinged, and idle state expires.
const TICK_INTERVAL: Duration = Duration::from_secs(1);
/// The source of combined reads. No driver has a connection with this id.
const COMBINER_CONNECTION: ConnectionId = ConnectionId(u64::MAX);

#[derive(Debug, PartialEq, Eq)]
pub enum RelayAction {
    SendToClient(ConnectionId, ServerMessage),
    SendToPeer(ReplicaId, PeerMessage),
    /// The remaining variants are inputs for the local replica.
    DeliverFromClient(ConnectionId, ClientMessage),
    DeliverFromPeer(ReplicaId, PeerMessage),
    DeliverClose(ConnectionId),
}

pub struct ServerRelay {
    own_id: ReplicaId,
    /// Added to a connection's id to form its token, so that a reply to the client of an earlier
    /// process cannot reach another client.
    token_offset: u64,
    selector: PathSelector,
    /// The servers to which each local connection has sent, with the second relay of its path.
    forwarded_clients: BTreeMap<ConnectionId, BTreeMap<ReplicaId, Option<ReplicaId>>>,
    virtual_connections: VirtualConnections,
    combiner: ReadCombiner,
    link_status: LinkStatus,
    direct_link_offers: DirectLinkOffers,
    tick_time: Timestamp,
    actions: OutputQueue<RelayAction>,
}

impl ServerRelay {
    /// `seed` must differ between the processes of `own_id`.
    pub fn new(
        own_id: ReplicaId,
        map: Arc<ClusterMap>,
        config: RelayConfig,
        seed: u64,
        now: Timestamp,
    ) -> Self {
        Self {
            own_id,
            token_offset: seed,
            selector: PathSelector::new(
                Layout::new(map, config, Some(own_id), own_id.shard.0),
                seed,
            ),
            forwarded_clients: BTreeMap::new(),
            virtual_connections: VirtualConnections::default(),
            combiner: ReadCombiner::new(ClientId(derive_seed(seed, 0)).with_node(None)),
            link_status: LinkStatus::default(),
            direct_link_offers: DirectLinkOffers::default(),
            tick_time: now + TICK_INTERVAL,
            actions: OutputQueue::default(),
        }
    }

    pub fn set_cluster_map(&mut self, map: Arc<ClusterMap>) {
        self.selector.set_cluster_map(map);
    }

    /// Sets how many busy senders of a large cluster may bypass their relays. It is 0 at first.
    pub fn set_direct_link_limit(&mut self, limit: u16) {
        self.direct_link_offers.limit = limit;
    }

    pub fn get_relay_delay(&self) -> Duration {
        self.selector.layout().get_relay_delay()
    }

    /// Whether a message for `connection` needs [`Self::wrap_client_payload`].
    pub fn is_relayed(connection: ConnectionId) -> bool {
        is_virtual(connection)
    }

    /// Returns the first hop and the envelope, or `None` if `connection` has closed.
    pub fn wrap_client_payload(
        &self,
        connection: ConnectionId,
        payload: RelayPayload,
    ) -> Option<(ReplicaId, PeerMessage)> {
        let VirtualConnection { relay, token, path, .. } =
            self.virtual_connections.get(connection)?;
        Some(self.build_envelope(path, relay, EnvelopeKind::ToClient(token), payload))
    }

    /// Returns the first hop towards `to`, and `message` in an envelope if that hop is a relay.
    pub fn route_peer_message(
        &mut self,
        now: Timestamp,
        to: ReplicaId,
        message: PeerMessage,
    ) -> (ReplicaId, PeerMessage) {
        if to.shard == self.own_id.shard {
            return (to, message);
        }
        if message == PeerMessage::FindLeader {
            self.selector.expect_answer(now, to);
        }
        match self.selector.select_path(now, to, 1) {
            RelayPath::Direct => (to, message),
            path => {
                let payload = RelayPayload::encode_message(&message);
                self.build_envelope(path, to, EnvelopeKind::Peer, payload)
            }
        }
    }

    /// Learns from a message that is about to be delivered to the replica.
    pub fn observe_peer_message(&mut self, now: Timestamp, from: ReplicaId, message: &PeerMessage) {
        match message {
            // Other messages are no answers, so they say nothing about the way to `from`.
            PeerMessage::Leader(hint) => {
                self.selector.confirm_if_current(now, from, self.selector.get_path(from));
                if hint.leader == Some(from.index) {
                    self.selector.handle_leader(now, from);
                }
            }
            PeerMessage::Transaction(_) => self.selector.handle_leader(now, from),
            _ => {}
        }
    }

    pub fn handle_client_envelope(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        envelope: ClientEnvelope,
    ) {
        let ClientEnvelope { server, second_relay, payload } = envelope;
        if server == self.own_id
            && let Some(payload) = self.answer_query(now, &payload)
        {
            self.send_to_client(connection, ClientEnvelope { server, second_relay: None, payload });
        } else if second_relay.into_iter().chain([server]).all(|hop| self.is_peer(hop))
            && second_relay != Some(server)
        {
            self.forwarded_clients.entry(connection).or_default().insert(server, second_relay);
            let is_held = second_relay.is_none()
                && matches!(payload.decode_message(), Some(ClientMessage::Request(request))
                    if self.combiner.hold_read(now, connection, server, &request));
            if !is_held {
                self.forward_from_client(connection, server, second_relay, payload);
            }
        }
    }

    pub fn handle_client_report(&mut self, now: Timestamp, link: BadLink) {
        self.link_status.add_client_report(now, link);
    }

    pub fn handle_connection_closed(&mut self, connection: ConnectionId) {
        for (server, second_relay) in self.forwarded_clients.remove(&connection).unwrap_or_default()
        {
            self.forward_from_client(connection, server, second_relay, RelayPayload::Close);
        }
    }

    pub fn handle_peer_reset(&mut self, now: Timestamp, peer: ReplicaId) {
        self.close_stale_connections(now, Some(peer));
    }

    pub fn handle_envelope(&mut self, now: Timestamp, from: ReplicaId, envelope: Box<Envelope>) {
        if envelope.find_next_hop(from) != Some(self.own_id) || !self.is_peer(envelope.source) {
            return tracing::debug!(%from, "dropped an envelope with an invalid path");
        }
        if envelope.destination != self.own_id {
            return self.send_envelope(envelope);
        }
        match (envelope.kind, &envelope.payload) {
            (EnvelopeKind::ToClient(token), _) => self.forward_to_client(token, *envelope),
            (kind, query @ (RelayPayload::Ping { .. } | RelayPayload::QueryDirectLink { .. })) => {
                if let (EnvelopeKind::Peer, RelayPayload::Ping { is_search: true, .. }) =
                    (kind, query)
                {
                    self.selector.handle_search_ping(now, envelope.source);
                }
                if let Some(answer) = self.answer_query(now, query) {
                    self.send_envelope(envelope.build_answer(answer).into());
                }
            }
            (EnvelopeKind::FromClient(token), _) => self.receive_from_client(now, token, &envelope),
            (EnvelopeKind::Peer, _) => self.receive_from_peer(now, &envelope),
        }
    }

    pub fn advance(&mut self, now: Timestamp) {
        if now >= self.tick_time {
            self.tick_time = now + TICK_INTERVAL;
            self.close_stale_connections(now, None);
            self.direct_link_offers.expire_offers(now);
            let members = self.selector.layout().map().list_members(self.own_id.shard);
            let peers: Vec<_> = members.filter(|&member| member != self.own_id).collect();
            self.link_status.start_round(now, &peers);
            peers.into_iter().for_each(|peer| {
                self.send_ping(
                    peer,
                    RelayPath::Direct,
                    RelayPayload::Ping { is_search: false, time: now },
                )
            });
        }
        for CombinedRead { server, request } in self.combiner.take_due_reads(now) {
            let payload = RelayPayload::encode_message(&ClientMessage::Request(request));
            self.forward_from_client(COMBINER_CONNECTION, server, None, payload);
        }
        self.selector.advance(now);
        while let Some(action) = self.selector.poll_action() {
            if let SelectorAction::Ping { destination, path, ping } = action {
                self.send_ping(destination, path, ping);
            }
        }
    }

    pub fn next_deadline(&self) -> Timestamp {
        let deadlines = [self.selector.next_deadline(), self.combiner.next_deadline()];
        deadlines.into_iter().flatten().fold(self.tick_time, Timestamp::min)
    }

    pub fn poll_action(&mut self) -> Option<RelayAction> {
        self.actions.pop_front()
    }

    pub fn list_bad_links(&self) -> Vec<BadLink> {
        self.selector.iter_bad_links().chain(self.link_status.iter_bad_links()).collect()
    }

    /// A member that the map does not list yet is accepted, because the map may be stale.
    fn is_peer(&self, server: ReplicaId) -> bool {
        server != self.own_id && server.shard.0 < self.selector.layout().map().shard_count()
    }

    fn answer_query(&mut self, now: Timestamp, query: &RelayPayload) -> Option<RelayPayload> {
        match *query {
            RelayPayload::Ping { time, .. } => Some(RelayPayload::Pong(time)),
            RelayPayload::QueryDirectLink { sender_id } => self
                .direct_link_offers
                .grant_offer(now, sender_id)
                .then_some(RelayPayload::OfferDirectLink),
            _ => None,
        }
    }

    fn close_stale_connections(&mut self, now: Timestamp, lost_relay: Option<ReplicaId>) {
        let closed = self.virtual_connections.close_stale(now, lost_relay);
        self.actions.extend(closed.into_iter().map(RelayAction::DeliverClose));
    }

    fn receive_from_peer(&mut self, now: Timestamp, envelope: &Envelope) {
        let source = envelope.source;
        if let RelayPayload::Pong(time) = envelope.payload {
            self.link_status.clear_peer(source);
            self.selector.handle_pong(now, source, envelope.path.reverse(), time);
        } else if envelope.payload == RelayPayload::OfferDirectLink {
            self.selector.handle_offer(now, source);
        } else if source.shard != self.own_id.shard {
            let message = envelope.payload.decode_message();
            self.actions
                .extend(message.map(|message| RelayAction::DeliverFromPeer(source, message)));
        }
    }

    fn receive_from_client(&mut self, now: Timestamp, token: RelayToken, envelope: &Envelope) {
        let (relay, path) = (envelope.source, envelope.path.reverse());
        let connection = VirtualConnection { relay, token, path, last_input: now };
        if envelope.payload == RelayPayload::Close {
            let closed = self.virtual_connections.close(relay, token);
            self.actions.extend(closed.map(RelayAction::DeliverClose));
        } else if let Some(message) = envelope.payload.decode_message()
            && let Some(id) = self.virtual_connections.open(connection)
        {
            self.actions.push_back(RelayAction::DeliverFromClient(id, message));
        }
    }

    fn forward_from_client(
        &mut self,
        connection: ConnectionId,
        server: ReplicaId,
        second_relay: Option<ReplicaId>,
        payload: RelayPayload,
    ) {
        let kind =
            EnvelopeKind::FromClient(RelayToken(connection.0.wrapping_add(self.token_offset)));
        let (to, message) =
            self.build_envelope(RelayPath::from_relay(second_relay), server, kind, payload);
        self.actions.push_back(RelayAction::SendToPeer(to, message));
    }

    fn forward_to_client(&mut self, token: RelayToken, envelope: Envelope) {
        let connection = ConnectionId(token.0.wrapping_sub(self.token_offset));
        if connection == COMBINER_CONNECTION {
            return self.copy_answer(&envelope);
        } else if !self.forwarded_clients.contains_key(&connection) {
            return self.send_envelope(envelope.build_answer(RelayPayload::Close).into());
        }
        let Envelope { source: server, path, payload, .. } = envelope;
        let second_relay = path.iter_relays().next();
        self.send_to_client(connection, ClientEnvelope { server, second_relay, payload });
    }

    fn copy_answer(&mut self, envelope: &Envelope) {
        let Some(answer) = envelope.payload.decode_message() else { return };
        self.combiner.copy_answer(answer, |connection, copy| {
            let payload = RelayPayload::encode_message(copy);
            let copy = ClientEnvelope { server: envelope.source, second_relay: None, payload };
            if self.forwarded_clients.contains_key(&connection) {
                self.actions
                    .push_back(RelayAction::SendToClient(connection, ServerMessage::Relay(copy)));
            }
        });
    }

    fn send_to_client(&mut self, connection: ConnectionId, envelope: ClientEnvelope) {
        self.actions
            .push_back(RelayAction::SendToClient(connection, ServerMessage::Relay(envelope)));
    }

    fn send_ping(&mut self, destination: ReplicaId, path: RelayPath, payload: RelayPayload) {
        let (to, message) = self.build_envelope(path, destination, EnvelopeKind::Peer, payload);
        self.actions.push_back(RelayAction::SendToPeer(to, message));
    }

    fn send_envelope(&mut self, envelope: Box<Envelope>) {
        if let Some(to) = envelope.find_next_hop(self.own_id) {
            self.actions.push_back(RelayAction::SendToPeer(to, PeerMessage::Relay(envelope)));
        }
    }

    fn build_envelope(
        &self,
        path: RelayPath,
        destination: ReplicaId,
        kind: EnvelopeKind,
        payload: RelayPayload,
    ) -> (ReplicaId, PeerMessage) {
        let envelope = Envelope { source: self.own_id, path, destination, kind, payload };
        (path.iter_relays().next().unwrap_or(destination), PeerMessage::Relay(Box::new(envelope)))
    }
}

#[cfg(test)]
mod tests {
    use flushline_protocol::{ClusterConfig, ShardId};

    use super::*;
    use crate::answer_timeout::MIN_ANSWER_TIMEOUT;

    #[test]
    fn mutual_searches_end_once_both_servers_answer() {
        let map = Arc::new(ClusterMap::without_addresses(ClusterConfig { shards: 2, replicas: 1 }));
        let ids = [0, 1].map(|shard| map.list_members(ShardId(shard)).next().unwrap());
        let mut now = Timestamp(0);
        let mut servers =
            ids.map(|id| ServerRelay::new(id, map.clone(), RelayConfig::default(), 0, now));
        // Both queries are lost.
        servers[0].route_peer_message(now, ids[1], PeerMessage::FindLeader);
        servers[1].route_peer_message(now, ids[0], PeerMessage::FindLeader);
        now = now + MIN_ANSWER_TIMEOUT;

        let mut ping_count = 0;
        for sender in [0, 1].repeat(100) {
            now = now + Duration::from_micros(100);
            servers[sender].advance(now);
            while let Some(action) = servers[sender].poll_action() {
                let RelayAction::SendToPeer(_, PeerMessage::Relay(envelope)) = action else {
                    panic!("expected an envelope, got {action:?}");
                };
                ping_count += usize::from(matches!(envelope.payload, RelayPayload::Ping { .. }));
                servers[1 - sender].handle_envelope(now, ids[sender], envelope);
            }
        }
        // Each server searches once for its own query, and at most once on the other's behalf.
        assert!((2..=4).contains(&ping_count), "ping_count is {ping_count}");
    }
}
