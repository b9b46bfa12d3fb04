//! Tests any program against the disk states that a power loss could leave.
//!
//! The workload runs once, on simulated disks that record its writes, flushes and acknowledgements
//! in one order. The check then runs on reachable states from every flush window of that trace.

mod acknowledgements;
mod boot;
mod bundle;
mod config;
mod crash_point;
mod file_map;
mod images;
mod isolation;
mod open_monitor;
mod recording;
mod report;
mod sandbox;
mod search;
mod tester;

pub use boot::{BootFiles, compute_reboot_delay, quote_path};
pub use config::{CONCURRENT_IO_COMMAND, DiskLayout, Filesystem, TestConfig};
pub use isolation::{build_isolated_shell, open_terminal};
pub use report::{CrashTestReport, Failure, LostWrite};
pub use sandbox::{Sandbox, read_file_tail};
pub use tester::{TestOptions, replay_bundle, run_test};

/// The test file, or one of its commands, is at fault.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct InvalidTest(pub String);
