use std::hash::{BuildHasher, RandomState};

use flushline_protocol::{ClusterConfig, ClusterId};
use flushline_store::StoreConfig;
use serde::{Deserialize, Serialize};

/// Twice this is still far below the numbers of a restored cluster.
const MIN_RANDOM_INODE_NUMBER: u64 = flushline_backup::SKIPPED_INODE_NUMBERS / 4;

/// What a cluster consists of, on whichever machines it runs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeploymentConfig {
    /// `None` in a directory of release 0.1.0.
    pub cluster_id: Option<ClusterId>,
    /// See [`Self::get_first_inode_number`]. `None` in a cluster that an earlier release created.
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

    /// Of a new shard. If the cluster was restored, the original may have had that shard too. Earlier
    /// releases did not record a restore, so their clusters each have their own random number.
    pub fn get_first_inode_number(&self) -> u64 {
        let offset = self.cluster_id.unwrap_or_default().0 % MIN_RANDOM_INODE_NUMBER;
        self.first_inode_number.unwrap_or(MIN_RANDOM_INODE_NUMBER + offset)
    }

    pub fn new(cluster: ClusterConfig, store: StoreConfig) -> Self {
        let cluster_id = Some(ClusterId(RandomState::new().hash_one(())));
        Self {
            cluster_id,
            first_inode_number: Some(1),
            cluster,
            store,
            extension: Default::default(),
        }
    }
}
