//! A block device interface, a file backend and an exact model of a volatile write-back cache.

mod device;

pub use device::{BlockDevice, IoCommand, IoCompletion, IoError, IoId, IoRequest};
