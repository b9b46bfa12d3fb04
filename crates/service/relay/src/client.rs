//! A client's end of the relay layer.

use std::sync::Arc;
use std::time::Duration;

use flushline_protocol::{
    ClientEnvelope, ClientId, ClientMessage, ClusterMap, RelayPath, RelayPayload, ReplicaId,
    ServerMessage, ShardId, Timestamp,
};

use crate::RelayConfig;
use crate::layout::Layout;
use crate::selector::{PathSelector, SelectorAction};

#[derive(Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "a box would cost an allocation per request")]
pub enum ClientRelayAction {
    Send(ReplicaId, ClientMessage),
    /// This server sees a new connection, and whatever was in flight may be lost.
    Reconnected(ReplicaId),
}

pub struct ClientRelay {
    selector: PathSelector,
}

impl ClientRelay {
    /// `client` selects the relays of a large cluster.
    pub fn new(map: Arc<ClusterMap>, config: RelayConfig, client: ClientId) -> Self {
        // Consecutive ids spread evenly, and random ones as well as a hash would.
        let slot = client.0 as u16;
        Self { selector: PathSelector::new(Layout::new(map, config, None, slot), client.0) }
    }

    pub fn set_cluster_map(&mut self, map: Arc<ClusterMap>) {
        self.selector.set_cluster_map(map);
    }

    /// Returns the first relay and the envelope, or `None` if `message` goes directly to `server`.
    /// `search_delay` postpones the path search that follows an unanswered query.
    pub fn wrap_message(
        &mut self,
        now: Timestamp,
        server: ReplicaId,
        message: &ClientMessage,
        search_delay: Duration,
    ) -> Option<(ReplicaId, ClientMessage)> {
        match message {
            ClientMessage::FindLeader => self.selector.expect_answer(now + search_delay, server),
            ClientMessage::Request(_) => self.selector.monitor_relay(now, server),
            ClientMessage::Relay(_) | ClientMessage::ReportLink(_) => return None,
            _ => {}
        }
        let path = self.selector.select_path(now, server, 1);
        (path != RelayPath::Direct)
            .then(|| build_envelope(server, path, RelayPayload::encode_message(message)))
    }

    /// Returns the path for requests that leave now. Unless it is direct, each needs [`build_envelope`].
    pub fn select_request_path(
        &mut self,
        now: Timestamp,
        server: ReplicaId,
        request_count: u32,
    ) -> RelayPath {
        self.selector.monitor_relay(now, server);
        self.selector.select_path(now, server, request_count)
    }

    /// Whether the cluster is so large that all sessions share every connection.
    pub fn is_grouped(&self) -> bool {
        self.selector.is_grouped()
    }

    /// Does what [`Self::unwrap_message`] would for a reply without an envelope.
    #[inline]
    pub fn record_direct_answer(&mut self, now: Timestamp, server: ReplicaId) {
        self.record_answer(now, server, RelayPath::Direct);
    }

    fn record_answer(&mut self, now: Timestamp, server: ReplicaId, path: RelayPath) {
        self.selector.record_answer(server, path);
        self.selector.confirm_if_current(now, server, path);
    }

    /// Takes a message from the connection to `first_hop`. Returns its sender and its content,
    /// unless it is only for this layer.
    pub fn unwrap_message(
        &mut self,
        now: Timestamp,
        first_hop: ReplicaId,
        message: ServerMessage,
    ) -> Option<(ReplicaId, ServerMessage)> {
        let (server, path, message) = match message {
            ServerMessage::Relay(ClientEnvelope { server, second_relay, payload }) => {
                let path = match second_relay {
                    Some(second_relay) => RelayPath::Two(first_hop, second_relay),
                    None => RelayPath::from_relay(Some(first_hop).filter(|&hop| hop != server)),
                };
                match payload {
                    RelayPayload::Pong(time) => self.selector.handle_pong(now, server, path, time),
                    RelayPayload::OfferDirectLink => self.selector.handle_offer(now, server),
                    _ => {}
                }
                self.selector.layout().map().get_address(server)?;
                (server, path, payload.decode_message()?)
            }
            message => (first_hop, RelayPath::Direct, message),
        };
        // A notice is no answer, and a late answer on an abandoned path must not restore that path.
        if !matches!(message, ServerMessage::Notices(_) | ServerMessage::LeaseRecall(_)) {
            self.record_answer(now, server, path);
        }
        if matches!(message, ServerMessage::Leader(hint) if hint.leader == Some(server.index)) {
            self.selector.handle_leader(now, server);
        }
        Some((server, message))
    }

    /// Lists the servers whose path starts with the relay `relay`.
    pub fn list_servers_behind(&self, relay: ReplicaId) -> Vec<ReplicaId> {
        let paths = self.selector.iter_paths();
        let paths = paths.filter(|(_, path)| path.iter_relays().next() == Some(relay));
        paths.map(|(server, _)| server).collect()
    }

    pub fn is_direct(&self, server: ReplicaId) -> bool {
        self.selector.get_path(server) == RelayPath::Direct
    }

    pub fn advance(&mut self, now: Timestamp) {
        self.selector.advance(now);
    }

    /// Call it when no operation is pending.
    pub fn end_searches(&mut self, now: Timestamp) {
        self.selector.end_searches(now);
    }

    /// Call it when `shard` has a new leader, whose predecessor then needs no path.
    pub fn end_shard_searches(&mut self, shard: ShardId) {
        self.selector.end_shard_searches(shard);
    }

    pub fn next_deadline(&self) -> Option<Timestamp> {
        self.selector.next_deadline()
    }

    pub fn poll_action(&mut self) -> Option<ClientRelayAction> {
        Some(match self.selector.poll_action()? {
            SelectorAction::Ping { destination, path, ping } => {
                let (to, message) = build_envelope(destination, path, ping);
                ClientRelayAction::Send(to, message)
            }
            SelectorAction::PathChanged(server) => ClientRelayAction::Reconnected(server),
            SelectorAction::Report(link) => {
                let relay = link.detour.and_then(|path| path.iter_relays().next());
                ClientRelayAction::Send(
                    relay.unwrap_or(link.destination),
                    ClientMessage::ReportLink(link),
                )
            }
        })
    }
}

/// Returns the first hop of `path`, and the message for it.
pub fn build_envelope(
    server: ReplicaId,
    path: RelayPath,
    payload: RelayPayload,
) -> (ReplicaId, ClientMessage) {
    let mut relays = path.iter_relays();
    let first_hop = relays.next().unwrap_or(server);
    (
        first_hop,
        ClientMessage::Relay(ClientEnvelope { server, second_relay: relays.next(), payload }),
    )
}
