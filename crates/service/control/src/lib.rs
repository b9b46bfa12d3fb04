//! The decisions that change a cluster's members, shards and leaders, as state machines.
//!
//! Each machine has a [`ControlCore`], which spreads the [`ClusterState`], rebuilds members,
//! places witnesses and balances leaders. An operator's command orders its change through the [`register`], and may have a
//! [`Growth`]. The agents and the simulator drive all of them.

mod agent_entry;
mod balance;
mod control_core;
mod gossip;
mod growth;
mod machine_id;
mod rebuild;
pub mod register;
mod state;
mod witness_hosts;

pub use agent_entry::{AgentEntry, AgentRole, check_reachability, list_default_roles};
pub use balance::MachineLoad;
pub use control_core::{ControlCall, ControlConfig, ControlCore, ControlReply, LocalStatuses};
pub use growth::{DiskDisposal, Growth, GrowthStep, select_disk_disposal};
pub use machine_id::MachineId;
pub use rebuild::{Capacity, RebuildBlocker};
pub use state::{
    ClusterSettings, ClusterState, JobLimits, MachineRecord, MachineStatus, StateDigest,
};
pub use witness_hosts::{assign_witnesses, get_witness_limit};

/// An operator asked for something that the cluster cannot do.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct InvalidRequest(pub String);
