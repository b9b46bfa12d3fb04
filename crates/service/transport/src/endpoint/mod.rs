//! The event loop's view of the network.
//!
//! An iteration is one [`Endpoint::wait`] followed by [`Endpoint::next_event`] until it returns
//! `None`. It reads each connection at most once, and the next `wait` writes each at most once.

mod budget;
mod close_order;
mod coalescing;
mod handshake_pool;
mod input;
mod listener;
mod migration;

use std::collections::VecDeque;
use std::hash::Hash;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use flushline_protocol::{ConnectionId, DatagramSessionId};
use flushline_relay::{Pacer, RelayConfig};
use mio::net::TcpStream;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry};
use rustc_hash::FxHashMap;
use rustix::event::{PollFd, PollFlags};
use serde::Serialize;

pub use self::budget::ClientBudget;
use self::coalescing::Coalescer;
use self::input::InputState;
use self::listener::Listener;
pub use self::migration::DetachedConnection;
use crate::connection::{Connection, Origin};
use crate::idle_time::IdleMonitor;
use crate::tls::TlsSession;
use crate::{
    CloseReason, Connector, DatagramSession, Identity, MAX_CLIENT_OUTPUT_BYTES, MAX_OUTPUT_BYTES,
    frame, read_clock, read_run_queue_time, socket,
};

/// While more output than this is blocked for all clients together, a blocked client is
/// disconnected by its next message.
const MAX_CLIENT_BACKLOG_BYTES: usize = 128 << 20;
/// Large enough that a peer's readiness is never queued in the kernel behind that of clients.
const MAX_READINESS_EVENTS: usize = 32_768;
/// The bounds on the initial capacity of an output buffer.
const MIN_RESERVED_BYTES: usize = 256;
const MAX_RESERVED_BYTES: usize = 64 << 10;
/// This much output is written without waiting for the pacer.
const MAX_PACED_BYTES: usize = 32 << 10;
const WAKE_TOKEN: mio::Token = mio::Token(usize::MAX);
const LISTENER_TOKEN: mio::Token = mio::Token(usize::MAX - 1);
const DESCRIPTOR_TOKEN: mio::Token = mio::Token(usize::MAX - 2);
/// The token of a registered socket is this plus its key.
const SOCKET_TOKEN_BASE: usize = 1 << 62;

/// `identity` is that of the opener of an accepted connection, and `None` for an outgoing one.
#[derive(Debug)]
pub enum Event<'a> {
    /// A connection has authenticated. Those that fail to do so produce no event.
    Accepted { connection: ConnectionId, identity: Identity },
    /// Decode `payload` with [`flushline_protocol::codec::decode`].
    Frame { connection: ConnectionId, identity: Option<Identity>, payload: &'a [u8] },
    /// The last event of a connection, also if it could not be established.
    Closed { connection: ConnectionId, identity: Option<Identity>, reason: CloseReason },
}

/// Ends the current or next [`Endpoint::wait`] from any thread.
#[derive(Clone)]
pub struct Waker(Arc<mio::Waker>);

impl Waker {
    pub fn wake(&self) {
        self.0.wake().expect("writing to an eventfd cannot fail");
    }
}

/// Non-blocking connections, outgoing and accepted, for one thread.
pub struct Endpoint {
    poll: Poll,
    readiness_events: Events,
    waker: Waker,
    /// A duplicate of the argument of [`Self::register_descriptor`].
    descriptor: Option<OwnedFd>,
    is_descriptor_ready: bool,
    listener: Option<Listener>,
    connections: FxHashMap<ConnectionId, Connection>,
    last_id: ConnectionId,
    input: InputState,
    coalescer: Coalescer,
    pacer: Option<Pacer<ConnectionId>>,
    idle_monitor: IdleMonitor,
    /// The open connections that have close priority: those to the peers of a server's own shard.
    prioritized_ids: Vec<ConnectionId>,
    write_queue: Vec<ConnectionId>,
    queued_events: VecDeque<Event<'static>>,
    client_backlog_bytes: usize,
    /// The size of the process's descriptor table, as far as this endpoint's sockets show it.
    descriptor_table_size: u64,
    unacknowledged_timeout: Duration,
}

/// Readable while [`Endpoint::wait`] has new input.
impl AsFd for Endpoint {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.poll.registry().as_fd()
    }
}

