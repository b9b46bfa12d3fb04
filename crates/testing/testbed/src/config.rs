use flushline_agent::{AgentError, DeploymentConfig};
use flushline_campaign::{Campaign, DiskConfig};
use flushline_dataset::{Dataset, NamespaceConfig};
use flushline_drive::{DriveConfig, Latency};
use flushline_faults::Mutant;
use serde::{Deserialize, Serialize};
use serde_json::Value;

/// What a cluster under test has beyond a production one. The default adds nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TestConfig {
    /// The seed of the initial namespace.
    pub seed: u64,
    /// Without one, only the root exists.
    pub namespace: Option<NamespaceConfig>,
    /// `None` selects real files. Each drive derives its own seed from this one.
    pub drive: Option<DriveConfig>,
    /// The base images leave the page cache before the servers start.
    pub has_cold_cache: bool,
    pub allows_faults: bool,
    /// Requires `allows_faults`.
    pub records_history: bool,
    /// Requires that the servers record their history.
    pub records_inputs: bool,
    /// Machines may lose power, so their servers record nothing, and their agents resume them.
    pub has_external_faults: bool,
    pub mutant: Option<Mutant>,
}

impl TestConfig {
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
            seed: campaign.namespace.select_seed(campaign.seed),
            has_cold_cache: campaign.disk.cold_cache,
            namespace: Some(campaign.namespace.clone()),
            drive: (!campaign.schedule.external_faults).then_some(drive),
            has_external_faults: campaign.schedule.external_faults,
            allows_faults: true,
            records_history: true,
            records_inputs: false,
            mutant: None,
        }
    }

    pub(crate) fn build_dataset(&self, shard_count: u16) -> Dataset {
        let empty = NamespaceConfig { files: 0, ..Default::default() };
        Dataset::new(self.namespace.as_ref().unwrap_or(&empty), shard_count, self.seed)
    }

    pub(crate) fn has_server_streams(&self) -> bool {
        self.records_history && !self.has_external_faults
    }

    pub fn from_deployment(config: &DeploymentConfig) -> Result<Self, AgentError> {
        Self::deserialize(&config.extension)
            .map_err(|error| AgentError::InvalidRequest(format!("deployment.toml: {error}")))
    }

    /// Replaces the extension's keys in `config`.
    pub fn store_in(&self, config: &mut DeploymentConfig) {
        let Ok(Value::Object(mut keys)) = serde_json::to_value(self) else {
            unreachable!("a struct is serialized as an object")
        };
        remove_nulls(&mut keys);
        config.extension = keys.into_iter().collect();
    }
}

/// TOML has no null.
fn remove_nulls(keys: &mut serde_json::Map<String, Value>) {
    keys.retain(|_, value| !value.is_null());
    keys.values_mut().filter_map(Value::as_object_mut).for_each(remove_nulls);
}
