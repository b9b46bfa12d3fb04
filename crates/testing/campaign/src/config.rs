//! The sections of a campaign. `docs/spec/campaigns.md` is their reference.

use std::collections::BTreeMap;
use std::num::{NonZeroU16, NonZeroU32};
use std::ops::RangeInclusive;
use std::time::Duration;

use flushline_control::get_witness_limit;
use flushline_dataset::{ConfigError, NamespaceConfig, check_range};
use flushline_faults::LimitName;
pub use flushline_protocol::ClusterConfig;
use flushline_protocol::{Errno, MAX_SHARD_COUNT, OperationKind, ReplicaId};
use flushline_store::StoreConfig;
use flushline_workload::{LoadConfig, PhaseConfig, RenamePattern};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smart_default::SmartDefault;

use crate::{BackupConfig, CoverageGroup, FaultConfig, LoadRequirements, Placement};

pub(crate) const SECONDS: RangeInclusive<f64> = 0.0..=1_000_000.0;
pub(crate) const PERCENT: RangeInclusive<f64> = 0.0..=100.0;
pub(crate) const MILLISECONDS: RangeInclusive<f64> = 0.0..=60_000.0;
/// Leaves room for compaction, and for a snapshot beside the tree that it replaces.
const CAPACITY_PER_FILE_BYTES: u64 = 512;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Campaign {
    pub name: String,
    #[serde(serialize_with = "serialize_seed", deserialize_with = "deserialize_seed")]
    pub seed: u64,
    pub cluster: ClusterConfig,
    pub placement: PlacementConfig,
    pub disk: DiskConfig,
    pub store: StoreGeometry,
    pub network: NetworkConfig,
    pub cpu: Option<CpuConfig>,
    /// Smaller values for limits of the service. Real processes ignore them.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub limits: BTreeMap<LimitName, NonZeroU16>,
    pub namespace: NamespaceConfig,
    pub load: LoadConfig,
    pub phases: Vec<PhaseConfig>,
    pub schedule: ScheduleConfig,
    pub faults: Vec<FaultConfig>,
    pub backups: Option<BackupConfig>,
    pub require: Requirements,
    /// Maps a dotted key to the values among which each seed chooses; see [`Campaign::resolve`].
    pub vary: BTreeMap<String, Vec<toml::Value>>,
}

/// The machines and failure domains that faults target in a run without an inventory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PlacementConfig {
    /// By default, one for each replica, and at least one for each member of a shard.
    pub machines: Option<usize>,
    /// By default, one for each replica of a shard, and one for a sole witness.
    pub domains: Option<usize>,
    /// The most that a shard has. By default it has as many as `machines` or an inventory allow, and none
    /// without either.
    pub witnesses: Option<u8>,
}

impl PlacementConfig {
    /// Returns the limit on the witnesses of a shard in a run without an inventory.
    pub fn get_max_witnesses(self) -> Option<u8> {
        self.witnesses.or(self.machines.is_none().then_some(0))
    }

    pub(crate) fn count_machines(self, cluster: ClusterConfig) -> usize {
        let member_count = cluster.replicas + self.witnesses.unwrap_or(0);
        self.machines.unwrap_or(cluster.list_replicas().count().max(member_count.into()))
    }
}

/// A log-normal distribution, in milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LatencyConfig {
    pub median: f64,
    pub p99: f64,
}

impl LatencyConfig {
    fn validate(&self, key: &str) -> Result<(), ConfigError> {
        check_range(format!("{key}.median"), self.median, MILLISECONDS)?;
        check_range(format!("{key}.p99"), self.p99, self.median..=*MILLISECONDS.end())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, SmartDefault)]
#[serde(default, deny_unknown_fields)]
pub struct DiskConfig {
    #[default(512)]
    pub atomic_write_bytes: u32,
    #[default(LatencyConfig { median: 1.0, p99: 8.0 })]
    pub flush_latency_ms: LatencyConfig,
    /// Disks are sparse. By default they have ample room for the namespace.
    pub capacity_bytes: Option<u64>,
    /// Removes the loaded namespace from the page cache before the servers start.
    pub cold_cache: bool,
}

