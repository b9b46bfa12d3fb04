//! The per-machine agent, and the handle through which a controller uses a set of agents.
//!
//! An [`Agent`] owns its machine's servers, disks and load processes. It serves a closed set of
//! typed requests, and starts no program other than its own executable. A [`Deployment`] is one
//! cluster on one or more agents. It ends with its controller unless it is detached.

mod config;
mod deployment;
mod inventory;
mod message;
mod process;
mod service;

pub use config::DeploymentConfig;
pub use deployment::{ActionOutcome, Deployment};
pub use inventory::Inventory;
pub use message::{AgentError, AgentStatus, RestartMode, ServerProcessStatus, ServerState};
pub use process::{ProcessStatistics, announce_ready, exit_with_parent};
pub use service::{Agent, AgentConfig};
