//! The process driver of a replica: one thread that connects it to sockets, a disk and a clock.

mod event_loop;
mod network;
mod recorder;

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

pub use event_loop::Server;
use flushline_consensus::NodeError;
use flushline_history::StreamError;
use flushline_protocol::{ReplicaId, ServerFault};
use flushline_transport::{FileError, TlsError};

/// The file in a cluster directory that holds its [`StoreConfig`](flushline_store::StoreConfig).
pub fn get_store_config_path(cluster_directory: &Path) -> PathBuf {
    cluster_directory.join("store.toml")
}

pub struct ServerConfig {
    pub cluster_directory: PathBuf,
    pub replica: ReplicaId,
    pub disk: DiskLocation,
    /// Accept fault requests.
    pub is_test: bool,
    /// Record a history stream in `cluster_directory`. Requires `is_test`.
    pub records_history: bool,
    /// Applied before recovery starts. Requires `is_test`.
    pub initial_faults: Vec<ServerFault>,
    /// See [`NodeConfig`](flushline_consensus::NodeConfig).
    pub override_restart_rule: bool,
}

pub enum DiskLocation {
    /// A file or a block device.
    File(PathBuf),
    /// The socket of a [`DriveHost`](flushline_drive::DriveHost).
    Simulated(PathBuf),
}

#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Tls(#[from] TlsError),
    #[error("the topology has no replica {0}")]
    UnknownReplica(ReplicaId),
    #[error("cannot listen on {address}: {error}")]
    Listen { address: SocketAddr, error: io::Error },
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("cannot record the history")]
    History(#[from] StreamError),
    #[error("the replica cannot continue")]
    Fatal(#[from] NodeError),
}
