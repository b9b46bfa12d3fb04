//! The process driver of a server core: one thread that connects it to sockets, a disk and a clock.
//! While that thread is the bottleneck, others take over the clients' sockets.

mod client_input;
mod cpu_monitor;
mod datagram_reader;
mod event_loop;
mod io_threads;
mod merge_thread;
mod network;
mod reader_threads;
mod start_record;

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

pub use event_loop::Server;
use flushline_consensus::NodeError;
pub use flushline_consensus::{WITNESS_DISK_BYTES, WitnessRecord};
use flushline_protocol::{ClusterMap, ReplicaId, ServerEvent, ServerFault, Timestamp};
use flushline_replica::{Output, ReplicaConfig, ServerCore, ServerInput};
use flushline_transport::FileError;
pub use start_record::get_file_identity;

/// The file in a cluster directory that holds its [`StoreConfig`](flushline_store::StoreConfig).
pub fn get_store_config_path(cluster_directory: &Path) -> PathBuf {
    cluster_directory.join("store.toml")
}

pub struct ServerConfig {
    pub cluster_directory: PathBuf,
    pub replica: ReplicaId,
    pub is_disk_simulated: bool,
    /// Accept fault requests and emit history events.
    pub is_test: bool,
    /// Applied before recovery starts. Requires `is_test`.
    pub initial_faults: Vec<ServerFault>,
    /// Runs the I/O and reader threads on any machine and under any load, so that a test can reach them.
    pub forces_threads: bool,
    /// See [`NodeConfig`](flushline_consensus::NodeConfig).
    pub override_restart_rule: bool,
}

/// Observes a server under test.
pub trait EventSink {
    /// Gets the arguments with which the core is created.
    fn record_start(
        &mut self,
        time: Timestamp,
        config: ReplicaConfig,
        map: &ClusterMap,
    ) -> io::Result<()>;

    /// Called before `core` gets `input`.
    fn record_input(
        &mut self,
        time: Timestamp,
        input: &ServerInput,
        core: &ServerCore,
    ) -> io::Result<()>;

    /// Called before `output` of `core` takes effect.
    fn record_output(&mut self, output: &Output, core: &ServerCore) -> io::Result<()>;

    /// Gets the history. The event need not survive a kill until [`Self::commit_events`] returns.
    fn record_event(&mut self, time: Timestamp, event: ServerEvent);

    /// Called before any output that follows the recorded events takes effect.
    fn commit_events(&mut self) -> io::Result<()>;

    /// No later event has a time before `now`.
    fn advance_watermark(&mut self, now: Timestamp);
}

#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error("the topology has no replica {0}")]
    UnknownReplica(ReplicaId),
    #[error("cannot listen on {address}: {error}")]
    Listen { address: SocketAddr, error: io::Error },
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("cannot record the history")]
    History(#[source] io::Error),
    #[error("the replica cannot continue")]
    Fatal(#[from] NodeError),
}
