use std::path::PathBuf;
use std::time::Duration;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::value_parser;
use flushline_agent::{ClusterState, Deployment, DeploymentConfig, Inventory};
use flushline_campaign::Campaign;
use flushline_operator::Operator;
use flushline_protocol::{ClusterConfig, MAX_SHARD_COUNT};
use flushline_testbed::TestConfig;
use flushline_transport::{ClusterDirectory, FileError};

use super::machines::RebuildOptions;
use crate::exit::reject_input;

pub const CAPACITY_GIB_RANGE: std::ops::RangeInclusive<u64> = 1..=1 << 14;
/// The shards serve without their witnesses, so a failure to place one delays a start only this long.
const WITNESS_TIMEOUT: Duration = Duration::from_secs(20);

/// Create a cluster, or reopen it, and return when it serves
#[derive(clap::Args)]
pub struct Arguments {
    /// [default: 3]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=MAX_SHARD_COUNT as i64))]
    shards: Option<u16>,
    /// [default: file]
    #[arg(long, value_name = "KIND")]
    disk: Option<DiskKind>,
    #[command(flatten)]
    options: StartOptions,
}

// What `up` and `restore` have in common.
#[derive(clap::Args)]
pub struct StartOptions {
    /// Per shard [default: 3]
    #[arg(long, value_name = "N")]
    #[arg(value_parser = PossibleValuesParser::new(["1", "3", "5"]).try_map(|text| text.parse::<u8>()))]
    replicas: Option<u8>,
    /// The size of each disk, which is a sparse file [default: 16]
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(CAPACITY_GIB_RANGE))]
    capacity_gib: Option<u64>,
    /// Use the agents that this file lists, not this machine
    #[arg(long, value_name = "FILE")]
    inventory: Option<PathBuf>,
    /// Accept `flushline fault` on real files; simulated disks always do
    #[arg(long)]
    allow_faults: bool,
    #[command(flatten)]
    rebuild: RebuildOptions,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum, strum::Display)]
#[strum(serialize_all = "lowercase")]
enum DiskKind {
    File,
    Simulated,
}

impl Arguments {
    pub fn start_cluster(
        &self,
        directory: &ClusterDirectory,
        timeout: Duration,
    ) -> anyhow::Result<String> {
        let inventory = self.options.read_inventory()?;
        let deployment = match Deployment::load_config(directory).map_err(reject_input)? {
            None => {
                let mut cluster = ClusterConfig::default();
                cluster.shards = self.shards.unwrap_or(cluster.shards);
                let config = self.options.build_config(
                    cluster,
                    None,
                    self.disk == Some(DiskKind::Simulated),
                );
                let deployment = Deployment::start(directory, config, inventory.as_ref())?;
                return self.options.finish_creation(deployment, timeout);
            }
            Some(mut config) => {
                let test_config = TestConfig::from_deployment(&config)?;
                if test_config.records_history {
                    let message = "this directory belongs to a run";
                    return Err(reject_input(FileError::new(directory.path(), message)));
                }
                self.check_unchanged(&config, &test_config, &Deployment::load_state(directory)?)?;
                let allows_faults = self.options.allow_faults || test_config.drive.is_some();
                TestConfig { allows_faults, ..test_config }.store_in(&mut config);
                Deployment::resume(directory, config, inventory.as_ref())?
            }
        };
        self.options.wait_until_serving(deployment, timeout)
    }

    fn check_unchanged(
        &self,
        config: &DeploymentConfig,
        test_config: &TestConfig,
        state: &ClusterState,
    ) -> anyhow::Result<()> {
        let disk = if test_config.drive.is_some() { DiskKind::Simulated } else { DiskKind::File };
        check_option("--shards", self.shards, state.topology.shard_count())?;
        check_option("--replicas", self.options.replicas, config.cluster.replicas)?;
        check_option("--disk", self.disk, disk)?;
        check_option(
            "--capacity-gib",
            self.options.capacity_gib,
            state.settings.capacity_bytes >> 30,
        )
    }
}

impl StartOptions {
    pub fn read_inventory(&self) -> anyhow::Result<Option<Inventory>> {
        self.inventory.as_deref().map(Inventory::read_file).transpose().map_err(reject_input)
    }

