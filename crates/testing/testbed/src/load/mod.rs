//! The process that runs one share of a workload against real servers, and its parent's handle.
//!
//! The parent writes JSON lines to the child's standard input: the configuration, then requests.
//! The child answers each request with a status, and exits when its input closes, so it cannot
//! outlive its parent.

mod child;
mod parent;
mod poller;

pub use child::run_load_process;
use flushline_dataset::NamespaceConfig;
use flushline_faults::Mutant;
use flushline_workload::{LoadConfig, LoadShare, PhaseConfig};
pub use parent::LoadProcess;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LoadProcessConfig {
    /// The seed of the dataset and of the workload.
    pub seed: u64,
    /// `share.index` also numbers the history stream.
    pub share: LoadShare,
    pub namespace: NamespaceConfig,
    pub load: LoadConfig,
    pub phases: Vec<PhaseConfig>,
    pub mutant: Option<Mutant>,
}
