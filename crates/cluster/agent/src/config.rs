use std::hash::{BuildHasher, RandomState};

use flushline_protocol::{ClusterConfig, ClusterId};
use flushline_store::StoreConfig;
use serde::{Deserialize, Serialize};

/// What a cluster consists of, on whichever machines it runs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeploymentConfig {
    /// `None` in a directory of release 0.1.0.
    pub cluster_id: Option<ClusterId>,
    /// Of each added shard, if the cluster was restored. The original may have had that shard too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_inode_number: Option<u64>,
    /// The size at creation. The cluster map has the current one.
    pub cluster: ClusterConfig,
    pub store: StoreConfig,
    /// All other keys. The [`Extension`](crate::Extension) validates them.
    #[serde(flatten)]
    pub extension: serde_json::Map<String, serde_json::Value>,
}

impl DeploymentConfig {
    pub fn require_cluster_id(&self) -> anyhow::Result<ClusterId> {
        self.cluster_id.ok_or(anyhow::anyhow!(flushline_transport::UPGRADE_REQUIRED))
    }

    pub fn new(cluster: ClusterConfig, store: StoreConfig) -> Self {
        let cluster_id = Some(ClusterId(RandomState::new().hash_one(())));
        Self { cluster_id, first_inode_number: None, cluster, store, extension: Default::default() }
    }
}
