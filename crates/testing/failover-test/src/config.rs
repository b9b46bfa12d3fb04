//! The test file.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use flushline_campaign::{
    ClusterConfig, Degradation, DiskContent, Fault, FaultConfig, LatencyConfig, LinkCut, Peers,
    Target,
};
use flushline_crash_test::{DiskLayout, Filesystem, InvalidTest};
use flushline_dataset::{ConfigError, check_range};
use flushline_disk::AtomicUnit;
use flushline_drive::{DriveConfig, Latency};
use serde::Deserialize;
use smart_default::SmartDefault;

const MAX_NODE_COUNT: usize = 31;
const MAX_FLUSH_LATENCY_MS: f64 = 1000.0;
const SECONDS: RangeInclusive<f64> = 0.0..=86_400.0;
const COMMON_FAULT_KEYS: [&str; 9] = [
    "kind",
    "target",
    "count",
    "duration_s",
    "jitter_percent",
    "at_s",
    "every_s",
    "runs_last",
    "background",
];

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TestConfig {
    pub(crate) nodes: NodeConfig,
    pub(crate) client: ClientConfig,
    #[serde(default)]
    pub(crate) schedule: ScheduleConfig,
    /// Further variables for all commands.
    #[serde(default)]
    pub(crate) environment: BTreeMap<String, String>,
    pub(crate) faults: Vec<FaultEntry>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct NodeConfig {
    pub count: usize,
    pub filesystem: Filesystem,
    pub setup: Option<String>,
    pub start: String,
    pub ready: String,
    pub is_leader: Option<String>,
    size_mib: Option<u64>,
    atomic_write_bytes: Option<AtomicUnit>,
    flush_latency_ms: Option<LatencyConfig>,
    #[serde(default)]
    mkfs_options: Vec<String>,
    #[serde(default)]
    mount_options: Vec<String>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ClientConfig {
    pub setup: Option<String>,
    pub workload: Option<String>,
    pub read: Option<String>,
    pub registers: Option<String>,
}

/// The first three keys are those of a campaign.
#[derive(Clone, Debug, Deserialize, SmartDefault)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct ScheduleConfig {
    #[default(0.5)]
    pub min_healthy_s: f64,
    #[default(1.0)]
    pub power_off_s: f64,
    #[default(60.0)]
    pub recovery_timeout_s: f64,
    /// How long `read` is repeated without progress before a missing key counts as lost. The default
    /// exceeds the usual intervals at which replicas reconnect.
    #[default(15.0)]
    pub catch_up_timeout_s: f64,
    /// The share of the power losses that a seeded writeback precedes.
    #[default(50.0)]
    pub writeback_percent: f64,
}

#[derive(Clone, Debug, Deserialize)]
pub(crate) struct FaultEntry {
    /// The number of further power losses that interrupt the recovery from this one.
    pub recovery_losses: Option<u32>,
    #[serde(flatten)]
    pub config: FaultConfig,
}

impl NodeConfig {
    pub fn to_disk_layout(&self) -> DiskLayout {
        DiskLayout {
            filesystem: self.filesystem,
            disk_count: 1,
            size_mib: self.size_mib.unwrap_or(512),
            mkfs_options: self.mkfs_options.clone(),
            mount_options: self.mount_options.clone(),
        }
    }

    fn get_flush_latency_ms(&self) -> LatencyConfig {
        let default_latency = flushline_campaign::DiskConfig::default().flush_latency_ms;
        self.flush_latency_ms.unwrap_or(default_latency)
    }

    pub fn get_flush_latency(&self) -> Latency {
        let LatencyConfig { median, p99 } = self.get_flush_latency_ms();
        Latency::from_millis(median, p99)
    }

    pub fn to_drive_config(&self, seed: u64) -> DriveConfig {
        DriveConfig {
            atomic_unit: self.atomic_write_bytes.unwrap_or(AtomicUnit::Bytes4096),
            flush_latency: self.get_flush_latency(),
            transfer_latency: Latency::ZERO,
            seed,
        }
    }
}

impl ScheduleConfig {
    pub fn get_recovery_timeout(&self) -> Duration {
        Duration::from_secs_f64(self.recovery_timeout_s)
    }
}

fn reject_key(key: &str, message: impl Into<String>) -> Result<(), ConfigError> {
    Err(ConfigError { key: key.into(), message: message.into() })
}

impl TestConfig {
    pub(crate) fn validate(&self) -> Result<(), InvalidTest> {
        self.check_keys()
            .map_err(|ConfigError { key, message }| InvalidTest(format!("{key}: {message}")))
    }

    fn check_keys(&self) -> Result<(), ConfigError> {
        let Self { nodes, client, schedule, environment, faults } = self;
        check_range("nodes.count", nodes.count, 1..=MAX_NODE_COUNT)?;
        check_range("nodes.size_mib", nodes.to_disk_layout().size_mib, 1..=16 << 10)?;
        let LatencyConfig { median, p99 } = nodes.get_flush_latency_ms();
        check_range("nodes.flush_latency_ms.median", median, 0.0..=MAX_FLUSH_LATENCY_MS)?;
        check_range("nodes.flush_latency_ms.p99", p99, median..=MAX_FLUSH_LATENCY_MS)?;
        if nodes.filesystem == Filesystem::Raw {
            return reject_key("nodes.filesystem", "expected \"ext4\" or \"xfs\", found \"raw\"");
        }
        let commands = [
            ("nodes.setup", nodes.setup.as_ref()),
            ("nodes.start", Some(&nodes.start)),
            ("nodes.ready", Some(&nodes.ready)),
            ("nodes.is_leader", nodes.is_leader.as_ref()),
            ("client.setup", client.setup.as_ref()),
            ("client.workload", client.workload.as_ref()),
            ("client.read", client.read.as_ref()),
            ("client.registers", client.registers.as_ref()),
        ];
        for (key, command) in commands {
            if command.is_some_and(|text| text.trim().is_empty() || text.contains('\0')) {
                return reject_key(key, "expected a command that is not empty and has no NUL");
            }
        }
        for (name, value) in environment {
            if name.is_empty() || name.contains(['=', '\0']) || value.contains('\0') {
                let message = "expected a name without `=`, and no NUL in the name or the value";
                return reject_key(&format!("environment.{name}"), message);
            }
        }
        let has_keys = client.workload.is_some();
        if has_keys != client.read.is_some() || !has_keys && client.registers.is_none() {
            return reject_key(
                "client",
                "expected both workload and read, or registers, or all three",
            );
        }
        check_range("schedule.min_healthy_s", schedule.min_healthy_s, SECONDS)?;
        check_range("schedule.power_off_s", schedule.power_off_s, SECONDS)?;
        check_range(
            "schedule.recovery_timeout_s",
            schedule.recovery_timeout_s,
            1.0..=*SECONDS.end(),
        )?;
        check_range("schedule.catch_up_timeout_s", schedule.catch_up_timeout_s, SECONDS)?;
        check_range("schedule.writeback_percent", schedule.writeback_percent, 0.0..=100.0)?;
        if faults.iter().all(|entry| entry.config.occurrence_count() == 0) {
            return reject_key("faults", "expected at least one fault");
        }
        faults.iter().enumerate().try_for_each(|(index, entry)| {
            let qualify_key = |error: ConfigError| ConfigError {
                key: format!("faults.{index}.{}", error.key),
                ..error
            };
            entry.validate(nodes).map_err(qualify_key)
        })
    }
}

impl FaultEntry {
    fn validate(&self, nodes: &NodeConfig) -> Result<(), ConfigError> {
        let FaultConfig {
            kind, duration_s, trigger_timeout_s, flush_stall_s, at_s, every_s, ..
        } = &self.config;
        self.check_keys()?;
        kind.validate(ClusterConfig { shards: 1, replicas: nodes.count as u8 })?;
        self.config.check_combination()?;
        self.check_targets(nodes)?;
        let durations = [
            ("duration_s", duration_s),
            ("trigger_timeout_s", trigger_timeout_s),
            ("flush_stall_s", flush_stall_s),
            ("at_s", at_s),
            ("every_s", every_s),
        ];
        durations
            .into_iter()
            .try_for_each(|(key, value)| check_range(key, value.unwrap_or(0.0), SECONDS))?;
        check_range("jitter_percent", self.config.jitter_percent.unwrap_or(0.0), 0.0..=100.0)?;
        check_range("recovery_losses", self.recovery_losses.unwrap_or(0), 0..=100)?;
        check_range("count", self.config.occurrence_count(), 0..=1_000_000)
    }

    fn check_keys(&self) -> Result<(), ConfigError> {
        let kind = &self.config.kind;
        let own_keys: &[&str] = match kind {
            Fault::PowerLoss(_) => &[
                "strategy",
                "pending_writes",
                "trigger_timeout_s",
                "flush_stall_s",
                "kill_s",
                "recovery_losses",
            ],
            Fault::Partition(_) => &["peers", "direction", "trigger_timeout_s"],
            Fault::LossyNetwork(_) | Fault::DegradeNetwork(_) => &[
                "peers",
                "direction",
                "loss_percent",
                "duplicate_percent",
                "max_delay_ms",
                "trigger_timeout_s",
            ],
            Fault::CutLinks(_) => &["peers", "direction", "links_percent", "trigger_timeout_s"],
            Fault::RandomSequence { .. } => &["length"],
            Fault::Kill {} | Fault::Pause {} | Fault::FlushStall {} => &[],
            _ => {
                let expected = "power-loss, kill, pause, flush-stall, partition, lossy-network, degrade-network, cut-links or random-sequence";
                return reject_key("kind", format!("expected {expected}, found {kind}"));
            }
        };
        let accepted_keys = [&COMMON_FAULT_KEYS[..], own_keys].concat();
        let mut table = toml::Table::try_from(&self.config).expect("a fault is a TOML table");
        if let Fault::RandomSequence { damages_sectors, disk, length } = kind {
            check_range("length", *length, 1..=u16::MAX)?;
            // The table has these keys even if the file does not.
            table.retain(|key, _| match key {
                "damages_sectors" => *damages_sectors,
                "disk" => *disk != DiskContent::default(),
                _ => true,
            });
        }
        let mut keys =
            table.keys().map(String::as_str).chain(self.recovery_losses.map(|_| "recovery_losses"));
        if let Some(key) = keys.find(|key| !accepted_keys.contains(key)) {
            let accepted_keys = accepted_keys.join(", ");
            return reject_key(
                key,
                format!("a failover test's {kind} accepts only {accepted_keys}"),
            );
        }
        Ok(())
    }

    fn check_targets(&self, nodes: &NodeConfig) -> Result<(), ConfigError> {
        let FaultConfig { kind, target, .. } = &self.config;
        let has_leader = nodes.is_leader.is_some();
        let hits_all_nodes = match target {
            Target::Leader | Target::Follower | Target::LeaderThenSuccessor if !has_leader => {
                let message = format!(
                    "\"{target}\" needs nodes.is_leader; \"quorum\" and \"cluster\" do not"
                );
                return reject_key("target", message);
            }
            Target::Follower | Target::LeaderThenSuccessor if nodes.count == 1 => {
                return reject_key("target", format!("\"{target}\" needs at least 2 nodes"));
            }
            Target::Leader | Target::Follower | Target::LeaderThenSuccessor => nodes.count == 1,
            Target::Quorum => nodes.count <= 2,
            Target::Cluster => true,
            _ => {
                let message = format!(
                    "expected leader, follower, quorum, cluster or leader-then-successor, found {target}"
                );
                return reject_key("target", message);
            }
        };
        let peers = match kind {
            Fault::Partition(links) => links.peers.unwrap_or(Peers::Servers),
            Fault::LossyNetwork(Degradation { links, .. })
            | Fault::DegradeNetwork(Degradation { links, .. })
            | Fault::CutLinks(LinkCut { links, .. }) => links.peers.unwrap_or(Peers::All),
            _ => Peers::All,
        };
        if !matches!(peers, Peers::Servers | Peers::Clients | Peers::All | Peers::OneReplica) {
            let message = format!("expected servers, clients, all or one-replica, found {peers}");
            return reject_key("peers", message);
        }
        let separates_nodes = peers == Peers::Servers && matches!(kind, Fault::Partition(_));
        if hits_all_nodes && (separates_nodes || peers == Peers::OneReplica) {
            return reject_key(
                "target",
                format!("the {kind} would leave no node on its other side"),
            );
        }
        Ok(())
    }
}
