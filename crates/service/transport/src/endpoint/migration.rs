//! Moves open connections between the endpoints of different threads.

use flushline_protocol::ConnectionId;

use super::{Endpoint, Event, queue_write};
use crate::connection::Connection;
use crate::read_clock;

/// An open connection with its unparsed input and unsent output. Dropping it closes the connection.
pub struct DetachedConnection(pub(super) Connection);

impl Endpoint {
    pub fn list_connections(&self) -> Vec<ConnectionId> {
        self.connections.keys().copied().collect()
    }

    /// Returns `None` if the connection has closed. Otherwise it produces no further event here.
    pub fn detach_connection(&mut self, id: ConnectionId) -> Option<DetachedConnection> {
        let Connection {
            mut stream,
            tls,
            origin,
            unparsed_input,
            output,
            written_bytes,
            has_datagram_session,
            ..
        } = self.remove_connection(id)?;
        self.poll.registry().deregister(&mut stream).expect("an open connection is registered");
        Some(DetachedConnection(Connection {
            unparsed_input: self.input.stop_parsing(id).unwrap_or(unparsed_input),
            output,
            written_bytes,
            has_datagram_session,
            is_parse_suspended: true,
            ..Connection::new(stream, tls, origin)
        }))
    }

    /// `id` must not be in use here, and this endpoint must never allocate it later.
    pub fn attach_connection(&mut self, id: ConnectionId, connection: DetachedConnection) {
        let DetachedConnection(mut connection) = connection;
        let identity = connection.origin.to_identity();
        self.input.poll_time = read_clock();
        self.input.queue_read(id, &mut connection);
        queue_write(&mut self.write_queue, id, &mut connection);
        if let Err(error) = self.insert_connection(id, connection) {
            let reason = error.into();
            self.queued_events.push_back(Event::Closed { connection: id, identity, reason });
        }
    }
}
