//! Sends or receives many datagrams in one system call.

use std::io::{IoSlice, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;

use nix::sys::socket::{MsgFlags, MultiHeaders, SockaddrStorage, recvmmsg};
use rustix::net::addr::SocketAddrArg;
use rustix::net::{MMsgHdr, SendAncillaryBuffer, SendFlags, sendmmsg};

use super::MAX_DATAGRAM_BYTES;

const MAX_DATAGRAMS_PER_READ: usize = 16;

/// An error of the socket loses only the datagram that caused it.
pub(super) fn send_datagrams<'a>(
    socket: &UdpSocket,
    datagrams: impl Iterator<Item = (SocketAddr, &'a [u8])>,
) {
    let mut parts = Vec::from_iter(datagrams.map(|(address, bytes)| {
        (address.as_any(), [IoSlice::new(bytes)], SendAncillaryBuffer::default())
    }));
    let mut headers = Vec::from_iter(
        (parts.iter_mut())
            .map(|(address, slices, control)| MMsgHdr::new_with_addr(address, slices, control)),
    );
    let mut index = 0;
    while index < headers.len() {
        index += sendmmsg(socket, &mut headers[index..], SendFlags::empty())
            .inspect_err(|error| tracing::debug!(%error, "cannot send a datagram"))
            .unwrap_or(1);
    }
}

/// The buffers of one read.
pub(super) struct DatagramReceiver(Vec<u8>);

impl DatagramReceiver {
    pub fn new() -> Self {
        Self(vec![0; MAX_DATAGRAMS_PER_READ * MAX_DATAGRAM_BYTES])
    }

    /// Returns the next datagrams with their sources, or none if `socket` is drained.
    pub fn receive_datagrams(&mut self, socket: &UdpSocket) -> Vec<(SocketAddr, &mut [u8])> {
        let mut headers = MultiHeaders::preallocate(MAX_DATAGRAMS_PER_READ, None);
        let buffers = self.0.chunks_mut(MAX_DATAGRAM_BYTES);
        let mut slices = Vec::from_iter(buffers.map(|buffer| [IoSliceMut::new(buffer)]));
        let result =
            recvmmsg(socket.as_raw_fd(), &mut headers, &mut slices, MsgFlags::empty(), None);
        let messages = Vec::from_iter(
            result.into_iter().flatten().map(|message| (message.address, message.bytes)),
        );
        std::iter::zip(messages, self.0.chunks_mut(MAX_DATAGRAM_BYTES))
            .filter_map(|((source, length), buffer)| {
                Some((to_socket_address(source?)?, &mut buffer[..length]))
            })
            .collect()
    }
}

fn to_socket_address(address: SockaddrStorage) -> Option<SocketAddr> {
    let version_4 = address.as_sockaddr_in().map(|address| SocketAddr::from(*address));
    version_4.or_else(|| address.as_sockaddr_in6().map(|address| SocketAddr::from(*address)))
}
