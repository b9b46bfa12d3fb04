//! Independent checker of recorded histories.
//!
//! It verifies every promise of `docs/semantics.md` over every operation, and shares no code with
//! the disk, the store or the server. `docs/checker.md` lists its rules and what it trusts.
//!
//! Records pass through three stages, a batch at a time. The router follows clients and faults.
//! Each shard then audits its disks and messages in time order. Finally the committed logs are
//! re-executed on a model, in log order. The last two stages run in parallel across shards.

mod audit;
mod checker;
mod clients;
pub mod crash;
mod describe;
mod execution;
mod explanation;
mod faults;
mod final_checks;
mod final_status;
mod measure;
mod model;
mod report;
mod request;
mod router;
mod rule;
mod scan;
mod shard;
mod tree;
mod workers;

pub use audit::find_flushed_positions;
pub use checker::{Checker, Config};
pub use report::*;
pub use rule::Rule;
