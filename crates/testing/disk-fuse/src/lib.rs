//! Exposes a simulated disk as a file over FUSE, so that any program or file system can be tested
//! against exact power-loss states.

mod backend;
mod call_id;
mod control;
mod filesystem;
mod held_writes;
mod served_disk;

pub use backend::Backend;
pub use control::ControlRequest;
pub use filesystem::{DiskFilesystem, DiskSession, mount_disk, mount_shared_disk};
pub use held_writes::{WriteHolder, WriteProgress};
pub use served_disk::{Continuation, PowerCycle, ServedDisk};
