//! Tests any replicated service under power losses and other faults.
//!
//! A node is a set of namespaces, a file system on a simulated drive, and a start command. Every
//! packet and every disk command passes through this process, so one atomic store ends both for all
//! targets of a power loss. After each fault, the service must still have every acknowledged key.

mod active_faults;
mod client;
mod cluster;
mod config;
mod disk;
mod failure;
mod faults;
mod json_identity;
mod linearizability;
mod machine;
mod network;
mod node;
mod node_set;
mod outside_files;
mod power;
mod prerequisites;
mod registers;
mod report;
mod run;
mod schedule;
mod starvation;
mod sync_calls;
mod writeback;

pub use config::TestConfig;
pub use failure::replay_failure;
pub use power::CutStep;
pub use report::FailoverReport;
pub use run::{TestOptions, run_test};
pub use writeback::write_back_pages;
