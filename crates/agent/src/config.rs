use flushline_campaign::ClusterConfig;
use flushline_dataset::{Dataset, NamespaceConfig};
use flushline_drive::DriveConfig;
use flushline_faults::Mutant;
use flushline_store::StoreConfig;
use serde::{Deserialize, Serialize};

/// What a cluster consists of, on whichever machines it runs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeploymentConfig {
    /// The seed of the initial namespace.
    pub seed: u64,
    pub cluster: ClusterConfig,
    pub namespace: NamespaceConfig,
    pub store: StoreConfig,
    /// `None` selects real files. Each drive derives its own seed from this one.
    pub drive: Option<DriveConfig>,
    pub allows_faults: bool,
    /// Requires `allows_faults`.
    pub records_history: bool,
    pub mutant: Option<Mutant>,
}

impl DeploymentConfig {
    pub(crate) fn build_dataset(&self) -> Dataset {
        Dataset::new(&self.namespace, self.cluster.shards, self.seed)
    }
}