/// A preset and the sizes that differ from it; see [`StoreConfig`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StoreGeometry {
    pub preset: StorePreset,
    pub log_bytes: Option<u64>,
    pub retained_log_bytes: Option<u64>,
    pub archived_log_bytes: Option<u64>,
    pub checkpoint_bytes: Option<u64>,
    pub block_bytes: Option<usize>,
    pub table_bytes: Option<usize>,
    pub cache_bytes: Option<usize>,
    pub batch_mutations: Option<NonZeroU32>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum StorePreset {
    #[default]
    Production,
    /// A few hundred mutations cause checkpoints, compactions, snapshots and cache misses.
    Tiny,
}

/// Makes simulated processes spend CPU time. Real processes ignore it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, SmartDefault)]
#[serde(default, deny_unknown_fields)]
pub struct CpuConfig {
    /// All servers and clients share this many cores. By default, each process has its own.
    pub shared_cores: Option<f64>,
    /// Multiplies every cost.
    #[default(1.0)]
    pub slowdown: f64,
}

impl CpuConfig {
    fn validate(self) -> Result<(), ConfigError> {
        check_range("cpu.shared_cores", self.shared_cores.unwrap_or(1.0), 0.1..=1e6)?;
        check_range("cpu.slowdown", self.slowdown, 0.01..=1000.0)
    }
}

/// The network of the simulator. Real processes use the real one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, SmartDefault)]
#[serde(default, deny_unknown_fields)]
pub struct NetworkConfig {
    /// One way.
    #[default(LatencyConfig { median: 0.1, p99: 1.0 })]
    pub latency_ms: LatencyConfig,
    /// Of the links of clients and between shards, for the whole run. It excuses no timeout.
    pub dead_links_percent: f64,
    /// The consensus messages that a copy of the same type from an earlier term precedes.
    pub stale_copies_percent: f64,
    /// Larger datagrams are lost, for the whole run. It excuses no timeout.
    pub max_datagram_bytes: Option<u16>,
    /// What a machine can send and receive together.
    pub packets_per_s: Option<NonZeroU32>,
    /// These machines handle half as many packets.
    pub slow_machines_percent: f64,
    /// The delay of the first packet between two machines.
    pub link_setup_ms: Option<LatencyConfig>,
    /// Several, so that one can still trust a leader that another has seen replaced.
    #[default(3)]
    pub client_processes: u32,
    /// The clock of every second one of them is slower by this much.
    pub slow_clock_percent: f64,
    /// Replaces the number of shards above which all traffic is relayed.
    pub max_direct_shards: Option<u16>,
    /// The busy senders that may bypass their relays to one server.
    pub max_direct_links: u16,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, SmartDefault)]
#[serde(default, deny_unknown_fields)]
pub struct ScheduleConfig {
    /// From injection until every replica has caught up. A fault on more shards runs alone.
    #[default(2)]
    pub max_faulted_shards: u16,
    /// Of load on a shard between its faults.
    #[default(1.0)]
    pub min_healthy_s: f64,
    #[default(1.0)]
    pub power_off_s: f64,
    /// A shard that needs longer to recover from a fault violates `liveness`.
    #[default(60.0)]
    pub recovery_timeout_s: f64,
    /// How often a fault is tried before it is abandoned as ineffective.
    #[default(10)]
    pub max_attempts: u32,
    /// Runs only a seeded sample of this many faults.
    pub sampled_faults: Option<u32>,
    /// The servers use real files, and the harness observes faults instead of injecting them.
    pub external_faults: bool,
    /// Ends each fault by returning its shards to their preferred leaders. That keeps the leaders
    /// spread over an inventory's machines, but lengthens the fault and gains nothing on one
    /// machine; see `journal/leader-balance.md`.
    pub restore_leaders: bool,
}

