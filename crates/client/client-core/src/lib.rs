//! The client as a state machine: exactly-once retries, replay, leader discovery and id grants.
//!
//! It has no clock, thread or socket, so the simulator and the real drivers run the same code.
//! Applications use `flushline-client` instead. `docs/spec/protocol.md` gives the rules.

mod api;
mod backlog_window;
mod changelog;
mod client_core;
mod credits;
mod id_pool;
mod job_credits;
mod leader;
mod lease;
mod link_queue;
mod loss_detector;
mod mutation_window;
mod outbox;
mod path;
mod placement;
mod recent_map;
mod request_queue;
mod session;
mod shared;
mod small_deque;
mod subscription;
mod transport_selector;

pub use api::*;
pub use changelog::{ChangeKind, ChangelogMerger, ChangelogRecord, InvalidPage};
pub use client_core::{ClientCore, CoreHost};
pub use lease::{CachedClose, CachedResult, LeasePolicy, SharedLeaseCache};
pub use outbox::{BatchSummary, RequestBatch};
pub use path::{MissingComponent, PathCache, PathResolver, Progress, Resolution, StepId};
pub use placement::{DirectoryPlacer, PlacementQuery, select_by_hash};
pub use recent_map::RecentMap;
pub use session::CallScope;
pub use transport_selector::{Transport, TransportSelector};
