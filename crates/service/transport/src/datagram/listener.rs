//! A server's one UDP socket. To the caller, each channel is a connection.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsFd;
use std::sync::Arc;

use flushline_protocol::{ConnectionId, DatagramOffer, DatagramSessionId};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::Serialize;

use super::vectored::{DatagramReceiver, send_datagrams};
use super::{DatagramKind, DatagramSession, MAX_DATAGRAM_BYTES, Payload};
use crate::secrets::generate_random_bytes;
use crate::{Endpoint, socket};

/// The kernel caps this at `net.core.rmem_max` and `wmem_max`.
const BUFFER_BYTES: usize = 4 << 20;
/// The id of a channel is this flag, the id of its session's connection, and its 16-bit port.
const CHANNEL_FLAG: u64 = 1 << 61;

/// Returns the TCP connection whose session has the channel `id`, or `None` if `id` is no channel.
pub fn get_channel_parent(id: ConnectionId) -> Option<ConnectionId> {
    split_channel_id(id).map(|(parent, _)| parent)
}

fn split_channel_id(ConnectionId(id): ConnectionId) -> Option<(ConnectionId, u16)> {
    (id & CHANNEL_FLAG != 0).then_some((ConnectionId((id ^ CHANNEL_FLAG) >> 16), id as u16))
}

fn build_channel_id(parent: ConnectionId, port: u16) -> ConnectionId {
    ConnectionId(CHANNEL_FLAG | parent.0 << 16 | u64::from(port))
}

#[derive(Debug)]
pub enum DatagramEvent<'a> {
    Frame { channel: ConnectionId, payload: &'a [u8] },
    Closed { channel: ConnectionId },
}

/// Finished datagrams, which any thread can send.
pub struct DatagramBatch {
    socket: Arc<UdpSocket>,
    bytes: Vec<u8>,
    /// The destination of each datagram, and its end in `bytes`.
    datagrams: Vec<(SocketAddr, usize)>,
}

impl DatagramBatch {
    pub fn send_datagrams(self) {
        let mut start = 0;
        let datagrams = (self.datagrams.into_iter())
            .map(|(address, end)| (address, &self.bytes[std::mem::replace(&mut start, end)..end]));
        send_datagrams(&self.socket, datagrams);
    }
}

struct AcceptedSession {
    session: DatagramSession,
    /// The ports of the open channels.
    ports: FxHashSet<u16>,
}

pub struct DatagramListener {
    socket: Arc<UdpSocket>,
    tcp_port: u16,
    udp_port: u16,
    sessions: FxHashMap<ConnectionId, AcceptedSession>,
    parents: FxHashMap<DatagramSessionId, ConnectionId>,
    receiver: DatagramReceiver,
    /// Consecutive messages to one channel share a datagram.
    payload: Payload,
    payload_channel: (ConnectionId, u16),
    /// A channel always uses the same batch, which keeps its datagrams in order.
    batches: Vec<Option<DatagramBatch>>,
}

impl DatagramListener {
    /// `address` is that of the TCP listener. Uses another port if that one is taken. The socket has
    /// key 0 in [`Endpoint::list_ready_sockets`].
    pub fn open(endpoint: &Endpoint, address: SocketAddr) -> io::Result<Self> {
        let socket = socket::open_datagram_socket(address, BUFFER_BYTES)
            .or_else(|_| socket::open_datagram_socket((address.ip(), 0).into(), BUFFER_BYTES))?;
        endpoint.register_socket(socket.as_fd(), 0)?;
        Ok(Self {
            tcp_port: address.port(),
            udp_port: socket.local_addr()?.port(),
            socket: Arc::new(socket),
            sessions: FxHashMap::default(),
            parents: FxHashMap::default(),
            receiver: DatagramReceiver::new(),
            payload: Payload::default(),
            payload_channel: (ConnectionId(0), 0),
            batches: vec![None],
        })
    }

    /// Returns what the client needs for its side, or `None` if `parent` cannot get a session.
    pub fn open_session(
        &mut self,
        endpoint: &mut Endpoint,
        parent: ConnectionId,
    ) -> Option<DatagramOffer> {
        let id = DatagramSessionId(generate_random_bytes());
        let session = endpoint.create_datagram_session(parent, id)?;
        self.sessions.insert(parent, AcceptedSession { session, ports: FxHashSet::default() });
        self.parents.insert(id, parent);
        Some(DatagramOffer { session: id, tcp_port: self.tcp_port, udp_port: self.udp_port })
    }