/// What a run must reach to pass. Keys that start with `max_` are limits; the others are minimums.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Requirements {
    pub completed_operations: Option<u64>,
    /// Those that a client answered from its leases.
    pub cached_operations: Option<u64>,
    pub effective_faults: Option<u64>,
    /// Of the occurrences that the campaign asks for.
    pub effective_faults_percent: Option<f64>,
    /// Each name is that of an item of the group, or a prefix followed by `*`.
    pub reached: BTreeMap<CoverageGroup, Vec<String>>,
    pub failovers: Option<u64>,
    pub machine_restarts: Option<u64>,
    pub whole_shard_outages: Option<u64>,
    pub offered_load_percent: Option<f64>,
    pub crashes_losing_writes_percent: Option<f64>,
    pub ops_per_s: Option<f64>,
    pub renames_per_s: Option<f64>,
    pub cross_shard_rename_percent: Option<f64>,
    pub rename_patterns: BTreeMap<RenamePattern, u64>,
    pub errnos: BTreeMap<OperationKind, BTreeMap<Errno, u64>>,
    /// By the `name` of a fault.
    pub faults: BTreeMap<String, FaultRequirements>,
    /// By the `name` of a phase or a client group.
    pub load: BTreeMap<String, LoadRequirements>,
    pub parked_waiters: Option<u64>,
    /// The number of freezes that must each reach `parked_waiters`.
    pub parked_waiter_freezes: Option<u64>,
    pub lock_chain_depth: Option<u64>,
    pub pending_writes: Option<u64>,
    pub pending_overwrites: Option<u64>,
    /// The number of verified crashes that must each reach `pending_writes` and `pending_overwrites`.
    pub pending_write_crashes: Option<u64>,
    pub replayed_crashes_percent: Option<f64>,
    pub dead_clients: Option<u64>,
    /// Those that the checker accepted after their restore.
    pub backups: Option<u64>,
    pub backups_in_doubt: Option<u64>,
    pub refused_operations: Option<u64>,
    pub overload_factor: Option<f64>,
    pub overload_throughput_percent: Option<f64>,
    pub max_overload_recovery_s: Option<f64>,
    pub max_client_errors: Option<u64>,
    pub max_timeouts: Option<u64>,
    pub max_refused_operations: Option<u64>,
    pub max_lost_mutations: Option<u64>,
    /// From the due time of a timed fault to its start.
    pub max_fault_delay_s: Option<f64>,
    /// From the return of power until every shard serves, although a machine is late or lost.
    pub max_service_delay_s: Option<f64>,
    pub max_frozen_status_gap_ms: Option<u64>,
    pub max_server_thread_growth: Option<u64>,
    pub max_leaked_descriptors: Option<u64>,
    pub max_server_threads: Option<u64>,
    pub max_server_rss_bytes: Option<u64>,
    pub max_spurious_elections: Option<u64>,
    pub max_stall_ms: PercentileLimits,
    pub max_quorum_loss_stall_ms: PercentileLimits,
    pub max_latency_ms: PercentileLimits,
    pub max_net_latency_ms: PercentileLimits,
    pub max_stripe_wait_ms: PercentileLimits,
    pub max_healthy_latency_ms: PercentileLimits,
    pub max_healthy_p99_ratio: Option<f64>,
    pub max_fsync_recovery_ms: PercentileLimits,
}

/// At least `count` effective occurrences of a fault must each reach all the other minimums.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FaultRequirements {
    /// 1 by default.
    pub count: Option<u64>,
    pub parked_waiters: u64,
    pub killed_waiters: u64,
    pub lock_chain_depth: u32,
    pub leader_changes: u64,
    pub exits: u64,
    pub damaged_disks: u64,
    pub rebuilds: u64,
    pub dropped_messages: u64,
    pub delayed_messages: u64,
    pub clock_jumps: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PercentileLimits {
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub max: Option<f64>,
}

impl PercentileLimits {
    pub(crate) fn validate(&self, key: &str) -> Result<(), ConfigError> {
        for (name, limit) in [("p50", self.p50), ("p99", self.p99), ("max", self.max)] {
            check_range(format!("{key}.{name}"), limit.unwrap_or_default(), 0.0..=1e9)?;
        }
        Ok(())
    }
}

