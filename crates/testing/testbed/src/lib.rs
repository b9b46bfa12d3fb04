//! A cluster of real processes under test.
//!
//! The binary gives [`create_extension`] to each agent, which adds simulated drives, faults, load
//! processes and history recording to a deployment. A [`Testbed`] is the controller's handle on them.

mod config;
mod controller;
mod core_times;
mod idle_policy;
mod link_monitor;
mod load;
mod machine;
mod message;
mod parcel;
mod starvation;

pub use config::TestConfig;
pub use controller::{
    ActionOutcome, AgentCheck, INTERRUPTED_CHECK_GAP, PhaseBoundary, PhaseLog, RemoteRun, RunUsage,
    Testbed,
};
use flushline_workload::{LoadRequest, LoadStatus};
pub use idle_policy::set_idle_policy;
pub use load::{LoadProcessConfig, run_load_process};
pub use machine::{create_extension, replay_crashes};
pub use starvation::StarvationMonitor;