    /// Call it when a TCP connection has closed. Returns the channels that close with it.
    pub fn close_session(&mut self, parent: ConnectionId) -> Vec<ConnectionId> {
        let Some(accepted) = self.sessions.remove(&parent) else { return Vec::new() };
        self.parents.remove(&accepted.session.id());
        accepted.ports.into_iter().map(|port| build_channel_id(parent, port)).collect()
    }

    pub fn is_open(&self, channel: ConnectionId) -> bool {
        split_channel_id(channel).is_some_and(|(parent, port)| {
            self.sessions.get(&parent).is_some_and(|accepted| accepted.ports.contains(&port))
        })
    }

    /// Reads some datagrams, and returns false if the socket had none. Nothing answers a datagram that is
    /// not authentic.
    pub fn receive_datagrams(&mut self, mut handler: impl FnMut(DatagramEvent<'_>)) -> bool {
        let datagrams = self.receiver.receive_datagrams(&self.socket);
        let (has_datagrams, mut pinged_channels) = (!datagrams.is_empty(), Vec::new());
        for (source, datagram) in datagrams {
            // The address check keeps a forged source from directing replies at a third party.
            if let Some(&parent) =
                DatagramSession::parse_id(datagram).and_then(|id| self.parents.get(&id))
                && let Some(AcceptedSession { session, ports }) = self.sessions.get_mut(&parent)
                && source.ip() == session.remote_ip()
                && let Some((kind, frames)) = session.open_datagram(datagram)
            {
                let (port, channel) = (source.port(), build_channel_id(parent, source.port()));
                match kind {
                    DatagramKind::Frames => {
                        ports.insert(port);
                        frames
                            .for_each(|payload| handler(DatagramEvent::Frame { channel, payload }));
                    }
                    DatagramKind::Ping => pinged_channels.push((parent, port)),
                    DatagramKind::Close if ports.remove(&port) => {
                        handler(DatagramEvent::Closed { channel })
                    }
                    DatagramKind::Close => {}
                }
            }
        }
        for channel in pinged_channels {
            self.finish_datagram();
            self.seal_payload(channel);
        }
        has_datagrams
    }

    /// Queues `message`, or returns the TCP connection that has to carry it: `id` itself if that is
    /// no channel, and the channel's parent if `message` is too large for a datagram.
    pub fn send_message(
        &mut self,
        id: ConnectionId,
        message: &impl Serialize,
    ) -> Option<ConnectionId> {
        self.append_frame(id, |payload, session| payload.append_message(session, message))
    }

    /// Like [`Self::send_message`], for a message that is already encoded.
    pub fn send_encoded(&mut self, id: ConnectionId, message: &[u8]) -> Option<ConnectionId> {
        self.append_frame(id, |payload, session| payload.append_encoded(session, message))
    }

    fn append_frame(
        &mut self,
        id: ConnectionId,
        try_append: impl Fn(&mut Payload, &DatagramSession) -> bool,
    ) -> Option<ConnectionId> {
        let Some(channel @ (parent, _)) = split_channel_id(id) else { return Some(id) };
        if self.payload_channel != channel {
            self.finish_datagram();
            self.payload_channel = channel;
        }
        while !try_append(&mut self.payload, &self.sessions.get(&parent)?.session) {
            if self.payload.is_empty() {
                return Some(parent);
            }
            self.finish_datagram();
        }
        None
    }

    /// Divides later datagrams among `count` batches. Call it only after [`Self::take_batches`].
    pub fn set_batch_count(&mut self, count: usize) {
        self.batches.resize_with(count.max(1), || None);
    }

    /// Returns the queued datagrams, with the index of each batch.
    pub fn take_batches(&mut self) -> impl Iterator<Item = (usize, DatagramBatch)> {
        self.finish_datagram();
        let batches = self.batches.iter_mut().enumerate();
        batches.filter_map(|(index, batch)| Some((index, batch.take()?)))
    }

    fn finish_datagram(&mut self) {
        if !self.payload.is_empty() {
            self.seal_payload(self.payload_channel);
        }
    }

    fn seal_payload(&mut self, (parent, port): (ConnectionId, u16)) {
        let Some(AcceptedSession { session, .. }) = self.sessions.get_mut(&parent) else {
            return self.payload.0.clear();
        };
        let index = usize::from(port) % self.batches.len();
        let batch = self.batches[index].get_or_insert_with(|| DatagramBatch {
            socket: Arc::clone(&self.socket),
            bytes: Vec::with_capacity(MAX_DATAGRAM_BYTES / 4),
            datagrams: Vec::with_capacity(32),
        });
        session.seal_datagram(DatagramKind::Frames, &mut self.payload, &mut batch.bytes);
        batch.datagrams.push(((session.remote_ip(), port).into(), batch.bytes.len()));
    }
}
