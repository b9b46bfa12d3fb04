//! An exact model of a volatile write-back cache.
//!
//! [`DiskModel`] accepts reads, writes and flushes over an [`Image`]. At any point its [`Window`]
//! describes every image that a power loss could leave: each sector independently holds its last
//! durable version or one later version. A [`Strategy`] picks one such [`State`], and a
//! [`CrashWriter`] records the [`Crash`] so that it replays byte for byte.
//!
//! `examples/commit_record.rs` finds a missing flush in a small commit protocol.

mod archive;
mod container;
mod crash;
mod image;
mod model;
mod packing;
mod record;
mod strategy;
mod trace;
mod tracker;
mod window;

pub use container::{RecordError, RecordErrorKind};
pub use crash::{Crash, CrashSummary};
pub use flushline_device::{
    AsyncFileDevice, AtomicUnit, BlockDevice, FileDevice, InvalidAtomicUnit, IoCommand,
    IoCompletion, IoError, IoId, IoRequest, MAX_TRANSFER_BYTES,
};
pub use image::{BaseChecksum, Image, ImageDigest, SpillFile, WrittenChunks};
pub use model::{DEFAULT_CACHE_BYTES, DiskModel, MAX_PENDING_BYTES};
pub use packing::{CrashGroup, list_crash_groups};
pub use record::{
    CRASH_MAGIC, CrashChain, CrashWriter, get_crash_path, list_crash_chains, list_crash_files,
    read_crash,
};
pub use strategy::{MixSampler, SAMPLER_VERSION, Strategy};
pub use trace::{Trace, TraceError, TraceEvent, describe_json_error, read_lines};
pub use tracker::CommandId;
pub use window::{PendingWrite, State, Window};
