//! File contents in a directory that all mounts share. `docs/spec/data.md` describes it.
//!
//! Each regular file that has been written has one *object* there, which is named by its inode id. Reads and
//! writes go straight to the object. Its length is the file's size, of which the service and the kernel have copies.

mod adoption;
mod appends;
mod attributes;
mod blocking;
mod collector;
mod collector_heartbeat;
mod directory;
mod file;
mod kernel_cache;
mod object;
mod privileges;
mod reads;
mod reports;
mod requests;
mod resize;
mod sync;
mod writes;

use std::io;

use flushline_client::Error;

pub use self::collector::{Collector, GAP_WARNING};
pub use self::directory::{DataDirectory, DataDirectoryError};
pub(crate) use self::file::{DataFile, DataUser};
pub(crate) use self::kernel_cache::{PendingOpen, SizeUse};
pub(crate) use self::requests::split_io_error;

/// A failure of the service or of the data directory.
#[derive(Debug, thiserror::Error)]
pub enum DataError {
    #[error(transparent)]
    Service(#[from] Error),
    #[error(transparent)]
    Io(#[from] io::Error),
}