impl Endpoint {
    pub fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        Ok(Self {
            waker: Waker(Arc::new(mio::Waker::new(poll.registry(), WAKE_TOKEN)?)),
            poll,
            readiness_events: Events::with_capacity(MAX_READINESS_EVENTS),
            listener: None,
            descriptor: None,
            is_descriptor_ready: false,
            connections: FxHashMap::default(),
            last_id: ConnectionId(0),
            input: InputState::new(),
            coalescer: Coalescer::default(),
            pacer: None,
            idle_monitor: IdleMonitor::default(),
            prioritized_ids: Vec::new(),
            write_queue: Vec::new(),
            queued_events: VecDeque::new(),
            client_backlog_bytes: 0,
            descriptor_table_size: socket::DESCRIPTOR_TABLE_SIZE,
            unacknowledged_timeout: socket::UNACKNOWLEDGED_TIMEOUT,
        })
    }

    /// Sets how long the other machine may acknowledge nothing before a connection closes. It applies
    /// to later calls of [`Self::listen`] and [`Self::connect`].
    pub fn set_unacknowledged_timeout(&mut self, timeout: Duration) {
        self.unacknowledged_timeout = timeout;
    }

    /// Lets messages wait for a [`Pacer`], except those on admin connections. A server calls it
    /// after [`Self::listen`].
    pub fn enable_pacing(&mut self, shard_count: u16) {
        self.input.is_paced = true;
        self.pacer = Some(Pacer::new(shard_count, self.listener.is_none()));
    }

    /// Gives an endpoint that takes over some connections of `other` a pacer of the same kind.
    pub fn copy_pacing(&mut self, other: &Self) {
        self.pacer = other.pacer.as_ref().map(Pacer::duplicate_rate);
    }

    /// Enables pacing once the cluster has grown to a `shard_count` that needs it. Returns whether
    /// pacing is enabled.
    pub fn adapt_pacing(&mut self, shard_count: u16) -> bool {
        if self.pacer.is_none() && RelayConfig::default().is_grouped(shard_count) {
            self.enable_pacing(shard_count);
        }
        self.pacer.is_some()
    }

    pub fn waker(&self) -> Waker {
        self.waker.clone()
    }

    pub fn is_open(&self, id: ConnectionId) -> bool {
        self.connections.contains_key(&id)
    }

    pub fn get_remote_address(&self, id: ConnectionId) -> Option<IpAddr> {
        Some(self.connections.get(&id)?.stream.peer_addr().ok()?.ip())
    }

    pub fn connection_count(&self) -> usize {
        self.connections.len()
    }

    /// Counts the outgoing connections, and those that a server opened.
    pub fn count_server_connections(&self) -> usize {
        let origins = self.connections.values().map(|connection| connection.origin);
        origins
            .filter(|origin| {
                matches!(origin, Origin::Outgoing | Origin::Accepted(Identity::Peer(_)))
            })
            .count()
    }

    /// Makes [`Self::wait`] also return each time `descriptor` gets new input (edge-triggered).
    pub fn register_descriptor(&mut self, descriptor: BorrowedFd<'_>) -> io::Result<()> {
        self.descriptor = Some(descriptor.try_clone_to_owned()?);
        let descriptor = descriptor.as_raw_fd();
        let source = &mut SourceFd(&descriptor);
        self.poll.registry().register(source, DESCRIPTOR_TOKEN, Interest::READABLE)
    }

    /// Whether the last [`Self::wait`] reported a registered descriptor.
    pub fn is_descriptor_ready(&self) -> bool {
        self.is_descriptor_ready
    }

    pub(crate) fn register_socket(&self, socket: BorrowedFd<'_>, key: u32) -> io::Result<()> {
        let token = mio::Token(SOCKET_TOKEN_BASE + key as usize);
        self.poll.registry().register(&mut SourceFd(&socket.as_raw_fd()), token, Interest::READABLE)
    }

    /// Returns the keys of the datagram sockets that the last [`Self::wait`] reported.
    pub fn list_ready_sockets(&self) -> impl Iterator<Item = u32> {
        let tokens = self.readiness_events.iter().map(|event| event.token().0);
        tokens.filter_map(|token| token.checked_sub(SOCKET_TOKEN_BASE)?.try_into().ok())
    }

    /// Returns `None` if `connection` has closed, or has had a session before.
    pub fn create_datagram_session(
        &mut self,
        connection: ConnectionId,
        id: DatagramSessionId,
    ) -> Option<DatagramSession> {
        let connection = self.connections.get_mut(&connection)?;
        let is_first = !std::mem::replace(&mut connection.has_datagram_session, true);
        is_first.then(|| DatagramSession::new(id, connection).ok())?
    }

    /// Starts a connection that accepts messages at once. A failure arrives as [`Event::Closed`].
    pub fn connect(&mut self, address: SocketAddr, connector: &Connector) -> ConnectionId {
        let id = self.allocate_id();
        if let Err(reason) = self.open_connection(id, address, connector) {
            self.queued_events.push_back(Event::Closed { connection: id, identity: None, reason });
        }
        id
    }

    /// Queues `message` for the next flush, or a later one if it is paced. Does nothing if the
    /// connection has closed.
    pub fn send<T: Serialize + ?Sized>(&mut self, id: ConnectionId, message: &T) {
        self.append_output(id, |output| frame::append_message(message, output));
    }

    /// Like [`Self::send`], for messages that are already encoded.
    pub fn send_payloads<'a>(
        &mut self,
        id: ConnectionId,
        payloads: impl Iterator<Item = &'a [u8]>,
    ) {
        self.append_output(id, |output| {
            payloads.for_each(|payload| frame::append_payload(payload, output))
        });
    }

    /// Like [`Self::send`], for `message_count` messages. `encode_message` appends the one with an index.
    pub fn send_encoded(
        &mut self,
        id: ConnectionId,
        message_count: usize,
        encode_message: impl Fn(usize, &mut Vec<u8>),
    ) {
        self.append_output(id, |output| {
            for index in 0..message_count {
                frame::append_frame(output, |buffer| encode_message(index, buffer));
            }
        });
    }

    fn append_output(&mut self, id: ConnectionId, append_frames: impl FnOnce(&mut Vec<u8>)) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let is_overflow = if connection.origin.is_client() {
            connection.count_unsent_bytes() > MAX_CLIENT_OUTPUT_BYTES
                || connection.is_write_blocked
                    && self.client_backlog_bytes > MAX_CLIENT_BACKLOG_BYTES
        } else {
            connection.count_unsent_bytes() > MAX_OUTPUT_BYTES
        };
        if is_overflow {
            return self.fail_connection(id, CloseReason::OutputOverflow);
        }
        let starts_batch = connection.output.is_empty();
        if starts_batch {
            let expected_bytes = connection.last_output_bytes.next_power_of_two();
            connection.output.reserve(expected_bytes.clamp(MIN_RESERVED_BYTES, MAX_RESERVED_BYTES));
        }
        append_frames(&mut connection.output);
        let is_paced = matches!(
            connection.origin,
            Origin::Outgoing
                | Origin::Accepted(Identity::Client | Identity::Node(_) | Identity::Peer(_))
        ) && connection.output.len() < MAX_PACED_BYTES;
        match self.pacer.as_mut().filter(|_| is_paced) {
            None => queue_write(&mut self.write_queue, id, connection),
            Some(pacer) if starts_batch => {
                pacer.schedule_write(read_clock(), id, connection.has_close_priority)
            }
            Some(_) => {}
        }
    }

    /// Reads this connection in turn with those of clients, because it relays their traffic.
    pub fn apply_read_budget(&mut self, id: ConnectionId) {
        self.connections.entry(id).and_modify(|connection| connection.relays_clients = true);
    }

    /// Reports that a frame was a request of `session`, which names a client on one server, or a reply to
    /// it. These calls decide whether [`Self::wait`] treats the traffic as sparse.
    pub fn record_session_input(&mut self, session: impl Hash) {
        self.coalescer.record_input(session);
    }

    /// Whether the input comes from many sessions that are mostly idle.
    pub fn is_sparse(&self) -> bool {
        self.coalescer.is_sparse()
    }

    /// Whether [`Self::wait`] delays input, because the traffic is sparse and CPU time is scarce.
    pub fn is_batching(&self) -> bool {
        self.coalescer.is_active()
    }

    /// Discards the connection's unsent output and unread input. It produces no further event.
    pub fn close(&mut self, id: ConnectionId) {
        if self.remove_connection(id).is_none() {
            self.queued_events.retain(
                |event| !matches!(event, Event::Closed { connection, .. } if *connection == id),
            );
        }
    }

    /// Closes a connection whose input is invalid. The remote side gets `reason` as
    /// [`CloseReason::Rejected`], and the caller gets [`Event::Closed`].
    pub fn reject(&mut self, id: ConnectionId, reason: String) {
        self.fail_connection(id, CloseReason::Rejected(reason));
    }

    /// Like [`Self::flush`], including the messages that wait for the pacer.
    pub fn flush_all(&mut self) {
        for (&id, connection) in &mut self.connections {
            if !connection.output.is_empty() {
                queue_write(&mut self.write_queue, id, connection);
            }
        }
        self.flush();
    }

    /// Writes queued messages, those for clients last. [`Self::wait`] does this too.
    pub fn flush(&mut self) {
        if let Some(pacer) = &mut self.pacer {
            pacer.adapt_rate(read_clock(), || self.idle_monitor.measure_idle_fraction());
        }
        while let Some(id) = self.pacer.as_mut().and_then(|pacer| pacer.pop_due(read_clock())) {
            if let Some(connection) = self.connections.get_mut(&id) {
                queue_write(&mut self.write_queue, id, connection);
            }
        }
        let mut queue = std::mem::take(&mut self.write_queue);
        for includes_clients in [false, true] {
            queue.retain(|&id| !self.write_connection(id, includes_clients));
        }
        self.write_queue = queue;
    }

    /// Returns the time after which [`Self::wait`] has work even without new input.
    pub fn get_timeout(&self) -> Option<Duration> {
        let has_work = self.input.has_work() || !self.queued_events.is_empty();
        let listener_timeout = self.listener.as_ref().and_then(Listener::get_timeout);
        let pacer_timeout =
            self.pacer.as_ref().and_then(Pacer::next_deadline).map(|time| time - read_clock());
        [listener_timeout, pacer_timeout, has_work.then_some(Duration::ZERO)]
            .into_iter()
            .flatten()
            .min()
    }

    /// Flushes, then blocks until there may be an event, a wakeup, or `timeout` has passed. The
    /// kernel rounds `timeout` up to milliseconds. While [`Self::is_batching`], an event or a wakeup
    /// may wait for the next batch.
    pub fn wait(&mut self, timeout: Option<Duration>) -> io::Result<()> {
        self.flush();
        if self.listener.is_some() {
            self.coalescer.add_busy_time(read_clock() - self.input.poll_time);
        }
        let has_client_backlog = self.input.has_client_backlog();
        let mut timeout = timeout.into_iter().chain(self.get_timeout()).min();
        self.is_descriptor_ready = false;
        if timeout != Some(Duration::ZERO) {
            let delay = self.coalescer.compute_delay(read_clock(), self.listener.is_some());
            if self.sleep_for_batch(delay) {
                self.readiness_events.clear();
                self.coalescer.record_interruption();
                self.input.start_iteration(false, true);
                return Ok(());
            }
            timeout = timeout.map(|timeout| timeout.saturating_sub(delay));
        }
        if self.input.has_client_input() {
            timeout = Some(Duration::ZERO);
        }
        match self.poll.poll(&mut self.readiness_events, timeout) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
        self.input.poll_time = read_clock();
        let mut is_listener_ready = false;
        for event in &self.readiness_events {
            is_listener_ready |= event.token() == LISTENER_TOKEN;
            self.is_descriptor_ready |= event.token() == DESCRIPTOR_TOKEN;
            let id = ConnectionId(event.token().0 as u64);
            let Some(connection) = self.connections.get_mut(&id) else { continue };
            connection.is_closing |= event.is_read_closed() || event.is_error();
            if event.is_readable() || connection.is_closing {
                self.pacer.iter_mut().for_each(|pacer| pacer.record_input(id));
                self.input.queue_read(id, connection);
            }
            if event.is_writable() && std::mem::take(&mut connection.is_write_blocked) {
                queue_write(&mut self.write_queue, id, connection);
            }
        }
        self.coalescer.start_iteration(read_clock(), read_run_queue_time);
        self.coalescer.limit_interval(&mut self.idle_monitor);
        self.serve_listener(is_listener_ready);
        let reads_clients = self.coalescer.admit_clients(has_client_backlog);
        self.input.start_iteration(reads_clients, self.coalescer.is_sparse());
        Ok(())
    }

    /// Returns true if the prioritized connections or the descriptor ended the sleep. The iteration
    /// then reads only those: a message of another shard would start an append of its own.
    fn sleep_for_batch(&mut self, delay: Duration) -> bool {
        if delay.is_zero() {
            return false;
        }
        let streams = self.prioritized_ids.iter().map(|id| self.connections[id].stream.as_fd());
        let sources = streams.chain(self.descriptor.as_ref().map(AsFd::as_fd));
        let sources = sources.filter(|_| self.coalescer.is_delay_interruptible());
        let mut descriptors =
            Vec::from_iter(sources.map(|source| PollFd::from_borrowed_fd(source, PollFlags::IN)));
        // An error only shortens the sleep.
        let result =
            rustix::event::poll(&mut descriptors, Some(&delay.try_into().unwrap_or_default()));
        if result.unwrap_or(0) == 0 {
            return false;
        }
        let ready_flags =
            Vec::from_iter(descriptors.iter().map(|descriptor| !descriptor.revents().is_empty()));
        let (stream_flags, descriptor_flag) = ready_flags.split_at(self.prioritized_ids.len());
        self.is_descriptor_ready = descriptor_flag == [true];
        self.input.poll_time = read_clock();
        for (id, _) in self.prioritized_ids.iter().zip(stream_flags).filter(|(_, flag)| **flag) {
            let connection = self.connections.get_mut(id).expect("a prioritized id is open");
            self.input.queue_read(*id, connection);
        }
        true
    }

    fn allocate_id(&mut self) -> ConnectionId {
        self.last_id.0 += 1;
        self.last_id
    }

    fn open_connection(
        &mut self,
        id: ConnectionId,
        address: SocketAddr,
        connector: &Connector,
    ) -> Result<(), CloseReason> {
        let tls = connector.tls.clone().map(TlsSession::create_client);
        let stream = socket::open_stream(address, tls.is_some(), self.unacknowledged_timeout)?;
        let mut connection = Connection::new(stream, tls, Origin::Outgoing);
        connector.append_hello(&mut connection.output);
        queue_write(&mut self.write_queue, id, &mut connection);
        Ok(self.insert_connection(id, connection)?)
    }

    fn insert_connection(
        &mut self,
        id: ConnectionId,
        mut connection: Connection,
    ) -> io::Result<()> {
        register_stream(self.poll.registry(), id, &mut connection.stream)?;
        self.track_descriptor_table(connection.stream.as_raw_fd());
        self.connections.insert(id, connection);
        Ok(())
    }

    /// Returns false if the connection was skipped because it belongs to a client.
    fn write_connection(&mut self, id: ConnectionId, includes_clients: bool) -> bool {
        let Some(connection) = self.connections.get_mut(&id) else { return true };
        let is_client = connection.origin.is_client();
        if is_client && !includes_clients {
            return false;
        }
        connection.is_write_queued = false;
        let result = if connection.is_write_blocked { Ok(()) } else { connection.write_output() };
        if is_client {
            self.client_backlog_bytes -= connection.backlog_bytes;
            connection.backlog_bytes = connection.count_unsent_bytes();
            self.client_backlog_bytes += connection.backlog_bytes;
        }
        if let Err(reason) = result {
            self.fail_connection(id, reason);
        }
        true
    }

    fn remove_connection(&mut self, id: ConnectionId) -> Option<Connection> {
        let connection = self.connections.remove(&id)?;
        self.client_backlog_bytes -= connection.backlog_bytes;
        self.prioritized_ids.retain(|other| *other != id);
        Some(connection)
    }

    fn fail_connection(&mut self, id: ConnectionId, reason: CloseReason) {
        let Some(mut connection) = self.remove_connection(id) else { return };
        connection.write_rejection(&reason);
        if connection.origin == Origin::Unauthenticated {
            tracing::debug!(%reason, "handshake failed");
        } else {
            let identity = connection.origin.to_identity();
            self.queued_events.push_back(Event::Closed { connection: id, identity, reason });
        }
    }
}

fn register_stream(
    registry: &Registry,
    id: ConnectionId,
    stream: &mut TcpStream,
) -> io::Result<()> {
    registry.register(stream, mio::Token(id.0 as usize), Interest::READABLE | Interest::WRITABLE)
}

fn queue_write(write_queue: &mut Vec<ConnectionId>, id: ConnectionId, connection: &mut Connection) {
    if !std::mem::replace(&mut connection.is_write_queued, true) {
        write_queue.push(id);
    }
}