    /// Like [`Self::wait_until_serving`]. Once detached, the agents would place witnesses by the default settings.
    pub fn finish_creation(
        &self,
        deployment: Deployment,
        timeout: Duration,
    ) -> anyhow::Result<String> {
        if self.rebuild.has_value() {
            // After a failure, the wait repeats it and reports the error.
            _ = self.store_settings(&Operator { deployment: &deployment, timeout });
        }
        self.wait_until_serving(deployment, timeout)
    }

    fn store_settings(&self, operator: &Operator) -> anyhow::Result<()> {
        let deployment = operator.deployment;
        // A start needs no majority of the machines, but a change does.
        if let Err(error) = deployment.settle_register(self.rebuild.has_value()) {
            tracing::warn!(%error, "the machines cannot decide a change");
        }
        let mut settings = deployment.get_state().settings;
        self.rebuild.apply_to(&mut settings);
        if settings != deployment.get_state().settings {
            operator.change_settings(|settings| self.rebuild.apply_to(settings))?;
        }
        Ok(())
    }

    fn wait_until_serving(
        &self,
        mut deployment: Deployment,
        timeout: Duration,
    ) -> anyhow::Result<String> {
        // Before the wait, so that a cluster which fails to serve can be inspected and repaired.
        deployment.detach()?;
        let cluster = deployment.get_state().topology.config();
        let operator = Operator { deployment: &deployment, timeout };
        for error in deployment.absent_agents().values() {
            eprintln!(
                "warning: starting without a machine, since {error}. If a shard waits for it, see `cluster resume`"
            );
        }
        let settings_result = self.store_settings(&operator);
        if deployment.absent_agents().is_empty() {
            operator.drain_removed_machines()?;
        }
        for shard in cluster.list_shards() {
            for replica in operator.wait_until_started(shard)? {
                eprintln!(
                    "warning: {replica} does not serve, because its disk is not its own. Put the \
                     right disk back, or erase this one with `cluster replace-replica`"
                );
            }
        }
        operator.confirm_eras(&Vec::from_iter(cluster.list_shards()))?;
        if let Err(error) = settings_result {
            anyhow::bail!("the cluster is up, but its rebuild settings did not change: {error}");
        }
        // This completes an interrupted `cluster add-shards`.
        if deployment.get_state().topology.open_shard_count() < cluster.shards
            && deployment.absent_agents().is_empty()
        {
            deployment.grow_cluster(cluster.shards, timeout)?;
        }
        if deployment.absent_agents().is_empty()
            && let Err(error) = (Operator { timeout: timeout.min(WITNESS_TIMEOUT), ..operator })
                .wait_for_witnesses()
        {
            eprintln!("warning: {error}");
        }
        Ok(format!(
            "the cluster is up (shards: {}, replicas per shard: {})",
            cluster.shards, cluster.replicas
        ))
    }

    /// The options override the replica count of `cluster`, and `capacity_bytes`.
    pub fn build_config(
        &self,
        cluster: ClusterConfig,
        capacity_bytes: Option<u64>,
        is_simulated: bool,
    ) -> DeploymentConfig {
        let mut campaign = Campaign { cluster, ..Campaign::default() };
        campaign.cluster.replicas = self.replicas.unwrap_or(cluster.replicas);
        let capacity_gib =
            self.capacity_gib.or(capacity_bytes.map(|bytes| bytes.div_ceil(1 << 30)));
        let (min_gib, max_gib) = CAPACITY_GIB_RANGE.into_inner();
        campaign.disk.capacity_bytes = capacity_gib.map(|gib| gib.clamp(min_gib, max_gib) << 30);
        let drive = TestConfig::from_campaign(&campaign).drive.filter(|_| is_simulated);
        let allows_faults = is_simulated || self.allow_faults;
        let mut config = DeploymentConfig::new(campaign.cluster, campaign.build_store_config());
        TestConfig { drive, allows_faults, ..Default::default() }.store_in(&mut config);
        config
    }
}

fn check_option<T: PartialEq + std::fmt::Display>(
    name: &str,
    given: Option<T>,
    stored: T,
) -> anyhow::Result<()> {
    match given.filter(|given| *given != stored) {
        None => Ok(()),
        Some(given) => {
            Err(reject_input(format!("{name} {given}: the existing cluster has {name} {stored}")))
        }
    }
}
