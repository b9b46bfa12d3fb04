//! Loses the datagrams that exceed `network.max_datagram_bytes`, while TCP still works.
//!
//! The clients' own [`TransportSelector`] decides which requests are datagrams. A reply takes the
//! transport of its request's last attempt. A ping takes no time.

use flushline_client_core::{BatchSummary, Transport, TransportSelector};
use flushline_protocol::{ClientMessage, ConnectionId, RequestId, ServerMessage, Timestamp, codec};
use rustc_hash::{FxHashMap, FxHashSet};

use super::network::Packet;

#[derive(Default)]
struct Channel {
    selector: TransportSelector,
    is_confirmed: bool,
    datagram_requests: FxHashSet<RequestId>,
}

pub struct DatagramFilter {
    max_bytes: usize,
    channels: FxHashMap<ConnectionId, Channel>,
}

impl DatagramFilter {
    pub fn new(max_bytes: u16) -> Self {
        Self { max_bytes: max_bytes.into(), channels: FxHashMap::default() }
    }

    /// Returns false if `packet` is lost.
    pub fn admit_packet(&mut self, now: Timestamp, packet: &Packet) -> bool {
        match packet {
            Packet::ToServer { connection, message: ClientMessage::Request(request) } => {
                let Channel { selector, is_confirmed, datagram_requests } =
                    self.channels.entry(*connection).or_default();
                let mut batch = BatchSummary::default();
                batch.add_request(request.age_ms, &request.call.operation);
                let is_datagram =
                    selector.select_transport(now, batch, *is_confirmed) == Transport::Datagram;
                if selector.poll_ping() && self.max_bytes > 0 {
                    *is_confirmed = true;
                    selector.handle_datagram();
                }
                if !is_datagram {
                    datagram_requests.remove(&request.id);
                    return true;
                }
                datagram_requests.insert(request.id);
                codec::encode(request).len() <= self.max_bytes
            }
            Packet::ToClient { connection, message: ServerMessage::Reply(reply) } => {
                let channel = self.channels.entry(*connection).or_default();
                if channel.datagram_requests.contains(&reply.id) {
                    if codec::encode(reply).len() > self.max_bytes {
                        return false;
                    }
                    channel.selector.handle_datagram();
                }
                true
            }
            _ => true,
        }
    }
}
