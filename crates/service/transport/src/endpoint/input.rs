//! Reads ready connections and splits their bytes into frames.
//!
//! Clients are read after all other connections, round-robin, within a budget of bytes, frames and
//! time per iteration. However much they send, a heartbeat waits for at most one such budget.

use std::collections::VecDeque;
use std::ops::Range;

use flushline_protocol::{ConnectionId, InputDelay, Timestamp};

use super::{ClientBudget, Endpoint, Event, queue_write};
use crate::connection::{Connection, Origin};
use crate::frame::{self, HEADER_BYTES};
use crate::{CloseReason, Identity};

const READ_BUFFER_BYTES: usize = 64 << 10;
/// The part of the budget that a read uses in addition to its bytes.
const READ_COST_BYTES: usize = 128;
/// The most that a connection may send without authenticating, its TLS handshake included.
const MAX_HANDSHAKE_BYTES: usize = 4 << 10;
const MAX_HANDSHAKE_READS_PER_ITERATION: usize = 64;

#[derive(Default)]
struct ReadQueue {
    ids: VecDeque<ConnectionId>,
    /// How many of `ids` were queued before this iteration. The others wait for the next one.
    due_count: usize,
}

impl ReadQueue {
    fn pop_due(&mut self) -> Option<ConnectionId> {
        self.due_count = self.due_count.checked_sub(1)?;
        self.ids.pop_front()
    }
}

#[derive(Default)]
pub(super) struct InputState {
    priority_queue: ReadQueue,
    handshake_queue: ReadQueue,
    client_queue: ReadQueue,
    /// This iteration reads only `priority_queue`.
    is_deferring_clients: bool,
    /// A paced endpoint reads whole batches, and should not write between them.
    pub is_paced: bool,
    /// When the last wait for readiness ended.
    pub poll_time: Timestamp,
    /// Of the last frame parsed.
    delay: InputDelay,
    client_budget_bytes: usize,
    client_budget: ClientBudget,
    initial_budget: ClientBudget,
    /// The consecutive iterations that have read as many frames as they may.
    backlog_iteration_count: u32,
    /// See [`Endpoint::set_external_input`].
    has_external_input: bool,
    /// The connection whose bytes are being parsed.
    current: Option<ConnectionId>,
    /// Shared by all connections. Frames are parsed in it unless `assembly_buffer` is in use.
    read_buffer: Vec<u8>,
    /// Decrypted bytes, or bytes joined to a partial frame from an earlier read.
    assembly_buffer: Option<Vec<u8>>,
    parse_offset: usize,
}

impl InputState {
    pub fn new() -> Self {
        Self { read_buffer: Vec::with_capacity(READ_BUFFER_BYTES), ..Self::default() }
    }

    pub fn has_work(&self) -> bool {
        self.current.is_some() || !self.priority_queue.ids.is_empty() || self.has_client_backlog()
    }

    pub fn has_client_input(&self) -> bool {
        self.has_external_input
            || !self.handshake_queue.ids.is_empty()
            || !self.client_queue.ids.is_empty()
    }

    /// Whether client input exceeded the budget of this iteration.
    pub fn has_client_backlog(&self) -> bool {
        !self.is_deferring_clients && self.has_client_input()
    }

    pub fn queue_read(&mut self, id: ConnectionId, connection: &mut Connection) {
        if !connection.is_read_queued {
            (connection.unread_since, connection.unparsed_since) = (self.poll_time, self.poll_time);
        }
        self.continue_read(id, connection);
    }

    fn continue_read(&mut self, id: ConnectionId, connection: &mut Connection) {
        if !std::mem::replace(&mut connection.is_read_queued, true) {
            let queue = match connection.origin {
                Origin::Unauthenticated => &mut self.handshake_queue,
                _ if connection.has_read_budget() => &mut self.client_queue,
                Origin::Accepted(_) | Origin::Outgoing => &mut self.priority_queue,
            };
            queue.ids.push_back(id);
        }
    }

