//! Frames over UDP, for clients whose requests are too few to share a write.
//!
//! A *session* belongs to one authenticated TCP connection, takes its keys from that connection's TLS
//! handshake, and ends with it. A *channel* is one UDP socket of the client within a session; it needs
//! no handshake. Datagrams are not acknowledged or retransmitted here, because clients already repeat
//! unanswered requests.

mod client;
mod listener;
mod replay_window;
mod session;
#[cfg(test)]
mod tests;
mod vectored;

pub use client::DatagramSocket;
pub use listener::{DatagramBatch, DatagramEvent, DatagramListener, get_channel_parent};
pub use session::{DatagramKind, DatagramSession, MAX_DATAGRAM_BYTES, Payload};
