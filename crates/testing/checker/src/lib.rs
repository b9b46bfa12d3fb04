//! Independent checker of recorded histories.
//!
//! It verifies every promise of `docs/spec/semantics.md` over every operation, and shares no code with
//! the disk, the store or the server. `docs/spec/checker.md` lists its rules and what it trusts.
//!
//! Records pass through three stages, one window of time after another. Partitions decode the streams
//! and audit each replica's disk and messages. The router follows faults, and its lanes follow the
//! clients. Each shard assembles its committed log, which is re-executed on a model.
//!
//! On several machines, each runs these stages as a [`Node`] for its own streams and shards.

mod audit;
mod backups;
mod checker;
mod clients;
mod cluster;
pub mod crash;
mod describe;
mod exchange;
mod execution;
mod explanation;
mod faults;
mod final_checks;
mod final_state;
mod final_status;
mod measure;
mod merge;
mod model;
mod node;
mod partition;
mod quotas;
mod report;
mod request;
mod router;
mod routing;
mod rule;
mod scan;
mod shard;
mod spill;
mod tree;
mod workers;

pub use audit::{DiskVerifier, find_flushed_positions};
pub use checker::{Checker, Config};
pub use clients::UNSTABLE_HOP_TIME;
pub use exchange::{Channel, Layout, Link, LinkError, NodeId};
pub use measure::WaitGraph;
pub use node::{Node, NodeError};
pub use report::*;
pub use rule::Rule;
pub use spill::SpillConfig;
