//! A simulated drive with latencies and faults, and the link between a server and its disk.
//!
//! [`Drive`] is a state machine that the simulator calls directly. With real processes it runs in
//! the agent, inside a [`DriveHost`], so that its cache outlives the server. The server sees only a
//! [`DiskLink`], which leads either to that host or to a real file.

mod channel;
mod damage;
mod drive;
mod fast_path;
mod host;
mod host_state;
mod latency;
mod link;
mod report;
mod ring;
mod session;

pub use damage::SectorDamage;
pub use drive::{Drive, DriveConfig, DriveFault, DriveStatus};
pub use host::{DriveHost, HostConfig};
pub use latency::Latency;
pub use link::DiskLink;
