use flushline_protocol::ClusterConfig;
use flushline_store::StoreConfig;
use serde::{Deserialize, Serialize};

/// What a cluster consists of, on whichever machines it runs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeploymentConfig {
    pub cluster: ClusterConfig,
    pub store: StoreConfig,
    /// All other keys. The [`Extension`](crate::Extension) validates them.
    #[serde(flatten)]
    pub extension: serde_json::Map<String, serde_json::Value>,
}

impl DeploymentConfig {
    pub fn new(cluster: ClusterConfig, store: StoreConfig) -> Self {
        Self { cluster, store, extension: Default::default() }
    }
}