    pub fn start_iteration(&mut self, reads_clients: bool, is_sparse: bool) {
        if !self.is_deferring_clients {
            self.backlog_iteration_count = if self.client_budget.has_no_frames() {
                self.backlog_iteration_count.saturating_add(1)
            } else {
                0
            };
        }
        self.is_deferring_clients = !reads_clients;
        self.priority_queue.due_count = self.priority_queue.ids.len();
        self.handshake_queue.due_count =
            self.handshake_queue.ids.len().min(MAX_HANDSHAKE_READS_PER_ITERATION);
        self.client_queue.due_count = self.client_queue.ids.len();
        self.client_budget = ClientBudget::new(is_sparse || self.is_paced);
        self.client_budget.extend_for_unread_input(self.backlog_iteration_count);
        self.client_budget_bytes = self.client_budget.get_max_bytes();
        self.initial_budget = if reads_clients { self.client_budget } else { Default::default() };
    }

    /// Returns the unparsed input of `id` if that connection is being parsed.
    pub fn stop_parsing(&mut self, id: ConnectionId) -> Option<Vec<u8>> {
        self.current.take_if(|current| *current == id)?;
        Some(self.take_unparsed_bytes())
    }

    fn pop_due(&mut self) -> Option<ConnectionId> {
        if self.is_deferring_clients {
            return self.priority_queue.pop_due();
        }
        let has_budget = self.client_budget_bytes > 0;
        self.priority_queue
            .pop_due()
            .or_else(|| self.handshake_queue.pop_due())
            .or_else(|| has_budget.then(|| self.client_queue.pop_due())?)
    }

    fn get_bytes(&self) -> &[u8] {
        self.assembly_buffer.as_ref().unwrap_or(&self.read_buffer)
    }

    fn take_unparsed_bytes(&mut self) -> Vec<u8> {
        match self.assembly_buffer.take() {
            // A large frame accumulates in one buffer instead of being copied after each read.
            Some(buffer) if self.parse_offset == 0 => buffer,
            buffer => buffer.as_ref().unwrap_or(&self.read_buffer)[self.parse_offset..].to_vec(),
        }
    }
}

enum Parsed {
    Hello(Identity),
    Frame(Option<Identity>, Range<usize>),
    Nothing,
}

impl Endpoint {
    /// Returns how long the last frame has waited.
    pub fn get_frame_delay(&self) -> InputDelay {
        self.input.delay
    }

    /// Returns this iteration's budget for a source of client input outside this endpoint.
    pub fn get_client_budget(&self) -> ClientBudget {
        self.input.initial_budget
    }

    /// While such a source has input, [`Self::wait`] returns when clients are next to be read.
    pub fn set_external_input(&mut self, has_input: bool) {
        self.input.has_external_input = has_input;
    }

