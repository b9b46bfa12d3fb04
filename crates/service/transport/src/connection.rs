//! One socket and its unsent and unparsed bytes. Both buffers are freed whenever they are empty.

use std::io::{self, ErrorKind, Write};

use flushline_protocol::Timestamp;
use mio::net::TcpStream;
use rustix::buffer::spare_capacity;
use rustix::io::{Errno, ioctl_fionread};
use rustix::net::{RecvFlags, recv};

use crate::handshake::MAX_HELLO_BYTES;
use crate::tls::TlsSession;
use crate::{Identity, MAX_CLIENT_FRAME_BYTES, MAX_FRAME_BYTES, frame};

/// A client with more unsent output than this is disconnected by the next message.
pub const MAX_CLIENT_OUTPUT_BYTES: usize = 32 << 20;
/// The same limit for any other connection.
pub const MAX_OUTPUT_BYTES: usize = 64 << 20;

#[derive(Debug, thiserror::Error)]
pub enum CloseReason {
    #[error("the remote side closed the connection")]
    EndOfStream,
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The listener refused the token, the wire version or a frame. A retry would fail too.
    #[error("the connection was rejected: {0}")]
    Rejected(String),
    #[error("TLS failed: {0}")]
    Tls(#[from] rustls::Error),
    #[error("a frame of {length} bytes exceeds the limit of {limit} bytes")]
    FrameTooLarge { length: usize, limit: usize },
    #[error("the remote side does not read its messages")]
    OutputOverflow,
}

impl CloseReason {
    /// Whether another connection to the same listener with the same credentials would fail too.
    pub fn is_permanent(&self) -> bool {
        use rustls::Error::{AlertReceived, DecryptError};
        match self {
            // A record was damaged on its way.
            Self::Tls(DecryptError | AlertReceived(rustls::AlertDescription::BadRecordMac)) => {
                false
            }
            _ => matches!(self, Self::Rejected(_) | Self::Tls(_)),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    Outgoing,
    Unauthenticated,
    Accepted(Identity),
}

impl Origin {
    pub fn is_client(self) -> bool {
        matches!(self, Self::Accepted(identity) if identity.is_client())
    }

    pub fn get_frame_limit(self) -> usize {
        match self {
            Self::Unauthenticated => MAX_HELLO_BYTES,
            Self::Accepted(Identity::Client | Identity::Node(_) | Identity::Monitor) => {
                MAX_CLIENT_FRAME_BYTES
            }
            Self::Accepted(_) | Self::Outgoing => MAX_FRAME_BYTES,
        }
    }

    pub fn to_identity(self) -> Option<Identity> {
        match self {
            Self::Accepted(identity) => Some(identity),
            Self::Outgoing | Self::Unauthenticated => None,
        }
    }
}

pub(crate) struct Connection {
    pub stream: TcpStream,
    pub tls: Option<Box<TlsSession>>,
    pub origin: Origin,
    pub unparsed_input: Vec<u8>,
    pub output: Vec<u8>,
    /// The size of the last output, which predicts that of the next.
    pub last_output_bytes: usize,
    /// The prefix of `output`, or with TLS of the ciphertext, that the socket has taken.
    pub written_bytes: usize,
    pub handshake_bytes: usize,
    /// `unparsed_input` may hold whole frames, and nothing is read until they are parsed.
    pub is_parse_suspended: bool,
    pub is_read_queued: bool,
    /// No unread input of the socket was noticed before this time.
    pub unread_since: Timestamp,
    /// A later time, and how much of what the socket held then is still unread.
    pub unread_mark: (Timestamp, usize),
    /// The value of `unread_since` before the last read.
    pub unparsed_since: Timestamp,
    pub is_write_queued: bool,
    /// The kernel's buffer was full, and no write is attempted until it reports space.
    pub is_write_blocked: bool,
    /// The kernel reported the end of the stream, which it does only once.
    pub is_closing: bool,
    /// This connection's share of the endpoint's count of blocked client output.
    pub backlog_bytes: usize,
    /// See [`Endpoint::prioritize_close`](crate::Endpoint::prioritize_close).
    pub has_close_priority: bool,
    pub relays_clients: bool,
    /// A second session could repeat the keys and the nonces of the first.
    pub has_datagram_session: bool,
}

impl Connection {
    pub fn new(stream: TcpStream, tls: Option<Box<TlsSession>>, origin: Origin) -> Self {
        Self {
            stream,
            tls,
            origin,
            unparsed_input: Vec::new(),
            output: Vec::new(),
            last_output_bytes: 0,
            written_bytes: 0,
            handshake_bytes: 0,
            is_parse_suspended: false,
            is_read_queued: false,
            unread_since: Timestamp(0),
            unread_mark: (Timestamp(0), 0),
            unparsed_since: Timestamp(0),
            is_write_queued: false,
            is_write_blocked: false,
            is_closing: false,
            backlog_bytes: 0,
            has_close_priority: false,
            relays_clients: false,
            has_datagram_session: false,
        }
    }

    pub fn has_read_budget(&self) -> bool {
        self.origin.is_client() || self.relays_clients
    }

    pub fn count_unsent_bytes(&self) -> usize {
        self.output.len() + self.tls.as_ref().map_or(0, |tls| tls.ciphertext.len())
            - self.written_bytes
    }

    /// Reads once into the empty `buffer`, and returns whether another read is needed. A short read
    /// has drained the socket, so no second call has to confirm that with `EAGAIN`.
    pub fn read_input(&mut self, buffer: &mut Vec<u8>) -> Result<bool, CloseReason> {
        match recv(&self.stream, spare_capacity(buffer), RecvFlags::empty()) {
            Ok((0, _)) => Err(CloseReason::EndOfStream),
            Ok(_) => Ok(self.is_closing || buffer.len() == buffer.capacity()),
            Err(Errno::AGAIN) => Ok(false),
            Err(Errno::INTR) => Ok(true),
            Err(errno) => Err(CloseReason::Io(errno.into())),
        }
    }

    /// Advances `unread_since` after a read of `read_bytes`. A busy socket may never be drained,
    /// although none of its input waits long.
    pub fn record_read(&mut self, now: Timestamp, read_bytes: usize, is_drained: bool) {
        let (mark_time, marked_bytes) = self.unread_mark;
        self.unparsed_since = self.unread_since;
        if is_drained {
            (self.unread_since, self.unread_mark) = (now, (now, 0));
        } else if read_bytes < marked_bytes {
            self.unread_mark.1 -= read_bytes;
        } else {
            self.unread_since = self.unread_since.max(mark_time);
            self.unread_mark = (now, ioctl_fionread(&self.stream).unwrap_or(0) as usize);
        }
    }

    /// Tells the opener of an accepted connection why its input was invalid, if it was.
    pub fn write_rejection(&mut self, reason: &CloseReason) {
        let text = match reason {
            _ if self.origin == Origin::Outgoing => return,
            CloseReason::Rejected(text) => text,
            CloseReason::FrameTooLarge { .. } => &reason.to_string(),
            _ => return,
        };
        frame::append_rejection(text, &mut self.output);
        // The connection closes whether or not this write succeeds.
        let _ = self.write_output();
    }

    /// Writes once.
    pub fn write_output(&mut self) -> Result<(), CloseReason> {
        self.last_output_bytes = self.output.len();
        let bytes = match &mut self.tls {
            Some(tls) if tls.is_connecting() && self.stream.peer_addr().is_err() => {
                self.is_write_blocked = true;
                return Ok(());
            }
            Some(tls) => {
                tls.encrypt_output(&mut self.output)?;
                &mut tls.ciphertext
            }
            None => &mut self.output,
        };
        if bytes.is_empty() {
            return Ok(());
        }
        match self.stream.write(&bytes[self.written_bytes..]) {
            Ok(length) => self.written_bytes += length,
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            // Input that preceded the reset, such as a rejection, is still readable.
            Err(error)
                if matches!(error.kind(), ErrorKind::ConnectionReset | ErrorKind::BrokenPipe) =>
            {
                self.written_bytes = bytes.len();
            }
            Err(error) => return Err(error.into()),
        }
        if self.written_bytes == bytes.len() {
            (*bytes, self.written_bytes) = (Vec::new(), 0);
        } else if self.written_bytes >= bytes.len() / 2 {
            // Moving the rest after each write would copy a long queue many times.
            bytes.drain(..std::mem::take(&mut self.written_bytes));
        }
        self.is_write_blocked = !bytes.is_empty();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Each second, the reader takes one chunk and the writer adds one to `queued_count` others.
    /// Returns the longest estimated delay of a chunk.
    fn find_max_delay(queued_count: usize) -> Duration {
        const CHUNK: [u8; 100] = [0; _];
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut writer = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        writer.set_nodelay(true).unwrap();
        writer.write_all(&CHUNK.repeat(queued_count)).unwrap();
        let stream = TcpStream::from_std(listener.accept().unwrap().0);
        let mut connection = Connection::new(stream, None, Origin::Outgoing);
        let read_chunk = |second| {
            let now = Timestamp(0) + Duration::from_secs(second);
            writer.write_all(&CHUNK).unwrap();
            assert!(connection.read_input(&mut Vec::with_capacity(CHUNK.len())).unwrap());
            connection.record_read(now, CHUNK.len(), false);
            now - connection.unparsed_since
        };
        (0..100).map(read_chunk).max().unwrap()
    }

    #[test]
    fn output_that_needs_many_writes_arrives_once_and_in_order() {
        use std::io::Read;

        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut reader = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let stream = listener.accept().unwrap().0;
        stream.set_nonblocking(true).unwrap();
        let mut connection = Connection::new(TcpStream::from_std(stream), None, Origin::Outgoing);
        let expected = Vec::from_iter((0..6_000_000_u32).flat_map(u32::to_le_bytes));
        let (mut parts, mut actual) = (expected.chunks(8 << 20), Vec::new());
        let mut queued_bytes = 0;
        while actual.len() < expected.len() {
            let part = parts.next().unwrap_or_default();
            connection.output.extend_from_slice(part);
            queued_bytes += part.len();
            connection.write_output().unwrap();
            let in_flight_bytes = queued_bytes - connection.count_unsent_bytes() - actual.len();
            (&mut reader).take(in_flight_bytes as u64).read_to_end(&mut actual).unwrap();
        }
        assert!(actual == expected && connection.output.is_empty());
    }

    #[test]
    fn the_delay_of_a_socket_that_is_never_drained_follows_its_queue() {
        for queued_count in [2, 20] {
            let delay_s = find_max_delay(queued_count).as_secs() as usize;
            assert!((queued_count..=2 * queued_count).contains(&delay_s), "{delay_s} s");
        }
    }
}
