//! Socket creation and options.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::OwnedFd;
use std::time::Duration;

use mio::net::{TcpListener, TcpStream};
use nix::sys::socket::getsockopt;
use nix::sys::socket::sockopt::TcpMaxSeg;
use rustix::io::{Errno, fcntl_dupfd_cloexec};
use rustix::net::{self, AddressFamily, SocketFlags, SocketType, sockopt};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// After a failover every client connects at once. The kernel caps this at `somaxconn`.
const LISTEN_BACKLOG: i32 = 65_535;
/// Closes a connection to a machine that has stopped acknowledging, so that recovery from a
/// partition does not wait for TCP's exponential backoff. Retransmissions are then at most 2 s apart.
pub(crate) const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(5);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);
pub(crate) const DESCRIPTOR_TABLE_SIZE: u64 = 16_384;

/// Raises the soft limit on open descriptors to the hard limit, and returns the result.
pub fn raise_descriptor_limit() -> u64 {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let result = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let limit = result.map_or(current, |()| maximum).unwrap_or(u64::MAX);
    // In a process with threads, each doubling of the kernel's descriptor table waits for an RCU
    // grace period. Growing it now keeps those waits out of a failover; a failure only forgoes that.
    let _ = fcntl_dupfd_cloexec(io::stderr(), limit.min(DESCRIPTOR_TABLE_SIZE) as i32 - 1);
    limit
}

/// A socket that is bound but does not listen. The kernel assigns its port to nobody else, the
/// successive processes of a server can listen on it, and between them connections are refused.
pub struct PortReservation {
    _socket: OwnedFd,
    address: SocketAddr,
}

impl PortReservation {
    /// Port 0 selects a free port. Fails if another reservation holds the port.
    pub fn new(address: SocketAddr) -> io::Result<Self> {
        let socket = create_socket(address, UNACKNOWLEDGED_TIMEOUT)?;
        net::bind(&socket, &address)?;
        sockopt::set_socket_reuseaddr(&socket, true)?;
        Ok(Self { address: net::getsockname(&socket)?.try_into()?, _socket: socket })
    }

    /// Reserves the port of a server that has ended, although its connections may remain in the
    /// state `TIME_WAIT`. Fails if another socket listens on `address`.
    pub fn reclaim(address: SocketAddr) -> io::Result<Self> {
        let socket = create_socket(address, UNACKNOWLEDGED_TIMEOUT)?;
        sockopt::set_socket_reuseaddr(&socket, true)?;
        net::bind(&socket, &address)?;
        Ok(Self { address, _socket: socket })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }
}

fn create_socket(address: SocketAddr, unacknowledged_timeout: Duration) -> io::Result<OwnedFd> {
    let family = if address.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
    let socket = net::socket_with(family, SocketType::STREAM, flags, None)?;
    sockopt::set_tcp_nodelay(&socket, true)?;
    if !address.ip().is_loopback() {
        sockopt::set_tcp_user_timeout(&socket, unacknowledged_timeout.as_millis() as u32)?;
        sockopt::set_socket_keepalive(&socket, true)?;
        sockopt::set_tcp_keepidle(&socket, KEEPALIVE_INTERVAL)?;
        sockopt::set_tcp_keepintvl(&socket, KEEPALIVE_INTERVAL)?;
    }
    Ok(socket)
}

fn check_address(address: SocketAddr, has_tls: bool) -> io::Result<()> {
    if has_tls || address.ip().is_loopback() {
        return Ok(());
    }
    let message = format!("{address} is not a loopback address, so it requires TLS");
    Err(io::Error::new(io::ErrorKind::InvalidInput, message))
}

/// Accepted sockets inherit the listener's options.
pub(crate) fn open_listener(
    address: SocketAddr,
    has_tls: bool,
    unacknowledged_timeout: Duration,
) -> io::Result<TcpListener> {
    check_address(address, has_tls)?;
    let socket = create_socket(address, unacknowledged_timeout)?;
    sockopt::set_socket_reuseaddr(&socket, true)?;
    // A reset leaves no TIME_WAIT entry, which would prevent reserving the port again.
    sockopt::set_socket_linger(&socket, Some(Duration::ZERO))?;
    net::bind(&socket, &address)?;
    net::listen(&socket, LISTEN_BACKLOG)?;
    // Replies carry the ACKs. `listen` resets this option.
    sockopt::set_tcp_quickack(&socket, false)?;
    Ok(socket.into())
}

pub(crate) fn open_stream(
    address: SocketAddr,
    has_tls: bool,
    unacknowledged_timeout: Duration,
) -> io::Result<TcpStream> {
    check_address(address, has_tls)?;
    let socket = create_socket(address, unacknowledged_timeout)?;
    // The first frame carries the last ACK of the TCP handshake.
    sockopt::set_tcp_quickack(&socket, false)?;
    match net::connect(&socket, &address) {
        Ok(()) | Err(Errno::INPROGRESS) => Ok(socket.into()),
        Err(errno) => Err(errno.into()),
    }
}

pub(crate) fn open_datagram_socket(
    address: SocketAddr,
    buffer_bytes: usize,
) -> io::Result<UdpSocket> {
    let socket = UdpSocket::bind(address)?;
    socket.set_nonblocking(true)?;
    sockopt::set_socket_recv_buffer_size(&socket, buffer_bytes)?;
    sockopt::set_socket_send_buffer_size(&socket, buffer_bytes)?;
    Ok(socket)
}

pub(crate) fn send_datagram(socket: &UdpSocket, datagram: &[u8], address: SocketAddr) {
    if let Err(error) = socket.send_to(datagram, address) {
        tracing::debug!(%error, %address, "cannot send a datagram");
    }
}

/// Unlike the path's MTU as the kernel knows it, the result reflects a tunnel that clamps the MSS.
pub(crate) fn get_max_segment_bytes(stream: &TcpStream) -> io::Result<usize> {
    Ok(getsockopt(stream, TcpMaxSeg)? as usize)
}

#[cfg(test)]
mod tests {
    use super::{check_address, create_socket};

    #[test]
    fn only_loopback_addresses_are_allowed_without_tls() {
        for (address, is_loopback) in
            [("127.0.0.1:1", true), ("0.0.0.0:1", false), ("192.0.2.1:1", false)]
        {
            assert_eq!(check_address(address.parse().unwrap(), false).is_ok(), is_loopback);
            assert!(check_address(address.parse().unwrap(), true).is_ok());
            create_socket(address.parse().unwrap(), super::UNACKNOWLEDGED_TIMEOUT).unwrap();
        }
    }
}
