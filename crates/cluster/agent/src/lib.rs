//! The per-machine agent, and the handle through which a controller uses a set of agents.
//!
//! An [`Agent`] owns its machine's servers and disks. It serves a closed set of typed requests, and
//! starts no program other than its own executable. A [`Deployment`] is one cluster on one or more
//! agents. It ends with its controller unless it is detached. The test harness adds its simulated
//! drives, faults and load through an [`Extension`].

mod assignment;
mod compatibility;
mod config;
mod deployment;
mod inventory;
mod message;
mod process;
mod register_file;
mod service;
mod state_files;

pub use compatibility::format_wire_versions;
pub use config::DeploymentConfig;
pub use deployment::client_nodes::{NodeList, NodeRegistry, NodeReport, format_shards};
pub use deployment::{Deployment, OpeningRecord, PendingReply, RemovedDisk};
pub use flushline_control::{
    AgentEntry, AgentRole, ClusterSettings, ClusterState, MachineId, MachineRecord, MachineStatus,
    RebuildBlocker, assign_witnesses,
};
pub use inventory::{Inventory, resolve_agent};
pub use message::{
    AgentError, AgentRequest, AgentStatus, Request, RestartMode, SecretsRole, ServerObservation,
    ServerProcessStatus, ServerState,
};
pub use process::{ProcessStatistics, announce_ready, build_command, exit_with_parent};
pub use service::{
    Agent, AgentConfig, Extension, ExtensionFactory, Machine, MachineContext, ManagedServer,
    NoExtension, PeerLinks, ProcessSlot, create_disk_file, fetch_status, reject_request,
    run_in_parallel,
};