impl Requirements {
    fn validate(&self, faults: &[FaultConfig]) -> Result<(), ConfigError> {
        let names: Vec<_> = faults.iter().filter_map(|fault| fault.name.as_ref()).collect();
        if let Some(name) = self.faults.keys().find(|name| !names.contains(name)) {
            let message = format!("expected the name of a fault, one of {names:?}");
            return Err(ConfigError { key: format!("require.faults.{name}"), message });
        }
        for (group, patterns) in &self.reached {
            if let Some(pattern) =
                patterns.iter().find(|pattern| group.find_matches(pattern).is_empty())
            {
                let message =
                    format!("`{pattern}` matches none of {}", group.list_items().join(", "));
                return Err(ConfigError { key: format!("require.reached.{group}"), message });
            }
        }
        let check_key = |key: &str, value: Option<f64>, accepted| {
            check_range(format!("require.{key}"), value.unwrap_or_default(), accepted)
        };
        check_key("effective_faults_percent", self.effective_faults_percent, PERCENT)?;
        check_key("max_fault_delay_s", self.max_fault_delay_s, SECONDS)?;
        check_key("max_service_delay_s", self.max_service_delay_s, SECONDS)?;
        check_key("offered_load_percent", self.offered_load_percent, PERCENT)?;
        check_key("crashes_losing_writes_percent", self.crashes_losing_writes_percent, PERCENT)?;
        check_key("cross_shard_rename_percent", self.cross_shard_rename_percent, PERCENT)?;
        check_key("replayed_crashes_percent", self.replayed_crashes_percent, PERCENT)?;
        check_key("max_healthy_p99_ratio", self.max_healthy_p99_ratio, 0.0..=1e9)?;
        check_key("ops_per_s", self.ops_per_s, 0.0..=1e9)?;
        check_key("renames_per_s", self.renames_per_s, 0.0..=1e9)?;
        for (key, limits) in [
            ("max_stall_ms", self.max_stall_ms),
            ("max_quorum_loss_stall_ms", self.max_quorum_loss_stall_ms),
            ("max_latency_ms", self.max_latency_ms),
            ("max_fsync_recovery_ms", self.max_fsync_recovery_ms),
            ("max_net_latency_ms", self.max_net_latency_ms),
            ("max_stripe_wait_ms", self.max_stripe_wait_ms),
            ("max_healthy_latency_ms", self.max_healthy_latency_ms),
        ] {
            limits.validate(&format!("require.{key}"))?;
        }
        Ok(())
    }
}

impl Campaign {
    /// Returns the size of the cluster after all `add-shards` faults.
    pub fn get_final_cluster(&self) -> ClusterConfig {
        let added_counts = self.faults.iter().map(|fault| {
            u64::from(fault.kind.count_added_shards()) * u64::from(fault.occurrence_count())
        });
        let shards = u64::from(self.cluster.shards) + added_counts.sum::<u64>();
        ClusterConfig { shards: shards.try_into().unwrap_or(u16::MAX), ..self.cluster }
    }

    /// Lists the witnesses with which a run without an inventory starts.
    pub fn list_witnesses(&self) -> Vec<ReplicaId> {
        Placement::new(self.cluster, self.placement).witnesses
    }

    /// Whether a run starts servers that the initial cluster does not have.
    pub fn adds_servers(&self) -> bool {
        self.replaces_members() || self.loses_machine() || self.get_final_cluster() != self.cluster
    }

    pub fn loses_machine(&self) -> bool {
        self.faults.iter().any(FaultConfig::loses_machine)
    }

