use flushline_campaign::{Campaign, ClusterConfig, DiskConfig};
use flushline_dataset::{Dataset, NamespaceConfig};
use flushline_drive::{DriveConfig, Latency};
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
    /// Machines may lose power, so their servers record nothing, and their agents resume them.
    #[serde(default)]
    pub has_external_faults: bool,
    pub mutant: Option<Mutant>,
}

impl DeploymentConfig {
    /// Returns a test cluster that records its history.
    pub fn from_campaign(campaign: &Campaign) -> Self {
        let DiskConfig { atomic_write_bytes, flush_latency_ms: latency, .. } = campaign.disk;
        let drive = DriveConfig {
            atomic_unit: u64::from(atomic_write_bytes).try_into().expect("the campaign is valid"),
            flush_latency: Latency::from_millis(latency.median, latency.p99),
            transfer_latency: Latency::ZERO,
            seed: campaign.seed,
        };
        Self {
            seed: campaign.seed,
            cluster: campaign.cluster,
            namespace: campaign.namespace.clone(),
            store: campaign.build_store_config(),
            drive: (!campaign.schedule.external_faults).then_some(drive),
            has_external_faults: campaign.schedule.external_faults,
            allows_faults: true,
            records_history: true,
            mutant: None,
        }
    }

    pub(crate) fn has_server_streams(&self) -> bool {
        self.records_history && !self.has_external_faults
    }

    pub(crate) fn build_dataset(&self) -> Dataset {
        Dataset::new(&self.namespace, self.cluster.shards, self.seed)
    }
}
