//! The block device interface, and its implementation on a real file.

mod async_file;
mod batch_queue;
mod device;
mod direct_read;
mod file;

mod page_cache;
mod ring_reader;

pub use async_file::{AsyncDevice, AsyncFileDevice};
pub use device::{
    AtomicUnit, BlockDevice, InvalidAtomicUnit, IoCommand, IoCompletion, IoError, IoId, IoRequest,
    MAX_TRANSFER_BYTES,
};
pub use file::{FileDevice, add_path, get_directory, replace_file, sync_with_directory};
