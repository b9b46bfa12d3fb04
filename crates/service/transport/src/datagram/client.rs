//! A client's socket, which serves as its channel in the sessions with any number of servers.

use std::io;
use std::net::{IpAddr, UdpSocket};
use std::os::fd::AsFd;

use super::{DatagramKind, DatagramSession, Payload};
use crate::{Endpoint, socket};

const BUFFER_BYTES: usize = 1 << 20;

pub struct DatagramSocket(UdpSocket);

impl DatagramSocket {
    /// [`Endpoint::list_ready_sockets`] returns `key` when the socket gets new input.
    pub fn open(endpoint: &Endpoint, local_ip: IpAddr, key: u32) -> io::Result<Self> {
        let socket = socket::open_datagram_socket((local_ip, 0).into(), BUFFER_BYTES)?;
        endpoint.register_socket(socket.as_fd(), key)?;
        Ok(Self(socket))
    }

    /// Empties `payload`. An error of the socket is one more way to lose a datagram.
    pub fn send_datagram(
        &self,
        session: &mut DatagramSession,
        port: u16,
        kind: DatagramKind,
        payload: &mut Payload,
    ) {
        let mut datagram = Vec::with_capacity(payload.0.len() + 64);
        session.seal_datagram(kind, payload, &mut datagram);
        socket::send_datagram(&self.0, &datagram, (session.remote_ip(), port).into());
    }

    /// Returns `None` once the socket is drained.
    pub fn receive_datagram<'a>(&self, buffer: &'a mut [u8]) -> Option<&'a mut [u8]> {
        let length = self.0.recv(buffer).ok()?;
        Some(&mut buffer[..length])
    }
}