    pub fn build_store_config(&self) -> StoreConfig {
        let geometry = &self.store;
        let (build_preset, spare_bytes): (fn(u64, u32) -> StoreConfig, u64) = match geometry.preset
        {
            StorePreset::Production => (StoreConfig::new, 16 << 30),
            StorePreset::Tiny => (StoreConfig::tiny, 256 << 20),
        };
        let file_count = self.namespace.files / u64::from(self.cluster.shards);
        let default_capacity =
            spare_bytes + (file_count * CAPACITY_PER_FILE_BYTES).next_multiple_of(1 << 20);
        let capacity_bytes = self.disk.capacity_bytes.unwrap_or(default_capacity);
        let preset = build_preset(capacity_bytes, self.disk.atomic_write_bytes);
        // With larger batches, the speed of the machine would decide how many writes are pending.
        let awaits_writes =
            self.faults.iter().any(|fault| fault.get_power_loss().pending_writes.is_some());
        let batch_mutations = if awaits_writes { NonZeroU32::MIN } else { preset.batch_mutations };
        StoreConfig {
            log_bytes: geometry.log_bytes.unwrap_or(preset.log_bytes),
            retained_log_bytes: geometry.retained_log_bytes.unwrap_or(preset.retained_log_bytes),
            archived_log_bytes: geometry.archived_log_bytes.unwrap_or(preset.archived_log_bytes),
            checkpoint_bytes: geometry.checkpoint_bytes.unwrap_or(preset.checkpoint_bytes),
            block_bytes: geometry.block_bytes.unwrap_or(preset.block_bytes),
            table_bytes: geometry.table_bytes.unwrap_or(preset.table_bytes),
            cache_bytes: geometry.cache_bytes.unwrap_or(preset.cache_bytes),
            batch_mutations: geometry.batch_mutations.unwrap_or(batch_mutations),
            ..preset
        }
    }

    pub fn build_checker_config(&self, clock_uncertainty: Duration) -> flushline_checker::Config {
        let ClusterConfig { shards: shard_count, replicas: replica_count } = self.cluster;
        let store = self.build_store_config();
        // The trace of a disk starts after the initial namespace is loaded.
        let max_initial_bytes = store.log_bytes
            + self.namespace.files.div_ceil(shard_count.into()) * CAPACITY_PER_FILE_BYTES;
        let half_bytes = store.capacity_bytes / 2;
        let min_full_bytes = if max_initial_bytes < half_bytes { half_bytes } else { 0 };
        let min_full_sector = min_full_bytes / u64::from(store.sector_bytes);
        let hop_ms = self.disk.flush_latency_ms.p99 + self.network.latency_ms.p99;
        let hop_time = Duration::from_secs_f64(hop_ms / 1000.0);
        flushline_checker::Config {
            shard_count: self.get_final_cluster().shards,
            initial_shard_count: shard_count,
            replica_count,
            clock_uncertainty,
            min_full_sector,
            hop_time,
            max_backlog_time: self.compute_max_backlog_time(),
            has_early_refusals: self.limits.contains_key(&LimitName::TransactionBacklogMs)
                || self.faults.iter().any(|fault| {
                    matches!(
                        fault.kind,
                        crate::Fault::JumpClock { .. } | crate::Fault::ClockJump { .. }
                    )
                }),
            has_lock_records: !self.schedule.external_faults,
            has_polled_entries: self.schedule.external_faults,
            may_drop_sessions: self.limits.contains_key(&LimitName::CachedSessions),
        }
    }

    pub fn replaces_members(&self) -> bool {
        self.faults.iter().any(|fault| fault.replaces_member == Some(true))
    }

