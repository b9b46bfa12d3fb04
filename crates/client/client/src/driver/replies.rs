//! Passes the consecutive replies of one connection to the core in groups.

use flushline_client_core::{ClientCore, PREFETCH_GROUP_SIZE, Route};
use flushline_protocol::{ClientId, ConnectionId, Reply, ServerMessage, Timestamp, codec};

#[derive(Default)]
pub(super) struct ReplyGroup {
    /// The connection of `replies`.
    source: Option<(ConnectionId, Route)>,
    replies: Vec<Reply>,
}

impl ReplyGroup {
    pub fn start_run(&mut self, connection: ConnectionId, route: Route) {
        self.source = Some((connection, route));
    }

    /// Returns `None` unless a frame of `connection` can continue the run.
    pub fn get_route(&self, connection: ConnectionId) -> Option<Route> {
        self.source.filter(|(source, _)| *source == connection).map(|(_, route)| route)
    }

    /// Returns the client of the reply, or `None` if `payload` is no valid reply.
    #[inline]
    pub fn try_add_reply(&mut self, payload: &[u8]) -> Option<ClientId> {
        let Ok(ServerMessage::Reply(reply)) = codec::decode(payload) else { return None };
        let client = reply.id.client;
        self.replies.push(reply);
        Some(client)
    }

    pub fn is_full(&self) -> bool {
        self.replies.len() == PREFETCH_GROUP_SIZE
    }

    pub fn deliver_replies<T>(&mut self, now: Timestamp, core: &mut ClientCore<T>) {
        if let Some((_, route)) = self.source.filter(|_| !self.replies.is_empty()) {
            core.handle_replies(now, route, &mut self.replies);
        }
    }

    /// Call it before the core gets any other input.
    pub fn finish_run<T>(&mut self, now: Timestamp, core: &mut ClientCore<T>) {
        self.deliver_replies(now, core);
        self.source = None;
    }
}
