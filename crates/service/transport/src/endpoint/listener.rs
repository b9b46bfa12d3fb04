//! Accepts connections, and bounds what they can use before they authenticate.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

use flushline_protocol::{ConnectionId, Timestamp};
use mio::Interest;
use mio::net::{TcpListener, TcpStream};

use super::handshake_pool::HandshakePool;
use super::{Endpoint, Event, LISTENER_TOKEN};
use crate::connection::{Connection, Origin};
use crate::tls::TlsSession;
use crate::{Acceptor, CloseReason, HANDSHAKE_TIMEOUT, read_running_clock, socket};

const MAX_ACCEPTS_PER_ITERATION: usize = 64;
/// An unauthenticated connection is closed once this many later ones have been accepted.
pub(super) const MAX_PENDING_HANDSHAKES: usize = 8192;
/// The delay after `accept` fails, for example because the process has no free descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(super) struct Listener {
    socket: TcpListener,
    pub acceptor: Acceptor,
    /// Set while the kernel's queue may hold connections, which it does not report again.
    next_accept_time: Option<Timestamp>,
    handshake_deadlines: VecDeque<(Timestamp, ConnectionId)>,
    max_pending_count: usize,
    /// If present, it accepts the connections instead of this endpoint.
    handshake_pool: Option<HandshakePool>,
}

impl Listener {
    pub fn new(socket: TcpListener, acceptor: Acceptor, max_pending_count: usize) -> Self {
        Self {
            socket,
            acceptor,
            next_accept_time: None,
            handshake_deadlines: VecDeque::new(),
            max_pending_count,
            handshake_pool: None,
        }
    }

    pub fn get_timeout(&self) -> Option<Duration> {
        let handshake_deadline = self.handshake_deadlines.front().map(|&(deadline, _)| deadline);
        let deadline = [self.next_accept_time, handshake_deadline].into_iter().flatten().min()?;
        Some(deadline - read_running_clock())
    }
}

impl Endpoint {
    /// Accepts connections on `address`, and returns it with port 0 resolved.
    pub fn listen(&mut self, address: SocketAddr, acceptor: Acceptor) -> io::Result<SocketAddr> {
        assert!(self.listener.is_none(), "an endpoint has at most one listener");
        let socket = socket::open_listener(
            address,
            acceptor.get_tls_config().is_some(),
            self.unacknowledged_timeout,
        )?;
        let address = socket.local_addr()?;
        let mut listener = Listener::new(socket, acceptor, MAX_PENDING_HANDSHAKES);
        if listener.acceptor.get_tls_config().is_some() {
            let pool = HandshakePool::start(&listener.socket, &listener.acceptor, &self.waker)?;
            listener.handshake_pool = Some(pool);
            self.listener = Some(listener);
        } else {
            self.start_accepting(listener)?;
        }
        Ok(address)
    }

    pub(super) fn start_accepting(&mut self, mut listener: Listener) -> io::Result<()> {
        self.poll.registry().register(&mut listener.socket, LISTENER_TOKEN, Interest::READABLE)?;
        self.listener = Some(listener);
        Ok(())
    }

    fn attach_authenticated_connections(&mut self) {
        while let Some(Listener { handshake_pool: Some(pool), .. }) = &self.listener
            && let Some(connection) = pool.take_connection()
        {
            let id = self.allocate_id();
            let identity = connection.0.origin.to_identity().expect("it has authenticated");
            self.queued_events.push_back(Event::Accepted { connection: id, identity });
            self.attach_connection(id, connection);
        }
    }

    pub(super) fn serve_listener(&mut self, is_ready: bool) {
        self.attach_authenticated_connections();
        let has_work = |listener: &mut Listener| {
            is_ready
                || listener.next_accept_time.is_some()
                || !listener.handshake_deadlines.is_empty()
        };
        let Some(mut listener) = self.listener.take_if(has_work) else { return };
        let now = read_running_clock();
        if is_ready || listener.next_accept_time.is_some_and(|time| time <= now) {
            listener.next_accept_time = self.accept_connections(&mut listener, now);
        }
        self.expire_handshakes(&mut listener, now);
        self.listener = Some(listener);
    }

    /// Returns when to continue, or `None` if the kernel's queue is empty.
    fn accept_connections(&mut self, listener: &mut Listener, now: Timestamp) -> Option<Timestamp> {
        for _ in 0..MAX_ACCEPTS_PER_ITERATION {
            let result = match listener.socket.accept() {
                Ok((stream, _)) => self.add_accepted_stream(stream, &listener.acceptor),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return None,
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => continue,
                Err(error) => Err(error.into()),
            };
            match result {
                Ok(id) => listener.handshake_deadlines.push_back((now + HANDSHAKE_TIMEOUT, id)),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    return Some(now + ACCEPT_RETRY_DELAY);
                }
            }
        }
        Some(now)
    }

    fn add_accepted_stream(
        &mut self,
        stream: TcpStream,
        acceptor: &Acceptor,
    ) -> Result<ConnectionId, CloseReason> {
        let tls = acceptor.get_tls_config().map(TlsSession::start_server).transpose()?;
        let id = self.allocate_id();
        self.insert_connection(id, Connection::new(stream, tls, Origin::Unauthenticated))?;
        Ok(id)
    }

    fn expire_handshakes(&mut self, listener: &mut Listener, now: Timestamp) {
        let deadlines = &mut listener.handshake_deadlines;
        while let Some(&(deadline, id)) = deadlines.front() {
            let origin = self.connections.get(&id).map(|connection| connection.origin);
            if origin == Some(Origin::Unauthenticated) {
                if now < deadline && deadlines.len() <= listener.max_pending_count {
                    break;
                }
                self.remove_connection(id);
            }
            deadlines.pop_front();
        }
    }
}
