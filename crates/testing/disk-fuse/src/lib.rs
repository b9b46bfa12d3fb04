//! Exposes a simulated disk as a file over FUSE, so that any program or file system can be tested
//! against exact power-loss states.

mod backend;
mod call_id;
mod control;
mod filesystem;
mod served_disk;

pub use backend::Backend;
pub use control::ControlRequest;
pub use filesystem::{DiskFilesystem, mount_disk, mount_shared_disk};
pub use served_disk::{Continuation, PowerCycle, ServedDisk};