    /// Returns the next event of this iteration. The caller may send and close between events.
    pub fn next_event(&mut self) -> Option<Event<'_>> {
        loop {
            if let Some(event) = self.queued_events.pop_front() {
                return Some(event);
            }
            let Some(connection) = self.input.current else {
                let id = self.input.pop_due()?;
                if let Err(reason) = self.read_connection(id) {
                    self.fail_connection(id, reason);
                }
                continue;
            };
            match self.parse_input(connection) {
                Ok(Parsed::Hello(identity)) => {
                    return Some(Event::Accepted { connection, identity });
                }
                Ok(Parsed::Frame(identity, range)) => {
                    let payload = &self.input.get_bytes()[range];
                    return Some(Event::Frame { connection, identity, payload });
                }
                Ok(Parsed::Nothing) => {}
                Err(reason) => self.fail_connection(connection, reason),
            }
            self.input.current = None;
            self.input.assembly_buffer = None;
        }
    }

    fn read_connection(&mut self, id: ConnectionId) -> Result<(), CloseReason> {
        let Some(connection) = self.connections.get_mut(&id) else { return Ok(()) };
        let input = &mut self.input;
        connection.is_read_queued = false;
        input.read_buffer.clear();
        if std::mem::take(&mut connection.is_parse_suspended) {
            input.continue_read(id, connection);
        } else {
            let needs_read = connection.read_input(&mut input.read_buffer)?;
            connection.record_read(input.poll_time, input.read_buffer.len(), !needs_read);
            if needs_read {
                input.continue_read(id, connection);
            }
        }
        input.delay = (input.poll_time - connection.unparsed_since).into();
        if connection.has_read_budget() {
            let cost_bytes = READ_COST_BYTES + input.read_buffer.len();
            input.client_budget_bytes = input.client_budget_bytes.saturating_sub(cost_bytes);
        } else if connection.origin == Origin::Unauthenticated {
            connection.handshake_bytes += input.read_buffer.len();
        }
        let mut buffer = std::mem::take(&mut connection.unparsed_input);
        if let Some(tls) = &mut connection.tls {
            tls.decrypt_input(&input.read_buffer, &mut buffer)?;
            input.assembly_buffer = Some(buffer);
            if tls.has_output() {
                queue_write(&mut self.write_queue, id, connection);
            }
        } else if !buffer.is_empty() {
            buffer.extend_from_slice(&input.read_buffer);
            input.assembly_buffer = Some(buffer);
        }
        input.current = Some(id);
        input.parse_offset = 0;
        Ok(())
    }

    fn parse_input(&mut self, id: ConnectionId) -> Result<Parsed, CloseReason> {
        let Some(connection) = self.connections.get_mut(&id) else { return Ok(Parsed::Nothing) };
        if connection.has_read_budget() && self.input.client_budget.is_exhausted() {
            self.input.client_budget_bytes = 0;
            self.input.continue_read(id, connection);
            connection.unparsed_input = self.input.take_unparsed_bytes();
            connection.is_parse_suspended = true;
            return Ok(Parsed::Nothing);
        }
        let bytes = &self.input.get_bytes()[self.input.parse_offset..];
        let Some(frame) = frame::parse_frame(bytes, connection.origin.get_frame_limit())? else {
            let is_unauthenticated = connection.origin == Origin::Unauthenticated;
            if is_unauthenticated && connection.handshake_bytes > MAX_HANDSHAKE_BYTES {
                return Err(CloseReason::Rejected("the handshake is too long".into()));
            }
            connection.unparsed_input = self.input.take_unparsed_bytes();
            return Ok(Parsed::Nothing);
        };
        let start = self.input.parse_offset + HEADER_BYTES;
        let end = start + frame.payload.len();
        let parsed = if frame.is_rejection {
            return Err(CloseReason::Rejected(frame.payload.escape_ascii().to_string()));
        } else if connection.origin == Origin::Unauthenticated {
            let listener = self.listener.as_ref().expect("an accepted connection has a listener");
            let result = listener.acceptor.verify_hello(frame.payload);
            let identity = result.map_err(|error| CloseReason::Rejected(error.to_string()))?;
            connection.origin = Origin::Accepted(identity);
            Parsed::Hello(identity)
        } else {
            if connection.has_read_budget() {
                self.input.client_budget.count_frames(1);
            }
            Parsed::Frame(connection.origin.to_identity(), start..end)
        };
        self.input.parse_offset = end;
        Ok(parsed)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};
    use std::time::Duration;

    use super::*;
    use crate::endpoint::budget::MAX_FRAMES;

    const MAX_INPUT_DELAY: Duration = Duration::from_millis(250);

    /// Serves 10 batches that each exceed the frame budget, with `interval` between their reads.
    fn count_overdue_frames(interval: Duration) -> usize {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        client.set_nodelay(true).unwrap();
        // This stream blocks, so a read waits for its batch.
        let stream = mio::net::TcpStream::from_std(listener.accept().unwrap().0);
        let mut connection = Connection::new(stream, None, Origin::Accepted(Identity::Client));
        let mut endpoint = Endpoint::new().unwrap();
        endpoint.input.queue_read(ConnectionId(1), &mut connection);
        endpoint.insert_connection(ConnectionId(1), connection).unwrap();
        let mut overdue_count = 0;
        for _ in 0..10 {
            let mut frame_count = MAX_FRAMES + 1;
            client.write_all(&[0; HEADER_BYTES].repeat(frame_count)).unwrap();
            while frame_count > 0 {
                endpoint.input.start_iteration(true, false);
                while endpoint.next_event().is_some() {
                    frame_count -= 1;
                    overdue_count +=
                        usize::from(endpoint.get_frame_delay().duration > MAX_INPUT_DELAY);
                }
            }
            endpoint.input.poll_time = endpoint.input.poll_time + interval;
        }
        overdue_count
    }

    #[test]
    fn a_busy_connection_is_overdue_only_if_its_socket_was_not_drained_in_time() {
        assert_eq!(count_overdue_frames(MAX_INPUT_DELAY / 2), 0);
        assert_ne!(count_overdue_frames(MAX_INPUT_DELAY * 2), 0);
    }
}
