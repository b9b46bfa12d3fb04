//! The controller of a campaign on real processes.
//!
//! [`run_campaign`] deploys a cluster through its agents, connects the fault scheduler to them,
//! checks the history while it is written, and returns the report. Agents end their processes when
//! the controller's connection closes, so no way of ending the controller leaves one behind.

mod action_order;
mod backups;
mod driver;
mod final_statuses;
mod live_check;
mod load_group;
mod load_monitor;
mod observer;
mod packing;
mod preflight;
mod progress;
mod recorder;
mod resources;
mod run;
mod saturation;
mod scripted_clients;
mod watchdog;

pub use driver::ProcessDriver;
pub use packing::Packing;
pub use preflight::{Resources, check_foreign_disks};
pub use run::{RunOptions, run_campaign, run_script};
pub use watchdog::RunLimits;

/// The campaign that `flushline run` runs without a file.
pub const EMBEDDED_CAMPAIGN: &str = include_str!("../smoke.toml");
