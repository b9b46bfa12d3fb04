//! Runs a whole cluster on virtual time, in one thread, as a function of a seed.
//!
//! [`Cluster`] connects the real replicas, client cores, drives and checker. [`run_seed`] drives it
//! with the workload and the fault scheduler of a campaign.

mod campaign;
mod cluster;
mod components;
mod driver;
mod failures;
mod inputs;
mod panics;
mod queue;
mod random_campaign;
mod recorder;
mod sweep;
mod watchdog;

pub use campaign::{
    EMBEDDED_CAMPAIGN, RunOptions, is_mutant_detected, record_inputs, run_seed, select_campaign,
};
pub use cluster::Cluster;
pub use cluster::consensus_audit::ConsensusAudit;
pub use components::find_component_violation;
pub use driver::{START_WALL_TIME, Simulation, run_script};
pub use failures::build_failure_results;
pub use flushline_campaign::ClusterEvent;
pub use inputs::{InputTrace, RunInput};
pub use panics::catch_panic;
pub use sweep::{SweepReport, run_seeds};
pub use watchdog::{Limits, run_with_watchdog};

/// A failure of the simulator or of the machine, as opposed to one of the simulated system.
#[derive(Debug, thiserror::Error)]
pub enum SimulationError {
    #[error("cannot write the run directory: {0}")]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Stream(#[from] flushline_history::StreamError),
    #[error("cannot load the initial namespace: {0}")]
    Load(#[from] flushline_store::StoreError),
}