    pub fn validate(&self) -> Result<(), ConfigError> {
        check_range("cluster.shards", self.cluster.shards, 1..=MAX_SHARD_COUNT)?;
        check_choice("cluster.replicas", self.cluster.replicas.into(), &[1, 3, 5])?;
        check_choice("disk.atomic_write_bytes", self.disk.atomic_write_bytes, &[512, 4096])?;
        let witness_count = self.placement.witnesses.map_or(0, usize::from);
        let max_count = get_witness_limit(self.cluster.replicas, None);
        check_range("placement.witnesses", witness_count, 0..=max_count)?;
        let server_count =
            self.cluster.list_replicas().count() + witness_count * usize::from(self.cluster.shards);
        let machine_count = self.placement.count_machines(self.cluster);
        check_range("placement.machines", machine_count, 1..=server_count)?;
        check_range("placement.domains", self.placement.domains.unwrap_or(1), 1..=machine_count)?;
        self.disk.flush_latency_ms.validate("disk.flush_latency_ms")?;
        check_range("network.dead_links_percent", self.network.dead_links_percent, 0.0..=20.0)?;
        check_range(
            "network.slow_machines_percent",
            self.network.slow_machines_percent,
            0.0..=100.0,
        )?;
        check_range("network.stale_copies_percent", self.network.stale_copies_percent, PERCENT)?;
        check_range("network.slow_clock_percent", self.network.slow_clock_percent, 0.0..=90.0)?;
        self.cpu.map_or(Ok(()), CpuConfig::validate)?;
        check_range("network.client_processes", self.network.client_processes, 1..=1000)?;
        self.network
            .link_setup_ms
            .map_or(Ok(()), |latency| latency.validate("network.link_setup_ms"))?;
        self.network.latency_ms.validate("network.latency_ms")?;
        self.namespace.validate()?;
        validate_store_config(self.build_store_config())?;
        self.load.validate(&self.phases, self.cluster.shards)?;

        let schedule = &self.schedule;
        let shard_counts = 1..=MAX_SHARD_COUNT;
        check_range("schedule.max_faulted_shards", schedule.max_faulted_shards, shard_counts)?;
        check_range("schedule.min_healthy_s", schedule.min_healthy_s, SECONDS)?;
        check_range("schedule.power_off_s", schedule.power_off_s, SECONDS)?;
        check_range("schedule.recovery_timeout_s", schedule.recovery_timeout_s, 1.0..=1e6)?;
        check_range("schedule.max_attempts", schedule.max_attempts, 1..=1000)?;
        if schedule.external_faults {
            // An outage is noticed with a delay, within which no operation may time out.
            check_range("load.operation_deadline_s", self.load.operation_deadline_s, 5.0..=1e6)?;
            if !self.faults.is_empty() {
                let message = "expected false in a campaign with [[faults]]".to_owned();
                return Err(ConfigError { key: "schedule.external_faults".to_owned(), message });
            }
        }
        for (index, fault) in self.faults.iter().enumerate() {
            fault.validate(&format!("faults.{index}"), self)?;
        }
        check_range(
            "cluster.shards plus all added_shards",
            self.get_final_cluster().shards,
            1..=MAX_SHARD_COUNT,
        )?;
        self.backups.map_or(Ok(()), BackupConfig::validate)?;
        self.validate_load_requirements()?;
        self.require.validate(&self.faults)
    }
}

/// TOML integers are signed, so a larger seed is stored as a string.
fn serialize_seed<S: Serializer>(seed: &u64, serializer: S) -> Result<S::Ok, S::Error> {
    match i64::try_from(*seed) {
        Ok(seed) => serializer.serialize_i64(seed),
        Err(_) => serializer.collect_str(seed),
    }
}

fn deserialize_seed<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    let value = toml::Value::deserialize(deserializer)?;
    let digits = value.as_str().map_or_else(|| value.to_string(), str::to_owned);
    let message = format!("expected an integer from 0 to {}, found {value}", u64::MAX);
    digits.parse().map_err(|_| serde::de::Error::custom(message))
}

fn validate_store_config(store: StoreConfig) -> Result<(), ConfigError> {
    for (key, value, accepted) in [
        ("store.log_bytes", store.log_bytes, 2 << 20..=1 << 30),
        ("disk.capacity_bytes", store.capacity_bytes, store.log_bytes.saturating_mul(2)..=1 << 50),
    ] {
        check_range(key, value, accepted)?;
        if !value.is_multiple_of(4096) {
            let message = format!("expected a multiple of 4096, found {value}");
            return Err(ConfigError { key: key.to_owned(), message });
        }
    }
    check_range("store.checkpoint_bytes", store.checkpoint_bytes, 1 << 10..=1 << 30)?;
    check_range("store.block_bytes", store.block_bytes, 64..=1 << 20)?;
    check_range("store.table_bytes", store.table_bytes, 1 << 10..=64 << 20)
}

fn check_choice(key: &str, value: u32, accepted: &[u32]) -> Result<(), ConfigError> {
    if accepted.contains(&value) {
        return Ok(());
    }
    let message = format!("expected one of {accepted:?}, found {value}");
    Err(ConfigError { key: key.to_owned(), message })
}
