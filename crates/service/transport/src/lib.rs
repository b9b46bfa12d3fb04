//! Framing, authentication and TLS over TCP, and the files through which processes find a cluster.
//!
//! [`Endpoint`] serves any number of connections on one thread. [`BlockingConnection`] wraps one
//! for request/reply calls. A [`DatagramSession`] extends a connection to UDP.
//! `docs/spec/formats.md` specifies the bytes on the wire.

mod blocking;
mod clock;
mod cluster_directory;
mod connection;
mod datagram;
mod endpoint;
mod frame;
mod handshake;
mod idle_time;
mod node_files;
mod run_queue;
mod secret_files;
mod secrets;
mod socket;
mod tls;
mod topology;

pub use blocking::{BlockingConnection, CallError};
pub use clock::{read_clock, read_running_clock};
pub use cluster_directory::{ClusterDirectory, FileError, read_toml, write_toml};
pub use connection::{CloseReason, MAX_CLIENT_OUTPUT_BYTES, MAX_OUTPUT_BYTES};
pub use datagram::{
    DatagramBatch, DatagramEvent, DatagramKind, DatagramListener, DatagramSession, DatagramSocket,
    MAX_DATAGRAM_BYTES, Payload, get_channel_parent,
};
pub use endpoint::{ClientBudget, DetachedConnection, Endpoint, Event, Waker};
pub use frame::{MAX_CLIENT_FRAME_BYTES, MAX_FRAME_BYTES};
pub use handshake::{Acceptor, Connector, HANDSHAKE_TIMEOUT, Identity};
pub use idle_time::{CoreTimes, IdleMonitor, read_core_times};
pub use run_queue::{BatchInterval, read_run_queue_time};
pub use secret_files::Rotation;
pub use secrets::{Credentials, Secrets, TlsIdentity, Token};
pub use socket::{PortReservation, raise_descriptor_limit};
pub use tls::TlsError;
pub use topology::{Topology, UPGRADE_REQUIRED};
