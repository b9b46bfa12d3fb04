//! The async Rust client of Flushline.
//!
//! A mutation returns once it is saved, and a failover only delays it:
//!
//! ```no_run
//! use flushline_client::{Client, Errno, Error, FinalSymlink};
//!
//! # async fn run() -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::connect("my-cluster")?;
//! client.create_directories("/runs/2027", 0o755, None).await?;
//! client.create_file("/runs/2027/draft.nc", 0o644).await?;
//! client.rename_path("/runs/2027/draft.nc", "/runs/final.nc", false).await?;
//!
//! let result = client.stat_path("/runs/2027/draft.nc", FinalSymlink::Follow).await;
//! assert!(matches!(result, Err(Error::Errno(Errno::ENOENT))));
//! # Ok(()) }
//! ```
//!
//! Operations by inode id skip path resolution. With [`Durability::Async`] a mutation may return
//! before it is saved, and [`Client::fsync`] confirms it or reports it lost:
//!
//! ```no_run
//! use flushline_client::{Client, Durability, Error, InodeId, Name};
//!
//! # async fn run(client: Client) -> Result<(), Error> {
//! let client = client.with_durability(Durability::Async);
//! for index in 0..1000 {
//!     client.create(InodeId::ROOT, Name::new(format!("step-{index}"))?, 0o644).await?;
//! }
//! match client.fsync().await {
//!     Err(Error::Unsaved(operations)) => eprintln!("{} creates are not saved", operations.len()),
//!     result => result?,
//! }
//! # Ok(()) }
//! ```
//!
//! Load generators use [`Driver`] instead, which needs no second thread.

mod acls;
mod changelog;
mod client;
mod clock_trust;
mod data;
mod default_stripes;
mod driver;
mod error;
mod event_queue;
mod executor;
mod file_locks;
mod fsync_result;
mod handles;
mod io_thread;
mod job;
mod leases;
mod operations;
mod paths;
mod placement;
mod projects;
mod quotas;
mod resolution;
mod scope;
mod stripes;
mod tree_removal;

pub use acls::AclKind;
pub use changelog::ChangelogReader;
pub use client::{Client, to_file_time};
pub use clock_trust::{TRUST_CLOCK_VARIABLE, is_clock_trusted};
pub use driver::{Cluster, Driver, DriverError, generate_client_id};
pub use error::{ConnectError, Error, Result};
pub use event_queue::MAX_QUEUED_WATCH_EVENTS;
pub use executor::spawn_detached;
pub use file_locks::{LockHandle, LockTester};
pub use flushline_client_core::{ChangeKind, ChangelogRecord};
pub use flushline_client_core::{
    Config, Failure, LeasePolicy, Response, UnsavedOperation, WatchEvent,
};
pub use flushline_namespace::{Acl, AclEntry, AclTag};
pub use flushline_protocol::DATA_DIRECTORY_PREFIX;
pub use flushline_protocol::EncodedAcls;
pub use flushline_protocol::{
    AttributeChanges, Attributes, Child, Credentials, DATA_BLOCK_BYTES, DEFAULT_STRIPES_XATTR,
    DirectoryEntry, Durability, Errno, FileKind, FileTime, InodeId, JobTag, LAYOUT_XATTR,
    MAX_STRIPE_COUNT, Name, Notice, Operation, Permissions, ReportedSize, ShardId, SizeReport,
    Success, TimeChange, XattrMode, to_block_count,
};
pub use flushline_protocol::{ChangelogCursor, ChangelogStatus, InodeState};
pub use flushline_protocol::{FileLock, HeldFileLock, LockFamily, LockRange};
pub use flushline_protocol::{PROJECT_XATTR, QuotaAmount, QuotaId, QuotaLimits, QuotaStatus};
pub use handles::{OpenFile, Watcher};
pub use job::read_job_tag;
pub use operations::{ChangedInode, Listing, Mutation, Page, Usage};
pub use paths::FinalSymlink;
pub use stripes::Layout;
