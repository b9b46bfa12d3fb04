//! Keeps selected connections at the top of the descriptor table.
//!
//! Linux releases the sockets of a dead process from the highest descriptor down. At a low
//! descriptor, a connection is reset only after those of all clients.

use std::io;
use std::os::fd::{AsRawFd, RawFd};

use flushline_protocol::ConnectionId;
use mio::Registry;
use mio::net::TcpStream;
use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{Resource, getrlimit};

use super::{Endpoint, register_stream};

/// The size of the range at the top of the table. Other descriptors use it only when all below are
/// open, so at most this many sockets are released before a prioritized one.
const PRIORITY_DESCRIPTOR_COUNT: u64 = 64;

impl Endpoint {
    /// Makes the remote side of `id` among the first to see the death of this process. Without a
    /// free descriptor at the top of the table, the connection stays as it is.
    pub fn prioritize_close(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        if !std::mem::replace(&mut connection.has_close_priority, true) {
            self.prioritized_ids.push(id);
        }
        let (registry, table_size) = (self.poll.registry(), self.descriptor_table_size);
        if let Err(error) = move_stream(registry, id, &mut connection.stream, table_size) {
            tracing::debug!(%error, table_size, "cannot move a connection to a high descriptor");
        }
    }

    /// Moves the prioritized connections up if `descriptor` shows that the kernel has doubled the
    /// table. Moving them earlier would make this thread wait for the doubling.
    pub(super) fn track_descriptor_table(&mut self, descriptor: RawFd) {
        let table_size = (descriptor as u64 + 1).next_power_of_two();
        if table_size > self.descriptor_table_size {
            self.descriptor_table_size = table_size;
            for id in self.prioritized_ids.clone() {
                self.prioritize_close(id);
            }
        }
    }
}

/// An error leaves `stream` open and registered.
fn move_stream(
    registry: &Registry,
    id: ConnectionId,
    stream: &mut TcpStream,
    table_size: u64,
) -> io::Result<()> {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let min_descriptor = table_size.min(limit).saturating_sub(PRIORITY_DESCRIPTOR_COUNT) as RawFd;
    if stream.as_raw_fd() < min_descriptor {
        let mut duplicate = TcpStream::from(fcntl_dupfd_cloexec(&*stream, min_descriptor)?);
        // The new registration reports the current readiness, so no edge is lost.
        register_stream(registry, id, &mut duplicate)?;
        // Closing a descriptor does not remove it from epoll while a duplicate is open.
        registry.deregister(stream).expect("an open connection is registered");
        *stream = duplicate;
    }
    Ok(())
}
